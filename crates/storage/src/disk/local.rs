//! [`Disk`] on the local filesystem.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::{Disk, DiskFile, FileFingerprint, FileTimes, split_path};
use crate::descriptors::retry_descriptor_shortage;
use crate::device_errors::PathError;

const LOCK_FILE_NAME: &str = "LOCK";

/// A data directory, locked against other processes until this value is dropped.
#[derive(Debug)]
pub struct LocalDisk {
    root: PathBuf,
    _lock_file: File,
}

impl LocalDisk {
    /// Creates `data_directory` if necessary and locks it. Fails with `ResourceBusy` if it is locked.
    pub fn open(data_directory: impl AsRef<Path>) -> io::Result<Self> {
        let data_directory = data_directory.as_ref();
        let root = add_path(data_directory, create_root(data_directory))?;
        let lock_path = root.join(LOCK_FILE_NAME);
        let lock_file = add_path(&lock_path, File::create(&lock_path))?;
        match lock_file.try_lock() {
            Ok(()) => Ok(Self { root, _lock_file: lock_file }),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("data directory {} is locked by another process", root.display()),
            )),
            Err(TryLockError::Error(error)) => add_path(&lock_path, Err(error)),
        }
    }

    /// Returns the canonical path of the data directory.
    pub fn get_root(&self) -> &Path {
        &self.root
    }

    fn access_path<T>(&self, path: &str, operation: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.root.join(path);
        add_path(&path, retry_descriptor_shortage(|| operation(&path)))
    }

    fn open_with(
        &self,
        path: &str,
        open: impl Fn(&Path) -> io::Result<File>,
    ) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.access_path(path, open)?;
        Ok(Arc::new(LocalFile { file, path: self.root.join(path) }))
    }
}

/// Creates `directory` and its missing ancestors durably, and returns its canonical path.
fn create_root(directory: &Path) -> io::Result<PathBuf> {
    let missing_count = std::path::absolute(directory)?.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(directory)?;
    let root = directory.canonicalize()?;
    for parent in root.ancestors().skip(1).take(missing_count) {
        File::open(parent)?.sync_all()?;
    }
    Ok(root)
}

fn add_path<T>(path: &Path, result: io::Result<T>) -> io::Result<T> {
    result.map_err(|cause| io::Error::new(cause.kind(), PathError { path: path.to_owned(), cause }))
}

fn build_open_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true);
    options
}

#[cfg(target_os = "linux")]
fn bypass_page_cache(file: &File) -> io::Result<()> {
    use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl};
    // After a failed sync, Linux keeps the unwritten pages in the cache and marks them clean.
    fadvise(file, 0, None, Advice::DontNeed)?;
    match fcntl_setfl(file, fcntl_getfl(file)? | OFlags::DIRECT) {
        // `INVAL`: the filesystem lacks direct I/O. Buffered writes are equally durable.
        Ok(()) | Err(rustix::io::Errno::INVAL) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

#[cfg(not(target_os = "linux"))]
fn bypass_page_cache(_file: &File) -> io::Result<()> {
    Ok(())
}

impl Disk for LocalDisk {
    fn create_directory(&self, directory: &str) -> io::Result<()> {
        self.access_path(directory, |path| fs::create_dir_all(path))?;
        self.sync_directory(split_path(directory).0)
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(path, |path| build_open_options().create(true).truncate(true).open(path))
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(path, |path| build_open_options().open(path))
    }

    fn open_direct_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(path, |path| {
            let file = build_open_options().open(path)?;
            file.sync_data()?;
            bypass_page_cache(&file)?;
            Ok(file)
        })
    }

    fn rename_file(&self, source_path: &str, target_path: &str) -> io::Result<()> {
        self.access_path(source_path, |path| fs::rename(path, self.root.join(target_path)))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.access_path(path, |path| fs::remove_file(path))
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        self.access_path(directory, |path| {
            let mut names = Vec::new();
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                if entry.file_type()?.is_file() {
                    names.extend(entry.file_name().into_string().ok());
                }
            }
            names.sort_unstable();
            Ok(names)
        })
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.access_path(directory, |path| File::open(path)?.sync_all())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = self.access_path("", |path| Ok(rustix::fs::statvfs(path)?))?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn read_fingerprint(&self, path: &str) -> io::Result<FileFingerprint> {
        self.access_path(path, FileFingerprint::read_from_path)
    }

    fn read_times(&self, path: &str) -> io::Result<Option<FileTimes>> {
        self.access_path(path, FileTimes::read_from_path)
    }
}

struct LocalFile {
    file: File,
    path: PathBuf,
}

/// Fills `output` if that needs no I/O. Returns false otherwise, and on file systems that cannot tell.
#[cfg(target_os = "linux")]
pub(crate) fn read_cached_bytes(file: &File, output: &mut [u8], offset: u64) -> bool {
    let byte_count = output.len();
    let flags = rustix::io::ReadWriteFlags::NOWAIT;
    rustix::io::preadv2(file, &mut [io::IoSliceMut::new(output)], offset, flags) == Ok(byte_count)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_cached_bytes(_file: &File, _output: &mut [u8], _offset: u64) -> bool {
    false
}

impl DiskFile for LocalFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        add_path(&self.path, self.file.read_exact_at(buffer, offset))
    }

    fn try_read_at(&self, buffer: &mut [u8], offset: u64) -> bool {
        read_cached_bytes(&self.file, buffer, offset)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        add_path(&self.path, self.file.write_all_at(data, offset))
    }

    fn sync(&self) -> io::Result<()> {
        add_path(&self.path, self.file.sync_data())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(add_path(&self.path, self.file.metadata())?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        add_path(&self.path, self.file.set_len(length))
    }
}
