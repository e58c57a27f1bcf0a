//! Lookups in checkpointed rows. They may block, so they run off the shard.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tailwater_types::{ObjectDescriptor, SegmentId, StreamId, StreamName, StreamOffset};

use crate::command::ReceiptQuery;
use crate::garbage::list_objects;
use crate::keys::{self, RowKey};
use crate::rows::{Producer, StreamRow, Tombstone, TombstoneKind, decode_value};
use crate::segment_index::{IndexPage, SegmentIndex};

/// Index pages read by one scan.
const PAGE_SCAN_LIMIT: usize = 8;

/// A consistent view of one group's checkpointed rows. Keys are local to the group.
pub trait RowSource {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Returns the first `limit` rows with `range.start <= key < range.end`, in ascending order.
    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>>;
}

/// Returns the segments that hold `range`, in order, each with its non-empty part of `range`.
///
/// Returns `None` if `rows` does not have all of `range` for this incarnation.
#[expect(clippy::type_complexity, reason = "callers destructure the pairs")]
pub fn locate_range(
    rows: &(impl RowSource + ?Sized),
    name: &StreamName,
    stream_id: StreamId,
    range: Range<StreamOffset>,
) -> io::Result<Option<Vec<(SegmentId, Range<StreamOffset>)>>> {
    find_stream(rows, name, stream_id)?
        .filter(|stream| stream.lifecycle.start_offset <= range.start && range.end <= stream.tail_offset)
        .map(|stream| locate_offsets(rows, keys::build_extent_prefix(stream_id), &stream.extents, range))
        .transpose()
}

/// The result of [`locate_receipt`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum ReceiptLocation {
    /// The segment holds the receipt.
    Segment(SegmentId),
    /// The producer's epoch has ended without a last page row, so any segment of the stream may hold the receipt.
    Unindexed,
}

/// Returns where the receipt for `query` is, or `None` if the stream is gone or `rows` has no such receipt.
pub fn locate_receipt(
    rows: &(impl RowSource + ?Sized),
    query: &ReceiptQuery,
) -> io::Result<Option<ReceiptLocation>> {
    let Some(mut stream) = find_stream(rows, &query.name, query.stream_id)? else { return Ok(None) };
    let (producer_id, epoch, sequence) =
        (query.producer.id.as_bytes(), query.producer.epoch, query.producer.sequence);
    let producer: Option<Producer> = match stream.find_inline_producer(producer_id) {
        Some(index) => Some(stream.producers.swap_remove(index)),
        None => get_value(rows, &keys::build_producer_key(query.stream_id, producer_id))?,
    };
    let Some(producer) = producer.filter(|producer| producer.has_passed_tuple(&query.producer)) else {
        return Ok(None);
    };
    let prefix = keys::build_sequence_prefix(query.stream_id, producer_id, epoch);
    if producer.epoch > epoch {
        let mut segment = None;
        visit_pages(rows, prefix.clone(), sequence + 1, |page| {
            segment = page.entries.iter_ranges(page.end).find(|(_, sequences)| sequences.contains(&sequence));
            false
        })?;
        if segment.is_some() || !query.may_lack_index {
            return Ok(segment.map(|(segment_id, _)| ReceiptLocation::Segment(segment_id)));
        }
        // Only the end of an epoch writes a page that is not full.
        let mut has_last_page = false;
        visit_pages(rows, prefix, 0, |page| {
            has_last_page = !page.entries.is_full();
            true
        })?;
        return Ok((!has_last_page).then_some(ReceiptLocation::Unindexed));
    }
    let parts = locate_positions(rows, prefix, &producer.segments, sequence..sequence + 1)?;
    Ok(parts.first().map(|(segment_id, _)| ReceiptLocation::Segment(*segment_id)))
}

/// Returns the first `limit` segments from `min_segment` on that hold a run of the stream of `query`, or `None` if
/// the stream is gone.
pub fn list_stream_segments(
    rows: &(impl RowSource + ?Sized),
    query: &ReceiptQuery,
    min_segment: SegmentId,
    limit: usize,
) -> io::Result<Option<Vec<SegmentId>>> {
    let Some(stream) = find_stream(rows, &query.name, query.stream_id)? else { return Ok(None) };
    let mut segments = Vec::new();
    let mut add_segments = |index: &SegmentIndex| {
        let later_segments = index.iter_segments().filter(|&segment_id| segment_id >= min_segment);
        segments.extend(later_segments.take(limit - segments.len()));
        segments.len() < limit
    };
    visit_pages(rows, keys::build_extent_prefix(query.stream_id), 0, |page| add_segments(&page.entries))?;
    add_segments(&stream.extents);
    Ok(Some(segments))
}

/// Returns whether `rows` has the incarnation `stream_id` of `name`.
pub fn has_stream(
    rows: &(impl RowSource + ?Sized),
    name: &StreamName,
    stream_id: StreamId,
) -> io::Result<bool> {
    Ok(find_stream(rows, name, stream_id)?.is_some())
}

/// Returns the committed object that holds `segment_id`.
pub fn find_object(
    rows: &(impl RowSource + ?Sized),
    segment_id: SegmentId,
) -> io::Result<Option<ObjectDescriptor>> {
    let mut objects = list_objects(rows, segment_id, 1)?;
    Ok(objects.pop().filter(|object| object.first_segment <= segment_id))
}

/// Returns the segments that hold what `tombstone` removed, in ascending order: every segment with a
/// run of a deleted stream, or with trimmed bytes or replaced attributes.
pub fn list_tombstone_segments(
    rows: &(impl RowSource + ?Sized),
    tombstone: &Tombstone,
) -> io::Result<Vec<SegmentId>> {
    if let TombstoneKind::ReplacedAttributes { segment_id, .. } = tombstone.kind {
        return Ok(vec![segment_id]);
    }
    let prefix = keys::build_extent_prefix(tombstone.stream_id);
    if let TombstoneKind::Trimmed { range } = &tombstone.kind {
        let parts = locate_offsets(rows, prefix, &tombstone.extents, range.clone())?;
        return Ok(parts.into_iter().map(|(segment_id, _)| segment_id).collect());
    }
    let mut segments = Vec::new();
    visit_pages(rows, prefix, 0, |page| {
        segments.extend(page.entries.iter_segments());
        true
    })?;
    segments.extend(tombstone.extents.iter_segments());
    Ok(segments)
}

/// Calls [`locate_positions`] for a stream's `extents`, whose positions are offsets.
fn locate_offsets(
    rows: &(impl RowSource + ?Sized),
    prefix: RowKey,
    extents: &SegmentIndex,
    range: Range<StreamOffset>,
) -> io::Result<Vec<(SegmentId, Range<StreamOffset>)>> {
    let parts = locate_positions(rows, prefix, extents, range.start.0..range.end.0)?.into_iter();
    Ok(parts.map(|(id, part)| (id, StreamOffset(part.start)..StreamOffset(part.end))).collect())
}

/// Splits `range` by segment, using the pages under `prefix` for the positions before `inline_index`.
fn locate_positions(
    rows: &(impl RowSource + ?Sized),
    prefix: RowKey,
    inline_index: &SegmentIndex,
    range: Range<u64>,
) -> io::Result<Vec<(SegmentId, Range<u64>)>> {
    let mut parts = Vec::new();
    let mut position = range.start;
    let mut add_parts = |index: &SegmentIndex, index_end: u64| {
        for (segment_id, covered) in index.iter_ranges(index_end) {
            if covered.contains(&position) && position < range.end {
                let end = covered.end.min(range.end);
                parts.push((segment_id, position..end));
                position = end;
            }
        }
    };
    let paged_end = range.end.min(inline_index.get_start());
    if range.start < paged_end {
        visit_pages(rows, prefix, range.start + 1, |page| {
            add_parts(&page.entries, page.end);
            page.end < paged_end
        })?;
    }
    add_parts(inline_index, u64::MAX);
    if position < range.end {
        let cause = format!("no segment index entry covers position {position} of {range:?}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    Ok(parts)
}

/// Visits the pages under `prefix` that end at or after `minimum_end`, while `visit` returns true.
pub(crate) fn visit_pages(
    rows: &(impl RowSource + ?Sized),
    prefix: RowKey,
    minimum_end: u64,
    mut visit: impl FnMut(IndexPage) -> bool,
) -> io::Result<()> {
    let end = prefix.build_upper_bound();
    let mut start = prefix.add_number(minimum_end).to_vec();
    loop {
        let page_rows = rows.scan(&start..&end, PAGE_SCAN_LIMIT)?;
        for (_, value) in &page_rows {
            if !visit(decode_value(value)?) {
                return Ok(());
            }
        }
        let Some((last_key, _)) = page_rows.get(PAGE_SCAN_LIMIT - 1) else { return Ok(()) };
        start = [last_key, &[0][..]].concat();
    }
}

fn find_stream(
    rows: &(impl RowSource + ?Sized),
    name: &StreamName,
    stream_id: StreamId,
) -> io::Result<Option<StreamRow>> {
    let stream: Option<StreamRow> = get_value(rows, &keys::build_stream_key(name))?;
    Ok(stream.filter(|stream| stream.stream_id == stream_id))
}

pub(crate) fn get_value<T: DeserializeOwned>(
    rows: &(impl RowSource + ?Sized),
    key: &[u8],
) -> io::Result<Option<T>> {
    rows.get(key)?.map(|value| decode_value(&value)).transpose()
}

pub(crate) fn scan_values<T: DeserializeOwned>(
    rows: &(impl RowSource + ?Sized),
    start: &[u8],
    end: &[u8],
    limit: usize,
) -> io::Result<Vec<T>> {
    rows.scan(start..end, limit)?.iter().map(|(_, value)| decode_value(value)).collect()
}
