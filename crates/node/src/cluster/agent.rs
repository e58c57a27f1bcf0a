//! What every node does: report to the coordinator, and exchange map changes with whoever answers.

use std::time::Duration;

use tailwater_placement::{ClusterMap, MapChanges, MapVersion, NodeReport, get_report_interval};
use tailwater_types::{Bytes, NodeId, codec};
use tokio::sync::mpsc::Receiver;
use tokio::time::{sleep, timeout};

use super::{CachedMap, ClusterMessage, Coordinator, MapUpdate};
use crate::Node;
use crate::control::ControlRequest;

/// A node that leads a moving group reports this many times as often.
const MOVE_REPORT_FACTOR: u32 = 5;
/// The coordinator is lost after this many report intervals without a message from it.
const LOST_COORDINATOR_INTERVAL_COUNT: u32 = 2;

pub(super) fn get_interval(map: &ClusterMap) -> Duration {
    get_report_interval(map.iter_members().count())
}

pub(super) fn get_silence_timeout(map: &ClusterMap) -> Duration {
    LOST_COORDINATOR_INTERVAL_COUNT * get_interval(map)
}

impl Node {
    pub(super) async fn receive_cluster_messages(&self, mut inbox: Receiver<(NodeId, Bytes)>) {
        while let Some((source, payload)) = inbox.recv().await {
            match codec::decode(&payload) {
                Ok(ClusterMessage::Report { report, map_checksum, endpoint, route_version }) => {
                    if self.cluster.coordination.lock().is_some() {
                        self.collect_routes(source, &report, endpoint, route_version);
                    }
                    self.answer_report(source, report, map_checksum)
                }
                Ok(ClusterMessage::Update(update)) => {
                    let source_version = update.changes.version;
                    self.apply_map_update(Some(source), update);
                    // After a forced recovery, a node can know a newer map than the coordinator.
                    if source_version < self.get_map().version {
                        self.send_map_updates([(source, source_version)]);
                    }
                }
                Ok(ClusterMessage::Routes(changes)) => self.apply_route_changes(source, changes),
                Ok(ClusterMessage::Ownership(message)) => self.receive_ownership_message(source, message),
                Err(error) => tracing::warn!(%source, %error, "ignoring a control message"),
            }
        }
    }

    fn answer_report(&self, source: NodeId, report: NodeReport, map_checksum: u32) {
        self.addresses.set_address(source, &report.address);
        let (cached, mut version) = (self.get_cached_map(), report.map_version);
        if let Some(coordination) = self.cluster.coordination.lock().as_mut() {
            if version == cached.map.version && map_checksum != cached.checksum {
                version = 0;
            }
            if !report.usage.is_ready {
                self.share_running_session(source);
            }
            coordination.add_report(source, report, cached.map.version);
        }
        self.send_map_updates([(source, version)]);
    }

    /// Returns the coordinator, if this node is the coordinator or has recently heard from it.
    pub(crate) fn find_coordinator(&self) -> Option<NodeId> {
        self.find_live_coordinator().map(|coordinator| coordinator.node)
    }

    fn find_live_coordinator(&self) -> Option<Coordinator> {
        let (node, map) = (self.config.node_id, self.get_cluster_map()?);
        let own_term = self.cluster.coordination.lock().as_ref().map(|coordination| coordination.term);
        let other = self.cluster.hint.lock().find_live_coordinator(get_silence_timeout(&map));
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
        MapUpdate { coordinator: self.find_live_coordinator(), changes }
    }

    fn apply_map_update(&self, source: Option<NodeId>, MapUpdate { coordinator, changes }: MapUpdate) {
        let map = self.get_map();
        let has_gap = changes.base_version > map.version;
        if let Some(map) = map.apply_changes(changes) {
            self.install_map(CachedMap::new(map));
        }
        let Some(coordinator) = coordinator else { return };
        let is_new = self.cluster.hint.lock().record_claim(coordinator, source, get_silence_timeout(&map));
        let is_from_coordinator =
            source == Some(coordinator.node) && self.find_live_coordinator() == Some(coordinator);
        if is_from_coordinator && !has_gap {
            self.confirm_map();
        }
        if is_new || (is_from_coordinator && has_gap) {
            self.request_report();
        }
    }

    pub(super) async fn send_reports(&self) {
        for attempt in 0usize.. {
            let cached = self.get_cached_map();
            let report = self.build_report().await;
            let map = self.get_map();
            let is_moving = report.groups.iter().any(|report| map.get_group(report.group).is_moving());
            let destination = self.find_coordinator().unwrap_or_else(|| {
                let voters = map.get_group(map.get_metadata_group()).list_nodes();
                self.cluster.hint.lock().take_untried_node().unwrap_or(voters[attempt % voters.len()])
            });
            let (endpoint, route_version) = self.update_own_endpoint(report.usage.is_ready);
            self.send_cluster_message(
                destination,
                &ClusterMessage::Report { report, map_checksum: cached.checksum, endpoint, route_version },
            );

            // The jitter spreads the reports that one announcement has synchronized.
            let jitter = 0.75 + 0.25 * self.generate_random_fraction();
            let interval =
                get_interval(&map).mul_f64(jitter) / if is_moving { MOVE_REPORT_FACTOR } else { 1 };
            timeout(interval, self.cluster.report_requested.notified()).await.ok();
        }
    }

    /// While the coordinator is lost, asks seeds and members in turn. After a long absence, the
    /// metadata group may have left every node that the cached map names for it.
    pub(super) async fn poll_map_without_coordinator(&self) {
        let cluster_id = self.get_descriptor().expect("the node has joined a cluster").cluster_id;
        for attempt in 0usize.. {
            sleep(get_interval(&self.get_map())).await;
            if self.find_coordinator().is_some() {
                continue;
            }
            let map = self.get_map();
            let addresses: Vec<_> = if attempt % 2 == 0 && !self.config.seeds.is_empty() {
                self.config.seeds.clone()
            } else {
                map.iter_members().filter_map(|(node, _)| self.addresses.find_address(node)).collect()
            };
            let Some(address) =
                addresses.get(self.generate_random_number() as usize % addresses.len().max(1))
            else {
                continue;
            };
            let request = ControlRequest::GetMapUpdate { cluster_id, base_version: map.version };
            if let Ok(Some(update)) = self.call_node(address, &request).await {
                self.apply_map_update(None, update);
            }
        }
    }

    /// While the map has another address for this node, tells its seeds and replication peers directly.
    pub(super) async fn announce_new_address(&self) {
        let node_id = self.config.node_id;
        let request = ControlRequest::Introduce(self.build_introduction());
        loop {
            let map = self.get_map();
            if map
                .iter_members()
                .all(|(node, member)| node != node_id || member.address == self.config.address)
            {
                return;
            }
            let shared_groups = map.iter_groups().filter(|(group, placement)| {
                *group == map.get_metadata_group() || placement.list_nodes().contains(&node_id)
            });
            let peers: std::collections::BTreeSet<_> =
                shared_groups.flat_map(|(_, placement)| placement.list_nodes()).collect();
            let mut addresses: Vec<_> =
                peers.into_iter().filter_map(|node| self.addresses.find_address(node)).collect();
            addresses.extend_from_slice(&self.config.seeds);
            addresses.sort_unstable();
            addresses.dedup();
            for introduction in self.call_nodes(&addresses, &request).await.into_iter().flatten() {
                self.record_address(&introduction);
            }
            sleep(get_interval(&map)).await;
        }
    }
}
