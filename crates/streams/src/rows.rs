//! Row values and their versioned encoding.

use std::io;
use std::ops::Range;

use bytestring::ByteString;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tailwater_types::{
    Expiry, MediaType, MetadataVersion, OffsetToken, ProducerTuple, SegmentId, StreamError, StreamId,
    StreamInfo, StreamOffset, UnixMillis, codec,
};

use crate::GroupTime;
use crate::buffer::BufferId;
use crate::descriptor::Lifecycle;
use crate::extension::Extension;
use crate::keys::{self, RowKey};
use crate::segment_index::SegmentIndex;

/// The first byte of every value.
const FORMAT_VERSION: u8 = 1;
/// A stream's first producers are in its row. Each later one has its own row.
const MAX_INLINE_PRODUCER_COUNT: usize = 4;

pub(crate) fn encode_value(value: &impl Serialize, output: &mut Vec<u8>) {
    output.push(FORMAT_VERSION);
    codec::encode_into(value, output);
}

pub(crate) fn decode_value<'a, T: Deserialize<'a>>(encoded: &'a [u8]) -> io::Result<T> {
    let cause = match encoded.split_first() {
        Some((&FORMAT_VERSION, body)) => match codec::decode(body) {
            Ok(value) => return Ok(value),
            Err(error) => error.to_string(),
        },
        Some((version, _)) => format!("row format version is {version}; expected {FORMAT_VERSION}"),
        None => "row value is empty".to_owned(),
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, cause))
}

/// A `Content-Type` value. The common ones take one byte.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ContentType {
    OctetStream,
    Json,
    PlainText,
    PlainTextUtf8,
    Other(Box<str>),
}

impl ContentType {
    pub fn new(text: &str) -> Self {
        [Self::OctetStream, Self::Json, Self::PlainText, Self::PlainTextUtf8]
            .into_iter()
            .find(|common| *common.get_text() == *text)
            .unwrap_or_else(|| Self::Other(text.into()))
    }

    pub fn get_text(&self) -> ByteString {
        ByteString::from_static(match self {
            Self::OctetStream => "application/octet-stream",
            Self::Json => "application/json",
            Self::PlainText => "text/plain",
            Self::PlainTextUtf8 => "text/plain; charset=utf-8",
            Self::Other(text) => return ByteString::from(&**text),
        })
    }

    pub fn has_media_type(&self, media_type: &MediaType) -> bool {
        match self {
            Self::OctetStream => matches!(media_type, MediaType::OctetStream),
            Self::Json => matches!(media_type, MediaType::Json),
            Self::PlainText | Self::PlainTextUtf8 => matches!(media_type, MediaType::PlainText),
            Self::Other(text) => media_type.matches_content_type(text),
        }
    }
}

/// One producer's state on one stream, in its current epoch.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Producer {
    pub id: SmallVec<[u8; 40]>,
    pub epoch: u64,
    /// The highest accepted sequence number.
    pub sequence: u64,
    /// The receipt of `sequence`.
    pub end_offset: StreamOffset,
    /// The segments that hold the latest receipts. Earlier entries are in page rows. Empty only after a
    /// fence or a claim, until `epoch` has its first append. `sequence` is then the claim's request ID or zero, and
    /// `end_offset` has no meaning.
    pub segments: SegmentIndex,
    /// The newest receipt buffer of this epoch. Local to the replica.
    #[serde(skip)]
    pub last_buffer: BufferId,
}

impl Producer {
    /// Returns the sequence number of the next append in `epoch`.
    #[inline]
    pub fn get_next_sequence(&self) -> u64 {
        if self.segments.is_empty() { 0 } else { self.sequence + 1 }
    }

    /// Returns whether `tuple` is stored or fenced, so that its append changes nothing.
    #[inline]
    pub fn has_passed_tuple(&self, tuple: &ProducerTuple) -> bool {
        (tuple.epoch, tuple.sequence) < (self.epoch, self.get_next_sequence())
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.segments.get_heap_bytes() + if self.id.spilled() { self.id.capacity() } else { 0 }
    }
}

/// The current incarnation of a stream name.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StreamRow {
    pub stream_id: StreamId,
    pub content_type: ContentType,
    pub expiry: Expiry,
    pub lifecycle: Lifecycle,
    pub tail_offset: StreamOffset,
    /// With [`Expiry::IdleSeconds`], the committed deadline. Otherwise zero.
    pub idle_deadline: UnixMillis,
    /// The time in the key of the stream's expiry index row. At most [`Self::get_index_time`].
    pub indexed_time: UnixMillis,
    /// The last `Stream-Seq`.
    pub stream_sequence: Option<Vec<u8>>,
    /// The latest segments that hold a run of the stream. Earlier entries are in page rows.
    pub extents: SegmentIndex,
    /// Also set by the last sequence page of an ended epoch.
    pub has_extent_pages: bool,
    pub producers: SmallVec<[Producer; 1]>,
    #[serde(with = "crate::suffixed_option")]
    pub extension: Option<Box<Extension>>,
    /// The newest run buffer. Local to the replica.
    #[serde(skip)]
    pub last_buffer: BufferId,
}

impl StreamRow {
    /// Returns an empty, open stream that no index lists yet.
    pub fn new(stream_id: StreamId, content_type: ContentType, expiry: Expiry) -> Self {
        Self {
            stream_id,
            content_type,
            expiry,
            lifecycle: Lifecycle::default(),
            tail_offset: StreamOffset::ZERO,
            idle_deadline: UnixMillis::ZERO,
            indexed_time: UnixMillis::ZERO,
            stream_sequence: None,
            extents: SegmentIndex::default(),
            has_extent_pages: false,
            producers: SmallVec::new(),
            extension: None,
            last_buffer: 0,
        }
    }

    /// Returns the ID, unless the stream is an incomplete fork, which no client has seen.
    #[inline]
    pub fn get_published_id(&self) -> Option<StreamId> {
        (self.get_visibility() != tailwater_types::Visibility::Copying).then_some(self.stream_id)
    }

    pub fn get_info(&self) -> StreamInfo {
        StreamInfo {
            stream_id: self.stream_id,
            content_type: self.content_type.get_text(),
            start_offset: self.lifecycle.start_offset,
            tail_offset: self.tail_offset,
            close_reason: self.lifecycle.close_reason,
            expiry: self.expiry,
            writer_timeout_seconds: self.get_writer_timeout(),
            lineage: self.get_lineage().clone(),
        }
    }

    pub fn build_token(&self, offset: StreamOffset) -> OffsetToken {
        OffsetToken { stream_id: self.stream_id, offset }
    }

    /// Returns the offset of `token` if it belongs to this incarnation and is not after the tail.
    pub fn resolve_token(&self, token: OffsetToken) -> Result<StreamOffset, StreamError> {
        if !self.get_lineage().accepts_token(self.stream_id, token) {
            Err(StreamError::IncarnationMismatch)
        } else if token.offset > self.tail_offset {
            Err(StreamError::OffsetBeyondTail(self.build_token(self.tail_offset)))
        } else {
            Ok(token.offset)
        }
    }

    pub fn find_inline_producer(&self, producer_id: &[u8]) -> Option<usize> {
        self.producers.iter().position(|producer| *producer.id == *producer_id)
    }

    /// `spilled_producer` is the row of `producer_id`, if that producer cannot be in this row.
    pub fn find_producer<'a>(
        &'a self,
        spilled_producer: Option<&'a Option<Producer>>,
        producer_id: &str,
    ) -> Option<&'a Producer> {
        match spilled_producer {
            Some(row) => row.as_ref(),
            None => self.find_inline_producer(producer_id.as_bytes()).map(|index| &self.producers[index]),
        }
    }

    /// Returns whether the state of `producer_id`, if any, is in a row of its own.
    pub fn is_producer_spilled(&self, producer_id: &[u8]) -> bool {
        self.producers.len() == MAX_INLINE_PRODUCER_COUNT && self.find_inline_producer(producer_id).is_none()
    }

    /// Returns false only if the stream has no page or producer row. A producer has a page only if
    /// the stream has more extents than one row holds, or one of its epochs has ended.
    pub fn has_spilled_rows(&self) -> bool {
        self.producers.len() == MAX_INLINE_PRODUCER_COUNT || self.has_extent_pages
    }

    /// Returns the time under which an up-to-date expiry index lists the stream.
    pub fn get_index_time(&self) -> UnixMillis {
        match self.expiry {
            Expiry::Retention => self.lifecycle.last_append_time,
            Expiry::IdleSeconds(_) => self.get_ttl_deadline(),
            Expiry::At(deadline) => deadline,
        }
    }

    /// Restarts the retention period and the stream's timer.
    #[inline]
    pub fn record_activity(&mut self, time: GroupTime) {
        self.lifecycle.last_append_time =
            self.lifecycle.last_append_time.max(time.get_timer_bounds().get_latest());
    }

    /// Returns whether the deadline has passed. Without `retention_ms`, retention has no deadline.
    pub fn is_expired(&self, time: GroupTime, retention_ms: Option<u64>) -> bool {
        let (time, delay_ms) = match self.expiry {
            Expiry::Retention => (time.get_timer_bounds(), retention_ms),
            Expiry::IdleSeconds(_) => (time.get_timer_bounds(), Some(0)),
            Expiry::At(_) => (time.wall, Some(0)),
        };
        delay_ms.is_some_and(|delay_ms| self.get_index_time().saturating_add(delay_ms) <= time.earliest)
            && self.get_visibility() == tailwater_types::Visibility::Visible
    }

    /// Returns whether less than one `Stream-TTL` remains.
    pub fn needs_renewal(&self, time: GroupTime) -> bool {
        self.expires_within(time, 100)
    }

    /// Returns whether less than 107% of `Stream-TTL` remains. A tail or a download continues for 5% of the TTL and
    /// a round trip before its next renewal, which a crash of its node can prevent.
    pub fn needs_renewal_for_read(&self, time: GroupTime) -> bool {
        self.expires_within(time, 107)
    }

    fn expires_within(&self, time: GroupTime, ttl_percent: u64) -> bool {
        matches!(self.expiry, Expiry::IdleSeconds(seconds)
            if self.idle_deadline < time.get_timer_bounds().get_latest().saturating_add(seconds.saturating_mul(10 * ttl_percent)))
    }

    /// Moves the deadline to one `Stream-TTL` plus 10% after `time`, so that most reads need no renewal.
    pub fn renew_deadline(&mut self, time: GroupTime) {
        if let Expiry::IdleSeconds(seconds) = self.expiry {
            self.idle_deadline = self
                .idle_deadline
                .max(Self::get_idle_deadline(time.get_timer_bounds().get_latest(), seconds));
        }
    }

    pub fn get_idle_deadline(renewal_time: UnixMillis, ttl_seconds: u64) -> UnixMillis {
        renewal_time.saturating_add(ttl_seconds.saturating_mul(1100))
    }

    pub fn get_heap_bytes(&self) -> usize {
        let content_type_bytes = match &self.content_type {
            ContentType::Other(text) => text.len(),
            _ => 0,
        };
        let producer_count = if self.producers.spilled() { self.producers.capacity() } else { 0 };
        content_type_bytes
            + self.extension.as_deref().map_or(0, Extension::get_heap_bytes)
            + self.stream_sequence.as_ref().map_or(0, Vec::capacity)
            + self.extents.get_heap_bytes()
            + producer_count * size_of::<Producer>()
            + self.producers.iter().map(Producer::get_heap_bytes).sum::<usize>()
    }
}

/// Records that stored bytes of a stream have become garbage.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// The segment whose descriptor records the removal.
    pub segment_id: SegmentId,
    /// The incarnation.
    pub stream_id: StreamId,
    /// Lower bound of the time of the removal.
    pub time: UnixMillis,
    /// What the removal added to [`crate::GroupHeader::removed_bytes`].
    pub byte_count: u64,
    /// What was removed.
    pub kind: TombstoneKind,
    /// The extents that were in the stream's row. Earlier ones are in page rows.
    pub extents: SegmentIndex,
}

/// What a [`Tombstone`] removed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TombstoneKind {
    /// Only in rows of earlier versions: like [`Self::DeletedByName`], but the stream may have had any name.
    Deleted {
        /// Whether the stream may have page or producer rows, which are garbage too.
        has_spilled_rows: bool,
    },
    /// A prefix of the stream. Its receipts remain in use.
    Trimmed {
        /// The removed bytes. Earlier trims have their own tombstones.
        range: Range<StreamOffset>,
    },
    /// The whole stream, by deletion or expiry.
    DeletedByName {
        /// Whether the stream may have page or producer rows, which are garbage too.
        has_spilled_rows: bool,
        /// The hash of the stream's name. Absent for an incomplete fork, which no client has seen.
        name_hash: Option<u64>,
    },
    /// Attributes that an update or a soft deletion has replaced.
    ReplacedAttributes {
        /// The segment that holds them.
        segment_id: SegmentId,
        /// The version of their replacement.
        new_version: MetadataVersion,
    },
}

impl Tombstone {
    /// A stream's trims sort in the order of their creation, and its deletion sorts last.
    pub(crate) fn build_key(&self) -> RowKey {
        let key = keys::build_tombstone_prefix((self.segment_id, self.stream_id));
        match &self.kind {
            TombstoneKind::Trimmed { range } => key.add_number(range.start.0),
            TombstoneKind::ReplacedAttributes { new_version, .. } => {
                key.add_bytes(&[u8::MAX - 1]).add_number(new_version.0)
            }
            TombstoneKind::Deleted { .. } | TombstoneKind::DeletedByName { .. } => key.build_upper_bound(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reject_unknown_format_version() {
        let error = decode_value::<u8>(&[2, 0]).unwrap_err();
        assert_eq!(error.to_string(), "row format version is 2; expected 1");
    }
}
