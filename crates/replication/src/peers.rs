//! One failure detector for all of a shard's groups.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_types::{Fitness, Heartbeat, NodeId, RunId};

use crate::config::NODE_TIMEOUT;

/// Bytes of older entries that may be sent to one node in each tick: 50 MiB/s.
const CATCH_UP_BYTES_PER_TICK: isize = 1 << 20;
/// A node is forgotten after this long without a message.
const PEER_RETENTION: Duration = Duration::from_secs(60);
/// A gap between ticks above this means that this node was paused, not that its peers were silent.
const LOCAL_PAUSE_THRESHOLD: Duration = Duration::from_millis(250);

#[derive(Debug)]
struct Peer {
    last_contact_at: Duration,
    /// Absent while the node is down.
    up_since: Option<Duration>,
    /// The last heartbeat and its arrival time.
    heartbeat: Option<(Heartbeat, Duration)>,
    catch_up_bytes: isize,
}

/// What a shard knows about the other nodes.
#[derive(Debug, Default)]
pub(crate) struct PeerTable {
    peers: FxHashMap<NodeId, Peer>,
    is_any_full: bool,
}

impl PeerTable {
    /// Notes a message from `node`. Returns true if the node was down.
    pub(crate) fn note_contact(&mut self, node: NodeId, now: Duration) -> bool {
        let create_peer =
            || Peer { last_contact_at: now, up_since: None, heartbeat: None, catch_up_bytes: 1 };
        let peer = self.peers.entry(node).or_insert_with(create_peer);
        peer.last_contact_at = now;
        let was_down = peer.up_since.is_none();
        peer.up_since.get_or_insert(now);
        was_down
    }

    /// Stores a heartbeat after [`Self::note_contact`]. Returns true if the node has restarted.
    pub(crate) fn note_heartbeat(&mut self, node: NodeId, heartbeat: Heartbeat, now: Duration) -> bool {
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        let previous_run: Option<RunId> = peer.heartbeat.map(|(previous, _)| previous.run_id);
        peer.heartbeat = Some((heartbeat, now));
        if get_usable_fitness(&heartbeat) < Fitness::Fit {
            peer.up_since = Some(now);
        }
        previous_run.is_some_and(|run_id| run_id != heartbeat.run_id)
    }

    pub(crate) fn mark_down(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.up_since = None;
        }
    }

    /// Returns the nodes that have timed out since the previous tick, `elapsed` ago.
    pub(crate) fn handle_tick(&mut self, now: Duration, elapsed: Duration) -> SmallVec<[NodeId; 2]> {
        let mut timed_out_nodes = SmallVec::new();
        self.is_any_full = false;
        self.peers.retain(|&node, peer| {
            if elapsed > LOCAL_PAUSE_THRESHOLD {
                peer.last_contact_at = now.min(peer.last_contact_at + elapsed);
            }
            let silence = now.saturating_sub(peer.last_contact_at);
            if silence > NODE_TIMEOUT && peer.up_since.take().is_some() {
                timed_out_nodes.push(node);
            }
            peer.catch_up_bytes = CATCH_UP_BYTES_PER_TICK.min(peer.catch_up_bytes + CATCH_UP_BYTES_PER_TICK);
            self.is_any_full |= peer.heartbeat.is_some_and(|(heartbeat, _)| heartbeat.is_full);
            silence < PEER_RETENTION
        });
        timed_out_nodes
    }

    fn get_live_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).filter(|peer| peer.up_since.is_some())
    }

    pub(crate) fn is_known(&self, node: NodeId) -> bool {
        self.peers.contains_key(&node)
    }

    pub(crate) fn is_up(&self, node: NodeId) -> bool {
        self.get_live_peer(node).is_some()
    }

    /// Returns whether `node` is up and does not report a stalled disk.
    pub(crate) fn is_responsive(&self, node: NodeId) -> bool {
        self.get_live_peer(node)
            .is_some_and(|peer| peer.heartbeat.is_none_or(|(heartbeat, _)| !heartbeat.is_disk_stalled))
    }

    pub(crate) fn get_silence(&self, node: NodeId, now: Duration) -> Duration {
        self.peers.get(&node).map_or(Duration::MAX, |peer| now.saturating_sub(peer.last_contact_at))
    }

    fn find_live_heartbeat(&self, node: NodeId) -> Option<&Heartbeat> {
        self.get_live_peer(node)?.heartbeat.as_ref().map(|(heartbeat, _)| heartbeat)
    }

    /// Returns whether messages pass to and from `node`.
    pub(crate) fn is_reachable(&self, node: NodeId) -> bool {
        self.find_live_heartbeat(node).is_some_and(|heartbeat| heartbeat.is_receiving)
    }

    pub(crate) fn get_fitness(&self, node: NodeId) -> Fitness {
        self.find_live_heartbeat(node).map_or(Fitness::Unfit, get_usable_fitness)
    }

    /// Returns whether `node` has been up and fit for at least `duration`.
    pub(crate) fn is_fit_for(&self, node: NodeId, duration: Duration, now: Duration) -> bool {
        let up_since = self.peers.get(&node).and_then(|peer| peer.up_since);
        self.get_fitness(node) == Fitness::Fit && up_since.is_some_and(|time| time + duration <= now)
    }

    pub(crate) fn list_slowness_votes(&self) -> Vec<(NodeId, tailwater_types::Slowness)> {
        let find_vote = |&node| Some((node, self.find_live_heartbeat(node)?.receiver_slowness?));
        self.peers.keys().filter_map(find_vote).collect()
    }

    /// Returns the recent delay of the fastest disk among the live peers, or zero.
    pub(crate) fn get_min_disk_delay(&self) -> Duration {
        let heartbeats = self.peers.keys().filter_map(|&node| self.find_live_heartbeat(node));
        Duration::from_millis(heartbeats.map(|heartbeat| heartbeat.disk_delay_ms).min().unwrap_or(0).into())
    }

    pub(crate) fn is_any_full(&self) -> bool {
        self.is_any_full
    }

    pub(crate) fn is_full(&self, node: NodeId) -> bool {
        self.find_live_heartbeat(node).is_some_and(|heartbeat| heartbeat.is_full)
    }

    pub(crate) fn reserve_send_bytes(&mut self, node: NodeId, byte_count: usize, is_catch_up: bool) -> bool {
        let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.up_since.is_some()) else {
            return false;
        };
        if !is_catch_up {
            return true;
        }
        let is_allowed = peer.catch_up_bytes > 0;
        if is_allowed {
            peer.catch_up_bytes -= byte_count as isize;
        }
        is_allowed
    }
}

fn get_usable_fitness(heartbeat: &Heartbeat) -> Fitness {
    if heartbeat.is_receiving { heartbeat.fitness } else { Fitness::Unfit }
}
