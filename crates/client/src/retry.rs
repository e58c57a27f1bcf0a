//! The attempts of one request.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::batch::BatchOutcome;
use crate::client::Client;
use crate::endpoint::Endpoint;
use crate::error::ClientError;
use crate::message::{Request, Response};
use crate::range::decode_read_response;

const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Later attempts run to their timeout, because the request itself may be what delays the probes.
const MAX_FAILOVER_COUNT: usize = 3;

/// A failed attempt that may be retried.
#[derive(Debug, Clone)]
pub(crate) struct AttemptFailure {
    cause: String,
    kind: FailureKind,
    may_have_executed: bool,
    retry_delay: Option<Duration>,
    /// The time from the first to the last byte of an incomplete body.
    pub download_time: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum FailureKind {
    Transport,
    /// The attempt was cancelled, because its endpoint became unavailable.
    Failover,
    Status,
    /// Another endpoint would refuse the request too.
    Overload,
}

impl AttemptFailure {
    pub fn from_error(error: &(dyn Error + 'static), may_have_executed: bool) -> Self {
        let root_cause = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        Self {
            cause: root_cause.to_string(),
            kind: FailureKind::Transport,
            may_have_executed,
            retry_delay: None,
            download_time: Duration::ZERO,
        }
    }

    fn for_failover() -> Self {
        let cause = "the endpoint is silent or not ready".to_owned();
        Self {
            cause,
            kind: FailureKind::Failover,
            may_have_executed: true,
            retry_delay: None,
            download_time: Duration::ZERO,
        }
    }

    /// Returns whether a connection has ended or fallen silent after it was established.
    fn is_connection_loss(&self) -> bool {
        !self.is_response() && self.may_have_executed
    }

    fn is_response(&self) -> bool {
        matches!(self.kind, FailureKind::Status | FailureKind::Overload)
    }

    /// Returns the error of a request whose last attempt has failed at `endpoint`.
    pub fn build_error(&self, endpoint: &Endpoint, is_outcome_unknown: bool) -> ClientError {
        ClientError::Unavailable { cause: format!("{}: {}", endpoint.url, self.cause), is_outcome_unknown }
    }

    /// Returns the delay after `round_count` earlier rounds of attempts, which is at most `limit`.
    pub fn draw_delay(&self, round_count: u32, limit: Duration) -> Duration {
        let backoff = INITIAL_BACKOFF.saturating_mul(2u32.saturating_pow(round_count)).min(MAX_BACKOFF);
        let retry_delay = self.retry_delay.unwrap_or_default().min(limit);
        let retry_delay = retry_delay.saturating_add((retry_delay / 2).mul_f64(rand::random()));
        retry_delay.max(backoff.mul_f64(rand::random_range(0.5..1.0))).min(limit)
    }
}

impl Client {
    /// Sends `request` until it gets a response that a retry would not change.
    ///
    /// Each round of attempts begins at the stream's leader, and has one for each configured endpoint.
    pub(crate) async fn send_request(&self, request: &Request) -> Result<Response, ClientError> {
        let (state, routes) = (&self.0, &self.0.routes);
        let (mut round_failure_count, mut failover_count, mut round_count) = (0, 0, 0);
        let (mut first_failure_time, mut previous_endpoint) = (None::<Instant>, None);
        loop {
            // The later attempts of a round go to the configured endpoints, in case the route map is wrong.
            let name = request.stream.as_ref().filter(|_| round_failure_count <= 1);
            let failed_endpoint = previous_endpoint.as_ref().filter(|_| round_failure_count > 0);
            let endpoint = name
                .and_then(|name| {
                    routes.find_preferred_endpoint(name, failed_endpoint, request.is_live_read())
                })
                .unwrap_or_else(|| routes.choose_default_endpoint(request.is_live_read()));
            // The attempt stays counted if this future is dropped.
            request.effective_attempt_count.fetch_add(1, Ordering::SeqCst);
            let result = self.send_monitored(&endpoint, request, failover_count).await;
            let may_have_executed = result.as_ref().is_ok_and(|result| match result {
                Ok(response) => {
                    response.status.is_success()
                        || (response.status.is_server_error() && response.is_proxy_error())
                }
                Err(failure) => failure.may_have_executed,
            });
            request.effective_attempt_count.fetch_sub(usize::from(!may_have_executed), Ordering::SeqCst);
            let result = result?;
            if result
                .as_ref()
                .map_or_else(AttemptFailure::is_response, |response| !response.lacks_permission())
            {
                request.may_have_accepted_copy.store(true, Ordering::SeqCst);
            }
            let failure = match result {
                Ok(response) => {
                    routes.record_response(request.stream.as_ref(), &response);
                    return Ok(response);
                }
                Err(failure) => failure,
            };
            routes.record_failure(&endpoint);
            round_failure_count += 1;
            failover_count += usize::from(failure.kind == FailureKind::Failover);

            // The endpoint was available while it sent the body.
            first_failure_time = first_failure_time.map(|time| time + failure.download_time);
            let elapsed = first_failure_time.get_or_insert_with(Instant::now).elapsed();
            let remaining = state.config.retry_timeout.saturating_sub(elapsed);
            let have_all_failed = round_failure_count == routes.configured_endpoints.len();
            if remaining.is_zero() || (have_all_failed && !state.has_connected.load(Ordering::Relaxed)) {
                return Err(failure.build_error(&endpoint, request.may_have_executed()));
            }
            // Only the first attempt of a long-poll continues a connected reader.
            if let Some(activity_time) = request.activity_time
                && previous_endpoint.is_none()
                && failure.is_connection_loss()
            {
                sleep(activity_time.draw_reconnect_delay()).await;
                first_failure_time = Some(Instant::now());
            }
            if have_all_failed || failure.kind == FailureKind::Overload {
                sleep(failure.draw_delay(round_count, remaining)).await;
                (round_failure_count, round_count) = (0, round_count + 1);
            }
            previous_endpoint = Some(endpoint);
        }
    }

    /// Makes one attempt, which ends early if `endpoint` becomes unavailable.
    async fn send_monitored(
        &self,
        endpoint: &Arc<Endpoint>,
        request: &Request,
        failover_count: usize,
    ) -> Result<Result<Response, AttemptFailure>, ClientError> {
        if !self.0.routes.has_alternatives() {
            return self.send_attempt(endpoint, request).await;
        }
        self.0.refresh_routes();
        let mut failover = endpoint.watch_failover(&self.0);
        // A cancelled attempt may still be executed later, when one without a condition could undo a newer request.
        let can_fail_over = (request.method.is_safe() || request.is_append || request.is_conditional)
            && failover_count < MAX_FAILOVER_COUNT
            && !self.0.config.retry_timeout.is_zero();
        let result = tokio::select! {
            biased;
            result = self.send_attempt(endpoint, request) => result?,
            () = failover.wait_for_failover(request.is_live_read()), if can_fail_over => Err(AttemptFailure::for_failover()),
        };
        if result.as_ref().is_err_and(|failure| failure.kind == FailureKind::Transport) {
            endpoint.suspend();
        }
        Ok(result)
    }

    async fn send_attempt(
        &self,
        endpoint: &Arc<Endpoint>,
        request: &Request,
    ) -> Result<Result<Response, AttemptFailure>, ClientError> {
        let result = match self.0.send_in_batch(endpoint, request).await {
            BatchOutcome::Attempted(result) => result,
            BatchOutcome::SendAlone(_on_response) => {
                self.0.send_alone(endpoint, self.0.build_http_request(endpoint, request)?).await
            }
        };
        Ok(result.and_then(|response| check_response(request, response)))
    }
}

/// Turns an incomplete read, or a status that a retry of `request` could change, into a failure.
fn check_response(request: &Request, response: Response) -> Result<Response, AttemptFailure> {
    if let Some(start) = request.read_start.filter(|_| response.status.is_success()) {
        decode_read_response(start, response).map_err(|error| AttemptFailure::from_error(&error, false))
    } else if request.stops_at_hot_budget && response.build_rejection().has_code("hot_budget_exhausted") {
        Ok(response)
    } else {
        check_retryable_status(response)
    }
}

/// Turns a response that a retry could change into a failure.
pub(crate) fn check_retryable_status(response: Response) -> Result<Response, AttemptFailure> {
    let may_have_executed = match response.status.as_u16() {
        408 | 429 | 503 => response.is_proxy_error(),
        // Proxies and CDNs report a failed or silent origin with these statuses.
        500 | 502 | 504 | 520..=522 | 524 => true,
        _ => return Ok(response),
    };
    let rejection = response.build_rejection();
    let kind = match &rejection {
        ClientError::Rejected { code, .. } if code == "overloaded" => FailureKind::Overload,
        ClientError::Rejected { code, .. } if code == "storage_corrupt" => return Ok(response),
        _ => FailureKind::Status,
    };
    let (cause, retry_delay) = (rejection.to_string(), response.get_retry_delay());
    Err(AttemptFailure { cause, kind, may_have_executed, retry_delay, download_time: Duration::ZERO })
}
