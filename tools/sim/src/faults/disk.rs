//! Disks that are slow, hung, full or failing, without losing synced data.

use std::rc::Rc;
use std::time::Duration;

use tailwater_storage::DiskOperation;
use tokio::time::Instant;

use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::machine::Machine;
use crate::random::{draw_option, draw_range};
use crate::signal::FaultGuard;

pub(crate) fn hang_disk(machine: Rc<Machine>) -> FaultGuard {
    machine.disk_hung_until.set(Instant::now() + Duration::from_secs(3600));
    FaultGuard::new(move || machine.disk_hung_until.set(Instant::now()))
}

pub(super) async fn stall_disk(cluster: Rc<Cluster>) {
    let _hang = hang_disk(draw_victim(&cluster));
    hold_fault(&cluster).await;
}

/// Fails reads, writes or syncs until the process exits or the fault ends.
pub(super) async fn fail_disk(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    let Some(process) = machine.get_live_process().filter(|process| !process.drive.has_crash_point()) else {
        return;
    };
    machine.may_fail.set(true);
    let operation = draw_option(&[DiskOperation::Read, DiskOperation::Write, DiskOperation::Sync]);
    process.drive.files.inject_error(operation, draw_range(0..10));
    hold_fault(&cluster).await;
    if process.is_alive() {
        process.drive.clear_errors();
    }
}

/// Leaves less free space than the node reserves, or none.
pub(super) async fn fill_disk(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    let files = machine.get_drive().files.clone();
    let available_bytes = draw_option(&[0, 20 << 10, 64 << 20]);
    machine.may_fail.set(machine.may_fail.get() || available_bytes < 1 << 20);
    files.set_capacity(files.get_used_bytes() + available_bytes);
    hold_fault(&cluster).await;
    files.set_capacity(u64::MAX);
}
