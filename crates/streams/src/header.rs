//! The replicated state of a group that is not in rows.

use std::ops::Range;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tailwater_types::limits::MAX_TOKEN_NUMBER;
use tailwater_types::{
    ClusterVersion, LogIndex, ObjectKey, SegmentId, StreamId, Term, UnixMillis, UpdateTime,
};

use crate::ServiceMillis;
use crate::checksum::{ContentSum, SegmentChecksums};
use crate::manifest::ErasureProgress;
use crate::removals::RemovalHistory;
use crate::restore::RestoreProgress;

/// Each epoch starts its stream IDs at a multiple of this number.
pub(crate) const STREAM_IDS_PER_EPOCH: u64 = 10_000_000_000_000;

/// A group's counters, saved with every checkpoint.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct GroupHeader {
    /// Selects the rules of apply. Only log entries raise it. The migration prepends this field.
    pub cluster_version: ClusterVersion,
    /// Absent before [`ClusterVersion::RELEASE_0_2`], because replicas are upgraded at different
    /// checkpoints and must not record the entries that they replay. The migration prepends this field.
    pub removals: Option<Box<RemovalHistory>>,
    /// The service time of the last entry that had one. The migration of release 0.1's headers
    /// prepends this field and the next.
    pub service_time: Option<ServiceMillis>,
    /// The latest `Stream-TTL` deadline that an entry with a service time has set.
    pub last_idle_deadline: ServiceMillis,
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
    /// The indexes of the queued pin releases.
    pub release_queue: std::ops::Range<u64>,
    /// Number of rows in the timer index.
    pub timer_count: u64,
    /// Number of existing streams.
    pub stream_count: u64,
    /// The encoded [`crate::ClusterMetadata`]. Empty except in the metadata group.
    pub cluster_metadata: bytes::Bytes,
    /// Number of manifest entries.
    pub object_count: u64,
    /// Total size of the objects in the manifest.
    pub object_bytes: u64,
    /// Counts the accepted [`crate::Replacement`]s.
    pub manifest_version: u64,
    /// The indexes of the objects that wait for a DELETE.
    pub delete_queue: Range<u64>,
    /// All bytes ever appended, plus a fixed amount for each deleted stream.
    pub written_bytes: u64,
    /// The part of `written_bytes` that was deleted, trimmed or has expired.
    pub removed_bytes: u64,
    /// The current erasure round.
    pub erasure: ErasureProgress,
    /// The restore from a lost cluster.
    pub restore: RestoreProgress,
    /// The time of the last update of any stream. Encoded from [`ClusterVersion::FIRST_GATED`] on.
    #[serde(skip)]
    pub last_update_time: UpdateTime,
    /// Encoded from [`ClusterVersion::FIRST_GATED`] on. It covers all applied entries only in a checkpoint, and
    /// directly after [`crate::StateMachines::compute_state_checksum`].
    #[serde(skip)]
    pub content_sum: ContentSum,
    /// The feeds. Encoded from [`ClusterVersion::FEEDS`] on.
    #[serde(skip)]
    pub feeds: Option<Box<crate::FeedState>>,
    /// The row archive. Encoded from [`ClusterVersion::ROW_ARCHIVE`] on.
    #[serde(skip)]
    pub archive: Option<Box<crate::archive::ArchiveState>>,
    /// Encoded from [`ClusterVersion::RELEASE_0_4`] on.
    #[serde(skip)]
    pub segment_checksums: SegmentChecksums,
    /// The highest ID of a stream that is restored or precedes [`ClusterVersion::RELEASE_0_4_FINAL`]. Encoded from that
    /// version on. See [`Self::may_lack_receipt_index`].
    #[serde(skip)]
    pub last_unindexed_stream_id: StreamId,
    /// The ID in the last [`crate::Command::ReserveStreamIds`]. Set and encoded from [`ClusterVersion::RELEASE_0_4_REPAIRS`] on.
    #[serde(skip)]
    pub epoch_start_id: StreamId,
}

/// The fields that a header has at every cluster version.
#[derive(Deserialize)]
struct BaseFields(#[serde(with = "GroupHeader")] GroupHeader);

#[derive(Serialize)]
struct BorrowedBaseFields<'a>(#[serde(with = "GroupHeader")] &'a GroupHeader);

/// The fields of each active cluster version follow the [`BaseFields`].
impl Serialize for GroupHeader {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let gated_fields = (BorrowedBaseFields(self), self.last_update_time, self.content_sum);
        match self.is_active(ClusterVersion::FIRST_GATED) {
            false => BorrowedBaseFields(self).serialize(serializer),
            true if self.is_active(ClusterVersion::RELEASE_0_4_REPAIRS) => (
                gated_fields,
                &self.feeds,
                &self.archive,
                self.segment_checksums,
                self.last_unindexed_stream_id,
                self.epoch_start_id,
            )
                .serialize(serializer),
            true if self.is_active(ClusterVersion::RELEASE_0_4_FINAL) => (
                gated_fields,
                &self.feeds,
                &self.archive,
                self.segment_checksums,
                self.last_unindexed_stream_id,
            )
                .serialize(serializer),
            true if self.is_active(ClusterVersion::RELEASE_0_4) => {
                (gated_fields, &self.feeds, &self.archive, self.segment_checksums).serialize(serializer)
            }
            true if self.is_active(ClusterVersion::ROW_ARCHIVE) => {
                (gated_fields, &self.feeds, &self.archive).serialize(serializer)
            }
            true if self.is_active(ClusterVersion::FEEDS) => {
                (gated_fields, &self.feeds).serialize(serializer)
            }
            true => gated_fields.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for GroupHeader {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, HeaderVisitor)
    }
}

struct HeaderVisitor;

impl<'de> Visitor<'de> for HeaderVisitor {
    type Value = GroupHeader;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a group header")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<GroupHeader, A::Error> {
        let report_end = || A::Error::custom("the header is truncated");
        let BaseFields(mut header) = parts.next_element()?.ok_or_else(report_end)?;
        if header.is_active(ClusterVersion::FIRST_GATED) {
            header.last_update_time = parts.next_element()?.ok_or_else(report_end)?;
            header.content_sum = parts.next_element()?.ok_or_else(report_end)?;
        }
        if header.is_active(ClusterVersion::FEEDS) {
            header.feeds = parts.next_element()?.ok_or_else(report_end)?;
        }
        if header.is_active(ClusterVersion::ROW_ARCHIVE) {
            header.archive = parts.next_element()?.ok_or_else(report_end)?;
        }
        if header.is_active(ClusterVersion::RELEASE_0_4) {
            header.segment_checksums = parts.next_element()?.ok_or_else(report_end)?;
        }
        if header.is_active(ClusterVersion::RELEASE_0_4_FINAL) {
            header.last_unindexed_stream_id = parts.next_element()?.ok_or_else(report_end)?;
        }
        if header.is_active(ClusterVersion::RELEASE_0_4_REPAIRS) {
            header.epoch_start_id = parts.next_element()?.ok_or_else(report_end)?;
        }
        Ok(header)
    }
}

impl GroupHeader {
    /// Returns whether the group's log has activated `version`. Every changed rule of apply must branch on this,
    /// so that an entry has one effect on all replicas, whichever release applies it.
    #[inline]
    pub fn is_active(&self, version: ClusterVersion) -> bool {
        self.cluster_version >= version
    }

    /// Starts the rules of `version` at the entry `index`, unless they are active. Returns whether it did.
    #[inline]
    pub(crate) fn activate_version(&mut self, version: ClusterVersion, index: LogIndex) -> bool {
        let is_new = !self.is_active(version);
        if is_new {
            let had_final_rules = self.is_active(ClusterVersion::RELEASE_0_4_FINAL);
            self.cluster_version = version;
            self.start_removal_history(index);
            if !had_final_rules {
                self.mark_streams_unindexed();
            }
        }
        is_new
    }

    /// Makes [`Self::may_lack_receipt_index`] hold for all streams so far.
    pub(crate) fn mark_streams_unindexed(&mut self) {
        if self.is_active(ClusterVersion::RELEASE_0_4_FINAL) {
            self.last_unindexed_stream_id = self.last_stream_id;
        }
    }

    /// Returns whether no page row may list the last receipts of an ended producer epoch of `stream_id`. Neither a
    /// restore nor the rules before [`ClusterVersion::RELEASE_0_2`] write that row.
    pub(crate) fn may_lack_receipt_index(&self, stream_id: StreamId) -> bool {
        !self.is_active(ClusterVersion::RELEASE_0_4_FINAL) || stream_id <= self.last_unindexed_stream_id
    }

    /// Returns whether a stream may have a TTL or a timer.
    pub fn has_short_timers(&self) -> bool {
        self.timer_count > 0 || self.last_idle_deadline > self.service_time.unwrap_or(UnixMillis::ZERO)
    }

    /// Returns a new stream ID that is above `floor` and above every earlier one.
    pub fn allocate_stream_id(&mut self, floor: StreamId) -> StreamId {
        let previous_id = self.last_stream_id.0.max(self.get_epoch_base()).max(floor.0);
        assert!(previous_id < MAX_TOKEN_NUMBER, "no stream ID is left above {previous_id}");
        self.last_stream_id = StreamId(previous_id + 1);
        self.last_stream_id
    }

    /// Returns whether the group has timers or queued pin releases.
    pub fn has_pending_tasks(&self) -> bool {
        self.timer_count > 0 || !self.release_queue.is_empty()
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

    /// Returns whether an entry of `term` may add `key` to the manifest.
    pub(crate) fn is_key_committable(&self, key: ObjectKey, term: Term) -> bool {
        (key.epoch, key.term) == (self.epoch, term) && Some(key) > self.fence
    }

    /// Raises the fence to at least `key`, unless `key` is from after `term`. Returns whether it did.
    pub(crate) fn raise_fence(&mut self, key: ObjectKey, term: Term) -> bool {
        let is_accepted = (key.epoch, key.term) <= (self.epoch, term);
        if is_accepted {
            self.fence = self.fence.max(Some(key));
        }
        is_accepted
    }

    /// Returns a number that grows whenever objects or archive tables are replaced, and so may be deleted.
    pub fn count_replacements(&self) -> u64 {
        self.manifest_version + self.get_archive_version().run_id
    }

    /// Returns the fields that drive sealing and uploads.
    pub fn get_tiering_status(&self) -> TieringStatus {
        TieringStatus {
            epoch: self.epoch,
            open_segment: self.open_segment,
            open_byte_count: self.open_byte_count,
            open_since: self.open_since,
            first_uncommitted_segment: self.first_uncommitted_segment,
            manifest_version: self.manifest_version,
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
    /// Counts the accepted [`crate::Replacement`]s.
    pub manifest_version: u64,
}
