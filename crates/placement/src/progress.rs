//! Estimates when a rebuild, the moves and an upload backlog will end, from how fast they have been shrinking.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_types::NodeId;

use crate::ClusterMap;
use crate::observations::Observations;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Ten minutes, in which several sets of large replicas are copied.
const MAX_SAMPLE_COUNT: usize = 600;

/// Estimated seconds until each kind of work ends. One is absent if there is no such work, or it is not shrinking.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemainingSeconds {
    /// Until no group is under-replicated.
    pub rebuild: Option<u64>,
    /// Until no group is left to move, which completes every drain and removal of a node.
    pub moves: Option<u64>,
    /// Until no node has more segments to upload than it leads groups.
    pub upload_backlog: Option<u64>,
}

/// The recent amounts of one kind of work since it was last zero, oldest first.
#[derive(Debug, Default)]
struct Trend(VecDeque<(Duration, u64)>);

impl Trend {
    fn add_sample(&mut self, now: Duration, amount: u64) {
        if amount == 0 {
            return self.0.clear();
        }
        if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((now, amount));
    }

    /// Extrapolates the mean rate since the amount was last at its peak.
    fn estimate_seconds(&self) -> Option<u64> {
        let &(now, amount) = self.0.back()?;
        let &(peak_time, peak_amount) = self.0.iter().max_by_key(|(_, amount)| *amount)?;
        let seconds_per_unit = (now - peak_time).as_secs_f64() / (peak_amount - amount) as f64;
        (amount < peak_amount).then(|| (seconds_per_unit * amount as f64).ceil() as u64)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Progress {
    next_sample_at: Duration,
    rebuild: Trend,
    moves: Trend,
    upload_backlog: Trend,
}

impl Progress {
    pub fn sample_work(
        &mut self,
        map: &ClusterMap,
        observations: &Observations,
        unsettled_group_count: Option<usize>,
        now: Duration,
    ) {
        if now < self.next_sample_at {
            return;
        }
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let (mut under_replicated_count, mut led_counts) = (0, BTreeMap::<NodeId, u64>::new());
        for observation in map.iter_groups().filter_map(|(group, _)| observations.find_group(group)) {
            under_replicated_count += u64::from(observation.report.is_under_replicated(map.replica_count));
            *led_counts.entry(observation.leader).or_default() += 1;
        }
        // A group that has lost its leader is not rebuilt.
        let leaderless_count = map.groups.len() as u64 - led_counts.values().sum::<u64>();
        self.rebuild.add_sample(
            now,
            if under_replicated_count == 0 { 0 } else { under_replicated_count + leaderless_count },
        );
        if let Some(group_count) = unsettled_group_count {
            self.moves.add_sample(now, group_count as u64);
        }
        // Nodes upload in parallel, so the largest backlog decides.
        let backlogs = led_counts.into_iter().filter_map(|(node, led_count)| {
            Some(observations.find_report(node)?.usage.upload_backlog_segments.saturating_sub(led_count))
        });
        self.upload_backlog.add_sample(now, backlogs.max().unwrap_or(0));
    }

    pub fn estimate_remaining_seconds(&self) -> RemainingSeconds {
        RemainingSeconds {
            rebuild: self.rebuild.estimate_seconds(),
            moves: self.moves.estimate_seconds(),
            upload_backlog: self.upload_backlog.estimate_seconds(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extrapolate_only_the_decline_since_the_last_peak() {
        let (mut trend, mut now) = (Trend::default(), Duration::ZERO);
        let mut estimate_after = |amounts: &mut dyn Iterator<Item = u64>| {
            for amount in amounts {
                now += SAMPLE_INTERVAL;
                trend.add_sample(now, amount);
            }
            trend.estimate_seconds()
        };
        assert_eq!(estimate_after(&mut (1..=100).chain([100; 50])), None);
        assert_eq!(estimate_after(&mut (40..50).rev().map(|count| 2 * count)), Some(40));
        assert_eq!(estimate_after(&mut [80; 10].into_iter()), Some(80));
        assert_eq!(estimate_after(&mut [80; MAX_SAMPLE_COUNT].into_iter()), None);
        assert_eq!(estimate_after(&mut [0, 10, 9].into_iter()), Some(9));
        assert_eq!(estimate_after(&mut [0].into_iter()), None);
    }
}
