//! A minimal event-driven HTTP/1.1 and HTTP/2 client.
//!
//! There is no task, timer or allocation per request. [`Client::send_request`] appends to a connection's output
//! buffer, [`Client::flush_connections`] makes one write per connection, and [`Client::poll_events`] reports responses as
//! [`Event`]s.

mod client;
mod connection;
mod http1;
mod http2;
mod socket;

use std::net::SocketAddr;
use std::ops::Range;

pub use client::{Client, ClientConfig, RequestHandle};
use rustix::io::Errno;
use smallvec::SmallVec;

/// A header value that is usually short enough to be stored inline.
pub type HeaderValue = SmallVec<[u8; 40]>;

/// Identifies a request in events. Chosen by the caller.
pub type RequestId = u64;

/// A server address.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub authority: String,
    pub address: SocketAddr,
    /// The name to verify, if the endpoint uses TLS.
    pub tls_name: Option<tailwater_tls::rustls::pki_types::ServerName<'static>>,
}

/// How a response body is consumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiveMode {
    /// With HTTP/2's default flow-control window.
    Normal,
    /// With a large flow-control window.
    Bulk,
    /// Never: the flow-control window or the socket buffer fills up.
    Blocked,
}

pub struct Request<'a> {
    pub id: RequestId,
    pub method: &'static str,
    pub path: &'a [u8],
    pub headers: &'a [(&'a str, &'a [u8])],
    pub body: &'a [u8],
    pub receive_mode: ReceiveMode,
}

impl Request<'_> {
    fn is_write(&self) -> bool {
        matches!(self.method, "POST" | "PUT")
    }
}

/// A response's status and protocol headers. Absent headers are empty.
#[derive(Debug, Default)]
pub struct ResponseHead {
    pub status: u16,
    pub next_offset: HeaderValue,
    pub cursor: HeaderValue,
    pub resume_ticket: HeaderValue,
    pub location: HeaderValue,
    pub entity_tag: HeaderValue,
    /// From `Retry-After-Ms`, or else from `Retry-After`.
    pub retry_after_ms: Option<u32>,
    /// The node ID in `Stream-Route`.
    pub leader_id: Option<u32>,
    pub is_up_to_date: bool,
    pub is_closed: bool,
    pub is_base64: bool,
    pub is_sequence_gap: bool,
}

impl ResponseHead {
    /// Records one header. `name` is in lower case.
    pub fn set_header(&mut self, name: &[u8], value: &[u8]) {
        match name {
            b":status" => self.status = parse_decimal(value).unwrap_or(0),
            b"stream-next-offset" => self.next_offset = HeaderValue::from_slice(value),
            b"stream-cursor" => self.cursor = HeaderValue::from_slice(value),
            b"stream-resume-ticket" => self.resume_ticket = HeaderValue::from_slice(value),
            b"location" => self.location = HeaderValue::from_slice(value),
            b"etag" => self.entity_tag = HeaderValue::from_slice(value),
            b"retry-after" if self.retry_after_ms.is_none() => {
                self.retry_after_ms = parse_decimal::<u16>(value).map(|seconds| u32::from(seconds) * 1000)
            }
            b"retry-after-ms" => self.retry_after_ms = parse_decimal(value).or(self.retry_after_ms),
            b"stream-route" => self.leader_id = value.strip_prefix(b"n").and_then(parse_decimal),
            b"stream-up-to-date" => self.is_up_to_date = value.eq_ignore_ascii_case(b"true"),
            b"stream-closed" => self.is_closed = value.eq_ignore_ascii_case(b"true"),
            b"stream-sse-data-encoding" => self.is_base64 = value.eq_ignore_ascii_case(b"base64"),
            b"producer-expected-seq" => self.is_sequence_gap = true,
            _ => {}
        }
    }
}

pub fn parse_decimal<T: std::str::FromStr>(digits: &[u8]) -> Option<T> {
    std::str::from_utf8(digits).ok()?.parse().ok()
}

/// Why a request ended without a complete response. The text is the error kind in reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    #[error("io_error ({0})")]
    Io(std::io::ErrorKind),
    #[error("open_file_limit")]
    OpenFileLimit,
    #[error("connection_closed")]
    ConnectionClosed,
    #[error("stream_reset")]
    StreamReset,
    #[error("protocol_error ({0})")]
    Protocol(&'static str),
}

impl From<tailwater_http::Malformed> for TransportError {
    fn from(error: tailwater_http::Malformed) -> Self {
        Self::Protocol(error.0)
    }
}

impl From<std::io::Error> for TransportError {
    fn from(error: std::io::Error) -> Self {
        if Errno::from_io_error(&error) == Some(Errno::MFILE) {
            Self::OpenFileLimit
        } else {
            Self::Io(error.kind())
        }
    }
}

#[derive(Debug)]
pub enum Event {
    Head(ResponseHead),
    /// A range of [`EventBatch::data`].
    Data(Range<usize>),
    End,
    Failed(TransportError),
}

/// The events of one turn of the event loop.
#[derive(Default)]
pub struct EventBatch {
    pub events: Vec<(RequestId, Event)>,
    pub data: Vec<u8>,
}

impl EventBatch {
    fn push_event(&mut self, id: RequestId, event: Event) {
        self.events.push((id, event));
    }

    fn push_data(&mut self, id: RequestId, bytes: &[u8]) {
        if !bytes.is_empty() {
            let start = self.data.len();
            self.data.extend_from_slice(bytes);
            self.push_event(id, Event::Data(start..self.data.len()));
        }
    }
}
