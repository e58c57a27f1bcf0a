//! Keeps a node's cluster map current, and runs the planner while the node leads the metadata group.
//!
//! That node is the *coordinator*. Every node reports to it and gets the map's changes in return, so
//! the periodic traffic is a star. Requests and failover use only the cached map.

mod agent;
mod coordinator;
mod divergence;
mod hint;
mod map_cache;
mod members;
mod ownership;
mod peer_lists;
mod presence;
mod report;
mod route_table;
mod routes;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_placement::{ClusterDescriptor, MapChanges, MapVersion, NodeReport};
use tailwater_storage::WalPosition;
use tailwater_streams::ClusterMetadata;
use tailwater_types::{Bytes, ClusterVersion, Message, NodeId, Term, codec, extensible};
use tokio::sync::Notify;
use tokio::sync::mpsc::Receiver;

pub(crate) use self::agent::ClusterAgent;
use self::agent::get_silence_timeout;
pub(crate) use self::coordinator::CoordinatorService;
use self::hint::{Coordinator, CoordinatorHint};
pub(crate) use self::map_cache::{CachedMap, load_saved_map};
pub(crate) use self::members::{MAX_POLL_INTERVAL, MIN_POLL_INTERVAL, POLLED_SEED_COUNT};
pub use self::ownership::BucketClaimError;
pub(crate) use self::ownership::{
    BucketOwnership, DirectoryReport, OwnershipService, ServingPermit, retry_request,
};
pub(crate) use self::report::{RejoinProgress, Reporter};
use self::route_table::{Endpoint, RouteTable, RouteVersion};
pub(crate) use self::routes::RoutePublisher;
pub use self::status::{ClusterStatus, NodeState, NodeStatus};
pub(crate) use self::status::{StatusCollector, StatusReport};
use crate::local_node::LocalNode;
use crate::versions::follow_cluster_version;
use crate::worker_request::WorkerRequest;
use crate::{NodeError, RunningNode};

/// Further control messages are dropped. All of them are repeated.
pub(crate) const INBOX_LENGTH: usize = 2048;
/// Covers the detection of a lost coordinator, and a round of map pushes whose calls time out.
const MAX_UNANSWERED_REPORT_COUNT: u64 = 6;

/// The [`extensible`] content of a [`Message::Control`]. Add new variants at the end: earlier releases ignore them.
#[derive(Debug, Serialize, Deserialize)]
enum ClusterMessage {
    /// Any node answers it with an `Update`.
    Report {
        #[serde(with = "extensible")]
        report: NodeReport,
        map_checksum: u32,
        endpoint: Endpoint,
        route_version: RouteVersion,
        admission_version: MapVersion,
    },
    /// An answer, or the coordinator's announcement of a change.
    Update(MapUpdate),
    Ownership(ownership::OwnershipMessage),
    /// The coordinator's changes to the route table.
    Routes(RouteTable),
    Presence(presence::Presence),
}

/// What one node can tell another about the map.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MapUpdate {
    /// The coordinator, as far as the sender knows.
    coordinator: Option<Coordinator>,
    /// Leads to the sender's version.
    pub changes: MapChanges,
    /// The cluster version that the sender has saved.
    cluster_version: ClusterVersion,
}

impl MapUpdate {
    pub(crate) fn has_coordinator(&self) -> bool {
        self.coordinator.is_some()
    }
}

/// A node's view of the cluster.
pub(crate) struct ClusterView {
    node: Arc<LocalNode>,
    pub descriptor: Arc<ClusterDescriptor>,
    map: Mutex<Arc<CachedMap>>,
    map_changed: Notify,
    hint: Mutex<CoordinatorHint>,
    report_requested: Notify,
    /// The reports to other nodes since one of them named a live coordinator, or answered while a third was reachable.
    unanswered_report_count: AtomicU64,
    /// Present while this node is the coordinator.
    coordination: Mutex<Option<coordinator::Coordination>>,
    /// The last WAL position that each node has sent to this one, with the sender's admission version.
    observed_positions: Mutex<BTreeMap<NodeId, (MapVersion, Vec<WalPosition>)>>,
}

pub(crate) async fn run_cluster_service(
    running: &RunningNode,
    inbox: Receiver<(NodeId, Bytes)>,
) -> Result<(), NodeError> {
    let RunningNode { agent, cluster, .. } = running;
    let run_infallible_tasks = async {
        futures::join!(
            agent.receive_cluster_messages(inbox, &running.shared.active_runs),
            presence::send_presence(running),
            running.coordinator.run_coordinator(),
            running.ownership_service.run_ownership_tasks(),
            agent.send_reports(),
            running.health.monitor_health(),
            agent.poll_map_without_coordinator(),
            agent.push_map_without_coordinator(),
            cluster.save_changed_maps(),
            agent.announce_new_address(),
            cluster.replace_outdated_addresses(),
            cluster.resolve_peer_addresses(),
        );
        Ok(())
    };
    futures::try_join!(
        run_infallible_tasks,
        cluster.introduce_to_seeds(),
        cluster.watch_for_readmission(),
        follow_cluster_version(&running.node, cluster)
    )
    .map(drop)
}

impl ClusterView {
    pub(crate) fn request_report(&self) {
        self.report_requested.notify_one();
    }

    /// Returns whether no node has answered for several report intervals.
    pub(crate) fn are_reports_unanswered(&self) -> bool {
        self.unanswered_report_count.load(Ordering::Relaxed) > MAX_UNANSWERED_REPORT_COUNT
    }

    fn send_cluster_message(&self, destination: NodeId, message: &ClusterMessage) {
        self.send_encoded_message(destination, codec::encode(message).into());
    }

    fn send_encoded_message(&self, destination: NodeId, payload: Bytes) {
        self.node.workers.send_message(destination, Message::Control(payload));
    }

    /// Sends each node the changes since the version that it has.
    fn send_map_updates(&self, recipients: impl IntoIterator<Item = (NodeId, MapVersion)>) {
        let mut payloads = BTreeMap::<MapVersion, Bytes>::new();
        for (node, version) in recipients {
            let encode = || codec::encode(&ClusterMessage::Update(self.build_map_update(version))).into();
            self.send_encoded_message(node, payloads.entry(version).or_insert_with(encode).clone());
        }
    }

    /// Returns the coordinator, if this node is the coordinator or has recently heard from it.
    pub(crate) fn find_coordinator(&self) -> Option<NodeId> {
        self.find_live_coordinator().map(|coordinator| coordinator.node)
    }

    fn find_live_coordinator(&self) -> Option<Coordinator> {
        let (node, map) = (self.node.config.node_id, self.get_map());
        let own_term = self.coordination.lock().as_ref().map(|coordination| coordination.term);
        let other = self.hint.lock().find_live_coordinator(get_silence_timeout(&map));
        let own = own_term.map(|term| Coordinator { node, term });
        own.into_iter().chain(other.filter(|other| other.node != node)).max_by_key(|claim| claim.term)
    }

    pub(crate) fn build_map_update(&self, base_version: MapVersion) -> MapUpdate {
        let map = self.get_map();
        let changes = if base_version < map.version {
            map.get_changes_since(base_version)
        } else {
            MapChanges { base_version: map.version, version: map.version, ..MapChanges::default() }
        };
        MapUpdate {
            coordinator: self.find_live_coordinator(),
            changes,
            cluster_version: self.node.versions.get_cluster_version(),
        }
    }

    /// Returns the term and the committed state while this node leads the metadata group.
    pub(crate) async fn find_metadata_leadership(&self) -> Option<(Term, ClusterMetadata)> {
        self.node
            .workers
            .call_owner(self.get_map().get_metadata_group(), WorkerRequest::FindLedClusterMetadata)
            .await
    }

    pub(crate) fn has_other_replicas(&self) -> bool {
        self.descriptor.replica_count > 1
    }
}

#[cfg(test)]
pub(crate) fn trace_layouts(tracer: &mut tailwater_layouts::LayoutTracer) {
    tracer.trace_type::<ClusterMessage>("Message::Control");
    ownership::trace_layouts(tracer);
}
