//! The resuming reader.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Method};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tailwater_types::{CloseReason, MediaType, OffsetToken, ReadStart};
use tokio::time::Instant;

use crate::activity::ActivityTime;
use crate::error::ClientError;
use crate::message::Request;
use crate::range::{RangeOptions, RangeStart};
use crate::stream::Stream;

const MAX_HEARTBEAT_SECONDS: u64 = 15;
/// A page is lost with its connection, so its size follows the speed of the link. The largest is the node's own limit.
const PAGE_BYTES_RANGE: RangeInclusive<u64> = 16 << 10..=16 << 20;
const INITIAL_PAGE_BYTES: u64 = 1 << 20;
const PAGE_SIZE_FACTOR: u64 = 4;
/// A faster page is followed by a larger one, and a slower or failed page by a smaller one.
const PAGE_DURATION_RANGE: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(10);

/// Consecutive bytes of a stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Page {
    /// The bytes; on a JSON stream, an array of messages. Never empty, nor an empty array.
    pub data: Bytes,
    /// The stream's media type.
    pub media_type: MediaType,
    /// The position after `data`, from which another reader can resume.
    pub end: OffsetToken,
}

/// Reads a stream page by page, without gaps or repeats across connection and node failures.
///
/// It uses catch-up and long-poll requests, which unlike SSE carry every byte unchanged. After its first
/// response it is bound to one incarnation, so re-creating the stream is an error.
#[derive(Debug)]
pub struct Reader {
    stream: Stream,
    /// The unread part. Its start advances with each response.
    range: RangeOptions,
    /// The position of the first page of a bounded read, and whether retained bytes precede it.
    first_position: Option<(OffsetToken, bool)>,
    has_ended: bool,
    is_up_to_date: bool,
    has_completed_barriers: bool,
    close_reason: Option<CloseReason>,
    cursor: Option<String>,
    page_bytes: u64,
    activity_time: ActivityTime,
}

impl Reader {
    pub(crate) fn new(stream: Stream, range: RangeOptions) -> Self {
        Self {
            stream,
            range,
            first_position: None,
            has_ended: false,
            is_up_to_date: false,
            has_completed_barriers: false,
            close_reason: None,
            cursor: None,
            page_bytes: INITIAL_PAGE_BYTES,
            activity_time: ActivityTime::now(),
        }
    }

    /// Returns the position of the next page. A read from the end reports the tail until its first response.
    pub fn get_position(&self) -> ReadStart {
        if let RangeStart::Offset(position) = self.range.start { position } else { ReadStart::Tail }
    }

    /// Returns where a read from the end, or with `before` or `max_bytes`, has started, after its first response.
    pub fn get_first_offset(&self) -> Option<OffsetToken> {
        self.first_position.map(|(offset, _)| offset)
    }

    /// Returns whether such a read has found bytes, and the stream retains others before them.
    pub fn has_earlier_data(&self) -> bool {
        self.first_position.is_some_and(|(_, has_earlier_data)| has_earlier_data)
    }

    /// Returns why the stream was closed, once the reader has reached its end.
    pub fn get_close_reason(&self) -> Option<CloseReason> {
        self.close_reason
    }

    /// Returns the next page, or `None` at the end. After an error or a cancellation, call it again.
    pub async fn read_page(&mut self) -> Result<Option<Page>, ClientError> {
        if !self.has_completed_barriers {
            self.range.check_values()?;
            self.stream.complete_barriers().await?;
            self.has_completed_barriers = true;
        }
        while !self.has_ended {
            let start_time = Instant::now();
            let result = self.stream.send_request(&self.build_request()).await;
            if !self.is_up_to_date {
                self.adapt_page_size(if result.is_ok() { start_time.elapsed() } else { Duration::MAX });
            }
            let response = result?;
            let (end, data) = (response.get_next_offset()?, response.body.clone());
            let media_type = match data.is_empty() {
                true => None,
                false => Some(MediaType::parse(response.get_content_type()?)),
            };
            // A node that ignores the bounds would return other bytes.
            if self.first_position.is_none() && self.range.has_bounds() {
                let first = response.get_offset("Stream-First-Offset")?;
                self.first_position =
                    Some((first, ![end, response.get_offset("Stream-Start-Offset")?].contains(&first)));
            }
            if self.range.is_live {
                self.stream.extend_finite_read(self.get_position(), end);
            }
            self.range.start = RangeStart::Offset(ReadStart::At(end));
            self.is_up_to_date = response.has_flag("stream-up-to-date");
            self.close_reason = response.get_close_reason();
            self.has_ended = self.close_reason.is_some()
                || (self.is_up_to_date && !self.range.is_live)
                || self.range.max_bytes.is_some()
                || self.range.before.is_some_and(|before| before.offset == end.offset);
            if !self.range.is_live && self.close_reason.is_none() {
                self.stream.record_finite_read(self.is_up_to_date.then_some(end));
            }
            self.cursor = response.get_header("stream-cursor").map(str::to_owned);
            if let Some(media_type) = media_type
                && (media_type != MediaType::Json || data != "[]")
            {
                self.activity_time = ActivityTime::now();
                return Ok(Some(Page { data, media_type, end }));
            }
        }
        Ok(None)
    }

    fn adapt_page_size(&mut self, duration: Duration) {
        if duration < PAGE_DURATION_RANGE.start {
            self.page_bytes = (self.page_bytes * PAGE_SIZE_FACTOR).min(*PAGE_BYTES_RANGE.end());
        } else if duration > PAGE_DURATION_RANGE.end {
            self.page_bytes = (self.page_bytes / PAGE_SIZE_FACTOR).max(*PAGE_BYTES_RANGE.start());
        }
    }

    /// The first request never waits. A retried long-poll from `now` would skip the bytes appended
    /// since its first attempt.
    fn build_request(&self) -> Request {
        let mut request = self.stream.build_request(Method::GET);
        request.read_start = Some(self.range.start);
        request.target += &self.range.build_query();
        request.activity_time = self.is_up_to_date.then_some(self.activity_time);
        if self.is_up_to_date {
            // The node answers within `heartbeat` seconds, whatever its `http.long_poll_timeout` is.
            let seconds = self.stream.client.0.config.attempt_timeout.as_secs() / 2;
            request.target +=
                &format!("&live=long-poll&heartbeat={}", seconds.clamp(1, MAX_HEARTBEAT_SECONDS));
            if let Some(cursor) = &self.cursor {
                request.target += &format!("&cursor={}", utf8_percent_encode(cursor, NON_ALPHANUMERIC));
            }
        } else if self.range.max_bytes.is_none() {
            request.target += "&paged=true";
            if self.page_bytes < *PAGE_BYTES_RANGE.end() {
                request.target += &format!("&max_bytes={}", self.page_bytes);
            }
        }
        if self.range.is_compressed {
            request.headers.insert("accept-encoding", HeaderValue::from_static("gzip"));
        }
        request
    }
}
