//! An S3-compatible object server with fault injection, for development and tests.
//!
//! It serves path-style PUT, GET, HEAD, DELETE, `DeleteObjects` and `ListObjectsV2`. Every bucket
//! exists implicitly. It performs **no authentication**: any credentials are accepted.
//! `PUT /_faults` replaces the active faults and `GET /_stats` returns counters.

mod faults;
mod listing;
mod object_file;
mod operations;
mod server;
mod store;

pub use server::ObjectServer;
