//! The facts about a cluster that are fixed at its creation.

use serde::{Deserialize, Serialize};
use tailwater_types::{ClusterId, NodeId, PartitionDelimiter, Partitioning, RestoreSource, RunId};

use crate::ClusterLayout;

/// Most groups in one cluster.
const MAX_GROUP_COUNT: u32 = 65_536;

/// One node, as it was when it joined the cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    /// The node.
    pub id: NodeId,
    /// The process run that joined. Only that run knows that the node has never stored anything.
    pub run_id: RunId,
    /// The failure domain.
    pub zone: String,
    /// The `host:port` of the peer listener.
    pub address: String,
}

/// A cluster's identity, size and bootstrap nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterDescriptor {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// Number of Raft groups.
    pub group_count: u32,
    /// Number of voters in each group.
    pub replica_count: u8,
    /// The nodes, in ascending order of ID.
    pub nodes: Vec<NodeDescriptor>,
    /// The lost cluster whose objects this one starts with, if any.
    pub restore_source: Option<RestoreSource>,
    /// How version 1 of the cluster map places the groups on `nodes`.
    pub bootstrap_layout: BootstrapLayout,
    /// See [`Partitioning::delimiter`].
    pub partition_delimiter: Option<PartitionDelimiter>,
}

/// An algorithm for the bootstrap placement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BootstrapLayout {
    /// Release 0.1: each group has consecutive nodes of a ring in which zones alternate.
    Ring,
    /// Each group is within one cell of about nine nodes.
    Cells,
    /// Each cell has one node for each replica of a group. It needs cluster version 10.
    Triples,
}

impl From<ClusterLayout> for BootstrapLayout {
    fn from(layout: ClusterLayout) -> Self {
        match layout {
            ClusterLayout::Cells => Self::Cells,
            ClusterLayout::Triples => Self::Triples,
        }
    }
}

/// Why a [`ClusterDescriptor`] is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DescriptorError {
    /// The group count is out of range.
    #[error("group count is {0}; expected 1 to {MAX_GROUP_COUNT}")]
    GroupCount(u32),
    /// The replica count is not supported.
    #[error("replica count is {0}; expected 1, 3 or 5")]
    ReplicaCount(u8),
    /// There are fewer nodes than replicas.
    #[error("{replica_count} replicas need at least {replica_count} nodes; the cluster has {node_count}")]
    TooFewNodes {
        /// The requested replica count.
        replica_count: u8,
        /// The number of nodes.
        node_count: usize,
    },
    /// The node IDs are not strictly ascending.
    #[error("node.id {0} is used by more than one node")]
    DuplicateNode(NodeId),
    /// Two nodes of a new cluster have the same address.
    #[error("more than one node advertises {0:?}; give each its own peer.advertise")]
    DuplicateAddress(String),
    /// The default replica count would be one, although a seed's name may be meant for more nodes.
    #[error(
        "the seed {0:?} leads only to this node; start the other nodes, or pass `--replicas 1` for a cluster without replication"
    )]
    AmbiguousSeed(String),
}

impl ClusterDescriptor {
    /// Checks the invariants that [`crate::Placement`] relies on.
    pub fn validate(&self) -> Result<(), DescriptorError> {
        let replica_count = self.replica_count;
        if !(1..=MAX_GROUP_COUNT).contains(&self.group_count) {
            return Err(DescriptorError::GroupCount(self.group_count));
        }
        if ![1, 3, 5].contains(&replica_count) {
            return Err(DescriptorError::ReplicaCount(replica_count));
        }
        if let Some(pair) = self.nodes.windows(2).find(|pair| pair[0].id >= pair[1].id) {
            return Err(DescriptorError::DuplicateNode(pair[1].id));
        }
        if self.nodes.len() < replica_count.into() {
            return Err(DescriptorError::TooFewNodes { replica_count, node_count: self.nodes.len() });
        }
        Ok(())
    }

    /// Returns how the cluster assigns names to groups.
    pub fn get_partitioning(&self) -> Partitioning {
        Partitioning { group_count: self.group_count, delimiter: self.partition_delimiter }
    }

    /// Returns the node with ID `node_id`.
    pub fn find_node(&self, node_id: NodeId) -> Option<&NodeDescriptor> {
        let index = self.nodes.binary_search_by_key(&node_id, |node| node.id).ok()?;
        Some(&self.nodes[index])
    }
}
