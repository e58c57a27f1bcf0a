//! A shard's evidence about the health of its node, which the node combines and acts on.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_raft::{has_quorum, is_voter};
use tailwater_types::{CommitDelay, Fitness, NodeId, Slowness};

use crate::{CommitTotals, Shard, ZoneMap};

/// What one shard observes. The counts of replicas include only voters.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ShardHealth {
    /// Each live peer's opinion of this node.
    pub slowness_votes: Vec<(NodeId, Slowness)>,
    /// The shard's own commits.
    pub commits: CommitTotals,
    /// The number of its turns since the start, and the sum of their queue delays.
    pub turn_totals: (u64, Duration),
    /// What each live and busy peer reports about its commits.
    pub peer_commit_delays: Vec<(NodeId, CommitDelay)>,
    /// The live peers that accept only a part of their groups.
    pub shedding_peer_count: usize,
    /// Size of the entries that the shard has sent to lagging followers since the start, beyond their groups' writes.
    pub catch_up_bytes: u64,
    /// The longest acknowledgement delay among the followers that now receive such entries.
    pub catch_up_delay: Duration,
    /// Whether a group cannot commit until a replica has caught up.
    pub is_catch_up_urgent: bool,
    /// The bytes a second that are written to the busiest group in which a live peer needs a copy from this shard.
    pub lagging_write_rate: u64,
    /// The bytes a second that are written to all groups in which a peer needs a snapshot from this shard.
    pub snapshot_write_rate: u64,
    /// Those groups, and the ones for which this shard fetches a snapshot.
    pub snapshot_group_count: usize,
    /// The led groups with a voter that is down. If it stays down, the planner replaces it in a few groups at a time.
    pub degraded_group_count: usize,
    /// The nodes that share a group with this shard.
    pub peer_count: usize,
    /// Those with which messages pass in both directions.
    pub reachable_peer_count: usize,
    /// Those that are down, unfit or degraded.
    pub impaired_peer_count: usize,
    /// All replicas.
    pub replica_count: usize,
    /// Replicas that reach no quorum of their group.
    pub isolated_replica_count: usize,
    /// Replicas that lack entries which their live leader has committed.
    pub lagging_replica_count: usize,
    /// Replicas that know no leader.
    pub leaderless_replica_count: usize,
    /// Groups that the shard leads and in which it has committed an entry.
    pub leader_count: usize,
}

impl super::FailureDetector {
    /// Visits the nodes that have recently sent a message, whether or not they are members.
    pub(crate) fn iter_known_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }
}

impl Shard {
    /// Sets the zones within which followers are compared.
    pub fn set_zones(&mut self, zones: ZoneMap) {
        self.context.health.zones = zones;
    }

    /// Returns how long each peer has recently taken to acknowledge entries, or zero if it received none.
    pub fn list_peer_delays(&self) -> Vec<(NodeId, Duration)> {
        let peers = self.context.health.get_replication_peers();
        let idle_delays = peers.iter().map(|&node| (node, Duration::ZERO));
        let delays: BTreeMap<_, _> = idle_delays.chain(self.context.health.iter_delays()).collect();
        delays.into_iter().collect()
    }

    /// Visits every replica.
    pub fn get_health(&self) -> ShardHealth {
        let (context, peers) = (&self.context, self.context.health.get_replication_peers());
        let own_node = context.config.node_id;
        let mut health = ShardHealth {
            slowness_votes: context.health.list_slowness_votes(),
            commits: context.proposals.get_totals(),
            turn_totals: context.admission.get_turn_totals(),
            peer_commit_delays: context.health.list_commit_delays(),
            shedding_peer_count: context.health.count_shedding_peers(),
            catch_up_bytes: context.catch_up_budget.get_used_bytes(),
            catch_up_delay: context
                .health
                .iter_delays()
                .filter(|(node, _)| context.catch_up_budget.is_sending_to(*node))
                .map(|(_, delay)| delay)
                .max()
                .unwrap_or_default(),
            peer_count: peers.len(),
            impaired_peer_count: peers
                .iter()
                .filter(|&&node| context.health.get_fitness(node) != Fitness::Fit)
                .count(),
            reachable_peer_count: peers.iter().filter(|&&node| context.health.is_reachable(node)).count(),
            ..ShardHealth::default()
        };
        let is_reachable = |node| node == own_node || context.health.is_reachable(node);
        for group in self.iter_stream_groups().filter(|group| !group.is_removed()) {
            let membership = group.replica.get_log().get_membership();
            health.is_catch_up_urgent |= group.is_catch_up_urgent(context);
            let (write_rate, is_source) =
                (group.get_lagging_write_rate(context.now), group.is_snapshot_source(context.now));
            health.lagging_write_rate = health.lagging_write_rate.max(write_rate);
            health.snapshot_write_rate += if is_source { write_rate } else { 0 };
            health.snapshot_group_count += usize::from(group.snapshot_fetch.is_running() || is_source);
            let is_down = |&node: &NodeId| node != own_node && !context.health.is_up(node);
            health.degraded_group_count +=
                usize::from(group.replica.is_leader() && membership.voters.iter().any(is_down));
            if is_voter(membership, own_node) {
                let is_isolated =
                    health.reachable_peer_count < health.peer_count && !has_quorum(membership, is_reachable);
                health.replica_count += 1;
                health.isolated_replica_count += usize::from(is_isolated);
                health.lagging_replica_count +=
                    usize::from(!group.replica.is_leader() && group.is_lagging(context));
                health.leaderless_replica_count += usize::from(group.replica.get_leader().is_none());
                health.leader_count += usize::from(group.replica.is_established_leader());
            }
        }
        health
    }
}
