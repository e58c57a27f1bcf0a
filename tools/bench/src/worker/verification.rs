//! Checks of delivered bytes and of offsets, and the measurement of deliveries.

use std::num::NonZeroU64;

use smallvec::SmallVec;
use tailwater_sse::SseItem;
use xxhash_rust::xxh3::xxh3_64;

use super::reader::{Purpose, ReadState};
use super::stream::{Append, get_traffic_report};
use super::{SECOND, Worker};
use crate::content::{ContentFormat, InterleavedVerifier};
use crate::http::{HeaderValue, ResponseHead, parse_decimal};
use crate::options::OffsetFormat;
use crate::stream_key::{StreamKey, StreamKind};

/// A reader's position. Bytes are committed when the offset that follows them arrives; after a disconnect,
/// uncommitted bytes are read again.
pub struct ReadCursor {
    pub key: StreamKey,
    pub committed_position: u64,
    pub received_position: u64,
    /// The server's token for `committed_position`.
    pub offset: HeaderValue,
    /// The `Stream-Cursor` to echo.
    pub cache_cursor: SmallVec<[u8; 16]>,
    pub is_closed: bool,
    /// Whether `received_position` is inside the string of a JSON message.
    is_in_message: bool,
    interleaved_verifier: Option<Box<InterleavedVerifier>>,
}

impl ReadCursor {
    pub fn new(key: StreamKey) -> Self {
        Self {
            key,
            committed_position: 0,
            received_position: 0,
            offset: HeaderValue::from_slice(b"-1"),
            cache_cursor: SmallVec::new(),
            is_closed: false,
            is_in_message: false,
            interleaved_verifier: (key.kind == StreamKind::Shared).then(Box::default),
        }
    }

    pub fn discard_uncommitted_bytes(&mut self) {
        (self.received_position, self.is_in_message) = (self.committed_position, false);
        if let Some(verifier) = &mut self.interleaved_verifier {
            verifier.truncate(self.committed_position);
        }
    }
}

impl Worker<'_> {
    pub(super) fn verify_acknowledged_offset(
        &mut self,
        stream_index: usize,
        sequence: u32,
        head: &ResponseHead,
    ) {
        let is_serial = self.run.workload.get_max_in_flight() == 1;
        let stream = &mut self.streams[stream_index];
        let (offset, is_shared) = (&head.next_offset, stream.writer_index.is_some());
        let is_correct = match self.run.client.offsets {
            OffsetFormat::Bytes => {
                let append = stream.get_append_mut(sequence).expect("unacknowledged append is retained");
                parse_position(offset).is_some_and(|position| {
                    if is_shared {
                        match_fingerprint(append, position)
                    } else {
                        position == append.end_position
                    }
                })
            }
            // The protocol does not require an offset in the response to a duplicate.
            OffsetFormat::Opaque if offset.is_empty() => head.status == 204,
            // The offset is the stream's tail, which may include concurrent appends.
            OffsetFormat::Opaque if is_shared || !is_serial => true,
            OffsetFormat::Opaque => {
                let last_offset = stream.last_offset.get_or_insert_default();
                let is_increasing = **last_offset < *offset;
                last_offset.as_mut().clone_from(offset);
                let append = stream.get_append_mut(sequence).expect("unacknowledged append is retained");
                is_increasing && match_fingerprint(append, xxh3_64(offset))
            }
        };
        if !is_correct {
            let offset = String::from_utf8_lossy(offset);
            self.report.add_violation(
                "wrong_acknowledgement",
                &format!("{}: append {sequence} acknowledged with wrong offset {offset:?}", stream.key),
            );
        }
    }

    /// Verifies a part of a response body, which is either plain content or server-sent events.
    pub(super) fn verify_body(&mut self, index: usize, bytes: &[u8]) -> Result<(), String> {
        let ReadState::Events(parser) = &mut self.readers[index].state else {
            return self.verify_content(index, bytes);
        };
        let mut parser = std::mem::take(parser);
        let result = parser.parse_items(bytes, &mut |item| match item {
            SseItem::Data(content) => self.verify_content(index, content),
            SseItem::End => Ok(()),
            SseItem::Control(control) => {
                let cache_cursor = control.stream_cursor.unwrap_or_default().as_bytes();
                self.commit_read(
                    index,
                    control.stream_next_offset.as_bytes(),
                    cache_cursor,
                    control.stream_closed,
                )
            }
        });
        self.readers[index].state = ReadState::Events(parser);
        result
    }

    fn verify_content(&mut self, index: usize, content: &[u8]) -> Result<(), String> {
        let cursor = &mut self.readers[index].cursor;
        if self.run.corpus.format == ContentFormat::Json {
            let (seed, position) = (cursor.key.get_seed(), cursor.received_position);
            let result = self.run.corpus.verify_messages(seed, position, &mut cursor.is_in_message, content);
            cursor.received_position =
                result.map_err(|position| format!("wrong byte at position {position}"))?;
            return Ok(());
        } else if let Some(verifier) = &mut cursor.interleaved_verifier {
            verifier.add_bytes(content);
        } else if let Some(position) =
            self.run.corpus.find_mismatch(cursor.key.get_seed(), cursor.received_position, content)
        {
            return Err(format!("wrong byte at position {position}"));
        }
        cursor.received_position += content.len() as u64;
        Ok(())
    }

    /// Handles the offset that follows the bytes received so far.
    pub(super) fn commit_read(
        &mut self,
        index: usize,
        offset: &[u8],
        cache_cursor: &[u8],
        is_closed: bool,
    ) -> Result<(), String> {
        let cursor = &mut self.readers[index].cursor;
        let position = cursor.received_position;
        let is_offset_correct = match self.run.client.offsets {
            OffsetFormat::Bytes => parse_position(offset) == Some(position),
            OffsetFormat::Opaque if cursor.committed_position == 0 => !offset.is_empty(),
            OffsetFormat::Opaque if position == cursor.committed_position => offset >= &cursor.offset[..],
            OffsetFormat::Opaque => offset > &cursor.offset[..],
        };
        if !is_offset_correct {
            return Err(format!("wrong offset {:?} after {position} bytes", String::from_utf8_lossy(offset)));
        }
        self.report.verified_bytes += position - cursor.committed_position;
        (cursor.committed_position, cursor.is_closed) = (position, is_closed);
        cursor.offset = HeaderValue::from_slice(offset);
        cursor.cache_cursor = SmallVec::from_slice(cache_cursor);
        if cursor.interleaved_verifier.is_some() {
            self.deliver_records(index)
        } else {
            self.deliver_appends(index)
        }
    }

    /// Records the appends that a tail has now received completely.
    fn deliver_appends(&mut self, index: usize) -> Result<(), String> {
        let Purpose::Tail { stream_index, mut next_sequence } = self.readers[index].purpose else {
            return Ok(());
        };
        let position = self.readers[index].cursor.committed_position;
        let stream = &self.streams[stream_index as usize];
        if position > stream.sent_length {
            return Err(format!("received {position} bytes, but only {} were sent", stream.sent_length));
        }
        while let Some(append) = self.streams[stream_index as usize].get_append_mut(next_sequence)
            && append.end_position <= position
        {
            let is_comparable =
                self.run.client.offsets == OffsetFormat::Opaque && append.end_position == position;
            if is_comparable && !match_fingerprint(append, xxh3_64(&self.readers[index].cursor.offset)) {
                return Err(format!("offset at position {position} differs from the acknowledged one"));
            }
            let scheduled_time = append.scheduled_time;
            self.record_delivery(index, scheduled_time);
            next_sequence += 1;
        }
        let (reader, stream) = (&mut self.readers[index], &mut self.streams[stream_index as usize]);
        reader.purpose = Purpose::Tail { stream_index, next_sequence };
        stream.delivered_count = next_sequence;
        if reader.cursor.is_closed
            && !next_sequence.checked_sub(1).is_some_and(|last| stream.is_closed_by(last))
        {
            return Err(format!("reported as closed at position {position}"));
        }
        Ok(())
    }

    /// Verifies the new records of a stream with many writers, and matches them to their appends.
    fn deliver_records(&mut self, index: usize) -> Result<(), String> {
        let cursor = &mut self.readers[index].cursor;
        let verifier = cursor.interleaved_verifier.as_mut().expect("stream has many writers");
        let records = verifier.take_records(&self.run.corpus, cursor.key.get_seed());
        let records = records.map_err(|position| format!("wrong record at position {position}"))?;
        if !matches!(self.readers[index].purpose, Purpose::Tail { .. }) {
            return Ok(());
        }
        for record in records {
            let describe_record =
                |problem| format!("record that ends at position {} {problem}", record.stream_position);
            let stream_index = self.shared_writers.get(usize::from(record.writer_index));
            let stream =
                &mut self.streams[*stream_index.ok_or_else(|| describe_record("has an unknown writer"))?];
            let append = stream.get_append_mut(stream.delivered_count);
            let append = append.filter(|append| append.end_position == record.writer_length);
            let append = append.ok_or_else(|| describe_record("was not sent"))?;
            if self.run.client.offsets == OffsetFormat::Bytes
                && !match_fingerprint(append, record.stream_position)
            {
                return Err(describe_record("was acknowledged with another offset"));
            }
            let scheduled_time = append.scheduled_time;
            stream.delivered_count += 1;
            stream.remove_completed_appends();
            self.record_delivery(index, scheduled_time);
        }
        Ok(())
    }

    fn record_delivery(&mut self, index: usize, scheduled_time: u64) {
        let reader = &self.readers[index];
        // Saturating, because the viral stream's producer may be on a machine whose clock is ahead.
        let latency = self.now.saturating_sub(scheduled_time.max(reader.resume_time));
        let traffic = get_traffic_report(&mut self.report, reader.cursor.key);
        traffic.delivered_appends += 1;
        let is_measured = self.measured_interval.contains(&scheduled_time);
        if is_measured {
            traffic.delivery.record_latency(latency);
        }
        if reader.cursor.key.kind == StreamKind::Viral {
            return;
        }
        let endpoint = &mut self.endpoint_reports[usize::from(reader.endpoint_index)];
        if is_measured {
            endpoint.delivery.record_latency(latency);
        }
        if let Some(elapsed) = self.now.checked_sub(self.start_time) {
            let second = (elapsed / SECOND) as usize;
            endpoint.count_delivery(second, latency);
            self.report.get_timeline_second(second).delivery.record_latency(latency);
        }
    }

    pub(super) fn finish_catch_up(&mut self, index: usize) -> Result<(), String> {
        let reader = &self.readers[index];
        let Purpose::CatchUp { minimum_length, maximum_length, scheduled_time } = reader.purpose else {
            return Ok(());
        };
        let length = reader.cursor.committed_position;
        if length < minimum_length {
            return Err(format!("ends after {length} bytes, but {minimum_length} were acknowledged"));
        }
        if length > maximum_length {
            return Err(format!("has {length} bytes, but only {maximum_length} were sent"));
        }
        if reader.cursor.interleaved_verifier.as_ref().is_some_and(|verifier| verifier.has_partial_record()) {
            return Err(format!("ends within a record, after {length} bytes"));
        }
        self.last_progress_time = self.now;
        match scheduled_time {
            None => self.report.read_back_stream_count += 1,
            Some(time) if self.measured_interval.contains(&time) => {
                self.report.history_complete.record_latency(self.now - time)
            }
            Some(_) => {}
        }
        Ok(())
    }
}

/// Parses the trailing digits of an offset token.
fn parse_position(offset: &[u8]) -> Option<u64> {
    parse_decimal(offset.rsplit(|byte| !byte.is_ascii_digit()).next()?)
}

/// Stores the first fingerprint of an append's end offset, and compares later ones with it.
fn match_fingerprint(append: &mut Append, fingerprint: u64) -> bool {
    let fingerprint = NonZeroU64::new(fingerprint).unwrap_or(NonZeroU64::MAX);
    *append.offset_fingerprint.get_or_insert(fingerprint) == fingerprint
}
