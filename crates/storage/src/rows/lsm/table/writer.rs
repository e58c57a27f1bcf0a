//! Writes a table file.

use std::fs::File;
use std::io::{self, Write};
use std::mem;

use tailwater_types::codec::{self, compute_checksum};

use super::block::{encode_row, finish_block, get_shared_length};
use super::filter::{FILTER_PAGE_BYTES, KeyHash, build_filter};
use super::index::{BlockHandle, IndexBuilder};
use super::parity::{PAGE_BYTES, Parity};
use super::{MAGIC, TableId, TableMetadata};

/// A lookup reads and verifies one block of about this size.
const BLOCK_BYTES: usize = 2048;
/// Twice the size in releases 0.1 and 0.2.
const DENSE_BLOCK_BYTES: usize = 8192;
/// Each lookup decompresses a block, so compression must save its size divided by this.
const MIN_SAVING_DIVISOR: usize = 4;
const MIN_BLOCKS_PER_PARTITION: usize = 64;
/// The top-level index, which has a key for each partition and stays in memory, is thus at most about 1/256 of the
/// table's keys.
const MIN_ROWS_PER_PARTITION: usize = 256;
/// After a block that does not compress well, this many are stored without an attempt.
const SKIPPED_BLOCK_COUNT: usize = 15;
const WRITE_BYTES: usize = 256 << 10;

/// Whether a table's blocks are compressed. That pays only for rows that are rarely rewritten.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Compression {
    None,
    WhereEffective,
    /// Larger blocks, each compressed if that saves a byte. A converted table is then no larger than its original.
    Dense,
}

pub struct TableWriter {
    file: File,
    metadata: TableMetadata,
    is_dense: bool,
    /// The bytes after `written_bytes`. Those from `block_start` on are the rows of the open block.
    output: Vec<u8>,
    written_bytes: u64,
    /// Covers the bytes before `written_bytes`.
    parity: Parity,
    block_start: usize,
    /// The index keys of the open block and the open partition.
    block_key: Vec<u8>,
    partition_key: Vec<u8>,
    partition: IndexBuilder,
    partition_row_count: usize,
    top_index: IndexBuilder,
    key_hashes: Vec<KeyHash>,
    /// How many more blocks are stored without an attempt to compress them.
    plain_block_count: usize,
}

impl TableWriter {
    pub fn new(file: File, id: TableId, compression: Compression) -> Self {
        Self {
            file,
            metadata: TableMetadata { id, ..TableMetadata::default() },
            is_dense: compression == Compression::Dense,
            output: Vec::new(),
            written_bytes: 0,
            parity: Parity::default(),
            block_start: 0,
            block_key: Vec::new(),
            partition_key: Vec::new(),
            partition: IndexBuilder::default(),
            partition_row_count: 0,
            top_index: IndexBuilder::default(),
            key_hashes: Vec::new(),
            plain_block_count: if compression == Compression::None { usize::MAX } else { 0 },
        }
    }

    /// Adds a row, or a tombstone. `key` must be above all earlier keys.
    pub fn add_row(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        let last_key = &self.metadata.last_key;
        let mut shared_length = get_shared_length(last_key, key);
        assert!(last_key.get(shared_length) < key.get(shared_length), "row keys are not strictly ascending");
        let row_bytes = key.len() - shared_length + value.map_or(0, <[u8]>::len);
        if self.output.len() - self.block_start + row_bytes
            > if self.is_dense { DENSE_BLOCK_BYTES } else { BLOCK_BYTES }
        {
            self.end_block()?;
        }
        if self.output.len() == self.block_start {
            key[..=mem::take(&mut shared_length)].clone_into(&mut self.block_key);
        }
        encode_row(shared_length, key, value, &mut self.output);
        if self.metadata.row_count == 0 {
            self.metadata.first_key = key.to_vec();
        }
        key.clone_into(&mut self.metadata.last_key);
        self.metadata.row_count += 1;
        self.metadata.tombstone_count += u64::from(value.is_none());
        self.partition_row_count += 1;
        self.key_hashes.push(KeyHash::new(key));
        Ok(())
    }

    fn end_block(&mut self) -> io::Result<()> {
        if self.output.len() == self.block_start {
            return Ok(());
        }
        let row_bytes = self.output.len() - self.block_start;
        let min_saved_bytes = if self.is_dense { 0 } else { row_bytes / MIN_SAVING_DIVISOR };
        let min_saved_bytes = (self.plain_block_count == 0).then_some(min_saved_bytes);
        if !finish_block(&mut self.output, self.block_start, min_saved_bytes) && !self.is_dense {
            self.plain_block_count = self.plain_block_count.checked_sub(1).unwrap_or(SKIPPED_BLOCK_COUNT);
        }
        if self.partition.get_entry_count() == 0 {
            self.partition_key.clone_from(&self.block_key);
        }
        let handle = self.store_block(&[])?;
        self.partition.add_entry(&self.block_key, handle);
        if self.partition.get_entry_count() >= MIN_BLOCKS_PER_PARTITION
            && self.partition_row_count >= MIN_ROWS_PER_PARTITION
        {
            self.end_partition()?;
        }
        Ok(())
    }

    fn end_partition(&mut self) -> io::Result<()> {
        if mem::take(&mut self.partition_row_count) > 0 {
            let partition = mem::take(&mut self.partition).encode();
            let handle = self.store_block(&partition)?;
            self.top_index.add_entry(&self.partition_key, handle);
        }
        Ok(())
    }

    /// Ends the open block with `bytes`.
    fn store_block(&mut self, bytes: &[u8]) -> io::Result<BlockHandle> {
        self.output.extend_from_slice(bytes);
        let block = &self.output[self.block_start..];
        let handle = BlockHandle {
            offset: self.written_bytes + self.block_start as u64,
            byte_count: u32::try_from(block.len()).expect("a row is smaller than 4 GiB"),
            checksum: compute_checksum(block),
        };
        if self.output.len() >= WRITE_BYTES {
            self.file.write_all(&self.output)?;
            self.parity.add_bytes(self.written_bytes, &self.output);
            self.written_bytes += self.output.len() as u64;
            self.output.clear();
        }
        self.block_start = self.output.len();
        Ok(handle)
    }

    /// Completes and syncs the file. Returns false, and writes nothing, if the table has no row.
    pub fn finish(mut self) -> io::Result<bool> {
        if self.metadata.row_count == 0 {
            return Ok(false);
        }
        self.end_block()?;
        self.end_partition()?;
        let filter = build_filter(&self.key_hashes);
        self.metadata.filter_bytes = filter.len();
        for page in filter.chunks(FILTER_PAGE_BYTES) {
            let handle = self.store_block(page)?;
            self.metadata.filter_pages.push(handle);
        }
        self.metadata.top_index = mem::take(&mut self.top_index).encode();
        let mut suffix = codec::encode(&self.metadata);
        let length = u32::try_from(suffix.len()).expect("the metadata is smaller than 4 GiB");
        suffix.extend([length, compute_checksum(&suffix)].map(u32::to_le_bytes).as_flattened());
        suffix.extend(MAGIC);
        let parity_offset = self.written_bytes + self.output.len() as u64;
        self.parity.add_bytes(self.written_bytes, &self.output);
        self.parity.add_bytes(parity_offset + PAGE_BYTES as u64, &suffix);
        self.output.extend_from_slice(&self.parity.into_bytes(parity_offset)[..]);
        self.output.extend(suffix);
        self.file.write_all(&self.output)?;
        self.file.sync_all().map(|()| true)
    }
}
