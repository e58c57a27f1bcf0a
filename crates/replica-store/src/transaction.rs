//! Collects the row changes of the next commit.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;
use tailwater_storage::{RowChange, RowImport, RowSnapshot, RowStore};
use tailwater_types::{Bytes, codec};

use crate::StoreError;
use crate::layout::{KEYSPACE_PREFIX_BYTES, KeyspaceId, Table, get_successor};

const SCAN_PAGE_ROW_COUNT: usize = 256;

/// Calls `visit` with the rows of `range` until it returns true. Holds one page of rows at a time.
pub(crate) fn visit_rows_until(
    rows: &dyn RowSnapshot,
    mut range: Range<Bytes>,
    mut visit: impl FnMut(Bytes, Bytes) -> Result<bool, StoreError>,
) -> Result<(), StoreError> {
    while range.start < range.end {
        let page = rows.scan(&range.start[..]..&range.end[..], SCAN_PAGE_ROW_COUNT)?;
        let last_row = page.get(SCAN_PAGE_ROW_COUNT - 1);
        range.start = last_row.map_or_else(|| range.end.clone(), |(key, _)| get_successor(key));
        for (key, value) in page {
            if visit(key, value)? {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// Calls `visit` with each row of `range`.
pub(crate) fn visit_rows(
    rows: &dyn RowSnapshot,
    range: Range<Bytes>,
    mut visit: impl FnMut(Bytes, Bytes) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    visit_rows_until(rows, range, |key, value| visit(key, value).map(|()| false))
}

/// Uncommitted changes on top of the last commit.
pub(crate) struct Transaction {
    pub committed: Arc<dyn RowSnapshot>,
    /// Changes to all tables but [`Table::Replicated`].
    local_rows: BTreeMap<Bytes, Option<Bytes>>,
    /// Changes to [`Table::Replicated`], each list in key order. The writer never reads them back.
    replicated_rows: BTreeMap<KeyspaceId, Vec<RowChange>>,
    /// The rows of the full snapshots that the commit installs.
    pub imports: Vec<Box<dyn RowImport>>,
    /// Approximate memory of the changes.
    pub byte_count: usize,
}

impl Transaction {
    pub(crate) fn new(committed: Arc<dyn RowSnapshot>) -> Self {
        Self {
            committed,
            local_rows: BTreeMap::new(),
            replicated_rows: BTreeMap::new(),
            imports: Vec::new(),
            byte_count: 0,
        }
    }

    pub(crate) fn put_row(&mut self, key: Bytes, value: &impl Serialize) {
        self.put_encoded(key, codec::encode(value).into());
    }

    pub(crate) fn put_encoded(&mut self, key: Bytes, value: Bytes) {
        self.byte_count += size_of::<RowChange>() + key.len() + value.len();
        self.local_rows.insert(key, Some(value));
    }

    pub(crate) fn delete_row(&mut self, key: Bytes) {
        self.local_rows.insert(key, None);
    }

    /// Adds state machine rows. Their keys must ascend, also across calls for one `keyspace`.
    pub(crate) fn change_replicated_rows(&mut self, keyspace: KeyspaceId, rows: Vec<RowChange>) {
        // One allocation holds all prefixed keys.
        let mut keys = Vec::with_capacity(rows.iter().map(|row| KEYSPACE_PREFIX_BYTES + row.0.len()).sum());
        for (key, _) in &rows {
            keys.push(Table::Replicated as u8);
            keys.extend_from_slice(&keyspace.to_be_bytes());
            keys.extend_from_slice(key);
        }
        let mut keys = Bytes::from(keys);
        let changes = self.replicated_rows.entry(keyspace).or_default();
        changes.reserve(rows.len());
        for (key, value) in rows {
            let key = keys.split_to(KEYSPACE_PREFIX_BYTES + key.len());
            assert!(
                changes.last().is_none_or(|(previous_key, _)| *previous_key < key),
                "keyspace {keyspace}: row key {key:?} is out of order"
            );
            self.byte_count += size_of::<RowChange>() + key.len() + value.as_ref().map_or(0, Bytes::len);
            changes.push((key, value));
        }
    }

    pub(crate) fn get_row(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        match self.local_rows.get(key) {
            Some(value) => Ok(value.clone()),
            None => Ok(self.committed.get(key)?),
        }
    }

    /// Returns all rows of `range` in a local table, including the uncommitted changes.
    pub(crate) fn scan_rows(&self, range: Range<Bytes>) -> Result<BTreeMap<Bytes, Bytes>, StoreError> {
        let mut rows = BTreeMap::new();
        visit_rows(&*self.committed, range.clone(), |key, value| {
            rows.insert(key, value);
            Ok(())
        })?;
        for (key, value) in self.local_rows.range(range) {
            match value {
                Some(value) => rows.insert(key.clone(), value.clone()),
                None => rows.remove(key),
            };
        }
        Ok(rows)
    }

    /// Commits the changes atomically and starts the next transaction.
    pub(crate) fn commit(&mut self, store: &dyn RowStore) -> Result<(), StoreError> {
        let row_count = self.local_rows.len() + self.replicated_rows.values().map(Vec::len).sum::<usize>();
        let mut batch = Vec::with_capacity(row_count);
        batch.extend(std::mem::take(&mut self.local_rows));
        batch.extend(std::mem::take(&mut self.replicated_rows).into_values().flatten());
        store.commit_with_imports(batch, std::mem::take(&mut self.imports))?;
        *self = Self::new(store.snapshot());
        Ok(())
    }
}
