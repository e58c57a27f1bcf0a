//! What a replica has only while it leads.

use tailwater_types::{ClusterVersion, LogIndex, Term};

use crate::catch_up::CatchUp;
use crate::group::{Context, Group};
use crate::leader_clock::LeaderClock;
use crate::parking::ParkedWrites;
use crate::proposal_backlog::ProposalBacklog;
use crate::proposals::ProposalQueue;
use crate::queries::QueryQueue;
use crate::reads::ReadQueue;
use crate::state_check::Comparison;
use crate::subscriptions::Subscriptions;
use crate::target::CommitHistory;

/// Invariant: all requests and subscriptions were accepted in `term`.
#[derive(Default)]
pub(crate) struct LeaderState {
    term: Option<Term>,
    pub(crate) proposals: ProposalQueue,
    /// Absent while it would be empty.
    pub(crate) backlog: Option<Box<ProposalBacklog>>,
    pub(crate) parked_writes: ParkedWrites,
    pub(crate) reads: ReadQueue,
    pub(crate) queries: QueryQueue,
    pub(crate) subscriptions: Subscriptions,
    /// The term and version of the last activation that this replica has proposed.
    pub(crate) last_activation: (Option<Term>, ClusterVersion),
    /// The term and index of the last eviction that this replica has proposed.
    pub(crate) last_eviction: (Option<Term>, LogIndex),
    pub(crate) clock: LeaderClock,
    pub(crate) catch_up: Option<Box<CatchUp>>,
    pub(crate) commit_history: Option<Box<CommitHistory>>,
    pub(crate) comparison: Option<Box<Comparison>>,
}

impl LeaderState {
    pub(crate) fn has_clients(&self) -> bool {
        !(self.proposals.is_empty()
            && self.backlog.is_none()
            && self.parked_writes.is_empty()
            && self.reads.is_empty()
            && self.queries.is_empty()
            && self.subscriptions.is_empty())
    }
}

impl Group {
    pub(crate) fn get_led_term(&self) -> Option<Term> {
        self.leader.term
    }

    /// Returns the term of this replica's leadership, once it has applied all earlier terms, unless it has diverged.
    pub(crate) fn get_applied_led_term(&self) -> Option<Term> {
        self.leader
            .term
            .filter(|&term| self.replica.get_log().get_term(self.get_applied_index()) == Some(term))
            .filter(|_| !self.is_diverged())
    }

    /// Runs after each call of the replica, which may have gained or lost leadership.
    #[inline]
    pub(crate) fn update_led_term(&mut self, context: &mut Context) {
        let term = self.replica.is_leader().then(|| self.replica.get_term());
        if term != self.leader.term {
            self.change_led_term(term, context);
        }
    }

    #[cold]
    fn change_led_term(&mut self, term: Option<Term>, context: &mut Context) {
        if std::mem::replace(&mut self.leader.term, term).is_some() {
            self.fail_writes(context);
            self.fail_reads(context);
            self.fail_queries(context);
            for node in self.leader.subscriptions.drop_all(self.id, context) {
                self.send_leader_hint(node, context);
            }
        }
        if term.is_some() {
            self.record_unknown_tails(context);
        }
        (self.leader.catch_up, self.leader.commit_history, self.leader.comparison) = (None, None, None);
        self.handle_role_change(context);
    }
}
