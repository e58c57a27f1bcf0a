//! After a reboot of all nodes, the coordinator's term ends while it waits for the answer to a slow ownership probe.

use std::time::Duration;

use tailwater_faulty_store::StoreState;
use tailwater_types::Expiry;
use tokio::time::sleep;

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::set_store_faults;
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::{append_record, retry_until_answered};

const CHECK: &str = "availability";
/// The coordinator waits three times this long for the answer.
const LIST_LATENCY: Duration = Duration::from_secs(7);
const PARTITION_DURATION: Duration = Duration::from_secs(3);
/// For an election and a new probe on a healthy store.
const RESUME_TIMEOUT: Duration = Duration::from_secs(12);

/// The next term must not wait for that answer, even if the same node wins it.
pub(super) async fn run_reelected_coordinator() {
    let cluster = Cluster::bootstrap(Settings { group_count: 1, ..Settings::create_production_like() }).await;
    let (client, stream) = (Client::new(&cluster), cluster.add_stream(Expiry::Retention, false));
    let append = async || append_record(&client, &stream).await;
    retry_until_answered(CHECK, &stream, RECOVERY_TIMEOUT, append).await;
    sleep(cluster.settings.node.flush_interval).await;

    let slow_store =
        set_store_faults(&cluster, StoreState { list_latency: LIST_LATENCY, ..StoreState::default() }, None);
    cluster.list_machines().iter().for_each(|machine| machine.cut_power());
    wait_until(CHECK, RECOVERY_TIMEOUT, || {
        let state = cluster.bucket.lock_state();
        let has_probe = state.objects.keys().any(|path| path.as_ref().contains("/owners/challenge-"));
        has_probe.then_some(()).ok_or_else(|| "no coordinator has written an ownership probe".to_owned())
    })
    .await;
    // The listing that follows the probe determines the wait.
    sleep(LIST_LATENCY).await;
    drop(slow_store);
    let partition = cluster.block_paths(cluster.list_paths(|_, _| true));
    sleep(PARTITION_DURATION).await;
    drop(partition);
    retry_until_answered(CHECK, &stream, RESUME_TIMEOUT, append).await;
    cluster.verify_recovery().await;
}
