//! Pre-vote and election, by a quorum of verified voters or unanimously.

use smallvec::SmallVec;
use tailwater_types::{
    Generation, LogPosition, Membership, NodeId, RaftBody, RaftMessage, Rejoin, RunId, Term, VotePhase,
};

use crate::quorum::{has_any_majority, is_unanimous};
use crate::replica::Role;
use crate::{Environment, Replica, get_members, has_quorum, is_member, is_voter};

/// One voter's vote. See [`RaftBody::VoteResponse`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Grant {
    pub(crate) voter: NodeId,
    pub(crate) rejoin: Option<Rejoin>,
    pub(crate) is_suspected: bool,
}

/// The grants of one election phase, the candidate's own included.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Election {
    phase: VotePhase,
    grants: SmallVec<[Grant; 5]>,
}

impl Election {
    fn get_grant(&self, node: NodeId) -> Option<&Grant> {
        self.grants.iter().find(|grant| grant.voter == node)
    }

    /// Counts only one suspected vote, which keeps a group available after one crash during an outage of the store.
    /// A candidate that has not known a leader since its own start may have missed the move of that voter.
    fn has_trusted_quorum(&self, membership: &Membership, has_known_leader: bool) -> bool {
        let suspected_grant = self.grants.iter().find(|grant| grant.is_suspected && has_known_leader);
        let suspected_voter = suspected_grant.map(|grant| grant.voter);
        let is_counted = |grant: &Grant| {
            grant.rejoin.is_none_or(|rejoin| rejoin.is_trusted)
                && (!grant.is_suspected || Some(grant.voter) == suspected_voter)
        };
        has_quorum(membership, |node| self.get_grant(node).is_some_and(is_counted))
    }

    fn is_won_unanimously(&self, membership: &Membership) -> bool {
        let is_lost = |grant: &Grant| grant.is_suspected || grant.rejoin.is_some_and(|rejoin| rejoin.is_lost);
        is_unanimous(membership, |node| self.get_grant(node).is_some())
            && !has_any_majority(membership, |node| self.get_grant(node).is_some_and(is_lost))
    }
}

impl Replica {
    /// Starts a pre-vote. A replica that cannot lead only asks the members whether it was removed.
    pub fn start_campaign(&mut self, environment: &mut impl Environment) {
        if self.can_campaign() {
            self.start_election(VotePhase::PreVote, environment);
        } else if !self.is_leader() {
            self.role = Role::Follower { leader: None };
            self.request_votes(VotePhase::PreVote, environment);
        }
    }

    /// Returns whether this replica has raised its term, and waits for votes.
    pub fn is_candidate(&self) -> bool {
        matches!(&self.role, Role::Candidate(election) if election.phase == VotePhase::Vote)
    }

    /// A voter of the previous membership may have to lead in order to commit its own removal, and
    /// a learner if its log is the longest and an uncommitted membership requires its vote.
    pub(crate) fn can_campaign(&self) -> bool {
        // The previous membership is always committed, although `commit_index` regresses in a restart.
        let index = self.commit_index.max(self.log.get_membership_index().saturating_sub(1));
        let (_, committed_membership) = self.log.get_membership_at(index);
        let is_eligible = if self.is_blocking_election { is_member } else { is_voter };
        !self.is_leader()
            && self.log.get_last() >= self.hard_state.vote_floor
            && (is_eligible(self.log.get_membership(), self.node)
                || is_eligible(committed_membership, self.node))
    }

    pub(crate) fn start_election(&mut self, phase: VotePhase, environment: &mut impl Environment) {
        if phase == VotePhase::Vote {
            self.update_hard_state(|hard_state| {
                (hard_state.term, hard_state.has_voted) = (hard_state.term + 1, true)
            });
        }
        self.role = Role::Candidate(Box::new(Election { phase, grants: SmallVec::new() }));
        self.request_votes(phase, environment);
        // The own grant is a message too, so that it counts only after the new term is durable.
        let body = self.build_vote_response(phase, true, self.run_id, environment);
        environment.send(self.node, RaftMessage { term: self.get_election_term(phase), body });
    }

    fn build_vote_response(
        &self,
        phase: VotePhase,
        is_granted: bool,
        run_id: RunId,
        environment: &impl Environment,
    ) -> RaftBody {
        let (generation, mut rejoin) = (self.hard_state.generation, self.get_rejoin());
        if let Some(rejoin) = rejoin.as_mut().filter(|rejoin| !rejoin.is_trusted) {
            rejoin.is_lost |= environment.is_disk_suspected(&self.hard_state);
        }
        let is_suspected = rejoin.is_none() && environment.is_disk_suspected(&self.hard_state);
        RaftBody::VoteResponse { phase, is_granted, run_id, generation, rejoin, is_suspected }
    }

    fn get_election_term(&self, phase: VotePhase) -> Term {
        self.get_term() + u64::from(phase == VotePhase::PreVote)
    }

    fn request_votes(&self, phase: VotePhase, environment: &mut impl Environment) {
        let membership = self.log.get_membership();
        for node in get_members(membership) {
            if node != self.node && is_voter(membership, node) {
                let body = RaftBody::VoteRequest { phase, last: self.log.get_last(), run_id: self.run_id };
                environment.send(node, RaftMessage { term: self.get_election_term(phase), body });
            }
        }
    }

    pub(crate) fn handle_vote_request(
        &mut self,
        candidate: NodeId,
        term: Term,
        phase: VotePhase,
        last: LogPosition,
        run_id: RunId,
        environment: &mut impl Environment,
    ) {
        self.notify_if_removed(candidate, environment);
        let is_available = match phase {
            VotePhase::PreVote => {
                term > self.get_term() && !self.is_leader() && !environment.is_leader_alive()
            }
            VotePhase::Vote => {
                term == self.get_term() && !self.hard_state.has_voted && self.get_leader().is_none()
            }
        };
        let is_granted = is_available && last >= self.log.get_last().max(self.hard_state.vote_floor);
        self.is_blocking_election |= is_available && !is_granted && !self.can_campaign();
        if is_granted && phase == VotePhase::Vote {
            self.update_hard_state(|hard_state| hard_state.has_voted = true);
            self.role = Role::Follower { leader: None };
        }
        let body = self.build_vote_response(phase, is_granted, run_id, environment);
        environment
            .send(candidate, RaftMessage { term: if is_granted { term } else { self.get_term() }, body });
    }

    pub(crate) fn handle_grant(
        &mut self,
        grant: Grant,
        term: Term,
        phase: VotePhase,
        generation: Generation,
        environment: &mut impl Environment,
    ) {
        let Grant { voter, rejoin, .. } = grant;
        let is_expected = matches!(&self.role, Role::Candidate(election)
            if election.phase == phase && election.get_grant(voter).is_none());
        if !is_expected
            || term != self.get_election_term(phase)
            || !self.check_generation(voter, generation, rejoin, environment)
        {
            return;
        }
        let is_counted = self.counts_toward_quorum();
        let Role::Candidate(election) = &mut self.role else { return };
        election.grants.push(grant);
        let membership = self.log.get_membership();
        let is_unanimous = election.is_won_unanimously(membership);
        let is_won = is_unanimous
            || (is_counted && election.has_trusted_quorum(membership, environment.has_known_leader()));
        if !is_won || election.get_grant(self.node).is_none() {
            return;
        }
        match phase {
            VotePhase::PreVote => self.start_election(VotePhase::Vote, environment),
            VotePhase::Vote => {
                let grants = election.grants.iter().filter(|grant| is_unanimous || grant.voter == self.node);
                let unverified_voters: SmallVec<[_; 5]> =
                    grants.filter_map(|grant| Some((grant.voter, grant.rejoin?))).collect();
                self.become_leader(&unverified_voters);
            }
        }
    }
}
