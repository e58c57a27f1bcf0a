//! Checks of `Stream-Seq`.

use super::model::{Incarnation, StreamModel, Watermark};
use super::report::{Promise, Report};
use crate::history::Request;

/// The stored sequence numbers increase strictly, and only a stored one explains a refusal.
pub fn check_stream_sequences(model: &StreamModel, incarnation: &Incarnation, report: &mut Report) {
    let stored_writes: Vec<_> = (model.list_stored_writes(incarnation))
        .filter_map(|(_, write)| Some((write.payload.stream_sequence?, write)))
        .collect();
    for ((previous, previous_write), (next, write)) in stored_writes.iter().zip(stored_writes.iter().skip(1))
    {
        report.check(Promise::StreamSequence, previous < next, || {
            (
                format!("Stream-Seq {next} follows {previous}"),
                vec![previous_write.attempts[0], write.attempts[0]],
            )
        });
    }
    if model.incarnations.len() != 1 || incarnation.final_length.is_none() {
        return;
    }
    let send_times = (stored_writes.iter())
        .filter_map(|(sequence, write)| Some((write.find_first_unrefused_attempt()?.start_us, *sequence)));
    let stored_sequences = Watermark::new(send_times, |sequence| *sequence);
    for operation in model.operations.iter().filter(|item| item.response.code == "stream_seq_regression") {
        let Request::Append { payload, .. } = operation.request else { continue };
        let sequence = payload.and_then(|payload| payload.stream_sequence);
        let greatest_sequence = stored_sequences.get_value_before(operation.end_us + 1);
        report.check(Promise::StreamSequence, sequence.is_some() && sequence <= greatest_sequence, || {
            (format!("the greatest stored Stream-Seq was {greatest_sequence:?}"), vec![operation])
        });
    }
}
