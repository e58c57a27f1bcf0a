//! Evidence that a data directory is outdated, and the copies that leave none.

mod coordinators;
mod file_copies;
mod old_machines;

use std::time::Duration;

use tailwater_node::MemberChange;
use tailwater_tiering::Ownership;
use tailwater_types::{NodeId, Trust};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::forced_recovery::{check_streams_closed, try_recovery};
use crate::identity::{assert_no_quorum, snapshot_to_new_machine};
use crate::membership::grow_cluster;
use crate::ownership::{disconnect_store, snapshot_machines, wait_for_ownership};
use crate::{build_name, check_streams, create_streams};

/// The third voter stops at the time of the backups, so no voter has the later entries. The metadata group is intact.
#[test]
fn elect_no_leader_with_majority_of_outdated_directories() {
    for is_store_down in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
            let map = processes[&1].node.get_cluster_map().unwrap();
            let get_voters = |index| &map.get_group(build_name(index).get_group(8)).voters;
            let has_both_nodes =
                |&index: &usize| [4, 5].iter().all(|&id| get_voters(index).contains(&NodeId(id)));
            let index = (40..140).find(has_both_nodes).unwrap();
            let third_id = get_voters(index).iter().min().unwrap().0;
            processes.remove(&third_id);
            let backups = [4, 5].map(|id| (id, snapshot_to_new_machine(&machines[id as usize - 1])));
            create_streams(&processes[&4], index..index + 1).await;
            sleep(Duration::from_secs(30)).await;

            processes.retain(|&id, _| id < 4);
            let store = disconnect_store(&mut launcher);
            store.state.lock().is_down = is_store_down;
            launcher.node_stores.extend([4, 5].map(|id| (id, store.clone() as _)));
            processes
                .insert(third_id, launcher.start_node(third_id, &machines[third_id as usize - 1]).unwrap());
            processes.extend(backups.map(|(id, backup)| (id, launcher.start_node(id, &backup).unwrap())));
            sleep(Duration::from_secs(15)).await;
            let status = processes[&1].node.get_cluster_status().await;
            assert!(status.unavailable_group_ids.contains(&build_name(index).get_group(8).0), "{status:?}");
            let expected_remedy = if is_store_down { "cluster resume" } else { "on their latest data" };
            assert!(status.remedies.concat().contains(expected_remedy), "{status:?}");
        });
    }
}

async fn count_stream_leaders(processes: &[Process]) -> usize {
    let statuses =
        futures::future::join_all(processes.iter().map(|process| process.node.list_group_statuses())).await;
    statuses.iter().flatten().filter(|status| status.is_available && status.group.0 < 8).count()
}

/// Returns the current machines, and a superseded cluster on backups from the time at which node 3 stopped.
async fn start_backups(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let (machines, mut processes) = launcher.create_cluster().await;
    sleep(Duration::from_secs(5)).await;
    processes.pop();
    let [first, second, _] = snapshot_machines(&machines);
    create_streams(&processes[0], 0..20).await;
    sleep(Duration::from_secs(20)).await;
    drop(processes);

    machines.iter().for_each(|machine| machine.marker.clear_position());
    let processes = launcher.start_nodes(&[first, second, machines[2].clone()]);
    wait_for_ownership(&processes, Ownership::Superseded).await;
    sleep(Duration::from_secs(10)).await;
    (machines, processes)
}

/// An election would give the backups new generations on the disk of node 3, and so supersede the current disks.
#[test]
fn elect_no_leader_in_superseded_cluster_until_recovery() {
    run_test(async |mut launcher| {
        let (_machines, processes) = start_backups(&mut launcher).await;
        assert_eq!(count_stream_leaders(&processes).await, 0);
        try_recovery(&processes[0]).await.unwrap();
        create_streams(&processes[0], 20..40).await;
    });
}

/// Expected to fail. See journal/bugs/refused-backups-supersede-current-disks.md.
#[test]
#[should_panic(expected = "the metadata group has no leader")]
fn elect_coordinator_on_current_disks_after_start_on_backups() {
    run_test(async |mut launcher| {
        let (machines, processes) = start_backups(&mut launcher).await;
        drop(processes);
        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(20)).await;
        assert_eq!(count_stream_leaders(&processes).await, 8);
        let coordinator = processes[0].node.get_cluster_status().await.coordinator;
        assert!(coordinator.is_some(), "the metadata group has no leader");
    });
}

#[test]
fn elect_leaders_after_power_loss_with_slow_store() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        drop(processes);
        let (store, latency) = (disconnect_store(&mut launcher), Duration::from_secs(8));
        {
            let mut state = store.state.lock();
            (state.is_down, state.latency, state.list_latency) = (false, latency, latency);
        }
        let processes = launcher.start_nodes(&snapshot_machines(&machines));
        wait_until(async || count_stream_leaders(&processes).await == 8).await;
    });
}

/// Node 2 lags, and still counts the drained node 4 as a voter. That one returns on a backup, and node 1 loses its disk.
#[test]
fn elect_no_leader_with_backup_of_removed_replica() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 4).await;
        let map = processes[&1].node.get_cluster_map().unwrap();
        let (group, _) =
            map.iter_groups().find(|(_, placement)| !placement.voters.contains(&NodeId(3))).unwrap();
        let backup = snapshot_to_new_machine(&machines[3]);
        processes[&1].node.change_members(MemberChange::Drain(vec![NodeId(4)])).await.unwrap();
        while !processes
            .values()
            .any(|process| process.node.get_cluster_map().unwrap().get_group(group).is_moving())
        {
            sleep(Duration::from_millis(1)).await;
        }
        processes.remove(&2);
        wait_until(async || {
            processes[&4].node.list_group_statuses().await.iter().all(|status| status.group != group)
        })
        .await;
        sleep(Duration::from_secs(25)).await;
        drop(processes);

        let machines = [(1, &Machine::default()), (2, &machines[1]), (4, &backup)];
        let processes = machines.map(|(id, machine)| launcher.start_node(id, machine).unwrap());
        sleep(Duration::from_secs(15)).await;
        for process in &processes {
            let statuses = process.node.list_group_statuses().await;
            assert!(
                statuses.iter().all(|status| status.group != group || !status.is_available),
                "{statuses:?}"
            );
        }
    });
}

/// The bucket still has the position of node 1's replaced disk when node 2 loses its own.
#[test]
fn elect_leaders_with_rebuilt_directory_that_has_not_published() {
    for is_backup in [false, true] {
        run_test(async |mut launcher| {
            let (mut machines, mut processes) = launcher.create_cluster().await;
            sleep(Duration::from_secs(5)).await;
            let [replacement, ..] = if is_backup { snapshot_machines(&machines) } else { Default::default() };
            create_streams(&processes[0], 0..20).await;
            sleep(Duration::from_secs(20)).await;
            disconnect_store(&mut launcher);
            drop(processes.remove(0));
            let process = launcher.start_node(1, &replacement).unwrap();
            wait_until(async || process.is_ready().await).await;
            sleep(Duration::from_millis(50)).await;
            drop((process, processes));

            replacement.marker.clear_position();
            (machines[0], machines[1]) = (replacement, Machine::default());
            launcher.node_stores.clear();
            let processes = launcher.start_nodes(&machines);
            wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
            check_streams(&processes[0], 20).await;
        });
    }
}

/// Starts node 2 on `machine` beside node 3, and returns them and whether `cluster trust-disk 2` succeeds.
async fn trust_node_2(launcher: &mut Launcher, machine: &Machine, third: &Machine) -> ([Process; 2], bool) {
    let processes = [(2, machine), (3, third)].map(|(id, machine)| launcher.start_node(id, machine).unwrap());
    sleep(Duration::from_secs(5)).await;
    let is_trusted = processes[1].node.trust_disk(NodeId(2), true).await.is_ok();
    (processes, is_trusted)
}

#[test]
fn refuse_to_trust_loser_of_claim_after_restart() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        processes[1].node.record_clean_stop(launcher.store_url, None).await;
        drop(processes);
        launcher.start_node(2, &snapshot_to_new_machine(&machines[1])).unwrap().wait_for_router().await;
        for start_index in 0..2 {
            assert!(!trust_node_2(&mut launcher, &machines[1], &machines[2]).await.1, "start {start_index}");
        }
    });
}

/// The directory itself starts during an outage of the store, and so leaves its stop unclaimed.
#[test]
fn distrust_backup_of_clean_stop_that_nobody_claimed() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        processes.remove(1).node.record_clean_stop(launcher.store_url, None).await;
        let (backup, store) = (snapshot_to_new_machine(&machines[1]), disconnect_store(&mut launcher));
        let process = launcher.start_node(2, &machines[1]).unwrap();
        wait_until(async || process.is_ready().await).await;
        store.state.lock().is_down = false;
        sleep(Duration::from_secs(20)).await;
        drop((process, processes));

        let process = launcher.start_node(2, &backup).unwrap();
        sleep(Duration::from_secs(5)).await;
        let statuses = process.node.list_group_statuses().await;
        assert!(statuses.iter().all(|status| status.trust == Trust::Lost), "{statuses:?}");
    });
}

/// Returns the machines, and a copy of node 2 from between its last periodic publication and 20 new streams.
async fn copy_after_publication(
    launcher: &mut Launcher,
    stops_cleanly: bool,
    copy_machine: fn(&Machine) -> Machine,
) -> ([Machine; 3], Machine) {
    let (machines, mut processes) = launcher.create_cluster().await;
    sleep(Duration::from_secs(3)).await;
    processes.pop();
    let copy = copy_machine(&machines[1]);
    create_streams(&processes[0], 0..20).await;
    if stops_cleanly {
        processes[1].node.record_clean_stop(launcher.store_url, None).await;
    }
    (machines, copy)
}

#[test]
fn refuse_to_trust_copy_from_before_clean_stop() {
    run_test(async |mut launcher| {
        let (machines, copy) = copy_after_publication(&mut launcher, true, snapshot_to_new_machine).await;
        assert!(!trust_node_2(&mut launcher, &copy, &machines[2]).await.1);
        // The first start has saved its evidence.
        disconnect_store(&mut launcher);
        assert!(!trust_node_2(&mut launcher, &copy, &machines[2]).await.1);
    });
}

fn assert_copy_from_before_crash_is_not_trusted(copy_machine: fn(&Machine) -> Machine) {
    run_test(async |mut launcher| {
        let (machines, copy) = copy_after_publication(&mut launcher, false, copy_machine).await;
        let ([second, third], is_trusted) = trust_node_2(&mut launcher, &copy, &machines[2]).await;
        assert_no_quorum(&[&second, &third]).await;
        assert!(!is_trusted);
    });
}

/// See journal/bugs/copy-after-last-publication.md.
#[test]
fn refuse_to_trust_copy_from_before_crash() {
    assert_copy_from_before_crash_is_not_trusted(Machine::copy_files);
}

/// Expected to fail: a snapshot has the fingerprint of its source.
#[test]
#[should_panic(expected = "is_available: true")]
fn refuse_to_trust_snapshot_from_before_crash() {
    assert_copy_from_before_crash_is_not_trusted(snapshot_to_new_machine);
}

/// Node 3 lacks the streams, because it cannot sync its WAL, but it keeps running.
#[test]
fn refuse_to_trust_copy_that_lacks_position_known_to_peer() {
    for is_latest in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            sleep(Duration::from_secs(3)).await;
            let copy = snapshot_to_new_machine(&machines[1]);
            launcher.add_faults(|faults| faults.hung_wal_nodes.extend([3]));
            create_streams(&processes[0], 0..20).await;
            sleep(Duration::from_millis(200)).await;
            processes.drain(..2);
            let machine = if is_latest { snapshot_to_new_machine(&machines[1]) } else { copy };
            let _process = launcher.start_node(2, &machine).unwrap();
            sleep(Duration::from_secs(5)).await;
            match processes[0].node.trust_disk(NodeId(2), false).await {
                Ok(_) => assert!(is_latest),
                Err(error) => {
                    assert!(!is_latest && error.to_string().contains("a peer has heard"), "{error}")
                }
            }
        });
    }
}

#[test]
fn name_recovery_as_remedy_once_disk_is_trusted() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        processes.clear();
        let process = launcher.start_node(2, &snapshot_to_new_machine(&machines[1])).unwrap();
        sleep(Duration::from_secs(5)).await;
        process.node.trust_disk(NodeId(2), false).await.unwrap();
        let remedies = process.node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("cluster recover") && !remedies.contains("trust-disk"), "{remedies}");
    });
}

/// The old machines have not rebooted, so their markers verify them. The other nodes give them the permit.
#[test]
fn elect_no_leader_on_old_machines_of_moved_majority() {
    for is_store_down in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
            let map = processes[&1].node.get_cluster_map().unwrap();
            let (group, placement) = map
                .iter_groups()
                .find(|(_, placement)| [4, 5].iter().all(|&id| placement.voters.contains(&NodeId(id))))
                .unwrap();
            let mut new_machines = Vec::new();
            for id in [4, 5] {
                processes.remove(&id);
                new_machines.push((id, snapshot_to_new_machine(&machines[id as usize - 1])));
            }
            for (id, machine) in &new_machines {
                processes.insert(*id, launcher.start_node(*id, machine).unwrap());
            }
            create_streams(&processes[&4], 40..80).await;
            sleep(Duration::from_secs(5)).await;

            let third_id = placement.voters.iter().min().unwrap().0;
            processes.retain(|&id, _| id < 4 && id != third_id);
            let store = disconnect_store(&mut launcher);
            store.state.lock().is_down = is_store_down;
            launcher.node_stores.extend([4, 5].map(|id| (id, store.clone() as _)));
            processes
                .extend([4, 5].map(|id| (id, launcher.start_node(id, &machines[id as usize - 1]).unwrap())));
            sleep(Duration::from_secs(15)).await;
            let status = processes[&4].node.get_cluster_status().await;
            assert!(status.unavailable_group_ids.contains(&group.0), "{status:?}");
            let expected_remedy = if is_store_down { "cluster resume" } else { "on its latest data" };
            assert!(status.remedies.concat().contains(expected_remedy), "{status:?}");

            store.state.lock().is_down = false;
            for (id, machine) in &new_machines {
                processes.remove(id);
                processes.insert(*id, launcher.start_node(*id, machine).unwrap());
            }
            processes
                .insert(third_id, launcher.start_node(third_id, &machines[third_id as usize - 1]).unwrap());
            check_streams(&processes[&4], 80).await;
        });
    }
}

/// A replica that has followed a leader needs no answer of the bucket, and any other still votes.
#[test]
fn serve_through_crashes_of_each_node_without_bucket() {
    run_test(async |mut launcher| {
        let store = crate::store_binding::connect_faulty_store(&mut launcher);
        let (machines, mut processes) = launcher.create_cluster().await;
        store.state.lock().is_down = true;
        for (index, machine) in machines.iter().enumerate() {
            processes.remove(0);
            create_streams(&processes[0], 10 * index..10 * index + 10).await;
            processes.push(launcher.start_node(index as u32 + 1, machine).unwrap());
            sleep(Duration::from_secs(1)).await;
        }
        processes.drain(..2);
        processes.push(launcher.start_node(1, &machines[0]).unwrap());
        create_streams(&processes[0], 30..50).await;
    });
}

/// The winners publish no position. They may have served clients all the same.
#[test]
fn elect_no_leader_with_majority_of_lost_claims_until_recovery() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..20).await;
        sleep(Duration::from_secs(5)).await;
        for process in processes.drain(1..) {
            process.node.record_clean_stop(launcher.store_url, None).await;
        }
        let network = launcher.switch_to_new_network();
        for id in [2, 3] {
            let winner =
                launcher.start_node(id, &snapshot_to_new_machine(&machines[id as usize - 1])).unwrap();
            winner.wait_for_router().await;
        }
        launcher.network = network;
        processes.extend([2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
        sleep(Duration::from_secs(15)).await;
        assert_eq!(count_stream_leaders(&processes).await, 0);
        let remedies = processes[0].node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("cluster recover") && !remedies.contains("claim-bucket"), "{remedies}");
        processes[0].node.claim_bucket(true).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(count_stream_leaders(&processes).await, 0);
        try_recovery(&processes[0]).await.unwrap();
        wait_until(async || count_stream_leaders(&processes).await == 8).await;
        check_streams(&processes[0], 20).await;
        check_streams_closed(&processes[0], 0..20).await;
    });
}

/// Node 3 has rebooted, so the election needs the vote of every replica.
#[test]
fn elect_leaders_with_old_machine_of_one_moved_node() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        processes.remove(1);
        processes.push(launcher.start_node(2, &snapshot_to_new_machine(&machines[1])).unwrap());
        create_streams(&processes[0], 0..20).await;
        sleep(Duration::from_secs(5)).await;
        drop(processes);
        machines[2].marker.clear_position();
        check_streams(&launcher.start_nodes(&machines)[0], 20).await;
    });
}

/// Node 4 leaves a group while node 2 is down, and then runs on an empty disk, whose position does not list that group.
fn check_backup_of_replica_that_empty_disk_omits(
    is_undrained: bool,
    keeps_other_nodes: bool,
    is_waiting: bool,
) {
    run_test(async |mut launcher| {
        let (mut machines, mut processes) = grow_cluster(&mut launcher, 6).await;
        if is_waiting {
            sleep(Duration::from_secs(3)).await;
            processes.clear();
            for (id, machine) in (1..).zip(&mut machines) {
                *machine = snapshot_to_new_machine(machine);
                processes.insert(id, launcher.start_node(id, machine).unwrap());
            }
            wait_until(async || processes[&1].node.get_bucket_ownership() == Some(Ownership::Waiting)).await;
            sleep(Duration::from_secs(3)).await;
        }
        let node = processes[&1].node.clone();
        let (old_map, backup) = (node.get_cluster_map().unwrap(), snapshot_to_new_machine(&machines[3]));
        processes.remove(&2);
        node.change_members(MemberChange::Drain(vec![NodeId(2), NodeId(4)])).await.unwrap();
        let is_used = |id| node.get_cluster_map().unwrap().list_used_nodes().contains(&NodeId(id));
        wait_until(async || !is_used(2) && !is_used(4)).await;
        processes.remove(&4);
        processes.insert(4, launcher.start_node(4, &Machine::default()).unwrap());
        if is_undrained {
            // With more nodes, node 4 gets only some of its groups back.
            let ids = 7..=9 + u32::from(keeps_other_nodes);
            processes.extend(ids.map(|id| (id, launcher.start_node(id, &Machine::default()).unwrap())));
            sleep(Duration::from_secs(10)).await;
            node.change_members(MemberChange::Undrain(vec![NodeId(4)])).await.unwrap();
        }
        // An idle node publishes after a minute.
        sleep(Duration::from_secs(65)).await;
        assert_eq!(is_used(4), is_undrained);
        let map = node.get_cluster_map().unwrap();
        let (group, placement) = (old_map.iter_groups().take(8))
            .filter(|(group, _)| !map.get_group(*group).voters.contains(&NodeId(4)))
            .find(|(_, placement)| [2, 4].iter().all(|&id| placement.voters.contains(&NodeId(id))))
            .unwrap();
        let third_id = placement.voters.iter().find(|node| ![2, 4].contains(&node.0)).unwrap().0;
        // Node 4 can rejoin this group, none of whose voters can remove the old replicas of `group`.
        let is_rejoinable = |voters: &[NodeId]| {
            let is_disjoint = voters.iter().all(|node| !map.get_group(group).voters.contains(node));
            voters.contains(&NodeId(4)) && !voters.contains(&NodeId(third_id)) && is_disjoint
        };
        let rejoinable = map.iter_groups().find(|(_, placement)| is_rejoinable(&placement.voters));
        processes.retain(|&id, _| {
            keeps_other_nodes && id != 4 && rejoinable.unwrap().1.voters.contains(&NodeId(id))
        });

        let machines = [(third_id, &Machine::default()), (2, &machines[1]), (4, &backup)];
        let processes = machines.map(|(id, machine)| launcher.start_node(id, machine).unwrap());
        sleep(Duration::from_secs(15)).await;
        for process in &processes {
            let statuses = process.node.list_group_statuses().await;
            assert!(
                statuses.iter().all(|status| status.group != group || !status.is_available),
                "{statuses:?}"
            );
        }
    });
}

#[test]
fn elect_no_leader_with_backup_of_node_that_was_drained_and_emptied() {
    check_backup_of_replica_that_empty_disk_omits(false, false, false);
}

#[test]
fn elect_no_leader_with_backup_of_replica_that_later_disk_never_had() {
    check_backup_of_replica_that_empty_disk_omits(true, false, false);
}

#[test]
fn elect_no_leader_with_omitted_replica_after_rejoin_of_another() {
    check_backup_of_replica_that_empty_disk_omits(true, true, false);
}

/// The bucket retains the backup's position from before the reboot of all nodes.
#[test]
fn elect_no_leader_with_omitted_replica_beside_retained_position() {
    check_backup_of_replica_that_empty_disk_omits(true, false, true);
}

/// The bucket still has the position of node 1's replaced disk when node 1 crashes beside the dead node 3.
#[test]
fn vote_on_rebuilt_directory_after_failed_read_of_generations() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..20).await;
        sleep(Duration::from_secs(5)).await;
        let (store, replacement) = (disconnect_store(&mut launcher), Machine::default());
        drop(processes.remove(0));
        let process = launcher.start_node(1, &replacement).unwrap();
        wait_until(async || process.is_ready().await).await;
        sleep(Duration::from_millis(50)).await;
        drop((process, processes.pop()));
        sleep(Duration::from_secs(3)).await;

        {
            let mut state = store.state.lock();
            (state.is_down, state.unreadable_path) = (false, Some("positions/"));
        }
        let _process = launcher.start_node(1, &replacement).unwrap();
        sleep(Duration::from_millis(500)).await;
        store.state.lock().unreadable_path = None;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 8);
    });
}

/// No timeout tells a slow store from a failed one, but node 1 has heard the later positions of the nodes 2 and 3.
#[test]
fn refuse_resume_without_bucket_beside_backups_that_peer_reports_stale() {
    for is_latest in [false, true] {
        run_test(async |mut launcher| {
            let store = crate::store_binding::connect_faulty_store(&mut launcher);
            let (machines, mut processes) = launcher.create_cluster().await;
            sleep(Duration::from_secs(5)).await;
            let backups = snapshot_machines(&machines);
            create_streams(&processes[0], 0..20).await;
            sleep(Duration::from_secs(1)).await;
            processes.truncate(1);
            store.state.lock().is_down = true;
            let copies = if is_latest { snapshot_machines(&machines) } else { backups };
            processes.extend([2, 3].map(|id| launcher.start_node(id, &copies[id as usize - 1]).unwrap()));
            sleep(Duration::from_secs(3)).await;
            assert_eq!(processes[0].node.resume_serving().await, is_latest);
            sleep(Duration::from_secs(5)).await;
            let status = processes[0].node.get_cluster_status().await;
            assert_eq!(status.groups_available, if is_latest { 8 } else { 0 });
            assert!(!status.remedies.concat().contains("run `tailwater cluster resume`"), "{status:?}");
        });
    }
}

/// All voters of a group start on copies that have their published positions. The other two nodes keep running.
#[test]
fn elect_no_leader_on_copies_of_all_voters_that_peers_report_stale() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        let map = processes[&1].node.get_cluster_map().unwrap();
        let get_voters = |index| &map.get_group(build_name(index).get_group(8)).voters;
        let index = (40..140).find(|&index| get_voters(index).contains(&NodeId(5))).unwrap();
        let voter_ids: Vec<_> = get_voters(index).iter().map(|node| node.0).collect();
        let copy_voters = || -> Vec<_> {
            voter_ids.iter().map(|&id| (id, snapshot_to_new_machine(&machines[id as usize - 1]))).collect()
        };
        let copies = copy_voters();
        create_streams(&processes[&5], index..index + 1).await;
        sleep(Duration::from_millis(200)).await;
        let latest = copy_voters();
        for (disks, is_available) in [(copies, false), (latest, true)] {
            processes.retain(|id, _| !voter_ids.contains(id));
            processes.extend(disks.iter().map(|(id, disk)| (*id, launcher.start_node(*id, disk).unwrap())));
            sleep(Duration::from_secs(15)).await;
            let status = processes[&5].node.get_cluster_status().await;
            let group = build_name(index).get_group(8);
            assert_eq!(!status.unavailable_group_ids.contains(&group.0), is_available, "{status:?}");
        }
    });
}

/// The voters restart after their backups, during an outage of the store, so only peers know the later runs.
#[test]
fn elect_no_leader_on_backups_whose_later_runs_only_peers_have_heard() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        let map = processes[&1].node.get_cluster_map().unwrap();
        let get_voters = |index| &map.get_group(build_name(index).get_group(8)).voters;
        let index = (40..140).find(|&index| get_voters(index).contains(&NodeId(5))).unwrap();
        let voters = get_voters(index).iter().map(|node| (node.0, &machines[node.0 as usize - 1]));
        let backups: Vec<_> =
            voters.clone().map(|(id, machine)| (id, snapshot_to_new_machine(machine))).collect();
        disconnect_store(&mut launcher);
        let failing_store = launcher.node_stores[&1].clone();
        for (id, machine) in voters {
            launcher.node_stores.insert(id, failing_store.clone());
            processes.remove(&id);
            processes.insert(id, launcher.start_node(id, machine).unwrap());
            sleep(Duration::from_secs(6)).await;
        }
        create_streams(&processes[&5], index..index + 1).await;
        sleep(Duration::from_millis(200)).await;

        launcher.node_stores.clear();
        processes.retain(|id, _| !get_voters(index).contains(&NodeId(*id)));
        processes.extend(backups.iter().map(|(id, disk)| (*id, launcher.start_node(*id, disk).unwrap())));
        sleep(Duration::from_secs(15)).await;
        let status = processes[&5].node.get_cluster_status().await;
        assert!(status.unavailable_group_ids.contains(&build_name(index).get_group(8).0), "{status:?}");
    });
}

/// Node 1 starts on a copy that only its peers report as stale, and reboots right after its rejoin, when node 2 loses its disk.
#[test]
fn elect_leaders_with_stale_copy_that_has_rejoined() {
    for delay in [50, 1200].map(Duration::from_millis) {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            sleep(Duration::from_secs(3)).await;
            let copy = snapshot_to_new_machine(&machines[0]);
            create_streams(&processes[0], 0..20).await;
            sleep(Duration::from_millis(200)).await;
            processes.remove(0);
            processes.insert(0, launcher.start_node(1, &copy).unwrap());
            wait_until(async || processes[0].is_ready().await).await;
            sleep(delay).await;
            processes.drain(..2);
            copy.marker.clear_position();
            processes.extend(
                [(1, copy), (2, Machine::default())]
                    .map(|(id, disk)| launcher.start_node(id, &disk).unwrap()),
            );
            sleep(Duration::from_secs(15)).await;
            assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 8, "{delay:?}");
        });
    }
}
