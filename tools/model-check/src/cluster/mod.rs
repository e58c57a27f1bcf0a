//! One Raft group of real replicas over in-memory disks and an in-memory network.
//!
//! The caller decides every delivery, sync and fault. [`Cluster`] is a plain value, so scenario
//! tests, randomized tests and the model checker all use it. It checks safety after every call.

mod duplicate;
mod follower_reads;
mod forced;
mod history;
mod node;
mod recovery;
mod weakness;

use std::collections::VecDeque;
use std::sync::Arc;

pub use duplicate::DuplicateDisk;
pub use history::{History, Violation};
pub use node::{Fault, Node, Suspicion};
use tailwater_raft::{Environment, HardState, Replica, SavedReplica, get_epoch};
use tailwater_types::{Bytes, LogIndex, NodeId, RaftBody, RaftMessage, Trust};
pub use weakness::Weakness;

/// A message in flight.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Envelope {
    /// The sender.
    pub source: NodeId,
    /// The receiver.
    pub destination: NodeId,
    /// The content.
    pub message: RaftMessage,
}

/// Collects the messages of one call. Its failure detector suspects every leader.
#[derive(Debug, Default)]
pub struct CallEnvironment {
    messages: Vec<(NodeId, RaftMessage)>,
    /// The answer to [`Environment::is_leader_alive`].
    pub is_leader_alive: bool,
    votes_as_lost: bool,
}

impl Environment for CallEnvironment {
    fn send(&mut self, destination: NodeId, message: RaftMessage) {
        self.messages.push((destination, message));
    }

    fn is_leader_alive(&self) -> bool {
        self.is_leader_alive
    }

    fn is_disk_suspected(&self, hard_state: &HardState) -> bool {
        self.votes_as_lost && hard_state.trust != Trust::Verified
    }

    fn reserve_send_bytes(&mut self, _node: NodeId, _byte_count: usize, _is_catch_up: bool) -> bool {
        true
    }
}

/// The nodes, the network, and what has been observed of them.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Cluster {
    /// Shared between the states of a search until they change.
    nodes: Vec<Arc<Node>>,
    /// The messages in flight, oldest first.
    pub network: VecDeque<Envelope>,
    /// The elections and commits so far.
    pub history: History,
    /// Whether every call ends with a sync. Otherwise the caller calls [`Cluster::sync_write`].
    pub syncs_immediately: bool,
    /// A protocol rule that is switched off, to show that the checks can fail.
    pub weakness: Option<Weakness>,
}

impl Cluster {
    /// Creates nodes `0..node_count`, of which the first `voter_count` bootstrap the group.
    pub fn create(voter_count: u32, node_count: u32) -> Self {
        let voters: Vec<NodeId> = (0..voter_count).map(NodeId).collect();
        let create_node = |id| {
            let is_initial_voter = voters.contains(&id);
            let saved = if is_initial_voter {
                SavedReplica::create_initial_voter(&voters)
            } else {
                SavedReplica::create_empty()
            };
            Arc::new(Node::create(id, saved))
        };
        Self {
            nodes: (0..node_count).map(NodeId).map(create_node).collect(),
            network: VecDeque::new(),
            history: History::default(),
            syncs_immediately: true,
            weakness: None,
        }
    }

    /// Returns the IDs of all nodes.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u32).map(NodeId)
    }

    /// Returns a node.
    pub fn get_node(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize]
    }

    fn get_node_mut(&mut self, id: NodeId) -> &mut Node {
        Arc::make_mut(&mut self.nodes[id.0 as usize])
    }

    /// Returns a node's replica.
    pub fn get_replica(&self, id: NodeId) -> &Replica {
        &self.get_node(id).replica
    }

    /// Returns the leader with the highest term.
    pub fn find_leader(&self) -> Option<NodeId> {
        let leaders = self.list_nodes().filter(|&id| self.get_replica(id).is_leader());
        leaders.max_by_key(|&id| self.get_replica(id).get_term())
    }

    /// Returns the number of nodes that have lost state and are not yet durably verified again.
    pub fn count_lost_nodes(&self) -> usize {
        self.nodes.iter().filter(|node| node.has_lost_state()).count()
    }

    /// Calls a replica as a shard does: replicates, queues the changes for the disk, and sends the
    /// messages that need no sync. Returns `None` if the replica waits for a state replacement.
    pub fn call_replica<T>(
        &mut self,
        id: NodeId,
        call: impl FnOnce(&mut Replica, &mut CallEnvironment) -> T,
    ) -> Option<T> {
        let node = Arc::make_mut(&mut self.nodes[id.0 as usize]);
        if node.is_frozen() {
            return None;
        }
        let previous_commit_index = node.replica.get_commit_index();
        let was_removed = node.replica.get_hard_state().removed_at.is_some();
        let votes_as_lost = node.suspicion.is_some_and(|suspicion| suspicion.votes_as_lost);
        let mut environment = CallEnvironment { votes_as_lost, ..CallEnvironment::default() };
        let result = call(&mut node.replica, &mut environment);
        node.replica.replicate_entries(&mut environment);
        self.history.observe_replica(id, &node.replica, previous_commit_index);
        if let Some(violation) = node.complete_read().or(node.complete_follower_read()) {
            self.history.report_violation(violation);
        }
        if !was_removed && node.replica.get_hard_state().removed_at.is_some() {
            node.queue_replacement();
        } else {
            node.queue_changes();
            for (destination, message) in environment.messages {
                self.send_message(Envelope { source: id, destination, message });
            }
        }
        if self.syncs_immediately {
            self.sync_node(id);
        }
        Some(result)
    }

    fn send_message(&mut self, mut envelope: Envelope) {
        let mut requires_sync = tailwater_raft::requires_saved_state(&envelope.message);
        if let Some(weakness) = self.weakness {
            requires_sync &= weakness != Weakness::SendBeforeSync;
            weakness.rewrite_message(&mut envelope, self);
        }
        match self.get_node_mut(envelope.source).get_held_messages().filter(|_| requires_sync) {
            Some(held_messages) => held_messages.push(envelope),
            None => self.release_message(envelope),
        }
    }

    /// A node's messages to itself are never lost or delayed in a cluster that syncs immediately.
    fn release_message(&mut self, envelope: Envelope) {
        if self.syncs_immediately && envelope.source == envelope.destination {
            self.deliver_message(envelope);
        } else {
            self.network.push_back(envelope);
        }
    }

    /// Makes the oldest unsynced write of a node durable. Returns false if there is none.
    pub fn sync_write(&mut self, id: NodeId) -> bool {
        let Some((saved_position, messages)) = self.get_node_mut(id).sync_write() else { return false };
        messages.into_iter().for_each(|envelope| self.release_message(envelope));
        if let Some(position) = saved_position {
            self.call_replica(id, |replica, environment| replica.handle_saved(position, environment));
        }
        true
    }

    /// Makes all writes of a node durable.
    pub fn sync_node(&mut self, id: NodeId) {
        while self.sync_write(id) {}
    }

    /// Hands a message to its destination.
    pub fn deliver_message(&mut self, mut envelope: Envelope) {
        if let Some(weakness) = self.weakness {
            weakness.rewrite_delivery(&mut envelope, self);
        }
        let Envelope { source, destination, message } = envelope;
        if !self.admit_epoch(source, destination, &message) {
            return;
        }
        if matches!(message.body, RaftBody::SnapshotRequired { .. }) {
            let snapshot = self.get_node(source).get_disk().clone();
            self.get_node_mut(destination).fetched_snapshot = Some(snapshot);
            if self.syncs_immediately {
                self.install_snapshot(destination);
            }
        } else {
            self.call_replica(destination, |replica, environment| {
                replica.receive_message(source, message, environment)
            });
        }
    }

    /// Delivers messages in order until none is left, and drops those that `is_delivered` rejects.
    pub fn deliver_matching(&mut self, mut is_delivered: impl FnMut(&Envelope) -> bool) {
        for _ in 0..1_000_000 {
            let Some(envelope) = self.network.pop_front() else { return };
            if is_delivered(&envelope) {
                self.deliver_message(envelope);
            }
        }
        self.history.report_violation(Violation::UnboundedMessageExchange);
    }

    /// Delivers the messages between `nodes` until none is left, and drops all others.
    pub fn deliver_within(&mut self, nodes: &[NodeId]) {
        self.deliver_matching(|envelope| {
            nodes.contains(&envelope.source) && nodes.contains(&envelope.destination)
        });
    }

    /// Delivers all messages until none is left.
    pub fn deliver_all(&mut self) {
        self.deliver_matching(|_| true);
    }

    /// Restores the snapshot that a node has fetched. Returns whether the replica accepted it.
    pub fn install_snapshot(&mut self, id: NodeId) -> bool {
        let node = Arc::make_mut(&mut self.nodes[id.0 as usize]);
        let Some(snapshot) = node.fetched_snapshot.take().filter(|_| !node.is_frozen()) else { return false };
        let is_same_epoch = get_epoch(snapshot.hard_state.term) == get_epoch(node.replica.get_term());
        let is_accepted = match is_same_epoch {
            true => node.replica.restore_snapshot(snapshot),
            false => node.replica.replace_epoch(snapshot),
        };
        if is_accepted {
            node.queue_replacement();
            if self.syncs_immediately {
                self.sync_node(id);
            }
        }
        is_accepted
    }

    /// Starts an election on a node.
    pub fn start_campaign(&mut self, id: NodeId) {
        self.call_replica(id, |replica, environment| replica.start_campaign(environment));
    }

    /// Makes a leader send an append to every follower.
    pub fn send_heartbeat(&mut self, id: NodeId) {
        self.call_replica(id, |replica, _| replica.request_heartbeat());
    }

    /// Proposes a command and returns its index, if the node accepts proposals.
    pub fn propose_command(&mut self, id: NodeId, command: impl Into<Bytes>) -> Option<LogIndex> {
        self.call_replica(id, |replica, _| replica.propose_command(command.into()))?
    }

    /// Starts a read on a leader. It must observe everything committed so far, if it completes.
    pub fn start_read(&mut self, id: NodeId) {
        let required_index =
            LogIndex(self.history.get_committed_log(self.get_replica(id).get_term()).len() as u64);
        self.get_node_mut(id).start_read(required_index);
        self.call_replica(id, |_, _| ());
    }

    /// Syncs a node, checkpoints its applied state at `index` or the nearest valid index, and compacts its log.
    pub fn write_checkpoint(&mut self, id: NodeId, index: LogIndex) {
        self.sync_node(id);
        self.get_node_mut(id).write_checkpoint(index);
    }

    /// Copies a node's disk, for a later [`Fault::Rollback`].
    pub fn back_up_disk(&mut self, id: NodeId) {
        self.get_node_mut(id).back_up_disk();
    }

    /// Replaces the result of a node's directory check.
    pub fn set_suspicion(&mut self, id: NodeId, suspicion: Option<Suspicion>) {
        self.get_node_mut(id).suspicion = suspicion;
    }

    /// Restarts a node, which loses its unsynced writes and what `fault` destroys.
    pub fn restart_node(&mut self, id: NodeId, fault: Fault) {
        let weakness = self.weakness;
        self.get_node_mut(id).restart_replica(id, fault, weakness);
    }
}
