//! Detection of silent nodes, among those that have this router's attempts or subscriptions.

use rustc_hash::FxHashMap;
use tailwater_types::{NodeId, RunId};

use crate::config::Millis;

/// A node in use is pinged at this interval while it sends nothing.
const PING_INTERVAL: Millis = 200;
/// A node in use that has sent nothing for this long is treated as failed.
const SILENCE_TIMEOUT: Millis = 700;
/// For this long after its failure, a node with attempts is pinged at that interval even while it sends messages. A pong
/// that takes over 500 ms would otherwise cause the next failure, before any attempt has ended.
const STEADY_PING_DURATION: Millis = 30_000;
/// A node that only holds subscriptions is idle once it has sent nothing but pongs for this long.
const IDLE_DELAY: Millis = 2_000;
/// All idle nodes together get one ping in this time, so the cost does not grow with the cluster.
const IDLE_PING_SPACING: Millis = 10;
/// A node with subscriptions is pinged at this interval even while it sends messages.
const KEEPALIVE_INTERVAL: Millis = 4_000;

#[derive(Default)]
struct Peer {
    attempt_count: usize,
    subscription_count: usize,
    /// The node's last message or the start of its current use, whichever is later.
    silent_since: Millis,
    last_ping_time: Millis,
    /// The first ping since `silent_since`.
    unanswered_since: Option<Millis>,
    /// The node's last reply or push.
    last_activity_time: Millis,
    run_id: Option<RunId>,
    /// Whether the node has failed and sent nothing since.
    is_suspect: bool,
    /// [`STEADY_PING_DURATION`] after its last failure.
    steady_ping_end: Millis,
}

impl Peer {
    fn is_in_use(&self) -> bool {
        self.attempt_count + self.subscription_count > 0
    }

    fn is_idle(&self, now: Millis) -> bool {
        self.attempt_count == 0 && self.subscription_count > 0 && now - self.last_activity_time >= IDLE_DELAY
    }

    fn restart_silence(&mut self, now: Millis) {
        (self.silent_since, self.unanswered_since) = (now, None);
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
            peer.restart_silence(now);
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

    pub fn record_message(&mut self, node: NodeId, is_pong: bool, now: Millis) {
        let peer = self.peers.entry(node).or_default();
        if !is_pong {
            peer.last_activity_time = now;
        }
        peer.restart_silence(now);
        peer.is_suspect = false;
    }

    /// Notes that pings to `node`, or its answers, wait behind bytes that are moving.
    pub fn record_backlog(&mut self, node: NodeId, now: Millis) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.restart_silence(now);
        }
    }

    /// Returns whether `run_id` shows a restart that no failure has accounted for.
    pub fn record_run_id(&mut self, node: NodeId, run_id: RunId) -> bool {
        self.peers.entry(node).or_default().run_id.replace(run_id).is_some_and(|previous| previous != run_id)
    }

    pub fn record_failure(&mut self, node: NodeId, now: Millis) {
        let peer = self.peers.entry(node).or_default();
        peer.restart_silence(now);
        (peer.is_suspect, peer.steady_ping_end) = (true, now + STEADY_PING_DURATION);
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
        let idle_count = self.peers.values().filter(|peer| peer.is_idle(now)).count() as Millis;
        let idle_interval = PING_INTERVAL.max(idle_count * IDLE_PING_SPACING);
        for (&node, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_in_use()) {
            let silent_time = if node == local_node { 0 } else { now - peer.silent_since };
            let time_since_ping = now - peer.last_ping_time;
            let interval = if peer.is_idle(now) { idle_interval } else { PING_INTERVAL };
            let needs_keepalive =
                peer.subscription_count > 0 && time_since_ping >= KEEPALIVE_INTERVAL.max(interval);
            let needs_steady_ping =
                peer.attempt_count > 0 && now < peer.steady_ping_end && time_since_ping >= interval;
            let is_unanswered =
                peer.unanswered_since.is_some_and(|time| now - time >= SILENCE_TIMEOUT - PING_INTERVAL);
            if silent_time >= SILENCE_TIMEOUT && is_unanswered {
                check.silent_nodes.push(node);
            } else if needs_keepalive || needs_steady_ping || silent_time.min(time_since_ping) >= interval {
                peer.last_ping_time = now;
                peer.unanswered_since.get_or_insert(now);
                check.nodes_to_ping.push(node);
            }
        }
        check
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each failure ends the node's attempts, and a read at a leader with this delay takes two round trips.
    #[test]
    fn stop_suspecting_a_node_whose_pongs_are_late() {
        const ROUND_TRIP: Millis = 680;
        let (mut peers, node) = (Peers::default(), NodeId(1));
        peers.add_attempt(node, 0);
        let (mut pong_times, mut failure_times) = (Vec::new(), Vec::new());
        for now in (0..STEADY_PING_DURATION).step_by(20) {
            if pong_times.contains(&now) {
                peers.record_message(node, true, now);
            }
            let check = peers.check_liveness(NodeId(0), now);
            pong_times.extend(check.nodes_to_ping.iter().map(|_| now + ROUND_TRIP));
            for node in check.silent_nodes {
                peers.record_failure(node, now);
                failure_times.push(now);
            }
        }
        assert_eq!(failure_times, [SILENCE_TIMEOUT]);
    }

    #[test]
    fn bound_pings_to_idle_nodes_and_still_detect_silence() {
        let (mut peers, local_node, silent_node) = (Peers::default(), NodeId(0), NodeId(7));
        (1..=1000).for_each(|id| peers.add_subscription(NodeId(id), 0));
        let (mut ping_count, mut silent_nodes) = (0, Vec::new());
        for now in (0..65_000).step_by(20) {
            let check = peers.check_liveness(local_node, now);
            ping_count += if now >= 5_000 { check.nodes_to_ping.len() } else { 0 };
            for node in check.nodes_to_ping.into_iter().filter(|&node| node != silent_node || now < 50_000) {
                peers.record_message(node, true, now);
            }
            for node in check.silent_nodes {
                peers.remove_subscriptions(node, 1);
                silent_nodes.push(node);
            }
        }
        assert!(ping_count <= 6_100, "{ping_count} pings in 60 s");
        assert_eq!(silent_nodes, [silent_node]);
    }
}
