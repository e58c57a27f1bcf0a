//! The hook for paths outside `/v1/stream/`.

use bytes::Bytes;
use futures::future::LocalBoxFuture;

/// A request for a path outside `/v1/stream/`.
#[derive(Debug, Clone)]
pub struct AdminRequest {
    /// The method.
    pub method: http::Method,
    /// The path, not percent-decoded.
    pub path: String,
    /// The query string without `?`, or empty.
    pub query: String,
    /// The complete body.
    pub body: Bytes,
}

/// The answer to an [`AdminRequest`].
#[derive(Debug, Clone)]
pub struct AdminResponse {
    /// The HTTP status code.
    pub status: u16,
    /// The `Content-Type`.
    pub content_type: &'static str,
    /// The complete body.
    pub body: Bytes,
}

/// Serves health checks, metrics and cluster operations. `None` is answered with 404.
pub type AdminHandler = Box<dyn Fn(AdminRequest) -> LocalBoxFuture<'static, Option<AdminResponse>>>;
