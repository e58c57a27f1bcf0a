//! The balanced placement that is closest to the current one.
//!
//! A replica moves only if its node is not active, its zone holds too many of the group's replicas,
//! or its node is over its share. Among the possible destinations, one that already shares groups
//! with the remaining replicas is preferred. That keeps the number of replication peers low.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tailwater_types::{NodeId, NodeList};

use crate::assignment::{GOLDEN_RATIO_MULTIPLIER, get_zone_limit, order_groups};
use crate::{ClusterMap, MemberState};

/// A node takes new peers freely up to this many for each other replica of a group. More peers
/// spread a failed node's leaderships and repairs wider; fewer give larger batches.
const PEERS_PER_FOLLOWER: usize = 4;

/// An active node.
struct Holder {
    id: NodeId,
    zone: usize,
    is_up: bool,
    replica_count: usize,
    /// A balanced node holds this many replicas, or one fewer.
    share: usize,
    /// The number of groups that it shares with each other node.
    peers: FxHashMap<NodeId, u32>,
}

impl Holder {
    fn get_excess(&self) -> isize {
        self.replica_count as isize - self.share as isize
    }
}

/// Limits the destinations of a move.
#[derive(Clone, Copy)]
struct Constraint {
    /// The destination's excess must be below this.
    excess_limit: isize,
    /// Most new peer relations above the free ones.
    max_peer_cost: usize,
}

const UNCONSTRAINED: Constraint = Constraint { excess_limit: isize::MAX, max_peer_cost: usize::MAX };

struct Layout {
    holders: Vec<Holder>,
    indexes: FxHashMap<NodeId, usize>,
    groups: Vec<NodeList>,
    replica_count: usize,
    zone_limit: usize,
}

/// Returns the voters that each group of `map` should have. A node for which `is_up` is false
/// receives no replica, and gives none away for the sake of balance.
pub fn compute_goal(map: &ClusterMap, is_up: impl Fn(NodeId) -> bool) -> Vec<NodeList> {
    let mut layout = Layout::new(map, is_up);
    let stream_groups = order_groups(map.groups.len() - 1);
    // Moving the metadata group interrupts the planner, so it never moves for balance.
    for &group in stream_groups.iter().chain([&stream_groups.len()]) {
        layout.repair_group(group);
    }
    for excess_limit in [0, -1] {
        for max_peer_cost in 0..layout.replica_count {
            let constraint = Constraint { excess_limit, max_peer_cost };
            for &group in &stream_groups {
                layout.rebalance_group(group, constraint);
            }
        }
    }
    layout.groups
}

impl Layout {
    fn new(map: &ClusterMap, is_up: impl Fn(NodeId) -> bool) -> Self {
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        for (node, member) in map.iter_members().filter(|(_, member)| member.state == MemberState::Active) {
            zones.entry(&member.zone).or_default().push(node);
        }
        let zones: Vec<Vec<NodeId>> = zones.into_values().collect();
        let (group_count, replica_count) = (map.groups.len(), usize::from(map.replica_count));
        let zone_limit = get_zone_limit(&zones, replica_count);
        let get_share =
            |zone: &Vec<_>, level: usize| level.min((zone_limit * group_count).div_ceil(zone.len()));
        let get_capacity = |level: usize| -> usize {
            zones.iter().map(|zone| (zone.len() * level).min(zone_limit * group_count)).sum()
        };
        let level = (1..group_count)
            .find(|&level| get_capacity(level) >= replica_count * group_count)
            .unwrap_or(group_count);
        let mut holders = Vec::new();
        for (zone, nodes) in zones.iter().enumerate() {
            let share = get_share(nodes, level);
            holders.extend(nodes.iter().map(|&id| Holder {
                id,
                zone,
                is_up: is_up(id),
                replica_count: 0,
                share,
                peers: FxHashMap::default(),
            }));
        }
        let indexes = holders.iter().enumerate().map(|(index, holder)| (holder.id, index)).collect();
        let groups = vec![NodeList::new(); group_count];
        let mut layout = Self { holders, indexes, groups, replica_count, zone_limit };
        for (group, placement) in map.groups.iter().enumerate() {
            placement.voters.iter().for_each(|&node| layout.add_replica(group, node));
        }
        layout
    }

    fn find_holder(&self, node: NodeId) -> Option<&Holder> {
        self.indexes.get(&node).map(|&index| &self.holders[index])
    }

    fn add_replica(&mut self, group: usize, node: NodeId) {
        self.count_replica(group, node, 1);
        self.groups[group].push(node);
    }

    fn remove_replica(&mut self, group: usize, node: NodeId) {
        self.groups[group].retain(|voter| *voter != node);
        self.count_replica(group, node, -1);
    }

    /// Updates the counters for a replica on `node`, which is not in the list of `group`.
    fn count_replica(&mut self, group: usize, node: NodeId, difference: i32) {
        let Some(&index) = self.indexes.get(&node) else { return };
        let holder = &mut self.holders[index];
        holder.replica_count = holder.replica_count.wrapping_add_signed(difference as isize);
        for &peer_index in self.groups[group].iter().filter_map(|peer| self.indexes.get(peer)) {
            for (from, to) in [(index, peer_index), (peer_index, index)] {
                let peer = self.holders[to].id;
                let peers = &mut self.holders[from].peers;
                let count = peers.entry(peer).or_default();
                *count = count.wrapping_add_signed(difference);
                if *count == 0 {
                    peers.remove(&peer);
                }
            }
        }
    }

    fn count_in_zone(&self, nodes: &[NodeId], zone: usize) -> usize {
        nodes.iter().filter_map(|&node| self.find_holder(node)).filter(|holder| holder.zone == zone).count()
    }

    /// Returns the voters of `group` in descending order of excess, inactive nodes first.
    fn list_by_excess(&self, group: usize) -> NodeList {
        let mut nodes = self.groups[group].clone();
        nodes.sort_by_key(|&node| Reverse(self.find_holder(node).map_or(isize::MAX, Holder::get_excess)));
        nodes
    }

    /// Replaces the replicas that must not stay, and restores the number of voters.
    fn repair_group(&mut self, group: usize) {
        for node in self.list_by_excess(group) {
            let exceeds_zone_share =
                |holder: &Holder| self.count_in_zone(&self.groups[group], holder.zone) > self.zone_limit;
            if self.groups[group].len() > self.replica_count {
                self.remove_replica(group, node);
            } else if self.find_holder(node).is_none_or(exceeds_zone_share) {
                self.move_replica(group, Some(node), &[], UNCONSTRAINED);
            }
        }
        for _ in self.groups[group].len()..self.replica_count {
            self.move_replica(group, None, &[], UNCONSTRAINED);
        }
    }

    /// Moves replicas from nodes whose excess is above the constraint's limit to nodes below it.
    fn rebalance_group(&mut self, group: usize, constraint: Constraint) {
        let mut sources = self.list_by_excess(group);
        sources.retain(|node| {
            self.find_holder(*node)
                .is_some_and(|holder| holder.is_up && holder.get_excess() > constraint.excess_limit)
        });
        for (index, &source) in sources.iter().enumerate() {
            // Only the first pass expects the other sources to leave too, so that new nodes form sets.
            let leaving_nodes = if constraint.max_peer_cost == 0 { &sources[index + 1..] } else { &[] };
            self.move_replica(group, Some(source), leaving_nodes, constraint);
        }
    }

    /// Replaces `source`, or adds a replica, if there is a destination.
    fn move_replica(
        &mut self,
        group: usize,
        source: Option<NodeId>,
        leaving_nodes: &[NodeId],
        constraint: Constraint,
    ) {
        let others = self.groups[group].iter().filter(|&&node| Some(node) != source);
        let others: Vec<&Holder> = others.filter_map(|&node| self.find_holder(node)).collect();
        let free_peer_count = PEERS_PER_FOLLOWER * (self.replica_count - 1);
        let get_peer_cost = |holder: &Holder| {
            let is_costly = |other: &&&Holder| {
                holder.peers.len().max(other.peers.len()) >= free_peer_count
                    && !leaving_nodes.contains(&other.id)
                    && !other.peers.contains_key(&holder.id)
            };
            others.iter().filter(is_costly).count()
        };
        let destination = (self.holders.iter())
            .filter(|holder| holder.is_up && holder.get_excess() < constraint.excess_limit)
            .filter(|holder| !self.groups[group].contains(&holder.id))
            .filter(|holder| {
                others.iter().filter(|other| other.zone == holder.zone).count() < self.zone_limit
            })
            .map(|holder| (holder, get_peer_cost(holder)))
            .filter(|&(_, peer_cost)| peer_cost <= constraint.max_peer_cost)
            .min_by_key(|&(holder, peer_cost)| {
                let hash =
                    ((group as u64) << 32 | u64::from(holder.id.0)).wrapping_mul(GOLDEN_RATIO_MULTIPLIER);
                let tie_breaker = (hash ^ hash >> 32).wrapping_mul(GOLDEN_RATIO_MULTIPLIER);
                (holder.get_excess().max(-1), peer_cost, holder.get_excess(), tie_breaker)
            })
            .map(|(holder, _)| holder.id);
        if let Some(destination) = destination {
            source.into_iter().for_each(|source| self.remove_replica(group, source));
            self.add_replica(group, destination);
        }
    }
}
