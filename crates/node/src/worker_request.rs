//! Everything that node-wide tasks ask of a worker.

use std::sync::Arc;

use futures::channel::oneshot::{self, Sender};
use tailwater_placement::ClusterMap;
use tailwater_replication::{
    DependentCounts, ForcedEpoch, GroupStatus, ReplicaReport, ShardHealth, ShardStats, UncommittedPage,
    ZoneMap,
};
use tailwater_router::RouterStats;
use tailwater_streams::{ClusterMetadata, Command, GroupTime};
use tailwater_tiering::ProposalResult;
use tailwater_trust::{DirectoryState, ReplicaGenerations, VoteRestriction};
use tailwater_types::{GroupId, LogIndex, MemberGeneration, Message, NodeId, RouteMap, Term, VersionRange};

use crate::checkpoint::{Capture, capture_next_groups};
use crate::cluster::{ShardSummary, summarize_shard};
use crate::dispatch::SERVICE_WORKER;
use crate::jobs::JobResult;
use crate::latency_stats::{ShardLatency, measure_shard_latency};
use crate::status::count_backlog_segments;
use crate::tiering_host::{LedGroupReport, report_led_groups};
use crate::worker::ShardContext;
use crate::{Event, Mailboxes};

/// A request to one worker. The [`Sender`], if there is one, receives the result.
pub enum WorkerRequest {
    SetMap { map: Arc<ClusterMap>, changed_groups: Arc<[GroupId]>, zones: ZoneMap },
    SetRouteMap(Arc<RouteMap>),
    SetAcceptedVersions(VersionRange),
    Propose(GroupId, Term, Command, Sender<ProposalResult>),

    BeginCheckpoint(Sender<()>),
    CaptureGroups(Sender<Vec<Capture>>),
    FinishCheckpoint(Sender<()>),

    RepairReplica(GroupId),
    RepairUnreadableReplica(GroupId),
    FenceReplica { group: GroupId, epoch: u32 },
    ForceRecovery(GroupId, ForcedEpoch),
    ListReplicaReports(Sender<Vec<ReplicaReport>>),
    ReadUncommittedPage(GroupId, LogIndex, Sender<Option<UncommittedPage>>),
    ListGenerations(NodeId, Sender<Vec<(GroupId, MemberGeneration)>>),
    FindSupersededGroup(Vec<(GroupId, MemberGeneration)>, Sender<Option<GroupId>>),
    TrustDisk(Sender<usize>),
    SetDirectoryState(DirectoryState, VoteRestriction, Sender<DependentCounts>),
    ListOwnGenerations(Sender<ReplicaGenerations>),

    FindLedClusterMetadata(Sender<Option<(Term, ClusterMetadata)>>),
    ReportLedGroups(Sender<LedGroupReport>),
    ReadGroupTime(GroupId, Sender<Option<GroupTime>>),
    ListGroupStatuses(Sender<Vec<GroupStatus>>),
    SummarizeShard(Sender<ShardSummary>),
    GetHealth(Sender<ShardHealth>),
    GetStats(Sender<(ShardStats, RouterStats)>),
    CountBacklogSegments(Sender<u64>),
    MeasureLatency(Sender<ShardLatency>),
}

impl WorkerRequest {
    /// Executes the request on the worker's thread.
    pub(crate) fn execute_request(self, context: &mut ShardContext) {
        let shard = &mut context.shard;
        match self {
            Self::SetMap { map, changed_groups, zones } => {
                shard.set_zones(zones);
                changed_groups.iter().for_each(|&group| context.set_placement(group, map.get_group(group)));
            }
            Self::SetRouteMap(route_map) => context.router.set_route_map(route_map),
            Self::SetAcceptedVersions(versions) => shard.set_accepted_versions(versions),
            Self::Propose(group, term, command, sender) => {
                shard.propose_command(group, term, command, context.proposals.register_sender(sender));
            }

            Self::BeginCheckpoint(sender) => {
                shard.begin_checkpoint();
                send_reply(sender, ());
            }
            Self::CaptureGroups(sender) => send_reply(sender, capture_next_groups(context)),
            Self::FinishCheckpoint(sender) => {
                shard.finish_checkpoint();
                send_reply(sender, ());
            }

            Self::RepairReplica(group) => shard.repair_replica(group),
            Self::RepairUnreadableReplica(group) => shard.repair_unreadable_replica(group),
            Self::FenceReplica { group, epoch } => shard.fence_replica(group, epoch),
            Self::ForceRecovery(group, forced) => shard.force_recovery(group, forced),
            Self::ListReplicaReports(sender) => send_reply(sender, shard.list_replica_reports()),
            Self::ReadUncommittedPage(group, after_index, sender) => {
                send_reply(sender, shard.read_uncommitted_page(group, after_index));
            }
            Self::ListGenerations(node, sender) => send_reply(sender, shard.list_generations(node)),
            Self::FindSupersededGroup(members, sender) => {
                send_reply(sender, shard.find_superseded_group(&members))
            }
            Self::TrustDisk(sender) => send_reply(sender, shard.trust_disk()),
            Self::SetDirectoryState(state, restriction, sender) => {
                send_reply(sender, shard.set_directory_state(state, restriction))
            }
            Self::ListOwnGenerations(sender) => send_reply(sender, shard.list_own_generations()),

            Self::FindLedClusterMetadata(sender) => send_reply(sender, shard.find_led_cluster_metadata()),
            Self::ReportLedGroups(sender) => send_reply(sender, report_led_groups(context)),
            Self::ReadGroupTime(group, sender) => send_reply(sender, shard.read_group_time(group)),
            Self::ListGroupStatuses(sender) => send_reply(sender, shard.iter_group_statuses().collect()),
            Self::SummarizeShard(sender) => send_reply(sender, summarize_shard(context)),
            Self::GetHealth(sender) => send_reply(sender, shard.get_health()),
            Self::GetStats(sender) => send_reply(sender, (shard.get_stats(), context.router.get_stats())),
            Self::CountBacklogSegments(sender) => send_reply(sender, count_backlog_segments(context)),
            Self::MeasureLatency(sender) => send_reply(sender, measure_shard_latency(context)),
        }
    }
}

/// The requester may have been cancelled.
fn send_reply<T>(sender: Sender<T>, result: T) {
    sender.send(result).ok();
}

/// The node-wide tasks' access to the workers. A worker handles its input in the order of the calls.
#[derive(Clone)]
pub(crate) struct Workers {
    pub mailboxes: Mailboxes,
}

impl Workers {
    /// Returns the worker that owns the replica of `group`.
    pub fn get_owner(&self, group: GroupId) -> usize {
        group.get_worker(self.mailboxes.get_worker_count()).into()
    }

    pub fn send_request(&self, worker: usize, request: WorkerRequest) {
        self.mailboxes.push_event(worker, Event::Request(Box::new(request)));
    }

    pub fn send_to_owner(&self, group: GroupId, request: WorkerRequest) {
        self.send_request(self.get_owner(group), request);
    }

    pub fn send_job_result(&self, worker: usize, result: JobResult) {
        self.mailboxes.push_event(worker, Event::JobResult(Box::new(result)));
    }

    /// Sends `message` to `destination` through the transport of [`SERVICE_WORKER`].
    pub fn send_message(&self, destination: NodeId, message: Message) {
        self.mailboxes.push_event(SERVICE_WORKER.into(), Event::Send(destination, message));
    }

    /// Queues a request at once, and returns its result. Never completes if the worker has stopped.
    pub fn call_worker<T>(
        &self,
        worker: usize,
        build_request: impl FnOnce(Sender<T>) -> WorkerRequest,
    ) -> impl Future<Output = T> {
        let (sender, receiver) = oneshot::channel();
        self.send_request(worker, build_request(sender));
        async move {
            match receiver.await {
                Ok(result) => result,
                Err(oneshot::Canceled) => std::future::pending().await,
            }
        }
    }

    /// Calls the owner of `group`.
    pub fn call_owner<T>(
        &self,
        group: GroupId,
        build_request: impl FnOnce(Sender<T>) -> WorkerRequest,
    ) -> impl Future<Output = T> {
        self.call_worker(self.get_owner(group), build_request)
    }

    /// Calls every worker, and returns the results in the order of the workers.
    pub async fn call_all<T>(&self, build_request: impl Fn(Sender<T>) -> WorkerRequest) -> Vec<T> {
        let workers = 0..self.mailboxes.get_worker_count();
        let calls: Vec<_> = workers.map(|worker| self.call_worker(worker, &build_request)).collect();
        futures::future::join_all(calls).await
    }

    /// Proposes a maintenance command if this node leads `group` in `term`.
    pub async fn propose_command(&self, group: GroupId, term: Term, command: Command) -> ProposalResult {
        let (sender, receiver) = oneshot::channel();
        self.send_to_owner(group, WorkerRequest::Propose(group, term, command, sender));
        receiver.await.unwrap_or(ProposalResult::Unknown)
    }

    pub async fn list_group_statuses(&self) -> Vec<GroupStatus> {
        self.call_all(WorkerRequest::ListGroupStatuses).await.concat()
    }
}
