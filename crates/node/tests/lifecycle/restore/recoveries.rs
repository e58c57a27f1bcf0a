//! Sequences of `cluster recover` and `cluster restore`.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_node::RecoveryError;
use tailwater_tiering::RestoreOptions;
use tailwater_types::{Bytes, Operation, ReadRequest, ReadStart};
use tokio::time::sleep;

use super::{
    UPLOAD_DELAY, accept_reported_loss, check_streams_absent, copy_objects, delete_objects,
    enable_frequent_erasure, find_source_id, upload_three_objects,
};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::forced_recovery::{STREAM_COUNT, lose_majority, recover_groups, restore_cluster};
use crate::restore_branches::{
    append_and_upload, check_suffixes, put_objects, run_restore, take_snapshots_before_merge,
};
use crate::store_binding::wait_until_trimmed;
use crate::{build_name, check_streams, create_streams};

const NEW_INDEXES: std::ops::Range<usize> = 2 * STREAM_COUNT..4 * STREAM_COUNT;

async fn start_and_recover(launcher: &mut Launcher, id: u32, machine: &Machine) -> Process {
    let survivor = launcher.start_node(id, machine).unwrap();
    sleep(Duration::from_secs(2)).await;
    let plan = survivor.node.plan_recovery().await.unwrap();
    survivor.node.force_recovery(&plan.plan_id).await.unwrap();
    survivor
}

/// Uploads an object that is too large to merge with small ones.
pub async fn append_large_record(process: &Process, index: usize) {
    let mut data = vec![0; 100_000];
    StdRng::seed_from_u64(1).fill_bytes(&mut data);
    process.wait_for_router().await.submit_write(build_name(index), build_append(data)).await.unwrap();
    sleep(2 * UPLOAD_DELAY).await;
}

pub async fn create_cluster_with_one_group(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let machines = Default::default();
    let processes = launcher.start_nodes(&machines);
    processes[0].node.initialize_cluster(1, None).await.unwrap();
    (machines, processes)
}

async fn upload_new_streams(process: &Process) {
    create_streams(process, NEW_INDEXES).await;
    sleep(UPLOAD_DELAY).await;
}

/// Restores the bucket's only cluster onto the returned machines.
async fn create_restored_cluster(launcher: &mut Launcher, replica_count: u8) -> ([Machine; 3], Vec<Process>) {
    let machines = Default::default();
    let processes = launcher.start_nodes(&machines);
    processes[0].node.restore_cluster(Default::default(), Some(replica_count)).await.unwrap();
    sleep(2 * UPLOAD_DELAY).await;
    (machines, processes)
}

#[test]
fn restore_history_of_old_voter_after_second_recovery() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        recover_groups(&survivor).await;
        upload_new_streams(&survivor).await;
        for _ in 0..2 {
            append_and_upload(&survivor, NEW_INDEXES, "-discarded").await;
        }
        drop(survivor);
        upload_new_streams(&start_and_recover(&mut launcher, 2, &machines[1]).await).await;
        let processes = restore_cluster(&mut launcher).await;
        check_suffixes(&processes[0], 0..STREAM_COUNT, "lost").await;
        check_suffixes(&processes[0], STREAM_COUNT..NEW_INDEXES.end, "").await;
    });
}

#[test]
fn report_missing_recovery_record_unless_reservation_suffices() {
    for has_reservation in [false, true] {
        run_test(async |mut launcher| {
            let (_machines, survivor) = lose_majority(&mut launcher).await;
            recover_groups(&survivor).await;
            upload_new_streams(&survivor).await;
            drop(survivor);
            delete_objects(
                &launcher,
                if has_reservation { "/recoveries/0000000002" } else { "/recoveries/" },
            )
            .await;
            let processes = restore_cluster(&mut launcher).await;
            if !has_reservation {
                accept_reported_loss(&processes[0], "/recoveries/").await;
            }
            check_streams(&processes[0], STREAM_COUNT).await;
            check_suffixes(&processes[0], NEW_INDEXES, "").await;
        });
    }
}

#[test]
fn restore_from_merged_object_that_survivor_did_not_know() {
    run_test(async |mut launcher| {
        launcher.lifecycle.takeover_delay = Some(Duration::from_secs(1));
        let snapshots = take_snapshots_before_merge(&mut launcher).await;
        let survivor = launcher.start_node(3, &snapshots[2]).unwrap();
        sleep(Duration::from_secs(2)).await;
        let plan = survivor.node.plan_recovery().await.unwrap();
        assert!(plan.missing_objects.contains_key(&build_name(0).get_group(8)), "{plan:?}");
        recover_groups(&survivor).await;
        // This closes each stream, and tells the client its final offset.
        for name in (0..STREAM_COUNT).map(build_name) {
            survivor.wait_for_router().await.submit_write(name, build_append("refused")).await.unwrap();
        }
        upload_new_streams(&survivor).await;
        drop(survivor);
        let processes = restore_cluster(&mut launcher).await;
        accept_reported_loss(&processes[0], "missing objects").await;
        // The restored objects merge meanwhile.
        sleep(UPLOAD_DELAY).await;
        check_streams(&processes[0], STREAM_COUNT).await;
        check_suffixes(&processes[0], NEW_INDEXES, "").await;
    });
}

#[test]
fn start_group_of_restored_cluster_empty_without_survivor() {
    for keeps_source in [false, true] {
        run_test(async |mut launcher| {
            upload_three_objects(&mut launcher).await;
            let source_id = find_source_id(&launcher).await;
            let (_machines, mut processes) = create_restored_cluster(&mut launcher, 1).await;
            let router = processes[0].wait_for_router().await;
            for name in (0..STREAM_COUNT).map(build_name) {
                router.submit_write(name, Operation::Delete).await.unwrap();
            }
            if !keeps_source {
                delete_objects(&launcher, &format!("{source_id}/")).await;
            }
            processes.truncate(1);
            let node = &processes[0].node;
            node.force_recovery(&node.plan_recovery().await.unwrap().plan_id).await.unwrap();
            wait_until(async || node.get_cluster_status().await.groups_available == 8).await;
            check_streams_absent(&processes[0], STREAM_COUNT).await;
        });
    }
}

#[test]
fn keep_unconfirmed_operations_unless_printed_epoch_is_accepted() {
    run_test(async |mut launcher| {
        upload_three_objects(&mut launcher).await;
        let (machines, mut processes) = create_restored_cluster(&mut launcher, 3).await;
        processes.pop();
        create_streams(&processes[0], NEW_INDEXES).await;
        processes.clear();
        machines[0].reboot(1);
        let survivor = start_and_recover(&mut launcher, 1, &machines[0]).await;
        let plan_id = survivor.node.plan_recovery().await.unwrap().plan_id;
        let printed_epoch = survivor.node.force_recovery(&plan_id).await.unwrap();
        drop(survivor);
        // A recovery of the source would have printed epoch 1.
        for (accepted_epoch, is_accepted) in [(1, false), (printed_epoch + 1, false), (printed_epoch, true)] {
            launcher.lifecycle.accepted_epoch = accepted_epoch;
            let survivor = launcher.start_node(1, &machines[0]).unwrap();
            sleep(Duration::from_secs(2)).await;
            let names = survivor.node.list_unconfirmed_objects().await.unwrap();
            assert_eq!(names.is_empty(), is_accepted, "tiering.accepted_epoch={accepted_epoch}");
        }
    });
}

#[test]
fn restore_bytes_whose_erasure_a_recovery_has_discarded() {
    run_test(async |mut launcher| {
        launcher.lifecycle.compaction_interval = Duration::from_secs(1);
        let (machines, mut processes) = create_cluster_with_one_group(&mut launcher).await;
        create_streams(&processes[0], 0..3).await;
        append_large_record(&processes[0], 2).await;
        let router = processes[0].wait_for_router().await;
        processes.pop();
        router.submit_write(build_name(0), Operation::Delete).await.unwrap();
        sleep(2 * UPLOAD_DELAY).await;
        drop(processes);
        launcher.lifecycle = Default::default();
        upload_new_streams(&start_and_recover(&mut launcher, 3, &machines[2]).await).await;
        check_streams(&run_restore(&mut launcher, Default::default()).await.unwrap()[0], 2).await;
    });
}

#[test]
fn restore_from_two_merged_objects_that_survivor_did_not_know() {
    run_test(async |mut launcher| {
        launcher.lifecycle.compaction_interval = Duration::from_hours(5);
        let (machines, mut processes) = create_cluster_with_one_group(&mut launcher).await;
        let router = processes[0].wait_for_router().await;
        create_streams(&processes[0], 1..2).await;
        sleep(UPLOAD_DELAY).await;
        create_streams(&processes[0], 0..1).await;
        sleep(UPLOAD_DELAY).await;
        // After a removal, the recovered group replaces a reference list with other gaps than its own.
        create_streams(&processes[0], 2..4).await;
        router.submit_write(build_name(2), Operation::Delete).await.unwrap();
        sleep(UPLOAD_DELAY).await;
        append_and_upload(&processes[0], 0..1, "-first").await;
        append_large_record(&processes[0], 3).await;
        append_and_upload(&processes[0], 0..1, "-second").await;
        wait_until_trimmed(&processes).await;
        processes.pop();
        router.submit_write(build_name(1), Operation::Delete).await.unwrap();
        append_and_upload(&processes[0], 0..1, "-discarded").await;
        drop(processes);

        enable_frequent_erasure(&mut launcher);
        let lost_processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(3 * UPLOAD_DELAY).await;
        // The large object separates two merged ones.
        assert_eq!(copy_objects(&launcher, 0).await.len(), 3);
        drop(lost_processes);
        let survivor = start_and_recover(&mut launcher, 3, &machines[2]).await;
        survivor.wait_for_router().await.submit_write(build_name(0), build_append("refused")).await.unwrap();
        sleep(2 * UPLOAD_DELAY).await;
        drop(survivor);

        let options = RestoreOptions { accepts_loss: true, ..Default::default() };
        let processes = run_restore(&mut launcher, options).await.unwrap();
        check_suffixes(&processes[0], 0..1, "-first-second").await;
    });
}

#[test]
fn restore_object_of_earlier_branch_that_only_a_discarded_merge_overlaps() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(2 * UPLOAD_DELAY).await;
        drop(processes);
        launcher.lifecycle.compaction_interval = Duration::from_secs(1);
        let mut processes = launcher.start_nodes(&machines);
        sleep(UPLOAD_DELAY).await;
        processes.pop();
        append_and_upload(&processes[0], 0..STREAM_COUNT, "-discarded").await;
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        launcher.lifecycle = Default::default();
        upload_new_streams(&start_and_recover(&mut launcher, 3, &machines[2]).await).await;
        check_streams(&restore_cluster(&mut launcher).await[0], STREAM_COUNT).await;
    });
}

/// Starts a restore that cannot finish until the returned objects are back in the bucket.
async fn start_blocked_restore(
    launcher: &mut Launcher,
    replica_count: u8,
) -> ([Machine; 3], Vec<Process>, BTreeMap<Path, Bytes>) {
    let objects = copy_objects(launcher, 0).await;
    for path in objects.keys() {
        launcher.object_store.put(path, "corrupt".into()).await.unwrap();
    }
    let (machines, processes) = create_restored_cluster(launcher, replica_count).await;
    (machines, processes, objects)
}

#[test]
fn continue_restore_of_emptied_groups_after_recovery_of_metadata_group() {
    run_test(async |mut launcher| {
        upload_three_objects(&mut launcher).await;
        let (_machines, mut processes, objects) = start_blocked_restore(&mut launcher, 1).await;
        let coordinator = processes[0].node.get_cluster_status().await.coordinator.unwrap();
        processes.retain(|process| process.node.get_config().node_id.0 == coordinator % 3 + 1);
        let node = &processes[0].node;
        node.force_recovery(&node.plan_recovery().await.unwrap().plan_id).await.unwrap();
        sleep(2 * UPLOAD_DELAY).await;
        put_objects(&launcher, objects).await;
        wait_until(async || node.get_cluster_status().await.groups_available == 8).await;
        check_suffixes(&processes[0], 0..STREAM_COUNT, "moremore").await;
    });
}

#[test]
fn refuse_recovery_from_survivor_whose_restore_has_lost_its_source() {
    run_test(async |mut launcher| {
        upload_three_objects(&mut launcher).await;
        let source_id = find_source_id(&launcher).await;
        let (machines, mut processes, objects) = start_blocked_restore(&mut launcher, 3).await;
        processes.pop();
        put_objects(&launcher, objects).await;
        wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
        drop(processes);
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        sleep(Duration::from_secs(2)).await;
        survivor.node.plan_recovery().await.unwrap();
        delete_objects(&launcher, &format!("{source_id}/")).await;
        let result = survivor.node.plan_recovery().await;
        assert!(matches!(result, Err(RecoveryError::UnrestoredSurvivor(..))), "{result:?}");
    });
}

#[test]
fn restore_object_that_survivor_has_uploaded_again() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        launcher.hot_retention = Duration::from_secs(600);
        let (machines, mut processes) = create_cluster_with_one_group(&mut launcher).await;
        create_streams(&processes[0], 0..1).await;
        wait_until(async || !copy_objects(&launcher, 0).await.is_empty()).await;
        // Node 3 saves the commit of the upload, and still has its bytes.
        sleep(UPLOAD_DELAY).await;
        processes.pop();
        processes[0].wait_for_router().await.submit_write(build_name(0), Operation::Delete).await.unwrap();
        wait_until(async || copy_objects(&launcher, 0).await.is_empty()).await;
        drop(processes);
        launcher.lifecycle = Default::default();
        let survivor = start_and_recover(&mut launcher, 3, &machines[2]).await;
        upload_new_streams(&survivor).await;
        sleep(2 * UPLOAD_DELAY).await;
        assert_eq!(copy_objects(&launcher, 0).await.len(), 1);
        drop(survivor);
        check_streams(&run_restore(&mut launcher, Default::default()).await.unwrap()[0], 1).await;
    });
}

/// The survivor has not replaced the lost voters' list, as after a recovery from copies that is not yet accepted.
#[test]
fn restore_object_that_only_a_discarded_history_lists_as_orphan() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        let (machines, mut processes) = create_cluster_with_one_group(&mut launcher).await;
        create_streams(&processes[0], 0..1).await;
        sleep(2 * UPLOAD_DELAY).await;
        let backup_objects = copy_objects(&launcher, 0).await;
        processes.pop();
        super::erase_streams(&launcher, &processes[0], 1, 0).await;
        drop(processes);
        launcher.lifecycle = Default::default();
        put_objects(&launcher, backup_objects).await;
        let survivor = start_and_recover(&mut launcher, 3, &machines[2]).await;
        upload_new_streams(&survivor).await;
        check_streams(&survivor, 1).await;
        drop(survivor);
        delete_objects(&launcher, "/references/0/00000001-").await;
        check_streams(&run_restore(&mut launcher, Default::default()).await.unwrap()[0], 1).await;
    });
}

#[test]
fn restore_stream_that_an_unaccepted_backup_has_brought_back() {
    run_test(async |mut launcher| {
        launcher.lifecycle.takeover_delay = Some(Duration::from_secs(1));
        enable_frequent_erasure(&mut launcher);
        let (machines, processes) = create_cluster_with_one_group(&mut launcher).await;
        create_streams(&processes[0], 0..3).await;
        append_large_record(&processes[0], 2).await;
        drop(processes);
        let (backup, backup_objects) = (machines[2].copy_files(), copy_objects(&launcher, 0).await);
        let processes = launcher.start_nodes(&machines);
        processes[0].wait_for_router().await.submit_write(build_name(0), Operation::Delete).await.unwrap();
        let first_path = backup_objects.keys().next().unwrap();
        wait_until(async || !copy_objects(&launcher, 0).await.contains_key(first_path)).await;
        drop(processes);
        put_objects(&launcher, backup_objects).await;
        let survivor = start_and_recover(&mut launcher, 3, &backup).await;
        upload_new_streams(&survivor).await;
        sleep(Duration::from_secs(60)).await;
        drop(survivor);
        check_streams(&run_restore(&mut launcher, Default::default()).await.unwrap()[0], 2).await;
    });
}

#[test]
fn ignore_foreign_objects_beside_reference_lists_and_recovery_records() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        let (machines, processes) = create_cluster_with_one_group(&mut launcher).await;
        let cluster_id = processes[0].node.get_descriptor().unwrap().cluster_id;
        let foreign_paths = ["references/0", "recoveries", "unconfirmed"]
            .map(|directory| Path::from(format!("{cluster_id}/{directory}/index.html")));
        put_objects(&launcher, foreign_paths.iter().map(|path| (path.clone(), "<p>".into())).collect()).await;
        create_streams(&processes[0], 0..1).await;
        sleep(UPLOAD_DELAY).await;
        super::erase_streams(&launcher, &processes[0], 1, 0).await;
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        let survivor = start_and_recover(&mut launcher, 3, &machines[2]).await;
        assert_eq!(survivor.node.list_unconfirmed_objects().await.unwrap(), [""; 0]);
        upload_new_streams(&survivor).await;
        drop(survivor);
        let processes = run_restore(&mut launcher, Default::default()).await.unwrap();
        check_streams_absent(&processes[0], 1).await;
        check_suffixes(&processes[0], NEW_INDEXES, "").await;
        for path in &foreign_paths {
            launcher.object_store.head(path).await.unwrap();
        }
    });
}

/// Recovers a cluster with one replica from a copy of one of its three disks, and stops it.
async fn empty_groups_in_recovery_from_copy(launcher: &mut Launcher) {
    launcher.lifecycle.takeover_delay = Some(Duration::from_secs(1));
    let machines = Default::default();
    let processes = launcher.start_nodes(&machines);
    processes[0].node.initialize_cluster(8, Some(1)).await.unwrap();
    wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    sleep(2 * UPLOAD_DELAY).await;
    drop(processes);
    let survivor = start_and_recover(launcher, 1, &machines[0].copy_files()).await;
    sleep(2 * UPLOAD_DELAY).await;
    drop(survivor);
}

/// Expected to fail. See `journal/restore.md`.
#[test]
#[should_panic(expected = "a stream is absent")]
fn restore_earlier_streams_of_emptied_group_from_unchanged_bucket() {
    run_test(async |mut launcher| {
        empty_groups_in_recovery_from_copy(&mut launcher).await;
        let processes = restore_cluster(&mut launcher).await;
        let router = processes[0].wait_for_router().await;
        wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
        sleep(2 * UPLOAD_DELAY).await;
        for name in (0..STREAM_COUNT).map(build_name) {
            let request = ReadRequest {
                name,
                start: ReadStart::Tail,
                max_bytes: 0,
                renews_ttl: false,
                subscribes: false,
            };
            assert!(router.submit_read(request).await.unwrap().is_ok(), "a stream is absent");
        }
    });
}

#[test]
fn restore_earlier_streams_of_group_that_recovery_from_copy_has_emptied() {
    run_test(async |mut launcher| {
        empty_groups_in_recovery_from_copy(&mut launcher).await;
        delete_objects(&launcher, "/recoveries/").await;
        let processes = restore_cluster(&mut launcher).await;
        accept_reported_loss(&processes[0], "/recoveries/").await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// Two leaders of a recovered group can each publish the epoch's first list.
#[test]
fn delete_older_reference_list_of_recovered_group_without_deletions() {
    run_test(async |mut launcher| {
        super::enable_frequent_erasure(&mut launcher);
        let (machines, processes) = create_cluster_with_one_group(&mut launcher).await;
        create_streams(&processes[0], 0..1).await;
        sleep(2 * UPLOAD_DELAY).await;
        drop(processes);
        let survivor = start_and_recover(&mut launcher, 3, &machines[2]).await;
        upload_new_streams(&survivor).await;
        sleep(2 * UPLOAD_DELAY).await;
        let (store, cluster_id) =
            (&launcher.object_store, survivor.node.get_descriptor().unwrap().cluster_id);
        let prefix = Path::from(format!("{cluster_id}/references/0"));
        let last_path =
            store.list_with_delimiter(Some(&prefix)).await.unwrap().objects.pop().unwrap().location;
        let older_path = prefix.join(format!("{:08x}-{:016x}-{:016x}", 1, 0, 0));
        store.copy(&last_path, &older_path).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(store.head(&older_path).await.is_err(), "{older_path} stays");
        assert!(store.head(&last_path).await.is_ok());
    });
}
