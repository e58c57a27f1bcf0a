//! The node-wide tick at which workers serve their client connections.
//!
//! A wake-up, a packet and a WAL sync cost about the same for one message as for a hundred. All workers
//! therefore admit requests at the same moments. The interval follows the node's rate of requests, which
//! batching does not change, and is zero under light load. See `journal/admission-tick.md`.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The rate is measured, and the interval changes by one step, once in this time.
const CONTROL_INTERVAL: Duration = Duration::from_millis(20);
/// The interval takes this many steps from zero to its limit.
const STEP_COUNT: u32 = 6;
/// Each step needs this many requests, appends and events a second.
const OPERATION_RATE_PER_STEP: f64 = 5_000.0;

pub(crate) struct BatchClock {
    max_interval: Duration,
    origin: Instant,
    step_index: AtomicU32,
    /// The time and the operation count of the last measurement.
    measurement: Mutex<(Instant, u64)>,
}

impl BatchClock {
    pub fn new(max_interval: Duration, now: Instant) -> Self {
        Self { max_interval, origin: now, step_index: AtomicU32::new(0), measurement: Mutex::new((now, 0)) }
    }

    pub fn get_interval(&self) -> Duration {
        crate::knobs::get_micros('t', self.max_interval.as_micros() as u64)
            * self.step_index.load(Ordering::Relaxed)
            / STEP_COUNT
    }

    /// Returns the first tick after `now`, or `now` while the interval is zero.
    pub fn get_next_tick(&self, now: Instant) -> Instant {
        self.align_time(now, self.get_interval())
    }

    /// Returns when the cycle that began at `start` ends: at the next tick, or halfway to it.
    pub fn get_cycle_end(&self, start: Instant) -> Instant {
        self.align_time(start, self.get_interval() / crate::knobs::get('n', 2) as u32)
    }

    pub fn align_time(&self, now: Instant, interval: Duration) -> Instant {
        let phase = ((now - self.origin).as_nanos() as u64).checked_rem(interval.as_nanos() as u64);
        now + interval - Duration::from_nanos(phase.unwrap_or(0))
    }

    /// `count_operations` returns the node's requests, appends and events since its start.
    pub fn update_interval(&self, now: Instant, count_operations: impl FnOnce() -> u64) {
        let Some(mut measurement) =
            self.measurement.try_lock().filter(|last| now >= last.0 + CONTROL_INTERVAL)
        else {
            return;
        };
        let (previous_time, previous_count) = std::mem::replace(&mut *measurement, (now, count_operations()));
        let rate = (measurement.1 - previous_count) as f64 / (now - previous_time).as_secs_f64();
        let step_index = self.step_index.load(Ordering::Relaxed);
        let target_index = STEP_COUNT.min((rate / OPERATION_RATE_PER_STEP) as u32);
        self.step_index.store(target_index.max(step_index.saturating_sub(1)), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tick_at_common_times_and_only_under_load() {
        let (mut now, mut operation_count, max_interval) = (Instant::now(), 0, Duration::from_millis(2));
        let clock = BatchClock::new(max_interval, now);
        for (rate, expected_interval) in [
            (3_000, Duration::ZERO),
            (16_000, max_interval / 2),
            (900_000, max_interval),
            (0, Duration::ZERO),
        ] {
            for _ in 0..50 {
                (now, operation_count) = (now + CONTROL_INTERVAL, operation_count + rate / 50);
                clock.update_interval(now, || operation_count);
            }
            assert_eq!(clock.get_next_tick(now), now + expected_interval);
            assert_eq!(clock.get_next_tick(now + expected_interval / 3), now + expected_interval);
        }
    }
}
