//! Settings and services that all tiering tasks of a node share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use object_store::ObjectStore;
use parking_lot::Mutex;
use tailwater_replica_store::ReplicaStore;
use tailwater_types::{
    BlockingExecutor, ClusterId, ClusterSetting, GroupId, LatencyHistogram, RestoreSource, SettingOverrides,
};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::archive::{ArchiveConfig, LocalTables};
use crate::backoff::Backoff;
use crate::bucket::Bucket;
use crate::bucket::ObjectRange;
use crate::budget::{RateLimit, UploadWindow};
use crate::catalog::build_catalog_path;
use crate::confirmation::MAX_PEER_LOOKUPS_PER_SECOND;
use crate::delegated_repairs::DelegatedRepairs;
use crate::disk_space::{DiskMargins, DiskSpace};
use crate::metrics::Counter;
use crate::metrics::RequestDurations;
use crate::missing_objects::MissingObjects;
use crate::{LifecycleConfig, TieringMetrics};

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Limits and intervals. Only `seed` affects safety.
#[derive(Debug, Clone)]
pub struct TieringConfig {
    /// Greatest age of unsealed bytes.
    pub flush_interval: Duration,
    /// A segment is sealed early once it has this many bytes.
    pub seal_bytes: u64,
    /// Memory for objects that are being encoded or uploaded. It also sets the object size: an object
    /// takes no further segment once it has an eighth of this, before compression. Merging and erasure
    /// borrow up to three quarters of it while no upload waits.
    pub upload_budget_bytes: usize,
    /// Most uploads in flight.
    pub max_concurrent_uploads: usize,
    /// Most batches of expiries or row purges in flight.
    pub max_concurrent_batches: usize,
    /// When stored data is merged and removed.
    pub lifecycle: LifecycleConfig,
    /// They take precedence over `flush_interval` and the compaction rate.
    pub overrides: SettingOverrides,
    /// The limits of the row archive.
    pub archive: ArchiveConfig,
    /// Memory for merging and erasure. A merged object has at most three eighths of this size.
    pub compaction_budget_bytes: usize,
    /// Objects merge up to this size.
    pub max_merged_bytes: u64,
    /// Memory for cached object footers.
    pub footer_cache_bytes: usize,
    /// Memory for cached, compressed blocks of objects, and for cached receipts.
    pub block_cache_bytes: usize,
    /// The number of workers, each of which adds `local_read_bytes` and `cold_read_bytes` to the node's budgets.
    pub worker_count: usize,
    /// Memory for the pages that are being read from the local disk.
    pub local_read_bytes: usize,
    /// Memory for the pages that are being fetched from the object store, of which scans get half.
    pub cold_read_bytes: usize,
    /// Whether a slow GET is sent again. See journal/cold-reads.md for the gain and the cost.
    pub hedges_gets: bool,
    /// Most GET requests in flight.
    pub max_concurrent_gets: usize,
    /// Timeout of each round trip of a cold read, including queueing and retries.
    pub cold_read_timeout: Duration,
    /// The cluster that this one is restored from, if any.
    pub restore_source: Option<RestoreSource>,
    /// Seeds the object keys and the jitter of retries. Must be random in each process run.
    pub seed: u64,
}

impl TieringConfig {
    pub(crate) fn get_flush_interval(&self) -> Duration {
        self.overrides.get_duration(ClusterSetting::FlushInterval, self.flush_interval)
    }

    pub(crate) fn get_compaction_rate(&self) -> u64 {
        self.overrides.get_bytes(ClusterSetting::CompactionRate, self.lifecycle.compaction_bytes_per_second)
    }
}

impl Default for TieringConfig {
    fn default() -> Self {
        Self {
            flush_interval: Duration::from_secs(60),
            seal_bytes: 8 << 20,
            upload_budget_bytes: 128 << 20,
            max_concurrent_uploads: 128,
            max_concurrent_batches: 1,
            lifecycle: LifecycleConfig::default(),
            overrides: SettingOverrides::default(),
            archive: ArchiveConfig::default(),
            compaction_budget_bytes: 64 << 20,
            max_merged_bytes: 32 << 20,
            footer_cache_bytes: 16 << 20,
            block_cache_bytes: 32 << 20,
            worker_count: 1,
            local_read_bytes: 16 << 20,
            cold_read_bytes: 64 << 20,
            hedges_gets: true,
            max_concurrent_gets: 128,
            cold_read_timeout: Duration::from_secs(8),
            restore_source: None,
            seed: 0,
        }
    }
}

impl TieringConfig {
    /// Returns the part of `block_cache_bytes` that holds receipts.
    pub(crate) fn get_receipt_cache_bytes(&self) -> usize {
        self.block_cache_bytes / 8
    }
}

/// The shared state of [`crate::run_tiering`] and [`crate::StoredReader`].
///
/// A process run must create only one: it holds the counter that keeps object keys unique.
pub struct TieringContext {
    pub(crate) config: TieringConfig,
    pub(crate) bucket: Bucket,
    pub(crate) replicas: Arc<ReplicaStore>,
    pub(crate) executor: Arc<dyn BlockingExecutor>,
    pub(crate) metrics: TieringMetrics,
    /// Delays the retries of background requests.
    pub(crate) backoff: Backoff,
    pub(crate) restore_errors: Mutex<BTreeMap<GroupId, String>>,
    pub(crate) missing_objects: MissingObjects,
    pub(crate) confirmation_misses: Counter,
    pub(crate) delegated_repairs: DelegatedRepairs,
    pub(crate) peer_lookup_rate: RateLimit,
    pub(crate) sweep_requested: Notify,
    /// Wakes the led groups while `missing_objects` has an unrepairable one.
    pub(crate) replacement_requested: Notify,
    /// The calls of [`Self::record_rollback`].
    pub(crate) rollback_count: AtomicU32,
    pub(crate) next_warning: Mutex<Option<Instant>>,
    pub(crate) upload_window: UploadWindow,
    /// The rates of background transfers.
    pub pacing: crate::TieringPacing,
    pub(crate) is_disk_full: AtomicBool,
    pub(crate) is_disk_exhausted: AtomicBool,
    pub(crate) disk_space: DiskSpace,
    /// Present once the row archive is enabled.
    pub(crate) local_tables: OnceLock<LocalTables>,
    accepted_epoch: AtomicU32,
}

impl TieringContext {
    /// Creates the context. Performs no I/O.
    pub fn new(
        config: TieringConfig,
        cluster_id: ClusterId,
        object_store: Arc<dyn ObjectStore>,
        replicas: Arc<ReplicaStore>,
        executor: Arc<dyn BlockingExecutor>,
    ) -> Arc<Self> {
        let bucket = Bucket::new(object_store, cluster_id, config.seed);
        let backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, config.seed);
        let (metrics, restore_errors, sweep_requested, next_warning) = Default::default();
        Arc::new(Self {
            upload_window: UploadWindow::new(config.max_concurrent_uploads),
            pacing: Default::default(),
            is_disk_full: AtomicBool::new(false),
            is_disk_exhausted: AtomicBool::new(false),
            disk_space: DiskSpace::default(),
            config,
            bucket,
            replicas,
            executor,
            metrics,
            backoff,
            restore_errors,
            missing_objects: MissingObjects::default(),
            confirmation_misses: Counter::default(),
            delegated_repairs: DelegatedRepairs::default(),
            peer_lookup_rate: RateLimit::new(MAX_PEER_LOOKUPS_PER_SECOND),
            sweep_requested,
            replacement_requested: Notify::new(),
            rollback_count: AtomicU32::new(0),
            next_warning,
            local_tables: OnceLock::new(),
            accepted_epoch: AtomicU32::new(0),
        })
    }

    /// Returns the size of the largest PUT that has failed since one of that size succeeded, or zero.
    pub fn get_failed_put_bytes(&self) -> u64 {
        self.bucket.get_failed_put_bytes()
    }

    /// Returns whether a GET has failed, and none of its size has succeeded since.
    pub fn has_failed_get(&self) -> bool {
        self.bucket.has_failed_get()
    }

    /// Repeats that GET, if any. Returns whether the store answers within `timeout`.
    pub async fn probe_download(&self, timeout: Duration) -> bool {
        self.bucket.repeat_failed_get(timeout).await
    }

    /// Returns the target of that GET.
    pub fn get_failed_range(&self) -> Option<ObjectRange> {
        self.bucket.get_failed_range()
    }

    /// Stops counting the GET of `failed` against this node's access to the store.
    pub fn clear_failed_range(&self, failed: &ObjectRange) {
        self.bucket.clear_failed_range(failed);
    }

    /// Returns whether the store answers a GET of `target`, which has failed on another node, within `timeout`.
    pub async fn probe_range(&self, target: ObjectRange, timeout: Duration) -> bool {
        self.bucket.probe_range(target, timeout).await
    }

    /// Returns whether the store answers a HEAD within `timeout`.
    pub async fn probe_head(&self, timeout: Duration) -> bool {
        let path = build_catalog_path(self.bucket.cluster_id);
        matches!(tokio::time::timeout(timeout, self.bucket.has_path(&path)).await, Ok(Ok(_)))
    }

    /// Limits the outputs of maintenance, for a bucket on the node's disk.
    pub fn set_available_disk_bytes(&self, available_bytes: u64, margins: DiskMargins) {
        self.disk_space.set_available_bytes(available_bytes, margins);
    }

    /// Suspends evictions to the archive. Like deletions, they take space until the rows are merged.
    pub fn set_disk_exhausted(&self, is_exhausted: bool) {
        self.is_disk_exhausted.store(is_exhausted, Ordering::Relaxed);
    }

    /// Suspends merges, whose outputs stay beside their inputs for a while. The bucket may be on the same disk.
    pub fn set_disk_full(&self, is_full: bool) {
        self.is_disk_full.store(is_full, Ordering::Relaxed);
    }

    /// Returns whether a PUT of `byte_count` bytes succeeds within `timeout`.
    pub async fn probe_upload(&self, byte_count: u64, timeout: Duration) -> bool {
        let result = self.bucket.put_probe(byte_count, timeout).await;
        result.inspect_err(|error| tracing::debug!(byte_count, %error, "probe failed")).is_ok()
    }

    /// Returns the led groups whose restore needs an operator, and why.
    pub fn get_restore_errors(&self) -> BTreeMap<GroupId, String> {
        self.restore_errors.lock().clone()
    }

    /// Returns the durations of the requests to the object store, by method.
    pub fn list_request_durations(&self) -> [(&'static str, &LatencyHistogram); 5] {
        let RequestDurations { put, get, head, list, delete } = &self.bucket.durations;
        [("put", put), ("get", get), ("head", head), ("list", list), ("delete", delete)]
    }

    /// Makes the idle led groups sweep their whole prefix now.
    pub fn request_sweep(&self) {
        self.sweep_requested.notify_waiters();
    }

    /// Makes the led groups read their reference lists again, because the bucket may have lost them.
    pub fn record_rollback(&self) {
        self.rollback_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the epochs of the clusters that this one was restored from. An operator sees each epoch of this
    /// cluster increased by that number, so that `tiering.accepted_epoch` names one recovery.
    pub fn count_inherited_epochs(&self) -> u32 {
        self.config.restore_source.map_or(0, RestoreSource::count_used_epochs)
    }

    /// Lets each group whose epoch is at most `epoch` sweep its earlier epochs.
    pub fn set_accepted_epoch(&self, epoch: u32) {
        self.accepted_epoch.store(epoch, Ordering::Relaxed);
    }

    /// Returns the value of [`Self::set_accepted_epoch`].
    pub fn get_accepted_epoch(&self) -> u32 {
        self.accepted_epoch.load(Ordering::Relaxed)
    }

    /// Returns the counters.
    pub fn get_metrics(&self) -> &TieringMetrics {
        &self.metrics
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cost of erasure is proportional to the number of objects. See journal/cost-model.md.
    #[test]
    fn merge_one_interval_of_the_design_peak_into_one_object() {
        let (config, stored_bytes_per_second) = (TieringConfig::default(), 39_000 * 40 / 100);
        assert!(
            config.max_merged_bytes
                >= stored_bytes_per_second * config.lifecycle.compaction_interval.as_secs()
        );
    }
}
