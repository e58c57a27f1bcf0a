//! Writes the rows of an unused key range into tables of their own, which need no merge.
//!
//! The manifest lists them only from their commit on, so a start removes those of an interrupted import.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::table::{Compression, TableDirectory, TableFile, UnfinishedTable};
use crate::RowImport;
use crate::descriptors::retry_descriptor_shortage;

/// An unfinished table keeps 8 bytes of each row in memory, and many imports run at once.
const MAX_TABLE_ROW_COUNT: usize = 1 << 18;

pub struct LsmImport {
    directory: Arc<TableDirectory>,
    max_table_bytes: u64,
    open_table: Option<OpenTable>,
    tables: Vec<Arc<TableFile>>,
    /// The size of the finished tables of all uncommitted imports of the store, and this import's part of it.
    total_bytes: Arc<AtomicU64>,
    own_bytes: u64,
}

struct OpenTable {
    table: UnfinishedTable,
    row_count: usize,
    /// Before compression.
    byte_count: u64,
}

impl LsmImport {
    pub fn new(directory: Arc<TableDirectory>, max_table_bytes: u64, total_bytes: Arc<AtomicU64>) -> Self {
        Self { directory, max_table_bytes, open_table: None, tables: Vec::new(), total_bytes, own_bytes: 0 }
    }

    /// Returns the tables, whose files then outlast this import.
    pub fn take_tables(&mut self) -> Vec<Arc<TableFile>> {
        assert!(self.open_table.is_none(), "an import must be synced before its commit");
        std::mem::take(&mut self.tables)
    }
}

impl RowImport for LsmImport {
    fn add_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        let open_table = match &mut self.open_table {
            Some(open_table) => open_table,
            None => {
                let id = self.directory.allocate_id();
                let table = retry_descriptor_shortage(|| {
                    self.directory.create_table(id, Compression::WhereEffective)
                })?;
                self.open_table.insert(OpenTable { table, row_count: 0, byte_count: 0 })
            }
        };
        open_table.table.writer.add_row(key, Some(value))?;
        open_table.row_count += 1;
        open_table.byte_count += (key.len() + value.len()) as u64;
        if open_table.row_count == MAX_TABLE_ROW_COUNT || open_table.byte_count >= self.max_table_bytes {
            self.sync_rows()?;
        }
        Ok(())
    }

    fn sync_rows(&mut self) -> io::Result<()> {
        if let Some(open_table) = self.open_table.take()
            && let Some(file) = self.directory.finish_table(open_table.table)?
        {
            self.own_bytes += file.get_byte_count();
            self.total_bytes.fetch_add(file.get_byte_count(), Ordering::Relaxed);
            self.tables.push(file);
        }
        Ok(())
    }
}

impl Drop for LsmImport {
    fn drop(&mut self) {
        self.tables.iter().for_each(|file| file.mark_obsolete());
        self.total_bytes.fetch_sub(self.own_bytes, Ordering::Relaxed);
    }
}
