//! Delivers `cluster claim-bucket` to the coordinator.

use serde::{Deserialize, Serialize};
use tailwater_tiering::{Heartbeat, OwnerRecords, OwnerSessionId, RequestError};
use tokio::time::Instant;

use super::OwnershipService;
use super::arbitration::decode_lineage;
use crate::ClaimError;
use crate::control::ControlRequest;

pub(super) struct QueuedClaim {
    pub arrival_time: Instant,
    pub search: Option<LegacySearch>,
}

/// The result of a search for recent uploads of release 0.1.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LegacySearch {
    pub has_legacy_writer: bool,
    /// Listed before the search. Any other heartbeat of another copy fails the claim.
    pub earlier_heartbeats: Vec<Heartbeat>,
}

/// The answer to [`ControlRequest::ClaimBucket`].
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClaimResponse {
    Queued,
    /// The lineage is unclaimed, and the request lacks `has_legacy_writer`.
    SearchRequired,
    NotCoordinator,
}

impl OwnershipService {
    /// Succeeds once the coordinator has queued the claim. The search for uploads of release 0.1 runs here, because
    /// it has no time limit, and the coordinator's checks must keep answering challenges.
    pub(crate) async fn claim_bucket(&self) -> Result<(), ClaimError> {
        let mut response = self.send_claim(None).await;
        if response == Some(ClaimResponse::SearchRequired) {
            if !self.binding.is_catalog_verified() {
                return Err(ClaimError::Unchecked("this node has not read cluster.json".into()));
            }
            let search =
                self.run_legacy_search().await.map_err(|error| ClaimError::Unchecked(error.to_string()))?;
            response = self.send_claim(Some(search)).await;
        }
        (response == Some(ClaimResponse::Queued)).then_some(()).ok_or(ClaimError::NoCoordinator)
    }

    async fn run_legacy_search(&self) -> Result<LegacySearch, RequestError> {
        let earlier_heartbeats = OwnerRecords::new(&self.tiering).list_records().await?.heartbeats;
        let session_id = OwnerSessionId(self.node.generate_random_number());
        let (group_count, flush_interval) =
            (self.cluster.descriptor.group_count, self.node.config.flush_interval);
        let has_legacy_writer =
            self.tiering.find_recent_legacy_upload(group_count, flush_interval, session_id).await?;
        Ok(LegacySearch { has_legacy_writer, earlier_heartbeats })
    }

    async fn send_claim(&self, search: Option<LegacySearch>) -> Option<ClaimResponse> {
        let (cluster_id, node) = (self.cluster.descriptor.cluster_id, self.cluster.find_coordinator()?);
        if node == self.node.config.node_id {
            return Some(self.queue_claim(search).await);
        }
        let request = ControlRequest::ClaimBucket { cluster_id, node, search };
        self.node.call_node(&self.node.addresses.find_address(node)?, &request).await.ok()
    }

    /// Answers [`ControlRequest::ClaimBucket`].
    pub(crate) async fn queue_claim(&self, search: Option<LegacySearch>) -> ClaimResponse {
        let Some((_, metadata)) = self.cluster.find_metadata_leadership().await else {
            return ClaimResponse::NotCoordinator;
        };
        if search.is_none()
            && decode_lineage(&metadata.lineage).is_ok_and(|(lineage, _)| lineage.is_unclaimed())
        {
            return ClaimResponse::SearchRequired;
        }
        self.ownership.knowledge.lock().queued_claim =
            Some(QueuedClaim { arrival_time: Instant::now(), search });
        ClaimResponse::Queued
    }
}
