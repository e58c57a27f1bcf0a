//! Limits the older entries that a shard sends to each lagging node.
//!
//! The limit applies on top of the new entries of the lagging groups, so a follower catches up at any rate.

use rustc_hash::FxHashMap;
use tailwater_raft::{has_quorum, is_voter};
use tailwater_types::NodeId;

use crate::TICK_INTERVAL;
use crate::group::{Context, Group};

/// A worker cannot apply entries faster.
const MAX_BYTES_PER_SECOND: u64 = 50 << 20;

#[derive(Debug, Default)]
pub(crate) struct CatchUpBudget {
    bytes_per_tick: usize,
    /// What each node has received in this tick, and beyond the limit in earlier ones.
    sent_bytes: FxHashMap<NodeId, usize>,
    total_bytes: u64,
}

impl CatchUpBudget {
    pub(crate) fn handle_tick(&mut self, bytes_per_second: u64) {
        self.bytes_per_tick =
            (bytes_per_second.min(MAX_BYTES_PER_SECOND) as f64 * TICK_INTERVAL.as_secs_f64()) as usize;
        self.sent_bytes.retain(|_, byte_count| {
            *byte_count = byte_count.saturating_sub(self.bytes_per_tick);
            *byte_count > 0
        });
    }

    pub(crate) fn reserve_bytes(&mut self, node: NodeId, byte_count: usize) -> bool {
        let sent_bytes = self.sent_bytes.entry(node).or_default();
        let is_allowed = *sent_bytes <= self.bytes_per_tick;
        if is_allowed {
            *sent_bytes += byte_count;
            self.total_bytes += byte_count as u64;
        }
        is_allowed
    }

    pub(crate) fn is_sending_to(&self, node: NodeId) -> bool {
        self.sent_bytes.contains_key(&node)
    }

    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }
}

impl Group {
    /// Adds the entries since the last flush to the budgets of the followers that lag.
    pub(crate) fn refund_new_entries(&self, budget: &mut CatchUpBudget) {
        for follower in self.replica.iter_followers() {
            if follower.match_index < self.replica.get_commit_index()
                && let Some(sent_bytes) = budget.sent_bytes.get_mut(&follower.node)
            {
                *sent_bytes = sent_bytes.saturating_sub(self.get_unaccounted_log_bytes());
            }
        }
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
