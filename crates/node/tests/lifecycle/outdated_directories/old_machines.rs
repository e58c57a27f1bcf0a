//! The old machines of moved nodes, which their freshness markers still verify, before the bucket's first answer.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{GroupId, NodeId};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::identity::snapshot_to_new_machine;
use crate::membership::grow_cluster;
use crate::ownership::disconnect_store;
use crate::{check_streams, create_streams};

type Processes = BTreeMap<u32, Process>;

/// Crashes the nodes `ids` together, and starts them on copies of their disks. Returns the new machines.
fn move_nodes(
    launcher: &mut Launcher,
    machines: &[Machine],
    processes: &mut Processes,
    ids: &[u32],
) -> Vec<(u32, Machine)> {
    processes.retain(|id, _| !ids.contains(id));
    let copies: Vec<_> =
        ids.iter().map(|&id| (id, snapshot_to_new_machine(&machines[id as usize - 1]))).collect();
    processes.extend(copies.iter().map(|(id, copy)| (*id, launcher.start_node(*id, copy).unwrap())));
    copies
}

/// Only the nodes `disconnected_ids` cannot reach the bucket. Returns the action that reconnects them.
fn start_old_machines(
    launcher: &mut Launcher,
    machines: &[Machine],
    ids: &[u32],
    disconnected_ids: &[u32],
) -> (Processes, impl Fn() + use<>) {
    let store = disconnect_store(launcher);
    launcher.node_stores = disconnected_ids.iter().map(|&id| (id, store.clone() as _)).collect();
    let processes = ids.iter().map(|&id| (id, launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
    (processes.collect(), move || store.state.lock().is_down = false)
}

/// Waits for several election timeouts, then asserts that `processes` do not lead `group`.
async fn assert_no_leader(processes: &Processes, group: GroupId) {
    sleep(Duration::from_secs(10)).await;
    for (id, process) in processes {
        let statuses = process.node.list_group_statuses().await;
        let is_leader = statuses.iter().any(|status| status.group == group && status.is_available);
        assert!(!is_leader, "node {id} leads group {group} without its acknowledged appends");
    }
}

/// All voters of one group move, while the other two nodes keep the session. The first of the old machines reboots
/// if `is_rebooted`, and has the bucket if `is_connected`.
fn check_old_machines_of_all_voters(is_rebooted: bool, is_connected: bool) {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        let map = processes[&1].node.get_cluster_map().unwrap();
        let metadata_voters = &map.get_group(map.get_metadata_group()).voters;
        let (group, placement) = map
            .iter_groups()
            .find(|(_, placement)| placement.voters.iter().any(|node| !metadata_voters.contains(node)))
            .unwrap();
        let ids: Vec<_> = placement.voters.iter().map(|node| node.0).collect();
        let new_machines = move_nodes(&mut launcher, &machines, &mut processes, &ids);
        create_streams(&processes[&1], 40..80).await;
        sleep(Duration::from_secs(5)).await;
        drop(processes);

        if is_rebooted {
            machines[ids[0] as usize - 1].marker.clear_position();
        }
        let (processes, reconnect_store) =
            start_old_machines(&mut launcher, &machines, &ids, &ids[usize::from(is_connected)..]);
        assert_no_leader(&processes, group).await;
        reconnect_store();
        assert_no_leader(&processes, group).await;
        drop(processes);

        let latest_machines: BTreeMap<_, _> = (1..).zip(machines).chain(new_machines).collect();
        let processes: Vec<_> =
            latest_machines.iter().map(|(&id, machine)| launcher.start_node(id, machine).unwrap()).collect();
        check_streams(&processes[0], 80).await;
    });
}

#[test]
fn elect_no_leader_on_old_machines_without_permit() {
    check_old_machines_of_all_voters(false, false);
}

/// The rebooted replica needs no check to campaign, and asks for a unanimous election.
#[test]
fn elect_no_leader_unanimously_on_old_machines() {
    for is_connected in [false, true] {
        check_old_machines_of_all_voters(true, is_connected);
    }
}

/// Returns a cluster in which each node has a replica of each group, and node 1 is down.
async fn create_cluster_without_node_1(
    launcher: &mut Launcher,
    node_count: u32,
) -> (Vec<Machine>, Processes) {
    launcher.seed_count = node_count;
    let machines: Vec<_> = (0..node_count).map(|_| Machine::default()).collect();
    let mut processes: Processes =
        (1..).zip(&machines).map(|(id, machine)| (id, launcher.start_node(id, machine).unwrap())).collect();
    processes[&1].node.initialize_cluster(8, Some(node_count as u8)).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    processes.remove(&1);
    (machines, processes)
}

/// Asserts that node 1 elects no leader with the old machines of the nodes `moved_ids`, which lack the bucket.
async fn check_node_1_beside_old_machines(
    launcher: &mut Launcher,
    machines: &[Machine],
    processes: Processes,
    moved_ids: &[u32],
) {
    create_streams(&processes[&2], 0..40).await;
    sleep(Duration::from_secs(5)).await;
    drop(processes);
    let (processes, _) = start_old_machines(launcher, machines, &[&[1], moved_ids].concat(), moved_ids);
    assert_no_leader(&processes, crate::build_name(0).get_group(8)).await;
}

/// The old machine of node 3 has committed the rejoin of node 2, so its log is longer than that of node 1.
#[test]
fn elect_no_voter_of_five_that_has_missed_two_successive_moves() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_cluster_without_node_1(&mut launcher, 5).await;
        for id in [2, 3] {
            move_nodes(&mut launcher, &machines, &mut processes, &[id]);
            wait_until(async || processes[&id].is_ready().await).await;
        }
        check_node_1_beside_old_machines(&mut launcher, &machines, processes, &[2, 3]).await;
    });
}

/// Moves the nodes `moved_ids` together while node 1 is down, which leaves no quorum without `cluster trust-disk`.
fn check_trusted_move(node_count: u32, moved_ids: &[u32]) {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_cluster_without_node_1(&mut launcher, node_count).await;
        move_nodes(&mut launcher, &machines, &mut processes, moved_ids);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(processes[&2].node.get_cluster_status().await.groups_available, 0);
        processes[&2].node.trust_disk(NodeId(2), false).await.unwrap();
        check_node_1_beside_old_machines(&mut launcher, &machines, processes, moved_ids).await;
    });
}

#[test]
fn elect_no_voter_of_five_that_has_missed_two_simultaneous_moves() {
    check_trusted_move(5, &[2, 3]);
}

#[test]
fn elect_no_voter_that_has_missed_move_of_trusted_disk() {
    check_trusted_move(3, &[2]);
}

async fn create_cluster_with_isolated_node_1(launcher: &mut Launcher) -> ([Machine; 3], Processes) {
    let (machines, processes) = launcher.create_cluster().await;
    sleep(Duration::from_secs(5)).await;
    launcher.add_faults(|faults| faults.cut_links.extend([(1, 2), (1, 3), (2, 1), (3, 1)]));
    (machines, (1..).zip(processes).collect())
}

/// Expected to fail: a snapshot has the fingerprint of its source.
#[test]
#[should_panic(expected = "without its acknowledged appends")]
fn elect_no_voter_that_was_cut_off_during_move_of_trusted_snapshot() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_cluster_with_isolated_node_1(&mut launcher).await;
        move_nodes(&mut launcher, &machines, &mut processes, &[2]);
        sleep(Duration::from_secs(10)).await;
        processes[&2].node.trust_disk(NodeId(2), false).await.unwrap();
        create_streams(&processes[&2], 0..40).await;
        processes.retain(|&id, _| id == 1);
        launcher.clear_faults();
        processes.extend(start_old_machines(&mut launcher, &machines, &[2], &[2]).0);
        assert_no_leader(&processes, crate::build_name(0).get_group(8)).await;
    });
}

/// See journal/bugs/old-machine-of-trusted-disk-votes.md.
#[test]
fn refuse_to_trust_moved_disk_of_crashed_node_while_voter_is_cut_off() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_cluster_with_isolated_node_1(&mut launcher).await;
        processes.remove(&2);
        processes.insert(2, launcher.start_node(2, &machines[1].copy_files()).unwrap());
        sleep(Duration::from_secs(10)).await;
        processes[&2].node.trust_disk(NodeId(2), false).await.unwrap_err();
        assert_no_leader(&processes, crate::build_name(0).get_group(8)).await;
    });
}
