//! Disks that lose synced data: wiped, rolled back or corrupt.

use std::rc::Rc;

use tailwater_storage::{Disk, FreshnessMarker};

use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::environment::{Drive, HOT_DIRECTORY};
use crate::machine::Machine;
use crate::random::{draw_chance, draw_duration, draw_element, draw_magnitude, draw_range};
use crate::run_state::count_path;

/// Returns whether the fault model allows `machine` to lose synced data now.
pub(super) fn can_corrupt(cluster: &Cluster, machine: &Machine) -> bool {
    let machines = cluster.list_machines();
    let other_count = machines.iter().filter(|other| other.may_lack_data() && other.id != machine.id).count();
    cluster.are_faults_active()
        && other_count < cluster.settings.get_minority_size()
        && !cluster.recoveries.may_be_sole_voter(machine.id)
}

pub(super) async fn wipe_disk(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    if !can_corrupt(&cluster, &machine) {
        return;
    }
    count_path("disk wiped");
    let _hold = machine.hold_down();
    machine.replace_drive(if draw_chance(0.3) {
        machine.get_drive().copy_identity()
    } else {
        Drive::default()
    });
    machine.require_distrust();
    if draw_chance(0.5) {
        machine.cut_power();
    }
    hold_fault(&cluster).await;
}

/// Copies the disk of `machine`, awaits `delay`, and restores the copy. Returns whether it did.
async fn restore_copy_after(cluster: &Cluster, machine: &Machine, delay: impl Future<Output = ()>) -> bool {
    let Some(process) = machine.get_serving_process() else { return false };
    let (copy, copied_position) = (process.drive.create_snapshot(), machine.get_marker().load_position());
    delay.await;
    if !can_corrupt(cluster, machine) {
        return false;
    }
    tracing::info!(node = %machine.id, "rolling back");
    count_path("disk rolled back");
    machine.replace_drive(copy);
    if draw_chance(0.5) {
        machine.cut_power();
    } else if machine.get_marker().load_position() != copied_position {
        machine.require_distrust();
    } else {
        // The copy is current, so it also undoes an overlapping rollback to an older one.
        machine.distrust_count.set(process.distrust_count.get());
    }
    true
}

pub(super) async fn roll_back_disk(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    if restore_copy_after(&cluster, &machine, hold_fault(&cluster)).await {
        let _hold = machine.hold_down();
        hold_fault(&cluster).await;
    }
}

pub(super) async fn roll_back_during_partition(cluster: Rc<Cluster>) {
    let machine = cluster.draw_machine();
    offer_stale_quorum(&cluster, &machine, restore_copy_after(&cluster, &machine, wait_for_writes(&cluster)))
        .await;
}

pub(super) async fn wait_for_writes(cluster: &Cluster) {
    cluster.faults_ended.sleep_unless_raised(draw_duration(500, 3000)).await;
}

/// A minority lags until `outdate_disk` has given `machine` an earlier disk. Then the other nodes are cut
/// off: `machine` and the lagging nodes are a majority that lacks acknowledged writes.
pub(super) async fn offer_stale_quorum(
    cluster: &Rc<Cluster>,
    machine: &Machine,
    outdate_disk: impl Future<Output = bool>,
) {
    let mut machines = cluster.list_machines();
    machines.retain(|other| other.id != machine.id);
    let mut draw_next = || machines.swap_remove(draw_range(0..machines.len()));
    let lagging_nodes: Vec<_> = (0..cluster.settings.get_minority_size()).map(|_| draw_next().id).collect();
    let isolations: Vec<_> = lagging_nodes.iter().map(|&node| cluster.isolate_node(node)).collect();
    if outdate_disk.await {
        let _other_isolations: Vec<_> = machines.iter().map(|other| cluster.isolate_node(other.id)).collect();
        drop(isolations);
        cluster.faults_ended.sleep_unless_raised(draw_duration(2000, 6000)).await;
    }
}

/// Inverts one bit in a file of one of `directories`, or truncates the file.
pub(crate) fn corrupt_file(drive: &Drive, directories: &[&str], may_truncate: bool) {
    let list_paths = |directory: &&str| {
        let names = drive.files.list_files(directory).unwrap_or_default().into_iter();
        names.map(|name| format!("{directory}/{name}").trim_start_matches('/').to_owned()).collect::<Vec<_>>()
    };
    let Some(path) = draw_element(directories.iter().flat_map(list_paths)) else { return };
    let file = drive.files.open_file(&path).expect("the file is listed");
    let Some(last_offset) = file.get_length().expect("the file is open").checked_sub(1) else { return };
    // Most of a block is padding.
    let block_offset = draw_range(0..=last_offset) & !4095;
    let offset = last_offset.min(block_offset + draw_magnitude(0, 4095));
    tracing::info!(path, offset, "corrupting a file");
    count_path("file corrupted");
    let result = if may_truncate && draw_chance(0.2) {
        file.set_length(offset).and_then(|()| file.sync())
    } else {
        drive.files.flip_bit(&path, 8 * offset + draw_range(0..8))
    };
    result.expect("no error is injected");
    drive.corrupt_paths.lock().push(path);
}

pub(super) async fn corrupt_file_of_stopped_node(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    if !can_corrupt(&cluster, &machine) {
        return;
    }
    let _hold = machine.hold_down();
    let drive = machine.get_drive().create_snapshot();
    corrupt_file(&drive, &["", "wal", HOT_DIRECTORY], true);
    machine.replace_drive(drive);
    if draw_chance(0.5) {
        machine.cut_power();
    }
    hold_fault(&cluster).await;
}

pub(super) async fn corrupt_hot_files(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    if can_corrupt(&cluster, &machine) {
        machine.is_corrupt.set(true);
        (0..draw_range(1..8)).for_each(|_| corrupt_file(&machine.get_drive(), &[HOT_DIRECTORY], false));
    }
}
