//! What the readers and the archiver of the row archive share: its limits, scans of runs, and the table cache.

mod local_tables;
mod lost_tables;
mod scan;

use std::time::Duration;

use tailwater_archive::TableLayout;

pub(crate) use self::local_tables::{LocalTables, maintain_local_tables};
pub(crate) use self::scan::{Chunk, RunScan, ScanStep};

/// The memory of a changed row with a typical name.
const PINNED_ROW_BYTES: usize = 512;
const MIN_ROWS_PER_ENTRY: usize = 16;

/// The row archive's limits that no setting determines.
#[derive(Debug, Clone, Copy)]
pub struct ArchiveConfig {
    /// The sizes of blocks and index pages.
    pub layout: TableLayout,
    /// A table ends at this size, or earlier on a node with little memory.
    pub table_bytes: usize,
    /// A scan of whole runs fetches this much of a table at a time.
    pub read_ahead_bytes: u64,
    /// Streams get their local rows back at least this long before they expire.
    pub revival_margin: Duration,
    /// A restore makes a pass of the archiver whenever a group has this many more streams.
    pub max_restored_row_count: u64,
    /// An entry evicts or purges at most this many rows, each of which every replica pins until its next checkpoint.
    pub max_rows_per_entry: usize,
}

impl ArchiveConfig {
    /// Lowers [`Self::max_rows_per_entry`] so that an entry takes about an eighth of a shard's `unsaved_budget_bytes`.
    #[must_use]
    pub fn limit_entry_memory(self, unsaved_budget_bytes: usize) -> Self {
        let row_count = (unsaved_budget_bytes / 8 / PINNED_ROW_BYTES).max(MIN_ROWS_PER_ENTRY);
        Self { max_rows_per_entry: self.max_rows_per_entry.min(row_count), ..self }
    }
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            layout: TableLayout::default(),
            table_bytes: 8 << 20,
            read_ahead_bytes: 1 << 20,
            revival_margin: Duration::from_secs(60),
            // About a day of one group at the design's peak.
            max_restored_row_count: 1 << 16,
            max_rows_per_entry: 256,
        }
    }
}
