//! The relations within a header and a stream row, and between their states before and after an entry.
//!
//! Apply checks them only with debug assertions: an entry that panics would stop every replica, and again at each
//! restart.

use tailwater_types::{ClusterVersion, ObjectKey, SegmentId, StreamId, StreamOffset, Visibility};

use crate::ServiceMillis;
use crate::header::GroupHeader;
use crate::rows::StreamRow;

/// The fields of a [`GroupHeader`] that no entry decreases.
#[derive(Debug, Clone, Copy)]
pub(crate) struct HeaderProgress {
    cluster_version: ClusterVersion,
    service_time: Option<ServiceMillis>,
    epoch: u32,
    open_segment: SegmentId,
    first_uncommitted_segment: SegmentId,
    fence: Option<ObjectKey>,
    last_stream_id: StreamId,
    manifest_version: u64,
    written_bytes: u64,
    removed_bytes: u64,
}

impl HeaderProgress {
    pub fn new(header: &GroupHeader) -> Self {
        Self {
            cluster_version: header.cluster_version,
            service_time: header.service_time,
            epoch: header.epoch,
            open_segment: header.open_segment,
            first_uncommitted_segment: header.first_uncommitted_segment,
            fence: header.fence,
            last_stream_id: header.last_stream_id,
            manifest_version: header.manifest_version,
            written_bytes: header.written_bytes,
            removed_bytes: header.removed_bytes,
        }
    }

    /// Panics if `header` is inconsistent, or cannot follow this state.
    pub fn assert_successor(self, header: &GroupHeader) {
        header.assert_invariants();
        let next = Self::new(header);
        assert!(
            self.cluster_version <= next.cluster_version
                && self.service_time <= next.service_time
                && self.epoch <= next.epoch
                && self.open_segment <= next.open_segment
                && self.first_uncommitted_segment <= next.first_uncommitted_segment
                && self.fence <= next.fence
                && self.last_stream_id <= next.last_stream_id
                && self.manifest_version <= next.manifest_version
                && self.written_bytes <= next.written_bytes
                && self.removed_bytes <= next.removed_bytes,
            "a field decreases from {self:?} to {next:?}"
        );
    }
}

impl GroupHeader {
    fn assert_invariants(&self) {
        let Self { open_segment, first_uncommitted_segment, open_byte_count, open_since, .. } = self;
        assert!(
            first_uncommitted_segment <= open_segment,
            "first_uncommitted_segment {first_uncommitted_segment:?} exceeds open_segment {open_segment:?}"
        );
        assert!(
            open_since.is_some() == (*open_byte_count > 0),
            "open_since is {open_since:?}, but open_byte_count is {open_byte_count}"
        );
        let Self { written_bytes, removed_bytes, object_count, object_bytes, .. } = self;
        assert!(
            removed_bytes <= written_bytes,
            "removed_bytes {removed_bytes} exceeds written_bytes {written_bytes}"
        );
        assert!(*object_count > 0 || *object_bytes == 0, "an empty manifest has object_bytes {object_bytes}");
        for (name, queue) in [("delete_queue", &self.delete_queue), ("release_queue", &self.release_queue)] {
            assert!(queue.start <= queue.end, "{name} {queue:?} ends before its start");
        }
    }
}

/// What an entry must preserve of a stream.
#[derive(Debug, Clone, Copy)]
pub(crate) struct StreamProgress {
    stream_id: StreamId,
    start_offset: StreamOffset,
    tail_offset: StreamOffset,
    /// Whether clients can have seen its closure.
    is_final: bool,
}

impl StreamProgress {
    pub fn new(stream: &StreamRow) -> Self {
        Self {
            stream_id: stream.stream_id,
            start_offset: stream.lifecycle.start_offset,
            tail_offset: stream.tail_offset,
            is_final: stream.lifecycle.close_reason.is_some()
                && stream.get_visibility() == Visibility::Visible,
        }
    }

    /// Panics if `stream` cannot follow this state under the same name. A restore also extends closed streams.
    pub fn assert_successor(self, stream: &StreamRow, header: &GroupHeader) {
        let next = Self::new(stream);
        if self.stream_id != next.stream_id {
            return assert!(self.stream_id < next.stream_id, "stream_id decreases from {self:?} to {next:?}");
        }
        assert!(
            self.start_offset <= next.start_offset && self.tail_offset <= next.tail_offset,
            "an offset decreases from {self:?} to {next:?}"
        );
        assert!(
            !self.is_final
                || header.restore.is_partial()
                || (stream.lifecycle.close_reason.is_some() && self.tail_offset == next.tail_offset),
            "a closed stream changes from {self:?} to {next:?}"
        );
    }
}

impl StreamRow {
    pub(crate) fn assert_invariants(&self, header: &GroupHeader) {
        let Self { stream_id, tail_offset, .. } = *self;
        assert!(
            stream_id <= header.last_stream_id,
            "stream_id {stream_id} exceeds last_stream_id {}",
            header.last_stream_id
        );
        assert!(
            self.lifecycle.start_offset <= tail_offset,
            "stream {stream_id}: start_offset {} exceeds tail_offset {tail_offset}",
            self.lifecycle.start_offset
        );
        self.extents.assert_invariants(tail_offset.0, header.open_segment);
        for producer in &self.producers {
            assert!(
                producer.end_offset <= tail_offset,
                "stream {stream_id}: the receipt of {producer:?} exceeds tail_offset {tail_offset}"
            );
            producer.segments.assert_invariants(producer.get_next_sequence(), header.open_segment);
        }
    }
}
