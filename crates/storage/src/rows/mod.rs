//! An ordered key-value store with atomic, durable commits and snapshots.

mod lsm;
mod memory;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

pub use lsm::{LsmConfig, LsmRowStore};
pub use memory::MemoryRowStore;

/// The maximum length of a row key. Keys must not be empty.
const MAX_ROW_KEY_BYTES: usize = u16::MAX as usize;

/// A key with its new value, or with `None` to delete the row.
pub type RowChange = (Bytes, Option<Bytes>);

/// The rows of a node. Corruption is reported as a [`crate::CorruptionError`], never as a missing row.
pub trait RowStore: Send + Sync {
    /// Applies `changes`, whose keys must be strictly ascending, atomically and durably.
    ///
    /// After an error the commit may or may not have taken effect.
    fn commit(&self, changes: Vec<RowChange>) -> io::Result<()>;

    /// Returns the state after the last commit. Never blocks on I/O.
    fn snapshot(&self) -> Arc<dyn RowSnapshot>;

    /// Runs one compaction step, concurrently with commits. Returns whether it did any work.
    fn compact(&self) -> io::Result<bool>;

    /// Makes later calls of [`Self::compact`] remove all overwritten and deleted rows from the disk.
    /// The request and its progress survive a restart.
    fn request_erasure(&self) -> io::Result<()> {
        Ok(())
    }

    /// Fails if a read of any snapshot has found corruption. Never blocks on I/O.
    fn check_corruption(&self) -> io::Result<()> {
        Ok(())
    }
}

/// An immutable state of a [`RowStore`]. It retains that state's disk space until it is dropped.
pub trait RowSnapshot: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Returns the first `limit` rows of `range` in ascending key order.
    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>>;
}

fn assert_valid_keys(changes: &[RowChange]) {
    assert!(changes.is_sorted_by(|left, right| left.0 < right.0), "row keys are not strictly ascending");
    for (key, _) in changes {
        assert!((1..=MAX_ROW_KEY_BYTES).contains(&key.len()), "invalid row key length {}", key.len());
    }
}
