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
    /// The receipts of the run whose `End` record is still to come, ordered by the offset of their producer's
    /// first receipt.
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
                            let earlier =
                                self.receipts.iter().find(|(_, earlier)| earlier.producer_id == producer_id);
                            let first_offset = earlier.map_or(end_offsets[0], |&(offset, _)| offset);
                            let index = self.receipts.partition_point(|&(offset, _)| offset <= first_offset);
                            let producer_id = producer_id.into();
                            let summary = ReceiptSummary { producer_id, epoch, sequences, end_offset };
                            self.receipts.insert(index, (first_offset, summary));
                            self.receipts.truncate(MAX_RECEIPT_SUMMARY_COUNT);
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
