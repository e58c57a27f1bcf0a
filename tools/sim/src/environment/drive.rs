//! A data directory: files and a row store that fail, crash and roll back together.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tailwater_storage::{
    Disk, DiskOperation, FreshnessMarker, MemoryDisk, MemoryMarker, MemoryRowStore, RowChange, RowImport,
    RowSnapshot, RowStore, RowUsage, WalPosition,
};
use tailwater_types::{Bytes, ClusterId, NodeId, RunId};

pub(crate) const HOT_DIRECTORY: &str = "hot";

#[derive(Default)]
pub(crate) struct Drive {
    pub files: Arc<MemoryDisk>,
    rows: MemoryRowStore,
    /// Every file that a fault has corrupted.
    pub corrupt_paths: Mutex<Vec<String>>,
    /// The machine's `empty_start_count` after the last start on this drive without an identity.
    pub empty_start_index: AtomicU64,
    /// The process crashes when the files' count of injected errors reaches this. Zero: never.
    crash_error_count: AtomicU64,
}

impl Drive {
    /// Returns a snapshot from below the file system, which no fingerprint reveals.
    pub fn create_snapshot(&self) -> Self {
        let files = Arc::new(self.files.create_snapshot());
        files.set_capacity(u64::MAX);
        let corrupt_paths = Mutex::new(self.corrupt_paths.lock().clone());
        let empty_start_index = self.empty_start_index.load(Ordering::Relaxed).into();
        Self { files, rows: self.rows.copy_contents(), corrupt_paths, empty_start_index, ..Self::default() }
    }

    /// Returns a copy of each file, which has another fingerprint.
    pub fn copy_files(&self) -> Self {
        let snapshot = self.create_snapshot();
        Self { files: Arc::new(snapshot.files.copy_files()), ..snapshot }
    }

    /// Returns what remains after the server has quarantined a corrupt row store.
    pub fn copy_identity(&self) -> Self {
        let (source, copy) = (self.files.create_snapshot(), Self::default());
        for path in source.list_files("").expect("no error is injected") {
            let content = source.read_file(&path).expect("no error is injected").unwrap_or_default();
            copy.files.replace_file(&path, &content).expect("no error is injected");
        }
        copy
    }

    /// The node notices corruption in a hot file only when it reads the corrupt bytes.
    pub fn has_corrupt_hot_file(&self) -> bool {
        self.corrupt_paths
            .lock()
            .iter()
            .any(|path| path.starts_with(HOT_DIRECTORY) && self.files.open_file(path).is_ok())
    }

    /// Lets `operation_count` more operations succeed. The next one has no effect and kills the process.
    pub fn set_crash_point(&self, operation_count: u64) {
        self.files.inject_error(DiskOperation::Any, operation_count);
        self.crash_error_count.store(self.files.get_injected_error_count() + 1, Ordering::Relaxed);
    }

    pub fn has_crash_point(&self) -> bool {
        self.crash_error_count.load(Ordering::Relaxed) > 0
    }

    pub fn has_reached_crash_point(&self) -> bool {
        self.has_crash_point()
            && self.files.get_injected_error_count() >= self.crash_error_count.load(Ordering::Relaxed)
    }

    pub fn fail_all_operations(&self) {
        self.crash_error_count.store(0, Ordering::Relaxed);
        self.files.inject_error(DiskOperation::Any, 0);
    }

    pub fn clear_errors(&self) {
        self.crash_error_count.store(0, Ordering::Relaxed);
        self.files.clear_errors();
    }

    /// Drops, tears or keeps each unsynced write of a process that has exited.
    pub fn lose_unsynced_writes(&self, seed: u64) {
        self.files.lose_power(seed);
        self.fail_all_operations();
    }

    /// Counts as one write, so that errors and crash points also apply outside the files.
    fn check_write(&self) -> io::Result<()> {
        self.files.create_directory("rows")
    }

    /// Returns `marker`, with a possible crash point between a WAL sync and the marker's update.
    pub fn wrap_marker(self: &Arc<Self>, marker: Arc<MemoryMarker>) -> Arc<dyn FreshnessMarker> {
        Arc::new(InterruptibleMarker { drive: self.clone(), marker })
    }
}

impl RowStore for Drive {
    fn commit_with_imports(
        &self,
        changes: Vec<RowChange>,
        imports: Vec<Box<dyn RowImport>>,
    ) -> io::Result<()> {
        self.check_write()?;
        self.rows.commit_with_imports(changes, imports)?;
        self.check_write()
    }

    fn start_import(&self) -> Box<dyn RowImport> {
        self.rows.start_import()
    }

    fn snapshot(&self) -> Arc<dyn RowSnapshot> {
        self.rows.snapshot()
    }

    fn drop_ranges(&self, ranges: &[Range<Bytes>]) -> io::Result<()> {
        self.check_write()?;
        self.rows.drop_ranges(ranges)?;
        self.check_write()
    }

    fn get_usage(&self) -> RowUsage {
        self.rows.get_usage()
    }

    fn compact(&self) -> io::Result<bool> {
        self.rows.compact()
    }
}

struct InterruptibleMarker {
    drive: Arc<Drive>,
    marker: Arc<MemoryMarker>,
}

impl FreshnessMarker for InterruptibleMarker {
    fn select_owner(&self, cluster_id: ClusterId, node_id: NodeId, run_id: RunId) -> io::Result<RunId> {
        self.marker.select_owner(cluster_id, node_id, run_id)
    }

    fn select_directory(&self, directory_id: u64, run_id: RunId) -> io::Result<RunId> {
        self.marker.select_directory(directory_id, run_id)
    }

    fn load_position(&self) -> Option<WalPosition> {
        self.marker.load_position()
    }

    fn store_position(&self, position: WalPosition) {
        if !self.drive.has_crash_point() || self.drive.check_write().is_ok() {
            self.marker.store_position(position);
        }
    }

    fn load_displaced_position(&self) -> Option<WalPosition> {
        self.marker.load_displaced_position()
    }

    fn store_displaced_position(&self, position: Option<WalPosition>) {
        self.marker.store_displaced_position(position);
    }
}
