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
use super::{Compression, MAGIC, Page, TableFile, TableId, TableMetadata, TableWriter, convert_error};
use crate::full_disk::retry_while_disk_is_full;
use crate::rows::lsm::upgrade::copy_earlier_table;

const MAX_OPEN_TABLE_FILES: usize = 256;
/// The length and checksum of the metadata, and [`MAGIC`].
const TRAILER_BYTES: usize = 8 + MAGIC.len();

pub struct TableDirectory {
    path: PathBuf,
    pages: Arc<SlotCache<Page>>,
    descriptors: Arc<SlotCache<Arc<File>>>,
    next_id: AtomicU64,
    obsolete_bytes: Arc<AtomicU64>,
}

impl TableDirectory {
    pub fn new(path: PathBuf, cache_bytes: u64, next_id: TableId) -> Self {
        Self {
            path,
            pages: SlotCache::new(cache_bytes as usize),
            descriptors: SlotCache::new(MAX_OPEN_TABLE_FILES),
            next_id: next_id.into(),
            obsolete_bytes: Arc::default(),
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
    pub fn open_table(&self, id: TableId) -> io::Result<Arc<TableFile>> {
        let path = self.path.join(id.to_string());
        let read_or_convert = || match read_metadata(&path)? {
            Some(result) => Ok(result),
            None => {
                retry_while_disk_is_full(|| self.convert_table(&path, id))?;
                read_metadata(&path)?.ok_or_else(|| build_format_error("its conversion has no trailer"))
            }
        };
        let (metadata, byte_count) = read_or_convert().map_err(|error| convert_error(&path, error))?;
        if metadata.id != id {
            return Err(convert_error(
                &path,
                build_format_error(&format!("it contains table {}", metadata.id)),
            ));
        }
        Ok(Arc::new(TableFile {
            filter_pages: self.pages.create_slots(metadata.filter_pages.len()),
            partitions: self.pages.create_slots(super::Index(&metadata.top_index).get_entry_count()),
            descriptor: self.descriptors.create_slots(1),
            metadata,
            byte_count,
            path,
            is_obsolete: false.into(),
            obsolete_bytes: self.obsolete_bytes.clone(),
            dropped_rows: Mutex::new((id, 0)),
        }))
    }

    fn convert_table(&self, path: &Path, id: TableId) -> io::Result<()> {
        // If it remains, the next start removes it.
        let new_path = path.with_extension("new");
        write_file(&new_path, id, Compression::WhereEffective, |writer| {
            copy_earlier_table(path, id, writer)
        })?;
        fs::rename(new_path, path)?;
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
        let path = self.path.join(id.to_string());
        let open_table = || File::open(&self.path)?.sync_all().and_then(|()| self.open_table(id));
        let table = write_file(&path, id, compression, add_rows)?.then(open_table).transpose();
        table.inspect_err(|_| _ = fs::remove_file(&path))
    }
}

/// Returns whether the table has rows. Only then does the file remain.
fn write_file(
    path: &Path,
    id: TableId,
    compression: Compression,
    add_rows: impl FnOnce(&mut TableWriter) -> io::Result<()>,
) -> io::Result<bool> {
    let mut writer = TableWriter::new(File::create(path)?, id, compression);
    let result = add_rows(&mut writer).and_then(|()| writer.finish());
    if !matches!(result, Ok(true)) {
        fs::remove_file(path).ok();
    }
    result
}

/// Returns a table's metadata and size, or `None` if the file does not end with [`MAGIC`].
fn read_metadata(path: &Path) -> io::Result<Option<(TableMetadata, u64)>> {
    let file = File::open(path)?;
    let byte_count = file.metadata()?.len();
    let mut trailer = [[0; 4]; TRAILER_BYTES / 4];
    let trailer_offset = byte_count.saturating_sub(TRAILER_BYTES as u64);
    file.read_exact_at(trailer.as_flattened_mut(), trailer_offset)?;
    if !trailer.as_flattened().ends_with(&MAGIC) {
        return Ok(None);
    }
    let [length, checksum] = [trailer[0], trailer[1]].map(u32::from_le_bytes);
    let offset =
        trailer_offset.checked_sub(length.into()).ok_or_else(|| build_format_error("it is too short"))?;
    let mut content = vec![0; length as usize];
    file.read_exact_at(&mut content, offset)?;
    if compute_checksum(&content) != checksum {
        return Err(build_format_error("its metadata does not match its checksum"));
    }
    let metadata =
        codec::decode(&content).map_err(|_| build_format_error("its metadata cannot be decoded"))?;
    Ok(Some((metadata, byte_count)))
}

fn build_format_error(cause: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}
