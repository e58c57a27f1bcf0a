//! Sets the rates of a node's background traffic: replica copies, the uploads of a backlog, merges, erasure and scans.
//!
//! They share the *spare rate*, which yields to the node's commit delay. Each also has a minimum rate that follows from
//! its deadline. See `journal/background-pacing.md` and `journal/catch-up-pacing.md`.

use std::time::Duration;

use tailwater_replication::ShardHealth;

use super::commit_meter::CommitWindow;

/// The range of the spare rate: bytes a second, for each worker.
const RATE_RANGE: (f64, f64) = ((1536 << 10) as f64, (100 << 20) as f64);
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.6;
const NORMAL_POLICY: RatePolicy = RatePolicy {
    tolerated_factor: 1.2,
    tolerated_delay: Duration::from_millis(1),
    delayed_window_count: 1,
    initial_increase_factor: INCREASE_FACTOR,
    use_time_constant: Duration::ZERO,
    max_rate_factor: 1.0,
    needs_cpu_time: true,
};
/// Applies while the node sends or receives snapshots. Redundancy is worth more delay than other background traffic, and
/// the normal policy takes checkpoints, bursts and the gaps between pages for congestion. See `journal/replica-copies.md`.
const SNAPSHOT_POLICY: RatePolicy = RatePolicy {
    tolerated_factor: 2.0,
    tolerated_delay: Duration::from_millis(2),
    delayed_window_count: 3,
    initial_increase_factor: 1.3,
    use_time_constant: Duration::from_secs(1),
    max_rate_factor: 2.0,
    needs_cpu_time: false,
};
/// The rate also falls above this delay of the follower, which would soon miss heartbeats and drop entries.
const MAX_FOLLOWER_DELAY: Duration = Duration::from_millis(100);
/// Copies get at least this multiple of the writes to one lagging group, so that its follower catches up in a fraction
/// of the time for which it was absent, and each snapshot is much smaller than the one before.
const MIN_WRITE_RATE_FACTOR: f64 = 4.0;
/// Snapshots share the rate, so it is also at least this multiple of the writes to all groups that need one.
const MIN_TOTAL_WRITE_RATE_FACTOR: f64 = 2.0;
/// Lost redundancy must return within an hour. The rest is for replicas above the mean size, and for retries.
const COPY_DEADLINE: Duration = Duration::from_mins(40);
/// A backlog is uploaded at least at this multiple of the ingest, so that it shrinks even without compression. The
/// multiple grows as the free part of the hot budget shrinks.
const MIN_INGEST_FACTOR: f64 = 1.5;
/// Of the moving averages of the baseline and of the ingest.
const TIME_CONSTANT: Duration = Duration::from_secs(3);

/// When the spare rate falls, and how far it can rise.
struct RatePolicy {
    /// A window is delayed if its commit delay exceeds the baseline by this factor, and then by this time.
    tolerated_factor: f64,
    tolerated_delay: Duration,
    /// The rate falls from this many consecutive delayed windows on, and stays the same after fewer.
    delayed_window_count: u32,
    /// Replaces [`INCREASE_FACTOR`] until the copies have first caused congestion.
    initial_increase_factor: f64,
    /// How slowly the pacer forgets that a rate was used.
    use_time_constant: Duration,
    /// Multiplies the upper end of [`RATE_RANGE`].
    max_rate_factor: f64,
    /// Whether the rate also falls while the workers lack CPU time, whatever the baseline.
    needs_cpu_time: bool,
}

fn has_snapshots(shards: &[ShardHealth]) -> bool {
    shards.iter().any(|shard| shard.snapshot_group_count > 0)
}

fn select_policy(shards: &[ShardHealth]) -> RatePolicy {
    if has_snapshots(shards) { SNAPSHOT_POLICY } else { NORMAL_POLICY }
}

/// One value for each class of background traffic.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct TrafficClasses {
    /// Log entries for lagging followers, and snapshots in both directions.
    pub replica_copies: u64,
    pub backlog_uploads: u64,
    /// Merges and erasure.
    pub rewrites: u64,
    /// Large cold reads.
    pub scans: u64,
}

/// What the pacer knows of the node besides its shards.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct BackgroundLoad {
    /// Totals since the start.
    pub sent_bytes: TrafficClasses,
    pub small_cold_read_count: u64,
    /// What the led groups have added to their segments since the start.
    pub ingested_bytes: u64,
    /// The used part of the hot budget.
    pub hot_budget_ratio: f64,
    /// The size of the snapshots of all local replicas.
    pub replica_bytes: u64,
    /// The rate at which the sources of the current fetches must send.
    pub min_receive_rate: u64,
    /// Scans always get this rate. Only what they use beyond it is spare.
    pub min_scan_rate: u64,
    /// Includes the workers without groups.
    pub worker_count: usize,
}

#[derive(Debug)]
pub(super) struct BackgroundPacer {
    /// Bytes a second, like all rates here.
    spare_rate: f64,
    rates: TrafficClasses,
    /// The commit delay at the lowest spare rate, in seconds.
    baseline: Option<f64>,
    /// The number of consecutive windows that were delayed.
    delayed_window_count: u32,
    /// Whether the rate has fallen from above twice its minimum since the current copies began.
    has_found_congestion: bool,
    /// The highest recent rate of all background traffic.
    peak_used_rate: f64,
    ingest_rate: f64,
    /// The most bytes that have awaited a copy since none did.
    pending_copy_bytes: f64,
    /// The rate at which copies outpace the writes to their groups.
    converging_rate: f64,
    previous_load: BackgroundLoad,
}

impl Default for BackgroundPacer {
    fn default() -> Self {
        let rate = RATE_RANGE.1 as u64;
        let rates =
            TrafficClasses { replica_copies: rate, backlog_uploads: rate, rewrites: rate, scans: rate };
        Self {
            spare_rate: RATE_RANGE.1,
            rates,
            baseline: None,
            delayed_window_count: 0,
            has_found_congestion: false,
            peak_used_rate: 0.0,
            ingest_rate: 0.0,
            pending_copy_bytes: 0.0,
            converging_rate: 0.0,
            previous_load: BackgroundLoad::default(),
        }
    }
}

impl BackgroundPacer {
    /// Returns the node's limits.
    pub fn get_rates(&self) -> TrafficClasses {
        self.rates
    }

    /// Returns the rate at which the copies that this node knows of outpace their groups' writes, and end within
    /// [`COPY_DEADLINE`].
    pub fn get_min_send_rate(&self) -> u64 {
        (self.pending_copy_bytes / COPY_DEADLINE.as_secs_f64()).max(self.converging_rate) as u64
    }

    pub fn update_rates(&mut self, window: CommitWindow, shards: &[ShardHealth], load: BackgroundLoad) {
        let previous = std::mem::replace(&mut self.previous_load, load);
        let compute_rate = |get_bytes: fn(&BackgroundLoad) -> u64| {
            get_bytes(&load).saturating_sub(get_bytes(&previous)) as f64 / window.duration.as_secs_f64()
        };
        let used_rates @ [copy_rate, upload_rate, rewrite_rate, spare_scan_rate] = [
            compute_rate(|load| load.sent_bytes.replica_copies),
            compute_rate(|load| load.sent_bytes.backlog_uploads),
            compute_rate(|load| load.sent_bytes.rewrites),
            (compute_rate(|load| load.sent_bytes.scans) - load.min_scan_rate as f64).max(0.0),
        ];
        self.update_spare_rate(window, shards, load.worker_count, used_rates.iter().sum());
        self.ingest_rate =
            window.update_average(self.ingest_rate, compute_rate(|load| load.ingested_bytes), TIME_CONSTANT);

        let min_copy_rate = self.update_min_copy_rate(shards, load);
        let min_upload_rate = match 1.0 - load.hot_budget_ratio {
            ..=0.0 => f64::INFINITY,
            free_ratio => MIN_INGEST_FACTOR * self.ingest_rate / free_ratio,
        };
        // Merges must keep up with the ingest, but can wait for the end of a backlog.
        let min_rewrite_rate = if upload_rate > 0.0 { 0.0 } else { self.ingest_rate };
        let active_count = used_rates.iter().filter(|rate| **rate > 0.0).count();
        let compute_limit = |used_rate: f64, min_rate: f64| {
            let share_count = active_count + usize::from(used_rate == 0.0);
            min_rate.max(self.spare_rate / share_count as f64) as u64
        };
        self.rates = TrafficClasses {
            replica_copies: compute_limit(copy_rate, min_copy_rate),
            backlog_uploads: compute_limit(upload_rate, min_upload_rate),
            rewrites: compute_limit(rewrite_rate, min_rewrite_rate),
            scans: load.min_scan_rate + compute_limit(spare_scan_rate, 0.0),
        };
    }

    fn update_spare_rate(
        &mut self,
        window: CommitWindow,
        shards: &[ShardHealth],
        worker_count: usize,
        used_rate: f64,
    ) {
        let (min_rate, max_rate) = compute_rate_range(shards, worker_count);
        let policy = select_policy(shards);
        let time_constant = policy.use_time_constant.max(window.duration);
        self.peak_used_rate =
            used_rate.max(window.update_average(self.peak_used_rate, used_rate, time_constant));
        let rate = match window.delay.map(|delay| delay.mean.as_secs_f64()) {
            // One window without commits may be a stall.
            None => 2.0 * self.spare_rate,
            Some(delay) => {
                let baseline = self.baseline.get_or_insert(delay);
                let is_delayed =
                    delay > *baseline * policy.tolerated_factor + policy.tolerated_delay.as_secs_f64();
                self.delayed_window_count =
                    if is_delayed { self.delayed_window_count.saturating_add(1) } else { 0 };
                let is_congested = self.delayed_window_count >= policy.delayed_window_count
                    || (policy.needs_cpu_time && window.lacks_cpu_time())
                    || shards.iter().any(|shard| shard.catch_up_delay > MAX_FOLLOWER_DELAY);
                if self.spare_rate <= min_rate {
                    let delay = delay.min(2.0 * *baseline + NORMAL_POLICY.tolerated_delay.as_secs_f64());
                    *baseline = window.update_average(*baseline, delay, TIME_CONSTANT);
                }
                // Near the minimum, the delay is that of the failure which the copies repair.
                self.has_found_congestion = has_snapshots(shards)
                    && (self.has_found_congestion || (is_congested && self.spare_rate > 2.0 * min_rate));
                let factor = match (is_congested, is_delayed) {
                    (true, _) => DECREASE_FACTOR,
                    (false, true) => 1.0,
                    (false, false) if self.has_found_congestion => INCREASE_FACTOR,
                    (false, false) => policy.initial_increase_factor,
                };
                // A rate that was not used is not known to be harmless.
                (self.spare_rate * factor).min(2.0 * self.peak_used_rate)
            }
        };
        self.spare_rate = rate.clamp(min_rate, max_rate);
    }

    fn update_min_copy_rate(&mut self, shards: &[ShardHealth], load: BackgroundLoad) -> f64 {
        let (min_rate, max_rate) = compute_rate_range(shards, load.worker_count);
        let copy_count: usize = shards.iter().map(|shard| shard.snapshot_group_count).sum();
        let complete_count: usize =
            shards.iter().map(|shard| shard.replica_count - shard.lagging_replica_count).sum();
        let degraded_count: usize = shards.iter().map(|shard| shard.degraded_group_count).sum();
        let mean_replica_bytes = load.replica_bytes as f64 / complete_count.max(1) as f64;
        let pending_bytes = mean_replica_bytes * copy_count.max(degraded_count) as f64;
        self.pending_copy_bytes =
            if copy_count == 0 { 0.0 } else { self.pending_copy_bytes.max(pending_bytes) };
        let write_rate = shards.iter().map(|shard| shard.lagging_write_rate).max().unwrap_or(0);
        let total_write_rate: u64 = shards.iter().map(|shard| shard.snapshot_write_rate).sum();
        self.converging_rate = (MIN_WRITE_RATE_FACTOR * write_rate as f64)
            .max(MIN_TOTAL_WRITE_RATE_FACTOR * total_write_rate as f64);
        if shards.iter().any(|shard| shard.is_catch_up_urgent) {
            return max_rate;
        }
        (self.get_min_send_rate().max(load.min_receive_rate) as f64).clamp(min_rate, max_rate)
    }
}

fn compute_rate_range(shards: &[ShardHealth], worker_count: usize) -> (f64, f64) {
    let worker_count = worker_count.max(1) as f64;
    (RATE_RANGE.0 * worker_count, RATE_RANGE.1 * select_policy(shards).max_rate_factor * worker_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After commits of 8 ms, copies as fast as allowed for 30 s. `build_window` gets the rate. Rates are in MiB/s.
    fn list_rates(shard: ShardHealth, build_window: impl Fn(u64) -> CommitWindow) -> Vec<u64> {
        list_class_rates(shard, BackgroundLoad::default(), 0, &[COPIES], build_window)
            .into_iter()
            .map(|rates| rates[0])
            .collect()
    }

    type SelectClass = fn(&mut TrafficClasses) -> &mut u64;
    const COPIES: SelectClass = |classes| &mut classes.replica_copies;
    const UPLOADS: SelectClass = |classes| &mut classes.backlog_uploads;
    const REWRITES: SelectClass = |classes| &mut classes.rewrites;

    /// Like [`list_rates`], for each of `classes`, beside an ingest of `ingest_rate`.
    fn list_class_rates(
        shard: ShardHealth,
        mut load: BackgroundLoad,
        ingest_rate: u64,
        classes: &[SelectClass],
        build_window: impl Fn(u64) -> CommitWindow,
    ) -> Vec<Vec<u64>> {
        let mut pacer = BackgroundPacer::default();
        pacer.update_rates(CommitWindow::create(8.0, 2), &[], BackgroundLoad::default());
        let run_window = |_| {
            let use_class = |select_class: &SelectClass| {
                let rate = (*select_class(&mut pacer.get_rates())).min(1000 << 20);
                *select_class(&mut load.sent_bytes) += rate / 10;
                rate >> 20
            };
            let rates: Vec<_> = classes.iter().map(use_class).collect();
            load.ingested_bytes += (ingest_rate << 20) / 10;
            pacer.update_rates(build_window(rates.iter().sum()), std::slice::from_ref(&shard), load);
            rates
        };
        (0..300).map(run_window).collect()
    }

    /// Keeps the spare rate at its minimum.
    fn build_congested_shard() -> ShardHealth {
        ShardHealth { catch_up_delay: 2 * MAX_FOLLOWER_DELAY, ..Default::default() }
    }

    #[test]
    fn share_the_rate_that_delays_no_commit_among_all_classes() {
        let build_window = |rate| CommitWindow::create(if rate >= 30 { 15.0 } else { 8.0 }, 2);
        let rates = list_class_rates(
            ShardHealth::default(),
            BackgroundLoad::default(),
            0,
            &[COPIES, UPLOADS, REWRITES],
            build_window,
        );
        assert!(rates[100..].iter().flatten().all(|rate| (6..=10).contains(rate)), "{rates:?}");
    }

    /// Cold reads have raised the commit delay, which becomes the baseline.
    #[test]
    fn upload_at_the_minimum_rate_while_the_workers_lack_cpu_time() {
        let window =
            CommitWindow { cycle_length: Duration::from_millis(20), ..CommitWindow::create(50.0, 2) };
        let rates =
            list_class_rates(ShardHealth::default(), BackgroundLoad::default(), 2, &[UPLOADS], |_| window);
        assert!(rates[100..].iter().all(|rates| rates[0] <= 3), "{rates:?}");
    }

    #[test]
    fn upload_a_backlog_faster_than_the_ingest_and_the_more_so_near_the_hot_budget() {
        for (hot_budget_ratio, expected_rate) in [(0.0, 14), (0.9, 149), (1.0, 1000)] {
            let load = BackgroundLoad { hot_budget_ratio, ..Default::default() };
            let rates = list_class_rates(build_congested_shard(), load, 10, &[UPLOADS, REWRITES], |_| {
                CommitWindow::create(8.0, 2)
            });
            assert_eq!(rates[299], [expected_rate, 0]);
        }
    }

    #[test]
    fn scan_above_the_minimum_rate_only_while_that_delays_no_commit() {
        for (delaying_rate, expected_rates) in [(0, 65..=65), (100, 80..=102), (1000, 164..=164)] {
            let shard = if delaying_rate == 0 { build_congested_shard() } else { ShardHealth::default() };
            let load = BackgroundLoad { min_scan_rate: 64 << 20, ..Default::default() };
            let rates = list_class_rates(shard, load, 0, &[|classes| &mut classes.scans], |rate| {
                CommitWindow::create(if rate >= delaying_rate { 15.0 } else { 8.0 }, 2)
            });
            assert!(rates[150..].iter().flatten().all(|rate| expected_rates.contains(rate)), "{rates:?}");
        }
    }

    #[test]
    fn merge_as_fast_as_the_ingest_despite_delay() {
        let rates =
            list_class_rates(build_congested_shard(), BackgroundLoad::default(), 10, &[REWRITES], |_| {
                CommitWindow::create(8.0, 2)
            });
        assert_eq!(rates[299], [9]);
    }

    #[test]
    fn copy_lost_replicas_within_their_deadline_despite_delay() {
        let shard = ShardHealth { replica_count: 300, snapshot_group_count: 100, ..build_congested_shard() };
        let load =
            BackgroundLoad { replica_bytes: 3 * COPY_DEADLINE.as_secs() * (40 << 20), ..Default::default() };
        assert_eq!(list_class_rates(shard, load, 0, &[COPIES], |_| CommitWindow::create(8.0, 2))[299], [40]);
    }

    #[test]
    fn meet_deadline_of_groups_whose_repair_has_not_started_and_of_the_sources() {
        let build_window = |_| CommitWindow::create(8.0, 2);
        let shard = ShardHealth {
            replica_count: 300,
            snapshot_group_count: 5,
            degraded_group_count: 100,
            ..build_congested_shard()
        };
        let load =
            BackgroundLoad { replica_bytes: 3 * COPY_DEADLINE.as_secs() * (40 << 20), ..Default::default() };
        assert_eq!(list_class_rates(shard, load, 0, &[COPIES], build_window)[299], [40]);

        let load = BackgroundLoad { min_receive_rate: 70 << 20, ..Default::default() };
        assert_eq!(list_class_rates(build_congested_shard(), load, 0, &[COPIES], build_window)[299], [70]);
    }

    /// Each second has two delayed windows, as in a checkpoint, and one window without a page.
    #[test]
    fn copy_snapshots_through_brief_delays_and_gaps_but_yield_to_lasting_delay() {
        for (delaying_rate, expected_rates) in [(u64::MAX, 200..=200), (50, 10..=55)] {
            let shards = [ShardHealth { snapshot_group_count: 1, ..Default::default() }];
            let (mut pacer, mut load) = (BackgroundPacer::default(), BackgroundLoad::default());
            pacer.update_rates(CommitWindow::create(8.0, 2), &[], load);
            for window_index in 0..300 {
                let rate = pacer.get_rates().replica_copies;
                assert!(window_index < 200 || expected_rates.contains(&(rate >> 20)), "rate is {rate}");
                load.sent_bytes.replica_copies += if window_index % 10 == 5 { 0 } else { rate / 10 };
                let is_delayed = window_index % 10 < 2 || rate >> 20 >= delaying_rate;
                pacer.update_rates(
                    CommitWindow::create(if is_delayed { 30.0 } else { 8.0 }, 2),
                    &shards,
                    load,
                );
            }
        }
    }

    #[test]
    fn raise_rate_of_snapshots_quickly_only_until_it_delays_commits() {
        let shard = ShardHealth { snapshot_group_count: 1, ..Default::default() };
        let rates = list_rates(shard, |rate| CommitWindow::create(if rate >= 100 { 30.0 } else { 8.0 }, 2));
        assert!(rates[..20].iter().any(|&rate| (100..130).contains(&rate)), "{rates:?}");
        assert!(rates[30..].iter().all(|rate| (60..=105).contains(rate)), "{rates:?}");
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
    fn exceed_writes_to_all_groups_that_need_snapshots_and_tell_the_receivers() {
        let shard = ShardHealth {
            lagging_write_rate: 1 << 20,
            snapshot_write_rate: 10 << 20,
            ..build_congested_shard()
        };
        assert_eq!(list_rates(shard.clone(), |_| CommitWindow::create(8.0, 2))[299], 20);
        let mut pacer = BackgroundPacer::default();
        pacer.update_rates(CommitWindow::create(8.0, 2), &[shard], BackgroundLoad::default());
        assert_eq!(pacer.get_min_send_rate(), 20 << 20);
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
