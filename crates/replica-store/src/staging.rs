//! Writes a received snapshot into a detached generation.
//!
//! Staged rows and fragments join the writer's open transaction, so that the next checkpoint's sync
//! covers them. The generation's [`Table::Detached`](crate::layout::Table) row is committed no later
//! than any of its data, and is deleted by the checkpoint that installs it.

use std::sync::Arc;

use parking_lot::Mutex;
use tailwater_streams::GroupHeader;
use tailwater_types::{Bytes, GroupId};

use crate::layout::{Generation, MachineRecord, build_detached_key};
use crate::snapshot::Page;
use crate::{ReplicaStore, StoreError};

/// The generations of dropped snapshots, which the next checkpoint schedules for purging.
pub(crate) type AbandonedGenerations = Arc<Mutex<Vec<Generation>>>;

/// A complete copy of another replica's checkpoint, to be passed to [`crate::GroupAction::Install`].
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
    machine: Option<MachineRecord>,
    abandoned_generations: AbandonedGenerations,
}

impl StagedSnapshot {
    pub(crate) fn into_machine(mut self) -> Option<MachineRecord> {
        self.machine.take()
    }
}

impl Drop for StagedSnapshot {
    fn drop(&mut self) {
        if let Some(machine) = &self.machine {
            self.abandoned_generations.lock().push(machine.generation);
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
    ) -> StagedSnapshot {
        let abandoned_generations = self.abandoned_generations.clone();
        StagedSnapshot { group, raft_state, header, machine: None, abandoned_generations }
    }

    /// Adds the next verified `page` to `snapshot`.
    pub(crate) fn stage_page(&self, snapshot: &mut StagedSnapshot, page: Page) -> Result<(), StoreError> {
        let Some(header) = &snapshot.header else { return Ok(()) };
        let available_bytes = self.hot_files.disk.get_available_bytes()?;
        // A snapshot in which more segments are uploaded frees their fragments, so it may use the reserve.
        let frees_fragments = (self.open_view(snapshot.group).get_header())
            .is_some_and(|current| current.first_uncommitted_segment < header.first_uncommitted_segment);
        if available_bytes < self.config.min_available_bytes / if frees_fragments { 8 } else { 1 } {
            return Err(StoreError::DiskFull { available_bytes });
        }
        self.with_writer(|writer| {
            let machine = snapshot.machine.get_or_insert_with(|| {
                let machine = writer.create_machine(header.clone());
                writer.transaction.put(build_detached_key(machine.generation), &());
                machine
            });
            for (segment_id, fragment) in &page.fragments {
                writer.add_fragment(
                    machine.generation,
                    *segment_id,
                    fragment.get_summary(),
                    &fragment.data,
                )?;
                machine.untiered_bytes += fragment.data.len() as u64;
            }
            let rows = page.rows.into_iter().map(|(key, value)| (key, Some(value)));
            writer.transaction.change_replicated_rows(machine.generation, rows.collect());
            if writer.transaction.byte_count >= self.config.staging_buffer_bytes {
                self.commit_and_publish(writer)?;
            }
            Ok(())
        })
    }
}
