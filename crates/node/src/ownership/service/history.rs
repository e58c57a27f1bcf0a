//! Keeps the [`UploadHistory`] in the heartbeats up to date.

use futures::TryFutureExt;
use tailwater_raft::get_epoch;
use tailwater_tiering::{
    BranchId, CatalogError, Continuity, HeartbeatChain, OwnerHeartbeat, OwnerListing, OwnerRecords,
    Ownership, UploadHistory,
};

use super::OwnershipService;
use crate::forced_recovery::find_last_takeover_epoch;

impl OwnershipService {
    /// Returns the history for `heartbeat`, which follows the last one of `heartbeat_chain`.
    pub(super) async fn build_next_history(
        &self,
        heartbeat_chain: HeartbeatChain,
        listing: &OwnerListing,
        heartbeat: OwnerHeartbeat,
        continuity: Continuity,
        ownership: Ownership,
    ) -> Result<UploadHistory, CatalogError> {
        let (mut discarded, conflicting): (Vec<&OwnerHeartbeat>, Vec<_>) = (listing.heartbeats.iter())
            .filter(|listed| !heartbeat_chain.contains_heartbeat(listed))
            .partition(|listed| listed.epoch < heartbeat.epoch);
        // A recovery can lose heartbeats of this cluster. Those that have superseded it are a copy's, whose objects
        // must not overrule this cluster's in a restore.
        if heartbeat_chain.get_last_heartbeat().epoch < heartbeat.epoch {
            let store = &*self.node.environment.object_store;
            let takeover_epoch = find_last_takeover_epoch(store, self.cluster.descriptor.cluster_id)
                .await
                .map_err(|error| CatalogError::Unavailable(error.to_string()))?;
            discarded.retain(|listed| listed.epoch >= takeover_epoch);
        } else {
            discarded.clear();
        }
        let mut history = heartbeat_chain.history;
        let records = OwnerRecords::new(&self.tiering);
        for &listed in discarded.into_iter().rev() {
            // The second GET tells a corrupt response from a corrupt object.
            match records.load_heartbeat(listed).or_else(|_| records.load_heartbeat(listed)).await {
                Ok((later, _)) => history.recover_branches(later.history),
                Err(error @ CatalogError::Invalid { .. }) => tracing::warn!(%error, "ignoring a heartbeat"),
                Err(error) => return Err(error),
            }
        }
        if continuity != Continuity::Running || history.get_branch_id() == BranchId::default() {
            history.start_branch(BranchId(heartbeat.session_id.0));
        }
        if !conflicting.is_empty() {
            history.record_conflict();
        }
        if ownership == Ownership::Owner {
            history.confirm_ownership();
        }
        self.update_upload_progress(&mut history);
        Ok(history)
    }

    /// Adds the leaders' reports to `history`. Returns whether that changed it.
    pub(super) fn update_upload_progress(&self, history: &mut UploadHistory) -> bool {
        let mut is_changed = false;
        for report in self
            .cluster
            .collect_cached_reports()
            .unwrap_or_default()
            .into_values()
            .flat_map(|report| report.groups)
        {
            if let Some(segment) = report.first_uncommitted_segment {
                is_changed |= history.record_progress(report.group, get_epoch(report.term), segment);
            }
        }
        is_changed
    }
}
