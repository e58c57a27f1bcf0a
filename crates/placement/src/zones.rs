//! Sets of nodes with their zones: how many groups they can hold, and how they divide into cells.
//!
//! The bootstrap placement depends on these results: changing them changes the disk format.

use std::collections::BTreeMap;

use tailwater_types::NodeId;

/// A cell has at least this many nodes for each replica of a group. With three zones and three replicas, a
/// failed node's leaderships then spread over six peers.
const CELL_NODES_PER_REPLICA: usize = 3;
/// The capacity of one node. It is divisible by every replica count and zone limit.
const NODE_CAPACITY: usize = 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ZonedNode<'a> {
    pub id: NodeId,
    pub zone: &'a str,
}

/// The constraints on the replicas of each group.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ZoneRule {
    pub replica_count: usize,
    /// The lowest limit on one group's replicas per zone that still allows `replica_count`.
    pub zone_limit: usize,
}

impl ZoneRule {
    pub fn new(all_nodes: &[ZonedNode], replica_count: usize) -> Self {
        let zones = group_by_zone(all_nodes);
        let zone_limit = (1..replica_count)
            .find(|&limit| zones.iter().map(|zone| zone.len().min(limit)).sum::<usize>() >= replica_count)
            .unwrap_or(replica_count);
        Self { replica_count, zone_limit }
    }

    /// Returns the least size of a new cell. A cell splits at twice this size.
    pub fn get_cell_size(self) -> usize {
        CELL_NODES_PER_REPLICA * self.replica_count.max(3)
    }

    /// Returns a number that is proportional to the groups that `nodes` hold at a given load of the busiest.
    /// It is zero if they cannot hold a group.
    pub fn get_capacity(self, nodes: &[ZonedNode]) -> usize {
        let zones = group_by_zone(nodes);
        let can_hold = |&count: &usize| {
            let zone_counts = zones
                .iter()
                .map(|zone| (zone.len() * NODE_CAPACITY).min(self.zone_limit.min(zone.len()) * count));
            zone_counts.sum::<usize>() >= self.replica_count * count
        };
        (1..=nodes.len() * NODE_CAPACITY / self.replica_count).rev().find(can_hold).unwrap_or(0)
    }

    /// Returns whether `nodes` can hold `group_count` groups, if each takes at most `get_limit` replicas.
    pub fn can_hold_groups(
        self,
        nodes: &[ZonedNode],
        group_count: usize,
        get_limit: impl Fn(NodeId) -> usize,
    ) -> bool {
        let zone_counts = group_by_zone(nodes).into_iter().map(|zone| {
            let replica_count: usize = zone.iter().map(|node| get_limit(node.id).min(group_count)).sum();
            replica_count.min(self.zone_limit * group_count)
        });
        zone_counts.sum::<usize>() >= self.replica_count * group_count
    }

    /// Divides `nodes` into as many cells as their number and their zones allow.
    pub fn divide_into_cells<'a>(self, nodes: &[ZonedNode<'a>]) -> Vec<Vec<ZonedNode<'a>>> {
        let (ring, set_count) = (interleave_zones(nodes), nodes.len() / self.replica_count);
        let cut_ring = |cell_count: usize| -> Vec<Vec<_>> {
            let get_start = |cell| match cell < cell_count {
                true => cell * set_count / cell_count * self.replica_count,
                false => ring.len(),
            };
            (0..cell_count).map(|cell| ring[get_start(cell)..get_start(cell + 1)].to_vec()).collect()
        };
        let mut divisions = (2..=ring.len() / self.get_cell_size()).rev().map(cut_ring);
        divisions
            .find(|cells| cells.iter().all(|cell| self.get_capacity(cell) > 0))
            .unwrap_or_else(|| cut_ring(1))
    }
}

/// Returns the groups for each unit of `capacity`, in fixed point.
pub(crate) fn get_cell_load(group_count: usize, capacity: usize) -> u64 {
    ((group_count as u64) << 32) / capacity.max(1) as u64
}

fn group_by_zone<'a>(nodes: &[ZonedNode<'a>]) -> Vec<Vec<ZonedNode<'a>>> {
    let mut zones = BTreeMap::<&str, Vec<_>>::new();
    for &node in nodes {
        zones.entry(node.zone).or_default().push(node);
    }
    zones.into_values().collect()
}

/// Orders the nodes so that each zone is spread evenly over the ring.
pub(crate) fn interleave_zones<'a>(nodes: &[ZonedNode<'a>]) -> Vec<ZonedNode<'a>> {
    let mut positions = Vec::new();
    for zone in group_by_zone(nodes) {
        for (index, &node) in (0u64..).zip(&zone) {
            positions.push(((index << 32) / zone.len() as u64, node));
        }
    }
    positions.sort_by_key(|&(position, _)| position);
    positions.into_iter().map(|(_, node)| node).collect()
}
