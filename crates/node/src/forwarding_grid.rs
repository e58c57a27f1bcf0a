//! Arranges the members in rows and columns, so that any two have a common neighbor.
//!
//! A column holds nodes of one zone, so a forwarded message crosses zones no more often than a direct one. A row holds
//! consecutive nodes of each zone, as the cells of a new cluster do, so many of its links also carry replication.

use std::collections::{BTreeMap, BTreeSet};

use tailwater_placement::{ClusterMap, MemberState};
use tailwater_types::NodeId;

/// The nodes of one zone in a cell of a new cluster.
const ZONE_NODES_PER_CELL: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    row: usize,
    column: usize,
}

/// One node's view. Nodes whose maps differ still reach each other, over a few more links.
#[derive(Debug)]
pub(crate) struct Grid {
    own_id: NodeId,
    positions: BTreeMap<NodeId, Position>,
    active_nodes: BTreeMap<Position, NodeId>,
    replication_peers: BTreeSet<NodeId>,
}

impl Grid {
    /// Returns `None` unless `map` has more than `max_mesh_node_count` members.
    pub fn build(map: &ClusterMap, own_id: NodeId, max_mesh_node_count: usize) -> Option<Self> {
        let node_count = map.iter_members().count();
        if node_count <= max_mesh_node_count {
            return None;
        }
        let zones = Vec::from_iter(BTreeSet::from_iter(map.members.values().map(|member| &member.zone)));
        // With too many zones for one row, several share their columns.
        let zone_count = zones.len().min(node_count.isqrt());
        let cells_per_row = (node_count as f64).sqrt() / (zone_count * ZONE_NODES_PER_CELL) as f64;
        let columns_per_zone = (cells_per_row.round() as usize * ZONE_NODES_PER_CELL).max(1);
        let mut zone_sizes = vec![0; zone_count];
        let (mut positions, mut active_nodes) = (BTreeMap::new(), BTreeMap::new());
        // A removed node leaves a gap, so that the others keep their positions.
        for (&node, member) in &map.members {
            let zone_index = zones.partition_point(|zone| **zone < member.zone) % zone_count;
            let rank = zone_sizes[zone_index];
            zone_sizes[zone_index] += 1;
            let column = zone_index * columns_per_zone + rank % columns_per_zone;
            let position = Position { row: rank / columns_per_zone, column };
            positions.extend((member.state != MemberState::Removed).then_some((node, position)));
            active_nodes.extend((member.state == MemberState::Active).then_some((position, node)));
        }
        let replica_sets = map.groups.iter().map(|placement| placement.list_nodes());
        let replication_peers = replica_sets.filter(|nodes| nodes.contains(&own_id)).flatten().collect();
        Some(Self { own_id, positions, active_nodes, replication_peers })
    }

    /// Returns the active nodes that share a row with one end and a column with the other, in an order that is the same at
    /// both ends. There are none for a destination that has a direct link anyway.
    pub fn list_forwarders(&self, destination: NodeId) -> [Option<NodeId>; 2] {
        let ends = [self.own_id.min(destination), self.own_id.max(destination)];
        match ends.map(|node| self.positions.get(&node)) {
            [Some(first), Some(second)]
                if first.row != second.row
                    && first.column != second.column
                    && !self.replication_peers.contains(&destination) =>
            {
                let mut corners = [(first.row, second.column), (second.row, first.column)];
                // Otherwise the last rows would forward nothing.
                corners.rotate_left((first.row + first.column + second.row + second.column) % 2);
                corners.map(|(row, column)| self.active_nodes.get(&Position { row, column }).copied())
            }
            _ => [None; 2],
        }
    }

    pub fn is_active(&self, node: NodeId) -> bool {
        self.positions.get(&node).is_some_and(|position| self.active_nodes.contains_key(position))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tailwater_placement::Member;

    use super::*;

    pub fn build_map(node_count: u32, zone_count: u32) -> ClusterMap {
        let build_member = |id: u32| Member {
            zone: format!("zone-{}", id % zone_count),
            address: String::new(),
            state: MemberState::Active,
            version: 1,
            admission_version: 0,
        };
        ClusterMap {
            members: (1..=node_count).map(|id| (NodeId(id), build_member(id))).collect(),
            ..Default::default()
        }
    }

    #[test]
    fn bound_neighbors_and_forwarded_pairs_and_cross_zones_once() {
        for (node_count, zone_count, max_neighbor_count) in
            [(96, 3, 19), (1000, 3, 63), (300, 1, 34), (200, 200, 28)]
        {
            let map = build_map(node_count, zone_count);
            let mut neighbors = BTreeMap::<_, BTreeSet<_>>::new();
            let mut pair_counts = BTreeMap::<_, u32>::new();
            for &source in map.members.keys() {
                let grid = Grid::build(&map, source, 0).unwrap();
                for &destination in map.members.keys().filter(|&&node| node != source) {
                    let forwarder = grid.list_forwarders(destination).into_iter().flatten().next();
                    let path =
                        Vec::from_iter([Some(source), forwarder, Some(destination)].into_iter().flatten());
                    path.windows(2).for_each(|hop| _ = neighbors.entry(hop[0]).or_default().insert(hop[1]));
                    let zones = Vec::from_iter(path.iter().map(|node| &map.members[node].zone));
                    assert!(zone_count > 3 || zones.windows(2).filter(|hop| hop[0] != hop[1]).count() <= 1);
                    forwarder.into_iter().for_each(|node| *pair_counts.entry(node).or_default() += 1);
                }
            }
            let neighbor_count = neighbors.values().map(BTreeSet::len).max().unwrap();
            assert!(
                neighbor_count <= max_neighbor_count,
                "{neighbor_count} neighbors among {node_count} nodes"
            );
            let pair_count = pair_counts.into_values().max().unwrap();
            assert!(pair_count <= node_count, "one of {node_count} nodes forwards for {pair_count} pairs");
        }
    }
}
