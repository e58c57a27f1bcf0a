//! A node's counters, storage usage and group states.

use std::sync::atomic::Ordering;

use tailwater_replica_store::{SnapshotStats, StoreStats};
use tailwater_replication::ShardStats;
use tailwater_router::RouterStats;
use tailwater_types::Priority;

use crate::RunningNode;
use crate::worker_request::WorkerRequest;

/// A node's counters and sizes. All are empty before recovery.
#[derive(Debug, Clone, Default)]
pub struct NodeStats {
    /// One for each worker.
    pub shards: Vec<ShardStats>,
    /// One for each worker.
    pub routers: Vec<RouterStats>,
    /// The checkpointed state.
    pub store: StoreStats,
    /// The received snapshots.
    pub snapshots: SnapshotStats,
    /// Groups placed on this node in which it is not a verified voter.
    pub missing_voter_count: usize,
    /// Sealed segments of led groups that are in no object.
    pub upload_backlog_segments: u64,
    /// Size of the WAL files that cannot be recycled yet.
    pub wal_bytes: u64,
    /// WAL group commits since the start.
    pub wal_sync_count: u64,
    /// Checkpoints since the start.
    pub checkpoint_count: u64,
    /// See [`crate::Node::set_memory_low`].
    pub is_memory_low: bool,
    /// Whether the free disk space is below the limit for appends and snapshots.
    pub is_disk_full: bool,
    /// Replicas with a corrupt fragment that is in no object.
    pub corrupt_replica_count: usize,
    /// Files with the state of a diverged replica.
    pub quarantined_replica_count: usize,
}

/// How close a node is to refusing appends.
#[derive(Debug, Clone, Copy)]
pub struct StorageUsage {
    /// Checkpointed bytes that are in no object.
    pub untiered_bytes: u64,
    /// The size of the row store.
    pub row_bytes: u64,
    /// How much `untiered_bytes` can grow before the hot budget is reached.
    pub hot_headroom_bytes: u64,
    /// How much `untiered_bytes` and `row_bytes` together can grow before the disk is full.
    pub disk_headroom_bytes: u64,
}

impl RunningNode {
    /// Returns `None` if the disk does not report its free space.
    pub(crate) async fn measure_storage_usage(&self) -> Option<StorageUsage> {
        let stats = self.shared.store.get_stats();
        let store = self.shared.store.clone();
        let usable_bytes =
            self.node.environment.executor.run(Priority::Foreground, move || store.measure_usable_bytes());
        // Uploaded bytes are trimmed before the disk is full.
        let usable_bytes = usable_bytes.await.ok()?.saturating_add(stats.live_bytes);
        let reserved_bytes = self.node.config.get_budgets().reserved_disk_bytes
            + self.shared.disk_space.lock().upload_reserve_bytes;
        Some(StorageUsage {
            untiered_bytes: stats.untiered_bytes,
            row_bytes: self.node.environment.rows.get_usage().live_bytes,
            hot_headroom_bytes: self.node.get_hot_budget_bytes().saturating_sub(stats.untiered_bytes),
            disk_headroom_bytes: usable_bytes.saturating_sub(reserved_bytes + stats.untiered_bytes),
        })
    }

    /// Collects the counters of all workers.
    pub(crate) async fn get_stats(&self) -> NodeStats {
        let shared = &self.shared;
        let worker_stats = self.node.workers.call_all_routers(WorkerRequest::GetStats).await;
        let (shards, routers): (Vec<_>, _) = worker_stats.into_iter().unzip();
        NodeStats {
            missing_voter_count: self.reporter.get_missing_voter_count().await,
            upload_backlog_segments: self
                .node
                .workers
                .call_all(WorkerRequest::CountBacklogSegments)
                .await
                .into_iter()
                .sum(),
            shards,
            routers,
            store: shared.store.get_stats(),
            is_memory_low: self.node.is_memory_low.load(Ordering::Relaxed),
            is_disk_full: shared.disk_space.lock().is_full(),
            snapshots: shared.snapshots.get_stats(),
            corrupt_replica_count: shared.disk_health.corrupt_replica_count.load(Ordering::Relaxed),
            quarantined_replica_count: shared.disk_health.quarantine.get_file_count(),
            wal_bytes: shared.wal.queue.get_live_bytes(),
            wal_sync_count: shared.wal.sync_count.load(Ordering::Relaxed),
            checkpoint_count: shared.checkpoints.committed_count.load(Ordering::Relaxed),
        }
    }
}
