//! The footer: a segment's identity, its block index and a fixed-size trailer.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailwater_types::codec::compute_checksum;
use tailwater_types::{GroupId, SegmentId, StreamId, StreamOffset, codec};

use crate::SegmentError;
use crate::block::{MAX_BLOCK_BYTES, verify_checksum};
use crate::checksum::combine_checksums;

/// The version that this build reads and writes.
pub const FORMAT_VERSION: u8 = 1;
/// Size of the end of the footer: footer size (4), magic (3), version (1) and checksum (4).
pub const TRAILER_BYTES: usize = 12;
const MAGIC: [u8; 3] = *b"TWS";
const CHECKSUM_BYTES: usize = 4;

/// States which data an encoded segment holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentIdentity {
    /// The owning group.
    pub group: GroupId,
    /// The first segment.
    pub first_segment: SegmentId,
    /// The last segment, inclusive.
    pub last_segment: SegmentId,
}

impl SegmentIdentity {
    /// Returns the identity of a fragment of one segment.
    pub fn for_fragment(group: GroupId, segment: SegmentId) -> Self {
        Self { group, first_segment: segment, last_segment: segment }
    }
}

impl fmt::Display for SegmentIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "group {} segments {}..={}", self.group, self.first_segment, self.last_segment)
    }
}

/// A position in the sort order of a segment.
pub(crate) type Position = (StreamId, StreamOffset);

/// One entry of the block index.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct BlockEntry {
    /// The block's bytes lie in `start..end`. Invariant: `previous.end <= start <= end`.
    pub start: Position,
    pub end: Position,
    pub has_receipts: bool,
    pub byte_count: u32,
    pub decoded_byte_count: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
    /// Where the block starts in the encoded segment: the sum of the earlier `byte_count`s.
    #[serde(skip)]
    pub file_offset: u64,
}

impl BlockEntry {
    pub fn get_end_file_offset(&self) -> u64 {
        self.file_offset + u64::from(self.byte_count)
    }
}

/// Consecutive blocks of one segment, which the caller fetches with one read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockSpan {
    /// The bytes to fetch, relative to the start of the encoded segment.
    pub byte_range: Range<u64>,
    /// Their size after decompression.
    pub decoded_byte_count: usize,
    pub(crate) blocks: Range<usize>,
}

/// A verified footer. Its size is proportional to the block count, not to the stream count.
#[derive(Debug, Clone)]
pub struct Footer {
    identity: SegmentIdentity,
    checksum: u32,
    pub(crate) blocks: Vec<BlockEntry>,
}

/// Appends a footer to `output`, and returns its size and checksum.
pub(crate) fn encode_footer(
    identity: SegmentIdentity,
    blocks: &[BlockEntry],
    output: &mut Vec<u8>,
) -> (u32, u32) {
    let start = output.len();
    codec::encode_into(&(identity, blocks), output);
    let byte_count = u32::try_from(output.len() - start + TRAILER_BYTES).expect("footer exceeds 4 GiB");
    output.extend_from_slice(&byte_count.to_le_bytes());
    output.extend_from_slice(&MAGIC);
    output.push(FORMAT_VERSION);
    let checksum = compute_checksum(&output[start..]);
    output.extend_from_slice(&checksum.to_le_bytes());
    (byte_count, checksum)
}

struct Trailer {
    footer_byte_count: usize,
    version: u8,
    checksum: u32,
}

impl Trailer {
    fn decode(suffix: &[u8]) -> Result<Self, SegmentError> {
        let too_short = SegmentError::Length { expected: TRAILER_BYTES as u64, actual: suffix.len() as u64 };
        let [s0, s1, s2, s3, m0, m1, m2, version, c0, c1, c2, c3] =
            *suffix.last_chunk::<TRAILER_BYTES>().ok_or(too_short)?;
        let footer_byte_count = u32::from_le_bytes([s0, s1, s2, s3]) as usize;
        if [m0, m1, m2] != MAGIC || footer_byte_count < TRAILER_BYTES {
            return Err(SegmentError::Malformed("input does not end with a segment trailer"));
        }
        Ok(Self { footer_byte_count, version, checksum: u32::from_le_bytes([c0, c1, c2, c3]) })
    }
}

impl Footer {
    /// Returns the footer's size, given at least the last [`TRAILER_BYTES`] of a segment.
    /// The result is unverified until [`Self::decode`] succeeds.
    pub fn decode_byte_count(suffix: &[u8]) -> Result<usize, SegmentError> {
        Ok(Trailer::decode(suffix)?.footer_byte_count)
    }

    /// Decodes and verifies the footer at the end of `suffix`, which may be the whole segment.
    pub fn decode(suffix: &[u8]) -> Result<Self, SegmentError> {
        let Trailer { footer_byte_count, version, checksum } = Trailer::decode(suffix)?;
        let too_short =
            SegmentError::Length { expected: footer_byte_count as u64, actual: suffix.len() as u64 };
        let footer = &suffix[suffix.len().checked_sub(footer_byte_count).ok_or(too_short)?..];
        verify_checksum(&footer[..footer.len() - CHECKSUM_BYTES], checksum)?;
        if version != FORMAT_VERSION {
            return Err(SegmentError::UnsupportedVersion(version));
        }
        let (identity, mut blocks): (_, Vec<BlockEntry>) =
            codec::decode(&footer[..footer.len() - TRAILER_BYTES])?;
        let mut previous = BlockEntry::default();
        for block in &mut blocks {
            if block.start < previous.end || block.end < block.start {
                return Err(SegmentError::Malformed("block index is not sorted"));
            }
            if block.decoded_byte_count as usize > MAX_BLOCK_BYTES {
                return Err(SegmentError::Malformed("decoded_byte_count of a block exceeds 1 MiB"));
            }
            block.file_offset = previous.get_end_file_offset();
            previous = *block;
        }
        Ok(Self { identity, checksum, blocks })
    }

    /// Like [`Self::decode`], and fails unless the segment has the `expected` identity.
    pub fn decode_expected(suffix: &[u8], expected: SegmentIdentity) -> Result<Self, SegmentError> {
        let footer = Self::decode(suffix)?;
        if footer.identity != expected {
            return Err(SegmentError::Identity { expected, actual: footer.identity });
        }
        Ok(footer)
    }

    /// Like [`Self::decode_expected`], and fails unless the whole segment has the CRC32C `segment_checksum` when its
    /// blocks match their checksums. So that one value authenticates each block, although `suffix` has none.
    pub fn decode_authenticated(
        suffix: &[u8],
        expected: SegmentIdentity,
        segment_checksum: u32,
    ) -> Result<Self, SegmentError> {
        let footer = Self::decode_expected(suffix, expected)?;
        let footer_bytes = &suffix[suffix.len() - Self::decode_byte_count(suffix)?..];
        let actual = (footer.blocks.iter().map(|block| (block.checksum, block.byte_count)))
            .chain([(compute_checksum(footer_bytes), footer_bytes.len() as u32)])
            .fold(0, |prefix, (checksum, byte_count)| combine_checksums(prefix, checksum, byte_count));
        if actual != segment_checksum {
            return Err(SegmentError::Checksum { expected: segment_checksum, actual });
        }
        Ok(footer)
    }

    /// Returns the group and the segment range.
    pub fn get_identity(&self) -> SegmentIdentity {
        self.identity
    }

    /// Returns the value that was [`crate::EncodedSegment::footer_checksum`].
    pub fn get_checksum(&self) -> u32 {
        self.checksum
    }

    /// Returns the size of all blocks after decompression.
    pub fn get_decoded_byte_count(&self) -> u64 {
        self.blocks.iter().map(|block| u64::from(block.decoded_byte_count)).sum()
    }

    /// Returns the memory that this value occupies, for cache accounting.
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.blocks.capacity() * size_of::<BlockEntry>()
    }

    /// Returns the blocks that can hold bytes of `range`, or `None` if no block can.
    pub fn find_blocks(&self, stream_id: StreamId, range: Range<StreamOffset>) -> Option<BlockSpan> {
        let first = self.blocks.partition_point(|block| block.end <= (stream_id, range.start));
        let end = self.blocks.partition_point(|block| block.start < (stream_id, range.end));
        (first < end && !range.is_empty()).then(|| self.build_span(first..end))
    }

    /// Returns the blocks that can hold receipts of the stream. Blocks of only stream bytes are omitted.
    pub fn find_receipt_blocks(&self, stream_id: StreamId) -> Vec<BlockSpan> {
        let first = self.blocks.partition_point(|block| block.end.0 < stream_id);
        let end = self.blocks.partition_point(|block| block.start.0 <= stream_id);
        let mut spans: Vec<BlockSpan> = Vec::new();
        for index in (first..end).filter(|&index| self.blocks[index].has_receipts) {
            match spans.last_mut() {
                Some(span) if span.blocks.end == index => {
                    *span = self.build_span(span.blocks.start..index + 1)
                }
                _ => spans.push(self.build_span(index..index + 1)),
            }
        }
        spans
    }

    /// Returns all blocks, or `None` if the segment has no runs.
    pub(crate) fn get_all_blocks(&self) -> Option<BlockSpan> {
        (!self.blocks.is_empty()).then(|| self.build_span(0..self.blocks.len()))
    }

    fn build_span(&self, blocks: Range<usize>) -> BlockSpan {
        let start = self.blocks[blocks.start].file_offset;
        let byte_range = start..self.blocks[blocks.end - 1].get_end_file_offset();
        let decoded_sizes = self.blocks[blocks.clone()].iter().map(|block| block.decoded_byte_count as usize);
        BlockSpan { byte_range, decoded_byte_count: decoded_sizes.sum(), blocks }
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::{Bytes, StreamName, StreamRun};

    use super::*;
    use crate::encode_segment;

    #[test]
    fn reject_intact_footer_of_segment_with_other_content() {
        let identity = SegmentIdentity::for_fragment(GroupId(1), SegmentId(2));
        let [segment, other_segment] = [1, 2].map(|byte| {
            let run = StreamRun {
                stream_id: StreamId(1),
                name: StreamName::parse("name").unwrap(),
                start_offset: StreamOffset::ZERO,
                data: vec![byte; 200_000].into(),
                receipts: Vec::new(),
                descriptor: Bytes::new(),
            };
            encode_segment(identity, &[run])
        });
        let footer = &segment.bytes[segment.bytes.len() - segment.footer_byte_count as usize..];
        let decode_for = |bytes| Footer::decode_authenticated(footer, identity, compute_checksum(bytes));
        assert_eq!(decode_for(&segment.bytes).unwrap().blocks.len(), 4);
        assert!(matches!(decode_for(&other_segment.bytes), Err(SegmentError::Checksum { .. })));
    }
}
