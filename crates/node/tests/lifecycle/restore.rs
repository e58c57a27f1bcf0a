//! `cluster restore` from a bucket that has late, missing or unreferenced objects.

pub mod recoveries;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_router::{ForkRequest, ProcedureError};
use tailwater_tiering::{RestoreOptions, format_object_path, parse_object_path};
use tailwater_types::*;
use tokio::time::sleep;

use crate::cluster::{Launcher, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::forced_recovery::{STREAM_COUNT, get_stream_info, lose_majority, recover_groups, restore_cluster};
use crate::restore_branches::{append_and_upload, check_suffixes, run_restore};
use crate::store_binding::{connect_faulty_store, connect_store, wait_until_trimmed};
use crate::{build_name, check_streams, create_streams};

/// Covers a seal, a checkpoint, an upload and its commit.
pub const UPLOAD_DELAY: Duration = Duration::from_secs(6);

pub fn enable_frequent_erasure(launcher: &mut Launcher) {
    let (lifecycle, interval) = (&mut launcher.lifecycle, Duration::from_millis(500));
    (lifecycle.compaction_interval, lifecycle.gc_interval, lifecycle.gc_grace) =
        (interval, interval, interval);
}

/// Returns the objects that hold segments of `epoch`.
pub async fn copy_objects(launcher: &Launcher, epoch: u32) -> BTreeMap<Path, Bytes> {
    let listing: Vec<_> = launcher.object_store.list(None).try_collect().await.unwrap();
    let mut objects = BTreeMap::new();
    for path in listing.into_iter().map(|object| object.location) {
        if parse_object_path(&path).is_some_and(|(_, _, key)| key.epoch == epoch) {
            let bytes = launcher.object_store.get(&path).await.unwrap().bytes().await.unwrap();
            objects.insert(path, bytes);
        }
    }
    objects
}

/// Deletes the first `count` streams, and waits until `epoch` has no object, and so no deletion marker.
pub async fn erase_streams(launcher: &Launcher, process: &Process, count: usize, epoch: u32) {
    let router = process.wait_for_router().await;
    for name in (0..count).map(build_name) {
        router.submit_write(name, Operation::Delete).await.unwrap();
    }
    sleep(UPLOAD_DELAY).await;
    wait_until(async || copy_objects(launcher, epoch).await.is_empty()).await;
}

pub async fn check_streams_absent(process: &Process, count: usize) {
    let router = process.wait_for_router().await;
    for name in (0..count).map(build_name) {
        let result = router.submit_write(name.clone(), Operation::Delete).await;
        assert_eq!(result, Ok(Outcome::Rejected(StreamError::NotFound)), "{name} exists");
    }
}

#[test]
fn ignore_put_that_completes_after_its_streams_are_erased() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(UPLOAD_DELAY).await;
        let late_objects = copy_objects(&launcher, 0).await;
        assert!(!late_objects.is_empty());
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        for (path, bytes) in late_objects {
            launcher.object_store.put(&path, bytes.into()).await.unwrap();
        }
        let processes = restore_cluster(&mut launcher).await;
        check_streams_absent(&processes[0], STREAM_COUNT).await;

        // The restored cluster inherits the gaps that erasure has left.
        let source_id = processes[0].node.get_descriptor().unwrap().cluster_id;
        drop(processes);
        let processes = launcher.start_nodes(&Default::default());
        processes[0]
            .node
            .restore_cluster(RestoreOptions { cluster_id: Some(source_id), ..Default::default() }, None)
            .await
            .unwrap();
        sleep(Duration::from_secs(10)).await;
        for index in STREAM_COUNT..2 * STREAM_COUNT {
            let info = get_stream_info(&processes[0], index).await;
            assert_eq!(
                (info.start_offset.0, info.tail_offset.0),
                (0, build_name(index).as_str().len() as u64)
            );
        }
    });
}

#[test]
fn use_other_stream_ids_in_each_restore_of_one_source() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        let (bucket_backup, mut stream_ids) = (launcher.object_store.fork(), Vec::new());
        for _ in 0..2 {
            launcher.object_store = bucket_backup.fork().into();
            let processes = restore_cluster(&mut launcher).await;
            create_streams(&processes[0], 0..1).await;
            stream_ids.push(get_stream_info(&processes[0], 0).await.stream_id);
        }
        assert_ne!(stream_ids[0], stream_ids[1]);
    });
}

#[test]
fn repeat_restore_beside_catalog_of_failed_attempt() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        let store = crate::ownership::disconnect_store(&mut launcher);
        launcher.node_stores.remove(&1);
        let processes = launcher.start_nodes(&Default::default());
        processes[0].node.restore_cluster(RestoreOptions::default(), None).await.unwrap_err();
        store.state.lock().is_down = false;
        processes[0].node.restore_cluster(RestoreOptions::default(), None).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(
            get_stream_info(&processes[0], 0).await.tail_offset.0,
            build_name(0).as_str().len() as u64
        );
    });
}

#[test]
fn ignore_orphans_from_before_a_forced_recovery() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        drop(survivor);
        enable_frequent_erasure(&mut launcher);
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        survivor.wait_for_router().await;
        recover_groups(&survivor).await;
        erase_streams(&launcher, &survivor, STREAM_COUNT, 1).await;
        drop(survivor);
        assert!(!copy_objects(&launcher, 0).await.is_empty());
        let processes = restore_cluster(&mut launcher).await;
        check_streams_absent(&processes[0], 2 * STREAM_COUNT).await;
    });
}

#[test]
fn sweep_earlier_epoch_only_once_the_recovery_is_accepted() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        recover_groups(&survivor).await;
        drop(survivor);
        enable_frequent_erasure(&mut launcher);
        let mut object_counts = Vec::new();
        for accepted_epoch in [0, 1] {
            launcher.lifecycle.accepted_epoch = accepted_epoch;
            let survivor = launcher.start_node(3, &machines[2]).unwrap();
            sleep(2 * UPLOAD_DELAY).await;
            check_streams(&survivor, STREAM_COUNT).await;
            object_counts.push(copy_objects(&launcher, 0).await.len());
        }
        assert!(object_counts[1] < object_counts[0], "{object_counts:?}");

        // This waits until epoch 0 has no object.
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        erase_streams(&launcher, &survivor, STREAM_COUNT, 0).await;
    });
}

/// Uploads each stream in three objects, and returns the middle object of each group.
async fn upload_three_objects(launcher: &mut Launcher) -> Vec<Path> {
    let (_machines, processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    let (router, mut listings) = (processes[0].wait_for_router().await, Vec::new());
    for _ in 0..2 {
        sleep(UPLOAD_DELAY).await;
        listings.push(copy_objects(launcher, 0).await);
        for name in (0..STREAM_COUNT).map(build_name) {
            assert!(matches!(
                router.submit_write(name, build_append("more")).await,
                Ok(Outcome::Appended(_))
            ));
        }
    }
    sleep(UPLOAD_DELAY).await;
    listings[1].keys().filter(|path| !listings[0].contains_key(path)).cloned().collect()
}

pub async fn delete_objects(launcher: &Launcher, path_part: &str) {
    let listing: Vec<_> = launcher.object_store.list(None).try_collect().await.unwrap();
    for object in listing.iter().filter(|object| object.location.as_ref().contains(path_part)) {
        launcher.object_store.delete(&object.location).await.unwrap();
    }
}

/// Checks that a restore waits for the object at `path`, and finishes once it is back.
async fn restore_with_delayed_object(launcher: &mut Launcher, path: &Path) -> Vec<Process> {
    let (bytes, group) = (copy_objects(launcher, 0).await[path].clone(), parse_object_path(path).unwrap().1);
    launcher.object_store.delete(path).await.unwrap();
    let processes = restore_cluster(launcher).await;
    let status = processes[0].node.get_cluster_status().await;
    assert_eq!(status.groups_available, status.groups_total - 1);
    assert!(status.restore_errors[&group.0].starts_with("missing objects for the segments"), "{status:?}");
    launcher.object_store.put(path, bytes.into()).await.unwrap();
    sleep(UPLOAD_DELAY).await;
    let status = processes[0].node.get_cluster_status().await;
    assert_eq!((status.groups_available, status.restore_errors.len()), (status.groups_total, 0));
    processes
}

/// Checks that the restore of the first stream's group has stopped with `expected_cause`.
async fn assert_restore_error(process: &Process, expected_cause: &str) {
    let errors = process.node.get_cluster_status().await.restore_errors;
    let cause = errors.get(&build_name(0).get_group(8).0);
    assert!(cause.is_some_and(|cause| cause.contains(expected_cause)), "{errors:?}");
}

async fn accept_reported_loss(process: &Process, expected_cause: &str) {
    assert_restore_error(process, expected_cause).await;
    let options = RestoreOptions { accepts_loss: true, ..Default::default() };
    process.node.restore_cluster(options, None).await.unwrap();
    wait_until(async || process.node.get_cluster_status().await.groups_available == 8).await;
}

async fn restore_from(launcher: &mut Launcher, source_id: ClusterId) -> Vec<Process> {
    run_restore(launcher, RestoreOptions { cluster_id: Some(source_id), ..Default::default() }).await.unwrap()
}

/// Returns the ID of the only cluster that has uploaded objects.
async fn find_source_id(launcher: &Launcher) -> ClusterId {
    parse_object_path(&copy_objects(launcher, 0).await.pop_first().unwrap().0).unwrap().0
}

#[test]
fn refuse_source_whose_own_restore_has_not_finished() {
    run_test(async |mut launcher| {
        let missing_path = upload_three_objects(&mut launcher).await.remove(0);
        launcher.object_store.delete(&missing_path).await.unwrap();
        let cluster_id =
            restore_cluster(&mut launcher).await[0].node.get_descriptor().map(|new| new.cluster_id);

        let processes = launcher.start_nodes(&Default::default());
        let options = RestoreOptions { cluster_id, ..Default::default() };
        let error = processes[0].node.restore_cluster(options, None).await.unwrap_err();
        assert!(error.to_string().contains("not known to have finished in 1 groups"), "{error}");
        processes[0]
            .node
            .restore_cluster(RestoreOptions { accepts_loss: true, ..options }, None)
            .await
            .unwrap();
        wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
    });
}

#[test]
fn restore_source_soon_after_its_own_restore() {
    run_test(async |mut launcher| {
        upload_three_objects(&mut launcher).await;
        launcher.flush_interval = Duration::from_secs(60);
        let cluster_id =
            restore_cluster(&mut launcher).await[0].node.get_descriptor().map(|new| new.cluster_id);
        let processes = launcher.start_nodes(&Default::default());
        processes[0]
            .node
            .restore_cluster(RestoreOptions { cluster_id, ..Default::default() }, None)
            .await
            .unwrap();
        wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
        let tail_offset = get_stream_info(&processes[0], 0).await.tail_offset;
        assert_eq!(tail_offset.0, "stream-0moremore".len() as u64);
    });
}

#[test]
fn wait_for_first_middle_or_last_object() {
    for index in 0..3 {
        run_test(async |mut launcher| {
            upload_three_objects(&mut launcher).await;
            let mut paths: Vec<_> = copy_objects(&launcher, 0).await.into_keys().collect();
            paths.retain(|path| parse_object_path(path).unwrap().1 == build_name(0).get_group(8));
            let path = &paths[index * (paths.len() - 1) / 2];
            let info = get_stream_info(&restore_with_delayed_object(&mut launcher, path).await[0], 0).await;
            assert_eq!((info.start_offset.0, info.tail_offset.0), (0, "stream-0moremore".len() as u64));
        });
    }
}

#[test]
fn distinguish_missing_object_from_erased_ones() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
        // A second round puts the remaining object below the end of the reference list.
        create_streams(&processes[0], 0..2 * STREAM_COUNT).await;
        for name in (1..2 * STREAM_COUNT).map(build_name) {
            processes[0].wait_for_router().await.submit_write(name, Operation::Delete).await.unwrap();
        }
        sleep(5 * UPLOAD_DELAY).await;
        drop(processes);
        let paths: Vec<_> = copy_objects(&launcher, 0).await.into_keys().collect();
        assert_eq!(paths.len(), 1);
        check_streams(&restore_with_delayed_object(&mut launcher, &paths[0]).await[0], 1).await;
    });
}

#[test]
fn skip_lost_object_or_end_at_overtaken_upload_on_request() {
    let (first_end, gap_end, tail_offset) =
        ("stream-0".len(), "stream-0more".len(), "stream-0moremore".len());
    for (was_committed, expected_range) in [(true, gap_end..tail_offset), (false, 0..first_end)] {
        run_test(async |mut launcher| {
            for path in upload_three_objects(&mut launcher).await {
                launcher.object_store.delete(&path).await.unwrap();
            }
            let processes = if was_committed {
                let processes = restore_cluster(&mut launcher).await;
                assert!(!processes[0].node.get_cluster_status().await.restore_errors.is_empty());
                processes
            } else {
                delete_objects(&launcher, "/owners/").await;
                let processes = launcher.start_nodes(&Default::default());
                processes[0].node.restore_cluster(Default::default(), None).await.unwrap_err();
                processes
            };
            processes[1]
                .node
                .restore_cluster(RestoreOptions { accepts_loss: true, ..Default::default() }, None)
                .await
                .unwrap();
            sleep(UPLOAD_DELAY).await;
            let info = get_stream_info(&processes[0], 0).await;
            assert_eq!(info.start_offset.0 as usize..info.tail_offset.0 as usize, expected_range);
        });
    }
}

/// The first attempt copies the object after a corrupt one. The restored group then reuses the corrupt one's segment ID.
#[test]
fn ignore_copy_of_object_that_a_later_attempt_has_omitted() {
    run_test(async |mut launcher| {
        let group = build_name(0).get_group(8);
        let mut paths = upload_three_objects(&mut launcher).await.into_iter();
        let path = paths.find(|path| parse_object_path(path).unwrap().1 == group).unwrap();
        let mut bytes = copy_objects(&launcher, 0).await[&path].to_vec();
        // The footer stays valid, so only the download fails.
        bytes[20] ^= 1;
        launcher.object_store.put(&path, bytes.into()).await.unwrap();
        delete_objects(&launcher, "/owners/").await;
        let options = RestoreOptions { accepts_loss: true, ..Default::default() };
        let processes = run_restore(&mut launcher, options).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_restore_error(&processes[0], "is corrupt").await;
        launcher.object_store.delete(&path).await.unwrap();
        wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
        let new_index = (STREAM_COUNT..).find(|&index| build_name(index).get_group(8) == group).unwrap();
        create_streams(&processes[0], new_index..new_index + 1).await;
        sleep(UPLOAD_DELAY).await;
        let source_id = processes[0].node.get_descriptor().unwrap().cluster_id;
        drop(processes);
        let info = get_stream_info(&restore_from(&mut launcher, source_id).await[0], 0).await;
        assert_eq!((info.start_offset.0, info.tail_offset.0), (0, "stream-0".len() as u64));
    });
}

#[test]
fn continue_restore_after_object_that_was_replaced_with_empty_one() {
    run_test(async |mut launcher| {
        for path in upload_three_objects(&mut launcher).await {
            launcher.object_store.put(&path, Bytes::new().into()).await.unwrap();
        }
        let processes = restore_cluster(&mut launcher).await;
        accept_reported_loss(&processes[0], "which is empty").await;
        let info = get_stream_info(&processes[0], 0).await;
        let gap_end = (build_name(0).as_str().len() + "more".len()) as u64;
        assert_eq!((info.start_offset.0, info.tail_offset.0), (gap_end, gap_end + "more".len() as u64));
    });
}

#[test]
fn choose_source_despite_corrupt_responses() {
    run_test(async |mut launcher| {
        upload_three_objects(&mut launcher).await;
        let store = connect_faulty_store(&mut launcher);
        store.state.lock().corrupt_probability = 0.1;
        let store: std::sync::Arc<dyn ObjectStore> = store;
        for _ in 0..30 {
            tailwater_tiering::find_restore_source(&store, RestoreOptions::default()).await.unwrap();
        }
    });
}

#[test]
fn restore_objects_that_are_listed_out_of_order() {
    run_test(async |mut launcher| {
        upload_three_objects(&mut launcher).await;
        let group = build_name(0).get_group(8);
        let mut objects = copy_objects(&launcher, 0).await.into_iter();
        let (path, bytes) = objects.rfind(|(path, _)| parse_object_path(path).unwrap().1 == group).unwrap();
        let (cluster_id, _, key) = parse_object_path(&path).unwrap();
        for attempt in (key.attempt..).take(1500) {
            let path = format_object_path(cluster_id, group, ObjectKey { attempt, ..key });
            launcher.object_store.put(&path, bytes.clone().into()).await.unwrap();
        }
        for id in 1..=3 {
            let objects = (*launcher.object_store).clone();
            connect_store(&mut launcher, id, objects).state.lock().is_listing_rotated = true;
        }
        let info = get_stream_info(&restore_cluster(&mut launcher).await[0], 0).await;
        assert_eq!((info.start_offset.0, info.tail_offset.0), (0, "stream-0moremore".len() as u64));
    });
}

#[test]
fn restore_objects_beyond_first_page_of_listing() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        sleep(UPLOAD_DELAY).await;
        let (path, bytes) = copy_objects(&launcher, 0).await.pop_first().unwrap();
        create_streams(&processes[0], 1..2 * STREAM_COUNT).await;
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        let (cluster_id, group, _) = parse_object_path(&path).unwrap();
        for attempt in 0..1500 {
            let path = format_object_path(cluster_id, group, ObjectKey { attempt, ..ObjectKey::default() });
            launcher.object_store.put(&path, bytes.clone().into()).await.unwrap();
        }
        check_streams(&restore_cluster(&mut launcher).await[0], 2 * STREAM_COUNT).await;
    });
}

#[test]
fn refuse_catalog_with_any_inverted_bit() {
    run_test(async |mut launcher| {
        upload_three_objects(&mut launcher).await;
        let path = Path::from(format!("{}/cluster.json", find_source_id(&launcher).await));
        let content = launcher.object_store.get(&path).await.unwrap().bytes().await.unwrap();
        let processes = launcher.start_nodes(&Default::default());
        for bit_index in 0..8 * content.len() {
            let mut content = content.to_vec();
            content[bit_index / 8] ^= 1 << (bit_index % 8);
            launcher.object_store.put(&path, content.into()).await.unwrap();
            let error = processes[0].node.restore_cluster(Default::default(), None).await.unwrap_err();
            assert!(error.to_string().contains(path.as_ref()), "{error}");
        }
    });
}

#[test]
fn refuse_wrong_group_count_in_catalog_without_checksum() {
    for group_count in [4, 8, 9] {
        run_test(async |mut launcher| {
            upload_three_objects(&mut launcher).await;
            let path = Path::from(format!("{}/cluster.json", find_source_id(&launcher).await));
            let content = format!(r#"{{"version":2,"group_count":{group_count},"inherited_epoch_count":0}}"#);
            launcher.object_store.put(&path, content.into()).await.unwrap();
            let errors = match run_restore(&mut launcher, Default::default()).await {
                Ok(processes) if group_count == 8 => {
                    return check_suffixes(&processes[0], 0..STREAM_COUNT, "moremore").await;
                }
                Ok(processes) => format!("{:?}", processes[0].node.get_cluster_status().await.restore_errors),
                Err(message) => message,
            };
            assert!(group_count != 8 && errors.contains(path.as_ref()), "{group_count}: {errors}");
        });
    }
}

#[test]
fn restart_retention_after_keep_alives_or_outage() {
    for sends_keep_alives in [true, false] {
        run_test(async |mut launcher| {
            launcher.lifecycle.retention = Duration::from_secs(30);
            let (_machines, mut processes) = launcher.create_cluster().await;
            create_streams(&processes[0], 0..1).await;
            for _ in 0..6 {
                sleep(UPLOAD_DELAY).await;
                if sends_keep_alives {
                    let router = processes[0].wait_for_router().await;
                    let result = router.submit_write(build_name(0), build_append("")).await;
                    assert!(matches!(result, Ok(Outcome::Appended(_))), "{result:?}");
                } else {
                    processes.clear();
                }
            }
            drop(processes);
            let processes = restore_cluster(&mut launcher).await;
            sleep(Duration::from_secs(15)).await;
            check_streams(&processes[0], 1).await;
            sleep(Duration::from_secs(25)).await;
            check_streams_absent(&processes[0], 1).await;
        });
    }
}

#[test]
fn assign_distinct_stream_ids_in_two_restores_of_one_source() {
    run_test(async |mut launcher| {
        upload_three_objects(&mut launcher).await;
        let (source_id, mut stream_ids) = (find_source_id(&launcher).await, Vec::new());
        for _ in 0..2 {
            let processes = restore_from(&mut launcher, source_id).await;
            create_streams(&processes[0], STREAM_COUNT..STREAM_COUNT + 1).await;
            stream_ids.push(get_stream_info(&processes[0], STREAM_COUNT).await.stream_id);
        }
        assert!(stream_ids[0] < stream_ids[1], "{stream_ids:?}");

        let listing = launcher.object_store.list_with_delimiter(None).await.unwrap();
        let mut prefixes = listing.common_prefixes.into_iter();
        let path =
            prefixes.find(|prefix| prefix.as_ref() != source_id.to_string()).unwrap().join("cluster.json");
        launcher.object_store.put(&path, "corrupt".into()).await.unwrap();
        let options = RestoreOptions { cluster_id: Some(source_id), ..Default::default() };
        let result = run_restore(&mut launcher, options).await.map(drop);
        assert!(result.as_ref().is_err_and(|message| message.contains(path.as_ref())), "{result:?}");
    });
}

#[test]
fn publish_inherited_gaps_before_restore_finishes() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        launcher.lifecycle = Default::default();
        let source_id = restore_cluster(&mut launcher).await[0].node.get_descriptor().unwrap().cluster_id;
        let processes = restore_from(&mut launcher, source_id).await;
        assert_eq!(processes[0].node.get_cluster_status().await.restore_errors, BTreeMap::new());
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn restore_receipts_of_earliest_producers() {
    run_test(async |mut launcher| {
        let send_append = async |process: &Process, id: &str| {
            let Operation::Append(mut append) = build_append("more") else { unreachable!() };
            append.producer = Some(ProducerTuple { id: id.to_owned().into(), epoch: 0, sequence: 0 });
            process.wait_for_router().await.submit_write(build_name(0), Operation::Append(append)).await
        };
        let producer_ids = ["w", "x", "y", "z", "a", "b", "c", "d"];
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        for id in producer_ids {
            send_append(&processes[0], id).await.unwrap();
        }
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        let processes = restore_cluster(&mut launcher).await;
        for id in &producer_ids[..4] {
            let result = send_append(&processes[0], id).await;
            assert!(matches!(result, Ok(Outcome::Duplicate(_))), "{id}: {result:?}");
        }
    });
}

#[test]
fn restore_receipts_beside_producer_with_many_epochs() {
    run_test(async |mut launcher| {
        let send_append = async |process: &Process, id: &str, epoch| {
            let Operation::Append(mut append) = build_append("more") else { unreachable!() };
            append.producer = Some(ProducerTuple { id: id.to_owned().into(), epoch, sequence: 0 });
            process.wait_for_router().await.submit_write(build_name(0), Operation::Append(append)).await
        };
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let appends = (0..1000).map(|epoch| ("first", epoch)).chain([("second", 0)]);
        for (id, epoch) in appends {
            send_append(&processes[0], id, epoch).await.unwrap();
        }
        sleep(UPLOAD_DELAY).await;
        drop(processes);
        let processes = restore_cluster(&mut launcher).await;
        for (id, epoch) in [("first", 999), ("second", 0)] {
            let result = send_append(&processes[0], id, epoch).await;
            assert!(matches!(result, Ok(Outcome::Duplicate(_))), "{id}: {result:?}");
        }
        for epoch in [0, 500, 998] {
            let result = send_append(&processes[0], "first", epoch).await;
            let Ok(Outcome::Rejected(StreamError::StaleEpoch { original_end, .. })) = result else {
                panic!("epoch {epoch} is not fenced: {result:?}")
            };
            let expected_offset = build_name(0).as_str().len() as u64 + 4 * (epoch + 1);
            assert_eq!(original_end.map(|end| end.offset.0), Some(expected_offset), "epoch {epoch}");
        }
    });
}

#[test]
fn stop_restore_whose_partly_indexed_object_is_no_longer_next() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        sleep(UPLOAD_DELAY).await;
        let (path, bytes) = copy_objects(&launcher, 0).await.pop_first().unwrap();
        let text: String = (0..2000).map(|number: u32| number.to_string()).collect();
        let router = processes[0].wait_for_router().await;
        router.submit_write(build_name(0), build_append(&*text.leak())).await.unwrap();
        sleep(2 * UPLOAD_DELAY).await;
        drop(processes);

        launcher.object_store.delete(&path).await.unwrap();
        let store = connect_faulty_store(&mut launcher);
        // The second object is indexed, but not copied.
        store.state.lock().max_put_bytes = Some(1000);
        let options = RestoreOptions { accepts_loss: true, ..Default::default() };
        let processes = run_restore(&mut launcher, options).await.unwrap();
        launcher.object_store.put(&path, bytes.into()).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        store.state.lock().max_put_bytes = None;
        sleep(2 * UPLOAD_DELAY).await;
        assert_restore_error(&processes[0], "have changed during the restore").await;
    });
}

#[test]
fn delete_merged_inputs_beside_missing_object_unless_they_hold_its_bytes() {
    for is_merged_object_missing in [false, true] {
        run_test(async |mut launcher| {
            enable_frequent_erasure(&mut launcher);
            launcher.lifecycle.gc_grace = Duration::from_secs(20);
            let (machines, processes) = recoveries::create_cluster_with_one_group(&mut launcher).await;
            create_streams(&processes[0], 0..2).await;
            recoveries::append_large_record(&processes[0], 1).await;
            for _ in 0..2 {
                append_and_upload(&processes[0], 0..1, "more").await;
            }
            wait_until_trimmed(&processes).await;
            drop(processes);
            // The large object, two small ones, and the result of their merge.
            let mut objects = copy_objects(&launcher, 0).await;
            assert_eq!(objects.len(), 4);
            let missing = if is_merged_object_missing { objects.pop_last() } else { objects.pop_first() };
            launcher.object_store.delete(&missing.unwrap().0).await.unwrap();
            if is_merged_object_missing {
                // With both inputs, the leader would repeat the merge.
                launcher.object_store.delete(&objects.pop_last().unwrap().0).await.unwrap();
            }

            let _processes = launcher.start_nodes(&machines);
            sleep(Duration::from_secs(40)).await;
            assert_eq!(copy_objects(&launcher, 0).await.len(), if is_merged_object_missing { 2 } else { 1 });
        });
    }
}

/// Uploads a JSON stream of 1,000 messages and its fork. Returns the size of a message, and the fork's first object.
async fn upload_json_fork(launcher: &mut Launcher) -> (u64, Path) {
    let (_machines, processes) = recoveries::create_cluster_with_one_group(launcher).await;
    let router = processes[0].wait_for_router().await;
    let message = format!("\x1e\"{}\"", "x".repeat(10_000));
    let (content_type, expiry) = ("application/json".into(), Expiry::Retention);
    let create =
        Create { content_type, expiry, data: Bytes::new(), close: None, writer_timeout_seconds: None };
    router.submit_write(build_name(0), Operation::Create(create)).await.unwrap();
    for _ in 0..10 {
        router.submit_write(build_name(0), build_append(message.repeat(100))).await.unwrap();
    }
    sleep(UPLOAD_DELAY).await;
    let source_objects = copy_objects(launcher, 0).await;
    let request = ForkRequest::new(build_name(1), build_name(0));
    router.fork_stream(&request, |_| Ok::<_, ProcedureError>(Bytes::new())).await.unwrap();
    sleep(2 * UPLOAD_DELAY).await;
    drop(processes);
    let objects = copy_objects(launcher, 0).await;
    let first_path = objects.keys().find(|path| !source_objects.contains_key(path)).unwrap();
    (message.len() as u64, first_path.clone())
}

/// Returns the size of a message.
async fn lose_first_object_of_json_fork(launcher: &mut Launcher) -> u64 {
    let (message_bytes, first_path) = upload_json_fork(launcher).await;
    launcher.object_store.delete(&first_path).await.unwrap();
    message_bytes
}

#[test]
fn keep_start_of_json_fork_whose_message_spans_two_objects() {
    run_test(async |mut launcher| {
        let (message_bytes, _) = upload_json_fork(&mut launcher).await;
        let info = get_stream_info(&restore_cluster(&mut launcher).await[0], 1).await;
        assert_eq!((info.start_offset.0, info.tail_offset.0), (0, 1000 * message_bytes));
    });
}

#[test]
fn start_json_fork_at_message_after_accepted_loss() {
    run_test(async |mut launcher| {
        let message_bytes = lose_first_object_of_json_fork(&mut launcher).await;
        let options = RestoreOptions { accepts_loss: true, ..Default::default() };
        let info = get_stream_info(&run_restore(&mut launcher, options).await.unwrap()[0], 1).await;
        assert_eq!(info.start_offset.0, (8_u64 << 20).next_multiple_of(message_bytes));
        assert_eq!(info.tail_offset.0, 1000 * message_bytes);
    });
}

#[test]
fn start_json_fork_at_message_after_inherited_loss() {
    run_test(async |mut launcher| {
        let message_bytes = lose_first_object_of_json_fork(&mut launcher).await;
        let options = RestoreOptions { accepts_loss: true, ..Default::default() };
        let processes = run_restore(&mut launcher, options).await.unwrap();
        let cluster_id = Some(processes[0].node.get_descriptor().unwrap().cluster_id);
        drop(processes);
        let options = RestoreOptions { cluster_id, ..Default::default() };
        let info = get_stream_info(&run_restore(&mut launcher, options).await.unwrap()[0], 1).await;
        assert_eq!(info.start_offset.0, (8_u64 << 20).next_multiple_of(message_bytes));
    });
}

#[test]
fn start_json_fork_at_message_after_resumed_restore() {
    run_test(async |mut launcher| {
        let message_bytes = lose_first_object_of_json_fork(&mut launcher).await;
        let object_count = copy_objects(&launcher, 0).await.len();
        let store = connect_faulty_store(&mut launcher);
        let machines = Default::default();
        let processes = launcher.start_nodes(&machines);
        store.state.lock().latency = Duration::from_secs(1);
        let options = RestoreOptions { accepts_loss: true, ..Default::default() };
        processes[0].node.restore_cluster(options, None).await.unwrap();
        // The nodes crash after the commit of the first object, during the GET of the second.
        wait_until(async || copy_objects(&launcher, 0).await.len() > object_count).await;
        sleep(Duration::from_millis(500)).await;
        drop(processes);

        store.state.lock().latency = Duration::ZERO;
        let processes = launcher.start_nodes(&machines);
        sleep(2 * UPLOAD_DELAY).await;
        let info = get_stream_info(&processes[0], 1).await;
        assert_eq!(info.tail_offset.0, 1000 * message_bytes);
        assert_eq!(info.start_offset.0, (8_u64 << 20).next_multiple_of(message_bytes));
    });
}
