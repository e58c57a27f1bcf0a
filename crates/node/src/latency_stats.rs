//! Where a node's time goes, and which of its peers are slow.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{LatencyHistogram, NodeId};

use crate::RunningNode;
use crate::worker_request::WorkerRequest;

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

impl RunningNode {
    /// Collects the histograms of all workers.
    pub(crate) async fn get_latency_stats(&self) -> LatencyStats {
        let shards = self.node.workers.call_all_routers(WorkerRequest::MeasureLatency).await;
        let mut peer_delays: Vec<_> = shards.iter().flat_map(|shard| &shard.peer_delays).copied().collect();
        // The map keeps the last, and so the longest, delay of each peer.
        peer_delays.sort_unstable();
        LatencyStats {
            commit_durations: shards.iter().map(|shard| shard.commit_durations.clone()).collect(),
            queue_delays: shards.iter().map(|shard| shard.queue_delays.clone()).collect(),
            sync_durations: self.shared.wal.sync_durations.clone(),
            peer_delays: peer_delays.into_iter().collect(),
            under_replicated_group_count: shards.iter().map(|shard| shard.under_replicated_group_count).sum(),
        }
    }
}
