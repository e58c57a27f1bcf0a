//! Adapts the number of transfers from one source, and their timeout, to the time that its pages take.
//!
//! Each transfer has one page in transit, so on a slow link the pages wait for each other. A request that times out
//! does not remove its page from that queue, and its repetition adds another. See `journal/catch-up.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::SnapshotConfig;

/// What a receiver has learned about the path from one source.
#[derive(Debug)]
pub(super) struct Congestion {
    max_running_count: usize,
    /// The requests before this time were sent under a higher `max_running_count`.
    reduced_at: Option<Instant>,
    /// The longest recent delay of a response.
    response_delay: Duration,
    /// The timeout of the last request, if it has expired.
    expired_timeout: Duration,
}

impl Default for Congestion {
    fn default() -> Self {
        let (reduced_at, response_delay, expired_timeout) = Default::default();
        Self { max_running_count: usize::MAX, reduced_at, response_delay, expired_timeout }
    }
}

impl Congestion {
    pub fn get_max_running_count(&self) -> usize {
        self.max_running_count
    }

    /// Returns the timeout of a new request.
    pub fn get_timeout(&self, config: &SnapshotConfig) -> Duration {
        limit_timeout(2 * self.response_delay.max(self.expired_timeout), config)
    }

    /// Returns the timeout of a pending request, which grows while the responses before it arrive ever later.
    pub fn extend_timeout(&self, timeout: Duration, config: &SnapshotConfig) -> Duration {
        timeout.max(limit_timeout(2 * self.response_delay, config))
    }

    /// Records the response to a request that was sent at `start_time`.
    pub fn record_response(&mut self, start_time: Instant, running_count: usize, config: &SnapshotConfig) {
        let delay = start_time.elapsed();
        (self.response_delay, self.expired_timeout) = (delay.max(self.response_delay / 2), Duration::ZERO);
        // The source's pacer delays a page by up to a fifth of `request_timeout`.
        if delay <= config.request_timeout / 4 {
            self.max_running_count = self.max_running_count.max(running_count + 1);
        } else if delay > config.request_timeout / 2 {
            self.halve_running_count(start_time, running_count);
        }
    }

    /// Records that a request that was sent at `start_time` has timed out.
    pub fn record_timeout(&mut self, start_time: Instant, running_count: usize) {
        self.expired_timeout = start_time.elapsed();
        self.halve_running_count(start_time, running_count);
    }

    fn halve_running_count(&mut self, start_time: Instant, running_count: usize) {
        if self.reduced_at.is_none_or(|time| time <= start_time) {
            self.max_running_count = (self.max_running_count.min(running_count) / 2).max(1);
            self.reduced_at = Some(Instant::now());
        }
    }
}

/// A request is repeated before the source closes its session.
fn limit_timeout(timeout: Duration, config: &SnapshotConfig) -> Duration {
    timeout.min(config.session_timeout.saturating_sub(config.request_timeout)).max(config.request_timeout)
}
