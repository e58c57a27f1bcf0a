//! What a browser's `EventSource` needs in order to reconnect.
//!
//! It stops for good after any status but 200, and reconnects after the end of a response. It sees no response header,
//! and returns only the ID of its last event.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tailwater_access::ResumeTicket;
use tailwater_types::OffsetToken;
use tokio::time::Instant;

use super::response::ResponseHead;

/// Separates the offset from the ticket in the ID of a `resume` event.
const TICKET_SEPARATOR: u8 = b'.';
/// A reader without stream bytes for this long is idle, as in the client libraries.
const IDLE_TIME: Duration = Duration::from_secs(10);
/// The delay also applies between failed attempts, so it is never zero.
const ACTIVE_RETRY_RANGE_MS: Range<u16> = 250..500;
/// Browsers wait at least 3 s by default.
const IDLE_RETRY_RANGE_MS: Range<u16> = 500..3000;

/// Returns the offset in a `Last-Event-ID`, and the text of its ticket.
pub fn split_event_id(id: &[u8]) -> (&[u8], Option<&[u8]>) {
    match id.split_at_checked(OffsetToken::BYTE_COUNT) {
        Some((offset, [TICKET_SEPARATOR, ticket @ ..])) => (offset, Some(ticket)),
        _ => (id, None),
    }
}

/// Writes what follows the frames and heartbeats of one `EventSource`. The frames themselves stay shared.
pub struct ReconnectHints {
    ticket: Option<ResumeTicket>,
    /// Absent while the reader is idle.
    last_data_time: Option<Instant>,
    /// Whether the last `retry` field was that of an active reader.
    announced_activity: Option<bool>,
    output: Vec<u8>,
}

impl ReconnectHints {
    pub fn new(ticket: Option<ResumeTicket>) -> Self {
        Self { ticket, last_data_time: None, announced_activity: None, output: Vec::new() }
    }

    /// Handles a frame that has ended with the event `id`. `is_active` tells whether more bytes are likely to follow.
    pub fn record_frame(&mut self, id: &[u8], is_active: bool) {
        self.last_data_time = is_active.then(Instant::now);
        self.announce_activity();
        // The other events keep their plain IDs, which pages use as offsets. Some browsers ignore an ID without data.
        if let Some(ticket) = self.ticket {
            let parts =
                [b"event: resume\ndata:{}\nid:", id, &[TICKET_SEPARATOR], &ticket.to_ascii(), b"\n\n"];
            self.output.reserve_exact(parts.iter().map(|part| part.len()).sum());
            parts.iter().for_each(|part| self.output.extend_from_slice(part));
        }
    }

    pub fn record_heartbeat(&mut self) {
        self.last_data_time.take_if(|time| time.elapsed() >= IDLE_TIME);
        self.announce_activity();
    }

    /// Returns the bytes to send before anything else.
    pub fn take_output(&mut self) -> Option<Bytes> {
        (!self.output.is_empty()).then(|| std::mem::take(&mut self.output).into())
    }

    fn announce_activity(&mut self) {
        let is_active = self.last_data_time.is_some();
        if self.announced_activity.replace(is_active) != Some(is_active) {
            let delay_ms =
                rand::random_range(if is_active { ACTIVE_RETRY_RANGE_MS } else { IDLE_RETRY_RANGE_MS });
            self.output.extend_from_slice(format!("retry:{delay_ms}\n\n").as_bytes());
        }
    }
}

/// Returns whether an SSE request has the headers with which every browser's `EventSource` sends it.
/// Libraries that read the status send no `Cache-Control` or `Last-Event-ID`, and keep getting errors.
pub fn is_event_source<'a>(headers: impl Iterator<Item = (&'a str, &'a [u8])>) -> bool {
    let (mut accepts_events, mut is_browser) = (false, false);
    for (name, value) in headers {
        accepts_events |= name == "accept" && value.trim_ascii().eq_ignore_ascii_case(b"text/event-stream");
        is_browser |= matches!(name, "cache-control" | "last-event-id" | "sec-fetch-mode");
    }
    accepts_events && is_browser
}

/// Converts a 503 or 504 into an event stream whose only content is the error `body` as a comment.
pub fn convert_retryable_error(head: &mut ResponseHead, body: &mut Bytes) {
    if matches!(head.status, 503 | 504) {
        let retry_line = format!("retry:{}\n:", 1000 * (u32::from(head.retry_delay_seconds) + 1));
        *head = ResponseHead::build_event_stream();
        // No empty line follows: dispatching an event without an ID could reset `Last-Event-ID`.
        *body = [retry_line.as_bytes(), body.trim_ascii_end(), b"\n"].concat().into();
    }
}
