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

use super::activity::RequestGuard;
use super::request_body::RequestBody;
use crate::AdminHandler;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::response::{Header, HeaderSink};
use crate::service::dispatch::{Dispatcher, ParsedRequest, RawHead};
use crate::service::{BodyAborted, Response, ResponseBody, StreamService};

/// Largest request head. It also bounds hyper's buffers for one HTTP/1.1 connection or HTTP/2 stream.
pub const MAX_HEAD_BYTES: usize = 64 << 10;
/// Header values of consecutive responses share allocations of this size.
const VALUE_BLOCK_BYTES: usize = 1024;

/// Answers the requests of all connections of one worker.
pub struct RequestHandler {
    pub dispatcher: Dispatcher,
    /// Indexed by [`Header`].
    header_names: Vec<HeaderName>,
    value_block: RefCell<BytesMut>,
}

impl RequestHandler {
    pub fn new(service: StreamService, admin: AdminHandler) -> Self {
        let header_names = Header::NAMES.iter().map(|name| HeaderName::from_static(name)).collect();
        Self { dispatcher: Dispatcher { service, admin }, header_names, value_block: RefCell::default() }
    }

    /// Parses the head at once, so that the future holds neither it nor hyper's read buffer.
    pub fn handle_request(
        self: Rc<Self>,
        request: http::Request<Incoming>,
        guard: RequestGuard,
        is_tls: bool,
    ) -> impl Future<Output = Result<http::Response<OutgoingBody>, Infallible>> {
        self.dispatcher.service.metrics.requests.add(1);
        let (mut parts, body) = request.into_parts();
        let mut body = RequestBody::new(body, &parts.headers);
        let head = RawHead {
            method: parts.method.as_str(),
            path: parts.uri.path(),
            query: parts.uri.query().unwrap_or_default(),
            authority: parts.uri.authority().map(|authority| authority.as_str().as_bytes()),
            is_tls,
        };
        let fields: Vec<_> =
            parts.headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())).collect();
        let request = check_head_size(&parts).map_or_else(ParsedRequest::from, |()| {
            self.dispatcher.parse_request(head, fields.iter().copied())
        });
        // The response reuses the map's allocation.
        parts.headers.clear();
        let headers = parts.headers;
        async move {
            let service = &self.dispatcher.service;
            let mut permit = service.request_budget.create_permit();
            let bytes = match request.get_body_limit() {
                Some(limit_bytes) => body.read_to_end(service, &mut permit, limit_bytes).await,
                None => Ok(Bytes::new()),
            };
            let response = self.dispatcher.execute_request(request, bytes).await;
            body.discard_remainder(service.config.client_timeout, &guard);
            Ok(self.build_response(response, headers, guard))
        }
    }

    fn build_response(
        &self,
        response: Response,
        mut headers: HeaderMap,
        guard: RequestGuard,
    ) -> http::Response<OutgoingBody> {
        let Response { head, body } = response;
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
