//! Leading: replication, commitment, read confirmation, and transfer.

use smallvec::SmallVec;
use tailwater_types::{
    BorrowedAppend, Bytes, Entry, Generation, LogIndex, LogPosition, NodeId, Payload, RaftBody, RaftMessage,
    Rejoin,
};

use crate::follower_reads::PendingReadIndex;
use crate::log::get_entry_bytes;
use crate::quorum::get_quorum_value;
use crate::replica::Role;
use crate::verification::{Condition, Verification};
use crate::{Environment, Replica, get_members, has_quorum};

/// Sending to a follower pauses while this many entries are unacknowledged.
const MAX_UNACKNOWLEDGED_ENTRY_COUNT: u64 = 16_384;

/// The leader's view of one other member.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Follower {
    pub(crate) node: NodeId,
    /// The follower holds the log through this index. It decreases if the follower loses its disk.
    pub(crate) match_index: LogIndex,
    /// The highest index that the follower acknowledged while verified. Only this counts for commits.
    pub(crate) verified_index: LogIndex,
    /// The highest round that the follower acknowledged while verified.
    pub(crate) verified_round: u64,
    next_index: LogIndex,
    /// While true, only appends without entries are sent, to find where the logs agree.
    is_probing: bool,
    /// Whether a verified response has arrived since the last quorum check.
    is_active: bool,
    /// Whether the next [`Replica::replicate_entries`] sends an append, even without entries.
    pub(crate) is_heartbeat_requested: bool,
    pub(crate) verification: Option<Box<Verification>>,
    /// The follower's generation in effect, once it has responded as verified in it.
    pub(crate) generation: Option<Generation>,
    /// The follower gets a [`RaftBody::CommitNotice`] for each commit, until this index is committed.
    pub(crate) notice_index: LogIndex,
    /// From its latest request for a read index.
    pub(crate) has_subscribers: bool,
}

/// A follower's progress, as its leader sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FollowerStatus {
    /// The follower's node.
    pub node: NodeId,
    /// The follower holds the log through this index.
    pub match_index: LogIndex,
    /// Whether the follower is verified and accepts new entries.
    pub is_replicating: bool,
    /// Whether the follower's last response asked to rejoin.
    pub is_rejoining: bool,
    /// Whether the last [`Replica::replicate_entries`] has left entries unsent that the follower would accept.
    pub has_unsent_entries: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    pub(crate) followers: SmallVec<[Follower; 2]>,
    /// The first entry of this term.
    pub(crate) first_index: LogIndex,
    /// The leader's own log is durable through this index.
    pub(crate) saved_index: LogIndex,
    /// The last entry when [`Replica::replicate_entries`] last ran.
    offered_index: LogIndex,
    /// The commit index at that time.
    announced_index: LogIndex,
    /// At most two for each node, in the order of arrival.
    pub(crate) pending_read_indexes: Vec<PendingReadIndex>,
    /// Carried by every append. Acknowledging it confirms leadership for the reads that arrived before it began.
    /// It starts at one, since the rejection of an append from an earlier term carries zero.
    pub(crate) round: u64,
    pub(crate) is_round_requested: bool,
    /// Whether the election was unanimous and the voters have not yet confirmed it.
    pub(crate) awaits_unanimity: bool,
    /// The last entry when this leader became verified, or zero. Its generation is durable with any later entry.
    pub(crate) verified_at_index: LogIndex,
    /// Whether [`Replica::confirm_generations`] may have work.
    pub(crate) has_unconfirmed_generation: bool,
    /// The transfer target, and whether it has been told to campaign.
    transfer: Option<(NodeId, bool)>,
}

impl Leader {
    pub(crate) fn get_follower(&self, node: NodeId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.node == node)
    }

    pub(crate) fn assert_invariants(&self, expected_followers: &[NodeId], last_index: LogIndex) {
        assert!(
            self.saved_index.max(self.offered_index) <= last_index,
            "saved_index {} or offered_index {} exceeds last_index {last_index}",
            self.saved_index,
            self.offered_index
        );
        assert!(
            self.followers.len() == expected_followers.len()
                && expected_followers.iter().all(|&node| self.get_follower(node).is_some()),
            "the followers {:?} differ from the other members {expected_followers:?}",
            self.followers
        );
        for follower in &self.followers {
            assert!(
                follower.match_index.max(follower.verified_index) <= last_index
                    && (LogIndex(1)..=last_index + 1).contains(&follower.next_index),
                "{follower:?} is outside the log through {last_index}"
            );
            assert!(follower.verified_round <= self.round, "{follower:?} is ahead of round {}", self.round);
        }
    }
}

impl Replica {
    /// `unverified_voters` has other nodes only if the election was unanimous.
    pub(crate) fn become_leader(&mut self, unverified_voters: &[(NodeId, Rejoin)]) {
        let first_index = self.log.get_last().index + 1;
        self.role = Role::Leader(Leader {
            followers: SmallVec::new(),
            first_index,
            saved_index: LogIndex::ZERO,
            offered_index: first_index - 1,
            announced_index: self.commit_index,
            pending_read_indexes: Vec::new(),
            round: 1,
            is_round_requested: false,
            awaits_unanimity: !unverified_voters.is_empty(),
            verified_at_index: LogIndex::ZERO,
            has_unconfirmed_generation: true,
            transfer: None,
        });
        self.update_followers();
        if !unverified_voters.is_empty() {
            self.start_generations(unverified_voters.iter().map(|(node, rejoin)| (*node, rejoin.run_id)));
        } else {
            self.append_payload(Payload::Empty);
        }
        let Role::Leader(leader) = &mut self.role else { return };
        for &(node, Rejoin { run_id, .. }) in unverified_voters {
            if let Some(follower) = leader.followers.iter_mut().find(|follower| follower.node == node) {
                let condition = Condition::Unanimity { has_responded: false };
                follower.verification =
                    Some(Box::new(Verification { run_id, index: first_index, condition, is_sent: false }));
            }
        }
    }

    /// Makes the followers match the membership in effect.
    pub(crate) fn update_followers(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        let members = get_members(self.log.get_membership());
        leader.followers.retain(|follower| members.contains(&follower.node));
        for node in members {
            if node != self.node && leader.get_follower(node).is_none() {
                leader.followers.push(Follower {
                    node,
                    match_index: LogIndex::ZERO,
                    verified_index: LogIndex::ZERO,
                    verified_round: 0,
                    next_index: self.log.get_last().index + 1,
                    is_probing: false,
                    is_active: true,
                    is_heartbeat_requested: true,
                    verification: None,
                    generation: None,
                    notice_index: LogIndex::ZERO,
                    has_subscribers: false,
                });
            }
        }
    }

    pub(crate) fn append_payload(&mut self, payload: Payload) -> LogIndex {
        self.push_entry(Entry { term: self.get_term(), payload })
    }

    /// Returns whether this replica leads and is not transferring leadership.
    pub fn accepts_proposals(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.transfer.is_none())
    }

    /// Returns whether this replica leads and has committed an entry of its term.
    pub fn is_established_leader(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if self.commit_index >= leader.first_index)
    }

    /// Appends a command and returns its index, if [`Replica::accepts_proposals`].
    pub fn propose_command(&mut self, command: Bytes) -> Option<LogIndex> {
        self.accepts_proposals().then(|| self.append_payload(Payload::from_command(command)))
    }

    /// Starts a read on the leader and returns `(round, index)`. The read is linearizable once
    /// [`Replica::get_confirmed_round`] reaches `round` in this term and `index` is applied.
    pub fn request_read(&mut self) -> Option<(u64, LogIndex)> {
        let Role::Leader(leader) = &mut self.role else { return None };
        leader.is_round_requested = true;
        Some((leader.round + 1, self.commit_index.max(leader.first_index)))
    }

    /// Returns the latest round in which a quorum confirmed this replica's leadership.
    pub fn get_confirmed_round(&self) -> u64 {
        let Role::Leader(leader) = &self.role else { return 0 };
        let own_round = if self.counts_toward_quorum() { leader.round } else { 0 };
        get_quorum_value(self.log.get_membership(), |node| {
            leader.get_follower(node).map_or(own_round, |follower| follower.verified_round)
        })
    }

    /// Makes the next [`Replica::replicate_entries`] send an append to every follower, with an entry that
    /// confirms the generations that were saved since the previous call.
    pub fn request_heartbeat(&mut self) {
        self.confirm_generations();
        if let Role::Leader(leader) = &mut self.role {
            leader.followers.iter_mut().for_each(|follower| follower.is_heartbeat_requested = true);
        }
    }

    /// Sends new entries, heartbeats, read rounds, read indexes and commit notices. Returns true if entries remain that
    /// [`Environment::reserve_send_bytes`] held back.
    pub fn replicate_entries(&mut self, environment: &mut impl Environment) -> bool {
        let term = self.get_term();
        let Role::Leader(leader) = &mut self.role else { return false };
        let is_new_round = std::mem::take(&mut leader.is_round_requested);
        leader.round += u64::from(is_new_round);
        let (log, mut is_held_back) = (&self.log, false);
        let announced_index = std::mem::replace(&mut leader.announced_index, self.commit_index);
        for follower in &mut leader.followers {
            let mut needs_notice = announced_index < self.commit_index.min(follower.notice_index);
            if follower.next_index <= log.get_base().index {
                (follower.next_index, follower.is_probing) = (log.get_base().index + 1, true);
            }
            let mut must_send = std::mem::take(&mut follower.is_heartbeat_requested) | is_new_round;
            while must_send || follower.next_index <= log.get_last().index {
                let index = follower.next_index - 1;
                let is_catch_up = index < leader.offered_index;
                let is_paced = is_catch_up && !follower.reserve_burst(log, environment);
                // Measuring reads many entries, which a follower that is down or at its limit would cost in every call.
                let is_blocked = is_catch_up
                    && !follower.is_probing
                    && !environment.reserve_send_bytes(follower.node, 0, is_paced);
                let max_bytes = if is_blocked { 0 } else { environment.get_max_append_bytes() };
                let (mut entry_count, byte_count) = follower.measure_next_append(log, max_bytes);
                if entry_count > 0
                    && (is_blocked || !environment.reserve_send_bytes(follower.node, byte_count, is_paced))
                {
                    (entry_count, is_held_back) = (0, true);
                }
                // Only a catch-up sends entries that have waited in memory.
                if is_catch_up && log.has_corrupt_entry(index, entry_count) {
                    environment.report_corrupt_entry();
                    entry_count = 0;
                }
                if entry_count == 0 && !must_send {
                    break;
                }
                let append = BorrowedAppend {
                    term,
                    previous: LogPosition {
                        term: log.get_term(index).expect("next_index is within the log"),
                        index,
                    },
                    entries: log.iter_after(index, entry_count),
                    commit_index: self.commit_index,
                    replicated_index: self.replicated_index,
                    round: leader.round,
                };
                environment.send_append(follower.node, append);
                follower.next_index += entry_count as u64;
                (must_send, needs_notice) = (false, false);
            }
            if needs_notice {
                let commit_term = log.get_term(self.commit_index).expect("commit_index is within the log");
                let committed = LogPosition { term: commit_term, index: self.commit_index };
                environment
                    .send(follower.node, RaftMessage { term, body: RaftBody::CommitNotice { committed } });
            }
        }
        leader.offered_index = log.get_last().index;
        self.send_read_index_responses(environment);
        self.continue_transfer(environment);
        is_held_back
    }

    /// Reports that the log was durable through `position` after a sync.
    pub fn handle_saved(&mut self, position: LogPosition, environment: &mut impl Environment) {
        let is_own_entry = position.term == self.get_term();
        if let Role::Leader(leader) = &mut self.role
            && is_own_entry
        {
            leader.saved_index = leader.saved_index.max(position.index);
            self.advance_commit(environment);
        }
    }

    pub(crate) fn handle_append_response(
        &mut self,
        from: NodeId,
        index: LogIndex,
        rejected_index: Option<LogIndex>,
        round: u64,
        rejoin: Option<Rejoin>,
        environment: &mut impl Environment,
    ) {
        let (base_index, last_index) = (self.log.get_base().index, self.log.get_last().index);
        let Role::Leader(leader) = &mut self.role else { return };
        let Some(follower) = leader.followers.iter_mut().find(|follower| follower.node == from) else {
            return;
        };
        let index = index.min(last_index);
        if rejoin.is_none_or(|rejoin| rejoin.is_trusted) {
            follower.is_active = true;
            // A trusted disk counts only together with the entry that starts its new generation.
            let is_counted = follower
                .verification
                .as_ref()
                .is_none_or(|verification| rejected_index.is_none() && index >= verification.index);
            if is_counted {
                follower.verified_round = follower.verified_round.max(round);
            }
            if is_counted && rejected_index.is_none() {
                follower.verified_index = follower.verified_index.max(index);
            }
        }
        let mut requires_snapshot = false;
        match rejected_index {
            None => {
                follower.accept_through(index);
                // The log has moved past the follower's snapshot. The rejection of a probe starts the next one.
                follower.is_heartbeat_requested |=
                    follower.next_index <= base_index || follower.is_probing && index < base_index;
            }
            Some(rejected_index) if follower.is_probing && rejected_index != follower.next_index - 1 => {}
            Some(rejected_index) => {
                follower.match_index = follower.match_index.min(index);
                follower.next_index = index.min(rejected_index.saturating_sub(1)).max(base_index) + 1;
                follower.is_probing = true;
                requires_snapshot = rejected_index <= base_index;
                follower.is_heartbeat_requested |= !requires_snapshot;
            }
        }
        if requires_snapshot {
            self.send(from, RaftBody::SnapshotRequired { index: base_index }, environment);
        }
        self.advance_commit(environment);
    }

    fn advance_commit(&mut self, environment: &mut impl Environment) {
        self.confirm_unanimity();
        let Role::Leader(leader) = &self.role else { return };
        let own_index = if self.counts_toward_quorum() { leader.saved_index } else { LogIndex::ZERO };
        let quorum_index = get_quorum_value(self.log.get_membership(), |node| {
            leader.get_follower(node).map_or(own_index, |follower| follower.verified_index)
        });
        let previous_commit_index = self.commit_index;
        if quorum_index >= leader.first_index {
            debug_assert!(
                quorum_index <= self.commit_index || self.log.get_term(quorum_index) == Some(self.get_term()),
                "quorum_index {quorum_index} is no entry of term {}",
                self.get_term()
            );
            self.commit_index = self.commit_index.max(quorum_index);
        }
        let match_indexes = leader.followers.iter().map(|follower| follower.match_index);
        self.replicated_index = match_indexes.fold(self.commit_index, LogIndex::min);
        self.send_verifications(environment);
        self.complete_membership_change(previous_commit_index, environment);
    }

    /// Iterates over the other members, if this replica leads.
    pub fn iter_followers(&self) -> impl Iterator<Item = FollowerStatus> {
        let (followers, offered_index) = match &self.role {
            Role::Leader(leader) => (&leader.followers[..], leader.offered_index),
            _ => (&[][..], LogIndex::ZERO),
        };
        followers.iter().map(move |follower| FollowerStatus {
            node: follower.node,
            match_index: follower.match_index,
            is_replicating: !follower.is_probing
                && follower.verification.is_none()
                && follower.verified_index > LogIndex::ZERO,
            is_rejoining: follower.verification.is_some(),
            has_unsent_entries: !follower.is_probing && follower.next_index <= offered_index,
        })
    }

    /// Steps down unless a quorum of verified voters has responded since the previous check.
    pub fn check_quorum(&mut self, environment: &mut impl Environment) {
        let is_counted = self.counts_toward_quorum();
        let Role::Leader(leader) = &mut self.role else { return };
        let is_active = |node| leader.get_follower(node).map_or(is_counted, |follower| follower.is_active);
        if has_quorum(self.log.get_membership(), is_active) {
            leader.followers.iter_mut().for_each(|follower| follower.is_active = false);
        } else {
            self.resign_leadership(environment);
        }
    }

    /// Steps down and tells the followers.
    pub fn resign_leadership(&mut self, environment: &mut impl Environment) {
        if self.is_leader() {
            self.iter_followers()
                .for_each(|follower| self.send(follower.node, RaftBody::Resign, environment));
            self.exclude_uncommitted_proposals();
            self.role = Role::Follower { leader: None };
        }
    }

    /// Stops accepting proposals and hands leadership to `target` once it holds the whole log.
    /// `None` cancels a transfer.
    pub fn set_transfer_target(&mut self, target: Option<NodeId>) {
        if let Role::Leader(leader) = &mut self.role {
            leader.transfer = target.map(|node| (node, false));
        }
    }

    /// Returns the target of the transfer in progress.
    pub fn get_transfer_target(&self) -> Option<NodeId> {
        if let Role::Leader(leader) = &self.role { leader.transfer.map(|(node, _)| node) } else { None }
    }

    /// Waiting for the commit lets the owner answer every pending proposal before it steps down.
    fn continue_transfer(&mut self, environment: &mut impl Environment) {
        let last_index = self.log.get_last().index;
        if let Role::Leader(leader) = &mut self.role
            && let Some((target, false)) = leader.transfer
            && self.commit_index == last_index
            && leader.get_follower(target).is_some_and(|follower| follower.match_index == last_index)
        {
            leader.transfer = Some((target, true));
            self.send(target, RaftBody::Campaign, environment);
        }
    }
}

impl Follower {
    fn accept_through(&mut self, index: LogIndex) {
        self.match_index = self.match_index.max(index);
        self.is_probing &= index + 1 < self.next_index;
        self.next_index = self.next_index.max(index + 1);
    }

    /// Returns whether the missing entries are sent at once. The follower would drop its subscribers if a short stall
    /// were followed by a slow catch-up.
    fn reserve_burst(&self, log: &crate::Log, environment: &mut impl Environment) -> bool {
        self.has_subscribers && !self.is_probing && {
            let byte_count = log.estimate_bytes_after(self.next_index - 1);
            byte_count <= environment.get_max_append_bytes()
                && environment.reserve_burst_bytes(self.node, byte_count)
        }
    }

    /// Returns the number and the size of the entries that the next append may carry.
    fn measure_next_append(&self, log: &crate::Log, max_bytes: usize) -> (usize, usize) {
        let is_window_full = self.match_index > LogIndex::ZERO
            && self.next_index.saturating_distance_from(self.match_index) > MAX_UNACKNOWLEDGED_ENTRY_COUNT;
        let (mut entry_count, mut byte_count) = (0, 0);
        if self.is_probing || is_window_full {
            return (entry_count, byte_count);
        }
        for entry_bytes in log.iter_from(self.next_index).map(get_entry_bytes) {
            if entry_count > 0 && byte_count + entry_bytes > max_bytes {
                break;
            }
            (entry_count, byte_count) = (entry_count + 1, byte_count + entry_bytes);
        }
        (entry_count, byte_count)
    }
}
