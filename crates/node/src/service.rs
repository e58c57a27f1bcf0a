//! The node-wide tasks.

use std::sync::Arc;

use tailwater_placement::ClusterDescriptor;
use tailwater_replica_store::{ReplicaStore, SnapshotConfig, SnapshotServer, SnapshotService, StoreError};
use tailwater_replication::remove_log_entries;
use tailwater_tiering::{StoredReader, TieringConfig, TieringContext, run_tiering};
use tailwater_types::{Bytes, NodeId};
use tokio::sync::mpsc::{Receiver, UnboundedReceiver, channel, unbounded_channel};

use crate::cluster::INBOX_LENGTH;
use crate::cluster::service::send_presence;
use crate::disk_space::DiskSpace;
use crate::jobs::run_jobs;
use crate::local_node::LocalNode;
use crate::maintenance::run_maintenance;
use crate::shared::{CheckpointState, MaintenanceJob, ReadJob, Shared};
use crate::tiering_host::WorkerTieringHost;
use crate::versions::follow_cluster_version;
use crate::wal::SharedWal;
use crate::{JoinedNode, NodeError, RunningNode};

pub(crate) enum Task {
    Maintenance(UnboundedReceiver<MaintenanceJob>, Box<SnapshotServer>),
    StoredReads(UnboundedReceiver<ReadJob>),
    Tiering,
    Cluster(Receiver<(NodeId, Bytes)>),
}

/// A node-wide task. Its future is not `Send`, so a host moves the service to a thread and runs it there.
pub struct Service {
    joined: Arc<JoinedNode>,
    running: Arc<RunningNode>,
    task: Task,
}

/// Also returns the tasks that consume its queues.
pub(crate) fn create_shared_state(
    node: &LocalNode,
    descriptor: &ClusterDescriptor,
    store: Arc<ReplicaStore>,
    wal: Arc<SharedWal>,
) -> (Arc<Shared>, Vec<Task>) {
    let (environment, workers) = (&node.environment, node.workers.clone());
    let (snapshots, snapshot_server) = SnapshotService::new(
        store.clone(),
        environment.executor.clone(),
        SnapshotConfig {
            delta_budget_bytes: node.config.get_budgets().delta_bytes,
            ..node.config.tuning.snapshots.clone()
        },
        environment.run_id,
        Arc::new(move |destination, message| workers.send_message(destination, message)),
        |state| remove_log_entries(state).map_err(|error| StoreError::Corrupt(error.to_string())),
    );
    let (read_jobs, read_receiver) = unbounded_channel();
    let (maintenance_jobs, maintenance_receiver) = unbounded_channel();
    let (cluster_messages, cluster_inbox) = channel(INBOX_LENGTH);
    let shared = Arc::new(Shared {
        tiering: create_tiering_context(node, descriptor, store.clone()),
        checkpoints: CheckpointState::default(),
        disk_space: DiskSpace::measure_at_start(node).into(),
        active_runs: Default::default(),
        disk_health: Default::default(),
        is_cut_off_from_store: Arc::default(),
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
    (shared, tasks.into())
}

fn create_tiering_context(
    node: &LocalNode,
    descriptor: &ClusterDescriptor,
    store: Arc<ReplicaStore>,
) -> Arc<TieringContext> {
    let (budgets, layout) = (node.get_budgets(), node.get_layout());
    let read_bytes_per_worker = budgets.stored_read_bytes * layout.shard_count / layout.worker_count;
    let config = TieringConfig {
        flush_interval: node.config.flush_interval,
        overrides: node.overrides.clone(),
        upload_budget_bytes: budgets.upload_bytes,
        max_concurrent_batches: node.config.worker_count.div_ceil(2),
        lifecycle: node.config.lifecycle,
        compaction_budget_bytes: budgets.compaction_bytes,
        footer_cache_bytes: budgets.footer_cache_bytes,
        block_cache_bytes: budgets.object_cache_bytes,
        local_read_bytes: read_bytes_per_worker / 4,
        cold_read_bytes: read_bytes_per_worker / 4 * 3,
        worker_count: node.config.worker_count,
        archive: node.config.tuning.tiering.archive.limit_entry_memory(budgets.unsaved_bytes),
        restore_source: descriptor.restore_source,
        seed: node.generate_random_number(),
        ..node.config.tuning.tiering.clone()
    };
    let environment = &node.environment;
    let context = TieringContext::new(
        config,
        descriptor.cluster_id,
        environment.object_store.clone(),
        store,
        environment.executor.clone(),
    );
    if node.config.tuning.supported_versions.newest >= tailwater_types::ClusterVersion::ROW_ARCHIVE {
        context.enable_archive(environment.disk.clone());
    }
    context
}

impl Service {
    pub(crate) fn new(joined: &Arc<JoinedNode>, running: &Arc<RunningNode>, task: Task) -> Self {
        Self { joined: joined.clone(), running: running.clone(), task }
    }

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

    /// Returns whether the service should drive its own sockets and timers, because a client waits for each of its requests.
    pub fn needs_own_runtime(&self) -> bool {
        matches!(self.task, Task::StoredReads(_))
    }

    /// Runs until an error that must stop the node. Dropping the future cancels all its work.
    pub async fn run(self) -> Result<(), NodeError> {
        let Self { joined, running, task } = self;
        match task {
            Task::Maintenance(jobs, snapshot_server) => {
                run_maintenance(&joined, &running, jobs, *snapshot_server).await
            }
            Task::StoredReads(jobs) => {
                let reader = StoredReader::new(running.shared.tiering.clone());
                tokio::select! {
                    biased;
                    // Pages wait for the prefetches, so further jobs must not use up the task's turn before them.
                    () = reader.run_prefetches() => Ok(()),
                    result = run_jobs(jobs, |job| job.run(&running.node.workers, &running.disk_monitor, &reader)) => result,
                }
            }
            Task::Cluster(inbox) => run_cluster_service(&running, inbox).await,
            Task::Tiering => {
                let tiering =
                    run_tiering(WorkerTieringHost::new(&joined, &running), running.shared.tiering.clone());
                futures::join!(tiering, running.store_monitor.watch_store_access());
                Ok(())
            }
        }
    }
}

async fn run_cluster_service(
    running: &RunningNode,
    inbox: Receiver<(NodeId, Bytes)>,
) -> Result<(), NodeError> {
    let RunningNode { agent, cluster, .. } = running;
    let run_infallible_tasks = async {
        futures::join!(
            agent.receive_cluster_messages(inbox, &running.shared.active_runs),
            send_presence(
                &running.node,
                cluster,
                &running.shared.wal,
                &running.directory_check,
                &running.position_publisher
            ),
            running.coordinator.run_coordinator(),
            running.ownership_service.run_ownership_tasks(),
            agent.send_reports(),
            running.health.monitor_health(),
            agent.poll_map_without_coordinator(),
            agent.push_map_without_coordinator(),
            cluster.save_changed_maps(),
            agent.announce_new_address(),
            cluster.replace_outdated_addresses(),
            cluster.resolve_peer_addresses(),
        );
        Ok(())
    };
    futures::try_join!(
        run_infallible_tasks,
        cluster.introduce_to_seeds(),
        cluster.watch_for_readmission(),
        follow_cluster_version(&running.node, cluster)
    )
    .map(drop)
}
