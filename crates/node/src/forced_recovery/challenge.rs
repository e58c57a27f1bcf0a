//! Keeps a copy of some disks, or a minority that is only cut off, from recovering beside the running cluster.
//! Its record of the recovery would fence that cluster's nodes at their next start.

use std::time::Duration;

use tailwater_tiering::{Arbiter, OwnerRecords, OwnerSessionId};
use tokio::time::sleep;

use super::{RecoveryError, RecoveryPlan};
use crate::cluster::ServingPermit;
use crate::forced_recovery::ForcedRecovery;

/// How long a recovery of the metadata group waits for a running coordinator to answer in the bucket.
pub const RECOVERY_CHALLENGE_DURATION: Duration = Duration::from_secs(5);

const _: () = assert!(RECOVERY_CHALLENGE_DURATION.as_millis() > 2 * Arbiter::CHECK_INTERVAL.as_millis());

impl ForcedRecovery {
    /// Fails if the bucket shows that the cluster runs elsewhere, or if `plan` has become outdated meanwhile.
    pub(super) async fn challenge_running_cluster(&self, plan: &RecoveryPlan) -> Result<(), RecoveryError> {
        let metadata_group = self.cluster.get_map().get_metadata_group();
        if !plan.groups.iter().any(|planned| planned.group == metadata_group) {
            // The own coordinator would answer a challenge, and has made one itself.
            let is_superseded = self.ownership.get_serving_permit() == ServingPermit::Denied;
            return if is_superseded { Err(RecoveryError::BucketInUse) } else { Ok(()) };
        }
        let records = OwnerRecords::new(&self.tiering);
        let earlier = records.list_records().await.map_err(RecoveryError::from_store)?;
        let session_id = OwnerSessionId(self.node.generate_random_number());
        records.put_challenge(session_id).await.map_err(RecoveryError::from_store)?;
        sleep(RECOVERY_CHALLENGE_DURATION).await;
        let later = records.list_records().await.map_err(RecoveryError::from_store)?;
        if later.heartbeats.iter().any(|heartbeat| !earlier.heartbeats.contains(heartbeat)) {
            return Err(RecoveryError::BucketInUse);
        }
        if self.plan_recovery().await?.plan_id != plan.plan_id {
            return Err(RecoveryError::PlanChanged(plan.plan_id.clone()));
        }
        Ok(())
    }
}
