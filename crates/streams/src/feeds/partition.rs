//! The streams that receive a feed's events: their creation, the deduplication of deliveries, and trimming by age.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::{
    Append, EventMessage, EventPosition, Expiry, FEED_CONTENT_TYPE, FeedSerial, GroupId, PartitionStep,
    StreamError, StreamId, StreamName, StreamOffset, UnixMillis,
};

use super::FeedState;
use crate::rows::StreamRow;
use crate::transition::Transition;

/// The feeds' streams never expire. This is the last day of the year 9999.
pub(super) const FAR_EXPIRY: Expiry = Expiry::At(UnixMillis(253_402_214_400_000));
/// An event is trimmed at most two of these intervals late.
const INTERVALS_PER_RETENTION: u64 = 16;
const MIN_MAINTENANCE_INTERVAL_MS: u64 = 1000;

/// One partition stream of this group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Partition {
    pub serial: FeedSerial,
    pub name: StreamName,
    pub stream_id: StreamId,
    /// When the stream is next trimmed, and gets a mark.
    pub maintenance_time: UnixMillis,
    /// Upper bounds of the times by which the bytes before these offsets were appended. The offsets ascend.
    marks: VecDeque<(UnixMillis, StreamOffset)>,
    /// The last stored event of each source group.
    last_positions: BTreeMap<GroupId, EventPosition>,
}

impl StreamRow {
    pub(super) fn has_feed_content_type(&self) -> bool {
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
            PartitionStep::Maintain { gap_message } => self.maintain_partition(row, serial, gap_message),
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
        let last_positions = &mut partition.expect("the stream accepts deliveries").last_positions;
        let mut data = Vec::new();
        for message in messages {
            if last_positions.get(&message.group) < Some(&message.position) {
                last_positions.insert(message.group, message.position);
                data.extend_from_slice(&message.data);
            }
        }
        if !data.is_empty() {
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
        let retention_ms = u64::from(outbox.feed.config.retention_seconds) * 1000;
        let follows_loss = outbox.is_interrupted || needs_synchronization;
        if !row.as_ref().is_some_and(|stream| state.accepts_deliveries(serial, stream)) {
            self.open_partition(row, serial, if follows_loss { gap_message } else { &[] })?;
        }
        self.trim_partition(row.as_mut().expect("the partition is open"), retention_ms)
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
            maintenance_time: UnixMillis::ZERO,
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

    fn trim_partition(&mut self, stream: &mut StreamRow, retention_ms: u64) -> Result<(), StreamError> {
        let time = self.time.wall;
        let interval_ms = (retention_ms / INTERVALS_PER_RETENTION).max(MIN_MAINTENANCE_INTERVAL_MS);
        let state = self.get_feed_state();
        state.erasure_delay_ms = state.erasure_delay_ms.max(retention_ms + 2 * interval_ms);
        let partition = (state.partitions.iter_mut()).find(|partition| {
            partition.stream_id == stream.stream_id && partition.maintenance_time <= time.earliest
        });
        let Some(Partition { marks, maintenance_time, .. }) = partition else { return Ok(()) };
        *maintenance_time = time.earliest.saturating_add(interval_ms);
        // A mark from a clock that was far ahead is replaced by this one.
        marks.retain(|&(mark_time, _)| mark_time <= time.get_latest());
        if marks.back().map_or(stream.lifecycle.start_offset, |&(_, offset)| offset) < stream.tail_offset {
            marks.push_back((time.get_latest(), stream.tail_offset));
        }
        let due_count =
            marks.partition_point(|(mark_time, _)| mark_time.saturating_add(retention_ms) <= time.earliest);
        let Some((_, offset)) = marks.drain(..due_count).next_back() else { return Ok(()) };
        self.trim_stream(stream, stream.build_token(offset)).map(drop)
    }

    pub(super) fn get_feed_state(&mut self) -> &mut FeedState {
        self.header.feeds.get_or_insert_default()
    }
}
