//! Two servers have the same node ID, and one must exit.

use std::time::Duration;

use tailwater_node::MemberChange;
use tailwater_placement::MemberState;
use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::environment::Drive;
use crate::faults::{find_member_state, request_change};
use crate::run_state::{get_path_count, verify};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::start_steady_workloads;

const ISOLATION_DURATION: Duration = Duration::from_secs(3);

/// A copy of a node starts while the original is cut off, and then both reach their peers.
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

/// An empty server joins with the ID of a removed node, and then that node's old server returns.
pub(super) async fn run_readmitted_node() {
    const CHECK: &str = "readmitted node";
    let settings =
        Settings { node_count: 4, group_count: 6, stream_count: 12, ..Settings::create_production_like() };
    let cluster = Cluster::bootstrap(settings).await;
    start_steady_workloads(&cluster, 1);
    let machine = cluster.find_machine(NodeId(4)).expect("the cluster has node 4");
    let wait_for_state = async |expected_state| {
        wait_until(CHECK, RECOVERY_TIMEOUT, || match find_member_state(&cluster, machine.id) {
            Some(state) if state == expected_state => Ok(()),
            state => Err(format!("node {} is {state:?} instead of {expected_state:?}", machine.id)),
        })
        .await
    };
    machine.may_be_removed.set(true);
    while !request_change(&cluster, MemberChange::Remove(vec![machine.id])).await {
        sleep(Duration::from_millis(100)).await;
    }
    wait_for_state(MemberState::Removed).await;
    machine.kill_process();
    let old_server = machine.move_to_new_server(Drive::default());
    wait_for_state(MemberState::Active).await;
    machine.return_to_server(old_server);
    wait_until(CHECK, RECOVERY_TIMEOUT, || match get_path_count("old server of a removed node refused") {
        0 => Err("the old server still runs".into()),
        _ => Ok(()),
    })
    .await;
    cluster.verify_recovery().await;
}
