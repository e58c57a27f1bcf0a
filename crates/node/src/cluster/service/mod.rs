//! What every node does: report to the coordinator, and exchange map changes with whoever answers.

mod presence;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use tailwater_placement::{MemberState, NodeReport};
use tailwater_types::{Bytes, NodeId, extensible};
use tokio::sync::mpsc::Receiver;
use tokio::time::{sleep, timeout};

pub(crate) use self::presence::send_presence;
use super::{
    CachedMap, ClusterMessage, ClusterView, MapUpdate, RoutePublisher, get_interval, get_silence_timeout,
};
use crate::active_runs::ActiveRuns;
use crate::control::ControlRequest;
use crate::health::HealthMonitor;
use crate::local_node::LocalNode;
use crate::ownership::service::OwnershipService;
use crate::report::Reporter;

/// A node that leads a moving group reports this many times as often.
const MOVE_REPORT_FACTOR: u32 = 5;
/// A `flush_interval` below one second shortens the report interval in proportion, down to this factor.
const MIN_FLUSH_FACTOR: f64 = 0.1;
/// A node offers its map to this many members in each report interval.
const MAP_PUSH_BATCH_LENGTH: usize = 8;

/// Sends this node's reports, and handles the cluster messages that it receives.
pub(crate) struct ClusterAgent {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    routes: Arc<RoutePublisher>,
    health: Arc<HealthMonitor>,
    reporter: Arc<Reporter>,
    ownership_service: Arc<OwnershipService>,
}

impl ClusterAgent {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        routes: &Arc<RoutePublisher>,
        health: &Arc<HealthMonitor>,
        reporter: &Arc<Reporter>,
        ownership_service: &Arc<OwnershipService>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            routes: routes.clone(),
            health: health.clone(),
            reporter: reporter.clone(),
            ownership_service: ownership_service.clone(),
        }
    }

    pub(crate) async fn receive_cluster_messages(
        &self,
        mut inbox: Receiver<(NodeId, Bytes)>,
        active_runs: &ActiveRuns,
    ) {
        while let Some((source, payload)) = inbox.recv().await {
            match extensible::decode(&payload) {
                // An answer would reach its successor. The sender polls for the map instead, and then exits.
                Ok(ClusterMessage::Report { admission_version, .. })
                    if self.cluster.get_map().is_readmitted(source, admission_version) => {}
                // A second process must not take over the messages for a running one.
                Ok(ClusterMessage::Report { report, .. })
                    if active_runs.has_other_active_run(source, report.run_id)
                        && self.node.addresses.find_address(source).as_ref() != Some(&report.address) => {}
                Ok(ClusterMessage::Report { report, map_checksum, endpoint, route_version, .. }) => {
                    if self.cluster.is_coordinator() {
                        self.record_answer(source);
                        self.routes.collect_routes(source, &report, endpoint, route_version);
                    }
                    self.answer_report(source, report, map_checksum)
                }
                Ok(ClusterMessage::Update(update)) => {
                    if update.coordinator.is_some() {
                        self.record_answer(source);
                    }
                    let source_version = update.changes.version;
                    self.apply_map_update(Some(source), update);
                    // After a forced recovery, a node can know a newer map than the coordinator.
                    if source_version < self.cluster.get_map().version {
                        self.cluster.send_map_updates([(source, source_version)]);
                    }
                }
                Ok(ClusterMessage::Routes(changes)) => self.routes.apply_route_changes(source, changes),
                Ok(ClusterMessage::Ownership(message)) => {
                    self.ownership_service.receive_ownership_message(source, message)
                }
                Ok(ClusterMessage::Presence(presence)) => {
                    self.cluster.record_presence(source, presence, active_runs)
                }
                Ok(ClusterMessage::GenerationsRequest) => {
                    _ = self.cluster.informed_observers.lock().remove(&source)
                }
                Ok(ClusterMessage::QueueDelay(delay)) => self.cluster.answer_queue_delay(source, delay),
                Ok(ClusterMessage::MedianQueueDelay(median)) => {
                    self.cluster.record_median_queue_delay(median)
                }
                Ok(ClusterMessage::TimersRequest(request)) => {
                    self.cluster.answer_timers_request(source, request)
                }
                Ok(ClusterMessage::Timers(request, timers)) => {
                    self.cluster.record_timers(source, request, timers)
                }
                Err(error) => tracing::debug!(%source, %error, "ignoring an unknown control message"),
            }
        }
    }

    fn answer_report(&self, source: NodeId, report: NodeReport, map_checksum: u32) {
        self.node.addresses.set_address(source, &report.address);
        self.node.versions.record_announcement(report.accepted_versions.oldest);
        let (cached, mut version) = (self.cluster.get_cached_map(), report.map_version);
        if let Some(coordination) = self.cluster.coordination.lock().as_mut() {
            if version == cached.map.version && map_checksum != cached.checksum {
                version = 0;
            }
            if !report.usage.is_ready {
                self.ownership_service.share_running_session(source, report.run_id);
            }
            coordination.add_report(source, report, cached.map.version);
        }
        self.cluster.send_map_updates([(source, version)]);
    }

    fn record_answer(&self, source: NodeId) {
        if source != self.node.config.node_id {
            self.cluster.unanswered_report_count.store(0, Ordering::Relaxed);
        }
    }

    fn apply_map_update(&self, source: Option<NodeId>, update: MapUpdate) {
        let MapUpdate { coordinator, changes, cluster_version } = update;
        self.node.versions.record_announcement(cluster_version);
        let map = self.cluster.get_map();
        let has_gap = changes.base_version > map.version;
        if let Some(map) = map.apply_changes(changes) {
            self.cluster.install_map(CachedMap::new(map));
        }
        let Some(coordinator) = coordinator else { return };
        let is_new = self.cluster.hint.lock().record_claim(coordinator, source, get_silence_timeout(&map));
        let is_from_coordinator =
            source == Some(coordinator.node) && self.cluster.find_live_coordinator() == Some(coordinator);
        if is_from_coordinator && !has_gap {
            self.node.versions.record_confirmation();
            self.reporter.confirm_map();
        }
        if is_new || (is_from_coordinator && has_gap) {
            self.cluster.request_report();
        }
    }

    pub(crate) async fn send_reports(&self) {
        for attempt in 0usize.. {
            let cached = self.cluster.get_cached_map();
            let report = self.reporter.build_report().await;
            let map = self.cluster.get_map();
            let is_moving = report.groups.iter().any(|report| map.get_group(report.group).is_moving());
            let destination = self.cluster.find_coordinator().unwrap_or_else(|| {
                let voters = map.get_group(map.get_metadata_group()).list_nodes();
                self.cluster.hint.lock().take_untried_node().unwrap_or(voters[attempt % voters.len()])
            });
            let (endpoint, route_version) = self.routes.update_own_endpoint(
                &report.usage,
                self.health.get_impairment(),
                self.health.is_severely_slow(),
            );
            // A sole voter stays the coordinator while it is cut off, so only other nodes' reports answer its own.
            let needs_peer = !self.cluster.has_other_replicas() && map.iter_members().nth(1).is_some();
            if destination != self.node.config.node_id || needs_peer {
                self.cluster.unanswered_report_count.fetch_add(1, Ordering::Relaxed);
            } else if self.cluster.find_coordinator() == Some(destination) {
                self.cluster.unanswered_report_count.store(0, Ordering::Relaxed);
            }
            self.cluster.send_cluster_message(
                destination,
                &ClusterMessage::Report {
                    report,
                    map_checksum: cached.checksum,
                    endpoint,
                    route_version,
                    admission_version: self.node.get_admission_version(),
                },
            );
            self.cluster
                .report_queue_delay(destination, self.health.get_limits().leader_capacity.commit_delay);
            self.cluster.request_timers(destination);

            // The jitter spreads the reports that one announcement has synchronized.
            let jitter = 0.75 + 0.25 * self.node.generate_random_fraction();
            let interval =
                get_interval(&map).mul_f64(jitter) / if is_moving { MOVE_REPORT_FACTOR } else { 1 };
            // A trim waits for a heartbeat with the upload, which the coordinator learns from a report.
            let flush_factor = self.node.get_flush_interval().as_secs_f64().clamp(MIN_FLUSH_FACTOR, 1.0);
            let short_interval = if is_moving { interval } else { interval.mul_f64(flush_factor) };
            let mut request = pin!(self.cluster.report_requested.notified());
            // The count of unanswered reports detects a partition, so it must grow at the usual rate.
            if timeout(short_interval, &mut request).await.is_err()
                && short_interval < interval
                && self.cluster.unanswered_report_count.load(Ordering::Relaxed) > 0
            {
                timeout(interval - short_interval, request).await.ok();
            }
        }
    }

    /// While the coordinator is lost, asks seeds and members in turn. After a long absence, the
    /// metadata group may have left every node that the cached map names for it.
    /// A removed node always asks, because messages for its ID go to a node that joins with it.
    pub(crate) async fn poll_map_without_coordinator(&self) {
        let cluster_id = self.cluster.descriptor.cluster_id;
        for attempt in 0usize.. {
            sleep(get_interval(&self.cluster.get_map())).await;
            let map = self.cluster.get_map();
            let is_removed = map.get_member_state(self.node.config.node_id) == MemberState::Removed;
            if self.cluster.find_coordinator().is_some() && !is_removed {
                continue;
            }
            let addresses: Vec<_> = if attempt % 2 == 0 && !self.node.config.seeds.is_empty() {
                self.node.config.seeds.clone()
            } else {
                map.iter_members().filter_map(|(node, _)| self.node.addresses.find_address(node)).collect()
            };
            let Some(address) =
                addresses.get(self.node.generate_random_number() as usize % addresses.len().max(1))
            else {
                continue;
            };
            let request = ControlRequest::GetMapUpdate { cluster_id, base_version: map.version };
            if let Ok(Some(update)) = self.node.call_node(address, &request).await {
                self.apply_map_update(None, update);
            }
        }
    }

    /// While the coordinator is lost, sends the map to members with an older one. They may know no node that runs,
    /// and would plan a forced recovery without the others' replicas.
    pub(crate) async fn push_map_without_coordinator(&self) {
        let cluster_id = self.cluster.descriptor.cluster_id;
        let (mut silent_nodes, mut confirming_nodes) = (BTreeSet::new(), BTreeSet::new());
        for round in self.node.config.node_id.0 as usize.. {
            sleep(get_interval(&self.cluster.get_map())).await;
            if self.cluster.find_coordinator().is_some() {
                silent_nodes.clear();
                confirming_nodes.clear();
                self.cluster.are_most_members_silent.store(false, Ordering::Relaxed);
                continue;
            }
            let request =
                &ControlRequest::GetMapUpdate { cluster_id, base_version: self.cluster.get_map().version };
            let nodes = self.node.addresses.list_nodes();
            let batches: Vec<_> = nodes.chunks(MAP_PUSH_BATCH_LENGTH).collect();
            let batch = batches[round % batches.len()];
            // The few nodes that are cut off together with this one must not keep it ready.
            let silent_count = nodes.iter().filter(|node| silent_nodes.contains(*node)).count();
            let counts_answers = 3 * silent_count <= 2 * (nodes.len() - 1);
            self.cluster.are_most_members_silent.store(!counts_answers, Ordering::Relaxed);
            let pushes = batch.iter().map(|&node| self.push_map(node, request, counts_answers));
            for (&node, version) in batch.iter().zip(join_all(pushes.collect::<Vec<_>>()).await) {
                _ = if version.is_some() { silent_nodes.remove(&node) } else { silent_nodes.insert(node) };
                confirming_nodes.extend(
                    version.filter(|&version| version <= self.cluster.get_map().version).map(|_| node),
                );
            }
            // No move starts without a coordinator, and most members know of no later one than this node.
            if 2 * confirming_nodes.len() > nodes.len() {
                self.reporter.confirm_map();
            }
        }
    }

    /// Returns the map version of `node` if it answers. With `counts_answers`, that shows that this node is not cut off.
    async fn push_map(
        &self,
        node: NodeId,
        request: &ControlRequest,
        counts_answers: bool,
    ) -> Option<tailwater_placement::MapVersion> {
        let address = self.node.addresses.find_address(node)?;
        let MapUpdate { changes, .. } = self.node.call_node::<Option<_>>(&address, request).await.ok()??;
        if counts_answers {
            self.record_answer(node);
        }
        if changes.version < self.cluster.get_map().version {
            self.cluster.send_map_updates([(node, changes.version)]);
        }
        Some(changes.version)
    }

    /// While the map has another address for this node, tells its seeds and replication peers directly.
    pub(crate) async fn announce_new_address(&self) {
        let node_id = self.node.config.node_id;
        let request =
            ControlRequest::Introduce(self.node.build_introduction(Some(self.cluster.descriptor.cluster_id)));
        loop {
            let map = self.cluster.get_map();
            if map
                .iter_members()
                .all(|(node, member)| node != node_id || member.address == self.node.config.address)
            {
                return;
            }
            let shared_groups = map.iter_groups().filter(|(group, placement)| {
                *group == map.get_metadata_group() || placement.list_nodes().contains(&node_id)
            });
            let peers: BTreeSet<_> =
                shared_groups.flat_map(|(_, placement)| placement.list_nodes()).collect();
            let mut addresses: Vec<_> =
                peers.into_iter().filter_map(|node| self.node.addresses.find_address(node)).collect();
            addresses.extend_from_slice(&self.node.config.seeds);
            addresses.sort_unstable();
            addresses.dedup();
            for introduction in self.node.call_nodes(&addresses, &request).await.into_iter().flatten() {
                self.cluster.record_address(&introduction);
            }
            sleep(get_interval(&map)).await;
        }
    }
}
