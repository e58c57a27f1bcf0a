//! The conditions of writes.
//!
//! A node can execute an abandoned attempt arbitrarily late, so each write names the incarnation that it is
//! meant for, and each creation has a token that a deletion of the name invalidates.

use std::sync::atomic::Ordering;

use http::{HeaderValue, Method};
use tokio::time::Instant;

use crate::error::ClientError;
use crate::message::{Request, Response};
use crate::stream::Stream;

pub(crate) const BARRIER_INDEX_HEADER: &str = "stream-barrier-index";
pub(crate) const METADATA_VERSION_HEADER: &str = "stream-metadata-version";
pub(crate) const INCARNATION_HEADER: &str = "stream-incarnation";
const CREATION_TOKEN_HEADER: &str = "stream-creation-token";
/// A creation tries this many tokens even after `retry_timeout`, because an expired stream invalidates the first.
const MIN_TOKEN_COUNT: usize = 3;

/// One stream among those that have had a name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Incarnation {
    /// `Stream-Incarnation`.
    pub id: u64,
    /// At most the current `Stream-Barrier-Index`.
    pub barrier_index: u64,
}

/// The result of a lookup.
#[derive(Debug)]
pub(crate) struct NameState {
    /// Absent if the name is free.
    pub incarnation: Option<Incarnation>,
    pub metadata_version: Option<HeaderValue>,
    creation_token: HeaderValue,
}

impl NameState {
    pub fn require_incarnation(&self) -> Result<Incarnation, ClientError> {
        self.incarnation.ok_or_else(|| ClientError::Rejected {
            status: 404,
            code: "stream_not_found".to_owned(),
            detail: "the stream does not exist".to_owned(),
        })
    }
}

impl Request {
    pub fn restrict_to_incarnation(self, incarnation: Incarnation) -> Self {
        self.add_condition(INCARNATION_HEADER, incarnation.id.into())
    }

    /// Returns a copy of this append that the next barrier of `incarnation` excludes.
    pub fn build_attempt(&self, incarnation: Incarnation) -> Self {
        let attempt = self.clone().restrict_to_incarnation(incarnation);
        attempt.add_condition(BARRIER_INDEX_HEADER, incarnation.barrier_index.into())
    }
}

impl Stream {
    /// Returns the incarnation that this handle has last seen.
    pub(crate) fn get_cached_incarnation(&self) -> Option<Incarnation> {
        *self.cached_incarnation.lock()
    }

    pub(crate) fn record_incarnation(&self, response: &Response) -> Option<Incarnation> {
        if let Some(cluster_id) = response.copy_header("stream-cluster") {
            *self.client.0.cluster_id.write() = Some(cluster_id);
        }
        // The answer to a plain `HEAD` has no index. A producer then learns it from its first refusal.
        let barrier_index = response.get_number(BARRIER_INDEX_HEADER).unwrap_or(0);
        let incarnation = response.get_number(INCARNATION_HEADER).map(|id| Incarnation { id, barrier_index });
        *self.cached_incarnation.lock() = incarnation;
        incarnation
    }

    /// Removes `incarnation` from the cache if `error` shows that it is gone.
    pub(crate) fn record_rejection(&self, incarnation: Incarnation, error: &ClientError) {
        self.cached_incarnation
            .lock()
            .take_if(|cached| cached.id == incarnation.id && error.is_stream_absent());
    }

    pub(crate) fn clear_cached_incarnation(&self) {
        *self.cached_incarnation.lock() = None;
    }

    pub(crate) async fn fetch_name_state(&self) -> Result<NameState, ClientError> {
        let mut request = self.build_request(Method::HEAD);
        request.target += "?incarnation=true";
        let response = match self.send_request(&request).await {
            Ok(response) => response,
            Err(error) => return Err(self.fetch_error_detail(error).await),
        };
        // Without these headers, a write would lack its conditions, or the node would ignore them.
        let creation_token = response.copy_header(CREATION_TOKEN_HEADER);
        let creation_token = creation_token.ok_or(ClientError::UnsupportedNode("Stream-Creation-Token"))?;
        if response.headers.contains_key(INCARNATION_HEADER)
            && response.get_number(BARRIER_INDEX_HEADER).is_none()
        {
            return Err(ClientError::UnsupportedNode("Stream-Barrier-Index"));
        }
        let metadata_version = response.copy_header(METADATA_VERSION_HEADER);
        Ok(NameState { incarnation: self.record_incarnation(&response), metadata_version, creation_token })
    }

    /// The refusal of a `HEAD` has no body, so this repeats it as an empty read.
    async fn fetch_error_detail(&self, error: ClientError) -> ClientError {
        let ClientError::Rejected { code, .. } = &error else { return error };
        let mut request = self.build_request(Method::GET);
        request.target += "?offset=now";
        self.send_request(&request)
            .await
            .err()
            .filter(|read_error| read_error.has_code(code))
            .unwrap_or(error)
    }

    /// Fails with `stream_not_found` if the name is free.
    pub(crate) async fn fetch_incarnation(&self) -> Result<Incarnation, ClientError> {
        self.fetch_name_state().await?.require_incarnation()
    }

    pub(crate) async fn send_to_incarnation(
        &self,
        request: Request,
        incarnation: Incarnation,
    ) -> Result<Response, ClientError> {
        let result = self.send_request(&request.restrict_to_incarnation(incarnation)).await;
        result.inspect_err(|error| self.record_rejection(incarnation, error))
    }

    /// Sends `request` to the incarnation that a lookup finds. A cached one could not be replaced after a refusal,
    /// because a proxy may have sent an earlier copy of `request` that took effect.
    pub(crate) async fn send_to_current_incarnation(
        &self,
        request: &Request,
    ) -> Result<Response, ClientError> {
        self.send_to_incarnation(request.clone(), self.fetch_incarnation().await?).await
    }

    /// Sends a `PUT`, of which at most one attempt creates a stream.
    pub(crate) async fn send_creation(
        &self,
        request: &Request,
        mut name_state: NameState,
    ) -> Result<Response, ClientError> {
        let (start_time, mut token_count) = (Instant::now(), 1);
        loop {
            let earlier_attempt_count = request.effective_attempt_count.load(Ordering::SeqCst);
            let conditional_request =
                request.clone().add_condition(CREATION_TOKEN_HEADER, name_state.creation_token);
            let refusal = match self.send_request(&conditional_request).await {
                Err(error) if error.has_code("stale_creation_token") => error,
                result => return result.inspect(|response| _ = self.record_incarnation(response)),
            };
            if token_count >= MIN_TOKEN_COUNT && start_time.elapsed() >= self.client.0.config.retry_timeout {
                return Err(refusal);
            }
            token_count += 1;
            // The token of an occupied name creates nothing. That of a free name may have created a stream
            // despite the refusal, because a proxy may have sent an earlier copy of `request`.
            let attempt_count = earlier_attempt_count + usize::from(name_state.incarnation.is_none());
            request.effective_attempt_count.store(attempt_count, Ordering::SeqCst);
            name_state = self
                .fetch_name_state()
                .await
                .map_err(|error| error.set_unknown_outcome(request.may_have_executed()))?;
            // An earlier attempt may have created the stream that has been deleted since.
            if name_state.incarnation.is_none() && request.may_have_executed() {
                return Err(refusal);
            }
        }
    }
}
