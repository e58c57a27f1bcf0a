//! Notices whether a load balancer polls `/readyz`, and so needs time to learn of a shutdown.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The longest interval between the checks of a load balancer.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(35);

/// The time of the last check that passed.
#[derive(Default)]
pub(crate) struct HealthChecks(Mutex<Option<Instant>>);

impl HealthChecks {
    pub fn record_passed_check(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn is_polled(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < MAX_CHECK_INTERVAL)
    }
}
