//! Nodes join, drain, leave and are replaced, under all faults of the swarm.

use std::time::Duration;

use tailwater_node::PlannerConfig;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::faults::{change_membership_randomly, inject_random_faults};
use crate::random::{draw_duration, draw_option, draw_range};
use crate::settings::Settings;
use crate::workloads::start_random_workloads;

pub(super) async fn run_membership() {
    let mut settings = Settings {
        fault_duration: Duration::from_millis(draw_range(10_000..40_000)),
        // A change takes several seconds of a working metadata group.
        max_fault_gap: draw_duration(1000, 10_000),
        ..Settings::draw_swarm()
    };
    settings.node.tuning.planner = PlannerConfig {
        repair_timeout: draw_duration(100, 5000),
        move_concurrency: draw_option(&[1, 2, 32]),
        move_timeout: Duration::from_secs(draw_option(&[2, 5, 300])),
        balances_leaders: true,
    };
    let cluster = Cluster::bootstrap(settings).await;
    start_random_workloads(&cluster);
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    cluster.spawn_fault(change_membership_randomly(cluster.clone()));
    sleep(cluster.settings.fault_duration).await;
    cluster.verify_recovery().await;
}
