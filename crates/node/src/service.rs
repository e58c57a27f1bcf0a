//! The node-wide tasks, and the state that they share with the workers.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use tailwater_replica_store::{ReplicaStore, SnapshotConfig, SnapshotServer, SnapshotService};
use tailwater_tiering::{StoredReader, TieringConfig, TieringContext, run_tiering};
use tailwater_types::{Bytes, NodeId};
use tokio::sync::mpsc::{Receiver, Sender, UnboundedReceiver, UnboundedSender, channel, unbounded_channel};

use crate::checkpoint::CheckpointState;
use crate::cluster::{INBOX_LENGTH, run_cluster_service};
use crate::dispatch::SERVICE_WORKER;
use crate::jobs::{MaintenanceJob, ReadJob, run_jobs};
use crate::mailbox::Event;
use crate::maintenance::run_maintenance;
use crate::tiering_host::WorkerTieringHost;
use crate::wal::SharedWal;
use crate::{Node, NodeError};

/// History scans at this rate use about a quarter of a worker's core.
const SCAN_BYTES_PER_WORKER_SECOND: u64 = 64 << 20;

/// The state of a recovered node.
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
    pub incumbents: crate::duplicates::Incumbents,
    /// Whether another process has claimed the clean stop that this run started from.
    pub has_lost_claim: AtomicBool,
    pub is_disk_full: AtomicBool,
    pub disk_health: crate::repair::DiskHealth,
    pub is_stopping: AtomicBool,
    pub is_cut_off_from_store: AtomicBool,
}

enum Task {
    Maintenance(UnboundedReceiver<MaintenanceJob>, Box<SnapshotServer>),
    StoredReads(UnboundedReceiver<ReadJob>),
    Tiering,
    Cluster(Receiver<(NodeId, Bytes)>),
}

/// A node-wide task. Its future is not `Send`, so a host moves the service to a thread and runs it there.
pub struct Service {
    node: Arc<Node>,
    shared: Arc<Shared>,
    task: Task,
}

impl Shared {
    pub fn create_with_services(
        node: &Arc<Node>,
        store: Arc<ReplicaStore>,
        wal: Arc<SharedWal>,
    ) -> (Arc<Self>, Vec<Service>) {
        let (environment, mailboxes) = (&node.environment, node.mailboxes.clone());
        let (snapshots, snapshot_server) = SnapshotService::new(
            store.clone(),
            environment.executor.clone(),
            SnapshotConfig {
                delta_budget_bytes: node.config.get_budgets().delta_bytes,
                ..node.config.tuning.snapshots.clone()
            },
            environment.run_id,
            Arc::new(move |destination, message| {
                mailboxes.push_event(SERVICE_WORKER.into(), Event::Send(destination, message))
            }),
        );
        let (read_jobs, read_receiver) = unbounded_channel();
        let (maintenance_jobs, maintenance_receiver) = unbounded_channel();
        let (cluster_messages, cluster_inbox) = channel(INBOX_LENGTH);
        let shared = Arc::new(Self {
            tiering: create_tiering_context(node, store.clone()),
            checkpoints: CheckpointState::default(),
            is_disk_full: AtomicBool::new(false),
            has_lost_claim: AtomicBool::new(false),
            incumbents: Default::default(),
            disk_health: Default::default(),
            is_stopping: AtomicBool::new(false),
            is_cut_off_from_store: AtomicBool::new(false),
            cluster_messages,
            store,
            wal,
            snapshots,
            read_jobs,
            maintenance_jobs,
        });
        let tasks = [
            Task::Maintenance(maintenance_receiver, Box::new(snapshot_server)),
            Task::StoredReads(read_receiver),
            Task::Tiering,
            Task::Cluster(cluster_inbox),
        ];
        let services = tasks.map(|task| Service { node: node.clone(), shared: shared.clone(), task });
        (shared, services.into())
    }
}

fn create_tiering_context(node: &Node, store: Arc<ReplicaStore>) -> Arc<TieringContext> {
    let budgets = node.config.get_budgets();
    let config = TieringConfig {
        flush_interval: node.config.flush_interval,
        upload_budget_bytes: budgets.upload_bytes,
        lifecycle: node.config.lifecycle,
        compaction_budget_bytes: budgets.compaction_bytes,
        footer_cache_bytes: budgets.footer_cache_bytes,
        block_cache_bytes: budgets.object_cache_bytes,
        cold_read_bytes: budgets.stored_read_bytes / 8 * 7 * node.config.worker_count,
        scan_bytes_per_second: SCAN_BYTES_PER_WORKER_SECOND * node.config.worker_count as u64,
        restore_source: node.get_descriptor().and_then(|descriptor| descriptor.restore_source),
        seed: node.generate_random_number(),
        ..node.config.tuning.tiering.clone()
    };
    let cluster_id = node.get_descriptor().expect("recovery requires a cluster").cluster_id;
    let environment = &node.environment;
    TieringContext::new(
        config,
        cluster_id,
        environment.object_store.clone(),
        store,
        environment.executor.clone(),
    )
}

impl Service {
    /// Returns a name for the service's thread.
    pub fn get_name(&self) -> &'static str {
        match self.task {
            Task::Maintenance(..) => "maintenance",
            Task::StoredReads(_) => "stored-reads",
            Task::Tiering => "tiering",
            Task::Cluster(_) => "cluster",
        }
    }

    /// Returns whether the service should run at a lower CPU priority than requests.
    pub fn is_background(&self) -> bool {
        matches!(self.task, Task::Tiering)
    }

    /// Runs until an error that must stop the node. Dropping the future cancels all its work.
    pub async fn run(self) -> Result<(), NodeError> {
        let Self { node, shared, task } = self;
        match task {
            Task::Maintenance(jobs, snapshot_server) => {
                run_maintenance(&node, &shared, jobs, *snapshot_server).await
            }
            Task::StoredReads(jobs) => {
                let reader = StoredReader::new(shared.tiering.clone());
                run_jobs(jobs, |job| job.run(&node, &reader)).await
            }
            Task::Cluster(inbox) => run_cluster_service(&node, inbox).await,
            Task::Tiering => {
                let tiering = run_tiering(WorkerTieringHost::new(&node, &shared), shared.tiering.clone());
                futures::join!(tiering, node.watch_store_access(&shared));
                Ok(())
            }
        }
    }
}
