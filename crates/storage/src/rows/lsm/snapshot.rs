//! Reads from the rows of one commit.

use std::io;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::RwLock;
use smallvec::SmallVec;

use super::manifest::Manifest;
use super::merge::merge_rows;
use super::table::{Cursor, KeyHash, ReadMode, read_tables, skip_tables_before};
use crate::{ExportQuery, RowExport, RowSnapshot};

pub struct LsmSnapshot {
    /// Keeps its files on disk. Compaction changes no row, so it replaces this in the latest snapshot.
    pub manifest: RwLock<Arc<Manifest>>,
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

fn find_value(manifest: &Manifest, key: &[u8], mode: ReadMode) -> io::Result<Option<Bytes>> {
    if manifest.dropped_ranges.contains_key(key) {
        return Ok(None);
    }
    let (key_hash, mut files) = (KeyHash::new(key), SmallVec::<[_; 64]>::new());
    manifest.runs.iter().flat_map(|run| run.list_sources()).for_each(|(tables, start_key)| {
        if (start_key.is_empty() || start_key <= key)
            && let Some(file) = skip_tables_before(tables, key).first()
        {
            file.prefetch_filter_slot(key_hash);
            files.push(file);
        }
    });
    // Locking a slot waits for all earlier loads, so the cache misses overlap only in separate passes.
    files.iter().for_each(|file| file.prefetch_filter(key_hash));
    for file in files {
        if let Some(value) = file.find_row(key, key_hash, mode)? {
            return Ok(value);
        }
    }
    Ok(None)
}

/// Calls `visit` with the rows of `range` until it breaks.
fn visit_rows(
    manifest: &Manifest,
    range: Range<&[u8]>,
    mode: ReadMode,
    mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
) -> io::Result<()> {
    let sources = manifest.runs.iter().flat_map(|run| run.list_sources());
    let sources = sources.map(|(tables, start_key)| (tables, range.start.max(start_key)));
    let cursors = (sources.filter(|(_, start_key)| *start_key < range.end))
        .map(|(tables, start_key)| Cursor::new(tables, start_key, Some(range.end)).with_mode(mode));
    merge_rows(cursors, |key, value| {
        let value = value.filter(|_| !manifest.dropped_ranges.contains_key(key));
        Ok(value.map_or(ControlFlow::Continue(()), |value| visit(key, value)))
    })
}

fn scan_rows(
    manifest: &Manifest,
    range: Range<&[u8]>,
    limit: usize,
    mode: ReadMode,
) -> io::Result<Vec<(Bytes, Bytes)>> {
    let mut rows = Vec::new();
    if limit > 0 {
        visit_rows(manifest, range, mode, |key, value| {
            rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
    }
    Ok(rows)
}

impl RowSnapshot for LsmSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let manifest = self.manifest.read().clone();
        self.run_read(|| find_value(&manifest, key, ReadMode::Blocking))
    }

    fn try_get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        // A clone of the manifest could become its last reference, whose drop unlinks files.
        find_value(&self.manifest.read(), key, ReadMode::NonBlocking).ok()
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let manifest = self.manifest.read().clone();
        self.run_read(|| scan_rows(&manifest, range.clone(), limit, ReadMode::Blocking))
    }

    fn try_scan(&self, range: Range<&[u8]>, limit: usize) -> Option<Vec<(Bytes, Bytes)>> {
        scan_rows(&self.manifest.read(), range, limit, ReadMode::NonBlocking).ok()
    }

    fn export_rows(&self, query: ExportQuery) -> io::Result<RowExport> {
        let manifest = self.manifest.read().clone();
        self.run_read(|| {
            let mut export = RowExport::default();
            visit_rows(&manifest, query.start_key..query.end_key, ReadMode::Blocking, |key, value| {
                export.add_row(&query, key, value)
            })?;
            Ok(export)
        })
    }
}
