//! Divides a node's commits into windows, which are the input of its controllers.

use std::time::Duration;

use tailwater_replication::ShardHealth;
use tailwater_types::CommitDelay;

/// A window is extended within this range until it has [`MIN_COMMIT_COUNT`] commits.
const WINDOW_RANGE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(200));
const MIN_COMMIT_COUNT: u64 = 8;

#[derive(Debug, Clone, Copy)]
pub(super) struct CommitWindow {
    /// It excludes a pause of the process.
    pub duration: Duration,
    /// Absent if the window has too few commits.
    pub delay: Option<CommitDelay>,
}

#[derive(Debug, Default)]
pub(super) struct CommitMeter {
    duration: Duration,
    /// The totals at the start of the window.
    commit_count: u64,
    total_delay: Duration,
}

impl CommitMeter {
    /// Returns the window that ends now, if any. `elapsed` is the time since the last call.
    pub fn finish_window(&mut self, shards: &[ShardHealth], elapsed: Duration) -> Option<CommitWindow> {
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
        Some(CommitWindow { duration: std::mem::take(&mut self.duration), delay })
    }
}

impl CommitWindow {
    /// Returns the moving `average` after a window with `value`.
    pub fn update_average(&self, average: f64, value: f64, time_constant: Duration) -> f64 {
        average + (value - average) * self.duration.div_duration_f64(time_constant)
    }

    /// Returns a window of 100 ms on a node whose fastest commit took `min_ms`.
    #[cfg(test)]
    pub fn create(mean_ms: f64, min_ms: u64) -> Self {
        let delay =
            CommitDelay { mean: Duration::from_secs_f64(mean_ms / 1e3), min: Duration::from_millis(min_ms) };
        Self { duration: WINDOW_RANGE.0, delay: Some(delay) }
    }
}
