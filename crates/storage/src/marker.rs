//! The freshness marker: the last synced WAL position, kept outside the data directory.
//!
//! A disk cannot show that it was rolled back. The marker survives a process crash but not a
//! reboot, so a WAL that contains the marker's position holds everything that the node promised.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::MmapRaw;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_types::RunId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// The last batch of a group commit. Run IDs are random, so it also identifies the WAL.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WalPosition {
    /// The batch's sequence number. Zero precedes all batches.
    pub sequence: u64,
    /// The process run that wrote the batch.
    pub run_id: RunId,
}

/// Holds one [`WalPosition`] until the machine reboots. It has a single writer.
pub trait FreshnessMarker: Send + Sync {
    /// Returns the position stored since the last reboot, if any.
    fn load_position(&self) -> Option<WalPosition>;

    /// Replaces the position, atomically with respect to a process crash.
    fn store_position(&self, position: WalPosition);
}

/// A marker in process memory, for simulation and for platforms without a boot ID.
#[derive(Debug, Default)]
pub struct MemoryMarker {
    position: Mutex<Option<WalPosition>>,
}

impl MemoryMarker {
    /// Creates a marker without a position.
    pub fn new() -> Self {
        Self::default()
    }

    /// Discards the position, as a reboot does.
    pub fn clear_position(&self) {
        *self.position.lock() = None;
    }
}

impl FreshnessMarker for MemoryMarker {
    fn load_position(&self) -> Option<WalPosition> {
        *self.position.lock()
    }

    fn store_position(&self, position: WalPosition) {
        *self.position.lock() = Some(position);
    }
}

const FORMAT_VERSION: u64 = 1;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// The content of the marker file, in native byte order.
#[repr(C)]
struct MarkerLayout {
    format_version: AtomicU64,
    boot_id_hash: AtomicU64,
    /// Zero: no position. Otherwise the position is in `slots[store_count % 2]`.
    store_count: AtomicU64,
    /// Pairs of sequence number and run ID.
    slots: [[AtomicU64; 2]; 2],
}

/// A marker in a memory-mapped file. An update costs three stores and no system call.
#[derive(Debug)]
pub struct MappedMarker {
    mapping: MmapRaw,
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
        if metadata.len() < size_of::<MarkerLayout>() as u64 {
            // Unlike `set_len`, a write allocates the page, so a full tmpfs cannot raise SIGBUS.
            file.write_all_at(&[0; size_of::<MarkerLayout>()], 0)?;
        }
        let mapping = memmap2::MmapOptions::new().len(size_of::<MarkerLayout>()).map_raw(&file)?;
        let marker = Self { mapping };
        marker.initialize_layout(xxh3_64(boot_id))?;
        Ok(marker)
    }

    fn initialize_layout(&self, boot_id_hash: u64) -> io::Result<()> {
        let layout = self.get_layout();
        match layout.format_version.load(Ordering::SeqCst) {
            0 | FORMAT_VERSION => layout.format_version.store(FORMAT_VERSION, Ordering::SeqCst),
            version => return Err(crate::error::build_version_error("file", version, FORMAT_VERSION)),
        }
        if layout.boot_id_hash.load(Ordering::SeqCst) != boot_id_hash {
            layout.store_count.store(0, Ordering::SeqCst);
            layout.boot_id_hash.store(boot_id_hash, Ordering::SeqCst);
        }
        Ok(())
    }

    fn get_layout(&self) -> &MarkerLayout {
        // SAFETY: the mapping is page-aligned, writable, as long as `MarkerLayout` and lives as long
        // as `self`. The layout consists of atomics, for which every bit pattern is valid.
        unsafe { &*self.mapping.as_ptr().cast() }
    }
}

impl FreshnessMarker for MappedMarker {
    fn load_position(&self) -> Option<WalPosition> {
        let layout = self.get_layout();
        let store_count = layout.store_count.load(Ordering::Acquire);
        let [sequence, run_id] = &layout.slots[(store_count % 2) as usize];
        (store_count != 0).then(|| WalPosition {
            sequence: sequence.load(Ordering::Relaxed),
            run_id: RunId(run_id.load(Ordering::Relaxed)),
        })
    }

    fn store_position(&self, position: WalPosition) {
        let layout = self.get_layout();
        let store_count = layout.store_count.load(Ordering::Acquire) + 1;
        let [sequence, run_id] = &layout.slots[(store_count % 2) as usize];
        sequence.store(position.sequence, Ordering::Relaxed);
        run_id.store(position.run_id.0, Ordering::Relaxed);
        layout.store_count.store(store_count, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retain_position_until_boot_id_changes() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("marker");
        let open_marker = |boot_id: &[u8]| MappedMarker::open_path(&path, boot_id).unwrap();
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
