//! Errors, by the caller's next action.

/// Why a request failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ClientError {
    /// An argument is invalid. Nothing was sent.
    #[error("{0}")]
    InvalidArgument(String),
    /// The server refused the request. Repeating it will not help.
    #[error("{detail} (HTTP {status})")]
    Rejected {
        /// The HTTP status.
        status: u16,
        /// The stable error code, such as `stream_closed`. Empty if the response had none.
        code: String,
        /// The explanation.
        detail: String,
    },
    /// No endpoint answered in time. The request can be repeated.
    #[error("no endpoint is available{}: {cause}", if *is_outcome_unknown { "; the write may have been stored" } else { "" })]
    Unavailable {
        /// The last attempt's failure.
        cause: String,
        /// Whether the request is a write that some attempt may have executed.
        is_outcome_unknown: bool,
    },
    /// A successful response lacks a required header, or has a malformed one.
    #[error("the response has no valid {0} header")]
    InvalidResponse(&'static str),
    /// A lookup lacks a header that a write needs for its conditions. The write was not sent.
    #[error(
        "the lookup has no {0} header; the node is older than release 0.3, or a proxy has changed the request or its answer"
    )]
    UnsupportedNode(&'static str),
    /// A successful response has a malformed JSON body.
    #[error("the response body is invalid: {0}")]
    InvalidBody(String),
    /// The producer's previous append has not been acknowledged. See [`crate::Producer::retry_append`].
    #[error("the producer's previous append has not been acknowledged")]
    AppendPending,
    /// Another producer of this process has continued the stream since this one stopped, possibly with the same
    /// values. The appends after [`crate::Producer::get_acknowledged_end`] are not stored, and never will be.
    #[error("another producer has continued the stream, so this producer's pending appends are not stored")]
    ProducerReplaced,
}

impl ClientError {
    pub(crate) fn has_code(&self, expected_code: &str) -> bool {
        matches!(self, Self::Rejected { code, .. } if code == expected_code)
    }

    /// Returns whether this refusal of an append shows that no attempt of its producer can be stored any more.
    pub(crate) fn excludes_all_attempts(&self) -> bool {
        self.is_stream_absent() || self.has_code("stream_closed") || self.has_code("stale_epoch")
    }

    /// For the error of a request that precedes the caller's own, which has therefore not been sent.
    pub(crate) fn clear_unknown_outcome(self) -> Self {
        self.set_unknown_outcome(false)
    }

    /// For the error of a lookup between two attempts of a write.
    pub(crate) fn set_unknown_outcome(self, is_outcome_unknown: bool) -> Self {
        match self {
            Self::Unavailable { cause, .. } => Self::Unavailable { cause, is_outcome_unknown },
            error => error,
        }
    }

    /// Returns whether the addressed incarnation is missing, deleted or replaced. A proxy's 404 does not show that.
    pub(crate) fn is_stream_absent(&self) -> bool {
        ["stream_not_found", "stream_soft_deleted", "stream_recreated"].iter().any(|code| self.has_code(code))
    }
}
