//! Keeps a replica with undetected corruption from becoming a survivor, after which the intact replicas erase themselves.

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

impl ForcedRecovery {
    /// Verifies the untiered bytes and the rows of all nodes in `reports`, and waits for the repair of the replicas in `plan`.
    pub(super) async fn repair_replicas(
        &self,
        plan: &RecoveryPlan,
        reports: &Reports,
    ) -> Result<(), RecoveryError> {
        try_join_all(reports.keys().map(|&node| self.scrub_node(node))).await?;
        let deadline = Instant::now() + REPAIR_TIMEOUT;
        while Instant::now() < deadline {
            let reports = self.exchange_reports(0, &[]).await?;
            if !plan.groups.iter().any(|planned| has_repairable_replica(planned, &reports)) {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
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
