//! Finds how fast a node can copy data to or from a lagging replica without delaying its own commits.
//!
//! See `journal/catch-up-pacing.md`.

use std::time::Duration;

use tailwater_replication::ShardHealth;

use super::commit_meter::CommitWindow;

/// Bytes a second, for each worker.
const RATE_RANGE: (f64, f64) = ((1536 << 10) as f64, (100 << 20) as f64);
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.6;
/// The rate falls once the commit delay exceeds the baseline by this factor, and then by this time.
const TOLERATED_FACTOR: f64 = 1.2;
const TOLERATED_DELAY: Duration = Duration::from_millis(1);
/// The rate also falls above this delay of the follower, which would soon miss heartbeats and drop entries.
const MAX_FOLLOWER_DELAY: Duration = Duration::from_millis(100);
/// The node's rate is at least this multiple of the writes to one lagging group, so that each of its snapshots is
/// much smaller than the one before.
const MIN_WRITE_RATE_FACTOR: f64 = 4.0;
const BASELINE_TIME_CONSTANT: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct CatchUpController {
    bytes_per_second: f64,
    /// The commit delay without catch-up or at its lowest rate, in seconds.
    baseline: Option<f64>,
    copied_bytes: u64,
}

impl Default for CatchUpController {
    fn default() -> Self {
        Self { bytes_per_second: RATE_RANGE.1, baseline: None, copied_bytes: 0 }
    }
}

impl CatchUpController {
    /// Returns the rate for each worker.
    pub fn get_bytes_per_second(&self) -> u64 {
        self.bytes_per_second as u64
    }

    /// `snapshot_bytes` is the size of all snapshots sent and received.
    pub fn update_rate(&mut self, window: CommitWindow, shards: &[ShardHealth], snapshot_bytes: u64) {
        let copied_bytes = snapshot_bytes + shards.iter().map(|shard| shard.catch_up_bytes).sum::<u64>();
        let window_bytes =
            copied_bytes.saturating_sub(std::mem::replace(&mut self.copied_bytes, copied_bytes));
        let used_rate = window_bytes as f64 / shards.len().max(1) as f64 / window.duration.as_secs_f64();
        let rate = match window.delay.map(|delay| delay.mean.as_secs_f64()) {
            _ if shards.iter().any(|shard| shard.is_catch_up_urgent) => RATE_RANGE.1,
            // One window without commits may be a stall.
            None => 2.0 * self.bytes_per_second,
            Some(delay) => {
                let baseline = self.baseline.get_or_insert(delay);
                let is_delayed = delay > *baseline * TOLERATED_FACTOR + TOLERATED_DELAY.as_secs_f64()
                    || shards.iter().any(|shard| shard.catch_up_delay > MAX_FOLLOWER_DELAY);
                if self.bytes_per_second <= RATE_RANGE.0 {
                    *baseline = window.update_average(
                        *baseline,
                        delay.min(2.0 * *baseline + TOLERATED_DELAY.as_secs_f64()),
                        BASELINE_TIME_CONSTANT,
                    );
                }
                let factor = if is_delayed { DECREASE_FACTOR } else { INCREASE_FACTOR };
                // A rate that was not used is not known to be harmless.
                (self.bytes_per_second * factor).min(2.0 * used_rate)
            }
        };
        let write_rate = shards.iter().map(|shard| shard.lagging_write_rate).max().unwrap_or(0);
        let min_rate = MIN_WRITE_RATE_FACTOR * write_rate as f64 / shards.len().max(1) as f64;
        self.bytes_per_second = rate.max(min_rate).clamp(RATE_RANGE.0, RATE_RANGE.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After commits of 8 ms, copies as fast as allowed for 30 s. `build_window` gets the rate. Rates are in MiB/s.
    fn list_rates(shard: ShardHealth, build_window: impl Fn(u64) -> CommitWindow) -> Vec<u64> {
        let (mut controller, mut copied_bytes) = (CatchUpController::default(), 0);
        controller.update_rate(CommitWindow::create(8.0, 2), &[], 0);
        let run_window = |_| {
            let rate = controller.get_bytes_per_second();
            copied_bytes += rate / 10;
            controller.update_rate(build_window(rate >> 20), std::slice::from_ref(&shard), copied_bytes);
            rate >> 20
        };
        (0..300).map(run_window).collect()
    }

    #[test]
    fn stay_below_rate_that_delays_commits() {
        let rates = list_rates(ShardHealth::default(), |rate| {
            CommitWindow::create(if rate >= 20 { 15.0 } else { 8.0 }, 2)
        });
        assert_eq!(rates[0], 1);
        assert!(rates[60..].iter().all(|rate| (12..=21).contains(rate)), "{rates:?}");
    }

    #[test]
    fn reach_full_rate_if_delay_has_another_cause() {
        assert_eq!(list_rates(ShardHealth::default(), |_| CommitWindow::create(50.0, 2))[299], 100);
    }

    #[test]
    fn keep_lowest_rate_for_congested_follower() {
        let shard = ShardHealth { catch_up_delay: 2 * MAX_FOLLOWER_DELAY, ..Default::default() };
        assert_eq!(list_rates(shard, |_| CommitWindow::create(8.0, 2)), [1; 300]);
    }

    #[test]
    fn exceed_writes_to_lagging_group_despite_delay() {
        let shard = ShardHealth {
            catch_up_delay: 2 * MAX_FOLLOWER_DELAY,
            lagging_write_rate: 7 << 20,
            ..Default::default()
        };
        assert_eq!(list_rates(shard, |_| CommitWindow::create(8.0, 2))[299], 28);
    }

    #[test]
    fn use_full_rate_without_clients_or_for_quorum() {
        assert_eq!(
            list_rates(ShardHealth::default(), |_| CommitWindow {
                delay: None,
                ..CommitWindow::create(0.0, 0)
            })[7],
            100
        );
        assert_eq!(
            list_rates(ShardHealth { is_catch_up_urgent: true, ..Default::default() }, |_| {
                CommitWindow::create(500.0, 2)
            })[1],
            100
        );
    }
}
