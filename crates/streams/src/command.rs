//! Log entries and the results of applying them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::{
    Acknowledgement, Append, ClusterVersion, CommandTags, IncarnationCondition, ObjectDescriptor, ObjectKey,
    OffsetToken, Outcome, ProducerTuple, QuorumTime, SegmentId, SessionTag, StreamCommand, StreamError,
    StreamId, StreamName, StreamOffset, TailEvent, UnixMillis, codec,
};

use crate::archive::{ArchiveCommand, ArchiveLookup};
use crate::manifest::Replacement;
use crate::restore::RestoredRun;
use crate::{GroupTime, ServiceMillis};

/// A replicated change to a group. Variants are encoded by position: add new ones at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// A client's operation.
    Stream(StreamCommand),
    /// Ends the open segment. Accepted only if `segment_id` is open and not empty.
    Seal {
        /// The segment to end.
        segment_id: SegmentId,
    },
    /// Adds an uploaded object to the manifest. Accepted only if its key is above the group's fence,
    /// has the group's epoch and the entry's term, and it holds exactly the next sealed segments.
    CommitObject(ObjectDescriptor),
    /// Extends the deadline of a stream with `Stream-TTL`, unless that has passed.
    Renew {
        /// The stream.
        name: StreamName,
    },
    /// Removes a stream if its deadline has passed. Otherwise updates its expiry index row.
    Expire {
        /// The stream.
        name: StreamName,
        /// The proposer's retention period. If absent, only `Stream-TTL` and `Stream-Expires-At` count.
        retention_ms: Option<u64>,
    },
    /// Raises the fence, so that no object with a key at or below `key` can be committed afterwards.
    RaiseFence {
        /// The new fence. Must not be from a later epoch or term than the entry.
        key: ObjectKey,
    },
    /// Replaces [`crate::ClusterMetadata::cluster_map`].
    SetClusterMap(bytes::Bytes),
    /// Replaces manifest entries and queues their objects for deletion. Accepted only at the expected
    /// `manifest_version`, and if the new key meets the conditions of [`Self::CommitObject`].
    ReplaceObjects(Box<Replacement>),
    /// Removes deleted objects from the delete queue. Accepted only if they are its first entries.
    CompleteDeletions {
        /// The queue index of `keys[0]`.
        first_index: u64,
        /// The objects.
        keys: Vec<ObjectKey>,
    },
    /// Deletes rows that [`crate::list_garbage_keys`] returned.
    PurgeRows {
        /// The row keys.
        keys: Vec<Bytes>,
    },
    /// Indexes one run of a lost cluster's object. Accepted only if it is the next one.
    RestoreRun(Box<RestoredRun>),
    /// Adds the copy of a lost cluster's object to the manifest, after all of its runs.
    RestoreObject {
        /// The copy.
        object: ObjectDescriptor,
        /// The number of its runs.
        run_count: u64,
    },
    /// Ends a restore, and so admits clients.
    FinishRestore {
        /// New stream IDs are above those of this many epochs.
        used_epoch_count: u32,
    },
    /// Starts an epoch after a forced recovery. Later object keys and stream IDs carry it. Each stream of
    /// an earlier epoch may have lost its tail, and is closed by the next entry that names it.
    StartEpoch {
        /// Above every earlier epoch of the cluster.
        epoch: u32,
    },
    /// Replaces [`crate::ClusterMetadata::heartbeat_chain`].
    SetHeartbeatChain(Bytes),
    /// Only saves the entry's service time, from which the next leader continues.
    SaveServiceTime,
    /// Keeps a stream from timing out within `delay_ms`, because one of its requests is delayed.
    PostponeTimers {
        /// The stream.
        name: StreamName,
        /// Whether the request would also restart a writer timeout.
        is_write: bool,
        /// Counts from the entry's time.
        delay_ms: u32,
    },
    /// Raises [`crate::GroupHeader::cluster_version`]. A replica whose binary lacks the version stops here.
    ActivateVersion(ClusterVersion),
    /// Makes later stream IDs greater than this one. See [`crate::choose_epoch_start_id`].
    /// It follows the activation of [`ClusterVersion::FIRST_GATED`].
    ReserveStreamIds(tailwater_types::StreamId),
    /// Replaces the time until which tails may be open. The stream's `Stream-TTL` counts from it at the earliest.
    HoldTtl {
        /// The stream.
        name: StreamName,
        /// Its incarnation. Another one stays unchanged.
        stream_id: StreamId,
        /// May be before the previous value.
        end_time: ServiceMillis,
        /// Whether the entry also has the effect of [`Self::Renew`].
        renews_ttl: bool,
    },
    /// A step of the row archive.
    Archive(Box<ArchiveCommand>),
    /// A client's operation on a name that had no local row. If the name resolves to the lookup's record, that
    /// stream is revived first.
    StreamAfterLookup(Box<(StreamCommand, ArchiveLookup)>),
}

/// The payload of a log entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogRecord {
    /// The time at which the leader proposed the entry.
    pub time: GroupTime,
    /// The change.
    pub command: Command,
}

impl LogRecord {
    /// Returns the client's operation, if this is one.
    pub fn get_stream_command(&self) -> Option<&StreamCommand> {
        match &self.command {
            Command::Stream(command) => Some(command),
            Command::StreamAfterLookup(write) => Some(&write.0),
            _ => None,
        }
    }

    /// Appends the wall time, the command and, if there is a service time, its distance from the wall time
    /// and its spread, unless that is zero.
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        encode_record(self.time, &self.command, output);
    }

    /// Like [`Self::encode_into`] for a [`Command::Stream`] whose `command` is borrowed.
    pub fn encode_write_into(time: GroupTime, command: &StreamCommand, output: &mut Vec<u8>) {
        /// Has the first variant of [`Command`].
        #[derive(Serialize)]
        enum BorrowedCommand<'a> {
            Stream(&'a StreamCommand),
        }
        encode_record(time, &BorrowedCommand::Stream(command), output);
    }

    /// Returns the output of [`Self::encode_into`].
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        self.encode_into(&mut output);
        output.into()
    }

    /// Decodes the output of [`Self::encode_into`].
    pub fn decode(mut input: &[u8]) -> Result<Self, codec::DecodeError> {
        let (wall, command): (QuorumTime, Command) = codec::decode_next(&mut input)?;
        Ok(Self { time: decode_time(wall, input)?, command })
    }

    /// Returns the name in the [`Self::get_stream_command`] of an encoded record, without decoding the rest.
    #[inline]
    pub fn peek_stream_name(mut input: &[u8]) -> Option<&[u8]> {
        /// The indexes of [`Command::Stream`] and [`Command::StreamAfterLookup`].
        const VARIANT_INDEXES: [u32; 2] = [0, 21];
        let (_, command_index) = codec::decode_next::<(QuorumTime, u32)>(&mut input).ok()?;
        VARIANT_INDEXES.contains(&command_index).then(|| codec::decode_next(&mut input).ok())?
    }
}

/// A [`LogRecord`] of an append without a precondition, whose bytes stay in the log entry.
pub(crate) struct AppendRecord<'a> {
    pub time: GroupTime,
    pub name: StreamName,
    pub session: Option<SessionTag>,
    pub condition: Option<IncarnationCondition>,
    pub append: Append<&'a [u8]>,
}

impl<'a> AppendRecord<'a> {
    /// The indexes of [`Command::Stream`] and of [`tailwater_types::Operation::Append`].
    const VARIANT_INDEXES: (u32, u32) = (0, 1);

    /// Returns `None` for another command, or if `input` is not the output of [`LogRecord::encode_into`].
    #[inline]
    pub fn decode(mut input: &'a [u8]) -> Option<Self> {
        let (wall, command_index) = codec::decode_next::<(QuorumTime, u32)>(&mut input).ok()?;
        (command_index == Self::VARIANT_INDEXES.0).then_some(())?;
        let name = codec::decode_next(&mut input).ok()?;
        let (tags, operation_index) = codec::decode_next::<(CommandTags, u32)>(&mut input).ok()?;
        let (session, condition) = tags.into_parts();
        (operation_index == Self::VARIANT_INDEXES.1).then_some(())?;
        let append = codec::decode_next(&mut input).ok()?;
        Some(Self { time: decode_time(wall, input).ok()?, name, session, condition, append })
    }
}

/// `suffix` is what follows the command.
#[inline]
fn decode_time(wall: QuorumTime, mut suffix: &[u8]) -> Result<GroupTime, codec::DecodeError> {
    let lag_ms: Option<i64> = if suffix.is_empty() { None } else { Some(codec::decode_next(&mut suffix)?) };
    let service = lag_ms.map(|lag_ms| UnixMillis(wall.earliest.0.wrapping_sub(lag_ms.cast_unsigned())));
    let service_spread_ms = if suffix.is_empty() { 0 } else { codec::decode(suffix)? };
    Ok(GroupTime { wall, service, service_spread_ms })
}

fn encode_record(time: GroupTime, command: &impl Serialize, output: &mut Vec<u8>) {
    codec::encode_into(&(time.wall, command), output);
    if let Some(service) = time.service {
        codec::encode_into(&time.wall.earliest.0.wrapping_sub(service.0).cast_signed(), output);
        if time.service_spread_ms > 0 {
            codec::encode_into(&time.service_spread_ms, output);
        }
    }
}

/// The effects of one applied entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Applied<T> {
    /// The answer to the proposer.
    pub result: T,
    /// The event for the stream's subscribers.
    pub event: Option<(StreamId, TailEvent)>,
}

impl<T> Applied<T> {
    /// Converts the result, and keeps the event.
    pub fn map_result<U>(self, convert: impl FnOnce(T) -> U) -> Applied<U> {
        Applied { result: convert(self.result), event: self.event }
    }
}

/// The answer to a [`Command::Stream`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum WriteResult {
    /// The answer is known.
    Outcome(Outcome),
    /// The append is a duplicate whose receipt is in a checkpointed fragment or an object.
    NeedsReceipt(ReceiptQuery),
    /// The name has no local row, and may be archived. The entry has had no effect, not even on its session: repeat it
    /// as a [`Command::StreamAfterLookup`].
    NeedsArchive,
}

impl From<Result<Outcome, StreamError>> for WriteResult {
    fn from(result: Result<Outcome, StreamError>) -> Self {
        Self::Outcome(result.unwrap_or_else(Outcome::Rejected))
    }
}

/// Asks for the end offset of an earlier idempotent append.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReceiptQuery {
    /// The stream's name.
    pub name: StreamName,
    /// The incarnation.
    pub stream_id: StreamId,
    /// The group's epoch. A receipt never changes within one.
    pub group_epoch: u32,
    /// A checkpoint before this run's commit can lack a receipt that an eviction has dropped from memory.
    pub min_archive_run_id: crate::archive::ArchiveRunId,
    /// Whether the group was restored. A checkpoint before the end of that restore can lack a restored receipt.
    pub is_restored: bool,
    /// The retried producer tuple.
    pub producer: ProducerTuple,
    /// The answer, except for `end.offset`.
    pub acknowledgement: Acknowledgement,
    /// The producer's current epoch, if it has fenced the tuple. Such a tuple may have no receipt.
    pub fencing_epoch: Option<u64>,
    /// Whether the stream is from an earlier release or from a restore, so that an ended epoch may have no page row.
    pub may_lack_index: bool,
}

impl ReceiptQuery {
    /// Returns the answer to the retry, given the `end_offset` of its receipt.
    pub fn build_outcome(&self, end_offset: StreamOffset) -> Outcome {
        let mut acknowledgement = self.acknowledgement;
        acknowledgement.end.offset = end_offset;
        self.build_refusal(Some(acknowledgement.end)).unwrap_or(Outcome::Duplicate(acknowledgement))
    }

    /// Returns the answer to the retry if its tuple is fenced.
    pub fn build_refusal(&self, original_end: Option<OffsetToken>) -> Option<Outcome> {
        Some(Outcome::Rejected(StreamError::StaleEpoch { current_epoch: self.fencing_epoch?, original_end }))
    }
}
