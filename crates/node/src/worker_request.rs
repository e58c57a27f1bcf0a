//! Everything that node-wide tasks ask of a worker or return to it.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot::Sender;
use tailwater_placement::ClusterMap;
use tailwater_raft::TermReport;
use tailwater_replica_store::StagedSnapshot;
use tailwater_replication::{
    DependentCounts, ForcedEpoch, GroupCapture, GroupStatus, LookupTicket, QueryTicket, ReadTicket,
    ReceiptTicket, ReplicaReport, ShardHealth, ShardStats, StoredJobId, StoredReadFailure, UncommittedPage,
    ZoneMap,
};
use tailwater_router::RouterStats;
use tailwater_streams::archive::ArchiveLookup;
use tailwater_streams::{ClusterMetadata, Command, GroupTime, RowLoad};
use tailwater_tiering::{LedGroup, ProposalResult};
use tailwater_trust::{ReplicaGenerations, ReplicaVerdicts, Successor};
use tailwater_types::{
    Answer, Bytes, GroupId, LatencyHistogram, LogIndex, MemberGeneration, Membership, NodeId, Outcome,
    QuorumTime, ReadPage, RouteMap, SegmentId, Term, VersionRange,
};

/// The generations that some logs record for each node.
pub(crate) type GenerationsByNode = Vec<(NodeId, Vec<(GroupId, MemberGeneration)>)>;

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
    ListGenerations(Vec<NodeId>, Sender<GenerationsByNode>),
    ListTermReports(NodeId, Sender<Vec<(GroupId, TermReport)>>),
    FindSupersededGroup(Vec<(GroupId, MemberGeneration)>, Sender<Option<GroupId>>),
    TrustDisk(Sender<usize>),
    SetDirectoryState(ReplicaVerdicts, Sender<DependentCounts>),
    FindSuccessor(ReplicaVerdicts, Sender<Option<Successor>>),
    ListOwnGenerations(Sender<ReplicaGenerations>),
    ListIntactGenerations(Sender<ReplicaGenerations>),

    FindLedClusterMetadata(Sender<Option<(Term, ClusterMetadata)>>),
    ReportLedGroups(Sender<LedGroupReport>),
    ReadGroupTime(GroupId, Sender<Option<GroupTime>>),
    NeedsExhaustedFollower(GroupId, Sender<bool>),
    ListGroupStatuses(Sender<Vec<GroupStatus>>),
    SummarizeShard(Sender<ShardSummary>),
    GetHealth(Sender<ShardHealth>),
    GetStats(Sender<(ShardStats, RouterStats)>),
    CountBacklogSegments(Sender<u64>),
    MeasureLatency(Sender<ShardLatency>),
}

/// A group's capture, with the snapshot if its action is to install one.
pub(crate) type Capture = (GroupCapture, Option<StagedSnapshot>);

/// A shard's time, its peers' greatest retention in milliseconds, and the groups that it leads.
pub(crate) type LedGroupReport = (QuorumTime, u64, Vec<LedGroup>);

/// One shard's share of a report.
#[derive(Default)]
pub struct ShardSummary {
    pub led_groups: Vec<GroupStatus>,
    /// The groups that the shard leads, or in which it follows a live leader.
    pub groups_with_leader: Vec<GroupId>,
    pub verified_groups: Vec<GroupId>,
    /// The groups whose replica is neither lost nor superseded.
    pub intact_groups: Vec<GroupId>,
    /// Those of them without a live leader.
    pub leaderless_memberships: Vec<(GroupId, Membership)>,
    pub diverged_groups: Vec<GroupId>,
    pub replica_count: usize,
    pub unverified_replica_count: usize,
    pub lost_replica_count: usize,
    pub initially_lagging_count: usize,
    pub upload_backlog_segments: u64,
    pub first_uncommitted_segments: Vec<(GroupId, SegmentId)>,
}

/// One worker's share of the [`crate::LatencyStats`].
pub struct ShardLatency {
    pub commit_durations: LatencyHistogram,
    pub queue_delays: LatencyHistogram,
    pub peer_delays: Vec<(NodeId, Duration)>,
    pub under_replicated_group_count: usize,
}

/// The result of a [`tailwater_replication::Job`].
pub enum JobResult {
    RowsLoaded(Vec<RowLoad>, Vec<Option<Bytes>>),
    Read(ReadTicket, Result<ReadPage, StoredReadFailure>),
    Receipt(ReceiptTicket, Result<Outcome, StoredReadFailure>),
    Query(QueryTicket, Option<Answer>),
    QueryFailed(QueryTicket, StoredReadFailure),
    Lookup(LookupTicket, Result<ArchiveLookup, StoredReadFailure>),
    /// The job is about to wait for the object store. Its result follows.
    ColdWait(StoredJobId),
    Snapshot(GroupId, Option<StagedSnapshot>),
}
