//! Under load, any number of nodes start on outdated copies of their files, or move after a clean stop.

use std::rc::Rc;

use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::faults::stop_cleanly;
use crate::machine::Machine;
use crate::random::{draw_chance, draw_duration, draw_range};
use crate::settings::Settings;
use crate::workloads::start_steady_workloads;

pub(super) async fn run_file_copies() {
    let cluster = Cluster::bootstrap(Settings {
        group_count: 6,
        stream_count: 12,
        ..Settings::create_production_like()
    })
    .await;
    start_steady_workloads(&cluster, 1);
    sleep(draw_duration(1000, 5000)).await;
    let machines = cluster.list_machines();
    if draw_chance(0.5) {
        move_after_clean_stops(&machines).await;
        sleep(draw_duration(8000, 12_000)).await;
    }
    // The copies are more recent than most published WAL positions.
    let copied_machines = &machines[..draw_range(1..=machines.len())];
    let copies: Vec<_> = copied_machines.iter().map(|machine| machine.get_drive().copy_files()).collect();
    sleep(draw_duration(10, 1000)).await;
    machines.iter().for_each(|machine| machine.kill_process());
    let old_servers: Vec<_> =
        copied_machines.iter().zip(copies).map(|(machine, copy)| machine.move_to_new_server(copy)).collect();
    sleep(draw_duration(5000, 15_000)).await;
    copied_machines.iter().zip(old_servers).for_each(|(machine, server)| machine.return_to_server(server));
    cluster.verify_recovery().await;
}

async fn move_after_clean_stops(machines: &[Rc<Machine>]) {
    let _holds: Vec<_> = machines.iter().map(Machine::hold_down).collect();
    for machine in machines {
        stop_cleanly(machine).await;
        machine.move_to_new_server(machine.get_drive().copy_files());
    }
}
