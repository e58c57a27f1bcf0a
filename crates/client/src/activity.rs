//! Spreads the reconnections of a failed node's idle readers, so that they delay neither appends nor active readers.

use std::time::Duration;

use tokio::time::Instant;

/// A live reader without stream bytes for this long is idle.
const IDLE_TIME: Duration = Duration::from_secs(10);
/// The longer a stream has been idle, the less likely it is to wake during a delay. The greatest delay is therefore the
/// idle time divided by this, within [`MAX_DELAY_RANGE`].
const IDLE_TIME_DIVISOR: u32 = 5;
const MAX_DELAY_RANGE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(10));

fn compute_max_delay(idle_time: Duration) -> Duration {
    match idle_time < IDLE_TIME {
        true => Duration::ZERO,
        false => (idle_time / IDLE_TIME_DIVISOR).clamp(MAX_DELAY_RANGE.0, MAX_DELAY_RANGE.1),
    }
}

/// When a live reader last received stream bytes, or else when it began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ActivityTime(Instant);

impl ActivityTime {
    pub fn now() -> Self {
        Self(Instant::now())
    }

    /// Returns how long the reader waits after its established connection has failed.
    pub fn draw_reconnect_delay(self) -> Duration {
        compute_max_delay(self.0.elapsed()).mul_f64(rand::random())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengthen_delay_with_idle_time() {
        let delays = [9, 10, 30, 3600].map(|seconds| compute_max_delay(Duration::from_secs(seconds)));
        assert_eq!(delays, [0, 3, 6, 10].map(Duration::from_secs));
    }
}
