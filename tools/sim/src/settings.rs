//! The parameters of one run.
//!
//! Each seed draws its own extremes (swarm testing). Small limits let kilobytes of data reach the
//! paths that gigabytes reach in production.

use std::time::Duration;

use tailwater_node::{Budgets, ClusterLayout, NodeConfig, Tuning};
use tailwater_tiering::LifecycleConfig;
use tailwater_types::{GroupId, NodeId, StreamName};

use crate::random::{draw_chance, draw_duration, draw_magnitude, draw_option, draw_range};

/// Longer than any outage during which a copy of the cluster runs, and shorter than the wait for recovery.
const TAKEOVER_DELAY: Duration = Duration::from_secs(40);

/// Only a feed's delivery and a fork's page exceed the largest record by more than this, with the few streams and nodes of a swarm.
const MAX_MAINTENANCE_ENTRY_BYTES: usize = 32 << 10;

/// See [`Settings::faulty_node`].
pub(crate) const FAULTY_STREAM_NAME: &str = "faulty";

/// The speed of each link for large messages, which small ones overtake as in the server's transport.
#[derive(Debug, Clone, Copy)]
pub(crate) struct BulkRate {
    pub bytes_per_second: u64,
    pub max_ordinary_message_bytes: usize,
}

#[derive(Debug, Clone)]
pub(crate) struct Settings {
    pub node_count: u32,
    pub replica_count: u8,
    pub group_count: u32,
    /// It is ignored if the first release lacks it.
    pub layout: Option<ClusterLayout>,
    /// Each process run draws its worker count from one to this, and how many of those workers own groups.
    pub max_worker_count: usize,
    /// The settings of every node, apart from its identity and workers.
    pub node: NodeConfig,
    pub stream_count: usize,
    pub max_record_bytes: usize,
    /// Greatest pause between two requests of a client.
    pub max_think_time: Duration,
    /// Clients abandon a request after this long.
    pub client_timeout: Option<Duration>,
    pub max_network_delay: Duration,
    /// If absent, size adds no delay, and all messages of a link arrive in order.
    pub bulk_rate: Option<BulkRate>,
    /// Whether forks may omit their offset, while their source grows between the attempts.
    pub omits_fork_offsets: bool,
    pub max_disk_delay: Duration,
    pub max_store_delay: Duration,
    /// The chance that a node's task is descheduled before it runs.
    pub preemption_probability: f64,
    /// The chance that a process crashes during recovery, while faults are active.
    pub startup_crash_probability: f64,
    /// How long the swarm injects faults.
    pub fault_duration: Duration,
    pub max_fault_gap: Duration,
    pub sample_interval: Duration,
    /// A node whose apply closes the stream [`FAULTY_STREAM_NAME`].
    pub faulty_node: Option<NodeId>,
}

impl Settings {
    pub fn get_zone(&self, node: NodeId) -> String {
        format!("zone-{}", node.0 % u32::from(self.replica_count))
    }

    /// Returns three nodes with production limits, on healthy hardware.
    pub fn create_production_like() -> Self {
        let node = NodeConfig {
            lifecycle: LifecycleConfig { takeover_delay: Some(TAKEOVER_DELAY), ..Default::default() },
            node_id: NodeId(0),
            zone: String::new(),
            address: String::new(),
            client_url: String::new(),
            seeds: Vec::new(),
            worker_count: 1,
            shard_count: None,
            memory_budget_bytes: 256 << 20,
            hot_budget_bytes: 1 << 30,
            flush_interval: Duration::from_secs(3),
            hot_retention: Duration::ZERO,
            wal_file_bytes: 1 << 20,
            // Old retries must still reach the hot files and the objects.
            tuning: Tuning { receipt_cache_bytes: Some(512), ..Tuning::default() },
        };
        Self {
            node_count: 3,
            replica_count: 3,
            group_count: 16,
            layout: None,
            max_worker_count: 2,
            node,
            stream_count: 32,
            max_record_bytes: 600,
            max_think_time: Duration::from_millis(100),
            client_timeout: None,
            max_network_delay: Duration::from_millis(1),
            bulk_rate: None,
            omits_fork_offsets: false,
            max_disk_delay: Duration::from_millis(2),
            max_store_delay: Duration::from_millis(50),
            preemption_probability: 0.0,
            startup_crash_probability: 0.0,
            fault_duration: Duration::from_secs(20),
            max_fault_gap: Duration::from_secs(2),
            sample_interval: Duration::from_millis(250),
            faulty_node: None,
        }
    }

    pub fn draw_swarm() -> Self {
        let replica_count = draw_option(&[1, 3, 3, 3, 3, 3, 3, 3, 5, 5]);
        let max_record_bytes = draw_option(&[16, 100, 100, 600, 600, 4000, 4000, 70_000]);
        Self {
            node_count: u32::from(replica_count) + draw_option(&[0, 0, 0, 0, 1, 2]),
            replica_count,
            group_count: draw_option(&[1, 1, 2, 3, 4, 7]),
            layout: Some(draw_option(&[ClusterLayout::Cells, ClusterLayout::Triples])),
            max_worker_count: draw_option(&[1, 1, 2, 3]),
            node: draw_node_config(max_record_bytes),
            stream_count: draw_magnitude(1, 12) as usize,
            max_record_bytes,
            max_think_time: draw_duration(if max_record_bytes > 4000 { 200 } else { 30 }, 500),
            client_timeout: draw_chance(0.7).then(|| draw_duration(100, 4000)),
            max_network_delay: draw_duration(1, 15),
            max_disk_delay: draw_duration(1, 30),
            max_store_delay: draw_duration(1, 500),
            preemption_probability: draw_option(&[0.0, 0.0, 0.003, 0.03]),
            startup_crash_probability: draw_option(&[0.0, 0.0, 0.3]),
            fault_duration: Duration::from_millis(draw_range(3000..20_000)),
            max_fault_gap: draw_duration(300, 4000),
            ..Self::create_production_like()
        }
    }

    /// Returns whether streams without their own expiry can expire during the run.
    pub fn has_short_retention(&self) -> bool {
        self.node.lifecycle.retention < Duration::from_secs(3600)
    }

    /// Returns the only group whose replicas may differ.
    pub fn get_faulty_group(&self) -> Option<GroupId> {
        let name = self.faulty_node.and(StreamName::parse(FAULTY_STREAM_NAME).ok())?;
        Some(name.get_group(self.group_count))
    }

    /// Returns how many replicas of a group can fail without stopping it.
    pub fn get_minority_size(&self) -> usize {
        usize::from(self.replica_count) / 2
    }
}

fn draw_node_config(max_record_bytes: usize) -> NodeConfig {
    let record_bytes = max_record_bytes as u64 + 200;
    let mut node = NodeConfig {
        hot_budget_bytes: if draw_chance(0.2) { record_bytes * draw_magnitude(4, 100) } else { 1 << 30 },
        flush_interval: draw_duration(200, 3000),
        hot_retention: Duration::from_millis(draw_option(&[0, 0, 0, 700, 600_000])),
        wal_file_bytes: draw_option(&[16 << 10, 64 << 10, 128 << 10]),
        ..Settings::create_production_like().node
    };
    if draw_chance(0.6) {
        let lifecycle = &mut node.lifecycle;
        lifecycle.compaction_interval = draw_duration(200, 3000);
        lifecycle.gc_interval = draw_duration(200, 1500);
        lifecycle.gc_grace = Duration::from_millis(draw_option(&[0, 0, 0, 1000]));
        if draw_chance(0.4) {
            lifecycle.erasure_deadline = draw_duration(2000, 10_000);
        }
        if draw_chance(0.15) {
            lifecycle.retention = draw_duration(2000, 10_000);
        }
    }
    // Half of the limits keep their production value, so that one bottleneck does not hide the others.
    let draw_limit = |production_value: usize, min: u64, max: u64| {
        if draw_chance(0.5) { production_value } else { draw_magnitude(min, max) as usize }
    };
    let budgets = node.get_budgets();
    let Tuning { store, tiering, snapshots, .. } = &mut node.tuning;
    store.hot_file_bytes = draw_limit(store.hot_file_bytes as usize, 1, 64 << 10) as u64;
    // It is derived from another draw, so that each seed keeps its other values.
    store.max_compression_bytes_per_second = if store.hot_file_bytes % 2 == 1 { 1000 } else { u64::MAX };
    store.change_retention = draw_duration(1, 120_000);
    store.change_budget_bytes = draw_limit(store.change_budget_bytes as usize, 1, 64 << 10) as u64;
    store.sparse_file_delay = draw_duration(1, 10_000);
    store.staging_buffer_bytes = draw_limit(store.staging_buffer_bytes, 1, 4096);
    store.maintenance_row_count = draw_limit(store.maintenance_row_count, 8, 100);
    tiering.seal_bytes = draw_limit(tiering.seal_bytes as usize, record_bytes, 30 * record_bytes) as u64;
    tiering.max_concurrent_uploads = draw_limit(tiering.max_concurrent_uploads, 1, 4);
    tiering.max_merged_bytes =
        draw_limit(tiering.max_merged_bytes as usize, 4 * record_bytes, 100 * record_bytes) as u64;
    snapshots.page_bytes = draw_limit(snapshots.page_bytes, record_bytes, 8 * record_bytes);
    snapshots.max_fetch_count = draw_limit(snapshots.max_fetch_count, 1, 3);
    snapshots.max_session_count = draw_limit(snapshots.max_session_count, 2, 4);
    node.tuning.state_check_interval = Some(node.flush_interval / 8);
    node.tuning.max_raft_append_bytes =
        draw_chance(0.5).then(|| draw_magnitude(1, 4 * record_bytes) as usize);
    node.tuning.budgets = Some(Budgets {
        delta_bytes: draw_limit(budgets.delta_bytes, 1, 16 << 10),
        upload_bytes: draw_limit(budgets.upload_bytes, 8 * record_bytes, 200 * record_bytes),
        compaction_bytes: draw_limit(budgets.compaction_bytes, 100, 1 << 20),
        object_cache_bytes: draw_limit(budgets.object_cache_bytes, 1, 4096),
        footer_cache_bytes: draw_limit(budgets.footer_cache_bytes, 1, 4096),
        stored_read_bytes: draw_limit(budgets.stored_read_bytes, 1, 256 << 10),
        row_cache_bytes: draw_limit(budgets.row_cache_bytes, 1, 4096),
        log_bytes: draw_limit(budgets.log_bytes, 4 * record_bytes, 60 * record_bytes),
        unsaved_bytes: draw_limit(budgets.unsaved_bytes, 8 * record_bytes, 200 * record_bytes),
        router_bytes: draw_limit(budgets.router_bytes, 4 * record_bytes + (64 << 10), 1 << 20),
        ..budgets
    });
    if let Some(budgets) = &mut node.tuning.budgets {
        budgets.task_router_bytes = budgets.router_bytes;
        // It is derived from another draw, so that each seed keeps its other values.
        budgets.receipt_cache_bytes =
            [0, 256, 2 << 10, 1 << 20][node.tuning.store.change_retention.as_millis() as usize % 4];
    }
    let log_bytes = node.get_budgets().log_bytes;
    node.tuning.max_wal_batch_bytes = (log_bytes < budgets.log_bytes)
        .then(|| log_bytes + 2 * (record_bytes as usize + MAX_MAINTENANCE_ENTRY_BYTES));
    node
}
