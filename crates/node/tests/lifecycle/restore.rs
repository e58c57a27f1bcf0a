//! `cluster restore` from a bucket that has late, missing or unreferenced objects.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_tiering::{RestoreOptions, format_object_path, parse_object_path};
use tailwater_types::*;
use tokio::time::sleep;

use crate::cluster::{Launcher, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::forced_recovery::{
    STREAM_COUNT, get_stream_info, lose_majority, recover_groups, restore_cluster, run_in_both_modes,
};
use crate::store_binding::connect_store;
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

async fn check_streams_absent(process: &Process, count: usize) {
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
fn ignore_orphans_from_before_a_forced_recovery() {
    run_in_both_modes(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        drop(survivor);
        enable_frequent_erasure(&mut launcher);
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        survivor.wait_for_router().await;
        recover_groups(&launcher, &survivor).await;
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
        recover_groups(&launcher, &survivor).await;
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

#[test]
fn continue_restore_after_object_that_was_replaced_with_empty_one() {
    run_test(async |mut launcher| {
        for path in upload_three_objects(&mut launcher).await {
            launcher.object_store.put(&path, Bytes::new().into()).await.unwrap();
        }
        let info = get_stream_info(&restore_cluster(&mut launcher).await[0], 0).await;
        let gap_end = (build_name(0).as_str().len() + "more".len()) as u64;
        assert_eq!((info.start_offset.0, info.tail_offset.0), (gap_end, gap_end + "more".len() as u64));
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
