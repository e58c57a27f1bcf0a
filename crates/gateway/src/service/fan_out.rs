//! Sizes the slices in which the readers of large streams are woken.
//!
//! Serving a reader costs a system call on HTTP/1.1, and about a twentieth of that on a shared HTTP/2
//! connection. No fixed count suits both, so the count follows the measured time of a slice.

use std::time::Duration;

use tailwater_router::RouterHandle;
use tokio::time::Instant;

use crate::scheduler::{Scheduler, WorkClass, run_queued_tasks};

/// Fan-out delays each turn of the worker by about this long. An append crosses about seven turns.
const TARGET_SLICE_TIME: Duration = WorkClass::Delivery.get_min_slice_time();
const MIN_SLICE_COUNT: usize = 32;
const MAX_SLICE_COUNT: usize = 2048;

/// Wakes one slice after each flush of the router that leaves readers waiting. Never completes.
pub async fn run_fan_out(router: RouterHandle, scheduler: Scheduler) {
    let mut slice_count = MIN_SLICE_COUNT;
    loop {
        std::future::poll_fn(|context| router.poll_fan_out(context)).await;
        // Acknowledgements and small streams go first, and are not measured.
        run_queued_tasks().await;
        let wake_readers = async { (Instant::now(), router.wake_readers(slice_count)) };
        let (start, has_more_readers) = scheduler.run_in_turns(WorkClass::Delivery, wake_readers).await;
        run_queued_tasks().await;
        scheduler.end_turn(WorkClass::Delivery, start);
        let elapsed = start.elapsed();
        if has_more_readers || elapsed > TARGET_SLICE_TIME {
            slice_count = adjust_slice_count(slice_count, elapsed);
        }
    }
}

fn adjust_slice_count(slice_count: usize, elapsed: Duration) -> usize {
    let factor = TARGET_SLICE_TIME.div_duration_f64(elapsed).clamp(0.5, 2.0);
    ((slice_count as f64 * factor) as usize).clamp(MIN_SLICE_COUNT, MAX_SLICE_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converge_on_target_time_within_limits() {
        for (reader_nanos, expected_count) in
            [(0, MAX_SLICE_COUNT), (1000, 1000), (10_000, 100), (90_000, 32)]
        {
            let adjust =
                |count, _| adjust_slice_count(count, Duration::from_nanos(reader_nanos * count as u64));
            assert!((0..10).fold(500, adjust).abs_diff(expected_count) <= 1, "{reader_nanos} ns per reader");
        }
    }
}
