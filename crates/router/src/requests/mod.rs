//! The table of unfinished requests: admission, attempts and results.

mod cold_waits;
mod credits;
mod delays;
mod fair_queue;
mod followers;
mod offers;
mod peers;
mod prefetch;
mod read_admission;
mod results;
mod retry;
mod route;
mod search;
mod shedding;

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use slab::Slab;
use tailwater_types::limits::SMALL_BODY_BYTES;
use tailwater_types::{
    AttemptId, ClientId, ClusterVersion, GroupId, IncarnationCondition, Message, NodeId, Operation, Query,
    ReadRequest, ReadResult, ReadStart, Request, RequestClass, RequestContext, SessionTag, StreamCommand,
    StreamName, UnixMillis,
};

use self::cold_waits::ColdMemory;
use self::credits::Credits;
pub use self::credits::{ClientClass, Writer};
use self::delays::DelayedStreams;
pub use self::delays::MIN_REPORTED_WAIT;
pub use self::fair_queue::FairQueue;
use self::followers::{FOLLOWER_ATTEMPT_TIMEOUT, Followers};
use self::peers::Peers;
use self::read_admission::ReadAdmission;
pub(crate) use self::results::RequestOutput;
use self::results::Results;
use self::route::{Route, Search};
use crate::config::Millis;
use crate::tails::TailRead;
use crate::{RouteError, RouterConfig, UnavailableCause};

/// A request is retried for this long.
pub(crate) const REQUEST_TIMEOUT: Millis = 20_000;
/// The backstop for a lost attempt on a responsive node. It doubles with each timeout.
const FIRST_ATTEMPT_TIMEOUT: Millis = 3_000;
/// A write's first attempt also gets the time to replicate its bytes beyond 1 MiB at this rate, because a copy adds to a slow link's backlog.
const MIN_BYTES_PER_MILLISECOND: usize = 1 << 10;
const MAX_ATTEMPT_TIMEOUT: Millis = 12_000;
/// A request ID is the attempt number followed by this many bits of slot index.
const SLOT_BITS: u32 = 20;
/// The other half of the slots is for probes and refreshes, which are not subject to admission.
const MAX_ADMITTED_COUNT: usize = 1 << (SLOT_BITS - 1);
/// Charged for each request in addition to its payload.
const REQUEST_OVERHEAD_BYTES: usize = 1024;

/// Where a request has spent its time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RequestTiming {
    /// The node of the last attempt.
    pub leader: NodeId,
    /// Until the last attempt was sent: the wait for credit or for a leader, and earlier attempts.
    pub queue_milliseconds: u32,
    /// From a write's proposal to its application.
    pub commit_microseconds: u32,
}

/// Who receives a request's result.
pub(crate) enum Owner {
    /// A future, which takes it with [`Requests::poll_result`].
    Client(Option<Waker>),
    /// The leader search that probes this node.
    Probe(NodeId),
    /// The tails layer, which takes it from [`Requests::completions`].
    Tails(TailRead),
}

impl Owner {
    fn wake_client(&mut self) {
        if let Self::Client(waker) = self
            && let Some(waker) = waker.take()
        {
            waker.wake();
        }
    }
}

/// One transmission of a request.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub node: NodeId,
    /// Increases with each attempt of this router.
    pub number: u64,
    deadline: Millis,
    /// Whether it is a [`Request::ReplicaRead`] to a presumed follower.
    is_at_follower: bool,
}

enum State {
    /// A read waits for memory, and is refused at `deadline`.
    Queued {
        deadline: Millis,
    },
    Waiting,
    InFlight(Attempt),
    /// The result is in [`Results`].
    Finished,
}

struct Entry {
    group: GroupId,
    /// The submission order.
    sequence: u64,
    /// Every read is a [`Request::Read`] here.
    request: Request,
    /// As it was at the submission.
    context: RequestContext,
    owner: Owner,
    state: State,
    reserved_bytes: usize,
    submission_time: Millis,
    deadline: Millis,
    attempt_timeout: Millis,
    /// Whether an earlier attempt of this write may have been, or may yet be, executed.
    is_ambiguous: bool,
    /// Whether the current attempt has reached its leader, and waits there for its predecessor.
    is_parked: bool,
    /// Whether the current attempt has only offered its write.
    awaits_grant: bool,
    /// Whether a leader has reported that this request waits for the object store.
    is_cold: bool,
    /// False for a read that may still try a follower.
    needs_leader: bool,
    /// Whether the router has added the write's condition, which its client therefore does not know.
    has_implicit_condition: bool,
    /// What the current attempt takes of its node's credit.
    credit_unit_count: u16,
    /// The node of the last attempt, and when that was sent.
    last_attempt: (NodeId, Millis),
    /// From the proposal of a write to its application.
    commit_microseconds: u32,
    writer: Writer,
}

/// The result of a read of the tails layer, with the attempt that produced it.
pub(crate) struct Completion {
    pub read: TailRead,
    /// Whether the read has passed [`Requests::pop_cold_tail_read`].
    pub is_cold: bool,
    pub result: Result<(ReadResult, Attempt), RouteError>,
}

pub(crate) struct Requests {
    pub config: RouterConfig,
    pub now: Millis,
    /// Only schedules reads; leaders decide expiry.
    pub wall_time: tailwater_types::UnixMillis,
    pub cluster_version: ClusterVersion,
    pub peers: Peers,
    pub outgoing: Vec<(NodeId, Message)>,
    /// The group of each recent subscribing attempt that got no reply, by request ID.
    pub abandoned_subscribes: BTreeMap<u64, GroupId>,
    pub completions: Vec<Completion>,
    /// The slot of the last cold request that a future has polled. See [`crate::RouterHandle::watch_cold_waits`].
    pub polled_cold_slot: Option<usize>,
    /// The reads of the tails layer that have just become cold.
    cold_tail_slots: Vec<usize>,
    entries: Slab<Entry>,
    results: Results,
    /// Indexed by group.
    routes: Vec<Route>,
    searches: BTreeMap<GroupId, Search>,
    followers: Followers,
    reserved_bytes: usize,
    reads: ReadAdmission,
    cold_memory: ColdMemory,
    /// Unfinished writes that are not cold.
    write_count: usize,
    credits: Credits,
    delayed_streams: DelayedStreams,
    session_id: u64,
    last_sequence: u64,
    /// Starts at a random value, so that replies to an earlier process run match no attempt.
    last_attempt_number: u64,
    next_timeout_check: Millis,
}

/// A query has a placeholder, because a leader search can read any name.
fn get_stream_name(request: &Request) -> StreamName {
    match request {
        Request::Write(command) => command.name.clone(),
        Request::Read(read) | Request::ReplicaRead(read) => read.name.clone(),
        Request::Query(_) => StreamName::parse("probe").expect("the name is valid"),
    }
}

fn build_request_id(attempt_number: u64, slot: usize) -> u64 {
    attempt_number << SLOT_BITS | slot as u64
}

impl Requests {
    pub fn new(config: RouterConfig) -> Self {
        let worker_key = u64::from(config.node_id.0) << 8 | u64::from(config.worker);
        let mut random =
            SmallRng::seed_from_u64(SmallRng::seed_from_u64(config.seed).random::<u64>() ^ worker_key);
        let mut requests = Self {
            config,
            now: 0,
            wall_time: UnixMillis::ZERO,
            cluster_version: ClusterVersion::default(),
            peers: Peers::default(),
            outgoing: Vec::new(),
            abandoned_subscribes: BTreeMap::new(),
            completions: Vec::new(),
            polled_cold_slot: None,
            cold_tail_slots: Vec::new(),
            entries: Slab::new(),
            results: Results::default(),
            routes: Vec::new(),
            searches: BTreeMap::new(),
            followers: Followers::default(),
            reserved_bytes: 0,
            reads: ReadAdmission::default(),
            cold_memory: ColdMemory::default(),
            write_count: 0,
            credits: Credits::default(),
            delayed_streams: DelayedStreams::default(),
            session_id: random.random(),
            last_sequence: 0,
            last_attempt_number: random.random::<u64>() >> SLOT_BITS,
            next_timeout_check: 0,
        };
        requests.ensure_route_count(config.partitioning.group_count as usize);
        requests
    }

    fn ensure_route_count(&mut self, route_count: usize) {
        self.routes.resize_with(route_count.max(self.routes.len()), Route::default);
    }

    /// Ignores groups that own no stream, such as the metadata group.
    pub fn set_replicas(&mut self, group: GroupId, replicas: &[NodeId]) {
        if self.config.partitioning.group_count == 0 {
            self.ensure_route_count(group.0 as usize + 1);
        }
        let Some(route) = self.routes.get_mut(group.0 as usize) else { return };
        if route.replicas.is_empty() && !self.searches.contains_key(&group) {
            route.leader = replicas.first().copied().filter(|node| !self.peers.is_suspect(*node));
        }
        route.replicas = replicas.into();
    }

    pub fn get_group(&self, name: &StreamName) -> Result<GroupId, RouteError> {
        match self.config.partitioning.group_count {
            0 => Err(RouteError::Unavailable(UnavailableCause::NotInitialized)),
            _ => Ok(name.get_group(self.config.partitioning)),
        }
    }

    pub fn find_leader(&self, group: GroupId) -> Option<NodeId> {
        self.routes[group.0 as usize].leader
    }

    pub fn get_request_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// Returns an ID that is at least that of each sent request, and below that of each later one.
    pub fn get_last_request_id(&self) -> u64 {
        build_request_id(self.last_attempt_number, (1 << SLOT_BITS) - 1)
    }

    /// Attempts sent after this call have higher numbers.
    pub fn get_last_attempt_number(&self) -> u64 {
        self.last_attempt_number
    }

    /// A request that exceeds the whole budget is admitted when it is alone.
    fn check_admission(&self, byte_count: usize) -> Result<(), RouteError> {
        let fits = self.reserved_bytes + byte_count <= self.config.get_request_budget_bytes();
        if (fits || self.reserved_bytes == 0) && self.entries.len() < MAX_ADMITTED_COUNT {
            Ok(())
        } else {
            Err(RouteError::Unavailable(UnavailableCause::Overloaded))
        }
    }

    /// Like [`Self::check_admission`]. A small request fits beside the cold ones, and a large one may displace them.
    #[inline]
    fn admit_request(&mut self, byte_count: usize) -> Result<(), RouteError> {
        if byte_count > SMALL_BODY_BYTES {
            self.reclaim_cold_memory(byte_count);
        }
        self.check_admission(byte_count)
    }

    /// Returns whether the budget admits a write of `data_bytes` now.
    pub fn admits_write(&self, data_bytes: usize) -> bool {
        self.check_admission(REQUEST_OVERHEAD_BYTES + data_bytes).is_ok()
    }

    /// Returns the request's slot.
    pub fn submit_write(
        &mut self,
        name: StreamName,
        operation: Operation,
        condition: Option<IncarnationCondition>,
        writer: Writer,
        timeout: Duration,
    ) -> Result<usize, RouteError> {
        let group = operation.get_addressed_group().map_or_else(|| self.get_group(&name), Ok)?;
        let byte_count = REQUEST_OVERHEAD_BYTES + operation.count_variable_bytes(&name);
        self.admit_request(byte_count).inspect_err(|_| self.record_refusal(&name, true))?;
        // A producer tuple deduplicates attempts only within one incarnation.
        let has_implicit_condition = operation.get_producer().is_some() && condition.is_none();
        let known_index = self.routes[group.0 as usize].known_index;
        let condition = condition
            .or(has_implicit_condition.then_some(IncarnationCondition::NotRemovedAfter(known_index)));
        let request = Request::Write(StreamCommand { name, session: None, condition, operation });
        let work_class = if writer.class == ClientClass::LowRate {
            RequestClass::LowRateWrite
        } else {
            RequestClass::Standard
        };
        let context = RequestContext::new(ClientId::default(), work_class).limit_remaining_time(timeout);
        let slot = self.insert_entry(group, request, context, Owner::Client(None), byte_count);
        self.entries[slot].writer = writer;
        let transfer_time = (byte_count.saturating_sub(1 << 20) / MIN_BYTES_PER_MILLISECOND) as Millis;
        self.entries[slot].attempt_timeout = MAX_ATTEMPT_TIMEOUT.min(FIRST_ATTEMPT_TIMEOUT + transfer_time);
        self.entries[slot].has_implicit_condition = has_implicit_condition;
        self.dispatch_request(slot);
        Ok(slot)
    }

    /// Returns the request's slot.
    pub fn submit_query(&mut self, group: GroupId, query: Query) -> Result<usize, RouteError> {
        if group.0 >= self.config.partitioning.group_count {
            return Err(RouteError::Unavailable(UnavailableCause::NotInitialized));
        }
        let byte_count = REQUEST_OVERHEAD_BYTES + query.estimate_answer_bytes();
        self.admit_request(byte_count)?;
        let request = Request::Query(Box::new(query));
        let slot =
            self.insert_entry(group, request, RequestContext::default(), Owner::Client(None), byte_count);
        self.dispatch_request(slot);
        Ok(slot)
    }

    /// Submits a read without admission. The caller bounds the number of such reads.
    pub fn submit_paced_read(
        &mut self,
        group: GroupId,
        read: ReadRequest,
        needs_leader: bool,
        owner: TailRead,
    ) {
        let slot =
            self.insert_entry(group, Request::Read(read), RequestContext::default(), Owner::Tails(owner), 0);
        self.entries[slot].needs_leader |= needs_leader;
        self.dispatch_request(slot);
    }

    fn begin_session_request(&mut self, group: GroupId) -> SessionTag {
        self.last_sequence += 1;
        let route = &mut self.routes[group.0 as usize];
        route.session_sequences.push_back(self.last_sequence);
        SessionTag {
            session_id: self.session_id,
            sequence: self.last_sequence,
            low_water: route.session_sequences[0],
            known_index: route.known_index,
        }
    }

    fn insert_entry(
        &mut self,
        group: GroupId,
        request: Request,
        context: RequestContext,
        owner: Owner,
        byte_count: usize,
    ) -> usize {
        self.last_sequence += 1;
        // A pinned read belongs to a fork, whose other steps need the leader.
        let needs_leader =
            !matches!(&request, Request::Read(read) if !matches!(read.start, ReadStart::Pinned(_)));
        let slot = self.entries.insert(Entry {
            group,
            sequence: self.last_sequence,
            request,
            context,
            owner,
            state: State::Waiting,
            reserved_bytes: byte_count,
            submission_time: self.now,
            deadline: self.now + REQUEST_TIMEOUT.min(context.get_remaining_time().as_millis() as Millis),
            attempt_timeout: FIRST_ATTEMPT_TIMEOUT,
            is_ambiguous: false,
            is_parked: false,
            awaits_grant: false,
            is_cold: false,
            needs_leader,
            has_implicit_condition: false,
            credit_unit_count: 0,
            last_attempt: (self.config.node_id, self.now),
            commit_microseconds: 0,
            writer: Writer::default(),
        });
        assert!(slot < 1 << SLOT_BITS, "slot {slot} does not fit in a request ID");
        self.charge_memory(slot);
        slot
    }

    /// Counts the entry in `slot`, until [`Self::release_memory`]. Its size and coldness must not change meanwhile.
    #[inline]
    fn charge_memory(&mut self, slot: usize) {
        let entry = &self.entries[slot];
        self.reserved_bytes += entry.reserved_bytes;
        if entry.is_cold {
            self.cold_memory.charge_entry(entry);
        }
        if entry.is_cold || matches!(entry.request, Request::Read(_)) {
            self.reads.reserved_bytes += entry.reserved_bytes;
        } else if matches!(entry.request, Request::Write(_)) {
            self.write_count += 1;
            self.routes[entry.group.0 as usize].write_count += 1;
        }
    }

    #[inline]
    fn release_memory(&mut self, slot: usize) {
        let entry = &self.entries[slot];
        self.reserved_bytes -= entry.reserved_bytes;
        if entry.is_cold {
            self.cold_memory.release_entry(entry);
        }
        if entry.is_cold || matches!(entry.request, Request::Read(_)) {
            self.reads.reserved_bytes -= entry.reserved_bytes;
        } else if matches!(entry.request, Request::Write(_)) {
            self.write_count -= 1;
            self.routes[entry.group.0 as usize].write_count -= 1;
        }
    }

    /// Sends a waiting request to a follower or the presumed leader, or queues it until a leader is found.
    fn dispatch_request(&mut self, slot: usize) {
        let Entry { group, needs_leader, .. } = self.entries[slot];
        if !needs_leader && let Some(follower) = self.choose_follower(group) {
            let attempt = self.begin_attempt(slot, follower, true);
            return self.send_request(slot, attempt);
        }
        let entry = &self.entries[slot];
        match self.routes[entry.group.0 as usize].leader {
            Some(leader) if matches!(entry.request, Request::Write(_)) => self.dispatch_write(slot, leader),
            Some(leader) => self.send_attempt(slot, leader),
            None => self.wait_for_leader(slot),
        }
    }

    fn send_attempt(&mut self, slot: usize, node: NodeId) {
        // Every replica keeps a session's outcomes from its oldest unfinished request, so a queued write has no tag.
        if matches!(self.entries[slot].request, Request::Write(StreamCommand { session: None, .. })) {
            let tag = self.begin_session_request(self.entries[slot].group);
            if let Request::Write(command) = &mut self.entries[slot].request {
                command.session = Some(tag);
            }
        }
        let attempt = self.begin_attempt(slot, node, false);
        if !self.offer_write(slot, attempt) {
            self.send_request(slot, attempt);
        }
    }

    #[inline]
    fn begin_attempt(&mut self, slot: usize, node: NodeId, is_at_follower: bool) -> Attempt {
        self.last_attempt_number += 1;
        let entry = &mut self.entries[slot];
        let timeout = if is_at_follower { FOLLOWER_ATTEMPT_TIMEOUT } else { entry.attempt_timeout };
        let attempt =
            Attempt { node, number: self.last_attempt_number, deadline: self.now + timeout, is_at_follower };
        entry.state = State::InFlight(attempt);
        entry.last_attempt = (node, self.now);
        self.peers.add_attempt(node, self.now);
        attempt
    }

    #[inline]
    fn send_request(&mut self, slot: usize, Attempt { node, number, is_at_follower, .. }: Attempt) {
        let entry = &self.entries[slot];
        let remaining_time = Duration::from_millis(entry.deadline.saturating_sub(self.now));
        let message = Message::Request {
            group: entry.group,
            worker: self.config.worker,
            request_id: build_request_id(number, slot),
            context: entry.context.limit_remaining_time(remaining_time),
            request: Box::new(match &entry.request {
                Request::Read(read) if is_at_follower => Request::ReplicaRead(read.clone()),
                request => request.clone(),
            }),
        };
        self.outgoing.push((node, message));
    }

    /// Cancels the current attempt of a read, a query or a cold write.
    fn cancel_attempt(&mut self, slot: usize) {
        let entry = &self.entries[slot];
        if (entry.is_cold || !matches!(entry.request, Request::Write(_)))
            && !matches!(entry.owner, Owner::Probe(_))
        {
            self.send_cancellation(slot);
        }
    }

    /// Tells the node of the current attempt that its work is no longer needed. An older release ignores that.
    fn send_cancellation(&mut self, slot: usize) {
        let entry = &self.entries[slot];
        if let State::InFlight(attempt) = entry.state {
            let (worker, request_id) = (self.config.worker, build_request_id(attempt.number, slot));
            self.outgoing
                .push((attempt.node, Message::Cancel(AttemptId { group: entry.group, worker, request_id })));
        }
    }

    /// Stops waiting for the reply to the current attempt, if there is one.
    fn end_attempt(&mut self, slot: usize) -> Option<Attempt> {
        let entry = &mut self.entries[slot];
        let State::InFlight(attempt) = entry.state else { return None };
        (entry.state, entry.is_parked) = (State::Waiting, false);
        self.peers.remove_attempt(attempt.node);
        self.credits.release_units(attempt.node, entry, None);
        self.end_offer(slot, attempt.node);
        Some(attempt)
    }

    fn remove_entry(&mut self, slot: usize) -> Entry {
        self.end_attempt(slot);
        self.release_memory(slot);
        let entry = self.entries.remove(slot);
        let route = &mut self.routes[entry.group.0 as usize];
        if let Request::Write(command) = &entry.request {
            command.session.inspect(|session| route.finish_session_request(session.sequence));
        }
        if let Owner::Probe(probed_node) = entry.owner {
            route.probed_nodes.retain(|node| *node != probed_node);
        }
        entry
    }
}
