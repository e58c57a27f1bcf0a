//! Keeps a replica with undetected corruption from becoming a survivor, which no other replica could copy.

use std::time::Duration;

use futures::future::try_join_all;
use tailwater_replica_store::ScrubCursor;
use tailwater_types::{LogIndex, NodeId};
use tokio::time::{Instant, sleep};

use super::{ForcedRecovery, POLL_INTERVAL, RecoveryError};
use crate::control::{ControlRequest, RecoveryScrub};
use crate::recovery_plan::{GroupRecovery, RecoveryPlan, Reports};

/// A corrupt replica gets this long to fetch a snapshot from an intact one.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);

fn has_repairable_replica(planned: &GroupRecovery, reports: &Reports) -> bool {
    let replicas = reports.values().filter_map(|replicas| replicas.get(&planned.group));
    let mut replicas = replicas.filter(|replica| replica.last.index > LogIndex::ZERO);
    replicas.clone().any(|replica| replica.is_corrupt) && replicas.any(|replica| !replica.is_corrupt)
}

fn require_intact_survivors(plan: &RecoveryPlan, reports: &Reports) -> Result<(), RecoveryError> {
    let has_corrupt_survivor = |planned: &&GroupRecovery| {
        let survivor = reports.get(&planned.survivor).and_then(|replicas| replicas.get(&planned.group));
        survivor.is_some_and(|replica| replica.is_corrupt) && has_repairable_replica(planned, reports)
    };
    let corrupt_groups = plan.groups.iter().filter(has_corrupt_survivor);
    let Some(node) = corrupt_groups.clone().next().map(|planned| planned.survivor) else { return Ok(()) };
    let groups = corrupt_groups.filter(|planned| planned.survivor == node).map(|planned| planned.group.0);
    Err(RecoveryError::CorruptSurvivor(node, groups.collect()))
}

impl ForcedRecovery {
    /// Verifies the untiered bytes and the rows of all nodes in `reports`, and waits for the repair of the replicas in `plan`.
    /// Fails if a survivor stays corrupt beside an intact replica.
    pub(super) async fn repair_replicas(
        &self,
        plan: &RecoveryPlan,
        reports: &Reports,
    ) -> Result<(), RecoveryError> {
        try_join_all(reports.keys().map(|&node| self.scrub_node(node))).await?;
        let deadline = Instant::now() + REPAIR_TIMEOUT;
        loop {
            let reports = self.exchange_reports(0, &[]).await?;
            if !plan.groups.iter().any(|planned| has_repairable_replica(planned, &reports)) {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return require_intact_survivors(&self.compute_plan(&reports, &[]), &reports);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn scrub_node(&self, node: NodeId) -> Result<(), RecoveryError> {
        let cluster_id = self.cluster.descriptor.cluster_id;
        let mut progress = RecoveryScrub::Fragments(ScrubCursor::default());
        while !matches!(progress, RecoveryScrub::Finished) {
            let next_progress = if node == self.node.config.node_id {
                self.disk_monitor.scrub_for_recovery(progress).await
            } else {
                let address = self.node.addresses.find_address(node).unwrap_or_default();
                let request = ControlRequest::ScrubReplicas { cluster_id, node, progress };
                self.node.call_node(&address, &request).await.ok().flatten()
            };
            progress = next_progress.ok_or(RecoveryError::Unscrubbed(node))?;
        }
        Ok(())
    }
}
