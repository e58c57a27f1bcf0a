//! Checks of single responses, and the measured pauses.

use std::ops::Range;

use super::RunFacts;
use super::model::{Incarnation, Observation, StreamModel};
use super::report::{Promise, Report};
use crate::history::{Operation, ReadMode, Request, Response};

/// A node retries a request for 20 s, and the official Python client waits for 30 s.
const MAX_ANSWER_US: u64 = 30_000_000;
/// The default of `http.long_poll_timeout`.
const LONG_POLL_US: u64 = 20_000_000;

/// Every response is one that the HTTP API documents for its request.
pub fn check_response(operation: &Operation, report: &mut Report) {
    let Operation { request, response, .. } = operation;
    let Response { status, code, .. } = response;
    let is_documented = match (request, *status, code.as_str()) {
        (_, 0 | 503, _) | (Request::Delete, 204, _) => true,
        (Request::Head, 404 | 410, _) | (Request::Read { mode: ReadMode::Sse { .. }, .. }, 200, _) => true,
        (Request::Create { .. } | Request::Fork { .. }, 200 | 201, _)
        | (Request::Append { .. } | Request::Read { mode: ReadMode::LongPoll, .. }, 204, _)
        | (Request::Append { producer: Some(_), .. } | Request::Read { .. } | Request::Head, 200, _)
        | (Request::Append { .. }, 409, "stream_closed") => response.next_offset.is_some(),
        (Request::Create { .. } | Request::Fork { .. }, 409, "configuration_mismatch" | "held_by_forks")
        | (Request::Fork { .. }, 404, "stream_not_found")
        | (Request::Fork { .. }, 410, "stream_recreated")
        | (Request::Fork { .. }, 500, "storage_corrupt")
        | (Request::Fork { .. }, 504, "outcome_unknown")
        | (Request::Append { .. } | Request::Read { .. } | Request::Delete, 410, "stream_soft_deleted")
        | (Request::Create { .. } | Request::Append { .. } | Request::Delete, 504, "outcome_unknown")
        | (Request::Append { .. } | Request::Read { .. } | Request::Delete, 404, "stream_not_found")
        | (Request::Append { producer: Some(_), .. }, 403, "stale_epoch")
        | (Request::Append { producer: Some(_), .. }, 409, "producer_seq_gap")
        | (Request::Append { producer: Some(_), .. } | Request::Read { .. }, 500, "storage_corrupt")
        | (Request::Read { .. }, 400, "offset_beyond_tail") => true,
        (Request::Trim { .. }, 204, _) => response.next_offset.is_some() && response.start_offset.is_some(),
        (Request::Read { .. }, 410, "offset_trimmed") => response.start_offset.is_some(),
        (Request::Read { cursor, .. }, 400, "offset_inside_message") => cursor.get_position() > Some(0),
        (Request::Append { payload: Some(payload), .. }, 409, "stream_seq_regression") => {
            payload.stream_sequence.is_some()
        }
        (Request::Trim { .. }, 400, "offset_beyond_tail")
        | (Request::Trim { .. }, 404, "stream_not_found")
        | (Request::Trim { .. }, 410, "stream_recreated")
        | (Request::Trim { .. }, 500, "storage_corrupt")
        | (Request::Trim { .. }, 504, "outcome_unknown") => true,
        (Request::Read { cursor, .. }, 410, "stream_recreated") => cursor.get_incarnation().is_some(),
        // A paused node can find that an upload has been idle for too long.
        (Request::Append { .. }, 408, "body_timeout") => true,
        _ => false,
    };
    report.check(Promise::DocumentedResponses, is_documented && response.syntax_error.is_none(), || {
        ("the response is malformed or not documented for this request".into(), vec![operation])
    });
    if matches!(request, Request::Append { payload: Some(payload), .. } if payload.is_json) {
        report.count_event("appends of JSON messages");
    }
    if response.is_batch_item {
        let is_read = matches!(request, Request::Read { .. });
        report.count_event(if is_read { "tails in shared responses" } else { "appends in batches" });
    }
    match status {
        0 => report.count_event("no response"),
        200..300 => {}
        _ => report.count_event(format!("status {status} {code}").trim_end()),
    }
}

/// Whether `times` lasts at most `limit_us`, or the recorder could not reach the node.
fn is_timely(times: &Range<u64>, limit_us: u64, unreachable_times: &[Range<u64>]) -> bool {
    // A connection that was open during an outage can stay in retransmission backoff after it.
    let overlaps =
        |range: &Range<u64>| range.start <= times.end && times.start <= 2 * range.end - range.start;
    times.end.saturating_sub(times.start) <= limit_us || unreachable_times.iter().any(overlaps)
}

/// A node that the recorder can reach answers in bounded time, whatever state its peers are in.
pub fn check_answer_time(operation: &Operation, unreachable_times: &[Range<u64>], report: &mut Report) {
    let Operation { request, response, start_us, end_us, .. } = operation;
    let limit_us = match request {
        Request::Read { mode: ReadMode::LongPoll, .. } => MAX_ANSWER_US + LONG_POLL_US,
        _ => MAX_ANSWER_US,
    };
    // The answer to an SSE request is its first event. After that, it must at least send comments.
    let last_wait_start_us =
        response.events.last().filter(|_| response.code == "timeout").map(|event| event.time_us);
    let first_wait = *start_us..response.events.first().map_or(*end_us, |event| event.time_us);
    let mut waits = std::iter::once(first_wait).chain(last_wait_start_us.map(|start_us| start_us..*end_us));
    let is_kept = waits.all(|wait| is_timely(&wait, limit_us, unreachable_times));
    report.check(Promise::BoundedAnswerTime, is_kept, || {
        (format!("no answer within {limit_us} us from a reachable node"), vec![operation])
    });
}

/// Measures the longest time from an append's first attempt to the stream's next acknowledgement.
pub fn measure_write_pause(model: &StreamModel, report: &mut Report) {
    // Only producers retry until they are answered.
    let attempts = model
        .operations
        .iter()
        .filter(|operation| matches!(operation.request, Request::Append { producer: Some(_), .. }));
    let answers = attempts.clone().filter(|attempt| !attempt.response.is_retryable());
    let mut answer_times: Vec<_> = answers.map(|attempt| attempt.end_us).collect();
    answer_times.sort_unstable();
    for write in model.writes.values().filter(|write| write.producer.is_some()) {
        let first_attempt = write.attempts[0];
        let index = answer_times.partition_point(|&time_us| time_us < first_attempt.start_us);
        if let Some(&answer_us) = answer_times.get(index) {
            report.longest_write_pause.update(model.stream, first_attempt.start_us..answer_us);
        }
    }
}

/// Once another response has shown more bytes or the closure, an SSE response advances or ends in bounded time.
pub fn check_tail_progress(incarnation: &Incarnation, facts: &RunFacts, report: &mut Report) {
    let watermark = incarnation.build_position_watermark();
    let mut events =
        incarnation.observations.iter().filter(|item| !item.operation.response.events.is_empty()).peekable();
    while let Some(event) = events.next() {
        let Observation { operation, offset, .. } = *event;
        // A control event without bytes is no progress.
        let is_repetition = |next: &&Observation| {
            std::ptr::eq(next.operation, operation)
                && (next.offset, next.is_closed) == (offset, event.is_closed)
        };
        while events.next_if(is_repetition).is_some() {}
        let is_ahead = |known: &Observation| known.offset.position > offset.position || known.is_closed;
        let Some(known_us) = watermark.find_first_time(is_ahead) else { continue };
        let next_event = events.peek().filter(|next| std::ptr::eq(next.operation, operation));
        let delay = known_us.max(event.time_us)..next_event.map_or(operation.end_us, |next| next.time_us);
        let is_kept = is_timely(&delay, MAX_ANSWER_US, facts.get_unreachable_times(operation.node));
        report.check(Promise::TailProgress, is_kept, || {
            (
                format!("the tail stayed open at position {} during {delay:?} us", offset.position),
                vec![operation],
            )
        });
        report.longest_tail_delay.update(operation.stream, delay);
    }
}
