//! The in-memory model of the row store.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{RowChange, RowSnapshot, RowStore, assert_valid_keys};

#[derive(Clone, Default)]
struct Rows(BTreeMap<Bytes, Bytes>);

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
        let Rows(rows) = Arc::make_mut(&mut shared_rows);
        for (key, value) in changes {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        Ok(())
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
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let rows = self.0.range::<[u8], _>((Bound::Included(range.start), Bound::Excluded(range.end)));
        Ok(rows.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}
