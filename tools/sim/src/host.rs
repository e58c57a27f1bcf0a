//! Starts and restarts a machine's node, as the server and a process supervisor do.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tailwater_node::{Environment, Node, NodeConfig, NodeError, NodeStats, StopClaim, WalCommitter, Worker};
use tailwater_types::{Trust, UnixMillis};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::environment::{SimulatedSender, start_control_transport, start_executor};
use crate::machine::Machine;
use crate::process::{Process, Sample};
use crate::random::{draw_chance, draw_duration, draw_range, draw_seed};
use crate::run_state::{add_path_count, count_path, get_elapsed_time, verify};

/// The true time at the start of every run.
const START_TIME: UnixMillis = UnixMillis(1_800_000_000_000);
pub(crate) const STORE_URL: &str = "s3://simulated";
const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) fn get_true_time() -> UnixMillis {
    START_TIME + get_elapsed_time().as_millis() as u64
}

/// Keeps a process running on `machine`, except while a fault holds it down.
pub(crate) async fn supervise_machine(cluster: Rc<Cluster>, machine: Rc<Machine>) {
    while !machine.is_retired.get() {
        if machine.hold_count.get() > 0 {
            sleep(HOLD_POLL_INTERVAL).await;
            continue;
        }
        let process = start_process(&cluster, &machine);
        tokio::select! {
            biased;
            () = process.replaced.wait_until_raised() => continue,
            () = process.exited.wait_until_raised() => {}
        }
        if !process.is_paused()
            && process.routers.get().is_none()
            && cluster.are_faults_active()
            && draw_chance(0.5)
        {
            count_path("power loss during recovery");
            machine.cut_power();
        }
        count_product_paths(&process);
        cluster.network.wake_links();
        sleep(draw_duration(1, 300)).await;
    }
}

fn start_process(cluster: &Rc<Cluster>, machine: &Rc<Machine>) -> Rc<Process> {
    let drive = machine.get_drive();
    drive.clear_errors();
    if cluster.are_faults_active() && draw_chance(cluster.settings.startup_crash_probability) {
        drive.set_crash_point(draw_range(0..40));
    }
    let process = Process::new(
        machine.id,
        drive,
        machine.distrust_count.get(),
        machine.server_number.get(),
        cluster.settings.preemption_probability,
    );
    machine.process.replace(Some(process.clone()));
    machine.is_powered.set(true);
    cluster.network.wake_links();
    let host = Rc::new(Host { cluster: cluster.clone(), machine: machine.clone(), process: process.clone() });
    host.spawn_fallible(host.clone().run_node());
    process
}

struct Host {
    cluster: Rc<Cluster>,
    machine: Rc<Machine>,
    process: Rc<Process>,
}

impl Host {
    /// Runs a task whose error stops the node.
    fn spawn_fallible(self: &Rc<Self>, task: impl Future<Output = Result<(), NodeError>> + 'static) {
        let host = self.clone();
        self.process.spawn(async move {
            if let Err(error) = task.await {
                host.handle_error(&error);
            }
        });
    }

    fn handle_error(&self, error: &NodeError) {
        let Self { machine, process, .. } = self;
        if process.drive.has_reached_crash_point() {
            return;
        }
        tracing::info!(%error, "node stopped");
        count_path("node stopped by an error");
        if matches!(error, NodeError::DuplicateId(_)) && machine.move_count.get() > 0 {
            count_path("duplicate process exits");
            return process.kill();
        }
        let is_corrupt = matches!(error, NodeError::Corrupt { .. } | NodeError::Identity(_));
        let is_expected = if is_corrupt { machine.is_corrupt.get() } else { machine.may_fail.get() };
        verify!("unexpected stop", is_expected, "node {} stopped: {error}", machine.id);
        process.kill();
        if is_corrupt && !process.replaced.is_raised() {
            count_path("operator empties a corrupt data directory");
            machine.replace_drive(Default::default());
            machine.require_distrust();
        } else if draw_chance(0.5) {
            // After a failed fsync the kernel may drop the dirty pages, without a reboot.
            process.drive.lose_unsynced_writes(draw_seed());
        }
    }

    async fn run_node(self: Rc<Self>) -> Result<(), NodeError> {
        let Self { cluster, machine, process } = &*self;
        machine.wait_for_disk().await;
        let node = Node::open(self.build_config(), self.build_environment())?;
        process.node.get_or_init(|| node.clone());
        let joined = node.wait_for_cluster().await?;
        if machine.move_count.get() > 0 {
            // The operator lets a refused directory start again.
            tailwater_storage::Disk::remove_file(&*process.drive.files, tailwater_node::DUPLICATE_PATH).ok();
        }
        let claim = joined.run_startup_checks(STORE_URL, None).await?;
        self.inherit_trust(claim);
        machine.wait_for_disk().await;
        let parts = node.recover(joined, claim)?;
        self.check_trust(parts.trust);
        machine.last_sync_time.set(Instant::now());
        parts.node.fence_outdated_replicas().await;
        let wal =
            Rc::new(WalDriver { committer: RefCell::new(parts.wal_committer), submitted: Notify::new() });
        let mut routers = Vec::new();
        for worker_parts in parts.workers {
            let wal = wal.clone();
            let sender = SimulatedSender::new(cluster, process, worker_parts.get_index(), move || {
                wal.wake_if_pending()
            });
            let worker = Worker::new(worker_parts);
            routers.push(worker.get_router());
            process.spawn(worker.run(sender));
        }
        parts.services.into_iter().for_each(|service| self.spawn_fallible(service.run()));
        self.spawn_fallible(wal.clone().commit_batches(machine.clone()));
        process.routers.get_or_init(|| routers);
        count_path("node recovered");
        if cluster.bucket.lock_state().other_buckets.contains_key(&machine.id) {
            count_path("node runs with another bucket");
        }
        loop {
            self.sample_node(&node, &wal).await;
            sleep(cluster.settings.sample_interval).await;
        }
    }

    /// The only successor of a clean stop need not rejoin, whatever has happened to the machine since.
    fn inherit_trust(&self, claim: StopClaim) {
        let StopClaim::Won(position) = claim else { return };
        count_path("clean stop claimed");
        let distrust_count = self.machine.unclaimed_stops.borrow_mut().remove(&position.run_id);
        verify!("one successor", distrust_count.is_some(), "two processes claimed the stop at {position:?}");
        self.process.distrust_count.set(distrust_count.unwrap_or_default());
        self.machine.distrust_count.set(self.process.distrust_count.get());
    }

    /// Peers repair a node that has lost its data, so clients would notice only if it happened to a majority.
    fn check_trust(&self, trust: Trust) {
        let Self { machine, process, .. } = self;
        let may_be_lost = !machine.has_recovered.replace(true)
            || machine.is_corrupt.get()
            || !process.drive.corrupt_paths.lock().is_empty();
        verify!(
            "crash consistency",
            trust != Trust::Lost || may_be_lost,
            "node {} lost data without a disk fault",
            machine.id
        );
    }

    fn build_config(&self) -> NodeConfig {
        let (settings, id) = (&self.cluster.settings, self.machine.id);
        NodeConfig {
            node_id: id,
            zone: format!("zone-{}", id.0 % u32::from(settings.replica_count)),
            address: Machine::format_address(id),
            seeds: self
                .cluster
                .list_machines()
                .iter()
                .map(|machine| Machine::format_address(machine.id))
                .collect(),
            worker_count: draw_range(1..=settings.max_worker_count),
            ..settings.node.clone()
        }
    }

    fn build_environment(&self) -> Environment {
        let Self { cluster, machine, process } = self;
        let clock_offset_ms = machine.clock_offset_ms.clone();
        Environment {
            disk: process.drive.files.clone(),
            rows: process.drive.clone(),
            location: format!("{} {} {}", machine.id, process.server_number, machine.distrust_count.get()),
            marker: process.drive.wrap_marker(machine.get_marker()),
            object_store: cluster.bucket.connect(machine.id),
            executor: start_executor(machine, process),
            control_transport: start_control_transport(cluster, process),
            wall_clock: Arc::new(move || {
                UnixMillis(get_true_time().0.saturating_add_signed(clock_offset_ms.load(Ordering::Relaxed)))
            }),
            run_id: process.run_id,
            seed: draw_seed(),
        }
    }

    async fn sample_node(&self, node: &Node, wal: &WalDriver) {
        let time = Instant::now();
        let (stats, groups) = futures::join!(node.get_stats(), node.list_group_statuses());
        let sample = Rc::new(Sample { stats, groups, time });
        if sample.stats.corrupt_replica_count > 0 {
            count_path("corrupt replica found");
        }
        self.process.sample.replace(Some(sample.clone()));
        self.cluster.invariants.check_sample(&self.cluster, &self.process, &sample);
        // A replica that was verified only in memory would be lost again after a crash.
        if self.machine.is_corrupt.get()
            && !self.process.replaced.is_raised()
            && is_verified(&sample.stats)
            && !self.process.drive.has_corrupt_hot_file()
        {
            let sync_count = wal.get_next_sync_count(&sample.stats);
            let stats = node.get_stats().await;
            if is_verified(&stats)
                && !self.process.replaced.is_raised()
                && !self.process.drive.has_corrupt_hot_file()
                && stats.wal_sync_count >= sync_count
            {
                tracing::info!("node is restored");
                count_path("corrupt node restored");
                self.machine.is_corrupt.set(false);
            }
        }
    }
}

/// Returns whether the node holds a verified replica of every group that is placed on it.
pub(crate) fn is_verified(stats: &NodeStats) -> bool {
    stats.missing_voter_count == 0 && stats.shards.iter().all(|shard| shard.unverified_replica_count == 0)
}

/// Stands in for the WAL's writer thread.
struct WalDriver {
    committer: RefCell<WalCommitter>,
    submitted: Notify,
}

impl WalDriver {
    fn wake_if_pending(&self) {
        if self.committer.borrow().has_pending_batches() {
            self.submitted.notify_one();
        }
    }

    /// Returns a sync count at which everything that happened before `stats` is durable.
    fn get_next_sync_count(&self, stats: &NodeStats) -> u64 {
        if self.committer.borrow().has_pending_batches() { stats.wal_sync_count + 2 } else { 0 }
    }

    async fn commit_batches(self: Rc<Self>, machine: Rc<Machine>) -> Result<(), NodeError> {
        loop {
            self.submitted.notified().await;
            machine.wait_for_disk().await;
            self.committer.borrow_mut().commit_pending()?;
            machine.last_sync_time.set(Instant::now());
        }
    }
}

/// Adds the node's own counters, as of its last sample, to the run's coverage.
pub(crate) fn count_product_paths(process: &Process) {
    let Some(sample) = process.get_sample() else { return };
    for shard in &sample.stats.shards {
        add_path_count("election won", shard.won_election_count);
        add_path_count("leadership transfer", shard.transfer_count);
        add_path_count("snapshot installed", shard.installed_snapshot_count);
        add_path_count("log memory reserved", shard.log_reservation_count);
        add_path_count("read planned again", shard.replanned_read_count);
    }
    add_path_count("delta snapshot fetched", sample.stats.snapshots.delta_count);
    add_path_count("full snapshot fetched", sample.stats.snapshots.full_count);
    add_path_count("checkpoint", sample.stats.checkpoint_count);
    for (name, _, value) in process.get_node().list_tiering_counters() {
        add_path_count(name, value);
    }
}
