//! One stream of a [`super::TailSet`], and the events that advance it.

use std::borrow::Cow;
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tailwater_types::{CloseReason, MediaType, OffsetToken, ReadStart, StreamName};
use tokio::time::Instant;

use crate::activity::ActivityTime;
use crate::client::MAX_RESPONSE_BYTES;
use crate::error::ClientError;
use crate::message::parse_close_reason;
use crate::range::format_start;
use crate::reader::Page;
use crate::stream::Stream;

/// The data of one event, with `encoding=base64`.
#[derive(Deserialize)]
pub(super) struct ItemEvent<'a> {
    pub index: usize,
    pub problem: Option<IgnoredAny>,
    #[serde(borrow, default)]
    data: Cow<'a, str>,
    content_type: Option<String>,
    next_offset: Option<&'a str>,
    close_reason: Option<&'a str>,
    #[serde(default)]
    up_to_date: bool,
}

impl ItemEvent<'_> {
    pub fn get_close_reason(&self) -> Option<CloseReason> {
        self.close_reason.map(parse_close_reason)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ItemState {
    /// It has not yet waited for the barriers of this process's stopped producers.
    Added,
    /// The next request includes it.
    Ready,
    /// It waits for the set's retry time.
    Delayed,
    /// The response with this ID carries it.
    Requested(u64),
}

#[derive(Debug)]
pub(super) struct Item {
    pub stream: Stream,
    pub state: ItemState,
    /// The position after the last event that was applied.
    pub position: ReadStart,
    pub activity_time: ActivityTime,
    media_type: Option<MediaType>,
    /// The bytes of the partial events since `position`.
    partial_data: Vec<u8>,
    /// The time of the first failure since the last progress, and the number of failures.
    failures: Option<(Instant, u32)>,
}

impl Item {
    pub fn new(stream: Stream, position: ReadStart) -> Self {
        Self {
            stream,
            state: ItemState::Added,
            position,
            activity_time: ActivityTime::now(),
            media_type: None,
            partial_data: Vec::new(),
            failures: None,
        }
    }

    /// Assigns the item to the response `response_id`, and returns its line of the request.
    pub fn begin_request(&mut self, name: &StreamName, response_id: u64) -> String {
        self.state = ItemState::Requested(response_id);
        let mut line = serde_json::json!({"stream": name.as_str(), "offset": format_start(self.position)});
        if !self.partial_data.is_empty() {
            line["partial_bytes"] = self.partial_data.len().into();
        }
        format!("{line}\n")
    }

    /// Returns for how long the item has made no progress, and its number of failures in that time.
    pub fn record_failure(&mut self) -> (Duration, u32) {
        let (start_time, failure_count) = self.failures.get_or_insert((Instant::now(), 0));
        *failure_count += 1;
        (start_time.elapsed(), *failure_count)
    }

    pub fn clear_failures(&mut self) {
        self.failures = None;
    }

    /// Applies an event without a problem. Returns the page that it completes, unless that is empty.
    pub fn apply_event(&mut self, event: &ItemEvent<'_>) -> Result<Option<Page>, ClientError> {
        let reject_event = |cause: &str| ClientError::InvalidBody(format!("an event has {cause}"));
        if let Some(content_type) = &event.content_type {
            self.media_type = Some(MediaType::parse(content_type));
        }
        let media_type = self.media_type.clone().ok_or_else(|| reject_event("no content_type"))?;
        // After an invalid event, the item resumes at `position`.
        let mut data = std::mem::take(&mut self.partial_data);
        BASE64.decode_vec(&*event.data, &mut data).map_err(|_| reject_event("invalid base64"))?;
        if data.len() > MAX_RESPONSE_BYTES {
            return Err(reject_event(&format!("a message above {MAX_RESPONSE_BYTES} bytes")));
        }
        let Some(next_offset) = event.next_offset else {
            self.partial_data = data;
            if !event.data.is_empty() {
                self.activity_time = ActivityTime::now();
                self.clear_failures();
            }
            return Ok(None);
        };
        let end = OffsetToken::parse(next_offset).ok_or_else(|| reject_event("an invalid next_offset"))?;
        let is_empty = data.is_empty() || (media_type == MediaType::Json && data == b"[]");
        self.position = ReadStart::At(end);
        if !is_empty {
            self.activity_time = ActivityTime::now();
        }
        if !is_empty || event.up_to_date {
            self.clear_failures();
        }
        Ok((!is_empty).then(|| Page { data: data.into(), media_type, end }))
    }
}
