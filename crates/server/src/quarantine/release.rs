//! Deletes the quarantine.
//!
//! A group with a leader has all its acknowledged data, unless `cluster recover` has given it that leader. A recovery
//! reserves its epoch in the bucket first, so a record that is read after the leader was seen shows it.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use tailwater_storage::{Disk, LocalDisk};
use tokio::time::{Instant, sleep};

use super::{QUARANTINE_DIRECTORY, ignore_not_found};
use crate::process::Server;

/// A crash during the deletion must leave no part of a quarantine, which the next one would take for its own.
const DELETED_DIRECTORY: &str = "quarantine.deleted";
const RESTORE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Each poll reads the bucket.
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_secs(10);
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(30);

/// Deletes the quarantine once the cluster has its data, and every replica is restored or the restore needs the space.
pub(crate) async fn release_quarantine(server: Arc<Server>, disk: Arc<LocalDisk>) {
    server.wait_for_workers().await;
    let path = disk.get_root().join(QUARANTINE_DIRECTORY);
    run_deletion(&disk, remove_deleted_directory).await;
    if !path.exists() {
        return;
    }
    let mut is_reported = false;
    loop {
        wait_for_restore(&server, &disk).await;
        match server.node.has_unaccepted_recovery().await {
            Ok(false) => break,
            Ok(true) if std::mem::replace(&mut is_reported, true) => {}
            Ok(true) => tracing::warn!(
                path = %path.display(),
                "keeping the quarantine until tiering.accepted_epoch covers the last recovery, because it may be the last copy of lost data"
            ),
            Err(error) => tracing::warn!(%error, "keeping the quarantine until the bucket answers"),
        }
        sleep(RECOVERY_POLL_INTERVAL).await;
    }
    if run_deletion(&disk, remove_quarantine).await {
        tracing::info!("deleted the quarantine");
    }
}

/// Returns whether `delete` has succeeded.
async fn run_deletion(disk: &Arc<LocalDisk>, delete: fn(&LocalDisk) -> io::Result<()>) -> bool {
    let disk = disk.clone();
    let result = tokio::task::spawn_blocking(move || delete(&disk)).await.map_err(io::Error::other).flatten();
    result.inspect_err(|error| tracing::error!(%error, "cannot delete the quarantine")).is_ok()
}

fn remove_quarantine(disk: &LocalDisk) -> io::Result<()> {
    let root = disk.get_root();
    fs::rename(root.join(QUARANTINE_DIRECTORY), root.join(DELETED_DIRECTORY))?;
    disk.sync_directory("")?;
    remove_deleted_directory(disk)
}

fn remove_deleted_directory(disk: &LocalDisk) -> io::Result<()> {
    ignore_not_found(fs::remove_dir_all(disk.get_root().join(DELETED_DIRECTORY)))
}

/// Returns when every group has a leader, and this node has all its replicas or lacks the space for them.
async fn wait_for_restore(server: &Server, disk: &LocalDisk) {
    let required_bytes = 3 * server.node.get_config().get_budgets().reserved_disk_bytes;
    let (start_time, mut warning_delay) = (Instant::now(), FIRST_WARNING_DELAY);
    loop {
        sleep(RESTORE_POLL_INTERVAL).await;
        let stats = server.node.get_stats().await;
        let missing_count = stats.missing_voter_count;
        // Snapshots stop on a full disk, whose limit includes the reserve for merges.
        let needs_space = stats.is_disk_full
            || disk.get_available_bytes().is_ok_and(|byte_count| byte_count < required_bytes);
        if missing_count == 0 || needs_space {
            let status = server.node.get_cluster_status().await;
            if status.groups_available == status.groups_total {
                return;
            }
        }
        if start_time.elapsed() >= warning_delay {
            warning_delay *= 2;
            tracing::warn!(
                missing_count,
                "keeping the quarantine until the replicas are restored; if their quorum is lost, see `tailwater cluster recover`"
            );
        }
    }
}
