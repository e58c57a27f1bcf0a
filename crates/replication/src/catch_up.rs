//! Lets a follower catch up with a group whose appends overwrite the log memory during each snapshot transfer.
//!
//! A follower that installs a snapshot and still needs another is *overtaken*. After that has happened
//! repeatedly, the leader *reserves* half of the shard's log memory for the entries after the next snapshot,
//! and refuses the group's writes while that half is full. The memory budget takes precedence, except at a sole voter. Only
//! one group of a shard has a reservation. Its refusals are short, and a follower that would need longer ones gets none.
//! Learners are promoted together, so they share a reservation and keep it until their promotion.
//! See `journal/catch-up.md`.

use std::time::Duration;

use smallvec::SmallVec;
use tailwater_types::{GroupId, LogIndex, Membership, NodeId};

use crate::Shard;
use crate::group::{Context, Group};
use crate::log_cache::LogPressure;

/// Each delta is smaller than the one before, so a follower often succeeds without a reservation.
const MIN_OVERTAKEN_COUNT: u32 = 2;
/// A reservation ends this long after it has first delayed a write.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(10);
/// A reservation lasts for two of the follower's transfers plus this.
const RESERVATION_SLACK: Duration = Duration::from_secs(1);
/// After a reservation has refused writes, the next one waits this many times as long.
const COOLDOWN_FACTOR: u32 = 4;

/// A follower that needs a snapshot.
#[derive(Debug)]
struct LaggingFollower {
    node: NodeId,
    /// The follower's last index, and when it first reported that.
    index: LogIndex,
    reported_at: Duration,
    overtaken_count: u32,
}

/// A leader's state for followers that need snapshots. Allocated for the first one.
#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    followers: SmallVec<[LaggingFollower; 1]>,
    /// Offers of a snapshot wait until a checkpoint includes this index.
    awaited_index: Option<LogIndex>,
}

/// The log that a shard keeps for one follower.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Reservation {
    group: GroupId,
    node: NodeId,
    /// The follower's next snapshot includes this index.
    pub(crate) index: LogIndex,
    deadline: Duration,
    first_refusal_at: Option<Duration>,
}

impl Reservation {
    /// Returns whether the log is kept for the follower `node` of a group with `membership`.
    pub(crate) fn covers_follower(&self, node: NodeId, membership: &Membership) -> bool {
        node == self.node || [node, self.node].iter().all(|node| membership.learners.contains(node))
    }

    /// Runs while the reservation delays writes.
    fn limit_deadline(&mut self, now: Duration) {
        self.deadline = self.deadline.min(now + MAX_REFUSAL_DURATION);
    }
}

/// A shard's only reservation.
#[derive(Debug, Default)]
pub(crate) struct ReservationSlot {
    reservation: Option<Reservation>,
    available_at: Duration,
}

impl ReservationSlot {
    pub(crate) fn get_reservation(&self, group: GroupId) -> Option<Reservation> {
        self.reservation.filter(|reservation| reservation.group == group)
    }

    /// Returns false if the slot is in use, or the follower's `transfer_time` far exceeds `fill_time`, in which the
    /// group's writes fill the reserved memory.
    fn reserve(
        &mut self,
        group: GroupId,
        node: NodeId,
        index: LogIndex,
        transfer_time: Duration,
        fill_time: Duration,
        now: Duration,
    ) -> bool {
        let duration = 2 * transfer_time + RESERVATION_SLACK;
        let is_granted = self.reservation.is_none()
            && now >= self.available_at
            && transfer_time + RESERVATION_SLACK <= fill_time + MAX_REFUSAL_DURATION;
        if is_granted {
            self.reservation =
                Some(Reservation { group, node, index, deadline: now + duration, first_refusal_at: None });
        }
        is_granted
    }

    /// Returns whether to refuse a write that does not fit into the log memory of a reservation of `group`.
    fn refuse_write(&mut self, group: GroupId, now: Duration) -> bool {
        let reservation = self.reservation.as_mut().filter(|reservation| reservation.group == group);
        let Some(reservation) = reservation else { return false };
        reservation.first_refusal_at.get_or_insert(now);
        reservation.limit_deadline(now);
        true
    }

    fn release(&mut self, now: Duration) {
        if let Some(refused_at) = self.reservation.take().and_then(|reservation| reservation.first_refusal_at)
        {
            self.available_at = now + COOLDOWN_FACTOR * (now - refused_at).min(MAX_REFUSAL_DURATION);
        }
    }
}

impl Group {
    /// Handles the rejection of an append at or before the log's base, by a follower whose log ends at `index`.
    pub(crate) fn note_lagging_follower(&mut self, node: NodeId, index: LogIndex, context: &mut Context) {
        let reserved_bytes = context.get_log_budget_bytes() as f64 / 2.0;
        let fill_time =
            Duration::from_secs_f64(reserved_bytes / self.get_lagging_write_rate(context.now).max(1) as f64);
        let (catch_up, now) = (self.leader.catch_up.get_or_insert_default(), context.now);
        let followers = &mut catch_up.followers;
        let Some(follower) = followers.iter_mut().find(|follower| follower.node == node) else {
            return followers.push(LaggingFollower { node, index, reported_at: now, overtaken_count: 0 });
        };
        if std::mem::replace(&mut follower.index, index) == index {
            return;
        }
        let transfer_time = now - std::mem::replace(&mut follower.reported_at, now);
        follower.overtaken_count = follower.overtaken_count.saturating_add(1);
        if follower.overtaken_count >= MIN_OVERTAKEN_COUNT
            && context.reservation_slot.reserve(
                self.id,
                node,
                self.get_applied_index(),
                transfer_time,
                fill_time,
                now,
            )
        {
            tracing::debug!(group = %self.id, follower = %node, ?transfer_time, "reserving log memory");
            context.stats.log_reservation_count += 1;
            self.compact_log(LogPressure::Exhausted, context);
            self.leader.catch_up.get_or_insert_default().awaited_index = Some(self.get_applied_index());
        }
    }

    /// Forgets the followers that have caught up or left the group.
    pub(crate) fn prune_lagging_followers(&mut self) {
        let Some(catch_up) = &mut self.leader.catch_up else { return };
        let base_index = self.replica.get_log().get_base().index;
        catch_up.followers.retain(|lagging| {
            let mut followers = self.replica.iter_followers();
            followers.any(|follower| follower.node == lagging.node && follower.match_index < base_index)
        });
        self.leader.catch_up.take_if(|catch_up| catch_up.followers.is_empty());
    }

    /// Returns the index to offer to a follower that needs `base_index`, or `None` until the next checkpoint.
    ///
    /// An offer waits for only one checkpoint, because the base can move past every one.
    pub(crate) fn prepare_snapshot_offer(
        &mut self,
        follower: NodeId,
        base_index: LogIndex,
        context: &mut Context,
    ) -> Option<LogIndex> {
        // A replica of an earlier epoch accepts no snapshot from before this epoch's start.
        let min_index = self.replica.find_epoch_start().unwrap_or(base_index);
        let awaited_index = &mut self.leader.catch_up.get_or_insert_default().awaited_index;
        if *awaited_index.get_or_insert(min_index) > self.checkpoint.get_index() {
            // A reservation may be refusing writes until the follower has its snapshot.
            match context.reservation_slot.get_reservation(self.id) {
                Some(_) => context.request_checkpoint(),
                None => context.request_checkpoint_for(follower, self.replica.get_log().get_membership()),
            }
            return None;
        }
        *awaited_index = None;
        Some(base_index.min(self.checkpoint.get_index()))
    }

    /// Returns whether a checkpoint has just made a snapshot offer possible.
    pub(crate) fn has_due_snapshot_offer(&self) -> bool {
        let awaited_index = self.leader.catch_up.as_ref().and_then(|catch_up| catch_up.awaited_index);
        awaited_index.is_some_and(|index| index <= self.checkpoint.get_index())
    }

    /// Returns whether a write of `byte_count` bytes must be refused for a follower that is catching up.
    #[inline]
    pub(crate) fn exceeds_reservation(&self, byte_count: usize, context: &mut Context) -> bool {
        self.leader.catch_up.is_some()
            && self.replica.get_log().get_byte_count() + byte_count > context.get_log_budget_bytes() / 2
            && context.reservation_slot.refuse_write(self.id, context.now)
    }
}

impl Shard {
    /// Ends the reservation if it has expired, or its follower has caught up or cannot.
    pub(crate) fn check_reservation(&mut self) {
        let context = &mut self.context;
        let log_budget_bytes = context.get_log_budget_bytes();
        let Some(reservation) = &mut context.reservation_slot.reservation else { return };
        // A sole voter keeps its entries even then, and all writes of the shard wait.
        if self.log_bytes > log_budget_bytes {
            reservation.limit_deadline(context.now);
        }
        let Reservation { group, node, deadline, .. } = *reservation;
        let group = self.groups.get_mut(group).expect("groups are never dropped");
        let is_behind = |follower: tailwater_raft::FollowerStatus| {
            follower.node == node && follower.match_index < group.get_applied_index()
        };
        // No commit waits for a learner, so it could be overtaken again before the others are ready.
        let is_learner =
            group.replica.is_leader() && group.replica.get_log().get_membership().learners.contains(&node);
        if context.now >= deadline
            || !context.health.is_responsive(node)
            || !(is_learner || group.replica.iter_followers().any(is_behind))
        {
            context.reservation_slot.release(context.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId(0);
    const SECOND: Duration = Duration::from_secs(1);

    /// Requests a reservation for a group that fills the reserved memory in a second.
    fn reserve(slot: &mut ReservationSlot, group: GroupId, transfer_time: Duration, now: Duration) -> bool {
        slot.reserve(group, NodeId(2), LogIndex(7), transfer_time, SECOND, now)
    }

    #[test]
    fn refuse_reservation_to_slow_follower_and_second_group() {
        let mut slot = ReservationSlot::default();
        assert!(!reserve(&mut slot, GROUP, 11 * SECOND, SECOND));
        assert!(!slot.refuse_write(GROUP, SECOND));
        assert!(reserve(&mut slot, GROUP, 10 * SECOND, SECOND));
        assert!(!reserve(&mut slot, GroupId(1), SECOND, SECOND));
        assert!(!slot.refuse_write(GroupId(1), SECOND));
    }

    #[test]
    fn end_long_reservation_ten_seconds_after_its_first_refusal() {
        let mut slot = ReservationSlot::default();
        assert!(slot.reserve(GROUP, NodeId(2), LogIndex(7), 60 * SECOND, 55 * SECOND, Duration::ZERO));
        assert_eq!(slot.get_reservation(GROUP).unwrap().deadline, 121 * SECOND);
        assert!(slot.refuse_write(GROUP, 30 * SECOND) && slot.refuse_write(GROUP, 35 * SECOND));
        assert_eq!(slot.get_reservation(GROUP).unwrap().deadline, 40 * SECOND);
    }

    #[test]
    fn refuse_writes_for_at_most_a_fifth_of_the_time() {
        let mut slot = ReservationSlot::default();
        assert!(reserve(&mut slot, GROUP, SECOND, Duration::ZERO));
        assert!(slot.refuse_write(GROUP, SECOND));
        slot.release(3 * SECOND);
        assert!(!reserve(&mut slot, GROUP, SECOND, 10 * SECOND));
        assert!(reserve(&mut slot, GROUP, SECOND, 11 * SECOND));
    }
}
