//! Divides nodes into as many cells as possible, each with one node for each replica of a group.
//!
//! Cells are not stored. The nodes that share the most groups form them, so a division is reproduced from the placement
//! that it has led to, and also from one in which some replicas are outside their cells. Each of the remaining *spare*
//! nodes joins a cell.
//!
//! The bootstrap placement depends on the result without groups: changing that changes the disk format.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tailwater_types::NodeId;

use crate::GroupPlacement;
use crate::zones::{ZoneRule, ZonedNode};

/// Nodes are identified by their index in `nodes`.
struct Division<'a, 'b> {
    nodes: &'b [ZonedNode<'a>],
    rule: ZoneRule,
    /// For each node, the number of groups that it shares with each peer.
    shared_counts: Vec<BTreeMap<usize, isize>>,
    is_assigned: Vec<bool>,
    /// The number of unassigned nodes in each zone.
    zone_sizes: BTreeMap<&'a str, usize>,
}

/// Returns the cells of `nodes`, which share `groups`. There is at least one.
pub(crate) fn divide_into_triples<'a>(
    nodes: &[ZonedNode<'a>],
    groups: &[GroupPlacement],
    rule: ZoneRule,
) -> Vec<Vec<ZonedNode<'a>>> {
    let mut division = Division::new(nodes, groups, rule);
    let mut cell_counts = (1..=nodes.len() / rule.replica_count).rev();
    let Some(cell_count) = cell_counts.find(|&count| division.can_fill_cells(&[], count - 1)) else {
        return vec![nodes.to_vec()];
    };
    let mut cells: Vec<_> =
        (0..cell_count).rev().map(|later_count| division.form_cell(later_count)).collect();
    division.add_spares(&mut cells);
    cells.iter_mut().for_each(|cell| cell.sort_unstable());
    cells.iter().map(|cell| division.list_nodes(cell)).collect()
}

impl<'a, 'b> Division<'a, 'b> {
    fn new(nodes: &'b [ZonedNode<'a>], groups: &[GroupPlacement], rule: ZoneRule) -> Self {
        let indexes: BTreeMap<NodeId, usize> = nodes.iter().map(|node| node.id).zip(0..).collect();
        let mut shared_counts = vec![BTreeMap::new(); nodes.len()];
        for placement in groups {
            let iter_indexes = || placement.voters.iter().filter_map(|voter| indexes.get(voter).copied());
            for index in iter_indexes() {
                for peer in iter_indexes().filter(|&peer| peer != index) {
                    *shared_counts[index].entry(peer).or_default() += 1;
                }
            }
        }
        let mut zone_sizes = BTreeMap::new();
        nodes.iter().for_each(|node| *zone_sizes.entry(node.zone).or_default() += 1);
        Self { nodes, rule, shared_counts, is_assigned: vec![false; nodes.len()], zone_sizes }
    }

    fn list_nodes(&self, cell: &[usize]) -> Vec<ZonedNode<'a>> {
        cell.iter().map(|&index| self.nodes[index]).collect()
    }

    fn count_in_zone(&self, cell: &[usize], zone: &str) -> usize {
        cell.iter().filter(|&&index| self.nodes[index].zone == zone).count()
    }

    fn count_shared_groups(&self, index: usize, cell: &[usize]) -> isize {
        cell.iter().filter_map(|peer| self.shared_counts[index].get(peer)).sum()
    }

    /// Returns whether the unassigned nodes, which include `partial_cell`, can complete it and form `later_count`
    /// further cells. By Hall's theorem, it suffices to check both demands alone and together.
    fn can_fill_cells(&self, partial_cell: &[usize], later_count: usize) -> bool {
        let ZoneRule { replica_count, zone_limit } = self.rule;
        let can_supply = |partial_count: usize, later_count: usize| {
            let zone_counts = self.zone_sizes.iter().map(|(zone, size)| {
                let used_count = self.count_in_zone(partial_cell, zone);
                (size - used_count).min(partial_count * (zone_limit - used_count) + later_count * zone_limit)
            });
            zone_counts.sum::<usize>()
                >= partial_count * (replica_count - partial_cell.len()) + later_count * replica_count
        };
        partial_cell
            .iter()
            .all(|&index| self.count_in_zone(partial_cell, self.nodes[index].zone) <= zone_limit)
            && can_supply(1, 0)
            && can_supply(0, later_count)
            && can_supply(1, later_count)
    }

    /// Iterates over the number of groups that the node with `index` shares with each assigned, or each unassigned peer.
    fn iter_shared_counts(&self, index: usize, is_assigned: bool) -> impl Iterator<Item = (usize, isize)> {
        let counts = self.shared_counts[index].iter().map(|(&peer, &count)| (peer, count));
        counts.filter(move |&(peer, _)| self.is_assigned[peer] == is_assigned)
    }

    /// Returns how well the node with `index` starts a cell. Complete cells come first, then incomplete ones, empty
    /// nodes and spares. Each group of an earlier cell's spare has an assigned voter, so its first element is zero.
    fn rank_first_node(&self, index: usize) -> impl Ord {
        let [inner_count, outer_count]: [isize; 2] = [false, true]
            .map(|is_assigned| self.iter_shared_counts(index, is_assigned).map(|(_, count)| count).sum());
        ((inner_count - self.rule.replica_count as isize * outer_count).max(0), inner_count, -outer_count)
    }

    /// Returns how well the node with `index` fits into `partial_cell`. An empty node ranks below one of the same cell,
    /// and above one that belongs to another.
    fn rank_further_node(&self, index: usize, partial_cell: &[usize]) -> isize {
        let alternatives =
            self.iter_shared_counts(index, false).filter(|(peer, _)| !partial_cell.contains(peer));
        2 * self.count_shared_groups(index, partial_cell)
            - alternatives.map(|(_, count)| count).max().unwrap_or(0)
    }

    /// Takes the unassigned nodes that fit together best, and leave enough for `later_count` cells.
    fn form_cell(&mut self, later_count: usize) -> Vec<usize> {
        let mut cell = Vec::new();
        while cell.len() < self.rule.replica_count {
            let mut candidates: Vec<_> = (0..self.nodes.len())
                .filter(|index| !self.is_assigned[*index] && !cell.contains(index))
                .collect();
            match cell.is_empty() {
                true => candidates.sort_by_cached_key(|&index| Reverse(self.rank_first_node(index))),
                false => {
                    candidates.sort_by_cached_key(|&index| Reverse(self.rank_further_node(index, &cell)))
                }
            }
            let mut extended_cells = candidates.into_iter().map(|index| [&cell[..], &[index]].concat());
            cell = (extended_cells.find(|cell| self.can_fill_cells(cell, later_count)))
                .expect("can_fill_cells held for the previous nodes");
        }
        for &index in &cell {
            self.is_assigned[index] = true;
            self.zone_sizes.entry(self.nodes[index].zone).and_modify(|size| *size -= 1);
        }
        cell
    }

    /// A spare stays with its groups, unless another cell gains more capacity, or has fewer nodes of its zone or in all.
    fn add_spares(&self, cells: &mut [Vec<usize>]) {
        let spares: Vec<_> = (0..self.nodes.len()).filter(|&index| !self.is_assigned[index]).collect();
        for &spare in &spares {
            let home_cell = cells.iter_mut().max_by_key(|cell| self.count_shared_groups(spare, cell));
            home_cell
                .filter(|cell| self.count_shared_groups(spare, cell) > 0)
                .into_iter()
                .for_each(|cell| cell.push(spare));
        }
        let mut capacities = BTreeMap::new();
        let mut get_capacity = |cell: &[usize]| {
            let mut zones: Vec<_> = cell.iter().map(|&index| self.nodes[index].zone).collect();
            zones.sort_unstable();
            *capacities.entry(zones).or_insert_with(|| self.rule.get_capacity(&self.list_nodes(cell)))
        };
        // Each move raises the capacity, or else evens out the zones or the sizes, so this ends.
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            for &spare in &spares {
                let previous_index = cells.iter().position(|cell| cell.contains(&spare));
                previous_index.into_iter().for_each(|index| cells[index].retain(|&other| other != spare));
                let get_rank = |&index: &usize| {
                    let cell = &cells[index];
                    let gain = get_capacity(&[&cell[..], &[spare]].concat()) - get_capacity(cell);
                    let zone_count = self.count_in_zone(cell, self.nodes[spare].zone);
                    (Reverse(gain), zone_count, cell.len(), Some(index) != previous_index)
                };
                let index = (0..cells.len()).min_by_key(get_rank).expect("there is a cell");
                cells[index].push(spare);
                has_moved |= Some(index) != previous_index;
            }
        }
    }
}
