//! HTTP/1.1 (RFC 9112) and HTTP/2 (RFC 9113) without I/O, clocks or tasks.
//!
//! [`ServerSession`] is the server side of one connection. The caller owns all buffers: it passes
//! received bytes in, gets requests through a [`RequestSink`], and has responses appended to an
//! output vector. An idle session therefore holds no buffer. The wire formats ([`frame`], [`hpack`]
//! and [`BodyDecoder`]) also serve the load generator's client.

mod fields;
pub mod frame;
pub mod hpack;
mod http1;
mod http2;
mod request;
mod response;
mod session;

pub use fields::{FieldList, is_valid_value};
pub use http1::BodyDecoder;
pub use request::{RequestHead, RequestKey, RequestSink};
pub use response::HeadWriter;
pub use session::ServerSession;

/// Largest request head: its bytes in HTTP/1.1, and its decoded field list in HTTP/2.
pub const MAX_HEAD_BYTES: usize = 64 << 10;
/// Most input that [`ServerSession::receive_input`] needs at once in order to make progress.
pub const MAX_UNPARSED_BYTES: usize = 2 * MAX_HEAD_BYTES + frame::HEADER_BYTES + frame::MAX_PAYLOAD_BYTES;
/// Most concurrent requests on an HTTP/2 connection.
pub const MAX_STREAM_COUNT: usize = 10_000;
/// Most bytes that are read from a request's body after its response has ended. Closing at once would
/// make most clients report a broken pipe and not the response.
const MAX_DISCARDED_BYTES: u64 = 64 << 20;

/// Input that violates the protocol. The text names the rule.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

/// Why a request head is refused. The request is still answered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum HeadError {
    /// The head exceeds [`MAX_HEAD_BYTES`], or has too many fields.
    #[error("the request head exceeds {MAX_HEAD_BYTES} bytes, or 100 headers in HTTP/1.1")]
    TooLarge,
    /// The head is invalid, or its body's length is ambiguous.
    #[error(transparent)]
    Malformed(#[from] Malformed),
}
