//! The queue in which a planned read waits for its budget. See `journal/read-admission.md`.
//!
//! Each client has at most one read at the budget, which serves them in order of arrival. So clients take turns.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tailwater_budget::{Budget, Reservation};
use tailwater_types::{ClientId, RequestContext};
use tokio::time::{Instant, timeout};

/// The most reads that wait in one queue.
pub(super) const MAX_WAITER_COUNT: usize = 4096;
/// The mean time for which a permit is held follows about this many permits.
const HOLD_TIME_SAMPLE_COUNT: u32 = 32;

/// Limits the memory and the number of the running reads of one kind.
pub(super) struct ReadQueue {
    budget: Budget,
    capacity_bytes: usize,
    /// No read is charged less, which limits their number.
    min_charged_bytes: usize,
    state: Mutex<QueueState>,
}

#[derive(Default)]
struct QueueState {
    /// Has an entry for each client with a [`Waiter`].
    clients: FxHashMap<ClientId, ClientQueue>,
    waiter_count: usize,
    waiting_bytes: usize,
    mean_hold_time: Duration,
}

#[derive(Default)]
struct ClientQueue {
    /// Locked by the client's read that waits at the budget. The others wait for it in order of arrival.
    turn: Arc<tokio::sync::Mutex<()>>,
    waiting_bytes: usize,
}

impl ReadQueue {
    pub fn new(capacity_bytes: usize, max_running_count: usize) -> Arc<Self> {
        let budget = Budget::new(capacity_bytes);
        let capacity_bytes = budget.get_capacity_bytes();
        let min_charged_bytes = (capacity_bytes / max_running_count.max(1)).max(1);
        Arc::new(Self { budget, capacity_bytes, min_charged_bytes, state: Mutex::default() })
    }

    /// Adds a read of `byte_count` bytes. Returns `None` if it would probably wait longer than `context` allows.
    pub fn add_waiter(self: &Arc<Self>, context: RequestContext, byte_count: usize) -> Option<Waiter> {
        let byte_count = byte_count.clamp(self.min_charged_bytes, self.capacity_bytes);
        let (client_id, max_wait) = (context.client_id, context.get_max_queue_time());
        let mut state = self.state.lock();
        let own_bytes = state.clients.get(&client_id).map_or(0, |client| client.waiting_bytes);
        // The last quarter is for clients that have no waiter yet.
        let max_waiter_count = if own_bytes == 0 { MAX_WAITER_COUNT } else { MAX_WAITER_COUNT / 4 * 3 };
        // Each client is served about as much as this one before this read starts.
        let client_count = state.clients.len() + usize::from(own_bytes == 0);
        let needed_bytes = ((own_bytes + byte_count) * client_count).min(state.waiting_bytes + byte_count);
        let missing_bytes = (self.budget.get_used_bytes() + needed_bytes).saturating_sub(self.capacity_bytes);
        // By Little's law, a full budget frees its capacity once in each `mean_hold_time`.
        let expected_wait = state.mean_hold_time.mul_f64(missing_bytes as f64 / self.capacity_bytes as f64);
        if state.waiter_count >= max_waiter_count || expected_wait > max_wait {
            return None;
        }
        state.waiter_count += 1;
        state.waiting_bytes += byte_count;
        let client = state.clients.entry(client_id).or_default();
        client.waiting_bytes += byte_count;
        Some(Waiter { queue: self.clone(), client_id, turn: client.turn.clone(), byte_count, max_wait })
    }
}

/// A read in a [`ReadQueue`]. It leaves the queue on drop.
pub(super) struct Waiter {
    queue: Arc<ReadQueue>,
    client_id: ClientId,
    turn: Arc<tokio::sync::Mutex<()>>,
    byte_count: usize,
    max_wait: Duration,
}

impl Waiter {
    /// Returns `None` if the wait is longer than the read's context allows.
    pub async fn wait_for_permit(self) -> Option<ReadPermit> {
        let reserve_bytes = async {
            let _turn = self.turn.lock().await;
            self.queue.budget.reserve_bytes(self.byte_count).await
        };
        let reservation = timeout(self.max_wait, reserve_bytes).await.ok()?;
        Some(ReadPermit { queue: self.queue.clone(), start_time: Instant::now(), _reservation: reservation })
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.waiter_count -= 1;
        state.waiting_bytes -= self.byte_count;
        let client = state.clients.get_mut(&self.client_id).expect("a waiter's client has an entry");
        client.waiting_bytes -= self.byte_count;
        if client.waiting_bytes == 0 {
            state.clients.remove(&self.client_id);
        }
    }
}

/// A running read's part of the budget. Its drop wakes the next waiter.
pub(super) struct ReadPermit {
    queue: Arc<ReadQueue>,
    start_time: Instant,
    _reservation: Reservation,
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        let mean = &mut self.queue.state.lock().mean_hold_time;
        *mean = (*mean * (HOLD_TIME_SAMPLE_COUNT - 1) + self.start_time.elapsed()) / HOLD_TIME_SAMPLE_COUNT;
    }
}
