//! Queries of a group's metadata. Like a read, each but that of an outbox waits for a quorum round that began after it arrived.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use tailwater_budget::{Budget, Reservation};
use tailwater_streams::{FirstDeadline, QueryPlan, RowVisits, StoredQuery};
use tailwater_types::{
    Answer, FeedTask, GroupId, LogIndex, MAX_QUERY_ENTRY_COUNT, Query, Reply, RequestContext, StreamName,
    Term, Unavailability, UnixMillis, build_registry_name,
};

use crate::archive_lookups::{LookupRequest, SharedLookup};
use crate::group::{Context, Group};
use crate::output::Requester;
use crate::stored_requests::{Charge, JobKey, Pool, Work};
use crate::{Cancellation, Job, Shard, ShardConfig, StoredJobId, StoredReadFailure};

const MAX_PENDING_QUERY_COUNT: usize = 4096;
/// A group's first reads, and its first queries, wait without a reservation, so that no other group can starve it.
const UNRESERVED_REQUEST_COUNT: usize = 8;
const MIN_WAITING_BUDGET_BYTES: usize = 1 << 20;
/// Each running query takes at least the read budget divided by this, which bounds their number.
const MAX_RUNNING_QUERY_COUNT: usize = 4096;
/// The same for the long scans, within their half of that budget.
const MAX_LONG_SCAN_COUNT: usize = 64;
/// A query that must visit more unsaved rows than this is *large*. It sorts many, or skips many deletions.
const MAX_ORDINARY_VISIT_COUNT: usize = 2 * MAX_QUERY_ENTRY_COUNT;
/// The large queries of a shard visit this many rows in a tick on average, which takes about a millisecond.
const LARGE_VISITS_PER_TICK: usize = 16 << 10;
/// A large query is refused once it has waited this long for its turn. That is less than a router waits for an attempt.
const MAX_LARGE_QUERY_WAIT: Duration = Duration::from_secs(2);

/// Limits the queries that cost more than their answer, and the memory of waiting reads and queries.
pub(crate) struct QueryLimits {
    /// The visits of large queries that no tick has yet allowed.
    excess_visit_count: usize,
    long_scan_budget: Budget,
    /// For the queues of reads and queries of all groups.
    waiting_budget: Budget,
}

impl QueryLimits {
    pub(crate) fn new(config: &ShardConfig) -> Self {
        Self {
            excess_visit_count: 0,
            long_scan_budget: Budget::new(config.read_budget_bytes / 2),
            waiting_budget: Budget::new((config.read_budget_bytes / 2).max(MIN_WAITING_BUDGET_BYTES)),
        }
    }

    /// Admits a request of `byte_count` bytes to a group's queue of `queue_length` requests.
    pub(crate) fn reserve_queue_memory(
        &self,
        queue_length: usize,
        byte_count: usize,
    ) -> Result<Option<Reservation>, Unavailability> {
        (queue_length >= UNRESERVED_REQUEST_COUNT)
            .then(|| self.waiting_budget.try_reserve_bytes(byte_count).ok_or(Unavailability::Overloaded))
            .transpose()
    }

    pub(crate) fn handle_tick(&mut self) {
        self.excess_visit_count = self.excess_visit_count.saturating_sub(LARGE_VISITS_PER_TICK);
    }

    fn admits_large_query(&self) -> bool {
        self.excess_visit_count < LARGE_VISITS_PER_TICK
    }
}

#[derive(Debug, Clone)]
pub(crate) struct PendingQuery {
    pub(crate) requester: Requester,
    query: Box<Query>,
    /// What the row archive has for a name without a local row.
    lookup: Option<Arc<SharedLookup>>,
    round: u64,
    index: LogIndex,
    arrival_time: Duration,
    pub(crate) deadline: Duration,
    /// Whether the query is known to be large, and waits for its turn.
    is_large: bool,
    /// A listing runs a second time if it shows a stream whose `Stream-Expires-At` is not after this.
    expiry_time: Option<UnixMillis>,
    is_repeated: bool,
}

impl PendingQuery {
    fn count_bytes(&self) -> usize {
        let count_name_bytes = |name: Option<&StreamName>| name.map_or(0, |name| name.as_str().len());
        let variable_bytes = match &*self.query {
            Query::ListStreams { prefix, after, .. } => prefix.len() + count_name_bytes(after.as_ref()),
            Query::ListPins { after, .. } => count_name_bytes(after.as_ref().map(|fork| &fork.name)),
            Query::FindRemoval { name, .. } => count_name_bytes(Some(name)),
            query => count_name_bytes(query.get_name()),
        };
        size_of::<Self>() + size_of::<Query>() + variable_bytes
    }

    /// A worker bounds these queries itself. Other reads could keep them out of the budgets indefinitely.
    fn is_internal(&self) -> bool {
        matches!(
            *self.query,
            Query::ListPendingTasks { .. }
                | Query::ListReleases
                | Query::FindForkRelease(_)
                | Query::ReadOutbox { .. }
        )
    }
}

/// A query that returns from a lookup or a job has no reservation, because their budgets bound its kind.
#[derive(Debug, Default)]
pub(crate) struct QueryQueue(Vec<(PendingQuery, Option<Reservation>)>);

impl QueryQueue {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether a query waits for a time instead of an event.
    pub(crate) fn has_large_query(&self) -> bool {
        self.0.iter().any(|(pending, _)| pending.is_large)
    }
}

/// Identifies a stored query in progress.
#[derive(Debug)]
pub struct QueryTicket {
    group: GroupId,
    led_term: Option<Term>,
    requester: Requester,
    reserved_bytes: usize,
    long_scan: Reservation,
    /// Present in the first run of a listing.
    listing: Option<Box<(PendingQuery, FirstDeadline)>>,
    /// Says when a client's query should stop.
    pub cancellation: Option<Cancellation>,
}

fn select_pool(reads_archive: bool) -> Pool {
    if reads_archive { Pool::ArchiveListings } else { Pool::Queries }
}

impl QueryTicket {
    /// Returns the argument of [`Shard::begin_cold_wait`].
    pub fn get_job_id(&self) -> StoredJobId {
        StoredJobId(JobKey::Request(self.requester))
    }

    /// Returns whether the query's answer is useless.
    pub fn is_cancelled(&self) -> bool {
        self.cancellation.as_ref().is_some_and(Cancellation::is_cancelled)
    }

    /// Returns whether the query may wait among the long scans. They leave half of the read budget to other queries.
    pub fn try_begin_long_scan(&mut self) -> bool {
        let capacity_bytes = self.long_scan.get_budget().get_capacity_bytes();
        self.long_scan
            .try_resize(self.reserved_bytes.clamp(capacity_bytes / MAX_LONG_SCAN_COUNT, capacity_bytes))
    }
}

impl Group {
    pub(crate) fn handle_query(
        &mut self,
        requester: Requester,
        query: Box<Query>,
        request_context: RequestContext,
        context: &mut Context,
    ) {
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
                let deadline = context.now + request_context.get_remaining_time();
                let pending = PendingQuery {
                    requester,
                    query,
                    lookup: None,
                    round,
                    index,
                    arrival_time: context.now,
                    deadline,
                    is_large: false,
                    expiry_time: None,
                    is_repeated: false,
                };
                let queue_length = if pending.is_internal() { 0 } else { self.leader.queries.0.len() };
                match context.query_limits.reserve_queue_memory(queue_length, pending.count_bytes()) {
                    Ok(memory) => self.leader.queries.0.push((pending, memory)),
                    Err(refusal) => context.send_reply(requester, Reply::Refused(refusal)),
                }
            }
            None => context.send_reply(requester, self.build_not_leader_reply()),
        }
    }

    /// The query's round is confirmed in the current term.
    pub(crate) fn queue_query_after_lookup(&mut self, pending: PendingQuery, lookup: Arc<SharedLookup>) {
        self.leader.queries.0.push((PendingQuery { lookup: Some(lookup), ..pending }, None));
    }

    #[inline]
    pub(crate) fn serve_queries(&mut self, context: &mut Context) {
        if self.leader.queries.0.is_empty() {
            return;
        }
        let confirmed_round = self.replica.get_confirmed_round();
        for (mut pending, memory) in std::mem::take(&mut self.leader.queries.0) {
            let is_due = pending.round <= confirmed_round && pending.index <= self.get_applied_index();
            if !is_due || !self.serve_query(&mut pending, context) {
                self.leader.queries.0.push((pending, memory));
            }
        }
    }

    /// Returns false if the query must wait for a row, a command or its turn.
    fn serve_query(&mut self, pending: &mut PendingQuery, context: &mut Context) -> bool {
        let requester = pending.requester;
        if context.stored_requests.take_cancellation(requester) {
            return true;
        }
        let admits_large_query = pending.is_internal() || context.query_limits.admits_large_query();
        // The plan of a listing is too expensive to discard.
        let lacks_memory = matches!(*pending.query, Query::ListStreams { .. }) && {
            let reads_archive = context.machines.get_header(self.id).find_min_lookup_version().is_some();
            context.is_pool_full(select_pool(reads_archive), false)
        };
        let is_turn_overdue = pending.is_large && context.now >= pending.arrival_time + MAX_LARGE_QUERY_WAIT;
        if context.now >= pending.deadline || is_turn_overdue || lacks_memory {
            context.send_reply(requester, Reply::Refused(Unavailability::Overloaded));
            return true;
        }
        if pending.is_large && !admits_large_query {
            return false;
        }
        if context.is_restoring(self.id) {
            context.send_reply(requester, Reply::Refused(Unavailability::StorageUnavailable));
            return true;
        }
        // A change of that set would delete the feeds that only the other groups still have.
        if matches!(*pending.query, Query::ListFeeds)
            && build_registry_name().get_group(context.config.group_count) == self.id
            && context.machines.get_header(self.id).has_regressed_feed_set()
        {
            context.send_reply(requester, Reply::Refused(Unavailability::Overloaded));
            return true;
        }
        if matches!(*pending.query, Query::ListFeeds)
            && context.machines.get_header(self.id).has_partition_of_deleted_feed()
        {
            return false;
        }
        let mut time = self.read_time(context);
        if pending.query.is_listing() {
            pending.expiry_time = (!pending.is_repeated).then_some(time.wall.earliest);
            time = self.limit_to_applied_time(time, context);
        }
        let lookup = pending.lookup.as_deref().map(Deref::deref);
        let limit = if admits_large_query { usize::MAX } else { MAX_ORDINARY_VISIT_COUNT };
        let mut visits = RowVisits { count: 0, limit };
        let Ok(plan) =
            context.machines.plan_query_after_lookup(self.id, &pending.query, lookup, time, &mut visits)
        else {
            return false;
        };
        if visits.count > MAX_ORDINARY_VISIT_COUNT && admits_large_query && !pending.is_internal() {
            context.query_limits.excess_visit_count += visits.count;
        }
        match plan {
            QueryPlan::NeedsVisits => {
                pending.is_large = true;
                return false;
            }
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
            QueryPlan::Stored(query) => self.start_stored_query(pending, query, context),
        }
        true
    }

    fn start_stored_query(&self, pending: &PendingQuery, query: Box<StoredQuery>, context: &mut Context) {
        let mut ticket = QueryTicket {
            group: self.id,
            led_term: self.get_led_term(),
            requester: pending.requester,
            reserved_bytes: 0,
            long_scan: context.query_limits.long_scan_budget.create_reservation(),
            listing: pending.expiry_time.map(|_| Box::new((pending.clone(), query.get_first_deadline()))),
            cancellation: None,
        };
        if !pending.is_internal() {
            ticket.reserved_bytes = (pending.query.estimate_answer_bytes() + query.get_byte_count())
                .max(context.config.read_budget_bytes / MAX_RUNNING_QUERY_COUNT);
            let charge = Charge { pool: select_pool(query.needs_archive(None)), size: ticket.reserved_bytes };
            if context.is_pool_full(charge.pool, false) {
                return context.send_reply(pending.requester, Reply::Refused(Unavailability::Overloaded));
            }
            let (cancellation, guard) = Cancellation::create_pair();
            let work = Work::Job { page_bytes: 0, guard: Some(guard) };
            context.begin_stored_request(pending.requester, self.id, pending.deadline, charge, work);
            ticket.cancellation = Some(cancellation);
        }
        context.output.start_job(Job::RunQuery { group: self.id, query, ticket });
    }

    /// Answers every waiting query after the loss of leadership.
    pub(crate) fn fail_queries(&mut self, context: &mut Context) {
        for (pending, _) in std::mem::take(&mut self.leader.queries.0) {
            context.send_reply(pending.requester, self.build_not_leader_reply());
        }
    }
}

impl Shard {
    /// Completes a [`Job::RunQuery`]. `answer` is absent if the rows could not be read.
    pub fn complete_query(&mut self, ticket: QueryTicket, answer: Option<Answer>) {
        let context = &mut self.context;
        context.stored_requests.end_request(ticket.requester);
        let group = self.groups.get_mut(ticket.group).expect("groups are never dropped");
        if let Some((pending, first_deadline)) = ticket.listing.map(|listing| *listing)
            && let Some(time) = pending.expiry_time.filter(|&time| first_deadline.is_reached_at(time))
            && answer.is_some()
            && group.get_led_term() == ticket.led_term
        {
            let group = self.groups.mark_ready(ticket.group).expect("groups are never dropped");
            let index = group.save_wall_time(time, context);
            let pending = PendingQuery { index, is_repeated: true, arrival_time: context.now, ..pending };
            return group.leader.queries.0.push((pending, None));
        }
        let reply = match answer {
            // The rows of a former leader may have been replaced or removed before the view was opened.
            _ if group.get_led_term() != ticket.led_term => group.build_not_leader_reply(),
            Some(Answer::Report(Some(mut report))) => {
                (report.group, report.leader) = (group.id, context.config.node_id);
                report.voters = group.replica.get_log().get_membership().voters.clone();
                return group.complete_report(ticket.requester, report, context);
            }
            Some(answer) => Reply::Answer(Box::new(answer)),
            None => Reply::Refused(Unavailability::StorageUnavailable),
        };
        context.send_reply(ticket.requester, reply);
    }

    /// Completes a [`Job::RunQuery`] that could not read the row archive, was cancelled, or could not begin its long scan.
    pub fn fail_query(&mut self, ticket: QueryTicket, failure: StoredReadFailure) {
        self.context.stored_requests.end_request(ticket.requester);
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
