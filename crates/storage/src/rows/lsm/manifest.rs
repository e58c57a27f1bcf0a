//! The file that lists a row store's runs. Replacing it commits a change.

use std::collections::BTreeSet;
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
use super::table::{TableFile, TableId, read_tables};
use crate::CorruptionError;
use crate::descriptors::retry_descriptor_shortage;
use crate::error::build_version_error;
use crate::full_disk::{is_disk_full, retry_while_disk_is_full};

pub const TABLES_DIRECTORY: &str = "tables";
const MANIFEST_FILE: &str = "manifest";
const TEMPORARY_FILE: &str = "manifest.tmp";
/// Version 2 added the dropped ranges, and version 3 the current format of tables.
const FORMAT_VERSION: u32 = 3;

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

/// Replaces the manifest in `directory` atomically and durably. If the error is a full disk, nothing has changed.
pub fn write_manifest(directory: &Path, manifest: &Manifest) -> io::Result<()> {
    let Ok(manifest) = manifest.convert_tables(|file| Ok::<_, Infallible>(file.metadata.id));
    write_table_ids(directory, &manifest)
}

fn write_table_ids(directory: &Path, manifest: &Manifest<TableId>) -> io::Result<()> {
    let mut content = codec::encode(&(FORMAT_VERSION, manifest));
    content.extend(xxh3_128(&content).to_le_bytes());
    let mut file = retry_descriptor_shortage(|| File::create(directory.join(TEMPORARY_FILE)))?;
    file.write_all(&content)?;
    file.sync_all()?;
    fs::rename(directory.join(TEMPORARY_FILE), directory.join(MANIFEST_FILE))?;
    drop(file);
    let result = retry_descriptor_shortage(|| File::open(directory))?.sync_all();
    result.map_err(|error| if is_disk_full(&error) { io::Error::other(error) } else { error })
}

/// Creates the store or reads its manifest, makes that durable, and removes the files that it does not list.
pub fn recover_manifest(directory: &Path) -> io::Result<Manifest<TableId>> {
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
        )?;
    }
    let (version, manifest) = read_tables(&tables_directory, || read_manifest(&path))?;
    if version < FORMAT_VERSION {
        // An earlier release would take a converted table for a corrupt one.
        retry_while_disk_is_full(|| write_table_ids(directory, &manifest))?;
    }
    File::open(directory)?.sync_all()?;
    File::open(directory.join(".."))?.sync_all()?;
    let names: BTreeSet<_> = manifest.list_tables().map(TableId::to_string).collect();
    for entry in entries {
        if !names.contains(&*entry.file_name().to_string_lossy()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(manifest)
}

/// Also returns the format version.
fn read_manifest(path: &Path) -> io::Result<(u32, Manifest<TableId>)> {
    let build_error = |cause: &str| CorruptionError::build_io_error(format!("{} {cause}", path.display()));
    let content = fs::read(path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => build_error("is missing, but table files exist"),
        _ => error,
    })?;
    let (mut body, _) = content
        .split_last_chunk()
        .filter(|(body, checksum)| xxh3_128(body) == u128::from_le_bytes(**checksum))
        .ok_or_else(|| build_error("does not match its checksum"))?;
    let version = codec::decode_next(&mut body).map_err(|_| build_error("has no version"))?;
    let missing_fields = match version {
        1 => codec::encode(&DroppedRanges::default()),
        2..=FORMAT_VERSION => Vec::new(),
        version => return Err(build_version_error("row store", version.into(), FORMAT_VERSION.into())),
    };
    Ok((
        version,
        codec::decode(&[body, &missing_fields].concat()).map_err(|_| build_error("cannot be decoded"))?,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_unknown_version_and_keep_tables() {
        let directory = tempfile::tempdir().unwrap();
        recover_manifest(directory.path()).unwrap();
        let table_path = directory.path().join(TABLES_DIRECTORY).join("7");
        fs::write(&table_path, "rows").unwrap();
        fs::write(directory.path().join(MANIFEST_FILE), [&[4][..], &xxh3_128(&[4]).to_le_bytes()].concat())
            .unwrap();

        let error = recover_manifest(directory.path()).err().unwrap();
        assert_eq!(error.to_string(), "row store has format version 4; this build supports version 3");
        assert_eq!(error.kind(), ErrorKind::Unsupported, "InvalidData would quarantine the rows");
        assert!(table_path.exists());
    }
}
