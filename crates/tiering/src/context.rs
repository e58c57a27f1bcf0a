//! Settings and services that all tiering tasks of a node share.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use tailwater_replica_store::ReplicaStore;
use tailwater_types::{BlockingExecutor, ClusterId};

use crate::TieringMetrics;
use crate::bucket::Bucket;

/// Limits and intervals. None of them affects safety.
#[derive(Debug, Clone)]
pub struct TieringConfig {
    /// Greatest age of unsealed bytes.
    pub flush_interval: Duration,
    /// A segment is sealed early once it has this many bytes.
    pub seal_bytes: u64,
    /// Memory for objects that are being encoded or uploaded. It also sets the object size: an object
    /// takes no further segment once it has an eighth of this, before compression.
    pub upload_budget_bytes: usize,
    /// Most uploads in flight.
    pub max_concurrent_uploads: usize,
    /// Memory for cached object footers.
    pub footer_cache_bytes: usize,
    /// Most GET requests in flight.
    pub max_concurrent_gets: usize,
    /// Deadline for fetching the cold part of one read, including queueing and retries.
    pub cold_read_timeout: Duration,
    /// Seeds the jitter of retries. Should differ between nodes.
    pub seed: u64,
}

impl Default for TieringConfig {
    fn default() -> Self {
        Self {
            flush_interval: Duration::from_secs(60),
            seal_bytes: 8 << 20,
            upload_budget_bytes: 128 << 20,
            max_concurrent_uploads: 128,
            footer_cache_bytes: 16 << 20,
            max_concurrent_gets: 128,
            cold_read_timeout: Duration::from_secs(8),
            seed: 0,
        }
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
        let bucket = Bucket::new(object_store, cluster_id);
        Arc::new(Self { config, bucket, replicas, executor, metrics: TieringMetrics::default() })
    }

    /// Returns the counters.
    pub fn get_metrics(&self) -> &TieringMetrics {
        &self.metrics
    }
}
