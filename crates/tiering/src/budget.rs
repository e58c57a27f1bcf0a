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

/// Paces work to a number of bytes per second. Idle time earns no burst.
pub(crate) struct RateLimit {
    bytes_per_second: u64,
    next_start: Mutex<Instant>,
}

impl RateLimit {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), next_start: Mutex::new(Instant::now()) }
    }

    /// Waits until the earlier callers' bytes have passed.
    pub async fn wait_for_bytes(&self, byte_count: u64) {
        let start = {
            let mut next_start = self.next_start.lock();
            let start = Instant::now().max(*next_start);
            *next_start = start + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
            start
        };
        sleep_until(start).await;
    }
}
