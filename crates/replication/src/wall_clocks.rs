//! The wall clocks and retention settings that heartbeats report, and the time that a quorum supports.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_raft::{get_members, has_quorum, is_voter};
use tailwater_types::{Membership, NodeId, QuorumTime, UnixMillis};

use crate::config::TICK_INTERVAL;

/// Added to the upper time bound, which is computed from delayed heartbeats.
pub(crate) const CLOCK_SLACK_MS: u64 = 2 * TICK_INTERVAL.as_millis() as u64;
/// Heartbeats that are delayed by up to this long cannot make the upper bound early.
const MAX_HEARTBEAT_DELAY_MS: u64 = 8_000;
/// A peer is asked for its clock once its last report is this old.
const REPORT_REFRESH_AGE: Duration = Duration::from_secs(10);
/// The shortest round trip is used for this long, so that a queue on a link does not delay timers.
const ROUND_TRIP_RETENTION: Duration = Duration::from_secs(10);

// A delayed heartbeat alone does not make a clock suspect.
const _: () = assert!(MAX_HEARTBEAT_DELAY_MS + CLOCK_SLACK_MS < tailwater_streams::MAX_CLOCK_SPREAD_MS);

#[derive(Debug, Clone, Copy)]
struct DelayBound {
    /// When the report arrived, its sender's clock was at most this far past it.
    max_delay_ms: u64,
    /// When the round trip that proves this has ended.
    measured_at: Duration,
}

#[derive(Debug)]
struct ClockReport {
    wall_time: UnixMillis,
    delay_bound: Option<DelayBound>,
    retention_ms: u64,
    received_at: Duration,
}

impl ClockReport {
    fn read_clock(&self, now: Duration) -> UnixMillis {
        self.wall_time.saturating_add(now.saturating_sub(self.received_at).as_millis() as u64)
    }

    /// Returns the bound that this report implies for the next one, unless its `wall_time` contradicts it.
    fn derive_delay_bound(&self, wall_time: UnixMillis, now: Duration) -> Option<DelayBound> {
        let bound = self.delay_bound.filter(|bound| now < bound.measured_at + ROUND_TRIP_RETENTION)?;
        let latest_time = self.read_clock(now).saturating_add(bound.max_delay_ms);
        Some(DelayBound { max_delay_ms: latest_time.0.checked_sub(wall_time.0)?, ..bound })
    }
}

/// The last report of each node, this one included.
#[derive(Debug, Default)]
pub(crate) struct WallClocks {
    reports: FxHashMap<NodeId, ClockReport>,
}

impl WallClocks {
    /// `round_trip_ms` is the transit time of the report and of a heartbeat that its sender had received.
    pub(crate) fn add_report(
        &mut self,
        node: NodeId,
        wall_time: UnixMillis,
        round_trip_ms: Option<u64>,
        retention_ms: u64,
        now: Duration,
    ) {
        let measured_bound = round_trip_ms.map(|max_delay_ms| DelayBound { max_delay_ms, measured_at: now });
        let derived_bound =
            self.reports.get(&node).and_then(|report| report.derive_delay_bound(wall_time, now));
        let delay_bound =
            measured_bound.into_iter().chain(derived_bound).min_by_key(|bound| bound.max_delay_ms);
        self.reports.insert(node, ClockReport { wall_time, delay_bound, retention_ms, received_at: now });
    }

    pub(crate) fn retain_reports(&mut self, is_retained: impl Fn(NodeId) -> bool) {
        self.reports.retain(|&node, _| is_retained(node));
    }

    pub(crate) fn needs_report(&self, node: NodeId, now: Duration) -> bool {
        self.reports.get(&node).is_none_or(|report| now >= report.received_at + REPORT_REFRESH_AGE)
    }

    pub(crate) fn get_longest_retention_ms(&self) -> u64 {
        self.reports.values().map(|report| report.retention_ms).max().unwrap_or_default()
    }

    /// Returns a time that the clock of `node` has reached, however fast this node's clock runs.
    pub(crate) fn find_reported_time(&self, node: NodeId) -> Option<UnixMillis> {
        Some(self.reports.get(&node)?.wall_time)
    }

    /// Returns what the clock of `node` shows at `now`.
    pub(crate) fn read_clock(&self, node: NodeId, now: Duration) -> Option<UnixMillis> {
        Some(self.reports.get(&node)?.read_clock(now))
    }

    /// Returns how far the clock of `node` can be past its estimates here, unless this node's clock runs slow.
    pub(crate) fn find_max_delay_ms(&self, node: NodeId) -> Option<u64> {
        Some(self.reports.get(&node)?.delay_bound?.max_delay_ms)
    }

    /// Returns bounds that a majority of the voters supports, and that therefore enclose a correct clock.
    /// `None` if the clocks of too few voters are known.
    pub(crate) fn estimate_quorum_time(&self, membership: &Membership, now: Duration) -> Option<QuorumTime> {
        let voters = get_members(membership).into_iter().filter(|&node| is_voter(membership, node));
        let times = self.read_sorted_clocks(voters, now);
        let has_quorum_in = |range: std::ops::RangeInclusive<UnixMillis>| {
            has_quorum(membership, |node| {
                self.read_clock(node, now).is_some_and(|time| range.contains(&time))
            })
        };
        let lower_bound = *times.iter().rfind(|&&time| has_quorum_in(time..=UnixMillis::MAX))?;
        let upper_bound = *times.iter().find(|&&time| has_quorum_in(UnixMillis::ZERO..=time))?;
        Some(widen_bounds(&times, lower_bound, upper_bound))
    }

    /// Returns the medians of all known clocks. They schedule background work, and decide no expiry.
    pub(crate) fn estimate_median_time(&self, now: Duration) -> Option<QuorumTime> {
        let times = self.read_sorted_clocks(self.reports.keys().copied(), now);
        Some(widen_bounds(&times, times[times.len().checked_sub(1)? / 2], times[times.len() / 2]))
    }

    fn read_sorted_clocks(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        now: Duration,
    ) -> SmallVec<[UnixMillis; 16]> {
        let mut times: SmallVec<_> = nodes.filter_map(|node| self.read_clock(node, now)).collect();
        times.sort_unstable();
        times
    }
}

/// A delayed heartbeat makes a correct clock look slow, so the upper bound also covers nearby faster ones.
fn widen_bounds(sorted_times: &[UnixMillis], earliest: UnixMillis, upper_bound: UnixMillis) -> QuorumTime {
    let is_nearby = |time: &&UnixMillis| **time <= upper_bound.saturating_add(MAX_HEARTBEAT_DELAY_MS);
    let latest = *sorted_times.iter().rfind(is_nearby).unwrap_or(&upper_bound);
    QuorumTime { earliest, spread_ms: (latest - earliest).saturating_add(CLOCK_SLACK_MS) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_TIME: UnixMillis = UnixMillis(1_800_000_000_000);
    const FAST_TIME: UnixMillis = UnixMillis(2 * TRUE_TIME.0);

    /// `times` are the clocks of nodes 1, 2 and so on, of which the first `voter_count` are voters.
    fn estimate_bounds(voter_count: u32, times: &[UnixMillis]) -> Option<(UnixMillis, UnixMillis)> {
        let mut clocks = WallClocks::default();
        (1..).zip(times).for_each(|(id, &time)| clocks.add_report(NodeId(id), time, None, 0, Duration::ZERO));
        let membership =
            Membership { voters: (1..=voter_count).map(NodeId).collect(), ..Membership::default() };
        let time = clocks.estimate_quorum_time(&membership, Duration::ZERO)?;
        Some((time.earliest, time.get_latest() - CLOCK_SLACK_MS))
    }

    #[test]
    fn enclose_true_time_despite_delayed_heartbeats_or_one_wrong_clock() {
        let delayed_time = TRUE_TIME - 3_000;
        assert_eq!(
            estimate_bounds(3, &[TRUE_TIME, delayed_time, delayed_time]),
            Some((delayed_time, TRUE_TIME))
        );
        assert_eq!(
            estimate_bounds(3, &[TRUE_TIME, UnixMillis::ZERO, delayed_time]),
            Some((delayed_time, TRUE_TIME))
        );
        assert_eq!(estimate_bounds(3, &[TRUE_TIME, TRUE_TIME, FAST_TIME]), Some((TRUE_TIME, TRUE_TIME)));
    }

    #[test]
    fn require_majority_of_all_voters() {
        assert_eq!(estimate_bounds(5, &[FAST_TIME, FAST_TIME, TRUE_TIME]), Some((TRUE_TIME, FAST_TIME)));
        assert_eq!(
            estimate_bounds(5, &[UnixMillis::ZERO, UnixMillis::ZERO, TRUE_TIME]),
            Some((UnixMillis::ZERO, TRUE_TIME))
        );
        assert_eq!(estimate_bounds(5, &[FAST_TIME, FAST_TIME]), None);
    }

    #[test]
    fn ignore_clocks_of_other_nodes() {
        let times = [TRUE_TIME, TRUE_TIME, FAST_TIME, FAST_TIME, FAST_TIME];
        assert_eq!(estimate_bounds(3, &times), Some((TRUE_TIME, TRUE_TIME)));
    }
}
