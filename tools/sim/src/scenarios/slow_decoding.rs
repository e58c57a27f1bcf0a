//! Cold reads arrive faster than their leader decodes blocks, and the routers abandon most of them.

use std::time::Duration;

use futures::future::join_all;
use tailwater_node::Budgets;
use tailwater_types::Expiry;
use tokio::time::sleep;

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::run_state::{get_path_count, verify};
use crate::settings::Settings;
use crate::workloads::{append_record, retry_until_answered};

const STREAM_COUNT: usize = 100;
/// A page decodes one block of each of at most 32 objects.
const OBJECT_COUNT: usize = 40;
const FLUSH_INTERVAL: Duration = Duration::from_millis(250);
/// Admits a few cold reads. The router cancels the others, which the leader has begun.
const ROUTER_BYTES: usize = 70 << 10;

/// The final read-back requests all streams at once, and repeats each refused read. All of them must be answered.
pub(super) async fn run_slow_decoding() {
    let mut settings = Settings {
        group_count: 1,
        max_worker_count: 1,
        // Each blocking task takes up to this long.
        max_disk_delay: Duration::from_millis(30),
        ..Settings::create_production_like()
    };
    let node = &mut settings.node;
    node.flush_interval = FLUSH_INTERVAL;
    node.tuning.budgets = Some(Budgets { router_bytes: ROUTER_BYTES, ..node.get_budgets() });
    let cluster = Cluster::bootstrap(settings).await;
    let client = Client::new(&cluster);
    let fill_stream = async |_| {
        let stream = cluster.add_stream(Expiry::Retention, false);
        for _ in 0..OBJECT_COUNT {
            let append = async || append_record(&client, &stream).await;
            retry_until_answered("availability", &stream, RECOVERY_TIMEOUT, append).await;
            sleep(2 * FLUSH_INTERVAL).await;
        }
    };
    join_all((0..STREAM_COUNT).map(&fill_stream)).await;
    cluster.verify_recovery().await;
    verify!(
        "workload",
        get_path_count("refused: cold reads overloaded") > 0,
        "no router refused a cold read"
    );
}
