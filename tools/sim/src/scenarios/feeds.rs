//! Feeds under random faults, and then their restore.

use tokio::time::sleep;

use super::lifecycle::{restore_under_faults, wait_for_uploads};
use crate::cluster::Cluster;
use crate::faults::inject_random_faults;
use crate::random::draw_chance;
use crate::settings::Settings;
use crate::workloads::{FeedWorkload, start_random_workloads};

pub(super) async fn run_feeds() {
    let cluster = Cluster::bootstrap(Settings::draw_swarm()).await;
    start_random_workloads(&cluster);
    let workload = FeedWorkload::start(&cluster);
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    sleep(cluster.settings.fault_duration).await;
    cluster.verify_recovery().await;
    workload.verify_events(&cluster).await;
    if draw_chance(0.5) {
        wait_for_uploads(&cluster).await;
        let (restored, _outages) = restore_under_faults(&cluster).await;
        workload.verify_restore(&restored).await;
    }
}
