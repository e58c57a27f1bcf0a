//! Commands on outdated copies, while the evidence against them is slow or indirect.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use tailwater_node::{BucketClaimError, RecoveryError};
use tailwater_testkit::FaultyStore;
use tailwater_tiering::{Ownership, format_object_path};
use tailwater_types::{GroupId, ObjectKey, Term};
use tokio::time::sleep;

use super::{
    STREAM_COUNT, assert_no_answer, create_groups_without_heartbeats, create_tiered_cluster,
    disconnect_store, put_legacy_object_in_group, snapshot_machines, wait_for_ownership,
};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::forced_recovery::{check_streams_closed, try_recovery};
use crate::store_binding::{connect_faulty_store, wait_until_trimmed};
use crate::{check_streams, create_streams};

/// Returns a running cluster, its own view of the store, and snapshots that lack its uploads.
async fn outdate_snapshots(launcher: &mut Launcher) -> (Vec<Process>, Arc<FaultyStore>, [Machine; 3]) {
    let store = connect_faulty_store(launcher);
    let (machines, originals) = launcher.create_cluster().await;
    let snapshots = snapshot_machines(&machines);
    create_streams(&originals[0], 0..STREAM_COUNT).await;
    wait_until_trimmed(&originals).await;
    launcher.switch_to_new_network();
    launcher.node_stores.clear();
    sleep(Duration::from_secs(6)).await;
    (originals, store, snapshots)
}

/// Pairs of the listing latency of the original and of the copy, in seconds.
const LIST_LATENCIES: [(u64, u64); 2] = [(6, 0), (9, 9)];

#[test]
fn refuse_recovery_of_superseded_copy_beside_running_cluster_with_slow_listings() {
    for (original_seconds, copy_seconds) in LIST_LATENCIES {
        run_test(async |mut launcher| {
            let (_originals, store, snapshots) = outdate_snapshots(&mut launcher).await;
            let copy_store = connect_faulty_store(&mut launcher);
            let copies = launcher.start_nodes(&snapshots);
            wait_for_ownership(&copies, Ownership::Superseded).await;
            store.state.lock().list_latency = Duration::from_secs(original_seconds);
            copy_store.state.lock().list_latency = Duration::from_secs(copy_seconds);
            let (result, ()) = tokio::join!(try_recovery(&copies[0]), sleep(Duration::from_secs(70)));
            assert!(matches!(result, Err(RecoveryError::BucketInUse)), "{result:?}");
            assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Superseded));
        });
    }
}

#[test]
fn refuse_recovery_beside_running_cluster_with_slow_or_stalled_listings() {
    for (original_seconds, copy_seconds) in LIST_LATENCIES.into_iter().chain([(0, 0)]) {
        run_test(async |mut launcher| {
            let (_originals, store, snapshots) = outdate_snapshots(&mut launcher).await;
            let copy_store = connect_faulty_store(&mut launcher);
            let copy = launcher.start_node(1, &snapshots[0]).unwrap();
            sleep(Duration::from_secs(2)).await;
            let plan_id = copy.node.plan_recovery().await.unwrap().plan_id;
            store.state.lock().stalled_list_count = (original_seconds == 0).into();
            store.state.lock().list_latency = Duration::from_secs(original_seconds);
            copy_store.state.lock().list_latency = Duration::from_secs(copy_seconds);
            let result = copy.node.force_recovery(&plan_id).await;
            assert!(matches!(result, Err(RecoveryError::BucketInUse)), "{original_seconds}: {result:?}");
        });
    }
}

#[test]
fn delete_nothing_soon_after_claim_beside_cluster_without_store() {
    run_test(async |mut launcher| {
        launcher.lifecycle.gc_interval = Duration::from_secs(1);
        let store = connect_faulty_store(&mut launcher);
        let (machines, originals) = launcher.create_cluster().await;
        sleep(Duration::from_secs(10)).await;
        store.state.lock().is_down = true;
        let snapshots = snapshot_machines(&machines);
        create_streams(&originals[0], 0..STREAM_COUNT).await;
        launcher.switch_to_new_network();
        connect_faulty_store(&mut launcher);
        let copies = launcher.start_nodes(&snapshots);
        wait_for_ownership(&copies, Ownership::Waiting).await;
        sleep(Duration::from_secs(1)).await;
        store.state.lock().is_down = false;
        wait_until_trimmed(&originals).await;
        wait_for_ownership(&copies, Ownership::Contested).await;
        store.state.lock().is_down = true;
        copies[0].node.claim_bucket(true).await.unwrap();
        wait_for_ownership(&copies, Ownership::Owner).await;
        create_streams(&copies[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        store.state.lock().is_down = false;
        wait_for_ownership(&copies, Ownership::Contested).await;
        check_streams(&originals[0], STREAM_COUNT).await;
    });
}

#[test]
fn refuse_resume_through_node_that_later_copy_did_not_use() {
    run_test(async |mut launcher| {
        let (machines, _) = launcher.create_cluster().await;
        let snapshots = snapshot_machines(&machines);
        let later_processes = [1, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        create_streams(&later_processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(5)).await;
        drop(later_processes);
        let processes = [2, 3].map(|id| launcher.start_node(id, &snapshots[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(5)).await;
        assert!(!processes[0].node.resume_serving().await);
    });
}

#[test]
fn wait_for_recovery_on_snapshots_that_only_wal_positions_show_as_outdated() {
    run_test(async |mut launcher| {
        // No upload causes a heartbeat.
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, originals) = launcher.create_cluster().await;
        create_streams(&originals[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(10)).await;
        let snapshots = snapshot_machines(&machines);
        create_streams(&originals[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        drop(originals);

        let store = connect_faulty_store(&mut launcher);
        store.state.lock().list_latency = Duration::from_millis(2500);
        let mut copies = launcher.start_nodes(&snapshots);
        assert_no_answer(&copies[0]).await;
        wait_for_ownership(&copies, Ownership::Superseded).await;
        // A voter that does not answer is no evidence that the snapshots are current.
        store.state.lock().list_latency = Duration::ZERO;
        copies.pop();
        sleep(Duration::from_secs(10)).await;
        copies.push(launcher.start_node(3, &snapshots[2]).unwrap());
        sleep(Duration::from_secs(5)).await;
        assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Superseded));
        assert_eq!(copies[0].node.claim_bucket(true).await, Err(BucketClaimError::Superseded));
        try_recovery(&copies[0]).await.unwrap();
        check_streams_closed(&copies[0], 0..STREAM_COUNT).await;
        check_streams(&copies[0], STREAM_COUNT).await;
    });
}

#[test]
fn notice_one_upload_of_release_0_1_among_many_groups() {
    for group in [0, 126, 127].map(GroupId) {
        run_test(async |mut launcher| {
            let machines = create_groups_without_heartbeats(&mut launcher, 128).await;
            let processes = launcher.start_nodes(&machines);
            put_legacy_object_in_group(&launcher, &processes[0], group).await;
            sleep(Duration::from_secs(15)).await;
            assert_eq!(processes[0].node.get_bucket_ownership(), Some(Ownership::Unclaimed), "group {group}");
        });
    }
}

#[test]
fn notice_upload_of_release_0_1_behind_a_million_objects() {
    run_test(async |mut launcher| {
        // The store's modification times are not simulated.
        launcher.flush_interval = Duration::from_secs(3600);
        let machines = create_groups_without_heartbeats(&mut launcher, 128).await;
        let copies = launcher.start_nodes(&snapshot_machines(&machines));
        wait_for_ownership(&copies, Ownership::Unclaimed).await;
        let cluster_id = copies[0].node.get_descriptor().unwrap().cluster_id;
        for index in 0..1_000_000 {
            let key = ObjectKey { epoch: 0, term: Term(1), attempt: u64::MAX - index };
            launcher
                .object_store
                .put(&format_object_path(cluster_id, GroupId(0), key), "".into())
                .await
                .unwrap();
        }
        put_legacy_object_in_group(&launcher, &copies[0], GroupId(127)).await;
        assert_eq!(
            copies[0].node.claim_bucket(true).await,
            Err(BucketClaimError::StillRestricted(Ownership::Unclaimed))
        );
        sleep(Duration::from_secs(10)).await;
        assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Unclaimed));
    });
}

#[test]
fn own_bucket_after_two_disks_were_replaced_without_permit() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(5)).await;
        store.state.lock().is_down = true;
        let replacements = [2, 3].map(|id| (id, Machine::default()));
        for (id, machine) in &replacements {
            sleep(Duration::from_secs(10)).await;
            processes.remove(1);
            processes.push(launcher.start_node(*id, machine).unwrap());
        }
        sleep(Duration::from_secs(10)).await;
        drop(processes);
        // A directory in another location inherits no permit, so only the coordinator can now grant one.
        let processes =
            replacements.map(|(id, machine)| launcher.start_node(id, &machine.snapshot_disk()).unwrap());
        sleep(Duration::from_secs(10)).await;
        store.state.lock().is_down = false;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn rebuild_two_disks_after_crash_and_resume_in_store_outage() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(5)).await;
        drop(processes);
        let store = disconnect_store(&mut launcher);
        let mut processes = launcher.start_nodes(&machines);
        processes[0].wait_for_router().await;
        assert!(processes[0].node.resume_serving().await);
        for id in [2, 3] {
            sleep(Duration::from_secs(10)).await;
            processes.remove(1);
            processes.push(launcher.start_node(id, &Machine::default()).unwrap());
        }
        sleep(Duration::from_secs(10)).await;
        processes.remove(0);
        store.state.lock().is_down = false;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// Returns an unclaimed cluster whose group 0 takes at least 40 s to list.
async fn create_cluster_with_slow_listing(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let machines = snapshot_machines(&create_groups_without_heartbeats(launcher, 8).await);
    let store = connect_faulty_store(launcher);
    let processes = launcher.start_nodes(&machines);
    wait_for_ownership(&processes, Ownership::Unclaimed).await;
    let cluster_id = processes[0].node.get_descriptor().unwrap().cluster_id;
    for index in 0..10 {
        let key = ObjectKey { epoch: 0, term: Term(1), attempt: u64::MAX - index };
        launcher.object_store.put(&format_object_path(cluster_id, GroupId(0), key), "".into()).await.unwrap();
    }
    sleep(Duration::from_secs(15)).await;
    store.state.lock().slow_list_path = Some(("/0/0", Duration::from_secs(4)));
    (machines, processes)
}

#[test]
fn own_bucket_soon_after_claim_with_slow_listing_is_accepted() {
    run_test(async |mut launcher| {
        let (_machines, processes) = create_cluster_with_slow_listing(&mut launcher).await;
        processes[0].node.claim_bucket(true).await.unwrap();
        sleep(Duration::from_secs(15)).await;
        assert_eq!(processes[0].node.get_bucket_ownership(), Some(Ownership::Owner));
    });
}

#[test]
fn answer_ownership_probe_of_copy_during_search_for_uploads_of_release_0_1() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_cluster_with_slow_listing(&mut launcher).await;
        let claim = async { originals[0].node.claim_bucket(true).await.unwrap() };
        tokio::join!(claim, async {
            sleep(Duration::from_secs(5)).await;
            launcher.switch_to_new_network();
            let copies = launcher.start_nodes(&snapshot_machines(&machines));
            sleep(Duration::from_secs(15)).await;
            assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Superseded));
        });
    });
}

#[test]
fn refuse_recovery_of_copy_if_original_starts_during_search_for_uploads_of_release_0_1() {
    run_test(async |mut launcher| {
        // Without uploads, only the search lists the group.
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, _) = create_cluster_with_slow_listing(&mut launcher).await;
        let copy = launcher.start_node(3, &snapshot_machines(&machines)[2]).unwrap();
        sleep(Duration::from_secs(2)).await;
        let plan_id = copy.node.plan_recovery().await.unwrap().plan_id;
        let (result, _originals) = tokio::join!(copy.node.force_recovery(&plan_id), async {
            sleep(Duration::from_secs(30)).await;
            launcher.switch_to_new_network();
            launcher.start_nodes(&machines)
        });
        assert!(matches!(result, Err(RecoveryError::BucketInUse)), "{result:?}");
    });
}

/// Runs `cluster claim-bucket` or, on a superseded cluster, `cluster recover`. `stop_original` runs beside the command,
/// which must fail and change nothing.
async fn assert_bucket_in_use(copy: &Process, accepts_loss: bool, stop_original: impl Future<Output = ()>) {
    let ownership = copy.node.get_bucket_ownership();
    if ownership == Some(Ownership::Superseded) {
        assert_eq!(copy.node.claim_bucket(accepts_loss).await, Err(BucketClaimError::Superseded));
        let plan_id = copy.node.plan_recovery().await.unwrap().plan_id;
        let (result, ()) = tokio::join!(copy.node.force_recovery(&plan_id), stop_original);
        assert!(matches!(result, Err(RecoveryError::BucketInUse)), "{result:?}");
    } else {
        let (result, ()) = tokio::join!(copy.node.claim_bucket(accepts_loss), stop_original);
        assert_eq!(result, Err(BucketClaimError::BucketInUse));
    }
    sleep(Duration::from_secs(25)).await;
    assert_eq!(copy.node.get_bucket_ownership(), ownership);
}

/// Starts snapshots of `machines` beside their running nodes, and waits until they have `ownership`.
async fn start_copy(launcher: &mut Launcher, machines: &[Machine; 3], ownership: Ownership) -> Vec<Process> {
    let is_contested = ownership == Ownership::Contested;
    launcher.add_faults(|faults| faults.paused_nodes.extend([1, 2, 3].into_iter().filter(|_| is_contested)));
    let original_network = launcher.switch_to_new_network();
    let copies = launcher.start_nodes(&snapshot_machines(machines));
    wait_until(async || copies[0].node.get_bucket_ownership().is_some()).await;
    launcher.network = original_network;
    launcher.clear_faults();
    wait_for_ownership(&copies, ownership).await;
    copies
}

#[test]
fn refuse_claim_of_copy_whose_original_answers_only_during_search() {
    for ownership in [Ownership::Superseded, Ownership::Contested] {
        run_test(async |mut launcher| {
            let (machines, originals) = create_cluster_with_slow_listing(&mut launcher).await;
            let copies = start_copy(&mut launcher, &machines, ownership).await;
            assert_bucket_in_use(&copies[0], true, async {
                create_streams(&originals[0], STREAM_COUNT..2 * STREAM_COUNT).await;
                sleep(Duration::from_secs(10)).await;
                drop(originals);
            })
            .await;
        });
    }
}

#[test]
fn notice_upload_of_release_0_1_after_recovery_of_copy() {
    run_test(async |mut launcher| {
        // The store's modification times are not simulated.
        launcher.flush_interval = Duration::from_secs(3600);
        let machines = create_groups_without_heartbeats(&mut launcher, 8).await;
        let copies = [launcher.start_node(3, &snapshot_machines(&machines)[2]).unwrap()];
        sleep(Duration::from_secs(2)).await;
        let node = &copies[0].node;
        node.force_recovery(&node.plan_recovery().await.unwrap().plan_id).await.unwrap();
        wait_for_ownership(&copies, Ownership::Unclaimed).await;
        sleep(Duration::from_secs(15)).await;
        put_legacy_object_in_group(&launcher, &copies[0], GroupId(5)).await;
        assert_eq!(
            node.claim_bucket(true).await,
            Err(BucketClaimError::StillRestricted(Ownership::Unclaimed))
        );
        sleep(Duration::from_secs(20)).await;
        assert_eq!(node.get_bucket_ownership(), Some(Ownership::Unclaimed));
    });
}

#[test]
fn refuse_claim_of_copy_whose_original_writes_only_during_manifest_check() {
    for ownership in [Ownership::Superseded, Ownership::Contested] {
        run_test(async |mut launcher| {
            let (machines, originals) = create_tiered_cluster(&mut launcher).await;
            let store = connect_faulty_store(&mut launcher);
            let copies = start_copy(&mut launcher, &machines, ownership).await;
            store.state.lock().slow_list_path = Some(("/0/0", Duration::from_secs(15)));
            assert_bucket_in_use(&copies[0], false, async {
                create_streams(&originals[0], STREAM_COUNT..2 * STREAM_COUNT).await;
                sleep(Duration::from_secs(10)).await;
                drop(originals);
            })
            .await;
        });
    }
}

/// An original can merge and delete objects without writing a heartbeat.
#[test]
fn refuse_recovery_of_copy_whose_idle_original_stops_during_command() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        let store = connect_faulty_store(&mut launcher);
        let copies = start_copy(&mut launcher, &machines, Ownership::Superseded).await;
        // The original finishes answering the copy's ownership probe.
        sleep(Duration::from_secs(5)).await;
        store.state.lock().slow_list_path = Some(("/0/0", Duration::from_secs(15)));
        assert_bucket_in_use(&copies[0], false, async {
            sleep(Duration::from_secs(5)).await;
            drop(originals);
        })
        .await;
        store.state.lock().slow_list_path = None;
        try_recovery(&copies[0]).await.unwrap();
        check_streams(&copies[0], STREAM_COUNT).await;
    });
}

#[test]
fn refuse_recovery_of_copy_whose_original_runs_only_during_last_manifest_check() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        let store = connect_faulty_store(&mut launcher);
        let copies = start_copy(&mut launcher, &machines, Ownership::Superseded).await;
        drop(originals);
        store.state.lock().slow_list_path = Some(("/0/0", Duration::from_secs(9)));
        assert_bucket_in_use(&copies[0], false, async {
            sleep(tailwater_node::RECOVERY_OWNERSHIP_PROBE_DURATION + Duration::from_secs(1)).await;
            wait_for_ownership(&launcher.start_nodes(&machines), Ownership::Owner).await;
        })
        .await;
    });
}
