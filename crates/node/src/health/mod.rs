//! The one owner of a node's health, from which its readiness, its fitness to lead and its load limits follow.
//!
//! The node decides by itself, from the opinions in its peers' heartbeats. See `journal/health.md`.

mod assessment;
mod cold_read_rate;
mod commit_meter;
mod leader_weight;
mod limits;
mod pacer;
mod tail_drain;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_replication::{LoadLimits, NodeCondition, ShardHealth};
use tailwater_router::TailPolicy;
use tailwater_types::{Fitness, Slowness, WorkerIndex};
use tokio::time::{Instant, sleep};

use self::assessment::Assessor;
use self::limits::LoadController;
use self::pacer::{BackgroundLoad, TrafficClasses};
pub(crate) use self::tail_drain::DrainPeriod;
use self::tail_drain::TailDrain;
use crate::cluster::{ClusterView, RoutePublisher};
use crate::impairment::Impairment;
use crate::local_node::LocalNode;
use crate::ownership::{BucketOwnership, ServingPermit};
use crate::shared::Shared;
use crate::worker::ConditionSource;
use crate::worker_request::WorkerRequest;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// History scans at this rate use about a quarter of a worker's core.
const MIN_SCAN_BYTES_PER_WORKER_SECOND: u64 = 64 << 20;

struct Health {
    assessor: Assessor,
    load: LoadController,
    assessed_at: Option<Instant>,
    impairment: Option<Impairment>,
    leader_count: usize,
}

impl Default for Health {
    fn default() -> Self {
        Self {
            assessor: Assessor::default(),
            load: LoadController::default(),
            assessed_at: None,
            impairment: Some(Impairment::CatchingUp),
            leader_count: 0,
        }
    }
}

/// Assesses this node's health.
pub(crate) struct HealthMonitor {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    ownership: Arc<BucketOwnership>,
    routes: Arc<RoutePublisher>,
    shared: Arc<Shared>,
    state: Mutex<Health>,
    is_stopping: AtomicBool,
    pub(crate) tail_drain: TailDrain,
}

impl HealthMonitor {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        ownership: &Arc<BucketOwnership>,
        shared: &Arc<Shared>,
        routes: &Arc<RoutePublisher>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            ownership: ownership.clone(),
            routes: routes.clone(),
            shared: shared.clone(),
            state: Mutex::default(),
            is_stopping: AtomicBool::new(false),
            tail_drain: TailDrain::new(node.config.worker_count),
        }
    }

    /// Returns the result of the last assessment.
    pub(crate) fn get_impairment(&self) -> Option<Impairment> {
        self.state.lock().impairment
    }

    /// It is also true while the cluster cannot spare the node.
    pub(crate) fn is_severely_slow(&self) -> bool {
        self.state.lock().assessor.is_severely_slow()
    }

    pub(crate) fn get_fitness(&self) -> Fitness {
        let shared = &self.shared;
        let faults =
            [&shared.disk_health.is_checkpoint_stalled, &shared.is_cut_off_from_store, &self.is_stopping];
        match self.get_impairment() {
            _ if shared.disk_space.lock().is_full() => Fitness::Unfit,
            _ if faults.iter().any(|fault| fault.load(Ordering::Relaxed)) => Fitness::Unfit,
            None | Some(Impairment::Superseded | Impairment::AwaitingPermit) => Fitness::Fit,
            Some(_) => Fitness::Degraded,
        }
    }

    pub(crate) fn get_limits(&self) -> LoadLimits {
        self.state
            .lock()
            .load
            .get_limits(self.node.get_layout().shard_count, self.node.workers.mailboxes.get_cycle_length())
    }

    pub(crate) fn mark_stopping(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Returns `None` unless the node is about to stop, and its readers have another node to go to.
    pub(crate) fn find_drain_period(&self) -> Option<DrainPeriod> {
        self.tail_drain.find_period().filter(|_| self.routes.has_other_ready_node())
    }

    /// Also tells the coordinator at once of what changes the route map.
    pub(crate) async fn assess_health(&self) {
        let shards = self.node.workers.call_all(WorkerRequest::GetHealth).await;
        let leader_count = shards.iter().map(|shard| shard.leader_count).sum();
        let levels = [Slowness::Moderate, Slowness::Severe];
        let is_ejected = matches!(self.get_impairment(), Some(Impairment::Slow(_)));
        let ejectable_level =
            levels.into_iter().find(|&level| self.routes.may_eject_itself(level, is_ejected));
        let permit = self.ownership.get_serving_permit();
        let now = Instant::now();
        let health = &mut *self.state.lock();
        let elapsed = health.assessed_at.replace(now).map_or(Duration::ZERO, |time| now - time);
        // A moderately slow node first sheds leaderships, which overloads no peer.
        let min_level =
            if health.load.can_shed_leaderships() { Slowness::Severe } else { Slowness::Moderate };
        let may_eject = |slowness| ejectable_level.is_some_and(|level| slowness >= level.max(min_level));
        let impairment = health.assessor.assess_health(&shards, may_eject, elapsed);
        // A node without replicas gets no heartbeats, nor does the only voter of the metadata group.
        let replica_count: usize = shards.iter().map(|shard| shard.replica_count).sum();
        let is_cut_off = replica_count
            <= usize::from(self.cluster.is_coordinator() && !self.cluster.has_other_replicas())
            && self.cluster.are_reports_unanswered();
        let impairment = if is_cut_off { Some(Impairment::CutOff) } else { impairment };
        health.load.set_cluster_queue_delay(self.cluster.find_median_queue_delay());
        health.load.update_limits(
            &shards,
            self.measure_background_load(&shards),
            impairment.is_some(),
            self.node.workers.mailboxes.get_cycle_length(),
            elapsed,
        );
        self.apply_background_rates(&health.load);
        let impairment = match permit {
            ServingPermit::Granted => impairment,
            ServingPermit::Pending => impairment.or(Some(Impairment::AwaitingPermit)),
            ServingPermit::Denied => Some(Impairment::Superseded),
        };
        if (impairment, leader_count) != (health.impairment, health.leader_count) {
            self.cluster.request_report();
        }
        match impairment {
            _ if impairment == health.impairment => {}
            Some(impairment) => tracing::warn!("{impairment}"),
            None => tracing::info!("the node serves at normal speed"),
        }
        (health.impairment, health.leader_count) = (impairment, leader_count);
    }

    fn measure_background_load(&self, shards: &[ShardHealth]) -> BackgroundLoad {
        let (shared, pacing) = (&self.shared, &self.shared.tiering.pacing);
        let entry_bytes: u64 = shards.iter().map(|shard| shard.catch_up_bytes).sum();
        let untiered_bytes = shared.store.get_stats().untiered_bytes;
        let hot_budget_ratio = untiered_bytes as f64 / self.node.get_hot_budget_bytes().max(1) as f64;
        let disk_space = *shared.disk_space.lock();
        BackgroundLoad {
            sent_bytes: TrafficClasses {
                replica_copies: entry_bytes + shared.snapshots.get_stats().page_bytes,
                backlog_uploads: pacing.backlog_uploads.get_passed_bytes(),
                rewrites: pacing.rewrites.get_passed_bytes(),
                scans: pacing.scans.get_passed_bytes(),
            },
            small_cold_read_count: pacing.small_cold_reads.get_passed_bytes(),
            ingested_bytes: pacing.ingested_bytes.get_value(),
            // A full disk refuses appends like a full hot budget, and uploads free it too.
            hot_budget_ratio: if disk_space.is_full() { 1.0 } else { hot_budget_ratio },
            replica_bytes: untiered_bytes + disk_space.rows.live_bytes,
            min_receive_rate: shared.snapshots.get_min_receive_rate(),
            min_scan_rate: MIN_SCAN_BYTES_PER_WORKER_SECOND * self.node.config.worker_count as u64,
            worker_count: self.node.config.worker_count,
        }
    }

    /// The shards take their rate of log entries from [`Self::get_limits`].
    fn apply_background_rates(&self, load: &LoadController) {
        let rates = load.get_background_rates();
        self.shared.snapshots.set_rates(load.get_snapshot_rates());
        self.shared.tiering.pacing.backlog_uploads.set_bytes_per_second(rates.backlog_uploads);
        self.shared.tiering.pacing.rewrites.set_bytes_per_second(rates.rewrites);
        self.shared.tiering.pacing.scans.set_bytes_per_second(rates.scans);
        self.shared.tiering.pacing.small_cold_reads.set_bytes_per_second(load.get_cold_reads_per_second());
    }

    pub(crate) async fn monitor_health(&self) {
        loop {
            self.assess_health().await;
            sleep(CHECK_INTERVAL).await;
        }
    }
}

impl ConditionSource for HealthMonitor {
    fn get_node_condition(&self) -> NodeCondition {
        let budget_bytes = self.node.get_hot_budget_bytes();
        let hot_bytes = self.shared.check_hot_budget(budget_bytes);
        let disk_space = *self.shared.disk_space.lock();
        let permit = self.ownership.get_serving_permit();
        NodeCondition {
            is_full: hot_bytes >= budget_bytes || disk_space.is_full(),
            hot_usage: tailwater_types::HotUsage::new(hot_bytes, budget_bytes),
            is_disk_full: disk_space.is_full(),
            is_disk_exhausted: disk_space.is_exhausted(),
            disk_limits: disk_space.get_entry_limits(
                self.shared.store.get_stats().untiered_bytes + self.shared.get_pending_stream_bytes(),
            ),
            is_cluster_superseded: permit == ServingPermit::Denied,
            awaits_permit: permit == ServingPermit::Pending,
            retention_ms: self.node.config.lifecycle.get_retention_ms(),
            legacy_stop_time: self.node.legacy_stop_time.get().copied(),
            client_delay_ms: self
                .node
                .workers
                .mailboxes
                .measure_client_delay()
                .as_millis()
                .try_into()
                .unwrap_or(u16::MAX),
            next_hot_read_id: self.shared.store.get_next_hot_read_id(),
            oldest_hot_read_id: self.shared.store.get_oldest_hot_read_id(),
            is_memory_low: self.node.is_memory_low.load(Ordering::Relaxed),
            fitness: self.get_fitness(),
            limits: self.get_limits(),
        }
    }

    fn record_tail_count(&self, worker: WorkerIndex, tail_count: usize) {
        self.tail_drain.set_tail_count(worker, tail_count);
    }

    fn get_tail_policy(&self) -> TailPolicy {
        match self.get_impairment() {
            Some(Impairment::CutOff | Impairment::Superseded) => {
                TailPolicy::EndAll { remaining_time: Duration::ZERO }
            }
            _ if let Some(DrainPeriod { start_time, deadline }) = self.find_drain_period()
                && start_time <= Instant::now() =>
            {
                TailPolicy::EndAll { remaining_time: deadline.saturating_duration_since(Instant::now()) }
            }
            Some(Impairment::Slow(_)) => TailPolicy::EndActive,
            Some(Impairment::CatchingUp | Impairment::AwaitingPermit) | None => TailPolicy::Keep,
        }
    }
}
