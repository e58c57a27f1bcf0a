//! Fails cold reads at once while the object store answers no GET.
//!
//! A read that waits for the store holds memory on its leader and on the client's node. Without this limit, the
//! reads of an outage fill both budgets, and all further ones wait in vain. See `journal/cold-reads.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::StoredReadError;

/// An outage begins this long after a failed GET, unless one has been answered since.
const DETECTION_TIME: Duration = Duration::from_secs(2);
/// An outage ends this long after its last failed GET. Exceeds the timeout of a read.
const FAILURE_LIFETIME: Duration = Duration::from_secs(10);
/// This many GETs run during an outage, and the first answer ends it.
const MAX_PROBE_COUNT: usize = 16;

pub(super) struct OutageDetector {
    /// The first and the last failure since an answer.
    failure_times: Mutex<Option<(Instant, Instant)>>,
    probes: Semaphore,
}

impl Default for OutageDetector {
    fn default() -> Self {
        Self { failure_times: Mutex::default(), probes: Semaphore::new(MAX_PROBE_COUNT) }
    }
}

impl OutageDetector {
    /// The caller holds the result until its GET has ended.
    pub fn admit_get(&self) -> Result<Option<SemaphorePermit<'_>>, StoredReadError> {
        let has_outage = self.find_outage_start().is_some_and(|time| time.elapsed() >= DETECTION_TIME);
        has_outage.then(|| self.probes.try_acquire().map_err(|_| StoredReadError::Unavailable)).transpose()
    }

    pub fn record_get(&self, is_answered: bool) {
        let (now, start_time) = (Instant::now(), self.find_outage_start());
        *self.failure_times.lock() = (!is_answered).then(|| (start_time.unwrap_or(now), now));
    }

    fn find_outage_start(&self) -> Option<Instant> {
        let (first_time, last_time) = (*self.failure_times.lock())?;
        (last_time.elapsed() < FAILURE_LIFETIME).then_some(first_time)
    }
}
