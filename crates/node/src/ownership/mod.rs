//! What a node knows about the ownership of the cluster's prefix, which the coordinator decides and announces.

mod claim;
mod permit;
pub(crate) mod service;
mod session_file;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_tiering::{BranchId, OwnerHeartbeat, OwnerSessionId, Ownership, WriteAccess};
use tailwater_types::NodeId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub use self::claim::BucketClaimError;
pub(crate) use self::permit::{PENDING_PERMIT_REMEDY, ServingPermit};
use self::session_file::LocalSessions;
pub(crate) use self::session_file::PATH as SESSION_FILE_PATH;
use crate::cluster::{CheckResult, ClusterMessage, ClusterView, OwnershipMessage};
use crate::local_node::LocalNode;
use crate::recovery_fences::RecoveryFences;
use crate::retry::RETRY_INTERVAL;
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
    /// The last result of [`service::OwnershipService::verify_access`].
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
            sleep(RETRY_INTERVAL).await;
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

    /// Like [`Self::get_announced_heartbeat`], unless the last announcement has expired.
    pub(crate) fn get_live_heartbeat(&self) -> Option<OwnerHeartbeat> {
        let announcement = self.knowledge.lock().announcement;
        self.get_announced_heartbeat()
            .filter(|_| announcement.is_some_and(|(_, time)| time.elapsed() < ANNOUNCEMENT_LIFETIME))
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

#[cfg(test)]
pub(crate) fn trace_layouts(tracer: &mut tailwater_layouts::LayoutTracer) {
    tracer.trace_type::<Option<claim::ClaimState>>("response to ClaimBucket");
    tracer.trace_type::<(String, LocalSessions)>("file owner-session");
}
