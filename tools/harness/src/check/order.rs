//! Checks that operations respect real time: what was visible before a request started is visible to it.

use super::model::{Incarnation, StreamModel, Watermark};
use super::report::{Promise, Report};
use crate::history::{Operation, Request};

/// A response that names the tail covers every byte and closure that any earlier response has shown.
pub fn check_read_after_acknowledgement(incarnation: &Incarnation, report: &mut Report) {
    let watermark = incarnation.build_position_watermark();
    for observation in incarnation.observations.iter().filter(|observation| observation.is_tail) {
        let Some(earlier) = watermark.get_value_before(observation.operation.start_us) else { continue };
        let describe = |text: String| (text, vec![earlier.operation, observation.operation]);
        let (position, earlier_position) = (observation.offset.position, earlier.offset.position);
        report.check(Promise::ReadAfterAcknowledgement, position >= earlier_position, || {
            describe(format!("the tail is {position} after it was {earlier_position}"))
        });
        if earlier.is_closed {
            report
                .check(Promise::Closure, observation.is_closed, || describe("the closure is missing".into()));
        }
    }
}

/// The recorder only reads at positions that it has seen, so only a new incarnation can be too short.
pub fn check_offset_refusals(model: &StreamModel, report: &mut Report) {
    for operation in model.operations.iter().filter(|item| item.response.code == "offset_beyond_tail") {
        let Request::Read { cursor, .. } = operation.request else { continue };
        let may_be_recreated =
            model.list_removal_attempts().any(|attempt| attempt.start_us <= operation.end_us);
        report.check(
            Promise::ReadAfterAcknowledgement,
            may_be_recreated && cursor.get_incarnation().is_none(),
            || ("a position that an earlier response has shown is beyond the tail".into(), vec![operation]),
        );
    }
}

/// A payload lies after everything that was visible before it was sent. So no read returned it earlier.
pub fn check_append_order(model: &StreamModel, incarnation: &Incarnation, report: &mut Report) {
    let watermark = incarnation.build_position_watermark();
    let stored_attempts = model
        .list_stored_writes(incarnation)
        .filter_map(|(start, write)| Some((start, write.find_first_unrefused_attempt()?)));
    let originals = incarnation.acknowledgements.iter().filter(|item| !item.is_duplicate);
    for (start, attempt) in stored_attempts.chain(originals.map(|item| (item.start, item.operation))) {
        let Some(earlier) = watermark.get_value_before(attempt.start_us) else { continue };
        report.check(Promise::DenseOffsets, start >= earlier.offset.position, || {
            let text = format!("the payload is at {start}, but was sent after {:?} was seen", earlier.offset);
            (text, vec![earlier.operation, attempt])
        });
    }
}

impl<'a> StreamModel<'a> {
    /// Returns the requests that may remove an incarnation: deletions, and creations with a TTL.
    pub fn list_removal_attempts(&self) -> impl Iterator<Item = &'a Operation> + use<'a> {
        self.operations.iter().filter(|operation| {
            matches!(operation.request, Request::Delete | Request::Create { ttl_seconds: Some(_), .. })
                && !operation.response.is_refusal()
        })
    }
}

/// An incarnation ends only by a DELETE or after its TTL, and never returns.
pub fn check_lifetime(model: &StreamModel, report: &mut Report) {
    let observations = || model.incarnations.values().flat_map(|incarnation| &incarnation.observations);
    let seen =
        Watermark::new(observations().map(|item| (item.time_us, item.offset.incarnation)), |item| *item);
    // Each is evidence that every incarnation up to this number had ended when the operation did.
    let mut endings: Vec<(&Operation, u64)> = Vec::new();
    for operation in model.operations {
        let number = match (operation.request, operation.response.status) {
            (Request::Fork { .. }, _) => None,
            _ if operation.is_stream_absent() => seen.get_value_before(operation.start_us),
            (Request::Delete, 204) => seen.get_value_before(operation.start_us),
            _ if operation.response.code == "offset_trimmed" => None,
            (Request::Read { cursor, .. }, 410) => cursor.get_incarnation(),
            (Request::Trim { offset }, 400 | 410) => Some(offset.incarnation),
            _ => None,
        };
        endings.extend(number.map(|number| (operation, number)));
    }
    endings.extend(observations().map(|item| (item.operation, item.offset.incarnation.saturating_sub(1))));
    check_ending_causes(model, &endings, report);
    check_creation_causes(model, report);

    let ended = Watermark::new(endings.iter().map(|ending| (ending.0.end_us, *ending)), |ending| ending.1);
    for observation in observations() {
        let Some((earlier, number)) = ended.get_value_before(observation.operation.start_us) else {
            continue;
        };
        report.check(Promise::Lifetime, observation.offset.incarnation > number, || {
            ("an incarnation returned after it had ended".into(), vec![earlier, observation.operation])
        });
    }
}

/// Each incarnation has a request of its own that was not refused.
fn check_creation_causes(model: &StreamModel, report: &mut Report) {
    let is_creation =
        |item: &&Operation| matches!(item.request, Request::Create { .. } | Request::Fork { .. });
    let attempts = model.operations.iter().filter(is_creation);
    let cause_count = attempts.clone().filter(|attempt| !attempt.response.is_refusal()).count();
    report.check(Promise::RefusalStoresNothing, cause_count >= model.incarnations.len(), || {
        (
            format!("{cause_count} requests created {} incarnations", model.incarnations.len()),
            attempts.collect(),
        )
    });
}

/// A DELETE without an answer can take effect at any later time, so causes are counted, not matched.
fn check_ending_causes(model: &StreamModel, endings: &[(&Operation, u64)], report: &mut Report) {
    let attempts: Vec<_> = model.list_removal_attempts().collect();
    let ttl_us = attempts.iter().find_map(|attempt| match attempt.request {
        Request::Create { ttl_seconds, .. } => Some(ttl_seconds? * 1_000_000),
        _ => None,
    });
    let cause_times: Vec<u64> = match ttl_us {
        Some(ttl_us) => {
            let get_deadline =
                |incarnation| find_last_renewal(incarnation).unwrap_or(attempts[0].start_us) + ttl_us;
            model.incarnations.values().map(get_deadline).collect()
        }
        None => attempts.iter().map(|attempt| attempt.start_us).collect(),
    };
    let promise = if ttl_us.is_some() { Promise::NoEarlyExpiry } else { Promise::Lifetime };
    for &(operation, number) in endings {
        let ended_count = model.incarnations.range(..=number).count();
        if ended_count > 0 {
            let cause_count = cause_times.iter().filter(|&&time_us| time_us <= operation.end_us).count();
            report.check(promise, cause_count >= ended_count, || {
                (
                    format!("{ended_count} incarnations ended; causes start at {cause_times:?} us"),
                    vec![operation],
                )
            });
        }
    }
}

/// Returns the start of the last request that created, read or wrote the incarnation.
fn find_last_renewal(incarnation: &Incarnation) -> Option<u64> {
    let operations = incarnation.observations.iter().map(|observation| observation.operation);
    let renewals = operations.filter(|operation| match operation.request {
        Request::Create { .. } => operation.response.status == 201,
        Request::Append { .. } | Request::Read { .. } => operation.response.is_success(),
        Request::Head | Request::Delete | Request::Fork { .. } | Request::Trim { .. } => false,
    });
    renewals.map(|operation| operation.start_us).max()
}
