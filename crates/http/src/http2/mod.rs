//! The server side of an HTTP/2 connection: its state, responses and shutdown.
//!
//! Received data is passed on at once, and the connection's credit is returned. A stream's window grows only
//! when the sink allows it, so a large body waits without delaying the connection's other requests.

mod control;
mod head;
mod receive;

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use slab::Slab;

use crate::frame::{self, ReceiveWindow};
use crate::hpack::{Decoder, ResponseEncoder};
use crate::response::BodyFraming;
use crate::{HeadWriter, MAX_DISCARDED_BYTES, MAX_HEAD_BYTES, MAX_STREAM_COUNT, Malformed, RequestKey};

/// The part of a body that a client may send before the sink has allowed it.
const STREAM_WINDOW_BYTES: u32 = 128 << 10;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// The flood limit. A frame that advances no request, or cancels one before its response, costs one
/// credit, and each response frame earns one. A proxy can still cancel all of its streams at once.
const MAX_CREDIT: usize = 3 * MAX_STREAM_COUNT;
/// Frames that were in flight are ignored for this many of the streams that the server has reset.
const MAX_RESET_ID_COUNT: usize = 1024;
/// Above this many streams, an answered one whose body has not begun is reset at once.
const MAX_LINGERING_STREAM_COUNT: usize = 256;
const SHUTDOWN_PING: &[u8; 8] = b"shutdown";

/// An error that ends the connection with GOAWAY.
struct ConnectionError {
    code: u32,
    cause: Malformed,
}

impl ConnectionError {
    #[cold]
    fn new(code: u32, cause: &'static str) -> Self {
        Self { code, cause: Malformed(cause) }
    }
}

impl From<Malformed> for ConnectionError {
    fn from(cause: Malformed) -> Self {
        Self { code: frame::PROTOCOL_ERROR, cause }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ResponseState {
    Unanswered,
    Sending,
    /// The stream only discards the rest of its request.
    Ended,
}

struct Stream {
    id: u32,
    /// Negative after the client has lowered `SETTINGS_INITIAL_WINDOW_SIZE`.
    send_window_bytes: i64,
    /// The limit on `received_bytes` that the client has been told.
    allowed_bytes: u32,
    content_length: Option<u64>,
    received_bytes: u64,
    response: ResponseState,
    is_request_open: bool,
    is_head_request: bool,
    /// Whether the stream is reset, not drained, if its response ends before its request.
    is_body_abandoned: bool,
    /// Whether the response waits for its own window, or in `blocked_ids` for the connection's.
    is_blocked: bool,
    /// The session's `send_count` after the latest data of this response.
    send_number: u64,
}

/// Graceful shutdown (RFC 9113, section 6.8).
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Serving,
    /// A first GOAWAY and a PING are sent. Requests that are in flight are still accepted.
    Announced,
    /// New streams are refused.
    Closing,
}

pub struct Http2Session {
    streams: Slab<Stream>,
    keys: FxHashMap<u32, u32>,
    decoder: Decoder,
    encoder: ResponseEncoder,
    /// Streams that wait for the connection's send window, in their order of arrival.
    blocked_ids: Vec<u32>,
    reset_ids: VecDeque<u32>,
    /// The highest stream ID that the client has used, and the highest that was accepted.
    last_stream_id: u32,
    last_accepted_id: u32,
    send_window_bytes: i64,
    /// The number of times that a response has sent data: now, and at the latest maintenance.
    send_count: u64,
    checked_send_count: u64,
    /// Whether any response has sent data between the two latest maintenances.
    was_sending: bool,
    initial_stream_window_bytes: i64,
    receive_window: ReceiveWindow,
    credit: usize,
    has_settings: bool,
    /// Whether a connection error has occurred. All further input is discarded.
    has_failed: bool,
    phase: Phase,
}

impl Http2Session {
    /// Starts a session after the client's preface.
    pub fn new(output: &mut Vec<u8>) -> Self {
        frame::write_settings(
            output,
            &[
                (frame::SETTINGS_MAX_CONCURRENT_STREAMS, MAX_STREAM_COUNT as u32),
                (frame::SETTINGS_INITIAL_WINDOW_SIZE, STREAM_WINDOW_BYTES),
                (frame::SETTINGS_MAX_HEADER_LIST_SIZE, MAX_HEAD_BYTES as u32),
            ],
        );
        frame::write_window_update(output, 0, CONNECTION_WINDOW_BYTES - frame::DEFAULT_WINDOW_BYTES);
        Self {
            streams: Slab::new(),
            keys: FxHashMap::default(),
            decoder: Decoder::default(),
            encoder: ResponseEncoder::default(),
            blocked_ids: Vec::new(),
            reset_ids: VecDeque::new(),
            last_stream_id: 0,
            last_accepted_id: 0,
            send_window_bytes: frame::DEFAULT_WINDOW_BYTES.into(),
            send_count: 0,
            checked_send_count: 0,
            was_sending: false,
            initial_stream_window_bytes: frame::DEFAULT_WINDOW_BYTES.into(),
            receive_window: ReceiveWindow::default(),
            credit: MAX_CREDIT,
            has_settings: false,
            has_failed: false,
            phase: Phase::Serving,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Closing && self.streams.is_empty()
    }

    pub fn send_continue(&mut self, key: RequestKey, output: &mut Vec<u8>) {
        let stream = &mut self.streams[key];
        stream.is_body_abandoned = false;
        frame::write_headers(output, stream.id, false, |output| self.encoder.encode_status(100, output));
    }

    pub fn send_head(
        &mut self,
        key: RequestKey,
        status: u16,
        body_length: Option<u64>,
        output: &mut Vec<u8>,
        write_fields: impl FnOnce(&mut HeadWriter<'_>),
    ) -> bool {
        let stream = &mut self.streams[key];
        assert!(stream.response == ResponseState::Unanswered, "stream {} already has a response", stream.id);
        stream.response = ResponseState::Sending;
        let framing = BodyFraming::new(status, body_length, stream.is_head_request);
        frame::write_headers(output, stream.id, !framing.has_body, |output| {
            self.encoder.encode_status(status, output);
            let mut writer = HeadWriter { output, encoder: Some(&mut self.encoder) };
            write_fields(&mut writer);
            writer.add_content_length(framing);
        });
        self.add_frame_credit();
        if !framing.has_body {
            self.end_response(key, output);
        }
        framing.has_body
    }

    pub fn send_data(&mut self, key: RequestKey, bytes: &[u8], is_last: bool, output: &mut Vec<u8>) -> usize {
        let stream = &mut self.streams[key];
        assert!(stream.response == ResponseState::Sending, "stream {} is not sending a body", stream.id);
        let length = stream.send_window_bytes.min(self.send_window_bytes).clamp(0, bytes.len() as i64);
        stream.send_window_bytes -= length;
        self.send_window_bytes -= length;
        if length > 0 {
            self.send_count += 1;
            stream.send_number = self.send_count;
        }
        let length = length as usize;
        frame::write_data(output, stream.id, &bytes[..length], is_last && length == bytes.len());
        if length < bytes.len() {
            self.block_response(key);
        } else if is_last {
            self.end_response(key, output);
        }
        if length > 0 {
            self.add_frame_credit();
        }
        length
    }

    pub fn request_send_window(&mut self, key: RequestKey) -> usize {
        let window_bytes = self.streams[key].send_window_bytes.min(self.send_window_bytes).max(0);
        if window_bytes == 0 {
            self.block_response(key);
        }
        window_bytes as usize
    }

    #[inline]
    pub fn prefetch_request(&self, key: RequestKey) {
        std::hint::black_box(self.streams.get(key).map(|stream| (stream.id, stream.send_window_bytes)));
    }

    pub fn is_stream_blocked(&self, key: RequestKey) -> bool {
        self.streams[key].send_window_bytes <= 0
    }

    pub fn is_waiting_for_turn(&self, key: RequestKey) -> bool {
        self.was_sending && !self.is_stream_blocked(key)
    }

    fn block_response(&mut self, key: RequestKey) {
        let stream = &mut self.streams[key];
        if !std::mem::replace(&mut stream.is_blocked, true) && stream.send_window_bytes > 0 {
            self.blocked_ids.push(stream.id);
        }
    }

    pub fn allow_body_bytes(&mut self, key: RequestKey, total_bytes: u32, output: &mut Vec<u8>) {
        let stream = &mut self.streams[key];
        let may_need_credit = stream.content_length.is_none_or(|length| length > stream.allowed_bytes.into());
        if stream.is_request_open && may_need_credit && total_bytes > stream.allowed_bytes {
            frame::write_window_update(output, stream.id, total_bytes - stream.allowed_bytes);
            stream.allowed_bytes = total_bytes;
        }
    }

    pub fn abort_response(&mut self, key: RequestKey, output: &mut Vec<u8>) {
        self.reset_stream(key, frame::INTERNAL_ERROR, output);
    }

    pub fn abandon_body(&mut self, key: RequestKey) {
        self.streams[key].is_body_abandoned = true;
    }

    pub fn begin_shutdown(&mut self, output: &mut Vec<u8>) {
        if self.phase == Phase::Serving {
            self.phase = Phase::Announced;
            write_goaway(output, frame::MAX_STREAM_ID, frame::NO_ERROR, "");
            frame::write_frame(output, frame::PING, 0, 0, SHUTDOWN_PING);
        }
    }

    pub fn run_maintenance(&mut self, output: &mut Vec<u8>) {
        self.credit = MAX_CREDIT;
        self.was_sending = std::mem::replace(&mut self.checked_send_count, self.send_count) < self.send_count;
        let answered = self.streams.iter().filter(|(_, stream)| stream.response == ResponseState::Ended);
        for key in answered.map(|(key, _)| key).collect::<Vec<_>>() {
            self.reset_stream(key, frame::NO_ERROR, output);
        }
        self.blocked_ids.retain(|stream_id| self.keys.contains_key(stream_id));
        if self.streams.is_empty() {
            (self.streams, self.keys, self.blocked_ids) = Default::default();
        }
    }

    pub fn get_key_count(&self) -> usize {
        self.streams.len()
    }

    pub fn compact_keys(&mut self, mut move_key: impl FnMut(RequestKey, RequestKey)) {
        self.streams.compact(|_, old_key, new_key| {
            move_key(old_key, new_key);
            true
        });
        self.keys = self.streams.iter().map(|(key, stream)| (stream.id, key as u32)).collect();
        self.blocked_ids.retain(|stream_id| self.keys.contains_key(stream_id));
        self.blocked_ids.shrink_to_fit();
    }

    fn find_key(&self, stream_id: u32) -> Option<RequestKey> {
        self.keys.get(&stream_id).map(|&key| key as RequestKey)
    }

    fn end_response(&mut self, key: RequestKey, output: &mut Vec<u8>) {
        let has_many_streams = self.streams.len() > MAX_LINGERING_STREAM_COUNT;
        let stream = &mut self.streams[key];
        stream.response = ResponseState::Ended;
        if !stream.is_request_open {
            self.remove_stream(key);
        } else if stream.is_body_abandoned || (has_many_streams && stream.received_bytes == 0) {
            self.reset_stream(key, frame::NO_ERROR, output);
        } else {
            self.allow_body_bytes(key, MAX_DISCARDED_BYTES as u32 + 1, output);
        }
    }

    fn remove_stream(&mut self, key: RequestKey) -> Stream {
        let stream = self.streams.remove(key);
        self.keys.remove(&stream.id);
        stream
    }

    fn reset_stream(&mut self, key: RequestKey, error_code: u32, output: &mut Vec<u8>) -> Stream {
        let stream = self.remove_stream(key);
        self.send_reset(stream.id, error_code, output);
        stream
    }

    fn send_reset(&mut self, stream_id: u32, error_code: u32, output: &mut Vec<u8>) {
        frame::write_reset(output, stream_id, error_code);
        if self.reset_ids.len() == MAX_RESET_ID_COUNT {
            self.reset_ids.pop_front();
        }
        self.reset_ids.push_back(stream_id);
    }

    fn add_frame_credit(&mut self) {
        self.credit = MAX_CREDIT.min(self.credit + 1);
    }

    fn spend_credit(&mut self, amount: usize) -> Result<(), ConnectionError> {
        let remaining = self.credit.checked_sub(amount);
        self.credit = remaining.ok_or_else(|| {
            ConnectionError::new(frame::ENHANCE_YOUR_CALM, "too many frames advance no request")
        })?;
        Ok(())
    }
}

fn write_goaway(output: &mut Vec<u8>, last_stream_id: u32, error_code: u32, cause: &str) {
    let payload = [&last_stream_id.to_be_bytes(), &error_code.to_be_bytes(), cause.as_bytes()].concat();
    frame::write_frame(output, frame::GOAWAY, 0, 0, &payload);
}
