//! The responses of a node whose workers do not run yet.

use bytes::Bytes;
use http::request::Parts;
use tailwater_types::ByteString;

use crate::guard::{Authentication, authorize_admin_path, is_health_path};
use crate::protocol::event_source::{convert_retryable_error, is_event_source};
use crate::protocol::response::{CachePolicy, Header, HeaderSink, ResponseHead};
use crate::{AccessGuard, AdminResponse, Credentials};

fn iterate_headers(request: &Parts) -> impl Iterator<Item = (&str, &[u8])> {
    request.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()))
}

fn collect_credentials(request: &Parts) -> Credentials<'_> {
    let authority = request.uri.authority().map(|authority| authority.as_str().as_bytes());
    Credentials::collect(authority, request.uri.query().unwrap_or_default(), iterate_headers(request))
}

impl AccessGuard {
    /// Authorizes a request for the [`crate::AdminHandler`].
    pub fn check_admin_request(&self, request: &Parts) -> Result<(), AdminResponse> {
        let path = request.uri.path();
        if is_health_path(path) {
            return Ok(());
        }
        let grant = match self.authenticate_request(&collect_credentials(request)) {
            Authentication::Complete(result) => result,
            Authentication::Deferred(token) => self.verify_token(token),
        };
        grant.and_then(|grant| Ok(authorize_admin_path(&grant, path)?)).map_err(|problem| {
            let (head, body) = problem.into_parts();
            AdminResponse { status: head.status, content_type: "application/problem+json", body }
        })
    }

    /// Completes `response` as a gateway would, so that pages and `EventSource` can retry `request`.
    pub fn build_startup_response(&self, request: &Parts, response: AdminResponse) -> http::Response<Bytes> {
        let AdminResponse { status, content_type, mut body } = response;
        let problem =
            (status >= 400).then(|| serde_json::from_slice::<serde_json::Value>(&body).ok()).flatten();
        let mut head = ResponseHead {
            content_type: Some(ByteString::from_static(content_type)),
            cache_policy: Some(CachePolicy::NoStore),
            ..ResponseHead::new(status)
        };
        match request.method {
            http::Method::OPTIONS => (head, body) = (ResponseHead::build_preflight(), Bytes::new()),
            http::Method::HEAD => body.clear(),
            _ if is_event_source(iterate_headers(request)) => convert_retryable_error(&mut head, &mut body),
            _ => {}
        }
        head.allowed_origin =
            self.find_origin(&collect_credentials(request)).map(|index| self.get_origin(index));
        let mut response =
            http::Response::builder().status(head.status).body(body).expect("the status is valid");
        head.write_headers(response.headers_mut());
        if let Some(code) = problem.as_ref().and_then(|problem| problem["code"].as_str())
            && head.status == status
        {
            response.headers_mut().add_bytes(Header::ErrorCode, code.as_bytes());
        }
        response
    }
}

impl HeaderSink for http::HeaderMap {
    fn add_static(&mut self, header: Header, value: &'static str) {
        self.add_bytes(header, value.as_bytes());
    }

    fn add_bytes(&mut self, header: Header, value: &[u8]) {
        self.append(
            Header::NAMES[header as usize],
            value.try_into().expect("the value has no control characters"),
        );
    }
}
