//! The state that a running node's workers and services share.

mod checkpoint_requests;
mod job_queues;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tailwater_replica_store::{ReplicaStore, SnapshotService};
use tailwater_tiering::TieringContext;
use tailwater_types::{Bytes, NodeId};
use tokio::sync::mpsc::{Sender, UnboundedSender};
use tokio::time::Instant;

pub(crate) use self::checkpoint_requests::CheckpointState;
pub(crate) use self::job_queues::{MaintenanceJob, ReadJob};
use crate::active_runs::ActiveRuns;
use crate::disk_space::DiskSpace;
use crate::quarantine::Quarantine;
use crate::wal::SharedWal;

/// The storage of a running node, and the queues and flags between its workers and services.
pub(crate) struct Shared {
    pub store: Arc<ReplicaStore>,
    pub wal: Arc<SharedWal>,
    pub snapshots: SnapshotService,
    pub tiering: Arc<TieringContext>,
    pub checkpoints: CheckpointState,
    /// Bounded by the shards' read budgets and the routers' request budgets.
    pub read_jobs: UnboundedSender<ReadJob>,
    /// Bounded by one snapshot fetch for each group.
    pub maintenance_jobs: UnboundedSender<MaintenanceJob>,
    pub cluster_messages: Sender<(NodeId, Bytes)>,
    pub active_runs: Arc<ActiveRuns>,
    pub disk_space: Mutex<DiskSpace>,
    pub disk_health: Arc<DiskHealth>,
    pub is_cut_off_from_store: Arc<AtomicBool>,
}

impl Shared {
    /// Returns the size of the stream bytes that no checkpoint has saved.
    pub fn get_pending_stream_bytes(&self) -> u64 {
        self.checkpoints.pending_stream_bytes.load(Ordering::Relaxed).max(0).cast_unsigned()
    }

    /// Returns the bytes that wait for upload, which count against `budget_bytes`. Uploads and metrics see only saved
    /// bytes, so it requests a checkpoint once those in memory take a quarter of the budget, or exhaust it.
    pub fn check_hot_budget(&self, budget_bytes: u64) -> u64 {
        let pending_bytes = self.get_pending_stream_bytes();
        let saved_bytes = self.store.get_stats().untiered_bytes;
        let is_exhausted = saved_bytes + pending_bytes >= budget_bytes;
        if (is_exhausted || pending_bytes >= budget_bytes / 4) && saved_bytes < budget_bytes {
            self.checkpoints.request_now();
        }
        saved_bytes + pending_bytes
    }
}

/// What the node knows about the condition of its disk.
#[derive(Default)]
pub(crate) struct DiskHealth {
    /// Present while a checkpoint writes.
    pub checkpoint_start_time: Mutex<Option<Instant>>,
    pub is_checkpoint_stalled: AtomicBool,
    pub corrupt_replica_count: AtomicUsize,
    pub quarantine: Quarantine,
}
