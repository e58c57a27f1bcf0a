//! Spaces the pages of all transfers.

use std::time::Duration;

use parking_lot::Mutex;
use tailwater_types::limits::MAX_MESSAGE_BYTES;
use tokio::time::{Instant, sleep_until};

/// How far transfers may run ahead of their rate.
const BURST_DURATION: Duration = Duration::from_millis(10);

/// Holds the time at which the pages so far are within their rates.
#[derive(Default)]
pub(super) struct Pacer(Mutex<Option<Instant>>);

impl Pacer {
    /// Waits for the turn of a page of `byte_count` bytes, but for at most `max_delay`.
    pub async fn wait_for_turn(&self, byte_count: usize, bytes_per_second: u64, max_delay: Duration) {
        let now = Instant::now();
        let start = {
            let mut deadline = self.0.lock();
            let start = now + deadline.map_or(Duration::ZERO, |deadline| (deadline - now).min(max_delay));
            let seconds = byte_count.min(MAX_MESSAGE_BYTES) as f64 / bytes_per_second.max(1) as f64;
            *deadline = Some(start + Duration::from_secs_f64(seconds));
            start
        };
        if start > now + BURST_DURATION {
            sleep_until(start).await;
        }
    }
}
