//! The queue in which a planned read waits for its budget. See `journal/read-admission.md`.
//!
//! Each client has at most one read at the budget, which serves them in order of arrival. So clients take turns.
//! A slow store can free nothing for seconds, so a part of the capacity is also kept for clients with no other read.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tailwater_budget::{Budget, Reservation};
use tailwater_types::{ClientId, RequestContext};
use tokio::time::{Instant, timeout};

/// The most reads that wait in one queue.
pub(super) const MAX_WAITER_COUNT: usize = 4096;
/// The capacity divided by this is kept for the clients that have no other read.
const SPARE_DIVISOR: usize = 8;
/// The mean time for which a permit is held follows about this many permits.
const HOLD_TIME_SAMPLE_COUNT: u32 = 32;
/// A read stops waiting this many mean hold times before its deadline. A later start would probably waste its permit.
const RESERVED_HOLD_TIME_COUNT: u32 = 2;

/// Limits the memory and the number of the running reads of one kind.
pub(super) struct ReadQueue {
    budget: Budget,
    /// The capacity of `budget`.
    capacity_bytes: usize,
    /// No read waits for this one.
    spare_budget: Budget,
    /// No read is charged less, which limits their number.
    min_charged_bytes: usize,
    state: Mutex<QueueState>,
}

#[derive(Default)]
struct QueueState {
    /// Has an entry for each client with a [`Waiter`].
    clients: FxHashMap<ClientId, ClientQueue>,
    /// Has an entry for each client with a [`ReadPermit`].
    permit_counts: FxHashMap<ClientId, usize>,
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
        let spare_bytes = capacity_bytes / SPARE_DIVISOR;
        let budget = Budget::new(capacity_bytes - spare_bytes);
        Arc::new(Self {
            capacity_bytes: budget.get_capacity_bytes(),
            spare_budget: Budget::new(spare_bytes),
            min_charged_bytes: (capacity_bytes / max_running_count.max(1))
                .clamp(1, budget.get_capacity_bytes()),
            budget,
            state: Mutex::default(),
        })
    }

    pub fn get_budget(&self) -> &Budget {
        &self.budget
    }

    /// Adds a read of `byte_count` bytes. Returns `None` if it would probably wait longer than `context` allows.
    pub fn add_waiter(self: &Arc<Self>, context: RequestContext, byte_count: usize) -> Option<Waiter> {
        let byte_count = byte_count.clamp(self.min_charged_bytes, self.capacity_bytes);
        let (client_id, mut state) = (context.client_id, self.state.lock());
        let reserved_time = state.mean_hold_time * RESERVED_HOLD_TIME_COUNT;
        let max_wait =
            context.get_max_queue_time().min(context.get_remaining_time().saturating_sub(reserved_time));
        let own_bytes = state.clients.get(&client_id).map_or(0, |client| client.waiting_bytes);
        // The last quarter is for clients that have no waiter yet.
        let max_waiter_count = if own_bytes == 0 { MAX_WAITER_COUNT } else { MAX_WAITER_COUNT / 4 * 3 };
        // Each client is served about as much as this one before this read starts.
        let client_count = state.clients.len() + usize::from(own_bytes == 0);
        let needed_bytes = ((own_bytes + byte_count) * client_count).min(state.waiting_bytes + byte_count);
        let missing_bytes = (self.budget.get_used_bytes() + needed_bytes).saturating_sub(self.capacity_bytes);
        // By Little's law, a full budget frees its capacity once in each `mean_hold_time`.
        let expected_wait = state.mean_hold_time.mul_f64(missing_bytes as f64 / self.capacity_bytes as f64);
        let is_only_read = own_bytes == 0 && !state.permit_counts.contains_key(&client_id);
        let spare_reservation = (is_only_read && missing_bytes > 0)
            .then(|| self.spare_budget.try_reserve_bytes(byte_count))
            .flatten();
        if spare_reservation.is_none() && (state.waiter_count >= max_waiter_count || expected_wait > max_wait)
        {
            return None;
        }
        state.waiter_count += 1;
        state.waiting_bytes += byte_count;
        let client = state.clients.entry(client_id).or_default();
        client.waiting_bytes += byte_count;
        Some(Waiter {
            queue: self.clone(),
            client_id,
            turn: client.turn.clone(),
            byte_count,
            max_wait,
            spare_reservation,
        })
    }
}

/// A read in a [`ReadQueue`]. It leaves the queue on drop.
pub(super) struct Waiter {
    queue: Arc<ReadQueue>,
    client_id: ClientId,
    turn: Arc<tokio::sync::Mutex<()>>,
    byte_count: usize,
    max_wait: Duration,
    spare_reservation: Option<Reservation>,
}

impl Waiter {
    /// Returns `None` if the wait is longer than the read's context allows.
    pub async fn wait_for_permit(mut self) -> Option<ReadPermit> {
        let spare_reservation = self.spare_reservation.take();
        let reserve_bytes = async {
            let _turn = self.turn.lock().await;
            self.queue.budget.reserve_bytes(self.byte_count).await
        };
        let reservation = match spare_reservation {
            Some(reservation) => reservation,
            None => timeout(self.max_wait, reserve_bytes).await.ok()?,
        };
        let (queue, client_id) = (self.queue.clone(), self.client_id);
        *queue.state.lock().permit_counts.entry(client_id).or_default() += 1;
        Some(ReadPermit { queue, client_id, start_time: Instant::now(), _reservation: reservation })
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
    client_id: ClientId,
    start_time: Instant,
    _reservation: Reservation,
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        let QueueState { permit_counts, mean_hold_time: mean, .. } = &mut *self.queue.state.lock();
        if let Some(permit_count @ 2..) = permit_counts.remove(&self.client_id) {
            permit_counts.insert(self.client_id, permit_count - 1);
        }
        *mean = (*mean * (HOLD_TIME_SAMPLE_COUNT - 1) + self.start_time.elapsed()) / HOLD_TIME_SAMPLE_COUNT;
    }
}
