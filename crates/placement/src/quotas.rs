//! Assigns the groups to triples: equal loads within the disks' space, with the fewest copies.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use tailwater_types::NodeId;

use crate::ClusterMap;
use crate::assignment::order_groups;
use crate::capacity::{FillLevel, ReplicaCapacities};
use crate::moves::count_replicas;
use crate::zones::{ZoneRule, ZonedNode, get_cell_load};

/// Returns the groups of each of `cells`.
pub(crate) fn assign_groups(
    map: &ClusterMap,
    cells: &[Vec<ZonedNode>],
    rule: ZoneRule,
    capacities: &ReplicaCapacities,
) -> Vec<Vec<usize>> {
    let cell_indexes: BTreeMap<NodeId, usize> =
        (0..).zip(cells).flat_map(|(index, cell)| cell.iter().map(move |node| (node.id, index))).collect();
    // The number of the group's voters in each cell that has one, and that cell.
    let iter_overlaps = |group: usize| {
        let indexes = map.groups[group].voters.iter().filter_map(|node| cell_indexes.get(node).copied());
        indexes.clone().map(move |index| (indexes.clone().filter(|&other| other == index).count(), index))
    };
    let metadata_group = map.groups.len() - 1;
    let mut unassigned_groups = order_groups(metadata_group);
    let mut resident_counts = vec![0; cells.len()];
    for (_, index) in unassigned_groups.iter().filter_map(|&group| iter_overlaps(group).max()) {
        resident_counts[index] += 1;
    }
    let quotas = compute_quotas(map, cells, &resident_counts, rule, capacities);
    let mut groups = vec![Vec::new(); cells.len()];
    for min_overlap in (1..=rule.replica_count).rev() {
        unassigned_groups.retain(|&group| {
            let indexes =
                iter_overlaps(group).filter(|&(overlap, _)| overlap >= min_overlap).map(|(_, index)| index);
            let free_counts = indexes.map(|index| (quotas[index] - groups[index].len(), index));
            let index = free_counts.max().filter(|&(free_count, _)| free_count > 0).map(|(_, index)| index);
            index.map(|index| groups[index].push(group)).is_none()
        });
    }
    // Each cell gets a range of the order, which covers the workers evenly.
    let mut unassigned_groups = unassigned_groups.into_iter();
    for (groups, quota) in groups.iter_mut().zip(quotas) {
        groups.extend(unassigned_groups.by_ref().take(quota - groups.len()));
    }
    groups[iter_overlaps(metadata_group).max().map_or(0, |(_, index)| index)].push(metadata_group);
    groups
}

/// Returns the number of stream groups for each cell. Among equally good results, it is closest to `resident_counts`.
fn compute_quotas(
    map: &ClusterMap,
    cells: &[Vec<ZonedNode>],
    resident_counts: &[usize],
    rule: ZoneRule,
    capacities: &ReplicaCapacities,
) -> Vec<usize> {
    let cell_capacities: Vec<_> = cells.iter().map(|cell| rule.get_capacity(cell)).collect();
    let replica_counts = count_replicas(map.groups.iter().flat_map(|placement| &placement.voters));
    // The rank of giving one more group to a cell that has `quota`.
    let get_rank = |index: usize, quota: usize| {
        // Groups go to disks with space, or else stay where they are, or else fill the disks up.
        let shortage = [0, 1, 2].map(|step| {
            !rule.can_hold_groups(&cells[index], quota + 1, |node| {
                let get_limit = |level| capacities.get_replica_limit(node, level);
                let count = replica_counts.get(&node).copied().unwrap_or(0);
                let kept_counts =
                    [count.min(get_limit(FillLevel::Keep)), count, count.max(get_limit(FillLevel::Repair))];
                kept_counts[step].max(get_limit(FillLevel::Receive))
            })
        });
        let load = get_cell_load(quota + 1, cell_capacities[index]);
        Reverse((shortage, load, quota >= resident_counts[index], index))
    };
    let mut quotas = vec![0; cells.len()];
    let mut ranks: BinaryHeap<_> = (0..cells.len()).map(|index| get_rank(index, 0)).collect();
    for _ in 1..map.groups.len() {
        let Reverse((.., index)) = ranks.pop().expect("there is a cell");
        quotas[index] += 1;
        ranks.push(get_rank(index, quotas[index]));
    }
    quotas
}
