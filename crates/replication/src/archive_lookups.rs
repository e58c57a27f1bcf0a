//! The requests whose name has no local row, while the leader looks for it in the row archive.
//!
//! All requests for one name share a lookup, and continue in their order of arrival. A request that waits here has had
//! no effect, so it can be refused at any time.

use std::collections::BTreeMap;
use std::sync::Arc;

use tailwater_streams::Command;
use tailwater_streams::archive::{ArchiveCommand, ArchiveLookup, ArchiveVersion};
use tailwater_types::limits::SMALL_BODY_BYTES;
use tailwater_types::{ClientId, GroupId, LogIndex, Reply, StreamName, Term, Unavailability};

use crate::group::{Context, Group};
use crate::output::Requester;
use crate::proposals::ProposedWrite;
use crate::queries::PendingQuery;
use crate::reads::PendingRead;
use crate::{Job, Shard, StoredReadFailure};

/// Charged for each request in addition to its parts with a variable length.
const OVERHEAD_BYTES: usize = 1024;
/// The requests of a shard may hold its unsaved budget divided by this.
const SHARD_BUDGET_DIVISOR: usize = 6;
/// One name, or all large writes, may use that share divided by this. The rest is for creations, whose lookups need no
/// object and so never wait long.
const PARTIAL_BUDGET_DIVISOR: usize = 2;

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
        OVERHEAD_BYTES
            + match self {
                Self::Write(write) => write.command.operation.count_variable_bytes(name),
                Self::Read(_) | Self::Query(_) => name.as_str().len(),
            }
    }
}

#[derive(Debug, Default)]
struct RunningLookup {
    /// Each with the term in which it was accepted.
    requests: Vec<(Option<Term>, LookupRequest)>,
    byte_count: usize,
}

/// A shard's running lookups.
#[derive(Debug, Default)]
pub(crate) struct ArchiveLookups {
    lookups: BTreeMap<(GroupId, StreamName), RunningLookup>,
    byte_count: usize,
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
                name: name.clone(),
                min_version,
                client_id: request.get_client_id(),
            }));
        }
        lookup.requests.push((self.get_led_term(), request));
        lookup.byte_count += byte_count;
        state.byte_count += byte_count;
        context.stored_requests.begin_job(requester, self.id, context.now);
        self.record_delayed_requests(&[name], false, context);
    }

    /// Notes that the entry at `index` has `command`.
    #[inline]
    pub(crate) fn record_eviction(&mut self, command: &Command, index: LogIndex) {
        if matches!(command, Command::Archive(command) if matches!(**command, ArchiveCommand::Evict(..))) {
            self.leader.last_eviction = (self.get_led_term(), index);
        }
    }

    /// Returns the index of an eviction that is not applied. A renewal after it could find no row, and would be lost.
    #[inline]
    pub(crate) fn find_pending_eviction(&self) -> Option<LogIndex> {
        let (term, index) = self.leader.last_eviction;
        (index > self.get_applied_index() && term == self.get_led_term()).then_some(index)
    }

    fn continue_request(
        &mut self,
        request: LookupRequest,
        lookup: Arc<ArchiveLookup>,
        context: &mut Context,
    ) {
        match request {
            LookupRequest::Read(read) => self.queue_read_after_lookup(read, lookup, context),
            LookupRequest::Query(query) => self.queue_query_after_lookup(query, lookup),
            LookupRequest::Write(write) => {
                self.admit_write(ProposedWrite { lookup: Some(lookup), ..write }, context)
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
        let (group, result) =
            (self.groups.mark_ready(group).expect("groups are never dropped"), result.map(Arc::new));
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
