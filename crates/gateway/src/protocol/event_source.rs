//! Retryable errors for a browser's `EventSource`.
//!
//! It stops for good after any status but 200, and reconnects after the end of a response.

use bytes::Bytes;

use super::response::ResponseHead;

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
