//! `cluster claim-bucket`: lets a cluster that is not superseded delete objects, or accept a rollback of its bucket.
//!
//! The node that gets the command checks the bucket, and then polls the coordinator. The coordinator commits a claim
//! only before its deadline, so a failure is final unless a commit has begun.

use std::time::Duration;

use tailwater_tiering::{OwnerRecords, OwnerSessionId, Ownership, retry_with_limit};
use tailwater_types::{ClusterVersion, GroupId, NodeId};
use tokio::time::{Instant, sleep};

use super::OwnershipService;
use crate::control::{ClaimRequest, ControlRequest};
use crate::manifest_check::ManifestCheck;
use crate::ownership::claim::{BucketClaimError, Claim, ClaimState};
use crate::retry::RETRY_INTERVAL;

/// Covers the ownership probe of another copy, which a slow store extends.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(60);
/// The command waits this much longer for the outcome.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(15);

impl BucketClaimError {
    fn from_cause(cause: impl ToString) -> Self {
        Self::Unchecked(cause.to_string())
    }
}

impl OwnershipService {
    /// Answers [`ControlRequest::ClaimBucket`]. A coordinator takes one claim at a time.
    pub(crate) fn poll_claim(&self, request: ClaimRequest) -> Option<ClaimState> {
        let is_coordinator = self.cluster.is_coordinator();
        let mut knowledge = self.ownership.knowledge.lock();
        let is_busy = knowledge.claim.as_mut().is_some_and(Claim::check_deadline);
        match knowledge.claim.as_mut().filter(|claim| claim.request.claim_id == request.claim_id) {
            Some(claim) if !is_coordinator && claim.state == ClaimState::Probing => knowledge.claim = None,
            Some(claim) if !is_coordinator => {
                claim.set_state(ClaimState::Finished(Err(BucketClaimError::OutcomeUnknown)))
            }
            Some(_) => {}
            None if is_busy || !is_coordinator => return None,
            None => {
                let deadline = Instant::now() + request.remaining_time;
                knowledge.claim = Some(Claim { request, deadline, state: ClaimState::Probing });
            }
        }
        knowledge.claim.as_ref().map(|claim| claim.state.clone())
    }

    /// See [`crate::Node::claim_bucket`]. The checks run here, because they have no time limit, and the coordinator
    /// must keep answering ownership probes.
    pub(crate) async fn claim_bucket(&self, accepts_loss: bool) -> Result<(), BucketClaimError> {
        // Until its first announcement, the cluster may be a copy whose original merges objects during the checks.
        let ownership = self.ownership.wait_for_ownership().await.ok_or(BucketClaimError::Unavailable)?;
        if ownership == Ownership::Superseded {
            return Err(BucketClaimError::Superseded);
        }
        let (descriptor, records) = (&self.cluster.descriptor, OwnerRecords::new(&self.tiering));
        let listing = retry_with_limit(|| records.list_records()).await;
        let earlier_heartbeats = listing.map_err(BucketClaimError::from_cause)?.heartbeats;
        if !accepts_loss {
            self.require_objects().await?;
        }
        let mut may_have_legacy_writer = true;
        if self.ownership.is_unclaimed() {
            if !self.binding.is_catalog_verified() {
                return Err(BucketClaimError::from_cause("this node has not read cluster.json"));
            }
            let session_id = OwnerSessionId(self.node.generate_random_number());
            let flush_interval = self.node.config.flush_interval;
            let search =
                self.tiering.find_recent_legacy_upload(descriptor.group_count, flush_interval, session_id);
            may_have_legacy_writer = search.await.map_err(BucketClaimError::from_cause)?;
        }
        let request = ClaimRequest {
            claim_id: 0,
            remaining_time: CLAIM_TIMEOUT,
            may_have_legacy_writer,
            earlier_heartbeats,
        };
        self.submit_claim(request).await?;
        if accepts_loss && self.node.versions.get_cluster_version() >= ClusterVersion::ROW_ARCHIVE {
            let (check, groups) = self.prepare_manifest_check();
            check.accept_lost_tables(groups).await.map_err(BucketClaimError::LossUnrecorded)?;
        }
        Ok(())
    }

    /// Also returns all groups with their voters.
    fn prepare_manifest_check(&self) -> (ManifestCheck<'_>, Vec<(GroupId, Vec<NodeId>)>) {
        let (cluster_id, map) = (self.cluster.descriptor.cluster_id, self.cluster.get_map());
        let groups = map.iter_groups().map(|(group, placement)| (group, placement.voters.to_vec())).collect();
        (ManifestCheck { node: &self.node, cluster_id, tiering: &self.tiering }, groups)
    }

    async fn require_objects(&self) -> Result<(), BucketClaimError> {
        let (check, groups) = self.prepare_manifest_check();
        let paths = check.find_missing_objects(groups).await.map_err(BucketClaimError::Unchecked)?;
        let group_count = paths.len();
        paths
            .into_values()
            .next()
            .map_or(Ok(()), |path| Err(BucketClaimError::MissingObjects { group_count, path }))
    }

    /// Sends `request` to one coordinator after another, each time with a new `claim_id`, until one decides it.
    async fn submit_claim(&self, mut request: ClaimRequest) -> Result<(), BucketClaimError> {
        let (deadline, mut may_be_committed) = (Instant::now() + request.remaining_time, false);
        let error = loop {
            if Instant::now() >= deadline {
                break BucketClaimError::Unavailable;
            }
            request.claim_id = self.node.generate_random_number();
            match self.wait_for_outcome(request.clone(), deadline).await {
                Err(BucketClaimError::Unavailable) => {}
                Err(BucketClaimError::OutcomeUnknown) => may_be_committed = true,
                result @ (Ok(()) | Err(BucketClaimError::StillRestricted(_))) => return result,
                Err(error) => break error,
            }
            sleep(RETRY_INTERVAL).await;
        };
        Err(if may_be_committed { BucketClaimError::OutcomeUnknown } else { error })
    }

    async fn wait_for_outcome(
        &self,
        mut request: ClaimRequest,
        deadline: Instant,
    ) -> Result<(), BucketClaimError> {
        let coordinator = self.cluster.find_coordinator().ok_or(BucketClaimError::Unavailable)?;
        while Instant::now() < deadline + OUTCOME_TIMEOUT {
            request.remaining_time = deadline.saturating_duration_since(Instant::now());
            match self.send_claim(coordinator, request.clone()).await {
                Ok(Some(ClaimState::Finished(result))) => return result,
                Ok(None) => return Err(BucketClaimError::Unavailable),
                Ok(Some(_)) => sleep(RETRY_INTERVAL).await,
                Err(_) => break,
            }
        }
        Err(BucketClaimError::OutcomeUnknown)
    }

    async fn send_claim(&self, node: NodeId, request: ClaimRequest) -> std::io::Result<Option<ClaimState>> {
        if node == self.node.config.node_id {
            return Ok(self.poll_claim(request));
        }
        let request =
            ControlRequest::ClaimBucket { cluster_id: self.cluster.descriptor.cluster_id, node, request };
        self.node.call_node(&self.node.addresses.find_address(node).unwrap_or_default(), &request).await
    }
}
