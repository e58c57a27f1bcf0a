//! Small synchronization types for the tasks of one run.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::run_state::report_violation;

/// A condition that becomes true once.
#[derive(Default)]
pub(crate) struct Flag {
    is_raised: Cell<bool>,
    raised: Notify,
}

impl Flag {
    pub fn raise(&self) {
        self.is_raised.set(true);
        self.raised.notify_waiters();
    }

    pub fn is_raised(&self) -> bool {
        self.is_raised.get()
    }

    pub async fn wait_until_raised(&self) {
        if !self.is_raised() {
            self.raised.notified().await;
        }
    }

    /// Sleeps for `duration`, or until the flag is raised. Returns whether it is still not raised.
    pub async fn sleep_unless_raised(&self, duration: Duration) -> bool {
        tokio::time::timeout(duration, self.wait_until_raised()).await.is_err()
    }
}

/// Ends a fault when it is dropped.
#[must_use]
pub(crate) struct FaultGuard(Option<Box<dyn FnOnce()>>);

impl FaultGuard {
    pub fn new(end_fault: impl FnOnce() + 'static) -> Self {
        Self(Some(Box::new(end_fault)))
    }
}

impl Drop for FaultGuard {
    fn drop(&mut self) {
        if let Some(end_fault) = self.0.take() {
            end_fault();
        }
    }
}

/// Polls `condition` until it succeeds. After `timeout`, its last error is a violation of `check`.
pub(crate) async fn wait_until(
    check: &'static str,
    timeout: Duration,
    mut condition: impl FnMut() -> Result<(), String>,
) {
    let deadline = Instant::now() + timeout;
    while let Err(cause) = condition() {
        if Instant::now() >= deadline {
            report_violation(check, format!("after {timeout:?}: {cause}"));
        }
        sleep(Duration::from_millis(100)).await;
    }
}
