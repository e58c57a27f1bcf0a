//! Keeps a node's cluster map current, and runs the planner while the node leads the metadata group.
//!
//! That node is the *coordinator*. Every node reports to it and gets the map's changes in return, so
//! the periodic traffic is a star. Requests and failover use only the cached map.

mod agent;
mod coordinator;
mod hint;
mod map_cache;
mod members;
mod ownership;
mod report;
mod route_table;
mod routes;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_placement::{MapChanges, MapVersion, NodeReport};
use tailwater_types::{Bytes, Message, NodeId, codec};
use tokio::sync::Notify;
use tokio::sync::mpsc::Receiver;

use self::hint::{Coordinator, CoordinatorHint};
pub(crate) use self::map_cache::{CachedMap, collect_zones};
pub(crate) use self::ownership::ServingPermit;
pub(crate) use self::report::RejoinProgress;
use self::route_table::{Endpoint, RouteTable, RouteVersion};
pub use self::status::{ClusterStatus, NodeState, NodeStatus};
use crate::dispatch::SERVICE_WORKER;
use crate::mailbox::Event;
use crate::{Node, NodeError};

/// Further control messages are dropped. All of them are repeated.
pub(crate) const INBOX_LENGTH: usize = 2048;

/// The content of a [`Message::Control`].
#[derive(Debug, Serialize, Deserialize)]
enum ClusterMessage {
    /// Any node answers it with an `Update`.
    Report {
        report: NodeReport,
        map_checksum: u32,
        endpoint: Endpoint,
        route_version: RouteVersion,
    },
    /// An answer, or the coordinator's announcement of a change.
    Update(MapUpdate),
    Ownership(ownership::OwnershipMessage),
    /// The coordinator's changes to the route table.
    Routes(RouteTable),
}

/// What one node can tell another about the map.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MapUpdate {
    /// The coordinator, as far as the sender knows.
    coordinator: Option<Coordinator>,
    /// Leads to the sender's version.
    changes: MapChanges,
}

/// A node's view of the cluster.
#[derive(Default)]
pub(crate) struct ClusterState {
    /// Present once the node has a cluster.
    map: Mutex<Option<Arc<CachedMap>>>,
    map_changed: Notify,
    hint: Mutex<CoordinatorHint>,
    report_requested: Notify,
    pub rejoin_progress: Mutex<RejoinProgress>,
    routes: Mutex<routes::RouteState>,
    load_meter: Mutex<report::LoadMeter>,
    ownership: ownership::OwnershipState,
    /// Present while this node is the coordinator.
    coordination: Mutex<Option<coordinator::Coordination>>,
}

pub(crate) async fn run_cluster_service(
    node: &Node,
    inbox: Receiver<(NodeId, Bytes)>,
) -> Result<(), NodeError> {
    let run_infallible_tasks = async {
        futures::join!(
            node.receive_cluster_messages(inbox),
            node.run_coordinator(),
            node.run_ownership_tasks(),
            node.send_reports(),
            node.monitor_health(),
            node.poll_map_without_coordinator(),
            node.save_changed_maps(),
            node.announce_new_address(),
        );
        Ok(())
    };
    futures::try_join!(run_infallible_tasks, node.introduce_to_seeds()).map(drop)
}

impl Node {
    pub(crate) fn request_report(&self) {
        self.cluster.report_requested.notify_one();
    }

    fn send_cluster_message(&self, destination: NodeId, message: &ClusterMessage) {
        self.send_encoded_message(destination, codec::encode(message).into());
    }

    fn send_encoded_message(&self, destination: NodeId, payload: Bytes) {
        self.mailboxes.push_event(SERVICE_WORKER.into(), Event::Send(destination, Message::Control(payload)));
    }

    /// Sends each node the changes since the version that it has.
    fn send_map_updates(&self, recipients: impl IntoIterator<Item = (NodeId, MapVersion)>) {
        let mut payloads = BTreeMap::<MapVersion, Bytes>::new();
        for (node, version) in recipients {
            let encode = || codec::encode(&ClusterMessage::Update(self.build_map_update(version))).into();
            self.send_encoded_message(node, payloads.entry(version).or_insert_with(encode).clone());
        }
    }
}
