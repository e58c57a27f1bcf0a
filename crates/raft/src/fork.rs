//! Detects a disk that has continued in another copy of its group, as in a drill.
//!
//! Raft assumes one history. Such a disk would skip the entries below its commit index, and its generations would
//! supersede the verified voters. But a leader that a quorum still follows has every generation that was committed
//! before, so a later one proves a fork. A confirmation alone does not: the winner of a unanimous election confirms
//! its own generation before any other voter holds it, and trusted disks can then elect a leader without it.

use serde::{Deserialize, Serialize};
use tailwater_types::{Generation, Generations, LogPosition, Membership, NodeId, Term};

use crate::{Replica, SavedReplica, get_epoch, has_quorum};

/// The state of a verified replica, for [`SavedReplica::is_forked_from`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermReport {
    node: NodeId,
    term: Term,
    generation: Generation,
    /// Present if the replica leads `term`.
    leader_state: Option<(Membership, Generations)>,
}

impl Replica {
    /// Returns `None` unless the replica is verified.
    pub fn build_term_report(&self) -> Option<TermReport> {
        self.is_verified().then(|| TermReport {
            node: self.node,
            term: self.get_term(),
            generation: self.hard_state.generation,
            leader_state: (self.is_leader())
                .then(|| (self.log.get_membership().clone(), self.log.get_generations().clone())),
        })
    }
}

impl SavedReplica {
    /// Returns whether `reports` prove that a quorum follows another history than this state's.
    /// They must have been built after the last change of this state. `committed` is the last recorded commit.
    pub fn is_forked_from(&self, committed: LogPosition, reports: &[TermReport]) -> bool {
        let commit_index = self.get_commit_index(committed);
        let own_generations = self.get_last_generations();
        reports.iter().any(|leader| {
            let Some((membership, generations)) = &leader.leader_state else { return false };
            let follows_leader = |node| {
                let current = generations.find_member(node).map(|member| member.current);
                reports.iter().any(|report| {
                    (report.node, report.term, Some(report.generation)) == (node, leader.term, current)
                })
            };
            get_epoch(self.get_last().term) == get_epoch(leader.term)
                && has_quorum(membership, follows_leader)
                && own_generations.members.iter().filter(|own| own.confirmed <= commit_index).any(|own| {
                    generations.find_member(own.node).is_some_and(|member| member.current < own.confirmed)
                })
        })
    }
}
