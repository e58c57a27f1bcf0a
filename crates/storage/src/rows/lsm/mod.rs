//! [`RowStore`] as a log-structured merge tree.
//!
//! Each commit becomes a run of sorted table files, so there is no memtable and no journal to replay.
//! `lsm-tree` provides the table format and the block cache. The manifest and compaction are ours.

mod compaction;
mod manifest;
mod resident_filter;
mod run;
mod snapshot;
mod table;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use self::manifest::{Manifest, TABLES_DIRECTORY, recover_manifest, write_manifest};
use self::resident_filter::TableOrigin;
use self::run::Run;
use self::snapshot::LsmSnapshot;
use self::table::{TableDirectory, TableFile, build_row, get_row_bytes, read_tables};
use super::{RowChange, RowSnapshot, RowStore, assert_valid_keys};
use crate::descriptors::retry_descriptor_shortage;

/// If lookups consult this many tables, compaction is behind, and commits do a part of it.
const MAX_LOOKUP_DEPTH: usize = 40;
/// Such a commit merges this multiple of its own size, which is about the write amplification.
const MERGED_BYTES_PER_COMMITTED_BYTE: u64 = 8;

/// Settings of an [`LsmRowStore`].
#[derive(Debug, Clone, Copy)]
pub struct LsmConfig {
    /// The budget for data, index and filter blocks, and for resident filters. Filters take 1.5 bytes per row.
    pub cache_bytes: u64,
    /// The uncompressed size of a table, and so of a compaction step. Must not be zero.
    pub table_bytes: u64,
}

impl Default for LsmConfig {
    fn default() -> Self {
        Self { cache_bytes: 128 << 20, table_bytes: 32 << 20 }
    }
}

/// The production row store.
pub struct LsmRowStore {
    directory: PathBuf,
    tables: TableDirectory,
    table_bytes: u64,
    /// Held while the manifest is synced, but not while a table is written.
    state: Mutex<State>,
    latest_snapshot: Mutex<Arc<LsmSnapshot>>,
}

struct State {
    manifest: Manifest,
    /// The runs whose merge a thread is advancing.
    claimed_run_ids: BTreeSet<u64>,
}

impl LsmRowStore {
    /// Opens or creates a store in `directory`, whose parent must exist and be locked by the caller.
    pub fn open(directory: impl AsRef<Path>, config: LsmConfig) -> io::Result<Self> {
        assert!(config.table_bytes > 0, "table_bytes must not be zero");
        let directory = directory.as_ref().to_owned();
        let tables_directory: Arc<Path> = directory.join(TABLES_DIRECTORY).into();
        let manifest = recover_manifest(&directory)?;
        let next_table_id = manifest.list_tables().max().map_or(0, |id| id + 1);
        let tables = TableDirectory::new(tables_directory.to_path_buf(), config.cache_bytes, next_table_id);
        let manifest =
            manifest.convert_tables(|&id| read_tables(&tables_directory, || tables.open_table(id)))?;
        let snapshot =
            LsmSnapshot { runs: manifest.runs.clone(), corruption: Arc::default(), tables_directory };
        Ok(Self {
            directory,
            tables,
            table_bytes: config.table_bytes,
            state: Mutex::new(State { manifest, claimed_run_ids: BTreeSet::new() }),
            latest_snapshot: Mutex::new(Arc::new(snapshot)),
        })
    }

    /// Returns the size of the rows in the current table files.
    pub fn get_disk_bytes(&self) -> u64 {
        self.state.lock().manifest.list_tables().map(|file| file.table.metadata.file_size).sum()
    }

    /// Returns the memory of the current tables' top-level indexes, which `cache_bytes` does not include.
    pub fn get_index_bytes(&self) -> usize {
        self.state.lock().manifest.list_tables().map(|file| file.table.pinned_block_index_size()).sum()
    }

    /// Returns the most tables that one lookup consults.
    pub fn get_lookup_depth(&self) -> usize {
        let snapshot = self.latest_snapshot.lock().clone();
        snapshot.runs.iter().map(|run| run.get_lookup_depth()).sum()
    }

    /// Returns the tables of `changes` and their uncompressed size.
    fn write_tables(&self, changes: &[RowChange]) -> io::Result<(Vec<Arc<TableFile>>, u64)> {
        let mut rows = changes.iter().cloned().map(build_row).peekable();
        let (mut tables, mut byte_count) = (Vec::new(), 0);
        let key_bytes = changes.iter().map(|(key, _)| key.len()).sum::<usize>() / changes.len().max(1);
        while rows.peek().is_some() {
            let end_bytes = byte_count + self.table_bytes;
            let table_rows = std::iter::from_fn(|| {
                let row = rows.next_if(|_| byte_count < end_bytes)?;
                byte_count += get_row_bytes(&row);
                Some(Ok(row))
            });
            tables.extend(self.tables.write_table(table_rows, TableOrigin::Commit, key_bytes)?);
        }
        Ok((tables, byte_count))
    }

    /// Applies `change` durably, and then makes it visible.
    fn update_manifest(&self, change: impl FnOnce(&mut Manifest)) -> io::Result<()> {
        let mut state = self.state.lock();
        let mut manifest = state.manifest.clone();
        change(&mut manifest);
        write_manifest(&self.directory, &manifest)?;
        let latest = self.latest_snapshot.lock().clone();
        let (corruption, tables_directory) = (latest.corruption.clone(), latest.tables_directory.clone());
        drop(latest);
        let snapshot = Arc::new(LsmSnapshot { runs: manifest.runs.clone(), corruption, tables_directory });
        let previous_snapshot = std::mem::replace(&mut *self.latest_snapshot.lock(), snapshot);
        state.manifest = manifest;
        // Dropping a snapshot may unlink table files, so no lock may be held.
        drop(state);
        drop(previous_snapshot);
        Ok(())
    }

    /// Claims the newest pending merge that no other thread is advancing. Small merges thus overtake
    /// large ones between two steps. Also returns whether it is the oldest run.
    fn claim_merge(&self) -> Option<(Arc<Run>, bool)> {
        let State { manifest, claimed_run_ids } = &mut *self.state.lock();
        compaction::start_due_merge(manifest);
        let is_available = |run: &Arc<Run>| run.merge.is_some() && !claimed_run_ids.contains(&run.id);
        let index = manifest.runs.iter().position(is_available)?;
        claimed_run_ids.insert(manifest.runs[index].id);
        Some((manifest.runs[index].clone(), index + 1 == manifest.runs.len()))
    }

    fn advance_merge(&self, run: &Run, is_oldest: bool) -> io::Result<()> {
        let next_run = Arc::new(read_tables(&self.directory.join(TABLES_DIRECTORY), || {
            compaction::advance_merge(run, is_oldest, &self.tables, self.table_bytes)
        })?);
        self.update_manifest(|manifest| {
            let index = manifest.runs.iter().position(|other| other.id == run.id);
            let index = index.expect("a run with a pending merge is never the input of another");
            let is_empty = next_run.list_tables().next().is_none();
            manifest.runs.splice(index..=index, (!is_empty).then(|| next_run.clone()));
        })?;
        let remaining_ids: BTreeSet<_> = next_run.list_tables().map(|file| file.table.id()).collect();
        let merged_files = run.list_tables().filter(|file| !remaining_ids.contains(&file.table.id()));
        merged_files.for_each(|file| file.mark_obsolete());
        Ok(())
    }
}

impl RowStore for LsmRowStore {
    fn commit(&self, changes: Vec<RowChange>) -> io::Result<()> {
        assert_valid_keys(&changes);
        if changes.is_empty() {
            return Ok(());
        }
        let (tables, byte_count) = retry_descriptor_shortage(|| self.write_tables(&changes))?;
        drop(changes);
        // This never waits for the compaction thread, which has a lower priority.
        for _ in 0..(byte_count * MERGED_BYTES_PER_COMMITTED_BYTE).div_ceil(self.table_bytes) {
            if self.get_lookup_depth() < MAX_LOOKUP_DEPTH || !self.compact()? {
                break;
            }
        }
        self.update_manifest(|manifest| {
            let id = manifest.allocate_run_id();
            manifest.runs.insert(0, Arc::new(Run { id, tables, merge: None }));
        })
    }

    fn snapshot(&self) -> Arc<dyn RowSnapshot> {
        self.latest_snapshot.lock().clone()
    }

    fn check_corruption(&self) -> io::Result<()> {
        let corruption = self.latest_snapshot.lock().corruption.get().cloned();
        corruption.map_or(Ok(()), |description| Err(crate::CorruptionError::build_io_error(description)))
    }

    fn compact(&self) -> io::Result<bool> {
        let Some((run, is_oldest)) = self.claim_merge() else {
            return Ok(false);
        };
        let result = self.advance_merge(&run, is_oldest);
        self.state.lock().claimed_run_ids.remove(&run.id);
        result.map(|()| true)
    }

    fn request_erasure(&self) -> io::Result<()> {
        self.update_manifest(|manifest| manifest.is_erasure_requested = true)
    }
}
