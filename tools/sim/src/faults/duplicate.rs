//! Operator mistakes that give a node a second disk or process. The node then counts as having lost data
//! for the rest of the run, because a superseded replica looks verified until a peer refuses it.

use std::rc::Rc;

use super::data_loss::{can_corrupt, offer_stale_quorum, wait_for_writes};
use super::process::stop_cleanly;
use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::environment::Drive;
use crate::machine::Machine;
use crate::random::draw_chance;
use crate::run_state::count_path;

/// The survivor of a forced recovery is a quorum by itself, so only the bucket can fence its other disks.
fn is_survivor(cluster: &Cluster, machine: &Machine) -> bool {
    cluster.surviving_nodes.borrow().contains(&machine.id)
}

/// Returns whether the bucket has a WAL position of the live process of `machine`.
fn has_published_position(cluster: &Cluster, machine: &Machine) -> bool {
    machine.get_live_process().is_some_and(|process| {
        let part = format!("/positions/{}/{:016x}-", machine.id, process.run_id.0);
        cluster.bucket.lock_state().objects.keys().any(|path| path.as_ref().contains(&part))
    })
}

/// Returns whether no evidence would show that an old directory of `machine` is outdated.
fn is_undetectable(cluster: &Cluster, machine: &Machine) -> bool {
    is_survivor(cluster, machine) && !has_published_position(cluster, machine)
}

/// Moves a node to a copy of its disk on another server, and later starts it on the old server again.
pub(super) async fn duplicate_disk(cluster: Rc<Cluster>) {
    move_and_return(&cluster, &draw_victim(&cluster)).await;
}

pub(crate) async fn move_and_return(cluster: &Rc<Cluster>, machine: &Rc<Machine>) {
    let hold = machine.hold_down();
    if draw_chance(0.5) {
        stop_cleanly(machine).await;
    }
    if !can_corrupt(cluster, machine) {
        return;
    }
    machine.kill_process();
    let old_server = machine.move_to_new_server(machine.get_drive().create_snapshot());
    drop(hold);
    hold_fault(cluster).await;
    let must_wait = || is_undetectable(cluster, machine) && !cluster.allows_undetectable_copies.get();
    while must_wait() && cluster.are_faults_active() {
        wait_for_writes(cluster).await;
    }
    let return_to_old_server = async {
        wait_for_writes(cluster).await;
        if must_wait() {
            return false;
        }
        if is_undetectable(cluster, machine) {
            count_path("undetectable copy started");
        }
        count_path("old data directory started");
        machine.return_to_server(old_server);
        if is_survivor(cluster, machine) {
            count_path("old data directory of a survivor started");
            if draw_chance(0.5) {
                machine.cut_power();
            }
        }
        true
    };
    offer_stale_quorum(cluster, machine, return_to_old_server).await;
}

/// Starts a replacement or a copy of a node whose process keeps running, and later stops one of the two.
pub(super) async fn duplicate_process(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    let can_duplicate = can_corrupt(&cluster, &machine) && !is_survivor(&cluster, &machine);
    let Some(old_process) = machine.get_serving_process().filter(|_| can_duplicate) else { return };
    // Otherwise the peers refuse the new process.
    let isolation = draw_chance(0.7).then(|| cluster.isolate_node(machine.id));
    let drive = if draw_chance(0.7) { machine.get_drive().create_snapshot() } else { Drive::default() };
    let old_server = machine.move_to_new_server(drive);
    hold_fault(&cluster).await;
    drop(isolation);
    for _ in 0..4 {
        hold_fault(&cluster).await;
        if old_process.is_alive() && machine.get_serving_process().is_some() {
            count_path("two processes serve one node ID");
        }
    }
    old_process.kill();
    cluster.network.wake_links();
    if draw_chance(0.5) {
        machine.return_to_server(old_server);
    }
}
