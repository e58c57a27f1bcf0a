//! Builds one table and its index pages.

use std::mem;

use bytes::Bytes;
use tailwater_types::codec::compute_checksum;
use tailwater_types::limits::MAX_NAME_BYTES;

use crate::block::{MAX_TARGET_BYTES, compress_records, encode_record};
use crate::filter::FilterBuilder;
use crate::index::encode_page;
use crate::{BlockEntry, FORMAT_VERSION, MAX_VALUE_BYTES};

/// Tables share their keys with segments. A segment has its magic at the same distance from its end.
const TRAILER: [u8; 8] = [b'T', b'W', b'A', FORMAT_VERSION, 0, 0, 0, 0];
const MAGIC_BYTES: usize = 3;
/// Bounds an index page of large records or long names.
const MAX_BLOCKS_PER_PAGE: usize = 32;

/// Returns whether the object that ends with `suffix` is a table, and not a segment.
pub fn has_table_trailer(suffix: &[u8]) -> bool {
    suffix
        .last_chunk::<{ TRAILER.len() }>()
        .is_some_and(|trailer| trailer.starts_with(&TRAILER[..MAGIC_BYTES]))
}

/// The sizes of a table's parts. A reader needs none of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TableLayout {
    /// A block ends once its uncompressed records have this size. At most the default.
    pub block_bytes: usize,
    /// An index page ends with the block in which it reaches this many names.
    pub page_name_count: usize,
}

impl Default for TableLayout {
    /// `journal/row-archive.md` has the cost of other values.
    fn default() -> Self {
        Self { block_bytes: MAX_TARGET_BYTES, page_name_count: 2048 }
    }
}

/// An index page and the highest name in it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EncodedPage {
    /// The name by which a reader finds the page: the first one at or after the name that it looks for.
    pub last_name: Bytes,
    /// The input of [`crate::IndexPage::decode`].
    pub bytes: Bytes,
}

/// The output of a [`TableWriter`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EncodedTable {
    /// The object.
    pub bytes: Bytes,
    /// Its index pages, in ascending order of name.
    pub pages: Vec<EncodedPage>,
    /// The number of its records.
    pub record_count: u64,
}

/// Encodes records that arrive in strictly ascending order of name. The caller limits the table's size.
#[derive(Debug, Default)]
pub struct TableWriter {
    layout: TableLayout,
    output: Vec<u8>,
    pages: Vec<EncodedPage>,
    record_count: u64,
    last_name: Vec<u8>,
    /// The uncompressed records of the open block.
    open_records: Vec<u8>,
    /// The finished blocks of the open page, and the names of those and of the open block.
    page_blocks: Vec<BlockEntry>,
    page_filter: FilterBuilder,
}

impl TableWriter {
    /// Starts an empty table.
    pub fn new(layout: TableLayout) -> Self {
        assert!(layout.block_bytes <= MAX_TARGET_BYTES, "block_bytes {} is too large", layout.block_bytes);
        Self { layout, ..Self::default() }
    }

    /// Adds a record.
    ///
    /// # Panics
    ///
    /// If `name` is not above the previous one, or `value` exceeds [`MAX_VALUE_BYTES`].
    pub fn add_record(&mut self, name: &[u8], value: &[u8]) {
        assert!(name > &self.last_name[..], "record {} is not above the previous one", self.record_count);
        assert!(
            name.len() <= MAX_NAME_BYTES && value.len() <= MAX_VALUE_BYTES,
            "record has a name of {} bytes and a value of {} bytes",
            name.len(),
            value.len()
        );
        name.clone_into(&mut self.last_name);
        self.record_count += 1;
        self.page_filter.add_name(name);
        encode_record(name, value, &mut self.open_records);
        if self.open_records.len() >= self.layout.block_bytes {
            self.finish_block();
            if self.page_filter.get_name_count() >= self.layout.page_name_count
                || self.page_blocks.len() == MAX_BLOCKS_PER_PAGE
            {
                self.finish_page();
            }
        }
    }

    /// Returns the size of the finished blocks.
    pub fn get_byte_count(&self) -> usize {
        self.output.len()
    }

    /// Returns the table, unless it has no record.
    pub fn finish_table(mut self) -> Option<EncodedTable> {
        if !self.open_records.is_empty() {
            self.finish_block();
        }
        if !self.page_blocks.is_empty() {
            self.finish_page();
        }
        self.output.extend_from_slice(&TRAILER);
        let Self { output, pages, record_count, .. } = self;
        (record_count > 0).then(|| EncodedTable { bytes: output.into(), pages, record_count })
    }

    fn finish_block(&mut self) {
        let block = compress_records(&self.open_records);
        self.page_blocks.push(BlockEntry {
            last_name: Bytes::copy_from_slice(&self.last_name),
            offset: u32::try_from(self.output.len()).expect("a table is smaller than 4 GiB"),
            byte_count: block.len() as u32,
            decoded_byte_count: self.open_records.len() as u32,
            checksum: compute_checksum(&block),
        });
        self.output.extend_from_slice(&block);
        self.open_records.clear();
    }

    fn finish_page(&mut self) {
        let filter = mem::take(&mut self.page_filter).build_filter();
        let bytes = encode_page(&mem::take(&mut self.page_blocks), &filter);
        self.pages.push(EncodedPage { last_name: Bytes::copy_from_slice(&self.last_name), bytes });
    }
}
