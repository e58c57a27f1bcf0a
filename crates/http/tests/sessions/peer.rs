//! A session with its buffers, and a sink that records requests.

use std::collections::BTreeMap;

use tailwater_http::frame::{self, Frame};
use tailwater_http::hpack::RequestEncoder;
use tailwater_http::*;

/// Records every call as a line, and checks the contract of [`RequestSink`].
#[derive(Default)]
pub struct RecordingSink {
    pub events: Vec<String>,
    /// The body of each request whose response has not ended.
    pub bodies: BTreeMap<RequestKey, Vec<u8>>,
}

impl RequestSink for RecordingSink {
    fn begin_request(&mut self, key: RequestKey, head: Result<&RequestHead<'_>, HeadError>) {
        assert!(self.bodies.insert(key, Vec::new()).is_none(), "key {key} is in use");
        self.events.push(match head {
            Ok(head) => format!("{} {} {}", head.method, head.path, head.query).trim_end().to_owned(),
            Err(HeadError::TooLarge) => "too large".to_owned(),
            Err(HeadError::Malformed(_)) => "malformed".to_owned(),
        });
    }

    fn receive_body(&mut self, key: RequestKey, bytes: &[u8]) {
        self.bodies.get_mut(&key).unwrap().extend_from_slice(bytes);
    }

    fn end_body(&mut self, key: RequestKey, result: Result<(), Malformed>) {
        let body = self.bodies[&key].escape_ascii();
        self.events.push(result.map_or("invalid body".to_owned(), |()| format!("body {body}")));
    }

    fn cancel_request(&mut self, key: RequestKey) {
        self.bodies.remove(&key).unwrap();
        self.events.push("cancel".to_owned());
    }

    fn resume_response(&mut self, key: RequestKey) {
        assert!(self.bodies.contains_key(&key), "key {key} is not in use");
        self.events.push(format!("resume {key}"));
    }
}

#[derive(Default)]
pub struct Peer {
    pub session: ServerSession,
    pub sink: RecordingSink,
    pub output: Vec<u8>,
    unparsed: Vec<u8>,
    fields: FieldList,
    encoder: RequestEncoder,
}

pub const POST: &[(&str, &str)] = &[(":method", "POST"), (":scheme", "http"), (":path", "/a")];

impl Peer {
    /// Returns a session after the HTTP/2 handshake.
    pub fn connect_http2(settings: &[(u16, u32)]) -> Self {
        let (mut peer, mut bytes) = (Self::default(), frame::PREFACE.to_vec());
        frame::write_settings(&mut bytes, settings);
        peer.send_bytes(&bytes);
        assert_eq!(peer.take_frames(), ["SETTINGS 0", "WINDOW_UPDATE 0", "SETTINGS 0 flags=1"]);
        peer
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.unparsed.extend_from_slice(bytes);
        let mut input = &self.unparsed[..];
        if self.session.receive_input(&mut input, &mut self.fields, &mut self.output, &mut self.sink).is_err()
        {
            assert!(self.session.is_finished() && input.is_empty());
            self.sink.bodies.clear();
        }
        assert!(input.len() < MAX_UNPARSED_BYTES || !self.session.is_accepting_input());
        self.unparsed = input.to_vec();
    }

    pub fn send_frame(&mut self, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
        let mut bytes = Vec::new();
        frame::write_frame(&mut bytes, kind, flags, stream_id, payload);
        self.send_bytes(&bytes);
    }

    pub fn encode_headers(&mut self, stream_id: u32, ends_stream: bool, fields: &[(&str, &str)]) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::write_headers(&mut bytes, stream_id, ends_stream, |output| {
            fields.iter().for_each(|(name, value)| self.encoder.encode_field(name, value.as_bytes(), output));
        });
        bytes
    }

    pub fn send_headers(&mut self, stream_id: u32, ends_stream: bool, fields: &[(&str, &str)]) {
        let bytes = self.encode_headers(stream_id, ends_stream, fields);
        self.send_bytes(&bytes);
    }

    /// Returns whether a body must follow.
    pub fn send_response_head(&mut self, key: RequestKey, status: u16, length: Option<u64>) -> bool {
        let has_body = self.session.send_head(key, status, length, &mut self.output, |_| {});
        if !has_body {
            self.sink.bodies.remove(&key);
        }
        has_body
    }

    pub fn send_response_data(&mut self, key: RequestKey, bytes: &[u8], is_last: bool) -> usize {
        let length = self.session.send_data(key, bytes, is_last, &mut self.output);
        if is_last && length == bytes.len() {
            self.sink.bodies.remove(&key);
        }
        length
    }

    pub fn take_events(&mut self) -> Vec<String> {
        std::mem::take(&mut self.sink.events)
    }

    pub fn take_text(&mut self) -> String {
        String::from_utf8(std::mem::take(&mut self.output)).unwrap()
    }

    /// Describes each frame of the output by its type, stream, flags, and length or error code.
    pub fn take_frames(&mut self) -> Vec<String> {
        let output = std::mem::take(&mut self.output);
        let mut input = &output[..];
        let frames = std::iter::from_fn(|| Frame::parse(&mut input).unwrap()).map(describe_frame).collect();
        assert!(input.is_empty(), "the output ends inside a frame");
        frames
    }
}

fn describe_frame(frame: Frame<'_>) -> String {
    let names = "DATA HEADERS - RST_STREAM SETTINGS - PING GOAWAY WINDOW_UPDATE CONTINUATION";
    let name = names.split(' ').nth(frame.kind.into()).unwrap();
    let flags = if frame.flags == 0 { String::new() } else { format!(" flags={}", frame.flags) };
    let detail = match frame.kind {
        frame::DATA => format!(" length={}", frame.payload.len()),
        frame::RST_STREAM => format!(" code={}", frame.payload[3]),
        frame::GOAWAY => format!(" last={} code={}", frame.get_first_word().unwrap(), frame.payload[7]),
        _ => String::new(),
    };
    format!("{name} {}{flags}{detail}", frame.stream_id)
}
