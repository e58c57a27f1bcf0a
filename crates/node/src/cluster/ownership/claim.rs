//! Delivers `cluster claim-bucket` to the coordinator.

use serde::{Deserialize, Serialize};
use tailwater_tiering::{
    DISCARDING_OWNERSHIP_PROBE_DURATION, OwnerHeartbeat, OwnerListing, OwnerRecords, OwnerSessionId,
};
use tokio::time::Instant;

use super::OwnershipService;
use super::arbitration::decode_heartbeat_chain;
use crate::BucketClaimError;
use crate::control::ControlRequest;

pub(super) struct QueuedClaim {
    pub arrival_time: Instant,
    pub checks: ClaimChecks,
}

/// The results of the checks that have preceded a claim.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ClaimChecks {
    /// Whether a search has found a recent upload of release 0.1. Absent without a search.
    pub has_legacy_writer: Option<bool>,
    /// Listed before the first check, if any. Any other heartbeat of another copy fails the claim.
    pub earlier_heartbeats: Option<Vec<OwnerHeartbeat>>,
}

/// The answer to [`ControlRequest::ClaimBucket`].
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClaimResponse {
    Queued,
    /// The heartbeat chain is unclaimed, and the request lacks `has_legacy_writer`.
    SearchRequired,
    NotCoordinator,
}

impl OwnershipService {
    /// Succeeds once the coordinator has queued the claim. The search for uploads of release 0.1 runs here, because
    /// it has no time limit, and the coordinator's checks must keep answering ownership probes.
    pub(crate) async fn claim_bucket(
        &self,
        earlier_heartbeats: Option<Vec<OwnerHeartbeat>>,
    ) -> Result<(), BucketClaimError> {
        let mut checks = ClaimChecks { has_legacy_writer: None, earlier_heartbeats };
        let mut response = self.send_claim(checks.clone()).await;
        if response == Some(ClaimResponse::SearchRequired) {
            if !self.binding.is_catalog_verified() {
                return Err(BucketClaimError::Unchecked("this node has not read cluster.json".into()));
            }
            if checks.earlier_heartbeats.is_none() {
                checks.earlier_heartbeats = Some(self.list_heartbeats().await?);
            }
            let session_id = OwnerSessionId(self.node.generate_random_number());
            let (group_count, flush_interval) =
                (self.cluster.descriptor.group_count, self.node.config.flush_interval);
            let search = self.tiering.find_recent_legacy_upload(group_count, flush_interval, session_id);
            checks.has_legacy_writer =
                Some(search.await.map_err(|error| BucketClaimError::Unchecked(error.to_string()))?);
            response = self.send_claim(checks).await;
        }
        (response == Some(ClaimResponse::Queued)).then_some(()).ok_or(BucketClaimError::NoCoordinator)
    }

    pub(crate) async fn list_heartbeats(&self) -> Result<Vec<OwnerHeartbeat>, BucketClaimError> {
        let listing = OwnerRecords::new(&self.tiering).list_records().await;
        Ok(listing.map_err(|error| BucketClaimError::Unchecked(error.to_string()))?.heartbeats)
    }

    /// Makes a running copy write a heartbeat that `earlier_heartbeats` lacks. Returns when it has, or has stayed silent.
    pub(crate) async fn probe_owner(
        &self,
        earlier_heartbeats: &[OwnerHeartbeat],
    ) -> Result<(), BucketClaimError> {
        let earlier = OwnerListing { heartbeats: earlier_heartbeats.to_vec(), ..OwnerListing::default() };
        let (records, session_id) =
            (OwnerRecords::new(&self.tiering), OwnerSessionId(self.node.generate_random_number()));
        let result =
            records.run_ownership_probe(session_id, &earlier, DISCARDING_OWNERSHIP_PROBE_DURATION).await;
        result.map(drop).map_err(|error| BucketClaimError::Unchecked(error.to_string()))
    }

    async fn send_claim(&self, checks: ClaimChecks) -> Option<ClaimResponse> {
        let (cluster_id, node) = (self.cluster.descriptor.cluster_id, self.cluster.find_coordinator()?);
        if node == self.node.config.node_id {
            return Some(self.queue_claim(checks).await);
        }
        let request = ControlRequest::ClaimBucket { cluster_id, node, checks };
        self.node.call_node(&self.node.addresses.find_address(node)?, &request).await.ok()
    }

    /// Answers [`ControlRequest::ClaimBucket`].
    pub(crate) async fn queue_claim(&self, checks: ClaimChecks) -> ClaimResponse {
        let Some((_, metadata)) = self.cluster.find_metadata_leadership().await else {
            return ClaimResponse::NotCoordinator;
        };
        if checks.has_legacy_writer.is_none()
            && decode_heartbeat_chain(&metadata.heartbeat_chain)
                .is_ok_and(|(heartbeat_chain, _)| heartbeat_chain.is_unclaimed())
        {
            return ClaimResponse::SearchRequired;
        }
        self.ownership.knowledge.lock().queued_claim =
            Some(QueuedClaim { arrival_time: Instant::now(), checks });
        ClaimResponse::Queued
    }
}
