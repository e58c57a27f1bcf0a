//! The coordinator's decisions about ownership, without I/O.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{OwnerHeartbeat, OwnerListing, OwnerSessionId, Ownership};
use crate::UploadHistory;

/// How long a running cluster has to answer an ownership probe. If it is late, both copies are contested.
pub const OWNERSHIP_PROBE_DURATION: Duration = Duration::from_secs(3);
/// The same for a copy that a command would discard. Covers the timeout of one of its PUTs.
pub const DISCARDING_OWNERSHIP_PROBE_DURATION: Duration = Duration::from_secs(15);
/// A takeover delay that only an operator's claim ends.
const UNLIMITED_DELAY: Duration = Duration::MAX;
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(60);
const MIN_HEARTBEATS_PER_TAKEOVER_DELAY: u32 = 4;
/// A PUT of an ended session can land late, so this many sessions are kept beyond those in the bucket.
const RETAINED_SESSION_COUNT: usize = 64;
/// The low bits of a heartbeat's sequence number are random, so that two copies of one session write different keys.
const NONCE_BITS: u32 = 24;
const _: () = assert!(2 * Arbiter::CHECK_INTERVAL.as_millis() < OWNERSHIP_PROBE_DURATION.as_millis());

/// A cluster's own heartbeats, which its metadata group replicates.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HeartbeatChain {
    /// The last heartbeat of each recent session, own or discarded. The current session is the last.
    sessions: Vec<OwnerHeartbeat>,
    /// The rest of the takeover delay.
    remaining_delay: Duration,
    /// Tells a restore which objects to expect.
    pub history: UploadHistory,
}

impl HeartbeatChain {
    /// Returns the last committed heartbeat, or the default before the first.
    pub fn get_last_heartbeat(&self) -> OwnerHeartbeat {
        self.sessions.last().copied().unwrap_or_default()
    }

    /// Returns whether the cluster may be a copy of one that still runs release 0.1.
    pub fn is_unclaimed(&self) -> bool {
        self.sessions.is_empty() || self.remaining_delay == UNLIMITED_DELAY
    }

    /// Iterates over the heartbeats of `listing` that may be deleted once the last one is in the bucket.
    pub fn iter_replaced_heartbeats(&self, listing: &OwnerListing) -> impl Iterator<Item = OwnerHeartbeat> {
        let heartbeats = listing.heartbeats.iter().copied();
        heartbeats
            .filter(|heartbeat| self.contains_heartbeat(heartbeat) && *heartbeat != self.get_last_heartbeat())
    }

    /// Returns whether `session_id` is a recent session, or the default before the first heartbeat.
    pub fn contains_session(&self, session_id: OwnerSessionId) -> bool {
        self.sessions.iter().chain([&self.get_last_heartbeat()]).any(|last| last.session_id == session_id)
    }

    /// Returns whether this cluster has committed or discarded `heartbeat`.
    pub fn contains_heartbeat(&self, heartbeat: &OwnerHeartbeat) -> bool {
        self.sessions
            .iter()
            .chain([&OwnerHeartbeat::default()])
            .any(|last| last.session_id == heartbeat.session_id && last.sequence >= heartbeat.sequence)
    }

    fn add_heartbeat(
        &mut self,
        epoch: u32,
        session_id: OwnerSessionId,
        discarded: Vec<OwnerHeartbeat>,
        listing: &OwnerListing,
        nonce: u64,
    ) {
        let mut later_count = self.sessions.len();
        self.sessions.retain(|last| {
            later_count -= 1;
            later_count < RETAINED_SESSION_COUNT
                || listing.heartbeats.iter().any(|listed| listed.session_id == last.session_id)
        });
        self.sessions.retain(|last| discarded.iter().all(|newer| newer.session_id != last.session_id));
        self.sessions.extend(discarded);
        let count = self.sessions.iter().map(|last| last.sequence >> NONCE_BITS).max().unwrap_or(0) + 1;
        let sequence = (count << NONCE_BITS) | (nonce % (1 << NONCE_BITS));
        self.sessions.retain(|last| last.session_id != session_id);
        self.sessions.push(OwnerHeartbeat { epoch, sequence, session_id });
    }
}

/// What the coordinator knows about the sessions of its [`HeartbeatChain`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Continuity {
    /// A running node has been part of one. Memory is not copied with a disk.
    Running,
    /// This data directory has been part of one since the machine's last boot.
    SameLocation,
    /// The cluster may be a copy.
    Unknown,
}

/// What the coordinator does after a listing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum OwnershipAction {
    /// Nothing, while an ownership probe runs.
    Wait,
    /// Writes an ownership probe.
    OwnershipProbe(OwnerSessionId),
    /// Tells the nodes this state. A deposed coordinator takes its successor's heartbeats for foreign ones, so a
    /// change of the state needs a commit first.
    Announce(Ownership),
    /// Commits the heartbeat chain, writes its last heartbeat, and then tells the nodes the state.
    Heartbeat(HeartbeatChain, Ownership),
}

/// The state of one term as coordinator.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Arbiter {
    epoch: u32,
    takeover_delay: Duration,
    /// Each term has its own session, so the two halves of a split cluster never share one.
    session_id: OwnerSessionId,
    /// The time since the ownership probe was written.
    ownership_probe_age: Option<Duration>,
    ownership_probe_duration: Duration,
    heartbeat_age: Duration,
    /// During an operator's claim, the heartbeats that it discards.
    claimed_heartbeats: Option<Vec<OwnerHeartbeat>>,
    has_legacy_writer: bool,
    /// The other copy may have missed the answer to its ownership probe, and learns of this one only from a heartbeat.
    has_answered_conflict: bool,
}

impl Arbiter {
    /// The pause between two listings.
    pub const CHECK_INTERVAL: Duration = Duration::from_secs(1);

    /// `epoch` is the metadata group's. `session_id` must be random.
    pub fn new(epoch: u32, takeover_delay: Duration, session_id: OwnerSessionId) -> Self {
        Self {
            epoch,
            takeover_delay,
            session_id,
            ownership_probe_age: None,
            ownership_probe_duration: OWNERSHIP_PROBE_DURATION,
            heartbeat_age: Duration::ZERO,
            claimed_heartbeats: None,
            has_legacy_writer: false,
            has_answered_conflict: false,
        }
    }

    /// Counts `duration`, in which the bucket was reachable.
    pub fn advance_time(&mut self, duration: Duration) {
        self.heartbeat_age = MAX_HEARTBEAT_INTERVAL.min(self.heartbeat_age + duration);
        self.ownership_probe_age =
            self.ownership_probe_age.map(|age| self.ownership_probe_duration.min(age + duration));
    }

    /// Records that the PUT of an [`OwnershipAction::OwnershipProbe`] has succeeded.
    pub fn record_ownership_probe(&mut self) {
        self.ownership_probe_age = Some(Duration::ZERO);
    }

    /// Returns how long the current ownership probe, if any, still runs, but at most as long as a short one.
    pub fn get_remaining_ownership_probe_time(&self) -> Option<Duration> {
        let remaining_time = self.ownership_probe_duration.saturating_sub(self.ownership_probe_age?);
        Some(remaining_time.min(OWNERSHIP_PROBE_DURATION)).filter(|time| !time.is_zero())
    }

    /// Returns whether `listing` has a heartbeat of this term.
    pub fn has_own_heartbeat(&self, listing: &OwnerListing) -> bool {
        listing.heartbeats.iter().any(|heartbeat| heartbeat.session_id == self.session_id)
    }

    /// Returns whether `listing` has a heartbeat of this term and no foreign one. Any other copy then finds that
    /// heartbeat after writing its own.
    pub fn is_only_writer(&self, heartbeat_chain: &HeartbeatChain, listing: &OwnerListing) -> bool {
        self.has_own_heartbeat(listing)
            && listing.heartbeats.iter().all(|heartbeat| heartbeat_chain.contains_heartbeat(heartbeat))
    }

    /// Returns whether this term has written no heartbeat, and no forced recovery has accepted the disks.
    pub fn may_continue_copy(&self, heartbeat_chain: &HeartbeatChain) -> bool {
        let last = heartbeat_chain.get_last_heartbeat();
        last.session_id != self.session_id && last.epoch == self.epoch
    }

    /// Returns whether `listing` has a heartbeat that only a claim or a forced recovery can discard.
    pub fn has_conflict(&self, heartbeat_chain: &HeartbeatChain, listing: &OwnerListing) -> bool {
        (listing.heartbeats.iter())
            .any(|heartbeat| heartbeat.epoch >= self.epoch && !heartbeat_chain.contains_heartbeat(heartbeat))
    }

    /// Returns whether a claim has started, and has neither succeeded nor failed.
    pub fn is_claiming(&self) -> bool {
        self.claimed_heartbeats.is_some()
    }

    /// Makes this cluster the owner without a delay, unless it is superseded, or another copy has written a heartbeat
    /// that is not in `heartbeats`.
    pub fn start_claim(&mut self, heartbeats: Vec<OwnerHeartbeat>) {
        (self.claimed_heartbeats, self.ownership_probe_age) = (Some(heartbeats), None);
    }

    /// Ends a claim that has expired, or whose heartbeat is in the bucket. Until then, it repeats its ownership probe.
    pub fn finish_claim(&mut self) {
        self.claimed_heartbeats = None;
    }

    /// While release 0.1 may be running, a claim discards other heartbeats but leaves the cluster unclaimed.
    pub fn set_legacy_writer(&mut self, has_legacy_writer: bool) {
        self.has_legacy_writer = has_legacy_writer;
    }

    /// `listing` must have started after `heartbeat_chain` was read. `has_new_progress` asks for a heartbeat.
    /// `nonce` must differ in a copy of the process's memory.
    pub fn plan_action(
        &mut self,
        mut heartbeat_chain: HeartbeatChain,
        continuity: Continuity,
        listing: &OwnerListing,
        has_new_progress: bool,
        nonce: u64,
    ) -> OwnershipAction {
        let last = heartbeat_chain.get_last_heartbeat();
        let is_running = continuity == Continuity::Running && last.epoch == self.epoch;
        // A forced recovery discards the metadata group's last entries, and with them its last heartbeats.
        let (mut discarded, conflicting): (Vec<_>, Vec<_>) = (listing.heartbeats.iter())
            .filter(|heartbeat| !heartbeat_chain.contains_heartbeat(heartbeat))
            .partition(|heartbeat| heartbeat.epoch < self.epoch);
        self.claimed_heartbeats.take_if(|claimed| {
            discarded.iter().chain(&conflicting).any(|heartbeat| !claimed.contains(heartbeat))
        });
        let is_claimed = self.claimed_heartbeats.is_some();
        let has_conflict = !conflicting.is_empty() && !is_claimed;
        // A forced recovery has replaced these voters, and erases whatever they acknowledge.
        let is_replaced = conflicting.iter().any(|heartbeat| heartbeat.epoch > self.epoch);
        // A copy of this process's memory is ahead. Both would upload under the same keys.
        let is_duplicated = conflicting.iter().any(|heartbeat| heartbeat.session_id == self.session_id);
        // The other copy may have acknowledged appends that these disks lack, so only a new epoch accepts them.
        if !conflicting.is_empty() && (!is_running || is_replaced || is_duplicated) {
            (self.claimed_heartbeats, self.ownership_probe_age) = (None, None);
            return OwnershipAction::Announce(Ownership::Superseded);
        }
        if is_claimed || continuity == Continuity::Unknown {
            let discards_copy = is_claimed && !conflicting.is_empty();
            self.ownership_probe_duration =
                if discards_copy { DISCARDING_OWNERSHIP_PROBE_DURATION } else { OWNERSHIP_PROBE_DURATION };
            match self.ownership_probe_age {
                None => return OwnershipAction::OwnershipProbe(self.session_id),
                Some(age) if age < self.ownership_probe_duration => return OwnershipAction::Wait,
                Some(_) => {}
            }
        }

        let remaining_delay = if is_claimed {
            discarded.extend(conflicting);
            if self.has_legacy_writer { UNLIMITED_DELAY } else { Duration::ZERO }
        } else if heartbeat_chain.remaining_delay == UNLIMITED_DELAY
            || (continuity == Continuity::Unknown
                && heartbeat_chain.sessions.is_empty()
                && listing.heartbeats.is_empty())
        {
            // Release 0.1 writes no heartbeats, so its silence does not show that it has stopped.
            UNLIMITED_DELAY
        } else if continuity == Continuity::Unknown {
            self.takeover_delay.saturating_sub(OWNERSHIP_PROBE_DURATION)
        } else if is_running && !discarded.is_empty() {
            // The majority that a forced recovery has left behind is still running.
            self.takeover_delay
        } else {
            heartbeat_chain.remaining_delay.min(self.takeover_delay).saturating_sub(self.heartbeat_age)
        };
        let ownership = match (has_conflict, remaining_delay.is_zero()) {
            (true, _) => Ownership::Contested,
            (false, false) if remaining_delay == UNLIMITED_DELAY => Ownership::Unclaimed,
            (false, false) => Ownership::Waiting,
            (false, true) => Ownership::Owner,
        };
        let has_changed = last.session_id != self.session_id
            || is_claimed
            || (has_conflict && !self.has_answered_conflict)
            || !discarded.is_empty()
            || remaining_delay.is_zero() != heartbeat_chain.remaining_delay.is_zero();
        self.has_answered_conflict = has_conflict;
        let is_requested =
            has_new_progress || !listing.ownership_probes.is_empty() || !listing.heartbeats.contains(&last);
        if !has_changed && !is_requested && self.heartbeat_age < self.get_heartbeat_interval(has_conflict) {
            return OwnershipAction::Announce(ownership);
        }
        heartbeat_chain.remaining_delay = remaining_delay;
        heartbeat_chain.add_heartbeat(self.epoch, self.session_id, discarded, listing, nonce);
        (self.heartbeat_age, self.ownership_probe_age) = (Duration::ZERO, None);
        OwnershipAction::Heartbeat(heartbeat_chain, ownership)
    }

    fn get_heartbeat_interval(&self, has_conflict: bool) -> Duration {
        match has_conflict {
            true => MAX_HEARTBEAT_INTERVAL.min(self.takeover_delay / MIN_HEARTBEATS_PER_TAKEOVER_DELAY),
            false => MAX_HEARTBEAT_INTERVAL,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the announced state, after storing any heartbeat in `bucket`.
    fn run_check(
        (arbiter, heartbeat_chain): &mut (Arbiter, HeartbeatChain),
        listing: &OwnerListing,
        bucket: &mut OwnerListing,
        nonce: u64,
    ) -> Ownership {
        match arbiter.plan_action(heartbeat_chain.clone(), Continuity::Running, listing, true, nonce) {
            OwnershipAction::Heartbeat(next_heartbeat_chain, ownership) => {
                bucket.heartbeats.push(next_heartbeat_chain.get_last_heartbeat());
                *heartbeat_chain = next_heartbeat_chain;
                ownership
            }
            OwnershipAction::Announce(ownership) => ownership,
            action => panic!("{action:?}"),
        }
    }

    #[test]
    fn supersede_one_of_two_coordinators_with_the_same_memory() {
        for is_concurrent in [false, true] {
            let mut original = (Arbiter::new(0, Duration::MAX, OwnerSessionId(1)), HeartbeatChain::default());
            let mut bucket = OwnerListing::default();
            run_check(&mut original, &bucket.clone(), &mut bucket, 1);
            let (mut copy, listing) = (original.clone(), bucket.clone());
            run_check(&mut original, &listing, &mut bucket, 3);
            if is_concurrent {
                run_check(&mut copy, &listing, &mut bucket, 2);
            }
            let states =
                [&mut copy, &mut original].map(|cluster| run_check(cluster, &bucket.clone(), &mut bucket, 4));
            assert_eq!(states, [Ownership::Superseded, Ownership::Owner]);
        }
    }
}
