//! The reading clients of a stream.

use std::sync::Arc;

use super::client::StreamClient;
use crate::history::{Bounds, Cursor, Offset, ReadMode, Request, TailLength};
use crate::payload::HEADER_BYTES;

/// Follows one incarnation until it is closed or gone, through disconnects, node changes and both live modes.
pub async fn run_tail(client: &Arc<StreamClient>) {
    let mut offset: Option<Offset> = None;
    let uses_sse = client.draw_bool(0.7);
    loop {
        let cursor = match (offset, client.draw_number(0..=2)) {
            (None, _) => Cursor::Start,
            (Some(offset), 0) if uses_sse => Cursor::LastEventId(offset),
            (Some(offset), 1) => Cursor::Position(offset.position),
            (Some(offset), _) => Cursor::Token(offset),
        };
        // A tail that never disconnects by itself shows whether the server resumes it after a fault.
        let max_event_count =
            if client.draw_bool(0.3) { u32::MAX } else { client.draw_number(1..=40) as u32 };
        let sse_mode = ReadMode::Sse { is_base64: client.draw_bool(0.3), max_event_count };
        let mode = if uses_sse { sse_mode } else { ReadMode::LongPoll };
        let response = client.run_attempt(Request::Read { cursor, mode }).await;
        let last_event = response.events.last();
        let is_closed = response.is_closed || last_event.is_some_and(|event| event.is_closed);
        if response.code == "offset_trimmed" {
            offset = None;
        } else if is_closed || !(response.is_success() || response.is_retryable()) {
            return;
        }
        offset = response.get_end_offset().or(offset);
        client.sleep_intervals(if response.is_success() { 2.0 } else { 5.0 }).await;
    }
}

/// Returns a HEAD, or a catch-up read at any byte that some response has shown to exist.
pub fn draw_probe(client: &StreamClient) -> Request {
    let Some(tail) = client.get_greatest_offset() else { return Request::Head };
    let max_distance = if client.draw_bool(0.5) { tail.position } else { tail.position.min(500) };
    let mut position = tail.position - client.draw_number(0..=max_distance);
    // Most other positions of a JSON stream are inside a message, and must be refused.
    if client.is_json() && client.draw_bool(0.7) {
        let boundary = client.draw_boundary().filter(|boundary| boundary.incarnation == tail.incarnation);
        position = boundary.map_or(position, |boundary| boundary.position);
    }
    let cursor = match client.draw_number(0..=9) {
        0..=2 => return Request::Head,
        3 => Cursor::Now,
        4 => Cursor::Token(tail),
        5..=6 => Cursor::Token(Offset { position, ..tail }),
        _ => Cursor::Position(position),
    };
    Request::Read { cursor, mode: ReadMode::CatchUp }
}

/// Returns a read from the end, or between positions that responses have shown.
pub fn draw_bounded_read(client: &StreamClient) -> Request {
    let draw_count = |max_exponent| client.draw_number(1..=1 << client.draw_number(0..=max_exponent));
    let uses_sse = client.draw_bool(0.15);
    let before = client.draw_boundary().filter(|_| !uses_sse && client.draw_bool(0.5));
    let start = client.draw_boundary().filter(|start| {
        let precedes_end = before.is_none_or(|end| start.incarnation == end.incarnation && *start <= end);
        !uses_sse && precedes_end && client.draw_bool(0.4)
    });
    let tail_length = start.is_none().then(|| match client.is_json() && client.draw_bool(0.6) {
        true => TailLength::Messages(draw_count(9)),
        false => TailLength::Bytes(draw_count(21)),
    });
    let needs_bound = start.is_some() && before.is_none();
    let max_bytes = (needs_bound || (!uses_sse && client.draw_bool(0.3))).then(|| draw_count(21));
    let bounds = Bounds { tail_length, before, max_bytes, accepts_gzip: client.draw_bool(0.5), uses_sse };
    Request::Read {
        cursor: start.or(before).map_or(Cursor::Now, Cursor::Token),
        mode: ReadMode::Bounded(bounds),
    }
}

/// Sends probes and bounded reads until it is dropped.
pub async fn run_probes(client: &Arc<StreamClient>) {
    let send_requests = async |draw_request: fn(&StreamClient) -> Request| loop {
        client.send_once(draw_request(client)).await;
        client.sleep_intervals(4.0).await;
    };
    tokio::select! {
        () = send_requests(draw_probe) => {}
        () = send_requests(draw_bounded_read) => {}
    }
}

/// Reads all retained bytes, page by page.
pub async fn read_back_stream(client: &Arc<StreamClient>) {
    let mut cursor = Cursor::Start;
    loop {
        let response = client.send_with_retries(Request::Read { cursor, mode: ReadMode::ReadBack }).await;
        cursor = match (response.next_offset, &response.body) {
            _ if response.status == 410 && cursor != Cursor::Start => Cursor::Start,
            (Some(offset), Some(body)) if !response.is_up_to_date && !response.is_closed => {
                // Pages overlap, so that each payload header is whole in one of them.
                let overlap =
                    if body.length >= HEADER_BYTES && !client.is_json() { HEADER_BYTES - 1 } else { 0 };
                Cursor::Token(Offset { position: offset.position.saturating_sub(overlap), ..offset })
            }
            _ => return,
        };
    }
}
