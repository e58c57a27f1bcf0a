//! The bootstrap placement: a pure function of the [`ClusterDescriptor`].
//!
//! Every node computes this result independently: changing it changes the disk format.

use tailwater_types::{GroupId, NodeId, NodeList};

use crate::copysets::Copysets;
use crate::triples::divide_into_triples;
use crate::zones::{ZoneRule, ZonedNode, get_cell_load, interleave_zones};
use crate::{BootstrapLayout, ClusterDescriptor};

/// 2^64 divided by the golden ratio.
const GOLDEN_RATIO_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The replicas of every group.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Placement {
    replicas: Vec<NodeList>,
}

impl Placement {
    /// Computes the placement of a valid `descriptor`.
    pub fn compute(descriptor: &ClusterDescriptor) -> Self {
        assert_eq!(descriptor.validate(), Ok(()), "placement requires a valid descriptor");
        let nodes: Vec<_> =
            descriptor.nodes.iter().map(|node| ZonedNode { id: node.id, zone: &node.zone }).collect();
        let (rule, group_count) =
            (ZoneRule::new(&nodes, descriptor.replica_count.into()), descriptor.group_count as usize);
        let replicas = match descriptor.bootstrap_layout {
            BootstrapLayout::Ring => place_on_ring(&interleave_zones(&nodes), group_count, rule),
            BootstrapLayout::Cells => place_in_cells(&rule.divide_into_cells(&nodes), group_count, rule),
            BootstrapLayout::Triples => {
                place_in_cells(&divide_into_triples(&nodes, &[], rule), group_count, rule)
            }
        };
        Self { replicas }
    }

    /// Iterates over all groups and their replicas. The first replica is the preferred leader.
    pub fn iter(&self) -> impl Iterator<Item = (GroupId, &NodeList)> {
        (0..).map(GroupId).zip(&self.replicas)
    }
}

/// Returns the group IDs below `group_count`. Multiples of the golden ratio are evenly distributed
/// along every arithmetic progression, so any range of this order covers the workers
/// (`group % worker_count`) evenly for any count.
pub(crate) fn order_groups(group_count: usize) -> Vec<usize> {
    let mut groups: Vec<usize> = (0..group_count).collect();
    groups.sort_unstable_by_key(|&group| (group as u64).wrapping_mul(GOLDEN_RATIO_MULTIPLIER));
    groups
}

/// Returns a pseudo-random number for breaking ties.
pub(crate) fn hash_replica(group: usize, node: NodeId) -> u64 {
    let hash = ((group as u64) << 32 | u64::from(node.0)).wrapping_mul(GOLDEN_RATIO_MULTIPLIER);
    (hash ^ hash >> 32).wrapping_mul(GOLDEN_RATIO_MULTIPLIER)
}

/// Returns the index of a group's preferred leader. A range of consecutive groups covers the workers
/// (`group % worker_count`) evenly for any count.
fn get_leader_index(group: usize, group_count: usize, node_count: usize) -> usize {
    group * node_count / group_count
}

/// Returns the indexes of a leader and of the followers with the lowest rank that `rule` allows.
fn select_copyset<Rank: Ord>(
    nodes: &[ZonedNode],
    leader_index: usize,
    rule: ZoneRule,
    get_rank: impl Fn(usize) -> Rank,
) -> Vec<usize> {
    let mut copyset = vec![leader_index];
    while copyset.len() < rule.replica_count {
        let is_allowed = |index: &usize| {
            let zone_count = copyset.iter().filter(|&&other| nodes[other].zone == nodes[*index].zone).count();
            zone_count < rule.zone_limit && !copyset.contains(index)
        };
        let follower = (0..nodes.len()).filter(is_allowed).min_by_key(|&index| get_rank(index));
        copyset.push(follower.expect("zone_limit allows replica_count replicas"));
    }
    copyset.sort_by_key(|index| index.wrapping_sub(leader_index));
    copyset
}

fn place_on_ring(ring: &[ZonedNode], group_count: usize, rule: ZoneRule) -> Vec<NodeList> {
    let select_successors = |leader_index| -> NodeList {
        let copyset = select_copyset(ring, leader_index, rule, |index| index.wrapping_sub(leader_index));
        copyset.into_iter().map(|index| ring[index].id).collect()
    };
    let copysets: Vec<_> = (0..ring.len()).map(select_successors).collect();
    (0..group_count).map(|group| copysets[get_leader_index(group, group_count, ring.len())].clone()).collect()
}

fn place_in_cells(cells: &[Vec<ZonedNode>], group_count: usize, rule: ZoneRule) -> Vec<NodeList> {
    let mut quotas: Vec<_> = cells.iter().map(|cell| (0, rule.get_capacity(cell))).collect();
    for _ in 0..group_count {
        let quota = quotas.iter_mut().min_by_key(|(count, capacity)| get_cell_load(count + 1, *capacity));
        quota.expect("there is a cell").0 += 1;
    }
    let mut replicas = Vec::new();
    for (cell, (group_count, _)) in cells.iter().zip(quotas) {
        let copysets = place_in_cell(cell, group_count, rule);
        replicas.extend(Copysets::new(cell, rule, copysets, replicas.is_empty()).correct_followers());
    }
    replicas
}

/// Gives all nodes about equally many replicas, and each leader as many different followers as possible.
fn place_in_cell(nodes: &[ZonedNode], group_count: usize, rule: ZoneRule) -> Vec<Vec<usize>> {
    let get_leader = |group| get_leader_index(group, group_count, nodes.len());
    let mut replica_counts = vec![0; nodes.len()];
    let mut follower_counts = vec![replica_counts.clone(); nodes.len()];
    (0..group_count).for_each(|group| replica_counts[get_leader(group)] += 1);
    // Leaders take turns, because a node cannot follow in its own groups.
    let mut groups: Vec<_> = (0..group_count).collect();
    groups.sort_by_key(|&group| {
        (group * nodes.len() % group_count / nodes.len(), hash_replica(group, nodes[0].id))
    });
    let mut replicas = vec![Vec::new(); group_count];
    for group in groups {
        let follower_counts = &mut follower_counts[get_leader(group)];
        let get_rank = |index: usize| {
            (replica_counts[index], follower_counts[index], hash_replica(group, nodes[index].id))
        };
        let copyset = select_copyset(nodes, get_leader(group), rule, get_rank);
        for &index in &copyset[1..] {
            replica_counts[index] += 1;
            follower_counts[index] += 1;
        }
        replicas[group] = copyset;
    }
    replicas
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tailwater_types::{ClusterId, RunId};

    use super::*;
    use crate::{DescriptorError, NodeDescriptor};

    /// Describes a cluster with one node for each character of `zones`.
    fn describe_cluster(zones: &str, replica_count: u8) -> ClusterDescriptor {
        let nodes = (0..).zip(zones.chars()).map(|(id, zone)| NodeDescriptor {
            id: NodeId(id),
            run_id: RunId(0),
            zone: zone.into(),
            address: String::new(),
        });
        ClusterDescriptor {
            restore_source: None,
            partition_delimiter: None,
            bootstrap_layout: BootstrapLayout::Cells,
            cluster_id: ClusterId(1),
            group_count: 3072,
            replica_count,
            nodes: nodes.collect(),
        }
    }

    #[test]
    fn spread_leaders_over_nodes_and_workers() {
        for (node_count, replica_count) in [(1, 1), (3, 3), (4, 3), (6, 5), (24, 3)] {
            let placement = Placement::compute(&describe_cluster(&"a".repeat(node_count), replica_count));
            for worker_count in 1..=16 {
                let mut leader_counts = vec![0usize; node_count * worker_count];
                for (group, nodes) in placement.iter() {
                    let worker = usize::from(group.get_worker(worker_count));
                    leader_counts[nodes[0].0 as usize * worker_count + worker] += 1;
                }
                let expected_count = 3072 / leader_counts.len();
                let tolerance = if worker_count == 1 { 0 } else { 1 };
                assert!(
                    leader_counts.iter().all(|count| count.abs_diff(expected_count) <= tolerance),
                    "{node_count} nodes, {worker_count} workers: {leader_counts:?}"
                );
            }
        }
    }

    #[test]
    fn keep_quorum_after_loss_of_any_zone() {
        // Some ranges of these nodes have only one of each small zone, which is too few for a cell.
        let uneven_zones = "aaaaaaabc".repeat(111) + "a";
        for (zones, replica_count) in
            [("aaabbbccc", 3), ("aaaaabc", 3), ("aaaabbc", 5), ("abcde", 5), (&uneven_zones, 5)]
        {
            let descriptor = describe_cluster(zones, replica_count);
            for (group, nodes) in Placement::compute(&descriptor).iter() {
                assert_eq!(nodes.iter().collect::<BTreeSet<_>>().len(), usize::from(replica_count));
                for lost_zone in zones.bytes() {
                    let survivors =
                        nodes.iter().filter(|node| zones.as_bytes()[node.0 as usize] != lost_zone);
                    assert!(2 * survivors.count() > nodes.len(), "zones {zones}, group {group}: {nodes:?}");
                }
            }
        }
    }

    #[test]
    fn reject_invalid_descriptors() {
        assert_eq!(describe_cluster("abc", 2).validate(), Err(DescriptorError::ReplicaCount(2)));
        let expected_error = DescriptorError::TooFewNodes { replica_count: 3, node_count: 2 };
        assert_eq!(describe_cluster("ab", 3).validate(), Err(expected_error));
        let mut descriptor = describe_cluster("abc", 3);
        descriptor.nodes[2].id = NodeId(1);
        assert_eq!(descriptor.validate(), Err(DescriptorError::DuplicateNode(NodeId(1))));
        descriptor.group_count = 0;
        assert_eq!(descriptor.validate(), Err(DescriptorError::GroupCount(0)));
    }
}
