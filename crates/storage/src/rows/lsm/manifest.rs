//! The file that lists a row store's runs. Replacing it commits a change.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailwater_types::codec;
use xxhash_rust::xxh3::xxh3_128;

use super::dropped::DroppedRanges;
use super::run::Run;
use super::table::{PAGE_BYTES, TableFile, TableId, read_tables};
use crate::CorruptionError;
use crate::descriptors::retry_descriptor_shortage;
use crate::error::build_version_error;
use crate::full_disk::is_disk_full;

pub const TABLES_DIRECTORY: &str = "tables";
pub const MANIFEST_FILE: &str = "manifest";
const TEMPORARY_FILE: &str = "manifest.tmp";
/// Version 2 added the dropped ranges, and version 3 the current format of tables. Version 4 adds the tables' checksums,
/// and a second copy of the content.
const FORMAT_VERSION: u32 = 4;
/// What a store writes while release 0.3 may have to open it.
const RELEASE_0_3_FORMAT_VERSION: u32 = 3;
const CHECKSUM_BYTES: usize = size_of::<u128>();

/// The content of the manifest file.
pub struct StoredManifest {
    version: u32,
    pub manifest: Manifest<TableId>,
    /// Empty before version 4.
    pub table_checksums: BTreeMap<TableId, u32>,
}

impl StoredManifest {
    pub fn has_newest_format(&self) -> bool {
        self.version == FORMAT_VERSION
    }

    fn encode(&self) -> Vec<u8> {
        let add_checksum = |content: &mut Vec<u8>| content.extend(xxh3_128(content).to_le_bytes());
        let mut content = codec::encode(&(self.version, &self.manifest));
        if self.has_newest_format() {
            codec::encode_into(&self.table_checksums, &mut content);
            // The copies share no page.
            content.resize((content.len() + CHECKSUM_BYTES).next_multiple_of(PAGE_BYTES) - CHECKSUM_BYTES, 0);
            add_checksum(&mut content);
            content.extend_from_within(..);
        }
        // Without a checksum of the whole file, an earlier release would take it for a corrupt one.
        add_checksum(&mut content);
        content
    }

    /// Replaces the manifest in `directory` atomically and durably. If the error is a full disk, nothing has changed.
    pub fn write(&self, directory: &Path) -> io::Result<()> {
        let mut file = retry_descriptor_shortage(|| File::create(directory.join(TEMPORARY_FILE)))?;
        file.write_all(&self.encode())?;
        file.sync_all()?;
        fs::rename(directory.join(TEMPORARY_FILE), directory.join(MANIFEST_FILE))?;
        drop(file);
        let result = retry_descriptor_shortage(|| File::open(directory))?.sync_all();
        result.map_err(|error| if is_disk_full(&error) { io::Error::other(error) } else { error })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest<T = Arc<TableFile>> {
    /// Newest first. Imported rows supersede none, so their runs come last.
    pub runs: Vec<Arc<Run<T>>>,
    pub next_run_id: u64,
    /// All runs must be merged as soon as no merge is pending.
    pub is_erasure_requested: bool,
    pub dropped_ranges: DroppedRanges,
}

impl<T> Manifest<T> {
    pub fn list_tables(&self) -> impl Iterator<Item = &T> {
        self.runs.iter().flat_map(|run| run.list_tables())
    }

    pub fn allocate_run_id(&mut self) -> u64 {
        self.next_run_id += 1;
        self.next_run_id - 1
    }

    pub fn convert_tables<U, E>(&self, convert: impl Fn(&T) -> Result<U, E>) -> Result<Manifest<U>, E> {
        let runs = self.runs.iter().map(|run| run.convert_tables(&convert).map(Arc::new));
        let Self { next_run_id, is_erasure_requested, .. } = *self;
        Ok(Manifest {
            runs: runs.collect::<Result<_, _>>()?,
            next_run_id,
            is_erasure_requested,
            dropped_ranges: self.dropped_ranges.clone(),
        })
    }
}

impl Manifest {
    /// Returns the index of the run with the lowest ID. It and the imported runs after it are the *base*: they hold
    /// most rows, and only a merge of all runs rewrites them.
    pub fn get_base_index(&self) -> usize {
        (0..self.runs.len()).min_by_key(|&index| self.runs[index].id).unwrap_or(0)
    }

    /// Adds `tables`, whose keys no run has, to the last run if possible, or else as a new last run.
    pub fn add_imported_tables(&mut self, tables: &[Arc<TableFile>], claimed_run_ids: &BTreeSet<u64>) {
        if tables.is_empty() {
            return;
        }
        if let Some(last_run) = self.runs.last_mut().filter(|run| !claimed_run_ids.contains(&run.id))
            && let Some(run) = last_run.add_disjoint_tables(tables)
        {
            *last_run = Arc::new(run);
        } else {
            let run = Run { id: self.allocate_run_id(), tables: Vec::new(), merge: None };
            self.runs.push(Arc::new(run.add_disjoint_tables(tables).expect("imports do not overlap")));
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.list_tables().map(|file| file.get_byte_count()).sum()
    }
}

/// Calls [`StoredManifest::write`].
pub fn write_manifest(directory: &Path, manifest: &Manifest, has_newest_format: bool) -> io::Result<()> {
    let table_checksums = manifest.list_tables().map(|file| (file.metadata.id, file.checksum)).collect();
    let Ok(manifest) = manifest.convert_tables(|file| Ok::<_, Infallible>(file.metadata.id));
    let version = if has_newest_format { FORMAT_VERSION } else { RELEASE_0_3_FORMAT_VERSION };
    StoredManifest { version, manifest, table_checksums }.write(directory)
}

/// Creates the store or reads its manifest, makes that durable, and removes the files that it does not list.
pub fn recover_manifest(directory: &Path) -> io::Result<StoredManifest> {
    let tables_directory = directory.join(TABLES_DIRECTORY);
    fs::create_dir_all(&tables_directory)?;
    let entries = fs::read_dir(&tables_directory)?.collect::<io::Result<Vec<_>>>()?;
    let path = directory.join(MANIFEST_FILE);
    if entries.is_empty() && !path.try_exists()? {
        write_manifest(
            directory,
            &Manifest {
                runs: vec![],
                next_run_id: 0,
                is_erasure_requested: false,
                dropped_ranges: DroppedRanges::default(),
            },
            false,
        )?;
    }
    let mut stored = read_tables(&tables_directory, || read_manifest(&path))?;
    if stored.version < RELEASE_0_3_FORMAT_VERSION {
        check_conversion_space(&entries, super::measure_available_bytes(directory)?)?;
        // An earlier release would take a converted table for a corrupt one.
        stored.version = RELEASE_0_3_FORMAT_VERSION;
        stored.write(directory)?;
    }
    File::open(directory)?.sync_all()?;
    File::open(directory.join(".."))?.sync_all()?;
    let names: BTreeSet<_> = stored.manifest.list_tables().map(TableId::to_string).collect();
    for entry in entries {
        if !names.contains(&*entry.file_name().to_string_lossy()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(stored)
}

/// A conversion replaces one of `tables` at a time, by one that is no larger, apart from its parity.
fn check_conversion_space(tables: &[fs::DirEntry], available_bytes: u64) -> io::Result<()> {
    let sizes = tables.iter().map(|entry| Ok(entry.metadata()?.len())).collect::<io::Result<Vec<_>>>()?;
    let required_bytes = sizes.iter().max().unwrap_or(&0) + (2 * PAGE_BYTES * (sizes.len() + 1)) as u64;
    if available_bytes < required_bytes {
        let message = format!(
            "converting the rows of an earlier release needs {required_bytes} bytes of free disk space, but \
             {available_bytes} are available; the rows are unchanged"
        );
        return Err(io::Error::new(ErrorKind::StorageFull, message));
    }
    Ok(())
}

fn build_corruption_error(path: &Path, cause: &str) -> io::Error {
    CorruptionError::build_io_error(format!("{} {cause}", path.display()))
}

fn read_manifest(path: &Path) -> io::Result<StoredManifest> {
    let content = fs::read(path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => build_corruption_error(path, "is missing, but table files exist"),
        _ => error,
    })?;
    decode_manifest(path, &content)
}

/// Decodes the `content` of the file at `path`, or an intact copy in it.
pub fn decode_manifest(path: &Path, content: &[u8]) -> io::Result<StoredManifest> {
    let copies = &content[..content.len().saturating_sub(CHECKSUM_BYTES)];
    let (first_copy, second_copy) = copies.split_at(copies.len() / 2);
    let (mut body, _) = ([content, first_copy, second_copy].into_iter().filter_map(<[u8]>::split_last_chunk))
        .find(|(body, checksum)| xxh3_128(body) == u128::from_le_bytes(**checksum))
        .ok_or_else(|| build_corruption_error(path, "does not match its checksum"))?;
    let version =
        codec::decode_next(&mut body).map_err(|_| build_corruption_error(path, "has no version"))?;
    let no_checksums = BTreeMap::<TableId, u32>::new();
    let missing_fields = match version {
        1 => codec::encode(&(DroppedRanges::default(), no_checksums)),
        2..=RELEASE_0_3_FORMAT_VERSION => codec::encode(&no_checksums),
        FORMAT_VERSION => Vec::new(),
        version => return Err(build_version_error("row store", version.into(), FORMAT_VERSION.into())),
    };
    let (manifest, table_checksums) = codec::decode_next(&mut &[body, &missing_fields].concat()[..])
        .map_err(|_| build_corruption_error(path, "cannot be decoded"))?;
    Ok(StoredManifest { version, manifest, table_checksums })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_conversion_without_space_and_keep_the_earlier_version() {
        let directory = tempfile::tempdir().unwrap();
        let stored = recover_manifest(directory.path()).unwrap();
        StoredManifest { version: 2, ..stored }.write(directory.path()).unwrap();
        let available_bytes = super::super::measure_available_bytes(directory.path()).unwrap();
        let sparse_table = File::create(directory.path().join(TABLES_DIRECTORY).join("7")).unwrap();
        sparse_table.set_len(2 * available_bytes).unwrap();

        assert_eq!(recover_manifest(directory.path()).err().unwrap().kind(), ErrorKind::StorageFull);
        assert_eq!(read_manifest(&directory.path().join(MANIFEST_FILE)).unwrap().version, 2);
    }

    #[test]
    fn refuse_unknown_version_and_keep_tables() {
        let directory = tempfile::tempdir().unwrap();
        recover_manifest(directory.path()).unwrap();
        let table_path = directory.path().join(TABLES_DIRECTORY).join("7");
        fs::write(&table_path, "rows").unwrap();
        fs::write(directory.path().join(MANIFEST_FILE), [&[5][..], &xxh3_128(&[5]).to_le_bytes()].concat())
            .unwrap();

        let error = recover_manifest(directory.path()).err().unwrap();
        assert_eq!(error.to_string(), "row store has format version 5; this build supports version 4");
        assert_eq!(error.kind(), ErrorKind::Unsupported, "InvalidData would quarantine the rows");
        assert!(table_path.exists());
    }
}
