//! The input of a checkpoint and the output of recovery.

use tailwater_streams::archive::DueTimes;
use tailwater_streams::{CapturedChanges, GroupChanges, GroupHeader};
use tailwater_types::{Bytes, GroupId, LogIndex};

use crate::StagedSnapshot;

/// Changes that are saved atomically.
#[derive(Debug, Default)]
pub struct Checkpoint {
    /// The first WAL sequence number that recovery must replay.
    pub wal_replay_from: u64,
    /// The lowest sequence number that the WAL may assign after recovery.
    pub minimum_next_sequence: u64,
    /// The changed groups, each at most once.
    pub groups: Vec<GroupCheckpoint>,
    /// Whether the node's threads wait for a CPU. It lowers [`crate::StoreConfig::max_compression_bytes_per_second`].
    pub has_cpu_pressure: bool,
}

/// One group's part of a [`Checkpoint`].
#[derive(Debug)]
pub struct GroupCheckpoint {
    /// The group.
    pub group: GroupId,
    /// The replica's Raft state, which the store does not interpret.
    pub raft_state: Bytes,
    /// The log index that the state machine reflects after `action`.
    pub applied_index: LogIndex,
    /// What happens to the state machine.
    pub action: GroupAction,
}

/// What a checkpoint does to a group's state machine.
#[derive(Debug)]
pub enum GroupAction {
    /// Saves the changes since the last checkpoint, if there are any.
    Update(Option<GroupChanges>),
    /// Like `Update`. The store encodes one group at a time, which bounds the copies and keeps them in the CPU cache.
    Encode(CapturedChanges),
    /// Replaces the state with a snapshot.
    Install(StagedSnapshot),
    /// Deletes the state. The Raft state is still saved.
    Remove,
}

impl GroupAction {
    /// Returns lower bounds of the times at which the action adds rows to the expiry indexes.
    pub(crate) fn find_first_expiry_times(&self) -> DueTimes {
        match self {
            Self::Update(Some(changes)) => changes.find_first_expiry_times(),
            Self::Encode(changes) => changes.find_first_expiry_times(),
            Self::Install(_) => DueTimes::ZERO,
            Self::Update(None) | Self::Remove => DueTimes::default(),
        }
    }
}

/// The last checkpoint, as found by [`crate::ReplicaStore::open`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Recovered {
    /// See [`Checkpoint::wal_replay_from`]. Zero before the first checkpoint.
    pub wal_replay_from: u64,
    /// See [`Checkpoint::minimum_next_sequence`]. Zero before the first checkpoint.
    pub minimum_next_sequence: u64,
    /// Every group that was ever saved, in ascending order.
    pub groups: Vec<SavedGroup>,
}

/// One group's part of [`Recovered`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SavedGroup {
    /// The group.
    pub group: GroupId,
    /// See [`GroupCheckpoint::raft_state`].
    pub raft_state: Bytes,
    /// Absent if the state machine is empty or removed.
    pub header: Option<GroupHeader>,
}
