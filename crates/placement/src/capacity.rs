//! How many replicas fit on each node's disk. See `journal/full-disks.md`.

use std::collections::BTreeMap;

use tailwater_types::{NodeId, NodeList};

use crate::ClusterMap;
use crate::observations::Observations;

/// How much of a disk replicas may occupy, in percent.
#[derive(Debug, Clone, Copy)]
pub(crate) enum FillLevel {
    /// A node receives replicas for balance up to this level.
    Receive = 70,
    /// Above this level, it gives replicas to nodes that can receive them, so that its rows can keep growing.
    /// The distance exceeds the quarter by which merges change the size of the rows, so no replica moves back.
    Keep = 90,
    /// A repair or a drain may use the whole disk.
    Repair = 100,
}

/// The number of average replicas that fill each node's disk. A node without an entry has no limit.
#[derive(Debug, Default)]
pub(crate) struct ReplicaCapacities(BTreeMap<NodeId, f64>);

impl ReplicaCapacities {
    pub fn estimate_from_reports(map: &ClusterMap, observations: &Observations) -> Self {
        let usages =
            map.iter_members().filter_map(|(node, _)| Some((node, observations.find_report(node)?.usage)));
        // A node has not measured its disk before it has workers.
        let usages: Vec<_> = usages.filter(|(_, usage)| usage.worker_count > 0).collect();
        let row_bytes: f64 = usages.iter().map(|(_, usage)| usage.row_bytes as f64).sum();
        let replica_count: usize = usages.iter().map(|(_, usage)| usage.replica_count).sum();
        if row_bytes == 0.0 || replica_count == 0 {
            return Self::default();
        }
        let replica_bytes = row_bytes / replica_count as f64;
        Self(
            usages
                .iter()
                .map(|(node, usage)| (*node, usage.row_capacity_bytes as f64 / replica_bytes))
                .collect(),
        )
    }

    /// Returns whether `replica_count` replicas on `node` stay within `level`.
    pub fn has_space(&self, node: NodeId, replica_count: usize, level: FillLevel) -> bool {
        replica_count <= self.get_replica_limit(node, level)
    }

    /// Returns the most replicas on `node` that stay within `level`.
    pub fn get_replica_limit(&self, node: NodeId, level: FillLevel) -> usize {
        self.0.get(&node).map_or(usize::MAX, |capacity| (capacity * f64::from(level as u8) / 100.0) as usize)
    }

    /// Returns whether any node is, with `voters` as the groups' replicas, too full to receive a replica for balance.
    pub fn limits_placement(&self, voters: &[NodeList]) -> bool {
        let mut replica_counts: BTreeMap<_, _> = self.0.keys().map(|&node| (node, 0)).collect();
        for &node in voters.iter().flatten() {
            *replica_counts.entry(node).or_default() += 1;
        }
        replica_counts.into_iter().any(|(node, count)| !self.has_space(node, count + 1, FillLevel::Receive))
    }
}
