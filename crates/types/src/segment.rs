//! The logical content of segments, and the names of objects.

use std::ops::Range;

use bytes::Bytes;
use bytestring::ByteString;
use serde::{Deserialize, Serialize};

use crate::{ClusterId, SegmentId, ShortString, StreamId, StreamName, StreamOffset, Term};

/// The receipts of consecutive sequence numbers of one producer epoch on one stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptRun {
    /// `Producer-Id`.
    pub producer_id: ShortString,
    /// `Producer-Epoch`.
    pub epoch: u64,
    /// The sequence number of `end_offsets[0]`.
    pub first_sequence: u64,
    /// The stream position after each append, in ascending order.
    pub end_offsets: Vec<StreamOffset>,
}

impl ReceiptRun {
    /// Returns the position after the append with this producer tuple, if the run has it.
    pub fn find_end_offset(&self, producer: &crate::ProducerTuple) -> Option<StreamOffset> {
        if self.epoch != producer.epoch || self.producer_id != producer.id {
            return None;
        }
        let index = usize::try_from(producer.sequence.checked_sub(self.first_sequence)?).ok()?;
        self.end_offsets.get(index).copied()
    }
}

/// Everything that happened to one stream within a fragment or an object.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamRun {
    /// The incarnation.
    pub stream_id: StreamId,
    /// The stream's name.
    pub name: StreamName,
    /// Position of the first byte of `data`.
    pub start_offset: StreamOffset,
    /// Contiguous stream bytes. Empty if the stream was only created, closed, trimmed or deleted.
    pub data: Bytes,
    /// Receipts of the idempotent appends in this run.
    pub receipts: Vec<ReceiptRun>,
    /// The stream's configuration and lifecycle state at the end of the run, encoded by the state
    /// machine. It lets a cluster be rebuilt from objects alone. When runs merge, the last one wins,
    /// but keeps the last [`crate::RunAttributes`].
    pub descriptor: Bytes,
}

/// A [`ReceiptRun`] with only its last receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptSummary {
    /// `Producer-Id`.
    pub producer_id: ByteString,
    /// `Producer-Epoch`.
    pub epoch: u64,
    /// The sequence numbers. Not empty.
    pub sequences: Range<u64>,
    /// The stream position after the last append.
    pub end_offset: StreamOffset,
}

/// A [`StreamRun`] without its bytes: what a restore needs to index it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSummary {
    /// The incarnation.
    pub stream_id: StreamId,
    /// The stream's name.
    pub name: StreamName,
    /// The positions of the run's bytes.
    pub range: Range<StreamOffset>,
    /// The run's receipts, or a prefix of a very long list.
    pub receipts: Vec<ReceiptSummary>,
    /// As in [`StreamRun::descriptor`].
    pub descriptor: Bytes,
}

/// A lost cluster whose objects are still in the bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreSource {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The highest epoch in its object keys or its record of recoveries.
    pub last_epoch: u32,
    /// The epochs of the clusters that it was itself restored from.
    pub inherited_epoch_count: u32,
}

impl RestoreSource {
    /// Returns the number of epochs whose stream IDs clients may have seen.
    pub fn count_used_epochs(self) -> u32 {
        self.inherited_epoch_count.saturating_add(self.last_epoch).saturating_add(1)
    }
}

/// Where a group's log continued after a forced recovery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStart {
    /// The new epoch.
    pub epoch: u32,
    /// Objects of earlier epochs that start at or after this segment hold only discarded changes.
    pub first_segment: SegmentId,
}

/// The part of a segment that one replica saved in one checkpoint.
///
/// Segment boundaries are replicated; fragment boundaries are local to a replica.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fragment {
    /// The segment that the fragment belongs to.
    pub segment_id: SegmentId,
    /// At most one run for each stream, in ascending order of stream ID.
    pub runs: Vec<StreamRun>,
}

/// Names an object within its group. Ordered by age of the upload attempt; never reused.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectKey {
    /// The cluster epoch, which forced recovery and restore increase.
    pub epoch: u32,
    /// The uploading leader's term.
    pub term: Term,
    /// Counts the leader's uploads within the term.
    pub attempt: u64,
}

/// One manifest entry: an object and the segments that it holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectDescriptor {
    /// The object's key.
    pub key: ObjectKey,
    /// The first segment.
    pub first_segment: SegmentId,
    /// The last segment, inclusive.
    pub last_segment: SegmentId,
    /// The object's size.
    pub byte_count: u64,
    /// Size of the footer at the end of the object.
    pub footer_byte_count: u32,
    /// CRC32C of the footer.
    pub footer_checksum: u32,
}
