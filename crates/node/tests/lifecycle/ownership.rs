//! Copies of a whole cluster that use the original's bucket.

mod claims;
mod copies;
mod forks;
mod memory_snapshots;
mod missing_objects;
mod observers;
mod positions;
mod reachable;
pub mod rollback;
pub mod undetected;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_node::{BucketClaimError, RecoveryError};
use tailwater_router::{RouteError, UnavailableCause};
use tailwater_storage::Disk;
use tailwater_testkit::{FaultyStore, StoreState};
use tailwater_tiering::{Ownership, format_object_path};
use tailwater_types::{GroupId, ObjectKey, Operation, ReadRequest, ReadStart, Term};
use tokio::time::{sleep, timeout};

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::forced_recovery::{check_streams_closed, try_recovery};
use crate::restore::{copy_objects, enable_frequent_erasure, erase_streams};
use crate::store_binding::{connect_faulty_store, wait_until_trimmed};
use crate::{build_name, check_streams, create_streams};

pub const STREAM_COUNT: usize = 24;

pub async fn create_tiered_cluster(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    enable_frequent_erasure(launcher);
    let (machines, processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    wait_until_trimmed(&processes).await;
    // The last heartbeat that reports progress is written.
    sleep(Duration::from_secs(6)).await;
    (machines, processes)
}

pub fn snapshot_machines(machines: &[Machine; 3]) -> [Machine; 3] {
    machines.each_ref().map(|machine| Machine { marker: Default::default(), ..machine.snapshot_disk() })
}

pub async fn wait_for_ownership(processes: &[Process], expected: Ownership) {
    wait_until(async || {
        processes.iter().all(|process| process.node.get_bucket_ownership() == Some(expected))
    })
    .await;
}

async fn delete_streams(process: &Process) {
    let router = process.wait_for_router().await;
    for name in (0..STREAM_COUNT).map(build_name) {
        router.submit_write(name, Operation::Delete).await.unwrap();
    }
    sleep(Duration::from_secs(20)).await;
}

#[test]
fn refuse_requests_in_copy_of_running_cluster() {
    for is_copy_current in [true, false] {
        run_test(async |mut launcher| {
            let (machines, originals) = create_tiered_cluster(&mut launcher).await;
            let snapshots = snapshot_machines(&machines);
            let stream_count = if is_copy_current { STREAM_COUNT } else { 2 * STREAM_COUNT };
            create_streams(&originals[0], STREAM_COUNT..stream_count).await;
            // The original uploads, and merges each group into one object.
            sleep(Duration::from_secs(20)).await;
            let objects = copy_objects(&launcher, 0).await;

            launcher.switch_to_new_network();
            let copies = launcher.start_nodes(&snapshots);
            sleep(Duration::from_secs(20)).await;
            let result =
                copies[0].wait_for_router().await.submit_write(build_name(0), Operation::Delete).await;
            assert_eq!(result, Err(RouteError::Unavailable(UnavailableCause::ClusterSuperseded)));
            for name in (0..stream_count).map(build_name) {
                let start = ReadStart::Beginning;
                let request =
                    ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
                let result = copies[0].wait_for_router().await.submit_read(request).await;
                assert_eq!(result.err(), Some(RouteError::Unavailable(UnavailableCause::ClusterSuperseded)));
            }
            for copy in &copies {
                assert!(copy.node.find_unready_cause().await.unwrap().contains("another copy"));
            }
            assert_eq!(copies[1].node.claim_bucket(true).await, Err(BucketClaimError::Superseded));
            assert!(matches!(try_recovery(&copies[1]).await, Err(RecoveryError::BucketInUse)));
            sleep(Duration::from_secs(20)).await;
            assert_eq!(copies[1].node.get_bucket_ownership(), Some(Ownership::Superseded));
            assert_eq!(copy_objects(&launcher, 0).await, objects);
            check_streams(&originals[0], stream_count).await;
            erase_streams(&launcher, &originals[0], stream_count, 0).await;
        });
    }
}

#[test]
fn keep_objects_of_stopped_cluster_until_its_recovery_is_accepted() {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let snapshots = snapshot_machines(&machines);
        // A restart in place does not end the delay.
        wait_for_ownership(&launcher.start_nodes(&snapshots), Ownership::Waiting).await;
        let copies = launcher.start_nodes(&snapshots);
        wait_for_ownership(&copies, Ownership::Waiting).await;
        delete_streams(&copies[0]).await;
        drop(copies);

        let originals = launcher.start_nodes(&machines);
        wait_for_ownership(&originals, Ownership::Superseded).await;
        try_recovery(&originals[2]).await.unwrap();
        originals[2].node.claim_bucket(false).await.unwrap();
        wait_for_ownership(&originals, Ownership::Owner).await;
        wait_until(async || originals[0].node.find_unready_cause().await.is_none()).await;
        check_streams(&originals[0], STREAM_COUNT).await;
        check_streams_closed(&originals[0], 0..STREAM_COUNT).await;
        drop(originals);
        launcher.lifecycle.accepted_epoch = 1;
        let originals = launcher.start_nodes(&machines);
        // This also waits for the sweep of the copy's objects, which have later terms.
        erase_streams(&launcher, &originals[0], STREAM_COUNT, 0).await;
    });
}

pub async fn start_copy_during_pause(launcher: &mut Launcher, machines: &[Machine; 3]) -> Vec<Process> {
    launcher.add_faults(|faults| faults.paused_nodes.extend([1, 2, 3]));
    let original_network = launcher.switch_to_new_network();
    let copies = launcher.start_nodes(&snapshot_machines(machines));
    wait_for_ownership(&copies, Ownership::Waiting).await;
    launcher.network = original_network;
    launcher.clear_faults();
    copies
}

#[test]
fn delete_nothing_while_two_copies_run() {
    run_test(async |mut launcher| {
        launcher.lifecycle.takeover_delay = Some(Duration::from_secs(20));
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        let objects = copy_objects(&launcher, 0).await;
        let copies = start_copy_during_pause(&mut launcher, &machines).await;
        for processes in [&originals, &copies] {
            wait_for_ownership(processes, Ownership::Contested).await;
            delete_streams(&processes[0]).await;
        }
        let remaining_objects = copy_objects(&launcher, 0).await;
        assert!(objects.iter().all(|(path, bytes)| remaining_objects.get(path) == Some(bytes)));

        drop(copies);
        originals[0].node.claim_bucket(true).await.unwrap();
        wait_until(async || copy_objects(&launcher, 0).await.is_empty()).await;
    });
}

#[test]
fn take_over_bucket_after_delay_when_all_nodes_have_moved() {
    run_test(async |mut launcher| {
        launcher.lifecycle.takeover_delay = Some(Duration::from_secs(40));
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let processes = launcher.start_nodes(&snapshot_machines(&machines));
        sleep(Duration::from_secs(39)).await;
        assert_eq!(processes[0].node.get_bucket_ownership(), Some(Ownership::Waiting));
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
    });
}

async fn move_nodes_in_turn(launcher: &mut Launcher, machines: &[Machine; 3], processes: &mut Vec<Process>) {
    for index in 0..3 {
        processes.remove(index);
        let process = launcher.start_node(index as u32 + 1, &snapshot_machines(machines)[index]).unwrap();
        wait_until(async || process.is_ready().await).await;
        processes.insert(index, process);
    }
}

#[test]
fn stay_owner_while_nodes_move_one_at_a_time() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        move_nodes_in_turn(&mut launcher, &machines, &mut processes).await;
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
        let prefix = format!("{}/runs", processes[0].node.get_descriptor().unwrap().cluster_id);
        let run_records: Vec<_> =
            launcher.object_store.list(Some(&prefix.into())).try_collect().await.unwrap();
        assert_eq!(run_records.len(), 6);
    });
}

/// Makes every request to the bucket fail in the next runs of all nodes.
pub fn disconnect_store(launcher: &mut Launcher) -> Arc<FaultyStore> {
    let store = connect_faulty_store(launcher);
    store.state.lock().is_down = true;
    store
}

/// Asserts that no append or read through `process` succeeds in the next 10 s.
pub async fn assert_no_answer(process: &Process) {
    let router = process.wait_for_router().await;
    let checks = (0..STREAM_COUNT).map(build_name).map(async |name| {
        let append = async { assert!(router.submit_write(name.clone(), build_append("old")).await.is_err()) };
        let (name, start) = (name.clone(), ReadStart::Beginning);
        let request = ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
        tokio::join!(append, async { assert!(router.submit_read(request).await.is_err()) });
    });
    timeout(Duration::from_secs(10), futures::future::join_all(checks)).await.ok();
}

#[test]
fn answer_nothing_on_old_machines_after_move() {
    for (replica_count, stops_cleanly, reboots, has_store) in [
        (3, false, false, true),
        (3, false, false, false),
        (3, false, true, true),
        (3, false, true, false),
        (3, true, false, true),
        (3, true, false, false),
        (1, true, false, false),
    ] {
        run_test(async |mut launcher| {
            let machines = Default::default();
            let processes = launcher.start_nodes(&machines);
            processes[0].node.initialize_cluster(8, Some(replica_count)).await.unwrap();
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            for process in processes.into_iter().filter(|_| stops_cleanly) {
                process.node.record_clean_stop(launcher.store_url, None).await;
            }
            let moved = launcher.start_nodes(&snapshot_machines(&machines));
            create_streams(&moved[0], STREAM_COUNT..STREAM_COUNT + 1).await;
            drop(moved);

            machines.iter().filter(|_| reboots).for_each(|machine| machine.marker.clear_position());
            let store = disconnect_store(&mut launcher);
            store.state.lock().is_down = !has_store;
            // A second start finds freshness markers.
            assert_no_answer(&launcher.start_nodes(&machines)[0]).await;
            let processes = launcher.start_nodes(&machines);
            assert_no_answer(&processes[0]).await;
            store.state.lock().is_down = false;
            wait_for_ownership(&processes, Ownership::Superseded).await;
            assert!(!processes[0].node.resume_serving().await);
        });
    }
}

#[test]
fn answer_nothing_on_old_machines_of_which_one_kept_running() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        processes.truncate(1);
        let old_network = launcher.switch_to_new_network();
        let moved = launcher.start_nodes(&snapshot_machines(&machines));
        check_streams(&moved[0], STREAM_COUNT).await;
        sleep(Duration::from_secs(2)).await;
        launcher.network = old_network;
        processes.extend([2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
        assert_no_answer(&processes[0]).await;
    });
}

#[test]
fn wait_for_store_or_operator_after_power_loss_during_outage() {
    for store_returns in [false, true] {
        run_test(async |mut launcher| {
            let (machines, _) = launcher.create_cluster().await;
            machines.iter().for_each(|machine| machine.marker.clear_position());
            let store = disconnect_store(&mut launcher);
            let processes = launcher.start_nodes(&machines);
            assert_no_answer(&processes[0]).await;
            let status = processes[0].node.get_cluster_status().await;
            assert_eq!((status.groups_available, status.groups_unavailable), (0, 8));
            assert!(status.remedies.concat().contains("`tailwater cluster resume`"));
            assert!(processes[0].node.find_unready_cause().await.unwrap().contains("outdated copy"));

            store.state.lock().is_down = !store_returns;
            assert!(store_returns || processes[1].node.resume_serving().await);
            create_streams(&processes[0], 0..STREAM_COUNT).await;
        });
    }
}

/// Gives the store `faults` for 15 s from the first election after a power loss. Requires service 15 s after their end.
fn check_service_after_power_loss_and_store_fault(faults: StoreState) {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let store = connect_faulty_store(&mut launcher);
        // Like a reboot, a copy has no marker and another `Environment::location`.
        let processes = launcher.start_nodes(&snapshot_machines(&machines));
        wait_until(async || processes[0].node.get_cluster_status().await.coordinator.is_some()).await;
        *store.state.lock() = faults;
        sleep(Duration::from_secs(15)).await;
        *store.state.lock() = StoreState::default();
        sleep(Duration::from_secs(15)).await;
        let status = processes[0].node.get_cluster_status().await;
        assert_eq!(status.groups_available, 8, "groups are unavailable 15 s after the store's return");
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn serve_soon_after_power_loss_and_store_errors() {
    check_service_after_power_loss_and_store_fault(StoreState { is_down: true, ..StoreState::default() });
}

#[test]
fn serve_soon_after_power_loss_and_store_stall() {
    check_service_after_power_loss_and_store_fault(StoreState { is_paused: true, ..StoreState::default() });
}

/// Pauses or kills a follower of the metadata group after the elections that follow a power loss. Requires service 6 s later.
fn check_service_after_power_loss_and_node_fault(is_paused: bool) {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let mut processes = launcher.start_nodes(&snapshot_machines(&machines));
        for process in &processes {
            wait_until(async || process.is_ready().await).await;
        }
        let coordinator = processes[0].node.get_cluster_status().await.coordinator.unwrap();
        let follower = if coordinator == 3 { 2 } else { 3 };
        if is_paused {
            launcher.add_faults(|faults| {
                faults.paused_nodes.insert(follower);
                faults.hung_control_nodes.insert(follower);
            });
        } else {
            processes.remove(follower as usize - 1);
        }
        let result = timeout(Duration::from_secs(6), check_streams(&processes[0], STREAM_COUNT)).await;
        assert!(result.is_ok(), "reads still wait 6 s after the node's fault");
    });
}

#[test]
fn serve_soon_after_power_loss_and_node_crash() {
    check_service_after_power_loss_and_node_fault(false);
}

#[test]
fn serve_soon_after_power_loss_and_node_pause() {
    check_service_after_power_loss_and_node_fault(true);
}

#[test]
fn resume_only_if_reachable_bucket_shows_no_other_copy() {
    run_test(async |mut launcher| {
        let (machines, _) = launcher.create_cluster().await;
        let moved = launcher.start_nodes(&snapshot_machines(&machines));
        moved[0].wait_for_router().await;
        assert!(moved[0].node.resume_serving().await);

        // A single node has no coordinator, so only its ownership probe finds the running copy.
        launcher.switch_to_new_network();
        let old_process = launcher.start_node(1, &snapshot_machines(&machines)[0]).unwrap();
        old_process.wait_for_router().await;
        assert!(!old_process.node.resume_serving().await);

        // One failed request is no outage.
        drop(old_process);
        let store = disconnect_store(&mut launcher);
        let old_process = launcher.start_node(1, &snapshot_machines(&machines)[0]).unwrap();
        launcher.node_stores.clear();
        old_process.wait_for_router().await;
        let end_outage = async {
            sleep(Duration::from_millis(2100)).await;
            store.state.lock().is_down = false;
        };
        assert!(!tokio::join!(old_process.node.resume_serving(), end_outage).0);

        // The other copy has stopped, and only its WAL positions show it to a node without a coordinator.
        drop((moved, old_process));
        let old_process = launcher.start_node(1, &snapshot_machines(&machines)[0]).unwrap();
        old_process.wait_for_router().await;
        assert!(!old_process.node.resume_serving().await);

        drop(old_process);
        let old_processes = launcher.start_nodes(&snapshot_machines(&machines));
        old_processes[0].wait_for_router().await;
        assert!(!old_processes[0].node.resume_serving().await);
    });
}

#[test]
fn serve_during_outage_after_resume_and_single_reboots() {
    run_test(async |mut launcher| {
        let (machines, _) = launcher.create_cluster().await;
        disconnect_store(&mut launcher);
        let mut processes = launcher.start_nodes(&machines);
        assert_no_answer(&processes[0]).await;
        assert!(processes[0].node.resume_serving().await);
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        move_nodes_in_turn(&mut launcher, &machines, &mut processes).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// Returns the disks of a stopped cluster that, as in release 0.1, has written no heartbeat and no session file.
async fn create_cluster_without_heartbeats(launcher: &mut Launcher) -> [Machine; 3] {
    create_groups_without_heartbeats(launcher, 8).await
}

async fn create_groups_without_heartbeats(launcher: &mut Launcher, group_count: u32) -> [Machine; 3] {
    let store = connect_faulty_store(launcher);
    let machines = Default::default();
    let processes = launcher.start_nodes(&machines);
    let cluster_id = processes[0].node.initialize_cluster(group_count, None).await.unwrap().cluster_id;
    store.state.lock().is_down = true;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    drop(processes);
    launcher.node_stores.clear();
    let mut heartbeats = store.objects.list(Some(&format!("{cluster_id}/owners").into()));
    while let Some(heartbeat) = heartbeats.try_next().await.unwrap() {
        store.objects.delete(&heartbeat.location).await.unwrap();
    }
    machines.iter().for_each(|machine| machine.disk.remove_file("owner-session").unwrap());
    machines
}

#[test]
fn wait_for_claim_on_copy_of_cluster_without_heartbeats() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        launcher.lifecycle.takeover_delay = Some(Duration::from_secs(5));
        let snapshots = snapshot_machines(&create_cluster_without_heartbeats(&mut launcher).await);
        let mut copies = Vec::new();
        // A restart in place does not end the wait.
        for _ in 0..2 {
            copies.clear();
            copies = launcher.start_nodes(&snapshots);
            sleep(Duration::from_secs(20)).await;
            assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Unclaimed));
        }
        copies[0].node.claim_bucket(true).await.unwrap();
        erase_streams(&launcher, &copies[0], STREAM_COUNT, 0).await;
    });
}

#[test]
fn wait_for_claim_on_copy_with_empty_disk() {
    let index = 1;
    run_test(async |mut launcher| {
        let mut snapshots = snapshot_machines(&create_cluster_without_heartbeats(&mut launcher).await);
        snapshots[index] = Machine::default();
        // The restarts make the empty node the coordinator before the first listing.
        let store = disconnect_store(&mut launcher);
        let mut copies = launcher.start_nodes(&snapshots);
        loop {
            sleep(Duration::from_secs(4)).await;
            let Some(id) = copies[index].node.get_cluster_status().await.coordinator else { continue };
            if id as usize == index + 1 {
                break;
            }
            copies.remove(id as usize - 1);
            copies.insert(id as usize - 1, launcher.start_node(id, &snapshots[id as usize - 1]).unwrap());
        }
        store.state.lock().is_down = false;
        wait_for_ownership(&copies, Ownership::Unclaimed).await;
    });
}

#[test]
fn own_bucket_after_upgrade_in_place() {
    run_test(async |mut launcher| {
        let machines = create_cluster_without_heartbeats(&mut launcher).await;
        wait_for_ownership(&launcher.start_nodes(&machines), Ownership::Owner).await;
    });
}

/// Writes an object with a key of release 0.1, and returns its path.
async fn put_legacy_object(launcher: &Launcher, process: &Process) -> Path {
    put_legacy_object_in_group(launcher, process, GroupId(5)).await
}

async fn put_legacy_object_in_group(launcher: &Launcher, process: &Process, group: GroupId) -> Path {
    let key = ObjectKey { epoch: 0, term: Term(9), attempt: 1 };
    let path = format_object_path(process.node.get_descriptor().unwrap().cluster_id, group, key);
    launcher.object_store.put(&path, "".into()).await.unwrap();
    path
}

#[test]
fn stay_unclaimed_after_claim_while_release_0_1_uploads() {
    run_test(async |mut launcher| {
        // The store's modification times are not simulated.
        launcher.flush_interval = Duration::from_secs(3600);
        let machines = create_cluster_without_heartbeats(&mut launcher).await;
        // The second copy finds the heartbeat of the first.
        for initial_ownership in [Ownership::Unclaimed, Ownership::Superseded] {
            let copies = launcher.start_nodes(&snapshot_machines(&machines));
            wait_for_ownership(&copies, initial_ownership).await;
            let path = put_legacy_object(&launcher, &copies[0]).await;
            if initial_ownership == Ownership::Superseded {
                assert_eq!(copies[0].node.claim_bucket(true).await, Err(BucketClaimError::Superseded));
                let result = try_recovery(&copies[0]).await;
                assert!(matches!(result, Err(RecoveryError::BucketInUse)), "{result:?}");
                assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Superseded));
                launcher.object_store.delete(&path).await.unwrap();
                try_recovery(&copies[0]).await.unwrap();
                continue;
            }
            assert_eq!(
                copies[0].node.claim_bucket(true).await,
                Err(BucketClaimError::StillRestricted(Ownership::Unclaimed))
            );
            sleep(Duration::from_secs(20)).await;
            assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Unclaimed));

            launcher.object_store.delete(&path).await.unwrap();
            copies[0].node.claim_bucket(true).await.unwrap();
            wait_for_ownership(&copies, Ownership::Owner).await;
        }
    });
}

#[test]
fn refuse_recovery_of_copy_while_release_0_1_uploads() {
    for follows_rehearsal in [false, true] {
        run_test(async |mut launcher| {
            launcher.flush_interval = Duration::from_secs(3600);
            let machines = create_cluster_without_heartbeats(&mut launcher).await;
            if follows_rehearsal {
                wait_for_ownership(
                    &launcher.start_nodes(&snapshot_machines(&machines)),
                    Ownership::Unclaimed,
                )
                .await;
            }
            let copy = launcher.start_node(3, &snapshot_machines(&machines)[2]).unwrap();
            sleep(Duration::from_secs(2)).await;
            let plan_id = copy.node.plan_recovery().await.unwrap().plan_id;
            let path = put_legacy_object(&launcher, &copy).await;
            let result = copy.node.force_recovery(&plan_id).await;
            assert!(matches!(result, Err(RecoveryError::BucketInUse)), "{result:?}");

            launcher.object_store.delete(&path).await.unwrap();
            copy.node.force_recovery(&plan_id).await.unwrap();
        });
    }
}

/// The copy has a coordinator, whose own ownership probe has not ended when the command starts.
#[test]
fn refuse_recovery_of_partial_copy_right_after_its_start() {
    run_test(async |mut launcher| {
        let machines = Default::default();
        let originals = launcher.start_nodes(&machines);
        originals[0].node.initialize_cluster(8, Some(1)).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let id = originals[0].node.get_cluster_status().await.coordinator.unwrap();
        launcher.switch_to_new_network();
        let copy = launcher.start_node(id, &snapshot_machines(&machines)[id as usize - 1]).unwrap();
        sleep(Duration::from_millis(500)).await;
        let plan_id = copy.node.plan_recovery().await.unwrap().plan_id;
        let result = copy.node.force_recovery(&plan_id).await;
        assert!(matches!(result, Err(RecoveryError::BucketInUse)), "{result:?}");
    });
}

#[test]
fn wait_for_claim_after_upgrade_in_place_if_release_0_1_has_run_elsewhere() {
    run_test(async |mut launcher| {
        let machines = create_cluster_without_heartbeats(&mut launcher).await;
        let processes = launcher.start_nodes(&machines);
        put_legacy_object(&launcher, &processes[0]).await;
        wait_for_ownership(&processes, Ownership::Unclaimed).await;
    });
}

#[test]
fn apply_claim_that_is_accepted_after_coordinator_crashes() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        wait_for_ownership(&processes, Ownership::Owner).await;
        drop(processes);
        let mut processes = launcher.start_nodes(&snapshot_machines(&machines));
        wait_for_ownership(&processes, Ownership::Waiting).await;
        let coordinator = processes[0].node.get_cluster_status().await.coordinator.unwrap();
        processes.remove(coordinator as usize - 1);
        wait_until(async || processes[0].node.claim_bucket(true).await.is_ok()).await;
        sleep(Duration::from_secs(15)).await;
        let ownership = processes[0].node.get_bucket_ownership();
        assert_eq!(ownership, Some(Ownership::Owner), "the accepted claim is lost");
    });
}

#[test]
fn delete_orphans_after_ambiguous_first_heartbeat_of_new_coordinator() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let orphans = copy_objects(&launcher, 0).await;
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
        // No later progress of an upload asks for another heartbeat.
        sleep(Duration::from_secs(6)).await;
        let coordinator = processes[0].node.get_cluster_status().await.coordinator.unwrap();
        processes.remove(coordinator as usize - 1);
        *store.state.lock() = StoreState { ambiguous_put_count: usize::MAX, ..StoreState::default() };
        wait_until(async || {
            store.state.lock().puts.iter().any(|(path, _)| path.as_ref().contains("/owners/"))
        })
        .await;
        store.state.lock().ambiguous_put_count = 0;

        sleep(Duration::from_secs(1)).await;
        for (path, bytes) in orphans {
            launcher.object_store.put(&path, bytes.into()).await.unwrap();
        }
        sleep(Duration::from_secs(15)).await;
        assert_eq!(copy_objects(&launcher, 0).await.len(), 0, "deletions are suspended");
    });
}

/// Expected to fail. See `journal/serving-permit.md`.
#[test]
#[should_panic(expected = "groups without the dead node are unavailable")]
fn serve_other_groups_after_power_loss_beside_dead_voter_of_metadata_group() {
    run_test(async |mut launcher| {
        let machines: [Machine; 6] = Default::default();
        let mut start_node = |id: u32| launcher.start_node(id, &machines[id as usize - 1]).unwrap();
        let processes: Vec<_> = (1..=6).map(&mut start_node).collect();
        processes[0].node.initialize_cluster(24, None).await.unwrap();
        sleep(Duration::from_secs(40)).await;
        let map = processes[0].node.get_cluster_map().unwrap();
        let dead_node = map.get_group(map.get_metadata_group()).voters[0];
        drop(processes);
        (1..).zip(&machines).for_each(|(seed, machine)| machine.reboot(seed));
        let processes: Vec<_> = (1..=6).filter(|&id| id != dead_node.0).map(start_node).collect();
        sleep(Duration::from_secs(30)).await;
        let available_count = processes[0].node.get_cluster_status().await.groups_available;
        assert!(processes[0].node.resume_serving().await);
        sleep(Duration::from_secs(10)).await;
        let expected_count = processes[0].node.get_cluster_status().await.groups_available;
        assert_eq!(available_count, expected_count, "groups without the dead node are unavailable");
    });
}

/// Expected to fail. See `journal/bugs/stalled-listing-extends-challenge.md`.
#[test]
#[should_panic(expected = "groups are unavailable 15 s after the stall")]
fn serve_soon_after_store_stall_that_follows_the_challenge() {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let store = connect_faulty_store(&mut launcher);
        store.state.lock().list_latency = Duration::from_millis(200);
        let processes = launcher.start_nodes(&snapshot_machines(&machines));
        let is_challenge = |(path, _): &(Path, usize)| path.as_ref().contains("challenge-");
        wait_until(async || store.state.lock().puts.iter().any(is_challenge)).await;
        store.state.lock().is_paused = true;
        sleep(Duration::from_secs(15)).await;
        *store.state.lock() = StoreState::default();
        sleep(Duration::from_secs(15)).await;
        let status = processes[0].node.get_cluster_status().await;
        assert_eq!(status.groups_available, 8, "groups are unavailable 15 s after the stall");
    });
}
