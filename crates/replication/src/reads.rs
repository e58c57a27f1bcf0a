//! Linearizable reads. On a leader, each waits for a quorum round that began after it arrived. See also [`crate::follower`].

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use tailwater_budget::Reservation;
use tailwater_streams::{Command, GroupTime, ReadPlan, RowMiss, StoredRead};
use tailwater_types::{
    Bytes, GroupId, LogIndex, ReadPage, ReadRequest, ReadStart, Reply, RequestContext, StreamError, StreamId,
    StreamOffset, TailEvent, Unavailability,
};

use crate::archive_lookups::{LookupRequest, SharedLookup};
use crate::follower::Redirection;
use crate::group::{Context, Group};
use crate::output::Requester;
use crate::page_window::MIN_PAGE_BYTES;
use crate::stored_requests::{Charge, Pool, Work};
use crate::subscriptions::{HoldOutcome, needs_ttl_hold};
use crate::{Cancellation, Job, ReadTicket, Shard, StoredReadFailure, TICK_INTERVAL};

const MAX_PENDING_READ_COUNT: usize = 16_384;
/// A read is refused after it has been planned again this many times.
const MAX_REPLAN_COUNT: u32 = 8;
/// Each further replan waits this much longer, for a checkpoint with the current manifest.
const REPLAN_DELAY_STEP: Duration = Duration::from_millis(100);
/// The plans of stored reads hold at most the read budget divided by this. Further pages end before their suffix.
const SUFFIX_BUDGET_DIVISOR: usize = 4;

#[derive(Debug)]
pub(crate) struct PendingRead {
    pub(crate) requester: Requester,
    request: ReadRequest,
    /// Whether a follower may serve it. That ends once it relies on a proposal, which a step-down can lose.
    is_replica_read: bool,
    /// Whether the read renews a tail.
    holds_ttl: bool,
    /// The incarnation whose TTL hold is applied by `index`.
    held_stream_id: Option<StreamId>,
    /// What the row archive has for a name without a local row.
    lookup: Option<Arc<SharedLookup>>,
    pub(crate) request_context: RequestContext,
    /// The round that confirms leadership, or on a follower the number of the request for `index`.
    round: u64,
    /// The index that must be applied. On a follower, it is the maximum until the response arrives.
    index: LogIndex,
    replan_count: u32,
    /// The value of [`crate::health::FailureDetector::get_link_reset_count`] when the read arrived.
    link_reset_count: u64,
    not_before: Duration,
    /// When a follower redirects the read.
    redirection_time: Duration,
    pub(crate) deadline: Duration,
}

impl PendingRead {
    /// Returns the read as a follower queues it.
    pub(crate) fn await_request(self, request_number: u64, redirection_time: Duration) -> Self {
        Self { round: request_number, index: LogIndex::MAX, redirection_time, ..self }
    }

    /// Returns the resulting limit.
    pub(crate) fn limit_page_bytes(&mut self, max_bytes: u32) -> u32 {
        self.request.max_bytes = self.request.max_bytes.min(max_bytes);
        self.request.max_bytes
    }
}

/// In ascending order of round.
#[derive(Debug, Default)]
pub(crate) struct ReadQueue(VecDeque<(PendingRead, Option<Reservation>)>);

impl ReadQueue {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn into_reads(self) -> impl Iterator<Item = PendingRead> {
        self.0.into_iter().map(|(read, _)| read)
    }

    /// Returns the argument of [`Self::push_read`], or else refuses `read`.
    pub(crate) fn reserve_slot(
        &self,
        read: &PendingRead,
        context: &mut Context,
    ) -> Option<Option<Reservation>> {
        let byte_count = size_of::<PendingRead>() + read.request.name.as_str().len();
        let memory = match self.0.len() {
            MAX_PENDING_READ_COUNT.. => Err(Unavailability::Overloaded),
            read_count => context.query_limits.reserve_queue_memory(read_count, byte_count),
        };
        memory.map_err(|refusal| context.send_reply(read.requester, Reply::Refused(refusal))).ok()
    }

    pub(crate) fn push_read(&mut self, read: PendingRead, memory: Option<Reservation>) {
        self.0.push_back((read, memory));
    }

    /// Gives `index` to a follower's reads that wait for `request_number` or an earlier one. Returns whether there were any.
    pub(crate) fn assign_index(&mut self, request_number: u64, index: LogIndex) -> bool {
        let reads = self.0.iter_mut().map(|(read, _)| read).take_while(|read| read.round <= request_number);
        reads.filter(|read| read.index == LogIndex::MAX).map(|read| read.index = index).count() > 0
    }

    pub(crate) fn has_subscribing_read(&self) -> bool {
        self.0.iter().any(|(read, _)| read.request.subscribes)
    }

    /// Passes each of the first reads for which `is_due` holds to `serve`. Those that it returns keep their order.
    fn serve_prefix(
        &mut self,
        is_due: impl Fn(&PendingRead) -> bool,
        mut serve: impl FnMut(PendingRead) -> Option<PendingRead>,
    ) {
        let mut waiting_reads = Vec::new();
        while let Some((read, memory)) = self.0.pop_front_if(|(read, _)| is_due(read)) {
            waiting_reads.extend(serve(read).map(|read| (read, memory)));
        }
        waiting_reads.into_iter().rev().for_each(|read| self.0.push_front(read));
        if self.0.is_empty() {
            self.0.shrink_to(4);
        }
    }

    /// Returns whether the first read waits for a time instead of an event.
    pub(crate) fn has_delayed_read(&self) -> bool {
        self.0.front().is_some_and(|(read, _)| !read.not_before.is_zero())
    }
}

impl Context {
    /// Sends an empty push. A router that does not know the subscription answers it by unsubscribing.
    fn probe_subscription(&mut self, requester: Requester, group: GroupId, stream_id: StreamId) {
        let event =
            TailEvent::Appended { offset: StreamOffset::ZERO, data: Bytes::new(), close_reason: None };
        self.push_to_worker(requester.node, requester.worker, group, stream_id, event);
    }
}

impl Group {
    pub(crate) fn handle_read(
        &mut self,
        requester: Requester,
        request: ReadRequest,
        is_replica_read: bool,
        request_context: RequestContext,
        context: &mut Context,
    ) {
        let read = PendingRead {
            requester,
            is_replica_read,
            holds_ttl: request.subscribes && request.renews_ttl,
            held_stream_id: None,
            lookup: None,
            request,
            request_context,
            round: 0,
            index: LogIndex::ZERO,
            replan_count: 0,
            link_reset_count: context.health.get_link_reset_count(),
            not_before: Duration::ZERO,
            redirection_time: Duration::MAX,
            deadline: context.now + request_context.get_remaining_time(),
        };
        self.queue_read(read, context);
    }

    pub(crate) fn queue_read_after_lookup(
        &mut self,
        read: PendingRead,
        lookup: Arc<SharedLookup>,
        context: &mut Context,
    ) {
        self.queue_read(PendingRead { lookup: Some(lookup), ..read }, context);
    }

    /// Makes `read` wait for a new read index, whatever it has waited for before.
    pub(crate) fn queue_read(&mut self, read: PendingRead, context: &mut Context) {
        if !self.replica.is_leader() {
            return match read.is_replica_read {
                true => self.queue_follower_read(read, context),
                false => context.send_reply(read.requester, self.build_not_leader_reply()),
            };
        }
        if let Some(memory) = self.leader.reads.reserve_slot(&read, context) {
            let (round, index) = self.replica.request_read().expect("the replica leads");
            self.leader.reads.push_read(PendingRead { round, index, ..read }, memory);
        }
    }

    /// Serves a leader's reads whose round is confirmed and whose index is applied.
    pub(crate) fn serve_reads(&mut self, context: &mut Context) {
        if self.leader.reads.is_empty() {
            return;
        }
        let (confirmed_round, mut reads) =
            (self.replica.get_confirmed_round(), std::mem::take(&mut self.leader.reads));
        reads.serve_prefix(|read| read.round <= confirmed_round, |read| self.serve_read(read, None, context));
        self.leader.reads = reads;
    }

    /// Serves a follower's `reads` whose index is applied at the leader's `time`, and redirects those that have timed out.
    /// Without a time, it redirects all.
    pub(crate) fn serve_follower_reads(
        &mut self,
        reads: &mut ReadQueue,
        time: Option<GroupTime>,
        context: &mut Context,
    ) {
        let (now, applied_index) = (context.now, self.get_applied_index());
        if time.is_some() {
            reads.serve_prefix(
                |read| read.index <= applied_index,
                |read| self.serve_read(read, time, context),
            );
        }
        let redirection = if time.is_some() { Redirection::Timeout } else { Redirection::Replica };
        while let Some((read, _)) =
            reads.0.pop_front_if(|(read, _)| time.is_none() || read.redirection_time <= now)
        {
            context.redirect_read(read.requester, redirection);
        }
    }

    /// Returns the read if it must wait for its index, for a row or for a command. A follower passes its leader's time.
    fn serve_read(
        &mut self,
        mut read: PendingRead,
        follower_time: Option<GroupTime>,
        context: &mut Context,
    ) -> Option<PendingRead> {
        if read.index > self.get_applied_index() || read.not_before > context.now {
            return Some(read);
        }
        if context.stored_requests.take_cancellation(read.requester) {
            return None;
        }
        if context.is_restoring(self.id) {
            context.send_reply(read.requester, Reply::Refused(Unavailability::StorageUnavailable));
            return None;
        }
        let (node, max_bytes) = (read.requester.node, read.request.max_bytes as usize);
        if context.page_windows.must_delay_page(node, max_bytes) {
            let not_before = context.now + TICK_INTERVAL;
            return (not_before < read.deadline).then_some(PendingRead { not_before, ..read });
        }
        read.request.max_bytes = context.page_windows.limit_page_bytes(node, max_bytes) as u32;
        // This saves a lookup, or the decoding of its record.
        if let Some(index) = self.leader.proposals.find_revival(&read.request.name) {
            return Some(PendingRead { index, ..read });
        }
        let time = follower_time.unwrap_or_else(|| self.read_time(context));
        let lookup = read.lookup.as_deref().map(Deref::deref);
        let plan = context.machines.plan_read_after_lookup(self.id, &read.request, lookup, time);
        if follower_time.is_some() {
            let find_hold = || context.machines.find_ttl_hold(self.id, &read.request.name);
            if matches!(plan, Ok(ReadPlan::Propose(_) | ReadPlan::NeedsArchive))
                || (read.holds_ttl && find_hold().is_some_and(needs_ttl_hold))
            {
                context.redirect_read(read.requester, Redirection::Request);
                return None;
            }
            return self.execute_plan(read, plan, time, context);
        }
        if (read.holds_ttl || matches!(plan, Ok(ReadPlan::Propose(_))))
            && let Some(index) = self.find_blocking_index(&read.request.name, context)
        {
            return Some(PendingRead { index, ..read });
        }
        if read.holds_ttl
            && time.service.is_some()
            && matches!(
                plan,
                Ok(ReadPlan::Ready(Ok(_)) | ReadPlan::Stored(_) | ReadPlan::Propose(Command::Renew { .. }))
            )
            && let Some(hold) = context.machines.find_ttl_hold(self.id, &read.request.name)
            && read.held_stream_id.replace(hold.stream_id) != Some(hold.stream_id)
        {
            read.is_replica_read = false;
            let now = time.get_timer_bounds().get_latest();
            match self.hold_ttl(&read.request.name, hold, read.requester, now, context) {
                HoldOutcome::Covered(index) if index <= self.get_applied_index() => {}
                HoldOutcome::Covered(index) => return Some(PendingRead { index, ..read }),
                HoldOutcome::Proposed(index) => {
                    read.request.renews_ttl = false;
                    return Some(PendingRead { index, ..read });
                }
                HoldOutcome::Refused => {
                    context.send_reply(read.requester, self.build_not_leader_reply());
                    return None;
                }
            }
        }
        self.execute_plan(read, plan, time, context)
    }

    /// Returns the read if it must wait for a row or for a command.
    fn execute_plan(
        &mut self,
        mut read: PendingRead,
        plan: Result<ReadPlan, RowMiss>,
        time: GroupTime,
        context: &mut Context,
    ) -> Option<PendingRead> {
        match plan {
            Err(RowMiss) => return Some(read),
            Ok(ReadPlan::Propose(command)) => match self.acquire_permit(context) {
                Some(permit) => {
                    read.is_replica_read = false;
                    // One renewal is enough, however long its commit takes.
                    read.request.renews_ttl &= !matches!(command, Command::Renew { .. });
                    return Some(PendingRead { index: permit.propose_command(command, context), ..read });
                }
                None => context.send_reply(read.requester, self.build_not_leader_reply()),
            },
            Ok(ReadPlan::Ready(Err(StreamError::NotFound)))
                if (context.machines.get_header(self.id))
                    .may_lack_partition(&read.request.name, context.proposals.accepted_versions.oldest) =>
            {
                context.send_reply(read.requester, Reply::Refused(Unavailability::StorageUnavailable));
            }
            Ok(ReadPlan::Ready(result)) => {
                if let Ok(page) = &result {
                    self.subscribe_reader(&read, page.info.stream_id, context);
                    self.push_missed_bytes(&read, page.info.tail_offset, time, context);
                    context.page_windows.record_page(read.requester.node, page.data.len());
                }
                self.count_served_read(&read, context);
                context.send_reply(read.requester, Reply::Read(result));
            }
            Ok(ReadPlan::Stored(stored)) => self.start_stored_read(read, stored, context),
            Ok(ReadPlan::Corrupt(corruption)) => {
                tracing::error!(group = %self.id, %corruption, "refusing a read");
                context.request_checkpoint();
                context.send_reply(read.requester, Reply::Refused(Unavailability::StorageUnavailable));
            }
            Ok(ReadPlan::Unavailable) => {
                context.send_reply(read.requester, Reply::Refused(Unavailability::StorageUnavailable));
            }
            Ok(ReadPlan::NeedsArchive) => {
                self.wait_for_lookup(read.request.name.clone(), LookupRequest::Read(read), context);
            }
        }
        None
    }

    fn count_served_read(&self, read: &PendingRead, context: &mut Context) {
        context.stats.read_count += 1;
        context.stats.follower_read_count += u64::from(read.is_replica_read && !self.replica.is_leader());
    }

    /// The job waits for the memory of its page, in the queue of its tier.
    fn start_stored_read(&mut self, mut read: PendingRead, mut stored: StoredRead, context: &mut Context) {
        if context.now >= read.deadline || context.is_pool_full(Pool::Reads, false) {
            return context.send_reply(read.requester, Reply::Refused(Unavailability::Overloaded));
        }
        let requests = &mut context.stored_requests;
        if requests.suffix_bytes > context.config.read_budget_bytes / SUFFIX_BUDGET_DIVISOR {
            stored.suffix = Bytes::new();
        }
        let (stream_id, suffix_bytes) = (stored.info.stream_id, stored.suffix.len());
        let page_bytes = (stored.range.end - stored.range.start) as usize + suffix_bytes;
        requests.suffix_bytes += suffix_bytes;
        let (cancellation, guard) = Cancellation::create_pair();
        let (charge, work) =
            (Charge { pool: Pool::Reads, size: 1 }, Work::Job { page_bytes, guard: Some(guard) });
        context.begin_stored_request(read.requester, self.id, read.deadline, charge, work);
        context.page_windows.begin_stored_read(read.requester.node, page_bytes);
        self.subscribe_reader(&read, stream_id, context);
        read.request_context = read.request_context.limit_remaining_time(read.deadline - context.now);
        let ticket = ReadTicket { group: self.id, stream_id, read, page_bytes, suffix_bytes, cancellation };
        context.output.start_job(Job::ReadStored { group: self.id, read: stored, ticket });
    }

    fn subscribe_reader(&mut self, read: &PendingRead, stream_id: StreamId, context: &mut Context) {
        if read.request.subscribes {
            let Requester { node, worker, .. } = read.requester;
            self.subscriptions.insert(stream_id, &read.request.name, node, worker, context);
            // The requester may have restarted while the read waited, and then ignores the reply.
            if read.link_reset_count != context.health.get_link_reset_count() {
                context.probe_subscription(read.requester, self.id, stream_id);
            }
        }
    }

    /// A read of zero bytes that replaces a lost subscription is behind `tail_offset` if the stream is active. Pushing
    /// the few bytes in between, if they are in memory, saves its readers another read.
    fn push_missed_bytes(
        &self,
        read: &PendingRead,
        tail_offset: StreamOffset,
        time: GroupTime,
        context: &mut Context,
    ) {
        let ReadRequest { start: ReadStart::At(token), max_bytes: 0, subscribes: true, .. } = read.request
        else {
            return;
        };
        let missed_bytes = tail_offset.saturating_distance_from(token.offset);
        if !(1..MIN_PAGE_BYTES as u64).contains(&missed_bytes) {
            return;
        }
        let request =
            ReadRequest { max_bytes: missed_bytes as u32, renews_ttl: false, ..read.request.clone() };
        if let Ok(ReadPlan::Ready(Ok(page))) =
            context.machines.plan_read_after_lookup(self.id, &request, None, time)
            // The last bytes and the closure may be one append.
            && page.info.close_reason.is_none()
        {
            let event = TailEvent::Appended { offset: page.offset, data: page.data, close_reason: None };
            context.push_to_worker(
                read.requester.node,
                read.requester.worker,
                self.id,
                page.info.stream_id,
                event,
            );
        }
    }
}

impl Shard {
    /// Completes a [`Job::ReadStored`].
    pub fn complete_stored_read(&mut self, ticket: ReadTicket, result: Result<ReadPage, StoredReadFailure>) {
        let ReadTicket { group, stream_id, mut read, page_bytes, suffix_bytes, cancellation } = ticket;
        let result = if cancellation.is_cancelled() { Err(StoredReadFailure::Overloaded) } else { result };
        let context = &mut self.context;
        let result = result.map_err(|failure| context.resolve_failure(group, failure));
        context.stored_requests.suffix_bytes -= suffix_bytes;
        context.stored_requests.end_request(read.requester);
        context.page_windows.end_stored_read(read.requester.node, page_bytes);
        if result.is_err() && read.request.subscribes {
            // The router may never learn of its subscription.
            context.probe_subscription(read.requester, group, stream_id);
        }
        let reply = match (result, self.groups.mark_ready(group)) {
            (Ok(page), group) => {
                context.page_windows.record_page(read.requester.node, page.data.len());
                group.inspect(|group| group.count_served_read(&read, context));
                Reply::Read(Ok(page))
            }
            (Err(StoredReadFailure::Replan), Some(group)) if read.replan_count < MAX_REPLAN_COUNT => {
                if read.replan_count > 0 {
                    context.request_checkpoint();
                }
                read.not_before = context.now + REPLAN_DELAY_STEP * read.replan_count;
                read.replan_count += 1;
                context.stats.replanned_read_count += 1;
                return group.queue_read(read, context);
            }
            (Err(StoredReadFailure::Overloaded), _) => Reply::Refused(Unavailability::Overloaded),
            (Err(StoredReadFailure::ColdReadsOverloaded), _) => {
                Reply::Refused(Unavailability::ColdReadsOverloaded)
            }
            (Err(_), Some(group)) if group.can_redirect_request(context) => group.build_not_leader_reply(),
            (Err(StoredReadFailure::Corrupt), Some(group)) => {
                Reply::Refused(group.classify_corruption(context.now))
            }
            (Err(_), _) => Reply::Refused(Unavailability::StorageUnavailable),
        };
        context.send_reply(read.requester, reply);
    }
}
