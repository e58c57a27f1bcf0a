//! The in-memory model of the row store.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{RowChange, RowSnapshot, RowStore, RowUsage, assert_valid_keys};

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

impl RowStore for MemoryRowStore {
    fn commit(&self, changes: Vec<RowChange>) -> io::Result<()> {
        assert_valid_keys(&changes);
        let mut shared_rows = self.rows.lock();
        let Rows { values, byte_count } = Arc::make_mut(&mut shared_rows);
        for (key, value) in changes {
            *byte_count -= values.remove(&key).map_or(0, |previous| key.len() + previous.len());
            if let Some(value) = value {
                *byte_count += key.len() + value.len();
                values.insert(key, value);
            }
        }
        Ok(())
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
