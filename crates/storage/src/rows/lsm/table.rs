//! Sorted, immutable table files in the format of `lsm-tree`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use lsm_tree::config::BloomConstructionPolicy;
use lsm_tree::table::Writer;
use lsm_tree::table::filter::standard_bloom::Builder as BloomBuilder;
use lsm_tree::{
    Cache, Checksum, CompressionType, DescriptorTable, GlobalTableId, InternalValue, Slice, Table, TableId,
};
use parking_lot::Mutex;

use super::resident_filter::{FilterBudget, ResidentFilter, TableOrigin};
use crate::CorruptionError;
use crate::descriptors::{is_descriptor_shortage, retry_descriptor_shortage};
use crate::device_errors::{detect_bad_sector, is_device_error};
use crate::full_disk::is_disk_full;

const BLOOM_BITS_PER_KEY: f32 = 12.0;
/// Resident filters get the cache budget divided by this.
const RESIDENT_FILTER_DIVISOR: u64 = 8;
const MIN_BLOCK_BYTES: usize = 4096;
/// Data blocks and index partitions hold this many keys or more. A table's top-level index, which has a key for
/// each partition and stays in memory, is then at most 1/256 of the table's uncompressed size.
const MIN_KEYS_PER_BLOCK: usize = 16;
const MAX_OPEN_TABLE_FILES: usize = 256;
/// Each store has its own caches, so all can use the same ID.
const TREE_ID: u64 = 0;
const PROBE_FILE: &str = "probe";

/// The start of a table's metadata block. It has the checksum of the table's ID and creation time.
type TableFingerprint = [u8; 32];

/// An open table. Once it is obsolete, its last reference removes the file.
pub struct TableFile {
    pub table: Table,
    fingerprint: TableFingerprint,
    resident_filter: Option<ResidentFilter>,
    path: PathBuf,
    descriptors: Arc<DescriptorTable>,
    is_obsolete: AtomicBool,
    obsolete_bytes: Arc<AtomicU64>,
    /// The ID of the last dropped range that has been counted, and this table's rows in all counted ones.
    pub dropped_rows: Mutex<(TableId, u64)>,
}

impl TableFile {
    pub fn get_byte_count(&self) -> u64 {
        self.table.metadata.file_size
    }

    /// Estimates the size of the rows in dropped ranges.
    pub fn get_dropped_bytes(&self) -> u64 {
        let row_count = self.table.metadata.item_count.max(1);
        self.get_byte_count() * self.dropped_rows.lock().1.min(row_count) / row_count
    }

    pub fn get_first_key(&self) -> &[u8] {
        self.table.metadata.key_range.min()
    }

    pub fn get_last_key(&self) -> &[u8] {
        self.table.metadata.key_range.max()
    }

    /// Returns about the mean length of the keys in the top-level index.
    pub fn get_index_key_bytes(&self) -> usize {
        self.table.pinned_block_index_size() / self.table.metadata.index_block_count.max(1) as usize
    }

    /// Returns true only if the table has no row or tombstone with `key_hash`. Does not block.
    pub fn excludes_hash(&self, key_hash: u64) -> bool {
        self.resident_filter.as_ref().is_some_and(|filter| filter.excludes_hash(key_hash))
    }

    /// Call only if the durable manifest does not list this table.
    pub fn mark_obsolete(&self) {
        if !self.is_obsolete.swap(true, Ordering::Relaxed) {
            self.obsolete_bytes.fetch_add(self.get_byte_count(), Ordering::Relaxed);
        }
    }

    /// Opens the file again, for a merge whose blocks must not evict those of lookups.
    pub fn open_uncached(&self) -> lsm_tree::Result<Table> {
        let table =
            open_table(self.path.clone(), Arc::new(Cache::with_capacity_bytes(0)), self.descriptors.clone())?;
        self.compare_fingerprint(&table, &File::open(&self.path)?)?;
        Ok(table)
    }

    /// Fails if the file now holds another table, whose blocks would pass their checksums. Each read needs this.
    pub fn verify_file(&self) -> lsm_tree::Result<()> {
        let id = GlobalTableId::from((TREE_ID, self.table.id()));
        let file = match self.descriptors.access_for_table(&id) {
            Some(file) => file,
            None => {
                let file = Arc::new(File::open(&self.path)?);
                self.descriptors.insert_for_table(id, file.clone());
                file
            }
        };
        self.compare_fingerprint(&self.table, &file)
    }

    fn compare_fingerprint(&self, table: &Table, file: &File) -> lsm_tree::Result<()> {
        if read_fingerprint(table, file)? == self.fingerprint {
            return Ok(());
        }
        let description = format!("{} no longer contains its table", self.path.display());
        Err(io::Error::new(ErrorKind::InvalidData, description).into())
    }
}

fn read_fingerprint(table: &Table, file: &File) -> lsm_tree::Result<TableFingerprint> {
    let mut fingerprint = TableFingerprint::default();
    file.read_exact_at(&mut fingerprint, *table.regions.metadata.offset())?;
    Ok(fingerprint)
}

/// Returns the rows of `result`, or its error as the only item.
pub fn flatten_rows(
    result: lsm_tree::Result<impl DoubleEndedIterator<Item = lsm_tree::Result<InternalValue>>>,
) -> impl DoubleEndedIterator<Item = lsm_tree::Result<InternalValue>> {
    let (rows, error) = match result {
        Ok(rows) => (Some(rows), None),
        Err(error) => (None, Some(Err(error))),
    };
    rows.into_iter().flatten().chain(error)
}

impl Drop for TableFile {
    fn drop(&mut self) {
        if *self.is_obsolete.get_mut() {
            self.descriptors.remove_for_table(&GlobalTableId::from((TREE_ID, self.table.id())));
            // If this fails, the next start removes the file.
            fs::remove_file(&self.path).ok();
            self.obsolete_bytes.fetch_sub(self.get_byte_count(), Ordering::Relaxed);
        }
    }
}

/// Creates and opens the tables of one store.
pub struct TableDirectory {
    path: PathBuf,
    cache: Arc<Cache>,
    filter_budget: Arc<FilterBudget>,
    descriptors: Arc<DescriptorTable>,
    next_id: AtomicU64,
    obsolete_bytes: Arc<AtomicU64>,
}

impl TableDirectory {
    pub fn new(path: PathBuf, cache_bytes: u64, next_id: TableId) -> Self {
        let filter_bytes = cache_bytes / RESIDENT_FILTER_DIVISOR;
        Self {
            path,
            cache: Arc::new(Cache::with_capacity_bytes(cache_bytes - filter_bytes)),
            filter_budget: FilterBudget::new(filter_bytes as usize),
            descriptors: Arc::new(DescriptorTable::new(MAX_OPEN_TABLE_FILES)),
            next_id: next_id.into(),
            obsolete_bytes: Arc::default(),
        }
    }

    pub fn allocate_id(&self) -> TableId {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Returns the size of the obsolete tables that snapshots still retain.
    pub fn get_obsolete_bytes(&self) -> u64 {
        self.obsolete_bytes.load(Ordering::Relaxed)
    }

    pub fn open_table(&self, id: TableId) -> io::Result<Arc<TableFile>> {
        self.open_with_filter(id, None)
    }

    fn open_with_filter(
        &self,
        id: TableId,
        resident_filter: Option<ResidentFilter>,
    ) -> io::Result<Arc<TableFile>> {
        let path = self.path.join(id.to_string());
        let table =
            open_table(path.clone(), self.cache.clone(), self.descriptors.clone()).map_err(convert_error)?;
        if table.id() != id {
            let description = format!("row store: {} contains table {}", path.display(), table.id());
            return Err(CorruptionError::build_io_error(description));
        }
        let read_file = || read_fingerprint(&table, &File::open(&path)?);
        let (fingerprint, descriptors) = (read_file().map_err(convert_error)?, self.descriptors.clone());
        Ok(Arc::new(TableFile {
            table,
            fingerprint,
            resident_filter,
            path,
            descriptors,
            is_obsolete: false.into(),
            obsolete_bytes: self.obsolete_bytes.clone(),
            dropped_rows: Mutex::new((id, 0)),
        }))
    }

    /// Writes and syncs a table of `rows`, which must be ascending. Returns `None` if there are none.
    /// `key_bytes` is the expected length of a key.
    pub fn write_table(
        &self,
        id: TableId,
        rows: impl Iterator<Item = io::Result<InternalValue>>,
        origin: TableOrigin,
        key_bytes: usize,
    ) -> io::Result<Option<Arc<TableFile>>> {
        let path = self.path.join(id.to_string());
        let block_bytes = (key_bytes * MIN_KEYS_PER_BLOCK).max(MIN_BLOCK_BYTES) as u32;
        let write_rows = || {
            // Partitioned blocks are charged to the cache, and a cache miss reads `block_bytes`.
            let mut writer = Writer::new(path.clone(), id, 0)
                .map_err(convert_error)?
                .use_data_block_size(block_bytes)
                .use_partitioned_index()
                .use_meta_partition_size(block_bytes)
                .use_partitioned_filter()
                .use_bloom_policy(BloomConstructionPolicy::BitsPerKey(BLOOM_BITS_PER_KEY))
                .use_data_block_compression(CompressionType::Lz4);
            let mut key_hashes = Vec::new();
            for row in rows {
                let mut row = row?;
                // The order of the runs decides which version of a row is the latest.
                row.key.seqno = 0;
                if row.value.len() > MIN_BLOCK_BYTES {
                    // The writer keeps the key for its index, and a merge's key refers to its whole input block.
                    row.key.user_key = Slice::from(&row.key.user_key[..]);
                }
                if origin != TableOrigin::FullMerge {
                    key_hashes.push(BloomBuilder::get_hash(&row.key.user_key));
                }
                writer.write(row).map_err(convert_error)?;
            }
            let filter = self.filter_budget.build_filter(&key_hashes, origin);
            writer.finish().map_err(convert_error)?.map(|_| self.open_with_filter(id, filter)).transpose()
        };
        write_rows().inspect_err(|_| {
            // A retry uses the same ID.
            self.descriptors.remove_for_table(&GlobalTableId::from((TREE_ID, id)));
            fs::remove_file(&path).ok();
        })
    }
}

fn open_table(
    path: PathBuf,
    cache: Arc<Cache>,
    descriptors: Arc<DescriptorTable>,
) -> lsm_tree::Result<Table> {
    // The library only stores the file's checksum. It verifies each block against the block's own.
    let checksum = Checksum::from_raw(0);
    Table::recover(path, checksum, 0, TREE_ID, cache, Some(descriptors), false, false)
}

/// Returns the tables of a run that do not end before `key`.
pub fn skip_tables_before<'a>(tables: &'a [Arc<TableFile>], key: &[u8]) -> &'a [Arc<TableFile>] {
    &tables[tables.partition_point(|table| table.get_last_key() < key)..]
}

/// Merges ascending `sources`, given newest first, into the latest version of each row, deletions included.
pub fn merge_rows(
    sources: impl Iterator<Item = impl DoubleEndedIterator<Item = lsm_tree::Result<InternalValue>>>,
) -> impl Iterator<Item = io::Result<InternalValue>> {
    let ranked_sources = sources.zip(0..).map(|(source, index)| {
        source.map(move |row| {
            let mut row = row?;
            row.key.seqno = u64::MAX - index;
            Ok(row)
        })
    });
    lsm_tree::mvcc_stream::MvccStream::new(lsm_tree::merge::Merger::new(ranked_sources.collect()))
        .map(|row| row.map_err(convert_error))
}

/// Returns the uncompressed size of `row`.
pub fn get_row_bytes(row: &InternalValue) -> u64 {
    (row.key.user_key.len() + row.value.len()) as u64
}

/// Converts a change of a commit to a row or a tombstone.
pub fn build_row((key, value): crate::RowChange) -> InternalValue {
    match value {
        Some(value) => InternalValue::from_components(key, value, 0, lsm_tree::ValueType::Value),
        None => InternalValue::new_tombstone(Slice::from(key), 0),
    }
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
pub fn convert_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error)
            if is_descriptor_shortage(&error) || is_device_error(&error) || is_disk_full(&error) =>
        {
            error
        }
        lsm_tree::Error::Io(error) => match error.kind() {
            // `InvalidInput` results from seeking before the start of a truncated file.
            ErrorKind::NotFound
            | ErrorKind::UnexpectedEof
            | ErrorKind::InvalidData
            | ErrorKind::InvalidInput => CorruptionError::build_io_error(format!("row store: {error}")),
            kind => io::Error::new(kind, format!("row store: {error}")),
        },
        error => CorruptionError::build_io_error(format!("row store: {error:?}")),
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
            let table_id = GlobalTableId::from((TREE_ID, 0));
            store.tables.descriptors.insert_for_table(table_id, File::open(FAILING_PATH).unwrap().into());
            if is_disk_failing {
                std::os::unix::fs::symlink(FAILING_PATH, store.tables.path.join(PROBE_FILE)).unwrap();
            }
            store.request_erasure().unwrap();
            for error in [store.compact().unwrap_err(), store.snapshot().get(b"a").unwrap_err()] {
                assert!(error.to_string().contains("os error 5"), "{error}");
                assert_eq!(is_corruption(&error), !is_disk_failing, "{error}");
            }
            assert_eq!(store.check_corruption().is_ok(), is_disk_failing);

            store.tables.descriptors.remove_for_table(&table_id);
            assert!(store.compact().unwrap());
            assert_eq!(store.snapshot().get(b"a").unwrap(), Some("value".into()));
        }
    }
}
