//! The checkpoint coordinator: saves all shards' changes atomically, then releases the WAL.
//!
//! Each group is captured at its own moment. The replay position is read before any capture, so a
//! WAL batch is either covered by the capture of its groups or replayed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tailwater_replica_store::{Checkpoint, GroupAction, GroupCheckpoint, StoreError};
use tailwater_replication::{CheckpointAction, encode_checkpoint_batch, encode_empty_batch};
use tailwater_types::{ClusterVersion, Priority};
use tokio::time::{Instant, sleep};

use crate::NodeError;
use crate::local_node::LocalNode;
use crate::shared::Shared;
use crate::worker_request::{Capture, WorkerRequest};

const MAX_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after each checkpoint. It lets requests, as for many snapshots, share one checkpoint.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
/// Uploads wait for a checkpoint for at most `flush_interval` divided by this. Sealing never stops
/// on a busy node, and each checkpoint rewrites the rows of all active streams.
const CHECKPOINTS_PER_FLUSH_INTERVAL: u32 = 4;
/// Each checkpoint trims and purges a bounded amount, so a backlog of that work shortens the interval.
const BACKLOG_CHECKPOINTS_PER_INTERVAL: u32 = 5;
/// While no group changes, the pause between such checkpoints is at most this multiple of their duration.
const IDLE_BACKLOG_PAUSE_FACTOR: u32 = 3;
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) async fn run_checkpoints(node: &LocalNode, shared: &Arc<Shared>) -> Result<(), NodeError> {
    futures::try_join!(shared.checkpoints.pace_move_requests(node), write_due_checkpoints(node, shared))
        .map(drop)
}

async fn write_due_checkpoints(node: &LocalNode, shared: &Arc<Shared>) -> Result<(), NodeError> {
    let get_interval = || MAX_INTERVAL.min(node.get_flush_interval());
    // Replicas that checkpoint at different moments do not slow a quorum down together.
    let mut deadline = Instant::now() + get_interval().mul_f64(node.generate_random_fraction());
    loop {
        let interval = get_interval();
        let upload_interval = interval.min(node.get_flush_interval() / CHECKPOINTS_PER_FLUSH_INTERVAL);
        deadline = deadline.min(Instant::now() + interval);
        let remaining_time = deadline.saturating_duration_since(Instant::now());
        let is_requested = shared.checkpoints.wait_for_request(upload_interval.min(remaining_time)).await;
        if is_requested || Instant::now() >= deadline {
            let start_time = Instant::now();
            deadline = start_time + interval;
            let group_count = write_checkpoint(node, shared).await?;
            if shared.store.is_maintenance_due(node.get_wall_time()) {
                deadline = deadline.min(Instant::now() + interval / BACKLOG_CHECKPOINTS_PER_INTERVAL);
                if group_count == 0 {
                    deadline =
                        deadline.min(Instant::now() + start_time.elapsed() * IDLE_BACKLOG_PAUSE_FACTOR);
                }
            }
            sleep(MIN_INTERVAL).await;
        }
    }
}

/// Returns the number of saved groups.
async fn write_checkpoint(node: &LocalNode, shared: &Arc<Shared>) -> Result<usize, NodeError> {
    let start_time = Instant::now();
    let is_forced = shared.checkpoints.take_forced_request();
    let wal_replay_from = shared.wal.queue.get_next_sequence();
    node.workers.call_all(WorkerRequest::BeginCheckpoint).await;
    let captures = capture_groups(node).await;
    if let Some((capture, _)) = captures.iter().find(|(capture, _)| capture.has_corrupt_entry) {
        return Err(NodeError::CorruptEntry(capture.group));
    }
    let wall_time = node.get_wall_time();
    if captures.is_empty() && !is_forced && !shared.store.is_maintenance_due(wall_time) {
        return Ok(0);
    }

    // An older binary must refuse the directory before it reads state that is newer than itself.
    node.raise_cluster_version(captures.iter().filter_map(find_cluster_version).max().unwrap_or_default())
        .await?;
    node.environment.rows.adopt_cluster_version(node.versions.get_cluster_version());
    let replaces_replica =
        captures.iter().any(|(capture, _)| !matches!(capture.action, CheckpointAction::Update(_)));
    if replaces_replica {
        // `minimum_next_sequence` must distinguish this checkpoint from all earlier ones.
        shared.wal.queue.submit(&encode_empty_batch());
    }
    // Recovery would take a checkpoint that is ahead of the synced WAL for a loss of data.
    let minimum_next_sequence = shared.wal.queue.get_next_sequence();
    wait_for_wal_sync(shared, minimum_next_sequence - 1).await;
    let (writer_shared, group_count) = (shared.clone(), captures.len());
    let has_cpu_pressure = !node.workers.mailboxes.get_cycle_length().is_zero();
    let disk = node.environment.disk.clone();
    let write = move || {
        let stream_bytes: u64 = captures.iter().map(count_stream_bytes).sum();
        let groups = captures.into_iter().map(convert_capture).collect();
        let checkpoint = Checkpoint { wal_replay_from, minimum_next_sequence, groups, has_cpu_pressure };
        let result = writer_shared.store.write_checkpoint(checkpoint, wall_time);
        // The store and the free space count these bytes now.
        if let Ok(available_bytes) = disk.get_available_bytes() {
            writer_shared.disk_space.lock().available_bytes = available_bytes;
        }
        writer_shared
            .checkpoints
            .pending_stream_bytes
            .fetch_sub(stream_bytes.cast_signed(), Ordering::Relaxed);
        result
    };
    *shared.disk_health.checkpoint_start_time.lock() = Some(Instant::now());
    node.environment.executor.run(Priority::Checkpoint, write).await.map_err(|error| match error {
        StoreError::Memory(..) => NodeError::Memory(error),
        error => NodeError::wrap_io_error("write a checkpoint")(error),
    })?;
    *shared.disk_health.checkpoint_start_time.lock() = None;

    if replaces_replica {
        let sequence = shared.wal.queue.submit(&encode_checkpoint_batch(minimum_next_sequence));
        wait_for_wal_sync(shared, sequence).await;
    }
    node.workers.call_all(WorkerRequest::FinishCheckpoint).await;
    shared.wal.queue.release_before(wal_replay_from);
    shared.checkpoints.committed_count.fetch_add(1, Ordering::Relaxed);
    shared.checkpoints.committed.notify_one();
    tracing::debug!(group_count, wal_replay_from, duration = ?start_time.elapsed(), "wrote a checkpoint");
    Ok(group_count)
}

async fn wait_for_wal_sync(shared: &Shared, sequence: u64) {
    while shared.wal.synced_sequence.load(Ordering::Acquire) < sequence {
        sleep(SYNC_POLL_INTERVAL).await;
    }
}

async fn capture_groups(node: &LocalNode) -> Vec<Capture> {
    let mut captures = Vec::new();
    loop {
        let previous_count = captures.len();
        captures.extend(node.workers.call_all(WorkerRequest::CaptureGroups).await.into_iter().flatten());
        if captures.len() == previous_count {
            return captures;
        }
    }
}

fn find_cluster_version((capture, snapshot): &Capture) -> Option<ClusterVersion> {
    match &capture.action {
        CheckpointAction::Update(changes) => Some(changes.as_ref()?.header.cluster_version),
        CheckpointAction::Install => Some(snapshot.as_ref()?.header.as_ref()?.cluster_version),
        CheckpointAction::Remove => None,
    }
}

fn count_stream_bytes((capture, _): &Capture) -> u64 {
    match &capture.action {
        CheckpointAction::Update(Some(changes)) => changes.get_stream_byte_count(),
        _ => 0,
    }
}

fn convert_capture((capture, snapshot): Capture) -> GroupCheckpoint {
    let action = match capture.action {
        CheckpointAction::Update(changes) => changes.map_or(GroupAction::Update(None), GroupAction::Encode),
        CheckpointAction::Install => GroupAction::Install(snapshot.expect("an accepted snapshot is staged")),
        CheckpointAction::Remove => GroupAction::Remove,
    };
    GroupCheckpoint {
        group: capture.group,
        raft_state: capture.raft_state,
        applied_index: capture.applied_index,
        action,
    }
}
