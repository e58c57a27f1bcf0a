//! Keeps a node's cluster map current, and runs the planner while the node leads the metadata group.
//!
//! That node is the *coordinator*. Every node reports to it and gets the map's changes in return, so
//! the periodic traffic is a star. Requests and failover use only the cached map.

mod coordinator;
mod drain_plan;
mod hint;
mod map_cache;
mod members;
mod message;
mod peer_lists;
mod presence;
mod queue_delays;
mod route_table;
mod routes;
pub(crate) mod service;
mod timer_handover;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_placement::{
    ClusterDescriptor, ClusterMap, MapChanges, MapVersion, PlannerTimers, get_report_interval,
};
use tailwater_streams::ClusterMetadata;
use tailwater_types::{Bytes, Message, NodeId, Term, codec};
use tokio::sync::Notify;

pub(crate) use self::coordinator::CoordinatorService;
use self::hint::{Coordinator, CoordinatorHint};
pub(crate) use self::map_cache::{CachedMap, load_saved_map};
pub(crate) use self::members::{MAX_POLL_INTERVAL, MIN_POLL_INTERVAL, POLLED_SEED_COUNT};
pub(crate) use self::message::{CheckResult, ClusterMessage, MapUpdate, OwnershipMessage};
pub(crate) use self::presence::pair_generations;
pub(crate) use self::routes::RoutePublisher;
use crate::local_node::LocalNode;
use crate::worker_request::WorkerRequest;

/// The coordinator is lost after this many report intervals without a message from it.
const LOST_COORDINATOR_INTERVAL_COUNT: u32 = 2;
/// Further control messages are dropped. All of them are repeated.
pub(crate) const INBOX_LENGTH: usize = 2048;
/// Covers the detection of a lost coordinator, and a round of map pushes whose calls time out.
const MAX_UNANSWERED_REPORT_COUNT: u64 = 6;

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
    /// Whether over two thirds of the other members have failed their last call since the coordinator was lost.
    are_most_members_silent: AtomicBool,
    /// Present while this node is the coordinator.
    coordination: Mutex<Option<coordinator::Coordination>>,
    /// The last WAL position that each node has sent to this one, with the sender's admission version.
    observed_positions: Mutex<BTreeMap<NodeId, (MapVersion, Vec<presence::ObservedRun>)>>,
    /// The observers to which this node has sent its latest generations, and that have not asked for them since.
    informed_observers: Mutex<BTreeSet<NodeId>>,
    queue_delays: Mutex<queue_delays::QueueDelays>,
    /// This node's uptime at its last answered request for the coordinator's timers, and the answer.
    timers_copy: Mutex<(Duration, PlannerTimers)>,
}

impl ClusterView {
    pub(crate) fn request_report(&self) {
        self.report_requested.notify_one();
    }

    /// Returns whether no node has answered for several report intervals.
    pub(crate) fn are_reports_unanswered(&self) -> bool {
        self.unanswered_report_count.load(Ordering::Relaxed) > MAX_UNANSWERED_REPORT_COUNT
    }

    /// Returns whether this node reaches no coordinator, and has found most members unreachable.
    pub(crate) fn is_in_minority(&self) -> bool {
        self.are_reports_unanswered() && self.are_most_members_silent.load(Ordering::Relaxed)
    }

    pub(crate) fn send_cluster_message(&self, destination: NodeId, message: &ClusterMessage) {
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
        let own_term = self.get_coordinator_term();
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

    fn has_metadata_replica(&self) -> bool {
        let map = self.get_map();
        map.get_group(map.get_metadata_group()).list_nodes().contains(&self.node.config.node_id)
    }

    pub(crate) fn has_other_replicas(&self) -> bool {
        self.descriptor.replica_count > 1
    }
}

pub(crate) fn get_interval(map: &ClusterMap) -> Duration {
    get_report_interval(map.iter_members().count())
}

pub(crate) fn get_silence_timeout(map: &ClusterMap) -> Duration {
    LOST_COORDINATOR_INTERVAL_COUNT * get_interval(map)
}

#[cfg(test)]
pub(crate) fn trace_layouts(tracer: &mut tailwater_layouts::LayoutTracer) {
    tracer.trace_type::<ClusterMessage>("Message::Control");
    tracer.trace_type::<presence::ObservedPositions>("response to GetObservedPosition");
}
