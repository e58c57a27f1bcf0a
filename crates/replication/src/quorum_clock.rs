//! The part of a leader's service time that the clocks of a quorum confirm.
//!
//! An upper bound of each follower's wall clock is anchored where the service clock has been furthest behind it. The time
//! that the follower has reported since then bounds the service time from below, however fast the leader's own clock
//! runs, and however long heartbeats are delayed.

use smallvec::SmallVec;
use tailwater_raft::{get_members, get_quorum_value};
use tailwater_streams::ServiceMillis;
use tailwater_types::{Membership, NodeId, UnixMillis};

use crate::group::Context;
use crate::wall_clocks::CLOCK_SLACK_MS;

#[derive(Debug)]
pub(crate) struct QuorumClock {
    /// Never decreases, and never exceeds the leader's own count.
    confirmed_time: ServiceMillis,
    /// The service time minus the wall time of each follower, in milliseconds.
    offsets: SmallVec<[(NodeId, i64); 2]>,
}

impl QuorumClock {
    pub(crate) fn start(time: ServiceMillis) -> Self {
        Self { confirmed_time: time, offsets: SmallVec::new() }
    }

    fn convert_time(&self, node: NodeId, wall_time: UnixMillis) -> Option<ServiceMillis> {
        let (_, offset_ms) = self.offsets.iter().find(|(follower, _)| *follower == node)?;
        Some(UnixMillis(wall_time.0.saturating_add_signed(*offset_ms)))
    }

    /// Returns the part of `own_time` that a quorum has reached if `read_clock` returns the followers' wall times.
    #[inline]
    fn compute_quorum_time(
        &self,
        own_time: ServiceMillis,
        membership: &Membership,
        context: &Context,
        read_clock: impl Fn(NodeId) -> Option<UnixMillis>,
    ) -> ServiceMillis {
        let quorum_time = get_quorum_value(membership, |node| {
            if node == context.config.node_id {
                return Some(own_time);
            }
            Some(self.convert_time(node, read_clock(node)?)?.saturating_sub(CLOCK_SLACK_MS))
        });
        quorum_time.unwrap_or_default().min(own_time).max(self.confirmed_time)
    }

    /// Returns the time that [`Self::confirm_time`] would confirm.
    #[inline]
    pub(crate) fn compute_reported_time(
        &self,
        own_time: ServiceMillis,
        membership: &Membership,
        context: &Context,
    ) -> ServiceMillis {
        let read_clock = |node| context.wall_clocks.find_reported_time(node);
        self.compute_quorum_time(own_time, membership, context, read_clock)
    }

    /// Returns the confirmed part of `own_time`.
    #[inline]
    pub(crate) fn confirm_time(
        &mut self,
        own_time: ServiceMillis,
        membership: &Membership,
        context: &Context,
    ) -> ServiceMillis {
        self.confirmed_time = self.compute_reported_time(own_time, membership, context);
        self.confirmed_time
    }

    /// Returns the unconfirmed part of `own_time` that the delay of heartbeats does not explain.
    pub(crate) fn measure_lead_ms(
        &self,
        own_time: ServiceMillis,
        membership: &Membership,
        context: &Context,
    ) -> u64 {
        let clocks = &context.wall_clocks;
        let read_clock =
            |node| Some(clocks.find_reported_time(node)?.saturating_add(clocks.find_max_delay_ms(node)?));
        own_time - self.compute_quorum_time(own_time, membership, context, read_clock)
    }

    /// Gives up the time by which a follower's clock may be ahead of `own_time`. A follower that is new, or whose clock
    /// has fallen behind, continues from the confirmed time.
    pub(crate) fn anchor_followers(
        &mut self,
        own_time: ServiceMillis,
        membership: &Membership,
        context: &Context,
    ) {
        let compute_offset = |node| {
            let max_delay_ms = context.wall_clocks.find_max_delay_ms(node)?;
            let wall_time = context.wall_clocks.read_clock(node, context.now)?.saturating_add(max_delay_ms);
            let time = self.convert_time(node, wall_time).unwrap_or(self.confirmed_time);
            let time = time.max(self.confirmed_time).min(own_time);
            Some((node, time.0.wrapping_sub(wall_time.0).cast_signed()))
        };
        let followers = get_members(membership).into_iter().filter(|&node| node != context.config.node_id);
        self.offsets = followers.filter_map(compute_offset).collect();
    }
}
