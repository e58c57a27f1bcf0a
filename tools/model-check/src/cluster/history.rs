//! Raft's safety properties, checked against everything that any replica has ever done.

use std::collections::BTreeMap;

use tailwater_raft::{Replica, get_epoch};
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
    /// A forced recovery kept an entry at an index where another one was committed.
    ReplacedCommit,
    /// A forced recovery dropped a committed entry, although an intact, reachable replica was in every quorum.
    AvoidableLoss,
    /// Replicas keep exchanging messages without any timer or proposal.
    UnboundedMessageExchange,
}

/// The elections and commits so far, and the first violation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct History {
    leaders: BTreeMap<Term, NodeId>,
    /// The committed log of each epoch, with the term in which each entry was first committed.
    committed_logs: BTreeMap<u32, Vec<(Entry, Term)>>,
    violation: Option<Violation>,
}

impl History {
    /// Returns the first violation.
    pub fn get_violation(&self) -> Option<Violation> {
        self.violation
    }

    /// Returns the highest index that any replica has committed, if no recovery was forced.
    pub fn get_commit_index(&self) -> LogIndex {
        LogIndex(self.get_committed_log(Term::ZERO).len() as u64)
    }

    /// Returns what is committed in the epoch of `term`.
    pub(super) fn get_committed_log(&self, term: Term) -> &[(Entry, Term)] {
        self.committed_logs.get(&get_epoch(term)).map_or(&[], Vec::as_slice)
    }

    /// Starts the log of the epoch into which `survivor` was forced from `previous_term`.
    pub(super) fn start_epoch(&mut self, survivor: &Replica, previous_term: Term, must_keep_all: bool) {
        let (log, mut entries) = (survivor.get_log(), self.get_committed_log(previous_term).to_vec());
        // The forced generations, membership and command are the last three entries.
        let kept_count = log.get_last().index.0 as usize - 3;
        let is_replaced = |(index, (entry, _)): (LogIndex, &(Entry, Term))| {
            log.get_term(index).is_some_and(|term| term != entry.term)
        };
        if (1..).map(LogIndex).zip(&entries).take(kept_count).any(is_replaced) {
            self.report_violation(Violation::ReplacedCommit);
        } else if must_keep_all && kept_count < entries.len() {
            self.report_violation(Violation::AvoidableLoss);
        }
        entries.truncate(survivor.get_commit_index().0 as usize);
        self.committed_logs.insert(get_epoch(survivor.get_term()), entries);
    }

    /// Returns the number of terms that had a leader.
    pub fn count_elections(&self) -> usize {
        self.leaders.len()
    }

    pub(super) fn report_violation(&mut self, violation: Violation) {
        self.violation.get_or_insert(violation);
    }

    pub(super) fn observe_replica(&mut self, id: NodeId, replica: &Replica, previous_commit_index: LogIndex) {
        if replica.is_leader() && *self.leaders.entry(replica.get_term()).or_insert(id) != id {
            self.report_violation(Violation::DuplicateLeader);
        }
        if replica.is_leader() && !self.is_complete(replica) {
            self.report_violation(Violation::IncompleteLeader);
        }
        for index in (previous_commit_index + 1).iter_through(replica.get_commit_index()) {
            let entry = replica.get_log().get_entry(index).expect("a newly committed entry is in the log");
            let committed_entries = self.committed_logs.entry(get_epoch(replica.get_term())).or_default();
            match committed_entries.get(index.0 as usize - 1) {
                None => committed_entries.push((entry.clone(), replica.get_term())),
                Some((committed, _)) if committed != entry => {
                    self.report_violation(Violation::DivergentCommit)
                }
                Some(_) => {}
            }
        }
        // Only a change of epoch can make an earlier commit wrong.
        if let Some(position) = (replica.get_commit_index().0 as usize).checked_sub(1) {
            let committed = self.get_committed_log(replica.get_term()).get(position);
            if committed.map(|(entry, _)| entry.term)
                != replica.get_log().get_term(LogIndex(position as u64 + 1))
            {
                self.report_violation(Violation::DivergentCommit);
            }
        }
    }

    /// By log matching, it is enough to find the last entry that an earlier term committed.
    fn is_complete(&self, leader: &Replica) -> bool {
        let is_earlier = |(_, commit_term): &(Entry, Term)| *commit_term < leader.get_term();
        let committed_entries = self.get_committed_log(leader.get_term());
        let Some(position) = committed_entries.iter().rposition(is_earlier) else { return true };
        let (log, index) = (leader.get_log(), LogIndex(position as u64 + 1));
        index < log.get_base().index || log.get_term(index) == Some(committed_entries[position].0.term)
    }
}
