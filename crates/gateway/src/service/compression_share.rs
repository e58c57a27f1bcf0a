//! Limits the compression that a worker accepts beside live traffic. See `journal/mass-resume.md`.
//!
//! Compression is optional. A response beyond the limit is sent uncompressed at once, instead of waiting for its turns.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// Estimates of the CPU time for one response, with its sample, and for each of its bytes.
const RESPONSE_TIME: Duration = Duration::from_micros(50);
const BYTE_TIME: Duration = Duration::from_nanos(10);
/// Compression gets one part in this many of the worker's time.
const TIME_DIVISOR: u32 = 8;
/// The share of this much time may be used in advance.
const MAX_ADVANCE_TIME: Duration = Duration::from_secs(1);

/// Holds the time until which the share is used.
pub(super) struct CompressionShare(Cell<Instant>);

impl CompressionShare {
    pub fn new() -> Self {
        Self(Cell::new(Instant::now()))
    }

    /// Returns whether a body of `byte_count` bytes may be compressed, and if so charges it.
    pub fn try_charge_body(&self, byte_count: u64) -> bool {
        let now = Instant::now();
        let is_available = self.0.get() <= now + MAX_ADVANCE_TIME;
        if is_available {
            let cpu_time = RESPONSE_TIME + BYTE_TIME * u32::try_from(byte_count).unwrap_or(u32::MAX);
            self.0.update(|time| time.max(now) + (cpu_time * TIME_DIVISOR).min(10 * MAX_ADVANCE_TIME));
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn admit_bodies_at_the_rate_of_the_share() {
        let share = CompressionShare::new();
        let count_admitted = || (0..1000).filter(|_| share.try_charge_body(995_000)).count();
        assert_eq!(count_admitted(), 13);
        tokio::time::advance(Duration::from_millis(800)).await;
        assert_eq!(count_admitted(), 10);
    }
}
