//! Response heads.

use std::rc::Rc;
use std::sync::LazyLock;

use chrono::{DateTime, SecondsFormat};
use tailwater_access::ResumeTicket;
use tailwater_router::RouteHint;
pub use tailwater_types::get_close_reason_name;
use tailwater_types::{
    BarrierIndex, ByteString, CloseReason, ClusterId, Expiry, MetadataVersion, NameState, OffsetToken,
    StreamId, StreamInfo, StreamOffset,
};

use super::problem::ErrorCode;

macro_rules! define_headers {
    ($($variant:ident = $name:literal,)*) => {
        /// A response header. `header as usize` indexes [`Header::NAMES`].
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Header {
            $($variant,)*
        }

        impl Header {
            pub const NAMES: &[&str] = &[$($name,)*];
        }
    };
}

define_headers! {
    AccelBuffering = "x-accel-buffering",
    AcceptEncoding = "accept-encoding",
    Allow = "allow",
    AllowHeaders = "access-control-allow-headers",
    AllowMethods = "access-control-allow-methods",
    AllowOrigin = "access-control-allow-origin",
    Authenticate = "www-authenticate",
    BarrierIndex = "stream-barrier-index",
    CacheControl = "cache-control",
    CloseReason = "stream-close-reason",
    Closed = "stream-closed",
    Cluster = "stream-cluster",
    ContentEncoding = "content-encoding",
    ContentSecurityPolicy = "content-security-policy",
    ContentType = "content-type",
    ContentTypeOptions = "x-content-type-options",
    CreationToken = "stream-creation-token",
    Cursor = "stream-cursor",
    DataEncoding = "stream-sse-data-encoding",
    EntityTag = "etag",
    ErrorCode = "stream-error-code",
    ExpectedSequence = "producer-expected-seq",
    ExpiresAt = "stream-expires-at",
    ExposeHeaders = "access-control-expose-headers",
    FirstOffset = "stream-first-offset",
    HeartbeatInterval = "stream-heartbeat-interval",
    Incarnation = "stream-incarnation",
    Location = "location",
    MaxAge = "access-control-max-age",
    MetadataVersion = "stream-metadata-version",
    NextOffset = "stream-next-offset",
    PreferredEndpoint = "stream-preferred-endpoint",
    ProducerEpoch = "producer-epoch",
    ProducerSequence = "producer-seq",
    ReceivedSequence = "producer-received-seq",
    ResourcePolicy = "cross-origin-resource-policy",
    ResumeTicket = "stream-resume-ticket",
    RetryAfter = "retry-after",
    RetryAfterMillis = "retry-after-ms",
    RouteKey = "stream-route",
    ServerTiming = "server-timing",
    StartOffset = "stream-start-offset",
    Ttl = "stream-ttl",
    UpToDate = "stream-up-to-date",
    Vary = "vary",
    WriterTimeout = "stream-writer-timeout",
}

/// `Retry-After-Ms` is short, because a refusal for overload has already been delayed on the node. It is
/// random, so that refused clients do not return together.
const RETRY_DELAY_RANGE_MS: std::ops::Range<u64> = 100..300;
const ALLOWED_METHODS: &str = "GET, HEAD, PUT, POST, PATCH, DELETE, OPTIONS";

/// Headers of the answer to `OPTIONS`. Browsers ignore them unless the origin is allowed too. The
/// wildcard admits the headers of any other tracing library, which nodes ignore.
const PREFLIGHT_HEADERS: &[(Header, &str)] = &[
    (Header::Allow, ALLOWED_METHODS),
    (Header::AllowMethods, ALLOWED_METHODS),
    (Header::MaxAge, "7200"),
    (
        Header::AllowHeaders,
        "Authorization, Content-Type, If-None-Match, Last-Event-ID, Producer-Id, Producer-Epoch, \
         Producer-Seq, Stream-Seq, Stream-TTL, Stream-Expires-At, Stream-Closed, Stream-Close-Reason, \
         Stream-Keep-Alive, Stream-Forked-From, Stream-Fork-Offset, Stream-Fork-Sub-Offset, Stream-Writer-Timeout, \
         Stream-Incarnation, Stream-Source-Incarnation, Stream-Creation-Token, Producer-Fence, \
         Stream-Barrier, Stream-Barrier-Index, Stream-Name-Segments, Stream-Metadata-Version, If-Match, \
         Stream-Request-Id, Stream-Resume-Ticket, traceparent, tracestate, baggage, *",
    ),
];

/// The response headers that pages of an allowed origin can read.
static EXPOSED_HEADERS: LazyLock<String> = LazyLock::new(|| {
    let is_exposed = |name: &&str| {
        name.starts_with("stream-")
            || name.starts_with("producer-")
            || ["etag", "location", "retry-after", "retry-after-ms", "server-timing"].contains(name)
    };
    Header::NAMES.iter().copied().filter(is_exposed).collect::<Vec<_>>().join(", ")
});

/// Receives a response's headers. Values contain no control characters other than tabs.
pub trait HeaderSink {
    fn add_static(&mut self, header: Header, value: &'static str);
    fn add_bytes(&mut self, header: Header, value: &[u8]);
}

/// The `Cache-Control` value.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CachePolicy {
    NoStore,
    Revalidate,
    EventStream,
}

/// The status and headers of a response.
#[derive(Debug, Default)]
pub struct ResponseHead {
    pub status: u16,
    /// Repeats the `code` of an error body, which the answer to a `HEAD` lacks.
    pub error_code: Option<ErrorCode>,
    pub content_type: Option<ByteString>,
    pub cache_policy: Option<CachePolicy>,
    /// Whether `Accept-Encoding` selects among several representations.
    pub varies_by_encoding: bool,
    pub is_gzip: bool,
    pub entity_tag: Option<String>,
    pub location: Option<String>,
    pub server_timing: Option<Box<str>>,
    pub next_offset: Option<OffsetToken>,
    /// Where the body of a bounded read starts.
    pub first_offset: Option<OffsetToken>,
    pub start_offset: Option<OffsetToken>,
    pub stream_id: Option<StreamId>,
    pub barrier_index: Option<BarrierIndex>,
    pub metadata_version: Option<MetadataVersion>,
    pub name_state: Option<Box<NameState>>,
    /// Lets a client tell whether other endpoints belong to its cluster.
    pub cluster_id: Option<ClusterId>,
    /// Marks a refusal that has not been delayed yet.
    pub needs_refusal_delay: bool,
    /// Added to the usual delay that a 503 asks for.
    pub retry_delay_seconds: u16,
    pub is_up_to_date: bool,
    pub close_reason: Option<CloseReason>,
    pub expiry: Expiry,
    pub writer_timeout_seconds: Option<u32>,
    pub heartbeat_seconds: Option<u8>,
    pub cursor: Option<u64>,
    pub resume_ticket: Option<ResumeTicket>,
    pub producer_epoch: Option<u64>,
    pub producer_sequence: Option<u64>,
    pub expected_sequence: Option<u64>,
    pub received_sequence: Option<u64>,
    /// The node that serves the stream best.
    pub route_hint: Option<Rc<RouteHint>>,
    /// Whether the client may learn that node's URL.
    pub reveals_endpoint: bool,
    /// The value of `Access-Control-Allow-Origin`.
    pub allowed_origin: Option<ByteString>,
    pub static_headers: &'static [(Header, &'static str)],
}

impl ResponseHead {
    pub fn new(status: u16) -> Self {
        Self { status, ..Self::default() }
    }

    /// Returns the answer to `OPTIONS`.
    pub fn build_preflight() -> Self {
        Self { static_headers: PREFLIGHT_HEADERS, ..Self::new(204) }
    }

    /// Returns the head of an SSE response.
    pub fn build_event_stream() -> Self {
        let content_type = Some(ByteString::from_static("text/event-stream"));
        Self { content_type, cache_policy: Some(CachePolicy::EventStream), ..Self::new(200) }
    }

    /// Describes a stream's metadata, as the answer to `PUT` or `HEAD`.
    pub fn from_info(status: u16, info: StreamInfo) -> Self {
        Self {
            cache_policy: Some(CachePolicy::NoStore),
            next_offset: Some(build_token(&info, info.tail_offset)),
            start_offset: Some(build_token(&info, info.start_offset)),
            stream_id: Some(info.stream_id),
            close_reason: info.close_reason,
            expiry: info.expiry,
            writer_timeout_seconds: info.writer_timeout_seconds,
            content_type: Some(info.content_type),
            ..Self::new(status)
        }
    }

    /// Passes every header to `sink`, except the framing headers that depend on the HTTP version.
    pub fn write_headers(&self, sink: &mut impl HeaderSink) {
        sink.add_static(Header::ContentTypeOptions, "nosniff");
        self.write_representation_headers(sink);
        self.write_stream_headers(sink);
        for &(header, value) in self.static_headers {
            sink.add_static(header, value);
        }
        match (self.allowed_origin.is_some(), self.varies_by_encoding) {
            (true, true) => sink.add_static(Header::Vary, "Origin, Accept-Encoding"),
            (true, false) => sink.add_static(Header::Vary, "Origin"),
            (false, true) => sink.add_static(Header::Vary, "Accept-Encoding"),
            (false, false) => {}
        }
        match self.status {
            401 => sink.add_static(Header::Authenticate, "Bearer"),
            405 => sink.add_static(Header::Allow, ALLOWED_METHODS),
            415 => sink.add_static(Header::AcceptEncoding, "identity"),
            503 => {
                let seconds = u64::from(self.retry_delay_seconds);
                write_number(sink, Header::RetryAfter, Some(seconds + 1));
                write_number(
                    sink,
                    Header::RetryAfterMillis,
                    Some(1000 * seconds + rand::random_range(RETRY_DELAY_RANGE_MS)),
                );
            }
            _ => {}
        }
        // Over plain HTTP, Chromium accepts a head that ends early. Without its last header, it refuses the response.
        if let Some(origin) = &self.allowed_origin {
            sink.add_static(Header::ExposeHeaders, &EXPOSED_HEADERS);
            sink.add_bytes(Header::AllowOrigin, origin.as_bytes());
        }
    }

    fn write_representation_headers(&self, sink: &mut impl HeaderSink) {
        if let Some(content_type) = &self.content_type {
            sink.add_bytes(Header::ContentType, content_type.as_bytes());
            // Stream content must neither run as a page on this origin nor be embedded by another.
            sink.add_static(Header::ContentSecurityPolicy, "default-src 'none'; sandbox");
            sink.add_static(Header::ResourcePolicy, "same-origin");
        }
        if self.is_gzip {
            sink.add_static(Header::ContentEncoding, "gzip");
        }
        if let Some(policy) = self.cache_policy {
            let value = match policy {
                CachePolicy::NoStore => "no-store",
                CachePolicy::Revalidate => "private, no-cache",
                CachePolicy::EventStream => "private, no-cache, no-transform",
            };
            sink.add_static(Header::CacheControl, value);
        }
        for (header, value) in [(Header::EntityTag, &self.entity_tag), (Header::Location, &self.location)] {
            if let Some(value) = value {
                sink.add_bytes(header, value.as_bytes());
            }
        }
    }

    fn write_stream_headers(&self, sink: &mut impl HeaderSink) {
        write_token(sink, Header::NextOffset, self.next_offset);
        write_token(sink, Header::FirstOffset, self.first_offset);
        write_token(sink, Header::StartOffset, self.start_offset);
        write_number(sink, Header::Incarnation, self.stream_id.map(|stream_id| stream_id.0));
        write_number(sink, Header::BarrierIndex, self.barrier_index.map(|index| index.0));
        write_number(sink, Header::MetadataVersion, self.metadata_version.map(|version| version.0));
        if let Some(state) = &self.name_state {
            sink.add_bytes(
                Header::CreationToken,
                format!("{}-{}", state.creation_token.0, state.open_segment.0).as_bytes(),
            );
        }
        write_number(sink, Header::Cluster, self.cluster_id.map(|cluster_id| cluster_id.0));
        write_number(sink, Header::Cursor, self.cursor);
        write_number(sink, Header::ProducerEpoch, self.producer_epoch);
        write_number(sink, Header::ProducerSequence, self.producer_sequence);
        write_number(sink, Header::ExpectedSequence, self.expected_sequence);
        write_number(sink, Header::ReceivedSequence, self.received_sequence);
        write_number(sink, Header::WriterTimeout, self.writer_timeout_seconds.map(u64::from));
        write_number(sink, Header::HeartbeatInterval, self.heartbeat_seconds.map(u64::from));
        if let Some(ticket) = self.resume_ticket {
            sink.add_bytes(Header::ResumeTicket, &ticket.to_ascii());
        }
        if let Some(timing) = &self.server_timing {
            sink.add_bytes(Header::ServerTiming, timing.as_bytes());
        }
        if let Some(hint) = &self.route_hint {
            sink.add_bytes(Header::RouteKey, hint.key.as_bytes());
            if self.reveals_endpoint {
                sink.add_bytes(Header::PreferredEndpoint, hint.url.as_bytes());
            }
        }
        if let Some(code) = self.error_code {
            sink.add_static(Header::ErrorCode, code.get_status_and_code().1);
        }
        if self.is_up_to_date {
            sink.add_static(Header::UpToDate, "true");
        }
        if let Some(reason) = self.close_reason {
            sink.add_static(Header::Closed, "true");
            sink.add_static(Header::CloseReason, get_close_reason_name(reason));
        }
        match self.expiry {
            Expiry::Retention => {}
            Expiry::IdleSeconds(seconds) => write_number(sink, Header::Ttl, Some(seconds)),
            Expiry::At(millis) => {
                if let Some(text) = format_time(millis) {
                    sink.add_bytes(Header::ExpiresAt, text.as_bytes());
                }
            }
        }
    }
}

/// Returns `time` in RFC 3339 format. A time zone can put it after the year 9999, whose end then stands for it.
pub fn format_time(time: tailwater_types::UnixMillis) -> Option<String> {
    const MAX_TIME_MS: u64 = 253_402_300_799_999;
    let time = DateTime::from_timestamp_millis(time.0.min(MAX_TIME_MS) as i64)?;
    Some(time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}

fn write_token(sink: &mut impl HeaderSink, header: Header, token: Option<OffsetToken>) {
    if let Some(token) = token {
        sink.add_bytes(header, &token.to_ascii());
    }
}

fn write_number(sink: &mut impl HeaderSink, header: Header, number: Option<u64>) {
    if let Some(number) = number {
        sink.add_bytes(header, itoa::Buffer::new().format(number).as_bytes());
    }
}

/// Returns the token of byte position `offset` in the stream that `info` describes.
pub fn build_token(info: &StreamInfo, offset: StreamOffset) -> OffsetToken {
    info.build_token(offset)
}
