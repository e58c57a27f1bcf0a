//! `cluster trust-disk`: the operator states that a node's unverified disk is current.

use std::io;

use tailwater_types::{ClusterId, NodeId};

use crate::control::ControlRequest;
use crate::{Node, NodeStatus};

/// Why a disk was not trusted.
#[derive(Debug, thiserror::Error)]
pub enum TrustDiskError {
    /// The node is not in the cluster.
    #[error("node {0} is not a member of the cluster")]
    UnknownNode(NodeId),
    /// The node did not answer, or is still starting. Retry.
    #[error("node {0} is unavailable: {1}")]
    Unavailable(NodeId, io::Error),
}

impl Node {
    /// Lets the unverified replicas of `node` count toward quorums until it restarts. Returns their number.
    pub async fn trust_disk(&self, node: NodeId) -> Result<usize, TrustDiskError> {
        let (Some(descriptor), Some(address)) = (self.get_descriptor(), self.addresses.find_address(node))
        else {
            return Err(TrustDiskError::UnknownNode(node));
        };
        let request = ControlRequest::TrustDisk { cluster_id: descriptor.cluster_id, node };
        let result = self.call_node::<Option<usize>>(&address, &request).await;
        result
            .and_then(|count| {
                count.ok_or_else(|| io::Error::other(format!("it is not serving at {address}")))
            })
            .map_err(|cause| TrustDiskError::Unavailable(node, cause))
    }

    /// Returns `None` if this is not `node` of `cluster_id`, or it has not recovered yet.
    pub(crate) async fn trust_own_disk(&self, cluster_id: ClusterId, node: NodeId) -> Option<usize> {
        self.shared.get().filter(|_| self.belongs_to(cluster_id) && node == self.config.node_id)?;
        let replica_count = self.call_workers(|context| context.shard.trust_disk()).await.into_iter().sum();
        tracing::warn!(replica_count, "an operator has stated that this disk is current");
        Some(replica_count)
    }
}

/// Returns the cause and the remedy for each node whose replicas wait for an unreachable voter.
pub(crate) fn list_remedies(nodes: &[NodeStatus]) -> Vec<String> {
    let unreachable_ids: Vec<_> =
        nodes.iter().filter(|node| !node.is_reachable).map(|node| node.id).collect();
    let mut remedies = Vec::new();
    for NodeStatus { id, unverified_replica_count, lost_replica_count, .. } in
        nodes.iter().filter(|_| !unreachable_ids.is_empty())
    {
        // An old directory has mostly superseded replicas. A current one has a few empty ones, from moves.
        if unverified_replica_count > lost_replica_count {
            remedies.push(format!(
                "Node {id} cannot prove that its disk is current, as after a reboot without a clean stop, so \
                 {unverified_replica_count} of its replicas do not vote. Start the unreachable nodes {unreachable_ids:?}. \
                 If that is impossible and node {id} runs on its latest data, run `tailwater cluster trust-disk {id}`. \
                 That loses data if node {id} has run on another directory since."
            ));
        }
        if *lost_replica_count > 0 {
            remedies.push(format!(
                "Node {id} has an empty or damaged disk, or has run on another directory since, so \
                 {lost_replica_count} of its replicas do not vote. \
                 Start the unreachable nodes {unreachable_ids:?}, or node {id} on its latest data. \
                 If both are impossible, run `tailwater cluster recover`."
            ));
        }
    }
    remedies
}
