//! Starts, completes and cancels replica moves.
//!
//! A move is one entry of the map: the new voters and the previous nodes. The group's leader takes
//! the Raft steps by itself, and the planner learns the result from its report. No step is
//! remembered anywhere else, so any party may crash at any time.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tailwater_types::{GroupId, NodeId, NodeList};

use crate::assignment::order_groups;
use crate::leaders::LeaderLoads;
use crate::move_timeouts::MoveTimeouts;
use crate::observations::{GroupObservation, Observations};
use crate::{ClusterMap, MapChanges, MemberState};

/// A group that lacks a healthy voter may exceed the limit on concurrent moves by this factor.
const REPAIR_CONCURRENCY_FACTOR: usize = 2;
/// A node that both receives and gives replicas exceeds its final number by at most one in this many.
const EXCESS_DIVISOR: usize = 32;

/// Returns how often each node occurs in `nodes`.
pub(crate) fn count_replicas<'a>(nodes: impl Iterator<Item = &'a NodeId>) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|&node| *counts.entry(node).or_default() += 1);
    counts
}

fn has_same_nodes(first: &[NodeId], second: &[NodeId]) -> bool {
    first.len() == second.len() && first.iter().all(|node| second.contains(node))
}

/// Completes the moves that leaders have finished. Where a move has timed out or its destination is
/// down, or a group's voters differ from the map without a move, the map adopts the actual voters.
/// Returns whether it did.
pub(crate) fn reconcile_groups(
    map: &ClusterMap,
    observations: &Observations,
    timeouts: &mut MoveTimeouts,
    changes: &mut MapChanges,
) -> bool {
    let mut has_adopted_voters = false;
    for (group, placement) in map.iter_groups() {
        let observation =
            observations.find_group(group).filter(|known| known.map_version >= placement.version);
        let Some(GroupObservation { leader, report, .. }) = observation else { continue };
        let is_on_target = has_same_nodes(&report.voters, &placement.voters);
        let is_unreachable = |node: &NodeId| !report.voters.contains(node) && observations.is_down(*node);
        if is_on_target && report.is_settled {
            if placement.is_moving() {
                timeouts.record_completion(group, placement);
                changes.set_group(group, placement.voters.clone(), NodeList::new());
            }
        } else if !placement.is_moving()
            || placement.voters.iter().any(is_unreachable)
            || (!is_on_target && placement.precedes_survivor(*leader, map.replica_count))
            || (!is_on_target && timeouts.expire_move(group, placement))
        {
            let mut previous_nodes = placement.list_nodes();
            previous_nodes.retain(|node| !report.voters.contains(node));
            previous_nodes.extend_from_slice(&report.voters);
            changes.set_group(group, report.voters.clone(), previous_nodes);
            has_adopted_voters = true;
        }
    }
    has_adopted_voters
}

/// The number of moves in which each node sends or receives a replica.
#[derive(Default)]
struct MoveCounts(BTreeMap<NodeId, usize>);

impl MoveCounts {
    /// Counts a move, unless one of its nodes is at `limit`. Returns whether it did.
    fn reserve_move(&mut self, leader: NodeId, added_nodes: &[NodeId], limit: usize) -> bool {
        let nodes = || added_nodes.iter().chain([&leader]);
        let has_capacity = nodes().all(|node| self.0.get(node).is_none_or(|&count| count < limit));
        if has_capacity {
            nodes().for_each(|&node| *self.0.entry(node).or_default() += 1);
        }
        has_capacity
    }
}

/// The number of further replicas that each node may receive before it has given some away.
struct SpaceBudget(BTreeMap<NodeId, isize>);

impl SpaceBudget {
    /// A replica occupies both its source and its destination until its move has ended.
    fn compute(map: &ClusterMap, goal: &[NodeList]) -> Self {
        let nodes: Vec<_> = map.groups.iter().flat_map(|placement| placement.list_nodes()).collect();
        let counts = count_replicas(nodes.iter());
        let budgets = count_replicas(goal.iter().flatten()).into_iter().map(|(node, goal_count)| {
            let limit = goal_count + goal_count.div_ceil(EXCESS_DIVISOR);
            (node, limit as isize - counts.get(&node).copied().unwrap_or(0) as isize)
        });
        Self(budgets.collect())
    }

    fn get_smallest_budget(&self, added_nodes: &[NodeId]) -> isize {
        added_nodes.iter().map(|node| self.0[node]).min().unwrap_or(isize::MAX)
    }

    fn reserve_space(&mut self, added_nodes: &[NodeId]) {
        added_nodes.iter().for_each(|&node| *self.0.entry(node).or_default() -= 1);
    }
}

/// Which moves may start.
pub(crate) struct MoveLimits {
    /// Most moves that one node takes part in.
    pub concurrency: usize,
    /// Whether groups whose voters are all healthy, or only lack disk space, may move.
    pub allows_rebalancing: bool,
}

/// Returns the groups whose voters differ from `goal`, in an order that covers all workers evenly.
pub(crate) fn list_pending_groups(map: &ClusterMap, goal: &[NodeList]) -> Vec<GroupId> {
    let groups = order_groups(goal.len()).into_iter();
    let groups = groups.filter(|&group| !has_same_nodes(&map.groups[group].voters, &goal[group]));
    groups.map(|group| GroupId(group as u32)).collect()
}

/// Starts moves of `pending_groups` toward `goal`, repairs first.
pub(crate) fn start_moves(
    map: &ClusterMap,
    observations: &Observations,
    (goal, pending_groups): (&[NodeList], &[GroupId]),
    limits: &MoveLimits,
    changes: &mut MapChanges,
) {
    let mut counts = MoveCounts::default();
    for (group, placement) in map.iter_groups().filter(|(group, _)| !changes.groups.contains_key(group)) {
        if let Some(observation) = observations.find_group(group).filter(|_| placement.is_moving()) {
            counts.reserve_move(
                observation.leader,
                &placement.iter_added_nodes().collect::<NodeList>(),
                usize::MAX,
            );
        }
    }
    let mut loads = LeaderLoads::measure(map, observations);
    let mut space = SpaceBudget::compute(map, goal);
    let mut start_move = |group: GroupId, changes: &mut MapChanges| {
        let (placement, voters) = (map.get_group(group), &goal[group.0 as usize]);
        let previous_leader = placement.voters[0];
        let leader = if voters.contains(&previous_leader) {
            previous_leader
        } else {
            loads.find_least_loaded(group, voters.iter().copied()).expect("a group has a voter")
        };
        let voters = loads.assign_leader(group, voters, previous_leader, leader);
        changes.set_group(group, voters, placement.voters.clone());
    };
    let mut postponed_moves = Vec::new();
    for is_repair_pass in [true, false] {
        for &group in pending_groups {
            let (placement, voters) = (map.get_group(group), &goal[group.0 as usize]);
            let is_changing = placement.is_moving() || changes.groups.contains_key(&group);
            let Some(observation) = observations.find_group(group).filter(|_| !is_changing) else { continue };
            // A node that must leave may still report although its replica will never become healthy.
            let is_faulty = |node: &NodeId| {
                map.get_member_state(*node) != MemberState::Active
                    && observation.report.unhealthy_voters.contains(node)
            };
            let is_lost =
                |node: &NodeId| !voters.contains(node) && (observations.is_down(*node) || is_faulty(node));
            let is_repair = placement.voters.len() < voters.len() || placement.voters.iter().any(is_lost);
            // A voter with a full disk drops entries, and only moves can free its space.
            let is_disk_full = |node: &NodeId| {
                observations.find_report(*node).is_some_and(|report| report.usage.is_disk_full)
            };
            let is_allowed = is_repair
                || (limits.allows_rebalancing
                    && observation.report.unhealthy_voters.iter().all(is_disk_full));
            let limit = limits.concurrency * if is_repair { REPAIR_CONCURRENCY_FACTOR } else { 1 };
            let added_nodes: NodeList =
                voters.iter().copied().filter(|node| !placement.voters.contains(node)).collect();
            if is_repair != is_repair_pass || !is_allowed {
                continue;
            }
            let budget = space.get_smallest_budget(&added_nodes);
            if budget <= 0 && !is_repair {
                postponed_moves.push((Reverse(budget), group));
            } else if counts.reserve_move(observation.leader, &added_nodes, limit) {
                space.reserve_space(&added_nodes);
                start_move(group, changes);
            }
        }
    }
    // If no move is left that could free space, the one that lacks the least goes first.
    if counts.0.is_empty()
        && let Some((_, group)) = postponed_moves.into_iter().min()
    {
        start_move(group, changes);
    }
}
