//! A node answers requests only with evidence that its cluster is not an outdated copy.
//!
//! | Source of the permit | Condition | Needs the bucket |
//! |---|---|---|
//! | `cluster init` | | No |
//! | `cluster resume` | The bucket shows no other copy, or does not answer | No |
//! | A running peer | It has a permit, and hears no other process with the ID of this node | No |
//! | The previous run | It had a permit in this location, the disk is verified, and the bucket shows no later session and no rollback | Yes |
//! | The coordinator | A listing after its own heartbeat shows no foreign one, so of two copies at most one succeeds | Yes |

use tailwater_types::RunId;

use super::{BucketOwnership, add_session};
use crate::cluster::OwnershipMessage;

pub(crate) const PENDING_PERMIT_REMEDY: &str = "The nodes cannot prove that they are not an outdated copy of the \
    cluster, as after a restart of all nodes, so they answer no request until the coordinator has checked the bucket. If the \
    object store or the metadata group stays unavailable, and no copy of these disks has run elsewhere, run \
    `tailwater cluster resume`. On an outdated copy, that gives acknowledged offsets other bytes.";

/// Whether a node may answer requests for the groups that it leads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum ServingPermit {
    /// Requests wait.
    #[default]
    Pending,
    Granted,
    /// The coordinator has announced that the cluster is superseded. Requests are refused.
    Denied,
}

impl BucketOwnership {
    pub(crate) fn get_serving_permit(&self) -> ServingPermit {
        self.knowledge.lock().permit
    }

    /// Lets this node serve, and through it all others. Returns false if the cluster is known to be superseded.
    pub(super) fn grant_permit(&self) -> bool {
        self.change_permit(|permit| (permit != ServingPermit::Denied).then_some(ServingPermit::Granted))
    }

    pub(super) fn set_permit_denied(&self, is_denied: bool) {
        self.change_permit(|permit| match is_denied {
            true => Some(ServingPermit::Denied),
            false => (permit == ServingPermit::Denied).then_some(ServingPermit::Pending),
        });
    }

    /// Returns whether `choose_permit` returned a permit.
    pub(super) fn change_permit(
        &self,
        choose_permit: impl FnOnce(ServingPermit) -> Option<ServingPermit>,
    ) -> bool {
        let mut knowledge = self.knowledge.lock();
        let Some(permit) = choose_permit(knowledge.permit) else { return false };
        if std::mem::replace(&mut knowledge.permit, permit) != permit {
            tracing::info!(?permit, "the serving permit has changed");
        }
        let has_permit = permit == ServingPermit::Granted;
        if has_permit {
            knowledge.is_directory_outdated = Some(false);
        }
        if std::mem::replace(&mut knowledge.local.has_permit, has_permit) != has_permit {
            for session_id in knowledge.running_sessions.clone().into_iter().rev().filter(|_| has_permit) {
                add_session(&mut knowledge.local.sessions, session_id);
            }
            self.local_session_changed.notify_one();
        }
        true
    }

    /// Without `run_id`, the permit applies to any run.
    pub(super) fn build_permit_message(&self, run_id: Option<RunId>) -> OwnershipMessage {
        OwnershipMessage::Permit(self.fences.get_group_epochs(), run_id)
    }
}
