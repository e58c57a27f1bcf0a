//! What the router knows about one group.

use std::collections::VecDeque;

use tailwater_types::{LogIndex, NodeId, NodeList, Term};

use crate::config::Millis;

/// A request that waits for its group's leader. It is stale if the slot has another `sequence`.
#[derive(Clone, Copy)]
pub(super) struct WaitingRequest {
    pub slot: usize,
    pub sequence: u64,
}

/// A search for a group's leader. It exists only while the leader is unknown.
pub(super) struct Search {
    pub waiting_requests: Vec<WaitingRequest>,
    pub start_time: Millis,
    pub round_count: usize,
    /// Each round follows at most one hint, because outdated hints can form a cycle.
    pub has_followed_hint: bool,
}

#[derive(Default)]
pub(super) struct Route {
    /// The presumed leader.
    pub leader: Option<NodeId>,
    /// Whether the last answer came from a follower that does not report changes of the leader to this router.
    pub may_be_outdated: bool,
    /// The highest term in any hint.
    pub term: Term,
    /// The desired placement.
    pub replicas: NodeList,
    /// The voters in the latest hint of `term`.
    pub voters: NodeList,
    /// The nodes with an outstanding probe.
    pub probed_nodes: NodeList,
    pub next_round_time: Millis,
    /// Until then, reads go to the leader.
    pub follower_retry_time: Millis,
    /// Unfinished writes.
    pub write_count: u32,
    /// An applied log index.
    pub known_index: LogIndex,
    /// The sequence numbers of unfinished session requests, ascending.
    pub session_sequences: VecDeque<u64>,
}

impl Route {
    /// Returns the nodes that may lead the group or know its leader.
    pub fn list_candidates(&self) -> NodeList {
        let other_voters = self.voters.iter().filter(|voter| !self.replicas.contains(voter));
        self.replicas.iter().chain(other_voters).copied().collect()
    }

    /// Forgets the leader if it is `node`.
    pub fn clear_leader(&mut self, node: NodeId) {
        self.leader.take_if(|leader| *leader == node);
    }

    /// Applies a `NotLeader` reply from `sender`.
    ///
    /// Only a hint with a higher term than all earlier ones becomes the leader without a probe, so
    /// outdated hints cannot make requests circulate.
    pub fn apply_hint(&mut self, sender: NodeId, leader: Option<NodeId>, term: Term, voters: NodeList) {
        self.clear_leader(sender);
        if term >= self.term && !voters.is_empty() {
            self.voters = voters;
        }
        if term > self.term && leader.is_some() {
            self.leader = leader;
        }
        self.term = self.term.max(term);
    }

    pub fn finish_session_request(&mut self, sequence: u64) {
        let index = self.session_sequences.binary_search(&sequence).expect("session request is unfinished");
        self.session_sequences.remove(index);
    }
}
