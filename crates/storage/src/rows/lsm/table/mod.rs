//! Sorted, immutable table files, laid out for lookups of rows that are in no cache. See journal/many-active-streams.md.
//!
//! A file has partitions, the pages of its Bloom filter, its parity, its [`TableMetadata`] and a trailer. A partition is
//! a series of data blocks and their index. Filter pages and those indexes are cached. Data blocks are left to the page
//! cache.

mod block;
mod cache;
mod cursor;
mod directory;
mod filter;
mod index;
mod parity;
mod writer;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_types::codec::compute_checksum;
use tailwater_types::cpu_cache::prefetch_value;

pub use self::block::{EncodedRow, encode_row, get_shared_length};
use self::block::{decompress_rows, find_row};
use self::cache::{Slots, Weight};
pub use self::cursor::Cursor;
pub use self::directory::{TableDirectory, UnfinishedTable};
pub use self::filter::KeyHash;
use self::filter::{BUCKET_BYTES, FILTER_PAGE_BYTES};
use self::index::{BlockHandle, Index};
pub use self::parity::{PAGE_BYTES, restore_page, verify_table};
pub use self::writer::{Compression, TableWriter};
use crate::descriptors::{is_descriptor_shortage, retry_descriptor_shortage};
use crate::device_errors::{detect_bad_sector, is_device_error};
use crate::disk::read_cached_bytes;
use crate::full_disk::is_disk_full;
use crate::{CorruptionError, PendingReads};

/// The last bytes of a table file.
const MAGIC: [u8; 8] = *b"TWROWS\x00\x01";
const PROBE_FILE: &str = "probe";
/// A cached page's reference counts, its entry in the eviction queue, and the allocator's rounding.
const PAGE_OVERHEAD_BYTES: usize = 512;

pub type TableId = u64;
/// A verified filter page or partition index.
type Page = Arc<[u8]>;

impl Weight for Page {
    fn get_weight(&self) -> usize {
        self.len() + PAGE_OVERHEAD_BYTES
    }
}

impl Weight for Arc<File> {
    fn get_weight(&self) -> usize {
        1
    }
}

/// Whether a read may wait for the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadMode {
    Blocking,
    /// The read fails unless the file is open and the bytes are in the page cache.
    NonBlocking,
}

/// The part of a table that stays in memory.
#[derive(Default, Serialize, Deserialize)]
pub struct TableMetadata {
    pub id: TableId,
    /// Includes the tombstones.
    pub row_count: u64,
    pub tombstone_count: u64,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    filter_bytes: usize,
    filter_pages: Vec<BlockHandle>,
    /// The [`Index`] of the partitions' indexes.
    top_index: Vec<u8>,
}

/// An open table. Once it is obsolete, its last reference removes the file.
pub struct TableFile {
    pub metadata: TableMetadata,
    /// The CRC32C of the metadata, which has those of the indexes, which have those of the blocks.
    pub checksum: u32,
    byte_count: u64,
    path: PathBuf,
    filter_pages: Slots<Page>,
    partitions: Slots<Page>,
    descriptor: Slots<Arc<File>>,
    is_obsolete: AtomicBool,
    obsolete_bytes: Arc<AtomicU64>,
    pending_reads: Arc<PendingReads>,
    /// The ID of the last dropped range that has been counted, and this table's rows in all counted ones.
    pub dropped_rows: Mutex<(TableId, u64)>,
}

impl TableFile {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Estimates the size of the rows in dropped ranges.
    pub fn get_dropped_bytes(&self) -> u64 {
        let row_count = self.metadata.row_count;
        self.get_byte_count() * self.dropped_rows.lock().1.min(row_count) / row_count
    }

    pub fn get_first_key(&self) -> &[u8] {
        &self.metadata.first_key
    }

    pub fn get_last_key(&self) -> &[u8] {
        &self.metadata.last_key
    }

    /// Returns the memory of the top-level index and the cache slots, which the cache's budget does not include.
    pub fn get_index_bytes(&self) -> usize {
        let slot_bytes = self.filter_pages.get_byte_count() + self.partitions.get_byte_count();
        self.metadata.top_index.len() + size_of_val(&*self.metadata.filter_pages) + slot_bytes
    }

    /// Call only if the durable manifest does not list this table.
    pub fn mark_obsolete(&self) {
        if !self.is_obsolete.swap(true, Ordering::Relaxed) {
            self.obsolete_bytes.fetch_add(self.get_byte_count(), Ordering::Relaxed);
        }
    }

    /// Returns the filter page of `key_hash`, and the offset of its bucket in that page.
    #[inline]
    fn locate_bucket(&self, key_hash: KeyHash) -> (usize, usize) {
        let offset = key_hash.get_bucket_offset(self.metadata.filter_bytes);
        (offset / FILTER_PAGE_BYTES, offset % FILTER_PAGE_BYTES)
    }

    /// Prepares the CPU cache for [`Self::prefetch_filter`].
    #[inline]
    pub fn prefetch_filter_slot(&self, key_hash: KeyHash) {
        self.filter_pages.prefetch_slot(self.locate_bucket(key_hash).0);
    }

    /// Starts loading the filter's bucket of `key_hash` into the CPU cache.
    #[inline]
    pub fn prefetch_filter(&self, key_hash: KeyHash) {
        let (page_index, offset) = self.locate_bucket(key_hash);
        self.filter_pages
            .read_cached(page_index, |page| prefetch_value(&page[offset..offset + BUCKET_BYTES]));
    }

    /// Returns the value of `key`, or `Some(None)` for its tombstone.
    pub fn find_row(
        &self,
        key: &[u8],
        key_hash: KeyHash,
        mode: ReadMode,
    ) -> io::Result<Option<Option<Bytes>>> {
        let (page_index, offset) = self.locate_bucket(key_hash);
        let load_page = || self.read_block(self.metadata.filter_pages[page_index], mode).map(Page::from);
        if !self
            .filter_pages
            .read_or_load(page_index, load_page, |page| key_hash.is_in_bucket(&page[offset..]))?
        {
            return Ok(None);
        }
        let handle = self.read_partition(self.get_top_index().find_entry(key), mode, |page| {
            Index(page).prefetch_entries();
            Index(page).get_handle(Index(page).find_entry(key))
        })?;
        let block = self.read_block(handle, mode)?;
        let decompressed_rows = decompress_rows(&block)?;
        let rows = decompressed_rows.as_deref().unwrap_or(&block[..block.len() - 1]);
        Ok(find_row(rows, key)?.map(|row| row.value.map(|range| Bytes::copy_from_slice(&rows[range]))))
    }

    fn get_top_index(&self) -> Index<'_> {
        Index(&self.metadata.top_index)
    }

    fn read_partition<R>(&self, index: usize, mode: ReadMode, read: impl Fn(&Page) -> R) -> io::Result<R> {
        let load_page = || self.read_block(self.get_top_index().get_handle(index), mode).map(Page::from);
        self.partitions.read_or_load(index, load_page, read)
    }

    fn read_block(&self, handle: BlockHandle, mode: ReadMode) -> io::Result<Vec<u8>> {
        let mut block = vec![0; handle.byte_count as usize];
        self.read_bytes(&mut block, handle.offset, mode)?;
        self.verify_block(&block, handle).map(|()| block)
    }

    fn verify_block(&self, block: &[u8], handle: BlockHandle) -> io::Result<()> {
        if compute_checksum(block) == handle.checksum {
            return Ok(());
        }
        let cause = format!("the block at offset {} does not match its checksum", handle.offset);
        Err(convert_error(&self.path, io::Error::new(ErrorKind::InvalidData, cause)))
    }

    fn read_bytes(&self, output: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        // A cached read is not tracked, so it takes no lock, and a thread that lacks CPU time is not taken for a hung disk.
        let file = self.descriptor.read_cached(0, Arc::clone);
        if file.is_some_and(|file| read_cached_bytes(&file, output, offset)) {
            return Ok(());
        }
        if mode == ReadMode::NonBlocking {
            return Err(ErrorKind::WouldBlock.into());
        }
        let read = || {
            let file = self.descriptor.read_or_load(0, || File::open(&self.path).map(Arc::new), Arc::clone);
            file?.read_exact_at(output, offset)
        };
        self.pending_reads.track_read(read).map_err(|error| convert_error(&self.path, error))
    }
}

impl Drop for TableFile {
    fn drop(&mut self) {
        if *self.is_obsolete.get_mut() {
            // If this fails, the next start removes the file.
            fs::remove_file(&self.path).ok();
            self.obsolete_bytes.fetch_sub(self.get_byte_count(), Ordering::Relaxed);
        }
    }
}

/// Returns the tables of a run that do not end before `key`.
pub fn skip_tables_before<'a>(tables: &'a [Arc<TableFile>], key: &[u8]) -> &'a [Arc<TableFile>] {
    &tables[tables.partition_point(|table| table.get_last_key() < key)..]
}

/// Runs `read` on the tables in `directory`, and reports a bad sector as corruption.
pub fn read_tables<T>(directory: &Path, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let write_probe = || {
        // If it remains, the next start removes it.
        let path = directory.join(PROBE_FILE);
        let mut file = retry_descriptor_shortage(|| File::create(&path))?;
        file.write_all(&[0]).and_then(|()| file.sync_all())?;
        fs::remove_file(&path).ok();
        Ok(())
    };
    detect_bad_sector(|| retry_descriptor_shortage(&read), write_probe)
}

/// Reports failed verification and missing or truncated files as corruption.
fn convert_error(path: &Path, error: io::Error) -> io::Error {
    if is_descriptor_shortage(&error) || is_device_error(&error) || is_disk_full(&error) {
        return error;
    }
    let description = format!("row store: {}: {error}", path.display());
    match error.kind() {
        // `InvalidInput` results from seeking before the start of a truncated file.
        ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData | ErrorKind::InvalidInput => {
            CorruptionError::build_io_error(description)
        }
        kind => io::Error::new(kind, description),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LsmConfig, LsmRowStore, RowStore, is_corruption};

    /// Reading or writing an unmapped address fails with EIO.
    const FAILING_PATH: &str = "/proc/self/mem";

    #[test]
    fn report_bad_sector_in_merge_as_corruption_unless_whole_disk_fails() {
        for is_disk_failing in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let store = LsmRowStore::open(directory.path(), LsmConfig::default()).unwrap();
            for key in ["a", "b"] {
                store.commit(vec![(key.into(), Some("value".into()))]).unwrap();
            }
            let table = store.get_visible_manifest().list_tables().last().unwrap().clone();
            table.descriptor.fill_slot(0, File::open(FAILING_PATH).unwrap().into());
            if is_disk_failing {
                std::os::unix::fs::symlink(FAILING_PATH, table.path.with_file_name(PROBE_FILE)).unwrap();
            }
            store.request_erasure().unwrap();
            for error in [store.compact().unwrap_err(), store.snapshot().get(b"a").unwrap_err()] {
                assert!(error.to_string().contains("os error 5"), "{error}");
                assert_eq!(is_corruption(&error), !is_disk_failing, "{error}");
            }
            assert_eq!(store.check_corruption().is_ok(), is_disk_failing);

            table.descriptor.fill_slot(0, File::open(&table.path).unwrap().into());
            assert!(store.compact().unwrap());
            assert_eq!(store.snapshot().get(b"a").unwrap(), Some("value".into()));
        }
    }
}
