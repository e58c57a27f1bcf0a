//! A result type for each operation and query, in place of the enums that all of them share on the wire.

use std::fmt::Debug;

use tailwater_types::{
    Acknowledgement, Answer, BarrierIndex, FeedSet, ForkOutcome, Incarnation, ListedStream, MetadataVersion,
    NameState, OutboxEntry, Outcome, PinRelease, RemovalSearch, SourceState, StreamError, StreamInfo,
    StreamName, StreamReport,
};

use super::Result;
use crate::RouteError;

/// The result of a creation or a fork.
#[derive(Debug, PartialEq, Eq)]
pub enum CreateResult {
    /// The stream is new.
    Created(StreamInfo),
    /// The stream already exists with the same configuration.
    Exists(StreamInfo, BarrierIndex),
}

/// The result of an append.
#[derive(Debug, PartialEq, Eq)]
pub enum AppendResult {
    /// This request stored it.
    Stored(Acknowledgement),
    /// An earlier request with the same producer tuple stored it.
    Duplicate(Acknowledgement),
}

/// The result of a barrier.
#[derive(Debug, PartialEq, Eq)]
pub struct BarrierResult {
    /// The stream's tail and closure.
    pub tail: Acknowledgement,
    /// The stream's barrier index.
    pub index: BarrierIndex,
}

/// The result of a deletion.
#[derive(Debug, PartialEq, Eq)]
pub struct DeleteResult {
    /// The release of the source's pin, if the stream was a fork. The fork's group has queued it.
    pub release: Option<Box<PinRelease>>,
}

pub(super) struct TrimResult(pub StreamInfo);

/// One group's part of a listing. See [`Answer::Streams`].
pub(super) struct GroupListing {
    pub streams: Vec<ListedStream>,
    pub last_visited: Option<StreamName>,
}

/// The result of one kind of operation.
pub trait FromOutcome: Sized {
    /// Fails with the rejection, or with [`RouteError::Unknown`] if `outcome` belongs to another operation.
    fn from_outcome(outcome: Outcome) -> Result<Self>;
}

/// The result of one kind of query.
pub(super) trait FromAnswer: Sized {
    fn from_answer(answer: Answer) -> std::result::Result<Self, RouteError>;
}

/// A reply comes from another node, so a wrong one must not stop this one.
#[cold]
fn report_mismatch<Expected>(reply: &dyn Debug) -> RouteError {
    tracing::error!(
        ?reply,
        expected = std::any::type_name::<Expected>(),
        "a reply does not match its request"
    );
    RouteError::Unknown
}

macro_rules! implement_from_outcome {
    ($($result:ty { $($pattern:pat => $value:expr,)+ })+) => {$(
        impl FromOutcome for $result {
            #[inline]
            fn from_outcome(outcome: Outcome) -> Result<Self> {
                match outcome {
                    $($pattern => Ok($value),)+
                    Outcome::Rejected(rejection) => Err(rejection.into()),
                    other => Err(report_mismatch::<Self>(&other).into()),
                }
            }
        }
    )+};
}

macro_rules! implement_from_answer {
    ($($result:ty { $pattern:pat => $value:expr })+) => {$(
        impl FromAnswer for $result {
            fn from_answer(answer: Answer) -> std::result::Result<Self, RouteError> {
                match answer {
                    $pattern => Ok($value),
                    other => Err(report_mismatch::<Self>(&other)),
                }
            }
        }
    )+};
}

implement_from_outcome! {
    CreateResult {
        Outcome::Created(info) => Self::Created(info),
        Outcome::Exists(info) => Self::Exists(info, BarrierIndex(0)),
        Outcome::ExistsAfterBarrier(info, index) => Self::Exists(info, index),
    }
    BarrierResult {
        Outcome::BarrierApplied(tail, index) => Self { tail, index },
    }
    AppendResult {
        Outcome::Appended(acknowledgement) => Self::Stored(acknowledgement),
        Outcome::Duplicate(acknowledgement) => Self::Duplicate(acknowledgement),
    }
    DeleteResult {
        Outcome::Deleted => Self { release: None },
        Outcome::Fork(ForkOutcome::Removed(release)) => Self { release: Some(release) },
    }
    MetadataVersion {
        Outcome::MetadataUpdated(version) => version,
    }
    TrimResult {
        Outcome::Trimmed(info) => Self(info),
    }
}

implement_from_answer! {
    Option<SourceState> { Answer::Source(source) => source }
    NameState { Answer::Name(state) => state }
    RemovalSearch { Answer::Removal(search) => search }
    Option<StreamReport> { Answer::Report(report) => report }
    std::result::Result<ListedStream, StreamError> { Answer::Metadata(result) => result }
    Vec<Incarnation> { Answer::Pins(forks) => forks }
    FeedSet { Answer::Feeds(set) => set }
    Vec<OutboxEntry> { Answer::OutboxEntries(entries) => entries }
    GroupListing { Answer::Streams { streams, last_visited } => Self { streams, last_visited } }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn treat_reply_to_another_request_as_unknown() {
        assert_eq!(AppendResult::from_outcome(Outcome::Deleted), Err(RouteError::Unknown.into()));
        assert_eq!(Vec::<Incarnation>::from_answer(Answer::Source(None)), Err(RouteError::Unknown));
    }
}
