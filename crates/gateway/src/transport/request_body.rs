//! Reads request bodies within the size, memory and time limits.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use http_body::Body as _;
use hyper::body::Incoming;
use tokio::time::Instant;

use super::activity::RequestGuard;
use crate::budget::Permit;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::reject_body_size;
use crate::service::StreamService;

/// Larger bodies share three quarters of the budget, so that they cannot starve ordinary appends.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// A whole upload may take this many times `client_timeout`.
const UPLOAD_TIMEOUT_FACTOR: u32 = 10;
/// Most bytes that are read from the body of a refused request.
const MAX_DISCARDED_BYTES: usize = 64 << 20;

/// The unread part of a request's body.
pub struct RequestBody {
    /// Absent once the body has ended or failed.
    incoming: Option<Incoming>,
    /// Whether the client sends the body only after `100 Continue`, which the first read triggers.
    awaits_continue: bool,
    /// Set when the body first has to be awaited. Most bodies arrive with their head.
    upload_deadline: Option<Instant>,
}

impl RequestBody {
    pub fn new(incoming: Incoming, headers: &HeaderMap) -> Self {
        Self {
            incoming: (!incoming.is_end_stream()).then_some(incoming),
            awaits_continue: headers.contains_key(http::header::EXPECT),
            upload_deadline: None,
        }
    }

    /// Returns the complete body, and grows `permit` by its size as the bytes arrive.
    ///
    /// The bytes are copied, because a slice would keep hyper's whole read buffer alive in the log.
    pub async fn read_to_end(
        &mut self,
        service: &StreamService,
        permit: &mut Permit,
        limit_bytes: usize,
    ) -> Result<Bytes, Problem> {
        let declared_length = self.incoming.as_ref().and_then(|incoming| incoming.size_hint().exact());
        if declared_length.is_some_and(|length| length > limit_bytes as u64) {
            return Err(reject_body_size(limit_bytes));
        }
        let max_length = declared_length.map_or(limit_bytes, |length| length as usize);
        self.awaits_continue = false;
        let mut body = Vec::new();
        while let Some(data) = self.read_data(service.config.client_timeout).await? {
            let length = body.len() + data.len();
            if length > max_length {
                return Err(reject_body_size(max_length));
            }
            if length > body.capacity() {
                let capacity = length.max(2 * body.capacity()).min(max_length);
                reserve_memory(service, permit, capacity - body.capacity(), capacity)?;
                body.reserve_exact(capacity - body.len());
            }
            body.extend_from_slice(&data);
        }
        Ok(body.into_boxed_slice().into())
    }

    /// Reads what the client still sends in the background. Closing the connection instead would
    /// reset it, and most clients would then report a broken pipe and not the error response.
    pub fn discard_remainder(mut self, timeout: Duration, guard: &RequestGuard) {
        if self.incoming.is_none() || self.awaits_continue {
            return;
        }
        let guard = guard.clone();
        tokio::task::spawn_local(async move {
            let mut byte_count = 0;
            while byte_count < MAX_DISCARDED_BYTES {
                let Ok(Some(data)) = self.read_data(timeout).await else { break };
                byte_count += data.len();
            }
            drop(guard);
        });
    }

    /// Returns the next bytes, or `None` after the client has ended the body regularly.
    async fn read_data(&mut self, timeout: Duration) -> Result<Option<Bytes>, Problem> {
        let mut timer = None;
        let result = poll_fn(|context| {
            let Some(incoming) = &mut self.incoming else { return Poll::Ready(Ok(None)) };
            if let Poll::Ready(frame) = Pin::new(incoming).poll_frame(context) {
                return Poll::Ready(frame.transpose().map_err(|error| {
                    Problem::new(ErrorCode::IncompleteBody, format!("the upload was aborted: {error}"))
                }));
            }
            let timer = timer.get_or_insert_with(|| {
                let now = Instant::now();
                let upload_deadline =
                    *self.upload_deadline.get_or_insert(now + timeout * UPLOAD_TIMEOUT_FACTOR);
                Box::pin(tokio::time::sleep_until(upload_deadline.min(now + timeout)))
            });
            timer.as_mut().poll(context).map(|()| Err(reject_slow_upload(timeout)))
        })
        .await;
        if !matches!(result, Ok(Some(_))) || self.incoming.as_ref().is_some_and(Incoming::is_end_stream) {
            self.incoming = None;
        }
        // Trailers count as an empty piece of data.
        Ok(result?.map(|frame| frame.into_data().unwrap_or_default()))
    }
}

fn reserve_memory(
    service: &StreamService,
    permit: &mut Permit,
    added_bytes: usize,
    body_bytes: usize,
) -> Result<(), Problem> {
    let capacity = service.request_budget.get_capacity();
    let limit = if body_bytes > SMALL_BODY_BYTES { capacity / 4 * 3 } else { capacity };
    if permit.try_grow(added_bytes, limit) {
        return Ok(());
    }
    Err(Problem::new(ErrorCode::Overloaded, format!("request bodies in progress have reached {limit} bytes")))
}

fn reject_slow_upload(timeout: Duration) -> Problem {
    let total = timeout * UPLOAD_TIMEOUT_FACTOR;
    Problem::new(
        ErrorCode::BodyTimeout,
        format!("the upload stalled for {timeout:?} or took longer than {total:?}"),
    )
}
