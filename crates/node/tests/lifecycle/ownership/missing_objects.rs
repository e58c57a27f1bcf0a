//! Objects that vanish from the bucket while the replicas still have their segments.

use std::time::Duration;

use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_placement::MemberChange;
use tailwater_storage::DiskOperation;
use tailwater_tiering::Ownership;
use tailwater_types::{
    NodeId, OffsetToken, Operation, Outcome, ReadRequest, ReadStart, StreamId, StreamOffset,
};
use tokio::time::sleep;

use super::rollback::replace_bucket;
use super::{
    create_groups_without_heartbeats, snapshot_machines, start_copy_during_pause, wait_for_ownership,
};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::restore::{copy_objects, delete_objects, enable_frequent_erasure};
use crate::restore_branches::{append_and_upload, check_suffixes, run_restore};
use crate::store_binding::{connect_faulty_store, connect_store, count_failed_reads, wait_until_trimmed};
use crate::{build_name, check_streams, create_streams};

const REPAIR_DELAY: Duration = Duration::from_secs(15);

/// Returns a cluster with one group and two uploaded streams.
async fn create_cluster(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let machines = Default::default();
    let processes = launcher.start_nodes(&machines);
    processes[0].node.initialize_cluster(1, None).await.unwrap();
    create_streams(&processes[0], 0..2).await;
    sleep(Duration::from_secs(10)).await;
    (machines, processes)
}

/// Restarts the cluster with local copies that stay, and without merges.
fn restart_without_merges(launcher: &mut Launcher, machines: &[Machine; 3]) -> Vec<Process> {
    launcher.hot_retention = Duration::from_secs(600);
    launcher.lifecycle = Default::default();
    launcher.start_nodes(machines)
}

/// Returns a stopped cluster whose only object is a merge, of which the first input's segment is not local.
async fn create_partly_local_object(launcher: &mut Launcher) -> [Machine; 3] {
    enable_frequent_erasure(launcher);
    let (machines, _) = create_cluster(launcher).await;
    launcher.hot_retention = Duration::from_secs(600);
    let processes = launcher.start_nodes(&machines);
    append_and_upload(&processes[0], 0..1, "more").await;
    sleep(Duration::from_secs(8)).await;
    assert_eq!(copy_objects(launcher, 0).await.len(), 1);
    machines
}

#[test]
fn repair_missing_object_before_takeover_delay_has_passed() {
    for is_merged in [false, true] {
        run_test(async |mut launcher| {
            launcher.hot_retention = Duration::from_secs(600);
            if is_merged {
                enable_frequent_erasure(&mut launcher);
            }
            let (machines, processes) = create_cluster(&mut launcher).await;
            append_and_upload(&processes[0], 0..2, "more").await;
            sleep(Duration::from_secs(5)).await;
            assert_eq!(copy_objects(&launcher, 0).await.len(), if is_merged { 1 } else { 2 });
            drop(processes);
            delete_objects(&launcher, "/0/0/").await;
            let processes = restart_without_merges(&mut launcher, &snapshot_machines(&machines));
            wait_for_ownership(&processes, Ownership::Waiting).await;
            sleep(REPAIR_DELAY).await;
            assert_eq!(processes[0].node.get_cluster_status().await.missing_objects, 0, "{is_merged}");
            processes[0].node.claim_bucket(true).await.unwrap();
            wait_for_ownership(&processes, Ownership::Owner).await;
            drop(processes);
            let restored = run_restore(&mut launcher, Default::default()).await.unwrap();
            check_suffixes(&restored[0], 0..2, "more").await;
        });
    }
}

#[test]
fn repair_missing_object_after_all_replicas_have_moved_during_rollback() {
    run_test(async |mut launcher| {
        launcher.hot_retention = Duration::from_secs(600);
        let (_machines, old_processes) = create_cluster(&mut launcher).await;
        let earlier_state = launcher.object_store.fork();
        append_and_upload(&old_processes[0], 0..2, "more").await;
        sleep(Duration::from_secs(6)).await;
        replace_bucket(&launcher, &earlier_state).await;
        wait_for_ownership(&old_processes, Ownership::RolledBack).await;
        let processes = [4, 5, 6].map(|id| launcher.start_node(id, &Machine::default()).unwrap());
        let count_members = async || processes[0].node.get_cluster_status().await.nodes.len();
        wait_until(async || count_members().await == 6).await;
        processes[0].node.change_members(MemberChange::Remove([1, 2, 3].map(NodeId).into())).await.unwrap();
        wait_until(async || count_members().await == 3).await;
        drop(old_processes);
        sleep(Duration::from_secs(3)).await;
        processes[0].node.claim_bucket(true).await.unwrap();
        wait_for_ownership(&processes, Ownership::Owner).await;
        sleep(REPAIR_DELAY).await;
        assert_eq!(copy_objects(&launcher, 0).await.len(), 2);
        check_suffixes(&processes[0], 0..2, "more").await;
    });
}

/// Returns a cluster with two objects in each group, of whose segments node 3 has none.
async fn create_cluster_with_new_disk(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    launcher.hot_retention = Duration::from_secs(600);
    let (mut machines, mut processes) = launcher.create_cluster().await;
    for indexes in [0..40, 40..80] {
        create_streams(&processes[0], indexes).await;
        sleep(Duration::from_secs(6)).await;
    }
    processes.pop();
    machines[2] = Machine::default();
    processes.push(launcher.start_node(3, &machines[2]).unwrap());
    sleep(2 * REPAIR_DELAY).await;
    (machines, processes)
}

#[test]
fn repair_older_objects_that_only_followers_miss() {
    run_test(async |mut launcher| {
        let (machines, _) = create_cluster_with_new_disk(&mut launcher).await;
        let object_count = copy_objects(&launcher, 0).await.len();
        for path in copy_objects(&launcher, 0).await.keys() {
            launcher.object_store.delete(path).await.unwrap();
        }
        let _processes = launcher.start_nodes(&machines);
        sleep(3 * REPAIR_DELAY).await;
        assert_eq!(copy_objects(&launcher, 0).await.len(), object_count);
    });
}

#[test]
fn delegate_repairs_again_after_followers_restart() {
    run_test(async |mut launcher| {
        let (machines, _) = create_cluster_with_new_disk(&mut launcher).await;
        let objects = copy_objects(&launcher, 0).await;
        for path in objects.keys() {
            launcher.object_store.delete(path).await.unwrap();
        }
        let store = connect_faulty_store(&mut launcher);
        store.state.lock().dropped_put_path = Some("/0/");
        let mut processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(20)).await;
        for id in [1, 2] {
            processes.remove(0);
            processes.push(launcher.start_node(id, &machines[id as usize - 1]).unwrap());
            sleep(Duration::from_secs(5)).await;
        }
        store.state.lock().dropped_put_path = None;
        sleep(Duration::from_secs(40)).await;
        assert_eq!(copy_objects(&launcher, 0).await.len(), objects.len());
    });
}

#[test]
fn repair_missing_object_on_followers_of_leader_with_new_disk() {
    run_test(async |mut launcher| {
        let (_machines, processes) = create_cluster_with_new_disk(&mut launcher).await;
        let objects = copy_objects(&launcher, 0).await;
        let led_groups =
            processes[2].node.list_group_statuses().await.into_iter().filter(|status| status.is_available);
        for status in led_groups {
            delete_objects(&launcher, &format!("/0/{}/", status.group)).await;
        }
        assert!(count_failed_reads(&processes[2], 40).await > 0);
        sleep(REPAIR_DELAY).await;
        assert_eq!(copy_objects(&launcher, 0).await, objects);
        check_streams(&processes[2], 40).await;
    });
}

#[test]
fn report_cold_object_that_an_accepted_rollback_has_removed() {
    run_test(async |mut launcher| {
        let (_machines, processes) = create_cluster(&mut launcher).await;
        let earlier_state = launcher.object_store.fork();
        append_and_upload(&processes[0], 0..2, "more").await;
        sleep(Duration::from_secs(6)).await;
        replace_bucket(&launcher, &earlier_state).await;
        wait_for_ownership(&processes, Ownership::RolledBack).await;
        processes[0].node.claim_bucket(true).await.unwrap();
        wait_for_ownership(&processes, Ownership::Owner).await;
        sleep(REPAIR_DELAY).await;
        assert_eq!(processes[0].node.get_cluster_status().await.missing_objects, 1);
    });
}

#[test]
fn replace_missing_object_after_transient_read_errors() {
    run_test(async |mut launcher| {
        launcher.hot_retention = Duration::from_secs(600);
        let (machines, _) = create_cluster(&mut launcher).await;
        delete_objects(&launcher, "/0/0/").await;
        let machines = snapshot_machines(&machines);
        let processes = launcher.start_nodes(&machines);
        wait_for_ownership(&processes, Ownership::Waiting).await;
        machines.iter().for_each(|machine| machine.disk.inject_error(DiskOperation::Read, 0));
        wait_until(async || machines.iter().any(|machine| machine.disk.get_injected_error_count() > 0)).await;
        machines.iter().for_each(|machine| machine.disk.clear_errors());
        sleep(REPAIR_DELAY).await;
        assert_eq!(copy_objects(&launcher, 0).await.len(), 1);
    });
}

/// The original may have merged the object. Its absence is what makes `cluster claim-bucket` fail on the copy.
#[test]
fn replace_no_missing_object_beside_another_copy() {
    run_test(async |mut launcher| {
        launcher.hot_retention = Duration::from_secs(600);
        let (machines, _originals) = create_cluster(&mut launcher).await;
        delete_objects(&launcher, "/0/0/").await;
        let copies = start_copy_during_pause(&mut launcher, &machines).await;
        wait_for_ownership(&copies, Ownership::Contested).await;
        sleep(2 * REPAIR_DELAY).await;
        assert_eq!(copies[0].node.get_cluster_status().await.missing_objects, 1);
        assert!(copy_objects(&launcher, 0).await.is_empty());
    });
}

/// The local segments still have the erased stream.
#[test]
fn upload_no_erased_bytes_in_place_of_missing_object() {
    run_test(async |mut launcher| {
        launcher.hot_retention = Duration::from_secs(600);
        enable_frequent_erasure(&mut launcher);
        let (machines, processes) = create_cluster(&mut launcher).await;
        processes[0].wait_for_router().await.submit_write(build_name(1), Operation::Delete).await.unwrap();
        sleep(Duration::from_secs(15)).await;
        drop(processes);
        delete_objects(&launcher, "/0/0/").await;
        let processes = restart_without_merges(&mut launcher, &machines);
        sleep(REPAIR_DELAY).await;
        assert_eq!(processes[0].node.get_cluster_status().await.missing_objects, 1);
        assert!(copy_objects(&launcher, 0).await.is_empty());
    });
}

#[test]
fn repair_missing_object_behind_unrepairable_one() {
    run_test(async |mut launcher| {
        let machines = create_partly_local_object(&mut launcher).await;
        delete_objects(&launcher, "/0/0/").await;
        let processes = restart_without_merges(&mut launcher, &machines);
        for _ in 0..8 {
            append_and_upload(&processes[0], 0..1, "more").await;
        }
        let (path, _) = copy_objects(&launcher, 0).await.pop_last().unwrap();
        launcher.object_store.delete(&path).await.unwrap();
        sleep(REPAIR_DELAY).await;
        assert!(copy_objects(&launcher, 0).await.contains_key(&path));
    });
}

#[test]
fn trim_segments_behind_unrepairable_object() {
    run_test(async |mut launcher| {
        let machines = create_partly_local_object(&mut launcher).await;
        delete_objects(&launcher, "/0/0/").await;
        launcher.hot_retention = Duration::ZERO;
        let processes = launcher.start_nodes(&machines);
        sleep(REPAIR_DELAY).await;
        let live_bytes = processes[0].node.get_stats().await.store.live_bytes;
        append_and_upload(&processes[0], 0..1, "more").await;
        sleep(REPAIR_DELAY).await;
        assert!(
            processes[0].node.get_stats().await.store.live_bytes <= live_bytes,
            "later segments stay local"
        );
    });
}

async fn append_random_megabytes(process: &Process, megabyte_count: usize) {
    let (router, mut generator) = (process.wait_for_router().await, StdRng::seed_from_u64(1));
    for _ in 0..4 * megabyte_count {
        let mut data = vec![0; 256 << 10];
        generator.fill_bytes(&mut data);
        let result = router.submit_write(build_name(1), build_append(data)).await;
        assert!(matches!(result, Ok(Outcome::Appended(_))), "{result:?}");
        sleep(Duration::from_secs(2)).await;
    }
}

/// Replaces the disk of each node in turn, and returns the new machines.
async fn replace_all_disks(
    launcher: &mut Launcher,
    processes: &mut Vec<Process>,
    interval: Duration,
) -> [Machine; 3] {
    let machines: [Machine; 3] = Default::default();
    for (id, machine) in (1..).zip(&machines) {
        processes.remove(0);
        processes.push(launcher.start_node(id, machine).unwrap());
        sleep(interval).await;
    }
    machines
}

#[test]
fn keep_surviving_part_of_lost_object_through_catch_ups_above_twice_the_hot_budget() {
    run_test(async |mut launcher| {
        let machines = create_partly_local_object(&mut launcher).await;
        delete_objects(&launcher, "/0/0/").await;
        launcher.hot_budget_bytes = 1 << 20;
        let mut processes = restart_without_merges(&mut launcher, &machines);
        append_random_megabytes(&processes[0], 3).await;
        sleep(Duration::from_secs(40)).await;
        let machines = replace_all_disks(&mut launcher, &mut processes, Duration::from_secs(7)).await;
        drop(processes);
        let processes = launcher.start_nodes(&machines);
        let name = build_name(0);
        let start = ReadStart::At(OffsetToken {
            stream_id: StreamId(0),
            offset: StreamOffset(name.as_str().len() as u64),
        });
        let request = ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
        let page = processes[0].wait_for_router().await.submit_read(request).await;
        assert_eq!(page.unwrap().unwrap().data, "more");
        for process in &processes {
            assert!(process.node.get_stats().await.store.live_bytes < 1 << 20);
        }
    });
}

#[test]
fn claim_intact_bucket_whose_objects_are_merged_during_the_check() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes) = create_cluster(&mut launcher).await;
        let earlier_objects = copy_objects(&launcher, 0).await;
        // Node 4 has no replica, so only its check waits for the listing.
        let slow_store = connect_store(&mut launcher, 4, store.objects.clone());
        let process = launcher.start_node(4, &Machine::default()).unwrap();
        process.wait_for_router().await;
        sleep(Duration::from_secs(5)).await;
        slow_store.state.lock().is_paused = true;
        let (result, ()) = tokio::join!(process.node.claim_bucket(false), async {
            append_and_upload(&processes[0], 0..2, "more").await;
            wait_until(async || {
                copy_objects(&launcher, 0).await.keys().all(|path| !earlier_objects.contains_key(path))
            })
            .await;
            slow_store.state.lock().is_paused = false;
        });
        result.unwrap();
    });
}

#[test]
fn finish_delegated_repair_after_transient_read_errors() {
    run_test(async |mut launcher| {
        let (machines, processes) = create_cluster_with_new_disk(&mut launcher).await;
        let object_count = copy_objects(&launcher, 0).await.len();
        let statuses = processes[2].node.list_group_statuses().await;
        for status in statuses.iter().filter(|status| status.is_available) {
            delete_objects(&launcher, &format!("/0/{}/", status.group)).await;
        }
        machines[..2].iter().for_each(|machine| machine.disk.inject_error(DiskOperation::Read, 0));
        assert!(count_failed_reads(&processes[2], 40).await > 0);
        sleep(REPAIR_DELAY).await;
        assert!(machines[..2].iter().all(|machine| machine.disk.get_injected_error_count() > 0));
        machines.iter().for_each(|machine| machine.disk.clear_errors());
        sleep(4 * REPAIR_DELAY).await;
        assert_eq!(copy_objects(&launcher, 0).await.len(), object_count, "objects stay missing");
    });
}

#[test]
fn report_object_that_rollback_has_lost_after_listings_fail() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes) = create_cluster(&mut launcher).await;
        let earlier_state = launcher.object_store.fork();
        append_and_upload(&processes[0], 0..2, "more").await;
        wait_until_trimmed(&processes).await;
        sleep(Duration::from_secs(6)).await;
        replace_bucket(&launcher, &earlier_state).await;
        wait_for_ownership(&processes, Ownership::RolledBack).await;
        store.state.lock().failed_list_path = Some("/0/0");
        processes[0].node.claim_bucket(true).await.unwrap();
        wait_for_ownership(&processes, Ownership::Owner).await;
        sleep(REPAIR_DELAY).await;
        store.state.lock().failed_list_path = None;
        sleep(REPAIR_DELAY).await;
        assert_eq!(processes[0].node.get_cluster_status().await.missing_objects, 1);
        assert!(processes.iter().any(|process| get_missing_object_counter(process) > 0));
    });
}

fn get_missing_object_counter(process: &Process) -> u64 {
    let counters = process.node.list_tiering_counters();
    counters.into_iter().find(|&(name, ..)| name == "missing_objects").unwrap().2
}

#[test]
fn count_no_missing_object_on_isolated_node_whose_objects_were_merged() {
    run_test(async |mut launcher| {
        launcher.hot_retention = Duration::from_secs(600);
        enable_frequent_erasure(&mut launcher);
        let (machines, mut processes) = create_cluster(&mut launcher).await;
        let old_objects = copy_objects(&launcher, 0).await;
        processes.pop();
        append_and_upload(&processes[0], 0..2, "more").await;
        wait_until(async || {
            copy_objects(&launcher, 0).await.keys().all(|path| !old_objects.contains_key(path))
        })
        .await;
        launcher.switch_to_new_network();
        let isolated = launcher.start_node(3, &machines[2]).unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(get_missing_object_counter(&isolated), 0);
    });
}

#[test]
fn repair_object_after_catch_ups_above_twice_the_hot_budget_in_unclaimed_cluster() {
    run_test(async |mut launcher| {
        (launcher.hot_retention, launcher.hot_budget_bytes) = (Duration::from_secs(600), 1 << 20);
        let machines = snapshot_machines(&create_groups_without_heartbeats(&mut launcher, 1).await);
        let processes = launcher.start_nodes(&machines);
        wait_for_ownership(&processes, Ownership::Unclaimed).await;
        append_and_upload(&processes[0], 0..1, "more").await;
        drop(processes);
        assert!(!copy_objects(&launcher, 0).await.is_empty());
        delete_objects(&launcher, "/0/0/").await;
        let mut processes = launcher.start_nodes(&machines);
        append_random_megabytes(&processes[0], 3).await;
        replace_all_disks(&mut launcher, &mut processes, Duration::from_secs(12)).await;
        processes[0].node.claim_bucket(true).await.unwrap();
        wait_for_ownership(&processes, Ownership::Owner).await;
        sleep(REPAIR_DELAY).await;
        check_suffixes(&processes[0], 0..1, "more").await;
        processes[0].node.claim_bucket(false).await.unwrap();
    });
}

#[test]
fn report_lost_objects_of_other_groups_while_one_listing_hangs() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..40).await;
        wait_until_trimmed(&processes).await;
        let (earlier_state, earlier_objects) =
            (launcher.object_store.fork(), copy_objects(&launcher, 0).await);
        append_and_upload(&processes[0], 0..40, "more").await;
        wait_until_trimmed(&processes).await;
        sleep(Duration::from_secs(6)).await;
        let mut expected = copy_objects(&launcher, 0).await;
        expected.retain(|path, _| !earlier_objects.contains_key(path) && !path.as_ref().contains("/0/7"));
        replace_bucket(&launcher, &earlier_state).await;
        wait_for_ownership(&processes, Ownership::RolledBack).await;
        store.state.lock().slow_list_path = Some(("/0/7", Duration::from_secs(600)));
        processes[0].node.claim_bucket(true).await.unwrap();
        wait_for_ownership(&processes, Ownership::Owner).await;
        sleep(REPAIR_DELAY).await;
        assert_eq!(processes[0].node.get_cluster_status().await.missing_objects, expected.len());
    });
}
