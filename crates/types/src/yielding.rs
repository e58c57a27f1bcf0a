//! Lets a background task give its core back to a worker.
//!
//! Linux often leaves a woken worker waiting until its next timer tick, up to 4 ms later, whatever the running
//! thread's niceness. See `journal/checkpoint-latency.md`.

#![allow(
    clippy::disallowed_methods,
    reason = "the time changes no result, and simulated tasks never read it"
)]

use std::cell::Cell;
use std::time::{Duration, Instant};

const YIELD_INTERVAL: Duration = Duration::from_micros(100);
/// A task waits in yields for at most this multiple of its other time. Beside a saturated worker, a thread that
/// always yields gets only 1% of the core.
const MAX_WAIT_FACTOR: u32 = 4;

#[derive(Clone, Copy)]
struct YieldSchedule {
    start_time: Instant,
    total_wait: Duration,
    next_yield_time: Instant,
}

impl YieldSchedule {
    fn new(now: Instant) -> Self {
        Self { start_time: now, total_wait: Duration::ZERO, next_yield_time: now + YIELD_INTERVAL }
    }

    fn record_yield(&mut self, yield_time: Instant, now: Instant) {
        self.total_wait += now - yield_time;
        let repayment_time = self.start_time + self.total_wait + self.total_wait / MAX_WAIT_FACTOR;
        self.next_yield_time = repayment_time.max(now + YIELD_INTERVAL);
    }
}

thread_local! {
    static SCHEDULE: Cell<Option<YieldSchedule>> = const { Cell::new(None) };
}

/// Runs `task` with [`yield_core`] enabled.
pub fn run_with_yields(task: impl FnOnce()) {
    SCHEDULE.set(Some(YieldSchedule::new(Instant::now())));
    task();
    SCHEDULE.set(None);
}

/// Lets the threads that wait for this core run. Has no effect outside [`run_with_yields`].
pub fn yield_core() {
    let Some(mut schedule) = SCHEDULE.get() else { return };
    let now = Instant::now();
    if now >= schedule.next_yield_time {
        std::thread::yield_now();
        schedule.record_yield(now, Instant::now());
        SCHEDULE.set(Some(schedule));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_without_yields_after_long_wait() {
        let start_time = Instant::now();
        let get_time = |microseconds| start_time + Duration::from_micros(microseconds);
        let mut schedule = YieldSchedule::new(start_time);
        schedule.record_yield(get_time(100), get_time(400));
        assert_eq!(schedule.next_yield_time, get_time(500));
        schedule.record_yield(get_time(500), get_time(8200));
        assert_eq!(schedule.next_yield_time, get_time(10_000));
    }
}
