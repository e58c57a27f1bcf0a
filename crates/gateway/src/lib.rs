//! The Durable Streams HTTP protocol, over HTTP/1.1 and HTTP/2.
//!
//! Each worker thread has one [`Gateway`]. It has three layers:
//!
//! - `protocol` parses requests and builds response heads, JSON arrays and SSE frames, without I/O.
//! - `service` executes requests through the worker's router, and produces response bodies.
//! - `transport` runs connections over the sessions of `tailwater-http`, and enforces the limits on slow clients.

mod admin;
mod budget;
mod config;
mod guard;
mod metrics;
mod protocol;
mod service;
mod transport;

pub use admin::{AdminHandler, AdminRequest, AdminResponse};
pub use config::GatewayConfig;
pub use guard::{AccessConfig, AccessGuard, Credentials};
pub use metrics::{GatewayMetrics, Metric};
pub use transport::Gateway;
