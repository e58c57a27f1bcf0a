//! The requests whose name has no local row, while the leader looks for it in the row archive.
//!
//! All requests for one name share a lookup, and continue in their order of arrival. A request that waits here has had
//! no effect, so it can be refused at any time.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use tailwater_budget::{Budget, Reservation};
use tailwater_streams::Command;
use tailwater_streams::archive::{ArchiveCommand, ArchiveLookup, ArchiveVersion};
use tailwater_types::limits::SMALL_BODY_BYTES;
use tailwater_types::{ClientId, GroupId, LogIndex, Reply, StreamName, Term, Unavailability};

use crate::group::{Context, Group};
use crate::output::Requester;
use crate::proposal_backlog::WaitingProposal;
use crate::proposals::ProposedWrite;
use crate::queries::PendingQuery;
use crate::reads::PendingRead;
use crate::{Job, Shard, ShardConfig, StoredReadFailure};

/// Charged for each request in addition to its parts with a variable length.
const OVERHEAD_BYTES: usize = 1024;
/// The requests of a shard may hold its unsaved budget divided by this.
const SHARD_BUDGET_DIVISOR: usize = 6;
/// One name, or all large writes, may use that share divided by this. The rest is for creations, whose lookups need no
/// object and so never wait long.
const PARTIAL_BUDGET_DIVISOR: usize = 2;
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

    fn count_bytes(&self, name: &StreamName) -> usize {
        match self {
            Self::Write(write) => count_write_bytes(write),
            Self::Read(_) | Self::Query(_) => OVERHEAD_BYTES + name.as_str().len(),
        }
    }
}

fn count_write_bytes(write: &ProposedWrite) -> usize {
    OVERHEAD_BYTES + write.command.operation.count_variable_bytes(&write.command.name)
}

#[derive(Debug, Default)]
struct RunningLookup {
    /// Each with the term in which it was accepted.
    requests: Vec<(Option<Term>, LookupRequest)>,
    byte_count: usize,
}

/// A shard's running lookups.
pub(crate) struct ArchiveLookups {
    lookups: BTreeMap<(GroupId, StreamName), RunningLookup>,
    /// Includes the writes that wait for a permit after their lookup.
    byte_count: usize,
    record_budget: Budget,
}

impl ArchiveLookups {
    pub(crate) fn new(config: &ShardConfig) -> Self {
        let record_budget = Budget::new(config.unsaved_budget_bytes / RECORD_BUDGET_DIVISOR);
        Self { lookups: BTreeMap::new(), byte_count: 0, record_budget }
    }

    pub(crate) fn charge_write(&mut self, write: &ProposedWrite) {
        self.byte_count += count_write_bytes(write);
    }

    pub(crate) fn release_write(&mut self, write: &ProposedWrite) {
        self.byte_count -= count_write_bytes(write);
    }

    /// A record of a usual size is part of each request's overhead, so larger ones cannot get it refused.
    fn share_lookup(&self, lookup: ArchiveLookup) -> Result<Arc<SharedLookup>, StoredReadFailure> {
        let reserve_bytes = |byte_count: usize| {
            let byte_count = byte_count.min(self.record_budget.get_capacity_bytes());
            self.record_budget.try_reserve_bytes(byte_count).ok_or(StoredReadFailure::Overloaded)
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
}

impl Group {
    /// Starts or joins a lookup of `name`, which the applied state says that `request` needs.
    ///
    /// That is no delay for timers: every creation has a lookup, and routers report the requests that wait long.
    #[cold]
    pub(crate) fn wait_for_lookup(
        &mut self,
        name: StreamName,
        request: LookupRequest,
        context: &mut Context,
    ) {
        let (requester, byte_count) = (request.get_requester(), request.count_bytes(&name));
        let (key, state) = ((self.id, name.clone()), &mut context.archive_lookups);
        let budget_bytes = context.config.unsaved_budget_bytes / SHARD_BUDGET_DIVISOR;
        let partial_bytes = match byte_count > SMALL_BODY_BYTES {
            true => state.byte_count,
            false => state.lookups.get(&key).map_or(0, |lookup| lookup.byte_count),
        };
        if state.byte_count > budget_bytes || partial_bytes > budget_bytes / PARTIAL_BUDGET_DIVISOR {
            self.record_delayed_requests(&[name], false, context);
            return context.send_reply(requester, Reply::Refused(Unavailability::GroupOverloaded));
        }
        let lookup = state.lookups.entry(key).or_default();
        if lookup.requests.is_empty() {
            let min_version = context.machines.get_header(self.id).find_min_lookup_version();
            let min_version = min_version.expect("only a group with archived streams needs a lookup");
            context.output.start_job(Job::LookUpArchive(LookupTicket {
                group: self.id,
                name,
                min_version,
                client_id: request.get_client_id(),
            }));
        }
        lookup.requests.push((self.get_led_term(), request));
        lookup.byte_count += byte_count;
        state.byte_count += byte_count;
        context.stored_requests.begin_job(requester, self.id, context.now);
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
            && !self.leader.subscriptions.drop_matching(self.id, |_| true, context).is_empty()
        {
            self.record_unknown_tails(context);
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
    /// Completes a [`Job::LookUpArchive`].
    pub fn complete_archive_lookup(
        &mut self,
        ticket: LookupTicket,
        result: Result<ArchiveLookup, StoredReadFailure>,
    ) {
        let (LookupTicket { group, name, .. }, context) = (ticket, &mut self.context);
        let lookup =
            context.archive_lookups.lookups.remove(&(group, name.clone())).expect("a job is completed once");
        context.archive_lookups.byte_count -= lookup.byte_count;
        let group = self.groups.mark_ready(group).expect("groups are never dropped");
        let result = result.and_then(|mut lookup| {
            context.machines.omit_deleted_record(group.id, &name, &mut lookup);
            context.archive_lookups.share_lookup(lookup)
        });
        if result.is_err() && group.get_led_term().is_some() {
            group.record_delayed_requests(&[name], false, context);
        }
        for (term, request) in lookup.requests {
            let requester = request.get_requester();
            context.stored_requests.end_job(requester);
            match &result {
                _ if term != group.get_led_term() => {
                    context.send_reply(requester, group.build_not_leader_reply())
                }
                Ok(lookup) => group.continue_request(request, lookup.clone(), context),
                Err(failure) => {
                    let reply = group.build_lookup_failure_reply(*failure, context);
                    context.send_reply(requester, reply);
                }
            }
        }
    }
}
