//! The request headers that the protocol reads.

use chrono::DateTime;
use tailwater_types::limits::{
    MAX_HEADER_VALUE_BYTES, MAX_NAME_BYTES, MAX_PRODUCER_NUMBER, MAX_TOKEN_NUMBER,
};
use tailwater_types::{
    BarrierIndex, ClientRequestId, CloseReason, CreationToken, Expiry, IncarnationCondition, MetadataVersion,
    ProducerFence, ProducerIdentity, ProducerTuple, SegmentId, StreamId, UnixMillis,
};

use super::entity_tag::ConditionalHeaders;
use super::gzip::is_gzip_accepted;
use super::problem::{ErrorCode, Problem};
use super::request::parse_name;
use super::response::get_close_reason_name;

/// 100 years. It keeps deadline arithmetic far from overflow.
pub const MAX_TTL_SECONDS: u64 = 100 * 365 * 86_400;
const _: () = assert!(MAX_TTL_SECONDS <= u32::MAX as u64);

/// Raw header values, borrowed from the request.
#[derive(Debug, Default)]
pub struct RequestHeaders<'a> {
    /// The size of all values that a request can copy.
    pub byte_count: usize,
    pub host: Option<&'a [u8]>,
    pub forwarded_protocol: Option<&'a [u8]>,
    pub conditions: ConditionalHeaders,
    pub last_event_id: Option<&'a [u8]>,
    pub accepts_gzip: bool,
    pub forked_from: Option<&'a [u8]>,
    pub fork_offset: Option<&'a [u8]>,
    pub fork_sub_offset: Option<&'a [u8]>,
    name_segment_count: Option<&'a [u8]>,
    writer_timeout: Option<&'a [u8]>,
    content_type: Option<&'a [u8]>,
    closed: Option<&'a [u8]>,
    keep_alive: Option<&'a [u8]>,
    close_reason: Option<&'a [u8]>,
    expires_at: Option<&'a [u8]>,
    ttl: Option<&'a [u8]>,
    stream_sequence: Option<&'a [u8]>,
    producer_id: Option<&'a [u8]>,
    producer_epoch: Option<&'a [u8]>,
    producer_sequence: Option<&'a [u8]>,
    producer_fence: Option<&'a [u8]>,
    incarnation: Option<&'a [u8]>,
    barrier: Option<&'a [u8]>,
    barrier_index: Option<&'a [u8]>,
    source_incarnation: Option<&'a [u8]>,
    creation_token: Option<&'a [u8]>,
    metadata_version: Option<&'a [u8]>,
    request_id: Option<&'a [u8]>,
}

impl<'a> RequestHeaders<'a> {
    /// Records one header. `name` is in lower case; headers outside the protocol are ignored.
    pub fn add_header(&mut self, name: &str, value: &'a [u8]) -> Result<(), Problem> {
        let (field, may_repeat) = match name {
            "content-type" => (&mut self.content_type, false),
            "producer-id" => (&mut self.producer_id, false),
            "producer-epoch" => (&mut self.producer_epoch, false),
            "producer-seq" => (&mut self.producer_sequence, false),
            "producer-fence" => (&mut self.producer_fence, false),
            "stream-incarnation" => (&mut self.incarnation, false),
            "stream-barrier" => (&mut self.barrier, false),
            "stream-barrier-index" => (&mut self.barrier_index, false),
            "stream-source-incarnation" => (&mut self.source_incarnation, false),
            "stream-creation-token" => (&mut self.creation_token, false),
            "stream-metadata-version" => (&mut self.metadata_version, false),
            "stream-request-id" => (&mut self.request_id, false),
            "stream-seq" => (&mut self.stream_sequence, false),
            "stream-closed" => (&mut self.closed, false),
            "stream-close-reason" => (&mut self.close_reason, false),
            "stream-keep-alive" => (&mut self.keep_alive, false),
            "stream-ttl" => (&mut self.ttl, false),
            "stream-expires-at" => (&mut self.expires_at, false),
            "last-event-id" => (&mut self.last_event_id, false),
            "host" => (&mut self.host, false),
            "if-match" | "if-none-match" => {
                self.byte_count += value.len();
                self.conditions.add_header(name, value);
                return Ok(());
            }
            "accept-encoding" => {
                self.accepts_gzip |= is_gzip_accepted(value);
                return Ok(());
            }
            "content-encoding" => return check_content_encoding(value),
            "content-range" => return Err(reject_header("Content-Range", "is not supported")),
            "x-forwarded-proto" => (&mut self.forwarded_protocol, true),
            "stream-forked-from" => (&mut self.forked_from, false),
            "stream-fork-offset" => (&mut self.fork_offset, false),
            "stream-fork-sub-offset" => (&mut self.fork_sub_offset, false),
            "stream-writer-timeout" => (&mut self.writer_timeout, false),
            "stream-name-segments" => (&mut self.name_segment_count, false),
            _ => return Ok(()),
        };
        self.byte_count += value.len();
        let value = value.trim_ascii();
        if *field.get_or_insert(value) != value && !may_repeat {
            return Err(reject_header(name, "is repeated with different values"));
        }
        Ok(())
    }

    /// Refuses a path from which a proxy has removed segments, as nginx does when it merges slashes. It would address
    /// another stream than a batch item or a fork with the same name.
    pub fn check_name_segments(&self, encoded_name: &str) -> Result<(), Problem> {
        let Some(value) = self.name_segment_count else { return Ok(()) };
        let expected_count = parse_number("Stream-Name-Segments", value, MAX_NAME_BYTES as u64 + 1)?;
        let name = parse_name(encoded_name)?;
        let segment_count = name.as_str().split('/').count() as u64;
        if segment_count == expected_count {
            return Ok(());
        }
        let detail = format!(
            "a proxy has changed a name of {expected_count} segments to one of {segment_count}; \
             it must forward paths unchanged, without merging slashes. The changed name is {name}"
        );
        Err(Problem::new(ErrorCode::NameChangedByProxy, detail))
    }

    /// Returns `Content-Type` with its parameters. An empty value counts as absent.
    pub fn parse_content_type(&self) -> Result<Option<&'a str>, Problem> {
        let Some(value) = self.content_type.filter(|value| !value.is_empty()) else { return Ok(None) };
        let text = parse_text("Content-Type", value)?;
        let essence = text.split(';').next().unwrap_or_default().trim_ascii_end();
        let is_token = |part: &str| {
            !part.is_empty()
                && part.bytes().all(|b| b.is_ascii_alphanumeric() || b"-+._!#$%&'*^`|~".contains(&b))
        };
        match essence.split_once('/') {
            Some((main_type, subtype)) if is_token(main_type) && is_token(subtype) => Ok(Some(text)),
            _ => Err(reject_header("Content-Type", "must have the form type/subtype")),
        }
    }

    /// Returns the `Content-Type` of a new stream. A feed could replace a stream that has the type of its partitions.
    pub fn parse_stream_content_type(&self) -> Result<Option<&'a str>, Problem> {
        match self.parse_content_type()? {
            Some(tailwater_types::FEED_CONTENT_TYPE) => {
                Err(reject_header("Content-Type", "has a profile that is reserved for feeds"))
            }
            content_type => Ok(content_type),
        }
    }

    /// Returns the close reason if the request closes the stream.
    pub fn parse_close(&self) -> Result<Option<CloseReason>, Problem> {
        let is_closing = self.closed.is_some_and(|value| value.eq_ignore_ascii_case(b"true"));
        let Some(name) = self.close_reason else { return Ok(is_closing.then(CloseReason::default)) };
        if !is_closing {
            return Err(reject_header("Stream-Close-Reason", "requires Stream-Closed: true"));
        }
        [CloseReason::Completed, CloseReason::Cancelled, CloseReason::Failed]
            .into_iter()
            .find(|&reason| name.eq_ignore_ascii_case(get_close_reason_name(reason).as_bytes()))
            .map(Some)
            .ok_or_else(|| reject_header("Stream-Close-Reason", "must be completed, cancelled or failed"))
    }

    pub fn is_keep_alive(&self) -> bool {
        self.keep_alive.is_some_and(|value| value.eq_ignore_ascii_case(b"true"))
    }

    pub fn parse_expiry(&self) -> Result<Expiry, Problem> {
        match (self.ttl, self.expires_at) {
            (None, None) => Ok(Expiry::Retention),
            (Some(_), Some(_)) => {
                Err(reject_header("Stream-TTL", "cannot be combined with Stream-Expires-At"))
            }
            (Some(ttl), None) => {
                parse_canonical_number("Stream-TTL", ttl, MAX_TTL_SECONDS).map(Expiry::IdleSeconds)
            }
            (None, Some(time)) => parse_time(parse_text("Stream-Expires-At", time)?)
                .map(Expiry::At)
                .ok_or_else(|| reject_header("Stream-Expires-At", "must be an RFC 3339 timestamp")),
        }
    }

    pub fn parse_writer_timeout(&self) -> Result<Option<u32>, Problem> {
        let Some(value) = self.writer_timeout else { return Ok(None) };
        match parse_canonical_number("Stream-Writer-Timeout", value, MAX_TTL_SECONDS)? {
            0 => Err(reject_header("Stream-Writer-Timeout", "must be at least 1")),
            seconds => Ok(Some(seconds as u32)),
        }
    }

    pub fn parse_stream_sequence(&self) -> Result<Option<&'a [u8]>, Problem> {
        self.stream_sequence.map(|value| check_length("Stream-Seq", value)).transpose()
    }

    pub fn parse_incarnation(&self) -> Result<Option<StreamId>, Problem> {
        parse_stream_id("Stream-Incarnation", self.incarnation)
    }

    /// Returns the condition of an append, a closure or a keep-alive.
    pub fn parse_append_condition(&self) -> Result<Option<IncarnationCondition>, Problem> {
        match (self.parse_incarnation()?, parse_barrier_index("Stream-Barrier-Index", self.barrier_index)?) {
            (stream_id, None) => Ok(stream_id.map(IncarnationCondition::Equals)),
            (Some(stream_id), Some(index)) => Ok(Some(IncarnationCondition::AtBarrier(stream_id, index))),
            (None, Some(_)) => Err(reject_header("Stream-Barrier-Index", "requires Stream-Incarnation")),
        }
    }

    pub fn is_barrier(&self) -> bool {
        self.barrier.is_some()
    }

    pub fn parse_barrier(&self) -> Result<(StreamId, BarrierIndex), Problem> {
        let other_header = self.find_append_header().or(self.producer_fence).or(self.barrier_index);
        match (self.parse_incarnation()?, parse_barrier_index("Stream-Barrier", self.barrier)?, other_header)
        {
            (Some(stream_id), Some(index), None) => Ok((stream_id, index)),
            _ => Err(reject_header(
                "Stream-Barrier",
                "requires Stream-Incarnation, and cannot be combined with Stream-Barrier-Index, Producer-Fence, \
                 Producer-Seq, Stream-Seq, Stream-Closed or Stream-Keep-Alive",
            )),
        }
    }

    /// Refuses `Stream-Barrier` and `Stream-Barrier-Index` on a write that would ignore them.
    pub fn reject_barrier_headers(&self) -> Result<(), Problem> {
        match (self.barrier, self.barrier_index) {
            (None, None) => Ok(()),
            (Some(_), _) => Err(reject_header("Stream-Barrier", "is supported only on a POST to a stream")),
            (None, Some(_)) => Err(reject_header(
                "Stream-Barrier-Index",
                "is supported only on an append, a closure, a keep-alive or a batch item",
            )),
        }
    }

    /// Returns the value of a header that only an append, a closure or a keep-alive uses.
    fn find_append_header(&self) -> Option<&'a [u8]> {
        self.producer_sequence.or(self.stream_sequence).or(self.closed).or(self.keep_alive)
    }

    /// Refuses `Stream-Incarnation` on a request that would ignore it.
    pub fn reject_incarnation(&self, requirement: &str) -> Result<(), Problem> {
        self.incarnation.map_or(Ok(()), |_| Err(reject_header("Stream-Incarnation", requirement)))
    }

    pub fn parse_source_incarnation(&self) -> Result<Option<StreamId>, Problem> {
        parse_stream_id("Stream-Source-Incarnation", self.source_incarnation)
    }

    pub fn parse_metadata_version(&self) -> Result<Option<MetadataVersion>, Problem> {
        let parse_version =
            |value| parse_number("Stream-Metadata-Version", value, u64::MAX).map(MetadataVersion);
        self.metadata_version.map(parse_version).transpose()
    }

    /// Refuses the headers whose effect a `PATCH` might be expected to have.
    pub fn reject_headers_of_other_writes(&self) -> Result<(), Problem> {
        let headers = [
            ("Stream-TTL", self.ttl),
            ("Stream-Expires-At", self.expires_at),
            ("Stream-Closed", self.closed),
            ("Stream-Writer-Timeout", self.writer_timeout),
        ];
        let header = headers.into_iter().find(|(_, value)| value.is_some());
        header.map_or(Ok(()), |(name, _)| {
            Err(reject_header(name, "is not supported on a PATCH, whose body has the changes"))
        })
    }

    pub fn parse_request_id(&self) -> Result<Option<ClientRequestId>, Problem> {
        let Some(value) = self.request_id else { return Ok(None) };
        let id = parse_number("Stream-Request-Id", value, MAX_PRODUCER_NUMBER)?.try_into();
        id.map(|id| Some(ClientRequestId(id)))
            .map_err(|_| reject_header("Stream-Request-Id", "must not be 0"))
    }

    pub fn parse_creation_token(&self) -> Result<Option<CreationToken>, Problem> {
        let Some(value) = self.creation_token else { return Ok(None) };
        let parse_part = |part| {
            parse_number("Stream-Creation-Token", part, MAX_TOKEN_NUMBER)
                .map_err(|_| reject_header("Stream-Creation-Token", "must be the value from a lookup"))
        };
        let mut parts = value.splitn(2, |&byte| byte == b'-');
        let stream_id = StreamId(parse_part(parts.next().unwrap_or_default())?);
        Ok(Some(CreationToken {
            stream_id,
            segment_id: parts.next().map(parse_part).transpose()?.map(SegmentId),
        }))
    }

    pub fn is_fence(&self) -> bool {
        self.producer_fence.is_some_and(|value| value.eq_ignore_ascii_case(b"true"))
    }

    pub fn parse_fence(&self) -> Result<ProducerFence, Problem> {
        self.reject_barrier_headers()?;
        match (self.producer_id, self.producer_epoch, self.find_append_header()) {
            (Some(id), Some(epoch), None) => Ok(ProducerFence {
                epoch: parse_number("Producer-Epoch", epoch, MAX_PRODUCER_NUMBER)?,
                id: parse_text("Producer-Id", id)?.into(),
            }),
            _ => Err(reject_header(
                "Producer-Fence",
                "requires Producer-Id and Producer-Epoch, and cannot be combined with Producer-Seq, \
                 Stream-Seq, Stream-Closed or Stream-Keep-Alive",
            )),
        }
    }

    /// Returns the producer of a keep-alive that has one without `Producer-Seq`.
    pub fn parse_idle_producer(&self) -> Result<Option<Box<ProducerIdentity>>, Problem> {
        match (self.producer_id, self.producer_epoch, self.producer_sequence) {
            (Some(id), Some(epoch), None) if self.is_keep_alive() => Ok(Some(Box::new(ProducerIdentity {
                epoch: parse_number("Producer-Epoch", epoch, MAX_PRODUCER_NUMBER)?,
                id: parse_text("Producer-Id", id)?.into(),
            }))),
            _ => Ok(None),
        }
    }

    pub fn parse_producer(&self) -> Result<Option<ProducerTuple>, Problem> {
        match (self.producer_id, self.producer_epoch, self.producer_sequence) {
            (None, None, None) => Ok(None),
            (Some(id), Some(epoch), Some(sequence)) => Ok(Some(ProducerTuple {
                epoch: parse_number("Producer-Epoch", epoch, MAX_PRODUCER_NUMBER)?,
                sequence: parse_number("Producer-Seq", sequence, MAX_PRODUCER_NUMBER)?,
                id: parse_text("Producer-Id", id)?.into(),
            })),
            _ => Err(reject_header("Producer-Id,", "Producer-Epoch and Producer-Seq must be sent together")),
        }
    }
}

#[cold]
pub fn reject_header(name: &str, requirement: &str) -> Problem {
    Problem::new(ErrorCode::InvalidHeader, format!("{name} {requirement}"))
}

/// Bodies are stored as they arrive, so an encoded one would put other bytes into the stream.
fn check_content_encoding(value: &[u8]) -> Result<(), Problem> {
    let mut codings = value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
    if codings.all(|coding| coding.is_empty() || coding.eq_ignore_ascii_case(b"identity")) {
        return Ok(());
    }
    Err(Problem::new(
        ErrorCode::UnsupportedEncoding,
        "Content-Encoding must be identity; send the body uncompressed",
    ))
}

/// Parses an RFC 3339 timestamp. One before 1970 becomes zero.
pub fn parse_time(text: &str) -> Option<UnixMillis> {
    Some(UnixMillis(DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis().try_into().unwrap_or(0)))
}

fn check_length<'a>(name: &str, value: &'a [u8]) -> Result<&'a [u8], Problem> {
    match value.len() {
        1..=MAX_HEADER_VALUE_BYTES => Ok(value),
        length => {
            Err(reject_header(name, &format!("has {length} bytes; expected 1 to {MAX_HEADER_VALUE_BYTES}")))
        }
    }
}

fn parse_text<'a>(name: &str, value: &'a [u8]) -> Result<&'a str, Problem> {
    str::from_utf8(check_length(name, value)?).map_err(|_| reject_header(name, "must be UTF-8"))
}

pub fn parse_canonical_number(name: &str, value: &[u8], maximum: u64) -> Result<u64, Problem> {
    match value {
        [b'0', _, ..] => Err(reject_header(name, "must not have leading zeros")),
        _ => parse_number(name, value, maximum),
    }
}

fn parse_stream_id(name: &str, value: Option<&[u8]>) -> Result<Option<StreamId>, Problem> {
    value.map(|value| parse_number(name, value, MAX_TOKEN_NUMBER).map(StreamId)).transpose()
}

fn parse_barrier_index(name: &str, value: Option<&[u8]>) -> Result<Option<BarrierIndex>, Problem> {
    value.map(|value| parse_number(name, value, MAX_PRODUCER_NUMBER).map(BarrierIndex)).transpose()
}

fn parse_number(name: &str, value: &[u8], maximum: u64) -> Result<u64, Problem> {
    str::from_utf8(value)
        .ok()
        .filter(|text| !text.starts_with('+'))
        .and_then(|text| text.parse().ok())
        .filter(|&number| number <= maximum)
        .ok_or_else(|| reject_header(name, &format!("must be a decimal integer from 0 to {maximum}")))
}
