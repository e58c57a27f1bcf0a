//! Requests and responses of the stream protocol.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, StatusCode};
use serde::Deserialize;
use tailwater_types::{CloseReason, OffsetToken, StreamName};

use crate::activity::ActivityTime;
use crate::error::ClientError;
use crate::range::RangeStart;

const CLOSE_REASONS: [(CloseReason, &str); 3] = [
    (CloseReason::Completed, "completed"),
    (CloseReason::Cancelled, "cancelled"),
    (CloseReason::Failed, "failed"),
];

/// Returns the name of `reason` in the HTTP API, such as `completed`.
pub fn get_close_reason_name(reason: CloseReason) -> &'static str {
    let entry = CLOSE_REASONS.into_iter().find(|&(known_reason, _)| known_reason == reason);
    entry.expect("every reason has a name").1
}

/// An unknown `text` gives the default reason.
pub(crate) fn parse_close_reason(text: &str) -> CloseReason {
    let entry = CLOSE_REASONS.into_iter().find(|&(_, known_text)| known_text == text);
    entry.map(|(reason, _)| reason).unwrap_or_default()
}

/// A request that is safe to send more than once.
#[derive(Debug, Clone)]
pub(crate) struct Request {
    pub method: Method,
    /// The path and the query.
    pub target: String,
    pub headers: HeaderMap,
    pub body: Bytes,
    /// The stream whose leader should get the request.
    pub stream: Option<StreamName>,
    /// Whether it is a producer's append or keep-alive, which may be sent in a batch.
    pub is_append: bool,
    /// Whether it names an incarnation or has a creation token, so that a late attempt is harmless.
    pub is_conditional: bool,
    /// Whether `hot_budget_exhausted` is final, because its caller does not wait for the budget.
    pub stops_at_hot_budget: bool,
    /// The start of a catch-up read or a long-poll, whose body must have all bytes up to its next offset.
    pub read_start: Option<RangeStart>,
    /// Present for a long-poll and for the request of a tail set.
    pub activity_time: Option<ActivityTime>,
    /// The attempts, also those of clones, that are not known to be without effect.
    pub effective_attempt_count: Arc<AtomicUsize>,
    /// Whether a node may execute a copy of a refused attempt, which a proxy has sent by itself.
    pub may_have_accepted_copy: Arc<AtomicBool>,
}

impl Request {
    pub fn new(method: Method, target: &str) -> Self {
        Self {
            method,
            target: target.to_owned(),
            headers: HeaderMap::new(),
            body: Bytes::new(),
            stream: None,
            is_append: false,
            is_conditional: false,
            stops_at_hot_budget: false,
            read_start: None,
            activity_time: None,
            effective_attempt_count: Arc::default(),
            may_have_accepted_copy: Arc::default(),
        }
    }

    pub fn is_live_read(&self) -> bool {
        self.activity_time.is_some()
    }

    /// Adds the header `name`, which makes a late attempt harmless.
    pub fn add_condition(mut self, name: &'static str, value: HeaderValue) -> Self {
        self.headers.insert(name, value);
        Self { is_conditional: true, ..self }
    }

    /// Lets a node recognize all attempts and copies with `request_id` as one operation.
    pub fn set_request_id(&mut self, request_id: u64) {
        self.headers.insert("stream-request-id", request_id.into());
    }

    /// Like [`Self::may_have_executed`], but also counts the copies that a proxy may have sent.
    pub fn may_be_stored(&self) -> bool {
        self.may_have_executed() || self.may_have_accepted_copy.load(Ordering::SeqCst)
    }

    /// Returns whether the request is a write that some attempt has executed, or may yet execute.
    pub fn may_have_executed(&self) -> bool {
        !self.method.is_safe() && self.effective_attempt_count.load(Ordering::SeqCst) > 0
    }

    pub fn set_header(&mut self, name: &'static str, value: impl Display) -> Result<(), ClientError> {
        let text = value.to_string();
        let value = HeaderValue::from_str(&text)
            .map_err(|_| ClientError::InvalidArgument(format!("{text:?} is not a valid {name} value")))?;
        self.headers.insert(name, value);
        Ok(())
    }

    pub fn set_close_reason(&mut self, reason: CloseReason) {
        self.headers.insert("stream-closed", HeaderValue::from_static("true"));
        self.headers.insert("stream-close-reason", HeaderValue::from_static(get_close_reason_name(reason)));
    }
}

#[derive(Deserialize)]
struct Problem {
    code: String,
    detail: String,
}

/// A completely received response.
#[derive(Debug, Clone)]
pub(crate) struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Response {
    pub fn get_header(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.headers.get(name)?.as_bytes()).ok()
    }

    pub fn get_number(&self, name: &str) -> Option<u64> {
        self.get_header(name)?.parse().ok()
    }

    /// The copy does not keep the connection's read buffer allocated.
    pub fn copy_header(&self, name: &str) -> Option<HeaderValue> {
        HeaderValue::from_bytes(self.headers.get(name)?.as_bytes()).ok()
    }

    pub fn has_flag(&self, name: &str) -> bool {
        self.get_header(name).is_some_and(|value| value.eq_ignore_ascii_case("true"))
    }

    pub fn get_content_type(&self) -> Result<&str, ClientError> {
        self.get_header("content-type").ok_or(ClientError::InvalidResponse("Content-Type"))
    }

    pub fn get_next_offset(&self) -> Result<OffsetToken, ClientError> {
        self.get_offset("Stream-Next-Offset")
    }

    pub fn get_offset(&self, name: &'static str) -> Result<OffsetToken, ClientError> {
        self.get_header(name).and_then(OffsetToken::parse).ok_or(ClientError::InvalidResponse(name))
    }

    pub fn get_close_reason(&self) -> Option<CloseReason> {
        let text = self.get_header("stream-close-reason").unwrap_or_default();
        self.has_flag("stream-closed").then(|| parse_close_reason(text))
    }

    pub fn parse_json<T: serde::de::DeserializeOwned>(&self) -> Result<T, ClientError> {
        serde_json::from_slice(&self.body).map_err(|error| ClientError::InvalidBody(error.to_string()))
    }

    pub fn get_retry_delay(&self) -> Option<Duration> {
        self.get_number("retry-after-ms")
            .map(Duration::from_millis)
            .or(self.get_number("retry-after").map(Duration::from_secs))
    }

    pub fn build_rejection(&self) -> ClientError {
        let Problem { code, detail } = serde_json::from_slice(&self.body).unwrap_or_else(|_| Problem {
            code: self.get_header("stream-error-code").unwrap_or_default().to_owned(),
            detail: self.status.canonical_reason().unwrap_or("unknown status").to_lowercase(),
        });
        ClientError::Rejected { status: self.status.as_u16(), code, detail }
    }

    /// Returns whether this error lacks the code that a node's has. It then says nothing about a forwarded request.
    pub fn is_proxy_error(&self) -> bool {
        self.build_rejection().has_code("")
    }

    /// Returns whether this refuses the request's token in a way that holds for every copy of the request.
    pub fn lacks_permission(&self) -> bool {
        self.status == StatusCode::UNAUTHORIZED
            && ["token_missing", "token_insufficient"]
                .iter()
                .any(|code| self.build_rejection().has_code(code))
    }

    /// For a success without a header that identifies a node. Another 2xx is a proxy's page.
    pub fn require_no_content(self) -> Result<(), ClientError> {
        if self.status == StatusCode::NO_CONTENT {
            return Ok(());
        }
        let detail = "the response is not a node's, which has status 204".to_owned();
        Err(ClientError::Rejected { status: self.status.as_u16(), code: String::new(), detail })
    }

    pub fn require_success(self) -> Result<Self, ClientError> {
        if self.status.is_success() { Ok(self) } else { Err(self.build_rejection()) }
    }
}

/// Returns a value of `Stream-Request-Id`.
pub(crate) fn generate_request_id() -> u64 {
    rand::random_range(1..1 << 53)
}
