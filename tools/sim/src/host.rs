//! Starts and restarts a machine's node, as the server and a process supervisor do.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tailwater_node::{
    Environment, Node, NodeConfig, NodeError, NodeStats, PeerSender, StopClaim, Tuning, VersionProbe,
};
use tailwater_node_host::{Platform, START_TIME, Wal, start_node};
use tailwater_types::{RunId, Trust, UnixMillis, WorkerIndex};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::environment::{SimulatedSender, start_control_transport, start_executor};
use crate::machine::Machine;
use crate::process::{Process, Sample};
use crate::random::{draw_chance, draw_duration, draw_range, draw_seed};
use crate::run_state::{add_path_count, count_path, get_elapsed_time, verify};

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
    let host = Rc::new(Host {
        cluster: cluster.clone(),
        machine: machine.clone(),
        process: process.clone(),
        wal_submission: Rc::default(),
        claimed_run: Cell::default(),
    });
    host.spawn_fallible(host.clone().run_node());
    process
}

struct Host {
    cluster: Rc<Cluster>,
    machine: Rc<Machine>,
    process: Rc<Process>,
    /// Notified when a worker has submitted a batch to the WAL.
    wal_submission: Rc<Notify>,
    /// The run whose clean stop this process has claimed.
    claimed_run: Cell<Option<RunId>>,
}

impl Platform for Host {
    fn get_store_address(&self) -> (&str, Option<&str>) {
        (STORE_URL, None)
    }

    fn connect_worker(&self, worker: WorkerIndex, wal: &Rc<Wal>) -> impl PeerSender + use<> {
        let (wal, submission) = (wal.clone(), self.wal_submission.clone());
        SimulatedSender::new(&self.cluster, &self.process, worker, move || {
            if wal.has_pending_batches() {
                submission.notify_one();
            }
        })
    }

    async fn wait_for_wal_sync(&self) {
        self.wal_submission.notified().await;
        self.machine.wait_for_disk().await;
    }

    fn prepare_startup_checks(&self) {
        if self.machine.move_count.get() > 0 {
            // The operator lets a refused directory start again.
            tailwater_storage::Disk::remove_file(&*self.process.drive.files, tailwater_node::DUPLICATE_PATH)
                .ok();
        }
    }

    async fn prepare_recovery(&self, claim: StopClaim) {
        self.inherit_trust(claim);
        self.machine.wait_for_disk().await;
    }

    fn record_recovery(&self, trust: Trust) {
        self.check_trust(trust);
        self.consume_claim(trust);
        self.record_wal_sync();
    }

    fn record_wal_sync(&self) {
        self.machine.last_sync_time.set(Instant::now());
    }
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
        if matches!(error, NodeError::Version(_)) {
            let releases = &self.cluster.releases;
            verify!("rollback", releases.may_be_finalized.get(), "node {} stopped: {error}", machine.id);
            count_path(if process.is_serving() {
                "outdated binary stopped"
            } else {
                "outdated binary refused"
            });
            releases.install_release(machine.id, true);
            return process.kill();
        }
        // The old server of a removed node has returned, after an empty one has joined with its ID.
        if machine.may_be_removed.get()
            && machine.move_count.get() > 0
            && process.drive.empty_start_index.load(Ordering::Relaxed) < machine.empty_start_count.get()
            && error.to_string().contains("another node has joined with its ID")
        {
            count_path("old server of a removed node refused");
            machine.is_corrupt.set(true);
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
        let Self { cluster, machine, process, .. } = &*self;
        machine.wait_for_disk().await;
        let (config, environment) = (self.build_config(), self.build_environment());
        VersionProbe::read_directory(
            &*environment.disk,
            machine.id,
            &config.seeds,
            config.tuning.supported_versions,
        )?
        .check_members(&*environment.control_transport)
        .await?;
        let node = Node::open(config, environment)?;
        if node.get_descriptor().is_none() {
            machine.empty_start_count.set(machine.empty_start_count.get() + 1);
            process.drive.empty_start_index.store(machine.empty_start_count.get(), Ordering::Relaxed);
        }
        process.node.get_or_init(|| node.clone());
        let started = start_node(&node, &self).await?;
        let tasks = started.workers.into_iter().chain(started.services).chain([started.wal_writer]);
        tasks.for_each(|task| self.spawn_fallible(task));
        let client_workers = process.get_node().get_layout().get_client_workers();
        process.routers.get_or_init(|| started.routers[client_workers].to_vec());
        count_path("node recovered");
        if cluster.bucket.lock_state().other_buckets.contains_key(&machine.id) {
            count_path("node runs with another bucket");
        }
        loop {
            self.sample_node(&node, &started.wal).await;
            sleep(cluster.settings.sample_interval).await;
        }
    }

    /// The only successor of a clean stop need not rejoin, whatever has happened to the machine since.
    fn inherit_trust(&self, claim: StopClaim) {
        let StopClaim::Won(position) = claim else { return };
        count_path("clean stop claimed");
        self.claimed_run.set(Some(position.run_id));
        if position.sequence > 0
            && let Some(&distrust_count) = self.machine.unclaimed_stops.borrow().get(&position.run_id)
        {
            self.process.distrust_count.set(distrust_count);
            self.machine.distrust_count.set(distrust_count);
        }
    }

    /// A claim can be resumed until one recovery has finished. Any later claimant must detect its rollback.
    fn consume_claim(&self, trust: Trust) {
        let Some(run_id) = self.claimed_run.get() else { return };
        let is_first = self.machine.unclaimed_stops.borrow_mut().remove(&run_id).is_some();
        verify!(
            "one successor",
            is_first || trust == Trust::Lost,
            "two processes claimed the stop of run {run_id}"
        );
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
        let worker_count = draw_range(1..=settings.max_worker_count);
        NodeConfig {
            node_id: id,
            zone: settings.get_zone(id),
            address: Machine::format_address(id),
            seeds: self
                .cluster
                .list_machines()
                .iter()
                .map(|machine| Machine::format_address(machine.id))
                .collect(),
            worker_count,
            shard_count: Some(draw_range(1..=worker_count)),
            tuning: Tuning {
                supported_versions: self
                    .cluster
                    .releases
                    .get_supported_versions(id, settings.node.tuning.supported_versions),
                binary_id: self.cluster.releases.is_upgraded(id).into(),
                faulty_stream_name: (settings.faulty_node == Some(id))
                    .then_some(crate::settings::FAULTY_STREAM_NAME),
                ..settings.node.tuning.clone()
            },
            lifecycle: tailwater_tiering::LifecycleConfig {
                accepted_epoch: self.cluster.recoveries.accepted_epoch.get(),
                retention: self.cluster.changed_retention.get().unwrap_or(settings.node.lifecycle.retention),
                ..settings.node.lifecycle
            },
            ..settings.node.clone()
        }
    }

    fn build_environment(&self) -> Environment {
        let Self { cluster, machine, process, .. } = self;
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
            quarantine_wal: Arc::new(|| Ok(())),
            generate_nonce: Arc::new(|| get_true_time().0),
            seed: draw_seed(),
        }
    }

    async fn sample_node(&self, node: &Node, wal: &Wal) {
        let time = Instant::now();
        let (stats, groups) = futures::join!(node.get_stats(), node.list_group_statuses());
        let sample = Rc::new(Sample { stats, groups, time });
        if sample.stats.corrupt_replica_count > 0 {
            count_path("corrupt replica found");
        }
        let newest_version = node.get_config().tuning.supported_versions.newest;
        let is_supported = sample.groups.iter().all(|group| group.cluster_version <= newest_version);
        verify!("version gate", is_supported, "node {} applies entries of a later release", self.machine.id);
        self.process.sample.replace(Some(sample.clone()));
        self.cluster.invariants.check_sample(&self.cluster, &self.process, &sample);
        crate::invariants::check_verdicts(&self.cluster, &self.machine, &self.process, &sample).await;
        // A replica that was verified only in memory would be lost again after a crash.
        if self.machine.is_corrupt.get()
            && !self.process.replaced.is_raised()
            && is_verified(&sample.stats)
            && !self.process.drive.has_corrupt_hot_file()
        {
            // At this count, everything that happened before the sample is durable.
            let sync_count = if wal.has_pending_batches() { sample.stats.wal_sync_count + 2 } else { 0 };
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

/// Adds the node's own counters, as of its last sample, to the run's coverage.
pub(crate) fn count_product_paths(process: &Process) {
    let Some(sample) = process.get_sample() else { return };
    for shard in &sample.stats.shards {
        add_path_count("election won", shard.won_election_count);
        add_path_count("leadership transfer", shard.transfer_count);
        add_path_count("snapshot installed", shard.installed_snapshot_count);
        add_path_count("log memory reserved", shard.log_reservation_count);
        add_path_count("state checksum compared", shard.compared_checksum_count);
        add_path_count("receipt cached", shard.cached_receipt_count);
        add_path_count("read planned again", shard.replanned_read_count);
        add_path_count("read at a follower", shard.follower_read_count);
        add_path_count("read needs the leader", shard.redirected_read_counts.request);
        add_path_count("read refused by a follower", shard.redirected_read_counts.replica);
        add_path_count("read timed out at a follower", shard.redirected_read_counts.timeout);
        add_path_count("subscription dropped for lag", shard.dropped_subscription_counts.lag);
        add_path_count("subscription dropped with the state", shard.dropped_subscription_counts.state);
    }
    add_path_count("delta snapshot fetched", sample.stats.snapshots.delta_count);
    add_path_count("full snapshot fetched", sample.stats.snapshots.full_count);
    add_path_count("checkpoint", sample.stats.checkpoint_count);
    for (name, _, value) in process.get_node().list_tiering_counters() {
        add_path_count(name, value);
    }
}
