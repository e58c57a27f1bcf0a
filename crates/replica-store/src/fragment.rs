//! Encodes fragments in bounded pieces, each with an index of the stream ranges that it holds.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailwater_segment::{SegmentIdentity, SegmentWriter, WriterOptions};
use tailwater_types::codec::compute_checksum;
use tailwater_types::{Bytes, Fragment, GroupId, ReceiptRun, StreamId, StreamOffset, StreamRun, codec};

use crate::StoreError;

/// A stored fragment ends once it has this much content, and holds at most about twice as much.
/// It is the unit of reads that miss the page cache, of copies and of snapshot transfers.
const FRAGMENT_BYTES: usize = 128 << 10;
/// A fragment is read once for each of its streams, and kept for minutes. See `journal/stored-read-cost.md`.
const MIN_BLOCK_BYTES: usize = 12 << 10;
/// Most runs in a stored fragment, which bounds the size of its row.
const MAX_RUN_COUNT: usize = 256;
/// An estimate of the tags, lengths and offsets in the records of a run.
const RUN_OVERHEAD_BYTES: usize = 32;
const RECEIPT_BYTES: usize = size_of::<StreamOffset>();

/// What a fragment's row says about its content.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FragmentSummary<'a> {
    pub byte_count: u32,
    /// CRC32C of the whole fragment. It ties the bytes in the hot file to this row.
    pub checksum: u32,
    /// For each run: stream ID minus that of the previous run, start offset and length, as varints.
    #[serde(with = "serde_bytes")]
    pub index: &'a [u8],
}

impl FragmentSummary<'_> {
    /// Returns the range of `stream_id` in the fragment. It is empty if the run has no stream bytes.
    pub(crate) fn find_range(&self, stream_id: StreamId) -> Result<Option<Range<StreamOffset>>, StoreError> {
        let mut index = self.index;
        let mut current_id = 0u64;
        let mut range: Option<Range<StreamOffset>> = None;
        while !index.is_empty() && current_id <= stream_id.0 {
            let (id_delta, start, length): (u64, u64, u64) = codec::decode_next(&mut index)?;
            let (Some(next_id), Some(end)) = (current_id.checked_add(id_delta), start.checked_add(length))
            else {
                return Err(StoreError::Corrupt("a number in a fragment index exceeds 64 bits".into()));
            };
            current_id = next_id;
            if current_id == stream_id.0 {
                range = Some(range.map_or(StreamOffset(start), |earlier| earlier.start)..StreamOffset(end));
            }
        }
        Ok(range)
    }
}

/// A fragment in the segment format, with the fields of its [`FragmentSummary`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct EncodedFragment {
    pub data: Bytes,
    pub checksum: u32,
    pub index: Bytes,
}

impl EncodedFragment {
    pub(crate) fn get_summary(&self) -> FragmentSummary<'_> {
        let byte_count = u32::try_from(self.data.len()).expect("a fragment is smaller than 4 GiB");
        FragmentSummary { byte_count, checksum: self.checksum, index: &self.index }
    }
}

/// Lazily encodes `fragment` as any number of stored fragments, in order.
pub(crate) fn encode_fragment(
    group: GroupId,
    fragment: Fragment,
    compression_level: i32,
) -> impl Iterator<Item = EncodedFragment> {
    let identity = SegmentIdentity::for_fragment(group, fragment.segment_id);
    let options =
        WriterOptions { compression_level, min_block_bytes: MIN_BLOCK_BYTES, ..WriterOptions::default() };
    let mut runs = fragment.runs;
    if runs.iter().any(|run| get_content_bytes(run) > FRAGMENT_BYTES) {
        runs = runs.into_iter().flat_map(split_run).collect();
    }
    let mut next_index = 0;
    std::iter::from_fn(move || {
        let (first_index, mut content_bytes) = (next_index, 0);
        while next_index < runs.len().min(first_index + MAX_RUN_COUNT) && content_bytes < FRAGMENT_BYTES {
            content_bytes += get_content_bytes(&runs[next_index]);
            next_index += 1;
        }
        let runs = Some(&runs[first_index..next_index]).filter(|runs| !runs.is_empty())?;
        let mut writer = SegmentWriter::with_options(identity, options);
        writer.reserve_records(content_bytes + runs.len() * RUN_OVERHEAD_BYTES);
        let (mut index, mut previous_id) = (Vec::with_capacity(runs.len() * RUN_OVERHEAD_BYTES / 2), 0);
        for run in runs {
            writer.add_run(run);
            let entry = (run.stream_id.0 - previous_id, run.start_offset, run.data.len() as u64);
            codec::encode_into(&entry, &mut index);
            previous_id = run.stream_id.0;
        }
        let data = writer.finish().bytes;
        Some(EncodedFragment { checksum: compute_checksum(&data), data, index: index.into() })
    })
}

fn get_receipt_bytes(run: &ReceiptRun) -> usize {
    run.producer_id.len() + run.end_offsets.len() * RECEIPT_BYTES
}

fn get_content_bytes(run: &StreamRun) -> usize {
    let receipt_bytes: usize = run.receipts.iter().map(get_receipt_bytes).sum();
    run.name.as_str().len() + run.descriptor.len() + run.data.len() + receipt_bytes
}

/// Splits a large run into contiguous runs with its stream bytes, followed by runs with its receipts.
fn split_run(mut run: StreamRun) -> impl Iterator<Item = StreamRun> {
    let mut parts = Vec::new();
    if get_content_bytes(&run) > FRAGMENT_BYTES {
        let mut data = std::mem::take(&mut run.data);
        let all_receipts = std::mem::take(&mut run.receipts);
        while !data.is_empty() {
            let part = StreamRun { data: data.split_to(data.len().min(FRAGMENT_BYTES)), ..run.clone() };
            run.start_offset += part.data.len() as u64;
            parts.push(part);
        }
        // Each part repeats the name and descriptor, so producers share a part while it has free bytes.
        let mut free_bytes = 0;
        for receipts in all_receipts {
            let mut first_sequence = receipts.first_sequence;
            for end_offsets in receipts.end_offsets.chunks(FRAGMENT_BYTES / RECEIPT_BYTES) {
                let (producer_id, epoch) = (receipts.producer_id.clone(), receipts.epoch);
                let part =
                    ReceiptRun { producer_id, epoch, first_sequence, end_offsets: end_offsets.to_vec() };
                first_sequence += end_offsets.len() as u64;
                let byte_count = get_receipt_bytes(&part);
                if byte_count > free_bytes {
                    parts.push(run.clone());
                    free_bytes = FRAGMENT_BYTES;
                }
                free_bytes = free_bytes.saturating_sub(byte_count);
                parts.last_mut().expect("a part has free bytes").receipts.push(part);
            }
        }
    }
    let unsplit_run = parts.is_empty().then_some(run);
    parts.into_iter().chain(unsplit_run)
}

#[cfg(test)]
mod tests {
    use tailwater_types::StreamName;

    use super::*;

    #[test]
    fn store_name_once_for_receipts_of_many_producers() {
        let build_receipts = |index: u64| ReceiptRun {
            producer_id: format!("{index:036}").as_str().into(),
            epoch: 0,
            first_sequence: 0,
            end_offsets: vec![StreamOffset(index + 1)],
        };
        let run = StreamRun {
            stream_id: StreamId(1),
            name: StreamName::parse(&"n".repeat(1000)).unwrap(),
            start_offset: StreamOffset::ZERO,
            data: vec![0; 10_000].into(),
            receipts: (0..10_000).map(build_receipts).collect(),
            descriptor: Bytes::new(),
        };
        let parts: Vec<_> = split_run(run.clone()).collect();
        let total_bytes: usize = parts.iter().map(get_content_bytes).sum();
        assert!(total_bytes < get_content_bytes(&run) * 11 / 10, "the parts have {total_bytes} bytes");
        assert!(parts.iter().all(|part| get_content_bytes(part) <= FRAGMENT_BYTES + 1000));
        assert_eq!(tailwater_segment::merge_runs(parts).unwrap(), [run]);
    }
}
