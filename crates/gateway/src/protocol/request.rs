//! Validates request heads, and combines them with their bodies into operations.

use std::borrow::Cow;

use bytes::Bytes;
use percent_encoding::percent_decode_str;
use tailwater_access::{Action, Denial, ResumeTicket, TokenValidity};
use tailwater_types::limits::{MAX_APPEND_BYTES, MAX_READ_PAGE_BYTES};
use tailwater_types::{
    Append, ByteString, ClientRequestId, ClusterId, Create, CreationToken, IncarnationCondition, MediaType,
    OffsetToken, Precondition, ProducerIdentity, ReadStart, StreamName,
};

use super::entity_tag::ConditionalHeaders;
use super::event_source::split_event_id;
use super::extended::{ExtendedRequest, parse_flag, parse_fork, parse_purge};
use super::feeds::{FeedRequest, MAX_FEED_BODY_BYTES};
use super::json;
use super::patch::{MAX_PATCH_BYTES, PatchHead};
use super::problem::{ErrorCode, Problem};
use super::read_bounds::ReadBounds;
use super::request_headers::{RequestHeaders, reject_header};

/// The path prefix of all streams.
pub const STREAM_PATH_PREFIX: &str = "/v1/stream/";
/// The same streams, under the prefix that the official `@durable-streams/proxy` requires.
const PLURAL_STREAM_PATH_PREFIX: &str = "/v1/streams/";
const MAX_HEARTBEAT_SECONDS: u8 = 15;
/// The first name segment that the protocol reserves for its subscription API.
const RESERVED_SEGMENT: &str = "__ds";

/// Returns the percent-encoded name in a stream's `path`.
pub fn find_encoded_name(path: &str) -> Option<&str> {
    // Without a name, the plural path is the listing.
    path.strip_prefix(STREAM_PATH_PREFIX)
        .or_else(|| path.strip_prefix(PLURAL_STREAM_PATH_PREFIX).filter(|name| !name.is_empty()))
}

/// The head of a request whose path starts with [`STREAM_PATH_PREFIX`].
#[derive(Debug, Default)]
pub struct RequestHead<'a> {
    pub method: &'a str,
    /// The path after [`STREAM_PATH_PREFIX`], still percent-encoded.
    pub encoded_name: &'a str,
    pub query: &'a str,
    pub headers: RequestHeaders<'a>,
    /// The cluster whose entity tags the request's conditions can match.
    pub cluster_id: ClusterId,
}

/// What must hold when a write is applied.
#[derive(Debug, Default)]
pub struct WriteConditions {
    pub incarnation: Option<IncarnationCondition>,
    pub precondition: Option<Box<Precondition>>,
}

/// A valid request, without its body.
#[derive(Debug)]
pub enum StreamRequest {
    Create {
        name: StreamName,
        create: Create,
        location: Option<String>,
        precondition: Option<Box<Precondition>>,
        token: Option<CreationToken>,
    },
    Append(AppendHead),
    Delete(StreamName, WriteConditions),
    Head(StreamName, ConditionalHeaders),
    Read(ReadQuery),
    Preflight,
    Extended(Box<ExtendedRequest>),
}

/// An append without its body.
#[derive(Debug)]
pub struct AppendHead {
    pub name: StreamName,
    pub append: Append,
    pub conditions: WriteConditions,
    /// The producer that a keep-alive names, and the ID with which it claims its epoch.
    pub idle_producer: Option<Box<(ProducerIdentity, Option<ClientRequestId>)>>,
    pub trace: Option<std::rc::Rc<crate::service::timing::TraceOptions>>,
    /// False if the token may close the stream, but not append to it.
    pub allows_body: bool,
    /// Whether `append.data` already holds the stored form of a non-empty body.
    pub is_body_converted: bool,
    is_keep_alive: bool,
    /// Reported only if there is a body: a close without bytes ignores `Content-Type`.
    content_type_problem: Option<Problem>,
}

/// How a read waits for bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadMode {
    CatchUp,
    LongPoll,
    Sse,
}

/// The parameters of a `GET`.
#[derive(Debug, Clone)]
pub struct ReadQuery {
    pub name: StreamName,
    /// With [`ReadBounds::tail_length`], it is the tail until the start has been found.
    pub start: ReadStart,
    /// Boxed, because each waiting long-poll holds this query.
    pub bounds: Option<Box<ReadBounds>>,
    pub accepts_gzip: bool,
    pub mode: ReadMode,
    pub cursor: Option<u64>,
    pub requests_base64: bool,
    /// Whether the response may end before the tail. With `live: false`, the official clients read only one.
    pub is_paged: bool,
    /// The reader's choice of the interval between SSE comment lines, or of a long-poll's longest wait.
    pub heartbeat_seconds: Option<u8>,
    pub conditions: ConditionalHeaders,
    /// The end of the token also ends a live read.
    pub token: TokenValidity,
    /// Identifies the sender by its token. Absent on a node that has no keys.
    pub subject_id: Option<tailwater_types::ClientId>,
    /// Present for an SSE read by a browser's `EventSource`.
    pub event_source: Option<Box<EventSourceOptions>>,
}

/// How an `EventSource` gets its resume ticket.
#[derive(Debug, Clone)]
pub struct EventSourceOptions {
    /// False for a library that imitates it with request headers, and may not expect a further type of event.
    pub accepts_ticket: bool,
    pub resume_ticket: Option<ResumeTicket>,
}

impl StreamRequest {
    /// Returns the stream that the request concerns, if there is one.
    pub fn get_name(&self) -> Option<&StreamName> {
        match self {
            Self::Create { name, .. } | Self::Delete(name, _) | Self::Head(name, _) => Some(name),
            Self::Append(AppendHead { name, .. }) | Self::Read(ReadQuery { name, .. }) => Some(name),
            Self::Extended(request) => match &**request {
                ExtendedRequest::Fork { request, .. } => Some(&request.name),
                ExtendedRequest::Trim { name, .. }
                | ExtendedRequest::DescribeName(name)
                | ExtendedRequest::Patch(PatchHead { name, .. }) => Some(name),
                _ => None,
            },
            Self::Preflight => None,
        }
    }

    pub fn parse(head: &RequestHead<'_>) -> Result<Self, Problem> {
        head.headers.check_name_segments(head.encoded_name)?;
        let conditions = &head.headers.conditions;
        let parse_precondition = || conditions.parse_precondition(head.cluster_id);
        if matches!(head.method, "PUT" | "DELETE") {
            head.headers.reject_barrier_headers()?;
        }
        match head.method {
            "POST" if head.headers.is_barrier() => {
                conditions.require_absence()?;
                let (name, (stream_id, index)) =
                    (parse_name(head.encoded_name)?, head.headers.parse_barrier()?);
                Ok(Self::Extended(Box::new(ExtendedRequest::Barrier { name, stream_id, index })))
            }
            "POST" if head.headers.is_fence() => {
                conditions.require_absence()?;
                Ok(Self::Extended(Box::new(ExtendedRequest::Fence {
                    name: parse_name(head.encoded_name)?,
                    stream_id: head.headers.parse_incarnation()?,
                    fence: head.headers.parse_fence()?,
                })))
            }
            "POST" => {
                let mut append = AppendHead::from_headers(&head.headers, || parse_name(head.encoded_name))?;
                append.conditions.precondition = parse_precondition();
                Ok(Self::Append(append))
            }
            "PUT" => parse_create(head),
            "PATCH" => {
                let patch = PatchHead::parse(parse_name(head.encoded_name)?, &head.headers)?;
                Ok(Self::Extended(Box::new(ExtendedRequest::Patch(patch))))
            }
            // A caching proxy forwards a `HEAD` as a `GET`, so the query selects these answers.
            "GET" | "HEAD" if parse_flag(head.query, "incarnation")? => {
                Ok(Self::Extended(Box::new(ExtendedRequest::DescribeName(parse_name(head.encoded_name)?))))
            }
            "GET" if !parse_flag(head.query, "metadata")? => ReadQuery::parse(head).map(Self::Read),
            "GET" | "HEAD" => Ok(Self::Head(parse_name(head.encoded_name)?, conditions.clone())),
            "DELETE" if parse_purge(head.query)? => {
                conditions.require_absence()?;
                let (name, stream_id) = (parse_name(head.encoded_name)?, head.headers.parse_incarnation()?);
                Ok(Self::Extended(Box::new(ExtendedRequest::Purge { name, stream_id, grant: None })))
            }
            "DELETE" => {
                let incarnation = head.headers.parse_incarnation()?.map(IncarnationCondition::Equals);
                let conditions = WriteConditions { incarnation, precondition: parse_precondition() };
                Ok(Self::Delete(parse_name(head.encoded_name)?, conditions))
            }
            method => Err(Problem::new(
                ErrorCode::MethodNotAllowed,
                format!("method {method} is not supported on streams"),
            )),
        }
    }

    /// Returns the size of the largest body, or `None` if the request is answered without its body.
    pub fn get_body_limit(&self) -> Option<usize> {
        match self {
            Self::Extended(request) => match **request {
                ExtendedRequest::Fork { .. }
                | ExtendedRequest::Fence { .. }
                | ExtendedRequest::Barrier { .. } => Some(MAX_APPEND_BYTES),
                ExtendedRequest::Patch(_) => Some(MAX_PATCH_BYTES),
                ExtendedRequest::Feed(FeedRequest::Create(..)) => Some(MAX_FEED_BODY_BYTES),
                _ => None,
            },
            _ => matches!(self, Self::Create { .. } | Self::Append(_)).then_some(MAX_APPEND_BYTES),
        }
    }
}

impl AppendHead {
    pub fn from_headers(
        headers: &RequestHeaders<'_>,
        parse_name: impl FnOnce() -> Result<StreamName, Problem>,
    ) -> Result<Self, Problem> {
        let (media_type, content_type_problem) = match headers.parse_content_type() {
            Ok(content_type) => (content_type.map(MediaType::parse), None),
            Err(problem) => (None, Some(problem)),
        };
        let idle_producer = match headers.parse_idle_producer()? {
            Some(identity) => Some(Box::new((*identity, headers.parse_request_id()?))),
            None => None,
        };
        let append = Append {
            media_type,
            data: Bytes::new(),
            producer: if idle_producer.is_some() { None } else { headers.parse_producer()? },
            stream_sequence: headers.parse_stream_sequence()?.map(Bytes::copy_from_slice),
            close: headers.parse_close()?,
        };
        Ok(Self {
            name: parse_name()?,
            append,
            conditions: WriteConditions {
                incarnation: headers.parse_append_condition()?,
                precondition: None,
            },
            idle_producer,
            trace: None,
            allows_body: true,
            is_keep_alive: headers.is_keep_alive(),
            is_body_converted: false,
            content_type_problem,
        })
    }

    /// Completes the append with the request's `body`.
    pub fn attach_body(self, body: Bytes) -> Result<(StreamName, Append), Problem> {
        let Self { name, mut append, allows_body, is_body_converted, content_type_problem, .. } = self;
        let has_body = !body.is_empty() || is_body_converted;
        if self.is_keep_alive && (has_body || !append.is_keep_alive()) {
            let requirement = "cannot be combined with a body, Producer-Seq, Stream-Seq or Stream-Closed";
            return Err(reject_header("Stream-Keep-Alive", requirement));
        }
        if !has_body {
            if append.close.is_none() && !self.is_keep_alive {
                let detail = "the body is empty and Stream-Closed is not true";
                return Err(Problem::new(ErrorCode::EmptyAppend, detail));
            }
            append.media_type = None;
            return Ok((name, append));
        }
        if !allows_body {
            return Err(Denial::Insufficient(Action::Write).into());
        }
        let Some(media_type) = &append.media_type else {
            return Err(content_type_problem
                .unwrap_or_else(|| reject_header("Content-Type", "is required with a body")));
        };
        if !is_body_converted {
            append.data = convert_to_stored_form(media_type, body)?;
        }
        if append.data.is_empty() {
            return Err(Problem::new(ErrorCode::EmptyAppend, "the body is an empty JSON array"));
        }
        Ok((name, append))
    }
}

/// Returns the bytes that a stream of `media_type` stores for a request `body`.
pub fn convert_to_stored_form(media_type: &MediaType, body: Bytes) -> Result<Bytes, Problem> {
    if *media_type != MediaType::Json || body.is_empty() {
        return Ok(body);
    }
    check_stored_size(json::encode_messages(&body)?)
}

/// The stored form of a JSON body can be one byte longer than the body.
pub fn check_stored_size(stored: Bytes) -> Result<Bytes, Problem> {
    if stored.len() > MAX_APPEND_BYTES {
        return Err(reject_body_size(MAX_APPEND_BYTES - 1));
    }
    Ok(stored)
}

pub fn reject_body_size(limit_bytes: usize) -> Problem {
    Problem::new(ErrorCode::BodyTooLarge, format!("the body exceeds the limit of {limit_bytes} bytes"))
}

fn parse_create(head: &RequestHead<'_>) -> Result<StreamRequest, Problem> {
    let headers = &head.headers;
    let name = parse_name(head.encoded_name)?;
    headers.reject_incarnation("is not supported on a PUT; send Stream-Creation-Token")?;
    let default_type = ByteString::from_static("application/octet-stream");
    let create = Create {
        content_type: headers.parse_stream_content_type()?.map_or(default_type, ByteString::from),
        expiry: headers.parse_expiry()?,
        data: Bytes::new(),
        close: headers.parse_close()?,
        writer_timeout_seconds: headers.parse_writer_timeout()?,
    };
    let is_https = headers.forwarded_protocol.is_some_and(|value| value.eq_ignore_ascii_case(b"https"));
    let scheme = if is_https { "https://" } else { "http://" };
    let host = headers.host.and_then(|host| str::from_utf8(host).ok());
    let location = host.map(|host| [scheme, host, STREAM_PATH_PREFIX, head.encoded_name].concat());
    let token = headers.parse_creation_token()?;
    Ok(match parse_fork(&name, &create, headers)? {
        Some(request) => {
            headers.conditions.require_absence()?;
            StreamRequest::Extended(Box::new(ExtendedRequest::Fork { request, location, token }))
        }
        None => StreamRequest::Create {
            name,
            create,
            location,
            precondition: headers.conditions.parse_precondition(head.cluster_id),
            token,
        },
    })
}

pub fn parse_name(encoded_name: &str) -> Result<StreamName, Problem> {
    let encoded_name = encoded_name.strip_suffix('/').unwrap_or(encoded_name);
    let name = if encoded_name.contains('%') {
        percent_decode_str(encoded_name)
            .decode_utf8()
            .map_err(|_| Problem::new(ErrorCode::InvalidName, "the decoded stream name is not UTF-8"))?
    } else {
        Cow::Borrowed(encoded_name)
    };
    validate_name(&name)
}

/// Checks a name that is not percent-encoded.
pub fn validate_name(name: &str) -> Result<StreamName, Problem> {
    if name.strip_prefix(RESERVED_SEGMENT).is_some_and(|rest| rest.is_empty() || rest.starts_with('/')) {
        let detail = "names under __ds are reserved for the subscription API, which is not supported";
        return Err(Problem::new(ErrorCode::NotImplemented, detail));
    }
    StreamName::parse(name).map_err(|error| Problem::new(ErrorCode::InvalidName, error.to_string()))
}

impl ReadQuery {
    pub fn get_max_bytes(&self) -> Option<u64> {
        self.bounds.as_ref()?.max_bytes
    }

    /// Includes the byte after `max_bytes`, which shows whether the response can end there.
    pub fn get_first_page_bytes(&self) -> u64 {
        self.get_max_bytes().map_or(MAX_READ_PAGE_BYTES as u64, |max_bytes| max_bytes + 1)
    }

    fn parse(head: &RequestHead<'_>) -> Result<Self, Problem> {
        let name = parse_name(head.encoded_name)?;
        let [offset, live, cursor, encoding, heartbeat, paged] =
            find_parameters(head.query, ["offset", "live", "cursor", "encoding", "heartbeat", "paged"])?;
        let mode = match live.as_deref() {
            None | Some("false") => ReadMode::CatchUp,
            Some("long-poll") => ReadMode::LongPoll,
            Some("sse") => ReadMode::Sse,
            Some(_) => return Err(reject_query("live must be long-poll or sse")),
        };
        let requests_base64 = parse_encoding(encoding.as_deref())?;
        let is_paged = match paged.as_deref() {
            None | Some("false") => mode == ReadMode::LongPoll,
            Some("true") => true,
            Some(_) => return Err(reject_query("paged must be true or false")),
        };
        // An EventSource reconnects to its original URL, so the header takes precedence.
        let last_event_id = head.headers.last_event_id.filter(|id| mode == ReadMode::Sse && !id.is_empty());
        let mut bounds = ReadBounds::parse(head.query, mode, offset.is_some())?;
        bounds.take_if(|_| last_event_id.is_some());
        let start = match (last_event_id, offset) {
            (Some(id), _) => parse_start("Last-Event-ID", &String::from_utf8_lossy(split_event_id(id).0))?,
            (None, Some(offset)) => parse_start("offset", &offset)?,
            (None, None) if bounds.is_some_and(|bounds| bounds.tail_length.is_some()) => ReadStart::Tail,
            (None, None) if mode == ReadMode::CatchUp => ReadStart::Beginning,
            (None, None) => return Err(reject_query("a live read requires offset; use -1 or now")),
        };
        Ok(Self {
            name,
            start,
            bounds: bounds.map(Box::new),
            accepts_gzip: head.headers.accepts_gzip,
            mode,
            cursor: cursor.and_then(|cursor| cursor.parse().ok()),
            requests_base64,
            is_paged,
            conditions: head.headers.conditions.clone(),
            heartbeat_seconds: heartbeat.as_deref().map(parse_heartbeat).transpose()?,
            token: TokenValidity::default(),
            subject_id: None,
            event_source: None,
        })
    }
}

/// Returns the decoded value of each of `keys`. Other parameters are ignored.
pub fn find_parameters<'a, const N: usize>(
    query: &'a str,
    keys: [&str; N],
) -> Result<[Option<Cow<'a, str>>; N], Problem> {
    let mut values = [const { None }; N];
    // A request's query is searched several times, so the values of other keys, such as a token, are not decoded.
    let may_match = |pair: &&str| {
        let key = pair.split_once('=').map_or(*pair, |(key, _)| key);
        keys.contains(&key) || key.contains('%')
    };
    for (key, value) in
        query.split('&').filter(may_match).flat_map(|pair| form_urlencoded::parse(pair.as_bytes()))
    {
        let Some(index) = keys.iter().position(|&known| known == key) else { continue };
        if values[index].replace(value).is_some() {
            return Err(reject_query(format!("{key} is repeated")));
        }
    }
    Ok(values)
}

/// Returns whether `encoding` requests base64.
pub fn parse_encoding(encoding: Option<&str>) -> Result<bool, Problem> {
    match encoding {
        None | Some("base64") => Ok(encoding.is_some()),
        Some(_) => Err(reject_query("encoding must be base64")),
    }
}

pub fn parse_heartbeat(text: &str) -> Result<u8, Problem> {
    let seconds = text.parse().ok().filter(|seconds| (1..=MAX_HEARTBEAT_SECONDS).contains(seconds));
    seconds.ok_or_else(|| {
        reject_query(format!("heartbeat must be an integer from 1 to {MAX_HEARTBEAT_SECONDS}"))
    })
}

pub fn parse_start(parameter: &str, text: &str) -> Result<ReadStart, Problem> {
    match text {
        "-1" => Ok(ReadStart::Beginning),
        "now" => Ok(ReadStart::Tail),
        _ => OffsetToken::parse(text).map(ReadStart::At).ok_or_else(|| {
            let detail = format!("{parameter} must be -1, now, an offset token or a decimal byte position");
            Problem::new(ErrorCode::InvalidOffset, detail)
        }),
    }
}

pub fn reject_query(detail: impl Into<Cow<'static, str>>) -> Problem {
    Problem::new(ErrorCode::InvalidQuery, detail)
}
