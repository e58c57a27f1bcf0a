//! Lists an object's runs without their bytes, one block at a time.

use bytes::Bytes;
use tailwater_types::{JSON_SEPARATOR, ReceiptSummary, RunSummary, StreamName, StreamOffset};

use crate::record::{Record, add_checked, advance_offset, decode_end_offsets, visit_records};
use crate::{SegmentError, StoredSegment};

/// Bounds a summary's size. The receipts of the producers that appended last are omitted.
const MAX_RECEIPT_SUMMARY_COUNT: usize = 256;

/// Yields the summaries of an object's runs in order.
#[derive(Debug)]
pub struct RunScanner {
    input: StoredSegment,
    next_block: usize,
    /// The receipts of the run whose `End` record is still to come: one summary for each producer, ordered by the
    /// offset of its first receipt.
    receipts: Vec<(StreamOffset, ReceiptSummary)>,
    /// The offset of that run's first [`JSON_SEPARATOR`].
    first_separator: Option<StreamOffset>,
}

impl RunScanner {
    /// Starts at the first run.
    pub fn new(input: StoredSegment) -> Self {
        Self { input, next_block: 0, receipts: Vec::new(), first_separator: None }
    }

    /// Returns the runs that end in the next blocks: at least `run_count`, or all that remain. Each comes with
    /// the offset of its first [`JSON_SEPARATOR`].
    pub fn scan_runs(
        &mut self,
        run_count: usize,
    ) -> Result<Vec<(RunSummary, Option<StreamOffset>)>, SegmentError> {
        let (mut runs, mut records) = (Vec::new(), Vec::new());
        while runs.len() < run_count
            && let Some(block) = self.input.footer.blocks.get(self.next_block)
        {
            self.input.decode_block(block, &mut records)?;
            self.next_block += 1;
            visit_records(&records, &mut |stream_id, record| {
                match record {
                    Record::Receipts { producer_id, epoch, first_sequence, deltas } => {
                        let end_offsets = decode_end_offsets(deltas)?;
                        let sequences =
                            first_sequence..add_checked(first_sequence, end_offsets.len() as u64)?;
                        if let Some(&end_offset) = end_offsets.last() {
                            let summary = ReceiptSummary {
                                producer_id: producer_id.into(),
                                epoch,
                                sequences,
                                end_offset,
                            };
                            add_summary(&mut self.receipts, end_offsets[0], summary);
                        }
                    }
                    Record::End { start_offset, byte_count, name, descriptor } => runs.push((
                        RunSummary {
                            stream_id,
                            name: StreamName::parse(name)
                                .map_err(|_| SegmentError::Malformed("invalid stream name"))?,
                            range: start_offset..advance_offset(start_offset, byte_count)?,
                            receipts: self.receipts.drain(..).map(|(_, summary)| summary).collect(),
                            descriptor: Bytes::copy_from_slice(descriptor),
                        },
                        self.first_separator.take(),
                    )),
                    Record::Data { offset, data } if self.first_separator.is_none() => {
                        let index = data.iter().position(|&byte| byte == JSON_SEPARATOR);
                        self.first_separator =
                            index.map(|index| advance_offset(offset, index as u64)).transpose()?;
                    }
                    Record::Data { .. } => {}
                }
                Ok(())
            })?;
        }
        Ok(runs)
    }
}

/// Keeps only the last epoch of each producer, which is all that a restore uses. `first_offset` is that of the first
/// receipt in `summary`.
fn add_summary(
    receipts: &mut Vec<(StreamOffset, ReceiptSummary)>,
    first_offset: StreamOffset,
    summary: ReceiptSummary,
) {
    let is_same_producer = |(_, other): &(_, ReceiptSummary)| other.producer_id == summary.producer_id;
    let mut entry = match receipts.iter().position(is_same_producer) {
        Some(index) => receipts.remove(index),
        None => (first_offset, summary.clone()),
    };
    let (offset, last) = &mut entry;
    *offset = first_offset.min(*offset);
    if last.epoch < summary.epoch {
        *last = summary;
    } else if (last.epoch, last.sequences.end) == (summary.epoch, summary.sequences.start) {
        (last.sequences.end, last.end_offset) = (summary.sequences.end, summary.end_offset);
    }
    receipts.insert(receipts.partition_point(|(offset, _)| *offset <= entry.0), entry);
    receipts.truncate(MAX_RECEIPT_SUMMARY_COUNT);
}
