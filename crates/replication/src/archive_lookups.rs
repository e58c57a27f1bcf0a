//! The requests whose name has no local row, while the leader looks for it in the row archive.
//!
//! All requests for one name share a lookup, and continue in their order of arrival. A request that waits here has had
//! no effect, so it can be refused at any time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use tailwater_budget::{Budget, Reservation};
use tailwater_raft::has_quorum;
use tailwater_streams::Command;
use tailwater_streams::archive::{ArchiveCommand, ArchiveLookup, ArchiveVersion};
use tailwater_types::limits::{REQUEST_TIMEOUT, SMALL_BODY_BYTES};
use tailwater_types::{ClientId, GroupId, LogIndex, Reply, StreamName, Term, Unavailability};

use crate::group::{Context, Group};
use crate::output::Requester;
use crate::proposal_backlog::WaitingProposal;
use crate::proposals::ProposedWrite;
use crate::queries::PendingQuery;
use crate::reads::PendingRead;
use crate::stored_requests::{CancellationGuard, Charge, JobKey, Pool, Work};
use crate::subscriptions::DropCause;
use crate::{Cancellation, Job, Shard, ShardConfig, StoredJobId, StoredReadFailure};

/// Charged for each request in addition to its parts with a variable length.
const OVERHEAD_BYTES: usize = 1024;
/// The requests for one name may use the capacity of [`Pool::Lookups`] divided by this.
const NAME_BUDGET_DIVISOR: usize = 2;
/// The page size limit of a read whose lookup waits for the object store. Its router reserves that much meanwhile.
const COLD_PAGE_BYTES: u32 = 32 << 10;
/// The records that requests hold after their lookup may take the unsaved budget divided by this.
const RECORD_BUDGET_DIVISOR: usize = 3;

/// The result of a lookup, which counts against the budget of records while a request has it.
#[derive(Debug)]
pub(crate) struct SharedLookup {
    lookup: ArchiveLookup,
    _reservation: Option<Reservation>,
}

impl Deref for SharedLookup {
    type Target = ArchiveLookup;

    fn deref(&self) -> &ArchiveLookup {
        &self.lookup
    }
}

#[derive(Debug)]
pub(crate) enum LookupRequest {
    Read(PendingRead),
    Query(PendingQuery),
    Write(ProposedWrite),
}

impl LookupRequest {
    fn get_requester(&self) -> Requester {
        match self {
            Self::Read(read) => read.requester,
            Self::Query(query) => query.requester,
            Self::Write(write) => write.requester,
        }
    }

    fn get_client_id(&self) -> ClientId {
        match self {
            Self::Read(read) => read.request_context.client_id,
            Self::Query(_) | Self::Write(_) => ClientId::default(),
        }
    }

    /// A write does not keep its deadline. Its router cancels it instead.
    fn get_deadline(&self, now: Duration) -> Duration {
        match self {
            Self::Read(read) => read.deadline,
            Self::Query(query) => query.deadline,
            Self::Write(_) => now + REQUEST_TIMEOUT,
        }
    }

    fn compute_charge(&self, name: &StreamName) -> Charge {
        match self {
            Self::Write(write) => compute_write_charge(write),
            Self::Read(_) | Self::Query(_) => {
                Charge { pool: Pool::Lookups, size: OVERHEAD_BYTES + name.as_str().len() }
            }
        }
    }

    /// The gateway repeats a bulk write that is refused as overloaded. That would delay other bulk writes for as long
    /// as the object store is slow.
    fn build_cold_refusal(&self) -> Reply {
        Reply::Refused(match self {
            Self::Write(write) if compute_write_charge(write).pool == Pool::BulkLookups => {
                Unavailability::ColdReadsOverloaded
            }
            _ => Unavailability::GroupOverloaded,
        })
    }

    /// Returns false if the cold pool is full.
    fn try_begin_cold_wait(&mut self, context: &mut Context) -> bool {
        let page_bytes = match self {
            Self::Read(read) => read.limit_page_bytes(COLD_PAGE_BYTES),
            Self::Query(_) | Self::Write(_) => 0,
        };
        context.try_move_to_cold_pool(self.get_requester(), page_bytes as usize)
    }
}

/// Also applies while `write` waits for a permit after its lookup.
pub(crate) fn compute_write_charge(write: &ProposedWrite) -> Charge {
    let size = OVERHEAD_BYTES + write.command.operation.count_variable_bytes(&write.command.name);
    Charge { pool: if size > SMALL_BODY_BYTES { Pool::BulkLookups } else { Pool::Lookups }, size }
}

type LookupKey = (GroupId, StreamName);

/// The number distinguishes a lookup from the cancelled ones of its name.
#[derive(Debug, Clone)]
pub(crate) struct LookupId {
    key: LookupKey,
    number: u64,
}

#[derive(Debug)]
struct RunningLookup {
    number: u64,
    /// Each with the term in which it was accepted. Never empty.
    requests: Vec<(Option<Term>, LookupRequest)>,
    byte_count: usize,
    /// Whether the job waits for the object store, or for the memory for its record.
    is_cold: bool,
    /// The memory for the record, if the lookup is repeated because that did not fit.
    record_reservation: Option<Reservation>,
    _guard: CancellationGuard,
}

/// A shard's running lookups.
pub(crate) struct ArchiveLookups {
    lookups: BTreeMap<LookupKey, RunningLookup>,
    last_number: u64,
    record_budget: Budget,
    /// The lookups whose record did not fit in `record_budget`, with its size.
    deferred_tickets: VecDeque<(LookupTicket, usize)>,
}

impl ArchiveLookups {
    pub(crate) fn new(config: &ShardConfig) -> Self {
        let record_budget = Budget::new(config.unsaved_budget_bytes / RECORD_BUDGET_DIVISOR);
        Self { lookups: BTreeMap::new(), last_number: 0, record_budget, deferred_tickets: VecDeque::new() }
    }

    /// Returns `None` if the lookup is cancelled.
    fn take_lookup(&mut self, id: &LookupId) -> Option<RunningLookup> {
        self.lookups.get(&id.key).filter(|lookup| lookup.number == id.number)?;
        self.lookups.remove(&id.key)
    }

    /// A record of a usual size is part of each request's overhead, so larger ones cannot delay it.
    /// Fails with the size of a record that does not fit.
    fn share_lookup(&self, lookup: ArchiveLookup) -> Result<Arc<SharedLookup>, usize> {
        let reserve_bytes = |byte_count: usize| {
            let byte_count = byte_count.min(self.record_budget.get_capacity_bytes());
            self.record_budget.try_reserve_bytes(byte_count).ok_or(byte_count)
        };
        let large_record = lookup.record.as_ref().filter(|record| record.len() > OVERHEAD_BYTES);
        let reservation = large_record.map(|record| reserve_bytes(record.len())).transpose()?;
        Ok(Arc::new(SharedLookup { lookup, _reservation: reservation }))
    }
}

/// Identifies a lookup in progress.
#[derive(Debug)]
pub struct LookupTicket {
    /// The group.
    pub group: GroupId,
    /// The name to look up.
    pub name: StreamName,
    /// A checkpoint that has not reached this version is useless.
    pub min_version: ArchiveVersion,
    /// That of the first request. Writes and queries carry none, so they take their turns together.
    pub client_id: ClientId,
    /// Says when no request waits for the lookup any longer.
    pub cancellation: Cancellation,
    number: u64,
}

impl LookupTicket {
    /// Returns the argument of [`Shard::begin_cold_wait`].
    pub fn get_job_id(&self) -> StoredJobId {
        StoredJobId(JobKey::Lookup(self.get_lookup_id()))
    }

    fn get_lookup_id(&self) -> LookupId {
        LookupId { key: (self.group, self.name.clone()), number: self.number }
    }
}

impl Group {
    /// Starts or joins a lookup of `name`, which the applied state says that `request` needs.
    ///
    /// That is no delay for timers: every creation has a lookup, and routers report the requests that wait long.
    #[cold]
    pub(crate) fn wait_for_lookup(
        &mut self,
        name: StreamName,
        mut request: LookupRequest,
        context: &mut Context,
    ) {
        let (requester, charge) = (request.get_requester(), request.compute_charge(&name));
        let key = (self.id, name.clone());
        let (name_bytes, is_cold) = context
            .archive_lookups
            .lookups
            .get(&key)
            .map_or((0, false), |lookup| (lookup.byte_count, lookup.is_cold));
        if context.is_pool_full(charge.pool, is_cold)
            || name_bytes > Pool::Lookups.get_capacity(&context.config) / NAME_BUDGET_DIVISOR
        {
            self.record_delayed_requests(&[name], false, context);
            let local_refusal = Reply::Refused(Unavailability::GroupOverloaded);
            return context
                .send_reply(requester, if is_cold { request.build_cold_refusal() } else { local_refusal });
        }
        let deadline = request.get_deadline(context.now);
        context.begin_stored_request(requester, self.id, deadline, charge, Work::Lookup(name.clone()));
        if is_cold {
            request.try_begin_cold_wait(context);
        }
        let ArchiveLookups { lookups, last_number, .. } = &mut context.archive_lookups;
        let lookup = lookups.entry(key).or_insert_with(|| {
            let min_version = context.machines.get_header(self.id).find_min_lookup_version();
            let min_version = min_version.expect("only a group with archived streams needs a lookup");
            *last_number += 1;
            let (number, client_id) = (*last_number, request.get_client_id());
            let (cancellation, guard) = Cancellation::create_pair();
            let ticket = LookupTicket { group: self.id, name, min_version, client_id, cancellation, number };
            context.output.start_job(Job::LookUpArchive(ticket));
            RunningLookup {
                number,
                requests: Vec::new(),
                byte_count: 0,
                is_cold: false,
                record_reservation: None,
                _guard: guard,
            }
        });
        lookup.requests.push((self.get_led_term(), request));
        lookup.byte_count += charge.size;
    }

    /// Notes that the entry at `index` has `command`.
    #[inline]
    pub(crate) fn record_eviction(&mut self, command: &Command, index: LogIndex) {
        if matches!(command, Command::Archive(command) if matches!(**command, ArchiveCommand::Evict(..))) {
            self.leader.last_eviction = (self.get_led_term(), index);
        }
    }

    /// Runs after `command` is accepted. The streams of a lost table vanish without events, and their IDs are unknown.
    /// All routers therefore subscribe again, which ends the tails of those streams.
    pub(crate) fn end_tails_of_lost_streams(&mut self, command: &Command, context: &mut Context) {
        if matches!(command, Command::Archive(command) if matches!(**command, ArchiveCommand::CommitRunAfterLoss(_)))
        {
            self.drop_subscriptions(DropCause::State, context);
        }
    }

    /// Returns the index of an eviction that is not applied. A renewal after it could find no row, and would be lost.
    #[inline]
    pub(crate) fn find_pending_eviction(&self) -> Option<LogIndex> {
        let (term, index) = self.leader.last_eviction;
        (index > self.get_applied_index() && term == self.get_led_term()).then_some(index)
    }

    fn continue_request(&mut self, request: LookupRequest, lookup: Arc<SharedLookup>, context: &mut Context) {
        match request {
            LookupRequest::Read(read) => self.queue_read_after_lookup(read, lookup, context),
            LookupRequest::Query(query) => self.queue_query_after_lookup(query, lookup),
            LookupRequest::Write(write) => {
                let write = ProposedWrite { lookup: Some(lookup), ..write };
                self.queue_proposal(WaitingProposal::Write(write), context);
            }
        }
    }
}

impl Shard {
    /// Returns whether a follower without space for evictions would store them. It takes a group's entries unless the
    /// voters with space form a quorum.
    pub fn needs_exhausted_follower(&self, group: GroupId) -> bool {
        let Context { config, condition, health, .. } = &self.context;
        let has_space = |node| {
            if node == config.node_id { !condition.is_full } else { health.can_acknowledge(node, group) }
        };
        self.groups.get(group).is_some_and(|group| {
            let membership = group.replica.get_log().get_membership();
            membership.voters.iter().any(|&node| health.is_disk_exhausted(node))
                && !has_quorum(membership, has_space)
        })
    }

    /// Moves the requests of a lookup to the cold pools, and refuses those that do not fit.
    pub(crate) fn begin_cold_lookup(&mut self, id: LookupId) {
        let Some(lookup) = self.context.archive_lookups.take_lookup(&id) else { return };
        self.refuse_lookup_requests(id.key, RunningLookup { is_cold: true, ..lookup }, |request, context| {
            (!request.try_begin_cold_wait(context)).then(|| request.build_cold_refusal())
        });
    }

    /// Refuses the request of `requester`, which waits for the lookup of `key`.
    pub(crate) fn leave_lookup(&mut self, key: LookupKey, requester: Requester) {
        let Some(lookup) = self.context.archive_lookups.lookups.remove(&key) else { return };
        self.refuse_lookup_requests(key, lookup, |request, _| {
            (request.get_requester().get_key() == requester)
                .then_some(Reply::Refused(Unavailability::ColdReadsOverloaded))
        });
    }

    /// Answers the requests for which `find_refusal` returns a reply. `lookup` continues if any remains.
    fn refuse_lookup_requests(
        &mut self,
        key: LookupKey,
        mut lookup: RunningLookup,
        find_refusal: impl Fn(&mut LookupRequest, &mut Context) -> Option<Reply>,
    ) {
        let (context, previous_count) = (&mut self.context, lookup.requests.len());
        lookup.requests.retain_mut(|(_, request)| {
            let Some(refusal) = find_refusal(request, context) else { return true };
            lookup.byte_count -= request.compute_charge(&key.1).size;
            context.stored_requests.end_request(request.get_requester());
            context.send_reply(request.get_requester(), refusal);
            false
        });
        if lookup.requests.len() < previous_count
            && let Some(group) = self.groups.mark_ready(key.0).filter(|group| group.get_led_term().is_some())
        {
            group.record_delayed_requests(std::slice::from_ref(&key.1), false, context);
        }
        if !lookup.requests.is_empty() {
            context.archive_lookups.lookups.insert(key, lookup);
        }
    }

    /// Repeats the lookups whose records fit now, in their order.
    pub(crate) fn repeat_deferred_lookups(&mut self) {
        let ArchiveLookups { lookups, record_budget, deferred_tickets, .. } =
            &mut self.context.archive_lookups;
        deferred_tickets.retain(|(ticket, _)| !ticket.cancellation.is_cancelled());
        while let Some(&(_, record_bytes)) = deferred_tickets.front()
            && let Some(reservation) = record_budget.try_reserve_bytes(record_bytes)
            && let Some((ticket, _)) = deferred_tickets.pop_front()
        {
            // Only a cancelled lookup is absent or replaced.
            if let Some(lookup) = lookups.get_mut(&ticket.get_lookup_id().key) {
                lookup.record_reservation = Some(reservation);
                self.context.output.start_job(Job::LookUpArchive(ticket));
            }
        }
    }

    /// Completes a [`Job::LookUpArchive`].
    pub fn complete_archive_lookup(
        &mut self,
        ticket: LookupTicket,
        result: Result<ArchiveLookup, StoredReadFailure>,
    ) {
        let (id, context) = (ticket.get_lookup_id(), &mut self.context);
        let Some(mut lookup) = context.archive_lookups.take_lookup(&id) else { return };
        lookup.record_reservation = None;
        let result = result.map(|mut result| {
            context.machines.omit_deleted_record(ticket.group, &ticket.name, &mut result);
            context.archive_lookups.share_lookup(result)
        });
        let result = match result {
            Ok(Ok(result)) => Ok(result),
            // The requests wait in the cold pools, so that they delay no others.
            Ok(Err(record_bytes)) => {
                context.archive_lookups.lookups.insert(id.key.clone(), lookup);
                context.archive_lookups.deferred_tickets.push_back((ticket, record_bytes));
                return self.begin_cold_lookup(id);
            }
            Err(failure) => Err(context.resolve_failure(ticket.group, failure)),
        };
        let LookupTicket { group, name, .. } = ticket;
        let group = self.groups.mark_ready(group).expect("groups are never dropped");
        if result.is_err() && group.get_led_term().is_some() {
            group.record_delayed_requests(&[name], false, context);
        }
        for (term, request) in lookup.requests {
            let requester = request.get_requester();
            context.stored_requests.end_request(requester);
            match &result {
                _ if term != group.get_led_term() => {
                    context.send_reply(requester, group.build_not_leader_reply())
                }
                Ok(lookup) => group.continue_request(request, lookup.clone(), context),
                Err(StoredReadFailure::ColdReadsOverloaded) if !group.can_redirect_request(context) => {
                    context.send_reply(requester, request.build_cold_refusal());
                }
                Err(failure) => {
                    let reply = group.build_lookup_failure_reply(*failure, context);
                    context.send_reply(requester, reply);
                }
            }
        }
    }
}
