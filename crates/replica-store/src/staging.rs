//! Writes a received snapshot into a detached keyspace.
//!
//! Fragments join the writer's open transaction, so that the next checkpoint's sync covers them. The keyspace's
//! [`Table::Detached`](crate::layout::Table) row is committed no later than any of its data, and is deleted by the
//! checkpoint that installs it. The rows of a full snapshot go into tables of their own, which that checkpoint
//! commits. If they fit in one page, they are not worth a file, and join the transaction too. On a low disk,
//! the fragments of a larger snapshot also get files of their own.
//!
//! The rows of a delta stay in memory until that checkpoint, which applies them atomically. If nothing was
//! uploaded since its base, a delta omits the base's sealed segments, and its fragments join the base's keyspace.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_storage::RowChange;
use tailwater_streams::GroupHeader;
use tailwater_types::{Bytes, GroupId, LogIndex, SegmentId};
use tokio::sync::OwnedSemaphorePermit;

use crate::confirmation::SnapshotSegments;
use crate::disk_reserve::DiskReservation;
use crate::layout::{KeyspaceId, MachineRecord, build_detached_key};
use crate::missing_objects::MissingObjects;
use crate::snapshot::Page;
use crate::staged_rows::{StagedRows, decode_rows};
use crate::writer::FileOwner;
use crate::{DiskUse, FetchError, ReplicaStore, StoreError};

/// The data of dropped snapshots, which the next checkpoint frees. The thread that drops one must not block.
#[derive(Debug, Default)]
pub(crate) struct AbandonedSnapshots {
    pub keyspaces: Vec<KeyspaceId>,
    pub rows: Vec<StagedRows>,
}

/// The sealed segments of a checkpoint that are in no object. They have the same content in every replica.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SealedSegments {
    start: SegmentId,
    end: SegmentId,
}

impl SealedSegments {
    /// Returns their end, if a delta to a checkpoint with `header` omits them. After an upload it does not, so that it
    /// frees the uploaded ones at once.
    pub(crate) fn find_kept_end(self, header: &GroupHeader) -> Option<SegmentId> {
        (self.start == header.first_uncommitted_segment && self.start < self.end).then_some(self.end)
    }
}

/// The rows in which a snapshot differs from the local checkpoint.
#[derive(Debug)]
pub(crate) struct StagedDelta {
    keyspace: KeyspaceId,
    row_keyspace: KeyspaceId,
    pub untiered_segments: SealedSegments,
    /// The delta has every row that changed after this index.
    pub base_index: LogIndex,
    pub rows: Vec<RowChange>,
    /// The share of [`crate::SnapshotConfig::delta_budget_bytes`] that `rows` occupy.
    pub reservation: OwnedSemaphorePermit,
}

impl StagedDelta {
    pub(crate) fn new(base: &MachineRecord, reservation: OwnedSemaphorePermit) -> Self {
        Self {
            keyspace: base.keyspace,
            row_keyspace: base.row_keyspace,
            untiered_segments: SealedSegments {
                start: base.header.first_uncommitted_segment,
                end: base.header.open_segment,
            },
            base_index: base.applied_index,
            rows: Vec::new(),
            reservation,
        }
    }

    pub(crate) fn applies_to(&self, machine: &MachineRecord) -> bool {
        machine.row_keyspace == self.row_keyspace && machine.applied_index >= self.base_index
    }
}

/// A copy of another replica's checkpoint, to be passed to [`crate::GroupAction::Install`].
///
/// Its data is purged if it is dropped, or if the node restarts before that checkpoint is saved.
#[derive(Debug)]
pub struct StagedSnapshot {
    /// The group.
    pub group: GroupId,
    /// The source's Raft state in the copied checkpoint.
    pub raft_state: Bytes,
    /// Absent if the source's state machine is empty.
    pub header: Option<GroupHeader>,
    pub(crate) segments: SnapshotSegments,
    pub(crate) missing_objects: MissingObjects,
    pub(crate) machine: Option<Box<MachineRecord>>,
    pub(crate) delta: Option<StagedDelta>,
    /// Present in a full snapshot whose rows exceed one page.
    pub(crate) rows: Option<StagedRows>,
    /// Whether the group has no quorum without this replica.
    pub(crate) may_use_reserve: bool,
    /// The size of the fragments and of a delta's rows. Those of a full snapshot replace rows of about their size.
    added_bytes: DiskReservation,
    /// Space for the rows that the installing checkpoint writes.
    row_reservation: DiskReservation,
    abandoned_snapshots: Arc<Mutex<AbandonedSnapshots>>,
}

impl StagedSnapshot {
    /// Returns whether it holds only the changed rows. A delta must not be behind the local replica.
    pub fn is_delta(&self) -> bool {
        self.delta.is_some()
    }

    /// Returns the end of the local segments that this delta omits, if there are any.
    pub(crate) fn find_kept_end(&self) -> Option<SegmentId> {
        self.delta.as_ref()?.untiered_segments.find_kept_end(self.header.as_ref()?)
    }
}

impl Drop for StagedSnapshot {
    fn drop(&mut self) {
        if let Some(machine) = &self.machine {
            let row_keyspace = self.delta.is_none().then_some(machine.row_keyspace);
            let mut abandoned = self.abandoned_snapshots.lock();
            abandoned.keyspaces.extend([machine.keyspace].into_iter().chain(row_keyspace));
            abandoned.rows.extend(self.rows.take());
        }
    }
}

impl ReplicaStore {
    /// Returns a snapshot without data. Does not block.
    pub(crate) fn start_snapshot(
        &self,
        group: GroupId,
        raft_state: Bytes,
        header: Option<GroupHeader>,
        segments: SnapshotSegments,
        delta: Option<StagedDelta>,
    ) -> StagedSnapshot {
        let abandoned_snapshots = self.abandoned_snapshots.clone();
        StagedSnapshot {
            group,
            raft_state,
            header,
            segments,
            missing_objects: MissingObjects::default(),
            machine: None,
            delta,
            rows: None,
            may_use_reserve: false,
            added_bytes: DiskReservation::new(self.staged_bytes.clone()),
            row_reservation: DiskReservation::new(self.unwritten_staged_bytes.clone()),
            abandoned_snapshots,
        }
    }

    /// Returns false for a delta whose base was removed or replaced during the fetch, or has corrupt segments that
    /// it omits. Does not block.
    pub fn can_install(&self, snapshot: &StagedSnapshot) -> bool {
        let view = self.open_view(snapshot.group);
        let has_base = |delta: &StagedDelta| view.get_machine().is_some_and(|base| delta.applies_to(base));
        let has_kept_segments = |delta: &StagedDelta| {
            view.get_machine().is_some_and(|base| base.keyspace == delta.keyspace)
                && !self.list_corrupt_groups().contains(&snapshot.group)
        };
        (snapshot.delta.as_ref()).is_none_or(|delta| {
            has_base(delta) && (snapshot.find_kept_end().is_none() || has_kept_segments(delta))
        })
    }

    /// Adds the next verified `page` to `snapshot`.
    pub(crate) fn stage_page(&self, snapshot: &mut StagedSnapshot, mut page: Page) -> Result<(), FetchError> {
        if snapshot.header.is_none() {
            return Ok(());
        }
        let has_table = snapshot.rows.is_some() || (!page.is_last() && !page.encoded_rows.is_empty());
        let (_page_reservation, is_disk_low) = self.reserve_staging_space(snapshot, &page, has_table)?;
        if snapshot.machine.is_none() {
            snapshot.missing_objects = MissingObjects::load(self, snapshot.group, snapshot.delta.is_some())?;
        }
        if snapshot.missing_objects.needs_rows() {
            snapshot.missing_objects.find_in_rows(&decode_rows(&page.encoded_rows)?)?;
        }
        let rows = if has_table { Vec::new() } else { decode_rows(&page.encoded_rows)? };
        let is_only_page = snapshot.machine.is_none() && page.is_last();
        if snapshot.machine.is_none() || !page.fragments.is_empty() || !rows.is_empty() || page.is_last() {
            self.extend_transaction(snapshot, &page, rows, is_disk_low && !is_only_page)?;
        }
        if let Some(delta) = &mut snapshot.delta {
            delta.rows.append(&mut page.changed_rows);
        }
        if let Some(machine) = snapshot.machine.as_ref().filter(|_| has_table) {
            let rows =
                snapshot.rows.get_or_insert_with(|| StagedRows::new(&*self.row_store, machine.row_keyspace));
            rows.add_page(&page.encoded_rows, page.is_last())?;
        }
        Ok(())
    }

    /// Returns a reservation for what staging `page` writes, and whether the disk is low.
    fn reserve_staging_space(
        &self,
        snapshot: &mut StagedSnapshot,
        page: &Page,
        has_table: bool,
    ) -> Result<(DiskReservation, bool), StoreError> {
        let fragment_bytes: u64 = page.fragments.iter().map(|(_, fragment)| fragment.data.len() as u64).sum();
        let (delta_bytes, encoded_bytes) = (page.get_row_bytes() as u64, page.encoded_rows.len() as u64);
        let table_bytes = if has_table { encoded_bytes } else { 0 };
        let staged_bytes = snapshot.added_bytes.add_bytes(fragment_bytes + delta_bytes);
        snapshot.row_reservation.add_bytes(delta_bytes + encoded_bytes - table_bytes);
        let mut reservation = DiskReservation::new(self.unwritten_staged_bytes.clone());
        let unwritten_bytes =
            reservation.add_bytes(fragment_bytes + table_bytes) + self.unsaved_bytes.load(Ordering::Relaxed);
        let available_bytes = self.measure_usable_bytes()?;
        if available_bytes
            < unwritten_bytes + self.config.get_floor_bytes(self.classify_snapshot(snapshot, staged_bytes))
        {
            return Err(StoreError::DiskFull {
                available_bytes,
                has_staged_pages: snapshot.machine.is_some(),
            });
        }
        Ok((reservation, available_bytes < self.config.min_available_bytes))
    }

    /// `staged_bytes` is the sum of `added_bytes` over all snapshots.
    fn classify_snapshot(&self, snapshot: &StagedSnapshot, staged_bytes: u64) -> DiskUse {
        let view = self.open_view(snapshot.group);
        // A snapshot in which more segments are uploaded frees all untiered fragments of the replica.
        let freed_bytes = (view.get_machine())
            .filter(|machine| machine.header.first_uncommitted_segment < snapshot.segments.first_segment)
            .map(|machine| machine.untiered_bytes);
        match freed_bytes {
            Some(freed_bytes) if snapshot.added_bytes.get_byte_count() <= freed_bytes => DiskUse::Reclamation,
            None if !snapshot.may_use_reserve => DiskUse::Optional,
            _ => DiskUse::Backlog { untiered_bytes: self.get_stats().untiered_bytes + staged_bytes },
        }
    }

    /// Allocates the keyspaces of `snapshot` unless it has them, and adds the fragments of `page` and `rows` to them.
    fn extend_transaction(
        &self,
        snapshot: &mut StagedSnapshot,
        page: &Page,
        rows: Vec<RowChange>,
        needs_own_file: bool,
    ) -> Result<(), StoreError> {
        let Some(header) = &snapshot.header else { return Ok(()) };
        self.with_writer(|writer| {
            let machine = snapshot.machine.get_or_insert_with(|| {
                let machine = MachineRecord {
                    first_local_segment: snapshot.segments.first_segment,
                    retained_segments: snapshot.segments.retained_segments.clone(),
                    ..writer.create_machine(header.clone())
                };
                writer.transaction.put_row(build_detached_key(machine.keyspace), &());
                if snapshot.delta.is_none() {
                    writer.transaction.put_row(build_detached_key(machine.row_keyspace), &());
                }
                Box::new(machine)
            });
            let own_file = FileOwner::Snapshot(machine.keyspace);
            let owner = if needs_own_file { own_file } else { FileOwner::Shared };
            for (segment_id, fragment) in &page.fragments {
                writer.add_fragment(
                    owner,
                    machine.keyspace,
                    *segment_id,
                    fragment.get_summary(),
                    &fragment.data,
                )?;
                if *segment_id >= header.first_uncommitted_segment {
                    machine.untiered_bytes += fragment.data.len() as u64;
                }
            }
            if page.is_last() {
                writer.close_active_file(own_file)?;
            } else if let Some(file) = writer.active_files.get_mut(&own_file) {
                file.flush_buffer()?;
            }
            writer.new_fragment_count += page.fragments.len();
            writer.transaction.change_replicated_rows(machine.row_keyspace, rows);
            if writer.transaction.byte_count >= self.config.staging_buffer_bytes {
                match writer.last_checkpoint_time {
                    Some(time) => writer.purge_garbage(0, time)?,
                    None => writer.new_fragment_count = 0,
                }
                self.commit_and_publish(writer)?;
            }
            Ok(())
        })
    }
}
