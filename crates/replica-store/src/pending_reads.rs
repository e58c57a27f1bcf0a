//! Identifies the unfinished reads of hot files, so that a caller with a clock can detect one that hangs.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::ReplicaStore;

#[derive(Default)]
pub(crate) struct PendingReads {
    next_id: AtomicU64,
    /// At most one for each thread, the oldest first.
    ids: Mutex<Vec<u64>>,
}

impl PendingReads {
    pub(crate) fn track_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.ids.lock().push(id);
        let result = read();
        self.ids.lock().retain(|&other_id| other_id != id);
        result
    }

    pub(crate) fn get_oldest_id(&self) -> Option<u64> {
        self.ids.lock().first().copied()
    }
}

impl ReplicaStore {
    /// Returns the ID of the next read of a hot file. IDs are consecutive. Does not block.
    pub fn get_next_hot_read_id(&self) -> u64 {
        self.hot_files.pending_reads.next_id.load(Ordering::Relaxed)
    }

    /// Identifies the oldest unfinished read of a hot file. IDs are not reused. Does not block.
    pub fn get_oldest_hot_read_id(&self) -> Option<u64> {
        self.hot_files.pending_reads.get_oldest_id()
    }
}
