//! The one owner of what a shard knows about the health of its peers and its disk.
//!
//! | Evidence | Module | Conclusion |
//! |---|---|---|
//! | Silence, link resets | this one | A peer is down |
//! | A peer's report | [`heartbeats`] | Its fitness, and its vote on this node |
//! | Acknowledgements of entries, retransmissions | [`slowness`] | This shard's vote on a peer |
//! | The oldest disk operation | [`disk`] | The disk is stalled or hung |
//!
//! The node combines the [`ShardHealth`] of its shards, and returns its verdict in [`crate::NodeCondition`].

mod ack_delay;
mod disk;
mod heartbeats;
mod report;
mod slowness;

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_types::{
    CommitDelay, Fitness, GroupId, Heartbeat, HotUsage, LeaderCapacity, NodeId, RunId, UnixMillis,
};

use self::disk::DiskSpeed;
use self::heartbeats::HeartbeatSchedule;
pub use self::report::ShardHealth;
use self::slowness::PeerSpeed;
pub use self::slowness::ZoneMap;
use crate::config::NODE_TIMEOUT;

/// A node is forgotten after this long without a message.
const PEER_RETENTION: Duration = Duration::from_secs(60);
/// A gap between ticks above this means that this node was paused, not that its peers were silent.
const LOCAL_PAUSE_THRESHOLD: Duration = Duration::from_millis(250);

// An ordinary tick is no pause, and a pause that goes undetected cannot time a peer out.
const _: () = assert!(crate::TICK_INTERVAL.as_millis() < LOCAL_PAUSE_THRESHOLD.as_millis());
const _: () = assert!(
    LOCAL_PAUSE_THRESHOLD.as_millis() + crate::config::NODE_HEARTBEAT_INTERVAL.as_millis()
        < NODE_TIMEOUT.as_millis()
);
const _: () = assert!(NODE_TIMEOUT.as_millis() < PEER_RETENTION.as_millis());

#[derive(Debug, Default)]
struct Peer {
    last_contact_at: Duration,
    /// When its link last moved bytes that held up its messages, or those to it.
    last_backlog_at: Option<Duration>,
    /// Until when its delays and its packet loss may be those of its own large message.
    slowness_exemption_end: Duration,
    /// Absent while the node is down.
    up_since: Option<Duration>,
    /// The last heartbeat and its arrival time.
    heartbeat: Option<(Heartbeat, Duration)>,
    speed: PeerSpeed,
}

impl Peer {
    fn has_backlog(&self, now: Duration) -> bool {
        self.last_backlog_at.is_some_and(|time| now <= time + NODE_TIMEOUT)
    }
}

/// Serves all of a shard's groups.
#[derive(Debug, Default)]
pub(crate) struct FailureDetector {
    peers: FxHashMap<NodeId, Peer>,
    is_any_full: bool,
    is_any_limiting_backlogs: bool,
    /// Link resets since the start, of all nodes.
    link_reset_count: u64,
    zones: ZoneMap,
    disk: DiskSpeed,
    heartbeats: HeartbeatSchedule,
}

impl FailureDetector {
    /// Notes a message from `node`. Returns true if the node was down.
    pub(crate) fn note_contact(&mut self, node: NodeId, now: Duration) -> bool {
        let peer = self.peers.entry(node).or_default();
        peer.last_contact_at = now;
        let was_down = peer.up_since.is_none();
        peer.up_since.get_or_insert(now);
        was_down
    }

    /// Stores a heartbeat after [`Self::note_contact`]. Returns true if the node has restarted.
    fn note_heartbeat(&mut self, node: NodeId, heartbeat: Heartbeat, now: Duration) -> bool {
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        let previous_run: Option<RunId> = peer.heartbeat.map(|(previous, _)| previous.run_id);
        peer.heartbeat = Some((heartbeat, now));
        if get_usable_fitness(&heartbeat) < Fitness::Fit {
            peer.up_since = Some(now);
        }
        previous_run.is_some_and(|run_id| run_id != heartbeat.run_id)
    }

    pub(crate) fn get_link_reset_count(&self) -> u64 {
        self.link_reset_count
    }

    fn note_link_reset(&mut self, node: NodeId) {
        self.link_reset_count += 1;
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.up_since, peer.last_backlog_at) = (None, None);
        }
    }

    /// Returns the nodes that have timed out since the previous tick, `elapsed` ago.
    fn expire_peers(&mut self, now: Duration, elapsed: Duration) -> SmallVec<[NodeId; 2]> {
        let mut timed_out_nodes = SmallVec::new();
        (self.is_any_full, self.is_any_limiting_backlogs) = (false, false);
        self.peers.retain(|&node, peer| {
            if elapsed > LOCAL_PAUSE_THRESHOLD {
                peer.last_contact_at = now.min(peer.last_contact_at + elapsed);
            }
            let silence = now.saturating_sub(peer.last_contact_at);
            if silence > NODE_TIMEOUT && !peer.has_backlog(now) && peer.up_since.take().is_some() {
                timed_out_nodes.push(node);
            }
            self.is_any_full |= peer.heartbeat.is_some_and(|(heartbeat, _)| heartbeat.is_full);
            self.is_any_limiting_backlogs |=
                peer.heartbeat.is_some_and(|(heartbeat, _)| heartbeat.hot_usage.is_limiting());
            silence < PEER_RETENTION
        });
        timed_out_nodes
    }

    fn get_live_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).filter(|peer| peer.up_since.is_some())
    }

    /// Visits the cluster's members and this shard's replication peers, some of them twice.
    pub(crate) fn iter_members(&self) -> impl Iterator<Item = NodeId> {
        self.zones.keys().chain(self.get_replication_peers()).copied()
    }

    pub(crate) fn is_member(&self, node: NodeId) -> bool {
        self.zones.contains_key(&node) || self.get_replication_peers().contains(&node)
    }

    fn is_known(&self, node: NodeId) -> bool {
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

    /// Returns whether a transfer in progress explains the silence of `node`.
    pub(crate) fn has_backlog(&self, node: NodeId, now: Duration) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_backlog(now))
    }

    /// Returns whether this shard reaches a quorum of one of its groups only through relays. Nodes that do not reach
    /// it directly may then have no path to it.
    pub(crate) fn depends_on_relays(&self) -> bool {
        self.heartbeats.depends_on_relays
    }

    fn find_live_heartbeat(&self, node: NodeId) -> Option<&Heartbeat> {
        self.get_live_peer(node)?.heartbeat.as_ref().map(|(heartbeat, _)| heartbeat)
    }

    pub(crate) fn find_binary_id(&self, node: NodeId) -> Option<u32> {
        self.find_live_heartbeat(node).map(|heartbeat| heartbeat.binary_id)
    }

    pub(crate) fn find_legacy_stop_time(&self, node: NodeId) -> Option<UnixMillis> {
        self.peers.get(&node)?.heartbeat?.0.legacy_stop_time
    }

    /// Returns whether messages pass to and from `node`.
    fn is_reachable(&self, node: NodeId) -> bool {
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

    pub(crate) fn get_leader_capacity(&self, node: NodeId) -> LeaderCapacity {
        self.find_live_heartbeat(node).map(|heartbeat| heartbeat.leader_capacity).unwrap_or_default()
    }

    fn count_shedding_peers(&self) -> usize {
        self.peers
            .keys()
            .filter(|&&node| self.get_leader_capacity(node).weight < LeaderCapacity::MAX_WEIGHT)
            .count()
    }

    fn list_commit_delays(&self) -> Vec<(NodeId, CommitDelay)> {
        self.peers
            .keys()
            .filter_map(|&node| Some((node, self.get_leader_capacity(node).commit_delay?)))
            .collect()
    }

    fn list_slowness_votes(&self) -> Vec<(NodeId, tailwater_types::Slowness)> {
        let find_vote = |&node| Some((node, self.find_live_heartbeat(node)?.receiver_slowness?));
        self.peers.keys().filter_map(find_vote).collect()
    }

    /// Returns whether `node` stores new entries of `group`, and its acknowledgements count toward their commit.
    pub(crate) fn can_acknowledge(&self, node: NodeId, group: GroupId) -> bool {
        self.is_responsive(node)
            && self.find_live_heartbeat(node).is_none_or(|heartbeat| {
                !heartbeat.is_full && heartbeat.unverified_group_mask & heartbeats::get_group_bit(group) == 0
            })
    }

    pub(crate) fn is_any_full(&self) -> bool {
        self.is_any_full
    }

    pub(crate) fn is_full(&self, node: NodeId) -> bool {
        self.find_live_heartbeat(node).is_some_and(|heartbeat| heartbeat.is_full)
    }

    pub(crate) fn is_any_limiting_backlogs(&self) -> bool {
        self.is_any_limiting_backlogs
    }

    /// A full node takes only the entries that a quorum needs, so refusing others would keep nothing for it.
    pub(crate) fn get_hot_usage(&self, node: NodeId) -> HotUsage {
        let heartbeat = self.find_live_heartbeat(node).filter(|heartbeat| !heartbeat.is_full);
        heartbeat.map(|heartbeat| heartbeat.hot_usage).unwrap_or_default()
    }

    pub(crate) fn is_disk_exhausted(&self, node: NodeId) -> bool {
        self.find_live_heartbeat(node).is_some_and(|heartbeat| heartbeat.is_disk_exhausted)
    }
}

fn get_usable_fitness(heartbeat: &Heartbeat) -> Fitness {
    if heartbeat.is_receiving { heartbeat.fitness } else { Fitness::Unfit }
}
