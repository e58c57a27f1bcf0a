//! Executes valid requests through the router. Independent of the HTTP library.

mod authorization;
mod batch;
mod boundary_search;
mod bounded_read;
mod bulk_write;
mod catch_up;
mod compression_share;
mod deadline;
mod delays;
pub mod dispatch;
mod event_stream;
mod extended;
mod fair_semaphore;
pub mod fan_out;
mod feeds;
mod fork;
mod listing;
mod live;
mod metadata_patch;
mod multi_tail;
mod page_reader;
mod page_stream;
pub mod permit;
mod read_ahead;
mod read_gate;
mod read_retry;
mod response_timer;
mod retry;
mod retry_schedule;
mod routes;
pub mod shedding;
mod tail_reader;
mod tail_timeout;
pub mod timing;
mod token_priority;
pub mod token_queue;
mod ttl_renewal;
mod write;

use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tailwater_router::{RouterHandle, Writer};
use tailwater_types::IncarnationCondition;
pub use tailwater_types::limits::SMALL_BODY_BYTES;

use self::batch::BatchResults;
use self::deadline::Deadline;
pub use self::delays::DELAY_REPORT_INTERVAL;
pub use self::event_stream::EventStream;
use self::multi_tail::MultiTailStream;
use self::page_stream::PageStream;
pub use self::read_gate::ReadGate;
pub use self::token_priority::TokenHistory;
use crate::backlog::Backlog;
use crate::client::{Client, WorkerResources};
use crate::fair_share::FairBudget;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::{ReadMode, ReadQuery, StreamRequest, WriteConditions};
use crate::protocol::response::ResponseHead;
use crate::scheduler::Scheduler;
use crate::{AccessGuard, ClientBudgets, GatewayConfig, GatewayMetrics};

/// A batch with more bytes is bulk work, in parts of about this size. A full batch of chat appends has fewer.
pub const MAX_LIVE_BATCH_BYTES: usize = 512 << 10;

/// One worker's implementation of the stream operations.
pub struct StreamService {
    pub config: GatewayConfig,
    pub guard: AccessGuard,
    pub metrics: Arc<GatewayMetrics>,
    pub router: RouterHandle,
    pub worker: Rc<WorkerResources>,
    pub tail_connections: FairBudget,
    permits: permit::PermitBudgets,
    token_queues: token_queue::TokenQueues,
    listing_queues: listing::ListingQueues,
    inspection_permits: tokio::sync::Semaphore,
    detached_purge_permits: Arc<tokio::sync::Semaphore>,
    compression_share: compression_share::CompressionShare,
    /// Indexed by whether a copy waits for the object store.
    copy_limiters: [fork::CopyLimiter; 2],
    fork_locks: fork::ForkLocks,
    route_map_cache: routes::RouteMapCache,
    slow_log: timing::SlowLog,
    retries: retry_schedule::RetrySchedule,
}

impl StreamService {
    pub fn new(router: RouterHandle, config: GatewayConfig) -> Self {
        let metrics = Arc::new(GatewayMetrics { budgets: ClientBudgets::new(&config), ..Default::default() });
        let page_cache = Backlog::new(&metrics.budgets.page_cache, || ());
        let backlog = Backlog::create_counted(&metrics.budgets.backlog, &metrics);
        Self {
            worker: Rc::new(WorkerResources {
                metrics: metrics.clone(),
                scheduler: Scheduler::new(),
                read_gate: ReadGate::new(),
                load_sampler: Default::default(),
                writers: Default::default(),
                page_cache,
                backlog,
            }),
            tail_connections: FairBudget::new(&metrics.budgets.tail_connections),
            permits: permit::PermitBudgets::new(&metrics.budgets, config.max_tail_count),
            token_queues: token_queue::TokenQueues::new(&metrics.budgets, &config),
            listing_queues: listing::ListingQueues::new(),
            inspection_permits: tokio::sync::Semaphore::new(extended::MAX_CONCURRENT_INSPECTION_COUNT),
            detached_purge_permits: Arc::new(tokio::sync::Semaphore::new(extended::MAX_DETACHED_PURGE_COUNT)),
            compression_share: compression_share::CompressionShare::new(),
            copy_limiters: Default::default(),
            fork_locks: Default::default(),
            route_map_cache: Default::default(),
            slow_log: Default::default(),
            retries: Default::default(),
            guard: AccessGuard::with_metrics(&config.access, metrics.clone()),
            config,
            metrics,
            router,
        }
    }

    /// Spreads the retries of the reads that have found storage unavailable.
    fn delay_read_retry(&self, problem: Problem) -> Problem {
        problem.delay_retry(ErrorCode::StorageUnavailable, || {
            self.retries.reserve_read_slot(tokio::time::Instant::now())
        })
    }

    /// Executes `request`. `body` is empty unless the request uses one.
    async fn execute_request(
        &self,
        request: StreamRequest,
        body: Bytes,
        writer: Writer,
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        // Reads are boxed: every waiting long-poll holds a future of this size.
        match request {
            StreamRequest::Append(head) => Box::pin(self.execute_bulk_append(head, body, deadline)).await,
            StreamRequest::Create { name, create, location, precondition, token } => {
                let creation = self.create_with_token(&name, token, deadline, |token_id| {
                    let incarnation = token_id.map(IncarnationCondition::CreationToken);
                    let conditions = WriteConditions { incarnation, precondition: precondition.clone() };
                    self.create_stream(
                        name.clone(),
                        create.clone(),
                        conditions,
                        body.clone(),
                        writer,
                        deadline,
                    )
                });
                write::respond_to_creation(Box::pin(creation).await?, location)
            }
            StreamRequest::Delete(name, conditions) => self.delete_stream(name, conditions, deadline).await,
            StreamRequest::Head(name, conditions) => self.read_metadata(name, conditions).await,
            StreamRequest::Read(query) => self
                .execute_read(&query, deadline, client)
                .await
                .map_err(|problem| self.delay_read_retry(problem)),
            StreamRequest::Extended(request) => {
                Box::pin(self.execute_extended_request(*request, body, deadline, client)).await
            }
            StreamRequest::Preflight => Ok(ResponseHead::build_preflight().into()),
        }
    }

    /// Reads from `query.start` to the tail or beyond.
    fn serve_read<'a>(
        &'a self,
        query: &'a ReadQuery,
        deadline: Deadline,
        client: &'a Rc<Client>,
    ) -> LocalBoxFuture<'a, Result<Response, Problem>> {
        match query.mode {
            ReadMode::CatchUp => {
                Box::pin(deadline.limit_read(self.read_range(query, query.start, deadline, client)))
            }
            ReadMode::LongPoll => Box::pin(self.serve_long_poll(query, deadline, client)),
            ReadMode::Sse => Box::pin(deadline.limit_read(self.open_event_stream(query, deadline, client))),
        }
    }
}

/// A response whose body may still be produced.
pub struct Response {
    pub head: ResponseHead,
    pub body: ResponseBody,
}

impl From<ResponseHead> for Response {
    fn from(head: ResponseHead) -> Self {
        Self { head, body: ResponseBody::Complete(Bytes::new()) }
    }
}

impl From<Problem> for Response {
    fn from(problem: Problem) -> Self {
        let (head, body) = problem.into_parts();
        Self { head, body: ResponseBody::Complete(body) }
    }
}

/// The body of a [`Response`].
pub enum ResponseBody {
    Complete(Bytes),
    Pages(Box<PageStream>),
    Events(Box<EventStream>),
    Tails(Box<MultiTailStream>),
    Results(Box<BatchResults>),
}

/// The body cannot be completed. The transport must abort the response, not end it cleanly.
#[derive(Debug, thiserror::Error)]
#[error("the response body was aborted")]
pub struct BodyAborted;

impl ResponseBody {
    /// Lets a body that waits for appends or results keep the memory of its request. The others charge their own.
    fn keep_permit(&mut self, permit: permit::RequestPermit) {
        match self {
            Self::Events(events) => events.state_memory = permit.into_state_memory(),
            Self::Complete(_) | Self::Pages(_) | Self::Tails(_) | Self::Results(_) => {}
        }
    }

    /// Returns the number of bytes not yet yielded, if it is known.
    pub fn get_remaining_length(&self) -> Option<u64> {
        match self {
            Self::Complete(bytes) => Some(bytes.len() as u64),
            Self::Pages(pages) => pages.get_remaining_length(),
            Self::Events(_) | Self::Tails(_) | Self::Results(_) => None,
        }
    }

    /// Returns whether the next part must wait for a turn of [`crate::scheduler::WorkClass::Bulk`].
    pub fn needs_bulk_turn(&self) -> bool {
        match self {
            Self::Pages(pages) => pages.needs_bulk_turn(),
            Self::Events(events) => events.reader.needs_bulk_turn(),
            Self::Tails(tails) => tails.needs_bulk_turn(),
            Self::Complete(_) | Self::Results(_) => false,
        }
    }

    /// Returns whether each part is compressed, which takes a whole bulk turn.
    pub fn is_compressed(&self) -> bool {
        matches!(self, Self::Pages(pages) if pages.is_compressed())
    }

    /// Replaces [`Self::poll_next`] while nothing can be sent, so that the body holds only evictable memory.
    pub fn pause_output(&mut self, is_stream_blocked: bool, context: &mut Context<'_>) {
        match self {
            Self::Pages(pages) => pages.pause_output(is_stream_blocked, context),
            Self::Events(events) => events.reader.pause_output(is_stream_blocked, context),
            Self::Tails(tails) => tails.pause_output(is_stream_blocked, context),
            Self::Complete(_) | Self::Results(_) => {}
        }
    }

    /// Yields the next part. A body that is read from a stream takes about `max_bytes` of it at most.
    pub fn poll_next(
        &mut self,
        max_bytes: usize,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Bytes, BodyAborted>>> {
        match self {
            Self::Complete(bytes) => Poll::Ready((!bytes.is_empty()).then(|| Ok(std::mem::take(bytes)))),
            Self::Pages(pages) => pages.poll_next(max_bytes, context),
            Self::Results(results) => results.poll_next(context),
            Self::Events(events) => events.poll_next(max_bytes, context),
            Self::Tails(tails) => tails.poll_next(max_bytes, context).map(|part| part.map(Ok)),
        }
    }
}
