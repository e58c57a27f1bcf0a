//! What a node reports about itself and its cluster, and the handover before a shutdown.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_placement::NodeDescriptor;
use tailwater_replica_store::StoreStats;
use tailwater_replication::ShardStats;
use tailwater_router::RouterStats;
use tailwater_types::{ClusterId, GroupId, NodeId};
use tokio::time::{Instant, sleep};

use crate::Node;
use crate::control::ControlRequest;

const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A handover ends when no leadership has moved for this long, as when all nodes stop together.
const HANDOVER_STALL_TIMEOUT: Duration = Duration::from_millis(400);

/// A node's counters and sizes. All are empty before recovery.
#[derive(Debug, Clone, Default)]
pub struct NodeStats {
    /// One for each worker.
    pub shards: Vec<ShardStats>,
    /// One for each worker.
    pub routers: Vec<RouterStats>,
    /// The checkpointed state.
    pub store: StoreStats,
    /// Groups placed on this node in which it is not a verified voter.
    pub missing_voter_count: usize,
    /// Size of the WAL files that cannot be recycled yet.
    pub wal_bytes: u64,
    /// WAL group commits since the start.
    pub wal_sync_count: u64,
    /// Checkpoints since the start.
    pub checkpoint_count: u64,
    /// Replicas with a damaged fragment that is in no object.
    pub damaged_replica_count: usize,
}

/// A node's answer to [`ControlRequest::GetReport`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    identity: Option<(ClusterId, NodeId)>,
    is_ready: bool,
    /// The groups in which the node is the established leader.
    led_groups: Vec<GroupId>,
    replica_count: usize,
    untiered_bytes: u64,
}

/// The body of `GET /v1/cluster/status`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Whether the answering node has a cluster. If not, only `node_id` is set.
    pub initialized: bool,
    /// The answering node.
    pub node_id: u32,
    /// The cluster ID, in hexadecimal.
    pub cluster_id: Option<String>,
    /// Number of groups.
    pub groups_total: usize,
    /// Groups that a reachable node leads.
    pub groups_available: usize,
    /// Voters in each group.
    pub replicas: u8,
    /// All nodes, in ascending order of ID.
    pub nodes: Vec<NodeStatus>,
}

/// One node's part of a [`ClusterStatus`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub id: u32,
    /// Its failure domain.
    pub zone: String,
    /// Its peer address.
    pub address: String,
    /// Whether it answered. If not, the following fields are zero.
    pub is_reachable: bool,
    /// Whether all its replicas are verified.
    pub is_ready: bool,
    /// Groups that it leads.
    pub leader_count: usize,
    /// Replicas that it holds.
    pub replica_count: usize,
    /// Bytes that count against its hot budget.
    pub untiered_bytes: u64,
}

impl Node {
    /// Collects the counters of all workers.
    pub async fn get_stats(&self) -> NodeStats {
        let Some(shared) = self.shared.get() else { return NodeStats::default() };
        let worker_stats =
            self.call_workers(|context| (context.shard.get_stats(), context.router.get_stats())).await;
        let (shards, routers): (Vec<_>, _) = worker_stats.into_iter().unzip();
        let placed_count =
            shared.placement.iter().filter(|(_, voters)| voters.contains(&self.config.node_id)).count();
        NodeStats {
            missing_voter_count: placed_count
                .saturating_sub(shards.iter().map(|shard| shard.verified_voter_count).sum()),
            shards,
            routers,
            store: shared.store.get_stats(),
            damaged_replica_count: shared.disk_health.damaged_replica_count.load(Ordering::Relaxed),
            wal_bytes: shared.wal.queue.get_live_bytes(),
            wal_sync_count: shared.wal.sync_count.load(Ordering::Relaxed),
            checkpoint_count: shared.checkpoints.committed_count.load(Ordering::Relaxed),
        }
    }

    /// Returns the name, description and value of each tiering counter.
    pub fn list_tiering_counters(&self) -> Vec<(&'static str, &'static str, u64)> {
        self.shared.get().map_or_else(Vec::new, |shared| shared.tiering.get_metrics().list_counters())
    }

    pub(crate) async fn build_report(&self) -> NodeReport {
        let identity = self.get_descriptor().map(|descriptor| (descriptor.cluster_id, self.config.node_id));
        if self.shared.get().is_none() {
            return NodeReport { identity, ..NodeReport::default() };
        }
        let stats = self.get_stats().await;
        let led_groups = self.call_workers(|context| {
            let statuses = context.shard.iter_group_statuses();
            statuses.filter(|status| status.is_available).map(|status| status.group).collect::<Vec<_>>()
        });
        NodeReport {
            identity,
            is_ready: stats.missing_voter_count == 0,
            led_groups: led_groups.await.concat(),
            replica_count: stats.shards.iter().map(|shard| shard.replica_count).sum(),
            untiered_bytes: stats.store.untiered_bytes,
        }
    }

    /// Asks every node for its report.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let mut status = ClusterStatus { node_id: self.config.node_id.0, ..ClusterStatus::default() };
        let Some(descriptor) = self.get_descriptor() else { return status };
        let find_address = |node: &NodeDescriptor| self.addresses.find_address(node.id).unwrap_or_default();
        let addresses: Vec<_> = descriptor.nodes.iter().map(find_address).collect();
        let reports = self.call_nodes::<NodeReport>(&addresses, &ControlRequest::GetReport).await;
        let mut available_groups = BTreeSet::new();
        for ((node, address), report) in descriptor.nodes.iter().zip(addresses).zip(reports) {
            let report =
                report.ok().filter(|report| report.identity == Some((descriptor.cluster_id, node.id)));
            let (is_reachable, report) = (report.is_some(), report.unwrap_or_default());
            status.nodes.push(NodeStatus {
                id: node.id.0,
                zone: node.zone.clone(),
                address,
                is_reachable,
                is_ready: report.is_ready,
                leader_count: report.led_groups.len(),
                replica_count: report.replica_count,
                untiered_bytes: report.untiered_bytes,
            });
            available_groups.extend(report.led_groups);
        }
        ClusterStatus {
            initialized: true,
            cluster_id: Some(descriptor.cluster_id.to_string()),
            groups_total: descriptor.group_count as usize,
            groups_available: available_groups.len(),
            replicas: descriptor.replica_count,
            ..status
        }
    }

    /// Declines leadership from now on, and waits while it moves to other nodes.
    pub async fn hand_over_leadership(&self) {
        let has_followers = self.get_descriptor().is_some_and(|descriptor| descriptor.replica_count > 1);
        let Some(shared) = self.shared.get().filter(|_| has_followers) else { return };
        shared.declines_leadership.store(true, Ordering::Relaxed);
        let (mut lowest_count, mut progress_time) = (usize::MAX, Instant::now());
        while lowest_count > 0 && progress_time.elapsed() < HANDOVER_STALL_TIMEOUT {
            sleep(HANDOVER_POLL_INTERVAL).await;
            let leader_count =
                self.call_workers(|context| context.shard.get_stats().leader_count).await.iter().sum();
            if leader_count < lowest_count {
                (lowest_count, progress_time) = (leader_count, Instant::now());
            }
        }
    }
}
