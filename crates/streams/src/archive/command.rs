//! The archiver's log entries, and the effects of those that read no row.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::{
    ClusterVersion, ObjectDescriptor, ObjectKey, SegmentId, StreamId, StreamName, Term, UnixMillis,
};

use super::index::{build_dead_run_key, build_page_prefix, build_table_key};
use super::{ArchiveLookup, ArchiveRunId, ArchiveState, DueTimes};
use crate::changes::RowWrites;
use crate::feeds::OutboxEditor;
use crate::header::GroupHeader;
use crate::keys;
use crate::restore::RestoredRun;

/// A committed run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveRun {
    /// The run.
    pub run_id: ArchiveRunId,
    /// The number of its records.
    pub record_count: u64,
    /// The size of its tables.
    pub byte_count: u64,
}

/// One object of a run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDescriptor {
    /// The object's key, from the same sequence as those of segments.
    pub key: ObjectKey,
    /// The object's size.
    pub byte_count: u64,
}

impl TableDescriptor {
    /// Reverses [`Self::describe_object`]. Returns `None` for an object with segments.
    pub fn from_object(object: ObjectDescriptor) -> Option<Self> {
        (object.footer_byte_count == 0).then_some(Self { key: object.key, byte_count: object.byte_count })
    }

    /// Returns the table as an object without segments or a footer, for checks of its existence.
    pub fn describe_object(self) -> ObjectDescriptor {
        let (Self { key, byte_count }, segment) = (self, SegmentId(0));
        ObjectDescriptor {
            key,
            first_segment: segment,
            last_segment: segment,
            byte_count,
            footer_byte_count: 0,
            footer_checksum: 0,
        }
    }
}

/// The value of an index page's row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexPageRow {
    /// The table that the page describes.
    pub table: TableDescriptor,
    /// The page.
    pub page: Bytes,
}

/// The local rows of one stream that a run has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eviction {
    pub(crate) name: StreamName,
    /// Every change of the other rows also changes the stream row.
    pub(crate) row_hash: (u64, u64),
    pub(crate) spilled_keys: Vec<Bytes>,
}

impl Eviction {
    /// Returns an upper bound of the encoded size.
    pub fn estimate_bytes(&self) -> usize {
        24 + self.name.as_str().len() + self.spilled_keys.iter().map(|key| key.len() + 2).sum::<usize>()
    }
}

/// A step of the archiver. Each is rejected before [`ClusterVersion::ROW_ARCHIVE`], and may be repeated.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveCommand {
    /// Starts the next run, and abandons the open one. Its content must come from checkpoints after this entry.
    BeginRun(ArchiveRunId),
    /// Adds an uploaded object to the open run. Its key must meet the conditions of [`crate::Command::CommitObject`].
    AddTable(ArchiveRunId, TableDescriptor),
    /// Adds index pages to the open run, each with its last name.
    AddPages(ArchiveRunId, Vec<(Bytes, IndexPageRow)>),
    /// Makes the open run the newest one.
    CommitRun {
        /// The open run.
        run: ArchiveRun,
        /// It replaces this many of the newest runs.
        replaced_count: u32,
    },
    /// Deletes the local rows of those streams that are unchanged. Accepted only if the run is committed, and no
    /// later one has started: that one could have another state, after which the rows became equal again.
    Evict(ArchiveRunId, Vec<Eviction>),
    /// Gives an archived stream its local rows back. Accepted only if the name resolves to the lookup's record.
    Revive(StreamName, ArchiveLookup),
    /// Replaces [`ArchiveState::due_times`] with the result of a scan.
    SetDueTimes {
        /// [`ArchiveState::eviction_count`] before the scan, which must still be current.
        eviction_count: u64,
        /// The new bounds.
        due_times: DueTimes,
    },
    /// Deletes markers that [`super::list_merged_markers`] has returned.
    PurgeMarkers(Vec<StreamId>),
    /// Deletes rows that [`super::list_page_keys`] has returned for a dead run.
    PurgePages(ArchiveRunId, Vec<Bytes>),
    /// Removes the rows of a dead run's tables, which the bucket no longer has.
    ReleaseTables {
        /// The dead run.
        run_id: ArchiveRunId,
        /// Some of its tables.
        keys: Vec<ObjectKey>,
        /// Whether the run has no other rows.
        is_complete: bool,
    },
    /// Replaces all runs with the open one, which lacks the streams of lost tables. Their names become free.
    CommitRunAfterLoss(ArchiveRun),
    /// A [`crate::Command::RestoreRun`] for a name that had no local row. An archived stream is revived first.
    RestoreRun(Box<RestoredRun>, ArchiveLookup),
}

/// The group state that the commands on runs change. Each method returns whether its command is accepted.
pub(crate) struct RunEditor<'a> {
    pub header: &'a mut GroupHeader,
    pub writes: &'a mut RowWrites,
}

impl RunEditor<'_> {
    fn has_open_run(&self, run_id: ArchiveRunId) -> bool {
        self.header.archive.as_ref().is_some_and(|archive| archive.is_run_open(run_id))
    }

    fn has_dead_run(&self, run_id: ArchiveRunId) -> bool {
        self.header.archive.as_ref().is_some_and(|archive| {
            run_id <= archive.last_run_id
                && !archive.is_run_open(run_id)
                && archive.runs.iter().all(|run| run.run_id != run_id)
        })
    }

    pub fn begin_run(&mut self, run_id: ArchiveRunId, time: UnixMillis) -> bool {
        let last_run_id = self.header.archive.as_ref().map_or(0, |archive| archive.last_run_id);
        if !self.header.is_active(ClusterVersion::ROW_ARCHIVE) || run_id != last_run_id + 1 {
            return false;
        }
        let archive = self.header.archive.get_or_insert_default();
        if archive.is_run_open(last_run_id) {
            self.writes.put_row(&build_dead_run_key(last_run_id), &time);
        }
        (archive.last_run_id, archive.max_stream_id) = (run_id, self.header.last_stream_id);
        archive.last_run_start = (archive.marker_count, time);
        true
    }

    pub fn add_table(&mut self, run_id: ArchiveRunId, table: TableDescriptor, term: Term) -> bool {
        let is_accepted = self.has_open_run(run_id) && self.header.is_key_committable(table.key, term);
        if is_accepted {
            self.writes.put_row(&build_table_key(run_id, table.key), &table);
            self.writes.put_row(&keys::build_reference_key(table.key), &());
        }
        is_accepted
    }

    pub fn add_pages(&mut self, run_id: ArchiveRunId, pages: &[(Bytes, IndexPageRow)]) -> bool {
        let is_accepted = self.has_open_run(run_id);
        for (last_name, row) in pages.iter().filter(|_| is_accepted) {
            self.writes.put_row(&build_page_prefix(run_id).add_bytes(last_name), row);
        }
        is_accepted
    }

    pub fn commit_run(&mut self, run: ArchiveRun, replaced_count: u32, time: UnixMillis) -> bool {
        let archive = self.header.archive.as_deref_mut().filter(|archive| archive.is_run_open(run.run_id));
        let Some(archive) = archive else { return false };
        let Some(kept_count) = archive.runs.len().checked_sub(replaced_count as usize) else { return false };
        for replaced in archive.runs.drain(kept_count..) {
            self.writes.put_row(&build_dead_run_key(replaced.run_id), &time);
        }
        archive.runs.extend((run.record_count > 0).then_some(run));
        archive.committed_run_id = run.run_id;
        if kept_count == 0 {
            let (marker_count, start_time) = archive.last_run_start;
            archive.merged_marker_count = marker_count;
            archive.unmerged_since = (marker_count < archive.marker_count).then_some(start_time);
            let lost_count = archive.archived_count.saturating_sub(run.record_count);
            archive.archived_count -= lost_count;
            self.header.stream_count -= lost_count;
        }
        true
    }

    pub fn commit_run_after_loss(&mut self, run: ArchiveRun, time: UnixMillis) -> bool {
        let is_accepted = self.commit_run(run, self.header.get_archive_runs().len() as u32, time);
        if let Some(archive) = self.header.archive.as_mut().filter(|_| is_accepted) {
            // An earlier lookup could revive a stream that clients have seen to be absent.
            archive.min_lookup_run_id = run.run_id;
            // The lost streams have no names by which a feed could report them.
            OutboxEditor { header: self.header, writes: self.writes, time }.interrupt_outboxes(|_| true);
        }
        is_accepted
    }

    pub fn set_due_times(&mut self, eviction_count: u64, due_times: DueTimes) -> bool {
        let is_current = |archive: &&mut ArchiveState| archive.eviction_count == eviction_count;
        self.header
            .archive
            .as_deref_mut()
            .filter(is_current)
            .map(|archive| archive.due_times = due_times)
            .is_some()
    }

    pub fn purge_pages(&mut self, run_id: ArchiveRunId, row_keys: &[Bytes]) -> bool {
        let prefix = build_page_prefix(run_id);
        let is_accepted = self.has_dead_run(run_id) && row_keys.iter().all(|key| key.starts_with(&prefix));
        row_keys.iter().filter(|_| is_accepted).for_each(|key| self.writes.delete_row(key));
        is_accepted
    }

    pub fn release_tables(
        &mut self,
        run_id: ArchiveRunId,
        object_keys: &[ObjectKey],
        is_complete: bool,
    ) -> bool {
        if !self.has_dead_run(run_id) {
            return false;
        }
        for &key in object_keys {
            self.writes.delete_row(&build_table_key(run_id, key));
            self.writes.delete_row(&keys::build_reference_key(key));
        }
        if is_complete {
            self.writes.delete_row(&build_dead_run_key(run_id));
        }
        true
    }
}
