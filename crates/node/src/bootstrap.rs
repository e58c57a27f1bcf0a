//! Creates a cluster, and lets empty nodes find it.
//!
//! An empty node cannot tell a new cluster from a wiped disk, so it never decides by itself.
//! [`crate::Node::initialize_cluster`] checks that all seeds are empty and records their run IDs in the
//! descriptor. The node with the lowest ID saves it first, which decides between concurrent attempts.
//! A node that finds its *current* run ID there has never stored anything for this cluster, and
//! starts verified replicas. After a restart it is still a [founder](crate::founder). Any other empty node is
//! new or has lost data, and gets its replicas from the groups' leaders.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_placement::{
    BootstrapLayout, ClusterDescriptor, ClusterLayout, ClusterMap, DescriptorError, MemberChange,
    MemberChangeError, NodeDescriptor,
};
use tailwater_streams::MAX_EPOCH;
use tailwater_tiering::{
    CatalogError, RestoreOptions, RestoreSelection, create_catalog, create_initial_heartbeat, delete_catalog,
    find_catalog, find_restore_source, list_restored_clusters,
};
use tailwater_types::{ClusterId, ClusterVersion, NodeId, Partitioning, RestoreSource, VersionRange, codec};
use tokio::time::sleep;

use crate::NodeError;
use crate::cluster::{MAX_POLL_INTERVAL, MIN_POLL_INTERVAL, MapUpdate, POLLED_SEED_COUNT};
use crate::control::{ControlRequest, Introduction};
use crate::forced_recovery::find_last_epoch;
use crate::local_node::LocalNode;
use crate::versions::VersionReport;

/// How long a node that is about to join waits for the catalog.
const ADMISSION_CATALOG_TIMEOUT: Duration = Duration::from_secs(10);
/// How many members an empty node asks for their maps, if its seed hears no coordinator.
const MAX_ASKED_MEMBER_COUNT: usize = 16;
/// Where [`tailwater_storage::Wal::open`] keeps its files.
const WAL_DIRECTORY: &str = "wal";

/// How a new cluster replicates its groups.
#[derive(Debug, Clone, Copy, Default)]
pub struct ReplicationOptions {
    /// By default one on a single node, and otherwise three.
    pub replica_count: Option<u8>,
    /// See [`ClusterLayout::select_default`].
    pub layout: Option<ClusterLayout>,
}

impl From<Option<u8>> for ReplicationOptions {
    fn from(replica_count: Option<u8>) -> Self {
        Self { replica_count, layout: None }
    }
}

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
    /// A node's release is too old for another node, the layout or the objects to restore.
    #[error(
        "node {node_id} runs only at {supported}, but the other nodes, the layout or the objects to restore need version {required_version}; upgrade it"
    )]
    OutdatedNode {
        /// The node.
        node_id: NodeId,
        /// Its binary's range.
        supported: VersionRange,
        /// The lowest version that the new cluster can have.
        required_version: ClusterVersion,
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

/// A node whose data directory belongs to no cluster.
#[derive(Clone)]
pub(crate) struct EmptyNode {
    node: Arc<LocalNode>,
    /// The clusters that this run has tried to create. None has started, but each may have left a catalog.
    attempted_cluster_ids: Arc<Mutex<BTreeSet<ClusterId>>>,
}

impl EmptyNode {
    /// Fails if the directory holds replicas, which are of unknown origin. Blocks on disk.
    pub(crate) fn open(node: &Arc<LocalNode>) -> Result<Self, NodeError> {
        let rows = node.environment.rows.snapshot().scan(&[][..]..&[u8::MAX; 32][..], 1);
        let rows = rows.map_err(NodeError::wrap_io_error("read the row store"))?;
        let wal_files = match node.environment.disk.list_files(WAL_DIRECTORY) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            result => result.map_err(NodeError::wrap_io_error("list the WAL files"))?,
        };
        if rows.is_empty() && wal_files.is_empty() {
            return Ok(Self { node: node.clone(), attempted_cluster_ids: Arc::default() });
        }
        Err(NodeError::Identity(
            "it is missing, but the directory holds replicas; empty the directory".into(),
        ))
    }

    /// Polls the seeds until one has a cluster that admits this node. Only an initial voter gets no map.
    pub(crate) async fn find_cluster(
        &self,
    ) -> Result<(ClusterDescriptor, ClusterVersion, Option<ClusterMap>), NodeError> {
        let mut seeds = self.node.config.seeds.iter().cycle();
        let mut poll_interval = MIN_POLL_INTERVAL;
        loop {
            // A name may lead to several nodes, among them this one and other empty ones.
            let polled_seeds = seeds.by_ref().take(POLLED_SEED_COUNT.min(self.node.config.seeds.len()));
            let resolutions = join_all(polled_seeds.map(|seed| self.node.resolve_address(seed))).await;
            let addresses: Vec<_> = resolutions.into_iter().flatten().flatten().collect();
            let results =
                self.node.call_nodes::<VersionReport>(&addresses, &ControlRequest::GetVersions).await;
            for (address, result) in addresses.iter().zip(results) {
                let (Ok(report), accepted_versions) = (result, self.node.versions.get_accepted_range())
                else {
                    continue;
                };
                let Some(version) = report.check_cluster_version(address, accepted_versions)? else {
                    continue;
                };
                let result = self
                    .node
                    .call_node::<Option<ClusterDescriptor>>(address, &ControlRequest::GetDescriptor)
                    .await;
                let Ok(Some(descriptor)) = result else { continue };
                descriptor.validate()?;
                if self.node.is_founder_of(&descriptor).await? {
                    return Ok((descriptor, version, None));
                }
                if let Some(map) = self.request_admission(address, &descriptor).await? {
                    return Ok((descriptor, version, Some(map)));
                }
            }
            sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
    }

    pub(crate) async fn initialize_cluster(
        &self,
        partitioning: Partitioning,
        replication: ReplicationOptions,
    ) -> Result<ClusterDescriptor, InitError> {
        self.bootstrap_cluster(
            self.collect_empty_nodes(replication.replica_count).await?,
            partitioning,
            replication,
            None,
        )
        .await
    }

    pub(crate) async fn start_restore(
        &self,
        options: RestoreOptions,
        replication: ReplicationOptions,
    ) -> Result<ClusterDescriptor, InitError> {
        let nodes = self.collect_empty_nodes(replication.replica_count).await?;
        let mut selection = self.select_restore_source(options).await?;
        let last_epoch = self.load_last_epoch(selection.source.cluster_id).await?;
        selection.source.last_epoch = selection.source.last_epoch.max(last_epoch);
        self.bootstrap_cluster(nodes, selection.partitioning, replication, Some(selection)).await
    }

    /// The catalogs of this run's failed attempts do not make the default source ambiguous.
    async fn select_restore_source(&self, options: RestoreOptions) -> Result<RestoreSelection, CatalogError> {
        let store = &self.node.environment.object_store;
        let mut result = find_restore_source(store, options).await;
        if let Err(CatalogError::Selection { cluster_ids, .. }) = &mut result {
            cluster_ids.retain(|cluster_id| !self.attempted_cluster_ids.lock().contains(cluster_id));
            if let (None, &[cluster_id]) = (options.cluster_id, &cluster_ids[..]) {
                return find_restore_source(
                    store,
                    RestoreOptions { cluster_id: Some(cluster_id), ..options },
                )
                .await;
            }
        }
        result
    }

    async fn load_last_epoch(&self, cluster_id: ClusterId) -> Result<u32, CatalogError> {
        let result = find_last_epoch(&*self.node.environment.object_store, cluster_id).await;
        result.map_err(|error| CatalogError::Unavailable(error.to_string()))
    }

    /// Puts the stream IDs of `new_cluster_id` above those of the other restored clusters in the bucket.
    /// Any of them may have the same source, and have served the same clients.
    async fn skip_used_epochs(
        &self,
        new_cluster_id: ClusterId,
        source: &mut RestoreSource,
    ) -> Result<(), CatalogError> {
        for (cluster_id, inherited_count) in
            list_restored_clusters(&*self.node.environment.object_store).await?
        {
            if cluster_id != new_cluster_id {
                let last_used_epoch = inherited_count.saturating_add(self.load_last_epoch(cluster_id).await?);
                source.inherited_epoch_count =
                    source.inherited_epoch_count.max(last_used_epoch.saturating_sub(source.last_epoch));
            }
        }
        if source.count_used_epochs() > MAX_EPOCH { Err(CatalogError::EpochsExhausted) } else { Ok(()) }
    }

    async fn bootstrap_cluster(
        &self,
        nodes: Vec<NodeDescriptor>,
        partitioning: Partitioning,
        ReplicationOptions { replica_count, layout }: ReplicationOptions,
        mut selection: Option<RestoreSelection>,
    ) -> Result<ClusterDescriptor, InitError> {
        let replica_count = replica_count.unwrap_or(if nodes.len() == 1 { 1 } else { 3 });
        let mut descriptor = ClusterDescriptor {
            cluster_id: ClusterId(0),
            group_count: partitioning.group_count,
            replica_count,
            nodes,
            restore_source: selection.map(|selection| selection.source),
            bootstrap_layout: BootstrapLayout::Cells,
            partition_delimiter: partitioning.delimiter,
        };
        descriptor.validate()?;
        let mut addresses = BTreeSet::new();
        if let Some(node) = descriptor.nodes.iter().find(|node| !addresses.insert(&node.address)) {
            return Err(DescriptorError::DuplicateAddress(node.address.clone()).into());
        }
        let cluster_version = select_initial_version(&self.node, &descriptor, layout).await?;
        let default_layout =
            ClusterLayout::select_default(descriptor.nodes.len(), replica_count, cluster_version);
        descriptor.bootstrap_layout = layout.unwrap_or(default_layout).into();
        // A retry has the same ID, so that failed attempts leave no catalogs of other clusters. Concurrent attempts with
        // different layouts must have different IDs, or the founders could disagree on the voters.
        let seed =
            self.node.environment.seed ^ u64::from(codec::compute_checksum(&codec::encode(&descriptor)));
        let cluster_id = ClusterId(StdRng::seed_from_u64(seed).next_u64());
        descriptor.cluster_id = cluster_id;
        if let Some(selection) = &mut selection {
            self.skip_used_epochs(cluster_id, &mut selection.source).await?;
            descriptor.restore_source = Some(selection.source);
        }
        self.attempted_cluster_ids.lock().insert(cluster_id);
        self.create_shared_catalog(&descriptor, selection).await?;
        self.node.publish_version(cluster_id, cluster_version).await?;

        let build_request = |requires_initial_voter| ControlRequest::Join {
            descriptor: descriptor.clone(),
            requires_initial_voter,
            cluster_version,
        };
        let (first_node, other_nodes) = descriptor.nodes.split_first().expect("a valid descriptor has nodes");
        let joined_cluster_id: ClusterId = self
            .node
            .call_node(&first_node.address, &build_request(true))
            .await
            .map_err(|cause| InitError::SeedUnavailable { address: first_node.address.clone(), cause })?;
        if joined_cluster_id != cluster_id {
            delete_catalog(&*self.node.environment.object_store, cluster_id).await;
            return Err(InitError::AlreadyInitialized {
                node_id: first_node.id,
                cluster_id: joined_cluster_id,
            });
        }
        // The cluster now exists. A node that misses this call finds the descriptor by polling.
        let addresses: Vec<_> = other_nodes.iter().map(|node| node.address.clone()).collect();
        self.node.call_nodes::<ClusterId>(&addresses, &build_request(false)).await;
        Ok(descriptor)
    }

    /// Creates the catalog, and checks that a majority of the nodes reads it. The others will not start.
    async fn create_shared_catalog(
        &self,
        descriptor: &ClusterDescriptor,
        selection: Option<RestoreSelection>,
    ) -> Result<(), CatalogError> {
        let ClusterDescriptor { cluster_id, ref nodes, .. } = *descriptor;
        let store = &*self.node.environment.object_store;
        // A restore must work in any store that holds a cluster.
        if selection.is_none() {
            tailwater_tiering::verify_store_features(store, cluster_id).await?;
        }
        create_catalog(store, cluster_id, descriptor.get_partitioning(), selection).await?;
        let addresses: Vec<_> = nodes.iter().map(|node| node.address.clone()).collect();
        let results = self.node.call_nodes(&addresses, &ControlRequest::FindCatalog(cluster_id)).await;
        let list_nodes = |expected: Option<bool>| -> Vec<_> {
            let answers =
                nodes.iter().zip(&results).map(|(node, result)| (node, *result.as_ref().unwrap_or(&None)));
            answers.filter(|(_, answer)| *answer == expected).map(|(node, _)| node.id.0).collect()
        };
        if 2 * list_nodes(Some(true)).len() > nodes.len() {
            return Ok(
                create_initial_heartbeat(self.node.environment.object_store.clone(), cluster_id).await?
            );
        }
        let (own_id, failed_nodes) = (self.node.config.node_id, list_nodes(None));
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

    /// Returns this node and its seeds in ascending order of ID, if all are reachable and empty. A seed's name can
    /// lead to several nodes, of which one must answer.
    async fn collect_empty_nodes(&self, replica_count: Option<u8>) -> Result<Vec<NodeDescriptor>, InitError> {
        let own_introduction = self.node.build_introduction(None);
        let request = ControlRequest::Introduce(own_introduction.clone());
        let mut introductions = vec![own_introduction];
        let (mut seed_error, mut address_error) = (None, None);

        let call_seed = async |seed: &String| {
            let addresses = self.node.resolve_address(seed).await.unwrap_or_default();
            let addresses = if addresses.len() > 1 { addresses } else { vec![seed.clone()] };
            let results = self.node.call_nodes::<Introduction>(&addresses, &request).await;
            addresses.into_iter().zip(results).collect::<Vec<_>>()
        };
        for results in join_all(self.node.config.seeds.iter().map(call_seed).collect::<Vec<_>>()).await {
            // A host often has an IPv4 and an IPv6 address, and listens on one.
            let is_ipv6 = |address: &str| address.starts_with('[');
            let answers = results.iter().filter(|(_, result)| result.is_ok());
            let answered_families: BTreeSet<_> = answers.map(|(address, _)| is_ipv6(address)).collect();
            for (address, result) in results {
                match result {
                    Ok(introduction) => introductions.push(introduction),
                    Err(cause) if answered_families.is_empty() => {
                        seed_error = Some(InitError::SeedUnavailable { address, cause })
                    }
                    Err(cause) if answered_families.contains(&is_ipv6(&address)) => {
                        address_error = Some(InitError::SeedUnavailable { address, cause })
                    }
                    Err(_) => {}
                }
            }
        }
        // The seeds may omit this node, which must save its run too.
        self.node.call_node::<Introduction>(&self.node.config.address, &request).await.ok();
        // One node can be reached through several addresses.
        let mut nodes = BTreeMap::new();
        for Introduction { node, cluster_id, .. } in introductions {
            if let Some(cluster_id) = cluster_id {
                return Err(InitError::AlreadyInitialized { node_id: node.id, cluster_id });
            }
            nodes.insert((node.id, node.run_id), node);
        }
        // The default of one replica must not result from nodes that have not started yet.
        let address_error = address_error
            .or_else(|| Some(DescriptorError::AmbiguousSeed(self.find_ambiguous_seed()?.clone()).into()))
            .filter(|_| nodes.len() == 1 && replica_count.is_none());
        seed_error.or(address_error).map_or(Ok(nodes.into_values().collect()), Err)
    }

    /// Returns a seed whose name can later resolve to other nodes than this one.
    fn find_ambiguous_seed(&self) -> Option<&String> {
        self.node.config.seeds.iter().find(|seed| {
            **seed != self.node.config.address
                && seed.parse::<SocketAddr>().is_err()
                && !seed.starts_with("localhost:")
        })
    }

    /// Returns why this node must wait, if `map` lists a member at its address. A stopped member's address may be
    /// reused, but a paused member is silent too, so this node itself must answer there. Fails if the member does.
    async fn check_own_address(
        &self,
        map: &ClusterMap,
        cluster_id: ClusterId,
    ) -> Result<Option<String>, MemberChangeError> {
        let (own_id, address) = (self.node.config.node_id, &self.node.config.address);
        let members = map.iter_members().filter(|(_, member)| member.address == *address);
        let nodes: Vec<_> = members.map(|(node, _)| node).collect();
        let Some(first_node) = nodes.first() else { return Ok(None) };
        match self.node.call_node::<VersionReport>(address, &ControlRequest::GetVersions).await {
            Ok(report) if report.node_id == own_id => Ok(None),
            Ok(report) if report.cluster_id == Some(cluster_id) && nodes.contains(&report.node_id) => {
                Err(MemberChangeError::AddressInUse { node: report.node_id, address: address.clone() })
            }
            _ => Ok(Some(format!(
                "not joining: node {first_node} has the address {address}, and this node does not answer there; \
                 correct peer.advertise, or remove node {first_node}"
            ))),
        }
    }

    /// Objects that a node uploads to another bucket are lost to the cluster.
    async fn find_bucket_obstacle(&self, cluster_id: ClusterId) -> Option<String> {
        let store = &*self.node.environment.object_store;
        (find_catalog(store, cluster_id, ADMISSION_CATALOG_TIMEOUT).await == Some(false)).then(|| {
            format!("not joining: object_store.url has no {cluster_id}/cluster.json; use the cluster's URL")
        })
    }

    /// Returns the newest of `map` and the maps of some of its members. The nodes that it names for the metadata
    /// group come first, but all of them may have been removed since.
    async fn update_map_from_members(&self, map: ClusterMap, cluster_id: ClusterId) -> ClusterMap {
        let metadata_nodes = map.get_group(map.get_metadata_group()).list_nodes();
        let mut members: Vec<_> = map.iter_members().collect();
        members.sort_by_key(|(node, _)| !metadata_nodes.contains(node));
        let addresses: Vec<_> =
            members.iter().take(MAX_ASKED_MEMBER_COUNT).map(|(_, member)| member.address.clone()).collect();
        let request = ControlRequest::GetMapUpdate { cluster_id, base_version: map.version };
        let results = self.node.call_nodes::<Option<MapUpdate>>(&addresses, &request).await;
        let newest = results.into_iter().flatten().flatten().max_by_key(|update| update.changes.version);
        newest.and_then(|update| map.apply_changes(update.changes)).unwrap_or(map)
    }

    /// Returns a map that lists this empty node, through the member at `address`, or `None` if the
    /// attempt should be repeated. A replacement for a listed node needs no metadata group.
    async fn request_admission(
        &self,
        address: &str,
        descriptor: &ClusterDescriptor,
    ) -> Result<Option<ClusterMap>, NodeError> {
        let (node, cluster_id) = (self.node.build_introduction(None).node, descriptor.cluster_id);
        let refuse = |cause| NodeError::NotAdmitted { cluster_id, cause };
        let mut map = ClusterMap::create_initial(descriptor);
        for has_joined in [false, true] {
            let request = ControlRequest::GetMapUpdate { cluster_id, base_version: map.version };
            let Ok(Some(update)) = self.node.call_node::<Option<MapUpdate>>(address, &request).await else {
                break;
            };
            let has_coordinator = update.has_coordinator();
            map = map.apply_changes(update.changes).unwrap_or(map);
            // A member that hears no coordinator may have missed the removal of this node's ID.
            if !has_coordinator && map.members.contains_key(&node.id) {
                map = self.update_map_from_members(map, cluster_id).await;
            }
            if map.check_replacement(&node).map_err(refuse)? {
                return Ok(Some(map));
            } else if !has_joined {
                let obstacle = match self.check_own_address(&map, cluster_id).await.map_err(refuse)? {
                    None => self.find_bucket_obstacle(cluster_id).await,
                    obstacle => obstacle,
                };
                self.node.start_obstacle.lock().clone_from(&obstacle);
                if let Some(obstacle) = obstacle {
                    tracing::warn!("{obstacle}");
                    break;
                }
                let change = MemberChange::Join(node.clone());
                match self
                    .node
                    .call_node(
                        address,
                        &ControlRequest::ChangeMembers { cluster_id, change, may_forward: true },
                    )
                    .await
                {
                    Ok(Ok(())) => {}
                    Ok(Err(MemberChangeError::Unavailable)) | Err(_) => break,
                    Ok(Err(cause)) => return Err(refuse(cause)),
                }
            }
        }
        Ok(None)
    }
}

/// Returns the newest version that all founders of `descriptor` support.
async fn select_initial_version(
    node: &LocalNode,
    descriptor: &ClusterDescriptor,
    layout: Option<ClusterLayout>,
) -> Result<ClusterVersion, InitError> {
    let addresses: Vec<_> = descriptor.nodes.iter().map(|founder| founder.address.clone()).collect();
    let results = node.call_nodes::<VersionReport>(&addresses, &ControlRequest::GetVersions).await;
    let mut reports = Vec::new();
    for (address, result) in addresses.into_iter().zip(results) {
        reports.push(result.map_err(|cause| InitError::SeedUnavailable { address, cause })?);
    }
    let source_version = match descriptor.restore_source {
        Some(source) => node.find_published_version(source.cluster_id).await?,
        None => None,
    };
    let oldest_versions =
        reports.iter().map(|report| report.cluster_version.unwrap_or(report.supported.oldest));
    let required_version = oldest_versions
        .chain(source_version)
        .chain(layout.map(ClusterLayout::get_required_version))
        .max()
        .unwrap_or_default();
    let VersionReport { node_id, supported, .. } =
        *reports.iter().min_by_key(|report| report.supported.newest).expect("a valid descriptor has nodes");
    match supported.newest >= required_version {
        true => Ok(supported.newest),
        false => Err(InitError::OutdatedNode { node_id, supported, required_version }),
    }
}
