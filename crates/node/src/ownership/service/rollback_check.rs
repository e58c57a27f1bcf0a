//! Compares this node's bucket with the last heartbeat that the node knows, without waiting for the coordinator.
//!
//! An earlier heartbeat shows a rollback, and a later one that no coordinator has announced may be another copy's.

use tailwater_tiering::{Arbiter, OwnerHeartbeat, OwnerRecords, RequestError, WriteAccess};
use tokio::time::sleep;

use super::OwnershipService;
use crate::cluster::{OwnershipMessage, get_silence_timeout};

impl OwnershipService {
    /// Returns whether the bucket has the last known heartbeat. [`WriteAccess::Upload`] also accepts a later one.
    pub(crate) async fn verify_access(&self, access: WriteAccess) -> Result<bool, RequestError> {
        let Some(expected) = self.get_expected_heartbeat() else { return Ok(true) };
        let found = OwnerRecords::new(&self.tiering).find_heartbeat(expected).await?;
        let is_rolled_back = found < Some(expected);
        let was_rolled_back =
            std::mem::replace(&mut self.ownership.knowledge.lock().is_bucket_rolled_back, is_rolled_back);
        if is_rolled_back && !was_rolled_back {
            tracing::error!(
                ?expected,
                ?found,
                "not uploading: the bucket lacks the cluster's last heartbeat"
            );
        }
        Ok(!is_rolled_back
            && (access < WriteAccess::Delete || found <= self.get_expected_heartbeat().max(Some(expected))))
    }

    /// Ends the suspension of uploads once the heartbeat returns. Without a coordinator, also tells that heartbeat
    /// to the peers, which may have been down at its announcement.
    pub(super) async fn watch_for_rollback(&self) {
        loop {
            sleep(Arbiter::CHECK_INTERVAL).await;
            let lacks_coordinator = !self.has_recent_announcement();
            if let Some(heartbeat) = self.get_own_heartbeat().filter(|_| lacks_coordinator) {
                for peer in self.cluster.collect_replication_peers() {
                    self.ownership.send_ownership_message(peer, OwnershipMessage::LastHeartbeat(heartbeat));
                }
            }
            if lacks_coordinator || self.ownership.is_bucket_rolled_back() {
                self.verify_access(WriteAccess::Upload).await.ok();
            }
        }
    }

    pub(super) fn record_peer_heartbeat(&self, heartbeat: OwnerHeartbeat) {
        if !self.has_recent_announcement() {
            let mut knowledge = self.ownership.knowledge.lock();
            knowledge.peer_heartbeat = knowledge.peer_heartbeat.max(Some(heartbeat));
        }
    }

    fn has_recent_announcement(&self) -> bool {
        let silence_timeout = get_silence_timeout(&self.cluster.get_map());
        self.ownership.knowledge.lock().announcement.is_some_and(|(_, time)| time.elapsed() < silence_timeout)
    }

    /// An announcement takes precedence, because the saved heartbeat may be of a discarded copy.
    fn get_own_heartbeat(&self) -> Option<OwnerHeartbeat> {
        self.ownership.get_announced_heartbeat().or_else(|| self.binding.get_saved_heartbeat())
    }

    fn get_expected_heartbeat(&self) -> Option<OwnerHeartbeat> {
        let peer_heartbeat = self.ownership.knowledge.lock().peer_heartbeat;
        self.get_own_heartbeat().max(peer_heartbeat)
    }
}
