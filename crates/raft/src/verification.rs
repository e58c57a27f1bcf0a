//! How a replica whose disk may be old or empty comes to count toward a quorum again.
//!
//! Both ways rest on one entry that the leader appends after the replica's run has started. No
//! candidate that the replica voted for in an earlier run has that entry, and no leader that it
//! followed then can use its acknowledgements once enough other voters hold it.

use tailwater_types::{
    Generation, LogIndex, LogPosition, NodeId, RaftBody, RaftMessage, Rejoin, RunId, Trust,
};

use crate::leader::Leader;
use crate::quorum::is_unanimous;
use crate::replica::Role;
use crate::{Environment, Replica};

/// What must happen before a follower that holds the entry is verified. A commit is always enough.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Condition {
    /// The run answers an append of `round`, and only then is the entry appended. Otherwise a delayed
    /// response of an earlier run would supersede a verified replica.
    Response { round: u64 },
    /// The verified replicas commit the entry.
    Commit,
    /// The run voted in a unanimous election, which the voters must still confirm.
    Unanimity { has_responded: bool },
    /// The voters have confirmed the unanimous election.
    Satisfied,
}

/// The pending verification of one run of a follower.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Verification {
    pub(crate) run_id: RunId,
    /// The follower must hold this entry, which was appended after its run started. The maximum until then.
    pub(crate) index: LogIndex,
    pub(crate) condition: Condition,
    /// Whether `Verify` was sent since the follower's last response.
    pub(crate) is_sent: bool,
}

impl Verification {
    /// Notes a response from the run. Only a response to an append of this term has a nonzero `round`.
    pub(crate) fn note_response(&mut self, round: u64) {
        self.is_sent = false;
        if let Condition::Unanimity { has_responded } = &mut self.condition {
            *has_responded |= round > 0;
        }
    }
}

impl Leader {
    /// Returns whether `node` was still in this term after the election, and cannot help to elect
    /// a candidate without the term's first entry.
    ///
    /// An unverified voter need not hold that entry, since its votes do not count until it does.
    /// So the group does not wait for its snapshot.
    fn has_confirmed_election(&self, node: NodeId) -> bool {
        let Some(follower) = self.get_follower(node) else { return true };
        match follower.verification.as_ref().map(|verification| verification.condition) {
            Some(Condition::Unanimity { has_responded }) => has_responded,
            _ => follower.verified_index >= self.first_index,
        }
    }
}

impl Replica {
    /// Lets an unverified replica count toward a quorum in this run. Returns whether it was unverified.
    ///
    /// This is safe only if the disk has lost nothing, and no other disk of this node is used again.
    pub fn trust_disk(&mut self) -> bool {
        self.is_trusted = self.hard_state.trust == Trust::Unverified;
        if self.is_trusted {
            self.count_whole_log();
        }
        self.is_trusted
    }

    /// Ends this replica's verification, and with it its leadership.
    pub fn distrust_disk(&mut self) {
        if self.counts_toward_quorum() {
            self.suspect_disk(Trust::Unverified);
            (self.role, self.is_trusted) = (Role::Follower { leader: None }, false);
        }
    }

    /// Starts, advances or ends the verification of the follower that has sent an append response.
    /// Returns false if the response must be ignored.
    pub(crate) fn identify_follower(
        &mut self,
        node: NodeId,
        round: u64,
        generation: Generation,
        rejoin: Option<Rejoin>,
        environment: &mut impl Environment,
    ) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let Some(position) = leader.followers.iter().position(|follower| follower.node == node) else {
            return false;
        };
        let is_known = rejoin.is_none() && leader.followers[position].generation == Some(generation);
        if !is_known && !self.check_generation(node, generation, rejoin, environment) {
            return false;
        }
        let Role::Leader(leader) = &mut self.role else { return false };
        let follower = &mut leader.followers[position];
        let Some(Rejoin { run_id, .. }) = rejoin else {
            (follower.verification, follower.generation) = (None, Some(generation));
            leader.has_unconfirmed_generation |= !is_known;
            return true;
        };
        let Some(verification) = follower.verification.as_mut().filter(|known| known.run_id == run_id) else {
            leader.round += 1;
            let condition = Condition::Response { round: leader.round };
            follower.verification =
                Some(Box::new(Verification { run_id, index: LogIndex::MAX, condition, is_sent: false }));
            follower.is_heartbeat_requested = true;
            return true;
        };
        verification.note_response(round);
        if matches!(verification.condition, Condition::Response { round: first_round } if round >= first_round)
        {
            (verification.index, verification.condition) = (self.log.get_last().index + 1, Condition::Commit);
            follower.generation = None;
            self.start_generations([(node, run_id)]);
        }
        true
    }

    /// Verifies the leader and allows the verification of its voters, once they have confirmed a
    /// unanimous election or the verified ones have committed its first entry.
    pub(crate) fn confirm_unanimity(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        if !leader.awaits_unanimity || leader.saved_index < leader.first_index {
            return;
        }
        let is_committed = self.commit_index >= leader.first_index;
        if !is_committed
            && !is_unanimous(self.log.get_membership(), |node| leader.has_confirmed_election(node))
        {
            return;
        }
        leader.awaits_unanimity = false;
        for verification in leader.followers.iter_mut().filter_map(|follower| follower.verification.as_mut())
        {
            if matches!(verification.condition, Condition::Unanimity { .. }) {
                verification.condition = Condition::Satisfied;
            }
        }
        if self.hard_state.trust != Trust::Verified {
            leader.verified_at_index = self.log.get_last().index;
            let generation = leader.first_index;
            self.mark_verified(generation);
        }
    }

    /// Tells every follower that meets its condition, at most once for each response from that follower.
    pub(crate) fn send_verifications(&mut self, environment: &mut impl Environment) {
        let term = self.get_term();
        let Role::Leader(leader) = &mut self.role else { return };
        for follower in &mut leader.followers {
            let Some(Verification { run_id, index, condition, is_sent }) =
                follower.verification.as_deref_mut()
            else {
                continue;
            };
            let is_committed = self.commit_index >= *index;
            if !*is_sent
                && follower.match_index >= *index
                && (is_committed || *condition == Condition::Satisfied)
            {
                *is_sent = true;
                let body = RaftBody::Verify { run_id: *run_id, index: *index };
                environment.send(follower.node, RaftMessage { term, body });
                // The commit may need this follower's first verified acknowledgement.
                follower.is_heartbeat_requested |= !is_committed;
            }
        }
    }

    pub(crate) fn handle_verify(&mut self, index: LogIndex) {
        let has_entry = index <= self.commit_index || self.log.get_term(index) == Some(self.get_term());
        if has_entry && !self.is_verified() {
            self.mark_verified(index);
        }
    }

    fn mark_verified(&mut self, generation: Generation) {
        self.is_trusted = false;
        self.update_hard_state(|hard_state| {
            (hard_state.trust, hard_state.generation) = (Trust::Verified, generation);
            hard_state.has_voted = true;
            hard_state.vote_floor = LogPosition::default();
        });
    }
}
