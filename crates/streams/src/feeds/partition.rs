//! The streams that receive a feed's events: their creation, the deduplication of deliveries, and trimming by age.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::{
    Append, EventMessage, EventPosition, Expiry, FEED_CONTENT_TYPE, Feed, FeedSerial, GroupId, PartitionStep,
    StreamError, StreamId, StreamName, StreamOffset, UnixMillis,
};

use super::FeedState;
use crate::rows::StreamRow;
use crate::transition::Transition;

/// The feeds' streams never expire. This is the last day of the year 9999.
pub(super) const FAR_EXPIRY: Expiry = Expiry::At(UnixMillis(253_402_214_400_000));
/// An event is trimmed at most two of these intervals late.
const INTERVALS_PER_RETENTION: u64 = 16;
const MIN_TRIM_INTERVAL_MS: u64 = 1000;

/// How long a partition keeps an event, and how often it is trimmed.
#[derive(Clone, Copy)]
pub(super) struct Retention {
    duration_ms: u64,
    interval_ms: u64,
}

impl Retention {
    pub fn new(feed: &Feed, max_seconds: u32) -> Self {
        let duration_ms = u64::from(feed.config.retention_seconds.min(max_seconds)) * 1000;
        Self { duration_ms, interval_ms: (duration_ms / INTERVALS_PER_RETENTION).max(MIN_TRIM_INTERVAL_MS) }
    }
}

/// One partition stream of this group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Partition {
    pub serial: FeedSerial,
    pub name: StreamName,
    pub stream_id: StreamId,
    /// When the stream was last trimmed, and got a mark.
    trim_time: UnixMillis,
    /// Whether the stream has untrimmed bytes.
    has_events: bool,
    /// Upper bounds of the times by which the bytes before these offsets were appended. The offsets ascend.
    marks: VecDeque<(UnixMillis, StreamOffset)>,
    /// The last stored event of each source group.
    last_positions: BTreeMap<GroupId, EventPosition>,
}

impl Partition {
    /// A `trim_time` from a clock that was far ahead does not postpone the next trim.
    pub fn is_trim_due(&self, time: UnixMillis, retention: Retention) -> bool {
        self.has_events && time.0.abs_diff(self.trim_time.0) >= retention.interval_ms
    }
}

impl StreamRow {
    pub(crate) fn has_feed_content_type(&self) -> bool {
        self.content_type.get_text() == FEED_CONTENT_TYPE
    }
}

impl FeedState {
    fn holds_partition(&self, serial: FeedSerial, stream: &StreamRow) -> bool {
        self.partitions
            .iter()
            .any(|partition| (partition.serial, partition.stream_id) == (serial, stream.stream_id))
    }

    fn accepts_deliveries(&self, serial: FeedSerial, stream: &StreamRow) -> bool {
        self.holds_partition(serial, stream) && stream.lifecycle.close_reason.is_none()
    }
}

impl Transition<'_> {
    /// Applies [`tailwater_types::FeedStep::Partition`].
    pub fn apply_partition_step(
        &mut self,
        row: &mut Option<StreamRow>,
        serial: FeedSerial,
        step: &PartitionStep,
    ) -> Result<(), StreamError> {
        match step {
            PartitionStep::Maintain { gap_message, max_retention_seconds } => {
                self.maintain_partition(row, serial, gap_message, *max_retention_seconds)
            }
            PartitionStep::Deliver(messages) => self.deliver_messages(row, serial, messages),
        }
    }

    /// The deliveries of two leaders can overlap in part, so each message is judged by itself.
    fn deliver_messages(
        &mut self,
        row: &mut Option<StreamRow>,
        serial: FeedSerial,
        messages: &[EventMessage],
    ) -> Result<(), StreamError> {
        let state = self.get_feed_state();
        let stream = row
            .as_mut()
            .filter(|stream| state.accepts_deliveries(serial, stream))
            .ok_or(StreamError::NotFound)?;
        let partition = state.partitions.iter_mut().find(|partition| partition.stream_id == stream.stream_id);
        let Partition { last_positions, has_events, .. } = partition.expect("the stream accepts deliveries");
        let mut data = Vec::new();
        for message in messages {
            if last_positions.get(&message.group) < Some(&message.position) {
                last_positions.insert(message.group, message.position);
                data.extend_from_slice(&message.data);
            }
        }
        if !data.is_empty() {
            *has_events = true;
            let data = Bytes::from(data);
            self.store_append(
                stream,
                &Append { media_type: None, data, producer: None, stream_sequence: None, close: None },
            );
        }
        Ok(())
    }

    fn maintain_partition(
        &mut self,
        row: &mut Option<StreamRow>,
        serial: FeedSerial,
        gap_message: &[u8],
        max_retention_seconds: u32,
    ) -> Result<(), StreamError> {
        let needs_synchronization = self.header.needs_feed_synchronization();
        let state = self.get_feed_state();
        let Some(outbox) = state.find_active_outbox(serial) else {
            if row.as_ref().is_some_and(|stream| state.holds_partition(serial, stream)) {
                self.remove_stream(row);
            }
            self.forget_partition(serial);
            return Err(StreamError::NotFound);
        };
        let retention = Retention::new(&outbox.feed, max_retention_seconds);
        let follows_loss = outbox.is_interrupted || needs_synchronization;
        if !row.as_ref().is_some_and(|stream| state.accepts_deliveries(serial, stream)) {
            self.open_partition(row, serial, if follows_loss { gap_message } else { &[] })?;
        }
        self.trim_partition(row.as_mut().expect("the partition is open"), retention)
    }

    /// Replaces a stream that an earlier epoch or feed has left, but never a client's.
    fn open_partition(
        &mut self,
        row: &mut Option<StreamRow>,
        serial: FeedSerial,
        data: &[u8],
    ) -> Result<(), StreamError> {
        self.remove_if_expired(row, None);
        if row
            .as_ref()
            .is_some_and(|stream| stream.has_feed_content_type() && stream.check_visibility().is_ok())
        {
            self.remove_stream(row);
        }
        self.forget_partition(serial);
        if row.is_some() {
            return Err(StreamError::ConfigurationMismatch);
        }
        let stream = row.insert(self.build_row(FEED_CONTENT_TYPE, FAR_EXPIRY, StreamId(0)));
        let (name, stream_id) = (self.name.clone(), stream.stream_id);
        let partition = Partition {
            serial,
            name,
            stream_id,
            trim_time: UnixMillis::ZERO,
            has_events: !data.is_empty(),
            marks: VecDeque::new(),
            last_positions: BTreeMap::new(),
        };
        self.get_feed_state().partitions.push(partition);
        self.publish_stream(stream, data, None);
        Ok(())
    }

    fn forget_partition(&mut self, serial: FeedSerial) {
        let name = self.name;
        self.get_feed_state()
            .partitions
            .retain(|partition| (partition.serial, &partition.name) != (serial, name));
    }

    fn trim_partition(&mut self, stream: &mut StreamRow, retention: Retention) -> Result<(), StreamError> {
        let (time, Retention { duration_ms, interval_ms }) = (self.time.wall, retention);
        let state = self.get_feed_state();
        state.erasure_delay_ms = state.erasure_delay_ms.max(duration_ms + 2 * interval_ms);
        let partition = (state.partitions.iter_mut()).find(|partition| {
            partition.stream_id == stream.stream_id && partition.is_trim_due(time.earliest, retention)
        });
        let Some(Partition { marks, trim_time, has_events, .. }) = partition else { return Ok(()) };
        *trim_time = time.earliest;
        // A mark from a clock that was far ahead is replaced by this one.
        marks.retain(|&(mark_time, _)| mark_time <= time.get_latest());
        if marks.back().map_or(stream.lifecycle.start_offset, |&(_, offset)| offset) < stream.tail_offset {
            marks.push_back((time.get_latest(), stream.tail_offset));
        }
        let due_count =
            marks.partition_point(|(mark_time, _)| mark_time.saturating_add(duration_ms) <= time.earliest);
        let Some((_, offset)) = marks.drain(..due_count).next_back() else { return Ok(()) };
        *has_events = offset < stream.tail_offset;
        self.trim_stream(stream, stream.build_token(offset)).map(drop)
    }

    pub(super) fn get_feed_state(&mut self) -> &mut FeedState {
        self.header.feeds.get_or_insert_default()
    }
}
