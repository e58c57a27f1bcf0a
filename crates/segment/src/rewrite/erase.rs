//! Removes streams, or their prefixes, from one object.
//!
//! Blocks that lose nothing are copied without recompression, so removing one conversation from a
//! large object costs little CPU time.

use std::sync::Arc;

use tailwater_types::{
    DataChecksum, MetadataVersion, RunAttributes, SegmentId, StreamId, StreamOffset, codec,
};

use super::{RewriteOutput, Rewriter, StoredSegment};
use crate::footer::BlockEntry;
use crate::record::{Record, advance_offset, encode_stream_record, visit_records};
use crate::{SegmentError, SegmentWriter};

/// What to remove of one stream. The greater of two scopes includes the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ErasureScope {
    /// The bytes before this offset. Receipts remain.
    Prefix(StreamOffset),
    /// Everything, except that the object with this segment keeps the stream's name and descriptor,
    /// without attributes.
    AllButMarker(SegmentId),
    /// Everything.
    All,
}

/// One stream's garbage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Erasure {
    /// The stream.
    pub stream_id: StreamId,
    /// What to remove.
    pub scope: ErasureScope,
    /// Attributes of earlier versions are removed too.
    pub first_attributes_version: MetadataVersion,
}

impl Erasure {
    /// Returns an erasure that removes no attributes from the runs that `scope` retains.
    pub fn new(stream_id: StreamId, scope: ErasureScope) -> Self {
        Self { stream_id, scope, first_attributes_version: MetadataVersion::default() }
    }
}

/// Applies [`Erasure`]s to one object.
#[derive(Debug)]
pub struct Eraser {
    input: StoredSegment,
    erasures: Arc<Vec<Erasure>>,
    writer: SegmentWriter,
    next_block: usize,
    is_changed: bool,
    /// Covers what remains of the changed blocks.
    checksum: DataChecksum,
}

impl Eraser {
    /// `erasures` must be in ascending order, with one for each stream.
    pub fn new(input: StoredSegment, erasures: Arc<Vec<Erasure>>) -> Self {
        let mut writer = SegmentWriter::new(input.footer.get_identity()).with_verification();
        writer.reserve_output(input.bytes.len());
        Self { input, erasures, writer, next_block: 0, is_changed: false, checksum: DataChecksum::default() }
    }

    fn rewrite_block(&mut self, block: BlockEntry) -> Result<(), SegmentError> {
        if !find_erasures(&self.erasures, block.start.0, block.end.0).is_empty() {
            let mut records = Vec::new();
            self.input.decode_block(&block, &mut records)?;
            let (retained_records, has_receipts, checksum) = self.filter_records(&records)?;
            if retained_records != records {
                self.is_changed = true;
                self.checksum += checksum;
                if !retained_records.is_empty() {
                    self.writer.add_block(BlockEntry { has_receipts, ..block }, &retained_records);
                }
                return Ok(());
            }
        }
        self.writer.copy_block(block, self.input.get_frame(&block));
        Ok(())
    }

    /// Returns the retained records, whether they include receipts, and the checksum of their stream bytes.
    fn filter_records(&self, records: &[u8]) -> Result<(Vec<u8>, bool, DataChecksum), SegmentError> {
        let mut output = Vec::with_capacity(records.len());
        let (mut previous_stream, mut has_receipts, mut checksum) =
            (StreamId(0), false, DataChecksum::default());
        visit_records(records, &mut |stream_id, record| {
            if let Some(record) = filter_record(&self.erasures, &self.input, stream_id, record)? {
                if stream_id != previous_stream {
                    let id_delta = stream_id.0 - previous_stream.0;
                    encode_stream_record(id_delta, &mut output);
                    previous_stream = stream_id;
                }
                has_receipts |= matches!(record, Record::Receipts { .. });
                checksum += record.compute_data_checksum(stream_id);
                codec::encode_into(&record, &mut output);
            }
            Ok(())
        })?;
        Ok((output, has_receipts, checksum))
    }
}

impl Rewriter for Eraser {
    fn advance(&mut self, decoded_byte_count: usize) -> Result<bool, SegmentError> {
        let mut processed_count = 0;
        while let Some(&block) = self.input.footer.blocks.get(self.next_block) {
            if processed_count >= decoded_byte_count {
                return Ok(false);
            }
            self.rewrite_block(block)?;
            self.next_block += 1;
            processed_count += block.decoded_byte_count as usize;
        }
        Ok(true)
    }

    fn finish(self) -> Result<RewriteOutput, SegmentError> {
        if self.is_changed { self.writer.finish_rewrite(self.checksum) } else { Ok(RewriteOutput::Unchanged) }
    }
}

/// Returns the erasures of the streams `first..=last`.
fn find_erasures(erasures: &[Erasure], first: StreamId, last: StreamId) -> &[Erasure] {
    let erasures = &erasures[..erasures.partition_point(|erasure| erasure.stream_id <= last)];
    &erasures[erasures.partition_point(|erasure| erasure.stream_id < first)..]
}

/// Returns what `erasures` leave of `record`, which is in `input`.
pub(super) fn filter_record<'a>(
    erasures: &[Erasure],
    input: &StoredSegment,
    stream_id: StreamId,
    record: Record<'a>,
) -> Result<Option<Record<'a>>, SegmentError> {
    let Some(erasure) = find_erasures(erasures, stream_id, stream_id).last() else { return Ok(Some(record)) };
    let identity = input.footer.get_identity();
    let (first_offset, is_live) = match erasure.scope {
        ErasureScope::Prefix(offset) => (offset, true),
        ErasureScope::AllButMarker(segment)
            if (identity.first_segment..=identity.last_segment).contains(&segment) =>
        {
            (StreamOffset::MAX, false)
        }
        ErasureScope::AllButMarker(_) | ErasureScope::All => return Ok(None),
    };
    let count_erased_bytes =
        |offset, byte_count: u64| byte_count.min(first_offset.saturating_distance_from(offset));
    Ok(match record {
        Record::Data { offset, data } => {
            let erased_count = count_erased_bytes(offset, data.len() as u64);
            let (offset, data) = (advance_offset(offset, erased_count)?, &data[erased_count as usize..]);
            (!data.is_empty()).then_some(Record::Data { offset, data })
        }
        Record::End { start_offset, byte_count, name, descriptor } => {
            let erased_count = count_erased_bytes(start_offset, byte_count);
            let start_offset = advance_offset(start_offset, erased_count)?;
            let descriptor = match RunAttributes::split_descriptor(descriptor) {
                (Some(attributes), _)
                    if is_live && attributes.version >= erasure.first_attributes_version =>
                {
                    descriptor
                }
                (_, remainder) => remainder,
            };
            Some(Record::End { start_offset, byte_count: byte_count - erased_count, name, descriptor })
        }
        record => is_live.then_some(record),
    })
}
