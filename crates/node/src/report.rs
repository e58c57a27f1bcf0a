//! Describes this node and the groups that it leads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_placement::{ClusterMap, GroupPlacement, GroupReport, MemberState, NodeReport, NodeUsage};
use tailwater_raft::has_quorum;
use tailwater_replication::{GroupStatus, MAX_LEADER_RETURN_DELAY};
use tailwater_types::{GroupId, NodeId, Priority, SegmentId};
use tokio::time::Instant;

use crate::cluster::ClusterView;
use crate::directory_check::DirectoryCheck;
use crate::health::HealthMonitor;
use crate::impairment::Impairment;
use crate::local_node::LocalNode;
use crate::ownership::{BucketOwnership, ServingPermit};
use crate::retention::RetentionAgreement;
use crate::run_history::set_flag_file;
use crate::shared::Shared;
use crate::worker_request::{ShardSummary, WorkerRequest};

const STOPPING_CAUSE: &str = "the node is shutting down";
const MIN_LOAD_WINDOW: Duration = Duration::from_millis(500);

/// Turns the led groups' request counters into rates.
#[derive(Default)]
struct LoadMeter {
    measured_at: Option<Instant>,
    /// The counter and the rate at `measured_at`.
    groups: BTreeMap<GroupId, (u64, u32)>,
}

impl LoadMeter {
    fn measure_loads(&mut self, led_groups: &[GroupStatus]) {
        let elapsed = self.measured_at.map_or(Duration::MAX, |time| time.elapsed());
        if elapsed < MIN_LOAD_WINDOW {
            return;
        }
        let measure = |status: &GroupStatus| {
            let previous_count =
                self.groups.get(&status.group).map_or(status.load_count, |&(count, _)| count);
            let rate = status.load_count.saturating_sub(previous_count) as f64 / elapsed.as_secs_f64();
            (status.group, (status.load_count, rate.round() as u32))
        };
        self.groups = led_groups.iter().map(measure).collect();
        self.measured_at = Some(Instant::now());
    }

    fn get_load(&self, group: GroupId) -> u32 {
        self.groups.get(&group).map_or(0, |&(_, rate)| rate)
    }
}

/// How far a node that started with an untrusted disk has come. Its cached map may be as old as the disk.
#[derive(Default)]
pub(crate) enum RejoinProgress {
    #[default]
    Finished,
    AwaitingCoordinator,
    /// The groups, moving or not, in which the node may be a voter that has lost its data.
    Verifying(BTreeSet<GroupId>),
}

impl RejoinProgress {
    /// Exists until the rejoin has finished. The replicas cannot show that, because some may be missing.
    pub(crate) const PATH: &str = "rejoining";
}

fn list_leaderless_groups(node: NodeId, map: &ClusterMap, summaries: &[ShardSummary]) -> Vec<GroupId> {
    let mut has_leader = vec![false; map.groups.len()];
    for group in summaries.iter().flat_map(|summary| &summary.groups_with_leader) {
        has_leader[group.0 as usize] = true;
    }
    let groups = map.iter_groups().filter(|(_, placement)| placement.is_lasting_voter(node));
    groups.map(|(group, _)| group).filter(|group| !has_leader[group.0 as usize]).collect()
}

fn describe_group(
    leader: NodeId,
    status: GroupStatus,
    load: u32,
    first_uncommitted_segment: Option<SegmentId>,
) -> GroupReport {
    let GroupStatus { group, term, membership, healthy_followers, is_membership_committed, .. } = status;
    let is_unhealthy = |node: &NodeId| *node != leader && !healthy_followers.contains(node);
    GroupReport {
        group,
        term,
        unhealthy_voters: membership.voters.iter().copied().filter(is_unhealthy).collect(),
        is_settled: is_membership_committed
            && membership.outgoing_voters.is_empty()
            && membership.learners.is_empty(),
        voters: membership.voters,
        load,
        first_uncommitted_segment,
    }
}

/// Builds this node's reports, and decides its readiness.
pub(crate) struct Reporter {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    ownership: Arc<BucketOwnership>,
    shared: Arc<Shared>,
    health: Arc<HealthMonitor>,
    directory_check: Arc<DirectoryCheck>,
    retention: Arc<RetentionAgreement>,
    rejoin_progress: Mutex<RejoinProgress>,
    /// When every voter had first caught up. Until then, stopping another node can stop a group.
    catch_up_time: OnceLock<Instant>,
    load_meter: Mutex<LoadMeter>,
}

impl Reporter {
    #[expect(clippy::too_many_arguments, reason = "each is a dependency of the service")]
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        ownership: &Arc<BucketOwnership>,
        shared: &Arc<Shared>,
        health: &Arc<HealthMonitor>,
        directory_check: &Arc<DirectoryCheck>,
        retention: &Arc<RetentionAgreement>,
        rejoin_progress: RejoinProgress,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            ownership: ownership.clone(),
            shared: shared.clone(),
            health: health.clone(),
            directory_check: directory_check.clone(),
            retention: retention.clone(),
            rejoin_progress: Mutex::new(rejoin_progress),
            catch_up_time: OnceLock::new(),
            load_meter: Mutex::default(),
        }
    }

    /// Records that the current map is as new as that of the coordinator, or without one, of most members.
    pub(crate) fn confirm_map(&self) {
        let mut progress = self.rejoin_progress.lock();
        if matches!(*progress, RejoinProgress::AwaitingCoordinator) {
            let map = self.cluster.get_map();
            let groups = map
                .iter_groups()
                .filter(|(_, placement)| placement.list_nodes().contains(&self.node.config.node_id));
            *progress = RejoinProgress::Verifying(groups.map(|(group, _)| group).collect());
        }
    }

    /// Replicas that a later move adds or removes do not count, so rebalancing leaves a node ready.
    fn count_missing_voters(&self, map: &ClusterMap, summaries: &[ShardSummary]) -> usize {
        let node_id = self.node.config.node_id;
        let mut is_verified = vec![false; map.groups.len()];
        for group in summaries.iter().flat_map(|summary| &summary.verified_groups) {
            is_verified[group.0 as usize] = true;
        }
        let is_missing = |(group, placement): &(GroupId, &GroupPlacement)| {
            !is_verified[group.0 as usize] && placement.is_lasting_voter(node_id)
        };
        let missing_count = map.iter_groups().filter(is_missing).count();
        let mut progress = self.rejoin_progress.lock();
        match &mut *progress {
            RejoinProgress::Finished => missing_count,
            RejoinProgress::AwaitingCoordinator => missing_count.max(1),
            RejoinProgress::Verifying(groups) => {
                groups.retain(|&group| {
                    !is_verified[group.0 as usize] && map.get_group(group).list_nodes().contains(&node_id)
                });
                let unverified_count = groups.len();
                if unverified_count == 0 {
                    *progress = RejoinProgress::Finished;
                    let (environment, disk) = (&self.node.environment, self.node.environment.disk.clone());
                    let remove_file = move || set_flag_file(&*disk, RejoinProgress::PATH, false);
                    environment.executor.spawn(Priority::Checkpoint, Box::new(remove_file));
                }
                missing_count.max(unverified_count)
            }
        }
    }

    /// Returns the number of groups in which this node should be a verified voter, and is not.
    pub(crate) async fn get_missing_voter_count(&self) -> usize {
        let summaries = self.node.workers.call_all(WorkerRequest::SummarizeShard).await;
        self.count_missing_voters(&self.cluster.get_map(), &summaries)
    }

    fn describe_unreadiness(&self, map: &ClusterMap, summaries: &[ShardSummary]) -> Option<String> {
        let obstacle = self.describe_obstacle(map, summaries);
        self.health.tail_drain.find_period().map_or(obstacle, |_| Some(STOPPING_CAUSE.into()))
    }

    /// Returns why the node should not get writes either.
    fn describe_obstacle(&self, map: &ClusterMap, summaries: &[ShardSummary]) -> Option<String> {
        let missing_voter_count = self.count_missing_voters(map, summaries);
        let lagging_count: usize = summaries.iter().map(|summary| summary.initially_lagging_count).sum();
        if missing_voter_count + lagging_count == 0 {
            self.catch_up_time.get_or_init(Instant::now);
        }
        let is_catching_up = self.catch_up_time.get().is_none();
        let impairment = self.health.get_impairment();
        match map.get_member_state(self.node.config.node_id) {
            MemberState::Draining | MemberState::Removing => Some("the node is being drained".into()),
            MemberState::Removed => Some("the node is not a member of the cluster".into()),
            _ if self.health.is_stopping() => Some(STOPPING_CAUSE.into()),
            _ if let Some(remedy) = self.directory_check.describe_copy() => Some(remedy),
            // Unverified replicas wait for the same cause as the permit.
            _ if matches!(impairment, Some(Impairment::AwaitingPermit | Impairment::Superseded)) => {
                impairment.map(|cause| cause.to_string())
            }
            _ if missing_voter_count > 0 => Some(match *self.rejoin_progress.lock() {
                RejoinProgress::AwaitingCoordinator => {
                    "the node's replicas are not verified until a coordinator or most nodes have confirmed which ones it holds".into()
                }
                _ => format!("{missing_voter_count} replicas are not verified yet"),
            }),
            // A minority keeps its leaderships and tails, because only it can serve the groups whose quorum it has.
            MemberState::Active | MemberState::Dead => impairment
                .or(self.cluster.is_in_minority().then_some(Impairment::CutOff))
                .or(is_catching_up.then_some(Impairment::CatchingUp))
                .map(|cause| cause.to_string()),
        }
    }

    /// After [`MAX_LEADER_RETURN_DELAY`], a group stays away because this node is slow.
    fn is_reclaiming_groups(&self, map: &ClusterMap, summaries: &[ShardSummary]) -> bool {
        let is_preferred = |group: GroupId| {
            group != map.get_metadata_group() && map.get_group(group).voters[0] == self.node.config.node_id
        };
        let led_groups = summaries.iter().flat_map(|summary| &summary.led_groups);
        self.catch_up_time.get().is_none_or(|time| time.elapsed() < MAX_LEADER_RETURN_DELAY)
            && led_groups.filter(|status| is_preferred(status.group)).count()
                < map.iter_groups().filter(|(group, _)| is_preferred(*group)).count()
    }

    /// Returns why a load balancer should not send requests to this node, if there is a cause.
    pub(crate) async fn find_unready_cause(&self) -> Option<String> {
        let map = self.cluster.get_map();
        let summaries = self.node.workers.call_all(WorkerRequest::SummarizeShard).await;
        self.health.assess_health().await;
        self.describe_unreadiness(&map, &summaries)
    }

    /// Like [`Self::build_report`], but assesses the node's health first, as [`Self::find_unready_cause`] does.
    pub(crate) async fn build_report_with_current_health(&self) -> NodeReport {
        self.health.assess_health().await;
        self.build_report().await
    }

    pub(crate) async fn build_report(&self) -> NodeReport {
        let (zone, address) = (self.node.config.zone.clone(), self.node.config.address.clone());
        let shared = &self.shared;
        // Every worker has received this map before it handles the call.
        let map = self.cluster.get_map();
        let summaries = self.node.workers.call_all(WorkerRequest::SummarizeShard).await;
        let unverified_replica_count: usize =
            summaries.iter().map(|summary| summary.unverified_replica_count).sum();
        let mut lost_replica_count: usize = summaries.iter().map(|summary| summary.lost_replica_count).sum();
        let replica_count = summaries.iter().map(|summary| summary.replica_count).sum();
        // No leader creates a sole voter's replica on an empty disk.
        let is_sole_voter = |placement: &&GroupPlacement| {
            placement.voters[..] == [self.node.config.node_id] && !placement.is_moving()
        };
        let stream_groups = &map.groups[..map.get_metadata_group().0 as usize];
        lost_replica_count +=
            stream_groups.iter().filter(is_sole_voter).count().saturating_sub(replica_count);
        let disk_space = *shared.disk_space.lock();
        let (obstacle, is_draining) =
            (self.describe_obstacle(&map, &summaries), self.health.tail_drain.find_period().is_some());
        let is_slow = matches!(self.health.get_impairment(), Some(Impairment::Slow(_)));
        let usage = NodeUsage {
            is_ready: obstacle.is_none() && !is_draining,
            is_draining_tails: obstacle.is_none() && is_draining,
            is_ejected: is_slow && !is_draining && self.catch_up_time.get().is_some(),
            is_reclaiming_groups: self.is_reclaiming_groups(&map, &summaries),
            tail_count: self.health.tail_drain.iter_tail_counts().sum::<usize>() as u64,
            awaits_permit: self.ownership.get_serving_permit() == ServingPermit::Pending,
            awaits_retention: self.retention.is_pending(),
            is_bucket_rolled_back: self.ownership.is_bucket_rolled_back(),
            worker_count: summaries.len(),
            replica_count,
            unverified_replica_count,
            lost_replica_count,
            missing_object_count: shared.tiering.count_missing_objects(),
            untiered_bytes: shared.store.get_stats().untiered_bytes,
            hot_budget_bytes: self.node.get_hot_budget_bytes(),
            row_bytes: disk_space.rows.live_bytes,
            row_capacity_bytes: disk_space.get_row_capacity_bytes(),
            is_disk_full: disk_space.is_full(),
            upload_backlog_segments: summaries.iter().map(|summary| summary.upload_backlog_segments).sum(),
            quarantined_replica_count: shared.disk_health.quarantine.get_file_count(),
        };
        let leaderless_groups = list_leaderless_groups(self.node.config.node_id, &map, &summaries);
        let mut intact_groups = Vec::new();
        for summary in summaries.iter().filter(|_| lost_replica_count > 0) {
            intact_groups.extend(&summary.intact_groups);
        }
        intact_groups.sort_unstable();
        let sole_voter_groups = (summaries.iter().flat_map(|summary| &summary.leaderless_memberships))
            .filter(|(_, membership)| has_quorum(membership, |node| node == self.node.config.node_id))
            .map(|(group, _)| *group)
            .filter(|group| lost_replica_count == 0 || intact_groups.binary_search(group).is_ok())
            .collect();
        let first_segments: BTreeMap<_, _> =
            summaries.iter().flat_map(|summary| &summary.first_uncommitted_segments).copied().collect();
        let diverged_groups =
            summaries.iter().flat_map(|summary| &summary.diverged_groups).copied().collect();
        let led_groups: Vec<_> = summaries.into_iter().flat_map(|summary| summary.led_groups).collect();
        let conflicting_groups = led_groups
            .iter()
            .filter_map(|status| status.has_state_conflict.then_some(status.group))
            .collect();
        let mut load_meter = self.load_meter.lock();
        load_meter.measure_loads(&led_groups);
        let groups = led_groups.into_iter().map(|status| {
            let load = load_meter.get_load(status.group);
            let first_segment = first_segments.get(&status.group).copied();
            describe_group(self.node.config.node_id, status, load, first_segment)
        });
        let groups: Vec<_> = groups.collect();
        let unhealthy_voters: BTreeSet<_> =
            groups.iter().flat_map(|group| &group.unhealthy_voters).copied().collect();
        let heartbeat_ages = (unhealthy_voters.into_iter())
            .filter_map(|node| Some((node, shared.active_runs.find_heartbeat_age(node)?)))
            .collect();
        NodeReport {
            last_store_error: self.node.monitored_store.describe_last_error(),
            map_version: map.version,
            accepted_versions: self.node.versions.get_accepted_range(),
            release: crate::RELEASE.into(),
            zone,
            address,
            usage,
            groups,
            leaderless_groups,
            intact_groups,
            sole_voter_groups,
            restore_errors: shared.tiering.get_restore_errors(),
            remedy: self.directory_check.describe_remedy(),
            run_id: self.node.environment.run_id,
            diverged_groups,
            conflicting_groups,
            heartbeat_ages,
        }
    }
}
