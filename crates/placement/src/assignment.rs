//! The bootstrap placement: a pure function of the [`ClusterDescriptor`].
//!
//! The nodes form a ring in which zones alternate. A group's replicas are its preferred leader and
//! the next nodes of the ring, so the number of a node's replication peers does not grow with the
//! cluster. Every node computes this result independently: changing it changes the disk format.

use std::collections::BTreeMap;

use tailwater_types::{GroupId, NodeList};

use crate::{ClusterDescriptor, NodeDescriptor};

/// 2^64 divided by the golden ratio.
pub(crate) const GOLDEN_RATIO_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The replicas of every group.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Placement {
    replicas: Vec<NodeList>,
}

impl Placement {
    /// Computes the placement of a valid `descriptor`.
    pub fn compute(descriptor: &ClusterDescriptor) -> Self {
        assert_eq!(descriptor.validate(), Ok(()), "placement requires a valid descriptor");
        let replica_count = usize::from(descriptor.replica_count);
        let zones = group_by_zone(&descriptor.nodes);
        let zone_limit = get_zone_limit(&zones, replica_count);
        let ring = interleave_zones(&zones);
        let copysets: Vec<NodeList> =
            (0..ring.len()).map(|start| select_copyset(&ring, start, replica_count, zone_limit)).collect();

        // A range of consecutive groups covers the workers (`group % worker_count`) evenly for any count.
        let group_count = descriptor.group_count as usize;
        let select_replicas = |group: usize| copysets[group * ring.len() / group_count].clone();
        Self { replicas: (0..group_count).map(select_replicas).collect() }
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

fn group_by_zone(nodes: &[NodeDescriptor]) -> Vec<Vec<&NodeDescriptor>> {
    let mut zones = BTreeMap::<&str, Vec<_>>::new();
    for node in nodes {
        zones.entry(&node.zone).or_default().push(node);
    }
    zones.into_values().collect()
}

/// Returns the lowest limit on one group's replicas per zone that still allows `replica_count`.
pub(crate) fn get_zone_limit<T>(zones: &[Vec<T>], replica_count: usize) -> usize {
    (1..replica_count)
        .find(|&limit| zones.iter().map(|zone| zone.len().min(limit)).sum::<usize>() >= replica_count)
        .unwrap_or(replica_count)
}

/// Orders the nodes so that each zone is spread evenly over the ring.
fn interleave_zones<'a>(zones: &[Vec<&'a NodeDescriptor>]) -> Vec<&'a NodeDescriptor> {
    let mut positions = Vec::new();
    for zone in zones {
        for (index, &node) in (0u64..).zip(zone) {
            positions.push(((index << 32) / zone.len() as u64, node));
        }
    }
    positions.sort_by_key(|&(position, _)| position);
    positions.into_iter().map(|(_, node)| node).collect()
}

fn select_copyset(
    ring: &[&NodeDescriptor],
    start: usize,
    replica_count: usize,
    zone_limit: usize,
) -> NodeList {
    let mut zone_counts = BTreeMap::<&str, usize>::new();
    ring[start..]
        .iter()
        .chain(&ring[..start])
        .filter(|node| {
            let zone_count = zone_counts.entry(&node.zone).or_default();
            *zone_count += 1;
            *zone_count <= zone_limit
        })
        .take(replica_count)
        .map(|node| node.id)
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tailwater_types::{ClusterId, NodeId, RunId};

    use super::*;
    use crate::DescriptorError;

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
        for (zones, replica_count) in [("aaabbbccc", 3), ("aaaaabc", 3), ("aaaabbc", 5), ("abcde", 5)] {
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
    fn bound_replication_peers_in_large_cluster() {
        let placement = Placement::compute(&describe_cluster(&"abc".repeat(333), 3));
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for (_, nodes) in placement.iter() {
            for node in nodes {
                peers.entry(*node).or_default().extend(nodes.iter().filter(|peer| *peer != node));
            }
        }
        assert_eq!(peers.len(), 999);
        assert!(peers.values().all(|node_peers| node_peers.len() == 4));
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
