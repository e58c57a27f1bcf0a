//! Identifies the unfinished reads of tables and hot files, so that a caller with a clock can detect one that hangs.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

/// The unfinished reads of one disk. Their IDs are consecutive, and are not reused.
#[derive(Default)]
pub struct PendingReads {
    next_id: AtomicU64,
    /// At most one for each thread, the oldest first.
    ids: Mutex<Vec<u64>>,
}

impl PendingReads {
    /// Calls `read`, which is pending until it returns.
    pub fn track_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.ids.lock().push(id);
        let result = read();
        self.ids.lock().retain(|&other_id| other_id != id);
        result
    }

    /// Returns the ID of the next read.
    pub fn get_next_id(&self) -> u64 {
        self.next_id.load(Ordering::Relaxed)
    }

    /// Returns the ID of the oldest unfinished read.
    pub fn get_oldest_id(&self) -> Option<u64> {
        self.ids.lock().first().copied()
    }
}
