//! Bounds the repeated requests of tails that wait for their token's verification. See `journal/reader-admission.md`.
//!
//! A waiting request costs only memory, so it is held. But a client that times out gets no `Retry-After`, and thousands
//! of them would take the time that opens tails. While they keep doing so, requests are refused before their timeout.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

use super::retry_schedule::MeteredSlotQueue;

/// A refused reader has no priority while it is away. So refusals come early only once the abandoned requests exceed the
/// verified ones by this part of the waiting ones, and by `MIN_ABANDONED_SURPLUS`.
const MAX_ABANDONED_PERCENT: u32 = 150;
const MIN_ABANDONED_SURPLUS: u32 = 256;
const EARLY_REFUSAL_DURATION: Duration = Duration::from_secs(20);
/// Idle readers return at this multiple of the rate of verifications. A request costs about a third of an opened tail.
const RETRY_RATE_PERCENT: u64 = 200;
const MIN_RETRY_RATE: u32 = 200;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(40);

pub(super) struct TailTimeouts {
    waiter_count: Cell<u32>,
    /// The maximum of `waiter_count` since `abandoned_surplus` was zero.
    peak_waiter_count: Cell<u32>,
    abandoned_surplus: Cell<u32>,
    early_refusal_end: Cell<Instant>,
    verified_count: Cell<u64>,
    idle_retries: MeteredSlotQueue,
}

/// One waiting request.
pub(super) struct TailWaiter<'a> {
    timeouts: &'a TailTimeouts,
    /// A drop after this time means that the client has timed out.
    pub abandonment_time: Option<Instant>,
}

impl Drop for TailWaiter<'_> {
    fn drop(&mut self) {
        if self.abandonment_time.is_some_and(|time| time <= Instant::now()) {
            self.timeouts.record_abandonment();
        }
        self.timeouts.waiter_count.update(|count| count - 1);
    }
}

impl TailTimeouts {
    pub fn new() -> Self {
        Self {
            waiter_count: Cell::new(0),
            peak_waiter_count: Cell::new(0),
            abandoned_surplus: Cell::new(0),
            early_refusal_end: Cell::new(Instant::now()),
            verified_count: Cell::new(0),
            idle_retries: MeteredSlotQueue::with_initial_max_delay(MAX_RETRY_DELAY),
        }
    }

    pub fn add_waiter(&self, abandonment_time: Option<Instant>) -> TailWaiter<'_> {
        self.waiter_count.update(|count| count + 1);
        TailWaiter { timeouts: self, abandonment_time }
    }

    pub fn record_verification(&self) {
        self.abandoned_surplus.update(|surplus| surplus.saturating_sub(1));
        self.verified_count.update(|count| count + 1);
        self.idle_retries.sample_rate(Instant::now(), self.get_slot_count());
    }

    fn record_abandonment(&self) {
        let surplus = self.abandoned_surplus.get();
        let peak_count =
            self.waiter_count.get().max(if surplus == 0 { 0 } else { self.peak_waiter_count.get() });
        self.peak_waiter_count.set(peak_count);
        self.abandoned_surplus.set(surplus + 1);
        if surplus >= MIN_ABANDONED_SURPLUS.max(peak_count * MAX_ABANDONED_PERCENT / 100) {
            self.abandoned_surplus.set(0);
            self.early_refusal_end.set(Instant::now() + EARLY_REFUSAL_DURATION);
        }
    }

    pub fn refuses_early(&self) -> bool {
        Instant::now() < self.early_refusal_end.get()
    }

    /// Returns the seconds after which a reader returns whose watch has found no bytes.
    pub fn reserve_idle_slot(&self) -> u16 {
        self.idle_retries.reserve_slot(Instant::now(), self.get_slot_count(), MIN_RETRY_RATE, MAX_RETRY_DELAY)
    }

    fn get_slot_count(&self) -> u64 {
        self.verified_count.get() * RETRY_RATE_PERCENT / 100
    }
}
