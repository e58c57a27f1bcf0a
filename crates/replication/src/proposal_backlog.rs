//! The proposals that wait for a permit, because a refusal would waste work that was done for them.

use std::collections::VecDeque;

use tailwater_streams::Command;

use crate::archive_lookups::compute_write_charge;
use crate::group::{Context, Group};
use crate::proposals::{ProposedWrite, find_revived_name};
use crate::{Job, ProposalResult};

#[derive(Debug)]
pub(crate) enum WaitingProposal {
    /// A maintenance command with its ID. Its task waits for the result, which bounds their number.
    Command(Command, u64),
    /// A write after its lookup, which releases all writes of a name at once. The budget of lookups bounds them.
    Write(ProposedWrite),
}

/// In their order of arrival.
#[derive(Debug, Default)]
pub(crate) struct ProposalBacklog(VecDeque<WaitingProposal>);

impl Group {
    /// Proposes `proposal` once it and all that wait before it have a permit.
    pub(crate) fn queue_proposal(&mut self, proposal: WaitingProposal, context: &mut Context) {
        if let WaitingProposal::Write(write) = &proposal {
            context.stored_requests.add_charge(compute_write_charge(write));
        }
        self.leader.backlog.get_or_insert_default().0.push_back(proposal);
        self.drain_backlog(context);
    }

    /// Stops at the first proposal that must wait longer. A replica that accepts no proposals rejects all.
    #[inline]
    pub(crate) fn drain_backlog(&mut self, context: &mut Context) {
        let Some(mut backlog) = self.leader.backlog.take() else { return };
        while let Some(proposal) = backlog.0.pop_front_if(|proposal| !self.must_wait(proposal, context)) {
            match (proposal, self.acquire_permit(context)) {
                (WaitingProposal::Command(command, proposal_id), Some(permit)) => {
                    permit.propose_maintenance(command, proposal_id, context);
                }
                (WaitingProposal::Command(_, proposal_id), None) => {
                    let result = ProposalResult::Rejected;
                    context.output.start_job(Job::ReportProposal { proposal_id, result });
                }
                (WaitingProposal::Write(write), _) => {
                    context.stored_requests.remove_charge(compute_write_charge(&write));
                    self.admit_write(write, context);
                }
            }
        }
        self.leader.backlog = Some(backlog).filter(|backlog| !backlog.0.is_empty());
    }

    fn must_wait(&self, proposal: &WaitingProposal, context: &Context) -> bool {
        let is_second_revival = matches!(proposal, WaitingProposal::Command(command, _)
            if find_revived_name(command).is_some_and(|name| self.leader.proposals.find_revival(name).is_some()));
        self.replica.accepts_proposals() && (self.is_full(context) || is_second_revival)
    }
}
