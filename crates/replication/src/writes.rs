//! Admits writes, proposes them, and answers them from what was applied.

use std::time::Duration;

use tailwater_raft::has_quorum;
use tailwater_streams::{ApplyResult, Command, LogRecord};
use tailwater_types::limits::{MAX_APPEND_BYTES, SMALL_BODY_BYTES};
use tailwater_types::{
    Bytes, LogIndex, Operation, Outcome, Reply, StreamCommand, StreamError, Term, Unavailability,
};

use crate::group::{Context, Group, Requester};
use crate::{Job, ProposalResult, ReceiptTicket, Shard, StoredReadFailure};

/// A group refuses writes while its unanswered ones hold this much, so it cannot starve the others.
const MAX_PENDING_BYTES: usize = 3 * MAX_APPEND_BYTES;
/// An empty queue of proposals keeps at most this capacity, so that each group's peak does not add up.
const MAX_IDLE_PROPOSAL_CAPACITY: usize = 16;
/// Counts against the read budget for each receipt lookup.
const RECEIPT_LOOKUP_BYTES: usize = 64 << 10;

/// Who waits for a proposal.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Proposer {
    Router {
        requester: Requester,
        /// Whether an append that is applied before its predecessor waits for it.
        may_park: bool,
    },
    Maintenance {
        proposal_id: u64,
    },
    /// The leader itself, which needs no answer. A read waits for the index.
    Leader,
}

/// An entry of the current term that is not yet applied.
#[derive(Debug)]
pub(crate) struct Proposal {
    pub(crate) index: LogIndex,
    pub(crate) record: LogRecord,
    proposer: Proposer,
    proposed_at: Duration,
    byte_count: usize,
}

impl Group {
    pub(crate) fn handle_write(
        &mut self,
        requester: Requester,
        command: StreamCommand,
        context: &mut Context,
    ) {
        if !self.replica.accepts_proposals() {
            return context.send_reply(requester, self.build_not_leader_reply());
        }
        if let Some(refusal) = self.check_budgets(&command.operation, context) {
            context.stats.refused_write_count += 1;
            // Bulk writes are deferred routinely, and one client must not stop the timers of all others.
            if command.operation.get_byte_count() <= SMALL_BODY_BYTES {
                self.clock.record_refusal(context.now);
            }
            return context.send_reply(requester, Reply::Refused(refusal));
        }
        if self.is_out_of_order(&command, context) {
            return self.park_write(command, requester, None, context);
        }
        let predecessor = (!self.parked_writes.is_empty()).then(|| command.clone());
        self.propose_command(
            Command::Stream(command),
            Proposer::Router { requester, may_park: true },
            context,
        );
        if let Some(predecessor) = predecessor {
            self.propose_successors(&predecessor, context);
        }
    }

    fn check_budgets(&self, operation: &Operation, context: &mut Context) -> Option<Unavailability> {
        self.check_availability(operation.adds_data(), context).or_else(|| {
            (self.pending_bytes > MAX_PENDING_BYTES
                || (context.defers_bulk_writes && operation.get_byte_count() > SMALL_BODY_BYTES)
                || self.exceeds_reservation(operation.get_byte_count(), context))
            .then_some(Unavailability::GroupOverloaded)
        })
    }

    /// Closes, deletes and maintenance commands pass the hot budget, so a full group can drain.
    pub(crate) fn check_availability(&self, adds_data: bool, context: &Context) -> Option<Unavailability> {
        let has_capacity = || {
            let membership = self.replica.get_log().get_membership();
            !context.peers.is_any_full() || has_quorum(membership, |node| !context.peers.is_full(node))
        };
        if context.condition.is_cluster_superseded {
            Some(Unavailability::ClusterSuperseded)
        } else if context.is_restoring(self.id) {
            Some(Unavailability::StorageUnavailable)
        } else if adds_data && (context.condition.is_full || !has_capacity()) {
            Some(Unavailability::HotBudgetExhausted)
        } else if context.is_overloaded {
            Some(Unavailability::Overloaded)
        } else {
            None
        }
    }

    /// Appends `command` to the log of a replica that accepts proposals.
    pub(crate) fn propose_command(
        &mut self,
        command: Command,
        proposer: Proposer,
        context: &mut Context,
    ) -> LogIndex {
        context.machines.prefetch_rows(self.id, &command);
        let record = self.clock.build_record(command, context.now);
        context.encode_buffer.clear();
        record.encode_into(&mut context.encode_buffer);
        let byte_count = context.encode_buffer.len() + size_of::<Proposal>();
        let index = self.replica.propose_command(Bytes::copy_from_slice(&context.encode_buffer));
        let index = index.expect("the caller checked that the replica accepts proposals");
        self.pending_bytes += byte_count;
        self.proposals.push_back(Proposal { index, record, proposer, proposed_at: context.now, byte_count });
        index
    }

    /// Answers the first proposal. It is the entry that was applied, because proposals are
    /// failed when their term ends.
    pub(crate) fn answer_proposal(&mut self, result: ApplyResult, context: &mut Context) {
        let proposal = self.proposals.pop_front().expect("the applied entry has a proposal");
        self.pending_bytes -= proposal.byte_count;
        if self.proposals.is_empty() {
            self.proposals.shrink_to(MAX_IDLE_PROPOSAL_CAPACITY);
        }
        let index = proposal.index;
        match (proposal.proposer, result, proposal.record.command) {
            (
                Proposer::Router { requester, may_park },
                ApplyResult::Outcome(outcome),
                Command::Stream(command),
            ) => {
                let is_out_of_order = matches!(
                    outcome,
                    Outcome::Rejected(StreamError::SequenceGap { .. } | StreamError::EpochMustStartAtZero)
                );
                if !self.parked_writes.is_empty() && matches!(outcome, Outcome::Appended(_)) {
                    self.propose_successors(&command, context);
                }
                let commit_time = context.now.saturating_sub(proposal.proposed_at);
                context.commit_durations.record_duration(commit_time);
                let reply = Reply::Applied {
                    outcome,
                    index,
                    feedback: context.admission.build_feedback(commit_time),
                };
                if is_out_of_order && may_park {
                    self.park_write(command, requester, Some(reply), context);
                } else {
                    context.send_reply(requester, reply);
                }
            }
            (Proposer::Router { requester, .. }, ApplyResult::NeedsReceipt(query), _) => {
                if context.reserve_read_bytes(RECEIPT_LOOKUP_BYTES) {
                    let ticket = ReceiptTicket { group: self.id, requester, index };
                    context.jobs.push(Job::FindReceipt { group: self.id, query, ticket });
                } else {
                    context.send_reply(requester, Reply::Refused(Unavailability::Overloaded));
                }
            }
            (Proposer::Router { .. }, result, _) => {
                unreachable!("a stream command had the result {result:?}")
            }
            (Proposer::Maintenance { proposal_id }, result, _) => {
                let is_rejected = matches!(
                    result,
                    ApplyResult::Maintenance { is_accepted: false }
                        | ApplyResult::Outcome(Outcome::Rejected(_))
                );
                let result = if is_rejected { ProposalResult::Rejected } else { ProposalResult::Accepted };
                context.jobs.push(Job::ReportProposal { proposal_id, result });
            }
            (Proposer::Leader, ..) => {}
        }
    }

    /// Answers every waiting write after the loss of leadership.
    pub(crate) fn fail_writes(&mut self, context: &mut Context) {
        for proposal in std::mem::take(&mut self.proposals) {
            self.pending_bytes -= proposal.byte_count;
            match proposal.proposer {
                Proposer::Router { requester, .. } => context.send_reply(requester, Reply::Unknown),
                Proposer::Maintenance { proposal_id } => {
                    context.jobs.push(Job::ReportProposal { proposal_id, result: ProposalResult::Unknown });
                }
                Proposer::Leader => {}
            }
        }
        self.expire_parked_writes(context);
    }
}

impl Shard {
    /// Proposes a maintenance command if this node leads `group` in `term`. The result comes as
    /// [`Job::ReportProposal`].
    pub fn propose_command(
        &mut self,
        group: tailwater_types::GroupId,
        term: tailwater_types::Term,
        command: Command,
        proposal_id: u64,
    ) {
        match self.groups.mark_ready(group) {
            Some(group) if group.led_term == Some(term) && group.replica.accepts_proposals() => {
                group.propose_command(command, Proposer::Maintenance { proposal_id }, &mut self.context);
            }
            _ => {
                self.context.jobs.push(Job::ReportProposal { proposal_id, result: ProposalResult::Rejected })
            }
        }
    }

    /// Completes a [`Job::FindReceipt`].
    pub fn complete_receipt_lookup(
        &mut self,
        ticket: ReceiptTicket,
        result: Result<Outcome, StoredReadFailure>,
    ) {
        self.context.stored_read_bytes -= RECEIPT_LOOKUP_BYTES;
        let reply = match result {
            Ok(outcome) => Reply::Applied {
                outcome,
                index: ticket.index,
                feedback: self.context.admission.build_feedback(Duration::ZERO),
            },
            Err(_)
                if self
                    .groups
                    .get_mut(ticket.group)
                    .is_some_and(|group| group.can_redirect_request(&self.context)) =>
            {
                Reply::NotLeader { leader: None, term: Term::ZERO, voters: Default::default() }
            }
            Err(StoredReadFailure::Corrupt) => Reply::Refused(Unavailability::StorageCorrupt),
            Err(StoredReadFailure::Overloaded) => Reply::Refused(Unavailability::GroupOverloaded),
            Err(StoredReadFailure::Unavailable) => Reply::Refused(Unavailability::StorageUnavailable),
            Err(StoredReadFailure::Replan) => {
                // The duplicate had no effect, so the router may send it again.
                self.context.request_checkpoint();
                Reply::NotLeader { leader: None, term: Term::ZERO, voters: Default::default() }
            }
        };
        self.context.send_reply(ticket.requester, reply);
    }
}
