//! A wiped node rejoins under load, although the leaders' log memory holds under a second of appends.

use std::time::Duration;

use tailwater_node::Budgets;
use tailwater_types::Expiry;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::run_appender;

const CLIENT_COUNT: usize = 50;
const IDLE_DURATION: Duration = Duration::from_secs(5);

/// With one group, its appends overwrite the log memory during every snapshot transfer.
pub(super) async fn run_catch_up(group_count: u32) {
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
    let cluster = Cluster::bootstrap(settings).await;
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    (0..CLIENT_COUNT).for_each(|_| cluster.spawn_client(run_appender(Client::new(&cluster))));
    sleep(Duration::from_secs(20)).await;
    let machine = cluster.draw_machine();
    machine.replace_drive(Default::default());
    machine.require_distrust();
    cluster.wait_for_rejoin().await;
    wait_for_followers(&cluster).await;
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
