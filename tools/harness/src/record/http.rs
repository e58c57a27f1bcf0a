//! Translates between history requests and HTTP. It shares no code with the server or its client.

use std::io::Read;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use flate2::read::GzDecoder;
use http::{HeaderMap, Method};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde_json::Value;

use crate::history::{Bounds, Cursor, FORK_NUMBER_BASE, Offset, ReadMode, Request, Response, TailLength};
use crate::payload::{build_payload_bytes, decode_messages, encode_messages, summarize_body};

/// Above the checker's limit, so that a late answer is seen as late.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub type HttpClient = Client<HttpConnector, Full<Bytes>>;
pub type HttpRequest = http::Request<Full<Bytes>>;

pub fn build_client(uses_http2: bool) -> HttpClient {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(Duration::from_secs(5)));
    let mut builder = Client::builder(TokioExecutor::new());
    builder.timer(TokioTimer::new()).pool_timer(TokioTimer::new()).pool_max_idle_per_host(256);
    // A hidden retry would be a request that the history lacks.
    builder.retry_canceled_requests(false);
    builder.http2_only(uses_http2).http2_keep_alive_interval(Duration::from_secs(5));
    builder.build(connector)
}

pub fn get_stream_prefix(run_id: u64) -> String {
    format!("harness/{run_id:x}/")
}

pub fn get_stream_name(run_id: u64, stream: u64) -> String {
    format!("{}{stream}", get_stream_prefix(run_id))
}

pub fn build_request(
    endpoint: &str,
    run_id: u64,
    stream: u64,
    is_json: bool,
    request: Request,
) -> HttpRequest {
    let name = get_stream_name(run_id, stream);
    let mut url = format!("{endpoint}/v1/stream/{name}");
    let content_type = if is_json { "application/json" } else { "text/plain" };
    let (mut headers, mut body) = (Vec::new(), Vec::new());
    let method = match request {
        Request::Create { ttl_seconds, writer_timeout_seconds } => {
            headers.push(("content-type", content_type.to_owned()));
            headers.extend(ttl_seconds.map(|seconds| ("stream-ttl", seconds.to_string())));
            headers
                .extend(writer_timeout_seconds.map(|seconds| ("stream-writer-timeout", seconds.to_string())));
            Method::PUT
        }
        Request::Append { payload, producer, closes } => {
            headers.push(("content-type", content_type.to_owned()));
            headers.extend(closes.then(|| ("stream-closed", "true".to_owned())));
            if let Some(producer) = producer {
                headers.push(("producer-id", format!("producer-{}", producer.id)));
                headers.push(("producer-epoch", producer.epoch.to_string()));
                headers.push(("producer-seq", producer.sequence.to_string()));
            }
            if let Some(payload) = payload {
                headers.extend(payload.stream_sequence.map(|number| ("stream-seq", format!("{number:020}"))));
                let bytes = build_payload_bytes(run_id, stream, payload);
                body = if is_json { encode_messages(&bytes) } else { bytes };
            }
            Method::POST
        }
        Request::Trim { offset } => {
            url = format!("{endpoint}/v1/trim/{name}?offset={}", format_offset(offset));
            Method::POST
        }
        Request::Fork { offset } => {
            let source_name = get_stream_name(run_id, stream - FORK_NUMBER_BASE);
            headers.push(("stream-forked-from", format!("/v1/stream/{source_name}")));
            headers.push(("stream-fork-offset", format_offset(offset)));
            Method::PUT
        }
        Request::Delete => Method::DELETE,
        Request::Head => Method::HEAD,
        Request::Read { cursor, mode } => {
            if let Cursor::LastEventId(offset) = cursor {
                headers.push(("last-event-id", format_offset(offset)));
            }
            let accepts_gzip = matches!(mode, ReadMode::Bounded(bounds) if bounds.accepts_gzip);
            headers.extend(accepts_gzip.then(|| ("accept-encoding", "gzip".to_owned())));
            url += &build_read_query(cursor, mode);
            Method::GET
        }
    };
    let builder = http::Request::builder().method(method).uri(url);
    let builder = headers.into_iter().fold(builder, |builder, (name, value)| builder.header(name, value));
    builder.body(body.into()).expect("the endpoint was validated")
}

/// Returns the `offset` parameter of a read at `cursor`.
pub fn format_cursor(cursor: Cursor) -> String {
    match cursor {
        Cursor::Start | Cursor::LastEventId(_) => "-1".into(),
        Cursor::Now => "now".into(),
        Cursor::Position(position) => position.to_string(),
        Cursor::Token(offset) => format_offset(offset),
    }
}

fn build_read_query(cursor: Cursor, mode: ReadMode) -> String {
    let offset = format_cursor(cursor);
    let live_parameters = match mode {
        ReadMode::CatchUp | ReadMode::ReadBack => "",
        ReadMode::Bounded(bounds) => return build_bounded_query(&offset, bounds),
        ReadMode::LongPoll => "&live=long-poll",
        ReadMode::Sse { is_base64: false, .. } => "&live=sse",
        ReadMode::Sse { is_base64: true, .. } => "&live=sse&encoding=base64",
    };
    format!("?offset={offset}{live_parameters}")
}

fn build_bounded_query(offset: &str, bounds: Bounds) -> String {
    let mut query = match bounds.tail_length {
        None => format!("?offset={offset}"),
        Some(TailLength::Bytes(count)) => format!("?tail_bytes={count}"),
        Some(TailLength::Messages(count)) => format!("?tail_messages={count}"),
    };
    query.extend(bounds.before.map(|offset| format!("&before={}", format_offset(offset))));
    query.extend(bounds.max_bytes.map(|count| format!("&max_bytes={count}")));
    query + if bounds.uses_sse { "&live=sse" } else { "" }
}

fn format_offset(offset: Offset) -> String {
    format!("{:016}_{:016}", offset.incarnation, offset.position)
}

pub fn parse_offset(token: &str) -> anyhow::Result<Offset> {
    let parse = |(incarnation, position): (&str, &str)| {
        Some(Offset { incarnation: incarnation.parse().ok()?, position: position.parse().ok()? })
    };
    token.split_once('_').and_then(parse).with_context(|| format!("invalid offset token {token:?}"))
}

pub fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// Interprets the head of a response or of a batch result. `problem` is its error body.
pub fn parse_head<'a>(status: u16, get_value: impl Fn(&str) -> Option<&'a str>, problem: &Value) -> Response {
    let mut response = Response {
        status,
        code: problem["code"].as_str().unwrap_or_default().into(),
        is_up_to_date: get_value("stream-up-to-date") == Some("true"),
        is_closed: get_value("stream-closed") == Some("true"),
        close_reason: get_value("stream-close-reason").unwrap_or_default().into(),
        ..Response::default()
    };
    let parse_header = |name| get_value(name).map(parse_offset).transpose();
    match ["stream-next-offset", "stream-start-offset", "stream-first-offset"].map(parse_header) {
        [Ok(next), Ok(start), Ok(first)] => {
            (response.next_offset, response.start_offset, response.first_offset) = (next, start, first)
        }
        [Err(error), ..] | [_, Err(error), _] | [.., Err(error)] => {
            response.syntax_error = Some(error.to_string())
        }
    }
    if status == 503 && get_value("retry-after").is_none() {
        response.syntax_error = Some("503 without Retry-After".into());
    }
    response
}

/// Reads any response but a successful SSE response. `lists_headers` is absent unless it answers a read.
pub async fn read_response(
    response: http::Response<Incoming>,
    lists_headers: Option<bool>,
) -> anyhow::Result<Response> {
    let (parts, body) = response.into_parts();
    let (bytes, is_success) = (body.collect().await?.to_bytes(), parts.status.is_success());
    let problem = if is_success { Value::Null } else { serde_json::from_slice(&bytes).unwrap_or_default() };
    let mut response = parse_head(parts.status.as_u16(), |name| get_header(&parts.headers, name), &problem);
    let Some(lists_headers) = lists_headers.filter(|_| is_success) else { return Ok(response) };
    let is_array =
        parts.status == 200 && get_header(&parts.headers, "content-type") == Some("application/json");
    match decode_body(bytes, get_header(&parts.headers, "content-encoding") == Some("gzip"), is_array) {
        Ok(bytes) => response.body = Some(summarize_body(&bytes, lists_headers)),
        Err(error) => {
            response.syntax_error =
                Some(format!("the body is not valid gzip or an array of strings: {error}"))
        }
    }
    Ok(response)
}

fn decode_body(mut bytes: Bytes, is_gzip: bool, is_array: bool) -> anyhow::Result<Bytes> {
    if is_gzip {
        let mut decoded = Vec::new();
        GzDecoder::new(&bytes[..]).read_to_end(&mut decoded)?;
        bytes = decoded.into();
    }
    Ok(if is_array { decode_messages(&bytes)?.into() } else { bytes })
}

/// Describes an attempt that got no complete response. No fault explains a breach of HTTP itself.
pub fn describe_failure(error: &anyhow::Error) -> Response {
    let code = error.root_cause().to_string();
    let is_parse_error = error.chain().any(|cause| cause.downcast_ref().is_some_and(hyper::Error::is_parse));
    let syntax_error = (is_parse_error || code.contains("protocol error")).then(|| "invalid HTTP".into());
    Response { code, syntax_error, ..Response::default() }
}
