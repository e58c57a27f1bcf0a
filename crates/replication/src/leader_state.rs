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
use crate::subscriptions::{DropCause, TtlHolds};
use crate::target::CommitHistory;

/// Invariant: all requests were accepted in `term`.
#[derive(Default)]
pub(crate) struct LeaderState {
    term: Option<Term>,
    pub(crate) proposals: ProposalQueue,
    /// Absent while it would be empty.
    pub(crate) backlog: Option<Box<ProposalBacklog>>,
    pub(crate) parked_writes: ParkedWrites,
    pub(crate) reads: ReadQueue,
    pub(crate) queries: QueryQueue,
    pub(crate) ttl_holds: Box<TtlHolds>,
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
            && self.ttl_holds.is_empty())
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
        let mut reads = self.end_follower_state();
        if std::mem::replace(&mut self.leader.term, term).is_some() {
            self.fail_writes(context);
            reads = std::mem::take(&mut self.leader.reads);
            self.fail_queries(context);
            *self.leader.ttl_holds = TtlHolds::default();
            if !context.allows_replica_reads() {
                self.drop_subscriptions(DropCause::LeaderChange, context);
            }
        }
        match term {
            Some(_) => self.record_unknown_tails(context),
            None => self.keep_subscribers_as_follower(context),
        }
        (self.leader.catch_up, self.leader.commit_history, self.leader.comparison) = (None, None, None);
        self.handle_role_change(context);
        reads.into_reads().for_each(|read| self.queue_read(read, context));
    }
}
