//! Request parsing, response heads and body framing: no I/O and no types of an HTTP library.

pub mod attributes;
pub mod batch;
pub mod cursor;
pub mod entity_tag;
pub mod event_source;
pub mod extended;
pub mod feeds;
pub mod gzip;
pub mod json;
pub mod metadata;
pub mod multi_tail;
pub mod patch;
pub mod problem;
pub mod read_bounds;
pub mod request;
pub mod request_headers;
pub mod response;
pub mod sse;
