//! A node answers requests only with evidence that its cluster is not an outdated copy.
//!
//! | Source of the permit | Condition | Needs the bucket |
//! |---|---|---|
//! | `cluster init` | | No |
//! | `cluster resume` | The bucket shows no other copy, or does not answer | No |
//! | A running peer | It has a permit, and hears no other process with the ID of this node | No |
//! | The previous run | It had a permit in this location, the disk is verified, and the bucket shows no later session and no rollback | Yes |
//! | The coordinator | A listing after its own heartbeat shows no foreign one, so of two copies at most one succeeds | Yes |

use std::time::Duration;

use tailwater_placement::MemberState;
use tailwater_tiering::{
    Arbiter, OwnerHeartbeat, OwnerListing, OwnerRecords, OwnerSessionId, get_answer_delay,
};
use tailwater_types::{NodeId, RunId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{BucketOwnership, OwnershipMessage, OwnershipService, add_session};
use crate::Impairment;

pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// `cluster resume` waits this long for an answer of the bucket, and then serves without one.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// It repeats a failed listing for this long.
const PROBE_RETRY_DURATION: Duration = Duration::from_secs(2);
/// If the bucket answers, it waits this long for the nodes' directory checks, and longer with a slow store.
const DIRECTORY_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// If the bucket answers, `cluster resume` gives the own coordinator and that of another copy this long.
const RESUME_OWNERSHIP_PROBE_DURATION: Duration = Duration::from_secs(5);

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

/// Repeats a request to the bucket until it succeeds, so that one error does not count as an outage.
pub(crate) async fn retry_request<T, E, F: Future<Output = Result<T, E>>>(send_request: impl Fn() -> F) -> T {
    loop {
        match send_request().await {
            Ok(response) => return response,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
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
    fn change_permit(&self, choose_permit: impl FnOnce(ServingPermit) -> Option<ServingPermit>) -> bool {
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

impl OwnershipService {
    /// A second process of `destination` would pass the permit to the other copies of the cluster's nodes.
    pub(super) fn share_permit(&self, destination: NodeId, run_id: RunId) {
        if self.ownership.get_serving_permit() == ServingPermit::Granted
            && !self.active_runs.has_other_active_run(destination, run_id)
        {
            self.ownership
                .send_ownership_message(destination, self.ownership.build_permit_message(Some(run_id)));
        }
    }

    /// Grants the permit for `cluster resume`. Returns false if the bucket shows another copy of the cluster or an
    /// outdated directory, or if it answers here while a directory check is still pending.
    pub(crate) async fn resume_serving(&self) -> bool {
        let start_time = Instant::now();
        if let Some(earlier) = self.probe_bucket().await {
            let probe_duration = start_time.elapsed();
            let (is_only_copy, are_checks_finished) = futures::join!(
                self.probe_other_copies(&earlier, probe_duration),
                self.wait_for_directory_checks(DIRECTORY_CHECK_TIMEOUT + 2 * probe_duration)
            );
            if !is_only_copy || !are_checks_finished {
                return false;
            }
        }
        // This node may have been down while a later copy of the others ran.
        let reports: Vec<_> = self.collect_directory_reports().await.into_values().flatten().collect();
        reports.iter().for_each(|report| self.ownership.fences.fence_replicas(&report.group_epochs));
        reports.iter().all(|report| !report.is_outdated) && self.ownership.grant_permit()
    }

    /// Returns a listing of the heartbeats, unless the bucket fails or stalls.
    async fn probe_bucket(&self) -> Option<OwnerListing> {
        let (records, start_time) = (OwnerRecords::new(&self.tiering), Instant::now());
        let listing = loop {
            match timeout_at(start_time + PROBE_TIMEOUT, records.list_records()).await.ok()? {
                Ok(listing) => break listing,
                Err(_) if start_time.elapsed() < PROBE_RETRY_DURATION => sleep(RETRY_INTERVAL).await,
                Err(_) => return None,
            }
        };
        // Without the catalog, this may be an absent mount.
        self.binding.verify_catalog(PROBE_TIMEOUT).await.then_some(listing)
    }

    /// Returns false if another copy of the cluster writes a heartbeat that `earlier` lacks.
    async fn probe_other_copies(&self, earlier: &OwnerListing, probe_duration: Duration) -> bool {
        let (records, session_id) =
            (OwnerRecords::new(&self.tiering), OwnerSessionId(self.node.generate_random_number()));
        let ownership_probe =
            records.run_ownership_probe(session_id, earlier, RESUME_OWNERSHIP_PROBE_DURATION);
        let max_duration = 3 * (RESUME_OWNERSHIP_PROBE_DURATION + get_answer_delay(probe_duration));
        if self.ownership.get_serving_permit() != ServingPermit::Pending
            || !matches!(timeout(max_duration, ownership_probe).await, Ok(Ok(true)))
        {
            return true;
        }
        // If the own coordinator wrote the heartbeat, its next listing grants the permit.
        sleep(2 * (Arbiter::CHECK_INTERVAL + probe_duration)).await;
        self.ownership.get_serving_permit() == ServingPermit::Granted
    }

    /// The random member carries a permit between nodes that share no group.
    pub(super) async fn request_permits(&self) {
        loop {
            // A removed node gets no announcement that would end the refusal.
            if self.cluster.get_map().get_member_state(self.node.config.node_id) == MemberState::Removed {
                self.ownership.set_permit_denied(false);
            }
            if self.ownership.get_serving_permit() == ServingPermit::Pending {
                let (mut peers, members) =
                    (self.cluster.collect_replication_peers(), self.node.addresses.list_nodes());
                peers.insert(members[self.node.generate_random_number() as usize % members.len()]);
                peers.into_iter().for_each(|peer| {
                    self.ownership.send_ownership_message(
                        peer,
                        OwnershipMessage::PermitRequest(self.node.environment.run_id),
                    )
                });
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Inherits the previous run's permit. Later, revokes the permit if the cluster continues without this node,
    /// which would otherwise pass it to the old directories of the others.
    pub(super) async fn check_permit_in_bucket(&self) {
        let may_inherit = || {
            let knowledge = self.ownership.knowledge.lock();
            knowledge.local.has_permit && knowledge.permit == ServingPermit::Pending
        };
        while may_inherit() && !self.ownership.fences.is_record_applied() {
            sleep(RETRY_INTERVAL).await;
        }
        if may_inherit() {
            let saved_heartbeat = self.binding.get_saved_heartbeat();
            let last_heartbeat = self.find_last_heartbeat().await;
            // A bucket that is rolled back may have lost the heartbeats of another copy.
            let inherited = if self.is_unknown_session(last_heartbeat) || last_heartbeat < saved_heartbeat {
                ServingPermit::Pending
            } else {
                ServingPermit::Granted
            };
            if may_inherit() {
                self.ownership
                    .change_permit(|permit| (permit == ServingPermit::Pending).then_some(inherited));
            }
        }
        let may_revoke = || {
            self.ownership.get_serving_permit() == ServingPermit::Granted
                && self.health.get_impairment() == Some(Impairment::CutOff)
        };
        loop {
            sleep(Arbiter::CHECK_INTERVAL).await;
            if may_revoke() && self.is_unknown_session(self.find_last_heartbeat().await) && may_revoke() {
                self.ownership.change_permit(|_| Some(ServingPermit::Pending));
            }
        }
    }

    /// Waits for the bucket.
    async fn find_last_heartbeat(&self) -> Option<OwnerHeartbeat> {
        let records = OwnerRecords::new(&self.tiering);
        let listing = retry_request(|| records.list_records_with_hedge()).await;
        listing.heartbeats.into_iter().max()
    }

    /// Returns whether `last_heartbeat` is of a session that this directory does not know.
    fn is_unknown_session(&self, last_heartbeat: Option<OwnerHeartbeat>) -> bool {
        last_heartbeat
            .is_some_and(|last| !self.ownership.knowledge.lock().local.sessions.contains(&last.session_id))
    }
}
