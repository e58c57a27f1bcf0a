//! Restarts of all nodes, in which only the WAL positions of some show their disks as outdated.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_node::MemberChange;
use tailwater_tiering::Ownership;
use tailwater_types::NodeId;
use tokio::time::sleep;

use super::{STREAM_COUNT, assert_no_answer, disconnect_store, snapshot_machines, wait_for_ownership};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::forced_recovery::try_recovery;
use crate::identity::snapshot_to_new_machine;
use crate::membership::grow_cluster;
use crate::store_binding::{connect_faulty_store, copy_bucket};
use crate::{build_name, check_streams, create_streams};

/// Returns the latest machines of a stopped cluster, and snapshots of which two lack a published position.
async fn outdate_two_snapshots(launcher: &mut Launcher) -> ([Machine; 3], [Machine; 3]) {
    // No upload causes a heartbeat.
    launcher.flush_interval = Duration::from_secs(3600);
    let (machines, mut originals) = launcher.create_cluster().await;
    create_streams(&originals[0], 0..STREAM_COUNT).await;
    sleep(Duration::from_secs(10)).await;
    let coordinator = originals[0].node.get_cluster_status().await.coordinator.unwrap();
    drop(originals.remove(coordinator as usize % 3));
    let snapshots = snapshot_machines(&machines);
    create_streams(&originals[0], STREAM_COUNT..2 * STREAM_COUNT).await;
    sleep(Duration::from_secs(20)).await;
    (machines, snapshots)
}

async fn assert_superseded(process: &Process) {
    sleep(Duration::from_secs(10)).await;
    assert_eq!(process.node.get_bucket_ownership(), Some(Ownership::Superseded));
}

#[test]
fn supersede_snapshots_of_which_only_a_majority_lacks_a_position() {
    run_test(async |mut launcher| {
        let (machines, snapshots) = outdate_two_snapshots(&mut launcher).await;
        // The first start has raised the generations in the metadata group.
        for _ in 0..2 {
            assert_superseded(&launcher.start_nodes(&snapshots)[0]).await;
        }
        check_streams(&launcher.start_nodes(&snapshot_machines(&machines))[0], 2 * STREAM_COUNT).await;
    });
}

#[test]
fn stay_superseded_while_one_voter_restarts() {
    run_test(async |mut launcher| {
        let (_, snapshots) = outdate_two_snapshots(&mut launcher).await;
        let mut copies = launcher.start_nodes(&snapshots);
        assert_superseded(&copies[0]).await;
        for (id, snapshot) in (1..).zip(&snapshots) {
            copies.remove(0);
            assert_superseded(&copies[0]).await;
            copies.push(launcher.start_node(id, snapshot).unwrap());
            sleep(Duration::from_secs(3)).await;
        }
    });
}

#[test]
fn elect_leaders_after_restart_right_after_recovery() {
    for restarted_ids in [&[][..], &[1, 2], &[1, 3], &[2, 3], &[1, 2, 3]] {
        run_test(async |mut launcher| {
            let (_, snapshots) = outdate_two_snapshots(&mut launcher).await;
            let mut copies = launcher.start_nodes(&snapshots);
            assert_superseded(&copies[0]).await;
            try_recovery(&copies[0]).await.unwrap();
            copies.retain(|copy| !restarted_ids.contains(&copy.node.get_config().node_id.0));
            for &id in restarted_ids {
                copies.push(launcher.start_node(id, &snapshots[id as usize - 1]).unwrap());
            }
            check_streams(&copies[0], STREAM_COUNT).await;
        });
    }
}

/// A recovery closes the streams, and so reuses no offset.
#[test]
fn recover_cluster_that_only_positions_supersede() {
    run_test(async |mut launcher| {
        let (_, snapshots) = outdate_two_snapshots(&mut launcher).await;
        let copies = launcher.start_nodes(&snapshots);
        assert_superseded(&copies[0]).await;
        let remedies = copies[0].node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("on their latest data"), "{remedies}");
        let plan = copies[0].node.plan_recovery().await.unwrap();
        assert_eq!(plan.groups.len(), 9);
        copies[0].node.force_recovery(&plan.plan_id).await.unwrap();
        wait_for_ownership(&copies, Ownership::Waiting).await;
        check_streams(&copies[0], STREAM_COUNT).await;
    });
}

/// Nodes 4 and 5 share a group, and are no majority of the metadata group.
#[test]
fn refuse_requests_until_outdated_majority_of_one_group_has_its_latest_disks() {
    run_test(async |mut launcher| {
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, processes) = grow_cluster(&mut launcher, 5).await;
        let mut disks: Vec<_> = machines.iter().map(snapshot_to_new_machine).collect();
        create_streams(&processes[&1], 40..40 + STREAM_COUNT).await;
        sleep(Duration::from_secs(30)).await;
        drop(processes);

        (0..3).for_each(|index| disks[index] = snapshot_to_new_machine(&machines[index]));
        let mut processes: Vec<_> =
            (1..).zip(&disks).map(|(id, disk)| launcher.start_node(id, disk).unwrap()).collect();
        assert_no_answer(&processes[0]).await;
        assert_superseded(&processes[0]).await;
        processes.truncate(3);
        assert_superseded(&processes[0]).await;
        processes.extend([4, 5].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
        wait_for_ownership(&processes, Ownership::Waiting).await;
    });
}

#[test]
fn own_bucket_after_power_loss_if_one_voter_is_outdated() {
    run_test(async |mut launcher| {
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(10)).await;
        let [backup, ..] = snapshot_machines(&machines);
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        drop(processes);
        let [_, second, third] = snapshot_machines(&machines);
        let processes = launcher.start_nodes(&[backup, second, third]);
        wait_for_ownership(&processes, Ownership::Waiting).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// Both backups have rejoined during an outage of the store, and so have published no position.
#[test]
fn own_bucket_after_power_loss_if_outdated_voters_have_rejoined() {
    run_test(async |mut launcher| {
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, mut processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(10)).await;
        let mut disks = snapshot_machines(&machines);
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        disconnect_store(&mut launcher);
        for id in [2, 3] {
            processes.remove(1);
            processes.push(launcher.start_node(id, &disks[id as usize - 1]).unwrap());
            wait_until(async || processes[2].is_ready().await).await;
            sleep(Duration::from_secs(2)).await;
        }
        drop(processes);
        disks[0] = machines[0].clone();
        launcher.node_stores.clear();
        let processes = launcher.start_nodes(&snapshot_machines(&disks));
        wait_for_ownership(&processes, Ownership::Waiting).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn route_requests_on_node_that_was_removed_before_recovery() {
    run_test(async |mut launcher| {
        let (machines, processes) = grow_cluster(&mut launcher, 4).await;
        drop(processes);
        let mut start_nodes = |machines: &[Machine]| -> Vec<_> {
            (1..).zip(machines).map(|(id, machine)| launcher.start_node(id, machine).unwrap()).collect()
        };
        let copies: Vec<_> = machines.iter().map(snapshot_to_new_machine).collect();
        wait_for_ownership(&start_nodes(&copies), Ownership::Waiting).await;
        let processes = start_nodes(&machines);
        wait_for_ownership(&processes, Ownership::Superseded).await;
        processes[0].node.change_members(MemberChange::Remove(vec![NodeId(4)])).await.unwrap();
        wait_until(async || processes[0].node.get_cluster_status().await.nodes.len() == 3).await;
        try_recovery(&processes[0]).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        check_streams(&processes[3], 40).await;
    });
}

/// Returns a stream whose group has both `ids` as voters, and the third voter.
fn find_shared_stream(process: &Process, ids: [u32; 2]) -> (usize, u32) {
    let map = process.node.get_cluster_map().unwrap();
    let find_third_voter = |index| {
        let voters = map.get_group(build_name(index).get_group(8)).voters.iter();
        let others: Vec<_> = voters.map(|node| node.0).filter(|id| !ids.contains(id)).collect();
        (others.len() == 1).then(|| (index, others[0]))
    };
    (40..140).find_map(find_third_voter).unwrap()
}

/// Runs the nodes `ids` on empty disks until they have published a position, and then on `machines`.
async fn start_after_empty_disks(
    launcher: &mut Launcher,
    processes: &mut BTreeMap<u32, Process>,
    ids: [u32; 2],
    machines: [Machine; 2],
) {
    for disks in [Default::default(), machines] {
        processes.retain(|id, _| !ids.contains(id));
        processes.extend(
            ids.into_iter().zip(&disks).map(|(id, disk)| (id, launcher.start_node(id, disk).unwrap())),
        );
        sleep(Duration::from_secs(15)).await;
    }
}

#[test]
fn elect_no_leader_on_backups_after_start_on_empty_disks() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        let (index, third_id) = find_shared_stream(&processes[&1], [4, 5]);
        processes.remove(&third_id);
        let backups = [3, 4].map(|index| snapshot_to_new_machine(&machines[index]));
        create_streams(&processes[&4], index..index + 1).await;
        sleep(Duration::from_secs(30)).await;
        processes.retain(|&id, _| id < 4);
        processes.insert(third_id, launcher.start_node(third_id, &machines[third_id as usize - 1]).unwrap());
        start_after_empty_disks(&mut launcher, &mut processes, [4, 5], backups).await;
        let status = processes[&1].node.get_cluster_status().await;
        assert!(status.unavailable_group_ids.contains(&build_name(index).get_group(8).0), "{status:?}");
    });
}

#[test]
fn elect_leaders_on_latest_disks_after_start_on_empty_disks() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        let (index, _) = find_shared_stream(&processes[&1], [2, 3]);
        processes.retain(|id, _| ![2, 3].contains(id));
        let latest = [1, 2].map(|index| snapshot_to_new_machine(&machines[index]));
        start_after_empty_disks(&mut launcher, &mut processes, [2, 3], latest).await;
        assert_eq!(processes[&1].node.get_cluster_status().await.groups_available, 8);
        create_streams(&processes[&1], index..index + 1).await;
        check_streams(&processes[&1], 40).await;
    });
}

/// Unlike in the tests above, the empty directories have the freshness markers of the latest ones.
#[test]
fn elect_leaders_on_latest_disks_after_start_without_volumes() {
    for stops_cleanly in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            for process in processes.drain(1..).filter(|_| stops_cleanly) {
                process.node.record_clean_stop(launcher.store_url, None).await;
            }
            let unmounted = machines
                .each_ref()
                .map(|machine| Machine { marker: machine.marker.clone(), ..Machine::default() });
            for disks in [&unmounted, &machines] {
                processes.truncate(1);
                processes.extend([2, 3].map(|id| launcher.start_node(id, &disks[id as usize - 1]).unwrap()));
                sleep(Duration::from_secs(10)).await;
            }
            assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 8);
            check_streams(&processes[0], STREAM_COUNT).await;
        });
    }
}

/// Node 1 has kept its permit.
#[test]
fn refuse_resume_beside_outdated_majority_while_store_is_slow() {
    for latency in [0, 3, 8].map(Duration::from_secs) {
        run_test(async |mut launcher| {
            let store = connect_faulty_store(&mut launcher);
            let (machines, mut processes) = launcher.create_cluster().await;
            sleep(Duration::from_secs(5)).await;
            let backups = snapshot_machines(&machines);
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            sleep(Duration::from_secs(20)).await;
            processes.truncate(1);
            store.state.lock().latency = latency;
            processes.extend([2, 3].map(|id| launcher.start_node(id, &backups[id as usize - 1]).unwrap()));
            sleep(Duration::from_millis(2500)).await;
            assert!(!processes[0].node.resume_serving().await, "{latency:?}");
            sleep(Duration::from_secs(5)).await;
            assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 0);
        });
    }
}

/// A second pass that deletes nothing leaves the positions of replaced disks in a copy of the bucket.
#[test]
fn own_bucket_that_has_positions_of_replaced_disks() {
    run_test(async |mut launcher| {
        let (mut machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(5)).await;
        let first_pass = launcher.object_store.fork();
        for (id, machine) in (1..).zip(&mut machines) {
            processes.remove(0);
            *machine = Machine::default();
            processes.push(launcher.start_node(id, machine).unwrap());
            sleep(Duration::from_secs(20)).await;
        }
        drop(processes);
        copy_bucket(&first_pass, &launcher.object_store).await;
        let processes = launcher.start_nodes(&snapshot_machines(&machines));
        wait_for_ownership(&processes, Ownership::Waiting).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}
