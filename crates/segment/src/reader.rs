//! Verified decoding of blocks.

use std::ops::Range;

use bytes::Bytes;
use tailwater_types::{ProducerTuple, ReceiptRun, StreamId, StreamName, StreamOffset, StreamRun};

use crate::block::{decompress_block, verify_checksum};
use crate::footer::BlockEntry;
use crate::merge::push_receipts;
use crate::record::{Record, add_checked, advance_offset, decode_end_offsets, visit_records};
use crate::{BlockSpan, Footer, SegmentError};

impl Footer {
    /// Appends to `output` the longest prefix of `range` that the blocks hold, and returns the offset
    /// after it: `range.start` if they do not hold the first byte. On error, `output` is unchanged.
    ///
    /// `span` is from [`Self::find_blocks`] of this footer, and `span_bytes` is its `byte_range`.
    pub fn copy_range(
        &self,
        span: &BlockSpan,
        span_bytes: &[u8],
        stream_id: StreamId,
        range: Range<StreamOffset>,
        output: &mut Vec<u8>,
    ) -> Result<StreamOffset, SegmentError> {
        let original_length = output.len();
        let mut next_offset = range.start;
        self.visit_span(span, span_bytes, |record_stream, record| {
            if let Record::Data { offset, data } = record
                && record_stream == stream_id
            {
                let end_offset = advance_offset(offset, data.len() as u64)?.min(range.end);
                if (offset..end_offset).contains(&next_offset) {
                    output.extend(&data[(next_offset - offset) as usize..(end_offset - offset) as usize]);
                    next_offset = end_offset;
                }
            }
            Ok(())
        })
        .inspect_err(|_| output.truncate(original_length))?;
        Ok(next_offset)
    }

    /// Returns the record with the receipt of this producer tuple, if the blocks hold it.
    ///
    /// `span` is from [`Self::find_receipt_blocks`] of this footer, and `span_bytes` is its `byte_range`.
    pub fn find_receipt(
        &self,
        span: &BlockSpan,
        span_bytes: &[u8],
        stream_id: StreamId,
        producer: &ProducerTuple,
    ) -> Result<Option<ReceiptRun>, SegmentError> {
        // Sequence numbers never repeat, so only the last record that starts at or before this one can hold it.
        let mut candidate: Option<(u64, Vec<u8>)> = None;
        self.visit_span(span, span_bytes, |record_stream, record| {
            if let Record::Receipts { producer_id, epoch, first_sequence, deltas } = record
                && (record_stream, producer_id, epoch) == (stream_id, &*producer.id, producer.epoch)
                && first_sequence <= producer.sequence
                && candidate.as_ref().is_none_or(|(sequence, _)| *sequence < first_sequence)
            {
                candidate = Some((first_sequence, deltas.to_vec()));
            }
            Ok(())
        })?;
        let Some((first_sequence, deltas)) = candidate else { return Ok(None) };
        let receipts = decode_receipts(&producer.id, producer.epoch, first_sequence, &deltas)?;
        Ok(receipts.find_end_offset(producer).map(|_| receipts))
    }

    /// Decodes every run. `segment_bytes` is the whole encoded segment, with or without its footer.
    ///
    /// Allocation is proportional to [`Self::get_decoded_byte_count`], which must not exceed
    /// `max_decoded_bytes`.
    pub fn decode_runs(
        &self,
        segment_bytes: &[u8],
        max_decoded_bytes: u64,
    ) -> Result<Vec<StreamRun>, SegmentError> {
        let byte_count = self.get_decoded_byte_count();
        if byte_count > max_decoded_bytes {
            return Err(SegmentError::TooLarge { byte_count, max_decoded_bytes });
        }
        let Some(span) = self.get_all_blocks() else { return Ok(Vec::new()) };
        let span_bytes = segment_bytes.get(..span.byte_range.end as usize).unwrap_or(segment_bytes);
        let mut assembler = RunAssembler::default();
        self.visit_span(&span, span_bytes, |stream_id, record| assembler.add_record(stream_id, record))?;
        match assembler.open_stream {
            None => Ok(assembler.runs),
            Some(_) => Err(SegmentError::Malformed("last run has no end record")),
        }
    }

    /// Verifies the length and the checksums of `span_bytes`, without decompressing it.
    pub fn verify_span(&self, span: &BlockSpan, span_bytes: &[u8]) -> Result<(), SegmentError> {
        let (expected, actual) = (span.byte_range.end - span.byte_range.start, span_bytes.len() as u64);
        if actual != expected {
            return Err(SegmentError::Length { expected, actual });
        }
        self.iter_frames(span, span_bytes)
            .try_for_each(|(block, frame)| verify_checksum(frame, block.checksum))
    }

    /// Returns the byte range of each block of `span`.
    pub fn iter_block_ranges(&self, span: &BlockSpan) -> impl Iterator<Item = Range<u64>> {
        self.blocks[span.blocks.clone()].iter().map(|block| block.file_offset..block.get_end_file_offset())
    }

    fn iter_frames<'a>(
        &'a self,
        span: &'a BlockSpan,
        span_bytes: &'a [u8],
    ) -> impl Iterator<Item = (&'a BlockEntry, &'a [u8])> {
        self.blocks[span.blocks.clone()].iter().map(|block| {
            let start = (block.file_offset - span.byte_range.start) as usize;
            (block, &span_bytes[start..start + block.byte_count as usize])
        })
    }

    /// Verifies and decompresses each block of `span`, and calls `visitor` with each record.
    fn visit_span(
        &self,
        span: &BlockSpan,
        span_bytes: &[u8],
        mut visitor: impl FnMut(StreamId, Record<'_>) -> Result<(), SegmentError>,
    ) -> Result<(), SegmentError> {
        self.verify_span(span, span_bytes)?;
        let mut records = Vec::new();
        for (block, frame) in self.iter_frames(span, span_bytes) {
            decompress_block(frame, block.decoded_byte_count as usize, &mut records)?;
            visit_records(&records, &mut visitor)?;
        }
        Ok(())
    }
}

pub(crate) fn decode_receipts(
    producer_id: &str,
    epoch: u64,
    first_sequence: u64,
    deltas: &[u8],
) -> Result<ReceiptRun, SegmentError> {
    let end_offsets = decode_end_offsets(deltas)?;
    add_checked(first_sequence, end_offsets.len() as u64)?;
    Ok(ReceiptRun { producer_id: producer_id.into(), epoch, first_sequence, end_offsets })
}

/// Rebuilds runs from records, and checks that a writer would accept them.
#[derive(Default)]
struct RunAssembler {
    runs: Vec<StreamRun>,
    /// The stream of the run that has records but no `End` yet.
    open_stream: Option<StreamId>,
    data_offset: Option<StreamOffset>,
    data: Vec<u8>,
    receipts: Vec<ReceiptRun>,
    previous_end: (StreamId, StreamOffset),
}

impl RunAssembler {
    fn add_record(&mut self, stream_id: StreamId, record: Record<'_>) -> Result<(), SegmentError> {
        if *self.open_stream.get_or_insert(stream_id) != stream_id {
            return Err(SegmentError::Malformed("run has no end record"));
        }
        match record {
            Record::Data { offset, data } => {
                if advance_offset(*self.data_offset.get_or_insert(offset), self.data.len() as u64)? != offset
                {
                    return Err(SegmentError::Malformed("data records of a run are not contiguous"));
                }
                self.data.extend_from_slice(data);
            }
            Record::Receipts { producer_id, epoch, first_sequence, deltas } => {
                push_receipts(
                    &mut self.receipts,
                    decode_receipts(producer_id, epoch, first_sequence, deltas)?,
                );
            }
            Record::End { start_offset, byte_count, name, descriptor } => {
                if self.data_offset.take().is_some_and(|offset| offset != start_offset)
                    || self.data.len() as u64 != byte_count
                    || (stream_id, start_offset) < self.previous_end
                {
                    return Err(SegmentError::Malformed("end record of a run does not match its position"));
                }
                self.previous_end = (stream_id, advance_offset(start_offset, byte_count)?);
                self.open_stream = None;
                self.runs.push(StreamRun {
                    stream_id,
                    name: StreamName::parse(name)
                        .map_err(|_| SegmentError::Malformed("invalid stream name"))?,
                    start_offset,
                    data: std::mem::take(&mut self.data).into_boxed_slice().into(),
                    receipts: std::mem::take(&mut self.receipts),
                    descriptor: Bytes::copy_from_slice(descriptor),
                });
            }
        }
        Ok(())
    }
}
