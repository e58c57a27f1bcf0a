//! Checks of reads with `tail_bytes`, `tail_messages`, `before` or `max_bytes`.
//!
//! The other checks compare such a response's bytes, as those of a read from its `Stream-First-Offset`.

use std::ops::Range;

use super::model::{Content, StreamModel};
use super::report::{Promise, Report};
use crate::history::{Bounds, Cursor, Operation, ReadMode, Request, TailLength};
use crate::payload::MESSAGE_END;

/// Gives each read from the end the cursor at which its response says that it starts.
pub fn resolve_tail_cursors(operations: &mut [Operation]) {
    for Operation { request, response, .. } in operations {
        let Request::Read { cursor, mode } = request else { continue };
        let ReadMode::Bounded(bounds) = *mode else { continue };
        match response.first_offset {
            Some(offset) if bounds.tail_length.is_some() => *cursor = Cursor::Token(offset),
            None if response.is_success() => response.syntax_error = Some("no Stream-First-Offset".into()),
            _ => {}
        }
        if bounds.uses_sse {
            *mode = ReadMode::Sse { is_base64: false, max_event_count: 1 };
        }
    }
}

/// A response has exactly the range that its bounds select.
pub fn check_ranges(model: &StreamModel, number: u64, content: &Content, report: &mut Report) {
    let is_json = model.writes.values().any(|write| write.payload.is_json)
        || model.inherited_bytes.ends_with(MESSAGE_END.as_bytes());
    for operation @ Operation { request, response, .. } in model.operations {
        let Request::Read { cursor, mode: ReadMode::Bounded(bounds) } = *request else { continue };
        let (Some(first), Some(next)) = (response.first_offset, response.next_offset) else { continue };
        if next.incarnation != number || !response.is_success() {
            continue;
        }
        let (range, start) =
            (first.position..next.position, response.start_offset.map(|start| start.position));
        let end = bounds.before.map(|end| end.position).or(response.is_up_to_date.then_some(range.end));
        let stream = Boundaries { content, is_json };
        let is_start_valid = match (bounds.tail_length, start, end) {
            (_, None, _) => Some(false),
            (None, ..) => Some(cursor.get_position() == Some(range.start)),
            (Some(length), Some(start), Some(end)) => stream.is_tail_start(length, start, range.start..end),
            // `max_bytes` has hidden the tail.
            (Some(_), Some(start), None) => Some(start <= range.start),
        };
        let results = [is_start_valid, stream.is_limited_end(bounds, range.clone(), end)];
        if results.contains(&None) {
            report.count_event("bounded reads of content that no other response describes");
        }
        report.check(Promise::Ranges, !results.contains(&Some(false)), || {
            (format!("the bounds do not select {range:?}"), vec![operation])
        });
    }
}

/// The positions between a stream's messages, or between its characters, which are ASCII. Each method returns
/// `None` if it needs unknown content.
struct Boundaries<'a> {
    content: &'a Content,
    is_json: bool,
}

impl Boundaries<'_> {
    /// Counts those after `range.start`, up to and including `range.end`.
    fn count_boundaries(&self, range: Range<u64>) -> Option<u64> {
        if !self.is_json || range.is_empty() {
            return Some(range.end.saturating_sub(range.start));
        }
        let bytes = self.content.get_bytes(range)?;
        Some(bytes.iter().filter(|&&byte| MESSAGE_END.as_bytes().ends_with(&[byte])).count() as u64)
    }

    /// Returns whether `range` has at most `max_bytes`, or is one message. It is empty only if `may_be_empty`.
    fn has_valid_length(&self, range: Range<u64>, max_bytes: u64, may_be_empty: bool) -> Option<bool> {
        Some(match range.end.checked_sub(range.start) {
            None => false,
            Some(0) => may_be_empty,
            Some(length) => length <= max_bytes || self.count_boundaries(range)? == 1,
        })
    }

    fn is_tail_start(&self, length: TailLength, retained_start: u64, range: Range<u64>) -> Option<bool> {
        let is_first = range.start == retained_start;
        let is_valid = match length {
            TailLength::Messages(count) => {
                let message_count = self.count_boundaries(range.clone())?;
                message_count == count || (message_count < count && is_first)
            }
            TailLength::Bytes(count) => {
                // No earlier boundary is within the limit.
                let floor = range.end.saturating_sub(count);
                let is_longest = is_first
                    || floor >= range.start
                    || (floor > retained_start && self.count_boundaries(floor - 1..range.start - 1)? == 0);
                is_longest && self.has_valid_length(range.clone(), count, is_first)?
            }
        };
        Some(is_valid && retained_start <= range.start)
    }

    /// `end` is `before` or the tail, if that is known.
    fn is_limited_end(&self, bounds: Bounds, range: Range<u64>, end: Option<u64>) -> Option<bool> {
        let is_complete = end == Some(range.end);
        let Some(max_bytes) = bounds.max_bytes else { return Some(is_complete) };
        let limit = (range.start + max_bytes).min(end.unwrap_or(u64::MAX));
        let is_longest = is_complete || self.count_boundaries(range.end..limit)? == 0;
        let is_within_end = end.is_none_or(|end| range.end <= end);
        Some(is_longest && is_within_end && self.has_valid_length(range, max_bytes, is_complete)?)
    }
}
