//! A shard's part in placement: the voters that each group should have, its load, and the metadata group.

use std::borrow::Cow;

use tailwater_raft::is_voter;
use tailwater_streams::ClusterMetadata;
use tailwater_types::{
    GroupId, LogIndex, LogPosition, Membership, NodeId, NodeList, RaftBody, RaftMessage, Request, Term,
    VotePhase,
};

use crate::Shard;
use crate::group::{Context, Group};

/// A write counts as one more request for each this many bytes.
const BYTES_PER_LOAD_UNIT: usize = 4 << 10;

/// A group's entry in the cluster map, and the load from which the planner derives it.
#[derive(Debug, Default)]
pub(crate) struct Target {
    /// The desired voters, preferred leader first. Empty if unknown.
    voters: NodeList,
    /// While the leader changes the membership to `voters`, the nodes that held replicas at the start. It is absent
    /// outside a move, so that a leader with an outdated cluster map does not undo a later move.
    previous_nodes: Option<Box<NodeList>>,
    /// The cost of all requests so far, in units of one small request.
    load_count: u64,
}

impl Target {
    pub(crate) fn get_voters(&self) -> &NodeList {
        &self.voters
    }

    pub(crate) fn get_load_count(&self) -> u64 {
        self.load_count
    }
}

/// A leader's commit indexes at its last two heartbeats during a move, the older one first.
#[derive(Debug, Default)]
pub(crate) struct CommitHistory([Option<LogIndex>; 2]);

impl CommitHistory {
    /// Returns the index that `commit_index` displaces, which is at most a second old.
    fn add_index(&mut self, commit_index: LogIndex) -> Option<LogIndex> {
        let [older_index, newer_index] = self.0;
        self.0 = [newer_index, Some(commit_index)];
        older_index
    }
}

impl Group {
    pub(crate) fn add_load(&mut self, request: &Request) {
        self.target.load_count += match request {
            Request::Write(command) => 1 + (command.operation.get_byte_count() / BYTES_PER_LOAD_UNIT) as u64,
            Request::Read(_) | Request::ReplicaRead(_) | Request::Query(_) => 1,
        };
    }

    /// Returns the nodes that a router should ask. A removed replica knows only the target.
    pub(crate) fn get_voter_hint(&self) -> NodeList {
        let voters = &self.replica.get_log().get_membership().voters;
        if voters.is_empty() { self.target.voters.clone() } else { voters.clone() }
    }

    /// Returns the replica's membership. After the loss of its disk it has none, or one from before it was added, and
    /// so assumes that the voters are the target's, or those before its move. A learner is not among them.
    pub(crate) fn estimate_membership(&self, own_node: NodeId) -> Cow<'_, Membership> {
        let membership = self.replica.get_log().get_membership();
        let nodes = self.target.previous_nodes.as_deref().unwrap_or(&self.target.voters);
        if self.replica.is_verified() || is_voter(membership, own_node) || !nodes.contains(&own_node) {
            return Cow::Borrowed(membership);
        }
        Cow::Owned(Membership { voters: nodes.clone(), ..Membership::default() })
    }

    /// Takes the next step of a move. A joint membership is always completed.
    pub(crate) fn advance_membership(&mut self) {
        let membership = self.replica.get_log().get_membership();
        if self.target.previous_nodes.is_some() {
            let recent_index =
                self.leader.commit_history.get_or_insert_default().add_index(self.replica.get_commit_index());
            return self.replica.advance_membership(&self.target.voters, recent_index);
        }
        self.leader.commit_history = None;
        if !membership.outgoing_voters.is_empty() {
            self.replica.advance_membership(&membership.voters.clone(), None);
        }
    }

    /// Asks the target voters whether this replica was removed, because after a long absence none of
    /// the members that it knows may be left. The request is a pre-vote that no replica grants.
    pub(crate) fn query_removal(&self, context: &mut Context) {
        if self.target.voters.contains(&context.config.node_id) {
            return;
        }
        let (last, run_id) = (LogPosition::default(), context.config.run_id);
        for &node in &self.target.voters {
            let body = RaftBody::VoteRequest { phase: VotePhase::PreVote, last, run_id };
            context.output.queue_raft_message(self.id, node, RaftMessage { term: Term::ZERO, body });
        }
    }
}

impl Shard {
    /// Starts moving `group` from `previous_nodes` to `voters`, preferred leader first. Its leader takes all steps.
    pub fn set_target(&mut self, group: GroupId, voters: &[NodeId], previous_nodes: &[NodeId]) {
        let previous_nodes = Some(Box::new(previous_nodes.into()));
        self.store_target(group, Target { voters: voters.into(), previous_nodes, load_count: 0 });
    }

    /// Like [`Self::set_target`], but only leadership moves: the membership stays as it is.
    pub fn set_preferred_leader(&mut self, group: GroupId, voters: &[NodeId]) {
        self.store_target(group, Target { voters: voters.into(), previous_nodes: None, load_count: 0 });
    }

    fn store_target(&mut self, id: GroupId, target: Target) {
        match self.groups.mark_ready(id) {
            Some(group) => {
                if target.previous_nodes.is_some() {
                    group.schedule_leader_tasks_now(self.context.now);
                }
                group.target = Target { load_count: group.target.load_count, ..target };
            }
            None => drop(self.pending_targets.insert(id, target)),
        }
    }

    /// Iterates over all replicas but that of the metadata group.
    pub(crate) fn iter_stream_groups(&self) -> impl Iterator<Item = &Group> {
        self.groups.iter().filter(|group| group.id.0 < self.context.config.group_count)
    }

    /// Returns the term and the applied cluster map, if this shard leads the metadata group.
    pub fn find_led_cluster_metadata(&mut self) -> Option<(Term, ClusterMetadata)> {
        let id = GroupId(self.context.config.group_count);
        let term = self.groups.get_mut(id)?.get_applied_led_term()?;
        Some((term, self.context.machines.get_header(id).get_cluster_metadata()))
    }
}
