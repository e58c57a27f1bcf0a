//! Reads and tail events.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CloseReason, OffsetToken, StreamError, StreamInfo, StreamName, StreamOffset};

/// Where a read starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadStart {
    /// At the first retained byte.
    Beginning,
    /// At the tail.
    Tail,
    /// At a position. Incarnation zero means the current one.
    At(OffsetToken),
    /// Like [`Self::At`], for the copy of a fork: a soft-deleted stream is readable too.
    Pinned(OffsetToken),
}

/// A linearizable read of a stream's metadata and one page of its bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    /// The stream.
    pub name: StreamName,
    /// Where the page starts.
    pub start: ReadStart,
    /// Page size limit, capped at [`crate::limits::MAX_READ_PAGE_BYTES`]. Zero reads only metadata.
    pub max_bytes: u32,
    /// Whether the read renews `Stream-TTL`. A [`ReadStart::Pinned`] read instead renews the time for which a
    /// soft-deleted stream keeps its bytes.
    pub renews_ttl: bool,
    /// Subscribes the requesting worker to every [`TailEvent`] after the returned `info`, unless
    /// the read is rejected. Events can arrive before the reply.
    pub subscribes: bool,
}

/// One page of a stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPage {
    /// The stream's metadata when the read was planned.
    pub info: StreamInfo,
    /// Position of the first byte of `data`.
    pub offset: StreamOffset,
    /// Never extends past `info.tail_offset`. Empty only at the tail or if `max_bytes` was zero.
    pub data: Bytes,
}

/// The answer to a [`ReadRequest`].
pub type ReadResult = Result<ReadPage, StreamError>;

/// A committed change to a subscribed stream, or the end of the subscription.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TailEvent {
    /// Bytes were appended, the stream was closed, or both.
    Appended {
        /// Position of the first byte of `data`.
        offset: StreamOffset,
        /// The appended bytes.
        data: Bytes,
        /// Present if this append closed the stream.
        close_reason: Option<CloseReason>,
    },
    /// The stream was deleted or has expired. This ends the subscription.
    Deleted,
    /// An [`crate::Message::Unsubscribe`] has ended the subscription. After a change of path, that message
    /// can arrive later than a newer subscribing read. A change of the expiry ends it too, so that the
    /// subscriber reads the new one.
    Unsubscribed,
    /// Like `Deleted`, for a stream that has forks.
    SoftDeleted,
}
