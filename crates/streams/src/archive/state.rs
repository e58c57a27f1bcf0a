//! The archive's part of the group header.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::{Expiry, StreamId, UnixMillis};

use super::ArchiveRun;
use crate::header::GroupHeader;
use crate::{GroupTime, ServiceMillis};

/// Numbers a group's runs from one, in the order of their start.
pub type ArchiveRunId = u64;

/// Identifies the runs of one checkpoint.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveVersion {
    /// The group's epoch. A forced recovery can assign a run ID again.
    pub epoch: u32,
    /// The last committed run.
    pub run_id: ArchiveRunId,
}

impl ArchiveVersion {
    /// Returns whether this is `minimum`, or a later version of its epoch.
    pub fn has_reached(self, minimum: Self) -> bool {
        self.epoch == minimum.epoch && self.run_id >= minimum.run_id
    }
}

/// What the runs of one checkpoint have for one name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveLookup {
    /// The checkpoint's version.
    pub version: ArchiveVersion,
    /// The newest record. It may be omitted if its stream has a deletion marker.
    pub record: Option<Bytes>,
}

/// A time for each of the expiry indexes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DueTimes {
    /// Of the last append to a stream under retention.
    pub retention: ServiceMillis,
    /// Of the end of a `Stream-TTL`.
    pub idle: ServiceMillis,
    /// Of a `Stream-Expires-At`.
    pub deadline: UnixMillis,
}

impl Default for DueTimes {
    /// The bounds of no stream.
    fn default() -> Self {
        Self { retention: UnixMillis::MAX, idle: UnixMillis::MAX, deadline: UnixMillis::MAX }
    }
}

impl DueTimes {
    /// The start of each index.
    pub const ZERO: Self =
        Self { retention: UnixMillis::ZERO, idle: UnixMillis::ZERO, deadline: UnixMillis::ZERO };

    /// Returns the bounds of one stream.
    pub(crate) fn for_stream(expiry: Expiry, index_time: UnixMillis) -> Self {
        match expiry {
            Expiry::Retention => Self { retention: index_time, ..Self::default() },
            Expiry::IdleSeconds(_) => Self { idle: index_time, ..Self::default() },
            Expiry::At(_) => Self { deadline: index_time, ..Self::default() },
        }
    }

    /// Lowers each time to at most that of `other`.
    pub fn lower_to(&mut self, other: Self) {
        self.retention = self.retention.min(other.retention);
        self.idle = self.idle.min(other.idle);
        self.deadline = self.deadline.min(other.deadline);
    }

    /// Returns whether any time is before that of `limits`.
    pub fn is_any_before(self, limits: Self) -> bool {
        self.retention < limits.retention || self.idle < limits.idle || self.deadline < limits.deadline
    }
}

/// A group's runs and counters. It exists from the start of the first run.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveState {
    /// The runs that have records, oldest first.
    pub runs: Vec<ArchiveRun>,
    /// The run that was started last. It is *open* while it is above `committed_run_id`.
    pub last_run_id: ArchiveRunId,
    /// The run that was committed last. It may have had no record.
    pub committed_run_id: ArchiveRunId,
    /// A lookup is valid if its version has at least this run. Each eviction and each purge of markers raises it,
    /// so a commit alone does not make the leader's checkpoint useless.
    pub min_lookup_run_id: ArchiveRunId,
    /// Only streams up to this ID can have a record, and each of them gets a marker when it is deleted.
    pub max_stream_id: StreamId,
    /// The number of streams without local rows. They are part of [`GroupHeader::stream_count`]. After the loss of a
    /// table it is an upper bound, which each merge of all runs lowers to the number of its records.
    pub archived_count: u64,
    /// Counts the evictions.
    pub eviction_count: u64,
    /// Lower bounds of the index times of the streams without local rows.
    pub due_times: DueTimes,
    /// Counts the deletion markers, and the replacements of attributes that a record can have. A marker's value is the count before it.
    pub marker_count: u64,
    /// No run has a record of the markers below this count.
    pub merged_marker_count: u64,
    /// A lower bound of the time of the first later marker, if there is one.
    pub unmerged_since: Option<UnixMillis>,
    /// `marker_count` and a lower bound of the time at the start of the last run.
    pub(crate) last_run_start: (u64, UnixMillis),
}

impl ArchiveState {
    pub(crate) fn is_run_open(&self, run_id: ArchiveRunId) -> bool {
        run_id == self.last_run_id && run_id > self.committed_run_id
    }
}

impl GroupHeader {
    /// Returns the version of the runs.
    pub fn get_archive_version(&self) -> ArchiveVersion {
        let run_id = self.archive.as_ref().map_or(0, |archive| archive.committed_run_id);
        ArchiveVersion { epoch: self.epoch, run_id }
    }

    /// Returns the committed runs that have records, oldest first.
    pub fn get_archive_runs(&self) -> &[ArchiveRun] {
        self.archive.as_ref().map_or(&[], |archive| &archive.runs)
    }

    /// Returns the number of streams that have local rows.
    pub fn count_local_streams(&self) -> u64 {
        self.stream_count - self.archive.as_ref().map_or(0, |archive| archive.archived_count)
    }

    /// Returns the oldest version of a valid lookup, or `None` if every stream has local rows.
    #[inline]
    pub fn find_min_lookup_version(&self) -> Option<ArchiveVersion> {
        let archive = self.archive.as_ref().filter(|archive| archive.archived_count > 0)?;
        Some(ArchiveVersion { epoch: self.epoch, run_id: archive.min_lookup_run_id })
    }

    /// Schedules the merge that drops the records of `stream_id`, if it can have any. Returns the previous
    /// [`ArchiveState::marker_count`] if so.
    pub(crate) fn count_erasable_record(&mut self, stream_id: StreamId, time: GroupTime) -> Option<u64> {
        let archive = self.archive.as_mut().filter(|archive| stream_id <= archive.max_stream_id)?;
        archive.unmerged_since.get_or_insert(time.wall.earliest);
        archive.marker_count += 1;
        Some(archive.marker_count - 1)
    }

    /// Returns whether a name without a local row resolves as the runs of `version` say.
    pub(crate) fn is_lookup_valid(&self, version: ArchiveVersion) -> bool {
        self.find_min_lookup_version().is_some_and(|minimum| version.has_reached(minimum))
    }
}
