//! What a node knows about where its peers are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::RwLock;
use tailwater_placement::{ClusterMap, MapVersion, MemberState};
use tailwater_replication::ZoneMap;
use tailwater_types::NodeId;

use crate::forwarding_grid::Grid;

/// The current peer address of each node: from the cluster map, or as the node has announced it.
#[derive(Debug, Clone, Default)]
pub struct AddressBook(Arc<RwLock<Addresses>>);

#[derive(Debug, Default)]
struct Addresses {
    by_node: BTreeMap<NodeId, String>,
    /// The members of the map that are not active. A removed node keeps its address, so that it gets replies.
    inactive_states: BTreeMap<NodeId, MemberState>,
    admission_versions: BTreeMap<NodeId, MapVersion>,
    zones: ZoneMap,
    topology: Topology,
}

impl Addresses {
    fn iter_members(&self) -> impl Iterator<Item = (&NodeId, &String)> {
        self.by_node.iter().filter(|(node, _)| self.inactive_states.get(node) != Some(&MemberState::Removed))
    }
}

impl AddressBook {
    /// Returns the `host:port` of `node_id`.
    pub fn find_address(&self, node_id: NodeId) -> Option<String> {
        self.0.read().by_node.get(&node_id).cloned()
    }

    /// Returns the addresses of all members but `own_id`.
    pub(crate) fn list_peer_addresses(&self, own_id: NodeId) -> Vec<String> {
        self.0
            .read()
            .iter_members()
            .filter(|(id, _)| **id != own_id)
            .map(|(_, address)| address.clone())
            .collect()
    }

    /// Returns the number of members that have an address, including this one.
    pub fn count_nodes(&self) -> usize {
        self.0.read().iter_members().count()
    }

    pub(crate) fn list_nodes(&self) -> Vec<NodeId> {
        self.0.read().iter_members().map(|(node, _)| *node).collect()
    }

    /// Returns false for a node that is dead, drained or leaving, and so may be stopped for good.
    pub(crate) fn is_active(&self, node_id: NodeId) -> bool {
        !self.0.read().inactive_states.contains_key(&node_id)
    }

    pub(crate) fn set_member_states(&self, states: impl Iterator<Item = (NodeId, MemberState)>) {
        self.0.write().inactive_states = states.filter(|(_, state)| *state != MemberState::Active).collect();
    }

    /// Returns the map version in which `node_id` joined. A connection from before a change leads to a removed node.
    pub fn get_admission_version(&self, node_id: NodeId) -> MapVersion {
        self.0.read().admission_versions.get(&node_id).copied().unwrap_or_default()
    }

    /// Replaces the results of [`Self::get_admission_version`]. Set the new addresses first.
    pub fn set_admission_versions(&self, versions: impl Iterator<Item = (NodeId, MapVersion)>) {
        self.0.write().admission_versions = versions.collect();
    }

    /// Returns false unless the zones of both `nodes` are known.
    pub fn are_in_different_zones(&self, nodes: [NodeId; 2]) -> bool {
        let zones = &self.0.read().zones;
        matches!(nodes.map(|node| zones.get(&node)), [Some(first), Some(second)] if first != second)
    }

    pub(crate) fn get_topology(&self) -> Topology {
        self.0.read().topology.clone()
    }

    pub(crate) fn update_topology(&self, update: impl FnOnce(&mut Topology)) {
        update(&mut self.0.write().topology);
    }

    pub(crate) fn set_zones(&self, zones: ZoneMap) {
        self.0.write().zones = zones;
    }

    /// Sets the address of `node_id`.
    pub fn set_address(&self, node_id: NodeId, address: &str) {
        self.0.write().by_node.insert(node_id, address.to_owned());
    }
}

pub(crate) fn collect_zones(map: &ClusterMap) -> ZoneMap {
    Arc::new(map.iter_members().map(|(node, member)| (node, member.zone.clone())).collect())
}

/// What a node knows about its possible forwarders.
#[derive(Debug, Clone, Default)]
pub(crate) struct Topology {
    /// Absent in a small cluster.
    pub grid: Option<Arc<Grid>>,
    pub unready_nodes: Arc<BTreeSet<NodeId>>,
}
