//! Restores a node whose row store is corrupt. All replicas share the rows, so all are restored.
//!
//! The process records the corruption in a file and executes itself again. The new process moves the
//! replicas into a quarantine directory and starts empty. The quarantine is deleted only after the
//! other nodes have shown that they hold the data.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use tailwater_node::{NodeError, read_replica_count};
use tailwater_storage::{Disk, LocalDisk, is_corruption};

use crate::process::Server;

/// Exists from the discovery of corruption until the replicas are in quarantine. Holds the error message.
const CORRUPTION_FILE: &str = "DAMAGED";
const QUARANTINE_DIRECTORY: &str = "quarantine";
const REPLICA_DIRECTORIES: [&str; 3] = ["wal", "hot", "rows"];
/// A node stops once this many restores in a row have failed.
const MAX_QUARANTINE_COUNT: usize = 3;
const RESTORE_POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLLS_PER_WARNING: u32 = 60;

fn is_caused_by_corruption(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        matches!(cause.downcast_ref(), Some(NodeError::Corrupt { .. }))
            || cause.downcast_ref().is_some_and(is_corruption)
    })
}

/// Replaces this process if `error` reports corruption that peers can repair. Otherwise returns the error.
pub(crate) fn restart_after_corruption(error: anyhow::Error, disk: &LocalDisk) -> anyhow::Error {
    if !is_caused_by_corruption(&error) {
        return error;
    }
    if !matches!(read_replica_count(disk), Ok(Some(2..))) {
        return error
            .context("the data directory is damaged and no other node has a copy; it was left unchanged");
    }
    tracing::error!("restarting to restore the replicas from their peers: {error:#}");
    let Err(cause) = disk
        .replace_file(CORRUPTION_FILE, format!("{error:#}\n").as_bytes())
        .and_then(|()| restart_process());
    error.context(format!("cannot restart for repair: {cause}"))
}

fn restart_process() -> io::Result<std::convert::Infallible> {
    crate::log_writer::flush_log();
    Err(Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec())
}

/// Moves the replicas into quarantine if an earlier run has found corruption. A crash repeats the move.
pub(crate) fn quarantine_corrupt_replicas(disk: &LocalDisk) -> anyhow::Result<()> {
    let root = disk.get_root();
    if !root.join(CORRUPTION_FILE).try_exists()? {
        return Ok(());
    }
    let mut directories = (1..=MAX_QUARANTINE_COUNT).map(|number| format!("{QUARANTINE_DIRECTORY}/{number}"));
    let Some(directory) = directories.find(|directory| !root.join(directory).join(CORRUPTION_FILE).exists())
    else {
        bail!(
            "the data directory was damaged again after {MAX_QUARANTINE_COUNT} attempts to restore it; replace the disk of {}",
            root.display()
        );
    };
    let move_files = |names: &[&str]| {
        names
            .iter()
            .try_for_each(|name| move_if_present(&root.join(name), &root.join(&directory).join(name)))?;
        disk.sync_directory(&directory).and_then(|()| disk.sync_directory(""))
    };
    (disk.create_directory(QUARANTINE_DIRECTORY).and_then(|()| disk.create_directory(&directory)))
        .and_then(|()| move_files(&REPLICA_DIRECTORIES))
        .and_then(|()| move_files(&[CORRUPTION_FILE]))
        .with_context(|| format!("cannot move the damaged replicas to {directory}"))?;
    tracing::warn!(directory, "moved the damaged replicas into quarantine");
    Ok(())
}

fn move_if_present(source: &Path, target: &Path) -> io::Result<()> {
    match fs::rename(source, target) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Deletes the quarantine once every replica is restored, or once every group has a leader and the
/// restore needs the space.
pub(crate) async fn release_quarantine(server: Arc<Server>, disk: Arc<LocalDisk>) {
    let path = disk.get_root().join(QUARANTINE_DIRECTORY);
    if !path.exists() {
        return;
    }
    server.wait_for_workers().await;
    let required_bytes = 3 * server.node.get_config().get_budgets().reserved_disk_bytes;
    for poll_count in 1.. {
        tokio::time::sleep(RESTORE_POLL_INTERVAL).await;
        let missing_count = server.node.get_stats().await.missing_voter_count;
        let needs_space = disk.get_available_bytes().is_ok_and(|byte_count| byte_count < required_bytes);
        if missing_count == 0 || (needs_space && is_cluster_available(&server).await) {
            break;
        }
        if poll_count % POLLS_PER_WARNING == 0 {
            tracing::warn!(
                missing_count,
                path = %path.display(),
                "keeping the quarantine until the replicas are restored; if their quorum is lost, see `tailwater cluster recover`"
            );
        }
    }
    let remove_quarantine =
        move || fs::remove_dir_all(&path).and_then(|()| File::open(disk.get_root())?.sync_all());
    match tokio::task::spawn_blocking(remove_quarantine).await.map_err(io::Error::other).flatten() {
        Ok(()) => tracing::info!("deleted the quarantine"),
        Err(error) => tracing::error!(%error, "cannot delete the quarantine"),
    }
}

async fn is_cluster_available(server: &Server) -> bool {
    let status = server.node.get_cluster_status().await;
    status.groups_available == status.groups_total
}
