//! A copy of a node starts while the original is cut off. Once both reach their peers, one must exit.

use std::time::Duration;

use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::run_state::{get_path_count, verify};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::start_steady_workloads;

const ISOLATION_DURATION: Duration = Duration::from_secs(3);

pub(super) async fn run_duplicate_process() {
    let settings = Settings { group_count: 6, stream_count: 12, ..Settings::create_production_like() };
    let cluster = Cluster::bootstrap(settings).await;
    start_steady_workloads(&cluster, 1);
    sleep(ISOLATION_DURATION).await;
    let machine = cluster.find_machine(NodeId(2)).expect("the cluster has node 2");
    let old_process = machine.get_serving_process().expect("no fault has occurred");
    let isolation = cluster.isolate_node(machine.id);
    let _old_server = machine.move_to_new_server(machine.get_drive().create_snapshot());
    sleep(ISOLATION_DURATION).await;
    drop(isolation);
    let get_exit_count = || get_path_count("duplicate process exits");
    wait_until("duplicate process", RECOVERY_TIMEOUT, || {
        if get_exit_count() > 0 { Ok(()) } else { Err("both processes still run".into()) }
    })
    .await;
    old_process.kill();
    cluster.network.wake_links();
    cluster.verify_recovery().await;
    verify!("duplicate process", get_exit_count() == 1, "{} processes exited", get_exit_count());
}
