//! Maps stream offsets, or a producer's sequence numbers, to segments.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tailwater_types::SegmentId;

/// Most entries in a row. A full list becomes an immutable page row.
const MAX_ENTRY_COUNT: usize = 16;

/// Consecutive `(first position, segment)` entries. Each ends where the next one starts, so a segment
/// in which a stream was only created, closed or trimmed covers no position.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentIndex(SmallVec<[(u64, SegmentId); 2]>);

/// An immutable row with a full [`SegmentIndex`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IndexPage {
    pub entries: SegmentIndex,
    /// The end of the last entry.
    pub end: u64,
}

impl SegmentIndex {
    /// Records that `segment_id` holds the positions from `start`. Returns a page if one became full.
    pub(crate) fn add_segment(&mut self, start: u64, segment_id: SegmentId) -> Option<IndexPage> {
        if self.ends_with_segment(segment_id) {
            return None;
        }
        let page = self.is_full().then(|| IndexPage { entries: std::mem::take(self), end: start });
        self.0.push((start, segment_id));
        page
    }

    pub(crate) fn ends_with_segment(&self, segment_id: SegmentId) -> bool {
        self.0.last().is_some_and(|&(_, last_segment)| last_segment == segment_id)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.len() == MAX_ENTRY_COUNT
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the first position of the first entry.
    pub(crate) fn get_start(&self) -> u64 {
        self.0.first().map_or(0, |&(start, _)| start)
    }

    /// Iterates over the segments and their positions, given the `end` of the last entry.
    pub(crate) fn iter_ranges(&self, end: u64) -> impl Iterator<Item = (SegmentId, Range<u64>)> {
        let ends = self.0.iter().skip(1).map(|&(start, _)| start).chain([end]);
        self.0.iter().zip(ends).map(|(&(start, segment_id), end)| (segment_id, start..end))
    }

    pub(crate) fn iter_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.0.iter().map(|&(_, segment_id)| segment_id)
    }

    pub(crate) fn get_heap_bytes(&self) -> usize {
        if self.0.spilled() { self.0.capacity() * size_of::<(u64, SegmentId)>() } else { 0 }
    }

    /// `end` is that of the last entry.
    pub(crate) fn assert_invariants(&self, end: u64, open_segment: SegmentId) {
        assert!(
            self.0.len() <= MAX_ENTRY_COUNT
                && self.0.is_sorted_by(|earlier, later| earlier.0 <= later.0 && earlier.1 < later.1)
                && self
                    .0
                    .last()
                    .is_none_or(|&(start, segment_id)| start <= end && segment_id <= open_segment),
            "{self:?} does not ascend to position {end} and open_segment {open_segment:?}"
        );
    }
}
