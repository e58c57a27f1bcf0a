//! Request and response calls between nodes, addressed by `host:port`.
//!
//! They work before a node belongs to a cluster, so they do not pass through the workers.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tailwater_placement::{ClusterDescriptor, MapVersion, MemberChange, NodeDescriptor};
use tailwater_replica_store::ScrubCursor;
use tailwater_storage::WalPosition;
use tailwater_tiering::OwnerHeartbeat;
use tailwater_trust::RunGenerations;
use tailwater_types::{
    Bytes, ClusterId, ClusterVersion, GroupId, LogIndex, MemberGeneration, NodeId, ObjectDescriptor,
    SegmentId, VersionRange, codec, extensible,
};

use crate::active_runs::RunState;
use crate::recovery_plan::GroupRecovery;

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(2);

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
    CommitVersion(VersionCommit),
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
    ClaimBucket { cluster_id: ClusterId, node: NodeId, request: ClaimRequest },
    /// Answered with a `ProbeResult`. It has the target of the sender's failed GET, if any.
    ProbeStore(Option<tailwater_tiering::ObjectRange>),
    /// Answered with an `Option<bool>`: whether the receiver's store has this catalog, unless the request fails.
    FindCatalog(ClusterId),
    /// Answered in the same way, for an object.
    FindObject { cluster_id: ClusterId, group: GroupId, object: ObjectDescriptor },
    /// Answered with an `Option<ActiveRun>`.
    GetActiveRun { cluster_id: ClusterId, node: NodeId, state: RunState },
    /// Answered with the `ObservedPositions` that `node` has sent to the receiver since that admission.
    GetObservedPosition { cluster_id: ClusterId, node: NodeId, admission_version: MapVersion },
    /// Answered with a `Vec<(GroupId, MemberGeneration)>`.
    ListGenerations { cluster_id: ClusterId, node: NodeId },
    /// Answered with the number of trusted replicas or a refusal, if the receiver is serving as that node.
    TrustDisk { cluster_id: ClusterId, node: NodeId, evidence: DiskEvidence },
    /// Lets the receiver's replicas vote although the bucket does not answer. Answered with `()`.
    WaiveDirectoryCheck(ClusterId),
    /// Lets the receiver start although the bucket does not answer. Answered with whether it is still starting.
    EndStoreWait(ClusterId),
    /// Answered with a `RecoveryResponse`.
    Recover(RecoveryRequest),
    /// Answered with an `Option<UncommittedPage>`.
    ReadUncommitted(UncommittedRequest),
    /// Answered with an `Option<ManifestPage>`.
    ReadManifest(ManifestRequest),
    /// Answered with an `Option<DirectoryReport>`, which only a running node of that cluster fills.
    CheckOutdated(ClusterId),
    /// Answered with an `Option<RetentionReport>`, which only a running node of that cluster fills. The receiver first
    /// raises its retention in effect to `retention_ms`.
    GetRetention { cluster_id: ClusterId, retention_ms: u64 },
    /// Answered with an `Option<bool>`: whether a restart would find the receiver's directory outdated again.
    CheckRemainingEvidence(ClusterId),
    /// Asks the receiver to upload these missing objects from its segments. Answered with `()`.
    RepairObjects { cluster_id: ClusterId, group: GroupId, objects: Vec<ObjectDescriptor> },
    /// Answered with an `Option<RecoveryScrub>`, which only that running node fills, with its next step.
    ScrubReplicas { cluster_id: ClusterId, node: NodeId, progress: RecoveryScrub },
    /// Answered after a second with an `Option<LoadSample>`, which only a node of that cluster fills.
    SampleLoad(ClusterId),
    /// Answered with an `Option<bool>`, which only a running node of that cluster fills: whether it caches that table.
    FindCachedTable { cluster_id: ClusterId, group: GroupId, key: tailwater_types::ObjectKey },
    /// Answered with an `Option<RecoveryIds>`, which only a running node of that cluster fills.
    GetRecoveryIds(ClusterId),
    /// Answered with a `Vec<(GroupId, TermReport)>`, for the groups of `node`.
    ListTermReports { cluster_id: ClusterId, node: NodeId },
    /// Answered with the `GenerationsByNode` of `nodes` other than the receiver. It needs cluster version 10.
    ListPeerGenerations { cluster_id: ClusterId, nodes: Vec<NodeId> },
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

/// Asks the coordinator to commit `version`, which all of `checked_nodes` support.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct VersionCommit {
    pub cluster_id: ClusterId,
    pub version: ClusterVersion,
    pub checked_nodes: Vec<NodeId>,
}

/// Answered with an `Option<ClaimState>`, which is absent if the receiver has not taken the claim.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ClaimRequest {
    pub claim_id: u64,
    pub remaining_time: Duration,
    /// Whether release 0.1 may have uploaded recently.
    pub may_have_legacy_writer: bool,
    /// Listed before the checks. Any other heartbeat of another copy fails the claim.
    pub earlier_heartbeats: Vec<OwnerHeartbeat>,
}

/// What the bucket and the other nodes know about the node whose disk is to be trusted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DiskEvidence {
    pub published_positions: Vec<WalPosition>,
    pub generations: Vec<(GroupId, MemberGeneration)>,
    /// What the object of each of `published_positions` lists.
    pub published_generations: Vec<Option<RunGenerations>>,
}

/// Answered with an `Option<ManifestPage>`, which only that node of that cluster fills.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ManifestRequest {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub group: GroupId,
    pub first_segment: SegmentId,
}

/// What a node verifies next before a recovery.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RecoveryScrub {
    Fragments(ScrubCursor),
    /// With the first key that is not verified.
    Rows(Bytes),
    Finished,
}

/// The last epoch of each recovered group.
pub(crate) type GroupEpochMap = BTreeMap<GroupId, u32>;

/// Answered with a `RecoveryResponse`, after the `forced_groups` are forced.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryRequest {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub epoch: u32,
    /// The groups in which the receiver becomes the only voter.
    pub forced_groups: Vec<GroupRecovery>,
    /// The recorded recoveries that the sender knows.
    pub group_epochs: GroupEpochMap,
    /// Includes that of `epoch`.
    pub recovery_ids: RecoveryIds,
}

/// A random number for each epoch that was reserved at cluster version 9 or later.
pub(crate) type RecoveryIds = BTreeMap<u32, u64>;

/// Answered with an `Option<UncommittedPage>`, which only that node of that cluster fills.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct UncommittedRequest {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub group: GroupId,
    pub after_index: LogIndex,
}
