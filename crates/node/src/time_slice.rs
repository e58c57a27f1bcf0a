//! Divides a worker's long tasks into slices, so that its requests build no backlog.
//! See `journal/checkpoint-latency.md`.

use std::time::Duration;

use tokio::time::{Instant, sleep};

const MIN_SLICE_DURATION: Duration = Duration::from_micros(200);
const MAX_SLICE_DURATION: Duration = Duration::from_millis(5);
/// A slice lasts for the time since the previous one divided by this. A task therefore keeps its share of a
/// saturated worker, whose turns are long.
const INTERVAL_DIVISOR: u32 = 5;
const PAUSE_DURATION: Duration = Duration::from_millis(1);

/// A node-wide task's request for a part of a worker's time.
#[derive(Clone, Copy)]
pub struct TimeSlice {
    previous_end: Instant,
}

/// Why [`TimeSlice::run_steps`] has returned.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SliceEnd {
    Finished,
    Expired,
}

impl TimeSlice {
    /// Returns the next slice. If one of `previous_ends` is an expiry, it first leaves the workers a pause.
    pub(crate) async fn wait_for_next(previous_ends: &[SliceEnd]) -> Self {
        let previous_end = Instant::now();
        if previous_ends.contains(&SliceEnd::Expired) {
            sleep(PAUSE_DURATION).await;
        }
        Self { previous_end }
    }

    /// Calls `run_step` at least once, until it returns false or the slice expires.
    pub(crate) fn run_steps(self, mut run_step: impl FnMut() -> bool) -> SliceEnd {
        let duration = self.previous_end.elapsed() / INTERVAL_DIVISOR;
        let deadline = Instant::now() + duration.clamp(MIN_SLICE_DURATION, MAX_SLICE_DURATION);
        while run_step() {
            if Instant::now() >= deadline {
                return SliceEnd::Expired;
            }
        }
        SliceEnd::Finished
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lengthen_slice_with_wait_for_worker() {
        for (wait_ms, expected) in
            [(0, (2, SliceEnd::Expired)), (10, (20, SliceEnd::Expired)), (20, (30, SliceEnd::Finished))]
        {
            let slice = TimeSlice::wait_for_next(&[]).await;
            advance(Duration::from_millis(wait_ms)).await;
            let mut step_count = 0;
            let end = slice.run_steps(|| {
                // The first poll moves the clock.
                advance(Duration::from_micros(100)).now_or_never();
                step_count += 1;
                step_count < 30
            });
            assert_eq!((step_count, end), expected, "{wait_ms} ms");
        }
    }
}
