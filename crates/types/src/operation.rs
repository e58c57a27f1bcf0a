//! Operations that change a stream.

use bytes::Bytes;
use bytestring::ByteString;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    BarrierIndex, CloseReason, Expiry, FeedStep, ForkStep, GroupId, IncarnationCondition, LogIndex,
    MediaType, MetadataUpdate, Mutation, OffsetToken, Precondition, ShortString, StreamName, UnixMillis,
};

/// An idempotent producer's identity for one append.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerTuple {
    /// `Producer-Id`.
    pub id: ShortString,
    /// `Producer-Epoch`.
    pub epoch: u64,
    /// `Producer-Seq`.
    pub sequence: u64,
}

/// Creates a stream, or confirms that it exists with this configuration.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Create {
    /// The `Content-Type`, with its parameters.
    pub content_type: ByteString,
    /// When the stream expires.
    pub expiry: Expiry,
    /// The first bytes, in stored form.
    pub data: Bytes,
    /// Creates the stream closed.
    pub close: Option<CloseReason>,
    /// Closes the stream as failed after this long without an append (`Stream-Writer-Timeout`).
    pub writer_timeout_seconds: Option<u32>,
}

/// Appends bytes, closes the stream, or does both atomically.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append<Data = Bytes> {
    /// Must match the stream's. Absent if `data` is empty.
    pub media_type: Option<MediaType>,
    /// The bytes, in stored form.
    pub data: Data,
    /// Deduplicates retries.
    pub producer: Option<ProducerTuple>,
    /// `Stream-Seq`: must be greater, bytewise, than the stream's previous one.
    pub stream_sequence: Option<Bytes>,
    /// Closes the stream after `data`.
    pub close: Option<CloseReason>,
}

impl<Data: std::ops::Deref<Target = [u8]>> Append<Data> {
    /// Returns whether the append only restarts the stream's inactivity timers.
    #[inline]
    pub fn is_keep_alive(&self) -> bool {
        self.data.is_empty()
            && self.close.is_none()
            && self.producer.is_none()
            && self.stream_sequence.is_none()
    }
}

/// Ends a producer's epochs without an append, so that none of their delayed appends is stored.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerFence {
    /// `Producer-Id`.
    pub id: ShortString,
    /// The last epoch that ends. The next one can still start at sequence number zero.
    pub epoch: u64,
}

/// A producer that restarts its stream's timers without an append.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerIdentity {
    /// `Producer-Id`.
    pub id: ShortString,
    /// `Producer-Epoch`.
    pub epoch: u64,
}

/// A client's random number for one operation, which is equal in all its attempts (`Stream-Request-Id`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientRequestId(pub std::num::NonZeroU64);

/// A change to one stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// See [`Create`].
    Create(Create),
    /// See [`Append`].
    Append(Append),
    /// Deletes the stream.
    Delete,
    /// Discards the bytes before this position.
    Trim(OffsetToken),
    /// See [`ForkStep`].
    Fork(Box<ForkStep>),
    /// Enforces the stream's writer timeout or copy timeout, if that has passed.
    CheckTimer,
    /// Performs the mutation if the precondition holds when the entry is applied.
    Conditional(Box<Precondition>, Box<Mutation>),
    /// See [`ProducerFence`].
    FenceProducer(ProducerFence),
    /// Raises the stream's barrier index to this value, which may exceed it by one at most. A repetition
    /// therefore changes nothing. See [`IncarnationCondition::AtBarrier`].
    Barrier(BarrierIndex),
    /// A keep-alive that fails if the producer is fenced. Its acknowledgement has the producer's position if
    /// the epoch has an append.
    ProducerKeepAlive(ProducerIdentity),
    /// See [`MetadataUpdate`].
    UpdateMetadata(MetadataUpdate),
    /// See [`FeedStep`]. Only for a cluster at [`crate::ClusterVersion::FEEDS`].
    Feed(Box<FeedStep>),
    /// A [`Self::ProducerKeepAlive`] that reserves an unused epoch for the first request ID, and fences the earlier
    /// epochs. For any other ID, the epoch counts as used. Only for a cluster at [`crate::ClusterVersion::RELEASE_0_4`].
    ClaimEpoch(Box<ProducerIdentity>, ClientRequestId),
    /// An [`Self::UpdateMetadata`] that repeats its first outcome if one of the stream's recent updates has this ID.
    /// Only for a cluster at [`crate::ClusterVersion::RELEASE_0_4`].
    UpdateMetadataOnce(MetadataUpdate, ClientRequestId),
}

impl Operation {
    /// Returns the number of stream bytes that the operation stores.
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Create(create) => create.data.len(),
            Self::Append(append) => append.data.len(),
            Self::Feed(step) => step.get_byte_count(),
            Self::Fork(step) => match &**step {
                ForkStep::Copy { data, .. }
                | ForkStep::Complete { data, .. }
                | ForkStep::Publish { data, .. } => data.len(),
                _ => 0,
            },
            Self::Conditional(_, mutation) => match &**mutation {
                Mutation::Create(Create { data, .. }) | Mutation::Append(Append { data, .. }) => data.len(),
                Mutation::Delete => 0,
            },
            Self::Delete
            | Self::Trim(_)
            | Self::CheckTimer
            | Self::FenceProducer(_)
            | Self::Barrier(_)
            | Self::ProducerKeepAlive(_)
            | Self::ClaimEpoch(..)
            | Self::UpdateMetadata(_)
            | Self::UpdateMetadataOnce(..) => 0,
        }
    }

    /// Returns the size of all parts with a variable length, including the stream's `name`, for memory budgets.
    pub fn count_variable_bytes(&self, name: &StreamName) -> usize {
        let count_append_bytes = |append: &Append| {
            let type_bytes = match &append.media_type {
                Some(MediaType::Other(text)) => text.len(),
                _ => 0,
            };
            let id_bytes = append.producer.as_ref().map_or(0, |tuple| tuple.id.len());
            type_bytes + id_bytes + append.stream_sequence.as_ref().map_or(0, Bytes::len)
        };
        let metadata_bytes = match self {
            Self::Create(create) => create.content_type.len(),
            Self::Append(append) => count_append_bytes(append),
            Self::Conditional(precondition, mutation) => {
                precondition.count_listed_bytes()
                    + match &**mutation {
                        Mutation::Create(create) => create.content_type.len(),
                        Mutation::Append(append) => count_append_bytes(append),
                        Mutation::Delete => 0,
                    }
            }
            Self::Fork(step) => match &**step {
                ForkStep::Begin(begin) | ForkStep::BeginWithSourceExpiry(begin) => {
                    let lineage_bytes = size_of_val(begin.lineage.get_ancestors());
                    begin.source.name.as_str().len() + begin.content_type.len() + lineage_bytes
                }
                ForkStep::Pin { fork, .. } => fork.name.as_str().len(),
                ForkStep::Unpin(release) => {
                    release.source.name.as_str().len() + release.fork.name.as_str().len()
                }
                _ => 0,
            },
            Self::Feed(step) => size_of_val(step.get_feeds()),
            Self::FenceProducer(fence) => fence.id.len(),
            Self::ProducerKeepAlive(identity) => identity.id.len(),
            Self::ClaimEpoch(identity, _) => identity.id.len(),
            Self::UpdateMetadata(update) | Self::UpdateMetadataOnce(update, _) => {
                update.attributes.as_deref().map_or(0, str::len)
            }
            Self::Delete | Self::Trim(_) | Self::CheckTimer | Self::Barrier(_) => 0,
        };
        name.as_str().len() + metadata_bytes + self.get_byte_count()
    }

    /// Returns whether the operation shows that its stream is in use.
    pub fn can_restart_timers(&self) -> bool {
        match self {
            Self::Conditional(_, mutation) => !matches!(**mutation, Mutation::Delete),
            _ => !matches!(self, Self::Delete | Self::CheckTimer | Self::Feed(_)),
        }
    }

    /// Returns whether the operation stores bytes or attributes, or creates a stream.
    pub fn adds_data(&self) -> bool {
        match self {
            Self::Create(_) => true,
            Self::UpdateMetadata(update) | Self::UpdateMetadataOnce(update, _) => {
                update.attributes.as_ref().is_some_and(|text| !text.is_empty())
            }
            Self::Fork(step) if matches!(**step, ForkStep::Begin(_) | ForkStep::BeginWithSourceExpiry(_)) => {
                true
            }
            Self::Conditional(_, mutation) if matches!(**mutation, Mutation::Create(_)) => true,
            _ => self.get_byte_count() > 0,
        }
    }

    /// Returns the group of an operation whose name does not select one.
    #[inline]
    pub fn get_addressed_group(&self) -> Option<GroupId> {
        if let Self::Feed(step) = self
            && let FeedStep::Group(group, _) = **step
        {
            Some(group)
        } else {
            None
        }
    }

    /// Returns the producer ID and epoch of an operation that has them without a sequence number.
    #[inline]
    pub fn get_producer_epoch(&self) -> Option<(&str, u64)> {
        match self {
            Self::FenceProducer(ProducerFence { id, epoch })
            | Self::ProducerKeepAlive(ProducerIdentity { id, epoch }) => Some((id, *epoch)),
            Self::ClaimEpoch(identity, _) => Some((&identity.id, identity.epoch)),
            _ => None,
        }
    }

    /// Returns the producer tuple of an idempotent append.
    pub fn get_producer(&self) -> Option<&ProducerTuple> {
        match self {
            Self::Append(append) => append.producer.as_ref(),
            Self::Conditional(_, mutation) => match &**mutation {
                Mutation::Append(append) => append.producer.as_ref(),
                _ => None,
            },
            _ => None,
        }
    }
}

/// Deduplicates a router's own retries of an operation that has no producer tuple.
///
/// A group stores each session's outcomes at or above `low_water`, and evicts idle sessions. It
/// accepts a request that it has no outcome for only if `known_index` is at or above the last log
/// index used by any evicted session, so eviction cannot cause a second execution.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionTag {
    /// Random identifier of one router in one process run.
    pub session_id: u64,
    /// Increases with each request of the session. Equal in all attempts of one request.
    pub sequence: u64,
    /// The session's requests to this group below this sequence number are finished or abandoned.
    pub low_water: u64,
    /// An applied index of the group that the router saw before the first attempt, or zero.
    pub known_index: LogIndex,
}

/// An operation addressed to a stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StreamCommand {
    /// The stream.
    pub name: StreamName,
    /// A router always adds one. Releases before 0.3 logged none with a producer tuple.
    pub session: Option<SessionTag>,
    /// A router adds one to every operation with a producer tuple.
    pub condition: Option<IncarnationCondition>,
    /// The change.
    pub operation: Operation,
}

/// The encoding of a [`StreamCommand`]'s session and condition. Earlier releases wrote an
/// `Option<SessionTag>`, which has the encoding of the first two variants.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum CommandTags {
    /// Neither is present.
    Empty,
    /// Only a session.
    Session(SessionTag),
    /// A condition, with or without a session.
    Conditional(Option<SessionTag>, IncarnationCondition),
}

impl CommandTags {
    /// Returns the session and the condition.
    #[inline]
    pub fn into_parts(self) -> (Option<SessionTag>, Option<IncarnationCondition>) {
        match self {
            Self::Empty => (None, None),
            Self::Session(session) => (Some(session), None),
            Self::Conditional(session, condition) => (session, Some(condition)),
        }
    }
}

impl Serialize for StreamCommand {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tags = match self.condition {
            Some(condition) => CommandTags::Conditional(self.session, condition),
            None => self.session.map_or(CommandTags::Empty, CommandTags::Session),
        };
        (&self.name, tags, &self.operation).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for StreamCommand {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (name, tags, operation) = Deserialize::deserialize(deserializer)?;
        let (session, condition) = CommandTags::into_parts(tags);
        Ok(Self { name, session, condition, operation })
    }
}

/// Bounds on the wall-clock time that hold even if one node's clock is wrong.
///
/// Deadlines count from `latest` and are compared with `earliest`, so nothing expires early.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QuorumTime {
    /// Lower bound.
    pub earliest: UnixMillis,
    /// Upper bound minus lower bound.
    pub spread_ms: u64,
}

impl QuorumTime {
    /// Returns the upper bound.
    pub fn get_latest(self) -> UnixMillis {
        self.earliest.saturating_add(self.spread_ms)
    }
}
