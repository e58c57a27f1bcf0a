//! The cells of a running cluster, and the groups that each should hold.
//!
//! All replicas of a group are in one cell, which bounds a node's replication peers at any cluster size.
//! Cells are not stored: they are the connected components of the nodes that share groups. New nodes and
//! the remainder of a shrunken cell join other cells, and a cell that has doubled splits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tailwater_types::NodeId;

use crate::ClusterMap;
use crate::assignment::order_groups;
use crate::zones::{ZoneRule, ZonedNode, get_cell_load};

/// A cell is dissolved once it lacks more nodes than this, so that replacing a node does not merge cells.
const MAX_MISSING_NODES: usize = 2;
/// The number of groups among which one is chosen to leave its cell.
const LEAVING_CANDIDATE_COUNT: usize = 64;

pub(crate) struct Cell<'a> {
    pub nodes: Vec<ZonedNode<'a>>,
    /// Groups with replicas on `nodes`.
    pub resident_groups: Vec<usize>,
    /// Groups that move here with all their replicas.
    pub incoming_groups: Vec<usize>,
    capacity: usize,
}

impl Cell<'_> {
    fn get_load(&self, added_count: usize) -> u64 {
        get_cell_load(self.resident_groups.len() + self.incoming_groups.len() + added_count, self.capacity)
    }
}

/// Assigns each of the active `nodes`, and each group of `map`, to one cell.
pub(crate) fn plan_cells<'a>(
    map: &ClusterMap,
    nodes: &[ZonedNode<'a>],
    rule: ZoneRule,
    is_up: &impl Fn(NodeId) -> bool,
) -> Vec<Cell<'a>> {
    let are_all_up = |nodes: &[ZonedNode]| nodes.iter().all(|node| is_up(node.id));
    let node_sets = merge_components(find_components(map, nodes), rule).into_iter();
    let mut cells: Vec<_> = node_sets
        .flat_map(|nodes| if are_all_up(&nodes) { rule.divide_into_cells(&nodes) } else { vec![nodes] })
        .map(|nodes| {
            let capacity = rule.get_capacity(&nodes);
            Cell { nodes, resident_groups: Vec::new(), incoming_groups: Vec::new(), capacity }
        })
        .collect();
    let cell_indexes: BTreeMap<_, _> = (0..)
        .zip(&cells)
        .flat_map(|(index, cell)| cell.nodes.iter().map(move |node| (node.id, index)))
        .collect();
    let find_cell = |group: usize| -> usize {
        let list_indexes =
            || map.groups[group].voters.iter().filter_map(|node| cell_indexes.get(node).copied());
        list_indexes()
            .min_by_key(|&index| Reverse(list_indexes().filter(|&other| other == index).count()))
            .unwrap_or(0)
    };
    let metadata_group = map.groups.len() - 1;
    for group in order_groups(metadata_group) {
        cells[find_cell(group)].resident_groups.push(group);
    }
    balance_cells(map, cells.iter_mut().filter(|cell| are_all_up(&cell.nodes)).collect());
    cells[find_cell(metadata_group)].resident_groups.push(metadata_group);
    cells
}

fn find_components<'a>(map: &ClusterMap, nodes: &[ZonedNode<'a>]) -> Vec<Vec<ZonedNode<'a>>> {
    let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for placement in &map.groups {
        placement.voters.iter().for_each(|&node| peers.entry(node).or_default().extend(&placement.voters));
    }
    let mut unvisited_nodes: BTreeMap<_, _> = nodes.iter().map(|&node| (node.id, node)).collect();
    let mut components = Vec::new();
    while let Some((_, first_node)) = unvisited_nodes.pop_first() {
        let (mut component, mut stack) = (Vec::new(), vec![first_node]);
        while let Some(node) = stack.pop() {
            component.push(node);
            stack.extend(
                peers.get(&node.id).into_iter().flatten().filter_map(|peer| unvisited_nodes.remove(peer)),
            );
        }
        component.sort_by_key(|node| node.id);
        components.push(component);
    }
    components
}

/// Combines the components that are no cells into a new one if they suffice, and otherwise adds them to cells.
fn merge_components<'a>(components: Vec<Vec<ZonedNode<'a>>>, rule: ZoneRule) -> Vec<Vec<ZonedNode<'a>>> {
    let is_cell = |nodes: &[ZonedNode], missing_count| {
        nodes.len() + missing_count >= rule.get_cell_size() && rule.get_capacity(nodes) > 0
    };
    let (mut cells, fragments): (Vec<_>, Vec<_>) =
        components.into_iter().partition(|nodes| is_cell(nodes, MAX_MISSING_NODES));
    if cells.is_empty() || is_cell(&fragments.concat(), 0) {
        cells.push(fragments.concat());
        return cells;
    }
    for fragment in fragments {
        // A cell that lacks a node in the fragment's zone gains the most capacity.
        let get_rank = |cell: &&mut Vec<ZonedNode>| {
            let gain = rule.get_capacity(&[&cell[..], &fragment].concat()) - rule.get_capacity(cell);
            let zone_count = cell.iter().filter(|node| node.zone == fragment[0].zone).count();
            (Reverse(gain), get_cell_load(zone_count, cell.len()), cell.len())
        };
        cells.iter_mut().min_by_key(get_rank).expect("cells is not empty").extend(fragment);
    }
    cells
}

/// Moves groups from the most loaded cell to the least loaded, while that lowers the former's load.
fn balance_cells(map: &ClusterMap, mut cells: Vec<&mut Cell>) {
    let mut replica_counts = BTreeMap::<NodeId, usize>::new();
    for &node in map.groups.iter().flat_map(|placement| &placement.voters) {
        *replica_counts.entry(node).or_default() += 1;
    }
    let count_outside_replicas = |nodes: &[ZonedNode], group: usize| {
        map.groups[group].voters.iter().filter(|&&voter| nodes.iter().all(|node| node.id != voter)).count()
    };
    for Cell { nodes, resident_groups, .. } in &mut cells {
        resident_groups.sort_by_cached_key(|&group| count_outside_replicas(nodes, group));
    }
    while let Some(source) = (0..cells.len()).max_by_key(|&index| cells[index].get_load(0))
        && let Some(destination) = (0..cells.len()).min_by_key(|&index| cells[index].get_load(1))
        && cells[destination].get_load(1) < cells[source].get_load(0)
    {
        // A group leaves first if a replica must move anyway, or else if its nodes have the most replicas.
        let Cell { nodes, resident_groups: groups, .. } = &mut *cells[source];
        let get_priority = |&index: &usize| {
            let replica_count: usize =
                map.groups[groups[index]].voters.iter().map(|node| replica_counts[node]).sum();
            (count_outside_replicas(nodes, groups[index]), replica_count)
        };
        let Some(index) = (0..groups.len()).rev().take(LEAVING_CANDIDATE_COUNT).max_by_key(get_priority)
        else {
            return;
        };
        let group = groups.remove(index);
        for node in &map.groups[group].voters {
            replica_counts.entry(*node).and_modify(|count| *count -= 1);
        }
        cells[destination].incoming_groups.push(group);
    }
}
