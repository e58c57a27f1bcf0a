//! Each node's replication peers and each group's voters, for the route map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tailwater_placement::ClusterMap;
use tailwater_types::{NodeId, NodeList};

/// Routes change far more often than the cluster map, so the lists are kept.
#[derive(Default)]
pub(super) struct PeerLists {
    map: Arc<ClusterMap>,
    lists: BTreeMap<NodeId, Arc<[NodeId]>>,
    replicas: Arc<[NodeList]>,
}

impl PeerLists {
    pub fn update_lists(&mut self, map: &Arc<ClusterMap>) {
        if Arc::ptr_eq(&self.map, map) {
            return;
        }
        let mut sets = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        // The metadata group is last, and has too little traffic to share a packet with.
        for (_, placement) in map.iter_groups().take(map.groups.len() - 1) {
            for &node in &placement.voters {
                sets.entry(node).or_default().extend(placement.voters.iter().filter(|&&peer| peer != node));
            }
        }
        self.lists = sets.into_iter().map(|(node, peers)| (node, peers.into_iter().collect())).collect();
        let groups = map.iter_groups().take(map.groups.len() - 1);
        self.replicas = groups.map(|(_, placement)| placement.voters.clone()).collect();
        self.map = map.clone();
    }

    pub fn get_replicas(&self) -> Arc<[NodeList]> {
        self.replicas.clone()
    }

    pub fn get_peers(&self, node: NodeId) -> Arc<[NodeId]> {
        self.lists.get(&node).cloned().unwrap_or_default()
    }
}
