//! Reads Raft state of format version 1, which has no generations.
//!
//! Several directories of one node can be verified in that format, and nothing tells them apart. So each
//! replica opens as unverified, and gets its first generation from a rejoin or a unanimous election.

use serde::Deserialize;
use tailwater_raft::SavedReplica;
use tailwater_types::{Entry, Generation, Generations, LogIndex, LogPosition, Membership, Term, Trust};

#[derive(Deserialize)]
pub(crate) struct HardState {
    term: Term,
    has_voted: bool,
    trust: Trust,
    removed_at: Option<LogIndex>,
    vote_floor: LogPosition,
}

#[derive(Deserialize)]
pub(crate) struct RaftState {
    wal_sequence: u64,
    hard_state: HardState,
    applied: LogPosition,
    membership: (LogIndex, Membership),
    entries: Vec<Entry>,
}

impl From<HardState> for tailwater_raft::HardState {
    fn from(HardState { term, has_voted, trust, removed_at, vote_floor }: HardState) -> Self {
        Self {
            term,
            has_voted,
            trust: trust.max(Trust::Unverified),
            removed_at,
            vote_floor,
            generation: Generation::ZERO,
        }
    }
}

impl From<RaftState> for crate::recovery::RaftState {
    fn from(RaftState { wal_sequence, hard_state, applied, membership, entries }: RaftState) -> Self {
        let (hard_state, generations) = (hard_state.into(), Generations::default());
        Self::new(wal_sequence, SavedReplica { hard_state, applied, membership, generations, entries })
    }
}
