//! Checks of deduplication and epoch fencing.

use std::collections::HashMap;

use super::model::{Incarnation, StreamModel, Watermark};
use super::report::{Promise, Report};
use crate::history::{Operation, ProducerTuple, Request};

/// No payload is stored twice. Only a client's retry can store it again in a later incarnation.
pub fn check_single_copies(model: &StreamModel, report: &mut Report) {
    let mut positions = HashMap::new();
    for (&number, incarnation) in &model.incarnations {
        for (start, write) in model.list_stored_writes(incarnation) {
            let is_repeatable = write.producer.is_some() || write.payload.stream_sequence.is_some();
            let is_retried = is_repeatable && write.attempts.len() > 1;
            let earlier_start = positions.insert((write.payload.id, is_retried.then_some(number)), start);
            report.check(Promise::ExactlyOnce, earlier_start.is_none(), || {
                (format!("the payload is at positions {earlier_start:?} and {start}"), write.attempts.clone())
            });
        }
    }
}

/// All acknowledgements of a payload have one offset, and at most one says that it stored the bytes.
pub fn check_retries(incarnation: &Incarnation, report: &mut Report) {
    let (mut first_acknowledgements, mut originals) = (HashMap::new(), HashMap::new());
    for acknowledgement in &incarnation.acknowledgements {
        let (id, operation) = (acknowledgement.payload.id, acknowledgement.operation);
        let first = *first_acknowledgements.entry(id).or_insert(acknowledgement);
        report.check(Promise::ExactlyOnce, first.start == acknowledgement.start, || {
            ("a retry did not return the original offset".into(), vec![first.operation, operation])
        });
        if acknowledgement.is_duplicate {
            let is_old = operation.start_us > first.operation.end_us + 10_000_000;
            report.count_event(if is_old {
                "duplicates after more than 10 s"
            } else {
                "duplicates within 10 s"
            });
        } else if let Some(original) = originals.insert(id, operation) {
            report.check(Promise::ExactlyOnce, false, || {
                ("two attempts were answered as the first copy".into(), vec![original, operation])
            });
        }
    }
}

/// In the content, a producer's epochs never decrease, and each epoch's sequence numbers count from zero.
pub fn check_producer_order(model: &StreamModel, incarnation: &Incarnation, report: &mut Report) {
    let mut previous_tuples: HashMap<u32, ProducerTuple> = HashMap::new();
    for (start, write) in model.list_stored_writes(incarnation).filter(|_| incarnation.final_length.is_some())
    {
        let Some(tuple) = write.producer else { continue };
        let previous = previous_tuples.insert(tuple.id, tuple);
        let describe =
            || (format!("{tuple:?} at position {start} follows {previous:?}"), write.attempts.clone());
        let expected_sequence =
            previous.filter(|item| item.epoch == tuple.epoch).map_or(0, |item| item.sequence + 1);
        report.check(Promise::Fencing, previous.is_none_or(|item| item.epoch <= tuple.epoch), describe);
        report.check(Promise::ExactlyOnce, tuple.sequence == expected_sequence, describe);
    }
}

/// A producer is refused exactly when a newer epoch or a missing sequence number explains it.
pub fn check_producer_refusals(model: &StreamModel, report: &mut Report) {
    if model.incarnations.len() != 1 {
        return;
    }
    let mut attempts_by_producer: HashMap<u32, Vec<(ProducerTuple, &Operation)>> = HashMap::new();
    for operation in model.operations {
        if let Request::Append { producer: Some(tuple), .. } = operation.request {
            attempts_by_producer.entry(tuple.id).or_default().push((tuple, operation));
        }
    }
    for attempts in attempts_by_producer.values() {
        let successes = attempts.iter().filter(|(_, operation)| operation.response.is_success());
        let acknowledged = Watermark::new(successes.map(|item| (item.1.end_us, *item)), |(tuple, _)| {
            (tuple.epoch, tuple.sequence)
        });
        let unrefused = attempts.iter().filter(|(_, operation)| !operation.response.is_refusal());
        let sent_epochs =
            Watermark::new(unrefused.map(|item| (item.1.start_us, item.0.epoch)), |epoch| *epoch);
        for &(tuple, operation) in attempts {
            if operation.response.status == 403 {
                let is_explained = sent_epochs.get_value_before(operation.end_us + 1) > Some(tuple.epoch);
                report.check(Promise::Fencing, is_explained, || {
                    ("no newer epoch was sent".into(), vec![operation])
                });
            }
            if let Some(earlier) = acknowledged.get_value_before(operation.start_us) {
                check_attempt_after((tuple, operation), earlier, report);
            }
        }
    }
}

fn check_attempt_after(
    (tuple, operation): (ProducerTuple, &Operation),
    (earlier_tuple, earlier_operation): (ProducerTuple, &Operation),
    report: &mut Report,
) {
    let describe = |text: &str| (text.to_owned(), vec![earlier_operation, operation]);
    let response = &operation.response;
    if tuple.epoch < earlier_tuple.epoch {
        report.check(Promise::Fencing, !response.is_success(), || describe("a fenced epoch was accepted"));
    } else if tuple.epoch == earlier_tuple.epoch && tuple.sequence <= earlier_tuple.sequence {
        let is_valid = !matches!(response.status, 200 | 409);
        report
            .check(Promise::ExactlyOnce, is_valid, || describe("a retry was not recognized as a duplicate"));
    } else if tuple.epoch == earlier_tuple.epoch && tuple.sequence == earlier_tuple.sequence + 1 {
        let is_valid = response.code != "producer_seq_gap";
        report
            .check(Promise::ExactlyOnce, is_valid, || describe("an acknowledged sequence number is missing"));
    }
}
