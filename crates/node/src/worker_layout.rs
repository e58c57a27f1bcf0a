//! Which workers of a node own groups, and which serve clients.

use std::ops::Range;

/// The smallest cluster in which a node with two workers splits their roles by default.
const MIN_SPLIT_NODE_COUNT: usize = 9;

/// The roles of a node's workers, which are fixed for a process run.
///
/// The first `shard_count` workers own the groups and read the peer connections. If there are others, the roles are
/// *split*, and only those serve clients. Every worker has a router, and a shard that may be empty.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WorkerLayout {
    /// See [`crate::NodeConfig::worker_count`].
    pub worker_count: usize,
    /// 1 to `worker_count`. Heartbeats and reports give this as the node's number of workers.
    pub shard_count: usize,
}

impl WorkerLayout {
    /// Applies the default of [`crate::NodeConfig::shard_count`] in a cluster of `node_count` nodes.
    pub(crate) fn select(worker_count: usize, shard_count: Option<usize>, node_count: usize) -> Self {
        let is_split_by_default = worker_count == 2 && node_count >= MIN_SPLIT_NODE_COUNT;
        let shard_count = shard_count.unwrap_or(if is_split_by_default { 1 } else { worker_count });
        assert!(
            (1..=worker_count).contains(&shard_count),
            "shard_count {shard_count} is not in 1 to {worker_count}"
        );
        Self { worker_count, shard_count }
    }

    /// Returns whether the workers that serve clients own no groups.
    pub fn is_split(self) -> bool {
        self.shard_count < self.worker_count
    }

    /// Returns whether `worker` owns groups and reads peer connections.
    pub fn owns_groups(self, worker: usize) -> bool {
        worker < self.shard_count
    }

    /// Returns the workers that get client connections.
    pub fn get_client_workers(self) -> Range<usize> {
        self.shard_count % self.worker_count..self.worker_count
    }

    /// Iterates over the workers without groups whose routers follow the failure detector of `worker`.
    pub(crate) fn iter_dependent_workers(self, worker: usize) -> impl Iterator<Item = usize> {
        (self.shard_count..self.worker_count).filter(move |index| index % self.shard_count == worker)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_only_two_workers_in_large_cluster_by_default() {
        for (worker_count, setting, node_count, expected_shard_count, expected_client_workers) in [
            (2, None, 8, 2, 0..2),
            (2, None, 9, 1, 1..2),
            (1, None, 9, 1, 0..1),
            (3, None, 9, 3, 0..3),
            (2, Some(2), 9, 2, 0..2),
            (5, Some(2), 1, 2, 2..5),
        ] {
            let layout = WorkerLayout::select(worker_count, setting, node_count);
            assert_eq!(layout.shard_count, expected_shard_count);
            assert_eq!(layout.get_client_workers(), expected_client_workers);
        }
    }

    #[test]
    fn assign_each_worker_without_groups_to_one_shard() {
        let layout = WorkerLayout { worker_count: 5, shard_count: 2 };
        let lists: Vec<Vec<_>> =
            (0..3).map(|worker| layout.iter_dependent_workers(worker).collect()).collect();
        assert_eq!(lists, [vec![2, 4], vec![3], vec![]]);
    }
}
