//! Raft's safety properties, checked on the messages between replicas.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;
use tailwater_raft::get_epoch;
use tailwater_types::{GroupId, LogIndex, Message, NodeId, RaftBody, RunId, Term, VotePhase};
use tokio::time::Instant;

use super::Invariant;
use crate::cluster::Cluster;
use crate::model::REJOIN;
use crate::process::Process;
use crate::run_state::{count_path, verify};

#[derive(Default)]
pub(super) struct Consensus {
    leaders: FxHashMap<(GroupId, Term), RunId>,
    /// The indexes of the earlier terms' entries that each leader did not know to be committed.
    inherited_indexes: FxHashMap<(GroupId, Term), RangeInclusive<LogIndex>>,
    /// The candidate that each verified voter voted for, on each of its servers.
    votes: FxHashMap<(GroupId, Term, NodeId, u32), NodeId>,
    /// When the first vote of each term was requested.
    election_times: FxHashMap<(GroupId, Term), Instant>,
    /// By epoch, because a forced recovery may discard committed entries.
    committed_terms: FxHashMap<(GroupId, u32, LogIndex), Term>,
    /// The [`Process::distrust_count`] of each run that has asked to rejoin.
    rejoining_runs: FxHashMap<RunId, u32>,
    /// The [`Process::distrust_count`] at which each replica was last verified.
    verifications: FxHashMap<(GroupId, NodeId), u32>,
}

impl Consensus {
    fn record_verification(&mut self, group: GroupId, node: NodeId, distrust_count: u32) {
        let verified_count = self.verifications.entry((group, node)).or_default();
        *verified_count = distrust_count.max(*verified_count);
    }

    fn check_leader(&mut self, sender: &Process, group: GroupId, term: Term) {
        let leader_run = *self.leaders.entry((group, term)).or_insert(sender.run_id);
        verify!(
            "one leader per term",
            leader_run == sender.run_id,
            "group {group} has two leaders in term {term}"
        );
    }

    fn check_committed(&mut self, group: GroupId, epoch: u32, index: LogIndex, term: Term) {
        let first_term = *self.committed_terms.entry((group, epoch, index)).or_insert(term);
        verify!(
            "committed entries stay",
            first_term == term,
            "group {group} committed terms {first_term} and {term} at index {index}"
        );
    }

    /// `sender` claims that its replica counts toward a quorum.
    fn check_verified(&self, sender: &Process, group: GroupId) {
        let node = sender.node_id;
        let verified_count = self.verifications.get(&(group, node)).copied().unwrap_or(0);
        verify!(
            REJOIN,
            verified_count >= sender.distrust_count.get(),
            "node {node} counts in group {group} without having rejoined"
        );
    }
}

impl Invariant for Consensus {
    fn check_message(&mut self, cluster: &Cluster, sender: &Process, destination: NodeId, message: &Message) {
        let Message::Raft { group, message } = message else { return };
        let (group, term, node) = (*group, message.term, sender.node_id);
        match &message.body {
            RaftBody::Append { previous, entries, commit_index, .. } => {
                self.check_leader(sender, group, term);
                // A sole voter sends its first append only when it gets a learner.
                let last_inherited_index = if previous.term < term { previous.index } else { LogIndex::ZERO };
                let inherited_indexes = self
                    .inherited_indexes
                    .entry((group, term))
                    .or_insert(*commit_index + 1..=last_inherited_index);
                verify!(
                    "commit only in the own term",
                    !inherited_indexes.contains(commit_index),
                    "the leader of group {group} in term {term} committed index {commit_index} of an earlier term"
                );
                let terms = std::iter::once(previous.term).chain(entries.iter().map(|entry| entry.term));
                previous.index.iter_through(*commit_index).zip(terms).for_each(|(index, term)| {
                    self.check_committed(group, get_epoch(message.term), index, term)
                });
                if sender.distrust_count.get() > 0 {
                    // Winning a unanimous election verifies the winner.
                    self.record_verification(group, node, sender.distrust_count.get());
                }
            }
            RaftBody::CommitNotice { committed } | RaftBody::ReadIndexResponse { committed, .. } => {
                self.check_leader(sender, group, term);
                self.check_committed(group, get_epoch(term), committed.index, committed.term);
            }
            RaftBody::ReadIndexRequest { generation: Some(_), .. } if get_epoch(term) == 0 => {
                self.check_verified(sender, group)
            }
            RaftBody::AppendResponse { rejoin: Some(_), .. }
            | RaftBody::VoteResponse { rejoin: Some(_), .. } => {
                self.rejoining_runs.insert(sender.run_id, sender.distrust_count.get());
            }
            RaftBody::VoteResponse { phase: VotePhase::Vote, is_granted: true, .. } => {
                self.check_verified(sender, group);
                let sync_time = cluster.find_machine(node).map(|machine| machine.last_sync_time.get());
                let is_durable = sync_time.as_ref() >= self.election_times.get(&(group, term));
                verify!(
                    "sync before vote",
                    is_durable,
                    "node {node} voted in term {term} of group {group} without a sync"
                );
                let candidate =
                    *self.votes.entry((group, term, node, sender.server_number)).or_insert(destination);
                verify!(
                    "one vote per term",
                    candidate == destination,
                    "node {node} voted twice in term {term} of group {group}"
                );
            }
            // A sole voter rejoins without any message, and a refusal counts toward no quorum.
            RaftBody::VoteResponse { is_granted: false, .. }
                if sender
                    .get_node()
                    .get_descriptor()
                    .is_some_and(|descriptor| descriptor.replica_count == 1) => {}
            // So does the survivor of a forced recovery.
            RaftBody::VoteResponse { is_granted: false, .. }
            | RaftBody::AppendResponse { rejected_index: Some(_), .. }
                if get_epoch(term) > 0 => {}
            RaftBody::AppendResponse { .. } | RaftBody::VoteResponse { .. } => {
                self.check_verified(sender, group)
            }
            RaftBody::VoteRequest { phase: VotePhase::Vote, .. } => {
                self.election_times.entry((group, term)).or_insert_with(Instant::now);
            }
            RaftBody::Verify { run_id, .. } => {
                count_path("replica rejoins");
                if let Some(&distrust_count) = self.rejoining_runs.get(run_id) {
                    self.record_verification(group, destination, distrust_count);
                }
            }
            _ => {}
        }
    }
}
