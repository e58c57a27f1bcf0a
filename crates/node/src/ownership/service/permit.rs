//! Obtains the [`ServingPermit`] from each of its sources, and passes it on to peers.

use std::time::Duration;

use tailwater_placement::MemberState;
use tailwater_tiering::{
    Arbiter, OwnerHeartbeat, OwnerListing, OwnerRecords, OwnerSessionId, get_answer_delay,
};
use tailwater_types::{NodeId, RunId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::OwnershipService;
use crate::Impairment;
use crate::cluster::OwnershipMessage;
use crate::ownership::ServingPermit;
use crate::retry::{RETRY_INTERVAL, retry_request};

/// `cluster resume` waits this long for an answer of the bucket, and then serves without one.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// It repeats a failed listing for this long.
const PROBE_RETRY_DURATION: Duration = Duration::from_secs(2);
/// If the bucket answers, it waits this long for the nodes' directory checks, and longer with a slow store.
const DIRECTORY_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// If the bucket answers, `cluster resume` gives the own coordinator and that of another copy this long.
const RESUME_OWNERSHIP_PROBE_DURATION: Duration = Duration::from_secs(5);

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
