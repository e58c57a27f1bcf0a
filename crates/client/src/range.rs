//! Reads of part of a stream, such as its last messages.

use std::io::Read;

use bytes::Bytes;
use flate2::read::GzDecoder;
use tailwater_types::{MediaType, OffsetToken, ReadStart};

use crate::client::MAX_RESPONSE_BYTES;
use crate::error::ClientError;
use crate::message::Response;
use crate::reader::Reader;
use crate::stream::Stream;

/// A read with `max_bytes` is one response, which the client holds in memory.
const MAX_RANGE_BYTES: u64 = MAX_RESPONSE_BYTES as u64 / 2;

/// Where a [`RangeOptions`] starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RangeStart {
    /// At a position.
    Offset(ReadStart),
    /// At most this many bytes before the end, at a whole JSON message, or a whole character of a `text/*` stream. One
    /// larger message is included.
    TailBytes(u64),
    /// This many messages before the end of a JSON stream.
    TailMessages(u64),
}

/// The part of a stream that [`Stream::open_range`] reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RangeOptions {
    /// Default: the first retained byte.
    pub start: RangeStart,
    /// The end, such as another reader's [`Reader::get_first_offset`]. Default: the tail.
    pub before: Option<OffsetToken>,
    /// Ends after at most this many bytes, or after one larger JSON message. From 1 to 32 MiB.
    pub max_bytes: Option<u64>,
    /// Whether the reader then waits for appends, like [`Stream::open_tail`]. It excludes `before` and `max_bytes`.
    pub is_live: bool,
    /// Whether the existing bytes travel compressed, which suits slow or metered links.
    pub is_compressed: bool,
}

impl Default for RangeOptions {
    fn default() -> Self {
        let start = RangeStart::Offset(ReadStart::Beginning);
        Self { start, before: None, max_bytes: None, is_live: false, is_compressed: false }
    }
}

impl RangeOptions {
    /// Returns whether a response to [`Self::build_query`] has `Stream-First-Offset`.
    pub(crate) fn has_bounds(&self) -> bool {
        !matches!(self.start, RangeStart::Offset(_)) || self.before.is_some() || self.max_bytes.is_some()
    }

    pub(crate) fn check_values(&self) -> Result<(), ClientError> {
        let cause = match self.max_bytes {
            _ if self.is_live && (self.before.is_some() || self.max_bytes.is_some()) => {
                "a live read cannot have before or max_bytes".to_owned()
            }
            Some(count) if !(1..=MAX_RANGE_BYTES).contains(&count) => {
                format!("max_bytes is {count}; expected 1 to {MAX_RANGE_BYTES}")
            }
            _ => return Ok(()),
        };
        Err(ClientError::InvalidArgument(cause))
    }

    pub(crate) fn build_query(&self) -> String {
        let mut query = match self.start {
            RangeStart::Offset(start) => format!("?offset={}", format_start(start)),
            RangeStart::TailBytes(count) => format!("?tail_bytes={count}"),
            RangeStart::TailMessages(count) => format!("?tail_messages={count}"),
        };
        query.extend(self.before.map(|token| format!("&before={token}")));
        query.extend(self.max_bytes.map(|count| format!("&max_bytes={count}")));
        query
    }
}

impl Stream {
    /// Returns a reader for part of the stream. A node reads only near that part, however long the stream is.
    ///
    /// ```no_run
    /// # use tailwater_client::{ClientError, RangeOptions, RangeStart, Stream};
    /// # async fn page_backward(stream: Stream) -> Result<(), ClientError> {
    /// let mut options = RangeOptions { start: RangeStart::TailMessages(50), ..Default::default() };
    /// loop {
    ///     let mut reader = stream.open_range(options);
    ///     while let Some(page) = reader.read_page().await? {
    ///         println!("{}", String::from_utf8_lossy(&page.data));
    ///     }
    ///     if !reader.has_earlier_data() {
    ///         return Ok(());
    ///     }
    ///     options.before = reader.get_first_offset();
    /// }
    /// # }
    /// ```
    pub fn open_range(&self, options: RangeOptions) -> Reader {
        Reader::new(self.clone(), options)
    }
}

/// Decompresses the response to a read from `start`, and compares its body with its offsets. A proxy can end an
/// aborted body as if it were complete.
pub(crate) fn decode_read_response(start: RangeStart, response: Response) -> Result<Response, ClientError> {
    let body = decode_body(&response)?;
    let first = match start {
        RangeStart::Offset(ReadStart::At(token) | ReadStart::Pinned(token)) => Some(token),
        RangeStart::Offset(ReadStart::Beginning) => response.get_offset("Stream-Start-Offset").ok(),
        _ => response.get_offset("Stream-First-Offset").ok(),
    };
    if let (Some(first), Ok(end)) = (first, response.get_next_offset())
        && let byte_count @ 1.. = end.offset.saturating_distance_from(first.offset)
    {
        let is_json =
            response.get_content_type().is_ok_and(|text| MediaType::Json.matches_content_type(text));
        let expected_length = byte_count + u64::from(is_json);
        if body.len() as u64 != expected_length {
            let cause = format!("it has {} bytes instead of {expected_length}", body.len());
            return Err(ClientError::InvalidBody(cause));
        }
    }
    Ok(Response { body, ..response })
}

/// Returns the body of `response` without its `Content-Encoding`.
fn decode_body(response: &Response) -> Result<Bytes, ClientError> {
    if !response.get_header("content-encoding").is_some_and(|coding| coding.eq_ignore_ascii_case("gzip")) {
        return Ok(response.body.clone());
    }
    let mut data = Vec::new();
    match GzDecoder::new(&response.body[..]).take(MAX_RESPONSE_BYTES as u64 + 1).read_to_end(&mut data) {
        Ok(..=MAX_RESPONSE_BYTES) => Ok(data.into()),
        Ok(_) => Err(ClientError::InvalidBody(format!("it expands to more than {MAX_RESPONSE_BYTES} bytes"))),
        Err(error) => Err(ClientError::InvalidBody(error.to_string())),
    }
}

/// Returns the `offset` of a read from `start`.
pub(crate) fn format_start(start: ReadStart) -> String {
    match start {
        ReadStart::Beginning => "-1".to_owned(),
        ReadStart::Tail => "now".to_owned(),
        ReadStart::At(token) | ReadStart::Pinned(token) => token.to_string(),
    }
}
