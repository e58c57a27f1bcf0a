//! Reads from the rows of one commit.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lsm_tree::table::filter::standard_bloom::Builder as BloomBuilder;
use lsm_tree::{SeqNo, Slice};
use parking_lot::Mutex;

use super::manifest::Manifest;
use super::table::{convert_error, flatten_rows, merge_rows, read_tables, skip_tables_before};
use crate::RowSnapshot;

pub struct LsmSnapshot {
    /// Keeps its files on disk. Compaction changes no row, so it replaces this in the latest snapshot.
    pub manifest: Mutex<Arc<Manifest>>,
    /// The first corruption that a read has found. All snapshots of a store share it.
    pub corruption: Arc<OnceLock<String>>,
    pub tables_directory: Arc<Path>,
}

impl LsmSnapshot {
    /// Runs `read`, and records any corruption that it finds.
    fn run_read<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        read_tables(&self.tables_directory, read).map_err(|error| self.record_error(error))
    }

    fn record_error(&self, error: io::Error) -> io::Error {
        if crate::is_corruption(&error) {
            self.corruption.get_or_init(|| error.to_string());
        }
        error
    }
}

impl RowSnapshot for LsmSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let key_hash = BloomBuilder::get_hash(key);
        let manifest = self.manifest.lock().clone();
        if manifest.dropped_ranges.contains_key(key) {
            return Ok(None);
        }
        let sources = manifest.runs.iter().flat_map(|run| run.list_sources());
        let files = sources
            .filter(|(_, start_key)| *start_key <= key)
            .filter_map(|(tables, _)| skip_tables_before(tables, key).first());
        for file in files.filter(|file| !file.excludes_hash(key_hash) && file.get_first_key() <= key) {
            let read_row = || file.verify_file().and_then(|()| file.table.get(key, SeqNo::MAX, key_hash));
            if let Some(row) = self.run_read(|| read_row().map_err(convert_error))? {
                // Copying prevents a cached row from retaining its whole block.
                return Ok((!row.is_tombstone()).then(|| Bytes::copy_from_slice(&row.value)));
            }
        }
        Ok(None)
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let manifest = self.manifest.lock().clone();
        self.run_read(|| {
            let sources = manifest.runs.iter().flat_map(|run| run.list_sources());
            let sources = sources.map(|(tables, start_key)| (tables, range.start.max(start_key)));
            let readers =
                sources.filter(|(_, start_key)| *start_key < range.end).map(|(tables, start_key)| {
                    let tables = skip_tables_before(tables, start_key);
                    let table_count = tables.partition_point(|file| file.get_first_key() < range.end);
                    let bounds = Slice::from(start_key)..Slice::from(range.end);
                    tables[..table_count].iter().flat_map(move |file| {
                        flatten_rows(file.verify_file().map(|()| file.table.range(bounds.clone())))
                    })
                });
            merge_rows(readers)
                .filter(|row| {
                    !row.as_ref().is_ok_and(|row| {
                        row.is_tombstone() || manifest.dropped_ranges.contains_key(&row.key.user_key)
                    })
                })
                .take(limit)
                .map(|row| {
                    let row = row?;
                    Ok((Bytes::copy_from_slice(&row.key.user_key), Bytes::copy_from_slice(&row.value)))
                })
                .collect()
        })
    }
}
