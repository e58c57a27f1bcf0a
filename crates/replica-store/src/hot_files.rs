//! Names, reads and appends of hot files.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tailwater_storage::{
    AlignedBuffer, DIRECT_IO_ALIGNMENT, Disk, DiskFile, PendingReads, retry_device_error,
    retry_while_disk_is_full,
};

use crate::StoreError;
use crate::corruption::CorruptSegments;
use crate::layout::{FileId, FragmentId};

pub(crate) const HOT_DIRECTORY: &str = "hot";
const FILE_SUFFIX: &str = ".hot";
/// Most hot files that are kept open for reading.
const MAX_OPEN_FILE_COUNT: usize = 256;
/// Size of one write call.
const WRITE_BYTES: usize = 1 << 20;
/// Most unsynced bytes in a hot file. It bounds the burst that a WAL sync can queue behind.
const MAX_UNSYNCED_BYTES: u64 = 8 << 20;
/// Each commit's appends start on a new page, so that a torn write cannot corruption committed bytes.
const PAGE_BYTES: u64 = DIRECT_IO_ALIGNMENT as u64;

pub(crate) fn get_file_path(file_id: FileId) -> String {
    format!("{HOT_DIRECTORY}/{file_id:016x}{FILE_SUFFIX}")
}

pub(crate) fn parse_file_name(name: &str) -> Option<FileId> {
    FileId::from_str_radix(name.strip_suffix(FILE_SUFFIX)?, 16).ok()
}

/// Reads hot files through a bounded cache of open files.
pub(crate) struct HotFiles {
    pub disk: Arc<dyn Disk>,
    pub corrupt_segments: CorruptSegments,
    /// Shared with the row store.
    pub pending_reads: Arc<PendingReads>,
    /// The most recently used file is first.
    open_files: Mutex<VecDeque<(FileId, Arc<dyn DiskFile>)>>,
}

impl HotFiles {
    pub(crate) fn new(disk: Arc<dyn Disk>, pending_reads: Arc<PendingReads>) -> Self {
        Self { disk, corrupt_segments: Mutex::default(), pending_reads, open_files: Mutex::default() }
    }

    /// Reads bytes that a row refers to, so that their absence is corruption.
    pub(crate) fn read_range(
        &self,
        file_id: FileId,
        offset: u64,
        byte_count: usize,
        may_retry: bool,
    ) -> Result<Vec<u8>, StoreError> {
        let mut buffer = vec![0; byte_count];
        let mut read =
            || self.pending_reads.track_read(|| self.open_file(file_id)?.read_exact_at(&mut buffer, offset));
        match if may_retry { retry_device_error(read) } else { read() } {
            Ok(()) => Ok(buffer),
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
                let path = get_file_path(file_id);
                Err(StoreError::Corrupt(format!(
                    "{path} lacks {byte_count} bytes at offset {offset}: {error}"
                )))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the bytes if the file is open and they are in the page cache. Does not block.
    pub(crate) fn try_read_range(&self, file_id: FileId, offset: u64, byte_count: usize) -> Option<Vec<u8>> {
        // The holder of the lock may be opening a file.
        let file = self.open_files.try_lock()?.iter().find(|(id, _)| *id == file_id)?.1.clone();
        let mut buffer = vec![0; byte_count];
        file.try_read_at(&mut buffer, offset).then_some(buffer)
    }

    pub(crate) fn remove_file(&self, file_id: FileId) -> io::Result<()> {
        // Closing the last descriptor frees the blocks, so it happens outside the lock.
        let _file = take_file(&mut self.open_files.lock(), file_id);
        match self.disk.remove_file(&get_file_path(file_id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn open_file(&self, file_id: FileId) -> io::Result<Arc<dyn DiskFile>> {
        let mut open_files = self.open_files.lock();
        let file = match take_file(&mut open_files, file_id) {
            Some(file) => file,
            None => self.disk.open_file(&get_file_path(file_id))?,
        };
        open_files.truncate(MAX_OPEN_FILE_COUNT - 1);
        open_files.push_front((file_id, file.clone()));
        Ok(file)
    }
}

fn take_file(
    files: &mut VecDeque<(FileId, Arc<dyn DiskFile>)>,
    file_id: FileId,
) -> Option<Arc<dyn DiskFile>> {
    let index = files.iter().position(|(id, _)| *id == file_id)?;
    files.remove(index).map(|(_, file)| file)
}

/// A hot file that receives appends. A file is never appended to after a restart.
pub(crate) struct ActiveFile {
    pub file_id: FileId,
    /// The fragments appended since [`Self::sync`].
    pub new_fragments: Vec<FragmentId>,
    file: Arc<dyn DiskFile>,
    buffer: Vec<u8>,
    /// Present if `file` bypasses the page cache.
    aligned_buffer: Option<AlignedBuffer>,
    written_bytes: u64,
    synced_bytes: u64,
}

impl ActiveFile {
    /// If `is_direct`, writes bypass the page cache. That saves CPU time, but the first read goes to the disk.
    pub(crate) fn create(disk: &dyn Disk, file_id: FileId, is_direct: bool) -> io::Result<Self> {
        let path = get_file_path(file_id);
        let mut file = retry_while_disk_is_full(|| disk.create_file(&path))?;
        if is_direct {
            file = disk.open_direct_file(&path)?;
        }
        disk.sync_directory(HOT_DIRECTORY)?;
        Ok(Self {
            file_id,
            new_fragments: Vec::new(),
            file,
            buffer: Vec::new(),
            aligned_buffer: is_direct.then(AlignedBuffer::default),
            written_bytes: 0,
            synced_bytes: 0,
        })
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    /// Appends a fragment and returns its offset.
    pub(crate) fn append_fragment(&mut self, fragment_id: FragmentId, data: &[u8]) -> io::Result<u64> {
        let offset = self.get_byte_count();
        self.new_fragments.push(fragment_id);
        self.buffer.extend_from_slice(data);
        if self.buffer.len() >= WRITE_BYTES {
            self.write_buffer(MAX_UNSYNCED_BYTES)?;
        }
        Ok(offset)
    }

    /// Writes the buffer's whole pages, so that the disk's free space reflects them.
    pub(crate) fn flush_buffer(&mut self) -> io::Result<()> {
        self.write_buffer(MAX_UNSYNCED_BYTES)
    }

    /// Pads the file to a page boundary and makes it durable.
    pub(crate) fn sync(&mut self) -> io::Result<()> {
        let padded_bytes = self.get_byte_count().next_multiple_of(PAGE_BYTES) - self.written_bytes;
        self.buffer.resize(padded_bytes as usize, 0);
        self.write_buffer(0)
    }

    /// Writes the whole pages of the buffer.
    fn write_buffer(&mut self, max_unsynced_bytes: u64) -> io::Result<()> {
        let byte_count = self.buffer.len() - self.buffer.len() % PAGE_BYTES as usize;
        let mut pages = &self.buffer[..byte_count];
        if let Some(aligned_buffer) = &mut self.aligned_buffer {
            let aligned_pages = aligned_buffer.get_slice(byte_count);
            aligned_pages.copy_from_slice(pages);
            pages = aligned_pages;
        }
        retry_while_disk_is_full(|| self.file.write_all_at(pages, self.written_bytes))?;
        self.written_bytes += byte_count as u64;
        self.buffer.drain(..byte_count);
        if self.written_bytes - self.synced_bytes > max_unsynced_bytes {
            self.file.sync()?;
            self.synced_bytes = self.written_bytes;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tailwater_storage::MemoryDisk;

    use super::*;

    #[test]
    #[allow(clippy::disallowed_methods, reason = "a blocked read needs a second thread")]
    fn report_read_while_it_is_blocked() {
        let files = HotFiles::new(Arc::new(MemoryDisk::new()), Arc::default());
        let was_reported = thread::scope(|scope| {
            let _lock = files.open_files.lock();
            scope.spawn(|| files.read_range(0, 0, 1, false).unwrap_err());
            (0..3000).any(|_| {
                thread::sleep(std::time::Duration::from_millis(10));
                files.pending_reads.get_oldest_id().is_some()
            })
        });
        assert!(was_reported);
        assert_eq!(files.pending_reads.get_oldest_id(), None);
    }
}
