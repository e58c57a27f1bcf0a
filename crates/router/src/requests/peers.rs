//! Detection of silent nodes, among those that have this router's attempts or subscriptions.

use rustc_hash::FxHashMap;
use tailwater_types::{NodeId, RunId};

use crate::config::Millis;

/// A node in use is pinged at this interval while it sends nothing.
const PING_INTERVAL: Millis = 200;
/// A node in use that has sent nothing for this long is treated as failed.
const SILENCE_TIMEOUT: Millis = 700;
/// A node with subscriptions is pinged at this interval even while it sends messages.
const KEEPALIVE_INTERVAL: Millis = 4_000;

#[derive(Default)]
struct Peer {
    attempt_count: usize,
    subscription_count: usize,
    /// The node's last message or the start of its current use, whichever is later.
    quiet_since: Millis,
    last_ping_time: Millis,
    run_id: Option<RunId>,
    /// Whether the node has failed and sent nothing since.
    is_suspect: bool,
}

impl Peer {
    fn is_in_use(&self) -> bool {
        self.attempt_count + self.subscription_count > 0
    }
}

/// What [`Peers::check_liveness`] found.
#[derive(Default)]
pub(crate) struct LivenessCheck {
    pub nodes_to_ping: Vec<NodeId>,
    pub silent_nodes: Vec<NodeId>,
}

#[derive(Default)]
pub(crate) struct Peers {
    peers: FxHashMap<NodeId, Peer>,
}

impl Peers {
    fn begin_use(&mut self, node: NodeId, now: Millis) -> &mut Peer {
        let peer = self.peers.entry(node).or_default();
        if !peer.is_in_use() {
            peer.quiet_since = now;
        }
        peer
    }

    fn get_used_peer(&mut self, node: NodeId) -> &mut Peer {
        self.peers.get_mut(&node).expect("a node in use has a peer record")
    }

    pub fn add_attempt(&mut self, node: NodeId, now: Millis) {
        self.begin_use(node, now).attempt_count += 1;
    }

    pub fn remove_attempt(&mut self, node: NodeId) {
        self.get_used_peer(node).attempt_count -= 1;
    }

    pub fn add_subscription(&mut self, node: NodeId, now: Millis) {
        self.begin_use(node, now).subscription_count += 1;
    }

    pub fn remove_subscriptions(&mut self, node: NodeId, count: usize) {
        self.get_used_peer(node).subscription_count -= count;
    }

    pub fn record_message(&mut self, node: NodeId, now: Millis) {
        let peer = self.peers.entry(node).or_default();
        peer.quiet_since = now;
        peer.is_suspect = false;
    }

    /// Returns whether `run_id` shows a restart that no failure has accounted for.
    pub fn record_run_id(&mut self, node: NodeId, run_id: RunId) -> bool {
        self.peers.entry(node).or_default().run_id.replace(run_id).is_some_and(|previous| previous != run_id)
    }

    pub fn record_failure(&mut self, node: NodeId, now: Millis) {
        let peer = self.peers.entry(node).or_default();
        peer.quiet_since = now;
        peer.is_suspect = true;
        peer.run_id = None;
    }

    pub fn has_attempts(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.attempt_count > 0)
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_suspect)
    }

    /// `local_node` gets keepalives, but is never silent.
    pub fn check_liveness(&mut self, local_node: NodeId, now: Millis) -> LivenessCheck {
        let mut check = LivenessCheck::default();
        for (&node, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_in_use()) {
            let quiet_time = if node == local_node { 0 } else { now - peer.quiet_since };
            let time_since_ping = now - peer.last_ping_time;
            let needs_keepalive = peer.subscription_count > 0 && time_since_ping >= KEEPALIVE_INTERVAL;
            if quiet_time >= SILENCE_TIMEOUT {
                check.silent_nodes.push(node);
            } else if needs_keepalive || quiet_time.min(time_since_ping) >= PING_INTERVAL {
                peer.last_ping_time = now;
                check.nodes_to_ping.push(node);
            }
        }
        check
    }
}
