//! The one deadline of a request, which covers all its queues and steps.

use std::time::Duration;

use futures::FutureExt;
use tailwater_types::limits::REQUEST_TIMEOUT;
use tailwater_types::{ClientId, RequestClass, RequestContext};
use tokio::time::{Instant, timeout_at};

use crate::protocol::problem::{ErrorCode, Problem};

/// A write leaves the gateway's queues with this much time, which outlasts an election, or with half of a shorter deadline.
const MIN_EXECUTION_TIME: Duration = Duration::from_secs(7);

/// A step's own timeout, which knows the cause and whether a write can have had an effect, gets this long to fire first.
const STEP_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Deadline {
    end: Instant,
    /// Precedes `end` by the time that a write keeps for its execution.
    queue_end: Instant,
}

impl Deadline {
    /// Returns the deadline of a request that has already waited for `queue_time`.
    pub fn new(queue_time: Duration) -> Self {
        let remaining_time = REQUEST_TIMEOUT.saturating_sub(queue_time);
        let end = Instant::now() + remaining_time;
        Self { end, queue_end: end - MIN_EXECUTION_TIME.min(remaining_time / 2) }
    }

    pub fn get_remaining_time(self) -> Duration {
        self.end.saturating_duration_since(Instant::now())
    }

    /// Returns the context of the first read of a response to `client_id`.
    pub fn build_read_context(self, client_id: ClientId) -> RequestContext {
        RequestContext::new(client_id, RequestClass::InitialRead)
            .limit_remaining_time(self.get_remaining_time())
    }

    /// Returns the time at which a write that is still queued is refused.
    pub fn get_queue_end(self) -> Instant {
        self.queue_end
    }

    /// Waits for the `admission` of a write.
    pub async fn limit_admission<T>(self, admission: impl Future<Output = T>) -> Result<T, Problem> {
        timeout_at(self.get_queue_end(), admission).await.map_err(|_| refuse_queued_write())
    }

    /// Runs `steps`, which change no stream.
    pub fn limit_read<T>(
        self,
        steps: impl Future<Output = Result<T, Problem>>,
    ) -> impl Future<Output = Result<T, Problem>> {
        self.limit_steps(ErrorCode::NoLeader, steps)
    }

    /// Runs `steps`, which may have had an effect when they are cancelled.
    pub fn limit_write<T>(
        self,
        steps: impl Future<Output = Result<T, Problem>>,
    ) -> impl Future<Output = Result<T, Problem>> {
        self.limit_steps(ErrorCode::OutcomeUnknown, steps)
    }

    /// Runs a whole request, so that a step without a limit of its own cannot delay its answer.
    pub fn limit_request<T>(
        self,
        is_read: bool,
        request: impl Future<Output = Result<T, Problem>>,
    ) -> impl Future<Output = Result<T, Problem>> {
        let code = if is_read { ErrorCode::NoLeader } else { ErrorCode::OutcomeUnknown };
        Self { end: self.end + STEP_TIMEOUT_MARGIN, ..self }.limit_steps(code, request)
    }

    fn limit_steps<T>(
        self,
        code: ErrorCode,
        steps: impl Future<Output = Result<T, Problem>>,
    ) -> impl Future<Output = Result<T, Problem>> {
        timeout_at(self.end, steps).map(move |result| {
            result.unwrap_or_else(|_| {
                Err(Problem::new(
                    code,
                    format!("the request did not finish within {REQUEST_TIMEOUT:?}; repeat it"),
                ))
            })
        })
    }
}

pub fn refuse_queued_write() -> Problem {
    Problem::new(ErrorCode::Overloaded, "too many large writes are waiting")
}
