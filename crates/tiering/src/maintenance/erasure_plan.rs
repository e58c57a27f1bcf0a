//! Finds what one phase of an erasure round removes, and the objects that hold it.
//!
//! A plan covers as many consecutive objects as its memory allows, with all of the round's erasures for them.
//! Little memory therefore costs more scans of the tombstones, but no further rewrite.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use tailwater_replica_store::GroupView;
use tailwater_segment::{Erasure, ErasureScope};
use tailwater_streams::{
    ErasurePhase, ErasureProgress, Tombstone, TombstoneKind, find_object, list_tombstone_segments,
    list_tombstones,
};
use tailwater_types::{ObjectDescriptor, SegmentId, StreamOffset};

const TOMBSTONES_PER_STEP: usize = 1024;

struct PlannedErasure {
    erasure: Erasure,
    /// The first segment of the plan from which it removes something.
    first_segment: SegmentId,
}

/// Built in steps, all of which must see the same objects from `progress.next_segment` on.
pub(super) struct ErasurePlan {
    progress: ErasureProgress,
    /// Once the plan is complete, one for each stream, in ascending order.
    erasures: Vec<PlannedErasure>,
    /// The length of `erasures` after the last [`Self::limit_erasures`].
    limited_count: usize,
    /// The limit of `limited_count`, unless one object needs more.
    max_erasure_count: usize,
    previous_tombstone: Option<Tombstone>,
    /// The objects to rewrite, by last segment.
    pub objects: BTreeMap<SegmentId, ObjectDescriptor>,
    /// Where the next plan starts. Absent in the last plan of a phase.
    pub end_segment: Option<SegmentId>,
    /// The sum of the scanned tombstones' sizes. A plan that starts at segment zero scans the whole round.
    pub removed_bytes: u64,
    pub is_complete: bool,
}

impl ErasurePlan {
    /// Plans the phase of `progress` from its `next_segment`, with at most `max_bytes` of erasures.
    pub fn new(progress: ErasureProgress, max_bytes: usize) -> Self {
        Self {
            progress,
            erasures: Vec::new(),
            limited_count: 0,
            max_erasure_count: max_bytes / size_of::<PlannedErasure>(),
            previous_tombstone: None,
            objects: BTreeMap::new(),
            end_segment: None,
            removed_bytes: 0,
            is_complete: false,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.erasures[..]) + 2 * self.objects.len() * size_of::<ObjectDescriptor>()
    }

    pub fn take_erasures(&mut self) -> Vec<Erasure> {
        std::mem::take(&mut self.erasures).into_iter().map(|planned| planned.erasure).collect()
    }

    /// Adds the next tombstones. Blocks on disk.
    pub fn add_tombstones(mut self, view: &GroupView) -> io::Result<Self> {
        // A tombstone removes nothing from the segments after its own.
        let ErasureProgress { segments, next_segment, .. } = self.progress.clone();
        let segments = next_segment.clamp(segments.start, segments.end)..segments.end;
        let tombstones =
            list_tombstones(view, segments, self.previous_tombstone.as_ref(), TOMBSTONES_PER_STEP)?;
        self.is_complete = tombstones.len() < TOMBSTONES_PER_STEP;
        for tombstone in tombstones {
            self.add_tombstone(view, &tombstone)?;
            self.previous_tombstone = Some(tombstone);
            if self.erasures.len() > self.limited_count + self.limited_count / 4 {
                self.limit_erasures();
            }
        }
        if self.is_complete {
            self.limit_erasures();
            self.erasures.shrink_to_fit();
        }
        Ok(self)
    }

    /// Retains each stream's greatest scope and version, which include its others. If too many remain, ends the plan earlier.
    fn limit_erasures(&mut self) {
        self.erasures
            .sort_unstable_by_key(|planned| (planned.erasure.stream_id, Reverse(planned.erasure.scope)));
        self.erasures.dedup_by(|planned, retained| {
            let is_included = planned.erasure.stream_id == retained.erasure.stream_id;
            if is_included {
                retained.first_segment = retained.first_segment.min(planned.first_segment);
                let version = &mut retained.erasure.first_attributes_version;
                *version = planned.erasure.first_attributes_version.max(*version);
            }
            is_included
        });
        if let Some(end_segment) = self.find_earlier_end() {
            self.erasures.retain(|planned| planned.first_segment < end_segment);
            self.objects.split_off(&end_segment);
            self.end_segment = Some(end_segment);
        }
        self.limited_count = self.erasures.len();
    }

    /// Returns the start of the first object whose erasures do not fit. The plan's first object always fits.
    fn find_earlier_end(&self) -> Option<SegmentId> {
        if self.erasures.len() <= self.max_erasure_count {
            return None;
        }
        let mut first_segments: Vec<_> = self.erasures.iter().map(|planned| planned.first_segment).collect();
        let excess_segment = *first_segments.select_nth_unstable(self.max_erasure_count).1;
        let mut later_objects = self.objects.values().skip(1);
        later_objects.find(|object| object.last_segment >= excess_segment).map(|object| object.first_segment)
    }

    fn add_tombstone(&mut self, view: &GroupView, tombstone: &Tombstone) -> io::Result<()> {
        self.removed_bytes += tombstone.byte_count;
        let (scope, mut segments) = match (self.progress.phase, &tombstone.kind) {
            (ErasurePhase::Content, TombstoneKind::Trimmed { range }) => {
                (ErasureScope::Prefix(range.end), list_tombstone_segments(view, tombstone)?)
            }
            (ErasurePhase::Content, TombstoneKind::ReplacedAttributes { .. }) => {
                (ErasureScope::Prefix(StreamOffset::ZERO), list_tombstone_segments(view, tombstone)?)
            }
            (ErasurePhase::Content, TombstoneKind::Deleted { .. } | TombstoneKind::DeletedByName { .. }) => {
                (ErasureScope::AllButMarker(tombstone.segment_id), list_tombstone_segments(view, tombstone)?)
            }
            (_, TombstoneKind::Deleted { .. } | TombstoneKind::DeletedByName { .. }) => {
                (ErasureScope::All, vec![tombstone.segment_id])
            }
            (_, TombstoneKind::Trimmed { .. } | TombstoneKind::ReplacedAttributes { .. }) => return Ok(()),
        };
        segments.retain(|&segment| {
            segment >= self.progress.next_segment && self.end_segment.is_none_or(|end| segment < end)
        });
        let mut erasure = Erasure::new(tombstone.stream_id, scope);
        if let TombstoneKind::ReplacedAttributes { new_version, .. } = tombstone.kind {
            erasure.first_attributes_version = new_version;
        }
        self.erasures
            .extend(segments.first().map(|&first_segment| PlannedErasure { erasure, first_segment }));
        for segment in segments {
            let next_object = self.objects.range(segment..).next();
            if next_object.is_none_or(|(_, object)| object.first_segment > segment) {
                self.objects.extend(find_object(view, segment)?.map(|object| (object.last_segment, object)));
            }
        }
        Ok(())
    }
}
