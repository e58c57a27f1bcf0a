//! Finds what one phase of an erasure round removes, and the objects that hold it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use tailwater_replica_store::GroupView;
use tailwater_segment::{Erasure, ErasureScope};
use tailwater_streams::{
    ErasurePhase, ErasureProgress, Tombstone, TombstoneKind, find_object, list_tombstone_segments,
    list_tombstones,
};
use tailwater_types::{ObjectDescriptor, SegmentId};

const TOMBSTONES_PER_STEP: usize = 1024;

/// Built in steps, all of which must see the same manifest version.
pub(super) struct ErasurePlan {
    pub progress: ErasureProgress,
    /// Once the plan is complete, one for each stream, in ascending order.
    pub erasures: Vec<Erasure>,
    /// The length of `erasures` after the last [`Self::coalesce_erasures`].
    coalesced_count: usize,
    /// The objects to rewrite, by last segment.
    pub objects: BTreeMap<SegmentId, ObjectDescriptor>,
    pub is_complete: bool,
    /// Present for a new round, which takes no further segment once `erasures` has this size. `objects`
    /// does not count: one tombstone can need the whole manifest, and each round would rewrite it again.
    max_bytes: Option<usize>,
    previous_tombstone: Option<Tombstone>,
}

impl ErasurePlan {
    /// Plans the phase of `progress` or, given `new_round_end`, a round that ends there or earlier.
    pub fn new(mut progress: ErasureProgress, new_round_end: Option<SegmentId>, max_bytes: usize) -> Self {
        progress.segments.end = new_round_end.unwrap_or(progress.segments.end);
        Self {
            progress,
            erasures: Vec::new(),
            coalesced_count: 0,
            objects: BTreeMap::new(),
            is_complete: false,
            max_bytes: new_round_end.map(|_| max_bytes),
            previous_tombstone: None,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.erasures[..]) + 2 * self.objects.len() * size_of::<ObjectDescriptor>()
    }

    /// Adds the next tombstones. Blocks on disk.
    pub fn add_tombstones(mut self, view: &GroupView) -> io::Result<Self> {
        let segments = self.progress.segments.clone();
        let tombstones =
            list_tombstones(view, segments, self.previous_tombstone.as_ref(), TOMBSTONES_PER_STEP)?;
        self.is_complete = tombstones.len() < TOMBSTONES_PER_STEP;
        for tombstone in tombstones {
            if self.max_bytes.is_some_and(|max_bytes| size_of_val(&self.erasures[..]) >= max_bytes)
                && self
                    .previous_tombstone
                    .as_ref()
                    .is_some_and(|previous| previous.segment_id < tombstone.segment_id)
            {
                (self.progress.segments.end, self.is_complete) = (tombstone.segment_id, true);
                break;
            }
            self.add_tombstone(view, &tombstone)?;
            self.previous_tombstone = Some(tombstone);
            if self.erasures.len() > self.coalesced_count + self.coalesced_count / 2 {
                self.coalesce_erasures();
            }
        }
        if self.is_complete {
            self.coalesce_erasures();
            self.erasures.shrink_to_fit();
        }
        Ok(self)
    }

    /// Retains each stream's greatest erasure, which includes its others.
    fn coalesce_erasures(&mut self) {
        self.erasures.sort_unstable_by_key(|erasure| (erasure.stream_id, Reverse(erasure.scope)));
        self.erasures.dedup_by_key(|erasure| erasure.stream_id);
        self.coalesced_count = self.erasures.len();
    }

    fn add_tombstone(&mut self, view: &GroupView, tombstone: &Tombstone) -> io::Result<()> {
        if self.max_bytes.is_some() {
            self.progress.erased_bytes += tombstone.byte_count;
        }
        let (scope, segments) = match (self.progress.phase, &tombstone.kind) {
            (ErasurePhase::Content, TombstoneKind::Trimmed { range }) => {
                (ErasureScope::Prefix(range.end), list_tombstone_segments(view, tombstone)?)
            }
            (ErasurePhase::Content, TombstoneKind::Deleted { .. }) => {
                (ErasureScope::AllButMarker(tombstone.segment_id), list_tombstone_segments(view, tombstone)?)
            }
            (_, TombstoneKind::Deleted { .. }) => (ErasureScope::All, vec![tombstone.segment_id]),
            (_, TombstoneKind::Trimmed { .. }) => return Ok(()),
        };
        self.erasures.push(Erasure { stream_id: tombstone.stream_id, scope });
        for segment in segments.into_iter().filter(|&segment| segment >= self.progress.next_segment) {
            let next_object = self.objects.range(segment..).next();
            if next_object.is_none_or(|(_, object)| object.first_segment > segment) {
                self.objects.extend(find_object(view, segment)?.map(|object| (object.last_segment, object)));
            }
        }
        Ok(())
    }
}
