//! Relates a fork to its source. The other checks then treat it as a stream that starts with inherited bytes.

use super::closure::find_first_close;
use super::model::{StreamModel, list_observations};
use super::report::{Promise, Report};
use crate::history::{Cursor, Offset, Operation, Recovery, Request};

/// A fork is refused only after a request to delete its source, or as a repeated `PUT` after a request
/// or recovery has closed the fork, which the protocol answers with 409. Returns the bytes that it must inherit.
pub fn check_fork_creation(
    source: &StreamModel,
    operations: &[Operation],
    recoveries: &[Recovery],
    report: &mut Report,
) -> Vec<u8> {
    let mut inherited_bytes = None;
    for operation in operations {
        let Request::Fork { offset } = operation.request else { continue };
        let is_refused = (400..500).contains(&operation.response.status);
        let may_be_deleted =
            source.list_removal_attempts().any(|attempt| attempt.start_us <= operation.end_us);
        let may_be_closed = operation.response.status == 409
            && operation.response.code == "configuration_mismatch"
            && may_be_closed_at(operations, recoveries, operation.end_us);
        report.check(Promise::Forks, !is_refused || may_be_deleted || may_be_closed, || {
            ("the fork of an existing stream was refused".into(), vec![operation])
        });
        // If the source has lost these bytes, its own checks fail, and so do the fork's.
        inherited_bytes = inherited_bytes.or_else(|| {
            let content = source.build_content(source.incarnations.get(&offset.incarnation)?);
            content.get_bytes(0..offset.position).map(Vec::from)
        });
    }
    inherited_bytes.unwrap_or_default()
}

/// A close with an unknown outcome has had no effect by `time_us` if a later request finds the fork open.
fn may_be_closed_at(operations: &[Operation], recoveries: &[Recovery], time_us: u64) -> bool {
    let later_operations = operations.iter().filter(|operation| operation.start_us > time_us);
    let covers_fork =
        |recovery: &Recovery| operations[0].start_us <= recovery.end_us && recovery.start_us <= time_us;
    (find_first_close(operations).is_some_and(|close| close.start_us <= time_us)
        || recoveries.iter().any(covers_fork))
        && !later_operations.flat_map(list_observations).any(|item| item.is_tail && !item.is_closed)
}

/// Inherited positions have the tokens of the source. Gives them the fork's first incarnation instead.
pub fn merge_incarnations(operations: &mut [Operation], inherited_length: u64) {
    let mut offsets: Vec<&mut Offset> = Vec::new();
    for Operation { request, response, .. } in operations {
        if let Request::Read { cursor: Cursor::Token(offset) | Cursor::LastEventId(offset), .. } = request {
            offsets.push(offset);
        }
        offsets.extend(&mut response.next_offset);
        offsets.extend(response.events.iter_mut().map(|event| &mut event.next_offset));
    }
    let own_offset = offsets.iter().find(|offset| offset.position > inherited_length).or(offsets.first());
    let Some(incarnation) = own_offset.map(|offset| offset.incarnation) else { return };
    for offset in offsets.into_iter().filter(|offset| offset.position <= inherited_length) {
        offset.incarnation = incarnation;
    }
}
