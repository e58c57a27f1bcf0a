//! Key ranges that are deleted as a whole, and the compaction steps that free their space.

use std::io;
use std::ops::Range;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::run::Run;
use super::table::{Compression, Cursor, TableDirectory, TableFile, TableId, skip_tables_before};

/// A table is rewritten once its dropped rows are at least its size divided by this.
const REWRITE_SHARE_DIVISOR: u64 = 4;
/// Tables with fewer are also rewritten while all dropped rows exceed the free space divided by this.
const FREE_SPACE_DIVISOR: u64 = 16;

#[derive(Clone, Serialize, Deserialize)]
struct DroppedRange {
    keys: Range<Bytes>,
    /// Allocated at the drop, and used by no table. Only tables with lower IDs can have rows in `keys`.
    id: TableId,
}

/// Disjoint ranges in ascending order. Reads and merges ignore their rows in all runs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DroppedRanges(Vec<DroppedRange>);

impl DroppedRanges {
    pub fn get_last_id(&self) -> Option<TableId> {
        self.0.iter().map(|range| range.id).max()
    }

    pub fn add_range(&mut self, keys: Range<Bytes>, id: TableId) {
        let start_index = self.0.partition_point(|range| range.keys.end <= keys.start);
        let end_index = self.0.partition_point(|range| range.keys.start < keys.end);
        let keys = (self.0.drain(start_index..end_index))
            .fold(keys, |union, range| union.start.min(range.keys.start)..union.end.max(range.keys.end));
        self.0.insert(start_index, DroppedRange { keys, id });
    }

    fn skip_ranges_before(&self, key: &[u8]) -> &[DroppedRange] {
        &self.0[self.0.partition_point(|range| range.keys.end <= key)..]
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.skip_ranges_before(key).first().is_some_and(|range| range.keys.start <= key)
    }

    /// Removes the ranges in which no table of `runs` can have a row.
    pub fn remove_empty_ranges(&mut self, runs: &[Arc<Run>]) {
        self.0.retain(|DroppedRange { keys, id }| {
            runs.iter().flat_map(|run| run.list_sources()).any(|(tables, _)| {
                let tables = skip_tables_before(tables, &keys.start).iter();
                tables.take_while(|file| keys.end > file.get_first_key()).any(|file| file.metadata.id < *id)
            })
        });
    }

    /// Brings [`TableFile::get_dropped_bytes`] up to date. Reads only the newly dropped rows, and none of a table
    /// that one range covers.
    pub fn count_dropped_rows(&self, file: &Arc<TableFile>) -> io::Result<()> {
        let (counted_id, mut row_count) = *file.dropped_rows.lock();
        let ranges = self.skip_ranges_before(file.get_first_key()).iter();
        let ranges = ranges.take_while(|range| range.keys.start <= file.get_last_key());
        let ranges: Vec<_> = ranges.filter(|range| range.id > counted_id).collect();
        let Some(last_id) = ranges.iter().map(|range| range.id).max() else { return Ok(()) };
        if self.covers_table(file) {
            row_count = file.metadata.row_count;
        } else {
            for DroppedRange { keys, .. } in ranges {
                let mut cursor = Cursor::new(slice::from_ref(file), &keys.start, Some(&keys.end));
                while cursor.advance()? {
                    row_count += 1;
                }
            }
        }
        *file.dropped_rows.lock() = (last_id, row_count);
        Ok(())
    }

    /// Returns whether one range holds all keys of `file`.
    pub fn covers_table(&self, file: &TableFile) -> bool {
        let range = self.skip_ranges_before(file.get_last_key()).first();
        range.is_some_and(|range| range.keys.start <= file.get_first_key())
    }

    /// Copies the remaining rows of `file`, if it has any, to the table `output_id`.
    pub fn rewrite_table(
        &self,
        file: &Arc<TableFile>,
        directory: &TableDirectory,
        output_id: TableId,
        compression: Compression,
    ) -> io::Result<Option<Arc<TableFile>>> {
        directory.write_table(output_id, compression, |writer| {
            let mut cursor = Cursor::new(slice::from_ref(file), &[], None);
            while cursor.advance()? {
                if !self.contains_key(cursor.get_key()) {
                    writer.add_row(cursor.get_key(), cursor.get_value())?;
                }
            }
            Ok(())
        })
    }
}

/// Returns the table of `runs` whose rewrite frees the most space for its cost, if that is due.
pub fn select_table_to_rewrite<'a>(
    runs: impl Iterator<Item = &'a Arc<Run>>,
    available_bytes: u64,
) -> Option<(&'a Arc<Run>, &'a Arc<TableFile>)> {
    let mut total_dropped_bytes = 0;
    let tables = runs.flat_map(|run| run.list_tables().map(move |file| (run, file)));
    let (run, file) = tables
        .inspect(|(_, file)| total_dropped_bytes += file.get_dropped_bytes())
        .max_by_key(|(_, file)| (file.get_dropped_bytes() << 10).div_ceil(file.get_byte_count().max(1)))?;
    let is_due = file.get_dropped_bytes() * REWRITE_SHARE_DIVISOR >= file.get_byte_count()
        || total_dropped_bytes > available_bytes / FREE_SPACE_DIVISOR;
    is_due.then_some((run, file))
}
