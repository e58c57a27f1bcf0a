//! Answers to queries. A range of rows is the checkpointed rows, overlaid with the unsaved ones.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tailwater_types::{
    Answer, GroupId, Incarnation, ListingOrder, MAX_PENDING_TASK_COUNT, MAX_QUERY_ENTRY_COUNT, NodeId,
    NodeList, PendingTasks, PinRelease, ProducerTuple, Query, RemovalSearch, SegmentId, SourceState,
    StreamError, StreamId, StreamOffset, StreamReport, UnixMillis, Visibility,
};

use crate::GroupTime;
use crate::archive::ArchiveScan;
use crate::changes::RowWrites;
use crate::feeds::find_outbox_range;
use crate::header::GroupHeader;
use crate::keys::{self, RowKey};
use crate::listing::FirstDeadline;
use crate::lookup::{RowSource, visit_pages};
use crate::removal_search::RemovalFilter;
use crate::rows::{Producer, StreamRow, decode_value};
use crate::segment_index::{IndexPage, SegmentIndex};

/// How to answer a [`Query`].
#[derive(Debug)]
pub enum QueryPlan {
    /// The answer, entirely from memory.
    Ready(Answer),
    /// The answer needs checkpointed rows.
    Stored(Box<StoredQuery>),
    /// The query's name has no local row, and may be archived. Look it up, then plan again.
    NeedsArchive(tailwater_types::StreamName),
    /// The query's stream has expired. Commit this command, then plan again.
    Propose(crate::Command),
    /// The query must visit more unsaved rows than its limit. Plan it again with a higher one.
    NeedsVisits,
}

/// The unsaved rows that the planning of a query visits.
#[derive(Debug, Clone, Copy)]
pub struct RowVisits {
    /// How many it has visited.
    pub count: usize,
    /// How many it may visit.
    pub limit: usize,
}

/// What a [`StoredQuery`] makes of the rows that it scans.
#[derive(Debug)]
enum StoredQueryKind {
    /// The inspected stream, with its inline extents and the most producers to report.
    Inspect(Box<StreamReport>, SegmentIndex, usize),
    ListStreams {
        limit: usize,
        order: ListingOrder,
    },
    ReadMetadata,
    ListPins {
        limit: usize,
    },
    ListPendingTasks {
        has_releases: bool,
    },
    ListReleases,
    FindForkRelease(StreamId),
    FindRemoval(RemovalFilter),
    /// The key range has this many entries.
    ReadOutbox(usize),
}

/// A query that must be finished off the shard, on a view that is opened after it was planned.
#[derive(Debug)]
pub struct StoredQuery {
    kind: StoredQueryKind,
    pub(crate) scan: RowScan,
}

/// The rows of a [`StoredQuery`], and the state of their group when it was planned.
#[derive(Debug)]
pub(crate) struct RowScan {
    pub(crate) time: GroupTime,
    pub(crate) first_deadline: FirstDeadline,
    first_uncommitted_segment: SegmentId,
    pub(crate) last_regressed_id: u64,
    pub(crate) epoch_start: u64,
    /// Whether a listing has deleted and expired streams.
    pub(crate) includes_deleted: bool,
    /// The keys that the query scans.
    pub(crate) key_range: Range<RowKey>,
    /// The rows in `key_range` that were in no finished checkpoint, as far as they can be in the answer.
    pub(crate) unsaved_rows: RowWrites,
    /// The other unsaved streams of a newest-first listing, whose checkpointed rows are outdated. Their values are
    /// placeholders.
    pub(crate) older_streams: RowWrites,
    /// The first checkpointed rows of such a listing, if they are read already.
    pub(crate) first_page: Option<Vec<(Bytes, Bytes)>>,
    /// The extent pages of an inspected stream that were in no finished checkpoint.
    pub(crate) unsaved_pages: RowWrites,
    /// The attributes of the streams in `unsaved_rows` that were in no finished checkpoint.
    pub(crate) unsaved_attributes: RowWrites,
    pub(crate) archive: ArchiveScan,
}

/// Returns the range of the keys that start with `prefix`, whose next byte is below 255.
pub(crate) fn build_prefix_range(prefix: RowKey) -> Range<RowKey> {
    let end = prefix.build_upper_bound();
    prefix..end
}

fn build_release_range(header: &GroupHeader) -> Range<RowKey> {
    keys::build_release_key(header.release_queue.start)..keys::build_release_key(header.release_queue.end)
}

/// `stream` is the row of the name in `query`, if it has one.
pub(crate) fn plan_query(
    query: &Query,
    stream: Option<&StreamRow>,
    header: &GroupHeader,
    time: GroupTime,
) -> QueryPlan {
    let (kind, key_range) = match (query, stream) {
        (Query::DescribeSource(_), _) => {
            return QueryPlan::Ready(Answer::Source(stream.and_then(describe_source)));
        }
        // Only a committed removal holds under the next leader, and gives the name a valid creation token.
        (Query::DescribeName(name), Some(stream)) if stream.is_expired(time, None) => {
            return QueryPlan::Propose(crate::Command::Expire { name: name.clone(), retention_ms: None });
        }
        (Query::DescribeName(_), _) => return QueryPlan::Ready(Answer::Name(header.describe_name(stream))),
        (Query::Inspect { .. }, None) => return QueryPlan::Ready(Answer::Report(None)),
        (Query::Inspect { producer_limit, .. }, Some(stream)) => {
            let kind = StoredQueryKind::Inspect(
                Box::new(start_report(stream, header, time)),
                stream.extents.clone(),
                usize::from(*producer_limit),
            );
            (kind, build_prefix_range(keys::build_producer_key(stream.stream_id, &[])))
        }
        (Query::ListStreams { includes_deleted: false, .. }, _) if header.stream_count == 0 => {
            return QueryPlan::Ready(Answer::Streams { streams: Vec::new(), last_visited: None });
        }
        (Query::ListStreams { prefix, after, limit, order, .. }, _) => {
            let range = build_prefix_range(RowKey::new(keys::STREAM_TAG).add_bytes(prefix.as_bytes()));
            let successor = after.as_ref().map(|name| keys::build_stream_key(name).add_bytes(&[0]));
            let kind = StoredQueryKind::ListStreams { limit: (*limit).into(), order: *order };
            (kind, successor.filter(|key| key[..] > range.start[..]).unwrap_or(range.start)..range.end)
        }
        (Query::ReadMetadata(name), _) => {
            if let Err(error) = stream.map_or(Err(StreamError::NotFound), StreamRow::check_visibility) {
                return QueryPlan::Ready(Answer::Metadata(Err(error)));
            }
            (
                StoredQueryKind::ReadMetadata,
                keys::build_stream_key(name)..keys::build_stream_key(name).add_bytes(&[0]),
            )
        }
        (Query::ListPins { source_id, after, limit }, _) => {
            let range = build_prefix_range(keys::build_pin_prefix(*source_id));
            let start = after
                .as_ref()
                .map_or(range.start, |fork| keys::build_pin_key(*source_id, fork).add_bytes(&[0]));
            (StoredQueryKind::ListPins { limit: (*limit).into() }, start..range.end)
        }
        (Query::ListPendingTasks { lookback_ms, first_time }, _) => {
            let build_bound = |time: UnixMillis| RowKey::new(keys::TIMER_TAG).add_number(time.0);
            let now = time.get_timer_bounds().earliest;
            let kind = StoredQueryKind::ListPendingTasks { has_releases: !header.release_queue.is_empty() };
            (kind, build_bound(now.saturating_sub(*lookback_ms).max(*first_time))..build_bound(now + 1))
        }
        (Query::ListFeeds, _) => return QueryPlan::Ready(Answer::Feeds(header.get_feed_set())),
        (Query::ReadOutbox { serial, start }, _) => match find_outbox_range(header, *serial, *start) {
            Some((key_range, entry_count)) => (StoredQueryKind::ReadOutbox(entry_count), key_range),
            None => return QueryPlan::Ready(Answer::OutboxEntries(Vec::new())),
        },
        (Query::ListReleases, _) => (StoredQueryKind::ListReleases, build_release_range(header)),
        (Query::FindForkRelease(fork_id), _) => {
            (StoredQueryKind::FindForkRelease(*fork_id), build_release_range(header))
        }
        (Query::FindRelease(index), _) => {
            let key_range = keys::build_release_key(*index)..keys::build_release_key(index.saturating_add(1));
            (StoredQueryKind::ListReleases, key_range)
        }
        (Query::FindRemoval { name, creation_token, start }, _) => {
            let Some(key_range) = header.find_tombstone_range(*creation_token, *start) else {
                return QueryPlan::Ready(Answer::Removal(RemovalSearch::Possible));
            };
            (StoredQueryKind::FindRemoval(RemovalFilter::new(name, *creation_token)), key_range)
        }
    };
    let first_uncommitted_segment = header.first_uncommitted_segment;
    let scan = RowScan {
        time,
        first_deadline: FirstDeadline::default(),
        first_uncommitted_segment,
        last_regressed_id: header.get_last_regressed_id(),
        epoch_start: header.get_epoch_start(),
        includes_deleted: matches!(query, Query::ListStreams { includes_deleted: true, .. }),
        key_range,
        unsaved_rows: RowWrites::default(),
        older_streams: RowWrites::default(),
        first_page: None,
        unsaved_pages: RowWrites::default(),
        unsaved_attributes: RowWrites::default(),
        archive: ArchiveScan::new(query, header),
    };
    QueryPlan::Stored(Box::new(StoredQuery { kind, scan }))
}

fn describe_source(stream: &StreamRow) -> Option<SourceState> {
    (stream.get_visibility() != Visibility::Copying).then(|| SourceState {
        info: stream.get_info(),
        is_soft_deleted: stream.get_visibility() == Visibility::SoftDeleted,
        pin_fence: stream.extension.as_ref().map_or(0, |extension| extension.pin_fence),
    })
}

/// Returns `None` for a fenced producer without a later append.
fn describe_producer(producer: &Producer) -> Option<ProducerTuple> {
    let id = String::from_utf8_lossy(&producer.id).into_owned().into();
    Some(ProducerTuple { id, epoch: producer.epoch, sequence: producer.get_next_sequence().checked_sub(1)? })
}

/// The ranges and spilled producers are added off the shard; the replicas and subscribers by the shard.
fn start_report(stream: &StreamRow, header: &GroupHeader, time: GroupTime) -> StreamReport {
    StreamReport {
        info: stream.get_current_info(header.get_last_regressed_id()),
        visibility: stream.get_visibility(),
        last_append_time: time.convert_to_wall_time(stream.lifecycle.last_append_time),
        origin: stream.get_origin().map(|origin| (origin.source.name.clone(), origin.fork_offset)),
        fork_count: stream.extension.as_ref().map_or(0, |extension| extension.pin_count),
        hot_range: StreamOffset::ZERO..StreamOffset::ZERO,
        cold_range: StreamOffset::ZERO..StreamOffset::ZERO,
        producers: stream.producers.iter().filter_map(describe_producer).collect(),
        group: GroupId::default(),
        leader: NodeId::default(),
        voters: NodeList::new(),
        subscribers: Vec::new(),
    }
}

fn decode_values<T: DeserializeOwned>(rows: &[(Bytes, Bytes)]) -> io::Result<Vec<T>> {
    rows.iter().map(|(_, value)| decode_value(value)).collect()
}

impl StoredQuery {
    /// Returns the answer. `is_segment_local` tells whether the replica still holds an uploaded segment.
    pub fn execute(
        self,
        rows: &(impl RowSource + ?Sized),
        is_segment_local: impl Fn(SegmentId) -> bool,
    ) -> io::Result<Answer> {
        self.execute_with_archive(|query| query.execute_on_rows(rows, is_segment_local))
    }

    fn execute_on_rows(
        self,
        rows: &(impl RowSource + ?Sized),
        is_segment_local: impl Fn(SegmentId) -> bool,
    ) -> io::Result<Answer> {
        let Self { kind, mut scan } = self;
        match kind {
            StoredQueryKind::Inspect(report, extents, producer_limit) => scan
                .finish_report(*report, &extents, producer_limit, rows, is_segment_local)
                .map(Some)
                .map(Answer::Report),
            StoredQueryKind::ListStreams { limit, order: ListingOrder::Name } => {
                scan.list_by_name(rows, limit)
            }
            StoredQueryKind::ListStreams { limit, order: ListingOrder::NewestFirst } => {
                scan.list_newest_first(rows, limit)
            }
            StoredQueryKind::ReadMetadata => scan.read_metadata(rows),
            StoredQueryKind::ListPins { limit } => {
                decode_values::<Incarnation>(&scan.scan_rows(rows, limit)?).map(Answer::Pins)
            }
            StoredQueryKind::ListPendingTasks { has_releases } => {
                let timers = decode_values(&scan.scan_rows(rows, MAX_PENDING_TASK_COUNT)?)?;
                Ok(Answer::PendingTasks(PendingTasks { has_releases, timers }))
            }
            StoredQueryKind::ListReleases => {
                decode_values(&scan.scan_rows(rows, MAX_PENDING_TASK_COUNT)?).map(Answer::Releases)
            }
            StoredQueryKind::ReadOutbox(entry_count) => {
                decode_values(&scan.scan_rows(rows, entry_count)?).map(Answer::OutboxEntries)
            }
            StoredQueryKind::FindForkRelease(fork_id) => {
                Ok(Answer::Releases(Vec::from_iter(scan.find_fork_release(rows, fork_id)?)))
            }
            StoredQueryKind::FindRemoval(filter) => {
                filter.search_rows(rows, &scan.key_range).map(Answer::Removal)
            }
        }
    }

    /// Returns a handle that is complete after [`Self::execute`].
    pub fn get_first_deadline(&self) -> FirstDeadline {
        self.scan.first_deadline.clone()
    }

    /// Returns the memory of the unsaved rows that the query holds.
    pub fn get_byte_count(&self) -> usize {
        let RowScan { unsaved_rows, older_streams, unsaved_pages, unsaved_attributes, archive, .. } =
            &self.scan;
        let markers = archive.listing.as_ref().map(|listing| &listing.unsaved_markers);
        let copies =
            [unsaved_rows, older_streams, unsaved_pages, unsaved_attributes].into_iter().chain(markers);
        size_of::<Self>() + copies.map(RowWrites::get_byte_count).sum::<usize>()
    }

    /// Begins a newest-first listing on the `rows` that [`Self::execute`] gets, so that [`Self::is_long_scan`] can tell.
    pub fn read_first_page(&mut self, rows: &(impl RowSource + ?Sized)) -> io::Result<()> {
        let Range { start, end } = &self.scan.key_range;
        if matches!(self.kind, StoredQueryKind::ListStreams { order: ListingOrder::NewestFirst, .. })
            && self.scan.first_page.is_none()
            && start[..] < end[..]
        {
            self.scan.first_page = Some(rows.scan(start..end, MAX_QUERY_ENTRY_COUNT)?);
        }
        Ok(())
    }

    /// Returns whether the query is known to sort more rows than the largest answer has.
    pub fn is_long_scan(&self) -> bool {
        let RowScan { first_page, older_streams, archive, .. } = &self.scan;
        first_page.as_ref().is_some_and(|page| {
            page.len() + older_streams.get_length() + archive.get_visited_count() >= MAX_QUERY_ENTRY_COUNT
        })
    }

    /// Returns how many rows of the key range can affect the answer.
    pub(crate) fn get_row_limit(&self) -> usize {
        match self.kind {
            // One more shows that the answer is incomplete.
            StoredQueryKind::ListStreams { limit, order: ListingOrder::NewestFirst } => limit + 1,
            StoredQueryKind::Inspect(_, _, limit)
            | StoredQueryKind::ListStreams { limit, .. }
            | StoredQueryKind::ListPins { limit }
            | StoredQueryKind::ReadOutbox(limit) => limit,
            StoredQueryKind::ReadMetadata => 1,
            StoredQueryKind::ListPendingTasks { .. } | StoredQueryKind::ListReleases => {
                MAX_PENDING_TASK_COUNT
            }
            StoredQueryKind::FindForkRelease(_) | StoredQueryKind::FindRemoval(_) => usize::MAX,
        }
    }

    /// Returns the answer to a [`Query::ReadOutbox`] if none of its entries is checkpointed, which is usual.
    pub(crate) fn find_unsaved_entries(&self) -> Option<Answer> {
        let StoredQueryKind::ReadOutbox(entry_count) = self.kind else { return None };
        let entries = self.scan.unsaved_rows.iter_puts().map(|(_, value)| decode_value(value).ok());
        let entries: Vec<_> = entries.collect::<Option<_>>()?;
        (entry_count == entries.len()).then_some(Answer::OutboxEntries(entries))
    }

    /// Returns whether this is a [`Query::FindRemoval`] that the encoded `tombstone` already answers.
    pub(crate) fn finds_removal(&self, tombstone: &[u8]) -> bool {
        matches!(&self.kind, StoredQueryKind::FindRemoval(filter) if filter.matches_value(tombstone))
    }
}

impl RowScan {
    pub(crate) fn covers_key(&self, key: &[u8]) -> bool {
        (&self.key_range.start[..]..&self.key_range.end[..]).contains(&key)
    }

    /// Notes that the stream with `key` is unsaved, and too old for the answer.
    pub(crate) fn add_older_stream(&mut self, key: &[u8]) {
        self.older_streams.put_encoded_row(key, &[0]);
    }

    /// Returns the first `limit` rows of `key_range`.
    pub(crate) fn scan_rows(
        &mut self,
        rows: &(impl RowSource + ?Sized),
        limit: usize,
    ) -> io::Result<Vec<(Bytes, Bytes)>> {
        let (limit, Range { start, end }) = (limit.min(MAX_QUERY_ENTRY_COUNT), &self.key_range);
        if start[..] >= end[..] {
            return Ok(Vec::new());
        }
        let unsaved_rows = std::mem::take(&mut self.unsaved_rows).into_sorted_rows();
        // At least `limit` of the scanned rows survive the overlay, so no skipped row precedes the result.
        let deletion_count = unsaved_rows.iter().filter(|(_, value)| value.is_none()).count();
        let mut merged_rows = BTreeMap::from_iter(rows.scan(start..end, limit + deletion_count)?);
        for (key, value) in unsaved_rows {
            match value {
                Some(value) => merged_rows.insert(key, value),
                None => merged_rows.remove(&key),
            };
        }
        Ok(merged_rows.into_iter().take(limit).collect())
    }

    /// Searches the whole release queue. The result may be completed since the last checkpoint, and so be repeated.
    fn find_fork_release(
        self,
        rows: &(impl RowSource + ?Sized),
        fork_id: StreamId,
    ) -> io::Result<Option<(u64, PinRelease)>> {
        let unsaved_rows = self.unsaved_rows.into_sorted_rows();
        let mut page: Vec<_> =
            unsaved_rows.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
        let (mut start, end) = (self.key_range.start.to_vec(), &self.key_range.end[..]);
        while &start[..] < end {
            let entries = decode_values::<(u64, PinRelease)>(&page)?;
            if let Some(entry) = entries.into_iter().find(|(_, release)| release.fork.stream_id == fork_id) {
                return Ok(Some(entry));
            }
            page = rows.scan(&start..end, MAX_PENDING_TASK_COUNT)?;
            let Some((last_key, _)) = page.last() else { break };
            start = [last_key, &[0][..]].concat();
        }
        Ok(None)
    }

    fn finish_report(
        &mut self,
        mut report: StreamReport,
        extents: &SegmentIndex,
        producer_limit: usize,
        rows: &(impl RowSource + ?Sized),
        is_segment_local: impl Fn(SegmentId) -> bool,
    ) -> io::Result<StreamReport> {
        let producer_rows = self.scan_rows(rows, producer_limit.saturating_sub(report.producers.len()))?;
        report.producers.extend(decode_values(&producer_rows)?.iter().filter_map(describe_producer));

        let Range { start, end } = report.info.start_offset..report.info.tail_offset;
        let (mut hot_start, mut cold_end): (StreamOffset, StreamOffset) = (start, start);
        let unsaved_pages = std::mem::take(&mut self.unsaved_pages).into_sorted_rows();
        // A page can be both in `rows` and in `unsaved_pages`, so order and repetition must not matter.
        let mut add_extents = |index: &SegmentIndex, index_end| {
            for (segment_id, range) in index.iter_ranges(index_end) {
                if segment_id < self.first_uncommitted_segment {
                    let extent_end = StreamOffset(range.end).min(end);
                    cold_end = cold_end.max(extent_end);
                    if !is_segment_local(segment_id) {
                        hot_start = hot_start.max(extent_end);
                    }
                }
            }
        };
        visit_pages(rows, keys::build_extent_prefix(report.info.stream_id), start.0, |page| {
            add_extents(&page.entries, page.end);
            true
        })?;
        for value in unsaved_pages.into_iter().filter_map(|(_, value)| value) {
            let page: IndexPage = decode_value(&value)?;
            add_extents(&page.entries, page.end);
        }
        add_extents(extents, end.0);
        (report.hot_range, report.cold_range) = (hot_start..end, start..cold_end);
        Ok(report)
    }
}
