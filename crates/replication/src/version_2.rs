//! Reads entries and Raft state of format version 2, whose generations name no run.

use serde::Deserialize;
use tailwater_raft::{HardState, SavedReplica};
use tailwater_types::{
    Bytes, Generation, Generations, LogIndex, LogPosition, MemberGeneration, Membership, NodeId, Term,
};

/// Each member with its current and its confirmed generation.
type Members = Vec<(NodeId, Generation, Generation)>;

#[derive(Deserialize)]
enum Payload {
    Command(Bytes),
    Empty,
    Membership(Box<Membership>),
    Generations(Members),
}

#[derive(Deserialize)]
pub(crate) struct Entry {
    term: Term,
    payload: Payload,
}

#[derive(Deserialize)]
pub(crate) struct RaftState {
    wal_sequence: u64,
    hard_state: HardState,
    applied: LogPosition,
    membership: (LogIndex, Membership),
    members: Members,
    entries: Vec<Entry>,
}

fn convert_members(members: Members) -> Generations {
    let convert_member =
        |(node, current, confirmed)| MemberGeneration { node, current, confirmed, rejoining_run_id: None };
    Generations { members: members.into_iter().map(convert_member).collect() }
}

impl From<Entry> for tailwater_types::Entry {
    fn from(Entry { term, payload }: Entry) -> Self {
        let payload = match payload {
            Payload::Command(command) => tailwater_types::Payload::from_command(command),
            Payload::Empty => tailwater_types::Payload::Empty,
            Payload::Membership(membership) => tailwater_types::Payload::Membership(membership),
            Payload::Generations(members) => {
                tailwater_types::Payload::Generations(convert_members(members).into())
            }
        };
        Self { term, payload }
    }
}

impl From<RaftState> for crate::recovery::RaftState {
    fn from(
        RaftState { wal_sequence, hard_state, applied, membership, members, entries }: RaftState,
    ) -> Self {
        let (generations, entries) =
            (convert_members(members), entries.into_iter().map(Into::into).collect());
        Self::new(wal_sequence, SavedReplica { hard_state, applied, membership, generations, entries })
    }
}
