//! Replicas catch up under load, although the leaders' log memory holds under a second of appends.

use std::rc::Rc;
use std::time::Duration;

use tailwater_node::Budgets;
use tailwater_types::Expiry;
use tokio::time::{Instant, sleep};

use super::swarm::verify_availability;
use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::recover_cluster;
use crate::random::draw_option;
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::run_appender;

const CLIENT_COUNT: usize = 50;
const IDLE_DURATION: Duration = Duration::from_secs(5);
const REDUNDANCY_TIMEOUT: Duration = Duration::from_secs(15);

/// With one group, its appends overwrite the log memory during every snapshot transfer.
fn build_settings(group_count: u32) -> Settings {
    let mut settings = Settings {
        group_count,
        stream_count: 200,
        max_worker_count: 1,
        max_network_delay: Duration::from_millis(10),
        ..Settings::create_production_like()
    };
    settings.node.tuning.budgets = Some(Budgets { log_bytes: 40 << 10, ..settings.node.get_budgets() });
    settings.node.flush_interval = Duration::from_secs(30);
    settings.node.tuning.snapshots.page_bytes = 512;
    settings
}

pub(super) fn start_appenders(cluster: &Rc<Cluster>) {
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    (0..CLIENT_COUNT).for_each(|_| cluster.spawn_client(run_appender(Client::new(cluster))));
}

/// A wiped node rejoins.
pub(super) async fn run_catch_up(group_count: u32) {
    let cluster = Cluster::bootstrap(build_settings(group_count)).await;
    start_appenders(&cluster);
    sleep(Duration::from_secs(20)).await;
    let machine = cluster.draw_machine();
    machine.replace_drive(Default::default());
    machine.require_distrust();
    cluster.wait_for_rejoin().await;
    wait_for_followers(&cluster).await;
    cluster.verify_recovery().await;
}

/// The survivor of `cluster recover` commits without waiting for any follower. It must still get its other voters, and
/// then tolerate the failure of a minority.
pub(super) async fn run_sole_voter_catch_up() {
    let replica_count = draw_option(&[3, 5]);
    let settings = Settings {
        replica_count,
        node_count: replica_count.into(),
        max_think_time: Duration::from_millis(20),
        ..build_settings(1)
    };
    let cluster = Cluster::bootstrap(settings).await;
    cluster.wait_for_rejoin().await;
    let (survivor, machines) = (cluster.draw_leader(), cluster.list_machines());
    for machine in machines.iter().filter(|machine| machine.id != survivor.id) {
        machine.replace_drive(Default::default());
        machine.require_distrust();
    }
    while cluster.recoveries.accepted_epoch.get() == 0 {
        sleep(Duration::from_secs(1)).await;
        if let Some(process) = survivor.get_serving_process() {
            recover_cluster(&cluster, &process).await;
        }
    }
    start_appenders(&cluster);
    cluster.wait_for_recovered_voters(REDUNDANCY_TIMEOUT).await;
    cluster.end_faults().await;
    verify_availability(&cluster).await;
    cluster.verify_recovery().await;
}

/// Waits until the nodes have installed no snapshot for [`IDLE_DURATION`], under the same load.
async fn wait_for_followers(cluster: &Cluster) {
    let mut last_change = (0, Instant::now());
    wait_until("catch-up", RECOVERY_TIMEOUT, || {
        let samples = cluster.list_serving_processes().into_iter().filter_map(|process| process.get_sample());
        let count = samples
            .map(|sample| sample.stats.snapshots.full_count + sample.stats.snapshots.delta_count)
            .sum();
        if count != last_change.0 {
            last_change = (count, Instant::now());
        }
        let is_idle = last_change.1.elapsed() >= IDLE_DURATION;
        is_idle.then_some(()).ok_or_else(|| format!("followers still fetch snapshots, {count} so far"))
    })
    .await;
}
