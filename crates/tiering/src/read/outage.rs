//! Fails cold reads at once while the object store answers no GET.
//!
//! A read that waits for the store holds memory on its leader and on the client's node. Without this limit, the
//! reads of an outage fill both budgets, and all further ones poll for them. See `journal/cold-reads.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::StoredReadError;

/// An outage begins this long after a failed GET, unless one has been answered since.
const DETECTION_TIME: Duration = Duration::from_secs(2);
/// This many GETs run during an outage, and the first answer ends it.
const MAX_PROBE_COUNT: usize = 16;

pub(super) struct OutageDetector {
    first_failure_time: Mutex<Option<Instant>>,
    probes: Semaphore,
}

impl Default for OutageDetector {
    fn default() -> Self {
        Self { first_failure_time: Mutex::default(), probes: Semaphore::new(MAX_PROBE_COUNT) }
    }
}

impl OutageDetector {
    /// The caller holds the result until its GET has ended.
    pub fn admit_get(&self) -> Result<Option<SemaphorePermit<'_>>, StoredReadError> {
        let has_outage = self.first_failure_time.lock().is_some_and(|time| time.elapsed() >= DETECTION_TIME);
        has_outage.then(|| self.probes.try_acquire().map_err(|_| StoredReadError::Unavailable)).transpose()
    }

    pub fn record_get(&self, is_answered: bool) {
        let mut time = self.first_failure_time.lock();
        *time = (!is_answered).then(|| time.unwrap_or_else(Instant::now));
    }
}
