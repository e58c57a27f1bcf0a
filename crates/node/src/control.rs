//! Request and response calls between nodes, addressed by `host:port`.
//!
//! They work before a node belongs to a cluster, so they do not pass through the workers.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tailwater_placement::{
    ClusterDescriptor, ClusterMap, MapVersion, MemberChange, MemberState, NodeDescriptor,
};
use tailwater_replication::ZoneMap;
use tailwater_types::{
    Bytes, ClusterId, ClusterVersion, GroupId, NodeId, ObjectDescriptor, VersionRange, codec, extensible,
};

use crate::forwarding::Topology;
use crate::local_node::LocalNode;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_CALLS: usize = 128;

/// Delivers a request to [`crate::Node::handle_control_request`] of the node at an address.
pub trait ControlTransport: Send + Sync {
    /// Returns the response. The caller applies a timeout. The error has the kind [`io::ErrorKind::InvalidData`]
    /// if a process has answered, and one side has rejected the other's certificate, version or request.
    fn call<'a>(&'a self, address: &'a str, request: Bytes) -> BoxFuture<'a, io::Result<Bytes>>;

    /// Returns an address for each host that `address` names. The result also serves calls and connections while
    /// the name cannot be resolved. The caller applies a timeout.
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move { Ok(vec![address.to_owned()]) })
    }
}

/// The current peer address of each node: from the cluster map, or as the node has announced it.
#[derive(Debug, Clone, Default)]
pub struct AddressBook(Arc<RwLock<Addresses>>);

#[derive(Debug, Default)]
struct Addresses {
    by_node: BTreeMap<NodeId, String>,
    /// The members of the map that are not active. A removed node keeps its address, so that it gets replies.
    inactive_states: BTreeMap<NodeId, MemberState>,
    admission_versions: BTreeMap<NodeId, MapVersion>,
    zones: tailwater_replication::ZoneMap,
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

    pub(crate) fn set_zones(&self, zones: tailwater_replication::ZoneMap) {
        self.0.write().zones = zones;
    }

    /// Sets the address of `node_id`.
    pub fn set_address(&self, node_id: NodeId, address: &str) {
        self.0.write().by_node.insert(node_id, address.to_owned());
    }
}

/// A node's description of itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Introduction {
    /// With the current run and address.
    pub node: NodeDescriptor,
    /// Absent while the node is empty.
    pub cluster_id: Option<ClusterId>,
    pub admission_version: MapVersion,
}

/// Follows the sender's [`VersionRange`]. Requests and responses are [`extensible`]; add new variants at the end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ControlRequest {
    /// Answered with a `VersionReport`, whatever the sender's range.
    GetVersions,
    /// Answered with a `bool`: whether the receiver is the coordinator, and has committed the version.
    CommitVersion(crate::versions::VersionCommit),
    /// Answered with the receiver's [`Introduction`].
    Introduce(Introduction),
    /// Answered with an `Option<ClusterDescriptor>`.
    GetDescriptor,
    /// Asks an empty node to save the descriptor. Answered with the ID of the receiver's cluster.
    Join {
        descriptor: ClusterDescriptor,
        /// Refuses the request unless the descriptor names the receiver's current run.
        requires_initial_voter: bool,
        cluster_version: ClusterVersion,
    },
    /// Answered with a `StatusReport`.
    GetReport,
    /// Answered with the JSON of an `Option<ClusterStatus>`, which only the coordinator of that cluster fills.
    GetCachedStatus(ClusterId),
    /// Answered with an `Option<MapUpdate>`, which only a node of that cluster fills.
    GetMapUpdate { cluster_id: ClusterId, base_version: MapVersion },
    /// Answered with a `Result<(), MemberChangeError>`.
    ChangeMembers { cluster_id: ClusterId, change: MemberChange, may_forward: bool },
    /// Answered with an `Option<ClaimState>`.
    ClaimBucket { cluster_id: ClusterId, node: NodeId, request: crate::cluster::ClaimRequest },
    /// Answered with a `ProbeResult`. It has the target of the sender's failed GET, if any.
    ProbeStore(Option<tailwater_tiering::ObjectRange>),
    /// Answered with an `Option<bool>`: whether the receiver's store has this catalog, unless the request fails.
    FindCatalog(ClusterId),
    /// Answered in the same way, for an object.
    FindObject { cluster_id: ClusterId, group: GroupId, object: ObjectDescriptor },
    /// Answered with an `Option<ActiveRun>`.
    GetActiveRun { cluster_id: ClusterId, node: NodeId, state: crate::active_runs::RunState },
    /// Answered with an `Option<WalPosition>`: the last one that `node` has sent to the receiver since that admission.
    GetObservedPosition { cluster_id: ClusterId, node: NodeId, admission_version: MapVersion },
    /// Answered with a `Vec<(GroupId, MemberGeneration)>`.
    ListGenerations { cluster_id: ClusterId, node: NodeId },
    /// Answered with the number of trusted replicas or a refusal, if the receiver is serving as that node.
    TrustDisk { cluster_id: ClusterId, node: NodeId, evidence: crate::trust_disk::DiskEvidence },
    /// Lets the receiver's replicas vote although the bucket does not answer. Answered with `()`.
    WaiveDirectoryCheck(ClusterId),
    /// Lets the receiver start although the bucket does not answer. Answered with whether it is still starting.
    EndStoreWait(ClusterId),
    /// Answered with a `RecoveryResponse`.
    Recover(crate::forced_recovery::RecoveryRequest),
    /// Answered with an `Option<UncommittedPage>`.
    ReadUncommitted(crate::forced_recovery::UncommittedRequest),
    /// Answered with an `Option<ManifestPage>`.
    ReadManifest(crate::manifest_check::ManifestRequest),
    /// Answered with an `Option<DirectoryReport>`, which only a running node of that cluster fills.
    CheckOutdated(ClusterId),
    /// Answered with an `Option<RetentionReport>`, which only a running node of that cluster fills.
    GetRetention(ClusterId),
    /// Answered with an `Option<bool>`: whether a restart would find the receiver's directory outdated again.
    CheckRemainingEvidence(ClusterId),
    /// Asks the receiver to upload these missing objects from its segments. Answered with `()`.
    RepairObjects { cluster_id: ClusterId, group: GroupId, objects: Vec<ObjectDescriptor> },
    /// Answered with an `Option<RecoveryScrub>`, which only that running node fills, with its next step.
    ScrubReplicas { cluster_id: ClusterId, node: NodeId, progress: crate::repair::RecoveryScrub },
    /// Answered after a second with an `Option<LoadSample>`, which only a node of that cluster fills.
    SampleLoad(ClusterId),
    /// Answered with an `Option<bool>`, which only a running node of that cluster fills: whether it caches that table.
    FindCachedTable { cluster_id: ClusterId, group: GroupId, key: tailwater_types::ObjectKey },
}

impl ControlRequest {
    /// Fails if the sender has none of `accepted_versions`, or if only a later release knows the request.
    pub fn decode(mut input: &[u8], accepted_versions: VersionRange) -> Result<Self, String> {
        let sender_versions = codec::decode_next(&mut input).map_err(|error| error.to_string())?;
        let request = extensible::decode(input);
        if !matches!(request, Ok(Self::GetVersions)) {
            accepted_versions.negotiate_version(sender_versions).map_err(|error| error.to_string())?;
        }
        request.map_err(|error| error.to_string())
    }
}

/// Sends `request` to `address` on behalf of a node with `accepted_versions`.
pub(crate) async fn send_request<T: DeserializeOwned>(
    transport: &dyn ControlTransport,
    accepted_versions: VersionRange,
    address: &str,
    request: &ControlRequest,
) -> io::Result<T> {
    let call = transport.call(address, codec::encode(&(accepted_versions, request)).into());
    let describe_timeout =
        |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {CALL_TIMEOUT:?}"));
    let response = tokio::time::timeout(CALL_TIMEOUT, call).await.map_err(describe_timeout)??;
    extensible::decode(&response).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

impl LocalNode {
    pub(crate) async fn call_node<T: DeserializeOwned>(
        &self,
        address: &str,
        request: &ControlRequest,
    ) -> io::Result<T> {
        send_request(
            &*self.environment.control_transport,
            self.versions.get_accepted_range(),
            address,
            request,
        )
        .await
    }

    /// See [`ControlTransport::resolve_address`].
    pub(crate) async fn resolve_address(&self, address: &str) -> io::Result<Vec<String>> {
        tokio::time::timeout(CALL_TIMEOUT, self.environment.control_transport.resolve_address(address))
            .await?
    }

    /// Like [`Self::call_nodes`], at the current addresses of `nodes`.
    pub(crate) async fn call_members<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        request: &ControlRequest,
    ) -> Vec<io::Result<T>> {
        let addresses: Vec<_> =
            nodes.iter().map(|&node| self.addresses.find_address(node).unwrap_or_default()).collect();
        self.call_nodes(&addresses, request).await
    }

    /// Calls several nodes concurrently, and returns the results in the order of `addresses`.
    pub(crate) async fn call_nodes<T: DeserializeOwned>(
        &self,
        addresses: &[String],
        request: &ControlRequest,
    ) -> Vec<io::Result<T>> {
        let calls = stream::iter(0..addresses.len())
            .map(|index| async move { (index, self.call_node(&addresses[index], request).await) });
        let results: BTreeMap<_, _> = calls.buffer_unordered(MAX_CONCURRENT_CALLS).collect().await;
        results.into_values().collect()
    }
}

pub(crate) fn collect_zones(map: &ClusterMap) -> ZoneMap {
    Arc::new(map.iter_members().map(|(node, member)| (node, member.zone.clone())).collect())
}
