//! Keeps a copy of some disks, or a minority that is only cut off, from recovering beside the running cluster.
//! Its record of the recovery would fence that cluster's nodes at their next start.

use std::time::Duration;

use tailwater_tiering::{
    Arbiter, CatalogError, DISCARDING_OWNERSHIP_PROBE_DURATION, OWNERSHIP_PROBE_DURATION, OwnerHeartbeat,
    OwnerRecords, OwnerSessionId, Ownership, retry_with_limit,
};
use tokio::time::{Instant, sleep};

use super::{ForcedRecovery, RecoveryError};
use crate::recovery_plan::{GroupRecovery, RecoveryPlan, Reports};

/// How long a recovery of the metadata group waits for a running coordinator to answer in the bucket.
pub const RECOVERY_OWNERSHIP_PROBE_DURATION: Duration = DISCARDING_OWNERSHIP_PROBE_DURATION;

const _: () =
    assert!(RECOVERY_OWNERSHIP_PROBE_DURATION.as_millis() > 2 * Arbiter::CHECK_INTERVAL.as_millis());

impl ForcedRecovery {
    /// Fails if the cluster runs elsewhere, or if the plan no longer has the ID `plan_id` afterwards.
    pub(super) async fn exclude_other_copies(
        &self,
        plan: &RecoveryPlan,
        plan_id: &str,
    ) -> Result<(), RecoveryError> {
        let earlier_heartbeats = self.list_heartbeats().await?;
        if let Err(error) = self.probe_running_cluster(plan).await {
            // A coordinator that these nodes have elected meanwhile also answers the probe.
            let is_changed =
                self.compute_plan(&self.exchange_reports(0, &[]).await?, &[]).plan_id != plan.plan_id;
            let is_own_answer = is_changed && self.ownership.get_uncontested_heartbeat().is_some();
            return Err(if is_own_answer { RecoveryError::PlanChanged(plan_id.into()) } else { error });
        }
        // Until that probe, another copy of the cluster could merge objects that the plan has found.
        if self.plan_recovery().await?.plan_id != plan_id {
            return Err(RecoveryError::PlanChanged(plan_id.into()));
        }
        // Checking the objects has no time limit, so another copy may have started meanwhile.
        let has_other_writer = if self.includes_metadata_group(plan) {
            self.list_heartbeats().await?.iter().any(|heartbeat| !earlier_heartbeats.contains(heartbeat))
        } else {
            self.ownership.get_bucket_ownership() == Some(Ownership::Contested)
        };
        if has_other_writer { Err(RecoveryError::BucketInUse) } else { Ok(()) }
    }

    /// Fails if `plan` cuts operations because of a position whose branch a heartbeat in the bucket lacks, although
    /// empty disks would let the metadata group elect a coordinator. Only that can tell a drill from a later state.
    pub(super) async fn require_undisputed_positions(
        &self,
        plan: &RecoveryPlan,
        reports: &Reports,
    ) -> Result<(), RecoveryError> {
        let metadata_group = self.cluster.get_map().get_metadata_group();
        let nodes = plan.list_cutting_nodes(reports);
        let needs_only_empty_disks = |planned: &GroupRecovery| {
            planned.group == metadata_group && planned.needs_only_empty_disks(reports)
        };
        if nodes.is_empty() || !plan.groups.iter().any(needs_only_empty_disks) {
            return Ok(());
        }
        let (records, mut histories) = (OwnerRecords::new(&self.tiering), Vec::new());
        for heartbeat in self.list_heartbeats().await? {
            match retry_with_limit(|| records.load_heartbeat(heartbeat)).await {
                Ok((heartbeat_chain, _)) => histories.push(heartbeat_chain.history),
                Err(CatalogError::Invalid { .. }) => {}
                Err(error) => return Err(RecoveryError::from_store(error)),
            }
        }
        for node in nodes {
            let branch_ids = retry_with_limit(|| self.directory_check.list_published_branches(node)).await;
            let is_disputed = |branch_id| histories.iter().any(|history| !history.contains_branch(branch_id));
            if branch_ids.map_err(RecoveryError::from_store)?.into_iter().any(is_disputed) {
                return Err(RecoveryError::DisputedPosition(node));
            }
        }
        Ok(())
    }

    async fn list_heartbeats(&self) -> Result<Vec<OwnerHeartbeat>, RecoveryError> {
        let records = OwnerRecords::new(&self.tiering);
        Ok(retry_with_limit(|| records.list_records()).await.map_err(RecoveryError::from_store)?.heartbeats)
    }

    /// Fails if the bucket shows that the cluster runs elsewhere.
    async fn probe_running_cluster(&self, plan: &RecoveryPlan) -> Result<(), RecoveryError> {
        let mut ownership = self.find_ownership(plan).await?;
        // Another copy's claim does not show that the original of these disks has stopped.
        if ownership == Ownership::Unclaimed
            || (ownership == Ownership::Owner && self.ownership.is_unclaimed())
        {
            let start_time = Instant::now();
            self.require_no_legacy_writer(OwnerSessionId(self.node.generate_random_number())).await?;
            // The cluster may have started elsewhere, and begun to serve after its own ownership probe.
            if start_time.elapsed() >= OWNERSHIP_PROBE_DURATION {
                ownership = self.find_ownership(plan).await?;
            }
        }
        match ownership {
            Ownership::Owner | Ownership::Waiting | Ownership::Unclaimed => Ok(()),
            Ownership::Contested | Ownership::Superseded => Err(RecoveryError::BucketInUse),
            // The record of recoveries may lack an epoch that is in use.
            Ownership::RolledBack => {
                Err(RecoveryError::from_store(ownership.describe_restriction().unwrap_or_default()))
            }
        }
    }

    async fn find_ownership(&self, plan: &RecoveryPlan) -> Result<Ownership, RecoveryError> {
        let session_id = OwnerSessionId(self.node.generate_random_number());
        // The coordinator of a superseded cluster neither makes nor answers an ownership probe.
        let ownership = if self.includes_metadata_group(plan) {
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
        (self.ownership.wait_for_ownership().await)
            .ok_or_else(|| RecoveryError::from_store("the coordinator has not announced who owns the bucket"))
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
