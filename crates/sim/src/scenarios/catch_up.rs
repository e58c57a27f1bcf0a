//! A wiped node rejoins under load, although the leaders' log memory holds under a second of appends.

use std::time::Duration;

use tailwater_node::Budgets;
use tailwater_types::Expiry;
use tokio::time::sleep;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::settings::Settings;
use crate::workloads::run_appender;

const CLIENT_COUNT: usize = 50;

pub(super) async fn run_catch_up() {
    let mut settings = Settings {
        group_count: 48,
        stream_count: 200,
        max_worker_count: 1,
        max_network_delay: Duration::from_millis(10),
        ..Settings::create_production_like()
    };
    settings.node.tuning.budgets = Some(Budgets { log_bytes: 40 << 10, ..settings.node.get_budgets() });
    settings.node.flush_interval = Duration::from_secs(30);
    settings.node.tuning.snapshots.page_bytes = 512;
    let cluster = Cluster::found(settings).await;
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    (0..CLIENT_COUNT).for_each(|_| cluster.spawn_client(run_appender(Client::new(&cluster))));
    sleep(Duration::from_secs(20)).await;
    let machine = cluster.draw_machine();
    machine.replace_drive(Default::default());
    machine.require_distrust();
    cluster.wait_for_rejoin().await;
    cluster.verify_recovery().await;
}
