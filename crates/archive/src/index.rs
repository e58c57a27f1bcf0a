//! Index pages, which locate and authenticate a table's blocks.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::codec;

use crate::block::MAX_DECODED_BYTES;
use crate::filter::{NameFilter, StoredFilter};
use crate::{FORMAT_VERSION, TableError};

/// Describes one block. Its names are above the `last_name` of the previous block of its run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockEntry {
    /// The name of the block's last record.
    pub last_name: Bytes,
    pub(crate) offset: u32,
    pub(crate) byte_count: u32,
    pub(crate) decoded_byte_count: u32,
    pub(crate) checksum: u32,
}

impl BlockEntry {
    /// Returns the block's bytes within its table.
    pub fn get_byte_range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.byte_count)
    }

    /// Fails unless `encoded` is the block.
    pub fn verify_checksum(&self, encoded: &[u8]) -> Result<(), TableError> {
        let (expected, actual) = (self.checksum, codec::compute_checksum(encoded));
        if actual == expected { Ok(()) } else { Err(TableError::Checksum { expected, actual }) }
    }
}

/// Consecutive blocks of one table, and the filter of their names.
#[derive(Debug)]
pub struct IndexPage {
    blocks: Vec<BlockEntry>,
    filter: NameFilter,
}

pub(crate) fn encode_page(blocks: &[BlockEntry], filter: &StoredFilter) -> Bytes {
    codec::encode(&(FORMAT_VERSION, blocks, filter)).into()
}

impl IndexPage {
    /// Decodes [`crate::EncodedPage::bytes`]. The row store has verified them.
    pub fn decode(mut encoded: &[u8]) -> Result<Self, TableError> {
        let version: u8 = codec::decode_next(&mut encoded)?;
        if version != FORMAT_VERSION {
            return Err(TableError::UnsupportedVersion(version));
        }
        let (blocks, filter): (Vec<BlockEntry>, StoredFilter) = codec::decode(encoded)?;
        let is_successor = |previous: &BlockEntry, next: &BlockEntry| {
            previous.last_name < next.last_name
                && previous.get_byte_range().end == next.get_byte_range().start
        };
        if blocks.is_empty() || !blocks.is_sorted_by(is_successor) {
            return Err(TableError::Malformed("index page has no blocks, or they are not consecutive"));
        }
        let max_byte_count = zstd::zstd_safe::compress_bound(MAX_DECODED_BYTES);
        if blocks.iter().any(|block| {
            block.decoded_byte_count as usize > MAX_DECODED_BYTES
                || block.byte_count as usize > max_byte_count
        }) {
            return Err(TableError::Malformed("index page has a block above the maximum size"));
        }
        Ok(Self { blocks, filter: NameFilter::new(filter)? })
    }

    /// Returns the only block that can have `name`, unless the filter excludes it.
    pub fn find_block(&self, name: &[u8]) -> Option<&BlockEntry> {
        self.get_blocks_from(name).first().filter(|_| self.filter.may_have_name(name))
    }

    /// Returns the blocks that can have a name with `prefix` at or after `start`. They are adjacent in the table.
    pub fn list_blocks(&self, prefix: &[u8], start: &[u8]) -> &[BlockEntry] {
        if !self.filter.may_have_prefix(prefix) {
            return &[];
        }
        let blocks = self.get_blocks_from(start.max(prefix));
        let enclosed_count = blocks.partition_point(|block| block.last_name.starts_with(prefix));
        &blocks[..blocks.len().min(enclosed_count + 1)]
    }

    /// Returns the page's highest name.
    pub fn get_last_name(&self) -> &Bytes {
        &self.blocks[self.blocks.len() - 1].last_name
    }

    fn get_blocks_from(&self, name: &[u8]) -> &[BlockEntry] {
        &self.blocks[self.blocks.partition_point(|block| block.last_name < name)..]
    }
}
