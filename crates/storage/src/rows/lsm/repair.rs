//! Repairs the files of a closed store from their own redundancy.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::manifest::{MANIFEST_FILE, TABLES_DIRECTORY, decode_manifest};
use super::table::{PAGE_BYTES, restore_page, verify_table};
use crate::CorruptionError;
use crate::device_errors::{is_device_error, retry_device_error};

/// Reads the whole store in `directory`, which must not be open, and restores each table that has one damaged page.
/// Returns the number of replaced files. If a file stays damaged, it fails after repairing the others.
pub fn repair_row_store(directory: &Path) -> io::Result<usize> {
    let path = directory.join(MANIFEST_FILE);
    let (content, unreadable_range) = read_pages(&path)?;
    let stored = decode_manifest(&path, &content)?;
    if unreadable_range.is_some() {
        stored.write(directory)?;
    }
    let tables_directory = directory.join(TABLES_DIRECTORY);
    let results: Vec<_> = stored
        .manifest
        .list_tables()
        .map(|id| repair_table(&tables_directory.join(id.to_string())))
        .collect();
    File::open(tables_directory)?.sync_all()?;
    results.into_iter().chain([Ok(unreadable_range.is_some())]).map(|result| result.map(usize::from)).sum()
}

/// Returns whether it has replaced the file.
fn repair_table(path: &Path) -> io::Result<bool> {
    let (mut content, unreadable_range) = read_pages(path)?;
    let Some(damaged_range) = unreadable_range.or_else(|| verify_table(&content).err()) else {
        return Ok(false);
    };
    if !restore_page(&mut content, damaged_range) {
        return Err(CorruptionError::build_io_error(format!(
            "the parity of {} cannot restore it",
            path.display()
        )));
    }
    // If it remains, the next start removes it.
    let temporary_path = path.with_extension("new");
    let mut file = File::create(&temporary_path)?;
    (file
        .write_all(&content)
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::rename(&temporary_path, path)))
    .inspect_err(|_| _ = fs::remove_file(&temporary_path))?;
    tracing::warn!(path = %path.display(), "restored a damaged page of a row table from its parity");
    Ok(true)
}

/// Returns the content of a file, and the range of its unreadable page, if it has one. Fails at a second one.
fn read_pages(path: &Path) -> io::Result<(Vec<u8>, Option<Range<usize>>)> {
    let file = File::open(path)?;
    let (mut content, mut unreadable_range) = (vec![0; file.metadata()?.len() as usize], None);
    for (page, offset) in content.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
        match retry_device_error(|| file.read_exact_at(page, offset as u64)) {
            Err(error) if is_device_error(&error) && unreadable_range.is_none() => {
                unreadable_range = Some(offset..offset + page.len());
            }
            result => result?,
        }
    }
    Ok((content, unreadable_range))
}
