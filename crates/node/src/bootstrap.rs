//! Creates a cluster, and lets empty nodes find it.
//!
//! An empty node cannot tell a new cluster from a wiped disk, so it never decides by itself.
//! [`Node::initialize_cluster`] checks that all seeds are empty and records their run IDs in the
//! descriptor. The node with the lowest ID saves it first, which decides between concurrent attempts.
//! A node that finds its *current* run ID there has never stored anything for this cluster, and
//! starts verified replicas. Any other empty node is new or has lost data, and gets its replicas from
//! the groups' leaders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_placement::{BootstrapLayout, ClusterDescriptor, ClusterMap, DescriptorError, NodeDescriptor};
use tailwater_tiering::{
    CatalogError, RestoreOptions, RestoreSelection, accept_restore_loss, create_catalog,
    create_initial_heartbeat, delete_catalog, find_catalog, find_restore_source,
};
use tailwater_types::{ClusterId, NodeId, Priority, codec};
use tokio::time::sleep;

use crate::cluster::CachedMap;
use crate::control::{ControlRequest, Introduction};
use crate::identity::Identity;
use crate::{Node, NodeError};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// An empty node asks this many seeds at a time, so that polling is not all-to-all.
const POLLED_SEED_COUNT: usize = 3;
/// Below the timeout of a control call.
const PEER_CATALOG_TIMEOUT: Duration = Duration::from_millis(1800);

/// Why a cluster was not created.
#[derive(Debug, thiserror::Error)]
pub enum InitError {
    /// The parameters or the nodes' settings are invalid.
    #[error(transparent)]
    Invalid(#[from] DescriptorError),
    /// The object store cannot be used, or the cluster to restore cannot be determined.
    #[error(transparent)]
    Source(#[from] CatalogError),
    /// A node already belongs to a cluster.
    #[error("node {node_id} already belongs to cluster {cluster_id}")]
    AlreadyInitialized {
        /// The node.
        node_id: NodeId,
        /// Its cluster.
        cluster_id: ClusterId,
    },
    /// A seed did not answer. Retry.
    #[error("seed {address} is unavailable: {cause}")]
    SeedUnavailable {
        /// The seed.
        address: String,
        /// The failure.
        cause: std::io::Error,
    },
}

impl Node {
    /// Creates a cluster of this node and its seeds. Without `replica_count`, a single node gets
    /// one replica per group and a larger cluster gets three.
    pub async fn initialize_cluster(
        &self,
        group_count: u32,
        replica_count: Option<u8>,
    ) -> Result<ClusterDescriptor, InitError> {
        self.bootstrap_cluster(self.collect_empty_nodes().await?, group_count, replica_count, None).await
    }

    /// Like [`Self::initialize_cluster`], but the groups then restore themselves from a lost cluster's objects.
    /// `options.accepts_loss` also applies to a restore that has started.
    pub async fn restore_cluster(
        &self,
        options: RestoreOptions,
        replica_count: Option<u8>,
    ) -> Result<ClusterDescriptor, InitError> {
        let is_started = |descriptor: &&ClusterDescriptor| {
            descriptor
                .restore_source
                .is_some_and(|source| options.cluster_id.is_none_or(|id| id == source.cluster_id))
        };
        let descriptor = match self.get_descriptor().filter(is_started) {
            Some(descriptor) if options.accepts_loss && options.branch_id.is_none() => descriptor.clone(),
            _ => self.start_restore(options, replica_count).await?,
        };
        if options.accepts_loss {
            accept_restore_loss(&*self.environment.object_store, descriptor.cluster_id)
                .await
                .map_err(CatalogError::from)?;
        }
        Ok(descriptor)
    }

    async fn start_restore(
        &self,
        options: RestoreOptions,
        replica_count: Option<u8>,
    ) -> Result<ClusterDescriptor, InitError> {
        let nodes = self.collect_empty_nodes().await?;
        let mut selection = find_restore_source(&self.environment.object_store, options).await?;
        let last_epoch = self.find_last_epoch(selection.source.cluster_id).await;
        let last_epoch = last_epoch.map_err(|error| CatalogError::Unavailable(error.to_string()))?;
        selection.source.last_epoch = selection.source.last_epoch.max(last_epoch);
        self.bootstrap_cluster(nodes, selection.group_count, replica_count, Some(selection)).await
    }

    async fn bootstrap_cluster(
        &self,
        nodes: Vec<NodeDescriptor>,
        group_count: u32,
        replica_count: Option<u8>,
        selection: Option<RestoreSelection>,
    ) -> Result<ClusterDescriptor, InitError> {
        let replica_count = replica_count.unwrap_or(if nodes.len() == 1 { 1 } else { 3 });
        let default_layout = BootstrapLayout::choose_default(nodes.len());
        let mut descriptor = ClusterDescriptor {
            cluster_id: ClusterId(0),
            group_count,
            replica_count,
            nodes,
            restore_source: selection.map(|selection| selection.source),
            bootstrap_layout: self.config.tuning.bootstrap_layout.unwrap_or(default_layout),
        };
        // A retry has the same ID, so that failed attempts leave no catalogs of other clusters.
        let seed = self.environment.seed ^ u64::from(codec::compute_checksum(&codec::encode(&descriptor)));
        let cluster_id = ClusterId(StdRng::seed_from_u64(seed).next_u64());
        descriptor.cluster_id = cluster_id;
        descriptor.validate()?;
        self.create_shared_catalog(&descriptor, selection).await?;

        let build_request = |requires_initial_voter| ControlRequest::Join {
            descriptor: descriptor.clone(),
            requires_initial_voter,
        };
        let (first_node, other_nodes) = descriptor.nodes.split_first().expect("a valid descriptor has nodes");
        let joined_cluster_id: ClusterId = self
            .call_node(&first_node.address, &build_request(true))
            .await
            .map_err(|cause| InitError::SeedUnavailable { address: first_node.address.clone(), cause })?;
        if joined_cluster_id != cluster_id {
            delete_catalog(&*self.environment.object_store, cluster_id).await;
            return Err(InitError::AlreadyInitialized {
                node_id: first_node.id,
                cluster_id: joined_cluster_id,
            });
        }
        // The cluster now exists. A node that misses this call finds the descriptor by polling.
        let addresses: Vec<_> = other_nodes.iter().map(|node| node.address.clone()).collect();
        self.call_nodes::<ClusterId>(&addresses, &build_request(false)).await;
        Ok(descriptor)
    }

    /// Creates the catalog, and checks that a majority of the nodes reads it. The others will not start.
    async fn create_shared_catalog(
        &self,
        descriptor: &ClusterDescriptor,
        selection: Option<RestoreSelection>,
    ) -> Result<(), CatalogError> {
        let ClusterDescriptor { cluster_id, group_count, ref nodes, .. } = *descriptor;
        let store = &*self.environment.object_store;
        create_catalog(store, cluster_id, group_count, selection).await?;
        let addresses: Vec<_> = nodes.iter().map(|node| node.address.clone()).collect();
        let results = self.call_nodes(&addresses, &ControlRequest::FindCatalog(cluster_id)).await;
        let list_nodes = |expected: Option<bool>| -> Vec<_> {
            let answers =
                nodes.iter().zip(&results).map(|(node, result)| (node, *result.as_ref().unwrap_or(&None)));
            answers.filter(|(_, answer)| *answer == expected).map(|(node, _)| node.id.0).collect()
        };
        if 2 * list_nodes(Some(true)).len() > nodes.len() {
            return Ok(create_initial_heartbeat(self.environment.object_store.clone(), cluster_id).await?);
        }
        let (own_id, failed_nodes) = (self.config.node_id, list_nodes(None));
        if !failed_nodes.is_empty() {
            return Err(CatalogError::Unavailable(format!(
                "the nodes {failed_nodes:?} cannot read {cluster_id}/cluster.json"
            )));
        }
        delete_catalog(store, cluster_id).await;
        let other_nodes = list_nodes(Some(false));
        Err(CatalogError::Refused(format!(
            "the nodes {other_nodes:?} use another bucket or prefix than node {own_id}"
        )))
    }

    /// Answers [`ControlRequest::FindCatalog`].
    pub(crate) async fn find_catalog_for_peer(&self, cluster_id: ClusterId) -> Option<bool> {
        find_catalog(&*self.environment.object_store, cluster_id, PEER_CATALOG_TIMEOUT).await
    }

    /// Returns this node and its seeds in ascending order of ID, if all are reachable and empty.
    async fn collect_empty_nodes(&self) -> Result<Vec<NodeDescriptor>, InitError> {
        let own_introduction = self.build_introduction();
        let request = ControlRequest::Introduce(own_introduction.clone());
        let mut introductions = vec![own_introduction];
        let mut seed_error = None;
        if introductions[0].cluster_id.is_none() {
            for (address, result) in
                self.config.seeds.iter().zip(self.call_nodes(&self.config.seeds, &request).await)
            {
                match result {
                    Ok(introduction) => introductions.push(introduction),
                    Err(cause) => {
                        seed_error = Some(InitError::SeedUnavailable { address: address.clone(), cause })
                    }
                }
            }
        }
        // One node can be reached through several addresses.
        let mut nodes = BTreeMap::new();
        for Introduction { node, cluster_id } in introductions {
            if let Some(cluster_id) = cluster_id {
                return Err(InitError::AlreadyInitialized { node_id: node.id, cluster_id });
            }
            nodes.insert((node.id, node.run_id), node);
        }
        seed_error.map_or(Ok(nodes.into_values().collect()), Err)
    }

    /// Waits until this node belongs to a cluster. An empty node polls its seeds for one.
    pub async fn wait_for_cluster(self: &Arc<Self>) -> Result<&ClusterDescriptor, NodeError> {
        let mut seeds = self.config.seeds.iter().cycle();
        let mut poll_interval = MIN_POLL_INTERVAL;
        loop {
            if let Some(descriptor) = self.get_descriptor() {
                return Ok(descriptor);
            }
            let addresses: Vec<_> =
                seeds.by_ref().take(POLLED_SEED_COUNT.min(self.config.seeds.len())).cloned().collect();
            let poll_seeds = async {
                let results = self.call_nodes(&addresses, &ControlRequest::GetDescriptor).await;
                for (address, result) in addresses.iter().zip(results) {
                    let Ok(Some(descriptor)) = result else { continue };
                    if self.join_through_seed(address, descriptor).await? {
                        return Ok(());
                    }
                }
                sleep(poll_interval).await;
                Ok::<_, NodeError>(())
            };
            tokio::select! {
                biased;
                () = self.joined.notified() => {}
                result = poll_seeds => result?,
            }
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
    }

    /// Returns whether this node has joined the cluster of the seed at `address`.
    async fn join_through_seed(
        self: &Arc<Self>,
        address: &str,
        descriptor: ClusterDescriptor,
    ) -> Result<bool, NodeError> {
        descriptor.validate()?;
        if self.is_initial_voter_of(&descriptor) {
            return self.join_cluster(descriptor, None).await.map(|_| true);
        }
        match self.request_admission(address, &descriptor).await? {
            Some(map) => self.join_cluster(descriptor, Some(map)).await.map(|_| true),
            None => Ok(false),
        }
    }

    pub(crate) fn is_initial_voter_of(&self, descriptor: &ClusterDescriptor) -> bool {
        descriptor.find_node(self.config.node_id).is_some_and(|node| node.run_id == self.environment.run_id)
    }

    /// Saves `descriptor` unless this node already has a cluster. Returns the ID of the node's cluster.
    /// Without `map`, the node starts from the bootstrap map.
    pub(crate) async fn join_cluster(
        self: &Arc<Self>,
        descriptor: ClusterDescriptor,
        map: Option<ClusterMap>,
    ) -> Result<ClusterId, NodeError> {
        descriptor.validate()?;
        let node_id = self.config.node_id;
        let node = self.clone();
        // One blocking task saves and publishes, so a cancelled caller cannot separate the two.
        let save_identity = move || {
            let _guard = node.identity_lock.lock();
            if let Some(existing) = node.get_descriptor() {
                return Ok(existing.cluster_id);
            }
            let (cluster_id, is_initial_voter) =
                (descriptor.cluster_id, node.is_initial_voter_of(&descriptor));
            let identity = Identity { node_id, descriptor, needs_bootstrap: is_initial_voter };
            identity.save(&*node.environment.disk)?;
            tracing::info!(%cluster_id, is_initial_voter, "joined cluster");
            node.publish_identity(identity, map.map(CachedMap::new));
            Ok(cluster_id)
        };
        self.environment.executor.run(Priority::Checkpoint, save_identity).await
    }

    /// Exchanges addresses with the first seeds once, retrying until they answer. Fails if most of them
    /// belong to one other cluster, because this node then has the wrong data directory.
    pub async fn introduce_to_seeds(&self) -> Result<(), NodeError> {
        let own_introduction = self.build_introduction();
        let own_cluster_id = own_introduction.cluster_id.expect("the node has joined a cluster");
        let request = ControlRequest::Introduce(own_introduction);
        let mut pending_seeds: Vec<_> = self.config.seeds.iter().take(POLLED_SEED_COUNT).cloned().collect();
        let asked_count = pending_seeds.len();
        let mut foreign_seed_counts = BTreeMap::<ClusterId, usize>::new();
        let mut poll_interval = MIN_POLL_INTERVAL;
        while !pending_seeds.is_empty() {
            let results = self.call_nodes::<Introduction>(&pending_seeds, &request).await;
            for (address, result) in std::mem::take(&mut pending_seeds).into_iter().zip(results) {
                match result {
                    Ok(Introduction { cluster_id: Some(seed_cluster_id), .. })
                        if seed_cluster_id != own_cluster_id =>
                    {
                        tracing::error!(%address, %seed_cluster_id, %own_cluster_id, "seed belongs to another cluster");
                        let seed_count = foreign_seed_counts.entry(seed_cluster_id).or_default();
                        *seed_count += 1;
                        if 2 * *seed_count > asked_count {
                            return Err(NodeError::WrongCluster { own_cluster_id, seed_cluster_id });
                        }
                    }
                    Ok(introduction) => self.record_address(&introduction),
                    Err(_) => pending_seeds.push(address),
                }
            }
            sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
        Ok(())
    }
}
