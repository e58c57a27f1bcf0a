//! The pool of WAL files. Files keep their names when recycled; frames define their order.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{AlignedBuffer, DIRECT_IO_ALIGNMENT, Disk, DiskFile};

/// The directory of the files, relative to the data directory.
pub const DIRECTORY: &str = "wal";
/// A file with this suffix marks the file without it as incomplete.
const TEMPORARY_SUFFIX: &str = ".tmp";
/// Has [`TEMPORARY_SUFFIX`], so that the next start removes it.
pub const PROBE_PATH: &str = "wal/probe.tmp";
/// Zeroing uses small writes so that a concurrent commit does not queue behind a large one.
const ZEROING_CHUNK_BYTES: usize = 256 << 10;
/// Spare files that stay unused for this many maintenance calls are removed.
const SURPLUS_WINDOW_CALLS: u32 = 300;
const MAX_SPARE_TARGET: usize = 16;

/// A file name. It includes the length, which makes truncation detectable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub number: u64,
    pub length: usize,
}

impl FileName {
    pub fn get_path(&self) -> String {
        format!("{DIRECTORY}/{:08}-{}.log", self.number, self.length)
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (number, length) = name.strip_suffix(".log")?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, length: length.parse().ok()? })
    }
}

/// Creates the WAL directory if necessary, removes incomplete files and lists the others.
pub fn prepare_directory(disk: &dyn Disk) -> io::Result<Vec<FileName>> {
    disk.create_directory(DIRECTORY)?;
    for name in disk.list_files(DIRECTORY)? {
        if let Some(name) = name.strip_suffix(TEMPORARY_SUFFIX) {
            remove_incomplete_file(disk, &format!("{DIRECTORY}/{name}"))?;
        }
    }
    disk.sync_directory(DIRECTORY)?;
    Ok(disk.list_files(DIRECTORY)?.iter().filter_map(|name| FileName::parse_name(name)).collect())
}

/// Removes the file at `path` if it exists, and then its flag.
fn remove_incomplete_file(disk: &dyn Disk, path: &str) -> io::Result<()> {
    match disk.remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => disk.sync_directory(DIRECTORY)?,
    }
    disk.remove_file(&format!("{path}{TEMPORARY_SUFFIX}"))
}

/// The files of a log by role.
#[derive(Default)]
pub struct FileSets {
    /// Files with frames of the log, oldest first, each with the last sequence number in it.
    /// The newest is never released: the next frame and the marker refer to its last frame.
    pub live: VecDeque<(FileName, u64)>,
    /// Files that may be overwritten.
    pub spare: Vec<FileName>,
    /// Files that are retired or may hold evidence of corruption. They stay untouched until a new frame is durable.
    pub quarantined: Vec<FileName>,
    /// Files that are removed by the next maintenance call, even before a new frame is durable.
    pub obsolete: Vec<FileName>,
    /// Files with lower numbers are removed instead of recycled.
    pub first_reusable_number: u64,
    pub next_number: u64,
    /// Whether recovery has found a corrupt file.
    pub has_found_corruption: bool,
}

#[derive(Default)]
struct PoolState {
    files: FileSets,
    release_sequence: u64,
    has_committed: bool,
    /// Files acquired by the writer since the last maintenance call.
    acquired_count: usize,
    /// See [`super::WalQueue::set_min_available_bytes`].
    min_available_bytes: u64,
    window_call_count: u32,
    window_minimum_spare_count: usize,
}

impl PoolState {
    fn release_files(&mut self) {
        let FileSets { live, spare, quarantined, first_reusable_number, .. } = &mut self.files;
        while live.len() > 1
            && let Some((name, _)) =
                live.pop_front_if(|(_, last_sequence)| *last_sequence < self.release_sequence)
        {
            if name.number < *first_reusable_number { &mut *quarantined } else { &mut *spare }.push(name);
        }
    }

    fn take_removable_files(&mut self) -> Vec<FileName> {
        let mut removable = std::mem::take(&mut self.files.obsolete);
        if self.has_committed {
            removable.append(&mut self.files.quarantined);
        }
        let spare = &mut self.files.spare;
        self.window_minimum_spare_count = self.window_minimum_spare_count.min(spare.len());
        self.window_call_count += 1;
        if self.window_call_count == SURPLUS_WINDOW_CALLS {
            spare.sort_unstable_by_key(|name| name.length);
            removable.extend(spare.drain(spare.len() - self.window_minimum_spare_count.saturating_sub(1)..));
            self.window_call_count = 0;
            self.window_minimum_spare_count = spare.len();
        }
        removable
    }
}

/// No I/O happens while `state` is locked, so maintenance never blocks the writer.
pub struct FilePool {
    disk: Arc<dyn Disk>,
    file_bytes: usize,
    state: Mutex<PoolState>,
}

impl FilePool {
    pub fn new(disk: Arc<dyn Disk>, file_bytes: usize, files: FileSets) -> Self {
        let window_minimum_spare_count = files.spare.len();
        Self {
            disk,
            file_bytes: file_bytes.max(1).next_multiple_of(DIRECT_IO_ALIGNMENT),
            state: Mutex::new(PoolState { files, window_minimum_spare_count, ..PoolState::default() }),
        }
    }

    /// Opens a file of at least `frame_bytes`. Without a spare, it creates one and skips zeroing.
    pub fn acquire_file(&self, frame_bytes: usize) -> io::Result<(FileName, Arc<dyn DiskFile>)> {
        let mut state = self.state.lock();
        state.acquired_count += 1;
        let spare = &mut state.files.spare;
        let spare_name =
            spare.iter().rposition(|name| name.length >= frame_bytes).map(|index| spare.remove(index));
        drop(state);
        let name = match spare_name {
            Some(name) => name,
            None => self.create_file(frame_bytes.next_multiple_of(self.file_bytes), false)?,
        };
        Ok((name, self.disk.open_direct_file(&name.get_path())?))
    }

    /// Records that `name` durably holds the batches up to `last_sequence`.
    pub fn record_commit(&self, name: FileName, last_sequence: u64) {
        let mut state = self.state.lock();
        state.has_committed = true;
        state.files.live.pop_back_if(|(newest, _)| *newest == name);
        state.files.live.push_back((name, last_sequence));
        state.release_files();
    }

    pub fn release_before(&self, sequence: u64) {
        let mut state = self.state.lock();
        state.release_sequence = state.release_sequence.max(sequence);
        state.release_files();
    }

    /// Marks every existing file for removal once it is released.
    pub fn retire_files(&self) {
        let state = &mut *self.state.lock();
        state.files.first_reusable_number = state.files.next_number;
        state.files.quarantined.append(&mut state.files.spare);
    }

    pub fn has_found_corruption(&self) -> bool {
        self.state.lock().files.has_found_corruption
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.state.lock().files.live.iter().map(|(name, _)| name.length as u64).sum()
    }

    pub fn set_min_available_bytes(&self, byte_count: u64) {
        self.state.lock().min_available_bytes = byte_count;
    }

    /// Returns whether the writer should leave its file, which is oversized on a low disk.
    pub fn maintain_files(&self) -> io::Result<bool> {
        let available_bytes = self.disk.get_available_bytes()?;
        let mut state = self.state.lock();
        let mut removable = state.take_removable_files();
        let spare_bytes = available_bytes.checked_sub(state.min_available_bytes);
        let is_oversized = |name: &FileName| name.length > self.file_bytes;
        let needs_new_file =
            spare_bytes.is_none() && state.files.live.back().is_some_and(|(name, _)| is_oversized(name));
        if spare_bytes.is_none() {
            let spare = &mut state.files.spare;
            removable.extend(spare.extract_if(.., |name| is_oversized(name)));
            removable.extend(spare.drain(spare.len().min(1)..));
        }
        let spare_target = (2 * std::mem::take(&mut state.acquired_count)).clamp(1, MAX_SPARE_TARGET);
        let fitting_count =
            (spare_bytes.unwrap_or(0) / self.file_bytes as u64).min(MAX_SPARE_TARGET as u64) as usize;
        let missing_count = (spare_target.saturating_sub(state.files.spare.len()))
            .min(fitting_count.max(state.files.spare.is_empty().into()));
        drop(state);
        for name in &removable {
            self.disk.remove_file(&name.get_path())?;
        }
        if !removable.is_empty() {
            self.disk.sync_directory(DIRECTORY)?;
        }
        for _ in 0..missing_count {
            match self.create_file(self.file_bytes, true) {
                Ok(name) => self.state.lock().files.spare.push(name),
                // Spare files are an optimization; a checkpoint may release a file in time.
                Err(error) if error.kind() == io::ErrorKind::StorageFull => break,
                Err(error) => return Err(error),
            }
        }
        Ok(needs_new_file)
    }

    /// Creates a file, beside an empty flag file until it has its full length. A rename would look like an external
    /// change to [`crate::ExternalChanges`].
    fn create_file(&self, length: usize, should_zero: bool) -> io::Result<FileName> {
        let mut state = self.state.lock();
        let name = FileName { number: state.files.next_number, length };
        state.files.next_number += 1;
        drop(state);
        let (path, flag_path) = (name.get_path(), name.get_path() + TEMPORARY_SUFFIX);
        self.disk.create_file(&flag_path)?;
        self.disk.sync_directory(DIRECTORY)?;
        let allocate_file = || {
            let file = self.disk.create_file(&path)?;
            file.set_length(length as u64)?;
            if should_zero {
                write_zeros(&*self.disk.open_direct_file(&path)?, length)?;
            }
            Ok(file)
        };
        match allocate_file() {
            Ok(file) => file.sync()?,
            Err(error) => return remove_incomplete_file(&*self.disk, &path).and(Err(error)),
        }
        self.disk.remove_file(&flag_path)?;
        self.disk.sync_directory(DIRECTORY)?;
        Ok(name)
    }
}

/// Allocates the blocks of `file`, so that later commits change no filesystem metadata.
fn write_zeros(file: &dyn DiskFile, length: usize) -> io::Result<()> {
    let mut buffer = AlignedBuffer::default();
    let zeros = buffer.get_slice(length.min(ZEROING_CHUNK_BYTES));
    for offset in (0..length).step_by(zeros.len()) {
        file.write_all_at(&zeros[..zeros.len().min(length - offset)], offset as u64)?;
    }
    Ok(())
}
