//! Looks for the announced heartbeat in this node's own bucket. A copy of the bucket has the catalog, but not that.

use tailwater_tiering::{OwnerHeartbeat, OwnerRecords, Ownership};

use super::OwnershipService;
use crate::cluster::OwnershipMessage;

/// The first heartbeat of a run can be older than a copy of the bucket, so each session is checked twice.
const CHECKS_PER_SESSION: usize = 2;

impl OwnershipService {
    pub(super) async fn check_announced_heartbeats(&self) {
        let state = &self.ownership;
        let tiering = &self.tiering;
        let records = OwnerRecords::new(tiering);
        let mut found_heartbeats = Vec::<OwnerHeartbeat>::new();
        let (mut recorded_branch_id, mut saved_heartbeat) = (None, None);
        let mut checked_heartbeat = None;
        loop {
            state.heartbeat_announced.notified().await;
            let Some((coordinator, heartbeat, branch_id)) = state.knowledge.lock().announced_heartbeat else {
                continue;
            };
            // Until the other nodes could report it as missing, it may be only in the coordinator's copy of the bucket.
            let is_confirmed = (state.knowledge.lock().announcement).is_some_and(|(result, _)| {
                result.allows_deletion && result.ownership != Ownership::Contested
            });
            if is_confirmed && saved_heartbeat.replace(heartbeat) != Some(heartbeat) {
                self.binding.save_branch(branch_id).await;
                self.binding.save_heartbeat(heartbeat).await;
            }
            // A rollback that has been accepted, or that no heartbeat shows, can have removed the record.
            if let Some(recorded) = recorded_branch_id.filter(|_| checked_heartbeat != Some(heartbeat)) {
                match tiering.has_run_record(recorded).await {
                    Ok(true) => checked_heartbeat = Some(heartbeat),
                    Ok(false) => {
                        recorded_branch_id = None;
                        found_heartbeats.clear();
                    }
                    Err(_) => {}
                }
            }
            found_heartbeats.retain(|found| found.session_id == heartbeat.session_id);
            if found_heartbeats.len() == CHECKS_PER_SESSION
                || found_heartbeats.contains(&heartbeat)
                || !self.binding.is_catalog_verified()
            {
                continue;
            }
            let find_heartbeat = async || {
                Some(records.list_records().await.ok()?.heartbeats.iter().any(|listed| *listed >= heartbeat))
            };
            // The listing of a directory can miss both a heartbeat and its replacement.
            let result = match find_heartbeat().await {
                Some(false) => find_heartbeat().await,
                result => result,
            };
            let Some(is_found) = result else { continue };
            if is_found && recorded_branch_id != Some(branch_id) {
                let Ok(()) = tiering.put_run_record(branch_id).await else { continue };
                tracing::info!(%branch_id, "recorded the branch of this run in the bucket");
                recorded_branch_id = Some(branch_id);
            }
            let previous = state.knowledge.lock().has_current_bucket.replace(is_found);
            if is_found {
                found_heartbeats.push(heartbeat);
                continue;
            }
            self.ownership.send_ownership_message(coordinator, OwnershipMessage::HeartbeatMissing);
            if previous != Some(false) {
                tracing::error!(
                    "not uploading: this node and node {coordinator} use different copies of the bucket"
                );
            }
        }
    }
}
