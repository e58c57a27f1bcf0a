//! Receives the frames that carry requests: HEADERS, CONTINUATION and DATA.

use std::borrow::Cow;

use super::{
    CONNECTION_WINDOW_BYTES, ConnectionError, Http2Session, Phase, ResponseState, STREAM_WINDOW_BYTES,
    Stream, head, write_goaway,
};
use crate::frame::{self, Frame};
use crate::{
    FieldList, HeadError, MAX_DISCARDED_BYTES, MAX_HEAD_BYTES, MAX_STREAM_COUNT, Malformed, RequestKey,
    RequestSink,
};

/// Limits on the CONTINUATION frames of one field block. A head above [`MAX_HEAD_BYTES`] that stays
/// within them gets 431.
const MAX_BLOCK_BYTES: usize = 2 * MAX_HEAD_BYTES - frame::MAX_PAYLOAD_BYTES - frame::HEADER_BYTES;
const MAX_CONTINUATION_COUNT: usize = 128;

/// A HEADERS frame with its CONTINUATION frames.
struct FieldBlock<'a> {
    stream_id: u32,
    ends_stream: bool,
    depends_on_itself: bool,
    bytes: Cow<'a, [u8]>,
}

fn parse_frame<'a>(input: &mut &'a [u8]) -> Result<Option<Frame<'a>>, ConnectionError> {
    Frame::parse(input).map_err(|cause| ConnectionError { code: frame::FRAME_SIZE_ERROR, cause })
}

/// Removes the CONTINUATION frames that complete `first` from `input`, if all have arrived.
fn collect_block<'a>(
    first: &Frame<'a>,
    input: &mut &'a [u8],
) -> Result<Option<FieldBlock<'a>>, ConnectionError> {
    let (dependency, fragment) = first.split_headers_payload()?;
    let mut bytes = Cow::Borrowed(fragment);
    let (mut last, mut frame_count, initial_length) = (*first, 0, input.len());
    while !last.has_flag(frame::FLAG_END_HEADERS) {
        let Some(next) = parse_frame(input)? else { return Ok(None) };
        if (next.kind, next.stream_id) != (frame::CONTINUATION, first.stream_id) {
            return Err(Malformed("another frame interrupts a field block").into());
        }
        frame_count += 1;
        if frame_count > MAX_CONTINUATION_COUNT || initial_length - input.len() >= MAX_BLOCK_BYTES {
            return Err(ConnectionError::new(frame::ENHANCE_YOUR_CALM, "a field block is too large"));
        }
        bytes.to_mut().extend_from_slice(next.payload);
        last = next;
    }
    Ok(Some(FieldBlock {
        stream_id: first.stream_id,
        ends_stream: first.has_flag(frame::FLAG_END_STREAM),
        depends_on_itself: dependency == Some(first.stream_id),
        bytes,
    }))
}

impl Http2Session {
    pub fn receive_input(
        &mut self,
        input: &mut &[u8],
        fields: &mut FieldList,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), Malformed> {
        if self.has_failed {
            *input = &[];
            return Ok(());
        }
        self.receive_frames(input, fields, output, sink).map_err(|ConnectionError { code, cause }| {
            (*input, self.has_failed) = (&[], true);
            write_goaway(output, self.last_accepted_id, code, cause.0);
            self.phase = Phase::Closing;
            self.streams.clear();
            self.keys.clear();
            cause
        })
    }

    fn receive_frames(
        &mut self,
        input: &mut &[u8],
        fields: &mut FieldList,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        let mut rest = *input;
        while let Some(frame) = parse_frame(&mut rest)? {
            if !self.has_settings && (frame.kind != frame::SETTINGS || frame.has_flag(frame::FLAG_ACK)) {
                return Err(Malformed("the first frame is not SETTINGS").into());
            }
            match frame.kind {
                frame::DATA => self.receive_data(&frame, output, sink)?,
                frame::HEADERS if !sink.is_accepting_requests() => break,
                frame::HEADERS => match collect_block(&frame, &mut rest)? {
                    Some(block) => self.receive_block(&block, fields, output, sink)?,
                    None => break,
                },
                _ => self.receive_control(&frame, output, sink)?,
            }
            *input = rest;
        }
        Ok(())
    }

    fn receive_block(
        &mut self,
        block: &FieldBlock<'_>,
        fields: &mut FieldList,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        // Also the block of a refused stream changes the compression state.
        let result = self.decoder.decode_block(&block.bytes, fields);
        result.map_err(|cause| ConnectionError { code: frame::COMPRESSION_ERROR, cause })?;
        if block.stream_id.is_multiple_of(2) {
            return Err(Malformed("a client's stream ID must be odd").into());
        }
        if block.stream_id > self.last_stream_id {
            self.last_stream_id = block.stream_id;
            return self.open_stream(block, fields, sink).or_else(|error_code| {
                self.send_reset(block.stream_id, error_code, output);
                self.spend_credit(1)
            });
        }
        let Some(key) = self.find_key(block.stream_id) else {
            return self.ignore_late_trailers(block.stream_id);
        };
        if !self.streams[key].is_request_open {
            self.fail_stream(key, frame::STREAM_CLOSED, output, sink)
        } else if !block.ends_stream || block.depends_on_itself || head::check_trailers(fields).is_err() {
            self.fail_stream(key, frame::PROTOCOL_ERROR, output, sink)
        } else {
            self.end_request(key, output, sink)
        }
    }

    /// Starts a request, or returns the error code with which its stream is reset.
    fn open_stream(
        &mut self,
        block: &FieldBlock<'_>,
        fields: &FieldList,
        sink: &mut impl RequestSink,
    ) -> Result<(), u32> {
        if self.phase == Phase::Closing || self.streams.len() >= MAX_STREAM_COUNT {
            return Err(frame::REFUSED_STREAM);
        }
        let head = (!fields.is_too_large()).then(|| head::parse_head(fields));
        let mut head = head.transpose().map_err(|_| frame::PROTOCOL_ERROR)?;
        let content_length = head.and_then(|head| head.content_length);
        if block.depends_on_itself || (block.ends_stream && content_length.is_some_and(|length| length > 0)) {
            return Err(frame::PROTOCOL_ERROR);
        }
        if let Some(head) = &mut head {
            head.expects_continue &= !block.ends_stream;
        }
        let key = self.streams.insert(Stream {
            id: block.stream_id,
            send_window_bytes: self.initial_stream_window_bytes,
            allowed_bytes: STREAM_WINDOW_BYTES,
            content_length,
            received_bytes: 0,
            response: ResponseState::Unanswered,
            is_request_open: !block.ends_stream,
            is_head_request: head.is_some_and(|head| head.method == "HEAD"),
            is_body_abandoned: head.is_some_and(|head| head.expects_continue),
            is_blocked: false,
            send_number: 0,
        });
        self.keys.insert(block.stream_id, key as u32);
        self.last_accepted_id = block.stream_id;
        sink.begin_request(key, head.as_ref().ok_or(HeadError::TooLarge));
        if block.ends_stream {
            sink.end_body(key, Ok(()));
        }
        Ok(())
    }

    fn receive_data(
        &mut self,
        frame: &Frame<'_>,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        let (data, is_last) = (frame.get_unpadded_payload()?, frame.has_flag(frame::FLAG_END_STREAM));
        self.receive_window.consume_frame(frame, 0, CONNECTION_WINDOW_BYTES, output);
        let Some(key) = self.find_used_stream(frame.stream_id)? else {
            return self.refuse_late_data(frame.stream_id, output);
        };
        let stream = &mut self.streams[key];
        stream.received_bytes += data.len() as u64;
        if !stream.is_request_open {
            return self.fail_stream(key, frame::STREAM_CLOSED, output, sink);
        } else if stream.content_length.is_some_and(|length| stream.received_bytes > length) {
            return self.fail_stream(key, frame::PROTOCOL_ERROR, output, sink);
        } else if stream.response != ResponseState::Ended {
            sink.receive_body(key, data);
        } else if stream.received_bytes > MAX_DISCARDED_BYTES {
            return self.fail_stream(key, frame::NO_ERROR, output, sink);
        }
        if is_last {
            return self.end_request(key, output, sink);
        }
        if let padding_bytes @ 1.. = frame.payload.len() - data.len() {
            frame::write_window_update(output, stream.id, padding_bytes as u32);
        }
        self.spend_credit(usize::from(data.is_empty()))
    }

    fn end_request(
        &mut self,
        key: RequestKey,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        let stream = &mut self.streams[key];
        stream.is_request_open = false;
        if stream.response == ResponseState::Ended {
            // A client that sees an early response may cut its upload short.
            self.remove_stream(key);
        } else if stream.content_length.is_some_and(|length| stream.received_bytes != length) {
            return self.fail_stream(key, frame::PROTOCOL_ERROR, output, sink);
        } else {
            sink.end_body(key, Ok(()));
        }
        Ok(())
    }

    /// Handles a stream error.
    pub(super) fn fail_stream(
        &mut self,
        key: RequestKey,
        error_code: u32,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), ConnectionError> {
        if self.reset_stream(key, error_code, output).response != ResponseState::Ended {
            sink.cancel_request(key);
        }
        self.spend_credit(1)
    }

    /// Returns the key of an open stream, or `None` for a closed one. An idle stream is an error.
    pub(super) fn find_used_stream(&self, stream_id: u32) -> Result<Option<RequestKey>, ConnectionError> {
        if stream_id > self.last_stream_id || stream_id.is_multiple_of(2) {
            return Err(Malformed("a frame refers to a stream that was never opened").into());
        }
        Ok(self.find_key(stream_id))
    }

    /// Accepts trailers that were sent before the server's reset arrived.
    fn ignore_late_trailers(&mut self, stream_id: u32) -> Result<(), ConnectionError> {
        if !self.reset_ids.contains(&stream_id) {
            return Err(ConnectionError::new(frame::STREAM_CLOSED, "HEADERS refers to a closed stream"));
        }
        self.spend_credit(1)
    }

    fn refuse_late_data(&mut self, stream_id: u32, output: &mut Vec<u8>) -> Result<(), ConnectionError> {
        if !self.reset_ids.contains(&stream_id) {
            self.send_reset(stream_id, frame::STREAM_CLOSED, output);
        }
        self.spend_credit(1)
    }
}
