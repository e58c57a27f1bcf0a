//! Reads of a group's metadata. A query sees every write that was acknowledged before it started,
//! unless its description says otherwise.

use std::ops::Range;

use bytestring::ByteString;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_HEADER_VALUE_BYTES;
use crate::{
    EventPosition, FeedSerial, FeedSet, GroupId, Incarnation, ListedStream, ListingOrder, NameState, NodeId,
    NodeList, OutboxEntry, PinRelease, ProducerTuple, RemovalSearch, StreamError, StreamId, StreamInfo,
    StreamName, StreamOffset, TombstonePosition, UnixMillis,
};

/// Most entries in the answer to a [`Query`].
pub const MAX_QUERY_ENTRY_COUNT: usize = 1024;
/// Most timers in one [`PendingTasks`], and most releases in one [`Answer::Releases`].
pub const MAX_PENDING_TASK_COUNT: usize = 256;

/// The most memory of one producer in a [`StreamReport`].
const MAX_PRODUCER_BYTES: usize = size_of::<ProducerTuple>() + MAX_HEADER_VALUE_BYTES;

/// A question to a group's leader.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Answered by [`Answer::Source`].
    DescribeSource(StreamName),
    /// Answered by [`Answer::Report`].
    Inspect {
        /// The stream.
        name: StreamName,
        /// Most producers in the report.
        producer_limit: u16,
    },
    /// Answered by [`Answer::Streams`].
    ListStreams {
        /// The start of every listed name.
        prefix: ByteString,
        /// Lists only names above this one.
        after: Option<StreamName>,
        /// Whether to list deleted and expired streams too, whose forks may still hold their bytes.
        includes_deleted: bool,
        /// Most rows to visit, or with [`ListingOrder::NewestFirst`] to return.
        limit: u16,
        /// The order of the answer.
        order: ListingOrder,
    },
    /// Answered by [`Answer::Pins`].
    ListPins {
        /// The pinned stream.
        source_id: StreamId,
        /// Lists only the forks that follow this one.
        after: Option<Incarnation>,
        /// Most rows to visit.
        limit: u16,
    },
    /// Answered by [`Answer::PendingTasks`].
    ListPendingTasks {
        /// Skips the timers that have been due for longer, and the row store's records of their deletion.
        lookback_ms: u64,
        /// Skips the timers with an earlier indexed time.
        first_time: UnixMillis,
    },
    /// Answered by [`Answer::Name`].
    DescribeName(StreamName),
    /// Answered by [`Answer::Releases`].
    ListReleases,
    /// Answered by [`Answer::Removal`].
    FindRemoval {
        /// The name of the removed stream.
        name: StreamName,
        /// Only a stream with a higher ID counts.
        creation_token: StreamId,
        /// The first tombstone to visit.
        start: TombstonePosition,
    },
    /// Answered by [`Answer::Releases`] with the queue's entry at this index, unless it is completed.
    FindRelease(u64),
    /// Like [`Self::FindRelease`], for the entry that the removal of this fork has queued.
    FindForkRelease(StreamId),
    /// Answered by [`Answer::Metadata`].
    ReadMetadata(StreamName),
    /// Answered by [`Answer::Feeds`], once the group has removed its partitions of the feeds that the set lacks.
    ListFeeds,
    /// Answered by [`Answer::OutboxEntries`], which is empty if the group is not in the epoch of `start`.
    /// It may lack the latest entries.
    ReadOutbox {
        /// The feed.
        serial: FeedSerial,
        /// Skips the entries with a lower index.
        start: EventPosition,
    },
}

impl Query {
    /// Returns the name whose row the query reads.
    pub fn get_name(&self) -> Option<&StreamName> {
        match self {
            Self::DescribeSource(name)
            | Self::DescribeName(name)
            | Self::ReadMetadata(name)
            | Self::Inspect { name, .. } => Some(name),
            _ => None,
        }
    }

    /// Returns an inspection of `name` whose producers take at most `max_bytes`.
    pub fn build_inspection(name: StreamName, max_bytes: usize) -> Self {
        Self::Inspect {
            name,
            producer_limit: (max_bytes / MAX_PRODUCER_BYTES).min(MAX_QUERY_ENTRY_COUNT) as u16,
        }
    }

    /// Returns whether the query hides expired streams without removing them.
    pub fn is_listing(&self) -> bool {
        matches!(self, Self::ListStreams { .. } | Self::ReadMetadata(_))
    }

    /// Returns an estimate of the answer's size, for memory budgets.
    pub fn estimate_answer_bytes(&self) -> usize {
        match self {
            Self::ListStreams { limit, .. } => usize::from(*limit) * 1024,
            Self::ListPins { limit, .. } => usize::from(*limit) * 512,
            Self::Inspect { producer_limit, .. } => 4096 + usize::from(*producer_limit) * MAX_PRODUCER_BYTES,
            Self::DescribeSource(_)
            | Self::ListPendingTasks { .. }
            | Self::ReadMetadata(_)
            | Self::ListReleases
            | Self::ListFeeds
            | Self::ReadOutbox { .. }
            | Self::FindRelease(_)
            | Self::FindForkRelease(_)
            | Self::FindRemoval { .. } => 4096,
            Self::DescribeName(_) => size_of::<Answer>(),
        }
    }
}

/// The result of a [`Query`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Absent if the stream is neither visible nor soft-deleted.
    Source(Option<SourceState>),
    /// Absent if the name is free.
    Report(Option<StreamReport>),
    /// Streams in the order of the query.
    Streams {
        /// The streams.
        streams: Vec<ListedStream>,
        /// Present if the limit was reached: nothing is known about the streams after this one.
        last_visited: Option<StreamName>,
    },
    /// Some of the forks that pin a stream. Empty only if there is none.
    Pins(Vec<Incarnation>),
    /// See [`PendingTasks`].
    PendingTasks(PendingTasks),
    /// See [`NameState`].
    Name(NameState),
    /// The first entries of the release queue, with their indexes.
    Releases(Vec<(u64, PinRelease)>),
    /// See [`RemovalSearch`].
    Removal(RemovalSearch),
    /// One stream, or why clients cannot access it.
    Metadata(Result<ListedStream, StreamError>),
    /// Replaces [`Self::Streams`] if more than [`crate::MAX_SORTED_STREAM_COUNT`] streams would have to be sorted.
    TooManyStreams,
    /// The feeds that the group has installed.
    Feeds(FeedSet),
    /// Consecutive entries of an outbox.
    OutboxEntries(Vec<OutboxEntry>),
}

/// Whether clients can access a stream.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Visibility {
    /// They can.
    #[default]
    Visible,
    /// The stream is an incomplete fork, which does not exist for clients.
    Copying,
    /// The stream was deleted or has expired while it had forks.
    SoftDeleted,
}

/// What the creation of a fork needs to know about its source.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceState {
    /// The metadata.
    pub info: StreamInfo,
    /// See [`Visibility::SoftDeleted`].
    pub is_soft_deleted: bool,
    /// See [`crate::ForkStep::Pin`].
    pub pin_fence: u64,
}

/// The work that a group's leader must do although no client asks for it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingTasks {
    /// Whether the release queue has entries.
    pub has_releases: bool,
    /// The timers that are due, with their indexed times.
    pub timers: Vec<(UnixMillis, StreamName)>,
}

/// Where a stream is stored, and who uses it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamReport {
    /// The metadata.
    pub info: StreamInfo,
    /// Whether clients can access the stream.
    pub visibility: Visibility,
    /// Upper bound of the time of the creation, the last append or the close.
    pub last_append_time: UnixMillis,
    /// The source of a fork, and the fork offset.
    pub origin: Option<(StreamName, StreamOffset)>,
    /// Number of forks of this stream.
    pub fork_count: u64,
    /// The bytes in the leader's memory or on its disk.
    pub hot_range: Range<StreamOffset>,
    /// The bytes in the object store.
    pub cold_range: Range<StreamOffset>,
    /// The last accepted tuple of each producer, for at most [`MAX_QUERY_ENTRY_COUNT`] producers.
    pub producers: Vec<ProducerTuple>,
    /// The stream's group.
    pub group: GroupId,
    /// The node that answered.
    pub leader: NodeId,
    /// The group's voters.
    pub voters: NodeList,
    /// The nodes that have live readers, each with its number of subscribed workers.
    pub subscribers: Vec<(NodeId, u32)>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Expiry, Lineage, codec};

    #[test]
    fn cover_the_largest_report_in_the_estimate() {
        let name = StreamName::parse(&"n".repeat(crate::limits::MAX_NAME_BYTES)).unwrap();
        let text = "t".repeat(MAX_HEADER_VALUE_BYTES);
        let producer = ProducerTuple { id: text[..].into(), epoch: u64::MAX, sequence: u64::MAX };
        let info = StreamInfo {
            stream_id: StreamId(1),
            content_type: text.into(),
            start_offset: StreamOffset::ZERO,
            tail_offset: StreamOffset::ZERO,
            close_reason: None,
            expiry: Expiry::Retention,
            writer_timeout_seconds: None,
            lineage: Lineage::EMPTY,
        };
        let report = StreamReport {
            info,
            visibility: Visibility::Visible,
            last_append_time: UnixMillis::ZERO,
            origin: Some((name.clone(), StreamOffset::ZERO)),
            fork_count: 0,
            hot_range: Range::default(),
            cold_range: Range::default(),
            producers: vec![producer; MAX_QUERY_ENTRY_COUNT],
            group: GroupId(0),
            leader: NodeId(1),
            voters: NodeList::new(),
            subscribers: Vec::new(),
        };
        assert!(
            codec::encode(&report).len() <= Query::build_inspection(name, usize::MAX).estimate_answer_bytes()
        );
    }
}
