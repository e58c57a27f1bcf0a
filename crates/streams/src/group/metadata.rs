//! Finds the cached rows of fork steps and queries.

use std::cmp::Reverse;
use std::ops::Range;

use tailwater_types::{
    Answer, ForkStep, ListingOrder, MAX_SORTED_STREAM_COUNT, Query, RemovalSearch, StreamId, StreamName,
};

use super::archive::build_revival;
use super::unsaved_rows::UnsavedRow;
use super::{CommandSlots, Group, Resolution};
use crate::GroupTime;
use crate::archive::ArchiveLookup;
use crate::cache::{Row, RowCache, RowMiss, Slot};
use crate::changes::RowWrites;
use crate::command::{Applied, WriteResult};
use crate::fork::find_pin_key;
use crate::keys::{self, RowKey};
use crate::query::{QueryPlan, RowScan, RowVisits, StoredQuery, build_prefix_range, plan_query};

impl Group {
    pub(super) fn find_pin_slot(&self, cache: &mut RowCache, step: &ForkStep) -> Option<Slot> {
        find_pin_key(step).map(|key| cache.find_or_load(self.owner, key[0], &key[1..]))
    }

    /// The rows in `slots` and the step's pin row are loaded.
    pub(super) fn apply_fork_step(
        &mut self,
        cache: &mut RowCache,
        slots: &CommandSlots,
        name: &StreamName,
        time: GroupTime,
        step: &ForkStep,
    ) -> Applied<WriteResult> {
        let pin_slot = self.find_pin_slot(cache, step);
        let mut pin = pin_slot.and_then(|slot| cache.get_pin(slot).clone());
        let applied = self.change_stream(cache, slots, name, time, |change, row, _| {
            change.apply_fork_step(row, &mut pin, step).into()
        });
        if let Some(slot) = pin_slot.filter(|&slot| *cache.get_pin(slot) != pin) {
            *cache.get_pin(slot) = pin;
            self.mark_dirty(cache, slot);
        }
        self.is_header_changed = true;
        applied
    }

    pub fn plan_query(
        &mut self,
        cache: &mut RowCache,
        query: &Query,
        lookup: Option<&ArchiveLookup>,
        time: GroupTime,
        visits: &mut RowVisits,
    ) -> Result<QueryPlan, RowMiss> {
        let name = query.get_name();
        let slot = name.map(|name| self.find_stream_slot(cache, name));
        if let Some(name) =
            name.filter(|_| slot.is_some_and(|slot| self.may_be_archived(cache.get_row(slot))))
        {
            match self.resolve_name(cache, name, lookup, &[slot])? {
                Resolution::Absent => {}
                Resolution::Archived(archived) => {
                    return Ok(match archived.plan_query(query, &self.header, time) {
                        QueryPlan::Propose(_) => QueryPlan::Propose(build_revival(name, lookup)),
                        plan => plan,
                    });
                }
                Resolution::Unknown => return Ok(QueryPlan::NeedsArchive(name.clone())),
            }
        }
        let stream = match slot.map(|slot| cache.get_row(slot)) {
            Some(Row::Stream(stream)) => stream.as_ref(),
            Some(_) => return Err(RowMiss),
            None => None,
        };
        let paged_id = stream.filter(|stream| stream.has_extent_pages).map(|stream| stream.stream_id);
        Ok(match plan_query(query, stream, &self.header, time) {
            QueryPlan::Stored(mut stored) => {
                let mut copier = RowCopier { group: self, cache, visits };
                match copier.add_unsaved_rows(query, &mut stored, slot, paged_id) {
                    Ok(Some(answer)) => QueryPlan::Ready(answer),
                    Ok(None) => QueryPlan::Stored(stored),
                    Err(VisitLimitReached) => QueryPlan::NeedsVisits,
                }
            }
            plan => plan,
        })
    }
}

struct VisitLimitReached;

impl RowVisits {
    fn count_visit(&mut self) -> Result<(), VisitLimitReached> {
        self.count += 1;
        if self.count <= self.limit { Ok(()) } else { Err(VisitLimitReached) }
    }
}

/// Gives a stored query the unsaved rows that its answer depends on.
struct RowCopier<'a> {
    group: &'a mut Group,
    cache: &'a RowCache,
    visits: &'a mut RowVisits,
}

impl RowCopier<'_> {
    /// Returns the answer if those rows determine it. `slot` is that of the query's name, and `paged_id` is that of its
    /// stream, if that has extent pages.
    fn add_unsaved_rows(
        &mut self,
        query: &Query,
        stored: &mut StoredQuery,
        slot: Option<Slot>,
        paged_id: Option<StreamId>,
    ) -> Result<Option<Answer>, VisitLimitReached> {
        let (row_limit, key_range) = (stored.get_row_limit(), stored.scan.key_range.clone());
        match (query, slot) {
            (Query::FindRemoval { .. }, _) => {
                for (_, row) in self.group.iter_unsaved_rows(self.cache, &key_range) {
                    self.visits.count_visit()?;
                    if matches!(row, UnsavedRow::Encoded(value @ [_, ..]) if stored.finds_removal(value)) {
                        return Ok(Some(Answer::Removal(RemovalSearch::Possible)));
                    }
                }
            }
            (Query::ReadMetadata(_), Some(slot)) => {
                self.cache.encode_row(slot, &mut stored.scan.unsaved_rows)
            }
            (Query::ListStreams { order: ListingOrder::NewestFirst, .. }, _) => {
                if !self.copy_newest_streams(&mut stored.scan, row_limit)? {
                    return Ok(Some(Answer::TooManyStreams));
                }
            }
            _ => stored.scan.unsaved_rows = self.copy_rows(&key_range, row_limit)?,
        }
        if query.is_listing() {
            self.copy_listed_details(&mut stored.scan)?;
        } else if let Some(stream_id) = paged_id {
            let range = build_prefix_range(keys::build_extent_prefix(stream_id));
            stored.scan.unsaved_pages = self.copy_rows(&range, usize::MAX)?;
        }
        Ok(stored.find_unsaved_entries())
    }

    /// Returns the first `limit` rows of `range`, and the deletions among them. No later row can be in the answer.
    fn copy_rows(&mut self, range: &Range<RowKey>, limit: usize) -> Result<RowWrites, VisitLimitReached> {
        let (mut rows, mut copies, mut row_count) =
            (self.group.iter_unsaved_rows(self.cache, range), RowWrites::default(), 0);
        while row_count < limit
            && let Some((key, row)) = rows.next()
        {
            self.visits.count_visit()?;
            row_count += usize::from(row.copy_into(key, self.cache, &mut copies));
        }
        Ok(copies)
    }

    /// Copies the `limit` most recently updated streams, and only the keys of the others. Returns false if there are too
    /// many to sort.
    fn copy_newest_streams(&mut self, scan: &mut RowScan, limit: usize) -> Result<bool, VisitLimitReached> {
        let mut streams = Vec::new();
        for (key, row) in self.group.iter_unsaved_rows(self.cache, &scan.key_range) {
            self.visits.count_visit()?;
            if let UnsavedRow::Cached(slot) = row
                && let Row::Stream(Some(stream)) = self.cache.get_row(slot)
            {
                streams.push((Reverse(scan.find_listed_time(stream)), key, slot));
            } else {
                scan.unsaved_rows.delete_row(key);
            }
            if streams.len() > MAX_SORTED_STREAM_COUNT {
                return Ok(false);
            }
        }
        if streams.len() > limit {
            streams.select_nth_unstable_by_key(limit, |(time, ..)| *time);
            streams.drain(limit..).for_each(|(_, key, _)| scan.add_older_stream(key));
        }
        streams.into_iter().for_each(|(.., slot)| self.cache.encode_row(slot, &mut scan.unsaved_rows));
        Ok(true)
    }

    /// Adds the attributes and the deletion markers. Each is unsaved only while the row of its name is.
    fn copy_listed_details(&mut self, scan: &mut RowScan) -> Result<(), VisitLimitReached> {
        let mut stream_count = 0;
        for (key, _) in scan.unsaved_rows.iter_puts() {
            let key = RowKey::new(keys::ATTRIBUTES_TAG).add_bytes(&key[1..]);
            for (key, row) in self.group.iter_unsaved_rows(self.cache, &(key.clone()..key.add_bytes(&[0]))) {
                row.copy_into(key, self.cache, &mut scan.unsaved_attributes);
            }
            stream_count += 1;
        }
        if let Some(listing) =
            scan.archive.listing.as_mut().filter(|_| stream_count < scan.unsaved_rows.get_length())
        {
            let markers = self.copy_rows(&build_prefix_range(RowKey::new(keys::MARKER_TAG)), usize::MAX)?;
            markers.iter_puts().for_each(|(key, value)| listing.unsaved_markers.put_encoded_row(key, value));
        }
        Ok(())
    }
}
