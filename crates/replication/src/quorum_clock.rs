//! The part of a leader's service time that the clocks of a quorum confirm.
//!
//! Each follower's wall clock is anchored where the service clock has been furthest behind it. The time that the
//! follower has reported since then bounds the service time from below, however fast the leader's own clock runs.

use smallvec::SmallVec;
use tailwater_raft::{get_members, get_quorum_value};
use tailwater_streams::ServiceMillis;
use tailwater_types::{Membership, NodeId, UnixMillis};

use crate::group::Context;
use crate::wall_clocks::CLOCK_SLACK_MS;

/// Limits the effect of a backward step of a follower's wall clock.
pub(crate) const MAX_ANCHOR_LAG_MS: u64 = 1_500;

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

    /// Returns the confirmed part of `own_time`.
    #[inline]
    pub(crate) fn confirm_time(
        &mut self,
        own_time: ServiceMillis,
        membership: &Membership,
        context: &Context,
    ) -> ServiceMillis {
        let quorum_time = get_quorum_value(membership, |node| {
            if node == context.config.node_id {
                return Some(own_time);
            }
            let time = self.convert_time(node, context.wall_clocks.find_reported_time(node)?)?;
            Some(time.saturating_sub(CLOCK_SLACK_MS))
        });
        self.confirmed_time = quorum_time.unwrap_or_default().min(own_time).max(self.confirmed_time);
        self.confirmed_time
    }

    /// Gives up the time by which a follower's clock is ahead of `own_time`. A new follower starts at the confirmed time.
    pub(crate) fn anchor_followers(
        &mut self,
        own_time: ServiceMillis,
        membership: &Membership,
        context: &Context,
    ) {
        let compute_offset = |node| {
            let wall_time = context.wall_clocks.read_clock(node, context.now)?;
            let time = self.convert_time(node, wall_time).unwrap_or(self.confirmed_time);
            let time = time.clamp(own_time.saturating_sub(MAX_ANCHOR_LAG_MS), own_time);
            Some((node, time.0.wrapping_sub(wall_time.0).cast_signed()))
        };
        let followers = get_members(membership).into_iter().filter(|&node| node != context.config.node_id);
        self.offsets = followers.filter_map(compute_offset).collect();
    }
}
