//! Decides exactly whether a name was removed since a lookup, where the bounded history of removals cannot.
//!
//! Each removal leaves a tombstone with the hash of its name, until an erasure round purges it. The search is a
//! query, so the effect of no log entry depends on it.

use std::io;
use std::ops::Range;

use tailwater_types::{
    MAX_QUERY_ENTRY_COUNT, RemovalSearch, SegmentId, StreamId, StreamName, TombstonePosition,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::header::GroupHeader;
use crate::keys::{self, RowKey};
use crate::lookup::{RowSource, scan_values};
use crate::manifest::ErasurePhase;
use crate::rows::{Tombstone, TombstoneKind, decode_value};

pub(crate) fn compute_name_hash(name: &StreamName) -> u64 {
    xxh3_64(name.as_str().as_bytes())
}

/// Selects the removals of one name that make `creation_token` stale.
#[derive(Debug)]
pub(crate) struct RemovalFilter {
    name_hash: u64,
    creation_token: StreamId,
}

impl GroupHeader {
    /// Returns the keys of the tombstones from `start`, or `None` if they may lack a removal of a stream above
    /// `creation_token`.
    pub(crate) fn find_tombstone_range(
        &self,
        creation_token: StreamId,
        start: TombstonePosition,
    ) -> Option<Range<RowKey>> {
        let round = &self.erasure.segments;
        let first_segment = if self.erasure.phase == ErasurePhase::Markers { round.end } else { round.start };
        // A forced recovery or a restore can lose the removals of earlier epochs.
        let is_complete = creation_token.0 >= self.get_epoch_start()
            && (first_segment..=self.open_segment).contains(&start.0);
        // The range starts after the trims of its first stream, which can fill a page.
        let end = keys::build_tombstone_prefix((SegmentId(self.open_segment.0 + 1), StreamId(0)));
        is_complete.then(|| keys::build_tombstone_prefix(start).build_upper_bound()..end)
    }
}

impl RemovalFilter {
    pub fn new(name: &StreamName, creation_token: StreamId) -> Self {
        Self { name_hash: compute_name_hash(name), creation_token }
    }

    fn matches_tombstone(&self, tombstone: &Tombstone) -> bool {
        tombstone.stream_id > self.creation_token
            && match tombstone.kind {
                TombstoneKind::DeletedByName { name_hash, .. } => name_hash == Some(self.name_hash),
                TombstoneKind::Deleted { .. } => true,
                TombstoneKind::Trimmed { .. } | TombstoneKind::ReplacedAttributes { .. } => false,
            }
    }

    /// Returns whether the encoded tombstone `value` may match.
    pub fn matches_value(&self, value: &[u8]) -> bool {
        decode_value(value).map_or(true, |tombstone| self.matches_tombstone(&tombstone))
    }

    /// Visits one page of the checkpointed tombstones in `key_range`.
    pub fn search_rows(
        &self,
        rows: &(impl RowSource + ?Sized),
        key_range: &Range<RowKey>,
    ) -> io::Result<RemovalSearch> {
        let tombstones: Vec<Tombstone> =
            scan_values(rows, &key_range.start, &key_range.end, MAX_QUERY_ENTRY_COUNT)?;
        if tombstones.iter().any(|tombstone| self.matches_tombstone(tombstone)) {
            return Ok(RemovalSearch::Possible);
        }
        Ok(tombstones.get(MAX_QUERY_ENTRY_COUNT - 1).map_or(RemovalSearch::Absent, |last| {
            RemovalSearch::Incomplete((last.segment_id, last.stream_id.max(self.creation_token)))
        }))
    }
}
