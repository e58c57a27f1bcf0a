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

fn can_duplicate(cluster: &Cluster, machine: &Machine) -> bool {
    can_corrupt(cluster, machine) && !cluster.surviving_nodes.borrow().contains(&machine.id)
}

/// Moves a node to a copy of its disk on another server, and later starts it on the old server again.
pub(super) async fn duplicate_disk(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    let hold = machine.hold_down();
    if draw_chance(0.5) {
        stop_cleanly(&machine).await;
    }
    if !can_duplicate(&cluster, &machine) {
        return;
    }
    machine.kill_process();
    let old_server = machine.move_to_new_server(machine.get_drive().copy_contents());
    drop(hold);
    hold_fault(&cluster).await;
    let return_to_old_server = async {
        wait_for_writes(&cluster).await;
        count_path("old data directory started");
        machine.return_to_server(old_server);
        true
    };
    offer_stale_quorum(&cluster, &machine, return_to_old_server).await;
}

/// Starts a replacement or a copy of a node whose process keeps running, and later stops one of the two.
pub(super) async fn duplicate_process(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    let Some(old_process) = machine.get_serving_process().filter(|_| can_duplicate(&cluster, &machine))
    else {
        return;
    };
    // Otherwise the peers refuse the new process.
    let isolation = draw_chance(0.7).then(|| cluster.isolate_node(machine.id));
    let drive = if draw_chance(0.7) { machine.get_drive().copy_contents() } else { Drive::default() };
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
