//! `cluster trust-disk`: the operator states that a node's unverified disk is current.
//!
//! The statement is refused if the node, a reachable peer or the bucket has evidence of a later state of one
//! of its replicas.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tailwater_storage::WalPosition;
use tailwater_trust::{DirectoryOrigin, PublishedGenerations, RunGenerations};
use tailwater_types::{ClusterVersion, GroupId, MemberGeneration, NodeId};
use tokio::time::timeout;

use crate::cluster::{ClusterView, pair_generations};
use crate::control::{ControlRequest, DiskEvidence};
use crate::directory_check::DirectoryCheck;
use crate::local_node::LocalNode;
use crate::positions::PositionRecords;
use crate::run_history::RunHistory;
use crate::worker_request::{GenerationsByNode, WorkerRequest};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// Most nodes whose records are read from the bucket at a time, and most that receive their evidence at a time.
const MAX_CONCURRENT_NODE_COUNT: usize = 64;
/// Below cluster version 10, the evidence about each node takes a call to every peer. This many nodes run at a time.
const MAX_CONCURRENT_QUERY_COUNT: usize = 16;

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
        "node {0} has, or may have, run on another directory since this one was written: {1}; start it on its latest data, \
         start the unreachable nodes, or run `tailwater cluster recover`"
    )]
    Superseded(NodeId, String),
}

/// Collects the [`DiskEvidence`] about a node, and sends it there.
pub(crate) struct TrustRequester {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    position_records: Arc<PositionRecords>,
}

impl TrustRequester {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        position_records: &Arc<PositionRecords>,
    ) -> Self {
        Self { node: node.clone(), cluster: cluster.clone(), position_records: position_records.clone() }
    }

    /// Returns the number of trusted replicas or the refusal, for each of `nodes`.
    pub(crate) async fn trust_disks(
        &self,
        nodes: &[NodeId],
        skips_bucket_check: bool,
    ) -> Vec<Result<usize, TrustDiskError>> {
        let can_batch = self.node.versions.get_cluster_version() >= ClusterVersion::REPLICA_READS;
        let batches = nodes.chunks(if can_batch { nodes.len().max(1) } else { 1 });
        let calls: Vec<_> = batches.map(|batch| self.trust_batch(batch, skips_bucket_check)).collect();
        stream::iter(calls).buffered(MAX_CONCURRENT_QUERY_COUNT).concat().await
    }

    /// Calls each peer once for all of `nodes`, so that an unreachable one costs a single timeout.
    async fn trust_batch(
        &self,
        nodes: &[NodeId],
        skips_bucket_check: bool,
    ) -> Vec<Result<usize, TrustDiskError>> {
        let reads: Vec<_> =
            nodes.iter().map(|&node| self.read_bucket_evidence(node, skips_bucket_check)).collect();
        let results: Vec<_> = stream::iter(reads).buffered(MAX_CONCURRENT_NODE_COUNT).collect().await;
        let has_candidate = results.iter().any(Result::is_ok);
        let generations = if has_candidate { self.collect_generations(nodes).await } else { BTreeMap::new() };
        let calls: Vec<_> = (nodes.iter().copied().zip(results))
            .map(|(node, result)| {
                let generations = generations.get(&node).cloned().unwrap_or_default();
                async move { self.send_evidence(node, DiskEvidence { generations, ..result? }).await }
            })
            .collect();
        stream::iter(calls).buffered(MAX_CONCURRENT_NODE_COUNT).collect().await
    }

    /// Leaves [`DiskEvidence::generations`] empty.
    async fn read_bucket_evidence(
        &self,
        node: NodeId,
        skips_bucket_check: bool,
    ) -> Result<DiskEvidence, TrustDiskError> {
        self.node.addresses.find_address(node).ok_or(TrustDiskError::UnknownNode(node))?;
        let published_positions =
            match self.position_records.list_published_positions(node, READ_TIMEOUT).await {
                Err(_) if skips_bucket_check => Vec::new(),
                result => result.map_err(TrustDiskError::StoreUnavailable)?,
            };
        let mut published_generations = Vec::new();
        for record in published_positions.chunks(1) {
            let result = timeout(READ_TIMEOUT, self.position_records.load_generations(record)).await;
            published_generations.push(match result.unwrap_or_default() {
                PublishedGenerations::Listed(replicas) => {
                    Some(RunGenerations { replicas, is_complete: true })
                }
                PublishedGenerations::Unreadable if !skips_bucket_check => {
                    return Err(TrustDiskError::StoreUnavailable("cannot read a WAL position".into()));
                }
                PublishedGenerations::Unreadable | PublishedGenerations::Absent => None,
            });
        }
        Ok(DiskEvidence {
            published_positions: published_positions.iter().map(|record| record.position).collect(),
            generations: Vec::new(),
            published_generations,
        })
    }

    /// Returns the generations of each of `nodes` in the logs of its reachable peers.
    async fn collect_generations(
        &self,
        nodes: &[NodeId],
    ) -> BTreeMap<NodeId, Vec<(GroupId, MemberGeneration)>> {
        let cluster_id = self.cluster.descriptor.cluster_id;
        if let [node] = *nodes {
            let peers = self.node.addresses.list_peer_addresses(node);
            let request = ControlRequest::ListGenerations { cluster_id, node };
            let answers = self.node.call_nodes::<Vec<_>>(&peers, &request).await;
            return [(node, answers.into_iter().flatten().flatten().collect())].into();
        }
        let request = ControlRequest::ListPeerGenerations { cluster_id, nodes: nodes.to_vec() };
        let answers =
            self.node.call_members::<GenerationsByNode>(&self.node.addresses.list_nodes(), &request).await;
        let mut generations = BTreeMap::<_, Vec<_>>::new();
        for (node, members) in answers.into_iter().flatten().flatten() {
            generations.entry(node).or_default().extend(members);
        }
        generations
    }

    async fn send_evidence(&self, node: NodeId, evidence: DiskEvidence) -> Result<usize, TrustDiskError> {
        let address = self.node.addresses.find_address(node).ok_or(TrustDiskError::UnknownNode(node))?;
        let cluster_id = self.cluster.descriptor.cluster_id;
        let request = ControlRequest::TrustDisk { cluster_id, node, evidence };
        let result = self.node.call_node::<Option<Result<usize, String>>>(&address, &request).await;
        result
            .and_then(|answer| {
                answer.ok_or_else(|| io::Error::other(format!("it is not serving at {address}")))
            })
            .map_err(|cause| TrustDiskError::Unavailable(node, cause))?
            .map_err(|cause| TrustDiskError::Superseded(node, cause))
    }
}

/// Answers a [`TrustRequester`] from this node's replicas.
pub(crate) struct DiskTrust {
    node: Arc<LocalNode>,
    directory_check: Arc<DirectoryCheck>,
    run_history: Arc<RunHistory>,
}

impl DiskTrust {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        directory_check: &Arc<DirectoryCheck>,
        run_history: &Arc<RunHistory>,
    ) -> Self {
        Self {
            node: node.clone(),
            directory_check: directory_check.clone(),
            run_history: run_history.clone(),
        }
    }

    /// Returns the generation of each of `nodes` in each of this node's logs. A node can have one entry for each worker.
    pub(crate) async fn list_generations(&self, nodes: Vec<NodeId>) -> GenerationsByNode {
        let build_request = |sender| WorkerRequest::ListGenerations(nodes.clone(), sender);
        self.node.workers.call_all(build_request).await.concat()
    }

    /// Returns the number of trusted replicas, or the evidence that this directory is outdated.
    pub(crate) async fn trust_own_disk(&self, evidence: DiskEvidence) -> Result<usize, String> {
        let is_foreign =
            |position: &WalPosition| self.run_history.lacks_position(self.node.environment.run_id, *position);
        let published = pair_generations(evidence.published_positions, evidence.published_generations);
        let lacked_positions = published.filter(|published| is_foreign(&published.position)).collect();
        let position = self.directory_check.find_outdating_position(lacked_positions).await;
        let mut causes = Vec::from_iter(position.map(|WalPosition { sequence, run_id }| {
            format!("it lacks WAL batch {sequence} of run {run_id}, which the bucket records")
        }));
        let observed_positions = self.directory_check.list_observed_positions().await;
        let position = self.directory_check.find_outdating_position(observed_positions).await;
        causes.extend(position.map(|WalPosition { sequence, run_id }| {
            format!("it lacks WAL batch {sequence} of run {run_id}, which a peer has heard of")
        }));
        if self.directory_check.get_origin() == DirectoryOrigin::Copy {
            causes.push("its files are a copy, and not the only successor of a clean stop".into());
        }
        if self.directory_check.has_known_successor() {
            causes.push(
                "a start has found that another process claimed its clean stop, or that the bucket or a peer has \
                 heard of a later position"
                    .into(),
            );
        }
        if !causes.is_empty() {
            return Err(causes.join(", and "));
        }
        let mut members = BTreeMap::<usize, Vec<_>>::new();
        for (group, mut member) in evidence.generations {
            // A generation that was started for a run of this directory shows only an interrupted rejoin.
            if member.rejoining_run_id.is_some_and(|run_id| !is_foreign(&WalPosition { run_id, sequence: 0 }))
            {
                member.current = member.confirmed;
            }
            members.entry(self.node.workers.get_owner(group)).or_default().push((group, member));
        }
        for worker in 0..self.node.get_layout().shard_count {
            let members = members.remove(&worker).unwrap_or_default();
            if let Some(group) = self
                .node
                .workers
                .call_worker(worker, |sender| WorkerRequest::FindSupersededGroup(members, sender))
                .await
            {
                return Err(format!("a peer knows a later generation of its replica of group {group}"));
            }
        }
        if self.directory_check.is_copy() {
            self.directory_check.accept_origin().await;
        }
        let replica_count = self.node.workers.call_all(WorkerRequest::TrustDisk).await.into_iter().sum();
        tracing::warn!(replica_count, "an operator has stated that this disk is current");
        Ok(replica_count)
    }
}
