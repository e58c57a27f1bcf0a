//! Limits on memory and bandwidth that tasks wait for, in order of arrival.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

/// The memory that one semaphore permit stands for.
const PERMIT_BYTES: usize = 1024;

/// An amount of memory that tasks reserve before they allocate it.
pub(crate) struct MemoryBudget {
    semaphore: Arc<Semaphore>,
    permit_count: usize,
}

/// Reserved memory, which returns to its budget on drop.
pub(crate) struct Reservation(OwnedSemaphorePermit);

impl MemoryBudget {
    pub fn new(byte_count: usize) -> Self {
        let permit_count = (byte_count / PERMIT_BYTES).clamp(1, u32::MAX as usize / 8);
        Self { semaphore: Arc::new(Semaphore::new(permit_count)), permit_count }
    }

    /// Waits for `byte_count` bytes. A request above the whole budget receives the whole budget.
    pub async fn reserve_bytes(&self, byte_count: usize) -> Reservation {
        let permit = self.semaphore.clone().acquire_many_owned(self.count_permits(byte_count)).await;
        Reservation(permit.expect("the semaphore is never closed"))
    }

    /// Like [`Self::reserve_bytes`], but returns `None` instead of waiting.
    pub fn try_reserve_bytes(&self, byte_count: usize) -> Option<Reservation> {
        self.semaphore.clone().try_acquire_many_owned(self.count_permits(byte_count)).ok().map(Reservation)
    }

    fn count_permits(&self, byte_count: usize) -> u32 {
        byte_count.div_ceil(PERMIT_BYTES).min(self.permit_count) as u32
    }
}

impl Reservation {
    /// Returns all but `byte_count` bytes to the budget.
    pub fn shrink_to(&mut self, byte_count: usize) {
        drop(self.0.split(self.0.num_permits().saturating_sub(byte_count.div_ceil(PERMIT_BYTES))));
    }
}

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
