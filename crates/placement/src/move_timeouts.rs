//! Times moves out, and keeps the next attempt from failing in the same way.
//!
//! If the destination has completed no move meanwhile, it is taken to hang, and receives no replica
//! for one timeout. The group queues behind those with fewer timeouts. Each attempt doubles its
//! timeout, so a move that is merely slow completes in the end.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{GroupId, NodeId};

use crate::{ClusterMap, GroupPlacement, MapVersion};

const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Debug, Default)]
pub(crate) struct MoveTimeouts {
    timeout: Duration,
    now: Duration,
    /// The version of each moving group's entry, and when the planner first saw it.
    starts: BTreeMap<GroupId, (MapVersion, Duration)>,
    /// When each node last completed a move as a destination.
    completion_times: BTreeMap<NodeId, Duration>,
    /// Timeouts since each group last completed a move.
    timeout_counts: BTreeMap<GroupId, u32>,
    node_retry_times: BTreeMap<NodeId, Duration>,
}

impl MoveTimeouts {
    /// Advances the time, and makes the tables match `map`.
    pub fn synchronize_with_map(&mut self, map: &ClusterMap, timeout: Duration, now: Duration) {
        (self.timeout, self.now) = (timeout, now);
        self.starts.retain(|&group, (version, _)| map.get_group(group).version == *version);
        for (group, placement) in map.iter_groups().filter(|(_, placement)| placement.is_moving()) {
            self.starts.entry(group).or_insert((placement.version, now));
        }
        self.completion_times.retain(|node, _| map.members.contains_key(node));
        self.node_retry_times.retain(|_, time| now < *time);
    }

    pub fn record_completion(&mut self, group: GroupId, placement: &GroupPlacement) {
        for node in placement.iter_added_nodes() {
            self.completion_times.insert(node, self.now);
            self.timeout_counts.remove(&group);
        }
    }

    /// Returns whether the move of `group` has timed out, and if so records that.
    pub fn expire_move(&mut self, group: GroupId, placement: &GroupPlacement) -> bool {
        let Some(&(_, start_time)) = self.starts.get(&group) else { return false };
        let timeout_count = self.get_timeout_count(group);
        if self.now - start_time < self.timeout.saturating_mul(1 << timeout_count) {
            return false;
        }
        self.timeout_counts.insert(group, MAX_DOUBLING_COUNT.min(timeout_count + 1));
        let retry_time = self.now.saturating_add(self.timeout);
        let is_hung = |node: &NodeId| self.completion_times.get(node).is_none_or(|&time| time <= start_time);
        let hung_nodes = placement.iter_added_nodes().filter(is_hung);
        self.node_retry_times.extend(hung_nodes.map(|node| (node, retry_time)));
        true
    }

    pub fn is_node_excluded(&self, node: NodeId) -> bool {
        self.node_retry_times.contains_key(&node)
    }

    pub fn get_timeout_count(&self, group: GroupId) -> u32 {
        self.timeout_counts.get(&group).copied().unwrap_or_default()
    }
}
