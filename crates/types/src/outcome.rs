//! Results of applied operations.

use serde::{Deserialize, Serialize};

use crate::{BarrierIndex, CloseReason, ForkOutcome, MetadataVersion, OffsetToken, StreamId, StreamInfo};

/// A producer's state after an accepted or duplicate append.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerPosition {
    /// The current epoch.
    pub epoch: u64,
    /// The highest accepted sequence number in that epoch.
    pub sequence: u64,
}

/// The acknowledgement of an append.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The position after this append's last byte; for a duplicate, after the original's.
    pub end: OffsetToken,
    /// Present if the stream is closed.
    pub close_reason: Option<CloseReason>,
    /// Present if the append had a producer tuple.
    pub producer: Option<ProducerPosition>,
}

/// What applying a [`crate::StreamCommand`] did.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The stream was created.
    Created(StreamInfo),
    /// The stream already exists with the same configuration.
    Exists(StreamInfo),
    /// The append was stored. Also answers a fence, and a close without bytes or producer on a closed stream.
    Appended(Acknowledgement),
    /// The producer tuple had been stored before.
    Duplicate(Acknowledgement),
    /// The stream was deleted.
    Deleted,
    /// The stream's prefix was discarded.
    Trimmed(StreamInfo),
    /// Nothing changed.
    Rejected(StreamError),
    /// See [`ForkOutcome`].
    Fork(ForkOutcome),
    /// The stream's timer, if any, was enforced or moved.
    TimerChecked,
    /// Like [`Self::Exists`], for a stream whose barrier index is not zero. Stored sessions contain
    /// outcomes, so [`StreamInfo`] cannot gain a field.
    ExistsAfterBarrier(StreamInfo, BarrierIndex),
    /// The stream's tail and barrier index after a [`crate::Operation::Barrier`].
    BarrierApplied(Acknowledgement, BarrierIndex),
    /// The version after a [`crate::Operation::UpdateMetadata`].
    MetadataUpdated(MetadataVersion),
    /// A [`crate::FeedStep`] took effect, now or earlier.
    FeedStepApplied,
}

/// Why an operation or a read was refused, decided on up-to-date state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamError {
    /// The stream does not exist.
    NotFound,
    /// The stream exists with another configuration.
    ConfigurationMismatch,
    /// The append's media type differs from the stream's.
    MediaTypeMismatch,
    /// The stream is closed.
    Closed {
        /// The final position.
        end: OffsetToken,
        /// Why it was closed.
        reason: CloseReason,
    },
    /// `Stream-Seq` is not greater than the previous one.
    StreamSequenceRegression,
    /// A newer epoch has fenced the producer.
    StaleEpoch {
        /// The producer's current epoch.
        current_epoch: u64,
        /// The position after the append, if an earlier attempt is known to be stored.
        original_end: Option<OffsetToken>,
    },
    /// A new epoch of a known producer must start at sequence number zero.
    EpochMustStartAtZero,
    /// Earlier sequence numbers are missing.
    SequenceGap {
        /// The next sequence number that will be accepted.
        expected_sequence: u64,
    },
    /// The offset token or the command's condition belongs to another incarnation of the name.
    IncarnationMismatch,
    /// The offset is before the first retained byte.
    OffsetTrimmed(OffsetToken),
    /// The offset is after the tail.
    OffsetBeyondTail(OffsetToken),
    /// The append would move the tail past [`crate::limits::MAX_TOKEN_NUMBER`].
    StreamFull,
    /// This attempt was not executed, and the group cannot tell whether an earlier one was.
    SessionExpired,
    /// The stream was deleted or has expired, and forks of it still exist.
    SoftDeleted,
    /// The name of a soft-deleted stream cannot be created or forked.
    HeldByForks,
    /// Another fork is being copied to this name.
    ForkInProgress,
    /// The offset is inside a message of a JSON stream.
    OffsetInsideMessage,
    /// The operation's [`crate::Precondition`] does not hold.
    PreconditionFailed,
    /// [`crate::IncarnationCondition::NotRemovedAfter`] may not hold. The value is the current incarnation.
    PossiblyRecreated(StreamId),
    /// [`crate::IncarnationCondition::CreationToken`] may not hold.
    StaleCreationToken,
    /// A barrier has excluded this attempt of the append. The value is the current index.
    StaleBarrierIndex(BarrierIndex),
    /// The append's barrier index is above the current one, which is the value, or the barrier would skip an index.
    BarrierIndexTooHigh(BarrierIndex),
    /// The metadata has another version than the update expects. The value is the current one.
    StaleMetadataVersion(MetadataVersion),
    /// The name belongs to a feed, whose streams clients cannot change or fork.
    OwnedByFeed,
}
