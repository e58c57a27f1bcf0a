//! The JSON messages of a partition stream.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tailwater_types::{
    Bytes, EventKind, EventSubject, JSON_SEPARATOR, OutboxEntry, StreamName, UnixMillis,
    get_close_reason_name,
};

/// RFC 3339 has no later time.
const MAX_TIME_MS: u64 = 253_402_300_799_999;

/// Numbers that can exceed 53 bits are strings, as in a listing.
#[derive(Serialize)]
struct Message<'a> {
    event: EventKind,
    stream: Option<&'a StreamName>,
    incarnation: Option<String>,
    next_offset: Option<String>,
    close_reason: Option<&'static str>,
    time: String,
}

/// Returns the stored form of the message for `entry`.
pub(super) fn encode_entry(entry: &OutboxEntry) -> Bytes {
    encode_message(entry.kind, entry.subject.as_ref(), entry.time)
}

pub(super) fn encode_gap(time: UnixMillis) -> Bytes {
    encode_message(EventKind::Gap, None, time)
}

fn encode_message(event: EventKind, subject: Option<&EventSubject>, time: UnixMillis) -> Bytes {
    let time = UNIX_EPOCH + Duration::from_millis(time.0.min(MAX_TIME_MS));
    let message = Message {
        event,
        stream: subject.map(|subject| &subject.name),
        incarnation: subject.map(|subject| subject.tail.stream_id.0.to_string()),
        next_offset: subject.map(|subject| subject.tail.to_string()),
        close_reason: subject.and_then(|subject| subject.close_reason).map(get_close_reason_name),
        time: humantime::format_rfc3339_millis(time).to_string(),
    };
    let mut output = vec![JSON_SEPARATOR];
    serde_json::to_writer(&mut output, &message).expect("a Vec accepts writes");
    output.into()
}
