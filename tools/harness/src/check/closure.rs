//! Checks of closures, by request, by the writer timeout and by a forced recovery.

use super::model::{Incarnation, Observation, StreamModel};
use super::report::{Promise, Report};
use crate::history::{Operation, Recovery, Request};

/// How far the nodes' correct clocks may differ. A timeout can start on one and end on another.
pub const MAX_CLOCK_SKEW_US: u64 = 500_000;
/// The number of an incarnation is its stream ID, which shows the epoch of its creation.
pub const STREAM_IDS_PER_EPOCH: u64 = 10_000_000_000_000;

/// A stream is closed only on request, by its writer timeout or by a recovery, and then no response shows a later byte.
pub fn check_closure(
    model: &StreamModel,
    incarnation: &Incarnation,
    recoveries: &[Recovery],
    report: &mut Report,
) {
    let Some(last) = incarnation.observations.iter().max_by_key(|item| item.offset.position) else { return };
    let (first_request, writer_timeout) =
        (find_first_close(model.operations), find_writer_timeout(model, incarnation));
    for closure in incarnation.observations.iter().filter(|observation| observation.is_closed) {
        match writer_timeout {
            _ if is_closed_by_recovery(closure, recoveries) => {
                report.count_event("closures after a recovery")
            }
            Some(writer_timeout) => check_writer_timeout(closure, writer_timeout, report),
            None => {
                let is_requested = first_request.is_some_and(|request| request.start_us <= closure.time_us);
                report.check(Promise::Closure, is_requested && has_reason(closure, "completed"), || {
                    ("no request closed it with this reason".into(), vec![closure.operation])
                });
            }
        }
        report.check(Promise::Closure, closure.offset == last.offset, || {
            ("a byte follows the closure".into(), vec![closure.operation, last.operation])
        });
    }
}

fn is_closed_by_recovery(closure: &Observation, recoveries: &[Recovery]) -> bool {
    has_reason(closure, "failed")
        && recoveries.iter().any(|recovery| {
            recovery.start_us <= closure.time_us
                && closure.offset.incarnation <= recovery.epoch * STREAM_IDS_PER_EPOCH
        })
}

/// Returns the first request that may have closed the stream.
pub fn find_first_close(operations: &[Operation]) -> Option<&Operation> {
    operations.iter().find(|operation| {
        matches!(operation.request, Request::Append { closes: true, .. }) && !operation.response.is_refusal()
    })
}

/// Returns the writer timeout in microseconds, and a request that started before the timeout last did.
fn find_writer_timeout<'a>(
    model: &StreamModel<'a>,
    incarnation: &Incarnation,
) -> Option<(u64, &'a Operation)> {
    let (seconds, creation) = model.operations.iter().find_map(|operation| match operation.request {
        Request::Create { writer_timeout_seconds, .. } if !operation.response.is_refusal() => {
            Some((writer_timeout_seconds?, operation))
        }
        _ => None,
    })?;
    let appends =
        model.list_stored_writes(incarnation).filter_map(|(_, write)| write.find_first_unrefused_attempt());
    Some((seconds * 1_000_000, appends.max_by_key(|append| append.start_us).unwrap_or(creation)))
}

/// The recorder never closes a stream that has a writer timeout.
fn check_writer_timeout(
    closure: &Observation,
    (timeout_us, renewal): (u64, &Operation),
    report: &mut Report,
) {
    let is_due = closure.time_us + MAX_CLOCK_SKEW_US >= renewal.start_us + timeout_us;
    report.check(Promise::WriterTimeout, is_due && has_reason(closure, "failed"), || {
        let text = format!("closed within {timeout_us} us of the last write, or not as `failed`");
        (text, vec![renewal, closure.operation])
    });
}

/// The history has no reason for a control event.
fn has_reason(closure: &Observation, expected_reason: &str) -> bool {
    let response = &closure.operation.response;
    !response.is_closed || response.close_reason == expected_reason
}
