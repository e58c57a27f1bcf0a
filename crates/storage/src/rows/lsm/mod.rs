//! [`RowStore`] as a log-structured merge tree.
//!
//! Each commit becomes a run of sorted table files, so there is no memtable and no journal to replay. The tables of
//! an import join the oldest rows directly.

mod compaction;
mod dropped;
mod import;
mod manifest;
mod merge;
mod repair;
mod run;
mod snapshot;
mod table;
mod upgrade;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tailwater_types::ClusterVersion;
use tailwater_types::cpu_cache::prefetch_value;

use self::compaction::{Step, StepLimits, compute_merge_reserve, plan_step};
use self::import::LsmImport;
use self::manifest::{Manifest, TABLES_DIRECTORY, recover_manifest, write_manifest};
pub use self::repair::repair_row_store;
use self::run::Run;
use self::snapshot::LsmSnapshot;
use self::table::{Compression, TableDirectory, TableFile, read_tables};
pub(super) use self::table::{EncodedRow, encode_row, get_shared_length};
use super::{RowChange, RowImport, RowSnapshot, RowStore, RowUsage, assert_valid_keys, downcast_import};
use crate::PendingReads;
use crate::descriptors::retry_descriptor_shortage;
use crate::full_disk::{is_disk_full, retry_while_disk_is_full};

/// If lookups consult this many tables, compaction is behind, and commits do a part of it.
const MAX_LOOKUP_DEPTH: usize = 40;
/// Such a commit merges this multiple of its own size, which is about the write amplification.
const MERGED_BYTES_PER_COMMITTED_BYTE: u64 = 8;
/// A table has at most the store's size plus the free space, divided by this. That keeps the reserve for merges
/// to a small share of a small disk.
const MIN_TABLES_PER_DISK: u64 = 128;
/// The size below which a small disk does not reduce tables.
const MIN_TABLE_BYTES: u64 = 2 << 20;
/// A commit prefetches each row this many rows before it writes it. A large batch has left the CPU cache.
const ROW_PREFETCH_DISTANCE: usize = 8;

type SpaceMeter = Box<dyn Fn(&Path) -> io::Result<u64> + Send + Sync>;

/// Settings of an [`LsmRowStore`].
#[derive(Debug, Clone, Copy)]
pub struct LsmConfig {
    /// The budget for filter pages and partition indexes. They take 1.5 bytes per row, and 2% of the tables' size.
    pub cache_bytes: u64,
    /// The largest uncompressed size of a table, and so of a compaction step. Must not be zero.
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
    tables: Arc<TableDirectory>,
    /// The size of the finished tables of the uncommitted imports.
    import_bytes: Arc<AtomicU64>,
    max_table_bytes: u64,
    /// False while release 0.3 may have to open the store.
    has_newest_format: AtomicBool,
    measure_available_bytes: SpaceMeter,
    /// The last result of `measure_available_bytes`.
    available_bytes: AtomicU64,
    /// Held while the manifest is synced, but not while a table is written.
    state: Mutex<State>,
    latest_snapshot: Mutex<Arc<LsmSnapshot>>,
}

struct State {
    manifest: Manifest,
    /// The runs on which a thread is performing a step.
    claimed_run_ids: BTreeSet<u64>,
}

impl LsmRowStore {
    /// Opens or creates a store in `directory`, whose parent must exist and be locked by the caller.
    pub fn open(directory: impl AsRef<Path>, config: LsmConfig) -> io::Result<Self> {
        assert!(config.table_bytes > 0, "table_bytes must not be zero");
        let directory = directory.as_ref().to_owned();
        let tables_directory: Arc<Path> = directory.join(TABLES_DIRECTORY).into();
        let stored = recover_manifest(&directory)?;
        let manifest = &stored.manifest;
        let next_table_id = manifest
            .list_tables()
            .copied()
            .chain(manifest.dropped_ranges.get_last_id())
            .max()
            .map_or(0, |id| id + 1);
        let tables = TableDirectory::new(tables_directory.to_path_buf(), config.cache_bytes, next_table_id);
        let manifest = manifest.convert_tables(|id| {
            read_tables(&tables_directory, || tables.open_table(*id, stored.table_checksums.get(id).copied()))
        })?;
        let snapshot = LsmSnapshot {
            manifest: RwLock::new(Arc::new(manifest.clone())),
            corruption: Arc::default(),
            tables_directory,
        };
        Ok(Self {
            available_bytes: measure_available_bytes(&directory)?.into(),
            measure_available_bytes: Box::new(measure_available_bytes),
            directory,
            tables: Arc::new(tables),
            import_bytes: Arc::default(),
            max_table_bytes: config.table_bytes,
            has_newest_format: stored.has_newest_format().into(),
            state: Mutex::new(State { manifest, claimed_run_ids: BTreeSet::new() }),
            latest_snapshot: Mutex::new(Arc::new(snapshot)),
        })
    }

    /// Replaces the function that returns the free space of the store's directory.
    pub fn set_space_meter(&mut self, meter: impl Fn(&Path) -> io::Result<u64> + Send + Sync + 'static) {
        self.measure_available_bytes = Box::new(meter);
    }

    /// Returns the memory of the current tables' top-level indexes, which `cache_bytes` does not include.
    pub fn get_index_bytes(&self) -> usize {
        self.state.lock().manifest.list_tables().map(|file| file.get_index_bytes()).sum()
    }

    /// Returns the most tables that one lookup consults.
    pub fn get_lookup_depth(&self) -> usize {
        self.get_visible_manifest().runs.iter().map(|run| run.get_lookup_depth()).sum()
    }

    fn get_visible_manifest(&self) -> Arc<Manifest> {
        self.latest_snapshot.lock().manifest.read().clone()
    }

    fn get_table_bytes(&self) -> u64 {
        let available_bytes = self.available_bytes.load(Ordering::Relaxed);
        let capacity_bytes = available_bytes.saturating_add(self.get_visible_manifest().get_byte_count());
        (capacity_bytes / MIN_TABLES_PER_DISK).max(MIN_TABLE_BYTES).min(self.max_table_bytes)
    }

    /// Returns the tables of `changes` and their uncompressed size.
    fn write_tables(
        &self,
        mut changes: &[RowChange],
        table_bytes: u64,
    ) -> io::Result<(Vec<Arc<TableFile>>, u64)> {
        let (mut tables, mut byte_count) = (Vec::new(), 0);
        while !changes.is_empty() {
            let end_bytes = byte_count + table_bytes;
            let last_index = changes.iter().position(|(key, value)| {
                byte_count += (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64;
                byte_count >= end_bytes
            });
            let table_changes;
            (table_changes, changes) = changes.split_at(last_index.map_or(changes.len(), |index| index + 1));
            let write_table = || {
                self.tables.write_table(self.tables.allocate_id(), Compression::None, |writer| {
                    table_changes.iter().enumerate().try_for_each(|(index, (key, value))| {
                        if let Some((later_key, later_value)) =
                            table_changes.get(index + ROW_PREFETCH_DISTANCE)
                        {
                            prefetch_value(&later_key[..]);
                            prefetch_value(later_value.as_deref().unwrap_or_default());
                        }
                        writer.add_row(key, value.as_deref())
                    })
                })
            };
            tables.extend(retry_while_disk_is_full(|| retry_descriptor_shortage(write_table))?);
        }
        Ok((tables, byte_count))
    }

    /// Applies `change` durably, and then makes it visible. Unless it `changes_rows`, the latest snapshot adopts
    /// it too, and so retains no replaced table. `change` also gets the IDs of the claimed runs.
    fn update_manifest(
        &self,
        changes_rows: bool,
        change: impl FnOnce(&mut Manifest, &BTreeSet<u64>),
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        let mut manifest = state.manifest.clone();
        change(&mut manifest, &state.claimed_run_ids);
        manifest.dropped_ranges.remove_empty_ranges(&manifest.runs);
        write_manifest(&self.directory, &manifest, self.has_newest_format.load(Ordering::Relaxed))?;
        let (latest, visible_manifest) = (self.latest_snapshot.lock().clone(), Arc::new(manifest.clone()));
        let previous_manifest = latest.manifest.read().clone();
        if changes_rows {
            let (corruption, tables_directory) = (latest.corruption.clone(), latest.tables_directory.clone());
            let snapshot =
                LsmSnapshot { manifest: RwLock::new(visible_manifest), corruption, tables_directory };
            *self.latest_snapshot.lock() = Arc::new(snapshot);
        } else {
            *latest.manifest.write() = visible_manifest;
        }
        state.manifest = manifest;
        // Dropping a manifest may unlink table files, so no lock may be held.
        drop(state);
        drop((latest, previous_manifest));
        Ok(())
    }

    /// Runs one compaction step, if one is due and the disk has space for it. Returns whether it did.
    fn run_step(&self, reclaims_space: bool) -> io::Result<bool> {
        let available_bytes = (self.measure_available_bytes)(&self.directory)?;
        self.available_bytes.store(available_bytes, Ordering::Relaxed);
        let limits = StepLimits {
            table_bytes: self.get_table_bytes(),
            // A step frees nothing while an old snapshot retains its inputs. Such steps get half of the space.
            available_bytes: available_bytes.saturating_sub(self.tables.get_obsolete_bytes()),
            reclaims_space,
        };
        let mut state = self.state.lock();
        let State { manifest, claimed_run_ids } = &mut *state;
        let Some(step) = plan_step(manifest, claimed_run_ids, &self.tables, &limits) else {
            return Ok(false);
        };
        claimed_run_ids.insert(step.run.id);
        drop(state);
        let result = self.commit_step(&step);
        self.state.lock().claimed_run_ids.remove(&step.run.id);
        match result {
            // Another writer has taken the space.
            Err(error) if is_disk_full(&error) => Ok(false),
            result => result.map(|()| true),
        }
    }

    fn commit_step(&self, step: &Step) -> io::Result<()> {
        let next_run = Arc::new(self.read_tables(|| step.write_output(&self.tables))?);
        let result = self.update_manifest(false, |manifest, _| {
            let index = manifest.runs.iter().position(|run| run.id == step.run.id);
            let index = index.expect("a claimed run is never the input of a merge");
            let is_empty = next_run.list_tables().next().is_none();
            manifest.runs.splice(index..=index, (!is_empty).then(|| next_run.clone()));
        });
        let (listed_run, unlisted_run) = match &result {
            Ok(()) => (&next_run, &step.run),
            Err(error) if is_disk_full(error) => (&step.run, &next_run),
            Err(_) => return result,
        };
        let listed_ids: BTreeSet<_> = listed_run.list_tables().map(|file| file.metadata.id).collect();
        let unlisted_files =
            unlisted_run.list_tables().filter(|file| !listed_ids.contains(&file.metadata.id));
        unlisted_files.for_each(|file| file.mark_obsolete());
        result
    }

    fn read_tables<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        read_tables(&self.directory.join(TABLES_DIRECTORY), read)
    }
}

fn measure_available_bytes(directory: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

impl RowStore for LsmRowStore {
    fn commit_with_imports(
        &self,
        changes: Vec<RowChange>,
        mut imports: Vec<Box<dyn RowImport>>,
    ) -> io::Result<()> {
        assert_valid_keys(&changes);
        if changes.is_empty() && imports.is_empty() {
            return Ok(());
        }
        let table_bytes = self.get_table_bytes();
        let (tables, byte_count) = self.write_tables(&changes, table_bytes)?;
        drop(changes);
        // This never waits for the compaction thread, which has a lower priority.
        for _ in 0..(byte_count * MERGED_BYTES_PER_COMMITTED_BYTE).div_ceil(table_bytes) {
            if self.get_lookup_depth() < MAX_LOOKUP_DEPTH || !self.run_step(false)? {
                break;
            }
        }
        let imported_tables: Vec<_> =
            imports.iter_mut().map(downcast_import).flat_map(LsmImport::take_tables).collect();
        retry_while_disk_is_full(|| {
            self.update_manifest(true, |manifest, claimed_run_ids| {
                manifest.add_imported_tables(&imported_tables, claimed_run_ids);
                if !tables.is_empty() {
                    let id = manifest.allocate_run_id();
                    manifest.runs.insert(0, Arc::new(Run { id, tables: tables.clone(), merge: None }));
                }
            })
        })
    }

    fn get_pending_reads(&self) -> Arc<PendingReads> {
        self.tables.pending_reads.clone()
    }

    fn start_import(&self) -> Box<dyn RowImport> {
        Box::new(LsmImport::new(self.tables.clone(), self.get_table_bytes(), self.import_bytes.clone()))
    }

    fn drop_ranges(&self, ranges: &[Range<Bytes>]) -> io::Result<()> {
        let mut occupied_ranges = Vec::new();
        for range in ranges {
            occupied_ranges.extend(self.snapshot().scan(&range.start..&range.end, 1)?.first().map(|_| range));
        }
        if occupied_ranges.is_empty() {
            return Ok(());
        }
        retry_while_disk_is_full(|| {
            self.update_manifest(true, |manifest, _| {
                for &range in &occupied_ranges {
                    manifest.dropped_ranges.add_range(range.clone(), self.tables.allocate_id());
                }
            })
        })
    }

    fn get_usage(&self) -> RowUsage {
        let manifest = self.get_visible_manifest();
        let dropped_bytes: u64 = manifest.list_tables().map(|file| file.get_dropped_bytes()).sum();
        RowUsage {
            live_bytes: manifest.get_byte_count() - dropped_bytes + self.import_bytes.load(Ordering::Relaxed),
            reclaimable_bytes: dropped_bytes + self.tables.get_obsolete_bytes(),
            merge_reserve_bytes: compute_merge_reserve(&manifest, self.get_table_bytes()),
        }
    }

    fn snapshot(&self) -> Arc<dyn RowSnapshot> {
        self.latest_snapshot.lock().clone()
    }

    fn check_corruption(&self) -> io::Result<()> {
        let corruption = self.latest_snapshot.lock().corruption.get().cloned();
        corruption.map_or(Ok(()), |description| Err(crate::CorruptionError::build_io_error(description)))
    }

    fn compact(&self) -> io::Result<bool> {
        let manifest = self.get_visible_manifest();
        self.read_tables(|| {
            manifest.list_tables().try_for_each(|file| manifest.dropped_ranges.count_dropped_rows(file))
        })?;
        drop(manifest);
        self.run_step(true)
    }

    fn adopt_cluster_version(&self, version: ClusterVersion) {
        self.has_newest_format.fetch_or(version >= ClusterVersion::RELEASE_0_4, Ordering::Relaxed);
    }

    fn request_erasure(&self) -> io::Result<()> {
        retry_while_disk_is_full(|| {
            self.update_manifest(false, |manifest, _| manifest.is_erasure_requested = true)
        })
    }
}
