//! Nodes whose settings name another object store than their cluster's.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use object_store::ObjectStore;
use tokio::time::timeout;

use crate::cluster::{Launcher, Machine, Process, run_test};
use crate::{check_streams, create_streams};

fn start_with_other_store(
    launcher: &mut Launcher,
    id: u32,
    machine: &Machine,
) -> (Process, Arc<dyn ObjectStore>) {
    let other_store = Arc::default();
    let cluster_store = std::mem::replace(&mut launcher.object_store, Arc::clone(&other_store));
    let cluster_url = std::mem::replace(&mut launcher.store_url, "s3://other");
    let process = launcher.start_node(id, machine).unwrap();
    (launcher.object_store, launcher.store_url) = (cluster_store, cluster_url);
    (process, other_store)
}

async fn check_not_starting((process, store): (Process, Arc<dyn ObjectStore>)) {
    assert!(timeout(Duration::from_secs(20), process.wait_for_router()).await.is_err());
    assert!(process.node.get_descriptor().is_some());
    assert_eq!(store.list(None).count().await, 0);
}

#[test]
fn keep_initial_voter_with_other_store_from_starting() {
    run_test(async |mut launcher| {
        let machines: [Machine; 3] = Default::default();
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        let initial_voter = start_with_other_store(&mut launcher, 3, &machines[2]);
        processes[0].node.initialize_cluster(8, None).await.unwrap();
        check_not_starting(initial_voter).await;
        create_streams(&processes[0], 0..8).await;
        check_streams(&launcher.start_node(3, &machines[2]).unwrap(), 8).await;
    });
}

#[test]
fn keep_restarted_or_replaced_node_with_other_store_from_starting() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..8).await;
        processes.remove(0);
        for machine in [&machines[0], &Machine::default()] {
            check_not_starting(start_with_other_store(&mut launcher, 1, machine)).await;
        }
        launcher.store_url = "s3://renamed";
        check_streams(&launcher.start_node(1, &machines[0]).unwrap(), 8).await;
    });
}
