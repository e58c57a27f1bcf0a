//! The tasks that keep the disk in order and serve other nodes' snapshots.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use tailwater_replica_store::{SnapshotServer, StoreStats};
use tailwater_types::{GroupId, Priority, Trust};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{sleep, timeout};

use crate::checkpoint::run_checkpoints;
use crate::disk_space::DiskSpace;
use crate::jobs::run_jobs;
use crate::local_node::LocalNode;
use crate::shared::{MaintenanceJob, Shared};
use crate::{JoinedNode, NodeError, RunningNode};

const REJOIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A compaction step that lacks disk space is tried again after this long, even without a checkpoint.
const COMPACTION_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A WAL of this size starts a checkpoint, which bounds the disk space and the replay at a restart.
const MAX_WAL_BYTES: u64 = 256 << 20;

pub(crate) async fn run_maintenance(
    joined: &JoinedNode,
    running: &RunningNode,
    jobs: UnboundedReceiver<MaintenanceJob>,
    snapshot_server: SnapshotServer,
) -> Result<(), NodeError> {
    let RunningNode { node, shared, .. } = running;
    futures::try_join!(
        run_checkpoints(node, shared),
        run_jobs(jobs, |job| job.run(node, shared)),
        maintain_disk(node, shared, joined.is_store_local.load(Ordering::Relaxed)),
        compact_rows(node, shared),
        crate::erasure::erase_superseded_files(node, shared),
        running.disk_monitor.watch_disk(),
        running.forced_recovery.watch_recovery_record(),
        running.forced_recovery.finish_earlier_recoveries().map(Ok),
        running.retention.maintain_retention().map(Ok),
        joined.duplicate_detector.watch_for_duplicate(&running.shared.active_runs),
        running.directory_check.check_directory().map(Ok),
        // A publication deletes the positions that the check looks for.
        (running.directory_check.wait_for_verdicts())
            .then(|()| running.position_publisher.publish_wal_positions())
            .map(Ok),
        running.directory_check.resolve_origin().map(Ok),
        joined.fingerprints.delete_stop_objects(&joined.binding).map(Ok),
        joined.fingerprints.rotate_periodically(&shared.wal).map(Ok),
        discard_displaced_position(node, running.cluster.get_map().get_metadata_group()).map(Ok),
        snapshot_server.run().map(Ok),
    )?;
    Ok(())
}

/// Prepares WAL files, and watches the free space and the replica store's write errors.
async fn maintain_disk(node: &LocalNode, shared: &Shared, is_store_local: bool) -> Result<(), NodeError> {
    let max_wal_bytes = MAX_WAL_BYTES.min(node.config.memory_budget_bytes / 2);
    let reserved_bytes = node.config.get_budgets().reserved_disk_bytes;
    let mut was_full = false;
    loop {
        shared.wal.queue.set_min_available_bytes(shared.disk_space.lock().get_append_limit_bytes());
        let (queue, disk) = (shared.wal.queue.clone(), node.environment.disk.clone());
        // Commits are slower without prepared files, so this must not queue behind uploads.
        let check_disk = move || queue.maintain_files().and_then(|()| disk.get_available_bytes());
        let result = node.environment.executor.run(Priority::Foreground, check_disk).await;
        let available_bytes = match result {
            Err(error) if error.kind() == std::io::ErrorKind::StorageFull => 0,
            result => result.map_err(NodeError::wrap_io_error("prepare WAL files"))?,
        };
        let StoreStats { hot_file_bytes, untiered_bytes, .. } = shared.store.get_stats();
        let (rows, pending_bytes) = (node.environment.rows.get_usage(), shared.get_pending_stream_bytes());
        let upload_reserve_bytes = if is_store_local { untiered_bytes + pending_bytes } else { 0 };
        let space = DiskSpace { available_bytes, reserved_bytes, rows, hot_file_bytes, upload_reserve_bytes };
        let is_full = space.is_full();
        shared.tiering.set_disk_full(is_full);
        shared.tiering.set_disk_exhausted(space.is_exhausted());
        shared.tiering.set_free_disk_bytes(available_bytes, space.get_append_limit_bytes().saturating_mul(2));
        if is_store_local {
            shared.tiering.set_available_disk_bytes(available_bytes, space.get_bucket_margins());
        }
        *shared.disk_space.lock() = space;
        shared.store.set_unsaved_bytes(pending_bytes);
        if std::mem::replace(&mut was_full, is_full) != is_full {
            tracing::warn!(
                is_full,
                available_bytes,
                reserved_bytes = space.get_append_limit_bytes(),
                "free disk space crossed the limit for appends"
            );
        }
        if shared.wal.queue.get_live_bytes() > max_wal_bytes {
            shared.checkpoints.request_now();
        }
        // A write error outside a checkpoint, as in a snapshot fetch, also requires a restart. The forced
        // checkpoint returns that error and stops the node.
        if shared.store.has_write_failed() {
            shared.checkpoints.force_checkpoint();
        }
        sleep(DISK_CHECK_INTERVAL).await;
    }
}

async fn compact_rows(node: &LocalNode, shared: &Shared) -> Result<(), NodeError> {
    loop {
        let rows = node.environment.rows.clone();
        let result = node.environment.executor.run(Priority::Compaction, move || rows.compact()).await;
        if !result.map_err(NodeError::wrap_io_error("compact the row store"))? {
            timeout(COMPACTION_RETRY_INTERVAL, shared.checkpoints.committed.notified()).await.ok();
        }
    }
}

/// Once a replica of this directory votes, the directory that it has displaced on this machine counts as rolled back.
/// The metadata group elects a leader on any directory, so it counts only as the node's only group.
async fn discard_displaced_position(node: &LocalNode, metadata_group: GroupId) {
    let marker = &node.environment.marker;
    while marker.load_displaced_position().is_some() {
        let statuses = node.workers.list_group_statuses().await;
        let mut verified = statuses.iter().filter(|status| status.trust == Trust::Verified);
        if verified.any(|status| status.group != metadata_group || statuses.len() == 1) {
            return marker.store_displaced_position(None);
        }
        sleep(REJOIN_POLL_INTERVAL).await;
    }
}
