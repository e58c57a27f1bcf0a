//! Spreads the reconnections of a failed node's idle readers, so that they delay neither appends nor active readers.

use std::time::Duration;

use tokio::time::Instant;

/// A live reader without stream bytes for this long is idle.
const IDLE_TIME: Duration = Duration::from_secs(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(3);

/// When a live reader last received stream bytes, or else when it began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ActivityTime(Instant);

impl ActivityTime {
    pub fn now() -> Self {
        Self(Instant::now())
    }

    /// Returns how long the reader waits after its established connection has failed.
    pub fn draw_reconnect_delay(self) -> Duration {
        if self.0.elapsed() < IDLE_TIME {
            Duration::ZERO
        } else {
            MAX_RECONNECT_DELAY.mul_f64(rand::random())
        }
    }
}
