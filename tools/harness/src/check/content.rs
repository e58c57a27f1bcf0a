//! Checks of what a stream holds, and of the bytes that reads return.

use xxhash_rust::xxh3::xxh3_64;

use super::model::{Content, Incarnation, StreamModel};
use super::report::{Promise, Report};
use crate::history::{Operation, ReadMode, Request};
use crate::payload::MESSAGE_END;

/// Every acknowledged append is in the content, at its acknowledged offset.
pub fn check_durability(incarnation: &Incarnation, report: &mut Report) {
    for acknowledgement in &incarnation.acknowledgements {
        let (start, stored_id) = (acknowledgement.start, incarnation.layout.get(&acknowledgement.start));
        report.check(Promise::Durability, stored_id == Some(&acknowledgement.payload.id), || {
            (format!("position {start} holds payload {stored_id:?}"), vec![acknowledgement.operation])
        });
    }
}

/// The content is a sequence of whole payloads that were sent, without gaps or overlaps.
pub fn check_dense_offsets(model: &StreamModel, incarnation: &Incarnation, report: &mut Report) {
    let mut previous_end = model.inherited_bytes.len() as u64;
    for (&start, id) in &incarnation.layout {
        let write = model.writes.get(id);
        let is_adjacent =
            start == previous_end || (start > previous_end && incarnation.final_length.is_none());
        report.check(Promise::DenseOffsets, is_adjacent && write.is_some(), || {
            let text = format!("payload {id} starts at {start}; the previous one ends at {previous_end}");
            (text, write.map_or(Vec::new(), |write| write.attempts.clone()))
        });
        previous_end = start.saturating_add(write.map_or(0, |write| write.payload.length));
    }
    if let Some(length) = incarnation.final_length {
        report.check(Promise::DenseOffsets, length == previous_end, || {
            (format!("the final length is {length}; the last payload ends at {previous_end}"), Vec::new())
        });
    }
}

/// A payload whose every attempt got 503 or a 4xx status is not in the content.
pub fn check_refusals(model: &StreamModel, incarnation: &Incarnation, report: &mut Report) {
    for (start, write) in model.list_stored_writes(incarnation) {
        report.check(Promise::RefusalStoresNothing, write.find_first_unrefused_attempt().is_some(), || {
            (format!("a refused payload is at position {start}"), write.attempts.clone())
        });
    }
}

/// Every response holds exactly the content's bytes from its cursor to its next offset.
pub fn check_returned_bytes(model: &StreamModel, number: u64, content: &Content, report: &mut Report) {
    let incarnation = &model.incarnations[&number];
    for operation in model.operations {
        let Operation { request: Request::Read { cursor, mode }, response, .. } = operation else { continue };
        let (Some(body), Some(next_offset)) = (&response.body, response.get_end_offset()) else { continue };
        if next_offset.incarnation != number {
            continue;
        }
        let start = cursor.get_position().unwrap_or(next_offset.position);
        let is_live = matches!(mode, ReadMode::LongPoll | ReadMode::Sse { .. });
        let has_valid_offsets = cursor.get_incarnation().is_none_or(|expected| expected == number)
            && start + body.length == next_offset.position
            && has_contiguous_events(operation, start, number);
        let promise = if is_live { Promise::TailContinuity } else { Promise::ExactReads };
        report.check(promise, has_valid_offsets, || {
            ("the offsets do not match the cursor and the byte count".into(), vec![operation])
        });
        let expected_bytes = content.get_bytes(start..start + body.length);
        if expected_bytes.is_none() && incarnation.final_length.is_none() && body.length > 0 {
            report.count_event("reads of deleted content that no other response describes");
        } else if body.length > 0 {
            report.check(promise, expected_bytes.map(xxh3_64) == Some(body.hash), || {
                (
                    format!("the {} bytes from position {start} differ from the content", body.length),
                    vec![operation],
                )
            });
        }
    }
}

/// A read of a JSON stream is refused if, and only if, it starts inside a message.
pub fn check_message_boundaries(model: &StreamModel, number: u64, content: &Content, report: &mut Report) {
    let is_json = model.writes.values().any(|write| write.payload.is_json);
    let may_be_recreated = model.list_removal_attempts().next().is_some();
    for operation @ Operation { request, response, .. } in model.operations {
        let Request::Read { cursor, .. } = request else { continue };
        let is_refused = response.code == "offset_inside_message";
        let read_incarnation = match response.get_end_offset() {
            Some(offset) if is_json => Some(offset.incarnation),
            _ if is_refused => cursor.get_incarnation().or((!may_be_recreated).then_some(number)),
            _ => None,
        };
        let Some(position) = cursor.get_position().filter(|_| read_incarnation == Some(number)) else {
            continue;
        };
        let Some(previous_byte) = content.get_bytes(position.saturating_sub(1)..position) else { continue };
        let is_boundary = MESSAGE_END.as_bytes().ends_with(previous_byte);
        let is_text = !is_json && !model.writes.is_empty();
        report.check(Promise::MessageBoundaries, is_refused != (is_boundary || is_text), || {
            let relation = if is_refused { "is not" } else { "is" };
            (format!("position {position} {relation} inside a message"), vec![operation])
        });
    }
}

fn has_contiguous_events(operation: &Operation, mut position: u64, incarnation: u64) -> bool {
    operation.response.events.iter().all(|event| {
        position += event.length;
        (event.next_offset.incarnation, event.next_offset.position) == (incarnation, position)
    })
}
