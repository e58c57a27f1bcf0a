//! Raft's safety properties, checked against everything that any replica has ever done.

use std::collections::BTreeMap;

use tailwater_raft::Replica;
use tailwater_types::{Entry, LogIndex, NodeId, Term};

/// A violated property.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Violation {
    /// Two nodes led the same term.
    DuplicateLeader,
    /// A leader lacks an entry that was committed in an earlier term.
    IncompleteLeader,
    /// Two replicas committed different entries at one index.
    DivergentCommit,
    /// A read missed an entry that was committed before it started.
    StaleRead,
    /// Replicas keep exchanging messages without any timer or proposal.
    UnboundedMessageExchange,
}

/// The elections and commits so far, and the first violation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct History {
    leaders: BTreeMap<Term, NodeId>,
    /// The committed log, with the term in which each entry was first committed.
    committed_entries: Vec<(Entry, Term)>,
    violation: Option<Violation>,
}

impl History {
    /// Returns the first violation.
    pub fn get_violation(&self) -> Option<Violation> {
        self.violation
    }

    /// Returns the highest index that any replica has committed.
    pub fn get_commit_index(&self) -> LogIndex {
        self.committed_entries.len() as LogIndex
    }

    /// Returns the number of terms that had a leader.
    pub fn count_elections(&self) -> usize {
        self.leaders.len()
    }

    pub(super) fn report(&mut self, violation: Violation) {
        self.violation.get_or_insert(violation);
    }

    pub(super) fn observe_replica(&mut self, id: NodeId, replica: &Replica, previous_commit_index: LogIndex) {
        if replica.is_leader() && *self.leaders.entry(replica.get_term()).or_insert(id) != id {
            self.report(Violation::DuplicateLeader);
        }
        if replica.is_leader() && !self.is_complete(replica) {
            self.report(Violation::IncompleteLeader);
        }
        for index in previous_commit_index + 1..=replica.get_commit_index() {
            let entry = replica.get_log().get_entry(index).expect("a newly committed entry is in the log");
            match self.committed_entries.get(index as usize - 1) {
                None => self.committed_entries.push((entry.clone(), replica.get_term())),
                Some((committed, _)) if committed != entry => self.report(Violation::DivergentCommit),
                Some(_) => {}
            }
        }
    }

    /// By log matching, it is enough to find the last entry that an earlier term committed.
    fn is_complete(&self, leader: &Replica) -> bool {
        let is_earlier = |(_, commit_term): &(Entry, Term)| *commit_term < leader.get_term();
        let Some(position) = self.committed_entries.iter().rposition(is_earlier) else { return true };
        let (log, index) = (leader.get_log(), position as LogIndex + 1);
        index < log.get_base().index || log.get_term(index) == Some(self.committed_entries[position].0.term)
    }
}
