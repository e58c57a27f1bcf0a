//! Rebuilds a node's replicas from its last checkpoint and the WAL after it.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tailwater_raft::{HardState, SavedReplica, TermReport};
use tailwater_streams::GroupHeader;
use tailwater_types::codec::{self, DecodeError};
use tailwater_types::{Bytes, Entry, GroupId, LogIndex, LogPosition, NodeId, Trust};

use crate::wal::{FORMAT_VERSION, WalRecord};
use crate::{version_1, version_2};

/// A WAL batch or a saved Raft state cannot be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// Another release wrote it.
    #[error("Raft state has format version {0}; this release reads versions 1 to {FORMAT_VERSION}")]
    UnknownVersion(u8),
    /// It is not a valid encoding.
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// A replica's Raft state in a checkpoint.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RaftState {
    /// The state includes the group's records in all batches through this sequence number.
    pub(crate) wal_sequence: u64,
    pub(crate) replica: SavedReplica,
    /// The index at which the state machine differed from a majority. If present, it follows the encoded state.
    #[serde(skip)]
    pub(crate) divergence_index: Option<LogIndex>,
}

impl RaftState {
    pub(crate) fn new(wal_sequence: u64, replica: SavedReplica) -> Self {
        Self { wal_sequence, replica, divergence_index: None }
    }

    pub(crate) fn encode(&self) -> Bytes {
        let mut encoded = codec::encode(&(FORMAT_VERSION, self));
        self.divergence_index.inspect(|index| codec::encode_into(index, &mut encoded));
        encoded.into()
    }

    pub(crate) fn decode(mut input: &[u8]) -> Result<Self, FormatError> {
        match codec::decode_next(&mut input)? {
            1 => Ok(codec::decode::<version_1::RaftState>(input)?.into()),
            2 => Ok(codec::decode::<version_2::RaftState>(input)?.into()),
            FORMAT_VERSION => {
                let state = codec::decode_next(&mut input)?;
                let divergence_index = (!input.is_empty()).then(|| codec::decode(input)).transpose()?;
                Ok(Self { divergence_index, ..state })
            }
            version => Err(FormatError::UnknownVersion(version)),
        }
    }
}

/// Returns the Raft state of a bootstrap replica, to be written in a node's first checkpoint.
/// Every initial voter must pass the same `voters` in the same order. WAL sequence numbers must start above zero.
pub fn encode_initial_voter_state(voters: &[NodeId]) -> Bytes {
    RaftState::new(0, SavedReplica::create_initial_voter(voters)).encode()
}

/// Returns the Raft state of a group without a replica, whose WAL records through `wal_sequence` are ignored.
pub fn encode_discarded_state(wal_sequence: u64) -> Bytes {
    RaftState::new(wal_sequence, SavedReplica::create_empty()).encode()
}

/// Returns the last entry that a checkpoint with `raft_state` has applied.
pub fn decode_applied_position(raft_state: &[u8]) -> Result<LogPosition, FormatError> {
    Ok(RaftState::decode(raft_state)?.replica.applied)
}

/// Returns `raft_state` without its unapplied entries. They have no size limit, and a snapshot does not use them.
pub fn remove_log_entries(raft_state: &[u8]) -> Result<Bytes, FormatError> {
    let mut state = RaftState::decode(raft_state)?;
    state.replica.entries.clear();
    Ok(state.encode())
}

/// Returns the WAL batch that binds all later batches to the checkpoint with `minimum_next_sequence`.
///
/// The WAL does not record the creation, snapshot or removal of a replica. Over a checkpoint from before such a
/// change, later records would extend the wrong log.
pub fn encode_checkpoint_batch(minimum_next_sequence: u64) -> Vec<u8> {
    codec::encode(&(FORMAT_VERSION, WalRecord::<Entry>::Checkpoint { minimum_next_sequence }))
}

/// Returns a WAL batch that changes nothing.
pub fn encode_empty_batch() -> Vec<u8> {
    codec::encode(&FORMAT_VERSION)
}

/// Returns the WAL batch that lowers every replica's trust to `trust`.
///
/// Unless its WAL is verified, a node must make this its first batch, sync it, and pass it to
/// [`Recovery::replay_batch`].
pub fn encode_distrust_batch(trust: Trust) -> Vec<u8> {
    codec::encode(&(FORMAT_VERSION, <WalRecord>::Distrust(trust)))
}

/// A replica as recovered from disk.
#[derive(Debug)]
pub struct RecoveredGroup {
    /// The group.
    pub group: GroupId,
    pub(crate) state: RaftState,
    pub(crate) header: Option<GroupHeader>,
    /// The last commit that the WAL has recorded.
    pub(crate) committed: LogPosition,
    /// Whether the WAL changed the checkpointed state.
    pub(crate) is_changed: bool,
}

/// Collects all checkpointed groups, then replays the WAL over them.
#[derive(Debug, Default)]
pub struct Recovery {
    groups: BTreeMap<GroupId, RecoveredGroup>,
    /// Identifies the checkpoint.
    minimum_next_sequence: u64,
    has_checkpoint_mismatch: bool,
}

impl Recovery {
    /// Starts from the checkpoint with `minimum_next_sequence`.
    pub fn new(minimum_next_sequence: u64) -> Self {
        Self { minimum_next_sequence, ..Self::default() }
    }

    /// Returns whether a replayed batch continues another checkpoint. No replica may then be used.
    pub fn has_checkpoint_mismatch(&self) -> bool {
        self.has_checkpoint_mismatch
    }

    /// Adds a group of the last checkpoint.
    pub fn add_group(
        &mut self,
        group: GroupId,
        raft_state: &[u8],
        header: Option<GroupHeader>,
    ) -> Result<(), FormatError> {
        let state = RaftState::decode(raft_state)?;
        self.groups.insert(group, RecoveredGroup { state, header, ..RecoveredGroup::create_empty(group) });
        Ok(())
    }

    /// Replays one WAL batch. Batches must come in order.
    pub fn replay_batch(&mut self, sequence: u64, mut batch: &[u8]) -> Result<(), FormatError> {
        match codec::decode_next(&mut batch)? {
            1 => self.replay_records::<version_2::Entry, version_1::HardState>(sequence, batch),
            2 => self.replay_records::<version_2::Entry, HardState>(sequence, batch),
            FORMAT_VERSION => self.replay_records::<Entry, HardState>(sequence, batch),
            version => Err(FormatError::UnknownVersion(version)),
        }
    }

    fn replay_records<E: DeserializeOwned + Into<Entry>, H: DeserializeOwned + Into<HardState>>(
        &mut self,
        sequence: u64,
        mut input: &[u8],
    ) -> Result<(), FormatError> {
        while !input.is_empty() {
            match codec::decode_next::<WalRecord<E, H>>(&mut input)? {
                WalRecord::Entry { group, index, entry } => {
                    let mut has_gap = false;
                    self.update_replica(group, sequence, |replica| {
                        has_gap = replica.has_gap_before(index);
                        replica.replay_entries(index, vec![entry.into()])
                    });
                    self.has_checkpoint_mismatch |= has_gap;
                }
                // The replay for any later checkpoint starts after this record.
                WalRecord::Checkpoint { minimum_next_sequence } => {
                    self.has_checkpoint_mismatch |= minimum_next_sequence != self.minimum_next_sequence;
                }
                WalRecord::HardState { group, hard_state } => {
                    self.update_replica(group, sequence, |replica| replica.hard_state = hard_state.into());
                }
                WalRecord::Commit { group, position } => {
                    self.groups.entry(group).and_modify(|recovered| recovered.committed = position);
                }
                WalRecord::Distrust(trust) => {
                    for group in self.groups.keys().copied().collect::<Vec<_>>() {
                        self.update_replica(group, sequence, |replica| replica.lower_trust(trust));
                    }
                }
            }
        }
        Ok(())
    }

    fn update_replica(&mut self, group: GroupId, sequence: u64, update: impl FnOnce(&mut SavedReplica)) {
        let recovered = self.groups.entry(group).or_insert_with(|| RecoveredGroup::create_empty(group));
        if sequence > recovered.state.wal_sequence {
            update(&mut recovered.state.replica);
            recovered.is_changed = true;
        }
    }

    /// Returns the WAL batch that takes the place of [`encode_distrust_batch`] in a copied directory that has lost
    /// nothing since the copy. It makes every replica [`Trust::Lost`], and preserves the evidence of its log.
    pub fn encode_copy_batch(&self) -> Vec<u8> {
        let mut batch = encode_empty_batch();
        for (&group, recovered) in &self.groups {
            let hard_state = recovered.state.replica.build_copied_hard_state();
            batch.extend(codec::encode(&WalRecord::<Entry>::HardState { group, hard_state }));
        }
        batch
    }

    /// Returns the replicas, each for the shard of worker `group.get_worker(shard_count)`.
    pub fn finish(self) -> impl Iterator<Item = RecoveredGroup> {
        let empty_replica = SavedReplica::create_empty();
        self.groups.into_values().filter(move |recovered| recovered.state.replica != empty_replica)
    }
}

impl RecoveredGroup {
    /// Returns the replica's trust, or `None` if it was removed from its group.
    pub fn get_trust(&self) -> Option<Trust> {
        let hard_state = &self.state.replica.hard_state;
        hard_state.removed_at.is_none().then_some(hard_state.trust)
    }

    /// See [`SavedReplica::is_forked_from`].
    pub fn is_forked_from(&self, reports: &[TermReport]) -> bool {
        self.state.replica.is_forked_from(self.committed, reports)
    }

    pub(crate) fn create_empty(group: GroupId) -> Self {
        let state = RaftState::new(0, SavedReplica::create_empty());
        Self { group, state, header: None, committed: LogPosition::default(), is_changed: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_golden_layouts() {
        tailwater_layouts::LayoutTracer::default()
            .trace_type::<WalRecord>("WAL record")
            .trace_type::<RaftState>("Raft state")
            .assert_golden_file();
    }

    #[test]
    fn replay_only_later_records_of_discarded_replica() {
        let hard_state = SavedReplica::create_initial_voter(&[NodeId(1)]).hard_state;
        let record = WalRecord::<Entry>::HardState { group: GroupId(0), hard_state };
        for (sequence, expected_count) in [(7, 0), (8, 1)] {
            let mut recovery = Recovery::default();
            recovery.add_group(GroupId(0), &encode_discarded_state(7), None).unwrap();
            recovery.replay_batch(sequence, &codec::encode(&(FORMAT_VERSION, &record))).unwrap();
            assert_eq!(recovery.finish().count(), expected_count);
        }
    }

    #[test]
    fn refuse_unknown_version_of_raft_state() {
        let mut raft_state = encode_initial_voter_state(&[NodeId(1)]).to_vec();
        raft_state[0] = 4;
        let error = decode_applied_position(&raft_state).unwrap_err();
        assert_eq!(error.to_string(), "Raft state has format version 4; this release reads versions 1 to 3");
    }

    #[test]
    fn refuse_unknown_version_of_wal_batch() {
        assert_eq!(Recovery::default().replay_batch(1, &[4]), Err(FormatError::UnknownVersion(4)));
    }

    #[test]
    fn read_generations_of_version_2() {
        let SavedReplica { hard_state, applied, membership, .. } = SavedReplica::create_empty();
        let (members, variant_index) = (vec![(2_u32, 7_u64, 5_u64)], 3_u8);
        let entry = (1_u64, variant_index, &members);
        let state = codec::encode(&(2_u8, 0_u64, hard_state, applied, membership, &members, vec![entry]));
        let mut recovery = Recovery::default();
        recovery.add_group(GroupId(0), &state, None).unwrap();
        // An entry record of group 0 at index 2.
        recovery.replay_batch(1, &codec::encode(&(2_u8, 0_u8, 0_u32, 2_u64, entry))).unwrap();
        let SavedReplica { generations, entries, .. } = recovery.finish().next().unwrap().state.replica;
        let member = generations.members[0];
        assert_eq!((member.node, member.current.0, member.confirmed.0), (NodeId(2), 7, 5));
        let payloads: Vec<_> = entries.into_iter().map(|entry| entry.payload).collect();
        assert_eq!(payloads, vec![tailwater_types::Payload::Generations(generations.into()); 2]);
    }

    #[test]
    fn report_gap_in_version_2_despite_later_hard_state() {
        let (group, mut replica) = (GroupId(0), SavedReplica::create_initial_voter(&[NodeId(1)]));
        let (index, entry) = (tailwater_types::LogIndex(2), replica.entries.remove(0));
        let records = [
            WalRecord::Entry { group, index, entry },
            WalRecord::HardState { group, hard_state: replica.hard_state },
        ];
        let mut recovery = Recovery::default();
        recovery.replay_batch(1, &codec::encode(&(2_u8, records))).unwrap();
        assert!(recovery.has_checkpoint_mismatch());
    }
}
