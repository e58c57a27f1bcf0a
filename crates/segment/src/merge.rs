//! Combines the runs of consecutive fragments, segments or objects.

use tailwater_types::{ReceiptRun, RunAttributes, StreamOffset, StreamRun};

use crate::SegmentError;

/// Merges `runs`, given oldest first, into the order that a writer requires.
///
/// Contiguous runs of a stream become one, with the last descriptor and attributes. Nothing is discarded: if bytes
/// are missing between two runs of a stream, the result has both runs.
pub fn merge_runs(runs: impl IntoIterator<Item = StreamRun>) -> Result<Vec<StreamRun>, SegmentError> {
    let mut runs: Vec<StreamRun> = runs.into_iter().collect();
    runs.sort_by_key(|run| run.stream_id);
    let mut merged_runs: Vec<StreamRun> = Vec::new();
    let is_contiguous = |earlier: &StreamRun, later: &StreamRun| {
        (earlier.stream_id, get_end_offset(earlier)) == (later.stream_id, later.start_offset)
    };
    for parts in runs.chunk_by_mut(is_contiguous) {
        let StreamRun { stream_id, start_offset, .. } = parts[0];
        if let Some(previous) = merged_runs.last().filter(|previous| previous.stream_id == stream_id)
            && start_offset < get_end_offset(previous)
        {
            let end_offset = get_end_offset(previous);
            return Err(SegmentError::OverlappingRuns { stream_id, start_offset, end_offset });
        }
        merged_runs.push(concatenate_runs(parts));
    }
    Ok(merged_runs)
}

fn get_end_offset(run: &StreamRun) -> StreamOffset {
    run.start_offset.checked_add(run.data.len() as u64).expect("run end offset exceeds 64 bits")
}

/// Moves the content out of `parts`, so that peak memory exceeds the input by one stream at most.
fn concatenate_runs(parts: &mut [StreamRun]) -> StreamRun {
    let data = if let [only_part] = parts {
        std::mem::take(&mut only_part.data)
    } else {
        let mut data = Vec::with_capacity(parts.iter().map(|part| part.data.len()).sum());
        parts.iter_mut().for_each(|part| data.extend_from_slice(&std::mem::take(&mut part.data)));
        data.into()
    };
    let receipts = combine_receipts(parts.iter_mut().flat_map(|part| part.receipts.drain(..)).collect());
    let mut run =
        StreamRun { start_offset: parts[0].start_offset, data, receipts, ..parts[parts.len() - 1].clone() };
    if parts.iter().rev().skip(1).any(|part| RunAttributes::split_descriptor(&part.descriptor).0.is_some()) {
        let mut descriptor = Vec::new();
        parts.iter().for_each(|part| RunAttributes::join_descriptors(&mut descriptor, &part.descriptor));
        run.descriptor = descriptor.into();
    }
    run
}

/// Joins the consecutive receipts of each producer. `parts` is given oldest first.
pub(crate) fn combine_receipts(mut parts: Vec<ReceiptRun>) -> Vec<ReceiptRun> {
    parts.sort_by(|left, right| left.producer_id.cmp(&right.producer_id));
    let mut receipts = Vec::new();
    parts.into_iter().for_each(|next| push_receipts(&mut receipts, next));
    receipts
}

/// Appends `next` to `receipts`, extending the last element if `next` continues it.
pub(crate) fn push_receipts(receipts: &mut Vec<ReceiptRun>, next: ReceiptRun) {
    match receipts.last_mut() {
        Some(last)
            if (&last.producer_id, last.epoch) == (&next.producer_id, next.epoch)
                && last.first_sequence + last.end_offsets.len() as u64 == next.first_sequence
                && last.end_offsets.last() <= next.end_offsets.first() =>
        {
            last.end_offsets.extend(next.end_offsets);
        }
        _ => receipts.push(next),
    }
}
