//! The in-memory model of the row store.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{RowChange, RowImport, RowSnapshot, RowStore, RowUsage, assert_valid_keys, downcast_import};

#[derive(Clone, Default)]
struct Rows {
    values: BTreeMap<Bytes, Bytes>,
    /// The size of all keys and values.
    byte_count: usize,
}

/// A [`RowStore`] in memory. Commits count as durable: reuse the store to simulate a restart.
#[derive(Default)]
pub struct MemoryRowStore {
    rows: Mutex<Arc<Rows>>,
}

impl MemoryRowStore {
    /// Creates an empty store.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent store with the current rows, as in a backup.
    pub fn copy_contents(&self) -> Self {
        Self { rows: Mutex::new(self.rows.lock().clone()) }
    }
}

#[derive(Default)]
struct MemoryImport {
    rows: Vec<RowChange>,
    synced_row_count: usize,
}

impl RowImport for MemoryImport {
    fn add_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.rows.push((Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(value))));
        Ok(())
    }

    fn sync_rows(&mut self) -> io::Result<()> {
        self.synced_row_count = self.rows.len();
        Ok(())
    }
}

impl MemoryImport {
    /// Checks the conditions of [`RowStore::start_import`], as far as `current_rows` show them.
    fn take_rows(&mut self, current_rows: &BTreeMap<Bytes, Bytes>) -> Vec<RowChange> {
        assert_eq!(self.synced_row_count, self.rows.len(), "an import must be synced before its commit");
        assert_valid_keys(&self.rows);
        if let Some(((first_key, _), (last_key, _))) = self.rows.first().zip(self.rows.last()) {
            let used_row = current_rows.range::<Bytes, _>(first_key..=last_key).next();
            assert!(used_row.is_none(), "an import overlaps the row {used_row:?}");
        }
        std::mem::take(&mut self.rows)
    }
}

impl RowStore for MemoryRowStore {
    fn commit_with_imports(
        &self,
        changes: Vec<RowChange>,
        mut imports: Vec<Box<dyn RowImport>>,
    ) -> io::Result<()> {
        assert_valid_keys(&changes);
        let mut shared_rows = self.rows.lock();
        let Rows { values, byte_count } = Arc::make_mut(&mut shared_rows);
        let imports = imports.iter_mut().map(downcast_import::<MemoryImport>);
        let imported_rows: Vec<_> = imports.flat_map(|import| import.take_rows(values)).collect();
        for (key, value) in imported_rows.into_iter().chain(changes) {
            *byte_count -= values.remove(&key).map_or(0, |previous| key.len() + previous.len());
            if let Some(value) = value {
                *byte_count += key.len() + value.len();
                values.insert(key, value);
            }
        }
        Ok(())
    }

    fn start_import(&self) -> Box<dyn RowImport> {
        Box::new(MemoryImport::default())
    }

    fn drop_ranges(&self, ranges: &[Range<Bytes>]) -> io::Result<()> {
        ranges.iter().try_for_each(|range| {
            let rows = self.snapshot().scan(&range.start..&range.end, usize::MAX)?;
            self.commit(rows.into_iter().map(|(key, _)| (key, None)).collect())
        })
    }

    fn get_usage(&self) -> RowUsage {
        RowUsage { live_bytes: self.rows.lock().byte_count as u64, ..RowUsage::default() }
    }

    fn snapshot(&self) -> Arc<dyn RowSnapshot> {
        self.rows.lock().clone()
    }

    fn compact(&self) -> io::Result<bool> {
        Ok(false)
    }
}

impl RowSnapshot for Rows {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.values.get(key).cloned())
    }

    /// Answers for about half of the keys, which change with the commits, so that callers take both of their paths.
    fn try_get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        xxh3_64_with_seed(key, self.byte_count as u64)
            .is_multiple_of(2)
            .then(|| self.values.get(key).cloned())
    }

    /// Misses for about a quarter of the ranges, for the same reason.
    fn try_scan(&self, range: Range<&[u8]>, limit: usize) -> Option<Vec<(Bytes, Bytes)>> {
        let is_cached = !xxh3_64_with_seed(range.start, self.byte_count as u64).is_multiple_of(4);
        self.scan(range, limit).ok().filter(|_| is_cached)
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let rows = self.values.range::<[u8], _>((Bound::Included(range.start), Bound::Excluded(range.end)));
        Ok(rows.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}
