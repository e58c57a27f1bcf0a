//! The server side of an HTTP/1.1 connection. Requests are served one at a time.

mod body;
mod head;

pub use body::BodyDecoder;

use crate::response::BodyFraming;
use crate::{FieldList, HeadWriter, MAX_DISCARDED_BYTES, Malformed, RequestKey, RequestSink};

/// The key of every request.
const KEY: RequestKey = 0;

#[derive(Default)]
pub struct Http1Session {
    /// The part of the current request's body that has not arrived.
    body: Option<BodyDecoder>,
    discarded_bytes: u64,
    is_response_open: bool,
    is_response_chunked: bool,
    is_head_request: bool,
    is_get_request: bool,
    is_http10: bool,
    awaits_continue: bool,
    /// Whether the current request is the last.
    is_closing: bool,
    is_used: bool,
}

impl Http1Session {
    pub fn is_unused(&self) -> bool {
        !self.is_used && !self.is_closing
    }

    pub fn is_accepting_input(&self) -> bool {
        self.body.is_some() || !(self.is_response_open || self.is_closing)
    }

    pub fn is_finished(&self) -> bool {
        self.is_closing && !self.is_response_open && self.body.is_none()
    }

    pub fn receive_input(&mut self, input: &mut &[u8], fields: &mut FieldList, sink: &mut impl RequestSink) {
        while !input.is_empty() && self.is_accepting_input() {
            let previous_length = input.len();
            if self.body.is_some() {
                self.receive_body(input, sink);
            } else {
                self.receive_head(input, fields, sink);
            }
            if input.len() == previous_length {
                return;
            }
        }
    }

    fn receive_head(&mut self, input: &mut &[u8], fields: &mut FieldList, sink: &mut impl RequestSink) {
        let Some(result) = head::parse_head(input, fields).transpose() else { return };
        *self = Self { is_used: true, is_response_open: true, is_closing: true, ..Self::default() };
        let head = match result {
            Ok(head) => head,
            Err(error) => return sink.begin_request(KEY, Err(error)),
        };
        self.body = head.body;
        self.is_head_request = head.request.method == "HEAD";
        self.is_get_request = head.request.method == "GET";
        self.is_http10 = head.is_http10;
        self.awaits_continue = head.request.expects_continue;
        self.is_closing = !head.is_persistent;
        sink.begin_request(KEY, Ok(&head.request));
        if self.body.is_none() {
            sink.end_body(KEY, Ok(()));
        }
    }

    fn receive_body(&mut self, input: &mut &[u8], sink: &mut impl RequestSink) {
        let decoder = self.body.as_mut().expect("a body is expected");
        self.awaits_continue = false;
        let previous_length = input.len();
        let result = decoder.decode_data(input);
        if decoder.is_complete() {
            self.body = None;
        }
        if !self.is_response_open {
            self.discarded_bytes += (previous_length - input.len()) as u64;
        } else if let Ok(data @ [_, ..]) = result {
            sink.receive_body(KEY, data);
        }
        if result.is_err() || self.discarded_bytes > MAX_DISCARDED_BYTES {
            self.abandon_body();
        }
        if self.is_response_open && self.body.is_none() {
            sink.end_body(KEY, result.map(drop));
        }
    }

    pub fn end_input(&mut self, sink: &mut impl RequestSink) -> bool {
        self.is_closing = true;
        if self.body.take().is_some() && self.is_response_open {
            sink.end_body(KEY, Err(Malformed("the connection ended inside the body")));
        }
        self.is_response_open && !self.is_get_request
    }

    pub fn send_continue(&mut self, output: &mut Vec<u8>) {
        if std::mem::take(&mut self.awaits_continue) {
            output.extend_from_slice(b"HTTP/1.1 100 Continue\r\n\r\n");
        }
    }

    pub fn send_head(
        &mut self,
        status: u16,
        body_length: Option<u64>,
        output: &mut Vec<u8>,
        write_fields: impl FnOnce(&mut HeadWriter<'_>),
    ) -> bool {
        assert!(self.is_response_open, "no request awaits a response");
        if self.awaits_continue {
            // The client may or may not send the body, so the next request's start is unknown.
            self.abandon_body();
        }
        let framing = BodyFraming::new(status, body_length, self.is_head_request);
        let is_unbounded = framing.has_body && framing.content_length.is_none();
        self.is_response_chunked = is_unbounded && !self.is_http10;
        self.is_closing |= is_unbounded && self.is_http10;
        self.is_response_open = framing.has_body;

        let code = http::StatusCode::from_u16(status).expect("a status code has three digits");
        for part in ["HTTP/1.1 ", code.as_str(), " ", code.canonical_reason().unwrap_or_default(), "\r\n"] {
            output.extend_from_slice(part.as_bytes());
        }
        let mut writer = HeadWriter { output, encoder: None };
        write_fields(&mut writer);
        writer.add_content_length(framing);
        if self.is_response_chunked {
            writer.add_static("transfer-encoding", "chunked");
        }
        if self.is_closing || self.is_http10 {
            writer.add_static("connection", if self.is_closing { "close" } else { "keep-alive" });
        }
        output.extend_from_slice(b"\r\n");
        framing.has_body
    }

    pub fn send_data(&mut self, bytes: &[u8], is_last: bool, output: &mut Vec<u8>) -> usize {
        assert!(self.is_response_open, "no response is in progress");
        if self.is_response_chunked {
            body::write_chunk(bytes, is_last, output);
        } else {
            output.extend_from_slice(bytes);
        }
        self.is_response_open = !is_last;
        bytes.len()
    }

    pub fn abort_response(&mut self) {
        (self.body, self.is_response_open, self.is_closing) = (None, false, true);
    }

    pub fn abandon_body(&mut self) {
        self.is_closing |= self.body.take().is_some();
    }

    pub fn begin_shutdown(&mut self) {
        self.is_closing = true;
    }
}
