//! The freshness marker: the last synced WAL position, kept outside the data directory.
//!
//! A disk cannot show that it was rolled back. The marker survives a process crash but not a
//! reboot, so a WAL that contains the marker's position holds everything that the node promised.
//!
//! Containers and successive clusters can use one path, so its file has a record for each node of each cluster.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::MmapRaw;
use parking_lot::Mutex;
use tailwater_types::{ClusterId, NodeId, RunId, WalPosition};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// Holds one [`WalPosition`] until the machine reboots. It has a single writer.
pub trait FreshnessMarker: Send + Sync {
    /// Selects the marker of node `node_id` of cluster `cluster_id`. Call it before the other methods, and again
    /// only with the same arguments.
    ///
    /// Returns the marker's ID: the `run_id` of the first such call since the last reboot.
    fn select_owner(&self, cluster_id: ClusterId, node_id: NodeId, run_id: RunId) -> io::Result<RunId>;

    /// Tells the selected marker which data directory uses it. Copies of a directory have its `directory_id`, and an
    /// empty replacement has another. A change has the effect of a reboot, because a position says nothing about
    /// another directory's WAL.
    ///
    /// Returns the marker's ID, which is `run_id` after a change.
    fn select_directory(&self, directory_id: u64, run_id: RunId) -> io::Result<RunId>;

    /// Returns the position stored since the last reboot, if any.
    fn load_position(&self) -> Option<WalPosition>;

    /// Replaces the position, atomically with respect to a process crash.
    fn store_position(&self, position: WalPosition);

    /// Returns the *displaced* position, which the marker had when a directory that lacked it started. The directory
    /// that ends there may return. The default position stands for none, as after a reboot, and lets any return.
    /// A reboot or a change of the directory's ID discards it.
    fn load_displaced_position(&self) -> Option<WalPosition>;

    /// Replaces or discards the displaced position, atomically with respect to a process crash.
    fn store_displaced_position(&self, position: Option<WalPosition>);
}

/// A marker in process memory, for simulation and for platforms without a boot ID.
#[derive(Debug, Default)]
pub struct MemoryMarker {
    id: Mutex<Option<RunId>>,
    directory_id: Mutex<Option<u64>>,
    position: Mutex<Option<WalPosition>>,
    displaced_position: Mutex<Option<WalPosition>>,
}

impl MemoryMarker {
    /// Creates a marker without a position.
    pub fn new() -> Self {
        Self::default()
    }

    /// Discards the positions and the ID, as a reboot does.
    pub fn clear_position(&self) {
        *self.id.lock() = None;
        *self.position.lock() = None;
        *self.displaced_position.lock() = None;
    }
}

impl FreshnessMarker for MemoryMarker {
    fn select_owner(&self, _: ClusterId, _: NodeId, run_id: RunId) -> io::Result<RunId> {
        Ok(*self.id.lock().get_or_insert(run_id))
    }

    fn select_directory(&self, directory_id: u64, run_id: RunId) -> io::Result<RunId> {
        if self.directory_id.lock().replace(directory_id).is_some_and(|previous| previous != directory_id) {
            self.clear_position();
        }
        Ok(*self.id.lock().get_or_insert(run_id))
    }

    fn load_position(&self) -> Option<WalPosition> {
        *self.position.lock()
    }

    fn store_position(&self, position: WalPosition) {
        *self.position.lock() = Some(position);
    }

    fn load_displaced_position(&self) -> Option<WalPosition> {
        *self.displaced_position.lock()
    }

    fn store_displaced_position(&self, position: Option<WalPosition>) {
        *self.displaced_position.lock() = position;
    }
}

const FORMAT_VERSION: u64 = 1;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// One record of the marker file, in native byte order.
///
/// The first record has no owner. Earlier releases use only its fields up to `slots`.
#[repr(C)]
struct MarkerLayout {
    format_version: AtomicU64,
    boot_id_hash: AtomicU64,
    /// Zero: no position. Otherwise the position is in `slots[store_count % 2]`.
    store_count: AtomicU64,
    /// Pairs of sequence number and run ID.
    slots: [[AtomicU64; 2]; 2],
    /// A hash of the cluster ID and the node ID.
    owner_hash: AtomicU64,
    /// The result of [`FreshnessMarker::select_owner`].
    id: AtomicU64,
}

const RECORD_BYTES: usize = size_of::<MarkerLayout>();

impl MarkerLayout {
    fn load_position(&self) -> Option<WalPosition> {
        let store_count = self.store_count.load(Ordering::Acquire);
        let [sequence, run_id] = &self.slots[(store_count % 2) as usize];
        (store_count != 0).then(|| WalPosition {
            sequence: sequence.load(Ordering::Relaxed),
            run_id: RunId(run_id.load(Ordering::Relaxed)),
        })
    }

    fn store_position(&self, position: WalPosition) {
        let store_count = self.store_count.load(Ordering::Acquire) + 1;
        let [sequence, run_id] = &self.slots[(store_count % 2) as usize];
        sequence.store(position.sequence, Ordering::Relaxed);
        run_id.store(position.run_id.0, Ordering::Relaxed);
        self.store_count.store(store_count, Ordering::Release);
    }

    /// Unless the record is of the boot with `boot_id_hash`, discards its position and gives it the ID `id`.
    fn reset_after_reboot(&self, boot_id_hash: u64, id: RunId) {
        if self.boot_id_hash.load(Ordering::SeqCst) != boot_id_hash {
            self.store_count.store(0, Ordering::SeqCst);
            self.id.store(id.0, Ordering::SeqCst);
            self.boot_id_hash.store(boot_id_hash, Ordering::SeqCst);
        }
    }
}

/// Extends `file` with zeros to at least `min_record_count` records, and maps all of it.
fn map_records(file: &File, min_record_count: usize) -> io::Result<MmapRaw> {
    let length = file.metadata()?.len();
    // Unlike `set_len`, a write allocates the page, so a full tmpfs cannot raise SIGBUS.
    file.write_all_at(&vec![0; (min_record_count * RECORD_BYTES).saturating_sub(length as usize)], length)?;
    MmapRaw::map_raw(file)
}

fn get_records(mapping: &MmapRaw) -> &[MarkerLayout] {
    // SAFETY: the mapping is page-aligned and writable, and the slice neither exceeds nor outlives it.
    // The layout consists of atomics, for which every bit pattern is valid.
    unsafe { std::slice::from_raw_parts(mapping.as_ptr().cast(), mapping.len() / RECORD_BYTES) }
}

/// Runs the `fcntl` lock `command` with `lock_type` on the record at `index`.
fn change_record_lock(
    file: &File,
    index: usize,
    command: libc::c_int,
    lock_type: libc::c_short,
) -> io::Result<()> {
    let lock = libc::flock {
        l_type: lock_type,
        l_whence: libc::SEEK_SET as _,
        l_start: (index * RECORD_BYTES) as _,
        l_len: RECORD_BYTES as _,
        l_pid: 0,
    };
    // SAFETY: `file` is open, and a lock command reads only the `flock` that its argument points to.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &lock) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

/// A marker in a memory-mapped file. An update costs three stores and no system call.
#[derive(Debug)]
pub struct MappedMarker {
    file: File,
    /// Another descriptor of `file`. A mapping would keep its locks until some time after an `exec` or an exit.
    lock_file: File,
    boot_id_hash: u64,
    /// The mapping of `file`, and the index of the owner's record.
    selection: OnceLock<(MmapRaw, usize)>,
    /// The same for the record that has the directory's ID as its own, and the displaced position.
    directory_selection: OnceLock<(MmapRaw, usize)>,
}

impl MappedMarker {
    /// The usual `marker_directory`: a tmpfs on Linux.
    pub const DEFAULT_DIRECTORY: &str = "/dev/shm";

    /// Opens or creates the marker of `data_directory`, which the caller must have locked.
    pub fn open(marker_directory: &Path, data_directory: &Path) -> io::Result<Self> {
        let path = Self::get_path(marker_directory, data_directory)?;
        fs::read(BOOT_ID_PATH).and_then(|boot_id| Self::open_path(&path, &boot_id)).map_err(|error| {
            io::Error::new(error.kind(), format!("freshness marker {}: {error}", path.display()))
        })
    }

    /// Returns the marker file of `data_directory`. Removing it has the effect of a reboot.
    pub fn get_path(marker_directory: &Path, data_directory: &Path) -> io::Result<PathBuf> {
        let path_hash = xxh3_128(data_directory.canonicalize()?.as_os_str().as_bytes());
        Ok(marker_directory.join(format!("tailwater-{path_hash:032x}.marker")))
    }

    fn open_path(path: &Path, boot_id: &[u8]) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        let file = options.open(path)?;
        let metadata = file.metadata()?;
        if metadata.uid() != rustix::process::geteuid().as_raw() {
            let message = format!("file is owned by another user (UID {})", metadata.uid());
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        let marker = Self {
            file,
            lock_file: options.open(path)?,
            boot_id_hash: xxh3_64(boot_id),
            selection: OnceLock::new(),
            directory_selection: OnceLock::new(),
        };
        marker.run_exclusively(|| marker.initialize_layout())?;
        Ok(marker)
    }

    /// Runs `operation` while no other process extends the file or assigns a record.
    fn run_exclusively<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        change_record_lock(&self.lock_file, 0, libc::F_OFD_SETLKW, libc::F_WRLCK as _)?;
        let result = operation();
        change_record_lock(&self.lock_file, 0, libc::F_OFD_SETLK, libc::F_UNLCK as _).and(result)
    }

    fn initialize_layout(&self) -> io::Result<()> {
        let mapping = map_records(&self.file, 1)?;
        let layout = &get_records(&mapping)[0];
        match layout.format_version.load(Ordering::SeqCst) {
            0 | FORMAT_VERSION => layout.format_version.store(FORMAT_VERSION, Ordering::SeqCst),
            version => return Err(crate::error::build_version_error("file", version, FORMAT_VERSION)),
        }
        layout.reset_after_reboot(self.boot_id_hash, RunId::default());
        Ok(())
    }

    /// Finds or appends the record with `owner_hash`, and locks it until `self` is dropped.
    fn acquire_record(&self, owner_hash: u64, run_id: RunId) -> io::Result<(MmapRaw, usize)> {
        let mapping = map_records(&self.file, 1)?;
        let is_foreign = |record: &&MarkerLayout| record.owner_hash.load(Ordering::SeqCst) != owner_hash;
        let index = get_records(&mapping).iter().take_while(is_foreign).count();
        change_record_lock(&self.lock_file, index, libc::F_OFD_SETLK, libc::F_WRLCK as _).map_err(
            |error| {
                io::Error::new(
                    error.kind(),
                    format!("another process with this node.id may be using it: {error}"),
                )
            },
        )?;
        let mapping = map_records(&self.file, index + 1)?;
        let records = get_records(&mapping);
        records[index].owner_hash.store(owner_hash, Ordering::SeqCst);
        records[index].reset_after_reboot(self.boot_id_hash, run_id);
        // Only an earlier release stores this position, so it is later than that of any other record.
        if let Some(position) = records[0].load_position() {
            records[index].store_position(position);
            records[0].store_count.store(0, Ordering::SeqCst);
        }
        Ok((mapping, index))
    }

    fn get_layout(&self) -> &MarkerLayout {
        let (mapping, index) = self.selection.get().expect("select_owner precedes the use of a marker");
        &get_records(mapping)[*index]
    }

    /// Returns `None` before [`FreshnessMarker::select_directory`].
    fn get_directory_layout(&self) -> Option<&MarkerLayout> {
        self.directory_selection.get().map(|(mapping, index)| &get_records(mapping)[*index])
    }
}

impl FreshnessMarker for MappedMarker {
    fn select_owner(&self, cluster_id: ClusterId, node_id: NodeId, run_id: RunId) -> io::Result<RunId> {
        // The hash is never zero, as that of a record without an owner is.
        let owner_hash = xxh3_64(format!("{cluster_id} {node_id}").as_bytes()) | 1;
        if self.selection.get().is_none() {
            let selection = self.run_exclusively(|| self.acquire_record(owner_hash, run_id))?;
            self.selection.set(selection).expect("calls of select_owner do not overlap");
        }
        Ok(RunId(self.get_layout().id.load(Ordering::SeqCst)))
    }

    fn select_directory(&self, directory_id: u64, run_id: RunId) -> io::Result<RunId> {
        let layout = self.get_layout();
        let owner_hash = xxh3_64(&layout.owner_hash.load(Ordering::SeqCst).to_le_bytes()) | 1;
        let selection = self.run_exclusively(|| self.acquire_record(owner_hash, RunId(directory_id)))?;
        let (mapping, index) = self.directory_selection.get_or_init(|| selection);
        let saved_directory_id = &get_records(mapping)[*index].id;
        if saved_directory_id.load(Ordering::SeqCst) != directory_id {
            // The earlier ID must not resume a claim without the position that reveals a rollback.
            layout.id.store(run_id.0, Ordering::SeqCst);
            layout.store_count.store(0, Ordering::SeqCst);
            self.store_displaced_position(None);
            saved_directory_id.store(directory_id, Ordering::SeqCst);
        }
        Ok(RunId(layout.id.load(Ordering::SeqCst)))
    }

    fn load_position(&self) -> Option<WalPosition> {
        self.get_layout().load_position()
    }

    fn store_position(&self, position: WalPosition) {
        self.get_layout().store_position(position);
    }

    fn load_displaced_position(&self) -> Option<WalPosition> {
        self.get_directory_layout()?.load_position()
    }

    fn store_displaced_position(&self, position: Option<WalPosition>) {
        let layout = self.get_directory_layout().expect("select_directory precedes a displacement");
        match position {
            Some(position) => layout.store_position(position),
            None => layout.store_count.store(0, Ordering::SeqCst),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the marker of the cluster and node in `owner`, and its ID.
    fn select_marker(
        path: &Path,
        boot_id: &[u8],
        owner: (u64, u32),
        run_id: u64,
    ) -> io::Result<(MappedMarker, RunId)> {
        let marker = MappedMarker::open_path(path, boot_id)?;
        let id = marker.select_owner(ClusterId(owner.0), NodeId(owner.1), RunId(run_id))?;
        Ok((marker, id))
    }

    #[test]
    fn separate_owners_of_one_path() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let owners = [(1, 1), (1, 2), (2, 1)];
        let build_position = |sequence| WalPosition { sequence, run_id: RunId(sequence) };
        let mut markers = Vec::new();
        for (run_id, owner) in (1..).zip(owners) {
            let (marker, _) = select_marker(file.path(), b"boot", owner, run_id).unwrap();
            assert_eq!(marker.load_position(), None);
            marker.store_position(build_position(run_id));
            markers.push(marker);
        }
        select_marker(file.path(), b"boot", owners[0], 8).unwrap_err();
        drop(markers);
        for (run_id, owner) in (1..).zip(owners) {
            let (marker, id) = select_marker(file.path(), b"boot", owner, 8).unwrap();
            assert_eq!((marker.load_position(), id), (Some(build_position(run_id)), RunId(run_id)));
        }
        assert_eq!(select_marker(file.path(), b"reboot", owners[0], 9).unwrap().1, RunId(9));
    }

    #[test]
    fn retain_position_until_directory_changes() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let position = WalPosition { sequence: 5, run_id: RunId(6) };
        let start_run = |(directory_id, run_id)| {
            let (marker, _) = select_marker(file.path(), b"boot", (1, 1), run_id).unwrap();
            let state =
                (marker.select_directory(directory_id, RunId(run_id)).unwrap().0, marker.load_position());
            marker.store_position(position);
            state
        };
        let states = [(0, 1), (0, 2), (9, 3), (9, 4), (0, 5)].map(start_run);
        assert_eq!(states, [(1, None), (1, Some(position)), (3, None), (3, Some(position)), (5, None)]);
    }

    #[test]
    fn retain_displaced_position_until_reboot_or_change_of_directory() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let position = Some(WalPosition { sequence: 5, run_id: RunId(6) });
        let start_run = |(boot_id, directory_id): (&[u8], u64)| {
            let (marker, _) = select_marker(file.path(), boot_id, (1, 1), 1).unwrap();
            marker.select_directory(directory_id, RunId(1)).unwrap();
            let saved_position = marker.load_displaced_position();
            marker.store_displaced_position(position);
            assert_eq!(marker.load_position(), None);
            saved_position
        };
        let positions = [(&b"a"[..], 1), (b"a", 1), (b"a", 2), (b"b", 2)].map(start_run);
        assert_eq!(positions, [None, position, None, None]);
    }

    #[test]
    fn release_lock_before_mapping() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let _mapping = select_marker(file.path(), b"boot", (1, 1), 1).unwrap().0.selection.take();
        select_marker(file.path(), b"boot", (1, 1), 2).unwrap();
    }

    #[test]
    fn give_position_of_earlier_release_to_first_owner() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), [1, xxh3_64(b"boot"), 1, 0, 0, 5, 6].map(u64::to_ne_bytes).concat()).unwrap();
        let load_position = |owner| select_marker(file.path(), b"boot", owner, 7).unwrap().0.load_position();
        let position = Some(WalPosition { sequence: 5, run_id: RunId(6) });
        assert_eq!([(1, 1), (1, 2), (1, 1)].map(load_position), [position, None, position]);
    }

    #[test]
    fn retain_position_until_boot_id_changes() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("marker");
        let open_marker = |boot_id: &[u8]| select_marker(&path, boot_id, (1, 1), 1).unwrap().0;
        assert_eq!(open_marker(b"first").load_position(), None);
        for sequence in 1..4 {
            let position = WalPosition { sequence, run_id: RunId(sequence + 7) };
            open_marker(b"first").store_position(position);
            assert_eq!(open_marker(b"first").load_position(), Some(position));
        }
        assert_eq!(open_marker(b"second").load_position(), None);
    }

    #[test]
    fn reject_unknown_format_version() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("marker");
        fs::write(&path, [9; size_of::<MarkerLayout>()]).unwrap();
        let error = MappedMarker::open_path(&path, b"boot").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::Unsupported);
    }
}
