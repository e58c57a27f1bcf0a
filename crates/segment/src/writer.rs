//! Encodes runs into blocks and a footer.

use std::ops::Range;

use bytes::Bytes;
use tailwater_types::codec::compute_checksum;
use tailwater_types::{DataChecksum, ReceiptRun, StreamId, StreamOffset, StreamRun, codec};

use crate::block::{MAX_BLOCK_BYTES, compress_block, decompress_block};
use crate::footer::{BlockEntry, Position, encode_footer};
use crate::record::{Record, encode_end_offsets, encode_stream_record, visit_records};
use crate::{RewriteOutput, SegmentError, SegmentIdentity};

/// Bounds the size of a `Receipts` record, so that a long list spans blocks.
/// The most end offsets in one record.
pub const MAX_RECEIPTS_PER_RECORD: usize = 2048;

/// Encoding parameters. A reader does not need to know them.
#[derive(Debug, Clone, Copy)]
pub struct WriterOptions {
    /// A block ends once it has this many bytes before compression. At most 512 KiB.
    pub block_bytes: usize,
    /// From this size on, a block also ends before a run, so that a read of one stream decodes little of the others.
    pub min_block_bytes: usize,
    /// The zstd level, or [`crate::UNCOMPRESSED_LEVEL`].
    pub compression_level: i32,
}

impl Default for WriterOptions {
    /// See journal/segment-format.md for the measurements behind these values.
    fn default() -> Self {
        Self { block_bytes: 64 << 10, min_block_bytes: usize::MAX, compression_level: 1 }
    }
}

/// The result of [`SegmentWriter::finish`].
#[derive(Debug, Clone)]
pub struct EncodedSegment {
    /// The encoded segment.
    pub bytes: Bytes,
    /// The length of `bytes`.
    pub byte_count: u64,
    /// Size of the footer at its end, including the trailer.
    pub footer_byte_count: u32,
    /// CRC32C of the footer up to its checksum field.
    pub footer_checksum: u32,
}

/// Encodes `runs`, which must be in the order that [`SegmentWriter::add_run`] requires.
pub fn encode_segment(identity: SegmentIdentity, runs: &[StreamRun]) -> EncodedSegment {
    let mut writer = SegmentWriter::new(identity);
    runs.iter().for_each(|run| writer.add_run(run));
    writer.finish()
}

/// Encodes one segment incrementally. It buffers one uncompressed block.
#[derive(Debug)]
pub struct SegmentWriter {
    identity: SegmentIdentity,
    options: WriterOptions,
    output: Vec<u8>,
    blocks: Vec<BlockEntry>,
    /// The open block's records and index entry.
    records: Vec<u8>,
    entry: BlockEntry,
    /// The end of the last record.
    position: Position,
    /// Kept for its capacity.
    deltas: Vec<u8>,
    /// The checksum of the stream bytes that the new blocks decode to. Absent unless they are verified.
    decoded_checksum: Option<Result<DataChecksum, SegmentError>>,
}

impl SegmentWriter {
    /// Creates a writer with the default options.
    pub fn new(identity: SegmentIdentity) -> Self {
        Self::with_options(identity, WriterOptions::default())
    }

    /// Creates a writer.
    pub fn with_options(identity: SegmentIdentity, options: WriterOptions) -> Self {
        assert!(
            (1..=MAX_BLOCK_BYTES / 2).contains(&options.block_bytes),
            "block_bytes {} is out of range",
            options.block_bytes
        );
        Self {
            identity,
            options,
            output: Vec::new(),
            blocks: Vec::new(),
            records: Vec::new(),
            entry: BlockEntry::default(),
            position: Position::default(),
            deltas: Vec::new(),
            decoded_checksum: None,
        }
    }

    /// Makes a new writer decode each block that it has compressed, for [`Self::finish_verified`].
    pub fn with_verification(self) -> Self {
        Self { decoded_checksum: Some(Ok(DataChecksum::default())), ..self }
    }

    /// Allocates the open block once, for records of about `byte_count` bytes.
    pub fn reserve_records(&mut self, byte_count: usize) {
        self.records.reserve(byte_count.min(2 * self.options.block_bytes));
    }

    /// Adds a run. Panics unless runs ascend by stream ID and then by offset, without overlap.
    pub fn add_run(&mut self, run: &StreamRun) {
        let start = (run.stream_id, run.start_offset);
        assert!(self.position <= start, "run at {start:?} precedes position {:?}", self.position);
        if self.records.len() >= self.options.min_block_bytes.max(1) {
            self.finish_block();
        }
        let end_offset = self.add_data(run.stream_id, run.start_offset, &run.data);
        let range = run.start_offset..end_offset;
        self.end_run(run.stream_id, range, &run.receipts, run.name.as_str(), &run.descriptor);
    }

    /// Completes the run whose bytes, at `range`, were just added.
    pub(crate) fn end_run(
        &mut self,
        stream_id: StreamId,
        range: Range<StreamOffset>,
        receipts: &[ReceiptRun],
        name: &str,
        descriptor: &[u8],
    ) {
        self.add_receipts((stream_id, range.end), receipts);
        self.begin_record((stream_id, range.end));
        let (start_offset, byte_count) = (range.start, range.end - range.start);
        codec::encode_into(&Record::End { start_offset, byte_count, name, descriptor }, &mut self.records);
    }

    /// Allocates the output once, which avoids the peak memory of growing it.
    pub(crate) fn reserve_output(&mut self, input_byte_count: usize) {
        self.output.reserve_exact(input_byte_count + 2 * self.options.block_bytes);
    }

    /// Compresses `records` as a block with the bounds of `entry`. No block may be open.
    pub(crate) fn add_block(&mut self, entry: BlockEntry, records: &[u8]) {
        (self.entry, self.position) = (entry, entry.end);
        self.records.extend_from_slice(records);
        self.finish_block();
    }

    /// Adds a block of another segment unchanged. No block may be open.
    pub(crate) fn copy_block(&mut self, entry: BlockEntry, frame: &[u8]) {
        self.output.extend_from_slice(frame);
        self.blocks.push(entry);
    }

    pub(crate) fn finish_rewrite(self, expected: DataChecksum) -> Result<RewriteOutput, SegmentError> {
        let is_empty = self.blocks.is_empty() && self.records.is_empty();
        let segment = self.finish_verified(expected)?;
        Ok(if is_empty { RewriteOutput::Empty } else { RewriteOutput::Segment(segment) })
    }

    /// Like [`Self::finish`], and fails unless the stream bytes in the new blocks have the `expected` checksum. A block's
    /// CRC is computed before it is decoded, so any later change fails a read. Requires [`Self::with_verification`].
    pub fn finish_verified(mut self, expected: DataChecksum) -> Result<EncodedSegment, SegmentError> {
        if !self.records.is_empty() {
            self.finish_block();
        }
        match self.decoded_checksum.take().expect("the writer verifies its blocks") {
            Ok(checksum) if checksum == expected => Ok(self.finish()),
            _ => Err(SegmentError::ChangedInMemory),
        }
    }

    /// Ends the last block and appends the footer.
    pub fn finish(mut self) -> EncodedSegment {
        if !self.records.is_empty() {
            self.finish_block();
        }
        let (footer_byte_count, footer_checksum) =
            encode_footer(self.identity, &self.blocks, &mut self.output);
        let byte_count = self.output.len() as u64;
        self.output.shrink_to_fit();
        EncodedSegment { bytes: self.output.into(), byte_count, footer_byte_count, footer_checksum }
    }

    #[cfg(test)]
    pub(crate) fn get_open_records(&mut self) -> &mut [u8] {
        &mut self.records
    }

    /// Returns the offset after `data`.
    pub(crate) fn add_data(
        &mut self,
        stream_id: StreamId,
        mut offset: StreamOffset,
        data: &[u8],
    ) -> StreamOffset {
        let mut remainder = data;
        while !remainder.is_empty() {
            self.begin_record((stream_id, offset));
            let free_bytes = self.options.block_bytes.saturating_sub(self.records.len()).max(1);
            let data;
            (data, remainder) = remainder.split_at(free_bytes.min(remainder.len()));
            codec::encode_into(&Record::Data { offset, data }, &mut self.records);
            offset = offset.checked_add(data.len() as u64).expect("run end offset exceeds 64 bits");
            self.position.1 = offset;
        }
        offset
    }

    fn add_receipts(&mut self, position: Position, receipt_runs: &[ReceiptRun]) {
        let mut deltas = std::mem::take(&mut self.deltas);
        for receipts in receipt_runs {
            for (index, end_offsets) in receipts.end_offsets.chunks(MAX_RECEIPTS_PER_RECORD).enumerate() {
                deltas.clear();
                encode_end_offsets(end_offsets, &mut deltas);
                self.begin_record(position);
                self.entry.has_receipts = true;
                let record = Record::Receipts {
                    producer_id: &receipts.producer_id,
                    epoch: receipts.epoch,
                    first_sequence: receipts.first_sequence + (index * MAX_RECEIPTS_PER_RECORD) as u64,
                    deltas: &deltas,
                };
                codec::encode_into(&record, &mut self.records);
            }
        }
        self.deltas = deltas;
    }

    /// Starts a new block if the open one is full, and selects the stream of the next record.
    fn begin_record(&mut self, position: Position) {
        if self.records.len() >= self.options.block_bytes {
            self.finish_block();
        }
        let mut previous_stream = self.position.0;
        if self.records.is_empty() {
            self.entry = BlockEntry { start: position, ..BlockEntry::default() };
            previous_stream = StreamId(0);
        }
        if position.0 != previous_stream {
            let id_delta = position.0.0 - previous_stream.0;
            encode_stream_record(id_delta, &mut self.records);
        }
        self.position = position;
    }

    fn finish_block(&mut self) {
        let decoded_byte_count = self.records.len();
        assert!(decoded_byte_count <= MAX_BLOCK_BYTES, "block has {decoded_byte_count} bytes");
        let start = self.output.len();
        compress_block(&self.records, self.options.compression_level, &mut self.output);
        let frame = &self.output[start..];
        self.blocks.push(BlockEntry {
            end: self.position,
            byte_count: frame.len() as u32,
            decoded_byte_count: decoded_byte_count as u32,
            checksum: compute_checksum(frame),
            ..self.entry
        });
        if let Some(Ok(sum)) = self.decoded_checksum {
            let result = decompress_block(frame, decoded_byte_count, &mut self.records);
            self.decoded_checksum =
                Some(result.and_then(|()| Ok(sum + compute_data_checksum(&self.records)?)));
        }
        self.records.clear();
    }
}

fn compute_data_checksum(records: &[u8]) -> Result<DataChecksum, SegmentError> {
    let mut sum = DataChecksum::default();
    visit_records(records, &mut |stream_id, record| {
        sum += record.compute_data_checksum(stream_id);
        Ok(())
    })?;
    Ok(sum)
}
