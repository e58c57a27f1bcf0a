//! The replicated state of a group that is not in rows.

use serde::{Deserialize, Serialize};
use tailwater_types::limits::MAX_TOKEN_NUMBER;
use tailwater_types::{ObjectDescriptor, ObjectKey, SegmentId, StreamId, Term, UnixMillis};

/// Each epoch starts its stream IDs at a multiple of this number.
const STREAM_IDS_PER_EPOCH: u64 = 10_000_000_000_000;

/// A group's counters, saved with every checkpoint.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupHeader {
    /// The cluster epoch.
    pub epoch: u32,
    /// The segment that receives changes. The first one is segment zero.
    pub open_segment: SegmentId,
    /// The first segment that is in no object. Invariant: at most `open_segment`.
    pub first_uncommitted_segment: SegmentId,
    /// Stream bytes in the open segment, plus a fixed amount for each change.
    pub open_byte_count: u64,
    /// The time of the open segment's first change. Absent if the segment is empty.
    pub open_since: Option<UnixMillis>,
    /// Objects with this key or a lower one can no longer be committed.
    pub fence: Option<ObjectKey>,
    /// The highest stream ID so far, or zero.
    pub last_stream_id: StreamId,
    /// Number of existing streams.
    pub stream_count: u64,
    /// The encoded cluster map. Empty except in the metadata group.
    pub cluster_map: bytes::Bytes,
}

impl GroupHeader {
    /// Returns a new stream ID that is above `floor` and above every earlier one.
    pub fn allocate_stream_id(&mut self, floor: StreamId) -> StreamId {
        let epoch_base = u64::from(self.epoch) * STREAM_IDS_PER_EPOCH;
        let previous_id = self.last_stream_id.0.max(epoch_base).max(floor.0);
        assert!(previous_id < MAX_TOKEN_NUMBER, "no stream ID is left above {previous_id}");
        self.last_stream_id = StreamId(previous_id + 1);
        self.last_stream_id
    }

    /// Ends the open segment if it is `segment_id` and not empty. Returns whether it did.
    pub(crate) fn seal_segment(&mut self, segment_id: SegmentId) -> bool {
        let is_accepted = segment_id == self.open_segment && self.open_since.is_some();
        if is_accepted {
            self.open_segment.0 += 1;
            self.open_byte_count = 0;
            self.open_since = None;
        }
        is_accepted
    }

    /// Commits `object`, proposed in `term`, if it holds the next sealed segments. Returns whether it did.
    pub(crate) fn commit_object(&mut self, object: &ObjectDescriptor, term: Term) -> bool {
        let is_accepted = (object.key.epoch, object.key.term) == (self.epoch, term)
            && Some(object.key) > self.fence
            && object.first_segment == self.first_uncommitted_segment
            && (object.first_segment..self.open_segment).contains(&object.last_segment);
        if is_accepted {
            self.fence = Some(object.key);
            self.first_uncommitted_segment = SegmentId(object.last_segment.0 + 1);
        }
        is_accepted
    }

    /// Raises the fence to at least `key`, unless `key` is from after `term`. Returns whether it did.
    pub(crate) fn raise_fence(&mut self, key: ObjectKey, term: Term) -> bool {
        let is_accepted = (key.epoch, key.term) <= (self.epoch, term);
        if is_accepted {
            self.fence = self.fence.max(Some(key));
        }
        is_accepted
    }

    /// Returns the fields that drive sealing and uploads.
    pub fn get_tiering_status(&self) -> TieringStatus {
        TieringStatus {
            epoch: self.epoch,
            open_segment: self.open_segment,
            open_byte_count: self.open_byte_count,
            open_since: self.open_since,
            first_uncommitted_segment: self.first_uncommitted_segment,
        }
    }
}

/// A group's tiering progress. The fields are those of [`GroupHeader`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct TieringStatus {
    /// The cluster epoch.
    pub epoch: u32,
    /// The segment that receives changes.
    pub open_segment: SegmentId,
    /// Stream bytes in the open segment, plus a fixed amount for each change.
    pub open_byte_count: u64,
    /// The time of the open segment's first change. Absent if the segment is empty.
    pub open_since: Option<UnixMillis>,
    /// The first segment that is in no object.
    pub first_uncommitted_segment: SegmentId,
}
