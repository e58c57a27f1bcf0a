//! Builds a new object from stored ones, one block at a time.
//!
//! Memory is the compressed inputs, the compressed output and one decoded block for each input,
//! however well the content compresses. Every block that is read or copied is verified, and so are the stream bytes of
//! every block that is written.

mod erase;
mod merge;

use bytes::Bytes;

pub use erase::{Eraser, Erasure, ErasureScope};
pub use merge::Merger;

use crate::block::{decompress_block, verify_checksum};
use crate::footer::BlockEntry;
use crate::{EncodedSegment, Footer, SegmentError};

/// A whole encoded segment and its decoded footer.
#[derive(Debug, Clone)]
pub struct StoredSegment {
    pub(crate) footer: Footer,
    bytes: Bytes,
}

impl StoredSegment {
    /// Verifies every block of `bytes` against `footer`.
    pub fn new(footer: Footer, bytes: Bytes) -> Result<Self, SegmentError> {
        if let Some(span) = footer.get_all_blocks() {
            let blocks = bytes.get(..span.byte_range.end as usize).unwrap_or(&bytes);
            footer.verify_span(&span, blocks)?;
        }
        Ok(Self { footer, bytes })
    }

    /// Returns the encoded segment.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    fn get_frame(&self, block: &BlockEntry) -> &[u8] {
        &self.bytes[block.file_offset as usize..][..block.byte_count as usize]
    }

    /// Verifies the block again: memory corruption must not receive a new, valid checksum.
    pub(crate) fn decode_block(&self, block: &BlockEntry, records: &mut Vec<u8>) -> Result<(), SegmentError> {
        verify_checksum(self.get_frame(block), block.checksum)?;
        decompress_block(self.get_frame(block), block.decoded_byte_count as usize, records)
    }
}

/// The result of a [`Rewriter`].
#[derive(Debug, Clone)]
pub enum RewriteOutput {
    /// The input has nothing to erase.
    Unchanged,
    /// No run remains.
    Empty,
    /// The replacement of the inputs.
    Segment(EncodedSegment),
}

/// A rewrite that proceeds in steps, so that it can share a thread.
pub trait Rewriter {
    /// Processes about `decoded_byte_count` bytes of input. Returns whether the input has ended.
    fn advance(&mut self, decoded_byte_count: usize) -> Result<bool, SegmentError>;

    /// Returns the result. Call it after [`Self::advance`] has returned true.
    fn finish(self) -> Result<RewriteOutput, SegmentError>;
}
