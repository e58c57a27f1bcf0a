//! A claim of the bucket, as its coordinator tracks it.

use serde::{Deserialize, Serialize};
use tailwater_tiering::Ownership;
use tokio::time::Instant;

use super::BucketOwnership;
use crate::control::ClaimRequest;

/// Why `cluster claim-bucket` has failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BucketClaimError {
    /// The disks may lack acknowledged appends.
    #[error("nothing was changed: {}", Ownership::Superseded.describe_restriction().unwrap_or_default())]
    Superseded,
    /// Another copy of the cluster has written a heartbeat during the claim.
    #[error("nothing was changed: another copy of the cluster is running on the bucket; stop it first")]
    BucketInUse,
    /// The claim would leave bytes unreadable.
    #[error(
        "nothing was changed: {group_count} groups refer to objects that the bucket lacks, such as {path}. If \
         another copy of the cluster has merged or erased them, start that copy, or stop these nodes and run \
         `tailwater cluster restore` on empty ones. --accept-loss claims the bucket and loses their bytes"
    )]
    MissingObjects {
        /// The groups with a missing object.
        group_count: usize,
        /// One of the objects.
        path: String,
    },
    /// A group or the bucket did not answer. Retry.
    #[error("nothing was changed: cannot check the bucket: {0}")]
    Unchecked(String),
    /// The claim has not been committed in time, and never will be. Retry.
    #[error("nothing was changed: the object store or the metadata group is unavailable")]
    Unavailable,
    /// A commit of the claim may have begun. Retry.
    #[error(
        "the object store or the coordinator failed during the claim, which may still take effect; check \
         `tailwater cluster status`, or repeat the command"
    )]
    OutcomeUnknown,
    /// The claim has taken effect, but the cluster is in this state instead of [`Ownership::Owner`].
    #[error(
        "the other copies are discarded, but release 0.1 has uploaded in the last 10 flush intervals, or the nodes \
         use different buckets: {}",
        .0.describe_restriction().unwrap_or_default()
    )]
    StillRestricted(Ownership),
    /// The claim has taken effect, but some groups still refuse the streams in their lost tables. Retry.
    #[error(
        "the bucket is claimed, but the loss of archived streams is not recorded; repeat the command: {0}"
    )]
    LossUnrecorded(String),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClaimState {
    Probing,
    Committing,
    Finished(Result<(), BucketClaimError>),
}

pub(super) struct Claim {
    pub request: ClaimRequest,
    pub deadline: Instant,
    pub state: ClaimState,
}

impl Claim {
    pub fn set_state(&mut self, state: ClaimState) {
        use ClaimState::{Committing, Finished};
        self.state = match (&self.state, state) {
            (Finished(_), _) => return,
            (Committing, Finished(Err(error))) if !matches!(error, BucketClaimError::StillRestricted(_)) => {
                Finished(Err(BucketClaimError::OutcomeUnknown))
            }
            (_, state) => state,
        };
    }

    /// Fails the claim if its deadline has passed. Returns whether it is still in progress.
    pub fn check_deadline(&mut self) -> bool {
        if Instant::now() >= self.deadline {
            self.set_state(ClaimState::Finished(Err(BucketClaimError::Unavailable)));
        }
        !matches!(self.state, ClaimState::Finished(_))
    }
}

impl BucketOwnership {
    pub(super) fn find_active_claim(&self) -> Option<ClaimRequest> {
        let mut knowledge = self.knowledge.lock();
        let claim = knowledge.claim.as_mut()?;
        claim.check_deadline().then(|| claim.request.clone())
    }

    /// Returns false, and changes nothing, if the claim `claim_id` has finished or expired.
    pub(super) fn advance_claim(&self, claim_id: Option<u64>, state: ClaimState) -> bool {
        let mut knowledge = self.knowledge.lock();
        let claim = knowledge.claim.as_mut().filter(|claim| Some(claim.request.claim_id) == claim_id);
        claim.is_some_and(|claim| {
            let is_active = claim.check_deadline();
            claim.set_state(state);
            is_active
        })
    }
}
