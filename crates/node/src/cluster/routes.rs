//! Spreads the route table from the coordinator to all nodes, and from each node to its workers.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tailwater_placement::{NodeReport, NodeUsage};
use tailwater_types::{NodeId, RouteMap, Slowness, Term};
use tokio::time::Instant;

use super::peer_lists::PeerLists;
use super::route_table::{Endpoint, Readiness, RouteTable, RouteVersion};
use super::{ClusterMessage, ClusterView, get_silence_timeout};
use crate::Impairment;
use crate::local_node::LocalNode;
use crate::worker_request::WorkerRequest;

/// What the coordinator knows about one node's copy.
struct Subscriber {
    version: RouteVersion,
    reported_at: Instant,
    tail_count: u64,
}

#[derive(Default)]
struct RouteState {
    table: RouteTable,
    peers: PeerLists,
    /// Empty unless this node is or was the coordinator.
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// As of this node's last report.
    own_endpoint: Option<Endpoint>,
    is_draining: bool,
    /// What the workers have.
    route_map: Arc<RouteMap>,
}

/// Holds this node's copy of the route table.
pub(crate) struct RoutePublisher {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    state: Mutex<RouteState>,
}

impl RoutePublisher {
    pub(crate) fn new(node: &Arc<LocalNode>, cluster: &Arc<ClusterView>) -> Self {
        Self { node: node.clone(), cluster: cluster.clone(), state: Mutex::default() }
    }

    pub(crate) fn may_eject_itself(&self, slowness: Slowness, is_ejected: bool) -> bool {
        let (node, map, state) = (self.node.config.node_id, self.cluster.get_map(), self.state.lock());
        state.table.may_eject(node, slowness, is_ejected, &map, &state.peers.get_peers(node))
    }

    pub(crate) fn has_other_ready_node(&self) -> bool {
        let state = self.state.lock();
        state.route_map.nodes.iter().any(|(&id, node)| node.is_ready && id != self.node.config.node_id)
    }

    /// Returns this node's endpoint and the version of its table, for a report.
    pub(super) fn update_own_endpoint(
        &self,
        usage: &NodeUsage,
        impairment: Option<Impairment>,
        is_severely_slow: bool,
    ) -> (Endpoint, RouteVersion) {
        let readiness = match impairment {
            _ if usage.is_ready && is_severely_slow => Readiness::AwaitingEjection,
            _ if usage.is_ready => Readiness::Ready,
            Some(Impairment::Slow(slowness)) => Readiness::Ejected(slowness),
            _ => Readiness::Unready,
        };
        let endpoint = Endpoint { url: self.node.config.client_url.as_str().into(), readiness };
        let state = &mut *self.state.lock();
        (state.own_endpoint, state.is_draining) = (Some(endpoint.clone()), usage.is_draining_tails);
        self.publish_route_map(state);
        (endpoint, state.table.get_version())
    }

    pub(super) fn apply_route_changes(&self, source: NodeId, changes: RouteTable) {
        if self.cluster.find_coordinator() == Some(source) {
            let state = &mut *self.state.lock();
            state.table.apply_changes(changes);
            self.publish_route_map(state);
        }
    }

    fn publish_route_map(&self, state: &mut RouteState) {
        let Some(own_endpoint) = &state.own_endpoint else { return };
        let map = self.cluster.get_map();
        state.peers.update_lists(&map);
        let route_map = state.table.build_route_map(
            &map,
            &state.peers,
            self.node.config.node_id,
            own_endpoint,
            state.is_draining,
        );
        if route_map != *state.route_map {
            let unready_nodes = route_map.nodes.iter().filter(|(_, node)| !node.is_ready).map(|(&id, _)| id);
            let unready_nodes = Arc::new(unready_nodes.collect());
            self.node.addresses.update_topology(|topology| topology.unready_nodes = unready_nodes);
            state.route_map = Arc::new(route_map);
            for worker in 0..self.node.config.worker_count {
                self.node.workers.send_request(worker, WorkerRequest::SetRouteMap(state.route_map.clone()));
            }
        }
    }

    pub(super) fn begin_route_term(&self, term: Term) {
        let (map, state) = (self.cluster.get_map(), &mut *self.state.lock());
        state.table.begin_term(term);
        // A node gets the whole table in answer to its first report.
        let version = state.table.get_version();
        let subscribe =
            |(node, _)| (node, Subscriber { version, reported_at: Instant::now(), tail_count: 0 });
        state.subscribers = map.iter_members().map(subscribe).collect();
    }

    pub(super) fn collect_routes(
        &self,
        source: NodeId,
        report: &NodeReport,
        endpoint: Endpoint,
        version: RouteVersion,
    ) {
        let state = &mut *self.state.lock();
        state.subscribers.insert(
            source,
            Subscriber { version, reported_at: Instant::now(), tail_count: report.usage.tail_count },
        );
        state.table.set_endpoint(source, endpoint);
        let get_tail_count =
            |node| state.subscribers.get(&node).map_or(0, |subscriber| subscriber.tail_count);
        state.table.update_drain(source, report, get_tail_count);
        report.groups.iter().for_each(|led| state.table.set_leader(led.group, led.term, source));
    }

    /// Sends each reporting node the changes that it lacks.
    pub(super) fn announce_routes(&self) {
        let (silence_timeout, state) =
            (get_silence_timeout(&self.cluster.get_map()), &mut *self.state.lock());
        for (node, _) in
            state.subscribers.extract_if(.., |_, node| node.reported_at.elapsed() > silence_timeout)
        {
            state.table.mark_unready(node);
        }
        for (&node, subscriber) in
            state.subscribers.iter_mut().filter(|(node, _)| **node != self.node.config.node_id)
        {
            if let Some(changes) = state.table.get_changes_since(subscriber.version) {
                subscriber.version = changes.get_version();
                self.cluster.send_cluster_message(node, &ClusterMessage::Routes(changes));
            }
        }
        self.publish_route_map(state);
    }
}
