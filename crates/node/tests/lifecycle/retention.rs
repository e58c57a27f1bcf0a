//! Nodes with different values of `streams.retention`.

use std::time::Duration;

use tailwater_node::{MemberChange, NodeState};
use tailwater_placement::MemberState;
use tailwater_storage::Disk;
use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::membership::grow_cluster;
use crate::restore::check_streams_absent;
use crate::{check_streams, create_streams};

const STREAM_COUNT: usize = 24;
const SHORT_RETENTION: Duration = Duration::from_secs(5);

#[test]
fn ignore_short_retention_of_one_node_with_one_replica() {
    run_test(async |mut launcher| {
        let machines: [Machine; 3] = Default::default();
        let processes = [1, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        launcher.lifecycle.retention = SHORT_RETENTION;
        let _mistyped = launcher.start_node(2, &machines[1]).unwrap();
        processes[0].node.initialize_cluster(8, Some(1)).await.unwrap();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(4 * SHORT_RETENTION).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn ignore_old_retention_of_member_that_was_stopped_during_an_increase() {
    run_test(async |mut launcher| {
        let machines: [Machine; 3] = Default::default();
        launcher.lifecycle.retention = SHORT_RETENTION;
        let processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(8, Some(1)).await.unwrap();
        sleep(SHORT_RETENTION).await;
        drop(processes);
        launcher.lifecycle.retention = 100 * SHORT_RETENTION;
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(SHORT_RETENTION).await;
        launcher.lifecycle.retention = SHORT_RETENTION;
        let _outdated = launcher.start_node(3, &machines[2]).unwrap();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(4 * SHORT_RETENTION).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// With one replica, no heartbeat carries the value.
#[test]
fn keep_longer_retention_of_silent_member_across_restarts() {
    for replica_count in [1, 3] {
        run_test(async move |mut launcher| {
            let machines: [Machine; 3] = Default::default();
            launcher.lifecycle.retention = SHORT_RETENTION;
            let mut processes = launcher.start_nodes(&machines);
            processes[0].node.initialize_cluster(8, Some(replica_count)).await.unwrap();
            sleep(SHORT_RETENTION).await;
            drop(processes.pop());
            launcher.lifecycle.retention = 100 * SHORT_RETENTION;
            let raised_process = launcher.start_node(3, &machines[2]).unwrap();
            sleep(SHORT_RETENTION).await;
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            sleep(4 * SHORT_RETENTION).await;
            check_streams(&processes[0], STREAM_COUNT).await;

            drop((processes, raised_process));
            launcher.lifecycle.retention = SHORT_RETENTION;
            let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
            sleep(4 * SHORT_RETENTION).await;
            launcher.lifecycle.retention = 100 * SHORT_RETENTION;
            let raised_process = launcher.start_node(3, &machines[2]).unwrap();
            sleep(SHORT_RETENTION).await;
            check_streams(&processes[0], STREAM_COUNT).await;

            // The running nodes return to their own setting.
            drop(raised_process);
            launcher.lifecycle.retention = SHORT_RETENTION;
            let _reverted_process = launcher.start_node(3, &machines[2]).unwrap();
            sleep(4 * SHORT_RETENTION).await;
            check_streams_absent(&processes[0], STREAM_COUNT).await;
        });
    }
}

#[test]
fn shorten_retention_only_once_stopped_member_has_the_value() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(2)).await;
        drop(processes);
        launcher.lifecycle.retention = SHORT_RETENTION;
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(4 * SHORT_RETENTION).await;
        check_streams(&processes[0], STREAM_COUNT).await;

        let _last_process = launcher.start_node(3, &machines[2]).unwrap();
        sleep(2 * SHORT_RETENTION).await;
        check_streams_absent(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn count_no_new_node_as_the_stopped_member_whose_address_it_has() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(2)).await;
        let address = processes[2].node.get_config().address.clone();
        drop(processes);
        launcher.lifecycle.retention = SHORT_RETENTION;
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        let _successor = launcher.start_node_at(4, &address, &Machine::default()).unwrap();
        sleep(4 * SHORT_RETENTION).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn ignore_short_retention_of_majority_after_upgrade() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(2)).await;
        drop(processes);
        machines.iter().for_each(|machine| machine.disk.remove_file("retention").unwrap());
        let retention = std::mem::replace(&mut launcher.lifecycle.retention, SHORT_RETENTION);
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(4 * SHORT_RETENTION).await;
        launcher.lifecycle.retention = retention;
        let _last_process = launcher.start_node(3, &machines[2]).unwrap();
        sleep(2 * SHORT_RETENTION).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// The dead member may have a longer setting, and the others a mistyped one.
#[test]
fn expire_streams_after_upgrade_only_once_dead_member_is_removed() {
    run_test(async |mut launcher| {
        launcher.tuning.planner.repair_timeout = SHORT_RETENTION;
        let (machines, processes) = grow_cluster(&mut launcher, 4).await;
        drop(processes);
        machines.iter().for_each(|machine| machine.disk.remove_file("retention").unwrap());
        launcher.lifecycle.retention = SHORT_RETENTION;
        let processes = [1, 2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(6 * SHORT_RETENTION).await;
        let node = &processes[0].node;
        assert_eq!(node.get_cluster_map().unwrap().get_member_state(NodeId(4)), MemberState::Dead);
        check_streams(&processes[0], 40).await;
        let remedies = node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("streams.retention") && remedies.contains("[4]"), "{remedies}");

        node.change_members(MemberChange::Remove(vec![NodeId(4)])).await.unwrap();
        sleep(4 * SHORT_RETENTION).await;
        check_streams_absent(&processes[0], 40).await;
        assert_eq!(node.get_cluster_status().await.remedies, [""; 0]);
    });
}

/// Returns nodes 1 to 3, restarted with a shorter retention after node 4 was drained and stopped.
async fn shorten_retention_beside_drained_member(launcher: &mut Launcher, is_upgrade: bool) -> [Process; 3] {
    let (machines, processes) = grow_cluster(launcher, 4).await;
    let node = &processes[&1].node;
    node.change_members(MemberChange::Drain(vec![NodeId(4)])).await.unwrap();
    wait_until(async || node.get_cluster_status().await.nodes[3].state == NodeState::Drained).await;
    sleep(Duration::from_secs(5)).await;
    drop(processes);
    if is_upgrade {
        machines.iter().for_each(|machine| machine.disk.remove_file("retention").unwrap());
    }
    launcher.lifecycle.retention = SHORT_RETENTION;
    let processes = [1, 2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
    sleep(6 * SHORT_RETENTION).await;
    processes
}

#[test]
fn expire_streams_after_upgrade_beside_stopped_drained_member() {
    run_test(async |mut launcher| {
        let processes = shorten_retention_beside_drained_member(&mut launcher, true).await;
        check_streams_absent(&processes[0], 40).await;
        assert_eq!(processes[0].node.get_cluster_status().await.remedies, [""; 0]);
    });
}

#[test]
fn name_stopped_drained_member_that_delays_a_shorter_retention() {
    run_test(async |mut launcher| {
        let processes = shorten_retention_beside_drained_member(&mut launcher, false).await;
        check_streams(&processes[0], 40).await;
        let remedies = processes[0].node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("streams.retention") && remedies.contains("[4]"), "{remedies}");
    });
}
