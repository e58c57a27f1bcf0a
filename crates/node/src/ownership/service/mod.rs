//! Keeps the [`BucketOwnership`] current, from the bucket and from peers' messages.

mod arbitration;
mod claim;
mod heartbeat_check;
mod history;
mod outdated_copy;
mod permit;
mod rollback_check;

use std::sync::Arc;

use tailwater_tiering::{BranchId, OwnerHeartbeat, Ownership, TieringContext, WriteAccess};
use tailwater_types::{NodeId, RunId};
use tokio::time::Instant;

pub(crate) use self::outdated_copy::DirectoryReport;
use super::BucketOwnership;
use crate::active_runs::ActiveRuns;
use crate::cluster::{CheckResult, ClusterView, OwnershipMessage};
use crate::directory_check::DirectoryCheck;
use crate::health::HealthMonitor;
use crate::local_node::LocalNode;
use crate::store_binding::StoreBinding;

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

    pub(crate) async fn run_ownership_tasks(&self) {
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
    pub(crate) fn share_running_session(&self, destination: NodeId, run_id: RunId) {
        self.share_permit(destination, run_id);
        let knowledge = self.ownership.knowledge.lock();
        if let Some(&session_id) = knowledge.running_sessions.front() {
            self.ownership.send_ownership_message(destination, OwnershipMessage::Running(session_id));
        }
    }

    pub(crate) fn receive_ownership_message(&self, source: NodeId, message: OwnershipMessage) {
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
