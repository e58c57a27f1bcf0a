//! Applies the rates that the node's pacer allows to late uploads, merges and cold reads. See `journal/background-pacing.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::Counter;
use crate::paced_put::PacedBody;

/// A timer fires up to this late, which must not lower the rate. So a transfer may start this early.
pub(crate) const TIMER_TOLERANCE: Duration = Duration::from_millis(2);

/// The compression ratio follows about the last 16 objects.
const SIZE_DECAY: f64 = 15.0 / 16.0;

/// What tiering and the node's pacer tell each other.
#[derive(Default)]
pub struct TieringPacing {
    /// Limits the uploads of a backlog.
    pub backlog_uploads: AdjustableRate,
    /// Limits merges. Erasure is counted here, but does not wait, because it has a deadline.
    pub rewrites: AdjustableRate,
    /// Limits large cold pages, and so the CPU time that history scans take from requests.
    pub scans: AdjustableRate,
    /// Limits the other cold pages that need a GET. Each counts as one byte, because its size hardly changes its CPU time.
    pub small_cold_reads: AdjustableRate,
    /// What the bytes that the led groups have added to their segments will take in objects, like the rates' bytes.
    pub ingested_bytes: Counter,
    /// Decaying sums of the stream bytes in recently encoded objects, and of those objects' sizes.
    encoded_sizes: Mutex<(f64, f64)>,
}

impl TieringPacing {
    pub(crate) fn record_encoding(&self, stream_bytes: usize, object_bytes: u64) {
        let sizes = &mut *self.encoded_sizes.lock();
        *sizes = (sizes.0 * SIZE_DECAY + stream_bytes as f64, sizes.1 * SIZE_DECAY + object_bytes as f64);
    }

    pub(crate) fn record_ingest(&self, byte_count: u64) {
        let (stream_bytes, object_bytes) = *self.encoded_sizes.lock();
        let ratio = if object_bytes < stream_bytes { object_bytes / stream_bytes } else { 1.0 };
        self.ingested_bytes.add((byte_count as f64 * ratio).ceil() as u64);
    }
}

/// A limit in bytes a second that can change while a transfer waits. Idle time earns no burst.
pub struct AdjustableRate {
    /// Changes only while `state` is locked.
    bytes_per_second: Arc<AtomicU64>,
    state: Mutex<RateState>,
    rate_changed: Notify,
    /// Orders the waiters. A cancelled one has charged nothing.
    turn: tokio::sync::Mutex<()>,
}

struct RateState {
    /// Invariant: at least `passed_bytes`. The next transfer starts when they are about equal.
    charged_bytes: f64,
    passed_bytes: f64,
    update_time: Instant,
}

impl Default for AdjustableRate {
    /// Has no limit.
    fn default() -> Self {
        let state = RateState { charged_bytes: 0.0, passed_bytes: 0.0, update_time: Instant::now() };
        Self {
            bytes_per_second: Arc::new(u64::MAX.into()),
            state: Mutex::new(state),
            rate_changed: Notify::new(),
            turn: Default::default(),
        }
    }
}

impl AdjustableRate {
    /// Also applies to the bytes that are charged and have not passed.
    pub fn set_bytes_per_second(&self, bytes_per_second: u64) {
        let _state = self.advance_state();
        self.bytes_per_second.store(bytes_per_second.max(1), Ordering::Relaxed);
        self.rate_changed.notify_waiters();
    }

    /// Returns the current limit.
    pub fn get_bytes_per_second(&self) -> u64 {
        self.bytes_per_second.load(Ordering::Relaxed)
    }

    /// Returns a body that leaves at this rate. It charges nothing.
    pub(crate) fn pace_body(&self, bytes: Bytes) -> PacedBody {
        PacedBody { bytes, bytes_per_second: self.bytes_per_second.clone() }
    }

    /// Returns the total of all transfers, each spread over the time that the limit gives it.
    pub fn get_passed_bytes(&self) -> u64 {
        self.advance_state().passed_bytes as u64
    }

    /// Delays later transfers for one that does not wait. Such delays do not add up, so they end soon after the last one.
    pub(crate) fn charge_unpaced_bytes(&self, byte_count: u64) {
        let mut state = self.advance_state();
        state.charged_bytes = state.charged_bytes.max(state.passed_bytes + byte_count as f64);
    }

    /// Waits until the earlier transfers have passed, and then charges `byte_count`.
    pub(crate) async fn wait_for_turn(&self, byte_count: u64) {
        let _turn = self.turn.lock().await;
        loop {
            let rate_change = self.rate_changed.notified();
            let delay = {
                let state = self.advance_state();
                Duration::from_secs_f64(
                    (state.charged_bytes - state.passed_bytes) / self.get_bytes_per_second() as f64,
                )
            };
            let delay = delay.saturating_sub(TIMER_TOLERANCE);
            if delay.is_zero() || timeout_at(Instant::now() + delay, rate_change).await.is_err() {
                break;
            }
        }
        self.advance_state().charged_bytes += byte_count as f64;
    }

    fn advance_state(&self) -> parking_lot::MutexGuard<'_, RateState> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let allowed_bytes = (now - state.update_time).as_secs_f64() * self.get_bytes_per_second() as f64;
        (state.passed_bytes, state.update_time) =
            (state.charged_bytes.min(state.passed_bytes + allowed_bytes), now);
        state
    }
}
