//! Divides a node's commits into windows, which are the input of its controllers.

use std::time::Duration;

use tailwater_replication::ShardHealth;
use tailwater_types::CommitDelay;

/// A window is extended within this range until it has [`MIN_COMMIT_COUNT`] commits.
const WINDOW_RANGE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(200));
const MIN_COMMIT_COUNT: u64 = 8;
/// Cycles are this long while the workers wait for a CPU two fifths of the time. At the peak they last 6-12 ms.
const SATURATED_CYCLE_LENGTH: Duration = Duration::from_millis(15);

#[derive(Debug, Clone, Copy)]
pub(super) struct CommitWindow {
    /// It excludes a pause of the process.
    pub duration: Duration,
    /// Absent if the window has too few commits.
    pub delay: Option<CommitDelay>,
    /// The mean time for which input has waited for a shard's turn.
    pub queue_delay: Duration,
    /// The length of the node's long cycles at the window's end, or zero.
    pub cycle_length: Duration,
}

#[derive(Debug, Default)]
pub(super) struct CommitMeter {
    duration: Duration,
    /// The totals at the start of the window.
    commit_count: u64,
    total_delay: Duration,
    turn_totals: (u64, Duration),
}

impl CommitMeter {
    /// Returns the window that ends now, if any. `elapsed` is the time since the last call.
    pub fn finish_window(
        &mut self,
        shards: &[ShardHealth],
        cycle_length: Duration,
        elapsed: Duration,
    ) -> Option<CommitWindow> {
        let iter_totals = || shards.iter().map(|shard| shard.commits);
        let commit_count =
            iter_totals().map(|totals| totals.count).sum::<u64>().saturating_sub(self.commit_count);
        let has_delay = commit_count >= MIN_COMMIT_COUNT;
        self.duration = WINDOW_RANGE.1.min(self.duration + elapsed);
        if self.duration < if has_delay { WINDOW_RANGE.0 } else { WINDOW_RANGE.1 } {
            return None;
        }
        let total_delay =
            iter_totals().map(|totals| totals.delay).sum::<Duration>().saturating_sub(self.total_delay);
        self.commit_count += commit_count;
        self.total_delay += total_delay;
        let min_delay = iter_totals().filter_map(|totals| totals.min_delay).min().filter(|_| has_delay);
        let delay = min_delay.map(|min| CommitDelay { mean: total_delay.div_f64(commit_count as f64), min });
        let queue_delay = self.measure_queue_delay(shards);
        Some(CommitWindow { duration: std::mem::take(&mut self.duration), delay, queue_delay, cycle_length })
    }

    /// Returns the mean since the previous call.
    fn measure_queue_delay(&mut self, shards: &[ShardHealth]) -> Duration {
        let count: u64 = shards.iter().map(|shard| shard.turn_totals.0).sum();
        let delay: Duration = shards.iter().map(|shard| shard.turn_totals.1).sum();
        let (previous_count, previous_delay) = std::mem::replace(&mut self.turn_totals, (count, delay));
        delay.saturating_sub(previous_delay).div_f64(count.saturating_sub(previous_count).max(1) as f64)
    }
}

impl CommitWindow {
    /// Unlike a comparison of commit delays, this needs no baseline, which a lasting overload would raise.
    pub fn lacks_cpu_time(&self) -> bool {
        self.cycle_length >= SATURATED_CYCLE_LENGTH
    }

    /// Returns the moving `average` after a window with `value`.
    pub fn update_average(&self, average: f64, value: f64, time_constant: Duration) -> f64 {
        average + (value - average) * self.duration.div_duration_f64(time_constant)
    }

    /// Returns a window of 100 ms on a node whose fastest commit took `min_ms`.
    #[cfg(test)]
    pub fn create(mean_ms: f64, min_ms: u64) -> Self {
        let delay =
            CommitDelay { mean: Duration::from_secs_f64(mean_ms / 1e3), min: Duration::from_millis(min_ms) };
        Self {
            duration: WINDOW_RANGE.0,
            delay: Some(delay),
            queue_delay: Duration::ZERO,
            cycle_length: Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn average_queue_delay_over_the_turns_of_each_window() {
        let mut meter = CommitMeter::default();
        for (turn_count, total_ms, expected_ms) in [(10, 20, 2), (15, 60, 8), (15, 60, 0)] {
            let shard = ShardHealth {
                turn_totals: (turn_count, Duration::from_millis(total_ms)),
                ..Default::default()
            };
            let window =
                meter.finish_window(&[shard.clone(), shard], Duration::ZERO, WINDOW_RANGE.1).unwrap();
            assert_eq!(window.queue_delay, Duration::from_millis(expected_ms));
        }
    }
}
