//! Converts one request and its response between hyper's types and the protocol's.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use http_body::{Frame, SizeHint};
use hyper::body::Incoming;
use tailwater_types::ByteString;
use tailwater_types::limits::MAX_APPEND_BYTES;

use super::activity::RequestGuard;
use super::request_body::RequestBody;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::{RequestHead, STREAM_PATH_PREFIX, StreamRequest};
use crate::protocol::response::{CachePolicy, Header, HeaderSink, ResponseHead};
use crate::service::{BodyAborted, Response, ResponseBody, StreamService};
use crate::{AdminHandler, AdminRequest};

/// Largest request head. It also bounds hyper's buffers for one HTTP/1.1 connection or HTTP/2 stream.
pub const MAX_HEAD_BYTES: usize = 64 << 10;
/// Largest body of a request outside `/v1/stream/`.
const MAX_ADMIN_BODY_BYTES: usize = 1 << 20;
/// Header values of consecutive responses share allocations of this size.
const VALUE_BLOCK_BYTES: usize = 1024;

/// Answers the requests of all connections of one worker.
pub struct RequestHandler {
    pub service: StreamService,
    admin: AdminHandler,
    /// Indexed by [`Header`].
    header_names: Vec<HeaderName>,
    value_block: RefCell<BytesMut>,
}

impl RequestHandler {
    pub fn new(service: StreamService, admin: AdminHandler) -> Self {
        let header_names = Header::NAMES.iter().map(|name| HeaderName::from_static(name)).collect();
        Self { service, admin, header_names, value_block: RefCell::default() }
    }

    /// Parses the head at once, so that the future holds neither it nor hyper's read buffer.
    pub fn handle_request(
        self: Rc<Self>,
        request: http::Request<Incoming>,
        guard: RequestGuard,
    ) -> impl Future<Output = Result<http::Response<OutgoingBody>, Infallible>> {
        self.service.metrics.requests.add(1);
        let (mut parts, body) = request.into_parts();
        let mut body = RequestBody::new(body, &parts.headers);
        let route = check_head_size(&parts).and_then(|()| parse_route(&parts));
        // The response reuses the map's allocation.
        parts.headers.clear();
        let headers = parts.headers;
        async move {
            let result = match route {
                Ok(Route::Stream(request)) => self.serve_stream_request(request, &mut body).await,
                Ok(Route::Admin(request)) => Box::pin(self.serve_admin_request(*request, &mut body)).await,
                Err(problem) => Err(problem),
            };
            body.discard_remainder(self.service.config.client_timeout, &guard);
            Ok(self.build_response(result.unwrap_or_else(Response::from), headers, guard))
        }
    }

    async fn serve_stream_request(
        &self,
        request: StreamRequest,
        body: &mut RequestBody,
    ) -> Result<Response, Problem> {
        let mut permit = self.service.request_budget.create_permit();
        let bytes = match request.uses_body() {
            true => body.read_to_end(&self.service, &mut permit, MAX_APPEND_BYTES).await?,
            false => Bytes::new(),
        };
        self.service.execute_request(request, bytes).await
    }

    async fn serve_admin_request(
        &self,
        mut request: AdminRequest,
        body: &mut RequestBody,
    ) -> Result<Response, Problem> {
        let mut permit = self.service.request_budget.create_permit();
        request.body = body.read_to_end(&self.service, &mut permit, MAX_ADMIN_BODY_BYTES).await?;
        let response = (self.admin)(request).await.ok_or_else(|| {
            let detail =
                format!("no endpoint has this method and path; streams are under {STREAM_PATH_PREFIX}");
            Problem::new(ErrorCode::PathNotFound, detail)
        })?;
        let head = ResponseHead {
            content_type: Some(ByteString::from_static(response.content_type)),
            cache_policy: Some(CachePolicy::NoStore),
            ..ResponseHead::new(response.status)
        };
        Ok(Response { head, body: ResponseBody::Complete(response.body) })
    }

    fn build_response(
        &self,
        response: Response,
        mut headers: HeaderMap,
        guard: RequestGuard,
    ) -> http::Response<OutgoingBody> {
        let Response { head, body } = response;
        match head.status {
            400..500 => self.service.metrics.client_errors.add(1),
            500.. => self.service.metrics.server_errors.add(1),
            _ => {}
        }
        let value_block = &mut self.value_block.borrow_mut();
        head.write_headers(&mut HeaderMapSink {
            headers: &mut headers,
            names: &self.header_names,
            value_block,
        });
        let mut response = http::Response::new(OutgoingBody { body, _guard: guard });
        *response.status_mut() = StatusCode::from_u16(head.status).expect("a status code has three digits");
        *response.headers_mut() = headers;
        response
    }
}

/// hyper applies its limit only to an incomplete head, so it accepts a larger one that arrives at once.
fn check_head_size(parts: &Parts) -> Result<(), Problem> {
    let target_bytes = parts.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let header_bytes: usize =
        parts.headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
    if target_bytes + header_bytes > MAX_HEAD_BYTES {
        let detail = format!("the request head exceeds {MAX_HEAD_BYTES} bytes");
        return Err(Problem::new(ErrorCode::HeadTooLarge, detail));
    }
    Ok(())
}

enum Route {
    Stream(StreamRequest),
    Admin(Box<AdminRequest>),
}

fn parse_route(parts: &Parts) -> Result<Route, Problem> {
    let (path, query) = (parts.uri.path(), parts.uri.query().unwrap_or_default());
    let Some(encoded_name) = path.strip_prefix(STREAM_PATH_PREFIX) else {
        let request = AdminRequest {
            method: parts.method.clone(),
            path: path.into(),
            query: query.into(),
            body: Bytes::new(),
        };
        return Ok(Route::Admin(Box::new(request)));
    };
    let mut head =
        RequestHead { method: parts.method.as_str(), encoded_name, query, ..RequestHead::default() };
    for (name, value) in &parts.headers {
        head.headers.add_header(name.as_str(), value.as_bytes())?;
    }
    if let Some(authority) = parts.uri.authority() {
        head.headers.host = Some(authority.as_str().as_bytes());
    }
    StreamRequest::parse(&head).map(Route::Stream)
}

struct HeaderMapSink<'a> {
    headers: &'a mut HeaderMap,
    names: &'a [HeaderName],
    value_block: &'a mut BytesMut,
}

impl HeaderSink for HeaderMapSink<'_> {
    fn add_static(&mut self, header: Header, value: &'static str) {
        self.headers.insert(&self.names[header as usize], HeaderValue::from_static(value));
    }

    fn add_bytes(&mut self, header: Header, value: &[u8]) {
        if self.value_block.capacity() < value.len() {
            self.value_block.reserve(VALUE_BLOCK_BYTES);
        }
        self.value_block.extend_from_slice(value);
        match HeaderValue::from_maybe_shared(self.value_block.split().freeze()) {
            Ok(value) => _ = self.headers.insert(&self.names[header as usize], value),
            Err(_) => {
                tracing::warn!(?header, "omitting a response header whose value has a control character")
            }
        }
    }
}

/// A response body. Its request counts as active until hyper drops it.
pub struct OutgoingBody {
    body: ResponseBody,
    _guard: RequestGuard,
}

impl http_body::Body for OutgoingBody {
    type Data = Bytes;
    type Error = BodyAborted;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BodyAborted>>> {
        self.body.poll_next(context).map_ok(Frame::data)
    }

    fn is_end_stream(&self) -> bool {
        self.body.get_remaining_length() == Some(0)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.get_remaining_length().map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}
