//! Integrity checks that `lsm-tree` omits when it opens a tree, and classification of its errors.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use lsm_tree::file::{CURRENT_VERSION_FILE, TABLES_FOLDER};
use xxhash_rust::xxh3::xxh3_128;

use crate::CorruptionError;

/// The prefix of files that a crash can leave behind while `current` is being replaced.
const TEMPORARY_PREFIX: &str = ".tmp";

/// Creates `directory` or verifies its manifest, and makes the state about to be opened durable.
pub fn prepare_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    verify_manifest(directory).map_err(|error| convert_error(error.into()))?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX) {
            fs::remove_file(entry.path())?;
        }
    }
    File::open(directory)?.sync_all()?;
    File::open(directory.join(".."))?.sync_all()
}

/// `lsm-tree` records the manifest's checksum in `current` but never compares it, and it opens an
/// empty tree if `current` is missing.
fn verify_manifest(directory: &Path) -> io::Result<()> {
    let current_path = directory.join(CURRENT_VERSION_FILE);
    if !current_path.try_exists()? {
        let tables_directory = directory.join(TABLES_FOLDER);
        let has_tables = tables_directory.try_exists()? && fs::read_dir(tables_directory)?.next().is_some();
        let message = format!("{} is missing, but table files exist", current_path.display());
        return if has_tables { Err(io::Error::new(ErrorKind::NotFound, message)) } else { Ok(()) };
    }
    let current = fs::read(&current_path)?;
    let (version_id, remainder) = current.split_first_chunk().ok_or(ErrorKind::UnexpectedEof)?;
    let checksum = remainder.first_chunk().ok_or(ErrorKind::UnexpectedEof)?;
    let manifest_path = directory.join(format!("v{}", u64::from_le_bytes(*version_id)));
    if xxh3_128(&fs::read(&manifest_path)?) != u128::from_le_bytes(*checksum) {
        let message = format!("checksum mismatch in {}", manifest_path.display());
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    Ok(())
}

/// Reports failed verification and missing or truncated files as corruption.
pub fn convert_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => match error.kind() {
            // `InvalidInput` results from seeking before the start of a truncated file.
            ErrorKind::NotFound
            | ErrorKind::UnexpectedEof
            | ErrorKind::InvalidData
            | ErrorKind::InvalidInput => CorruptionError::build_io_error(format!("row store: {error}")),
            kind => io::Error::new(kind, format!("row store: {error}")),
        },
        lsm_tree::Error::InvalidVersion(version) => {
            let supported = u8::from(lsm_tree::FormatVersion::V3);
            crate::error::build_version_error("row store", version.into(), supported.into())
        }
        error => CorruptionError::build_io_error(format!("row store: {error:?}")),
    }
}
