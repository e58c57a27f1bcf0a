//! Keeps the replicas whose rows are intact when the row store is corrupt.
//!
//! They keep their WAL records and their trust. The node then has no replica of the other groups, as during the rebuild
//! of an empty disk.

use tailwater_replica_store::{
    Checkpoint, GroupAction, GroupCheckpoint, Recovered, ReplicaStore, salvage_rows,
};
use tailwater_replication::encode_discarded_state;
use tailwater_storage::{Disk, RowSnapshot, RowStore};
use tailwater_types::{GroupId, LogIndex, UnixMillis};

use crate::NodeError;
use crate::identity::Identity;

/// A salvage does not know where the WAL ends, so it discards all records of a group until the next start.
const UNKNOWN_WAL_SEQUENCE: u64 = u64::MAX;

/// Fills the empty `target` with the intact replicas of `source`, the rows of the stopped node on `disk`. Returns the
/// groups of the other replicas. Blocks on disk.
pub fn salvage_replicas(
    disk: &dyn Disk,
    source: &dyn RowSnapshot,
    target: &dyn RowStore,
    now: UnixMillis,
) -> Result<Vec<GroupId>, NodeError> {
    let identity = Identity::load(disk)?.ok_or_else(|| NodeError::Identity("it is missing".into()))?;
    // The last one is the metadata group.
    let groups = (0..=identity.descriptor.group_count).map(GroupId);
    salvage_rows(source, target, groups, &encode_discarded_state(UNKNOWN_WAL_SEQUENCE), now)
        .map_err(NodeError::wrap_io_error("copy the intact rows"))
}

/// The replicas that a salvage has discarded since the last start.
pub(crate) struct DiscardedReplicas(Checkpoint);

impl DiscardedReplicas {
    pub(crate) fn find_in_checkpoint(checkpoint: &Recovered) -> Self {
        let raft_state = encode_discarded_state(UNKNOWN_WAL_SEQUENCE);
        let groups = checkpoint.groups.iter().filter(|saved| saved.raft_state == raft_state);
        let groups = groups.map(|saved| GroupCheckpoint {
            group: saved.group,
            raft_state: raft_state.clone(),
            applied_index: LogIndex::ZERO,
            action: GroupAction::Update(None),
        });
        let Recovered { wal_replay_from, minimum_next_sequence, .. } = *checkpoint;
        Self(Checkpoint {
            wal_replay_from,
            minimum_next_sequence,
            groups: groups.collect(),
            has_cpu_pressure: false,
        })
    }

    /// Lets the WAL batches after `last_sequence` apply to new replicas of these groups. Blocks on disk.
    pub(crate) fn save_wal_end(
        self,
        store: &ReplicaStore,
        last_sequence: u64,
        now: UnixMillis,
    ) -> Result<(), NodeError> {
        let Self(mut checkpoint) = self;
        if checkpoint.groups.is_empty() {
            return Ok(());
        }
        let raft_state = encode_discarded_state(last_sequence);
        checkpoint.groups.iter_mut().for_each(|group| group.raft_state = raft_state.clone());
        store.write_checkpoint(checkpoint, now).map_err(NodeError::wrap_io_error("discard corrupt replicas"))
    }
}
