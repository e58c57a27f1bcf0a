//! Changes to the manifest and the delete queue.
//!
//! The state machine never reads these rows. A replacement is instead conditional on the header's
//! `manifest_version`, which only replacements change: if it still has the value of the view from which
//! the leader planned, the inputs are still in the manifest under the same keys.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailwater_types::{ClusterVersion, ObjectDescriptor, ObjectKey, SegmentId, Term, UnixMillis};

use crate::changes::RowWrites;
use crate::header::GroupHeader;
use crate::keys;

/// Replaces consecutive manifest entries, and records the progress of erasure.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The `manifest_version` of the state from which this was planned.
    pub manifest_version: u64,
    /// The entries to move to the delete queue, in ascending order of segment.
    pub inputs: Vec<ObjectDescriptor>,
    /// The object with the segment range of `inputs`. Absent if nothing in them is live.
    pub output: Option<ObjectDescriptor>,
    /// The new [`GroupHeader::erasure`].
    pub erasure: ErasureProgress,
}

/// The state of a group's erasure round, which lets a new leader continue it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureProgress {
    /// The round's tombstones are in these segments. Empty between rounds. No earlier tombstone exists.
    pub segments: Range<SegmentId>,
    /// The current step.
    pub phase: ErasurePhase,
    /// Objects that end before this segment have completed `phase`.
    pub next_segment: SegmentId,
    /// The part of [`GroupHeader::removed_bytes`] that this round and earlier ones cover.
    pub erased_bytes: u64,
}

/// The steps of an erasure round, in order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErasurePhase {
    /// Objects are rewritten without the removed bytes. Deletion markers remain.
    #[default]
    Content,
    /// The replaced objects and all orphans must leave the bucket, or a restore could revive a stream.
    Deletion {
        /// The delete queue must reach this index.
        queue_end: u64,
    },
    /// Objects are rewritten without the deletion markers. Then the rows are purged, once this phase is saved.
    Markers,
}

/// An object in the delete queue.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuedDeletion {
    /// The object.
    pub key: ObjectKey,
    /// Upper bound of the time at which it left the manifest.
    pub time: UnixMillis,
}

/// The group state that manifest commands change. Each method returns whether its command is accepted.
pub(crate) struct Manifest<'a> {
    pub header: &'a mut GroupHeader,
    pub writes: &'a mut RowWrites,
}

impl Manifest<'_> {
    pub fn commit_object(&mut self, object: &ObjectDescriptor, term: Term) -> bool {
        let header = &mut *self.header;
        let is_accepted = header.is_key_committable(object.key, term)
            && object.first_segment == header.first_uncommitted_segment
            && (object.first_segment..header.open_segment).contains(&object.last_segment);
        if is_accepted {
            header.first_uncommitted_segment = SegmentId(object.last_segment.0 + 1);
            if header.is_active(ClusterVersion::RELEASE_0_4) {
                for segment_id in (object.first_segment.0..=object.last_segment.0).map(SegmentId) {
                    self.writes.delete_row(&keys::build_segment_checksum_key(segment_id));
                }
            }
            self.add_object(object);
        }
        is_accepted
    }

    pub fn replace_objects(&mut self, replacement: &Replacement, term: Term, time: UnixMillis) -> bool {
        let Replacement { manifest_version, inputs, output, erasure } = replacement;
        let is_output_valid = |output: &ObjectDescriptor| {
            self.header.is_key_committable(output.key, term)
                && inputs.first().map(|input| input.first_segment) == Some(output.first_segment)
                && inputs.last().map(|input| input.last_segment) == Some(output.last_segment)
        };
        if *manifest_version != self.header.manifest_version || !output.iter().all(is_output_valid) {
            return false;
        }
        // Inputs that exceed the manifest are from another history, from which this replica has diverged.
        let remaining_count = self.header.object_count.checked_sub(inputs.len() as u64);
        let remaining_bytes = (inputs.iter())
            .try_fold(self.header.object_bytes, |byte_count, input| byte_count.checked_sub(input.byte_count));
        let Some(remaining) = remaining_count.zip(remaining_bytes) else { return false };
        (self.header.object_count, self.header.object_bytes) = remaining;
        for input in inputs {
            self.writes.delete_row(&keys::build_manifest_key(input.last_segment));
            let queue_key = keys::build_deletion_key(self.header.delete_queue.end);
            self.writes.put_row(&queue_key, &QueuedDeletion { key: input.key, time });
            self.header.delete_queue.end += 1;
        }
        output.iter().for_each(|output| self.add_object(output));
        self.header.manifest_version += 1;
        self.header.erasure = erasure.clone();
        true
    }

    pub fn complete_deletions(&mut self, first_index: u64, object_keys: &[ObjectKey]) -> bool {
        let queue = &mut self.header.delete_queue;
        if first_index != queue.start || object_keys.len() as u64 > queue.end - queue.start {
            return false;
        }
        for &key in object_keys {
            self.writes.delete_row(&keys::build_deletion_key(queue.start));
            self.writes.delete_row(&keys::build_reference_key(key));
            queue.start += 1;
        }
        true
    }

    pub fn add_object(&mut self, object: &ObjectDescriptor) {
        self.writes.put_row(&keys::build_manifest_key(object.last_segment), object);
        self.writes.put_row(&keys::build_reference_key(object.key), &());
        self.header.object_count += 1;
        self.header.object_bytes += object.byte_count;
    }
}
