//! Short scripts that each reach a path which few seeds of the swarm reach.

use std::rc::Rc;
use std::time::Duration;

use tailwater_faulty_store::StoreState;
use tailwater_node::Budgets;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::faults::set_store_faults;
use crate::random::draw_duration;
use crate::settings::Settings;
use crate::workloads::start_steady_workloads;

/// Lets the clients create their streams, and the nodes upload a few objects.
const SETUP_DURATION: Duration = Duration::from_secs(5);
/// Exceeds the time for which a node retries a read.
const STORE_FAULT_DURATION: Duration = Duration::from_secs(30);
const OUTAGE_COUNT: usize = 8;

/// Starts a cluster that caches no object, and replaces and deletes its objects within seconds.
async fn start_loaded_cluster(client_count: usize) -> Rc<Cluster> {
    let mut settings = Settings { group_count: 3, stream_count: 6, ..Settings::create_production_like() };
    let node = &mut settings.node;
    node.flush_interval = Duration::from_millis(500);
    node.lifecycle.compaction_interval = Duration::from_millis(500);
    node.lifecycle.gc_interval = Duration::from_millis(500);
    node.lifecycle.gc_grace = Duration::ZERO;
    node.tuning.budgets =
        Some(Budgets { object_cache_bytes: 1, footer_cache_bytes: 1, ..node.get_budgets() });
    let cluster = Cluster::bootstrap(settings).await;
    start_steady_workloads(&cluster, client_count);
    sleep(SETUP_DURATION).await;
    cluster
}

/// The store first corrupts its responses, and then fails all requests until reads are refused.
pub(super) async fn run_failed_cold_reads() {
    let cluster = start_loaded_cluster(2).await;
    for faults in [
        StoreState { corrupt_probability: 0.5, ..StoreState::default() },
        StoreState { error_probability: 1.0, ..StoreState::default() },
    ] {
        let _faults = set_store_faults(&cluster, faults, None);
        sleep(STORE_FAULT_DURATION).await;
    }
    cluster.verify_recovery().await;
}

/// Reads retry their GETs, while compaction replaces and deletes the objects that they have planned to read.
pub(super) async fn run_outdated_read_plans() {
    let cluster = start_loaded_cluster(3).await;
    for _ in 0..OUTAGE_COUNT {
        let outage =
            set_store_faults(&cluster, StoreState { error_probability: 1.0, ..StoreState::default() }, None);
        sleep(draw_duration(1000, 4000)).await;
        drop(outage);
        let _faults = set_store_faults(
            &cluster,
            StoreState { corrupt_probability: 0.5, ..StoreState::default() },
            None,
        );
        sleep(draw_duration(3000, 6000)).await;
    }
    cluster.verify_recovery().await;
}

/// An isolated node holds a producer's append while its successors reach the leader through other nodes.
pub(super) async fn run_reordered_appends() {
    let cluster = start_loaded_cluster(8).await;
    for machine in cluster.list_machines() {
        let isolation = cluster.isolate_node(machine.id);
        sleep(draw_duration(4000, 8000)).await;
        drop(isolation);
        sleep(draw_duration(2000, 4000)).await;
    }
    cluster.verify_recovery().await;
}
