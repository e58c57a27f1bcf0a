//! `cluster trust-disk`: the operator states that a node's unverified disk is current.
//!
//! The statement is refused if the node, a reachable peer or the bucket has evidence of another directory.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use tailwater_storage::WalPosition;
use tailwater_types::{ClusterId, GroupId, MemberGeneration, NodeId};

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
    /// The bucket did not answer. Retry.
    #[error(
        "cannot check in the bucket whether the directory is outdated: {0}; --skip-bucket-check omits that"
    )]
    StoreUnavailable(String),
    /// There is evidence that the directory is outdated.
    #[error(
        "node {0} has run on another directory since this one was written: {1}; start it on its latest data, \
         start the unreachable nodes, or run `tailwater cluster recover`"
    )]
    Superseded(NodeId, String),
}

/// What the bucket and the other nodes know about the node whose disk is to be trusted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DiskEvidence {
    published_positions: Vec<WalPosition>,
    generations: Vec<(GroupId, MemberGeneration)>,
}

impl Node {
    /// Lets the unverified replicas of `node` count toward quorums until it restarts. Returns their number.
    pub async fn trust_disk(&self, node: NodeId, skips_bucket_check: bool) -> Result<usize, TrustDiskError> {
        let (Some(descriptor), Some(address)) = (self.get_descriptor(), self.addresses.find_address(node))
        else {
            return Err(TrustDiskError::UnknownNode(node));
        };
        let published_positions = match self.list_published_positions(node).await {
            Err(_) if skips_bucket_check => Vec::new(),
            result => result.map_err(TrustDiskError::StoreUnavailable)?,
        };
        let (cluster_id, peers) = (descriptor.cluster_id, self.addresses.list_peer_addresses(node));
        let answers =
            self.call_nodes::<Vec<_>>(&peers, &ControlRequest::ListGenerations { cluster_id, node }).await;
        let evidence = DiskEvidence {
            published_positions,
            generations: answers.into_iter().flatten().flatten().collect(),
        };
        let request = ControlRequest::TrustDisk { cluster_id, node, evidence };
        let result = self.call_node::<Option<Result<usize, String>>>(&address, &request).await;
        result
            .and_then(|answer| {
                answer.ok_or_else(|| io::Error::other(format!("it is not serving at {address}")))
            })
            .map_err(|cause| TrustDiskError::Unavailable(node, cause))?
            .map_err(|cause| TrustDiskError::Superseded(node, cause))
    }

    /// Returns the generation of `node` in each of this node's logs.
    pub(crate) async fn list_generations(
        &self,
        cluster_id: ClusterId,
        node: NodeId,
    ) -> Vec<(GroupId, MemberGeneration)> {
        let mut generations = Vec::new();
        if self.shared.get().is_some() && self.belongs_to(cluster_id) {
            for worker in 0..self.config.worker_count {
                generations.extend(
                    self.call_worker(worker, move |context| context.shard.list_generations(node)).await,
                );
            }
        }
        generations
    }

    /// Returns `None` if this is not `node` of `cluster_id`, or it has not recovered yet.
    pub(crate) async fn trust_own_disk(
        &self,
        cluster_id: ClusterId,
        node: NodeId,
        evidence: DiskEvidence,
    ) -> Option<Result<usize, String>> {
        let shared =
            self.shared.get().filter(|_| self.belongs_to(cluster_id) && node == self.config.node_id)?;
        if shared.has_lost_claim.load(Ordering::Relaxed) {
            return Some(Err("another process has claimed its clean stop".into()));
        }
        let run_history = self.run_history.get()?;
        let is_foreign = |position: &WalPosition| {
            position.run_id != self.environment.run_id && !run_history.contains_position(*position)
        };
        if let Some(WalPosition { sequence, run_id }) =
            evidence.published_positions.into_iter().find(is_foreign)
        {
            return Some(Err(format!(
                "it lacks WAL batch {sequence} of run {run_id}, which the bucket records"
            )));
        }
        let mut members = BTreeMap::<usize, Vec<_>>::new();
        for (group, member) in evidence.generations {
            members.entry(self.get_worker(group)).or_default().push((group, member));
        }
        for worker in 0..self.config.worker_count {
            let members = members.remove(&worker).unwrap_or_default();
            if let Some(group) =
                self.call_worker(worker, move |context| context.shard.find_superseded_group(&members)).await
            {
                return Some(Err(format!("a peer knows a later generation of its replica of group {group}")));
            }
        }
        let replica_count = self.call_workers(|context| context.shard.trust_disk()).await.into_iter().sum();
        tracing::warn!(replica_count, "an operator has stated that this disk is current");
        Some(Ok(replica_count))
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
