//! The server side of a connection of either HTTP version.

use crate::http1::Http1Session;
use crate::http2::Http2Session;
use crate::{FieldList, HeadWriter, Malformed, RequestKey, RequestSink, frame};

/// The server side of one connection. The first bytes select HTTP/1.1 or HTTP/2.
///
/// A response is [`Self::send_head`] and, if that returns `true`, [`Self::send_data`] until the last
/// byte. It may start before the request's body has ended.
#[derive(Default)]
pub struct ServerSession(Version);

enum Version {
    Http1(Http1Session),
    Http2(Box<Http2Session>),
}

impl Default for Version {
    fn default() -> Self {
        Self::Http1(Http1Session::default())
    }
}

impl ServerSession {
    /// Consumes what can be parsed from the start of `input`. Pass the remainder again, with the bytes
    /// that follow it, or once [`Self::is_accepting_input`] has become true.
    ///
    /// After an error, drop all requests, send `output` and close the connection. All input is then discarded.
    pub fn receive_input(
        &mut self,
        input: &mut &[u8],
        fields: &mut FieldList,
        output: &mut Vec<u8>,
        sink: &mut impl RequestSink,
    ) -> Result<(), Malformed> {
        if self.is_unused() {
            if let Some(rest) = input.strip_prefix(frame::PREFACE) {
                *input = rest;
                self.0 = Version::Http2(Box::new(Http2Session::new(output)));
            } else if frame::PREFACE.starts_with(input) {
                return Ok(());
            }
        }
        match &mut self.0 {
            Version::Http1(session) => session.receive_input(input, fields, sink),
            Version::Http2(session) => return session.receive_input(input, fields, output, sink),
        }
        Ok(())
    }

    /// Handles the end of the input. Returns whether a response is still due, which is the last.
    ///
    /// A client that only shuts down its sending side looks like one that has gone, so a `GET`, which
    /// can wait indefinitely, is not answered.
    pub fn end_input(&mut self, sink: &mut impl RequestSink) -> bool {
        match &mut self.0 {
            Version::Http1(session) => session.end_input(sink),
            Version::Http2(_) => false,
        }
    }

    /// Returns false while a pipelined HTTP/1.1 request has to wait for the current response.
    pub fn is_accepting_input(&self) -> bool {
        match &self.0 {
            Version::Http1(session) => session.is_accepting_input(),
            Version::Http2(session) => !session.is_finished(),
        }
    }

    /// Returns whether neither a request head nor the HTTP/2 preface has arrived.
    pub fn is_unused(&self) -> bool {
        matches!(&self.0, Version::Http1(session) if session.is_unused())
    }

    /// Returns whether the connection must be closed once its output is sent.
    pub fn is_finished(&self) -> bool {
        match &self.0 {
            Version::Http1(session) => session.is_finished(),
            Version::Http2(session) => session.is_finished(),
        }
    }

    /// Asks for the body of a request that `expects_continue`.
    pub fn send_continue(&mut self, key: RequestKey, output: &mut Vec<u8>) {
        match &mut self.0 {
            Version::Http1(session) => session.send_continue(output),
            Version::Http2(session) => session.send_continue(key, output),
        }
    }

    /// Sends a head with the fields from `write_fields` and the framing fields. Returns whether a body
    /// must follow; otherwise the response has ended.
    pub fn send_head(
        &mut self,
        key: RequestKey,
        status: u16,
        body_length: Option<u64>,
        output: &mut Vec<u8>,
        write_fields: impl FnOnce(&mut HeadWriter<'_>),
    ) -> bool {
        match &mut self.0 {
            Version::Http1(session) => session.send_head(status, body_length, output, write_fields),
            Version::Http2(session) => session.send_head(key, status, body_length, output, write_fields),
        }
    }

    /// Sends as much of `bytes` as flow control allows, and returns that length. If it is short,
    /// [`RequestSink::resume_response`] follows. Otherwise `is_last` ends the response.
    pub fn send_data(&mut self, key: RequestKey, bytes: &[u8], is_last: bool, output: &mut Vec<u8>) -> usize {
        match &mut self.0 {
            Version::Http1(session) => session.send_data(bytes, is_last, output),
            Version::Http2(session) => session.send_data(key, bytes, is_last, output),
        }
    }

    /// Returns how many bytes flow control allows now. After zero, [`RequestSink::resume_response`] follows.
    pub fn request_send_window(&mut self, key: RequestKey) -> usize {
        match &mut self.0 {
            Version::Http1(_) => usize::MAX,
            Version::Http2(session) => session.request_send_window(key),
        }
    }

    /// Loads the state of the request `key`, if there is one, into the CPU cache.
    #[inline]
    pub fn prefetch_request(&self, key: RequestKey) {
        if let Version::Http2(session) = &self.0 {
            session.prefetch_request(key);
        }
    }

    /// Returns whether a response has used up its own window, as opposed to the connection's.
    pub fn is_stream_blocked(&self, key: RequestKey) -> bool {
        matches!(&self.0, Version::Http2(session) if session.is_stream_blocked(key))
    }

    /// Returns whether a response has a window of its own, and other responses have used the connection's in the
    /// interval before the latest [`Self::run_maintenance`]. Its client has then not stalled.
    pub fn is_waiting_for_turn(&self, key: RequestKey) -> bool {
        matches!(&self.0, Version::Http2(session) if session.is_waiting_for_turn(key))
    }

    /// Lets the client send a request's body up to `total_bytes`. The first 128 KiB need no such call.
    pub fn allow_body_bytes(&mut self, key: RequestKey, total_bytes: u32, output: &mut Vec<u8>) {
        if let Version::Http2(session) = &mut self.0 {
            session.allow_body_bytes(key, total_bytes, output);
        }
    }

    /// Returns whether each request has its own flow control. Otherwise only pausing the input delays a body.
    pub fn is_multiplexed(&self) -> bool {
        matches!(self.0, Version::Http2(_))
    }

    /// Ends a response so that the client sees it as incomplete.
    pub fn abort_response(&mut self, key: RequestKey, output: &mut Vec<u8>) {
        match &mut self.0 {
            Version::Http1(session) => session.abort_response(),
            Version::Http2(session) => session.abort_response(key, output),
        }
    }

    /// Refuses the rest of a request's body, instead of discarding it after the response.
    pub fn abandon_body(&mut self, key: RequestKey) {
        match &mut self.0 {
            Version::Http1(session) => session.abandon_body(),
            Version::Http2(session) => session.abandon_body(key),
        }
    }

    /// Finishes the session after the requests that the client has already sent.
    pub fn begin_shutdown(&mut self, output: &mut Vec<u8>) {
        match &mut self.0 {
            Version::Http1(session) => session.begin_shutdown(),
            Version::Http2(session) => session.begin_shutdown(output),
        }
    }

    /// Returns the number of keys that are in use, at most.
    pub fn get_key_count(&self) -> usize {
        match &self.0 {
            Version::Http1(_) => 1,
            Version::Http2(session) => session.get_key_count(),
        }
    }

    /// Moves all keys below [`Self::get_key_count`], and releases the memory of the others. `move_key` gets the
    /// old and the new value of each key that changes.
    pub fn compact_keys(&mut self, move_key: impl FnMut(RequestKey, RequestKey)) {
        if let Version::Http2(session) = &mut self.0 {
            session.compact_keys(move_key);
        }
    }

    /// Renews the flood limit and releases unused memory. Call it every few seconds.
    pub fn run_maintenance(&mut self, output: &mut Vec<u8>) {
        if let Version::Http2(session) = &mut self.0 {
            session.run_maintenance(output);
        }
    }
}
