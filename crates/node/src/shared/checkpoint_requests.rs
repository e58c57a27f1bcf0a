//! Requests for a checkpoint, and the notice of its commit.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::NodeError;
use crate::local_node::LocalNode;

/// The mean time between the checkpoints that moves request. Each one saves all changed groups, and
/// eight a second tripled the p99 of live traffic (journal/placement.md).
const MOVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CheckpointState {
    requested: Notify,
    requested_for_move: Notify,
    is_upload_waiting: AtomicBool,
    is_forced: AtomicBool,
    /// Notified after each checkpoint.
    pub committed: Notify,
    pub committed_count: AtomicU64,
    /// The applied stream bytes that no checkpoint has. Workers add theirs once in a tick, so it can briefly be negative.
    pub pending_stream_bytes: AtomicI64,
}

impl CheckpointState {
    pub fn request_now(&self) {
        self.requested.notify_one();
    }

    /// Requests a checkpoint that is written even if nothing has changed.
    pub fn force_checkpoint(&self) {
        self.is_forced.store(true, Ordering::Release);
        self.request_now();
    }

    pub fn request_for_move(&self) {
        self.requested_for_move.notify_one();
    }

    /// Turns the requests of moves into about one checkpoint in each [`MOVE_INTERVAL`]. The jitter keeps
    /// a group's replicas from checkpointing together.
    pub async fn pace_move_requests(&self, node: &LocalNode) -> Result<(), NodeError> {
        loop {
            self.requested_for_move.notified().await;
            self.request_now();
            sleep(MOVE_INTERVAL.mul_f64(0.75 + 0.5 * node.generate_random_fraction())).await;
        }
    }

    pub fn request_for_upload(&self) {
        self.is_upload_waiting.store(true, Ordering::Relaxed);
    }

    /// Returns whether a checkpoint was requested within `max_wait`, or an upload has asked for one since the last call.
    pub async fn wait_for_request(&self, max_wait: Duration) -> bool {
        let is_requested = timeout(max_wait, self.requested.notified()).await.is_ok();
        self.is_upload_waiting.swap(false, Ordering::Relaxed) || is_requested
    }

    /// Returns whether [`Self::force_checkpoint`] was called since the last call.
    pub fn take_forced_request(&self) -> bool {
        self.is_forced.swap(false, Ordering::Acquire)
    }
}
