//! Leadership moves in the middle of uploads, with 3,072 groups and a store latency of 2 s at p99.

use std::rc::Rc;
use std::time::Duration;

use tailwater_faulty_store::StoreState;
use tokio::time::sleep;

use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{pause_process, set_store_faults};
use crate::random::{draw_element, draw_range};
use crate::run_state::{count_path, get_path_count, verify};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::start_steady_workloads;

const CLIENTS_PER_WORKLOAD: usize = 30;
const OUTAGE_DURATION: Duration = Duration::from_secs(3);

pub(super) async fn run_leader_change() {
    let mut settings = Settings {
        group_count: 3072,
        stream_count: 4000,
        sample_interval: Duration::from_secs(1),
        ..Settings::create_production_like()
    };
    let lifecycle = &mut settings.node.lifecycle;
    (lifecycle.compaction_interval, lifecycle.gc_interval) = (Duration::from_secs(8), Duration::from_secs(4));
    lifecycle.gc_grace = Duration::ZERO;
    let cluster = Cluster::bootstrap(settings).await;
    start_steady_workloads(&cluster, CLIENTS_PER_WORKLOAD);
    // A twentieth of the requests waits for up to 2.5 s, so one in a hundred takes over 2 s.
    let faults = StoreState {
        slow_probability: 0.05,
        extra_delay: Duration::from_millis(2500),
        ..StoreState::default()
    };
    let slow_store = set_store_faults(&cluster, faults, None);
    for round in 0..4 {
        sleep(Duration::from_millis(draw_range(4000..6000))).await;
        interrupt_upload(&cluster, round).await;
    }
    drop(slow_store);
    cluster.verify_recovery().await;
    for path in ["cold_reads", "deleted_orphans"] {
        verify!("coverage", get_path_count(path) > 0, "the run did not reach {path}");
    }
}

/// Takes the leaderships from a node that has a PUT in flight, in a different way in each round.
async fn interrupt_upload(cluster: &Rc<Cluster>, round: usize) {
    let mut uploader = None;
    wait_until("coverage", RECOVERY_TIMEOUT, || {
        let nodes: Vec<_> = cluster.bucket.lock_state().pending_puts.values().copied().collect();
        uploader = draw_element(nodes).and_then(|node| cluster.find_machine(node)?.get_serving_process());
        uploader.as_ref().map(drop).ok_or("no upload is in flight".into())
    })
    .await;
    let process = uploader.expect("the wait has succeeded");
    count_path("leader interrupted during an upload");
    let _outage = match round {
        0 => pause_process(cluster, process),
        1 => cluster.isolate_node(process.node_id),
        _ => {
            if round == 2 {
                let node = process.get_node().clone();
                process.run(async move { node.hand_over_leadership().await }).await;
            }
            process.kill();
            cluster.find_machine(process.node_id).expect("the process has a machine").hold_down()
        }
    };
    sleep(OUTAGE_DURATION).await;
}
