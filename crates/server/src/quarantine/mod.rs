//! Keeps corrupt files, which may be the last copy of their data, until the cluster is known to have that data.
//!
//! A process that finds corrupt rows records that in a file and executes itself again. Unless the tables' parity
//! repairs them, the new process puts the files of all replicas into quarantine. It continues with the replicas whose
//! rows are intact, and restores the others from their peers. See `journal/row-salvage.md`.

mod release;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, bail};
use tailwater_node::{NodeError, read_replica_count, salvage_replicas};
use tailwater_storage::{Disk, LocalDisk, LsmConfig, LsmRowStore, RowStore, is_corruption, repair_row_store};

pub(crate) use self::release::release_quarantine;
use crate::wiring::read_wall_clock;

/// Exists from the discovery of corruption until the replicas are in quarantine. Holds the error message.
const CORRUPTION_FILE: &str = "DAMAGED";
const QUARANTINE_DIRECTORY: &str = "quarantine";
/// In a quarantine. Holds the new rows, and the quarantine's `wal` and `hot`, until they are moved into place.
const SALVAGE_DIRECTORY: &str = "salvage";
/// A node stops once this many restores in a row have failed.
const MAX_QUARANTINE_COUNT: usize = 3;
/// A salvage reads each index page once or twice.
const SALVAGE_CACHE_BYTES: u64 = 4 << 20;
/// A copy of the WAL leaves this much space, for the checkpoint that saves the replayed frames.
const MIN_AVAILABLE_BYTES: u64 = 512 << 20;

fn is_caused_by_corruption(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        matches!(cause.downcast_ref(), Some(NodeError::Corrupt { .. }))
            || cause.downcast_ref().is_some_and(is_corruption)
    })
}

/// Replaces this process if `error` reports corruption that a restart may repair, and no signal has asked it to stop.
/// Otherwise returns the error.
pub(crate) fn restart_after_corruption(error: anyhow::Error, disk: &LocalDisk) -> anyhow::Error {
    let is_memory_fault = (error.chain())
        .any(|cause| matches!(cause.downcast_ref(), Some(NodeError::Memory(_) | NodeError::CorruptEntry(_))));
    let repair = if is_memory_fault {
        "replay the WAL"
    } else if is_caused_by_corruption(&error) {
        if let Err(cause) = disk.replace_file(CORRUPTION_FILE, format!("{error:#}\n").as_bytes()) {
            return error.context(format!("cannot restart for repair: {cause}"));
        }
        "repair the rows, or to restore the replicas from their peers"
    } else {
        return error;
    };
    if crate::stop_signals::restore_default_handlers() {
        return error.context(format!("stopping as requested; start the node again to {repair}"));
    }
    tracing::error!("restarting to {repair}: {error:#}");
    let Err(cause) = restart_process();
    error.context(format!("cannot restart for repair: {cause}"))
}

fn restart_process() -> io::Result<std::convert::Infallible> {
    crate::log_writer::flush_log();
    Err(Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec())
}

/// If an earlier run has found corruption, repairs the rows or puts the replicas into quarantine. After a crash, it
/// continues.
pub(crate) fn quarantine_corrupt_replicas(disk: &LocalDisk) -> anyhow::Result<()> {
    let root = disk.get_root();
    let Some(message) = disk.read_file(CORRUPTION_FILE)? else { return Ok(()) };
    let remove_corruption_file = || disk.remove_file(CORRUPTION_FILE).and_then(|()| disk.sync_directory(""));
    let mut is_repeated = false;
    for number in 1..=MAX_QUARANTINE_COUNT {
        let directory = format!("{QUARANTINE_DIRECTORY}/{number}");
        if let Some(earlier_message) = disk.read_file(&format!("{directory}/{CORRUPTION_FILE}"))? {
            is_repeated = earlier_message == message;
            continue;
        }
        if !root.join(&directory).try_exists()? && repair_rows(root) {
            return Ok(remove_corruption_file()?);
        }
        if !matches!(read_replica_count(disk), Ok(Some(2..))) {
            remove_corruption_file()?;
            bail!(
                "the data directory is damaged and no other node has a copy; nothing was discarded: {}",
                String::from_utf8_lossy(&message).trim_end()
            );
        }
        // An error that has survived a salvage is not that of a corrupt block.
        (disk.create_directory(QUARANTINE_DIRECTORY).and_then(|()| disk.create_directory(&directory)))
            .and_then(|()| fill_quarantine(disk, &root.join(&directory), !is_repeated))
            .with_context(|| format!("cannot move the damaged replicas to {directory}"))?;
        tracing::warn!(directory, "moved the damaged replicas into quarantine");
        return Ok(());
    }
    bail!(
        "the data directory was damaged again after {MAX_QUARANTINE_COUNT} attempts to restore it; replace the disk of {}",
        root.display()
    )
}

/// Returns whether the rows were damaged, and are now intact.
fn repair_rows(root: &Path) -> bool {
    let result = repair_row_store(&root.join("rows"));
    result
        .inspect_err(|error| tracing::warn!("cannot repair the rows: {error}"))
        .is_ok_and(|file_count| file_count > 0)
}

fn fill_quarantine(disk: &LocalDisk, quarantine: &Path, may_salvage: bool) -> io::Result<()> {
    let (root, salvage) = (disk.get_root(), quarantine.join(SALVAGE_DIRECTORY));
    if may_salvage && !salvage.try_exists()? && !quarantine.join("wal").try_exists()? {
        let partial_salvage = salvage.with_extension("tmp");
        ignore_not_found(fs::remove_dir_all(&partial_salvage))?;
        match write_salvage(disk, &partial_salvage) {
            Ok(()) => {
                fs::rename(&partial_salvage, &salvage).and_then(|()| File::open(quarantine)?.sync_all())?
            }
            Err(error) => {
                tracing::error!("cannot keep any replica: {error:#}");
                ignore_not_found(fs::remove_dir_all(&partial_salvage))?;
            }
        }
    }
    if !salvage.try_exists()? {
        move_entries(root, quarantine, &["wal", "hot", "rows"])?;
    } else if salvage.join("rows").try_exists()? {
        move_entries(&salvage, quarantine, &["wal", "hot"])?;
        move_entries(root, quarantine, &["rows"])?;
        move_entries(&salvage, root, &["rows"])?;
    }
    move_entries(root, quarantine, &[CORRUPTION_FILE])?;
    ignore_not_found(fs::remove_dir(salvage))
}

/// Creates `directory` with the rows of the intact replicas, and the current content of `wal` and `hot`.
fn write_salvage(disk: &LocalDisk, directory: &Path) -> anyhow::Result<()> {
    let root = disk.get_root();
    fs::create_dir(directory)?;
    let config = LsmConfig { cache_bytes: SALVAGE_CACHE_BYTES, ..LsmConfig::default() };
    let source = LsmRowStore::open(root.join("rows"), config)?.snapshot();
    let target = LsmRowStore::open(directory.join("rows"), config)?;
    let discarded_groups = salvage_replicas(disk, &*source, &target, read_wall_clock())?;
    copy_wal(root, &directory.join("wal"), disk.get_available_bytes()?)?;
    // No later run writes to an existing hot file.
    duplicate_files(&root.join("hot"), &directory.join("hot"), |source, target| {
        fs::hard_link(source, target)
    })?;
    File::open(directory)?.sync_all()?;
    let discarded_groups: Vec<_> = discarded_groups.iter().map(|group| group.0).collect();
    tracing::warn!(?discarded_groups, "keeping the replicas whose rows are intact");
    Ok(())
}

/// Copies a WAL that has lost frames. The frames after them can hold appends that no other disk has.
pub(crate) fn quarantine_wal(disk: &LocalDisk) -> io::Result<()> {
    let directory = format!("{QUARANTINE_DIRECTORY}/wal-{}", read_wall_clock().0);
    disk.create_directory(QUARANTINE_DIRECTORY)?;
    copy_wal(disk.get_root(), &disk.get_root().join(&directory), disk.get_available_bytes()?)?;
    tracing::warn!(directory, "copied the damaged WAL into quarantine");
    disk.sync_directory(QUARANTINE_DIRECTORY)
}

/// A bad sector or a full disk prevents a copy. A link is then enough, because the WAL recycles only the files that it
/// has replayed completely.
fn copy_wal(root: &Path, target_directory: &Path, available_bytes: u64) -> io::Result<()> {
    let sizes = fs::read_dir(root.join("wal"))?.map(|entry| Ok(entry?.metadata()?.len()));
    let has_space = sizes.sum::<io::Result<u64>>()? + MIN_AVAILABLE_BYTES <= available_bytes;
    duplicate_files(&root.join("wal"), target_directory, |source, target| {
        if !has_space {
            return fs::hard_link(source, target);
        }
        (fs::copy(source, target).and_then(|_| File::open(target)?.sync_all())).or_else(|_| {
            ignore_not_found(fs::remove_file(target)).and_then(|()| fs::hard_link(source, target))
        })
    })
}

/// Creates `target`, and calls `duplicate_file` with the old and the new path of each file in `source`.
fn duplicate_files(
    source: &Path,
    target: &Path,
    duplicate_file: impl Fn(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        duplicate_file(&source.join(&name), &target.join(&name))?;
    }
    File::open(target)?.sync_all()
}

/// Durably moves those of `names` that exist in `source` to `target`, in order.
fn move_entries(source: &Path, target: &Path, names: &[&str]) -> io::Result<()> {
    for name in names {
        ignore_not_found(fs::rename(source.join(name), target.join(name)))?;
        File::open(target)?.sync_all()?;
    }
    File::open(source)?.sync_all()
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn link_wal_whose_copy_leaves_no_space_for_a_checkpoint() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        fs::create_dir(root.join("wal")).unwrap();
        fs::write(root.join("wal/file"), [0; 100]).unwrap();
        for (available_bytes, expected_link_count) in [(u64::MAX, 1), (100, 2)] {
            let target_directory = root.join(available_bytes.to_string());
            copy_wal(root, &target_directory, available_bytes).unwrap();
            assert_eq!(fs::metadata(target_directory.join("file")).unwrap().nlink(), expected_link_count);
        }
    }
}
