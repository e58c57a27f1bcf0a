//! A blocking HTTP/1.1 client without retries.

use std::sync::LazyLock;
use std::time::Duration;

use ureq::Agent;
use ureq::http::{HeaderMap, Request};

static AGENT: LazyLock<Agent> = LazyLock::new(|| {
    let config = Agent::config_builder().proxy(None).http_status_as_error(false).max_idle_connections(0);
    config.timeout_global(Some(Duration::from_secs(60))).build().into()
});

/// A complete response.
#[derive(Debug, Clone)]
pub struct HttpResponse {
    /// The status code.
    pub status: u16,
    /// The headers.
    pub headers: HeaderMap,
    /// The body.
    pub body: Vec<u8>,
}

impl HttpResponse {
    /// Returns the first value of a header.
    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    /// Returns the body as text.
    pub fn get_text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }
}

/// Sends one request on a new connection. Any status code is a success.
pub fn send_request(
    method: &str,
    url: &str,
    headers: &[(&str, &str)],
    body: &[u8],
) -> Result<HttpResponse, ureq::Error> {
    let request = Request::builder().method(method).uri(url);
    let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    let response = match method {
        "POST" | "PUT" | "PATCH" => AGENT.run(request.body(body)?),
        _ => AGENT.run(request.body(())?),
    };
    let (parts, mut body) = response?.into_parts();
    let body = body.with_config().limit(u64::MAX).read_to_vec()?;
    Ok(HttpResponse { status: parts.status.as_u16(), headers: parts.headers, body })
}
