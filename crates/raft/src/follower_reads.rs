//! Linearizable reads on a follower, which gets the read index from its leader.
//!
//! The request shows that its sender was in the leader's term after the read began. So a verified follower and the
//! leader confirm the leadership among three voters, in one round trip. Otherwise the leader starts a round.
//!
//! A follower otherwise learns of a commit only with the next append. So a request also names an index, until whose
//! commit the leader announces each one with [`RaftBody::CommitNotice`]. Without a notice, the next heartbeat does that.

use tailwater_types::{FollowerDemand, Generation, LogIndex, NodeId, RaftBody, RaftMessage, RunId};

use crate::replica::Role;
use crate::{Environment, Replica, has_quorum};

/// A follower's requests in this run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct ReadIndexState {
    last_request_number: u64,
    /// The highest request number in a response, and that response's index.
    last_response: (u64, LogIndex),
}

/// A request that the leader has not answered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct PendingReadIndex {
    node: NodeId,
    run_id: RunId,
    request_number: u64,
    index: LogIndex,
    /// Starts after the request has arrived.
    round: u64,
    /// Whether the request counts as its sender's acknowledgement of `round`.
    is_counted: bool,
}

impl Replica {
    /// Starts a read on a follower and returns its request number, if a leader is known. A read must not use the number
    /// of a request that was sent before the read began.
    ///
    /// The leader announces its commits through the read index, and through [`FollowerDemand::notice_index`].
    pub fn request_read_index(
        &mut self,
        demand: FollowerDemand,
        environment: &mut impl Environment,
    ) -> Option<u64> {
        let Role::Follower { leader: Some(leader) } = self.role else { return None };
        self.read_index_state.last_request_number += 1;
        let (run_id, request_number) = (self.run_id, self.read_index_state.last_request_number);
        let generation = self.is_verified().then_some(self.hard_state.generation);
        let body = RaftBody::ReadIndexRequest { run_id, request_number, generation, demand };
        self.send(leader, body, environment);
        Some(request_number)
    }

    /// Returns the number of the next request, which any read that has begun may use.
    pub fn get_next_request_number(&self) -> u64 {
        self.read_index_state.last_request_number + 1
    }

    /// Returns the index that a read with `request_number` must apply, once the leader has answered.
    pub fn find_read_index(&self, request_number: u64) -> Option<LogIndex> {
        let (answered_number, index) = self.read_index_state.last_response;
        (request_number <= answered_number).then_some(index)
    }

    /// Returns whether this replica leads, and [`Replica::replicate_entries`] may answer a follower's request.
    #[inline]
    pub fn has_read_index_requests(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if !leader.pending_read_indexes.is_empty())
    }

    pub(crate) fn handle_read_index_response(&mut self, request_number: u64, index: LogIndex) {
        let response = &mut self.read_index_state.last_response;
        *response = (request_number, index).max(*response);
    }

    pub(crate) fn handle_read_index_request(
        &mut self,
        node: NodeId,
        run_id: RunId,
        request_number: u64,
        generation: Option<Generation>,
        demand: FollowerDemand,
    ) {
        let is_leader_counted = self.counts_toward_quorum();
        let Role::Leader(leader) = &mut self.role else { return };
        let Some(follower) = leader.followers.iter_mut().find(|follower| follower.node == node) else {
            return;
        };
        let is_counted =
            generation.is_some() && generation == follower.generation && follower.verification.is_none();
        let index = self.commit_index.max(leader.first_index);
        // The response announces the current commit.
        follower.notice_index = follower.notice_index.max(demand.notice_index).max(leader.first_index);
        follower.has_subscribers = demand.has_subscribers;
        // The node's first request stays. Otherwise a series of requests could replace each one before its round ends.
        let mut request_count = 0;
        leader.pending_read_indexes.retain(|request| {
            request_count += usize::from(request.node == node);
            request.node != node || request_count == 1
        });
        let round = leader.round + 1;
        let request = PendingReadIndex { node, run_id, request_number, index, round, is_counted };
        leader.pending_read_indexes.push(request);
        leader.is_round_requested |= !has_quorum(self.log.get_membership(), |voter| {
            (voter == node && is_counted) || (voter == self.node && is_leader_counted)
        });
    }

    #[inline]
    pub(crate) fn send_read_index_responses(&mut self, environment: &mut impl Environment) {
        if !self.has_read_index_requests() {
            return;
        }
        let (term, is_leader_counted) = (self.get_term(), self.counts_toward_quorum());
        let committed = self.get_commit_position();
        let Role::Leader(leader) = &mut self.role else { return };
        leader.pending_read_indexes.retain(|request| {
            let &PendingReadIndex { node, run_id, request_number, index, round, is_counted } = request;
            let is_confirmed = has_quorum(self.log.get_membership(), |voter| {
                let follower = leader.followers.iter().find(|follower| follower.node == voter);
                (voter == node && is_counted)
                    || follower.map_or(is_leader_counted, |follower| follower.verified_round >= round)
            });
            if is_confirmed {
                let time = environment.get_group_time();
                let body = RaftBody::ReadIndexResponse { run_id, request_number, index, committed, time };
                environment.send(node, RaftMessage { term, body });
            }
            !is_confirmed
        });
    }
}
