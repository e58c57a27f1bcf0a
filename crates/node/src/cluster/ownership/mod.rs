//! What a node knows about the ownership of the cluster's prefix, which the coordinator decides and announces.

mod arbitration;
mod claim;
mod heartbeat_check;
mod history;
mod outdated_copy;
mod permit;
mod rollback_check;
mod session_file;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_tiering::{BranchId, OwnerHeartbeat, OwnerSessionId, Ownership, TieringContext, WriteAccess};
use tailwater_types::{NodeId, RunId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub use self::claim::BucketClaimError;
pub(crate) use self::outdated_copy::DirectoryReport;
pub(super) use self::permit::PENDING_PERMIT_REMEDY;
pub(crate) use self::permit::{ServingPermit, retry_request};
use self::session_file::LocalSessions;
use super::{ClusterMessage, ClusterView};
use crate::active_runs::ActiveRuns;
use crate::directory_check::DirectoryCheck;
use crate::forced_recovery::{GroupEpochMap, RecoveryFences};
use crate::health::HealthMonitor;
use crate::local_node::LocalNode;
use crate::store_binding::StoreBinding;

/// A node deletes nothing once the last announcement is this old.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(30);
/// A leader waits this long for the first announcement. Then it uploads, which destroys nothing, so that appends
/// do not depend on the metadata group.
const FIRST_ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// A command waits this long for it, which covers the election of a coordinator and its ownership probe.
const COMMAND_ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_SESSION_COUNT: usize = 16;
/// A run deletes nothing this soon after its first announcement, so that other nodes can report another bucket.
const FIRST_DELETION_DELAY: Duration = Duration::from_secs(3);

/// The result of a coordinator's listing of the bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CheckResult {
    ownership: Ownership,
    /// Whether the listing has a heartbeat of another copy. Otherwise only WAL positions can supersede the cluster.
    has_foreign_heartbeat: bool,
    /// Whether a running original has had time to answer the coordinator's first heartbeat. Until then, the
    /// coordinator may be that of a copy which has learned the session from the original's nodes.
    allows_deletion: bool,
    /// Whether release 0.1 may still run on the originals of these disks.
    is_unclaimed: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum OwnershipMessage {
    /// From the coordinator, after a listing of the bucket.
    Announcement(CheckResult, OwnerHeartbeat, BranchId),
    /// To the coordinator: the sender's bucket lacks the announced heartbeat.
    HeartbeatMissing,
    /// From a new coordinator. A node that has been part of the session in this run answers `Running`.
    /// It is also a `PermitRequest`.
    Query(OwnerSessionId, RunId),
    /// The sender is part of the session. The coordinator also sends it after a commit.
    Running(OwnerSessionId),
    /// From the coordinator, after `cluster claim-bucket` has succeeded.
    Claimed,
    /// A node whose [`ServingPermit`] is granted answers `Permit`, unless it hears another run of the sender.
    PermitRequest(RunId),
    /// With the sender's [`RecoveryFences`]. An answer applies only to the run that has asked, not to a copy of it.
    Permit(GroupEpochMap, Option<RunId>),
    /// From a node that hears no coordinator: the last heartbeat that one has announced to it.
    LastHeartbeat(OwnerHeartbeat),
}

#[derive(Default)]
struct OwnershipKnowledge {
    announcement: Option<(CheckResult, Instant)>,
    first_announcement_time: Option<Instant>,
    /// When the node last began to lead a group for the first time in this run.
    first_leadership_time: Option<Instant>,
    /// With the coordinator that announced it.
    announced_heartbeat: Option<(NodeId, OwnerHeartbeat, BranchId)>,
    /// Whether the last check has found the announced heartbeat in this node's bucket.
    has_current_bucket: Option<bool>,
    /// The latest [`OwnershipMessage::LastHeartbeat`] since the last announcement.
    peer_heartbeat: Option<OwnerHeartbeat>,
    /// The last result of [`OwnershipService::verify_access`].
    is_bucket_rolled_back: bool,
    /// When another node last reported [`OwnershipMessage::HeartbeatMissing`].
    missing_heartbeat_time: Option<Instant>,
    /// The sessions that this run, or that of a peer, has been part of.
    running_sessions: VecDeque<OwnerSessionId>,
    local: LocalSessions,
    permit: ServingPermit,
    /// The last claim that this node has received as coordinator.
    claim: Option<claim::Claim>,
    /// Until when another copy of the cluster was known to use the bucket.
    conflict_time: Option<Instant>,
    /// Absent until this run has had a permit, or an answer of the bucket.
    is_directory_outdated: Option<bool>,
}

impl OwnershipKnowledge {
    fn has_shared_bucket(&self) -> bool {
        self.has_current_bucket == Some(true)
            && self.first_announcement_time.is_some_and(|time| time.elapsed() >= FIRST_DELETION_DELAY)
            && self.announcement.is_some_and(|(result, _)| result.ownership != Ownership::Contested)
    }
}

/// Returns whether `session_id` is new.
fn add_session(sessions: &mut VecDeque<OwnerSessionId>, session_id: OwnerSessionId) -> bool {
    let is_new = !sessions.contains(&session_id);
    if is_new {
        sessions.truncate(MAX_SESSION_COUNT - 1);
        sessions.push_front(session_id);
    }
    is_new
}

/// Decides whether this node may serve, upload and delete.
pub(crate) struct BucketOwnership {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    binding: Arc<StoreBinding>,
    pub(crate) fences: RecoveryFences,
    knowledge: Mutex<OwnershipKnowledge>,
    local_session_changed: Notify,
    heartbeat_announced: Notify,
}

impl BucketOwnership {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        binding: &Arc<StoreBinding>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            binding: binding.clone(),
            fences: RecoveryFences::new(node, cluster.descriptor.group_count),
            knowledge: Mutex::default(),
            local_session_changed: Notify::new(),
            heartbeat_announced: Notify::new(),
        }
    }

    /// Returns the coordinator's last announcement in this run.
    pub(crate) fn get_bucket_ownership(&self) -> Option<Ownership> {
        Some(self.knowledge.lock().announcement?.0.ownership)
    }

    /// Returns whether these disks were upgraded from release 0.1 and have not claimed the bucket, whatever the ownership.
    pub(crate) fn is_unclaimed(&self) -> bool {
        self.knowledge.lock().announcement.is_some_and(|(result, _)| result.is_unclaimed)
    }

    /// Like [`Self::get_bucket_ownership`], but briefly waits for the first announcement.
    pub(crate) async fn wait_for_ownership(&self) -> Option<Ownership> {
        let deadline = Instant::now() + COMMAND_ANNOUNCEMENT_TIMEOUT;
        while self.get_bucket_ownership().is_none() && Instant::now() < deadline {
            sleep(permit::RETRY_INTERVAL).await;
        }
        self.get_bucket_ownership()
    }

    /// Returns whether the cluster is superseded by another copy's heartbeat.
    pub(crate) fn is_superseded_by_heartbeat(&self) -> bool {
        let announcement = self.knowledge.lock().announcement;
        announcement.is_some_and(|(result, _)| {
            result.ownership == Ownership::Superseded && result.has_foreign_heartbeat
        })
    }

    /// Returns the last announced branch, by which `cluster restore` names this copy of the cluster.
    pub(crate) fn get_branch_id(&self) -> Option<BranchId> {
        Some(self.knowledge.lock().announced_heartbeat?.2)
    }

    /// Returns the last heartbeat that a coordinator has announced while the cluster could write to the bucket.
    pub(crate) fn get_announced_heartbeat(&self) -> Option<OwnerHeartbeat> {
        Some(self.knowledge.lock().announced_heartbeat?.1)
    }

    /// Returns the announced heartbeat, unless the bucket has one of another copy that nothing has discarded.
    pub(crate) fn get_uncontested_heartbeat(&self) -> Option<OwnerHeartbeat> {
        let is_uncontested = matches!(
            self.get_bucket_ownership()?,
            Ownership::Owner | Ownership::Waiting | Ownership::Unclaimed
        );
        self.get_announced_heartbeat().filter(|_| is_uncontested)
    }

    /// Returns whether this node's bucket has the coordinator's heartbeat, and no node has reported another bucket.
    pub(crate) fn has_shared_bucket(&self) -> bool {
        self.knowledge.lock().has_shared_bucket()
    }

    /// Returns whether this node's last check has missed the last heartbeat that it knows.
    pub(crate) fn is_bucket_rolled_back(&self) -> bool {
        self.knowledge.lock().is_bucket_rolled_back
    }

    /// Suspends deletions until the next announcement. The last one may be from the original of this copy, and
    /// precede the election in which the copy split off.
    pub(crate) fn record_first_leadership(&self) {
        self.knowledge.lock().first_leadership_time = Some(Instant::now());
    }

    /// `leadership_duration` is how long the node has led some group with a verified catalog.
    pub(crate) fn get_write_access(&self, leadership_duration: Duration) -> WriteAccess {
        let knowledge = self.knowledge.lock();
        let default_access = if leadership_duration >= FIRST_ANNOUNCEMENT_TIMEOUT {
            WriteAccess::Upload
        } else {
            WriteAccess::None
        };
        // A discarded copy may only have been cut off from the bucket. Its next heartbeat contests the claim.
        let lifecycle = &self.node.config.lifecycle;
        let has_recent_conflict = knowledge
            .conflict_time
            .is_some_and(|time| time.elapsed() < lifecycle.limit_wait(lifecycle.gc_grace));
        let node_access = match knowledge.has_current_bucket {
            _ if !self.binding.is_catalog_verified() || knowledge.permit != ServingPermit::Granted => {
                WriteAccess::None
            }
            _ if knowledge.is_bucket_rolled_back => WriteAccess::None,
            Some(false) => WriteAccess::None,
            Some(true) if has_recent_conflict || self.fences.may_share_objects() => WriteAccess::Upload,
            Some(true) if knowledge.has_shared_bucket() => WriteAccess::Delete,
            Some(true) => WriteAccess::Upload,
            None => default_access,
        };
        node_access.min(match knowledge.announcement {
            Some((result, time))
                if result.allows_deletion
                    && time.elapsed() < ANNOUNCEMENT_LIFETIME
                    && Some(time) > knowledge.first_leadership_time =>
            {
                result.ownership.get_write_access()
            }
            Some((result, _)) => result.ownership.get_write_access().min(WriteAccess::Upload),
            None => default_access,
        })
    }

    fn join_session(&self, session_id: OwnerSessionId) {
        let mut knowledge = self.knowledge.lock();
        add_session(&mut knowledge.running_sessions, session_id);
        if add_session(&mut knowledge.local.sessions, session_id) {
            self.local_session_changed.notify_one();
        }
    }

    /// A node without a permit may be a copy that hears its original. As coordinator it must still probe that
    /// original, so the session becomes a local one only with the permit.
    fn join_peer_session(&self, session_id: OwnerSessionId) {
        if self.knowledge.lock().local.has_permit {
            self.join_session(session_id);
        } else {
            add_session(&mut self.knowledge.lock().running_sessions, session_id);
        }
    }

    fn send_ownership_message(&self, destination: NodeId, message: OwnershipMessage) {
        self.cluster.send_cluster_message(destination, &ClusterMessage::Ownership(message));
    }

    fn broadcast_ownership_message(&self, message: OwnershipMessage) {
        self.cluster
            .get_map()
            .iter_members()
            .for_each(|(node, _)| self.send_ownership_message(node, message.clone()));
    }
}

/// Keeps the [`BucketOwnership`] current, from the bucket and from peers' messages.
pub(crate) struct OwnershipService {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    binding: Arc<StoreBinding>,
    ownership: Arc<BucketOwnership>,
    health: Arc<HealthMonitor>,
    directory_check: Arc<DirectoryCheck>,
    tiering: Arc<TieringContext>,
    active_runs: Arc<ActiveRuns>,
}

impl OwnershipService {
    pub(crate) fn new(
        ownership: &Arc<BucketOwnership>,
        health: &Arc<HealthMonitor>,
        directory_check: &Arc<DirectoryCheck>,
        tiering: &Arc<TieringContext>,
        active_runs: &Arc<ActiveRuns>,
    ) -> Self {
        Self {
            node: ownership.node.clone(),
            cluster: ownership.cluster.clone(),
            binding: ownership.binding.clone(),
            ownership: ownership.clone(),
            health: health.clone(),
            directory_check: directory_check.clone(),
            tiering: tiering.clone(),
            active_runs: active_runs.clone(),
        }
    }

    pub(super) async fn run_ownership_tasks(&self) {
        futures::join!(
            self.ownership.save_local_sessions(),
            self.check_announced_heartbeats(),
            self.watch_for_rollback(),
            self.run_arbitration(),
            self.request_permits(),
            self.check_own_positions(),
            self.check_permit_in_bucket()
        );
    }

    /// Tells a starting node the session at once, so that the fastest rolling restart continues it.
    pub(super) fn share_running_session(&self, destination: NodeId, run_id: RunId) {
        self.share_permit(destination, run_id);
        let knowledge = self.ownership.knowledge.lock();
        if let Some(&session_id) = knowledge.running_sessions.front() {
            self.ownership.send_ownership_message(destination, OwnershipMessage::Running(session_id));
        }
    }

    pub(super) fn receive_ownership_message(&self, source: NodeId, message: OwnershipMessage) {
        let knowledge = &self.ownership.knowledge;
        match message {
            OwnershipMessage::Announcement(result, heartbeat, branch_id) => {
                self.receive_announcement(source, result, heartbeat, branch_id)
            }
            OwnershipMessage::HeartbeatMissing => {
                knowledge.lock().missing_heartbeat_time = Some(Instant::now())
            }
            OwnershipMessage::Query(session_id, run_id) => {
                self.share_permit(source, run_id);
                if knowledge.lock().running_sessions.contains(&session_id) {
                    self.ownership.send_ownership_message(source, OwnershipMessage::Running(session_id));
                }
            }
            OwnershipMessage::Running(session_id) => self.ownership.join_peer_session(session_id),
            // This node may have missed the announcement of a rollback.
            OwnershipMessage::Claimed => self.tiering.record_rollback(),
            OwnershipMessage::PermitRequest(run_id) => self.share_permit(source, run_id),
            OwnershipMessage::Permit(group_epochs, run_id) => {
                self.ownership.fences.fence_replicas(&group_epochs);
                if run_id.is_none_or(|run_id| run_id == self.node.environment.run_id) {
                    self.ownership.grant_permit();
                }
            }
            OwnershipMessage::LastHeartbeat(heartbeat) => self.record_peer_heartbeat(heartbeat),
        }
    }

    fn receive_announcement(
        &self,
        source: NodeId,
        result: CheckResult,
        heartbeat: OwnerHeartbeat,
        branch_id: BranchId,
    ) {
        let (state, ownership) = (&self.ownership, result.ownership);
        state.knowledge.lock().first_announcement_time.get_or_insert_with(Instant::now);
        if matches!(state.get_bucket_ownership(), Some(Ownership::Contested | Ownership::Superseded)) {
            state.knowledge.lock().conflict_time = Some(Instant::now());
        }
        let previous = state.knowledge.lock().announcement.replace((result, Instant::now()));
        if previous.is_none_or(|(previous, _)| previous.ownership != ownership) {
            match ownership.describe_restriction() {
                Some(restriction) => tracing::warn!(?ownership, "{restriction}"),
                None => tracing::info!("the cluster owns its prefix in the bucket"),
            }
            if previous.is_some_and(|(previous, _)| previous.ownership == Ownership::RolledBack) {
                self.tiering.record_rollback();
            }
            // The objects of a discarded copy can hold erased bytes.
            if previous.is_some() && ownership == Ownership::Owner {
                self.tiering.request_sweep();
            }
        }
        self.ownership.set_permit_denied(ownership == Ownership::Superseded);
        if ownership.get_write_access() != WriteAccess::None {
            self.ownership.join_peer_session(heartbeat.session_id);
            let mut knowledge = state.knowledge.lock();
            knowledge.announced_heartbeat = Some((source, heartbeat, branch_id));
            knowledge.peer_heartbeat = None;
            state.heartbeat_announced.notify_one();
        }
    }
}

#[cfg(test)]
pub(super) fn trace_layouts(tracer: &mut tailwater_layouts::LayoutTracer) {
    tracer.trace_type::<Option<claim::ClaimState>>("response to ClaimBucket");
    tracer.trace_type::<(String, LocalSessions)>("file owner-session");
}
