//! Processes that end while they record or claim a clean stop.

use std::sync::Arc;
use std::time::Duration;

use tailwater_storage::{Disk, DiskOperation};
use tailwater_testkit::FaultyStore;
use tailwater_tiering::Ownership;
use tailwater_types::{NodeId, Trust};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::forced_recovery::try_recovery;
use crate::identity::{get_startup_trust, snapshot_to_new_machine};
use crate::ownership::{snapshot_machines, wait_for_ownership};
use crate::store_binding::connect_faulty_store;

/// Returns the machine of node 2, which has stopped cleanly. The other nodes have crashed.
async fn stop_node_2_cleanly(launcher: &mut Launcher) -> Machine {
    let (machines, processes) = launcher.create_cluster().await;
    processes[1].node.record_clean_stop(launcher.store_url, None).await;
    machines[1].clone()
}

/// Starts node 2, and kills it between its claim and its recovery.
async fn interrupt_start(launcher: &mut Launcher, machine: &Machine) {
    let process = launcher.start_node(2, machine).unwrap();
    process.task.abort();
    let joined = process.node.wait_for_cluster().await.unwrap();
    joined.run_startup_checks(launcher.store_url, None, None).await.unwrap();
}

/// Starts node 2, and stops it as the server does after a SIGTERM that precedes the startup checks.
/// Returns the trust of the replicas at the next start, which has no freshness marker.
async fn get_trusts_after_early_stop(launcher: &mut Launcher, machine: &Machine) -> Vec<Trust> {
    let process = launcher.start_node(2, machine).unwrap();
    if !process.node.cancel_start().await {
        process.wait_for_router().await;
        process.node.record_clean_stop(launcher.store_url, None).await;
    }
    drop(process);
    machine.marker.clear_position();
    let process = launcher.start_node(2, machine).unwrap();
    process.wait_for_router().await;
    sleep(Duration::from_secs(3)).await;
    process.node.list_group_statuses().await.iter().map(|status| status.trust).collect()
}

#[test]
fn keep_trust_through_stop_during_start() {
    for has_crashed in [true, false] {
        run_test(async |mut launcher| {
            let machine = match has_crashed {
                true => launcher.create_cluster().await.0[1].clone(),
                false => stop_node_2_cleanly(&mut launcher).await,
            };
            assert_eq!(get_trusts_after_early_stop(&mut launcher, &machine).await, [Trust::Verified; 9]);
        });
    }
}

#[test]
fn gain_no_trust_through_stop_during_start_on_old_or_rebooted_disk() {
    for (is_old, has_marker) in [(true, true), (true, false), (false, false)] {
        run_test(async |mut launcher| {
            let (machines, processes) = launcher.create_cluster().await;
            let old_machine = machines[1].snapshot_disk();
            crate::create_streams(&processes[0], 0..20).await;
            drop(processes);
            let machine = if is_old { &old_machine } else { &machines[1] };
            if !has_marker {
                machine.marker.clear_position();
            }
            let trusts = get_trusts_after_early_stop(&mut launcher, machine).await;
            assert!(
                trusts.len() == 9 && !trusts.contains(&Trust::Verified),
                "{is_old} {has_marker}: {trusts:?}"
            );
        });
    }
}

#[test]
fn resume_interrupted_claim_only_with_its_marker() {
    run_test(async |mut launcher| {
        let machine = snapshot_to_new_machine(&stop_node_2_cleanly(&mut launcher).await);
        interrupt_start(&mut launcher, &machine).await;
        let (copy, backup) = (snapshot_to_new_machine(&machine), machine.snapshot_disk());
        assert_eq!(get_startup_trust(&mut launcher, &copy).await, Trust::Unverified);
        assert_eq!(get_startup_trust(&mut launcher, &machine).await, Trust::Verified);
        assert_eq!(get_startup_trust(&mut launcher, &backup).await, Trust::Lost);
    });
}

#[test]
fn verify_start_that_ended_before_removal_of_stop_record() {
    run_test(async |mut launcher| {
        let machine = stop_node_2_cleanly(&mut launcher).await;
        let record = machine.disk.read_file("clean-stop").unwrap().unwrap();
        get_startup_trust(&mut launcher, &machine).await;
        machine.disk.replace_file("clean-stop", &record).unwrap();
        assert_eq!(get_startup_trust(&mut launcher, &machine).await, Trust::Verified);
    });
}

#[test]
fn trust_disk_after_reboot_during_its_own_claim() {
    run_test(async |mut launcher| {
        let machine = stop_node_2_cleanly(&mut launcher).await;
        interrupt_start(&mut launcher, &machine).await;
        machine.marker.clear_position();
        let process = launcher.start_node(2, &machine).unwrap();
        process.wait_for_router().await;
        assert_eq!(process.node.trust_disk(NodeId(2), false).await.unwrap(), 9);
    });
}

#[test]
fn verify_interrupted_stop_with_its_marker() {
    for sync_count in 0..6 {
        run_test(async |mut launcher| {
            let (machines, processes) = launcher.create_cluster().await;
            machines[1].disk.inject_error(DiskOperation::Sync, sync_count);
            processes[1].node.record_clean_stop(launcher.store_url, None).await;
            drop(processes);
            let (original, copy) = (machines[1].snapshot_disk(), snapshot_to_new_machine(&machines[1]));
            assert_eq!(get_startup_trust(&mut launcher, &original).await, Trust::Verified, "{sync_count}");
            // The record of the clean stop takes two syncs. With it, the copy loses the claim to the original.
            let expected_trust = if sync_count < 2 { Trust::Unverified } else { Trust::Lost };
            assert_eq!(get_startup_trust(&mut launcher, &copy).await, expected_trust, "{sync_count}");
        });
    }
}

/// The leaders start new generations, whose entries never reach the disk of node 2.
#[test]
fn trust_disk_after_its_own_interrupted_rejoin() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        crate::create_streams(&processes[0], 0..20).await;
        sleep(Duration::from_secs(5)).await;
        launcher.add_faults(|faults| faults.hung_wal_nodes.extend([2]));
        for running_ids in [&[1, 3][..], &[1]] {
            processes.retain(|process| running_ids.contains(&process.node.get_config().node_id.0));
            machines[1].marker.clear_position();
            processes.push(launcher.start_node(2, &machines[1]).unwrap());
            sleep(Duration::from_secs(3)).await;
        }
        launcher.clear_faults();
        assert_eq!(processes[0].node.trust_disk(NodeId(2), false).await.unwrap(), 9);
        crate::check_streams(&processes[0], 20).await;
    });
}

#[test]
fn win_claim_despite_corrupt_responses() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        drop(processes);
        let store = crate::ownership::disconnect_store(&mut launcher);
        store.state.lock().is_down = false;
        for start_index in 0..20 {
            store.state.lock().corrupt_probability = 0.3;
            let process = launcher.start_node(2, &machines[1]).unwrap();
            process.wait_for_router().await;
            sleep(Duration::from_secs(1)).await;
            assert_eq!(process.node.list_group_statuses().await[0].trust, Trust::Verified, "{start_index}");
            store.state.lock().corrupt_probability = 0.0;
            process.node.record_clean_stop(launcher.store_url, None).await;
        }
    });
}

/// The other voters are down, and the requests of one claim take longer than 5 s in sum.
#[test]
fn win_claim_with_slow_store() {
    run_test(async |mut launcher| {
        let machine = snapshot_to_new_machine(&stop_node_2_cleanly(&mut launcher).await);
        let store = connect_faulty_store(&mut launcher);
        store.state.lock().latency = Duration::from_millis(2600);
        let process = launcher.start_node(2, &machine).unwrap();
        wait_until(async || !process.node.list_group_statuses().await.is_empty()).await;
        store.state.lock().latency = Duration::ZERO;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(process.node.list_group_statuses().await[0].trust, Trust::Verified);
    });
}

/// Stops node 2 while the store fails, and returns all machines, the remaining processes and the store.
async fn stop_node_2_without_store(
    launcher: &mut Launcher,
    is_node_3_dead: bool,
) -> ([Machine; 3], Vec<Process>, Arc<FaultyStore>) {
    let store = connect_faulty_store(launcher);
    let (machines, mut processes) = launcher.create_cluster().await;
    crate::create_streams(&processes[0], 0..20).await;
    sleep(Duration::from_secs(5)).await;
    processes.truncate(if is_node_3_dead { 2 } else { 3 });
    store.state.lock().is_down = true;
    processes.remove(1).node.record_clean_stop(launcher.store_url, None).await;
    (machines, processes, store)
}

#[test]
fn serve_beside_dead_voter_after_stop_during_store_outage() {
    for (is_marker_lost, is_started_in_outage) in [(true, false), (true, true), (false, true)] {
        run_test(async |mut launcher| {
            let (machines, processes, store) = stop_node_2_without_store(&mut launcher, true).await;
            if is_marker_lost {
                machines[1].marker.clear_position();
            }
            store.state.lock().is_down = is_started_in_outage;
            let process = launcher.start_node(2, &machines[1]).unwrap();
            sleep(Duration::from_secs(20)).await;
            store.state.lock().is_down = false;
            sleep(Duration::from_secs(5)).await;
            assert_eq!(process.node.list_group_statuses().await[0].trust, Trust::Verified);
            crate::check_streams(&processes[0], 20).await;
            crate::create_streams(&processes[0], 20..40).await;
        });
    }
}

#[test]
fn verify_only_first_successor_of_stop_during_store_outage() {
    for is_snapshot_first in [false, true] {
        run_test(async |mut launcher| {
            let (machines, _, store) = stop_node_2_without_store(&mut launcher, true).await;
            store.state.lock().is_down = false;
            let mut successors = [machines[1].clone(), snapshot_to_new_machine(&machines[1])];
            successors.rotate_left(is_snapshot_first.into());
            assert_eq!(get_startup_trust(&mut launcher, &successors[0]).await, Trust::Verified);
            assert_eq!(get_startup_trust(&mut launcher, &successors[1]).await, Trust::Lost);
        });
    }
}

#[test]
fn verify_by_marker_after_stop_during_store_outage_beside_running_voters() {
    run_test(async |mut launcher| {
        let (machines, _, _) = stop_node_2_without_store(&mut launcher, false).await;
        assert_eq!(get_startup_trust(&mut launcher, &machines[1]).await, Trust::Verified);
    });
}

/// The new directory stops before it has deleted the position of its predecessor.
#[test]
fn win_claim_despite_position_of_replaced_disk() {
    for is_backup in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            let replacement =
                if is_backup { snapshot_to_new_machine(&machines[1]) } else { Machine::default() };
            crate::create_streams(&processes[0], 0..20).await;
            sleep(Duration::from_secs(20)).await;
            drop(processes.remove(1));
            let store = crate::ownership::disconnect_store(&mut launcher);
            let process = launcher.start_node(2, &replacement).unwrap();
            wait_until(async || process.is_ready().await).await;
            store.state.lock().is_down = false;
            process.node.record_clean_stop(launcher.store_url, None).await;
            drop((process, processes.pop()));

            let process = launcher.start_node(2, &snapshot_to_new_machine(&replacement)).unwrap();
            sleep(Duration::from_secs(5)).await;
            let statuses = process.node.list_group_statuses().await;
            assert!(statuses.iter().all(|status| status.trust == Trust::Verified), "{statuses:?}");
            crate::check_streams(&process, 20).await;
        });
    }
}

/// The backups have shorter logs, so their elections give them lower generations than the stopped directory has.
#[test]
fn lose_claim_to_rolled_back_successor() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(5)).await;
        let backups = snapshot_machines(&machines);
        crate::create_streams(&processes[0], 0..100).await;
        drop(processes);
        machines.iter().for_each(|machine| machine.marker.clear_position());
        let mut processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(10)).await;
        // The second rejoin raises the generation in the metadata group too.
        drop(processes.remove(1));
        machines[1].marker.clear_position();
        processes.push(launcher.start_node(2, &machines[1]).unwrap());
        sleep(Duration::from_secs(10)).await;
        processes[2].node.record_clean_stop(launcher.store_url, None).await;
        drop(processes);

        let processes = launcher.start_nodes(&backups);
        wait_for_ownership(&processes, Ownership::Superseded).await;
        try_recovery(&processes[0]).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        drop(processes);
        let process = launcher.start_node(2, &machines[1]).unwrap();
        sleep(Duration::from_secs(5)).await;
        let statuses = process.node.list_group_statuses().await;
        assert!(statuses.iter().all(|status| status.trust != Trust::Verified), "{statuses:?}");
    });
}

/// The copy has the run that the new generations were started for, so only their confirmation reveals it.
#[test]
fn refuse_to_trust_copy_from_finished_rejoin() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(5)).await;
        drop(processes.remove(1));
        crate::ownership::disconnect_store(&mut launcher);
        machines[1].marker.clear_position();
        let process = launcher.start_node(2, &machines[1]).unwrap();
        process.wait_for_router().await;
        let copy = snapshot_to_new_machine(&machines[1]);
        wait_until(async || process.is_ready().await).await;
        sleep(Duration::from_secs(1)).await;
        drop((process, processes));

        let processes =
            [(2, &copy), (3, &machines[2])].map(|(id, machine)| launcher.start_node(id, machine).unwrap());
        sleep(Duration::from_secs(5)).await;
        let error = processes[1].node.trust_disk(NodeId(2), true).await.unwrap_err();
        assert!(error.to_string().contains("a later generation"), "{error}");
    });
}

/// The handover and the open requests take up to 4 s of the 10 s that a supervisor allows.
#[test]
fn end_clean_stop_in_time_with_slow_store_and_hung_disk() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(5)).await;
        store.state.lock().latency = Duration::from_millis(2900);
        launcher.add_faults(|faults| faults.hung_wal_nodes.extend([2]));
        let stop = processes[1].node.record_clean_stop(launcher.store_url, None);
        tokio::time::timeout(Duration::from_millis(6100), stop).await.unwrap();
    });
}

#[test]
fn trust_disk_after_reboot_during_its_own_claim_on_a_full_disk() {
    run_test(async |mut launcher| {
        let machine = stop_node_2_cleanly(&mut launcher).await;
        let earlier_copy = snapshot_to_new_machine(&machine);
        machine.disk.set_capacity(machine.disk.get_used_bytes());
        interrupt_start(&mut launcher, &machine).await;
        machine.marker.clear_position();
        machine.disk.set_capacity(u64::MAX);
        for (machine, has_claimed) in [(earlier_copy, false), (machine, true)] {
            let process = launcher.start_node(2, &machine).unwrap();
            process.wait_for_router().await;
            let result = process.node.trust_disk(NodeId(2), false).await;
            assert_eq!(result.is_ok(), has_claimed, "{result:?}");
        }
    });
}

/// Expected to fail. See `journal/bugs/store-outage-loses-clean-stop.md`.
#[test]
#[should_panic(expected = "the groups are unavailable")]
fn serve_beside_voter_that_dies_after_stop_during_store_outage() {
    run_test(async |mut launcher| {
        let (machines, mut processes, store) = stop_node_2_without_store(&mut launcher, false).await;
        processes.truncate(1);
        machines[1].marker.clear_position();
        store.state.lock().is_down = false;
        let _process = launcher.start_node(2, &machines[1]).unwrap();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(
            processes[0].node.get_cluster_status().await.groups_available,
            8,
            "the groups are unavailable"
        );
    });
}
