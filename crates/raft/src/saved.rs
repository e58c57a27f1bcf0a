//! The durable state of a replica.

use serde::{Deserialize, Serialize};
use tailwater_types::{
    Entry, Generation, Generations, LogIndex, LogPosition, Membership, NodeId, Payload, Term, Trust,
};

/// The durable state of a replica apart from its log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    /// The latest term seen.
    pub term: Term,
    /// Whether the vote of `term` is spent.
    pub has_voted: bool,
    /// Whether the replica counts toward a quorum.
    pub trust: Trust,
    /// Present in a tombstone: a committed index at which the replica was not a member.
    pub removed_at: Option<LogIndex>,
    /// The last entry that may have counted toward a commit, if the replica has stopped counting: by a removal, which
    /// discards the log, by a lowered trust, or as a leader that steps down. A candidate's log must not be older.
    pub vote_floor: LogPosition,
    /// The generation in which the replica was last verified.
    pub generation: Generation,
}

impl HardState {
    /// Returns the last entry that may have counted toward a commit, in a log that ends at `last`.
    /// Returns `None` if the replica is known to lack state.
    pub(crate) fn find_last_counted(&self, last: LogPosition) -> Option<LogPosition> {
        if self.vote_floor == LogPosition::default() {
            (self.trust != Trust::Lost).then_some(last)
        } else {
            (self.vote_floor <= last).then_some(self.vote_floor)
        }
    }

    /// Lowers the trust to `trust`, without evidence that the log, which ends at `last`, lacks anything.
    pub(crate) fn suspect_disk(&mut self, trust: Trust, last: LogPosition) {
        if trust != Trust::Verified {
            self.vote_floor = self.find_last_counted(last).unwrap_or(self.vote_floor);
            self.trust = self.trust.max(trust);
        }
    }

    /// Like [`Self::suspect_disk`], but [`Trust::Lost`] means that the replica is known to lack state.
    pub(crate) fn lower_trust(&mut self, trust: Trust, last: LogPosition) {
        self.suspect_disk(trust, last);
        if trust == Trust::Lost && self.vote_floor <= last {
            self.vote_floor = LogPosition::default();
        }
    }
}

/// A replica's whole durable state, beside a state machine that has applied the log through `applied`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedReplica {
    /// Term, vote and trust.
    pub hard_state: HardState,
    /// The last applied entry.
    pub applied: LogPosition,
    /// The membership in effect at `applied`, and the index of its entry.
    pub membership: (LogIndex, Membership),
    /// The generations in effect at `applied`.
    pub generations: Generations,
    /// The entries after `applied`.
    pub entries: Vec<Entry>,
}

impl SavedReplica {
    /// Returns the state of a replica without data: a new member, or one whose disk was wiped.
    pub fn create_empty() -> Self {
        let hard_state = HardState {
            term: Term::ZERO,
            has_voted: false,
            trust: Trust::Lost,
            removed_at: None,
            vote_floor: LogPosition::default(),
            generation: Generation::ZERO,
        };
        Self {
            hard_state,
            applied: LogPosition::default(),
            membership: Default::default(),
            generations: Generations::default(),
            entries: Vec::new(),
        }
    }

    /// Returns the state that every bootstrap replica of a new group starts from.
    pub fn create_initial_voter(voters: &[NodeId]) -> Self {
        let membership = Membership { voters: voters.into(), ..Membership::default() };
        let mut saved = Self::create_empty();
        saved.hard_state =
            HardState { term: Term(1), has_voted: true, trust: Trust::Verified, ..saved.hard_state };
        saved.entries.push(Entry { term: Term(1), payload: Payload::Membership(Box::new(membership)) });
        saved
    }

    /// Returns the generations in effect at the last entry.
    pub(crate) fn get_last_generations(&self) -> &Generations {
        let mut generations = self.entries.iter().filter_map(|entry| match &entry.payload {
            Payload::Generations(generations) => Some(&**generations),
            _ => None,
        });
        generations.next_back().unwrap_or(&self.generations)
    }

    /// Returns the index of `committed` if that is one of `entries`, and otherwise the applied index.
    pub(crate) fn get_commit_index(&self, committed: LogPosition) -> LogIndex {
        let entry_count = committed.index.saturating_distance_from(self.applied.index) as usize;
        let entry = entry_count.checked_sub(1).and_then(|offset| self.entries.get(offset));
        if entry.is_some_and(|entry| entry.term == committed.term) {
            committed.index
        } else {
            self.applied.index
        }
    }

    pub(crate) fn get_last(&self) -> LogPosition {
        let term = self.entries.last().map_or(self.applied.term, |entry| entry.term);
        LogPosition { term, index: self.applied.index + self.entries.len() as u64 }
    }

    /// Lowers the trust to `trust`, unless it is already lower. [`Trust::Lost`] means that state is known to be missing.
    pub fn lower_trust(&mut self, trust: Trust) {
        self.hard_state.lower_trust(trust, self.get_last());
    }

    /// Returns the hard state for a copy of this replica: it is [`Trust::Lost`], but may have the latest log.
    pub fn build_copied_hard_state(&self) -> HardState {
        let mut hard_state = self.hard_state;
        hard_state.suspect_disk(Trust::Lost, self.get_last());
        hard_state
    }

    /// Returns whether entries before `first_index` are missing.
    pub fn has_gap_before(&self, first_index: LogIndex) -> bool {
        first_index.saturating_distance_from(self.applied.index + 1) > self.entries.len() as u64
    }

    /// Replaces the log from `first_index` with `entries`, as saved from [`crate::Unsaved`].
    ///
    /// If entries before `first_index` are missing, the log stays unchanged and the trust is lost.
    pub fn replay_entries(&mut self, first_index: LogIndex, entries: Vec<Entry>) {
        if self.has_gap_before(first_index) {
            return self.lower_trust(Trust::Lost);
        }
        let first_unapplied_index = self.applied.index + 1;
        self.entries.truncate(first_index.saturating_distance_from(first_unapplied_index) as usize);
        self.entries.extend(
            entries.into_iter().skip(first_unapplied_index.saturating_distance_from(first_index) as usize),
        );
    }
}
