//! What the readers and the archiver of the row archive share: its limits, scans of runs, and the table cache.

mod local_tables;
mod scan;

use std::time::Duration;

use tailwater_archive::TableLayout;

pub(crate) use self::local_tables::{LocalTables, maintain_local_tables};
pub(crate) use self::scan::{Chunk, RunScan, ScanStep};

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
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            layout: TableLayout::default(),
            table_bytes: 8 << 20,
            read_ahead_bytes: 1 << 20,
            revival_margin: Duration::from_secs(60),
        }
    }
}
