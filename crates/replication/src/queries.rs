//! Queries of a group's metadata. Like a read, each but that of an outbox waits for a quorum round that began after it arrived.

use std::ops::Deref;
use std::sync::Arc;

use tailwater_streams::QueryPlan;
use tailwater_types::{Answer, FeedTask, GroupId, LogIndex, Query, Reply, Term, Unavailability, UnixMillis};

use crate::archive_lookups::{LookupRequest, SharedLookup};
use crate::group::{Context, Group};
use crate::output::Requester;
use crate::{Job, Shard, StoredReadFailure};

const MAX_PENDING_QUERY_COUNT: usize = 4096;

#[derive(Debug, Clone)]
pub(crate) struct PendingQuery {
    pub(crate) requester: Requester,
    query: Box<Query>,
    /// What the row archive has for a name without a local row.
    lookup: Option<Arc<SharedLookup>>,
    round: u64,
    index: LogIndex,
}

#[derive(Debug, Default)]
pub(crate) struct QueryQueue(Vec<PendingQuery>);

impl QueryQueue {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Identifies a stored query in progress.
#[derive(Debug)]
pub struct QueryTicket {
    group: GroupId,
    led_term: Option<Term>,
    requester: Requester,
    reserved_bytes: usize,
    reads_archive: bool,
}

impl Group {
    pub(crate) fn handle_query(&mut self, requester: Requester, query: Box<Query>, context: &mut Context) {
        if self.leader.queries.0.len() >= MAX_PENDING_QUERY_COUNT {
            return context.send_reply(requester, Reply::Refused(Unavailability::Overloaded));
        }
        // Applied entries are committed, and a delivery is judged at apply, so it needs no quorum round.
        let read_position = match *query {
            Query::ReadOutbox { .. } if self.replica.is_leader() => Some((0, LogIndex::ZERO)),
            _ => self.replica.request_read(),
        };
        match read_position {
            Some((round, mut index)) => {
                if query.is_listing() {
                    index = index.max(self.save_time_for_listing(context));
                }
                self.leader.queries.0.push(PendingQuery { requester, query, lookup: None, round, index })
            }
            None => context.send_reply(requester, self.build_not_leader_reply()),
        }
    }

    /// The query's round is confirmed in the current term.
    pub(crate) fn queue_query_after_lookup(&mut self, pending: PendingQuery, lookup: Arc<SharedLookup>) {
        self.leader.queries.0.push(PendingQuery { lookup: Some(lookup), ..pending });
    }

    #[inline]
    pub(crate) fn serve_queries(&mut self, context: &mut Context) {
        if self.leader.queries.0.is_empty() {
            return;
        }
        let confirmed_round = self.replica.get_confirmed_round();
        for mut pending in std::mem::take(&mut self.leader.queries.0) {
            let is_due = pending.round <= confirmed_round && pending.index <= self.get_applied_index();
            if !is_due || !self.serve_query(&mut pending, context) {
                self.leader.queries.0.push(pending);
            }
        }
    }

    /// Returns false if the query must wait for a row or for a command.
    fn serve_query(&mut self, pending: &mut PendingQuery, context: &mut Context) -> bool {
        // A worker bounds these queries itself. Other reads could keep them out of the budget indefinitely.
        let is_exempt = matches!(
            *pending.query,
            Query::ListPendingTasks { .. }
                | Query::ListReleases
                | Query::FindForkRelease(_)
                | Query::ReadOutbox { .. }
        );
        let reserved_bytes = if is_exempt { 0 } else { pending.query.estimate_answer_bytes() };
        let requester = pending.requester;
        if context.is_restoring(self.id) {
            context.send_reply(requester, Reply::Refused(Unavailability::StorageUnavailable));
            return true;
        }
        let mut time = self.read_time(context);
        if pending.query.is_listing() {
            // The next leader continues from the saved time, so only that proves that a TTL has ended.
            let saved_time = context.machines.get_header(self.id).service_time;
            time.service = time.service.map(|_| saved_time.unwrap_or_default());
        }
        let lookup = pending.lookup.as_deref().map(Deref::deref);
        let Ok(plan) = context.machines.plan_query_after_lookup(self.id, &pending.query, lookup, time) else {
            return false;
        };
        match plan {
            QueryPlan::Propose(command) => {
                let index = (pending.query.get_name())
                    .and_then(|name| self.find_blocking_index(name, context))
                    .or_else(|| Some(self.acquire_permit(context)?.propose_command(command, context)));
                if let Some(index) = index {
                    pending.index = index;
                    return false;
                }
                context.send_reply(requester, self.build_not_leader_reply());
            }
            QueryPlan::NeedsArchive(name) => {
                self.wait_for_lookup(name, LookupRequest::Query(pending.clone()), context)
            }
            QueryPlan::Ready(answer) => context.send_reply(requester, Reply::Answer(Box::new(answer))),
            QueryPlan::Stored(query)
                if is_exempt || context.reserve_query_bytes(reserved_bytes, query.needs_archive(None)) =>
            {
                let reads_archive = query.needs_archive(None);
                let ticket = QueryTicket {
                    group: self.id,
                    led_term: self.get_led_term(),
                    requester,
                    reserved_bytes,
                    reads_archive,
                };
                if reads_archive {
                    // A second attempt would only repeat the requests to the object store.
                    context.stored_requests.begin_job(requester, self.id, context.now);
                }
                context.output.start_job(Job::RunQuery { group: self.id, query, ticket });
            }
            QueryPlan::Stored(_) => context.send_reply(requester, Reply::Refused(Unavailability::Overloaded)),
        }
        true
    }

    /// Answers every waiting query after the loss of leadership.
    pub(crate) fn fail_queries(&mut self, context: &mut Context) {
        for pending in std::mem::take(&mut self.leader.queries.0) {
            context.send_reply(pending.requester, self.build_not_leader_reply());
        }
    }
}

impl Shard {
    /// Completes a [`Job::RunQuery`]. `answer` is absent if the rows could not be read.
    pub fn complete_query(&mut self, ticket: QueryTicket, answer: Option<Answer>) {
        let context = &mut self.context;
        context.release_query_bytes(ticket.reserved_bytes, ticket.reads_archive);
        context.stored_requests.end_job(ticket.requester);
        let group = self.groups.get_mut(ticket.group).expect("groups are never dropped");
        let reply = match answer {
            // The rows of a former leader may have been replaced or removed before the view was opened.
            _ if group.get_led_term() != ticket.led_term => group.build_not_leader_reply(),
            Some(mut answer) => {
                if let Answer::Report(Some(report)) = &mut answer {
                    (report.group, report.leader) = (group.id, context.config.node_id);
                    report.voters = group.replica.get_log().get_membership().voters.clone();
                    report.subscribers = group.leader.subscriptions.list_subscribers(report.info.stream_id);
                }
                Reply::Answer(Box::new(answer))
            }
            None => Reply::Refused(Unavailability::StorageUnavailable),
        };
        context.send_reply(ticket.requester, reply);
    }

    /// Completes a [`Job::RunQuery`] that could not read the row archive.
    pub fn fail_query(&mut self, ticket: QueryTicket, failure: StoredReadFailure) {
        self.context.release_query_bytes(ticket.reserved_bytes, ticket.reads_archive);
        self.context.stored_requests.end_job(ticket.requester);
        let group = self.groups.get_mut(ticket.group).expect("groups are never dropped");
        let reply = group.build_lookup_failure_reply(failure, &mut self.context);
        self.context.send_reply(ticket.requester, reply);
    }

    /// Passes what the led groups must do for the feeds at the wall-clock `time` to `visit`.
    pub fn visit_feed_tasks(
        &self,
        time: UnixMillis,
        max_retention_seconds: u32,
        mut visit: impl FnMut(GroupId, FeedTask<'_>),
    ) {
        for group in self.groups.iter().filter(|group| group.get_led_term().is_some()) {
            // The metadata group has no streams.
            if group.id.0 < self.context.config.group_count && !self.context.is_restoring(group.id) {
                let header = self.context.machines.get_header(group.id);
                header.visit_feed_tasks(time, max_retention_seconds, |task| visit(group.id, task));
            }
        }
    }

    /// Returns the led groups that have timers or queued pin releases.
    pub fn list_groups_with_pending_tasks(&self) -> Vec<GroupId> {
        let led_groups =
            self.groups.iter().filter(|group| group.get_led_term().is_some()).map(|group| group.id);
        led_groups.filter(|&group| self.context.machines.get_header(group).has_pending_tasks()).collect()
    }
}
