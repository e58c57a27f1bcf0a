//! Checks of a stream's first retained position.
//!
//! The recorder reads back all bytes before it trims them, so the checks of content need no exception.

use super::model::{StreamModel, Watermark};
use super::report::{Promise, Report};
use crate::history::{Cursor, Offset, Operation, Request};

/// In a trimmed stream, replaces `offset=-1` with the position at which the response started.
pub fn resolve_start_cursors(operations: &mut [Operation]) {
    if !operations.iter().any(|operation| matches!(operation.request, Request::Trim { .. })) {
        return;
    }
    for Operation { request, response, .. } in operations {
        if let Request::Read { cursor: cursor @ Cursor::Start, .. } = request
            && let (Some(body), Some(end)) = (&response.body, response.get_end_offset())
        {
            // SSE, and a long-poll without bytes, have no `Stream-Start-Offset`.
            let derived_start = Offset { position: end.position.saturating_sub(body.length), ..end };
            *cursor = Cursor::Position(response.start_offset.get_or_insert(derived_start).position);
        }
    }
}

/// The start moves only forward, and only to where a trim asked. Exactly the reads before it get 410.
pub fn check_trims(model: &StreamModel, number: u64, report: &mut Report) {
    let get_position =
        |offset: Option<Offset>| Some(offset.filter(|item| item.incarnation == number)?.position);
    let starts: Vec<_> = (model.operations.iter())
        .filter_map(|operation| Some((get_position(operation.response.start_offset)?, operation)))
        .collect();
    let trims: Vec<_> = (model.operations.iter().filter(|operation| !operation.response.is_refusal()))
        .filter_map(|operation| match operation.request {
            Request::Trim { offset } => Some((get_position(Some(offset))?, operation.start_us)),
            _ => None,
        })
        .collect();
    for &(start, operation) in &starts {
        let is_requested = trims.iter().any(|&(end, start_us)| end == start && start_us <= operation.end_us);
        report.check(Promise::Trimming, start == 0 || is_requested, || {
            (format!("no request trimmed the stream to {start}"), vec![operation])
        });
        let is_consistent = match operation.request {
            Request::Trim { offset } => offset.position <= start,
            // A live read from `-1` can lose its first bytes to a concurrent trim.
            Request::Read { cursor, .. } if operation.response.status == 410 => {
                cursor.get_position().is_some_and(|position| position < start)
            }
            _ => true,
        };
        report.check(Promise::Trimming, is_consistent, || {
            (format!("the start {start} contradicts the status"), vec![operation])
        });
    }

    let known_start = Watermark::new(starts.iter().map(|start| (start.1.end_us, *start)), |start| start.0);
    for operation @ Operation { request, response, .. } in model.operations {
        let position = match request {
            Request::Read { cursor, .. } => {
                get_position(response.get_end_offset()).and(cursor.get_position())
            }
            _ => get_position(response.start_offset),
        };
        if let (Some(position), Some((start, earlier))) =
            (position, known_start.get_value_before(operation.start_us))
        {
            report.check(Promise::Trimming, position >= start, || {
                (
                    format!("position {position} is retained after the start was {start}"),
                    vec![earlier, operation],
                )
            });
        }
    }
}
