//! Errors and their `application/problem+json` bodies.

use std::borrow::Cow;

use bytes::Bytes;
use tailwater_router::{ProcedureError, RouteError, UnavailableCause};
use tailwater_types::{ByteString, OffsetToken, StreamError, StreamName};

use super::response::{CachePolicy, ResponseHead};

/// The official producers keep this many appends in flight, and stop at a 400. A new epoch's append below it
/// may have overtaken the first one, and gets a retryable 409. From it on, the conformance suite requires 400.
const OFFICIAL_PIPELINE_DEPTH: u64 = 5;

/// A parser's message can quote its input, so a longer `detail` is truncated.
const MAX_DETAIL_BYTES: usize = 512;

macro_rules! define_error_codes {
    ($($variant:ident = $status:literal $code:literal,)*) => {
        /// The stable `code` of an error body.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum ErrorCode {
            $($variant,)*
        }

        impl ErrorCode {
            #[cfg(test)]
            const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn get_status_and_code(self) -> (u16, &'static str) {
                match self {
                    $(Self::$variant => ($status, $code),)*
                }
            }
        }
    };
}

define_error_codes! {
    MalformedRequest = 400 "malformed_request",
    InvalidName = 400 "invalid_name",
    NameChangedByProxy = 400 "name_changed_by_proxy",
    InvalidHeader = 400 "invalid_header",
    InvalidQuery = 400 "invalid_query",
    InvalidOffset = 400 "invalid_offset",
    InvalidJson = 400 "invalid_json",
    InvalidBatch = 400 "invalid_batch",
    InvalidPatch = 400 "invalid_patch",
    InvalidFeed = 400 "invalid_feed",
    TooManyStreams = 400 "too_many_streams",
    EmptyAppend = 400 "empty_append",
    IncompleteBody = 400 "incomplete_body",
    OffsetBeyondTail = 400 "offset_beyond_tail",
    OffsetInsideMessage = 400 "offset_inside_message",
    EpochMustStartAtZero = 400 "epoch_must_start_at_zero",
    BarrierIndexTooHigh = 400 "barrier_index_too_high",
    TokenMissing = 401 "token_missing",
    TokenInvalid = 401 "token_invalid",
    TokenExpired = 401 "token_expired",
    TokenInsufficient = 401 "token_insufficient",
    HostNotAllowed = 403 "host_not_allowed",
    OriginNotAllowed = 403 "origin_not_allowed",
    StaleEpoch = 403 "stale_epoch",
    StreamNotFound = 404 "stream_not_found",
    PathNotFound = 404 "path_not_found",
    FeedNotFound = 404 "feed_not_found",
    MethodNotAllowed = 405 "method_not_allowed",
    BodyTimeout = 408 "body_timeout",
    ConfigurationMismatch = 409 "configuration_mismatch",
    ContentTypeMismatch = 409 "content_type_mismatch",
    StreamClosed = 409 "stream_closed",
    StreamSequenceRegression = 409 "stream_seq_regression",
    SequenceGap = 409 "producer_seq_gap",
    StaleBarrierIndex = 409 "stale_barrier_index",
    HeldByForks = 409 "held_by_forks",
    OwnedByFeed = 409 "owned_by_feed",
    DestinationInUse = 409 "destination_in_use",
    TooManyFeeds = 409 "too_many_feeds",
    UpgradeNotFinalized = 409 "upgrade_not_finalized",
    SoftDeleted = 410 "stream_soft_deleted",
    StreamRecreated = 410 "stream_recreated",
    OffsetTrimmed = 410 "offset_trimmed",
    PreconditionFailed = 412 "precondition_failed",
    StaleCreationToken = 412 "stale_creation_token",
    StaleMetadataVersion = 412 "stale_metadata_version",
    BodyTooLarge = 413 "body_too_large",
    AttributesTooLarge = 413 "attributes_too_large",
    StreamFull = 413 "stream_full",
    UnsupportedEncoding = 415 "unsupported_encoding",
    HeadTooLarge = 431 "head_too_large",
    StorageCorrupt = 500 "storage_corrupt",
    NotImplemented = 501 "not_implemented",
    NotInitialized = 503 "not_initialized",
    NotReady = 503 "not_ready",
    NoLeader = 503 "no_leader",
    HotBudgetExhausted = 503 "hot_budget_exhausted",
    Overloaded = 503 "overloaded",
    StorageUnavailable = 503 "storage_unavailable",
    ClusterSuperseded = 503 "cluster_superseded",
    ForkInProgress = 503 "fork_in_progress",
    ShuttingDown = 503 "shutting_down",
    OutcomeUnknown = 504 "outcome_unknown",
}

/// An error response. Boxed, so that results on the success path stay small.
#[derive(Debug)]
pub struct Problem(Box<ProblemFields>);

#[derive(Debug)]
struct ProblemFields {
    code: ErrorCode,
    detail: Cow<'static, str>,
    head: ResponseHead,
    renewed_stream: Option<(StreamName, bool)>,
}

#[derive(serde::Serialize)]
struct ProblemBody<'a> {
    code: &'a str,
    detail: &'a str,
    status: u16,
}

impl Problem {
    pub fn get_code_name(&self) -> &'static str {
        self.0.code.get_status_and_code().1
    }

    pub fn is_stale_token(&self) -> bool {
        matches!(self.0.code, ErrorCode::StaleCreationToken)
    }

    pub fn is_overload(&self) -> bool {
        matches!(self.0.code, ErrorCode::Overloaded)
    }

    /// Lengthens the retry delay by the result of `get_seconds`, if the problem has `code`.
    pub fn delay_retry(mut self, code: ErrorCode, get_seconds: impl FnOnce() -> u16) -> Self {
        if self.0.code == code {
            self.0.head.retry_delay_seconds = get_seconds();
        }
        self
    }

    /// Names the stream whose timers the failed request would have restarted, and whether those include a writer timeout.
    #[cold]
    pub fn set_renewed_stream(mut self, stream: Option<(StreamName, bool)>) -> Self {
        self.0.renewed_stream = stream;
        self
    }

    pub fn get_renewed_stream(&self) -> Option<(&StreamName, bool)> {
        self.0.renewed_stream.as_ref().map(|(name, is_write)| (name, *is_write))
    }

    /// Returns the `Retry-After` of a 503.
    pub fn get_retry_delay(&self) -> std::time::Duration {
        std::time::Duration::from_secs(u64::from(self.0.head.retry_delay_seconds) + 1)
    }

    #[cold]
    pub fn new(code: ErrorCode, detail: impl Into<Cow<'static, str>>) -> Self {
        let head = ResponseHead {
            content_type: Some(ByteString::from_static("application/problem+json")),
            cache_policy: Some(CachePolicy::NoStore),
            error_code: Some(code),
            needs_refusal_delay: code == ErrorCode::Overloaded,
            ..ResponseHead::new(code.get_status_and_code().0)
        };
        let mut detail = detail.into();
        if detail.len() > MAX_DETAIL_BYTES {
            detail = format!("{}...", &detail[..detail.floor_char_boundary(MAX_DETAIL_BYTES)]).into();
        }
        Self(Box::new(ProblemFields { code, detail, head, renewed_stream: None }))
    }

    /// Describes a rejected append. `sequence` is the request's `Producer-Seq`.
    pub fn from_append_rejection(rejection: StreamError, sequence: Option<u64>) -> Self {
        let is_pipelined = sequence.is_some_and(|sequence| sequence < OFFICIAL_PIPELINE_DEPTH);
        let mut problem = Self::from(match rejection {
            StreamError::EpochMustStartAtZero if is_pipelined => {
                StreamError::SequenceGap { expected_sequence: 0 }
            }
            rejection => rejection,
        });
        let head = &mut problem.0.head;
        if head.status == 409 {
            // The official producers resend after a 409 for as long as it could be a gap.
            head.expected_sequence = head.expected_sequence.or(sequence);
            head.received_sequence = sequence;
        }
        problem
    }

    pub fn get_status(&self) -> u16 {
        self.0.head.status
    }

    /// Returns the first retained position, if the problem is `offset_trimmed`.
    pub fn get_start_offset(&self) -> Option<OffsetToken> {
        self.0.head.start_offset
    }

    pub fn get_code(&self) -> ErrorCode {
        self.0.code
    }

    /// Returns the response head and body.
    pub fn into_parts(self) -> (ResponseHead, Bytes) {
        let ProblemFields { code, detail, head, .. } = *self.0;
        let (status, code) = code.get_status_and_code();
        let mut body = Vec::with_capacity(64 + detail.len());
        serde_json::to_writer(&mut body, &ProblemBody { code, detail: &detail, status })
            .expect("a Vec accepts writes");
        body.push(b'\n');
        (head, body.into())
    }

    fn update_head(mut self, update: impl FnOnce(&mut ResponseHead)) -> Self {
        update(&mut self.0.head);
        self
    }
}

impl From<StreamError> for Problem {
    fn from(rejection: StreamError) -> Self {
        use ErrorCode as Code;
        match rejection {
            StreamError::NotFound => Self::new(Code::StreamNotFound, "the stream does not exist"),
            StreamError::ConfigurationMismatch => Self::new(
                Code::ConfigurationMismatch,
                "the stream exists with another Content-Type, expiry, writer timeout, source or closure",
            ),
            StreamError::MediaTypeMismatch => {
                Self::new(Code::ContentTypeMismatch, "Content-Type differs from the stream's content type")
            }
            StreamError::Closed { end, reason } => Self::new(Code::StreamClosed, "the stream is closed")
                .update_head(|head| (head.next_offset, head.close_reason) = (Some(end), Some(reason))),
            StreamError::StreamSequenceRegression => Self::new(
                Code::StreamSequenceRegression,
                "Stream-Seq is not bytewise greater than the stream's previous Stream-Seq",
            ),
            StreamError::StaleEpoch { current_epoch, original_end } => {
                Self::new(Code::StaleEpoch, format!("Producer-Epoch is below the current {current_epoch}"))
                    .update_head(|head| {
                        (head.producer_epoch, head.next_offset) = (Some(current_epoch), original_end)
                    })
            }
            StreamError::EpochMustStartAtZero => {
                Self::new(Code::EpochMustStartAtZero, "a new Producer-Epoch must start at Producer-Seq 0")
            }
            StreamError::SequenceGap { expected_sequence } => {
                Self::new(Code::SequenceGap, format!("expected Producer-Seq {expected_sequence}"))
                    .update_head(|head| head.expected_sequence = Some(expected_sequence))
            }
            StreamError::IncarnationMismatch => {
                Self::new(Code::StreamRecreated, "the request names another incarnation of the stream")
            }
            StreamError::OffsetTrimmed(start) => {
                Self::new(Code::OffsetTrimmed, format!("offset is before the first retained byte, {start}"))
                    .update_head(|head| head.start_offset = Some(start))
            }
            StreamError::OffsetBeyondTail(tail) => {
                Self::new(Code::OffsetBeyondTail, format!("offset is after the stream's tail, {tail}"))
            }
            StreamError::StreamFull => {
                Self::new(Code::StreamFull, "the stream's byte positions would exceed 16 digits")
            }
            StreamError::SoftDeleted => Self::new(Code::SoftDeleted, "the stream was deleted, and has forks"),
            StreamError::HeldByForks => Self::new(
                Code::HeldByForks,
                "the name belongs to a deleted stream that has forks; delete them or use purge=true",
            ),
            StreamError::ForkInProgress => {
                Self::new(Code::ForkInProgress, "another fork is being created with this name")
            }
            StreamError::OffsetInsideMessage => {
                Self::new(Code::OffsetInsideMessage, "offset is inside a JSON message")
            }
            StreamError::PreconditionFailed => {
                Self::new(Code::PreconditionFailed, "the stream does not satisfy If-Match or If-None-Match")
            }
            StreamError::StaleCreationToken => Self::new(
                Code::StaleCreationToken,
                "a stream with this name may have been removed since Stream-Creation-Token was issued",
            ),
            StreamError::StaleBarrierIndex(index) => Self::new(
                Code::StaleBarrierIndex,
                format!("Stream-Barrier-Index is below the current {}", index.0),
            )
            .update_head(|head| head.barrier_index = Some(index)),
            StreamError::BarrierIndexTooHigh(index) => {
                let detail = format!(
                    "Stream-Barrier-Index must be at most {}, and Stream-Barrier at most {}",
                    index.0,
                    index.0.saturating_add(1)
                );
                Self::new(Code::BarrierIndexTooHigh, detail)
                    .update_head(|head| head.barrier_index = Some(index))
            }
            StreamError::StaleMetadataVersion(version) => Self::new(
                Code::StaleMetadataVersion,
                format!("Stream-Metadata-Version is not the current {}", version.0),
            )
            .update_head(|head| head.metadata_version = Some(version)),
            StreamError::OwnedByFeed => {
                Self::new(Code::OwnedByFeed, "the stream belongs to a feed, and can only be read")
            }
            StreamError::SessionExpired | StreamError::PossiblyRecreated(_) => RouteError::Unknown.into(),
        }
    }
}

impl From<ProcedureError> for Problem {
    fn from(error: ProcedureError) -> Self {
        match error {
            ProcedureError::Rejected(rejection) => rejection.into(),
            ProcedureError::Route(error) => error.into(),
        }
    }
}

impl From<RouteError> for Problem {
    fn from(error: RouteError) -> Self {
        let code = match error {
            RouteError::Unavailable(UnavailableCause::NotInitialized) => ErrorCode::NotInitialized,
            RouteError::Unavailable(UnavailableCause::NoLeader) => ErrorCode::NoLeader,
            RouteError::Unavailable(UnavailableCause::HotBudgetExhausted) => ErrorCode::HotBudgetExhausted,
            RouteError::Unavailable(UnavailableCause::Overloaded) => ErrorCode::Overloaded,
            RouteError::Unavailable(
                UnavailableCause::StorageUnavailable | UnavailableCause::ColdReadsOverloaded,
            ) => ErrorCode::StorageUnavailable,
            RouteError::Unavailable(UnavailableCause::ClusterSuperseded) => ErrorCode::ClusterSuperseded,
            RouteError::Unknown => ErrorCode::OutcomeUnknown,
            RouteError::Corrupt => ErrorCode::StorageCorrupt,
        };
        Self::new(code, error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn document_every_error_code() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/http-api.md");
        let manual = std::fs::read_to_string(path).unwrap();
        for (status, code) in ErrorCode::ALL.iter().map(|code| code.get_status_and_code()) {
            assert!(manual.contains(&format!("| {status} | `{code}` |")), "{status} {code} is undocumented");
        }
    }
}
