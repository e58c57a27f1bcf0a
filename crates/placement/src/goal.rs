//! The balanced placement that is closest to the current one.
//!
//! A replica moves only if its node is not an active node of the group's cell, its zone holds too many of the
//! group's replicas, or its node is over its share or short of disk space. Among equally loaded destinations, the one that shares the
//! fewest groups with the remaining replicas is preferred, so that a failure's load spreads over the whole cell.
//!
//! If an operator removes or drains a node that is down, its replicas follow the zone rule of the nodes that are up.
//! They return to their zone when it does.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tailwater_types::{NodeId, NodeList};

use crate::assignment::{hash_replica, order_groups};
use crate::capacity::{FillLevel, ReplicaCapacities};
use crate::cells::plan_cells;
use crate::interim::{awaits_departed_nodes, overfills_disk, select_interim_moves};
use crate::quotas::assign_groups;
use crate::triples::divide_into_triples;
use crate::zones::{ZoneRule, ZonedNode};
use crate::{ClusterLayout, ClusterMap, MemberState};

/// An active node.
struct Holder<'a> {
    id: NodeId,
    zone: &'a str,
    is_up: bool,
    replica_count: usize,
    /// A balanced node holds this many replicas, or one fewer.
    share: usize,
    /// The number of groups that it shares with each holder, by index.
    shared_counts: Vec<usize>,
}

impl Holder<'_> {
    fn get_excess(&self) -> isize {
        self.replica_count as isize - self.share as isize
    }
}

/// The replicas of one cell.
struct Layout<'a> {
    holders: Vec<Holder<'a>>,
    indexes: FxHashMap<NodeId, usize>,
    /// The voters of all the cluster's groups.
    voters: &'a mut [NodeList],
    groups: Vec<usize>,
    rule: ZoneRule,
    /// The zone limit if the holders that are down had left.
    live_zone_limit: usize,
    map: &'a ClusterMap,
    capacities: &'a ReplicaCapacities,
}

/// Returns the voters that each group of `map` should have if no disk limits them. A node for which `is_up` is false
/// receives no replica, and gives none away for the sake of balance.
pub fn compute_goal(map: &ClusterMap, is_up: impl Fn(NodeId) -> bool) -> Vec<NodeList> {
    compute_goal_within(&ReplicaCapacities::default(), map, is_up)
}

/// Like [`compute_goal`], within the `capacities` of the disks.
pub(crate) fn compute_goal_within(
    capacities: &ReplicaCapacities,
    map: &ClusterMap,
    is_up: impl Fn(NodeId) -> bool,
) -> Vec<NodeList> {
    let members = map.iter_members().filter(|(_, member)| member.state == MemberState::Active);
    let nodes: Vec<_> = members.map(|(id, member)| ZonedNode { id, zone: &member.zone }).collect();
    let rule = ZoneRule::new(&nodes, map.replica_count.into());
    let mut voters: Vec<_> = map.groups.iter().map(|placement| placement.voters.clone()).collect();
    if map.get_layout() == ClusterLayout::Triples {
        return place_in_triples(&nodes, voters, rule, map, capacities, is_up);
    }
    for cell in plan_cells(map, &nodes, rule, &is_up) {
        let mut layout = Layout::new(&cell.nodes, &mut voters, rule, map, capacities, &is_up);
        // New nodes first take their share of the resident groups, or they would only share groups with each other.
        layout.place_groups(&cell.resident_groups, &is_up);
        layout.place_groups(&cell.incoming_groups, &is_up);
    }
    voters
}

fn place_in_triples(
    nodes: &[ZonedNode],
    mut voters: Vec<NodeList>,
    rule: ZoneRule,
    map: &ClusterMap,
    capacities: &ReplicaCapacities,
    is_up: impl Fn(NodeId) -> bool,
) -> Vec<NodeList> {
    let cells = divide_into_triples(nodes, &map.groups, rule);
    let unlimited_capacities = ReplicaCapacities::default();
    for (cell, groups) in cells.iter().zip(assign_groups(map, &cells, rule, capacities)) {
        // The quota has considered the disks, and a cell without spares leaves no further choice.
        let capacities = if cell.len() > rule.replica_count { capacities } else { &unlimited_capacities };
        Layout::new(cell, &mut voters, rule, map, capacities, |_| true).place_groups(&groups, &is_up);
    }
    let repairs_only = awaits_departed_nodes(map, nodes, rule) || overfills_disk(map, &voters, capacities);
    if !repairs_only && nodes.iter().all(|node| is_up(node.id)) {
        return voters;
    }
    // Substitutes spread over the whole cluster, because no single disk has space for all of a node's replicas.
    let mut voters = select_interim_moves(map, &voters, repairs_only, capacities, &is_up);
    let groups = order_groups(voters.len());
    Layout::new(nodes, &mut voters, rule, map, capacities, &is_up).add_groups(&groups, &is_up);
    voters
}

impl<'a> Layout<'a> {
    fn new(
        nodes: &[ZonedNode<'a>],
        voters: &'a mut [NodeList],
        rule: ZoneRule,
        map: &'a ClusterMap,
        capacities: &'a ReplicaCapacities,
        is_up: impl Fn(NodeId) -> bool,
    ) -> Self {
        let create_holder = |&ZonedNode { id, zone }| Holder {
            id,
            zone,
            is_up: is_up(id),
            replica_count: 0,
            share: 0,
            shared_counts: vec![0; nodes.len()],
        };
        let indexes = nodes.iter().enumerate().map(|(index, node)| (node.id, index)).collect();
        let live_nodes: Vec<_> = nodes.iter().copied().filter(|node| is_up(node.id)).collect();
        Self {
            holders: nodes.iter().map(create_holder).collect(),
            indexes,
            voters,
            groups: Vec::new(),
            rule,
            live_zone_limit: ZoneRule::new(&live_nodes, rule.replica_count).zone_limit.max(rule.zone_limit),
            map,
            capacities,
        }
    }

    /// Adds `groups` to the cell, and balances all of its groups.
    fn place_groups(&mut self, groups: &[usize], is_up: impl Fn(NodeId) -> bool) {
        if groups.is_empty() {
            return;
        }
        self.add_groups(groups, is_up);
        // A move can enable one that its pass has skipped. Each lowers the sum of the squared excesses, so this ends.
        while self.rebalance_replicas(0) | self.rebalance_replicas(-1) {}
    }

    /// Adds `groups` to the cell, and moves only the replicas that must not stay.
    fn add_groups(&mut self, groups: &[usize], is_up: impl Fn(NodeId) -> bool) {
        self.groups.extend(groups);
        self.assign_shares();
        for &group in groups {
            std::mem::take(&mut self.voters[group])
                .into_iter()
                .for_each(|node| self.add_replica(group, node));
        }
        groups.iter().for_each(|&group| self.repair_group(group, &is_up));
        self.relieve_full_nodes();
    }

    fn assign_shares(&mut self) {
        let mut zone_sizes = BTreeMap::<&str, usize>::new();
        self.holders.iter().for_each(|holder| *zone_sizes.entry(holder.zone).or_default() += 1);
        let group_count = self.groups.len();
        let zone_capacity = self.rule.zone_limit * group_count;
        let get_capacity =
            |level| zone_sizes.values().map(|size| zone_capacity.min(size * level)).sum::<usize>();
        let level = (1..group_count)
            .find(|&level| get_capacity(level) >= self.rule.replica_count * group_count)
            .unwrap_or(group_count);
        for holder in &mut self.holders {
            holder.share = level.min(zone_capacity.div_ceil(zone_sizes[holder.zone]));
        }
    }

    fn find_holder(&self, node: NodeId) -> Option<&Holder<'a>> {
        self.indexes.get(&node).map(|&index| &self.holders[index])
    }

    fn add_replica(&mut self, group: usize, node: NodeId) {
        self.count_replica(group, node, 1);
        self.voters[group].push(node);
    }

    fn remove_replica(&mut self, group: usize, node: NodeId) {
        self.voters[group].retain(|voter| *voter != node);
        self.count_replica(group, node, -1);
    }

    /// Updates the counters for a replica on `node`, which is not in the list of `group`.
    fn count_replica(&mut self, group: usize, node: NodeId, difference: isize) {
        let Some(&index) = self.indexes.get(&node) else { return };
        let add_difference = |count: &mut usize| *count = count.wrapping_add_signed(difference);
        add_difference(&mut self.holders[index].replica_count);
        for &peer_index in self.voters[group].iter().filter_map(|peer| self.indexes.get(peer)) {
            add_difference(&mut self.holders[index].shared_counts[peer_index]);
            add_difference(&mut self.holders[peer_index].shared_counts[index]);
        }
    }

    fn count_in_zone(&self, nodes: &[NodeId], zone: &str) -> usize {
        nodes.iter().filter_map(|&node| self.find_holder(node)).filter(|holder| holder.zone == zone).count()
    }

    /// Replaces the replicas that must not stay, and restores the number of voters.
    fn repair_group(&mut self, group: usize, is_up: impl Fn(NodeId) -> bool) {
        let mut nodes = self.voters[group].clone();
        // There may be only one destination, which a dead node needs more than a draining one.
        nodes.sort_by_key(|&node| {
            Reverse(
                self.find_holder(node)
                    .map_or((isize::MAX, !is_up(node)), |holder| (holder.get_excess(), false)),
            )
        });
        for node in nodes {
            let exceeds_zone_share =
                |holder: &Holder| self.count_in_zone(&self.voters[group], holder.zone) > self.rule.zone_limit;
            if self.voters[group].len() > self.rule.replica_count {
                self.remove_replica(group, node);
            } else if self.find_holder(node).is_none_or(exceeds_zone_share) {
                let is_abandoned = !is_up(node) && self.is_leaving(node);
                let max_zone_limit = if is_abandoned { self.live_zone_limit } else { self.rule.zone_limit };
                for zone_limit in self.rule.zone_limit..=max_zone_limit {
                    if self.voters[group].contains(&node) {
                        self.move_within_zone_limit(
                            group,
                            Some(node),
                            isize::MAX,
                            FillLevel::Repair,
                            zone_limit,
                        );
                    }
                }
            }
        }
        for _ in self.voters[group].len()..self.rule.replica_count {
            self.move_replica(group, None, isize::MAX, FillLevel::Repair);
        }
    }

    fn is_leaving(&self, node: NodeId) -> bool {
        let state = self.map.members.get(&node).map(|member| member.state);
        matches!(state, Some(MemberState::Draining | MemberState::Removing))
    }

    /// Returns the group and the node of each replica that may move for balance.
    fn list_movable_replicas(&self) -> Vec<(usize, NodeId)> {
        // Moving the metadata group interrupts the planner, so it never moves for balance.
        let groups = self.groups.iter().filter(|&&group| group != self.voters.len() - 1);
        let mut replicas: Vec<_> =
            groups.flat_map(|&group| self.voters[group].iter().map(move |&node| (group, node))).collect();
        // Each node gives its replicas away in another order, which mixes old and new nodes in the groups.
        replicas.sort_by_key(|&(group, node)| hash_replica(group, node));
        replicas
    }

    fn relieve_full_nodes(&mut self) {
        for (group, node) in self.list_movable_replicas() {
            let replica_count = self.find_holder(node).map_or(0, |holder| holder.replica_count);
            if !self.capacities.has_space(node, replica_count, FillLevel::Keep) {
                self.move_replica(group, Some(node), isize::MAX, FillLevel::Receive);
            }
        }
    }

    /// Moves replicas from nodes whose excess is above `excess_limit` to nodes below it. Returns whether any moved.
    fn rebalance_replicas(&mut self, excess_limit: isize) -> bool {
        let mut has_moved = false;
        for (group, node) in self.list_movable_replicas() {
            if self.find_holder(node).is_some_and(|holder| holder.is_up && holder.get_excess() > excess_limit)
            {
                self.move_replica(group, Some(node), excess_limit, FillLevel::Receive);
                has_moved |= !self.voters[group].contains(&node);
            }
        }
        has_moved
    }

    /// Replaces `source`, or adds a replica, if there is a destination with an excess below `excess_limit`
    /// whose disk stays within `level`.
    fn move_replica(&mut self, group: usize, source: Option<NodeId>, excess_limit: isize, level: FillLevel) {
        self.move_within_zone_limit(group, source, excess_limit, level, self.rule.zone_limit);
    }

    fn move_within_zone_limit(
        &mut self,
        group: usize,
        source: Option<NodeId>,
        excess_limit: isize,
        level: FillLevel,
        zone_limit: usize,
    ) {
        let others: NodeList =
            self.voters[group].iter().copied().filter(|&node| Some(node) != source).collect();
        let count_shared_groups = |holder: &Holder| -> usize {
            others
                .iter()
                .filter_map(|node| self.indexes.get(node))
                .map(|&index| holder.shared_counts[index])
                .sum()
        };
        let destination = (self.holders.iter())
            .filter(|holder| holder.is_up && holder.get_excess() < excess_limit)
            .filter(|holder| self.capacities.has_space(holder.id, holder.replica_count + 1, level))
            .filter(|holder| !self.voters[group].contains(&holder.id))
            .filter(|holder| self.count_in_zone(&others, holder.zone) < zone_limit)
            .min_by_key(|holder| {
                (holder.get_excess(), count_shared_groups(holder), hash_replica(group, holder.id))
            })
            .map(|holder| holder.id);
        if let Some(destination) = destination {
            source.into_iter().for_each(|source| self.remove_replica(group, source));
            self.add_replica(group, destination);
        }
    }
}
