//! Limits the small cold reads of a node whose workers lack CPU time. See `journal/bugs/stall-backlog-sheds-appends.md`.
//!
//! Clients wait for these reads, so they do not follow the spare rate, which falls at any small delay of the commits.

use std::time::Duration;

use super::commit_meter::CommitWindow;

/// Reads a second, for each worker. The minimum takes a tenth of a core, and is five times the peak's history reads.
const RATE_RANGE: (f64, f64) = (125.0, 100_000.0);
/// Beside busy processes, long cycles can be a steady state with faster commits, which fewer reads would not shorten.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(30);
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.8;

#[derive(Debug)]
pub(super) struct ColdReadRate {
    reads_per_second: f64,
    previous_read_count: u64,
}

impl Default for ColdReadRate {
    fn default() -> Self {
        Self { reads_per_second: RATE_RANGE.1, previous_read_count: 0 }
    }
}

impl ColdReadRate {
    pub fn get_reads_per_second(&self) -> u64 {
        self.reads_per_second as u64
    }

    /// `read_count` is the total since the start.
    pub fn update_rate(&mut self, window: CommitWindow, read_count: u64, worker_count: usize) {
        let previous_count = std::mem::replace(&mut self.previous_read_count, read_count);
        let used_rate = read_count.saturating_sub(previous_count) as f64 / window.duration.as_secs_f64();
        let rate = match window.delay {
            // No append competes with the reads.
            None => 2.0 * self.reads_per_second,
            Some(delay) if window.lacks_cpu_time() && delay.mean > MAX_COMMIT_DELAY => {
                DECREASE_FACTOR * self.reads_per_second.min(used_rate)
            }
            Some(_) => INCREASE_FACTOR * self.reads_per_second,
        };
        let worker_count = worker_count.max(1) as f64;
        self.reads_per_second = rate.clamp(RATE_RANGE.0 * worker_count, RATE_RANGE.1 * worker_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit in each window of 30 s, on two workers with unlimited demand. `build_window` gets that limit.
    fn list_rates(build_window: impl Fn(u64) -> CommitWindow) -> Vec<u64> {
        let (mut controller, mut read_count) = (ColdReadRate::default(), 0);
        let run_window = |_| {
            let rate = controller.get_reads_per_second();
            read_count += rate.min(2000) / 10;
            controller.update_rate(build_window(rate), read_count, 2);
            rate
        };
        (0..300).map(run_window).collect()
    }

    fn build_window(cycle_ms: u64) -> CommitWindow {
        CommitWindow { cycle_length: Duration::from_millis(cycle_ms), ..CommitWindow::create(50.0, 2) }
    }

    #[test]
    fn find_the_rate_that_leaves_cpu_time_to_appends() {
        let rates = list_rates(|rate| build_window(if rate > 500 { 20 } else { 10 }));
        assert!(rates[10..].iter().all(|rate| (390..=530).contains(rate)), "{rates:?}");
    }

    #[test]
    fn keep_the_minimum_rate_on_a_saturated_node() {
        assert_eq!(list_rates(|_| build_window(20))[20..], [250; 280]);
    }

    #[test]
    fn limit_no_reads_while_long_cycles_commit_in_time() {
        let window =
            CommitWindow { cycle_length: Duration::from_millis(20), ..CommitWindow::create(20.0, 2) };
        assert!(list_rates(|_| window).iter().all(|&rate| rate >= 100_000));
    }

    #[test]
    fn limit_no_reads_beside_slow_commits_or_without_commits() {
        for window in [build_window(10), CommitWindow { delay: None, ..build_window(20) }] {
            assert!(list_rates(|_| window).iter().all(|&rate| rate >= 100_000));
        }
    }
}
