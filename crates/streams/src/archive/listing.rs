//! The archived streams of a listing. Their rows join the unsaved ones, so the listing treats them like any others.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use tailwater_types::{
    Answer, ListingOrder, MAX_QUERY_ENTRY_COUNT, MAX_SORTED_STREAM_COUNT, Query, StreamName, UpdateTime,
};

use super::{ArchiveVersion, ArchivedStream, build_marker_key};
use crate::changes::RowWrites;
use crate::header::GroupHeader;
use crate::keys;
use crate::lookup::RowSource;
use crate::query::StoredQuery;

/// The records that a listing needs.
#[derive(Debug, Clone)]
pub struct ArchiveListing {
    /// The start of each name.
    pub prefix: Bytes,
    /// The lowest name.
    pub start: Bytes,
    /// The most names that it visits. A listing of the newest streams counts only those that it could return.
    pub limit: usize,
}

/// The archive's part of a stored query.
#[derive(Debug, Default)]
pub(crate) struct ArchiveScan {
    /// When the query was planned. A view with further evictions lacks rows on which the plan relies.
    eviction_count: u64,
    /// Present in a listing of a group with archived streams.
    pub listing: Option<Box<ListingState>>,
    /// The archived streams that the listing has found, and that are too old for its answer.
    pub older_stream_count: usize,
}

#[derive(Debug)]
pub(crate) struct ListingState {
    min_version: ArchiveVersion,
    prefix: Bytes,
    order: ListingOrder,
    /// The most streams in the answer.
    limit: usize,
    /// The deletion markers that were in no finished checkpoint.
    pub unsaved_markers: RowWrites,
    /// Those markers and the unsaved stream rows, once the first record has arrived.
    unsaved_rows: Option<BTreeMap<Bytes, Option<Bytes>>>,
    visited_count: usize,
    last_visited: Option<StreamName>,
    /// Whether the runs may have names after `last_visited` that the listing does not visit.
    is_truncated: bool,
    /// The streams that can be in the answer.
    streams: Vec<(UpdateTime, ArchivedStream)>,
}

impl ListingState {
    fn get_max_visited_count(&self) -> usize {
        match self.order {
            ListingOrder::Name => self.limit,
            ListingOrder::NewestFirst => MAX_SORTED_STREAM_COUNT + 1,
        }
    }
}

fn get_eviction_count(header: &GroupHeader) -> u64 {
    header.archive.as_ref().map_or(0, |archive| archive.eviction_count)
}

impl ArchiveScan {
    pub fn new(query: &Query, header: &GroupHeader) -> Self {
        let listing = match (query, header.find_min_lookup_version()) {
            (Query::ListStreams { prefix, limit, order, .. }, Some(min_version)) => {
                Some(Box::new(ListingState {
                    min_version,
                    prefix: prefix.as_bytes().clone(),
                    order: *order,
                    limit: usize::from(*limit).clamp(1, MAX_QUERY_ENTRY_COUNT),
                    unsaved_markers: RowWrites::default(),
                    unsaved_rows: None,
                    visited_count: 0,
                    last_visited: None,
                    is_truncated: false,
                    streams: Vec::new(),
                }))
            }
            _ => None,
        };
        Self { eviction_count: get_eviction_count(header), listing, older_stream_count: 0 }
    }

    pub fn get_visited_count(&self) -> usize {
        self.listing.as_ref().map_or(0, |listing| listing.visited_count)
    }
}

impl StoredQuery {
    /// Returns whether the rows of a view with `header` are not enough for [`Self::execute`].
    pub fn needs_archive(&self, header: Option<&GroupHeader>) -> bool {
        self.scan.archive.listing.is_some() || header.is_some_and(|header| self.precedes_eviction(header))
    }

    fn precedes_eviction(&self, header: &GroupHeader) -> bool {
        get_eviction_count(header) > self.scan.archive.eviction_count
    }

    /// Returns the records to add from the runs of `header`, or `None` if that view cannot answer the query.
    pub fn get_archive_listing(&self, header: &GroupHeader) -> Option<ArchiveListing> {
        let listing = self.scan.archive.listing.as_ref()?;
        let is_usable =
            header.get_archive_version().has_reached(listing.min_version) && !self.precedes_eviction(header);
        is_usable.then(|| ArchiveListing {
            prefix: listing.prefix.clone(),
            start: Bytes::copy_from_slice(&self.scan.key_range.start[1..]),
            limit: listing.get_max_visited_count(),
        })
    }

    /// Visits the newest record of the next name in the runs of `rows`. Returns whether the listing needs more.
    pub fn add_archived_stream(
        &mut self,
        rows: &(impl RowSource + ?Sized),
        name: StreamName,
        record: &[u8],
    ) -> io::Result<bool> {
        let (key, archived) = (keys::build_stream_key(&name), ArchivedStream::decode(name.clone(), record)?);
        let update_time = self.scan.find_listed_time(&archived.stream);
        let listing = self.scan.archive.listing.as_mut().expect("only a listing has archived streams");
        let unsaved_rows = listing.unsaved_rows.get_or_insert_with(|| {
            let writes = [
                self.scan.unsaved_rows.clone(),
                self.scan.older_streams.clone(),
                std::mem::take(&mut listing.unsaved_markers),
            ];
            writes.into_iter().flat_map(RowWrites::into_sorted_rows).collect()
        });
        let has_row = |key: &[u8]| match unsaved_rows.get(key) {
            Some(value) => Ok(value.is_some()),
            None => rows.get(key).map(|value| value.is_some()),
        };
        if let Some(update_time) = update_time
            && !has_row(&key)?
            && !has_row(&build_marker_key(archived.get_stream_id()))?
        {
            listing.streams.push((update_time, archived.retain_listed_rows()));
        }
        // One stream beyond the limit shows that the answer is incomplete.
        let older_stream_count = &mut self.scan.archive.older_stream_count;
        if listing.streams.len() > 2 * listing.limit {
            listing.streams.sort_by_key(|(update_time, _)| Reverse(*update_time));
            *older_stream_count += listing.streams.drain(listing.limit + 1..).len();
        }
        listing.visited_count += 1;
        let count = match listing.order {
            ListingOrder::Name => listing.visited_count,
            ListingOrder::NewestFirst => *older_stream_count + listing.streams.len(),
        };
        (listing.last_visited, listing.is_truncated) = (Some(name), count >= listing.get_max_visited_count());
        Ok(!listing.is_truncated)
    }

    /// Ends a listing by name at the last visited record, if it has one. Returns whether it did.
    pub fn truncate_archive_listing(&mut self) -> bool {
        self.scan.archive.listing.as_mut().is_some_and(|listing| {
            listing.is_truncated |= listing.order == ListingOrder::Name && listing.last_visited.is_some();
            listing.is_truncated
        })
    }

    /// Returns the answer that `execute` gives once the query has its archived streams.
    pub(crate) fn execute_with_archive(
        mut self,
        execute: impl FnOnce(Self) -> io::Result<Answer>,
    ) -> io::Result<Answer> {
        let Some(listing) = self.scan.archive.listing.take() else { return execute(self) };
        listing.streams.iter().for_each(|(_, archived)| archived.add_rows_to_scan(&mut self.scan));
        let Some(last_archived) = listing.last_visited.filter(|_| listing.is_truncated) else {
            return execute(self);
        };
        if listing.order == ListingOrder::NewestFirst {
            return Ok(Answer::TooManyStreams);
        }
        let mut answer = execute(self)?;
        if let Answer::Streams { streams, last_visited } = &mut answer {
            streams.retain(|stream| stream.name <= last_archived);
            *last_visited = last_visited.take().filter(|name| *name < last_archived).or(Some(last_archived));
        }
        Ok(answer)
    }
}
