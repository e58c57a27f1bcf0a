//! Decides from the shards' evidence whether a node is cut off, catching up or slow.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_replication::ShardHealth;
use tailwater_types::{NodeId, Slowness};

use crate::impairment::Impairment;

/// A condition counts once it has held for this much longer than it has not. Shorter stalls pass by
/// themselves, sooner than leaders and clients could move.
const CONFIRMATION_TIME: Duration = Duration::from_millis(700);
/// One assessment counts for at most this long, because a pause of the process proves nothing.
const MAX_STEP: Duration = Duration::from_millis(200);
/// For this long after a start or a reconnection, a replica without a leader may be lagging.
const LEADER_SEARCH_TIME: Duration = Duration::from_secs(2);
/// A node has caught up once at most one in this many replicas is lagging.
const CAUGHT_UP_DIVISOR: usize = 50;
/// An ejected node returns after it has been fast for a time in this range. The time grows with each
/// ejection, because a node that is slow only under load is fast as soon as it is ejected.
const PROBATION_RANGE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(320));
const PROBATION_FACTOR: u32 = 4;
/// Slow time cancels this multiple of fast time in a probation, so a node that is slow intermittently stays out.
const SLOW_VOTE_PENALTY_FACTOR: u32 = 8;
/// The probation shrinks again after each such time without an ejection. The node's load has returned by then, so a later
/// ejection has another cause, such as the host's other guests, which a long probation would outlast.
const PROBATION_DECAY_TIME: Duration = Duration::from_secs(30);

/// Filters short episodes out of a condition.
#[derive(Debug, Default)]
struct Debouncer(Duration);

impl Debouncer {
    fn confirm_condition(&mut self, holds: bool, step: Duration) -> bool {
        self.0 = if holds { CONFIRMATION_TIME.min(self.0 + step) } else { self.0.saturating_sub(step) };
        self.0 == CONFIRMATION_TIME
    }
}

#[derive(Debug)]
pub(super) struct Assessor {
    cut_off: Debouncer,
    lagging: Debouncer,
    slow: Debouncer,
    severely_slow: Debouncer,
    /// For how long the node has been catching up.
    catch_up_time: Option<Duration>,
    /// The worst slowness since the node was ejected.
    ejection: Option<Slowness>,
    /// While ejected, for how long the node has been fast. Otherwise the time since `probation` changed.
    stable_time: Duration,
    /// The probation of the current or last ejection.
    probation: Duration,
}

impl Default for Assessor {
    fn default() -> Self {
        let (cut_off, lagging, slow, severely_slow, stable_time, probation) = Default::default();
        Self {
            cut_off,
            lagging,
            slow,
            catch_up_time: Some(Duration::ZERO),
            severely_slow,
            ejection: None,
            stable_time,
            probation,
        }
    }
}

/// Returns the slowness that most peers see. One peer's opinion could be due to that peer or to one link.
fn count_votes(shards: &[ShardHealth]) -> Slowness {
    let has_majority = |level: &Slowness| {
        let mut balances = BTreeMap::<NodeId, i32>::new();
        for (node, slowness) in shards.iter().flat_map(|shard| &shard.slowness_votes) {
            *balances.entry(*node).or_default() += if slowness >= level { 1 } else { -1 };
        }
        let slow_count = balances.values().filter(|&&balance| balance >= 0).count();
        slow_count >= 2 && 2 * slow_count > balances.len()
    };
    [Slowness::Severe, Slowness::Moderate].into_iter().find(has_majority).unwrap_or_default()
}

impl Assessor {
    /// `may_eject` tells whether the cluster can spare this node. `elapsed` is the time since the last call.
    pub fn assess_health(
        &mut self,
        shards: &[ShardHealth],
        may_eject: impl Fn(Slowness) -> bool,
        elapsed: Duration,
    ) -> Option<Impairment> {
        let step = elapsed.min(MAX_STEP);
        let sum = |select: fn(&ShardHealth) -> usize| shards.iter().map(select).sum::<usize>();
        let (replica_count, lagging_count) = (sum(|s| s.replica_count), sum(|s| s.lagging_replica_count));
        let seems_cut_off = 3 * sum(|s| s.reachable_peer_count) < sum(|s| s.peer_count)
            && 2 * sum(|s| s.isolated_replica_count) > replica_count;
        // Beside a failed or ejected peer, the third replica would have to lead all shared groups.
        let has_all_peers = sum(|s| s.reachable_peer_count) == sum(|s| s.peer_count);
        let is_dispensable =
            has_all_peers && (self.ejection.is_some() || sum(|s| s.impaired_peer_count) == 0);
        let may_eject = |slowness| (is_dispensable || slowness == Slowness::Severe) && may_eject(slowness);
        // A node that catches up is slow for that reason, which must not start a probation.
        let vote = if self.catch_up_time.is_some() { Slowness::None } else { count_votes(shards) };
        self.update_ejection(vote, may_eject, step);
        if self.cut_off.confirm_condition(seems_cut_off, step) {
            self.catch_up_time = Some(Duration::ZERO);
            return Some(Impairment::CutOff);
        }
        if self.lagging.confirm_condition(2 * lagging_count > replica_count, step) {
            self.catch_up_time.get_or_insert(LEADER_SEARCH_TIME);
        }
        self.catch_up_time = self.catch_up_time.map(|time| time + step).filter(|&time| {
            let unknown_count =
                if time < LEADER_SEARCH_TIME { sum(|s| s.leaderless_replica_count) } else { 0 };
            seems_cut_off || lagging_count + unknown_count > replica_count / CAUGHT_UP_DIVISOR
        });
        self.catch_up_time.map(|_| Impairment::CatchingUp).or(self.ejection.map(Impairment::Slow))
    }

    pub fn is_severely_slow(&self) -> bool {
        self.severely_slow.0 == CONFIRMATION_TIME
    }

    fn update_ejection(&mut self, vote: Slowness, may_eject: impl Fn(Slowness) -> bool, step: Duration) {
        let is_severe = self.severely_slow.confirm_condition(vote == Slowness::Severe, step);
        let slowness = if is_severe { Slowness::Severe } else { Slowness::Moderate };
        self.stable_time = match self.ejection {
            Some(ejection) if vote >= ejection => {
                self.stable_time.saturating_sub(SLOW_VOTE_PENALTY_FACTOR * step)
            }
            _ => self.stable_time + step,
        };
        if self.slow.confirm_condition(vote > Slowness::None, step) && may_eject(slowness) {
            if self.ejection.is_none() {
                self.probation =
                    (PROBATION_FACTOR * self.probation).clamp(PROBATION_RANGE.0, PROBATION_RANGE.1);
            }
            (self.ejection, self.stable_time) = (self.ejection.max(Some(slowness)), Duration::ZERO);
        } else if self
            .ejection
            .take_if(|slowness| !may_eject(*slowness) || self.stable_time >= self.probation)
            .is_some()
        {
            // The cluster needed the node, which says nothing about the probation's length.
            if self.stable_time < self.probation {
                self.probation /= PROBATION_FACTOR;
            }
            self.stable_time = Duration::ZERO;
        } else if self.ejection.is_none() && self.stable_time >= PROBATION_DECAY_TIME {
            (self.probation, self.stable_time) = (self.probation / PROBATION_FACTOR, Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    fn build_health(votes: &[bool]) -> ShardHealth {
        let slowness_votes = (1..)
            .map(NodeId)
            .zip(votes.iter().map(|&is_slow| if is_slow { Slowness::Severe } else { Slowness::None }))
            .collect();
        ShardHealth {
            slowness_votes,
            peer_count: 4,
            reachable_peer_count: 4,
            replica_count: 100,
            ..Default::default()
        }
    }

    fn run_steps(assessor: &mut Assessor, health: &ShardHealth, step_count: usize) -> Option<Impairment> {
        let assess = |_, _| assessor.assess_health(std::slice::from_ref(health), |_| true, STEP);
        (0..step_count).fold(None, assess)
    }

    #[test]
    fn eject_only_for_lasting_slowness_that_most_peers_see() {
        let mut assessor = Assessor::default();
        for votes in [&[true][..], &[true, false], &[true, true, false, false]] {
            assert_eq!(run_steps(&mut assessor, &build_health(votes), 50), None, "{votes:?}");
        }
        let slow = build_health(&[true, true, false]);
        assert_eq!(
            assessor.assess_health(std::slice::from_ref(&slow), |_| true, Duration::from_secs(60)),
            None
        );
        assert_eq!(run_steps(&mut assessor, &slow, 5), Some(Impairment::Slow(Slowness::Severe)));
        assert_eq!(run_steps(&mut assessor, &slow, 10_000), Some(Impairment::Slow(Slowness::Severe)));
        assert_eq!(assessor.assess_health(&[slow], |_| false, STEP), None);
    }

    #[test]
    fn keep_moderately_slow_node_while_a_peer_is_impaired() {
        let (mut assessor, mut health) = (Assessor::default(), build_health(&[true; 3]));
        let severe = ShardHealth { reachable_peer_count: 3, ..health.clone() };
        health.slowness_votes = (1..4).map(|id| (NodeId(id), Slowness::Moderate)).collect();
        let beside_ejected = ShardHealth { impaired_peer_count: 1, ..health.clone() };
        assert_eq!(run_steps(&mut assessor, &beside_ejected, 50), None);
        assert_eq!(run_steps(&mut assessor, &health, 10), Some(Impairment::Slow(Slowness::Moderate)));
        health.reachable_peer_count = 3;
        assert_eq!(run_steps(&mut assessor, &health, 1), None);
        assert_eq!(run_steps(&mut assessor, &severe, 10), Some(Impairment::Slow(Slowness::Severe)));
    }

    #[test]
    fn return_ever_less_often_if_load_makes_the_node_slow() {
        let (mut assessor, mut impairment, mut serving_step_count) = (Assessor::default(), None, 0);
        for _ in 0..36_000 {
            impairment = run_steps(&mut assessor, &build_health(&[impairment.is_none(); 2]), 1);
            serving_step_count += usize::from(impairment.is_none());
        }
        assert!((70..140).contains(&serving_step_count), "{serving_step_count} slow steps in an hour");
    }

    #[test]
    fn return_soon_after_each_of_separate_slow_episodes() {
        let (mut assessor, slow, fast) =
            (Assessor::default(), build_health(&[true; 3]), build_health(&[false; 3]));
        for _ in 0..5 {
            assert_eq!(run_steps(&mut assessor, &slow, 30), Some(Impairment::Slow(Slowness::Severe)));
            assert_eq!(run_steps(&mut assessor, &fast, 60), None);
            run_steps(&mut assessor, &fast, 400);
        }
    }

    #[test]
    fn keep_probation_short_after_ejections_that_the_cluster_has_ended() {
        let (mut assessor, slow, fast) =
            (Assessor::default(), build_health(&[true; 3]), build_health(&[false; 3]));
        for _ in 0..3 {
            assert_eq!(run_steps(&mut assessor, &slow, 10), Some(Impairment::Slow(Slowness::Severe)));
            assert_eq!(assessor.assess_health(std::slice::from_ref(&slow), |_| false, STEP), None);
        }
        assert_eq!(run_steps(&mut assessor, &slow, 1), Some(Impairment::Slow(Slowness::Severe)));
        assert_eq!(run_steps(&mut assessor, &fast, 60), None);
    }

    #[test]
    fn stay_ejected_while_votes_alternate() {
        let (mut assessor, slow) = (Assessor::default(), build_health(&[true; 3]));
        run_steps(&mut assessor, &slow, 10);
        for _ in 0..100 {
            run_steps(&mut assessor, &slow, 1);
            assert_eq!(
                run_steps(&mut assessor, &build_health(&[false; 3]), 2),
                Some(Impairment::Slow(Slowness::Severe))
            );
        }
    }

    #[test]
    fn serve_at_once_after_slow_catch_up() {
        let mut assessor = Assessor::default();
        let lagging = ShardHealth { lagging_replica_count: 90, ..build_health(&[true; 3]) };
        assert_eq!(run_steps(&mut assessor, &lagging, 100), Some(Impairment::CatchingUp));
        assert_eq!(run_steps(&mut assessor, &build_health(&[false; 3]), 1), None);
    }

    #[test]
    fn catch_up_after_a_start_and_after_a_partition() {
        let (mut assessor, healthy) = (Assessor::default(), build_health(&[]));
        let leaderless = ShardHealth { leaderless_replica_count: 100, ..healthy.clone() };
        let lagging = ShardHealth { lagging_replica_count: 10, ..healthy.clone() };
        let isolated = ShardHealth { isolated_replica_count: 100, ..leaderless.clone() };
        assert_eq!(run_steps(&mut assessor, &leaderless, 5), Some(Impairment::CatchingUp));
        assert_eq!(run_steps(&mut assessor, &lagging, 100), Some(Impairment::CatchingUp));
        assert_eq!(run_steps(&mut assessor, &leaderless, 1), None);
        assert_eq!(run_steps(&mut assessor, &lagging, 100), None);
        assert_eq!(
            run_steps(&mut assessor, &ShardHealth { reachable_peer_count: 2, ..isolated.clone() }, 100),
            None
        );
        let cut_off = ShardHealth { reachable_peer_count: 1, ..isolated };
        assert_eq!(run_steps(&mut assessor, &cut_off, 7), Some(Impairment::CutOff));
        assert_eq!(run_steps(&mut assessor, &lagging, 1), Some(Impairment::CatchingUp));
        assert_eq!(run_steps(&mut assessor, &healthy, 1), None);
    }
}
