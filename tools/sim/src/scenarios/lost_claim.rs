//! A copy of the cluster claims one node's clean stop, and a minority of the other disks is wiped after a power loss.
//! The necessary recovery must lose nothing, although no disk has the commit of the last entries.

use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::environment::Drive;
use crate::faults::{resolve_conflicts, stop_cleanly};
use crate::machine::Machine;
use crate::process::Process;
use crate::random::{draw_duration, draw_option, draw_range};
use crate::settings::Settings;
use crate::workloads::start_steady_workloads;

pub(super) async fn run_lost_claim() {
    let replica_count = draw_option(&[3, 5]);
    let cluster = Cluster::bootstrap(Settings {
        node_count: replica_count.into(),
        replica_count,
        group_count: 6,
        stream_count: 12,
        ..Settings::create_production_like()
    })
    .await;
    start_steady_workloads(&cluster, 2);
    sleep(draw_duration(3000, 5000)).await;
    let mut other_machines = cluster.list_machines();
    let stopped_machine = other_machines.swap_remove(draw_range(0..other_machines.len()));
    let mut holds = vec![stopped_machine.hold_down()];
    stop_cleanly(&stopped_machine).await;

    let copy = cluster.start_copy(cluster.copy_machines());
    copy.wait_for_processes("recover", Process::is_serving).await;
    copy.retire_machines();
    sleep(draw_duration(100, 3000)).await;

    holds.extend(other_machines.iter().map(Machine::hold_down));
    other_machines.iter().for_each(|machine| machine.cut_power());
    for machine in &other_machines[..cluster.settings.get_minority_size()] {
        machine.replace_drive(Drive::default());
    }
    drop(holds);
    cluster.end_faults().await;
    resolve_conflicts(&cluster).await;
    cluster.verify_recovery().await;
}
