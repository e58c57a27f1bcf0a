//! Exponential backoff with seeded jitter.

use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Computes retry delays.
pub(crate) struct Backoff {
    initial_delay: Duration,
    max_delay: Duration,
    random: Mutex<SmallRng>,
}

impl Backoff {
    pub fn new(initial_delay: Duration, max_delay: Duration, seed: u64) -> Self {
        Self { initial_delay, max_delay, random: Mutex::new(SmallRng::seed_from_u64(seed)) }
    }

    /// Returns 50% to 100% of a limit that doubles with each failure after the first.
    pub fn draw_delay(&self, failure_count: u32) -> Duration {
        let factor = 2u32.saturating_pow(failure_count.saturating_sub(1));
        let limit = self.initial_delay.saturating_mul(factor).min(self.max_delay);
        self.random.lock().random_range(limit / 2..=limit)
    }
}
