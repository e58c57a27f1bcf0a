//! Blocking file access, rooted at the data directory.

mod aligned;
mod fingerprint;
mod local;
mod memory;
mod memory_file;

use std::io;
use std::sync::Arc;

pub use aligned::{AlignedBuffer, DIRECT_IO_ALIGNMENT};
pub use fingerprint::{FileFingerprint, FileTimes};
pub use local::LocalDisk;
pub(crate) use local::read_cached_bytes;
pub use memory::{DiskOperation, MemoryDisk};

/// A directory tree. Paths are relative and `/`-separated; `""` is the root.
///
/// Creating, renaming or removing a file is durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    /// Durably creates `directory` unless it exists. Its parent must exist.
    fn create_directory(&self, directory: &str) -> io::Result<()>;

    /// Creates an empty file for reading and writing, or truncates an existing one.
    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Syncs and opens an existing file, bypassing the page cache where the filesystem allows it.
    ///
    /// Offsets, lengths and buffer addresses must be multiples of [`DIRECT_IO_ALIGNMENT`].
    fn open_direct_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Atomically renames a file within one directory, replacing any file at `target_path`.
    fn rename_file(&self, source_path: &str, target_path: &str) -> io::Result<()>;

    /// Removes a file. Open handles remain readable.
    fn remove_file(&self, path: &str) -> io::Result<()>;

    /// Returns the sorted names, without `directory`, of the regular files in `directory`.
    fn list_files(&self, directory: &str) -> io::Result<Vec<String>>;

    /// Makes earlier creations, renames and removals in `directory` durable.
    fn sync_directory(&self, directory: &str) -> io::Result<()>;

    /// Returns the free space of the filesystem.
    fn get_available_bytes(&self) -> io::Result<u64>;

    /// Returns what distinguishes the file at `path` from its copies.
    fn read_fingerprint(&self, path: &str) -> io::Result<FileFingerprint>;

    /// Returns the times of the file or directory at `path`, or `None` unless the file system is known to preserve them.
    fn read_times(&self, path: &str) -> io::Result<Option<FileTimes>>;

    /// Returns the content of a file, or `None` if it does not exist.
    fn read_file(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut content = vec![0; usize::try_from(file.get_length()?).map_err(io::Error::other)?];
        file.read_exact_at(&mut content, 0)?;
        Ok(Some(content))
    }

    /// Atomically and durably creates or replaces the file at `path`.
    fn replace_file(&self, path: &str, content: &[u8]) -> io::Result<()> {
        let temporary_path = format!("{path}.tmp");
        self.create_file(&temporary_path)?.write_and_sync(content, 0)?;
        self.rename_file(&temporary_path, path)?;
        self.sync_directory(split_path(path).0)
    }
}

/// An open file.
pub trait DiskFile: Send + Sync {
    /// Fills `buffer` from `offset`, or fails with `UnexpectedEof`.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Like [`Self::read_exact_at`], but returns false instead of waiting for I/O or reporting an error.
    fn try_read_at(&self, buffer: &mut [u8], offset: u64) -> bool;

    /// Writes all of `data` at `offset`, extending the file if necessary.
    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()>;

    /// Makes the content and length durable. After an error, unsynced content is undefined.
    fn sync(&self) -> io::Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Truncates the file or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Writes `data` at `offset` and makes it durable.
    fn write_and_sync(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(data, offset)?;
        self.sync()
    }
}

/// Splits `path` into its directory and file name.
fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}
