//! A node's settings, the budgets derived from them, and its injected environment.

use std::sync::Arc;
use std::time::Duration;

use tailwater_placement::PlannerConfig;
use tailwater_replica_store::{SnapshotConfig, StoreConfig};
use tailwater_storage::{Disk, FreshnessMarker, RowStore};
use tailwater_tiering::{LifecycleConfig, ObjectStore, TieringConfig};
use tailwater_types::limits::MAX_MESSAGE_BYTES;
use tailwater_types::{BlockingExecutor, NodeId, RunId, UnixMillis, VersionRange};

use crate::{ControlTransport, WorkerLayout};

const MIN_RESERVED_DISK_BYTES: u64 = 128 << 20;
/// For each worker. It holds over a million receipts of active producers, and bounds the time to sort them.
const MAX_RECEIPT_CACHE_BYTES: usize = 16 << 20;
/// Compressing fragments at this rate takes about a tenth of a core.
const COMPRESSION_BYTES_PER_WORKER_SECOND: u64 = 12_000_000;

/// The settings of one node. All but `node_id` may change between restarts.
#[derive(Debug, Clone)]
pub struct NodeConfig {
    /// This node.
    pub node_id: NodeId,
    /// The failure domain.
    pub zone: String,
    /// The address at which other nodes reach this one.
    pub address: String,
    /// The URL at which clients reach this node.
    pub client_url: String,
    /// Addresses of members, or of the bootstrap nodes. They may include this node's.
    pub seeds: Vec<String>,
    /// 1 to [`tailwater_types::limits::MAX_WORKER_COUNT`].
    pub worker_count: usize,
    /// 1 to `worker_count`: see [`WorkerLayout`]. `None` lets the size of the cluster decide.
    pub shard_count: Option<usize>,
    /// The limit from which [`Budgets`] are derived.
    pub memory_budget_bytes: u64,
    /// Local bytes not yet tiered at which appends are refused.
    pub hot_budget_bytes: u64,
    /// Greatest age of unsealed bytes.
    pub flush_interval: Duration,
    /// How long uploaded bytes stay readable locally.
    pub hot_retention: Duration,
    /// When stored data is merged and removed.
    pub lifecycle: LifecycleConfig,
    /// The length of each WAL file.
    pub wal_file_bytes: usize,
    /// Internal limits.
    pub tuning: Tuning,
}

/// Limits that have good defaults. The simulator shrinks them, so that little data reaches rare paths.
#[derive(Debug, Clone, Default)]
pub struct Tuning {
    /// Replaces the division of the memory budget.
    pub budgets: Option<Budgets>,
    /// The replica store's values that no setting determines.
    pub store: StoreConfig,
    /// The tiering values that no setting determines.
    pub tiering: TieringConfig,
    /// The limits of snapshot transfers.
    pub snapshots: SnapshotConfig,
    /// The planner's limits, which apply while this node leads the metadata group.
    pub planner: PlannerConfig,
    /// Lowers [`tailwater_storage::MAX_WAL_BATCH_BYTES`], to at least twice the largest log entry.
    pub max_wal_batch_bytes: Option<usize>,
    /// Replaces the size up to which a Raft append holds more than one entry.
    pub max_raft_append_bytes: Option<usize>,
    /// Replaces [`Budgets::receipt_cache_bytes`] in the division of the memory budget.
    pub receipt_cache_bytes: Option<usize>,
    /// Replaces the number of members up to which all send to each other directly.
    pub max_mesh_node_count: Option<usize>,
    /// The cluster versions at which the node runs. Tests change it to stand in for other releases.
    pub supported_versions: VersionRange,
    /// Identifies the executable. Tests change it to stand in for other builds.
    pub binary_id: u32,
    /// Replaces [`tailwater_replication::STATE_CHECK_INTERVAL`].
    pub state_check_interval: Option<Duration>,
    /// For tests: see [`tailwater_streams::StateMachines::inject_apply_fault`]. No setting determines it.
    pub faulty_stream_name: Option<&'static str>,
}

/// Everything through which a node observes or changes the outside world, apart from peer messages
/// and `tokio::time`.
#[derive(Clone)]
pub struct Environment {
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// The row store in the data directory.
    pub rows: Arc<dyn RowStore>,
    /// The freshness marker of the data directory.
    pub marker: Arc<dyn FreshnessMarker>,
    /// Identifies the data directory and the boot of its machine. Differs in a copy of either.
    pub location: String,
    /// The cluster's bucket.
    pub object_store: Arc<dyn ObjectStore>,
    /// Runs all blocking work.
    pub executor: Arc<dyn BlockingExecutor>,
    /// Carries control calls.
    pub control_transport: Arc<dyn ControlTransport>,
    /// Returns the wall-clock time.
    pub wall_clock: Arc<dyn Fn() -> UnixMillis + Send + Sync>,
    /// Random, and different in every process run.
    pub run_id: RunId,
    /// Returns a random number from outside the process, which so differs in a snapshot of its memory.
    pub generate_nonce: Arc<dyn Fn() -> u64 + Send + Sync>,
    /// Saves the files of a WAL that has lost frames, before the frames after them are overwritten. Blocks on disk.
    pub quarantine_wal: Arc<dyn Fn() -> std::io::Result<()> + Send + Sync>,
    /// The source of all other randomness. Different for each node and run.
    pub seed: u64,
}

/// The division of the memory budget. Shares that would not fit one largest message are raised.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Budgets {
    /// Per node: the row store's block cache.
    pub block_cache_bytes: usize,
    /// Per node: objects that are being encoded or uploaded.
    pub upload_bytes: usize,
    /// Per node: objects that are being merged or erased, and erasure plans.
    pub compaction_bytes: usize,
    /// Per node: cached object footers.
    pub footer_cache_bytes: usize,
    /// Per node: cached blocks of objects.
    pub object_cache_bytes: usize,
    /// Per node: rows of delta snapshots that are received but not installed.
    pub delta_bytes: usize,
    /// Per shard: pages of stored reads in progress.
    pub stored_read_bytes: usize,
    /// Per shard: decoded rows.
    pub row_cache_bytes: usize,
    /// Per shard: the receipts of the latest checkpoints.
    pub receipt_cache_bytes: usize,
    /// Per shard: Raft log entries in memory.
    pub log_bytes: usize,
    /// Per shard: applied changes that no checkpoint has saved.
    pub unsaved_bytes: usize,
    /// Per worker with clients: the router's requests and tail windows.
    pub router_bytes: usize,
    /// Per worker without clients: the same, for pending tasks and feeds.
    pub task_router_bytes: usize,
    /// Per worker with clients: HTTP request bodies, and again response bodies.
    pub http_body_bytes: usize,
    /// Per peer connection: unsent messages. All connections of a worker together hold twice this.
    pub send_queue_bytes: usize,
    /// Appends are refused below this much free disk space, which is reserved for a checkpoint.
    pub reserved_disk_bytes: u64,
}

impl NodeConfig {
    /// Returns the value of [`StoreConfig::max_compression_bytes_per_second`], which tuning can lower.
    pub(crate) fn get_max_compression_rate(&self) -> u64 {
        let bytes_per_second = COMPRESSION_BYTES_PER_WORKER_SECOND * self.worker_count as u64;
        bytes_per_second.min(self.tuning.store.max_compression_bytes_per_second)
    }

    /// Returns the budgets for workers whose roles are not split. Those per node do not depend on the roles.
    pub fn get_budgets(&self) -> Budgets {
        self.divide_memory_budget(WorkerLayout {
            worker_count: self.worker_count,
            shard_count: self.worker_count,
        })
    }

    /// The shares are not all full at once; see [`crate::Node::set_memory_low`].
    pub(crate) fn divide_memory_budget(&self, layout: WorkerLayout) -> Budgets {
        if let Some(budgets) = self.tuning.budgets {
            return budgets;
        }
        let get_node_share = |percent: u64| (self.memory_budget_bytes / 100 * percent) as usize;
        let get_message_share = |percent, worker_count: usize| {
            (get_node_share(percent) / worker_count).max(2 * MAX_MESSAGE_BYTES)
        };
        let (shard_count, client_worker_count) = (layout.shard_count, layout.get_client_workers().len());
        let task_router_percent = u64::from(layout.is_split());
        let receipt_cache_bytes = get_node_share(1).min(MAX_RECEIPT_CACHE_BYTES * layout.worker_count);
        Budgets {
            block_cache_bytes: get_node_share(10),
            upload_bytes: get_node_share(6),
            compaction_bytes: get_node_share(4),
            footer_cache_bytes: get_node_share(1),
            object_cache_bytes: get_node_share(2),
            delta_bytes: get_node_share(3),
            stored_read_bytes: get_message_share(4, shard_count),
            row_cache_bytes: (get_node_share(14) - receipt_cache_bytes) / shard_count,
            receipt_cache_bytes: self.tuning.receipt_cache_bytes.unwrap_or(receipt_cache_bytes / shard_count),
            log_bytes: get_message_share(12, shard_count),
            unsaved_bytes: get_message_share(12, shard_count),
            router_bytes: get_message_share(8 - task_router_percent, client_worker_count),
            task_router_bytes: get_message_share(task_router_percent, shard_count),
            http_body_bytes: get_message_share(4, client_worker_count),
            send_queue_bytes: (get_node_share(4) / layout.worker_count).max(4 * MAX_MESSAGE_BYTES),
            reserved_disk_bytes: MIN_RESERVED_DISK_BYTES + get_node_share(12) as u64,
        }
    }
}
