//! The router's interface to the node and to the gateway.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use tailwater_types::cpu_cache::prefetch_value;
use tailwater_types::{
    Answer, GroupId, IncarnationCondition, Message, NodeId, Operation, Outbox, Outcome, Partitioning, Query,
    ReadRequest, ReadResult, ReadStart, RequestContext, StreamError, StreamName, TailEvent,
};

use crate::futures::{JoinFuture, ReplyFuture};
use crate::requests::Owner;
use crate::router::Router;
use crate::tails::StreamKey;
use crate::{
    ClientClass, RequestTiming, RouteError, RouterConfig, RouterStats, Tail, TailPolicy, WatchOutcome,
};

/// A reference to one worker's router.
///
/// Wakers are called while the router is borrowed, so they must only schedule their tasks.
#[derive(Clone)]
pub struct RouterHandle(Rc<RefCell<Router>>);

impl RouterHandle {
    /// Creates a router that knows no replicas.
    pub fn new(config: RouterConfig) -> Self {
        Self(Rc::new(RefCell::new(Router::new(config))))
    }

    /// Runs `update`, then wakes the node if there is something to flush.
    pub(crate) fn update_router<T>(&self, update: impl FnOnce(&mut Router) -> T) -> T {
        let mut router = self.0.borrow_mut();
        let result = update(&mut router);
        router.request_flush();
        result
    }

    pub(crate) fn inspect_router<T>(&self, inspect: impl FnOnce(&Router) -> T) -> T {
        inspect(&self.0.borrow())
    }

    /// Sets the placement of `group`. The first replica is the preferred leader.
    pub fn set_replicas(&self, group: GroupId, replicas: &[NodeId]) {
        self.update_router(|router| router.requests.set_replicas(group, replicas));
    }

    /// Sets the waker that is woken whenever [`Self::flush_output`] has work.
    pub fn set_waker(&self, waker: Waker) {
        self.update_router(|router| {
            router.node_waker = Some(waker);
            router.is_flush_requested = false;
        });
    }

    /// Handles a `Reply`, `Push`, `SubscriptionsLost`, `LeaderHint` or `Pong`. The node answers `Ping` itself.
    pub fn receive_message(&self, from: NodeId, message: Message, now: Duration) {
        self.update_router(|router| router.receive_message(from, message, now));
    }

    /// Prepares the CPU cache for [`Self::receive_message`] of `messages`.
    pub fn prefetch_messages<'a>(&self, messages: impl Iterator<Item = &'a Message> + Clone) {
        let router = self.0.borrow();
        router.requests.prefetch_requests(messages.clone().filter_map(|message| {
            let Message::Reply { request_id, reply, .. } = message else { return None };
            prefetch_value(&**reply);
            Some(*request_id)
        }));
        router.tails.prefetch_pushes(messages.filter_map(|message| match message {
            Message::Push { group, stream_id, event: TailEvent::Appended { data, .. }, .. } => {
                prefetch_value(&data[..]);
                Some(StreamKey { group: *group, stream_id: *stream_id })
            }
            _ => None,
        }));
    }

    /// Prepares the CPU cache for a request to `name`.
    pub fn prefetch_route(&self, name: &StreamName) {
        self.inspect_router(|router| router.requests.prefetch_route(name));
    }

    /// Reports that messages from or to `node` may have been lost.
    pub fn handle_link_reset(&self, node: NodeId, now: Duration) {
        self.update_router(|router| router.handle_link_reset(node, now));
    }

    /// Reports that the link from or to `node` is moving bytes that hold up other messages.
    pub fn handle_link_backlog(&self, node: NodeId, now: Duration) {
        self.0.borrow_mut().handle_link_backlog(node, now);
    }

    /// Sets the wall-clock time, from which the router tells when a tailed stream is due to expire.
    pub fn set_wall_time(&self, wall_time: tailwater_types::UnixMillis) {
        self.0.borrow_mut().requests.wall_time = wall_time;
    }

    /// Runs timers. Call it every [`crate::TICK_INTERVAL`].
    pub fn handle_tick(&self, now: Duration) {
        self.update_router(|router| router.handle_tick(now));
    }

    /// Sends the queued messages, and wakes one time slice of the readers of large streams.
    ///
    /// Let other tasks run between calls. `outbox` must not call the router.
    pub fn flush_output(&self, outbox: &mut impl Outbox) {
        self.update_router(|router| router.flush_output(outbox));
    }

    /// Is ready after a flush that has left its time slice to the caller, who must then call
    /// [`Self::wake_readers`]. While no task waits here, flushes wake slices of a fixed size.
    pub fn poll_fan_out(&self, context: &Context<'_>) -> Poll<()> {
        self.update_router(|router| router.tails.poll_fan_out(context))
    }

    /// Wakes up to `slice_count` readers of large streams, and returns whether more wait.
    pub fn wake_readers(&self, slice_count: usize) -> bool {
        self.update_router(|router| router.tails.wake_next_readers(slice_count))
    }

    /// Makes all current and future tails yield [`crate::TailItem::Draining`]. Requests continue.
    pub fn begin_drain(&self) {
        self.update_router(|router| router.tails.begin_drain());
    }

    /// Sets whether tails stay open.
    pub fn set_tail_policy(&self, policy: TailPolicy) {
        self.update_router(|router| router.tails.set_policy(policy));
    }

    /// Returns [`RouterStats::open_tail_count`].
    pub fn get_open_tail_count(&self) -> usize {
        self.inspect_router(|router| router.tails.get_open_tail_count())
    }

    /// Returns the current load.
    pub fn get_stats(&self) -> RouterStats {
        self.inspect_router(Router::get_stats)
    }

    /// Executes `operation` at most once, retrying through elections for up to 20 s.
    ///
    /// The request is submitted by this call, not by the first poll. Dropping the future stops the
    /// retries; an attempt that was already submitted may still be executed.
    pub fn submit_write(
        &self,
        name: StreamName,
        operation: Operation,
    ) -> impl Future<Output = Result<Outcome, RouteError>> + Unpin + use<> {
        self.submit_client_write(name, operation, ClientClass::Busy).map(|(result, _)| result)
    }

    /// Like [`Self::submit_write`], but waits in the queue of `class` for credit, and also returns the timing.
    pub fn submit_client_write(
        &self,
        name: StreamName,
        operation: Operation,
        class: ClientClass,
    ) -> impl Future<Output = (Result<Outcome, RouteError>, RequestTiming)> + Unpin + use<> {
        self.submit_conditional_write(name, operation, None, class)
    }

    /// Like [`Self::submit_client_write`], for a write that takes effect only if `condition` holds.
    pub fn submit_conditional_write(
        &self,
        name: StreamName,
        operation: Operation,
        condition: Option<IncarnationCondition>,
        class: ClientClass,
    ) -> impl Future<Output = (Result<Outcome, RouteError>, RequestTiming)> + Unpin + use<> {
        self.submit_write_with_timeout(name, operation, condition, class.into(), Duration::MAX)
    }

    /// Reads one page, which is shorter than `request.max_bytes` under memory pressure.
    /// `request.subscribes` is ignored.
    pub fn submit_read(
        &self,
        request: ReadRequest,
    ) -> impl Future<Output = Result<ReadResult, RouteError>> + Unpin + use<> {
        self.submit_client_read(request, RequestContext::default(), || ())
    }

    /// Like [`Self::submit_read`], within `context`. A poll calls `handle_cold_page` once the leader has reported that
    /// the page is in the object store.
    pub fn submit_client_read<Handler: FnOnce() + Unpin>(
        &self,
        request: ReadRequest,
        context: RequestContext,
        handle_cold_page: Handler,
    ) -> impl Future<Output = Result<ReadResult, RouteError>> + Unpin + use<Handler> {
        let request = ReadRequest { subscribes: false, ..request };
        let slot =
            self.update_router(|router| router.requests.submit_read(request, context, Owner::Client(None)));
        let (mut reply, mut handler) = (ReplyFuture::new(self.clone(), slot), Some(handle_cold_page));
        poll_fn(move |context| {
            let admit_wait = || {
                handler.take().into_iter().for_each(|handle_cold_page| handle_cold_page());
                true
            };
            let handle = reply.get_handle().clone();
            handle.poll_with_cold_waits(|| reply.poll_unpin(context).map(|(result, _)| result), admit_wait)
        })
    }

    /// Runs `steps`, and calls `admit_wait` after each poll in which one of its requests waits for the object store.
    ///
    /// The caller then releases what local work needs. If `admit_wait` returns false, that request fails with
    /// [`crate::UnavailableCause::ColdReadsOverloaded`], unless it is a write that has already continued.
    pub fn watch_cold_waits<Steps: Future + Unpin, Handler: FnMut() -> bool + Unpin>(
        &self,
        mut steps: Steps,
        mut admit_wait: Handler,
    ) -> impl Future<Output = Steps::Output> + Unpin + use<Steps, Handler> {
        let handle = self.clone();
        poll_fn(move |context| handle.poll_with_cold_waits(|| steps.poll_unpin(context), &mut admit_wait))
    }

    /// One poll of [`Self::watch_cold_waits`].
    #[inline]
    pub fn poll_with_cold_waits<T>(&self, poll: impl FnOnce() -> T, admit_wait: impl FnOnce() -> bool) -> T {
        // An enclosing watch may already have found a request in this poll.
        let earlier_slot = self.0.borrow_mut().requests.polled_cold_slot.take();
        let result = poll();
        let mut cold_slot = self.0.borrow().requests.polled_cold_slot;
        if let Some(slot) = cold_slot.take_if(|slot| self.0.borrow().requests.is_cold(*slot) && !admit_wait())
        {
            self.update_router(|router| router.requests.refuse_cold_request(slot));
        }
        self.0.borrow_mut().requests.polled_cold_slot = cold_slot.or(earlier_slot);
        result
    }

    /// Returns the cluster's group count.
    pub fn get_group_count(&self) -> u32 {
        self.get_partitioning().group_count
    }

    /// Returns how the cluster assigns names to groups.
    pub fn get_partitioning(&self) -> Partitioning {
        self.inspect_router(|router| router.requests.config.partitioning)
    }

    /// Asks the leader of `group`.
    pub fn submit_query(
        &self,
        group: GroupId,
        query: Query,
    ) -> impl Future<Output = Result<Answer, RouteError>> + Unpin + use<> {
        let slot = self.update_router(|router| router.requests.submit_query(group, query));
        ReplyFuture::new(self.clone(), slot).map(|(result, _)| result)
    }

    /// Returns whether [`Self::watch_stream`] is below its limit of unfinished reads.
    pub fn can_watch_stream(&self) -> bool {
        self.inspect_router(|router| router.tails.can_begin_watch())
    }

    /// Waits until `name` has bytes beyond `start`. It does not count as a use of the stream.
    pub fn watch_stream(
        &self,
        name: StreamName,
        start: ReadStart,
    ) -> impl Future<Output = WatchOutcome> + Unpin + use<> {
        self.update_router(|router| router.tails.begin_watch(&mut router.requests, name, start))
            .map(|outcome| outcome.unwrap_or(WatchOutcome::Failed))
    }

    /// Opens a tail that sees every append acknowledged before this call, and all later ones.
    pub fn open_tail(
        &self,
        name: StreamName,
        start: ReadStart,
    ) -> impl Future<Output = Result<Result<Tail, StreamError>, RouteError>> + Unpin + use<> {
        self.open_client_tail(name, start, RequestContext::default())
    }

    /// Like [`Self::open_tail`], with `context` for the read that opens it.
    pub fn open_client_tail(
        &self,
        name: StreamName,
        start: ReadStart,
        context: RequestContext,
    ) -> impl Future<Output = Result<Result<Tail, StreamError>, RouteError>> + Unpin + use<> {
        JoinFuture::new(
            self.clone(),
            self.update_router(|router| router.tails.begin_join(&mut router.requests, name, start, context)),
        )
    }
}
