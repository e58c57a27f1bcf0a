//! The store's thread-safe interface.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tailwater_storage::{Disk, RowSnapshot, RowStore};
use tailwater_streams::archive::DueTimes;
use tailwater_streams::{ImmediateRowReader, RowLoad};
use tailwater_types::{Bytes, GroupId, UnixMillis};

use crate::confirmation::Confirmations;
use crate::hot_files::HotFiles;
use crate::layout::{GroupRecord, KeyspaceId, build_replicated_key};
use crate::maintenance::MaintenanceSchedule;
use crate::non_blocking::NonBlockingRows;
use crate::recovery::recover_writer;
use crate::staging::AbandonedSnapshots;
use crate::writer::{FilePin, Writer};
use crate::{Checkpoint, GroupView, Recovered, SavedGroup, StoreConfig, StoreError};

/// Space usage as of the last commit. Fragment sizes are stored sizes, after compression.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StoreStats {
    /// Size of the fragments that are in no object. The hot budget limits it.
    pub untiered_bytes: u64,
    /// Size of all fragments that are not trimmed.
    pub live_bytes: u64,
    /// Size of the hot files that hold those fragments.
    pub hot_file_bytes: u64,
    /// Number of those files.
    pub hot_file_count: usize,
    /// Size of the row keys that are kept for delta snapshots, before compression.
    pub change_log_bytes: u64,
}

/// The result of one commit. Immutable.
pub(crate) struct CommittedState {
    pub rows: Arc<dyn RowSnapshot>,
    /// In ascending order of group.
    pub groups: Vec<(GroupId, Arc<GroupRecord>)>,
    /// The `row_keyspace` of each state machine, indexed by group ID. A search in `groups` costs more than a load.
    pub row_keyspaces: Vec<Option<KeyspaceId>>,
    pub file_pins: Arc<[FilePin]>,
    pub stats: StoreStats,
}

impl CommittedState {
    pub(crate) fn get_group(&self, group: GroupId) -> Option<&Arc<GroupRecord>> {
        let index = self.groups.binary_search_by_key(&group, |(group, _)| *group).ok()?;
        Some(&self.groups[index].1)
    }
}

/// Returns the row with the local `key` of the group that has `record`.
pub(crate) fn get_replicated_row(
    rows: &dyn RowSnapshot,
    record: Option<&GroupRecord>,
    key: &[u8],
) -> std::io::Result<Option<Bytes>> {
    match record.and_then(|record| record.machine.as_ref()) {
        Some(machine) => rows.get(&build_replicated_key(machine.row_keyspace, key)),
        None => Ok(None),
    }
}

pub(crate) fn measure_usable_bytes(disk: &dyn Disk, rows: &dyn RowStore) -> std::io::Result<u64> {
    Ok(disk.get_available_bytes()?.saturating_sub(rows.get_usage().merge_reserve_bytes))
}

/// The checkpointed state of all replicas of a node.
///
/// Methods block on disk unless they say otherwise. Readers never wait for a write.
pub struct ReplicaStore {
    /// The writer, or the message of the error that ended it.
    writer: Mutex<Result<Writer, String>>,
    committed: RwLock<Arc<CommittedState>>,
    pub(crate) maintenance_schedule: Mutex<MaintenanceSchedule>,
    /// See [`Self::take_first_expiry_times`].
    first_expiry_times: Mutex<BTreeMap<GroupId, DueTimes>>,
    pub(crate) row_store: Arc<dyn RowStore>,
    pub(crate) config: StoreConfig,
    pub(crate) hot_files: Arc<HotFiles>,
    pub(crate) confirmations: Confirmations,
    pub(crate) abandoned_snapshots: Arc<Mutex<AbandonedSnapshots>>,
    /// See [`Self::set_unsaved_bytes`].
    pub(crate) unsaved_bytes: AtomicU64,
    /// What the staged snapshots add to the store, and what they have yet to write.
    pub(crate) staged_bytes: Arc<AtomicU64>,
    pub(crate) unwritten_staged_bytes: Arc<AtomicU64>,
}

impl ReplicaStore {
    /// Opens or creates the store, and removes what an interrupted checkpoint left behind.
    ///
    /// Returns [`StoreError::Corrupt`] if the row store is corrupt or lost. Corruption in hot files is
    /// found by reads and by [`Self::scrub_fragments`].
    pub fn open(
        disk: Arc<dyn Disk>,
        rows: Arc<dyn RowStore>,
        config: StoreConfig,
    ) -> Result<(Arc<Self>, Recovered), StoreError> {
        let writer = recover_writer(disk, rows, config.clone())?;
        let groups = writer.groups.iter().map(|(&group, record)| {
            let header = record.machine.as_ref().map(|machine| machine.header.clone());
            Ok(SavedGroup { group, raft_state: writer.read_raft_state(group)?, header })
        });
        let recovered = Recovered {
            wal_replay_from: writer.metadata.wal_replay_from,
            minimum_next_sequence: writer.metadata.minimum_next_sequence,
            groups: groups.collect::<Result<_, StoreError>>()?,
        };
        let store = Self {
            committed: RwLock::new(Arc::new(writer.build_committed_state())),
            maintenance_schedule: Mutex::new(writer.build_maintenance_schedule()?),
            first_expiry_times: Mutex::default(),
            row_store: writer.row_store.clone(),
            config,
            hot_files: writer.hot_files.clone(),
            confirmations: writer.confirmations.clone(),
            abandoned_snapshots: Arc::default(),
            unsaved_bytes: AtomicU64::new(0),
            staged_bytes: Arc::default(),
            unwritten_staged_bytes: Arc::default(),
            writer: Mutex::new(Ok(writer)),
        };
        Ok((Arc::new(store), recovered))
    }

    /// Returns the ID of the next read of a hot file, or of rows that are in no cache. IDs are consecutive. Does not block.
    pub fn get_next_hot_read_id(&self) -> u64 {
        self.hot_files.pending_reads.get_next_id()
    }

    /// Identifies the oldest of those reads that is unfinished. Does not block.
    pub fn get_oldest_hot_read_id(&self) -> Option<u64> {
        self.hot_files.pending_reads.get_oldest_id()
    }

    /// Saves `checkpoint` atomically and durably, and does a bounded amount of due maintenance.
    ///
    /// After an error the checkpoint may or may not be saved, and all further writes fail.
    pub fn write_checkpoint(&self, checkpoint: Checkpoint, wall_time: UnixMillis) -> Result<(), StoreError> {
        let AbandonedSnapshots { keyspaces, rows } = std::mem::take(&mut *self.abandoned_snapshots.lock());
        // This frees their tables, whose space the checkpoint may need.
        drop(rows);
        let added_times: Vec<_> = checkpoint
            .groups
            .iter()
            .map(|entry| (entry.group, entry.action.find_first_expiry_times()))
            .collect();
        self.with_writer(|writer| {
            writer.detached_keyspaces.extend(keyspaces);
            writer.apply_checkpoint(checkpoint, wall_time)?;
            writer.run_maintenance(wall_time)?;
            self.commit_and_publish(writer)
        })?;
        let mut first_times = self.first_expiry_times.lock();
        added_times
            .into_iter()
            .for_each(|(group, times)| first_times.entry(group).or_default().lower_to(times));
        Ok(())
    }

    /// Returns the earliest times at which checkpoints have added rows to the expiry indexes of `group` since the
    /// previous call. Every later view has those checkpoints. Does not block.
    pub fn take_first_expiry_times(&self, group: GroupId) -> DueTimes {
        self.first_expiry_times.lock().remove(&group).unwrap_or_default()
    }

    /// Returns whether a checkpoint would free space, even if no group has changed. Does not block.
    pub fn is_maintenance_due(&self, wall_time: UnixMillis) -> bool {
        self.maintenance_schedule.lock().is_due(wall_time, &self.confirmations)
            || !self.abandoned_snapshots.lock().keyspaces.is_empty()
    }

    /// Calls `read` with a view that fails with [`std::io::ErrorKind::WouldBlock`] instead of waiting for the disk, or of
    /// exceeding `budget_bytes`. Subtracts the work from that, in bytes that take as long to decompress.
    ///
    /// `read` must not keep a clone of the view, or call this store.
    pub fn read_without_blocking<T>(
        &self,
        group: GroupId,
        budget_bytes: &mut usize,
        read: impl FnOnce(GroupView) -> T,
    ) -> T {
        // Without the lock, the view could become the state's last reference, whose drop unlinks files.
        let state = self.committed.read();
        let rows = Arc::new(NonBlockingRows::new(state.rows.clone(), *budget_bytes));
        let result =
            read(GroupView::new(group, &state, self.hot_files.clone()).with_non_blocking_rows(rows.clone()));
        *budget_bytes = rows.get_remaining_bytes();
        result
    }

    /// Returns the checkpointed value of each row in `loads`.
    pub fn load_rows(&self, loads: &[RowLoad]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let state = self.committed.read().clone();
        loads
            .iter()
            .map(|load| {
                Ok(get_replicated_row(&*state.rows, state.get_group(load.group).map(Arc::as_ref), &load.key)?)
            })
            .collect()
    }

    /// Returns a view of the last checkpoint of `group`. Does not block.
    pub fn open_view(&self, group: GroupId) -> GroupView {
        GroupView::new(group, &self.get_committed_state(), self.hot_files.clone())
    }

    /// Returns the groups whose last checkpoint has a row archive. Does not block.
    pub fn list_archiving_groups(&self) -> Vec<GroupId> {
        let state = self.get_committed_state();
        let has_archive = |record: &GroupRecord| {
            record.machine.as_ref().is_some_and(|machine| machine.header.archive.is_some())
        };
        state.groups.iter().filter(|(_, record)| has_archive(record)).map(|&(group, _)| group).collect()
    }

    /// Returns the space usage. Does not block.
    pub fn get_stats(&self) -> StoreStats {
        self.committed.read().stats
    }

    /// Returns the free disk space beyond the row store's reserve for merges.
    pub fn measure_usable_bytes(&self) -> std::io::Result<u64> {
        measure_usable_bytes(&*self.hot_files.disk, &*self.row_store)
    }

    /// Sets the size of the next checkpoint, for which snapshots leave space. Does not block.
    pub fn set_unsaved_bytes(&self, byte_count: u64) {
        self.unsaved_bytes.store(byte_count, Ordering::Relaxed);
    }

    /// Returns whether writes fail with [`StoreError::Failed`]. Does not wait for a running write.
    pub fn has_write_failed(&self) -> bool {
        self.writer.try_lock().is_some_and(|writer| writer.is_err())
    }

    pub(crate) fn get_committed_state(&self) -> Arc<CommittedState> {
        self.committed.read().clone()
    }

    /// Runs `operation` exclusively. An error ends the writer.
    pub(crate) fn with_writer<T>(
        &self,
        operation: impl FnOnce(&mut Writer) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut guard = self.writer.lock();
        let writer = guard.as_mut().map_err(|message| StoreError::Failed(message.clone()))?;
        operation(writer).inspect_err(|error| *guard = Err(error.to_string()))
    }

    pub(crate) fn commit_and_publish(&self, writer: &mut Writer) -> Result<(), StoreError> {
        writer.commit_changes()?;
        let state = Arc::new(writer.build_committed_state());
        // The previous state is dropped outside the lock, and releases its pins unless a view holds it.
        let previous_state = std::mem::replace(&mut *self.committed.write(), state);
        drop(previous_state);
        writer.remove_retired_files()?;
        let schedule = writer.build_maintenance_schedule()?;
        *self.maintenance_schedule.lock() = schedule;
        Ok(())
    }
}

impl ImmediateRowReader for ReplicaStore {
    fn try_load_row(&self, group: GroupId, key: &[u8]) -> Option<Option<Bytes>> {
        // A clone of the state could become its last reference, whose drop unlinks files.
        let state = self.committed.read();
        match state.row_keyspaces.get(group.0 as usize) {
            Some(&Some(keyspace)) => state.rows.try_get(&build_replicated_key(keyspace, key)),
            _ => Some(None),
        }
    }
}
