//! Where a node's time goes, and which of its peers are slow.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{LatencyHistogram, NodeId};

use crate::Node;
use crate::worker::ShardContext;

/// All fields are empty before recovery.
#[derive(Debug, Default)]
pub struct LatencyStats {
    /// From the proposal of a write to its application, for each worker.
    pub commit_durations: Vec<LatencyHistogram>,
    /// From the arrival of a turn's oldest input to the end of the turn, for each worker.
    pub queue_delays: Vec<LatencyHistogram>,
    /// Writing and syncing the WAL.
    pub sync_durations: LatencyHistogram,
    /// How long each follower node has recently taken to acknowledge entries.
    pub peer_delays: BTreeMap<NodeId, Duration>,
    /// Led groups with a voter that is down, unverified or catching up.
    pub under_replicated_group_count: usize,
}

fn count_under_replicated_groups(context: &mut ShardContext) -> usize {
    let led_groups = context.shard.iter_group_statuses().filter(|status| status.is_available);
    led_groups
        .filter(|status| {
            let is_healthy =
                |node: &NodeId| status.leader == Some(*node) || status.healthy_followers.contains(node);
            !status.membership.voters.iter().all(is_healthy)
        })
        .count()
}

impl Node {
    /// Collects the histograms of all workers.
    pub async fn get_latency_stats(&self) -> LatencyStats {
        let Some(shared) = self.shared.get() else { return LatencyStats::default() };
        let mut peer_delays = self.call_workers(|context| context.shard.list_peer_delays()).await.concat();
        // The map keeps the last, and so the longest, delay of each peer.
        peer_delays.sort_unstable();
        LatencyStats {
            commit_durations: self.call_workers(|context| context.shard.get_commit_durations()).await,
            queue_delays: self.call_workers(|context| context.queue_delays.clone()).await,
            sync_durations: shared.wal.sync_durations.clone(),
            peer_delays: peer_delays.into_iter().collect(),
            under_replicated_group_count: self.call_workers(count_under_replicated_groups).await.iter().sum(),
        }
    }
}
