//! Merges consecutive objects record by record.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tailwater_types::codec::compute_checksum;
use tailwater_types::{DataChecksum, ReceiptRun, RunAttributes, SegmentId, StreamId, StreamOffset, codec};

use super::erase::filter_record;
use super::{Erasure, RewriteOutput, Rewriter, StoredSegment};
use crate::merge::combine_receipts;
use crate::reader::decode_receipts;
use crate::record::{Record, advance_offset, take_stream_record};
use crate::{SegmentError, SegmentIdentity, SegmentWriter, WriterOptions};

/// Receipts follow their run's bytes, so they are buffered. A run that has this many is not extended.
const MAX_BUFFERED_RECEIPT_COUNT: usize = 65_536;

/// Reads one input's records in order.
#[derive(Debug)]
struct RecordCursor {
    input: StoredSegment,
    next_block: usize,
    records: Vec<u8>,
    /// The CRC32C of `records`, which can wait in memory for the whole merge.
    checksum: u32,
    /// The start of the next record, which is never a `Stream` record.
    position: usize,
    /// The stream of the next record. Absent at the end.
    stream_id: Option<StreamId>,
}

impl RecordCursor {
    /// Moves past block ends and `Stream` records.
    fn seek_record(&mut self) -> Result<(), SegmentError> {
        loop {
            if self.position == self.records.len() {
                if compute_checksum(&self.records) != self.checksum {
                    return Err(SegmentError::ChangedInMemory);
                }
                let Some(block) = self.input.footer.blocks.get(self.next_block) else {
                    self.stream_id = None;
                    return Ok(());
                };
                self.input.decode_block(block, &mut self.records)?;
                self.checksum = compute_checksum(&self.records);
                (self.next_block, self.position) = (self.next_block + 1, 0);
                self.stream_id = Some(StreamId(0));
                continue;
            }
            let mut remainder = &self.records[self.position..];
            let Some(stream_id) = take_stream_record(&mut remainder, self.stream_id.unwrap_or_default())?
            else {
                return Ok(());
            };
            (self.stream_id, self.position) = (Some(stream_id), self.records.len() - remainder.len());
        }
    }

    /// Returns the next record and its size.
    fn peek_record(&self) -> Result<(Record<'_>, usize), SegmentError> {
        let mut remainder = &self.records[self.position..];
        let record = codec::decode_next(&mut remainder)?;
        Ok((record, self.records.len() - self.position - remainder.len()))
    }
}

/// An output run whose bytes are written, and whose receipts and `End` record are not.
#[derive(Debug, Default)]
struct OpenRun {
    stream_id: StreamId,
    start_offset: StreamOffset,
    end_offset: StreamOffset,
    receipts: Vec<ReceiptRun>,
    receipt_count: usize,
    name: String,
    descriptor: Vec<u8>,
}

/// Joins the contiguous input runs of each stream.
#[derive(Debug)]
struct RunJoiner {
    writer: SegmentWriter,
    /// Covers the stream bytes that `writer` has received.
    checksum: DataChecksum,
    run: Option<OpenRun>,
    /// Whether the current input run has had a `Data` record.
    has_data: bool,
    /// The receipts of the current input run.
    input_receipts: Vec<ReceiptRun>,
    /// The bytes and receipts of these streams after these offsets are omitted.
    end_offsets: BTreeMap<StreamId, StreamOffset>,
}

impl RunJoiner {
    fn add_record(&mut self, stream_id: StreamId, record: Record<'_>) -> Result<(), SegmentError> {
        let limit = self.end_offsets.get(&stream_id).copied().unwrap_or(StreamOffset::MAX);
        let count_kept_bytes =
            |offset, byte_count: u64| byte_count.min(limit.saturating_distance_from(offset));
        match record {
            Record::Data { offset, .. } if offset >= limit => {}
            Record::End { start_offset, .. } if start_offset > limit => self.input_receipts.clear(),
            Record::Data { offset, data } => {
                let data = &data[..count_kept_bytes(offset, data.len() as u64) as usize];
                if !mem::replace(&mut self.has_data, true) {
                    self.start_input_run(stream_id, offset)?;
                }
                let end_offset = advance_offset(offset, data.len() as u64)?;
                self.get_run(stream_id, offset)?.end_offset = end_offset;
                self.checksum += DataChecksum::compute(stream_id, offset, data);
                self.writer.add_data(stream_id, offset, data);
            }
            Record::Receipts { producer_id, epoch, first_sequence, deltas } => {
                let mut receipts = decode_receipts(producer_id, epoch, first_sequence, deltas)?;
                receipts.end_offsets.retain(|&end_offset| end_offset <= limit);
                self.input_receipts.push(receipts);
            }
            Record::End { start_offset, byte_count, name, descriptor } => {
                if !mem::take(&mut self.has_data) {
                    self.start_input_run(stream_id, start_offset)?;
                }
                let receipts = mem::take(&mut self.input_receipts);
                let byte_count = count_kept_bytes(start_offset, byte_count);
                let run = self.get_run(stream_id, advance_offset(start_offset, byte_count)?)?;
                run.receipt_count += receipts.iter().map(|part| part.end_offsets.len()).sum::<usize>();
                run.receipts.extend(receipts);
                name.clone_into(&mut run.name);
                RunAttributes::join_descriptors(&mut run.descriptor, descriptor);
            }
        }
        Ok(())
    }

    /// Returns the open run, which must end at `offset` of `stream_id`.
    fn get_run(&mut self, stream_id: StreamId, offset: StreamOffset) -> Result<&mut OpenRun, SegmentError> {
        let run = self.run.as_mut().filter(|run| (run.stream_id, run.end_offset) == (stream_id, offset));
        run.ok_or(SegmentError::Malformed("records of a run are not contiguous"))
    }

    /// Continues the open run if it ends at `start_offset`, and otherwise starts a new one.
    fn start_input_run(
        &mut self,
        stream_id: StreamId,
        start_offset: StreamOffset,
    ) -> Result<(), SegmentError> {
        if let Some(run) = &self.run {
            let (start, end) = ((stream_id, start_offset), (run.stream_id, run.end_offset));
            if start < end {
                return Err(SegmentError::OverlappingRuns { stream_id, start_offset, end_offset: end.1 });
            }
            if start == end && run.receipt_count < MAX_BUFFERED_RECEIPT_COUNT {
                return Ok(());
            }
        }
        self.finish_run();
        self.run = Some(OpenRun { stream_id, start_offset, end_offset: start_offset, ..OpenRun::default() });
        Ok(())
    }

    fn finish_run(&mut self) {
        if let Some(run) = self.run.take() {
            let (range, receipts) = (run.start_offset..run.end_offset, combine_receipts(run.receipts));
            self.writer.end_run(run.stream_id, range, &receipts, &run.name, &run.descriptor);
        }
    }
}

/// Merges objects into one, with the same runs as [`crate::merge_runs`] unless a stream has a very
/// long list of receipts.
#[derive(Debug)]
pub struct Merger {
    cursors: Vec<RecordCursor>,
    erasures: Arc<Vec<Erasure>>,
    joiner: RunJoiner,
}

impl Merger {
    /// `inputs` must belong to one group and be in ascending order of segment.
    pub fn new(inputs: Vec<StoredSegment>, options: WriterOptions) -> Self {
        let get_identity =
            |input: Option<&StoredSegment>| input.expect("a merge has inputs").footer.get_identity();
        let last_segment = get_identity(inputs.last()).last_segment;
        let identity = SegmentIdentity { last_segment, ..get_identity(inputs.first()) };
        Self::with_identity(inputs, identity, options)
    }

    /// Copies `input` to an object that ends at `last_segment`, and in which the streams of `end_offsets` end at
    /// those offsets or earlier.
    pub fn truncate_input(
        input: StoredSegment,
        last_segment: SegmentId,
        end_offsets: BTreeMap<StreamId, StreamOffset>,
        options: WriterOptions,
    ) -> Self {
        let identity = SegmentIdentity { last_segment, ..input.footer.get_identity() };
        let mut merger = Self::with_identity(vec![input], identity, options);
        merger.joiner.end_offsets = end_offsets;
        merger
    }

    fn with_identity(inputs: Vec<StoredSegment>, identity: SegmentIdentity, options: WriterOptions) -> Self {
        let mut writer = SegmentWriter::with_options(identity, options).with_verification();
        writer.reserve_output(inputs.iter().map(|input| input.bytes.len()).sum());
        let create_cursor = |input| RecordCursor {
            input,
            next_block: 0,
            records: Vec::new(),
            checksum: compute_checksum(&[]),
            position: 0,
            stream_id: None,
        };
        Self {
            cursors: inputs.into_iter().map(create_cursor).collect(),
            erasures: Arc::default(),
            joiner: RunJoiner {
                writer,
                checksum: DataChecksum::default(),
                run: None,
                has_data: false,
                input_receipts: Vec::new(),
                end_offsets: BTreeMap::new(),
            },
        }
    }

    /// Merges only what an [`Eraser`](super::Eraser) with `erasures` would leave of each input.
    pub fn with_erasures(self, erasures: Arc<Vec<Erasure>>) -> Self {
        Self { erasures, ..self }
    }
}

impl Rewriter for Merger {
    fn advance(&mut self, decoded_byte_count: usize) -> Result<bool, SegmentError> {
        self.cursors.iter_mut().try_for_each(RecordCursor::seek_record)?;
        let mut processed_count = 0;
        while processed_count < decoded_byte_count {
            // `min_by_key` returns the first of equal elements, which is the oldest input.
            let cursors = self.cursors.iter_mut().filter_map(|cursor| Some((cursor.stream_id?, cursor)));
            let Some((stream_id, cursor)) = cursors.min_by_key(|(stream_id, _)| *stream_id) else {
                return Ok(true);
            };
            let (record, byte_count) = cursor.peek_record()?;
            if let Some(record) = filter_record(&self.erasures, &cursor.input, stream_id, record)? {
                self.joiner.add_record(stream_id, record)?;
            }
            processed_count += byte_count;
            cursor.position += byte_count;
            cursor.seek_record()?;
        }
        Ok(false)
    }

    fn finish(mut self) -> Result<RewriteOutput, SegmentError> {
        self.joiner.finish_run();
        self.joiner.writer.finish_rewrite(self.joiner.checksum)
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::{GroupId, StreamName, StreamRun};

    use super::*;
    use crate::{Footer, encode_segment};

    /// Returns a merge that has copied the first of two runs, and has decoded the second.
    fn start_merge() -> Merger {
        let build_input = |index| {
            let run = StreamRun {
                stream_id: StreamId(index),
                name: StreamName::parse("stream").unwrap(),
                start_offset: StreamOffset(3),
                data: vec![b'x'; 1000].into(),
                receipts: Vec::new(),
                descriptor: Default::default(),
            };
            let bytes =
                encode_segment(SegmentIdentity::for_fragment(GroupId(0), SegmentId(index)), &[run]).bytes;
            StoredSegment::new(Footer::decode(&bytes).unwrap(), bytes).unwrap()
        };
        let mut merger = Merger::new(vec![build_input(1), build_input(2)], WriterOptions::default());
        assert_eq!(merger.advance(1), Ok(false));
        merger
    }

    #[test]
    fn fail_if_decoded_input_or_open_block_changes_in_memory() {
        let finish_merge = |mut merger: Merger| merger.advance(usize::MAX).and_then(|_| merger.finish());
        assert!(finish_merge(start_merge()).is_ok());
        let mut merger = start_merge();
        merger.cursors[1].records[500] ^= 1;
        assert_eq!(finish_merge(merger).err(), Some(SegmentError::ChangedInMemory));
        let mut merger = start_merge();
        merger.joiner.writer.get_open_records()[500] ^= 1;
        assert_eq!(finish_merge(merger).err(), Some(SegmentError::ChangedInMemory));
    }
}
