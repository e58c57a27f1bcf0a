//! Keeps a copy of some disks, or a minority that is only cut off, from recovering beside the running cluster.
//! Its record of the recovery would fence that cluster's nodes at their next start.

use std::time::Duration;

use tailwater_tiering::{Arbiter, OwnerRecords, OwnerSessionId, Ownership};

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
            if self.ownership.get_bucket_ownership() == Some(Ownership::Unclaimed) {
                self.require_no_legacy_writer(OwnerSessionId(self.node.generate_random_number())).await?;
            }
            // The own coordinator would answer a challenge, and has made one itself.
            let is_superseded = self.ownership.get_serving_permit() == ServingPermit::Denied;
            return if is_superseded { Err(RecoveryError::BucketInUse) } else { Ok(()) };
        }
        let records = OwnerRecords::new(&self.tiering);
        let earlier = records.list_records().await.map_err(RecoveryError::from_store)?;
        let session_id = OwnerSessionId(self.node.generate_random_number());
        let challenge = records.run_challenge(session_id, &earlier, RECOVERY_CHALLENGE_DURATION);
        if challenge.await.map_err(RecoveryError::from_store)? {
            return Err(RecoveryError::BucketInUse);
        }
        if earlier.heartbeats.is_empty() {
            self.require_no_legacy_writer(session_id).await?;
        }
        if self.plan_recovery().await?.plan_id != plan.plan_id {
            return Err(RecoveryError::PlanChanged(plan.plan_id.clone()));
        }
        Ok(())
    }

    async fn require_no_legacy_writer(&self, session_id: OwnerSessionId) -> Result<(), RecoveryError> {
        let (group_count, flush_interval) =
            (self.cluster.descriptor.group_count, self.node.config.flush_interval);
        match self.tiering.find_recent_legacy_upload(group_count, flush_interval, session_id).await {
            Ok(false) => Ok(()),
            Ok(true) => Err(RecoveryError::BucketInUse),
            Err(error) => Err(RecoveryError::from_store(error)),
        }
    }
}
