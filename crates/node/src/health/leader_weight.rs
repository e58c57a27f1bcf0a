//! Finds how many groups a node can lead while it commits about as fast as its peers.
//!
//! The weight falls quickly, rises in small steps, and rises much more slowly near a weight at which the
//! node was slow. See `journal/leader-weights.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_replication::ShardHealth;
use tailwater_types::{CommitDelay, LeaderCapacity};

use super::commit_meter::CommitWindow;

/// A node keeps a few groups, because only they show how fast it is.
const MIN_WEIGHT: u8 = 1;
/// The weight falls above this ratio of the node's commit delay to that of its peers.
const DECREASE_RATIO: f64 = 1.4;
/// The weight rises below this ratio.
const INCREASE_RATIO: f64 = 1.2;
/// Bounds the effect of one window, so that what counts is the share of the time that a node stalls.
const MAX_WINDOW_RATIO: f64 = 2.5;
const RATIO_TIME_CONSTANT: Duration = Duration::from_millis(1600);
const DELAY_TIME_CONSTANT: Duration = Duration::from_millis(400);
/// Differences among shorter delays do not matter to a client.
const MIN_REFERENCE_DELAY: Duration = Duration::from_millis(6);
/// With fewer busy peers, moving leaderships would only move the bottleneck.
const MIN_PEER_COUNT: usize = 3;
/// For this long after its catch-up, a node that has started may be slow only because its caches are cold.
const WARM_UP_TIME: Duration = Duration::from_secs(20);
/// The time for each increase of a node that was impaired, but has not shed leaderships.
const STARTUP_INTERVAL: Duration = Duration::from_millis(300);
/// The time for each increase below and above the ceiling of a node that has been slow.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// A commit waits for about this many of its leader's queue delays.
const QUEUE_DELAYS_PER_COMMIT: u32 = 4;
/// A node with a shorter queue delay has CPU time left. With a zone down, each group that it sheds loads the only other
/// replica, so comparing such delays would move all leaderships back and forth.
const MIN_COMPARED_QUEUE_DELAY: Duration = Duration::from_millis(4);
/// The queue delay shows a decrease of the weight only after this time. Further ones in between would overload the other zone.
const SETTLING_TIME: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct WeightController {
    capacity: LeaderCapacity,
    /// The moving average of the node's commit delay relative to that of its peers.
    ratio: f64,
    /// The highest weight that is presumed safe.
    ceiling: u8,
    /// Whether the last change was a decrease. Consecutive ones lower the ceiling only once.
    is_decreasing: bool,
    /// For how long the node has been fast since the last change.
    fast_time: Duration,
    /// The remaining time for which windows are ignored.
    settling_time: Duration,
    /// Whether the catch-up after the start has ended.
    has_started: bool,
    /// The remaining time for which slowness does not lower the ceiling, and so cannot exhaust the weight.
    warm_up_time: Duration,
    /// The median queue delay of the whole cluster. Only triples have one.
    cluster_queue_delay: Option<Duration>,
}

impl Default for WeightController {
    fn default() -> Self {
        Self {
            capacity: LeaderCapacity::default(),
            ratio: 1.0,
            ceiling: LeaderCapacity::MAX_WEIGHT,
            is_decreasing: false,
            fast_time: Duration::ZERO,
            settling_time: Duration::ZERO,
            has_started: false,
            warm_up_time: WARM_UP_TIME,
            cluster_queue_delay: None,
        }
    }
}

/// Returns by how much each busy peer's commit delay exceeds its minimum, in ascending order.
fn list_peer_queue_delays(shards: &[ShardHealth]) -> Vec<Duration> {
    let peers: BTreeMap<_, _> = shards.iter().flat_map(|shard| &shard.peer_commit_delays).copied().collect();
    let mut delays: Vec<_> = peers.values().map(|delay| delay.mean.saturating_sub(delay.min)).collect();
    delays.sort_unstable();
    delays
}

/// Returns whether a third of the peers have shed leaderships or are out of service. The ceiling then does not apply: where each machine is slow
/// now and then, all ceilings would keep falling, and the last nodes with a high weight would lead everything.
fn is_shedding_common(shards: &[ShardHealth]) -> bool {
    is_common_among_peers(shards, |shard| shard.shedding_peer_count) || has_few_followers(shards)
}

fn has_few_followers(shards: &[ShardHealth]) -> bool {
    is_common_among_peers(shards, |shard| shard.impaired_peer_count)
}

fn is_common_among_peers(shards: &[ShardHealth], count_peers: fn(&ShardHealth) -> usize) -> bool {
    let sum = |select: fn(&ShardHealth) -> usize| shards.iter().map(select).sum::<usize>();
    3 * sum(count_peers) >= sum(|shard| shard.peer_count).max(1)
}

/// While a third of the peers are out of service, replaces the commit delay by the part that this node's lack of CPU time causes.
///
/// Most commits then need both remaining replicas, and take longest when the faster one leads. It would shed its
/// leaderships to the slower one, and overload it. See `journal/peak-with-faults.md`.
pub(super) fn exclude_follower_delay(window: CommitWindow, shards: &[ShardHealth]) -> CommitWindow {
    let estimate_delay = |delay: CommitDelay| CommitDelay {
        mean: delay.min + QUEUE_DELAYS_PER_COMMIT * window.queue_delay.max(MIN_COMPARED_QUEUE_DELAY),
        ..delay
    };
    CommitWindow {
        delay: if has_few_followers(shards) { window.delay.map(estimate_delay) } else { window.delay },
        ..window
    }
}

impl WeightController {
    pub fn get_capacity(&self) -> LeaderCapacity {
        self.capacity
    }

    pub fn set_cluster_queue_delay(&mut self, median: Option<Duration>) {
        self.cluster_queue_delay = median;
    }

    /// Returns the queue delay with which this node compares its own, given those of its busy peers in ascending order.
    ///
    /// A node of a triple must be slower than its busy peers and the cluster, so only one of them sheds groups. While the
    /// third is out of service, the other two compare only their lack of CPU time; see [`exclude_follower_delay`].
    fn find_reference_delay(&self, peer_delays: &[Duration]) -> Option<Duration> {
        match peer_delays.len() {
            MIN_PEER_COUNT.. => Some(peer_delays[peer_delays.len() / 2]),
            _ => Some(self.cluster_queue_delay?.max(*peer_delays.last()?)),
        }
    }

    /// Returns whether slowness has left the node no more leaderships to give up.
    pub fn is_exhausted(&self) -> bool {
        self.capacity.weight == MIN_WEIGHT && self.ceiling < LeaderCapacity::MAX_WEIGHT
    }

    pub fn update_weight(&mut self, window: CommitWindow, shards: &[ShardHealth], is_impaired: bool) {
        self.capacity.commit_delay = window.delay.map(|delay| {
            let previous = self.capacity.commit_delay.unwrap_or(delay);
            let seconds = window.update_average(
                previous.mean.as_secs_f64(),
                delay.mean.as_secs_f64(),
                DELAY_TIME_CONSTANT,
            );
            CommitDelay { mean: Duration::from_secs_f64(seconds), ..delay }
        });
        // A start is no sign of slowness. In a rolling restart, the node must take its share of the next zone's groups.
        self.has_started |= !is_impaired;
        if self.has_started {
            self.warm_up_time = self.warm_up_time.saturating_sub(window.duration);
        }
        if is_impaired && self.has_started {
            (self.capacity.weight, self.ratio, self.fast_time) = (MIN_WEIGHT, 1.0, Duration::ZERO);
            return;
        }
        self.settling_time = self.settling_time.saturating_sub(window.duration);
        if !self.settling_time.is_zero() {
            return;
        }
        let peer_delays = list_peer_queue_delays(shards);
        let reference_delay = self.find_reference_delay(&peer_delays);
        let ratio = window.delay.zip(reference_delay).map_or(1.0, |(delay, reference_delay)| {
            // The node's own minimum is part of the reference, so a distant zone is not slow.
            let reference = MIN_REFERENCE_DELAY.max(delay.min + reference_delay);
            delay.mean.div_duration_f64(reference).min(MAX_WINDOW_RATIO)
        });
        self.ratio = window.update_average(self.ratio, ratio, RATIO_TIME_CONSTANT);
        if self.ratio > DECREASE_RATIO {
            self.decrease_weight();
            self.settling_time = if has_few_followers(shards) { SETTLING_TIME } else { Duration::ZERO };
        } else if self.ratio < INCREASE_RATIO && self.capacity.weight < LeaderCapacity::MAX_WEIGHT {
            self.increase_weight(window.duration, peer_delays.is_empty(), is_shedding_common(shards));
        }
    }

    /// The ratio starts again from the lower threshold, so a slower node takes the next step sooner.
    fn decrease_weight(&mut self) {
        let reduce_weight = |weight: u8| MIN_WEIGHT.max(weight * 3 / 4);
        if self.warm_up_time.is_zero() && !std::mem::replace(&mut self.is_decreasing, true) {
            self.ceiling = reduce_weight(self.ceiling);
        }
        self.capacity.weight = reduce_weight(self.capacity.weight);
        (self.ratio, self.fast_time) = (INCREASE_RATIO, Duration::ZERO);
    }

    fn increase_weight(&mut self, elapsed: Duration, is_cluster_idle: bool, is_shedding_common: bool) {
        let interval = match self.ceiling {
            _ if is_cluster_idle => STARTUP_INTERVAL / 4,
            LeaderCapacity::MAX_WEIGHT => STARTUP_INTERVAL,
            ceiling if self.capacity.weight < ceiling || is_shedding_common => RECOVERY_INTERVAL,
            _ => PROBE_INTERVAL,
        };
        self.fast_time = self.fast_time.min(interval) + elapsed;
        while self.fast_time >= interval {
            self.fast_time -= interval;
            self.capacity.weight = LeaderCapacity::MAX_WEIGHT.min(self.capacity.weight + 1);
            (self.ceiling, self.is_decreasing) = (self.ceiling.max(self.capacity.weight), false);
        }
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::NodeId;

    use super::*;

    fn create_warm_controller() -> WeightController {
        WeightController { warm_up_time: Duration::ZERO, ..WeightController::default() }
    }

    /// The peers commit in 8 ms, and in 2 ms at best. `build_window` gets the window's index and the weight.
    /// Returns the weight after each window.
    fn run_windows(
        controller: &mut WeightController,
        window_count: usize,
        build_window: impl Fn(usize, f64) -> CommitWindow,
    ) -> Vec<u8> {
        let peer_commit_delays =
            (1..5).map(|id| (NodeId(id), CommitWindow::create(8.0, 2).delay.unwrap())).collect();
        let shards = [ShardHealth { peer_commit_delays, ..Default::default() }];
        let run_window = |index| {
            controller.update_weight(build_window(index, controller.capacity.weight.into()), &shards, false);
            controller.capacity.weight
        };
        (0..window_count).map(run_window).collect()
    }

    #[test]
    fn take_leaderships_at_once_after_start_and_gradually_after_later_impairment() {
        let mut controller = create_warm_controller();
        for expected_weights in [[32; 3], [1, 16, 32]] {
            controller.update_weight(CommitWindow::create(8.0, 2), &[], true);
            let weights = run_windows(&mut controller, 100, |_, _| CommitWindow::create(8.0, 2));
            assert_eq!([weights[0], weights[45], weights[99]], expected_weights);
        }
    }

    #[test]
    fn settle_below_weight_that_saturates_node() {
        let get_delay_ms = |weight| if weight > 16.0 { 25.0 } else { 9.0 };
        let weights = run_windows(&mut create_warm_controller(), 6000, |_, weight| {
            CommitWindow::create(get_delay_ms(weight), 2)
        });
        assert!(weights[15] <= 16, "the weight is {} after 1.5 s", weights[15]);
        let slow_count = weights.iter().filter(|&&weight| weight > 16).count();
        assert!(slow_count < 120, "{slow_count} of 6000 windows are slow");
        assert!(weights.iter().all(|&weight| weight >= 9));
    }

    #[test]
    fn shed_leaderships_for_frequent_stalls_only() {
        let get_min_weight = |period| {
            let build_window =
                |index, _| CommitWindow::create(if index % period < 2 { 200.0 } else { 8.0 }, 2);
            run_windows(&mut create_warm_controller(), 200, build_window).into_iter().min()
        };
        assert_eq!([get_min_weight(30), get_min_weight(5)], [Some(32), Some(MIN_WEIGHT)]);
    }

    #[test]
    fn shed_leaderships_only_for_own_cpu_time_while_a_zone_is_down() {
        let get_final_weight = |commit_ms, queue_ms, peer_commit_ms, peer_queue_ms| {
            let mut shards = [ShardHealth { peer_count: 6, impaired_peer_count: 3, ..Default::default() }];
            let build_window = |commit_ms, queue_ms, shards: &[ShardHealth]| {
                let queue_delay = Duration::from_millis(queue_ms);
                exclude_follower_delay(
                    CommitWindow { queue_delay, ..CommitWindow::create(commit_ms, 4) },
                    shards,
                )
            };
            let peer_delay = build_window(peer_commit_ms, peer_queue_ms, &shards).delay.unwrap();
            shards[0].peer_commit_delays = (1..4).map(|id| (NodeId(id), peer_delay)).collect();
            let mut controller = create_warm_controller();
            // The nine steps to the lowest weight take 24 s.
            for _ in 0..240 {
                controller.update_weight(build_window(commit_ms, queue_ms, &shards), &shards, false);
            }
            controller.capacity.weight
        };
        // An idle leader with overloaded followers, and the reverse.
        assert_eq!(get_final_weight(140.0, 2, 43.0, 20), LeaderCapacity::MAX_WEIGHT);
        assert_eq!(get_final_weight(43.0, 20, 140.0, 2), MIN_WEIGHT);
        assert_eq!(get_final_weight(20.0, 5, 20.0, 1), LeaderCapacity::MAX_WEIGHT);
        // A machine that loses 40% of its time to its host.
        assert!(get_final_weight(35.0, 8, 12.0, 2) < 4);
    }

    #[test]
    fn take_one_step_for_a_burst_and_recover_while_a_zone_is_down() {
        let peer_commit_delays =
            (1..4).map(|id| (NodeId(id), CommitWindow::create(24.0, 4).delay.unwrap())).collect();
        let shards =
            [ShardHealth { peer_commit_delays, peer_count: 6, impaired_peer_count: 3, ..Default::default() }];
        let mut controller = create_warm_controller();
        for (window_count, delay_ms, expected_weight) in [(30, 44.0, 24), (100, 24.0, 32)] {
            (0..window_count)
                .for_each(|_| controller.update_weight(CommitWindow::create(delay_ms, 4), &shards, false));
            assert_eq!(controller.capacity.weight, expected_weight);
        }
    }

    #[test]
    fn recover_between_slow_episodes_while_peers_shed_too() {
        let get_final_weight = |shedding_peer_count| {
            let peer_delay = CommitWindow::create(8.0, 2).delay.unwrap();
            let peer_commit_delays = (1..7).map(|id| (NodeId(id), peer_delay)).collect();
            let shards = [ShardHealth {
                peer_commit_delays,
                peer_count: 6,
                shedding_peer_count,
                ..Default::default()
            }];
            let mut controller = create_warm_controller();
            // The host takes the CPU for one second in twenty.
            for index in 0..3000 {
                let window = CommitWindow::create(if index % 200 < 10 { 30.0 } else { 8.0 }, 2);
                controller.update_weight(window, &shards, false);
            }
            controller.capacity.weight
        };
        assert!(get_final_weight(1) < 12);
        assert_eq!(get_final_weight(2), LeaderCapacity::MAX_WEIGHT);
    }

    #[test]
    fn keep_weight_in_distant_zone() {
        let weights = run_windows(&mut create_warm_controller(), 100, |_, _| CommitWindow::create(47.0, 40));
        assert_eq!(weights, [32; 100]);
    }

    #[test]
    fn regain_weight_at_once_after_slowness_of_cold_caches() {
        let mut controller = WeightController::default();
        let mut run_phase = |window_count, delay_ms| {
            run_windows(&mut controller, window_count, |_, _| CommitWindow::create(delay_ms, 2));
            (controller.capacity.weight, controller.is_exhausted())
        };
        assert_eq!(run_phase(150, 30.0), (MIN_WEIGHT, false));
        assert_eq!(run_phase(120, 8.0), (LeaderCapacity::MAX_WEIGHT, false));
        assert_eq!(run_phase(150, 30.0), (MIN_WEIGHT, true));
    }

    /// Runs the controllers of one triple for ten minutes, in a cluster whose nodes commit in 8 ms. `get_delay_ms` gets
    /// a node's index, the window's index, and the node's groups relative to its share. It returns `None` while the node
    /// is down. Returns the weights after each window.
    fn run_triple(get_delay_ms: impl Fn(usize, usize, f64) -> Option<f64>) -> Vec<[u8; 3]> {
        let mut controllers = [(); 3].map(|()| create_warm_controller());
        let run_window = |window_index| {
            let is_up = [0, 1, 2].map(|node| get_delay_ms(node, window_index, 1.0).is_some());
            let capacities = controllers.each_ref().map(WeightController::get_capacity);
            let get_shed_ratio = |node: usize| match is_up[node] {
                true => 1.0 - f64::from(capacities[node].weight) / f64::from(LeaderCapacity::MAX_WEIGHT),
                false => 1.0,
            };
            for (node, controller) in controllers.iter_mut().enumerate() {
                let peers = [(node + 1) % 3, (node + 2) % 3];
                let load = 1.0 - get_shed_ratio(node) + peers.map(get_shed_ratio).iter().sum::<f64>() / 2.0;
                let Some(delay_ms) = get_delay_ms(node, window_index, load) else { continue };
                let live_peers = peers.into_iter().filter(|&peer| is_up[peer]);
                let find_delay = |peer: usize| Some((NodeId(peer as u32), capacities[peer].commit_delay?));
                let shards = [ShardHealth {
                    peer_count: 2,
                    impaired_peer_count: 2 - live_peers.clone().count(),
                    shedding_peer_count: live_peers
                        .clone()
                        .filter(|&peer| get_shed_ratio(peer) > 0.0)
                        .count(),
                    peer_commit_delays: live_peers.filter_map(find_delay).collect(),
                    ..Default::default()
                }];
                controller.set_cluster_queue_delay(Some(Duration::from_millis(6)));
                let queue_delay = Duration::from_secs_f64(delay_ms / 1e3) / QUEUE_DELAYS_PER_COMMIT;
                let window = CommitWindow { queue_delay, ..CommitWindow::create(delay_ms, 2) };
                controller.update_weight(exclude_follower_delay(window, &shards), &shards, false);
            }
            controllers.each_ref().map(|controller| controller.capacity.weight)
        };
        (0..6000).map(run_window).collect()
    }

    #[test]
    fn shed_groups_to_two_peers_without_oscillation() {
        // Node 0 saturates at half of its share. The delay of its peers grows with their load.
        let weights =
            run_triple(|node, _, load| Some(if node == 0 && load > 0.5 { 30.0 } else { 2.0 + 6.0 * load }));
        assert!(weights[25][0] <= 16, "the weight is {} after 2.5 s", weights[25][0]);
        let slow_count = weights.iter().filter(|weights| weights[0] > 16).count();
        assert!(slow_count < 180, "{slow_count} of 6000 windows are slow");
        assert!(weights.iter().all(|weights| weights[0] >= 9 && weights[1..] == [32, 32]));
    }

    #[test]
    fn keep_weights_of_triple_while_one_node_restarts() {
        // Half as many groups again take three times as long. The node is down for 30 s of every minute.
        let weights = run_triple(|node, window_index, load| {
            (node > 0 || window_index % 600 < 300).then_some(if load > 1.0 { 24.0 } else { 8.0 })
        });
        assert!(weights.iter().all(|weights| *weights == [32; 3]));
    }

    #[test]
    fn keep_slow_node_below_saturation_while_a_peer_is_down() {
        // Node 0 saturates at its own share, and would otherwise get half as much again.
        let weights = run_triple(|node, window_index, load| {
            (node < 2 || window_index < 100).then_some(if node == 0 && load > 1.0 { 60.0 } else { 8.0 })
        });
        let slow_count = weights[100..].iter().filter(|weights| weights[0] > 16).count();
        assert!(slow_count < 1200, "{slow_count} of 5900 windows are slow");
        assert!(weights.iter().all(|weights| weights[1] == 32));
    }

    #[test]
    fn keep_weight_unless_slower_than_both_peers_and_the_cluster() {
        for delays_ms in [[9.0, 3.0, 3.0], [30.0, 30.0, 8.0], [30.0; 3]] {
            let weights = run_triple(|node, _, _| Some(delays_ms[node]));
            assert_eq!(weights.iter().min(), Some(&[32; 3]), "{delays_ms:?}");
        }
    }
}
