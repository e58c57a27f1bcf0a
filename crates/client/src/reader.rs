//! The resuming reader.

use bytes::Bytes;
use http::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tailwater_types::{CloseReason, MediaType, OffsetToken, ReadStart};

use crate::error::ClientError;
use crate::message::Request;
use crate::stream::Stream;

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
    position: ReadStart,
    is_live: bool,
    is_up_to_date: bool,
    has_completed_barriers: bool,
    close_reason: Option<CloseReason>,
    cursor: Option<String>,
}

impl Reader {
    pub(crate) fn new(stream: Stream, position: ReadStart, is_live: bool) -> Self {
        Self {
            stream,
            position,
            is_live,
            is_up_to_date: false,
            has_completed_barriers: false,
            close_reason: None,
            cursor: None,
        }
    }

    /// Returns the position of the next page.
    pub fn get_position(&self) -> ReadStart {
        self.position
    }

    /// Returns why the stream was closed, once the reader has reached its end.
    pub fn get_close_reason(&self) -> Option<CloseReason> {
        self.close_reason
    }

    /// Returns the next page, or `None` at the end. After an error or a cancellation, call it again.
    pub async fn read_page(&mut self) -> Result<Option<Page>, ClientError> {
        if !self.has_completed_barriers {
            self.stream.complete_barriers().await?;
            self.has_completed_barriers = true;
        }
        while self.close_reason.is_none() && (self.is_live || !self.is_up_to_date) {
            let response = self.stream.send_request(&self.build_request()).await?;
            let end = response.get_next_offset()?;
            let media_type = match response.body.is_empty() {
                true => None,
                false => Some(MediaType::parse(response.get_content_type()?)),
            };
            self.position = ReadStart::At(end);
            self.is_up_to_date = response.has_flag("stream-up-to-date");
            self.close_reason = response.get_close_reason();
            self.cursor = response.get_header("stream-cursor").map(str::to_owned);
            if let Some(media_type) = media_type
                && (media_type != MediaType::Json || response.body != "[]")
            {
                return Ok(Some(Page { data: response.body, media_type, end }));
            }
        }
        Ok(None)
    }

    /// The first request never waits. A retried long-poll from `now` would skip the bytes appended
    /// since its first attempt.
    fn build_request(&self) -> Request {
        let mut request = self.stream.build_request(Method::GET);
        request.target += &match self.position {
            ReadStart::Beginning => "?offset=-1".to_owned(),
            ReadStart::Tail => "?offset=now".to_owned(),
            ReadStart::At(token) | ReadStart::Pinned(token) => format!("?offset={token}"),
        };
        if self.is_up_to_date {
            request.target += "&live=long-poll";
            if let Some(cursor) = &self.cursor {
                request.target += &format!("&cursor={}", utf8_percent_encode(cursor, NON_ALPHANUMERIC));
            }
        } else {
            request.target += "&paged=true";
        }
        request
    }
}
