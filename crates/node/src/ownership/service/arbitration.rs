//! Runs the [`Arbiter`] while this node leads the metadata group.

use std::collections::VecDeque;
use std::time::Duration;

use tailwater_raft::get_epoch;
use tailwater_storage::FileFormat;
use tailwater_streams::Command;
use tailwater_tiering::{
    Arbiter, CatalogError, Continuity, HeartbeatChain, OWNERSHIP_PROBE_DURATION, OwnerHeartbeat,
    OwnerListing, OwnerRecords, OwnerSessionId, Ownership, OwnershipAction, ProposalResult, RequestError,
    WriteAccess, get_answer_delay, get_transfer_timeout,
};
use tailwater_types::Term;
use tokio::time::{Instant, sleep, timeout};

use super::OwnershipService;
use crate::cluster::{CheckResult, OwnershipMessage, get_interval};
use crate::ownership::ServingPermit;
use crate::ownership::claim::{BucketClaimError, ClaimState};

const FORMAT: FileFormat = FileFormat { magic: *b"TWLN", version: 2, corruption_message: "it is damaged" };
/// Has only the heartbeat chain, without [`Arbitration::stored_heartbeat`].
const FORMAT_V1: FileFormat = FileFormat { version: 1, ..FORMAT };
const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a new coordinator waits for a peer that is part of the session. Also the pause after a failed check.
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);
/// A peer in the session withholds its permit for up to a second after it has heard this node's previous run.
const MAX_QUERY_COUNT: usize = 4;
/// A node repeats its report after each announcement.
const MISSING_HEARTBEAT_LIFETIME: Duration = Duration::from_secs(15);
/// Of the time between two listings, at most this counts, so that an outage shortens no delay.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(5);
/// An upload is followed by a heartbeat within this time. Until then, no trim follows it, and it reveals no snapshot of all disks.
const MAX_PROGRESS_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
enum CheckError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Heartbeat(#[from] CatalogError),
    #[error("the heartbeat chain was not committed")]
    Uncommitted,
    #[error("the catalog was not read")]
    CatalogUnverified,
}

fn decode_heartbeat_chain(content: &[u8]) -> Result<(HeartbeatChain, Option<OwnerHeartbeat>), String> {
    if content.is_empty() {
        return Ok(Default::default());
    }
    FORMAT_V1
        .decode(content)
        .map(|heartbeat_chain| (heartbeat_chain, None))
        .or_else(|_| FORMAT.decode(content))
}

/// One term as coordinator.
struct Arbitration<'a> {
    service: &'a OwnershipService,
    term: Term,
    records: OwnerRecords<'a>,
    arbiter: Arbiter,
    listing_time: Instant,
    heartbeat_time: Instant,
    /// The last heartbeat that any coordinator has known to be in the bucket. It is committed with the heartbeat chain, because
    /// a node that was down, or has a new disk, has not saved it.
    stored_heartbeat: Option<OwnerHeartbeat>,
    /// When a heartbeat of this term was first known to be in the bucket.
    first_heartbeat_time: Option<Instant>,
    /// See [`CheckResult::allows_deletion`].
    allows_deletion: bool,
    announcement: Option<(CheckResult, OwnerHeartbeat, Instant)>,
    /// The last claim that `arbiter` has started.
    claim_id: Option<u64>,
}

impl OwnershipService {
    pub(super) async fn run_arbitration(&self) {
        let get_term = || self.cluster.get_coordinator_term();
        loop {
            sleep(LEADERSHIP_POLL_INTERVAL).await;
            let Some(term) = get_term() else { continue };
            let session_id = OwnerSessionId(self.node.generate_random_number());
            let arbitration = Arbitration {
                service: self,
                term,
                records: OwnerRecords::new(&self.tiering),
                arbiter: Arbiter::new(
                    get_epoch(term),
                    self.node.config.lifecycle.get_takeover_delay(),
                    session_id,
                ),
                listing_time: Instant::now(),
                heartbeat_time: Instant::now(),
                stored_heartbeat: None,
                first_heartbeat_time: None,
                allows_deletion: false,
                announcement: None,
                claim_id: None,
            };
            arbitration.run_checks().await;
        }
    }

    /// Without a permit, a running session may be that of a copy which has raced with another one.
    fn get_continuity(&self, heartbeat_chain: &HeartbeatChain) -> Continuity {
        let knowledge = self.ownership.knowledge.lock();
        let contains_any =
            |sessions: &VecDeque<_>| sessions.iter().any(|&id| heartbeat_chain.contains_session(id));
        if knowledge.permit == ServingPermit::Granted && contains_any(&knowledge.running_sessions) {
            Continuity::Running
        } else if contains_any(&knowledge.local.sessions) {
            Continuity::SameLocation
        } else {
            Continuity::Unknown
        }
    }

    /// Returns whether release 0.1 has uploaded in a term that this release leads here, and so has run elsewhere.
    async fn find_legacy_writer(&self) -> Result<bool, RequestError> {
        // The other groups elect their leaders meanwhile.
        sleep(Arbiter::CHECK_INTERVAL).await;
        let statuses = self
            .node
            .workers
            .list_group_statuses()
            .await
            .into_iter()
            .filter(|status| status.is_available || status.has_live_leader);
        let terms = statuses.map(|status| (status.group, status.term)).collect();
        let is_found = self.tiering.find_legacy_objects(terms).await?;
        if is_found {
            tracing::warn!("release 0.1 has written to the bucket since it stopped on these disks");
            self.ownership.knowledge.lock().local.sessions.clear();
        }
        Ok(is_found)
    }

    async fn find_continuity(&self, heartbeat_chain: &HeartbeatChain) -> Continuity {
        let session_id = heartbeat_chain.get_last_heartbeat().session_id;
        for _ in 0..MAX_QUERY_COUNT {
            if self.get_continuity(heartbeat_chain) == Continuity::Running
                || session_id == OwnerSessionId::default()
            {
                break;
            }
            let query = OwnershipMessage::Query(session_id, self.node.environment.run_id);
            self.ownership.broadcast_ownership_message(query);
            sleep(QUERY_TIMEOUT).await;
            let knowledge = self.ownership.knowledge.lock();
            if knowledge.permit != ServingPermit::Pending || !knowledge.running_sessions.contains(&session_id)
            {
                break;
            }
        }
        self.get_continuity(heartbeat_chain)
    }
}

impl Arbitration<'_> {
    /// Returns when the term has ended.
    async fn run_checks(mut self) {
        while let Some((_, metadata)) =
            self.service.cluster.find_metadata_leadership().await.filter(|(term, _)| *term == self.term)
        {
            let result = match decode_heartbeat_chain(&metadata.heartbeat_chain) {
                Ok((heartbeat_chain, stored_heartbeat)) => {
                    self.stored_heartbeat = stored_heartbeat.max(self.service.binding.get_saved_heartbeat());
                    self.check_bucket(heartbeat_chain).await
                }
                Err(cause) => {
                    tracing::error!(cause, "cannot use the heartbeat chain in the metadata group");
                    Ok(())
                }
            };
            let result = result
                .inspect_err(|error| tracing::debug!(%error, "cannot check the ownership of the bucket"));
            self.sleep_within_term(match (result, self.arbiter.get_remaining_ownership_probe_time()) {
                (Err(_), _) => QUERY_TIMEOUT,
                (Ok(()), Some(remaining_time)) => {
                    remaining_time.saturating_sub(QUERY_TIMEOUT).max(LEADERSHIP_POLL_INTERVAL)
                }
                // A trim waits for a heartbeat, so the checks must keep up with the uploads.
                (Ok(()), None) => {
                    self.service.node.get_flush_interval().clamp(MIN_CHECK_INTERVAL, Arbiter::CHECK_INTERVAL)
                }
            })
            .await;
        }
    }

    /// Returns false before the end of `duration` if this node coordinates a later term, whose checks wait for this one's.
    async fn sleep_within_term(&self, duration: Duration) -> bool {
        let wait_for_later_term = async {
            while self.service.cluster.get_coordinator_term() <= Some(self.term) {
                sleep(LEADERSHIP_POLL_INTERVAL).await;
            }
        };
        timeout(duration, wait_for_later_term).await.is_err()
    }

    async fn check_bucket(&mut self, mut heartbeat_chain: HeartbeatChain) -> Result<(), CheckError> {
        let service = self.service;
        let mut continuity = service.find_continuity(&heartbeat_chain).await;
        let listing_time = Instant::now();
        let listing = self.records.list_records_with_hedge().await?;
        let listing_duration = listing_time.elapsed();
        // A prefix without heartbeats may be an absent mount.
        if (listing.heartbeats.is_empty() || !service.binding.is_catalog_verified())
            && service.binding.read_catalog(get_transfer_timeout(0)).await != Some(true)
        {
            return Err(CheckError::CatalogUnverified);
        }
        if continuity == Continuity::SameLocation
            && listing.heartbeats.is_empty()
            && service.find_legacy_writer().await?
        {
            continuity = Continuity::Unknown;
        }
        self.arbiter.advance_time(MAX_COUNTED_INTERVAL.min(listing_time - self.listing_time));
        self.listing_time = listing_time;
        self.update_claim(&heartbeat_chain);
        // A PUT that has failed may have taken effect, and is then not repeated.
        if self.arbiter.has_own_heartbeat(&listing) {
            self.first_heartbeat_time.get_or_insert_with(Instant::now);
        }
        let answer_timeout = OWNERSHIP_PROBE_DURATION + get_answer_delay(listing_duration);
        self.allows_deletion |=
            self.first_heartbeat_time.is_some_and(|time| listing_time >= time + answer_timeout);
        let (has_foreign_heartbeat, allows_deletion) =
            (self.arbiter.has_conflict(&heartbeat_chain, &listing), self.allows_deletion);
        let is_unclaimed = heartbeat_chain.is_unclaimed();
        let build_result =
            |ownership| CheckResult { ownership, has_foreign_heartbeat, allows_deletion, is_unclaimed };
        // A heartbeat would hide the rollback, and uploads would be lost when the bucket's latest state returns.
        if !self.arbiter.is_claiming() && listing.heartbeats.iter().copied().max() < self.stored_heartbeat {
            return self.confirm_and_announce(build_result(Ownership::RolledBack), &heartbeat_chain).await;
        }
        // Until a heartbeat shows that the restore has ended, this cluster cannot be restored itself.
        let descriptor = &service.cluster.descriptor;
        let is_restoring = descriptor.restore_source.is_some()
            && !heartbeat_chain.history.has_all_groups(descriptor.group_count);
        let has_new_progress = (is_restoring
            || self.heartbeat_time.elapsed()
                >= MAX_PROGRESS_DELAY.min(service.node.get_flush_interval() / 2))
            && service.update_upload_progress(&mut heartbeat_chain.history);
        // A running peer also continues the session of a metadata group that has started on backups.
        let may_write_on_backups = if has_foreign_heartbeat {
            continuity == Continuity::Running
                && listing.heartbeats.iter().all(|heartbeat| heartbeat.epoch <= get_epoch(self.term))
        } else {
            service.ownership.get_serving_permit() != ServingPermit::Granted
                || !service.cluster.has_other_replicas()
        };
        let may_be_outdated = may_write_on_backups
            && self.arbiter.may_continue_copy(&heartbeat_chain)
            && (continuity != Continuity::Unknown
                || self.arbiter.get_remaining_ownership_probe_time().is_none());
        let is_outdated = if may_be_outdated {
            service.find_outdated_majority(&heartbeat_chain.history, has_foreign_heartbeat).await
        } else {
            Some(false)
        };
        let action = match is_outdated {
            Some(true) => OwnershipAction::Announce(Ownership::Superseded),
            Some(false) => {
                let nonce = (service.node.environment.generate_nonce)();
                self.arbiter.plan_action(
                    heartbeat_chain.clone(),
                    continuity,
                    &listing,
                    has_new_progress,
                    nonce,
                )
            }
            None => OwnershipAction::Wait,
        };
        if action == OwnershipAction::Announce(Ownership::Superseded) {
            self.finish_claim(Err(BucketClaimError::Superseded));
        } else if !self.arbiter.is_claiming() {
            self.finish_claim(Err(BucketClaimError::BucketInUse));
        }
        match action {
            OwnershipAction::Wait => {}
            OwnershipAction::OwnershipProbe(session_id) => {
                self.records.put_ownership_probe(session_id).await?;
                // The earlier listing may have waited for the end of a stall, which delays no answer to this probe.
                let probe_time = Instant::now();
                let result = self.records.list_records_with_hedge().await;
                let delay = get_answer_delay(result.map_or(listing_duration, |_| probe_time.elapsed()));
                if self.sleep_within_term(delay.saturating_sub(probe_time.elapsed())).await {
                    self.arbiter.record_ownership_probe();
                    self.listing_time = Instant::now();
                }
            }
            OwnershipAction::Announce(ownership) => {
                self.confirm_and_announce(build_result(ownership), &heartbeat_chain).await?;
                self.issue_permits(&heartbeat_chain, &listing);
                if ownership != Ownership::Superseded
                    && heartbeat_chain.iter_replaced_heartbeats(&listing).next().is_some()
                {
                    self.records.delete_outdated_records(&heartbeat_chain, &listing).await?;
                }
            }
            OwnershipAction::Heartbeat(mut next_heartbeat_chain, ownership) => {
                let is_claiming = self.arbiter.is_claiming();
                let heartbeat = next_heartbeat_chain.get_last_heartbeat();
                next_heartbeat_chain.history = service
                    .build_next_history(heartbeat_chain, &listing, heartbeat, continuity, ownership)
                    .await?;
                let heartbeat_chain = next_heartbeat_chain;
                if is_claiming && !service.ownership.advance_claim(self.claim_id, ClaimState::Committing) {
                    return Ok(());
                }
                self.commit_heartbeat_chain(&heartbeat_chain).await?;
                service.ownership.join_session(heartbeat_chain.get_last_heartbeat().session_id);
                service.ownership.broadcast_ownership_message(OwnershipMessage::Running(
                    heartbeat_chain.get_last_heartbeat().session_id,
                ));
                self.records.put_heartbeat(&heartbeat_chain).await?;
                self.heartbeat_time = Instant::now();
                self.first_heartbeat_time.get_or_insert(self.heartbeat_time);
                self.announce_ownership(build_result(ownership), &heartbeat_chain);
                if let Some((CheckResult { ownership, .. }, ..)) = self.announcement.filter(|_| is_claiming) {
                    service.ownership.broadcast_ownership_message(OwnershipMessage::Claimed);
                    self.finish_claim(match ownership {
                        Ownership::Owner => Ok(()),
                        _ => Err(BucketClaimError::StillRestricted(ownership)),
                    });
                }
                if service.ownership.get_serving_permit() != ServingPermit::Granted {
                    self.issue_permits(&heartbeat_chain, &self.records.list_records().await?);
                }
                self.records.delete_outdated_records(&heartbeat_chain, &listing).await?;
            }
        }
        Ok(())
    }

    /// Passes a new claim to the arbiter, or ends one that has expired.
    fn update_claim(&mut self, heartbeat_chain: &HeartbeatChain) {
        let Some(claim) = self.service.ownership.find_active_claim() else {
            return self.arbiter.finish_claim();
        };
        if self.claim_id.replace(claim.claim_id) != Some(claim.claim_id) {
            self.arbiter.set_legacy_writer(heartbeat_chain.is_unclaimed() && claim.may_have_legacy_writer);
            self.arbiter.start_claim(claim.earlier_heartbeats);
        }
    }

    fn finish_claim(&mut self, result: Result<(), BucketClaimError>) {
        self.arbiter.finish_claim();
        self.service.ownership.advance_claim(self.claim_id, ClaimState::Finished(result));
    }

    fn issue_permits(&self, heartbeat_chain: &HeartbeatChain, listing: &OwnerListing) {
        if self.service.ownership.get_serving_permit() != ServingPermit::Granted
            && self.service.ownership.fences.is_record_applied()
            && self.arbiter.is_only_writer(heartbeat_chain, listing)
        {
            self.service
                .ownership
                .broadcast_ownership_message(self.service.ownership.build_permit_message(None));
        }
    }

    async fn commit_heartbeat_chain(&self, heartbeat_chain: &HeartbeatChain) -> Result<(), CheckError> {
        let (group, command) = (
            self.service.cluster.get_map().get_metadata_group(),
            Command::SetHeartbeatChain(FORMAT.encode(&(heartbeat_chain, self.stored_heartbeat)).into()),
        );
        match self.service.node.workers.propose_command(group, self.term, command).await {
            ProposalResult::Accepted => Ok(()),
            ProposalResult::Rejected | ProposalResult::Unknown => Err(CheckError::Uncommitted),
        }
    }

    /// Commits `heartbeat_chain` before a change of the state, which shows that this node is still the coordinator.
    async fn confirm_and_announce(
        &mut self,
        result: CheckResult,
        heartbeat_chain: &HeartbeatChain,
    ) -> Result<(), CheckError> {
        if self.announcement.is_none_or(|(announced, ..)| announced.ownership != result.ownership) {
            self.commit_heartbeat_chain(heartbeat_chain).await?;
        }
        self.announce_ownership(result, heartbeat_chain);
        Ok(())
    }

    /// An unchanged state and heartbeat are repeated at most once in each report interval.
    fn announce_ownership(&mut self, mut result: CheckResult, heartbeat_chain: &HeartbeatChain) {
        let report_time = self.service.ownership.knowledge.lock().missing_heartbeat_time;
        let has_other_bucket = result.ownership.get_write_access() != WriteAccess::None
            && report_time.is_some_and(|time| time.elapsed() < MISSING_HEARTBEAT_LIFETIME);
        if has_other_bucket {
            result.ownership = Ownership::Contested;
        }
        let interval = get_interval(&self.service.cluster.get_map());
        let heartbeat = heartbeat_chain.get_last_heartbeat();
        if self.announcement.is_none_or(|(last_result, last_heartbeat, time)| {
            (last_result, last_heartbeat) != (result, heartbeat) || time.elapsed() >= interval
        }) {
            self.announcement = Some((result, heartbeat, Instant::now()));
            self.service.ownership.broadcast_ownership_message(OwnershipMessage::Announcement(
                result,
                heartbeat,
                heartbeat_chain.history.get_branch_id(),
            ));
        }
    }
}
