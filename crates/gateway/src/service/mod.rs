//! Executes valid requests through the router. Independent of the HTTP library.

mod authorization;
mod batch;
mod catch_up;
pub mod dispatch;
mod event_stream;
mod extended;
pub mod fan_out;
mod live;
mod page_stream;
mod read_ahead;
mod routes;
pub mod shedding;
pub mod timing;
mod write;

use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use tailwater_router::{ClientClass, RouterHandle};
use tailwater_types::limits::MAX_APPEND_BYTES;

use self::batch::BatchResults;
use self::event_stream::EventStream;
use self::page_stream::PageStream;
use crate::budget::Budget;
use crate::protocol::problem::Problem;
use crate::protocol::request::{ReadMode, StreamRequest};
use crate::protocol::response::ResponseHead;
use crate::{AccessGuard, GatewayConfig, GatewayMetrics};

/// One worker's implementation of the stream operations.
pub struct StreamService {
    pub config: GatewayConfig,
    pub guard: AccessGuard,
    pub metrics: Arc<GatewayMetrics>,
    pub router: RouterHandle,
    pub request_budget: Budget,
    response_budget: Budget,
    tail_budget: Budget,
    listing_permits: tokio::sync::Semaphore,
    refusal_pacer: shedding::RefusalPacer,
    route_map_cache: routes::RouteMapCache,
    slow_log: timing::SlowLog,
}

impl StreamService {
    pub fn new(router: RouterHandle, config: GatewayConfig) -> Self {
        let metrics = Arc::<GatewayMetrics>::default();
        let body_bytes = config.max_buffered_body_bytes.max(2 * MAX_APPEND_BYTES);
        Self {
            request_budget: Budget::new(&metrics, |metrics| &metrics.buffered_request_bytes, body_bytes),
            response_budget: Budget::new(&metrics, |metrics| &metrics.buffered_response_bytes, body_bytes),
            tail_budget: Budget::new(&metrics, |metrics| &metrics.open_tails, config.max_tail_count),
            listing_permits: tokio::sync::Semaphore::new(extended::MAX_CONCURRENT_LISTING_COUNT),
            refusal_pacer: Default::default(),
            route_map_cache: Default::default(),
            slow_log: Default::default(),
            guard: AccessGuard::new(&config.access),
            config,
            metrics,
            router,
        }
    }

    /// Executes `request`. `body` is empty unless the request uses one.
    pub async fn execute_request(
        &self,
        request: StreamRequest,
        body: Bytes,
        class: ClientClass,
    ) -> Result<Response, Problem> {
        // Reads are boxed: every append, and every HTTP/1.1 connection, holds a future of this size.
        match request {
            StreamRequest::Append(head) => self.submit_append(head, body, class)?.await.map(Response::from),
            StreamRequest::Create { name, create, location, precondition } => {
                self.create_stream(name, create, location, precondition, body, class).await
            }
            StreamRequest::Delete(name, precondition) => self.delete_stream(name, precondition).await,
            StreamRequest::Head(name, conditions) => self.read_metadata(name, conditions).await,
            StreamRequest::Read(query) => match query.mode {
                ReadMode::CatchUp => Box::pin(self.read_range(&query, query.start)).await,
                ReadMode::LongPoll => Box::pin(self.serve_long_poll(&query)).await,
                ReadMode::Sse => Box::pin(self.open_event_stream(&query)).await,
            },
            StreamRequest::Extended(request) => Box::pin(self.execute_extended_request(*request, body)).await,
            StreamRequest::Preflight => Ok(ResponseHead::build_preflight().into()),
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
    Pages(PageStream),
    Events(Box<EventStream>),
    Results(Box<BatchResults>),
}

/// The body cannot be completed. The transport must abort the response, not end it cleanly.
#[derive(Debug, thiserror::Error)]
#[error("the response body was aborted")]
pub struct BodyAborted;

impl ResponseBody {
    /// Returns the number of bytes not yet yielded, if it is known.
    pub fn get_remaining_length(&self) -> Option<u64> {
        match self {
            Self::Complete(bytes) => Some(bytes.len() as u64),
            Self::Pages(pages) => Some(pages.get_remaining_length()),
            Self::Events(_) | Self::Results(_) => None,
        }
    }

    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, BodyAborted>>> {
        match self {
            Self::Complete(bytes) => Poll::Ready((!bytes.is_empty()).then(|| Ok(std::mem::take(bytes)))),
            Self::Pages(pages) => pages.poll_next(context),
            Self::Results(results) => results.poll_next(context).map(|lines| lines.map(Ok)),
            Self::Events(events) => events.poll_next(context).map(|frame| frame.map(Ok)),
        }
    }
}
