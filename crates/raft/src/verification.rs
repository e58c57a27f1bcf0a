//! How a replica whose disk may be old or empty comes to count toward a quorum again.
//!
//! Both ways rest on one entry that the leader appends after the replica's run has started. No
//! candidate that the replica voted for in an earlier run has that entry, and no leader that it
//! followed then can use its acknowledgements once enough other voters hold it.

use tailwater_types::{LogIndex, LogPosition, NodeId, RaftBody, RaftMessage, RunId, Trust};

use crate::leader::Leader;
use crate::quorum::is_unanimous;
use crate::replica::Role;
use crate::{Environment, Replica};

/// What must happen before a follower that holds the entry is verified. A commit is always enough.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Condition {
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
    /// The follower must hold this entry, which was appended after its run started.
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
        match follower.verification.map(|verification| verification.condition) {
            Some(Condition::Unanimity { has_responded }) => has_responded,
            _ => follower.verified_index >= self.first_index,
        }
    }
}

impl Replica {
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
        self.mark_verified();
    }

    /// Tells every follower that meets its condition, at most once for each response from that follower.
    pub(crate) fn send_verifications(&mut self, environment: &mut impl Environment) {
        let term = self.get_term();
        let Role::Leader(leader) = &mut self.role else { return };
        for follower in &mut leader.followers {
            let Some(Verification { run_id, index, condition, is_sent }) = &mut follower.verification else {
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
        if index <= self.commit_index || self.log.get_term(index) == Some(self.get_term()) {
            self.mark_verified();
        }
    }

    fn mark_verified(&mut self) {
        if !self.is_verified() {
            self.update_hard_state(|hard_state| {
                hard_state.trust = Trust::Verified;
                hard_state.has_voted = true;
                hard_state.vote_floor = LogPosition::default();
            });
        }
    }
}
