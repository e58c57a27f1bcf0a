//! Admits writes, proposes them, and answers them from what was applied.

use std::time::Duration;

use tailwater_raft::has_quorum;
use tailwater_streams::{Command, WriteResult};
use tailwater_types::limits::SMALL_BODY_BYTES;
use tailwater_types::{
    LogIndex, Operation, Outcome, Reply, StreamCommand, StreamError, Term, Unavailability,
};

use crate::archive_lookups::LookupRequest;
use crate::group::{Context, Group};
use crate::output::Requester;
use crate::proposal_backlog::WaitingProposal;
use crate::proposals::{Proposed, ProposedWrite};
use crate::stored_requests::{Charge, Pool, Work};
use crate::{Cancellation, Job, ProposalResult, ReceiptTicket, Shard, StoredReadFailure};

/// Charged for each receipt lookup.
const RECEIPT_LOOKUP_BYTES: usize = 64 << 10;

impl Group {
    pub(crate) fn handle_write(
        &mut self,
        requester: Requester,
        command: StreamCommand,
        context: &mut Context,
    ) {
        self.admit_write(ProposedWrite { command, requester, may_park: true, lookup: None }, context);
    }

    #[inline]
    pub(crate) fn admit_write(&mut self, write: ProposedWrite, context: &mut Context) {
        let ProposedWrite { ref command, requester, .. } = write;
        if !self.replica.accepts_proposals() || self.is_diverged() {
            return context.send_reply(requester, self.build_not_leader_reply());
        }
        // The budget of lookups bounds the writes that have waited for one. Refusing them for the memory that their first
        // entries hold could go on indefinitely.
        let is_exempt =
            |refusal: &Unavailability| *refusal == Unavailability::Overloaded && write.lookup.is_some();
        let needs_space = command.operation.adds_data() || context.condition.is_disk_exhausted;
        let refusal = self.check_availability(needs_space, context).filter(|refusal| !is_exempt(refusal));
        if let Some(refusal) = refusal.or_else(|| self.check_group_budgets(&command.operation, context)) {
            return self.refuse_write(&write, refusal, context);
        }
        if self.exceeds_backlog_limit(command, context) {
            context.stats.backlog_refusal_count += 1;
            return self.refuse_write(&write, Unavailability::HotBudgetExhausted, context);
        }
        if write.lookup.is_none() && context.machines.needs_lookup(self.id, command) {
            return self.wait_for_lookup(command.name.clone(), LookupRequest::Write(write), context);
        }
        if write.may_park && self.is_out_of_order(command, context) {
            return self.park_write(write.command, requester, None, context);
        }
        let predecessor = (!self.leader.parked_writes.is_empty()).then(|| command.clone());
        self.propose_or_refuse_write(write, context);
        if let Some(predecessor) = predecessor {
            self.propose_successors(&predecessor, context);
        }
    }

    /// The replica accepts proposals.
    #[inline]
    pub(crate) fn propose_or_refuse_write(&mut self, write: ProposedWrite, context: &mut Context) {
        match self.acquire_permit(context) {
            Some(permit) => permit.propose_write(write, context),
            None => self.refuse_write(&write, Unavailability::GroupOverloaded, context),
        }
    }

    #[cold]
    fn refuse_write(&mut self, write: &ProposedWrite, refusal: Unavailability, context: &mut Context) {
        let StreamCommand { name, operation, .. } = &write.command;
        context.stats.refused_write_count += 1;
        // Bulk writes are deferred routinely, and one client must not stop the timers of all others.
        if operation.get_byte_count() <= SMALL_BODY_BYTES {
            self.leader.clock.record_refusal(context.now);
        }
        if operation.can_restart_timers() {
            self.record_delayed_requests(std::slice::from_ref(name), true, context);
        }
        context.send_reply(write.requester, Reply::Refused(refusal));
    }

    fn check_group_budgets(&self, operation: &Operation, context: &mut Context) -> Option<Unavailability> {
        (self.is_full(context)
            || (operation.get_byte_count() > SMALL_BODY_BYTES
                && (context.memory.defers_bulk_writes()
                    || self.leader.proposals.get_byte_count() > context.get_bulk_proposal_limit_bytes()))
            || self.exceeds_reservation(operation.get_byte_count(), context))
        .then_some(Unavailability::GroupOverloaded)
    }

    /// Closes, deletes and maintenance commands pass the hot budget, so a full group can drain.
    pub(crate) fn check_availability(&self, adds_data: bool, context: &Context) -> Option<Unavailability> {
        let has_capacity = || {
            let membership = self.replica.get_log().get_membership();
            let can_store =
                |node| node == context.config.node_id || context.health.can_acknowledge(node, self.id);
            // A full follower takes the entries that the others cannot commit without it.
            !context.health.is_any_full()
                || !membership.voters.iter().any(|&node| context.health.is_full(node))
                || has_quorum(membership, can_store)
        };
        if context.condition.is_cluster_superseded {
            Some(Unavailability::ClusterSuperseded)
        } else if context.condition.awaits_permit || context.is_restoring(self.id) {
            Some(Unavailability::StorageUnavailable)
        } else if adds_data && (context.condition.is_full || !has_capacity()) {
            Some(Unavailability::HotBudgetExhausted)
        } else if context.memory.is_overloaded() {
            Some(Unavailability::Overloaded)
        } else {
            None
        }
    }

    /// Answers `write`, which was applied at `index`.
    pub(crate) fn answer_write(
        &mut self,
        ProposedWrite { command, requester, may_park, .. }: ProposedWrite,
        result: WriteResult,
        index: LogIndex,
        commit_time: Duration,
        context: &mut Context,
    ) {
        match result {
            WriteResult::Outcome(outcome) => {
                self.charge_backlog(&command, &outcome, context);
                let is_out_of_order = matches!(
                    outcome,
                    Outcome::Rejected(StreamError::SequenceGap { .. } | StreamError::EpochMustStartAtZero)
                );
                if !self.leader.parked_writes.is_empty() && matches!(outcome, Outcome::Appended(_)) {
                    self.propose_successors(&command, context);
                }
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
            WriteResult::NeedsArchive => {
                let (name, write) =
                    (command.name.clone(), ProposedWrite { command, requester, may_park, lookup: None });
                self.wait_for_lookup(name, LookupRequest::Write(write), context);
            }
            WriteResult::NeedsReceipt(query) => {
                if let Some(outcome) = context.machines.answer_from_cached_receipt(self.id, &query) {
                    context.stats.cached_receipt_count += 1;
                    let feedback = context.admission.build_feedback(commit_time);
                    context.send_reply(requester, Reply::Applied { outcome, index, feedback });
                } else if !context.is_pool_full(Pool::Receipts, false) {
                    let (cancellation, guard) = Cancellation::create_pair();
                    let charge = Charge { pool: Pool::Receipts, size: RECEIPT_LOOKUP_BYTES };
                    let work = Work::Receipt { guard: Some(guard) };
                    context.begin_stored_request(requester, self.id, Duration::MAX, charge, work);
                    let ticket = ReceiptTicket { group: self.id, requester, index, cancellation };
                    context.output.start_job(Job::FindReceipt { group: self.id, query, ticket });
                } else {
                    // `Overloaded` would reduce the router's credit for all writes to this node.
                    context.send_reply(requester, Reply::Refused(Unavailability::GroupOverloaded));
                }
            }
        }
    }

    /// Returns the answer to a request without effect whose receipt or archived rows could not be read.
    pub(crate) fn build_lookup_failure_reply(
        &mut self,
        failure: StoredReadFailure,
        context: &mut Context,
    ) -> Reply {
        let retry_reply = Reply::NotLeader { leader: None, term: Term::ZERO, voters: Default::default() };
        match context.resolve_failure(self.id, failure) {
            _ if self.can_redirect_request(context) => retry_reply,
            StoredReadFailure::Corrupt => Reply::Refused(self.classify_corruption(context.now)),
            StoredReadFailure::Overloaded | StoredReadFailure::ColdReadsOverloaded => {
                Reply::Refused(Unavailability::GroupOverloaded)
            }
            StoredReadFailure::Unavailable | StoredReadFailure::Missing { .. } => {
                Reply::Refused(Unavailability::StorageUnavailable)
            }
            StoredReadFailure::Replan => {
                context.request_checkpoint();
                retry_reply
            }
        }
    }

    /// Answers every waiting write after the loss of leadership.
    pub(crate) fn fail_writes(&mut self, context: &mut Context) {
        while let Some(proposal) = self.leader.proposals.pop_first() {
            match proposal.content {
                Proposed::Write(_, write) => context.send_reply(write.requester, Reply::Unknown),
                Proposed::Maintenance { proposal_id: Some(proposal_id), .. } => {
                    context
                        .output
                        .start_job(Job::ReportProposal { proposal_id, result: ProposalResult::Unknown });
                }
                Proposed::Maintenance { proposal_id: None, .. } => {}
            }
        }
        self.drain_backlog(context);
        self.expire_parked_writes(context);
    }
}

impl Shard {
    /// Proposes a maintenance command, once it has a permit, if this node leads `group` in `term`. The result comes as
    /// [`Job::ReportProposal`].
    pub fn propose_command(
        &mut self,
        group: tailwater_types::GroupId,
        term: tailwater_types::Term,
        mut command: Command,
        proposal_id: u64,
    ) {
        if let Command::Expire { name, retention_ms: Some(retention_ms) } = &mut command {
            self.context.extend_retention(group, name, retention_ms);
        }
        match self.groups.mark_ready(group) {
            Some(group) if group.get_led_term() == Some(term) => {
                group.queue_proposal(WaitingProposal::Command(command, proposal_id), &mut self.context);
            }
            _ => self
                .context
                .output
                .start_job(Job::ReportProposal { proposal_id, result: ProposalResult::Rejected }),
        }
    }

    /// Completes a [`Job::FindReceipt`].
    pub fn complete_receipt_lookup(
        &mut self,
        ticket: ReceiptTicket,
        result: Result<Outcome, StoredReadFailure>,
    ) {
        self.context.stored_requests.end_request(ticket.requester);
        let reply = match result {
            Ok(outcome) => Reply::Applied {
                outcome,
                index: ticket.index,
                feedback: self.context.admission.build_feedback(Duration::ZERO),
            },
            Err(failure) => {
                let group = self.groups.get_mut(ticket.group).expect("groups are never dropped");
                group.build_lookup_failure_reply(failure, &mut self.context)
            }
        };
        self.context.send_reply(ticket.requester, reply);
    }
}
