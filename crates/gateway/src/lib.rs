//! The Durable Streams HTTP protocol, over HTTP/1.1 and HTTP/2.
//!
//! Each worker thread has one [`Gateway`]. It has three layers:
//!
//! - `protocol` parses requests and builds response heads, JSON arrays and SSE frames, without I/O.
//! - `service` executes requests through the worker's router, and produces response bodies.
//! - `transport` runs connections over the sessions of `tailwater-http`, and enforces the limits on slow clients.
//!
//! `budgets` bounds the memory of all layers, `scheduler` divides their time, and `writers` decides whose share a write uses.

mod admin;
mod backlog;
mod budgets;
mod client;
mod config;
mod fair_share;
mod guard;
mod load_sampler;
mod metrics;
mod protocol;
mod scheduler;
mod service;
mod startup;
mod transport;
mod unsent_pages;
mod wake_queue;
mod writers;

pub use admin::{AdminHandler, AdminRequest, AdminResponse};
pub use budgets::ClientBudgets;
pub use config::GatewayConfig;
use guard::Credentials;
pub use guard::{AccessConfig, AccessGuard};
pub use metrics::{GatewayMetrics, Metric};
#[doc(hidden)]
pub use service::dispatch::decode_head;
pub use transport::{Gateway, WriteDelay};

/// Returns the valid appends in the body of a `POST /v1/batch`. The entry point of a fuzz target.
#[doc(hidden)]
pub fn decode_batch(body: &[u8]) -> Vec<tailwater_types::Append> {
    let items = protocol::batch::parse_batch(body).into_iter().flatten().flatten();
    items.filter_map(|(head, body)| Some(head.attach_body(body).ok()?.1)).collect()
}

/// Returns the names of the valid items in the body of a `POST /v1/read`. The entry point of a fuzz target.
#[doc(hidden)]
pub fn decode_multi_tail(body: &[u8]) -> Vec<tailwater_types::StreamName> {
    let items = protocol::multi_tail::parse_tail_requests(body).into_iter().flatten().flatten();
    items.map(|(name, _)| name).collect()
}

/// Returns `attributes` after the body of a `PATCH`, unless that is refused. The entry point of a fuzz target.
#[doc(hidden)]
pub fn apply_patch(attributes: &str, body: &[u8]) -> Option<tailwater_types::ByteString> {
    let patch = protocol::patch::MetadataPatch::parse(body).ok()?;
    protocol::attributes::patch_attributes(attributes, &patch.attributes?).ok()
}

/// Returns the settings of a valid `PUT` of a feed, and its description. The entry point of a fuzz target.
#[doc(hidden)]
pub fn decode_feed(path: &str, body: &[u8]) -> Option<(tailwater_types::FeedConfig, serde_json::Value)> {
    use protocol::feeds::{FeedRequest, describe_feed, parse_feed_config};
    let FeedRequest::Create(id, _) = FeedRequest::parse("PUT", path, "")?.ok()? else { return None };
    let config = parse_feed_config(body, u32::MAX, u32::MAX).ok()?;
    let description = serde_json::json!(describe_feed(&id, &config));
    Some((config, description))
}

/// Returns the size of a valid read's first page. The entry point of a fuzz target.
#[doc(hidden)]
pub fn decode_read(query: &str, accept_encoding: &[u8]) -> Option<u64> {
    use protocol::request::{RequestHead, StreamRequest};
    let mut head = RequestHead { method: "GET", encoded_name: "a", query, ..Default::default() };
    head.headers.add_header("accept-encoding", accept_encoding).ok()?;
    let StreamRequest::Read(query) = StreamRequest::parse(&head).ok()? else { return None };
    Some(query.get_first_page_bytes())
}
