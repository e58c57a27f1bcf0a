//! An ordered key-value store with atomic, durable commits and snapshots.

mod export;
mod lsm;
mod memory;

use std::any::Any;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tailwater_types::ClusterVersion;

use crate::PendingReads;

pub use export::{ExportQuery, InvalidRow, RowDecoder, RowExport};
pub use lsm::{LsmConfig, LsmRowStore, repair_row_store};
pub use memory::MemoryRowStore;

/// The maximum length of a row key. Keys must not be empty.
pub const MAX_ROW_KEY_BYTES: usize = u16::MAX as usize;

/// A key with its new value, or with `None` to delete the row.
pub type RowChange = (Bytes, Option<Bytes>);

/// The disk space of a [`RowStore`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RowUsage {
    /// The size of the current rows, including the superseded versions that no merge has removed yet, and
    /// of the uncommitted imports.
    pub live_bytes: u64,
    /// The size of dropped ranges and of the files that only snapshots retain. It is freed without a commit.
    pub reclaimable_bytes: u64,
    /// The free space that the widest possible merge needs. Other writers must leave it.
    pub merge_reserve_bytes: u64,
}

/// The rows of a node. Corruption is reported as a [`crate::CorruptionError`], never as a missing row.
pub trait RowStore: Send + Sync {
    /// Applies `changes`, whose keys must be strictly ascending, atomically and durably.
    ///
    /// After an error the commit may or may not have taken effect.
    fn commit(&self, changes: Vec<RowChange>) -> io::Result<()> {
        self.commit_with_imports(changes, Vec::new())
    }

    /// Like [`Self::commit`], and atomically adds the rows of `imports`, which are older than `changes`.
    fn commit_with_imports(
        &self,
        changes: Vec<RowChange>,
        imports: Vec<Box<dyn RowImport>>,
    ) -> io::Result<()>;

    /// Starts an import. From its first key to its last, no earlier commit and no other committed import may have
    /// a key. Never blocks on I/O.
    fn start_import(&self) -> Box<dyn RowImport>;

    /// Durably deletes all rows of `ranges`, at a cost that does not depend on their number. No later commit
    /// may change a key in them.
    fn drop_ranges(&self, ranges: &[Range<Bytes>]) -> io::Result<()>;

    /// Returns the disk space in use. Never blocks on I/O.
    fn get_usage(&self) -> RowUsage;

    /// Returns the state after the last commit. Never blocks on I/O.
    fn snapshot(&self) -> Arc<dyn RowSnapshot>;

    /// Runs one compaction step, concurrently with commits. Returns false if none is due, or if the disk
    /// has no space for it.
    fn compact(&self) -> io::Result<bool>;

    /// Lets later commits use the formats of `version`, which binaries without it refuse. Never blocks on I/O.
    fn adopt_cluster_version(&self, _version: ClusterVersion) {}

    /// Makes later calls of [`Self::compact`] remove all overwritten and deleted rows from the disk.
    /// The request and its progress survive a restart.
    fn request_erasure(&self) -> io::Result<()> {
        Ok(())
    }

    /// Returns the store's reads that wait for the disk, to which the caller may add its own. Never blocks on I/O.
    fn get_pending_reads(&self) -> Arc<PendingReads> {
        Arc::default()
    }

    /// Fails if a read of any snapshot has found corruption. Never blocks on I/O.
    fn check_corruption(&self) -> io::Result<()> {
        Ok(())
    }
}

/// New rows that are written ahead of their commit, which then costs nothing for each row. They are discarded if the
/// import is dropped, which blocks on I/O, or if the process ends. After an error it must be dropped.
pub trait RowImport: Any + Send {
    /// Adds a row, whose `key` must be above all earlier ones.
    fn add_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()>;

    /// Makes the added rows ready for the commit.
    fn sync_rows(&mut self) -> io::Result<()>;
}

fn downcast_import<T: RowImport>(import: &mut Box<dyn RowImport>) -> &mut T {
    (&mut **import as &mut dyn Any)
        .downcast_mut()
        .expect("an import is committed by the store that started it")
}

/// An immutable state of a [`RowStore`]. It retains that state's disk space until it is dropped.
pub trait RowSnapshot: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Like [`Self::get`], but returns `None` instead of waiting for I/O or reporting an error.
    fn try_get(&self, _key: &[u8]) -> Option<Option<Bytes>> {
        None
    }

    /// Returns the first `limit` rows of `range` in ascending key order.
    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>>;

    /// Like [`Self::scan`], but returns `None` instead of waiting for I/O, reading many blocks or reporting an error.
    fn try_scan(&self, _range: Range<&[u8]>, _limit: usize) -> Option<Vec<(Bytes, Bytes)>> {
        None
    }

    /// Encodes rows for another store.
    fn export_rows(&self, query: ExportQuery) -> io::Result<RowExport> {
        let mut export = RowExport::default();
        // Each row has at least one byte.
        let rows = self.scan(query.start_key..query.end_key, query.max_bytes.saturating_add(2))?;
        let _ = rows.iter().try_for_each(|(key, value)| export.add_row(&query, key, value));
        Ok(export)
    }
}

fn assert_valid_keys(changes: &[RowChange]) {
    assert!(changes.is_sorted_by(|left, right| left.0 < right.0), "row keys are not strictly ascending");
    for (key, _) in changes {
        assert!((1..=MAX_ROW_KEY_BYTES).contains(&key.len()), "invalid row key length {}", key.len());
    }
}
