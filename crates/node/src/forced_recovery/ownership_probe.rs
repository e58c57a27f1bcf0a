//! Keeps a copy of some disks, or a minority that is only cut off, from recovering beside the running cluster.
//! Its record of the recovery would fence that cluster's nodes at their next start.

use std::time::Duration;

use tailwater_tiering::{
    Arbiter, DISCARDING_OWNERSHIP_PROBE_DURATION, OWNERSHIP_PROBE_DURATION, OwnerRecords, OwnerSessionId,
    Ownership, retry_with_limit,
};
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, RecoveryError, RecoveryPlan};
use crate::forced_recovery::ForcedRecovery;

/// How long a recovery of the metadata group waits for a running coordinator to answer in the bucket.
pub const RECOVERY_OWNERSHIP_PROBE_DURATION: Duration = DISCARDING_OWNERSHIP_PROBE_DURATION;

const _: () =
    assert!(RECOVERY_OWNERSHIP_PROBE_DURATION.as_millis() > 2 * Arbiter::CHECK_INTERVAL.as_millis());
/// Covers the election of a coordinator, and its ownership probe.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);

impl ForcedRecovery {
    /// Fails if the bucket shows that the cluster runs elsewhere, or if `plan` has become outdated meanwhile.
    pub(super) async fn probe_running_cluster(&self, plan: &RecoveryPlan) -> Result<(), RecoveryError> {
        let mut ownership = self.find_ownership(plan).await?;
        if ownership == Ownership::Unclaimed {
            let start_time = Instant::now();
            self.require_no_legacy_writer(OwnerSessionId(self.node.generate_random_number())).await?;
            // The cluster may have started elsewhere, and begun to serve after its own ownership probe.
            if start_time.elapsed() >= OWNERSHIP_PROBE_DURATION {
                ownership = self.find_ownership(plan).await?;
            }
        }
        match ownership {
            Ownership::Owner | Ownership::Waiting | Ownership::Unclaimed => {}
            Ownership::Contested | Ownership::Superseded => return Err(RecoveryError::BucketInUse),
            // The record of recoveries may lack an epoch that is in use.
            Ownership::RolledBack => {
                return Err(RecoveryError::from_store(ownership.describe_restriction().unwrap_or_default()));
            }
        }
        if self.compute_plan().await?.plan_id != plan.plan_id {
            return Err(RecoveryError::PlanChanged(plan.plan_id.clone()));
        }
        Ok(())
    }

    async fn find_ownership(&self, plan: &RecoveryPlan) -> Result<Ownership, RecoveryError> {
        let metadata_group = self.cluster.get_map().get_metadata_group();
        let session_id = OwnerSessionId(self.node.generate_random_number());
        // The coordinator of a cluster that only WAL positions supersede neither makes nor answers an ownership probe.
        let ownership = if plan.groups.iter().any(|planned| planned.group == metadata_group)
            || (self.wait_for_ownership().await? == Ownership::Superseded
                && !self.ownership.is_superseded_by_heartbeat())
        {
            self.find_ownership_without_coordinator(session_id).await?
        } else {
            // The own coordinator would answer an ownership probe, and makes one itself.
            if self.wait_for_ownership().await? == Ownership::Waiting {
                // That ownership probe is short, and a late answer contests the bucket.
                sleep(RECOVERY_OWNERSHIP_PROBE_DURATION).await;
            }
            self.wait_for_ownership().await?
        };
        Ok(ownership)
    }

    async fn find_ownership_without_coordinator(
        &self,
        session_id: OwnerSessionId,
    ) -> Result<Ownership, RecoveryError> {
        let records = OwnerRecords::new(&self.tiering);
        let earlier = retry_with_limit(|| records.list_records()).await.map_err(RecoveryError::from_store)?;
        let ownership_probe =
            records.run_ownership_probe(session_id, &earlier, RECOVERY_OWNERSHIP_PROBE_DURATION);
        if ownership_probe.await.map_err(RecoveryError::from_store)? {
            return Ok(Ownership::Contested);
        }
        // A rehearsal of the upgrade from release 0.1 leaves an unclaimed heartbeat.
        for heartbeat in earlier.heartbeats {
            if retry_with_limit(|| records.load_heartbeat(heartbeat))
                .await
                .is_ok_and(|(heartbeat_chain, _)| !heartbeat_chain.is_unclaimed())
            {
                return Ok(Ownership::Owner);
            }
        }
        Ok(Ownership::Unclaimed)
    }

    async fn wait_for_ownership(&self) -> Result<Ownership, RecoveryError> {
        let deadline = Instant::now() + ANNOUNCEMENT_TIMEOUT;
        while Instant::now() < deadline {
            match self.ownership.get_bucket_ownership() {
                Some(ownership) => return Ok(ownership),
                None => sleep(POLL_INTERVAL).await,
            }
        }
        Err(RecoveryError::from_store("the coordinator has not announced who owns the bucket"))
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
