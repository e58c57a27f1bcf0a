//! Objects that vanish from the bucket while the replicas still have their segments.

use std::time::Duration;

use object_store::ObjectStoreExt;
use tailwater_tiering::Ownership;
use tailwater_types::Operation;
use tokio::time::sleep;

use super::{copy_machines, wait_for_ownership};
use crate::cluster::{Launcher, Machine, Process, run_test};
use crate::restore::{copy_objects, delete_objects, enable_frequent_erasure};
use crate::restore_branches::{append_and_upload, check_suffixes, run_restore};
use crate::{build_name, create_streams};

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
            let processes = restart_without_merges(&mut launcher, &copy_machines(&machines));
            wait_for_ownership(&processes, Ownership::Waiting).await;
            sleep(REPAIR_DELAY).await;
            assert_eq!(processes[0].node.get_cluster_status().await.missing_objects, 0, "{is_merged}");
            assert!(processes[0].node.claim_bucket());
            wait_for_ownership(&processes, Ownership::Owner).await;
            drop(processes);
            let restored = run_restore(&mut launcher, Default::default()).await.unwrap();
            check_suffixes(&restored[0], 0..2, "more").await;
        });
    }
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

/// See journal/bugs/missing-merged-object-stops-repairs.md.
#[test]
#[should_panic(expected = "later segments stay local")]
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
