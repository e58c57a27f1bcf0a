//! Watches the disk: scrubs fragments, drives the repair of corrupt replicas, and notices a stalled checkpoint.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tailwater_replica_store::{ReplicaStore, ScrubCursor};
use tailwater_replication::{REPAIR_INTERVAL, StoredReadFailure};
use tailwater_tiering::StoredReadError;
use tailwater_types::{Bytes, GroupId, Priority};
use tokio::time::sleep;

use crate::NodeError;
use crate::cluster::ClusterView;
use crate::control::RecoveryScrub;
use crate::local_node::LocalNode;
use crate::shared::DiskHealth;
use crate::worker_request::WorkerRequest;

/// With [`SCRUB_STEP_INTERVAL`], a scrub reads at most 10 MiB/s.
const SCRUB_STEP_BYTES: usize = 1 << 20;
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(100);
/// A recovery scrubs without pauses. A step must end within the timeout of a control call.
const RECOVERY_SCRUB_STEP_BYTES: usize = 4 << 20;
/// The pause between two passes is the flush interval, but at most this.
const MAX_SCRUB_PAUSE: Duration = Duration::from_secs(60);
/// A node hands over its leaderships while one checkpoint has been writing for this long.
const CHECKPOINT_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Acts on the corruption that reads and scrubs find.
pub(crate) struct DiskMonitor {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    store: Arc<ReplicaStore>,
    health: Arc<DiskHealth>,
}

impl DiskMonitor {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        store: &Arc<ReplicaStore>,
        health: &Arc<DiskHealth>,
    ) -> Self {
        Self { node: node.clone(), cluster: cluster.clone(), store: store.clone(), health: health.clone() }
    }

    /// Fails if a read has found corrupt rows and peers can restore them. The only replica instead
    /// keeps serving the intact rows.
    fn check_rows(&self) -> Result<(), NodeError> {
        let result = if self.cluster.has_other_replicas() {
            self.node.environment.rows.check_corruption()
        } else {
            Ok(())
        };
        result.map_err(NodeError::wrap_io_error("read rows"))
    }

    /// Returns the answer to a read that failed with `error`, after telling the shard about any corruption.
    pub(crate) fn report_read_failure(
        &self,
        group: GroupId,
        error: StoredReadError,
    ) -> Result<StoredReadFailure, NodeError> {
        let is_corrupt = self.store.list_corrupt_groups().contains(&group);
        let failure = match error {
            StoredReadError::Replan => return Ok(StoredReadFailure::Replan),
            // A later checkpoint has an object for the fragment, or has replaced it.
            StoredReadError::CorruptFragment if !is_corrupt => StoredReadFailure::Replan,
            StoredReadError::Corrupt | StoredReadError::CorruptFragment => StoredReadFailure::Corrupt,
            StoredReadError::Overloaded => StoredReadFailure::Overloaded,
            StoredReadError::ColdReadsOverloaded => StoredReadFailure::ColdReadsOverloaded,
            StoredReadError::Missing { key, replacement_count } => {
                StoredReadFailure::Missing { key, replacement_count }
            }
            StoredReadError::Unavailable => StoredReadFailure::Unavailable,
        };
        if is_corrupt {
            self.request_repair(group);
        }
        self.check_rows()?;
        Ok(failure)
    }

    fn request_repair(&self, group: GroupId) {
        let request = if self.store.has_proven_corruption(group) {
            WorkerRequest::RepairReplica(group)
        } else {
            WorkerRequest::RepairUnreadableReplica(group)
        };
        self.node.workers.send_to_owner(group, request);
    }

    pub(crate) async fn watch_disk(&self) -> Result<(), NodeError> {
        let watch_quarantine = self.health.quarantine.watch_files(&self.node);
        futures::try_join!(self.report_corruption(), self.scrub_fragments(), watch_quarantine).map(drop)
    }

    async fn report_corruption(&self) -> Result<(), NodeError> {
        let health = &self.health;
        loop {
            self.check_rows()?;
            let corrupt_groups = self.store.list_corrupt_groups();
            let corrupt_count = corrupt_groups.len();
            if health.corrupt_replica_count.swap(corrupt_count, Ordering::Relaxed) < corrupt_count {
                tracing::warn!(
                    corrupt_count,
                    has_other_replicas = self.cluster.has_other_replicas(),
                    "replicas have damaged hot files; each keeps its data until an intact peer replaces it"
                );
            }
            corrupt_groups.into_iter().for_each(|group| self.request_repair(group));

            let start_time = *health.checkpoint_start_time.lock();
            let is_stalled = start_time.is_some_and(|time| time.elapsed() >= CHECKPOINT_STALL_TIMEOUT);
            if health.is_checkpoint_stalled.swap(is_stalled, Ordering::Relaxed) != is_stalled {
                tracing::warn!(is_stalled, "a node declines leadership while its checkpoint is stalled");
            }
            sleep(REPAIR_INTERVAL).await;
        }
    }

    /// Returns the next cursor, or `None` at the end of a pass.
    async fn scrub_step(&self, cursor: ScrubCursor, byte_count: usize) -> Option<ScrubCursor> {
        let store = self.store.clone();
        let scrub = move || store.scrub_fragments(&cursor, byte_count);
        // The scrub reports only errors of the row store, which `check_rows` acts on.
        self.node.environment.executor.run(Priority::Background, scrub).await.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot list the fragments to scrub");
            None
        })
    }

    /// Performs one step of the check before a recovery. Every later report of a replica shows the corrupt fragments
    /// that it has found. Returns `None` for unreadable rows, on which this node is about to stop.
    pub(crate) async fn scrub_for_recovery(&self, progress: RecoveryScrub) -> Option<RecoveryScrub> {
        match progress {
            RecoveryScrub::Fragments(cursor) => {
                let next_cursor = self.scrub_step(cursor, RECOVERY_SCRUB_STEP_BYTES).await;
                self.store.list_corrupt_groups().into_iter().for_each(|group| self.request_repair(group));
                Some(next_cursor.map_or(RecoveryScrub::Rows(Bytes::new()), RecoveryScrub::Fragments))
            }
            RecoveryScrub::Rows(start_key) if self.cluster.has_other_replicas() => {
                let store = self.store.clone();
                let scrub = move || store.scrub_rows(start_key, RECOVERY_SCRUB_STEP_BYTES);
                let result = self.node.environment.executor.run(Priority::Background, scrub).await;
                let next_key =
                    result.inspect_err(|error| tracing::error!(%error, "cannot verify the rows")).ok()?;
                Some(next_key.map_or(RecoveryScrub::Finished, RecoveryScrub::Rows))
            }
            RecoveryScrub::Rows(_) | RecoveryScrub::Finished => Some(RecoveryScrub::Finished),
        }
    }

    async fn scrub_fragments(&self) -> Result<(), NodeError> {
        let mut cursor = ScrubCursor::default();
        loop {
            let next_cursor = self.scrub_step(cursor, SCRUB_STEP_BYTES).await;
            let pause = MAX_SCRUB_PAUSE.min(self.node.get_flush_interval());
            sleep(if next_cursor.is_some() { SCRUB_STEP_INTERVAL } else { pause }).await;
            cursor = next_cursor.unwrap_or_default();
        }
    }
}
