//! Limits the older entries that a shard sends to each lagging node.
//!
//! The limit applies on top of the new entries of the lagging groups, so a follower catches up at any rate.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tailwater_raft::{has_quorum, is_voter};
use tailwater_types::NodeId;

use crate::TICK_INTERVAL;
use crate::group::{Context, Group};

/// A worker cannot apply entries faster.
const MAX_BYTES_PER_SECOND: u64 = 50 << 20;
/// Followers with subscribers may get this much beyond the limit. It is about 3 s of a shard's writes at the peak.
const MAX_BURST_BYTES: usize = 8 << 20;
/// Restores a whole burst in about 10 s.
const BURST_BYTES_PER_TICK: usize = 16 << 10;

#[derive(Debug, Default)]
pub(crate) struct CatchUpBudget {
    bytes_per_tick: i64,
    /// What each node has received in this tick, and beyond the limit in earlier ones, less the new entries of its
    /// lagging groups. It is negative while those exceed the rest, at most until the next tick.
    sent_bytes: FxHashMap<NodeId, i64>,
    used_bytes: u64,
    /// The used part of [`MAX_BURST_BYTES`].
    burst_bytes: usize,
}

impl CatchUpBudget {
    pub(crate) fn handle_tick(&mut self, bytes_per_second: u64) {
        self.bytes_per_tick =
            (bytes_per_second.min(MAX_BYTES_PER_SECOND) as f64 * TICK_INTERVAL.as_secs_f64()) as i64;
        self.burst_bytes = self.burst_bytes.saturating_sub(BURST_BYTES_PER_TICK);
        self.sent_bytes.retain(|_, byte_count| {
            self.used_bytes += (*byte_count).clamp(0, self.bytes_per_tick) as u64;
            *byte_count -= self.bytes_per_tick;
            *byte_count > 0
        });
    }

    pub(crate) fn reserve_bytes(&mut self, node: NodeId, byte_count: usize) -> bool {
        let sent_bytes = self.sent_bytes.entry(node).or_default();
        let is_allowed = *sent_bytes <= self.bytes_per_tick;
        if is_allowed {
            *sent_bytes += byte_count as i64;
        }
        is_allowed
    }

    pub(crate) fn reserve_burst_bytes(&mut self, byte_count: usize) -> bool {
        let is_allowed = self.burst_bytes + byte_count <= MAX_BURST_BYTES;
        self.burst_bytes += if is_allowed { byte_count } else { 0 };
        is_allowed
    }

    pub(crate) fn is_sending_to(&self, node: NodeId) -> bool {
        self.sent_bytes.contains_key(&node)
    }

    /// Returns how much of the limit was used since the start. A large entry counts in each tick that pays for it.
    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }
}

/// The growth of a log since a live peer began to need a copy from it.
#[derive(Debug)]
pub(crate) struct LaggingWrites {
    start_time: Duration,
    byte_count: u64,
}

impl Group {
    /// Adds the entries since the last flush to the budgets of the followers that lag, and to [`LaggingWrites`].
    #[inline]
    pub(crate) fn refund_new_entries(&mut self, context: &mut Context) {
        let mut has_lagging_peer = self.is_snapshot_source(context.now);
        for follower in self.replica.iter_followers() {
            if follower.has_unsent_entries && context.health.is_up(follower.node) {
                has_lagging_peer = true;
                *context.catch_up_budget.sent_bytes.entry(follower.node).or_default() -=
                    self.get_unaccounted_log_bytes() as i64;
            }
        }
        if has_lagging_peer {
            let byte_count = self.get_unaccounted_log_bytes() as u64;
            let create_writes = || Box::new(LaggingWrites { start_time: context.now, byte_count: 0 });
            self.lagging_writes.get_or_insert_with(create_writes).byte_count += byte_count;
        } else {
            self.lagging_writes = None;
        }
    }

    /// Returns whether a peer needs a snapshot that it may fetch from this replica. A corrupt one tries all voters.
    #[inline]
    pub(crate) fn is_snapshot_source(&self, now: Duration) -> bool {
        self.leader.catch_up.is_some() || self.has_corrupt_peer(now)
    }

    /// Returns the bytes a second by which the log grows, or zero unless a peer needs a copy from it.
    pub(crate) fn get_lagging_write_rate(&self, now: Duration) -> u64 {
        let writes = self.lagging_writes.as_ref();
        writes.map_or(0, |writes| writes.byte_count / (now - writes.start_time).as_secs().max(1))
    }

    /// Returns whether the group cannot commit until a copy to or from this replica has finished.
    pub(crate) fn is_catch_up_urgent(&self, context: &Context) -> bool {
        let (membership, own_node) = (self.replica.get_log().get_membership(), context.config.node_id);
        if self.snapshot_fetch.is_running() {
            return is_voter(membership, own_node)
                && !has_quorum(membership, |node| context.health.is_responsive(node));
        }
        let is_current = |node| {
            let mut followers = self.replica.iter_followers();
            context.health.is_responsive(node)
                && followers.any(|follower| {
                    follower.node == node
                        && !follower.is_rejoining
                        && follower.match_index >= self.replica.get_commit_index()
                })
        };
        (self.flush.has_unsent_entries() || self.leader.catch_up.is_some())
            && !has_quorum(membership, |node| node == own_node || is_current(node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_bursts_of_all_groups() {
        let mut budget = CatchUpBudget::default();
        let count_bursts =
            |budget: &mut CatchUpBudget| (0..1000).filter(|_| budget.reserve_burst_bytes(64 << 10)).count();
        assert_eq!(count_bursts(&mut budget), 128);
        (0..8).for_each(|_| budget.handle_tick(0));
        assert_eq!(count_bursts(&mut budget), 2);
    }
}
