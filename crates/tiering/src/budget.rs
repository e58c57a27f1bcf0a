//! Limits on concurrency and bandwidth that tasks wait for, in order of arrival.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

/// A number of operations that may run at once.
pub(crate) struct ConcurrencyLimit(Semaphore);

impl ConcurrencyLimit {
    pub fn new(slot_count: usize) -> Self {
        Self(Semaphore::new(slot_count.max(1)))
    }

    pub async fn acquire_slot(&self) -> SemaphorePermit<'_> {
        self.0.acquire().await.expect("the semaphore is never closed")
    }

    pub fn try_acquire_slot(&self) -> Option<SemaphorePermit<'_>> {
        self.0.try_acquire().ok()
    }
}

/// Limits the PUTs in flight to what the link carries within their timeouts.
pub(crate) struct UploadWindow {
    slots: Semaphore,
    max_slot_count: usize,
    size: Mutex<WindowSize>,
}

struct WindowSize {
    slot_count: usize,
    /// The slow answers since `slot_count` last changed.
    slow_answer_count: usize,
}

impl UploadWindow {
    /// So many PUTs that hang do not yet block all others.
    const MIN_SLOT_COUNT: usize = 4;
    /// A window of slow answers adds a slot, but at most this many are needed.
    const MAX_SLOW_ANSWERS_PER_SLOT: usize = 16;

    pub fn new(max_slot_count: usize) -> Self {
        let max_slot_count = max_slot_count.max(Self::MIN_SLOT_COUNT);
        let size = Mutex::new(WindowSize { slot_count: max_slot_count, slow_answer_count: 0 });
        Self { slots: Semaphore::new(max_slot_count), max_slot_count, size }
    }

    pub async fn acquire_slot(&self) -> SemaphorePermit<'_> {
        self.slots.acquire().await.expect("the semaphore is never closed")
    }

    /// Ends a PUT that took `duration`. Its `timeout` removes the slot, and an answer in a third of that adds one.
    /// Slower answers add slots gradually, because the store's latency may not depend on the concurrency.
    pub fn release_slot(&self, slot: SemaphorePermit<'_>, duration: Duration, timeout: Duration) {
        let WindowSize { slot_count, slow_answer_count } = &mut *self.size.lock();
        if duration >= timeout {
            *slow_answer_count = 0;
            if *slot_count > Self::MIN_SLOT_COUNT {
                *slot_count -= 1;
                slot.forget();
            }
        } else if *slot_count < self.max_slot_count {
            *slow_answer_count += 1;
            if duration < timeout / 3
                || *slow_answer_count >= Self::MAX_SLOW_ANSWERS_PER_SLOT.min(*slot_count)
            {
                (*slot_count, *slow_answer_count) = (*slot_count + 1, 0);
                self.slots.add_permits(1);
            }
        }
    }
}

/// Paces work to a number of bytes per second. Idle time earns no burst.
pub(crate) struct RateLimit {
    get_bytes_per_second: Box<dyn Fn() -> u64 + Send + Sync>,
    next_start: Mutex<Instant>,
}

impl RateLimit {
    pub fn new(bytes_per_second: u64) -> Self {
        Self::follow_rate(move || bytes_per_second)
    }

    /// Creates a limit that asks for the current rate at each use.
    pub fn follow_rate(get_bytes_per_second: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self { get_bytes_per_second: Box::new(get_bytes_per_second), next_start: Mutex::new(Instant::now()) }
    }

    /// Waits until the earlier callers' bytes have passed.
    pub async fn wait_for_bytes(&self, byte_count: u64) {
        sleep_until(self.add_bytes(byte_count)).await;
    }

    /// Delays later callers by `byte_count`. Returns when the earlier callers' bytes have passed.
    pub fn add_bytes(&self, byte_count: u64) -> Instant {
        let mut next_start = self.next_start.lock();
        let start = Instant::now().max(*next_start);
        *next_start =
            start + Duration::from_secs_f64(byte_count as f64 / (self.get_bytes_per_second)().max(1) as f64);
        start
    }
}
