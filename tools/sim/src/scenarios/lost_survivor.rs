//! All nodes crash under load and move to copies of their disks. A survivor of the necessary recovery then loses its
//! disk before, while or after the others copy it. No stream from before the crash may lose a byte.

use std::time::Duration;

use tailwater_node::RecoveryPlan;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::environment::Drive;
use crate::machine::Machine;
use crate::random::{draw_duration, draw_element, draw_magnitude, draw_option, draw_range};
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::workloads::start_steady_workloads;

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Exceeds the time in which a restarted node checks its directory and an election ends.
const START_DURATION: Duration = Duration::from_secs(5);

/// Repeats `cluster recover` until it succeeds with all nodes, and returns that plan.
async fn run_recovery(cluster: &Cluster) -> RecoveryPlan {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    sleep(START_DURATION).await;
    loop {
        sleep(RETRY_DELAY).await;
        verify!("forced recovery", Instant::now() < deadline, "the recovery did not finish");
        let Some(process) = cluster.draw_machine().get_serving_process() else { continue };
        let node = process.get_node().clone();
        let plan = process.run(async move { node.plan_recovery().await }).await.and_then(Result::ok);
        let Some(plan) = plan.filter(|plan| plan.unreachable_nodes.is_empty()) else { continue };
        cluster.recoveries.begin_command(&plan.groups);
        cluster.update_stream_epochs();
        let (node, plan_id) = (process.get_node().clone(), plan.plan_id.clone());
        let result = process.run(async move { node.force_recovery(&plan_id).await }).await;
        cluster.recoveries.finish_command(None);
        tracing::info!(?result, ?plan, "cluster recover");
        if let Some(Ok(epoch)) = result {
            cluster.recoveries.accepted_epoch.set(epoch);
            return plan;
        }
    }
}

pub(super) async fn run_lost_survivor() {
    let replica_count = draw_option(&[3, 5]);
    let cluster = Cluster::bootstrap(Settings {
        node_count: u32::from(replica_count) + draw_range(0..3),
        replica_count,
        group_count: 6,
        stream_count: 12,
        ..Settings::create_production_like()
    })
    .await;
    start_steady_workloads(&cluster, 2);
    sleep(draw_duration(3000, 12_000)).await;
    let machines = cluster.list_machines();
    let holds: Vec<_> = machines.iter().map(Machine::hold_down).collect();
    for machine in &machines {
        machine.kill_process();
        machine.move_to_new_server(machine.get_drive().copy_files());
    }
    drop(holds);

    let plan = run_recovery(&cluster).await;
    sleep(Duration::from_millis(draw_magnitude(1, 5000))).await;
    let survivor = draw_element(&plan.groups).expect("copies need a recovery").survivor;
    let machine = cluster.find_machine(survivor).expect("the survivor is a member");
    machine.replace_drive(Drive::default());
    machine.require_distrust();
    if !run_recovery(&cluster).await.groups.is_empty() {
        count_path("second recovery without the survivor");
    }
    // The next processes accept the epoch.
    machines.iter().for_each(|machine| machine.kill_process());
    cluster.end_faults().await;
    cluster.verify_recovery().await;
}
