//! One node returns on a snapshot that has run in a drill.

use std::sync::Arc;
use std::time::Duration;

use tailwater_node::{FORKED_PATH, NodeError};
use tailwater_storage::Disk;
use tokio::time::{sleep, timeout};

use super::{STREAM_COUNT, create_tiered_cluster, snapshot_machines};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::identity::snapshot_to_new_machine;
use crate::store_binding::{connect_faulty_store, connect_store};
use crate::{check_streams, create_streams};

/// Returns the original's machines, its nodes 1 and 3, and the disk of node 2 after the drill.
async fn run_drill(launcher: &mut Launcher, has_own_bucket: bool) -> ([Machine; 3], Vec<Process>, Machine) {
    run_drill_at_store_url(launcher, has_own_bucket, launcher.store_url).await
}

async fn run_drill_at_store_url(
    launcher: &mut Launcher,
    has_own_bucket: bool,
    store_url: &'static str,
) -> ([Machine; 3], Vec<Process>, Machine) {
    let (machines, mut processes) = create_tiered_cluster(launcher).await;
    let snapshots = snapshot_machines(&machines);
    if has_own_bucket {
        let bucket = Arc::new(launcher.object_store.fork());
        launcher.node_stores.extend([1, 2, 3].map(|id| (id, bucket.clone() as _)));
    }
    let network = launcher.switch_to_new_network();
    launcher.address_prefix = "drill";
    let original_url = std::mem::replace(&mut launcher.store_url, store_url);
    let drill = launcher.start_nodes(&snapshots);
    sleep(Duration::from_secs(10)).await;
    drop(drill);
    launcher.store_url = original_url;
    (launcher.network, launcher.address_prefix) = (network, "a");
    launcher.node_stores.clear();
    processes.remove(1);
    create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
    (machines, processes, snapshot_to_new_machine(&snapshots[1]))
}

async fn assert_streams_are_readable(process: &Process) {
    assert_eq!(process.node.get_cluster_status().await.groups_available, 8, "groups are unavailable");
    check_streams(process, 2 * STREAM_COUNT).await;
}

#[test]
fn refuse_disk_of_drill_beside_running_quorum() {
    for has_own_bucket in [true, false] {
        run_test(async |mut launcher| {
            let (_, processes, disk) = run_drill(&mut launcher, has_own_bucket).await;
            // The second start finds a WAL that the freshness marker verifies.
            for _ in 0..2 {
                let mut process = launcher.start_node(2, &disk).unwrap();
                sleep(Duration::from_secs(10)).await;
                assert_streams_are_readable(&processes[0]).await;
                let result = timeout(Duration::from_secs(1), &mut process.task).await;
                assert!(matches!(result, Ok(Ok(Err(NodeError::ForkedLog(_))))), "{result:?}");
            }
            let process = launcher.start_node(2, &Machine::default()).unwrap();
            wait_until(async || process.is_ready().await).await;
            check_streams(&process, 2 * STREAM_COUNT).await;
        });
    }
}

/// See journal/bugs/disk-of-drill-supersedes-running-quorum.md.
#[test]
#[should_panic(expected = "groups are unavailable")]
fn refuse_disk_of_drill_that_starts_before_its_peers() {
    run_test(async |mut launcher| {
        let (machines, processes, disk) = run_drill(&mut launcher, true).await;
        drop(processes);
        let _process = launcher.start_node(2, &disk).unwrap();
        sleep(Duration::from_secs(3)).await;
        let processes = [1, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(20)).await;
        assert_streams_are_readable(&processes[0]).await;
    });
}

#[test]
fn keep_refusing_disk_of_drill_while_peer_is_paused() {
    run_test(async |mut launcher| {
        let (_, _processes, disk) = run_drill(&mut launcher, true).await;
        // The disk must not reach the others' logs.
        launcher.add_faults(|faults| faults.cut_links.extend([(2, 1), (2, 3), (1, 2), (3, 2)]));
        for is_peer_paused in [false, true] {
            launcher.add_faults(|faults| faults.hung_control_nodes.extend(is_peer_paused.then_some(1)));
            let mut process = launcher.start_node(2, &disk).unwrap();
            let is_refused = timeout(Duration::from_secs(10), &mut process.task).await.is_ok();
            assert!(is_refused || is_peer_paused);
            assert!(is_refused, "the refused disk has started");
        }
    });
}

#[test]
fn start_latest_disk_beside_superseded_snapshots() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let snapshots = snapshot_machines(&machines);
        processes.swap(1, 2);
        // Each reboot raises the node's generation, as does the election among the snapshots.
        for seed in 0..3 {
            processes.pop();
            machines[1].reboot(seed);
            processes.push(launcher.start_node(2, &machines[1]).unwrap());
            wait_until(async || processes[2].is_ready().await).await;
            sleep(Duration::from_secs(2)).await;
        }
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(Duration::from_secs(35)).await;
        drop(processes);
        let mut processes = launcher.start_nodes(&snapshots);
        sleep(Duration::from_secs(15)).await;
        processes.remove(1);
        sleep(Duration::from_secs(3)).await;
        let mut process = launcher.start_node(2, &machines[1]).unwrap();
        let result = timeout(Duration::from_secs(10), &mut process.task).await;
        assert!(result.is_err(), "the node has exited with {result:?}");
    });
}

#[test]
fn start_original_disk_that_drill_has_refused_after_removal_of_file() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let (snapshots, bucket) = (snapshot_machines(&machines), Arc::new(launcher.object_store.fork()));
        processes.swap(1, 2);
        for seed in 0..3 {
            processes.pop();
            machines[1].reboot(seed);
            processes.push(launcher.start_node(2, &machines[1]).unwrap());
            wait_until(async || processes[2].is_ready().await).await;
            sleep(Duration::from_secs(2)).await;
        }
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        drop(processes);
        launcher.node_stores.extend([1, 2, 3].map(|id| (id, bucket.clone() as _)));
        let mut drill = launcher.start_nodes(&snapshots);
        sleep(Duration::from_secs(15)).await;
        drill.remove(1);
        launcher.node_stores.clear();
        sleep(Duration::from_secs(3)).await;
        // No peer runs at the second start.
        for _ in 0..2 {
            let mut process = launcher.start_node(2, &machines[1]).unwrap();
            let result = timeout(Duration::from_secs(10), &mut process.task).await;
            assert!(matches!(result, Ok(Ok(Err(NodeError::ForkedLog(_))))), "{result:?}");
            drill.clear();
        }

        machines[1].disk.remove_file(FORKED_PATH).unwrap();
        let processes = launcher.start_nodes(&machines);
        check_streams(&processes[1], 2 * STREAM_COUNT).await;
    });
}

fn start_disk_of_drill_on_other_store_address_before_its_peers(has_power_loss: bool) {
    run_test(async |mut launcher| {
        let (machines, processes, disk) = run_drill_at_store_url(&mut launcher, true, "s3://drill").await;
        // The original's heartbeats overtake those of the drill.
        sleep(Duration::from_secs(45)).await;
        drop(processes);
        machines.iter().filter(|_| has_power_loss).for_each(|machine| machine.reboot(1));
        let process = launcher.start_node(2, &disk).unwrap();
        sleep(Duration::from_secs(3)).await;
        let processes = [1, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(20)).await;
        drop(process);
        let _process = launcher.start_node(2, &Machine::default()).unwrap();
        sleep(Duration::from_secs(20)).await;
        assert_streams_are_readable(&processes[0]).await;
    });
}

#[test]
fn hold_disk_of_drill_on_other_store_address_that_starts_before_its_peers() {
    start_disk_of_drill_on_other_store_address_before_its_peers(false);
}

/// Without a coordinator, the original's nodes poll each other for a newer map.
#[test]
fn keep_addresses_beside_held_disk_of_drill_after_power_loss() {
    start_disk_of_drill_on_other_store_address_before_its_peers(true);
}

#[test]
fn hold_disk_of_drill_at_other_endpoint_through_store_outage() {
    for is_outage_in_drill in [false, true] {
        run_test(async |mut launcher| {
            let (machines, processes) = create_tiered_cluster(&mut launcher).await;
            let snapshots = snapshot_machines(&machines);
            let bucket = launcher.object_store.fork();
            let drill_store = connect_store(&mut launcher, 1, bucket);
            drill_store.state.lock().is_down = is_outage_in_drill;
            launcher.node_stores.extend([2, 3].map(|id| (id, drill_store.clone() as _)));
            let network = launcher.switch_to_new_network();
            launcher.store_endpoint = Some("http://drill");
            let drill = launcher.start_nodes(&snapshots);
            sleep(Duration::from_secs(4)).await;
            drill_store.state.lock().is_down = false;
            sleep(Duration::from_secs(15)).await;
            drop(drill);
            (launcher.network, launcher.store_endpoint) = (network, None);
            create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
            drop(processes);

            let store = connect_faulty_store(&mut launcher);
            store.state.lock().is_down = !is_outage_in_drill;
            let _process = launcher.start_node(2, &snapshot_to_new_machine(&snapshots[1])).unwrap();
            sleep(Duration::from_secs(4)).await;
            store.state.lock().is_down = false;
            let processes = [1, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
            sleep(Duration::from_secs(20)).await;
            assert_streams_are_readable(&processes[0]).await;
        });
    }
}

/// Runs a drill between two calls of `swap_address`. Node 2 of the original then starts first, on the drill's disk.
async fn assert_disk_of_drill_is_held(
    mut launcher: Launcher,
    (machines, processes): ([Machine; 3], Vec<Process>),
    is_outage_in_drill: bool,
    mut swap_address: impl FnMut(&mut Launcher),
) {
    let (snapshots, bucket) = (snapshot_machines(&machines), launcher.object_store.fork());
    let drill_stores = [1, 2, 3].map(|id| connect_store(&mut launcher, id, bucket.clone()));
    drill_stores[1].state.lock().is_down = is_outage_in_drill;
    let network = launcher.switch_to_new_network();
    swap_address(&mut launcher);
    let drill = launcher.start_nodes(&snapshots);
    sleep(Duration::from_secs(4)).await;
    drill_stores[1].state.lock().is_down = false;
    sleep(Duration::from_secs(15)).await;
    drop(drill);
    swap_address(&mut launcher);
    launcher.network = network;
    launcher.node_stores.clear();
    create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
    drop(processes);

    let _process = launcher.start_node(2, &snapshot_to_new_machine(&snapshots[1])).unwrap();
    sleep(Duration::from_secs(4)).await;
    let processes = [1, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
    sleep(Duration::from_secs(20)).await;
    assert_streams_are_readable(&processes[0]).await;
}

#[test]
fn hold_disk_of_drill_at_other_ambient_endpoint() {
    run_test(async |mut launcher| {
        launcher.ambient_endpoint = Some("http://original");
        let (cluster, mut endpoint) = (create_tiered_cluster(&mut launcher).await, Some("http://drill"));
        let swap_address =
            |launcher: &mut Launcher| std::mem::swap(&mut launcher.ambient_endpoint, &mut endpoint);
        assert_disk_of_drill_is_held(launcher, cluster, false, swap_address).await;
    });
}

/// The store stalls at the directory's first start, and at its start in the drill.
#[test]
fn hold_disk_of_drill_whose_starts_never_reached_the_store() {
    run_test(async |mut launcher| {
        let (mut machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        processes.remove(1);
        machines[1] = Machine::default();
        let store = connect_faulty_store(&mut launcher);
        store.state.lock().is_down = true;
        processes.push(launcher.start_node(2, &machines[1]).unwrap());
        processes[2].wait_for_router().await;
        store.state.lock().is_down = false;
        sleep(Duration::from_secs(45)).await;
        let mut url = "s3://drill";
        let swap_address = |launcher: &mut Launcher| std::mem::swap(&mut launcher.store_url, &mut url);
        assert_disk_of_drill_is_held(launcher, (machines, processes), true, swap_address).await;
    });
}

#[test]
fn start_directory_of_release_0_4_in_store_outage() {
    for absent_paths in [&["last-address"][..], &["last-address", "object-store"]] {
        run_test(async |mut launcher| {
            launcher.ambient_endpoint = Some("http://original");
            let (machines, mut processes) = launcher.create_cluster().await;
            create_streams(&processes[0], 0..8).await;
            processes.pop();
            absent_paths.iter().for_each(|path| machines[2].disk.remove_file(path).unwrap());
            connect_faulty_store(&mut launcher).state.lock().is_down = true;
            // The second start finds the address that the first has saved.
            for _ in 0..2 {
                check_streams(&launcher.start_node(3, &machines[2]).unwrap(), 8).await;
            }
        });
    }
}

#[test]
fn start_disk_of_earlier_branch_at_new_store_address() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        processes.pop();
        // Each restart of the other two nodes starts a branch.
        for _ in 0..3 {
            drop(processes);
            processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()).into();
            sleep(Duration::from_secs(10)).await;
        }
        launcher.store_url = "s3://renamed";
        let process = launcher.start_node(3, &machines[2]).unwrap();
        wait_until(async || process.is_ready().await).await;
        check_streams(&process, STREAM_COUNT).await;
    });
}
