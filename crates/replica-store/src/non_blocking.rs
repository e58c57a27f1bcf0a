//! Views that a thread with other duties can read: they fail instead of waiting for the disk or doing much work.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tailwater_storage::RowSnapshot;
use tailwater_types::Bytes;

/// The cost of a lookup or of the start of a scan, in bytes that take as long to decompress.
const LOOKUP_COST_BYTES: usize = 4 << 10;

/// The rows of such a view, and the work that it may still do.
pub(crate) struct NonBlockingRows {
    rows: Arc<dyn RowSnapshot>,
    remaining_bytes: AtomicUsize,
}

impl NonBlockingRows {
    pub(crate) fn new(rows: Arc<dyn RowSnapshot>, max_cost_bytes: usize) -> Self {
        Self { rows, remaining_bytes: max_cost_bytes.into() }
    }

    pub(crate) fn get_remaining_bytes(&self) -> usize {
        self.remaining_bytes.load(Ordering::Relaxed)
    }

    /// Charges one lookup and `byte_count` bytes. Returns `None` if that exceeds the limit.
    pub(crate) fn charge_lookup(&self, byte_count: usize) -> Option<()> {
        let remaining_bytes = self.get_remaining_bytes().checked_sub(LOOKUP_COST_BYTES + byte_count)?;
        self.remaining_bytes.store(remaining_bytes, Ordering::Relaxed);
        Some(())
    }
}

impl RowSnapshot for NonBlockingRows {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.charge_lookup(0).and_then(|()| self.rows.try_get(key)).ok_or(io::ErrorKind::WouldBlock.into())
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let charge_rows = |rows: Vec<(Bytes, Bytes)>| {
            self.charge_lookup(rows.iter().map(|(key, value)| key.len() + value.len()).sum()).map(|()| rows)
        };
        let rows = self.charge_lookup(0).and_then(|()| self.rows.try_scan(range, limit));
        rows.and_then(charge_rows).ok_or(io::ErrorKind::WouldBlock.into())
    }
}
