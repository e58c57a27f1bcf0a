//! What the leader of the metadata group does: plan, commit each new map, and announce it.
//!
//! Only this task proposes maps, in one term, after all earlier terms are applied, and one
//! map at a time. So each committed map derives from the previous one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use tailwater_placement::{
    ClusterMap, MapChanges, MapVersion, MemberChange, MemberChangeError, NodeReport, Planner, PlannerTimers,
    RemainingSeconds,
};
use tailwater_streams::{ClusterMetadata, Command};
use tailwater_tiering::ProposalResult;
use tailwater_types::{NodeId, Term};
use tokio::time::{Instant, sleep};

use super::{CachedMap, ClusterView, RoutePublisher, get_interval};
use crate::local_node::LocalNode;

const PLANS_PER_REPORT_INTERVAL: u32 = 5;
/// How often a node with a replica of the metadata group checks whether it leads.
const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;

type ChangeResult = Result<(), MemberChangeError>;

/// The state of one term as coordinator.
pub(super) struct Coordination {
    pub term: Term,
    planner: Planner,
    start_time: Instant,
    /// The version that each node has, or has been sent.
    sent_versions: BTreeMap<NodeId, MapVersion>,
    requests: Vec<(MemberChange, oneshot::Sender<ChangeResult>)>,
}

impl Coordination {
    /// The caller sends `node` the changes through `sent_version`.
    pub fn add_report(&mut self, node: NodeId, report: NodeReport, sent_version: MapVersion) {
        self.sent_versions.insert(node, sent_version);
        self.planner.add_report(node, report, self.start_time.elapsed());
    }

    /// Dropping the sender tells the requester to retry.
    pub fn queue_request(&mut self, change: MemberChange) -> oneshot::Receiver<ChangeResult> {
        let (sender, receiver) = oneshot::channel();
        if self.requests.len() < MAX_QUEUED_REQUEST_COUNT {
            self.requests.push((change, sender));
        }
        receiver
    }
}

/// Returns the nodes that must learn of `changes` at once. The others learn with their next report.
fn list_affected_nodes(previous_map: &ClusterMap, changes: &MapChanges) -> BTreeSet<NodeId> {
    if !changes.members.is_empty() || changes.settings.is_some() {
        return previous_map.iter_members().map(|(node, _)| node).collect();
    }
    let placements =
        changes.groups.iter().flat_map(|(&group, placement)| [placement, previous_map.get_group(group)]);
    placements.flat_map(|placement| placement.list_nodes()).collect()
}

/// Acts as the coordinator while this node leads the metadata group.
pub(crate) struct CoordinatorService {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    routes: Arc<RoutePublisher>,
}

impl CoordinatorService {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        routes: &Arc<RoutePublisher>,
    ) -> Self {
        Self { node: node.clone(), cluster: cluster.clone(), routes: routes.clone() }
    }

    pub(crate) async fn run_coordinator(&self) {
        loop {
            if let Some((term, ClusterMetadata { cluster_map: encoding, .. })) =
                self.cluster.find_metadata_leadership().await
            {
                // The group holds no map until the first change.
                match (!encoding.is_empty()).then(|| CachedMap::decode(&encoding)).transpose() {
                    Ok(committed_map) => {
                        committed_map.into_iter().for_each(|cached| self.cluster.install_map(cached));
                        self.coordinate_cluster(term).await;
                    }
                    Err(cause) => tracing::error!(cause, "cannot use the cluster map in the metadata group"),
                }
            }
            let (map, has_replica) = (self.cluster.get_map(), self.cluster.has_metadata_replica());
            sleep(if has_replica { LEADERSHIP_POLL_INTERVAL } else { get_interval(&map) }).await;
        }
    }

    /// Returns when `term` has ended.
    async fn coordinate_cluster(&self, term: Term) {
        let map = self.cluster.get_map();
        tracing::info!(%term, map_version = map.version, "coordinating the cluster");
        let timers = self.cluster.take_recent_timers();
        *self.cluster.coordination.lock() = Some(Coordination {
            term,
            planner: Planner::resume_timers(self.node.config.tuning.planner, &map, &timers, Duration::ZERO),
            start_time: Instant::now(),
            sent_versions: BTreeMap::new(),
            requests: Vec::new(),
        });
        self.cluster.send_map_updates(map.iter_members().map(|(node, _)| (node, map.version)));
        self.routes.begin_route_term(term);
        self.cluster.request_report();
        loop {
            sleep(get_interval(&self.cluster.get_map()) / PLANS_PER_REPORT_INTERVAL).await;
            if self
                .cluster
                .find_metadata_leadership()
                .await
                .is_none_or(|(current_term, _)| current_term != term)
            {
                break;
            }
            self.routes.announce_routes();
            self.run_planner(term).await;
        }
        *self.cluster.coordination.lock() = None;
    }

    fn update_coordination<T>(&self, update: impl FnOnce(&mut Coordination) -> T) -> T {
        update(
            self.cluster.coordination.lock().as_mut().expect("only the coordinator task ends a coordination"),
        )
    }

    async fn run_planner(&self, term: Term) {
        let map = self.cluster.get_map();
        let (changes, results, senders) = self.update_coordination(|coordination| {
            let (requests, senders): (Vec<_>, Vec<_>) = coordination.requests.drain(..).unzip();
            let (changes, results) =
                coordination.planner.plan_changes(&map, &requests, coordination.start_time.elapsed());
            (changes, results, senders)
        });
        if changes.is_empty() || self.commit_changes(term, &map, changes).await {
            senders.into_iter().zip(results).for_each(|(sender, result)| drop(sender.send(result)));
        }
    }

    async fn commit_changes(&self, term: Term, map: &ClusterMap, changes: MapChanges) -> bool {
        let cached =
            CachedMap::new(map.apply_changes(changes.clone()).expect("the changes derive from the map"));
        let command = Command::SetClusterMap(cached.encoding.clone());
        if self.node.workers.propose_command(map.get_metadata_group(), term, command).await
            != ProposalResult::Accepted
        {
            return false;
        }
        for (node, member) in &changes.members {
            tracing::info!(%node, state = ?member.state, member.zone, member.address, "changed a member");
        }
        if let Some(settings) = &changes.settings {
            tracing::info!(?settings, "changed the cluster's settings");
        }
        self.cluster.install_map(cached);
        let recipients: Vec<_> = self.update_coordination(|coordination| {
            coordination.sent_versions.retain(|node, _| map.members.contains_key(node));
            let nodes = list_affected_nodes(map, &changes).into_iter();
            nodes
                .map(|node| {
                    (node, coordination.sent_versions.insert(node, changes.version).unwrap_or(map.version))
                })
                .collect()
        });
        self.cluster.send_map_updates(recipients);
        true
    }
}

impl ClusterView {
    /// Returns `None` unless this node is the coordinator.
    pub(crate) fn get_coordinator_term(&self) -> Option<Term> {
        self.coordination.lock().as_ref().map(|coordination| coordination.term)
    }

    pub(crate) fn is_coordinator(&self) -> bool {
        self.coordination.lock().is_some()
    }

    /// Returns the nodes' latest reports, if this node is the coordinator.
    pub(crate) fn collect_cached_reports(&self) -> Option<BTreeMap<NodeId, NodeReport>> {
        let map = self.get_map();
        Some(self.coordination.lock().as_ref()?.planner.collect_reports(&map))
    }

    /// Returns `None` unless this node is the coordinator.
    pub(super) fn collect_timers(&self) -> Option<PlannerTimers> {
        let (map, coordination) = (self.get_map(), self.coordination.lock());
        coordination
            .as_ref()
            .map(|current| current.planner.collect_timers(&map, current.start_time.elapsed()))
    }

    /// Returns how many groups are moving or wait for a move, if this node is the coordinator and knows.
    pub(crate) fn count_unsettled_groups(&self) -> Option<usize> {
        let map = self.get_map();
        self.coordination.lock().as_ref()?.planner.count_unsettled_groups(&map)
    }

    /// Returns `None` unless this node is the coordinator.
    pub(crate) fn estimate_remaining_seconds(&self) -> Option<RemainingSeconds> {
        let map = self.get_map();
        Some(self.coordination.lock().as_ref()?.planner.estimate_remaining_seconds(&map))
    }
}
