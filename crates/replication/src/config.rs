//! A shard's configuration and timing.

use std::time::Duration;

use tailwater_types::limits::MAX_MESSAGE_BYTES;
use tailwater_types::{Fitness, LeaderCapacity, NodeId, RunId, WorkerIndex};

/// How often the owner calls [`crate::Shard::handle_tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// Interval of a shard's heartbeat to each node that it shares a group with.
pub(crate) const NODE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A node that has been silent this long is down, and the groups that it leads hold elections.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_millis(700);
/// Interval of a leader's empty append, which repairs lost messages and spreads the commit index.
pub(crate) const GROUP_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Groups send their heartbeats at this many different times of that interval. Each costs an idle node a packet.
pub(crate) const HEARTBEAT_PHASE_COUNT: u64 = 10;
/// A follower campaigns, and a leader steps down, after this long without contact in the group,
/// even if the other nodes are up.
pub(crate) const GROUP_TIMEOUT: Duration = Duration::from_millis(3000);
/// The default of [`ShardConfig::state_check_interval`].
pub const STATE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

const _: () = assert!(TICK_INTERVAL.as_millis() < NODE_HEARTBEAT_INTERVAL.as_millis());
const _: () = assert!(
    TICK_INTERVAL.as_millis() * HEARTBEAT_PHASE_COUNT as u128 <= GROUP_HEARTBEAT_INTERVAL.as_millis()
);
const _: () = assert!(NODE_TIMEOUT.as_millis() < GROUP_TIMEOUT.as_millis());
const _: () = assert!(NODE_HEARTBEAT_INTERVAL.as_millis() * 5 <= NODE_TIMEOUT.as_millis());
const _: () = assert!(GROUP_HEARTBEAT_INTERVAL.as_millis() * 5 <= GROUP_TIMEOUT.as_millis());

/// A shard's identity and budgets.
#[derive(Debug, Clone)]
pub struct ShardConfig {
    /// The node.
    pub node_id: NodeId,
    /// The node's process run.
    pub run_id: RunId,
    /// The age of that run when the shard's time is zero.
    pub initial_uptime: Duration,
    /// The worker that owns the shard.
    pub worker: WorkerIndex,
    /// The node's number of workers.
    pub worker_count: usize,
    /// The number of those that own groups. They come first, and the shards of the others stay empty.
    pub shard_count: usize,
    /// Number of groups that own streams. The metadata group has this ID, and higher ones are ignored.
    pub group_count: u32,
    /// Whether each group refuses clients until it has been restored from a lost cluster's objects.
    pub is_restored_cluster: bool,
    /// Seeds the timer jitter.
    pub seed: u64,
    /// Memory for clean rows.
    pub row_cache_bytes: usize,
    /// Memory for the receipts of the latest checkpoints.
    pub receipt_cache_bytes: usize,
    /// Memory for log entries. Lagging followers are served from it before they need a snapshot.
    pub log_cache_bytes: usize,
    /// Memory for applied bytes and rows that no checkpoint has saved. The shard asks for a
    /// checkpoint at a quarter of it, and refuses appends above it.
    pub unsaved_budget_bytes: usize,
    /// Memory for queries and receipt lookups in progress. It also scales the limits on the pages of stored reads.
    pub read_budget_bytes: usize,
    /// The largest batch that the WAL accepts. No log entry exceeds half of it.
    pub max_wal_batch_bytes: usize,
    /// Replaces [`tailwater_raft::DEFAULT_MAX_APPEND_BYTES`].
    pub max_raft_append_bytes: Option<usize>,
    /// Whether the cluster keeps more than one replica of each group.
    pub expects_several_voters: bool,
    /// Without one, a replica enters any later epoch.
    pub epoch_gate: Option<crate::EpochGate>,
    /// Identifies the executable. A diverged replica is rebuilt only if all voters report the same one.
    pub binary_id: u32,
    /// The least time between two comparisons of a group's state checksums. Not zero.
    pub state_check_interval: Duration,
    /// See [`tailwater_streams::StateMachines::inject_apply_fault`].
    pub faulty_stream_name: Option<&'static str>,
}

impl ShardConfig {
    /// A group takes no further entry while its unrecorded entries, or its unapplied proposals, exceed this.
    ///
    /// A WAL batch has less than [`Self::get_wal_submit_bytes`] before its last group, whose entries exceed this limit
    /// by at most one entry. That leaves half of `max_wal_batch_bytes` for that entry.
    pub(crate) fn get_group_entry_limit_bytes(&self) -> usize {
        self.max_wal_batch_bytes / 8 * 3
    }

    /// A WAL batch is submitted before the next group's records once it has this size.
    pub(crate) fn get_wal_submit_bytes(&self) -> usize {
        self.max_wal_batch_bytes / 8
    }
}

/// What a node can do without delaying its clients.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LoadLimits {
    /// The groups that the node is willing to lead.
    pub leader_capacity: LeaderCapacity,
    /// The rate at which each shard reduces the lag of another node.
    pub catch_up_bytes_per_second: u64,
    /// For how long the workers collect input on purpose, which is no queue.
    pub cycle_length: Duration,
}

impl Default for LoadLimits {
    fn default() -> Self {
        Self {
            leader_capacity: LeaderCapacity::default(),
            catch_up_bytes_per_second: u64::MAX,
            cycle_length: Duration::ZERO,
        }
    }
}

/// The free disk space that the followers of all shards may fill with entries that add data.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskLimits {
    /// For entries that the leader has committed.
    pub backlog_bytes: u64,
    /// For the others. At least `backlog_bytes`.
    pub new_entry_bytes: u64,
}

impl Default for DiskLimits {
    fn default() -> Self {
        Self { backlog_bytes: u64::MAX, new_entry_bytes: u64::MAX }
    }
}

/// The state of the node around a shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct NodeCondition {
    /// The hot-storage budget is exhausted, or the disk is nearly full.
    pub is_full: bool,
    /// How full that budget is. Heartbeats report it.
    pub hot_usage: tailwater_types::HotUsage,
    /// The disk is nearly full. Implies `is_full`.
    pub is_disk_full: bool,
    /// The disk has no space for deletions and closures either. Implies `is_disk_full`.
    pub is_disk_exhausted: bool,
    /// Must be measured again between the write of a checkpoint and the next entries.
    pub disk_limits: DiskLimits,
    /// The node hands its leaderships to fitter nodes.
    pub fitness: Fitness,
    /// How much optional work the node takes on.
    pub limits: LoadLimits,
    /// Another copy of the cluster has superseded this one in the bucket, so all requests are refused.
    pub is_cluster_superseded: bool,
    /// The cluster may be a superseded copy, so requests wait as if their groups had no leader.
    pub awaits_permit: bool,
    /// The process is close to its memory budget.
    pub is_memory_low: bool,
    /// The node's `streams.retention`, which heartbeats report.
    pub retention_ms: u64,
    /// When release 0.1 last wrote to the node's directory. Heartbeats report it, for a group's first service clock.
    pub legacy_stop_time: Option<tailwater_types::UnixMillis>,
    /// How long input has waited for the node's workers without groups. Heartbeats report it.
    pub client_delay_ms: u16,
    /// Identifies the node's oldest unfinished read of a hot file or of rows, for a request or for background work.
    pub oldest_hot_read_id: Option<u64>,
    /// The ID of the next such read. IDs are consecutive.
    pub next_hot_read_id: u64,
}

impl NodeCondition {
    /// Returns the usable part of `budget_bytes`. It is never zero, so low memory cannot stop a shard.
    pub(crate) fn limit_budget(self, budget_bytes: usize) -> usize {
        if !self.is_memory_low {
            return budget_bytes;
        }
        (budget_bytes / 4).max(2 * MAX_MESSAGE_BYTES).min(budget_bytes)
    }
}
