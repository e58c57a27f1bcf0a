//! The state of the whole cluster, for operators.

mod divergence;
mod remedies;
mod settlement;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailwater_placement::{
    ClusterLayout, ClusterMap, GroupReport, Member, MemberState, NodeReport, RemainingSeconds,
};
use tailwater_tiering::Ownership;
use tailwater_types::{ClusterId, GroupId, NodeId, extensible};

use self::divergence::describe_divergences;
use self::remedies::{LeaderlessGroup, describe_lost_majority, list_remedies};
use crate::RELEASE;
use crate::cluster::ClusterView;
use crate::control::ControlRequest;
use crate::local_node::LocalNode;
use crate::ownership::{BucketOwnership, PENDING_PERMIT_REMEDY};
use crate::report::Reporter;

/// Up to this many nodes are asked directly. A larger cluster is described from the coordinator's
/// last reports, if there is a coordinator.
const MAX_POLLED_NODES: usize = 32;
/// Most group IDs in one list.
const MAX_LISTED_GROUP_COUNT: usize = 100;
const CONTESTED_REMEDY: &str = "Groups have no leader, and the bucket is contested. Another copy of the cluster can make \
    current disks count as outdated. Start any stopped nodes, stop that copy, and run `tailwater cluster claim-bucket` first.";

/// A node's answer to [`ControlRequest::GetReport`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StatusReport {
    pub identity: Option<(ClusterId, NodeId)>,
    #[serde(with = "extensible")]
    report: NodeReport,
    /// Only the coordinator knows these.
    unsettled_group_count: Option<usize>,
    remaining_seconds: Option<RemainingSeconds>,
}

impl StatusReport {
    /// Without a `reporter`, as before recovery, the report has only the node's settings.
    pub async fn collect_report(
        node: &LocalNode,
        cluster: Option<&ClusterView>,
        reporter: Option<&Reporter>,
    ) -> Self {
        let config = &node.config;
        Self {
            identity: cluster.map(|cluster| (cluster.descriptor.cluster_id, config.node_id)),
            report: match reporter {
                Some(reporter) => reporter.build_report_with_current_health().await,
                None => NodeReport {
                    accepted_versions: node.versions.get_accepted_range(),
                    release: RELEASE.into(),
                    zone: config.zone.clone(),
                    address: config.address.clone(),
                    remedy: node.start_obstacle.lock().clone(),
                    ..NodeReport::default()
                },
            },
            unsettled_group_count: cluster.and_then(ClusterView::count_unsettled_groups),
            remaining_seconds: cluster.and_then(ClusterView::estimate_remaining_seconds),
        }
    }
}

/// The body of `GET /v1/cluster/status`. The counts of groups exclude the metadata group, except `groups_to_move`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Whether the answering node has a cluster. If not, only `node_id` is set.
    pub initialized: bool,
    /// The answering node.
    pub node_id: u32,
    /// The cluster ID, in hexadecimal.
    pub cluster_id: Option<String>,
    /// The version that selects the formats which the nodes write. `cluster finalize-upgrade` raises it.
    #[serde(default)]
    pub cluster_version: Option<u32>,
    /// The version of the cluster map.
    pub map_version: u64,
    /// The leader of the metadata group.
    pub coordinator: Option<u32>,
    /// Its term, which changes with each election.
    #[serde(default)]
    pub coordinator_term: Option<u64>,
    /// Whether the next node or zone can stop without disturbing clients.
    #[serde(default)]
    pub settled: bool,
    /// Why it has not `settled`.
    #[serde(default)]
    pub unsettled_cause: Option<String>,
    /// Number of groups.
    pub groups_total: usize,
    /// Groups that a reachable node leads.
    pub groups_available: usize,
    /// Groups without a leader, according to every voter that is reachable.
    pub groups_unavailable: usize,
    /// The other groups: no voter is reachable, or one follows a leader that is not.
    pub groups_unknown: usize,
    /// Available groups with fewer healthy voters than `replicas`. This count includes the metadata group.
    pub groups_under_replicated: usize,
    /// Groups that the loss of one zone would stop, if the cluster has several zones.
    pub groups_zone_dependent: usize,
    /// Groups whose replicas are moving.
    pub groups_moving: usize,
    /// Groups that are moving or wait for a move. Absent until a coordinator has a plan.
    pub groups_to_move: Option<usize>,
    /// The coordinator's estimates of when its running work ends.
    #[serde(default)]
    pub remaining_seconds: RemainingSeconds,
    /// The first unavailable groups.
    pub unavailable_group_ids: Vec<u32>,
    /// The first groups whose state is unknown.
    pub unknown_group_ids: Vec<u32>,
    /// The cluster's relation to its prefix in the bucket. Absent until a coordinator has checked it.
    pub bucket_ownership: Option<Ownership>,
    /// Committed objects that the bucket is known to lack. There may be more.
    #[serde(default)]
    pub missing_objects: usize,
    /// The groups whose restore needs an operator, and why.
    #[serde(default)]
    pub restore_errors: BTreeMap<u32, String>,
    /// Why groups wait for an unreachable node or the bucket, and what an operator can do.
    #[serde(default)]
    pub remedies: Vec<String>,
    /// Voters in each group.
    pub replicas: u8,
    /// The layout that the groups have, or are moving to.
    #[serde(default)]
    pub layout: ClusterLayout,
    /// All nodes that are not removed, in ascending order of ID.
    pub nodes: Vec<NodeStatus>,
}

/// A node's role in placement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It holds its share of the replicas.
    Active,
    /// It was silent past the repair timeout.
    Dead,
    /// Its replicas are moving away.
    Draining,
    /// It has no replica left, and may be stopped.
    Drained,
    /// It leaves the cluster once its replicas have moved.
    Removing,
}

/// One node's part of a [`ClusterStatus`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub id: u32,
    /// Its failure domain.
    pub zone: String,
    /// Its peer address.
    pub address: String,
    /// Its role in placement.
    pub state: NodeState,
    /// The newest cluster version that its binary supports, if it has answered.
    #[serde(default)]
    pub version: Option<u32>,
    /// The release of that binary.
    #[serde(default)]
    pub release: Option<String>,
    /// Why the answering node got no report from it.
    #[serde(default)]
    pub connection_error: Option<String>,
    /// Whether it answered. If not, the following fields are zero.
    pub is_reachable: bool,
    /// Whether it passes `/readyz`.
    pub is_ready: bool,
    /// Whether it fails `/readyz` only because it moves its tails before a stop.
    #[serde(default)]
    pub is_stopping: bool,
    /// Whether it fails `/readyz` only because it is slow.
    #[serde(default)]
    pub is_slow: bool,
    /// Groups that it leads.
    pub leader_count: usize,
    /// Requests a second to those groups, weighted by size.
    pub leader_load: u64,
    /// Its open tails.
    #[serde(default)]
    pub tail_count: u64,
    /// Replicas that it holds.
    pub replica_count: usize,
    /// Replicas whose disk may be outdated, as after a reboot.
    #[serde(default)]
    pub unverified_replica_count: usize,
    /// Replicas whose disk is known to be empty, corrupt or outdated.
    #[serde(default)]
    pub lost_replica_count: usize,
    /// Replicas that answer no request, because their state differs from that of a majority.
    #[serde(default)]
    pub diverged_replica_count: usize,
    /// Files with the state of such a replica.
    #[serde(default)]
    pub quarantined_replica_count: usize,
    /// Bytes that count against its hot budget.
    pub untiered_bytes: u64,
    /// Its hot budget.
    pub hot_budget_bytes: u64,
    /// The size of its replicas' rows.
    #[serde(default)]
    pub row_bytes: u64,
    /// The value of `row_bytes` at which the rows alone make its disk full.
    #[serde(default)]
    pub row_capacity_bytes: u64,
    /// Whether it refuses appends for lack of disk space.
    #[serde(default)]
    pub is_disk_full: bool,
    /// The age and the text of its last error from the object store, for five minutes.
    #[serde(default)]
    pub last_store_error: Option<String>,
    /// Sealed segments that it has to upload.
    pub upload_backlog_segments: u64,
}

fn get_node_state(member: &Member, is_used: bool) -> NodeState {
    match member.state {
        MemberState::Active => NodeState::Active,
        MemberState::Dead => NodeState::Dead,
        MemberState::Draining if is_used => NodeState::Draining,
        MemberState::Draining => NodeState::Drained,
        MemberState::Removing | MemberState::Removed => NodeState::Removing,
    }
}

/// Returns whether a process has answered the call that failed with `error`, as with a TLS alert or another version.
/// Its replicas may be serving over established connections.
fn is_rejection(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// What the members have answered.
#[derive(Default)]
struct PollResults {
    reports: BTreeMap<NodeId, NodeReport>,
    errors: BTreeMap<NodeId, io::Error>,
    unsettled_group_count: Option<usize>,
    remaining_seconds: Option<RemainingSeconds>,
}

impl PollResults {
    fn is_rejected_by(&self, node: NodeId) -> bool {
        self.errors.get(&node).is_some_and(is_rejection)
    }

    fn describe_rejections(&self) -> Option<String> {
        let nodes = self.errors.keys().filter(|node| self.is_rejected_by(**node));
        let ids: Vec<_> = nodes.map(|node| node.0).collect();
        (!ids.is_empty()).then(|| {
            format!(
                "The addresses of the nodes {ids:?} answer, but the handshake fails, so their groups may be serving. \
                 Correct the cause that each connection error names."
            )
        })
    }
}

/// Returns whether a voter of `group` knows a live leader, or `None` if no voter has reported on it.
fn has_live_leader(group: GroupId, map: &ClusterMap, reports: &BTreeMap<NodeId, NodeReport>) -> Option<bool> {
    let placement = map.get_group(group);
    let voters = placement.voters.iter().filter(|node| placement.is_lasting_voter(**node));
    // A node that has not recovered yet has no map version, and a report from an older map may omit the group.
    let reports =
        voters.filter_map(|node| reports.get(node)).filter(|report| report.map_version >= placement.version);
    let statements = reports.map(|report| report.leaderless_groups.binary_search(&group).is_err());
    statements.reduce(|first, second| first || second)
}

/// Omits those of `groups` that have an intact sole voter. After a forced recovery, the map names further voters.
fn describe_leaderless_groups<'a>(
    groups: impl Iterator<Item = GroupId>,
    map: &'a ClusterMap,
    reports: &BTreeMap<NodeId, NodeReport>,
) -> Vec<LeaderlessGroup<'a>> {
    let sole_voter_groups: BTreeSet<_> =
        reports.values().flat_map(|report| &report.sole_voter_groups).collect();
    let describe_group = |group| {
        let is_lost = |report: &NodeReport| {
            report.usage.lost_replica_count > 0 && report.intact_groups.binary_search(&group).is_err()
        };
        let placement = map.get_group(group);
        let mut lost_nodes = placement.list_nodes();
        // A node that has yet to load its replicas may be the sole voter, whose replica the others copy.
        let has_starting_node = lost_nodes
            .iter()
            .filter_map(|node| reports.get(node))
            .any(|report| report.usage.worker_count == 0);
        lost_nodes.retain(|node| !has_starting_node && reports.get(node).is_some_and(is_lost));
        LeaderlessGroup { voters: &placement.voters, lost_nodes }
    };
    groups.filter(|group| !sole_voter_groups.contains(group)).map(describe_group).collect()
}

/// Builds a [`ClusterStatus`] from the nodes' reports.
pub(crate) struct StatusCollector {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    ownership: Arc<BucketOwnership>,
}

impl StatusCollector {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        ownership: &Arc<BucketOwnership>,
    ) -> Self {
        Self { node: node.clone(), cluster: cluster.clone(), ownership: ownership.clone() }
    }

    /// Describes the cluster from the last periodic reports, if this node is the coordinator.
    pub(crate) fn build_cached_status(&self) -> Option<ClusterStatus> {
        Some(self.summarize_reports(&PollResults {
            reports: self.cluster.collect_cached_reports()?,
            errors: BTreeMap::new(),
            unsettled_group_count: self.cluster.count_unsettled_groups(),
            remaining_seconds: self.cluster.estimate_remaining_seconds(),
        }))
    }

    /// Describes the cluster. It needs no metadata group. `reporter` is absent before recovery.
    pub(crate) async fn get_cluster_status(&self, reporter: Option<&Reporter>) -> ClusterStatus {
        let nodes: Vec<_> = self.cluster.get_map().iter_members().map(|(node, _)| node).collect();
        if nodes.len() > MAX_POLLED_NODES
            && let Some(status) = self.fetch_cached_status(reporter).await
        {
            return status;
        }
        self.summarize_reports(&self.poll_nodes(nodes, reporter).await)
    }

    /// Returns the coordinator's status with the connection errors of the nodes that do not report to it.
    /// Returns `None` if one of those answers or rejects the call, because the coordinator's remedies assume that they are down.
    async fn fetch_cached_status(&self, reporter: Option<&Reporter>) -> Option<ClusterStatus> {
        let address = self.node.addresses.find_address(self.cluster.find_coordinator()?)?;
        let request = ControlRequest::GetCachedStatus(self.cluster.descriptor.cluster_id);
        let text: String = self.node.call_node(&address, &request).await.ok()?;
        let mut status = serde_json::from_str::<Option<ClusterStatus>>(&text).ok()??;
        let silent_nodes = status.nodes.iter().filter(|node| !node.is_reachable).map(|node| NodeId(node.id));
        let silent_nodes: Vec<_> = silent_nodes.collect();
        let errors = self.poll_nodes(silent_nodes.clone(), reporter).await.errors;
        for node in &mut status.nodes {
            node.connection_error = errors.get(&NodeId(node.id)).map(ToString::to_string);
        }
        status.node_id = self.node.config.node_id.0;
        let is_down = |node| errors.get(node).is_some_and(|error| !is_rejection(error));
        silent_nodes.iter().all(is_down).then_some(status)
    }

    /// This node's own report needs no connection.
    async fn poll_nodes(&self, mut nodes: Vec<NodeId>, reporter: Option<&Reporter>) -> PollResults {
        let (config, cluster_id) = (&self.node.config, self.cluster.descriptor.cluster_id);
        nodes.retain(|node| *node != config.node_id);
        let (own_answer, answers) = futures::join!(
            StatusReport::collect_report(&self.node, Some(&self.cluster), reporter),
            self.node.call_members::<StatusReport>(&nodes, &ControlRequest::GetReport),
        );
        let mut results = PollResults::default();
        for (node, answer) in nodes.into_iter().zip(answers).chain([(config.node_id, Ok(own_answer))]) {
            let check_identity = |answer: StatusReport| match answer.identity {
                Some(identity) if identity == (cluster_id, node) => Ok(answer),
                Some((cluster_id, node)) => Err(io::Error::other(format!(
                    "node {node} of cluster {cluster_id} answers at its address"
                ))),
                None => Err(io::Error::other("a node without a cluster answers at its address")),
            };
            match answer.and_then(check_identity) {
                Ok(answer) => {
                    results.unsettled_group_count =
                        results.unsettled_group_count.or(answer.unsettled_group_count);
                    results.remaining_seconds = results.remaining_seconds.or(answer.remaining_seconds);
                    results.reports.insert(node, answer.report);
                }
                Err(error) => drop(results.errors.insert(node, error)),
            }
        }
        results
    }

    fn summarize_reports(&self, results: &PollResults) -> ClusterStatus {
        let (map, reports) = (&*self.cluster.get_map(), &results.reports);
        let mut claims: Vec<_> = reports
            .iter()
            .flat_map(|(&node, report)| report.groups.iter().map(move |group| (node, group)))
            .collect();
        claims.sort_by_key(|(_, report)| report.term);
        let mut leaders: BTreeMap<GroupId, (NodeId, &GroupReport)> =
            claims.into_iter().map(|(node, report)| (report.group, (node, report))).collect();
        let metadata_group = map.get_metadata_group();
        let metadata_leader = leaders.remove(&metadata_group);
        let (coordinator, coordinator_term) =
            metadata_leader.map(|(node, report)| (node.0, report.term.0)).unzip();
        let (waiting_groups, leaders): (BTreeMap<_, _>, BTreeMap<_, _>) =
            leaders.into_iter().partition(|(_, (node, _))| reports[node].usage.awaits_permit);
        let (unavailable_ids, unknown_ids): (Vec<_>, Vec<_>) =
            (0..metadata_group.0).filter(|&id| !leaders.contains_key(&GroupId(id))).partition(|&id| {
                waiting_groups.contains_key(&GroupId(id))
                    || has_live_leader(GroupId(id), map, reports) == Some(false)
            });
        let stream_groups = &map.groups[..metadata_group.0 as usize];
        let nodes = self.describe_nodes(map, results);
        let is_available = leaders.len() == stream_groups.len() && coordinator.is_some();
        let groups = unavailable_ids.iter().chain(&unknown_ids).map(|&id| GroupId(id));
        let groups = groups.chain(coordinator.is_none().then_some(metadata_group));
        // Commands that can lose data are advised only for groups and nodes that show no sign of serving.
        let groups = groups.filter(|&group| {
            (waiting_groups.contains_key(&group) || has_live_leader(group, map, reports) != Some(true))
                && !map.get_group(group).list_nodes().into_iter().any(|node| results.is_rejected_by(node))
        });
        let leaderless_groups = describe_leaderless_groups(groups, map, reports);
        let mut assessed_nodes = nodes.clone();
        assessed_nodes.retain(|node| !results.is_rejected_by(NodeId(node.id)));
        let mut remedies =
            if is_available { Vec::new() } else { list_remedies(&assessed_nodes, &leaderless_groups) };
        remedies.extend(reports.values().filter_map(|report| report.remedy.clone()));
        // A superseded cluster has no leaders either, and its ownership names the remedy.
        if remedies.is_empty() && !self.ownership.is_superseded_by_heartbeat() {
            remedies.extend(describe_lost_majority(&assessed_nodes, &leaderless_groups));
        }
        // `cluster recover` refuses in this state, and the claim may let the replicas vote again.
        let is_contested = self.ownership.get_bucket_ownership() == Some(Ownership::Contested);
        let has_lost_replica = leaderless_groups.iter().any(|group| !group.lost_nodes.is_empty());
        if is_contested && coordinator.is_some() && has_lost_replica {
            remedies = vec![CONTESTED_REMEDY.into()];
        }
        remedies.extend(results.describe_rejections());
        remedies.extend(describe_divergences(reports));
        remedies.extend((!waiting_groups.is_empty()).then(|| PENDING_PERMIT_REMEDY.into()));
        let rollback_observer = if self.ownership.get_bucket_ownership() == Some(Ownership::RolledBack) {
            Some("the coordinator".into())
        } else {
            let observers = reports.iter().filter(|(_, report)| report.usage.is_bucket_rolled_back);
            let ids: Vec<_> = observers.map(|(node, _)| node.0).collect();
            (!ids.is_empty()).then(|| format!("the nodes {ids:?}"))
        };
        remedies.extend(rollback_observer.map(|observer| {
            format!(
                "The bucket lacks the cluster's last heartbeat, as seen from {observer}. Correct \
                 object_store.url, or copy the cluster's prefix from the bucket's latest state. If that is lost, run \
                 `tailwater cluster claim-bucket --accept-loss`."
            )
        }));
        // An active member that stays unreachable becomes dead.
        let stopped_nodes = nodes.iter().filter(|node| !node.is_reachable && node.state != NodeState::Active);
        let stopped_ids: Vec<_> = stopped_nodes.map(|node| node.id).collect();
        if !stopped_ids.is_empty() && reports.values().any(|report| report.usage.awaits_retention) {
            remedies.push(format!(
                "The configured streams.retention is not in effect, because the unreachable nodes {stopped_ids:?} may \
                 have a longer one. Start, replace or remove them."
            ));
        }
        if let Some(epoch) = self.ownership.fences.find_unaccepted_copy_epoch() {
            let source = self.cluster.descriptor.restore_source;
            remedies.push(format!(
                "The cluster was recovered from copies, so no object is merged, erased or deleted. Once the original \
                 directories are no longer needed, restart every node with tiering.accepted_epoch={}.",
                source.map_or(0, |source| source.count_used_epochs()) + epoch
            ));
        }
        let missing_objects = reports.values().map(|report| report.usage.missing_object_count).sum();
        if missing_objects > 0 {
            remedies.push(format!(
                "The bucket lacks at least {missing_objects} committed objects, so reads of their bytes can fail. \
                 Correct object_store.url, or copy the objects from the bucket that the cluster has used before. \
                 If they are lost, `tailwater cluster claim-bucket --accept-loss` frees the names of archived streams in them."
            ));
        }
        let status = ClusterStatus {
            initialized: true,
            settled: false,
            unsettled_cause: None,
            node_id: self.node.config.node_id.0,
            cluster_id: Some(self.cluster.descriptor.cluster_id.to_string()),
            cluster_version: reports.values().map(|report| report.accepted_versions.oldest.0).max(),
            map_version: map.version,
            coordinator,
            coordinator_term,
            groups_total: stream_groups.len(),
            groups_available: leaders.len(),
            groups_unavailable: unavailable_ids.len(),
            groups_unknown: unknown_ids.len(),
            groups_under_replicated: leaders
                .values()
                .chain(&metadata_leader)
                .filter(|(_, report)| report.is_under_replicated(map.replica_count))
                .count(),
            groups_zone_dependent: map.count_zone_dependent_groups(),
            groups_moving: stream_groups.iter().filter(|placement| placement.is_moving()).count(),
            groups_to_move: results.unsettled_group_count,
            remaining_seconds: results.remaining_seconds.unwrap_or_default(),
            unavailable_group_ids: unavailable_ids.into_iter().take(MAX_LISTED_GROUP_COUNT).collect(),
            unknown_group_ids: unknown_ids.into_iter().take(MAX_LISTED_GROUP_COUNT).collect(),
            bucket_ownership: self.ownership.get_bucket_ownership(),
            missing_objects,
            restore_errors: reports
                .values()
                .flat_map(|report| &report.restore_errors)
                .map(|(group, cause)| (group.0, cause.clone()))
                .collect(),
            replicas: map.replica_count,
            layout: map.get_layout(),
            remedies,
            nodes,
        };
        let unsettled_cause = settlement::find_unsettled_cause(&status, reports);
        ClusterStatus { settled: unsettled_cause.is_none(), unsettled_cause, ..status }
    }

    fn describe_nodes(&self, map: &ClusterMap, results: &PollResults) -> Vec<NodeStatus> {
        let used_nodes = map.list_used_nodes();
        let describe_node = |(node, member): (NodeId, &Member)| {
            let report = results.reports.get(&node);
            let usage = report.map(|report| report.usage).unwrap_or_default();
            let led_groups = report.iter().flat_map(|report| &report.groups);
            let led_groups = led_groups.filter(|report| report.group != map.get_metadata_group());
            NodeStatus {
                id: node.0,
                zone: member.zone.clone(),
                address: self.node.addresses.find_address(node).unwrap_or_default(),
                state: get_node_state(member, used_nodes.contains(&node)),
                version: report.map(|report| report.accepted_versions.newest.0),
                release: report.map(|report| report.release.clone()),
                connection_error: results.errors.get(&node).map(ToString::to_string),
                is_reachable: report.is_some(),
                is_ready: usage.is_ready,
                is_stopping: usage.is_draining_tails,
                is_slow: usage.is_ejected,
                leader_count: led_groups.clone().count(),
                leader_load: led_groups.map(|report| u64::from(report.load)).sum(),
                tail_count: usage.tail_count,
                replica_count: usage.replica_count,
                unverified_replica_count: usage.unverified_replica_count,
                lost_replica_count: usage.lost_replica_count,
                diverged_replica_count: report.map_or(0, |report| report.diverged_groups.len()),
                quarantined_replica_count: usage.quarantined_replica_count,
                untiered_bytes: usage.untiered_bytes,
                hot_budget_bytes: usage.hot_budget_bytes,
                row_bytes: usage.row_bytes,
                row_capacity_bytes: usage.row_capacity_bytes,
                is_disk_full: usage.is_disk_full,
                last_store_error: report.and_then(|report| report.last_store_error.clone()),
                upload_backlog_segments: usage.upload_backlog_segments,
            }
        };
        map.iter_members().map(describe_node).collect()
    }
}
