//! Reads the rows of a run's tables in key order, without an allocation for each row.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::block::{EncodedRow, decompress_rows};
use super::index::Index;
use super::{Page, ReadMode, TableFile, skip_tables_before};

/// The size of a cursor's reads doubles up to this.
const MAX_READ_AHEAD_BYTES: u64 = 128 << 10;

/// Is at a row or tombstone after each successful [`Cursor::advance`].
pub struct Cursor<'a> {
    /// The current table, and the later ones.
    tables: &'a [Arc<TableFile>],
    start_key: &'a [u8],
    end_key: Option<&'a [u8]>,
    mode: ReadMode,
    /// The current partition's index and content. Absent before the first block of a table.
    partition: Option<(usize, Page)>,
    block_index: usize,
    /// The bytes of the current table from `buffer_offset` on.
    buffer: Vec<u8>,
    buffer_offset: u64,
    read_ahead_bytes: u64,
    /// Replaces `buffer` as the source of rows while the current block is a compressed one.
    decompressed_rows: Option<Vec<u8>>,
    unread_rows: Range<usize>,
    key: Vec<u8>,
    value: Option<Range<usize>>,
}

impl<'a> Cursor<'a> {
    /// Creates a cursor before the first row of `start_key..end_key` in `tables`, which must be ascending.
    pub fn new(tables: &'a [Arc<TableFile>], start_key: &'a [u8], end_key: Option<&'a [u8]>) -> Self {
        Self {
            tables: skip_tables_before(tables, start_key),
            start_key,
            end_key,
            mode: ReadMode::Blocking,
            partition: None,
            block_index: 0,
            buffer: Vec::new(),
            buffer_offset: 0,
            read_ahead_bytes: 0,
            decompressed_rows: None,
            unread_rows: 0..0,
            key: Vec::new(),
            value: None,
        }
    }

    /// A [`ReadMode::NonBlocking`] cursor also fails once its reads have reached their largest size.
    pub fn with_mode(self, mode: ReadMode) -> Self {
        Self { mode, ..self }
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        &self.key
    }

    /// Returns `None` at a tombstone.
    #[inline]
    pub fn get_value(&self) -> Option<&[u8]> {
        self.value.clone().map(|range| &self.decompressed_rows.as_ref().unwrap_or(&self.buffer)[range])
    }

    /// Moves to the next row. After a result other than true, it must not be called again.
    pub fn advance(&mut self) -> io::Result<bool> {
        loop {
            if self.unread_rows.is_empty() && !self.load_next_block()? {
                return Ok(false);
            }
            let rows = &self.decompressed_rows.as_ref().unwrap_or(&self.buffer)[..self.unread_rows.end];
            let row = EncodedRow::decode(rows, self.unread_rows.start)?;
            self.key.truncate(row.shared_length);
            self.key.extend_from_slice(&rows[row.suffix]);
            (self.unread_rows.start, self.value) = (row.end, row.value);
            if self.start_key.is_empty() || *self.key >= *self.start_key {
                self.start_key = &[];
                return Ok(!self.is_at_or_after_end(&self.key));
            }
        }
    }

    fn is_at_or_after_end(&self, key: &[u8]) -> bool {
        self.end_key.is_some_and(|end_key| key >= end_key)
    }

    /// Advances `tables`, `partition` and `block_index`. Returns false after the last table of the range.
    fn select_next_block(&mut self) -> io::Result<bool> {
        while let Some(table) =
            self.tables.first().filter(|table| !self.is_at_or_after_end(table.get_first_key()))
        {
            let partition_index = match &self.partition {
                Some((_, page)) if self.block_index + 1 < Index(page).get_entry_count() => {
                    self.block_index += 1;
                    return Ok(true);
                }
                Some((index, _)) => index + 1,
                None => table.get_top_index().find_entry(self.start_key),
            };
            if partition_index < table.get_top_index().get_entry_count() {
                // A long scan, such as a merge, must not evict the partitions of lookups.
                let page = match self.read_ahead_bytes {
                    MAX_READ_AHEAD_BYTES => {
                        table.read_block(table.get_top_index().get_handle(partition_index), self.mode)?.into()
                    }
                    _ => table.read_partition(partition_index, self.mode, Page::clone)?,
                };
                Index(&page).prefetch_entries();
                self.block_index = Index(&page).find_entry(self.start_key);
                self.partition = Some((partition_index, page));
                return Ok(true);
            }
            (self.tables, self.partition) = (&self.tables[1..], None);
            self.buffer.clear();
        }
        Ok(false)
    }

    fn load_next_block(&mut self) -> io::Result<bool> {
        if !self.select_next_block()? {
            return Ok(false);
        }
        let (table, index) =
            (&self.tables[0], Index(&self.partition.as_ref().expect("a block is selected").1));
        if self.is_at_or_after_end(index.get_key(self.block_index)) {
            return Ok(false);
        }
        let handle = index.get_handle(self.block_index);
        let end_offset = handle.offset + u64::from(handle.byte_count);
        if self.buffer.is_empty() || end_offset > self.buffer_offset + self.buffer.len() as u64 {
            if self.mode == ReadMode::NonBlocking && self.read_ahead_bytes == MAX_READ_AHEAD_BYTES {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            let byte_count = self.read_ahead_bytes.min(table.get_byte_count() - handle.offset);
            let byte_count = byte_count.max(handle.byte_count.into());
            self.buffer.resize(byte_count as usize, 0);
            table.read_bytes(&mut self.buffer, handle.offset, self.mode)?;
            (self.buffer_offset, self.read_ahead_bytes) =
                (handle.offset, MAX_READ_AHEAD_BYTES.min(2 * byte_count));
        }
        let block = (handle.offset - self.buffer_offset) as usize..(end_offset - self.buffer_offset) as usize;
        table.verify_block(&self.buffer[block.clone()], handle)?;
        self.decompressed_rows = decompress_rows(&self.buffer[block.clone()])?;
        self.unread_rows =
            self.decompressed_rows.as_ref().map_or(block.start..block.end - 1, |rows| 0..rows.len());
        Ok(true)
    }
}
