//! Creates and opens the tables of one store.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tailwater_types::codec::{self, compute_checksum};

use super::cache::SlotCache;
use super::index::BlockHandle;
use super::{Compression, MAGIC, Page, TableFile, TableId, TableMetadata, TableWriter, convert_error};
use crate::PendingReads;
use crate::descriptors::retry_descriptor_shortage;
use crate::rows::lsm::upgrade::copy_earlier_table;

const MAX_OPEN_TABLE_FILES: usize = 256;
/// The length and checksum of the metadata, and [`MAGIC`].
pub(super) const TRAILER_BYTES: usize = 8 + MAGIC.len();

pub struct TableDirectory {
    path: PathBuf,
    pages: Arc<SlotCache<Page>>,
    descriptors: Arc<SlotCache<Arc<File>>>,
    next_id: AtomicU64,
    obsolete_bytes: Arc<AtomicU64>,
    pub pending_reads: Arc<PendingReads>,
}

impl TableDirectory {
    pub fn new(path: PathBuf, cache_bytes: u64, next_id: TableId) -> Self {
        Self {
            path,
            pages: SlotCache::new(cache_bytes as usize),
            descriptors: SlotCache::new(MAX_OPEN_TABLE_FILES),
            next_id: next_id.into(),
            obsolete_bytes: Arc::default(),
            pending_reads: Arc::default(),
        }
    }

    pub fn allocate_id(&self) -> TableId {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Returns the size of the obsolete tables that snapshots still retain.
    pub fn get_obsolete_bytes(&self) -> u64 {
        self.obsolete_bytes.load(Ordering::Relaxed)
    }

    /// Opens the table `id`. One of an earlier release is first replaced, atomically, by its rows in the current format.
    pub fn open_table(&self, id: TableId, expected_checksum: Option<u32>) -> io::Result<Arc<TableFile>> {
        let path = self.path.join(id.to_string());
        let read_or_convert = || match read_metadata(&path)? {
            Some(result) => Ok(result),
            None => {
                // A full disk fails the start, and the next one continues. No signal would end a wait.
                self.convert_table(&path, id)?;
                read_metadata(&path)?.ok_or_else(|| build_format_error("its conversion has no trailer"))
            }
        };
        let (metadata, checksum, byte_count) =
            read_or_convert().map_err(|error| convert_error(&path, error))?;
        if metadata.id != id {
            return Err(convert_error(
                &path,
                build_format_error(&format!("it contains table {}", metadata.id)),
            ));
        }
        if expected_checksum.is_some_and(|expected_checksum| checksum != expected_checksum) {
            return Err(convert_error(&path, build_format_error("it is a table of another node or run")));
        }
        Ok(Arc::new(TableFile {
            filter_pages: self.pages.create_slots(metadata.filter_pages.len()),
            partitions: self.pages.create_slots(super::Index(&metadata.top_index).get_entry_count()),
            descriptor: self.descriptors.create_slots(1),
            metadata,
            checksum,
            byte_count,
            path,
            is_obsolete: false.into(),
            obsolete_bytes: self.obsolete_bytes.clone(),
            pending_reads: self.pending_reads.clone(),
            dropped_rows: Mutex::new((id, 0)),
        }))
    }

    fn convert_table(&self, path: &Path, id: TableId) -> io::Result<()> {
        // If it remains, the next start removes it.
        let mut table = UnfinishedTable::create(path.with_extension("new"), id, Compression::Dense)?;
        copy_earlier_table(path, id, &mut table.writer)?;
        if !table.writer.finish()? {
            return Err(build_format_error("it has no row"));
        }
        fs::rename(&table.path.0, path)?;
        table.path.keep_file();
        tracing::info!(id, "converted a table of the row store to the current format");
        File::open(&self.path)?.sync_all()
    }

    /// Writes and syncs a table of the rows that `add_rows` adds. Returns `None` if there are none.
    pub fn write_table(
        &self,
        id: TableId,
        compression: Compression,
        add_rows: impl FnOnce(&mut TableWriter) -> io::Result<()>,
    ) -> io::Result<Option<Arc<TableFile>>> {
        let mut table = self.create_table(id, compression)?;
        add_rows(&mut table.writer)?;
        self.finish_table(table)
    }

    pub fn create_table(&self, id: TableId, compression: Compression) -> io::Result<UnfinishedTable> {
        UnfinishedTable::create(self.path.join(id.to_string()), id, compression)
    }

    /// Syncs and opens `table`. Returns `None`, and removes its file, if it has no row.
    pub fn finish_table(&self, table: UnfinishedTable) -> io::Result<Option<Arc<TableFile>>> {
        if !table.writer.finish()? {
            return Ok(None);
        }
        retry_descriptor_shortage(|| File::open(&self.path))?.sync_all()?;
        let file = retry_descriptor_shortage(|| self.open_table(table.id, None))?;
        table.path.keep_file();
        Ok(Some(file))
    }
}

/// A table that is being written. Dropping it removes its file.
pub struct UnfinishedTable {
    pub writer: TableWriter,
    id: TableId,
    path: TemporaryPath,
}

impl UnfinishedTable {
    fn create(path: PathBuf, id: TableId, compression: Compression) -> io::Result<Self> {
        let writer = TableWriter::new(File::create(&path)?, id, compression);
        Ok(Self { writer, id, path: TemporaryPath(path, true) })
    }
}

/// A path, and whether its file is removed with this value.
struct TemporaryPath(PathBuf, bool);

impl TemporaryPath {
    fn keep_file(mut self) {
        self.1 = false;
    }
}

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        if self.1 {
            // If this fails, the next start removes the file.
            fs::remove_file(&self.0).ok();
        }
    }
}

/// Locates the metadata from the `trailer` at `trailer_offset`. Returns `None` if that does not end with [`MAGIC`].
pub(super) fn decode_trailer(
    trailer: &[u8; TRAILER_BYTES],
    trailer_offset: u64,
) -> io::Result<Option<BlockHandle>> {
    let Some((&[length, checksum], _)) = trailer.strip_suffix(&MAGIC).map(<[u8]>::as_chunks) else {
        return Ok(None);
    };
    let [byte_count, checksum] = [length, checksum].map(u32::from_le_bytes);
    let offset =
        trailer_offset.checked_sub(byte_count.into()).ok_or_else(|| build_format_error("it is too short"))?;
    Ok(Some(BlockHandle { offset, byte_count, checksum }))
}

/// Returns a table's metadata, checksum and size, or `None` if the file does not end with [`MAGIC`].
fn read_metadata(path: &Path) -> io::Result<Option<(TableMetadata, u32, u64)>> {
    let file = File::open(path)?;
    let file_bytes = file.metadata()?.len();
    let (mut trailer, trailer_offset) = ([0; TRAILER_BYTES], file_bytes.saturating_sub(TRAILER_BYTES as u64));
    file.read_exact_at(&mut trailer, trailer_offset)?;
    let Some(BlockHandle { offset, byte_count, checksum }) = decode_trailer(&trailer, trailer_offset)? else {
        return Ok(None);
    };
    let mut content = vec![0; byte_count as usize];
    file.read_exact_at(&mut content, offset)?;
    if compute_checksum(&content) != checksum {
        return Err(build_format_error("its metadata does not match its checksum"));
    }
    let metadata =
        codec::decode(&content).map_err(|_| build_format_error("its metadata cannot be decoded"))?;
    Ok(Some((metadata, checksum, file_bytes)))
}

fn build_format_error(cause: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}
