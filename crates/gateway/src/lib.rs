//! The Durable Streams HTTP protocol.
