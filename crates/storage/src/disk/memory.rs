//! A deterministic in-memory [`Disk`] with fault injection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::memory_file::FileContent;
use super::{DIRECT_IO_ALIGNMENT, Disk, DiskFile, FileFingerprint, FileTimes, split_path};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

/// A class of operations for [`MemoryDisk::inject_error`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskOperation {
    /// Reading a file.
    Read,
    /// Writing, resizing, creating, renaming or removing a file.
    Write,
    /// Syncing a file or directory.
    Sync,
    /// Any of the above.
    Any,
}

type Inode = Arc<Mutex<FileContent>>;
type Namespace = BTreeMap<String, Inode>;

/// An atomic change to one directory.
#[derive(Clone)]
struct DirectoryChange {
    directory: String,
    removed_path: Option<String>,
    added_file: Option<(String, Inode)>,
}

impl DirectoryChange {
    fn apply_to(&self, namespace: &mut Namespace) {
        if let Some(path) = &self.removed_path {
            namespace.remove(path);
        }
        namespace.extend(self.added_file.clone());
    }
}

#[derive(Clone)]
struct BadSector {
    inode: Inode,
    offset: u64,
    remaining_failure_count: u64,
}

#[derive(Clone, Default)]
struct State {
    directories: BTreeSet<String>,
    visible: Namespace,
    durable: Namespace,
    unsynced: Vec<DirectoryChange>,
    /// Handles opened before the last power loss are invalid.
    power_loss_count: u64,
    capacity_bytes: Option<u64>,
    /// The failing operation class, and how many such operations succeed first.
    fault: Option<(DiskOperation, u64)>,
    injected_error_count: u64,
    bad_sectors: Vec<BadSector>,
    last_inode_number: u64,
    /// That of all files. Writes do not advance it.
    change_time: Duration,
}

impl State {
    fn assign_inode_number(&mut self, inode: &Inode) {
        self.last_inode_number += 1;
        inode.lock().inode_number = self.last_inode_number;
    }

    fn check_fault(&mut self, operation: DiskOperation) -> io::Result<()> {
        match &mut self.fault {
            Some((class, _)) if *class != operation && *class != DiskOperation::Any => {}
            Some((_, 0)) => {
                self.injected_error_count += 1;
                return Err(io::Error::other(format!("injected {operation:?} error")));
            }
            Some((_, success_count)) => *success_count -= 1,
            None => {}
        }
        Ok(())
    }

    fn check_directory(&self, directory: &str) -> io::Result<()> {
        let exists = directory.is_empty() || self.directories.contains(directory);
        exists.then_some(()).ok_or_else(|| build_not_found_error(directory))
    }

    fn find_inode(&self, path: &str) -> io::Result<Inode> {
        self.visible.get(path).cloned().ok_or_else(|| build_not_found_error(path))
    }

    fn change_directory(
        &mut self,
        directory: &str,
        removed_path: Option<&str>,
        added_file: Option<(&str, Inode)>,
    ) {
        let change = DirectoryChange {
            directory: directory.to_owned(),
            removed_path: removed_path.map(str::to_owned),
            added_file: added_file.map(|(path, inode)| (path.to_owned(), inode)),
        };
        change.apply_to(&mut self.visible);
        self.unsynced.push(change);
    }

    fn get_used_bytes(&self) -> u64 {
        self.visible.values().map(|inode| inode.lock().get_bytes().len() as u64).sum()
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.unwrap_or(DEFAULT_CAPACITY_BYTES).saturating_sub(self.get_used_bytes())
    }
}

fn build_not_found_error(path: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{path}: no such file or directory"))
}

/// An in-memory disk that distinguishes synced from unsynced changes. Share it in an `Arc`.
#[derive(Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<State>>,
}

impl MemoryDisk {
    /// Creates an empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Like [`Self::create_snapshot`], but each file gets another fingerprint, as with `cp -a`.
    pub fn copy_files(&self) -> Self {
        let copy = self.create_snapshot();
        let inodes: Vec<_> = copy.state.lock().visible.values().cloned().collect();
        inodes.iter().for_each(|inode| copy.state.lock().assign_inode_number(inode));
        copy
    }

    /// Advances the change time of each file, as `chown -R` or a restore over the existing files does.
    pub fn advance_change_times(&self) {
        self.state.lock().change_time += Duration::from_secs(1);
    }

    /// Returns an independent disk on which the currently visible files are durable. They keep their fingerprints,
    /// as in a snapshot below the file system.
    pub fn create_snapshot(&self) -> Self {
        let state = self.state.lock();
        let copy_file = |(path, inode): (&String, &Inode)| {
            let mut content = inode.lock().clone();
            content.sync();
            (path.clone(), Arc::new(Mutex::new(content)))
        };
        let files: Namespace = state.visible.iter().map(copy_file).collect();
        let copy = State {
            directories: state.directories.clone(),
            visible: files.clone(),
            durable: files,
            capacity_bytes: state.capacity_bytes,
            last_inode_number: state.last_inode_number,
            change_time: state.change_time,
            ..State::default()
        };
        Self { state: Arc::new(Mutex::new(copy)) }
    }

    /// Keeps an arbitrary subset of the unsynced directory changes and 512-byte sectors, which
    /// models dropped, torn and reordered writes. Invalidates open files and clears injected errors.
    pub fn lose_power(&self, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let state = &mut *self.state.lock();
        for change in state.unsynced.drain(..) {
            if random.random_bool(0.5) {
                change.apply_to(&mut state.durable);
            }
        }
        for inode in state.durable.values() {
            inode.lock().lose_power(&mut random);
        }
        state.visible = state.durable.clone();
        state.power_loss_count += 1;
        state.fault = None;
    }

    /// Lets `success_count` more operations of class `operation` succeed, then fails all of them
    /// without effect until [`Self::clear_errors`] or [`Self::lose_power`].
    pub fn inject_error(&self, operation: DiskOperation, success_count: u64) {
        self.state.lock().fault = Some((operation, success_count));
    }

    /// Fails the next `failure_count` reads that include byte `offset` of the file at `path` with EIO.
    pub fn inject_bad_sector(&self, path: &str, offset: u64, failure_count: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        let inode = state.find_inode(path)?;
        state.bad_sectors.push(BadSector { inode, offset, remaining_failure_count: failure_count });
        Ok(())
    }

    /// Cancels [`Self::inject_error`] and [`Self::inject_bad_sector`].
    pub fn clear_errors(&self) {
        let mut state = self.state.lock();
        state.fault = None;
        state.bad_sectors.clear();
    }

    /// Returns how many operations have failed because of [`Self::inject_error`].
    pub fn get_injected_error_count(&self) -> u64 {
        self.state.lock().injected_error_count
    }

    /// Makes writes that would grow the disk beyond `capacity_bytes` fail with `StorageFull`.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = Some(capacity_bytes);
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    /// Inverts bit `bit_index` of the file at `path`, and syncs the file.
    pub fn flip_bit(&self, path: &str, bit_index: u64) -> io::Result<()> {
        let inode = self.state.lock().find_inode(path)?;
        let mut content = inode.lock();
        let offset = (bit_index / 8) as usize;
        let byte = *content.get_bytes().get(offset).ok_or(io::ErrorKind::UnexpectedEof)?;
        content.write_at(&[byte ^ (1 << (bit_index % 8))], offset);
        content.sync();
        Ok(())
    }

    fn open_handle(&self, path: &str, alignment: usize) -> io::Result<Arc<dyn DiskFile>> {
        let state = self.state.lock();
        Ok(Arc::new(MemoryFile {
            disk_state: Arc::clone(&self.state),
            inode: state.find_inode(path)?,
            power_loss_count: state.power_loss_count,
            alignment,
        }))
    }
}

impl Disk for MemoryDisk {
    fn create_directory(&self, directory: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        state.check_fault(DiskOperation::Write)?;
        state.check_directory(split_path(directory).0)?;
        state.directories.insert(directory.to_owned());
        Ok(())
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let directory = split_path(path).0;
        let mut state = self.state.lock();
        state.check_fault(DiskOperation::Write)?;
        state.check_directory(directory)?;
        match state.visible.get(path) {
            Some(inode) => inode.lock().set_length(0),
            None => {
                let inode = Inode::default();
                state.assign_inode_number(&inode);
                state.change_directory(directory, None, Some((path, inode)));
            }
        }
        drop(state);
        self.open_file(path)
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_handle(path, 1)
    }

    fn open_direct_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.open_handle(path, DIRECT_IO_ALIGNMENT)?;
        file.sync()?;
        Ok(file)
    }

    fn rename_file(&self, source_path: &str, target_path: &str) -> io::Result<()> {
        let directory = split_path(source_path).0;
        assert_eq!(directory, split_path(target_path).0, "rename across directories");
        let mut state = self.state.lock();
        state.check_fault(DiskOperation::Write)?;
        let inode = state.find_inode(source_path)?;
        state.change_directory(directory, Some(source_path), Some((target_path, inode)));
        Ok(())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        state.check_fault(DiskOperation::Write)?;
        state.find_inode(path)?;
        state.change_directory(split_path(path).0, Some(path), None);
        Ok(())
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let state = self.state.lock();
        state.check_directory(directory)?;
        let paths = state.visible.keys().map(|path| split_path(path));
        Ok(paths.filter(|(parent, _)| *parent == directory).map(|(_, name)| name.to_owned()).collect())
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.check_fault(DiskOperation::Sync)?;
        state.check_directory(directory)?;
        for change in state.unsynced.extract_if(.., |change| change.directory == directory) {
            change.apply_to(&mut state.durable);
        }
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.state.lock().get_available_bytes())
    }

    fn read_fingerprint(&self, path: &str) -> io::Result<FileFingerprint> {
        let inode_number = self.state.lock().find_inode(path)?.lock().inode_number;
        Ok(FileFingerprint { inode_number: Some(inode_number), ..FileFingerprint::default() })
    }

    fn read_times(&self, path: &str) -> io::Result<Option<FileTimes>> {
        let state = self.state.lock();
        state.check_directory(path).or_else(|_| state.find_inode(path).map(drop))?;
        Ok(Some(FileTimes { modification_time: Duration::ZERO, change_time: state.change_time }))
    }
}

struct MemoryFile {
    disk_state: Arc<Mutex<State>>,
    inode: Inode,
    power_loss_count: u64,
    alignment: usize,
}

impl MemoryFile {
    /// Runs `action` unless `operation` must fail or the file cannot grow to `minimum_length`.
    fn access_content<T>(
        &self,
        operation: DiskOperation,
        minimum_length: u64,
        action: impl FnOnce(&mut FileContent) -> T,
    ) -> io::Result<T> {
        let mut state = self.disk_state.lock();
        if state.power_loss_count != self.power_loss_count {
            return Err(io::Error::other("file was opened before a power loss"));
        }
        state.check_fault(operation)?;
        let growth_bytes = minimum_length.saturating_sub(self.get_length()?);
        if growth_bytes > 0 && growth_bytes > state.get_available_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(action(&mut self.inode.lock()))
    }

    fn assert_alignment(&self, buffer: &[u8], offset: u64) {
        let combined_bits = buffer.as_ptr().addr() | buffer.len() | offset as usize;
        assert!(
            combined_bits.is_multiple_of(self.alignment),
            "unaligned direct I/O of {} bytes at offset {offset}",
            buffer.len(),
        );
    }
}

impl DiskFile for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.assert_alignment(buffer, offset);
        for sector in &mut self.disk_state.lock().bad_sectors {
            if Arc::ptr_eq(&sector.inode, &self.inode)
                && (offset..offset + buffer.len() as u64).contains(&sector.offset)
                && sector.remaining_failure_count > 0
            {
                sector.remaining_failure_count -= 1;
                return Err(io::Error::from_raw_os_error(libc::EIO));
            }
        }
        self.access_content(DiskOperation::Read, 0, |content| {
            let source = content.get_bytes().get(offset as usize..).unwrap_or_default();
            buffer.copy_from_slice(source.get(..buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
            Ok(())
        })?
    }

    /// Misses at a fifth of the offsets, so that callers take both of their paths. Leaves faults to blocking reads.
    fn try_read_at(&self, buffer: &mut [u8], offset: u64) -> bool {
        let state = self.disk_state.lock();
        let is_cached = state.fault.is_none() && state.bad_sectors.is_empty() && offset % 5 != 4;
        drop(state);
        is_cached && self.read_exact_at(buffer, offset).is_ok()
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.assert_alignment(data, offset);
        let end = offset.checked_add(data.len() as u64).ok_or(io::ErrorKind::FileTooLarge)?;
        self.access_content(DiskOperation::Write, end, |content| content.write_at(data, offset as usize))
    }

    fn sync(&self) -> io::Result<()> {
        self.access_content(DiskOperation::Sync, 0, FileContent::sync)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.inode.lock().get_bytes().len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.access_content(DiskOperation::Write, length, |content| content.set_length(length as usize))
    }
}
