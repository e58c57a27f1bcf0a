//! Restores one damaged page of a table file. See `journal/row-table-parity.md`.
//!
//! A page of parity precedes a table's metadata, so that the XOR of all pages of the file is zero. The checksums of the
//! blocks tell which page is damaged. No other reader knows the parity, and tables of release 0.3 have none.

use std::ops::Range;

use tailwater_types::codec::{self, compute_checksum};

use super::TableMetadata;
use super::directory::{TRAILER_BYTES, decode_trailer};
use super::index::{BlockHandle, Index};

/// The unit in which file systems and disks lose data.
pub const PAGE_BYTES: usize = 4096;

/// The XOR of the pages of a file.
pub struct Parity(Box<[u8; PAGE_BYTES]>);

impl Default for Parity {
    fn default() -> Self {
        Self(Box::new([0; PAGE_BYTES]))
    }
}

impl Parity {
    /// Adds the `bytes` at `offset` of the file.
    pub fn add_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let start = offset as usize % PAGE_BYTES;
        let (head, pages) = bytes.split_at(bytes.len().min(PAGE_BYTES - start));
        xor_bytes(&mut self.0[start..], head);
        pages.chunks(PAGE_BYTES).for_each(|page| xor_bytes(&mut self.0[..], page));
    }

    /// Returns the bytes that make the XOR zero if they are at `offset`.
    pub fn into_bytes(mut self, offset: u64) -> Box<[u8; PAGE_BYTES]> {
        self.0.rotate_left(offset as usize % PAGE_BYTES);
        self.0
    }
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// Verifies all blocks of the table file `content`. Fails with a range that has a damaged byte.
pub fn verify_table(content: &[u8]) -> Result<(), Range<usize>> {
    let read_block = |handle: BlockHandle| {
        let range = handle.offset as usize..handle.offset as usize + handle.byte_count as usize;
        content.get(range.clone()).filter(|block| compute_checksum(block) == handle.checksum).ok_or(range)
    };
    let metadata: TableMetadata = (content.split_last_chunk::<TRAILER_BYTES>())
        .and_then(|(body, trailer)| decode_trailer(trailer, body.len() as u64).ok()?)
        .and_then(|handle| codec::decode(read_block(handle).ok()?).ok())
        .ok_or(0..content.len())?;
    metadata.filter_pages.iter().try_for_each(|&handle| read_block(handle).map(drop))?;
    let top_index = Index(&metadata.top_index);
    for index in 0..top_index.get_entry_count() {
        let partition = Index(read_block(top_index.get_handle(index))?);
        (0..partition.get_entry_count())
            .try_for_each(|index| read_block(partition.get_handle(index)).map(drop))?;
    }
    Ok(())
}

/// Tries each page in `damaged_range` of `content`. Returns whether restoring one has made the table intact, and
/// otherwise changes nothing.
pub fn restore_page(content: &mut [u8], damaged_range: Range<usize>) -> bool {
    let mut difference = Parity::default();
    difference.add_bytes(0, content);
    let page_indexes =
        damaged_range.start / PAGE_BYTES..damaged_range.end.min(content.len()).div_ceil(PAGE_BYTES);
    page_indexes.rev().any(|index| {
        xor_bytes(&mut content[index * PAGE_BYTES..], &difference.0[..]);
        verify_table(content)
            .inspect_err(|_| xor_bytes(&mut content[index * PAGE_BYTES..], &difference.0[..]))
            .is_ok()
    })
}
