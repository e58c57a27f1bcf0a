//! Crashes, power losses, pauses and restarts.

use std::rc::Rc;

use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::host::STORE_URL;
use crate::machine::Machine;
use crate::process::Process;
use crate::random::draw_chance;
use crate::signal::FaultGuard;

/// Stops all of `machines` at the moment at which the first one is interrupted.
async fn stop_machines(cluster: Rc<Cluster>, machines: Vec<Rc<Machine>>, stop: fn(&Machine)) {
    let hold = machines[0].hold_down();
    machines[0].interrupt_process().await;
    for machine in machines {
        stop(&machine);
        let (hold, task_cluster) = (machine.hold_down(), cluster.clone());
        cluster.spawn_fault(async move {
            hold_fault(&task_cluster).await;
            drop(hold);
        });
    }
    drop(hold);
}

/// Returns all machines, or nearly all, starting with a victim.
fn draw_most_machines(cluster: &Cluster) -> Vec<Rc<Machine>> {
    let others = cluster.list_machines().into_iter().filter(|_| draw_chance(0.9));
    std::iter::once(draw_victim(cluster)).chain(others).collect()
}

pub(super) async fn crash_node(cluster: Rc<Cluster>) {
    stop_machines(cluster.clone(), vec![draw_victim(&cluster)], Machine::kill_process).await;
}

pub(super) async fn crash_all_nodes(cluster: Rc<Cluster>) {
    stop_machines(cluster.clone(), draw_most_machines(&cluster), Machine::kill_process).await;
}

pub(super) async fn cut_power(cluster: Rc<Cluster>) {
    stop_machines(cluster.clone(), vec![draw_victim(&cluster)], Machine::cut_power).await;
}

pub(super) async fn cut_power_everywhere(cluster: Rc<Cluster>) {
    stop_machines(cluster.clone(), draw_most_machines(&cluster), Machine::cut_power).await;
}

pub(crate) fn pause_process(cluster: &Rc<Cluster>, process: Rc<Process>) -> FaultGuard {
    process.pause();
    let cluster = cluster.clone();
    FaultGuard::new(move || {
        tracing::info!(node = %process.node_id, "resuming");
        process.resume();
        cluster.network.wake_links();
    })
}

pub(super) async fn pause_node(cluster: Rc<Cluster>) {
    let _pause = draw_victim(&cluster).get_live_process().map(|process| pause_process(&cluster, process));
    hold_fault(&cluster).await;
}

/// Hands over leadership and records a clean stop before the exit, as on SIGTERM.
pub(crate) async fn stop_cleanly(machine: &Machine) {
    let Some(process) = machine.get_serving_process() else { return };
    machine.unclaimed_stops.borrow_mut().insert(process.run_id, process.distrust_count.get());
    let node = process.get_node().clone();
    let stop = async move {
        node.hand_over_leadership().await;
        node.record_clean_stop(STORE_URL, None).await;
    };
    process.run(stop).await;
    process.kill();
}

/// Restarts a process, or a container, which loses the freshness marker.
pub(super) async fn restart_gracefully(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    let _hold = machine.hold_down();
    stop_cleanly(&machine).await;
    if draw_chance(0.5) {
        machine.cut_power();
    }
}
