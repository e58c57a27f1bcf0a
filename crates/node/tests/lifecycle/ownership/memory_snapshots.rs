//! Snapshots that include the memory of all nodes.
//!
//! A test is deterministic, so a second run up to the same instant has the memory and the disks of the first.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use tailwater_testkit::FaultyStore;
use tailwater_tiering::Ownership;
use tailwater_types::{Operation, ReadRequest, ReadStart};
use tokio::time::sleep;

use super::rollback::{list_paths, replace_bucket};
use super::undetected::append_text;
use super::{STREAM_COUNT, wait_for_ownership};
use crate::cluster::{Launcher, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::restore::{copy_objects, enable_frequent_erasure};
use crate::restore_branches::{append_and_upload, check_suffixes};
use crate::store_binding::{connect_faulty_store, wait_until_trimmed};
use crate::{build_name, create_streams};

/// With this `gc_interval`, a sweep precedes the coordinator's next listing.
pub const SHORT_GC_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a cluster whose streams are only in the bucket.
async fn start_idle_cluster(launcher: &mut Launcher) -> (Vec<Process>, Arc<FaultyStore>) {
    let store = connect_faulty_store(launcher);
    let (_, processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    wait_until_trimmed(&processes).await;
    sleep(Duration::from_secs(6)).await;
    (processes, store)
}

/// Takes a snapshot, and calls `run_original`. Then calls `run_copy` on the snapshot, with the bucket and the result
/// that the original has left.
pub fn resume_memory_snapshot<T>(
    gc_interval: Duration,
    run_original: impl AsyncFnOnce(&Launcher, &[Process]) -> T,
    run_copy: impl AsyncFnOnce(&Launcher, &[Process], &FaultyStore, T),
) {
    let start_cluster = async |launcher: &mut Launcher| {
        launcher.lifecycle.gc_interval = gc_interval;
        let (processes, store) = start_idle_cluster(launcher).await;
        (processes, store, list_paths(&launcher.object_store).await)
    };
    let mut original_state: Option<(_, T, InMemory)> = None;
    run_test(async |mut launcher| {
        let (processes, _, paths) = start_cluster(&mut launcher).await;
        let result = run_original(&launcher, &processes).await;
        original_state = Some((paths, result, launcher.object_store.fork()));
    });
    let (original_paths, result, bucket) = original_state.unwrap();
    run_test(async |mut launcher| {
        let (processes, store, paths) = start_cluster(&mut launcher).await;
        assert_eq!(paths, original_paths, "the two runs differ before the snapshot");
        replace_bucket(&launcher, &bucket).await;
        run_copy(&launcher, &processes, &store, result).await;
    });
}

async fn upload_in_original(launcher: &Launcher, processes: &[Process]) {
    let object_count = copy_objects(launcher, 0).await.len();
    append_and_upload(&processes[0], 0..STREAM_COUNT, "original").await;
    sleep(Duration::from_secs(6)).await;
    assert!(copy_objects(launcher, 0).await.len() > object_count);
}

#[test]
fn delete_nothing_in_memory_snapshot_from_before_last_heartbeat() {
    resume_memory_snapshot(SHORT_GC_INTERVAL, upload_in_original, async |launcher, processes, _, ()| {
        let objects = copy_objects(launcher, 0).await;
        wait_for_ownership(processes, Ownership::Superseded).await;
        assert_eq!(Vec::from_iter(copy_objects(launcher, 0).await.keys()), Vec::from_iter(objects.keys()));
    });
}

#[test]
fn overwrite_nothing_in_memory_snapshot() {
    resume_memory_snapshot(
        Duration::from_secs(600),
        upload_in_original,
        async |launcher, processes, store, ()| {
            let objects = copy_objects(launcher, 0).await;
            store.state.lock().list_latency = Duration::from_secs(20);
            store.state.lock().puts.clear();
            append_and_upload(&processes[0], 0..STREAM_COUNT, "copy").await;
            assert!(store.state.lock().puts.iter().any(|(path, _)| objects.contains_key(path)));
            let later_objects = copy_objects(launcher, 0).await;
            for (path, bytes) in &objects {
                assert!(later_objects.get(path) == Some(bytes), "{path} has changed");
            }
        },
    );
}

/// The test deletes the upload as a snapshot's sweep may, because no heartbeat has followed it.
#[test]
fn repair_upload_that_memory_snapshot_deletes_before_next_heartbeat() {
    run_test(async |mut launcher| {
        let (processes, store) = start_idle_cluster(&mut launcher).await;
        let earlier_objects = copy_objects(&launcher, 0).await;
        store.state.lock().failed_list_path = Some("owners");
        append_text(&processes[0], "new").await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let objects = copy_objects(&launcher, 0).await;
        let path = objects.keys().find(|path| !earlier_objects.contains_key(path)).unwrap();
        launcher.object_store.delete(path).await.unwrap();

        store.state.lock().failed_list_path = None;
        wait_until_trimmed(&processes).await;
        let (name, start) = (build_name(0), ReadStart::Beginning);
        let request = ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
        let result = processes[0].wait_for_router().await.submit_read(request).await;
        assert!(
            matches!(&result, Ok(Ok(page)) if page.data.ends_with(b"new")),
            "the append is lost: {result:?}"
        );
    });
}

/// Returns a cluster with one group, whose two streams are only in a merged object and in its inputs.
async fn start_cluster_with_merge(launcher: &mut Launcher) -> Vec<Process> {
    enable_frequent_erasure(launcher);
    launcher.lifecycle.gc_grace = Duration::from_secs(30);
    let processes = launcher.start_nodes(&Default::default());
    processes[0].node.initialize_cluster(1, None).await.unwrap();
    create_streams(&processes[0], 0..2).await;
    wait_until_trimmed(&processes).await;
    append_and_upload(&processes[0], 0..2, "more").await;
    wait_until_trimmed(&processes).await;
    assert_eq!(copy_objects(launcher, 0).await.len(), 3);
    processes
}

#[test]
fn repeat_merge_whose_output_memory_snapshot_deletes() {
    run_test(async |mut launcher| {
        let processes = start_cluster_with_merge(&mut launcher).await;
        let (path, bytes) = copy_objects(&launcher, 0).await.pop_last().unwrap();
        launcher.object_store.delete(&path).await.unwrap();
        sleep(Duration::from_secs(50)).await;
        assert_eq!(processes[0].node.get_cluster_status().await.missing_objects, 0, "the merge is lost");
        assert_eq!(Vec::from_iter(copy_objects(&launcher, 0).await.into_values()), [bytes]);
        check_suffixes(&processes[0], 0..2, "more").await;
    });
}

/// Expected to fail in its last assertion. See `journal/bugs/memory-snapshot-shares-session.md`.
#[test]
#[should_panic(expected = "the erasure's output is lost")]
fn repeat_erasure_whose_output_memory_snapshot_deletes() {
    run_test(async |mut launcher| {
        let processes = start_cluster_with_merge(&mut launcher).await;
        processes[0].wait_for_router().await.submit_write(build_name(1), Operation::Delete).await.unwrap();
        sleep(Duration::from_secs(15)).await;
        let (path, _) = copy_objects(&launcher, 0).await.pop_last().unwrap();
        launcher.object_store.delete(&path).await.unwrap();
        sleep(Duration::from_secs(50)).await;
        let objects = copy_objects(&launcher, 0).await;
        assert!(objects.keys().all(|other_path| *other_path < path), "erased bytes are uploaded again");
        let missing_count = processes[0].node.get_cluster_status().await.missing_objects;
        assert_eq!(missing_count, 0, "the erasure's output is lost");
    });
}

/// Deletes the largest object of a chain of merges, and with `deletes_intermediate_merges` all other merged ones.
fn assert_merge_chain_is_repaired(deletes_intermediate_merges: bool) {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        launcher.lifecycle.gc_grace = Duration::from_secs(600);
        let processes = launcher.start_nodes(&Default::default());
        processes[0].node.initialize_cluster(1, None).await.unwrap();
        create_streams(&processes[0], 0..2).await;
        wait_until_trimmed(&processes).await;
        let (router, mut merged_objects) = (processes[0].wait_for_router().await, Vec::new());
        let mut random_state = 1u64;
        let mut generate_byte = || {
            random_state = random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (random_state >> 56) as u8
        };
        for _ in 0..16 {
            let previous_count = copy_objects(&launcher, 0).await.len();
            for name in (0..2).map(build_name) {
                let data: Vec<u8> = (0..20_000).map(|_| generate_byte()).collect();
                router.submit_write(name, build_append(data)).await.unwrap();
            }
            sleep(Duration::from_secs(4)).await;
            // The first new object is the flushed one.
            merged_objects.extend(copy_objects(&launcher, 0).await.into_iter().skip(previous_count + 1));
        }
        merged_objects.sort_by_key(|(_, bytes)| std::cmp::Reverse(bytes.len()));
        merged_objects.truncate(if deletes_intermediate_merges { usize::MAX } else { 1 });
        for (path, _) in merged_objects {
            launcher.object_store.delete(&path).await.unwrap();
        }
        let (name, start) = (build_name(0), ReadStart::Beginning);
        let request = ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
        assert!(router.submit_read(request.clone()).await.is_err(), "the read needs no deleted object");
        sleep(Duration::from_secs(30)).await;
        router.submit_read(request).await.expect("the merge stays missing").unwrap();
    });
}

#[test]
fn repeat_last_merge_of_a_chain() {
    assert_merge_chain_is_repaired(false);
}

/// Expected to fail. See `journal/bugs/chain-of-missing-merges-stays-missing.md`.
#[test]
#[should_panic(expected = "the merge stays missing")]
fn repeat_chain_of_missing_merges() {
    assert_merge_chain_is_repaired(true);
}

#[test]
fn trim_uploads_without_heartbeats_after_timeout() {
    run_test(async |mut launcher| {
        launcher.lifecycle.erasure_deadline = Duration::from_secs(120);
        let (processes, store) = start_idle_cluster(&mut launcher).await;
        store.state.lock().failed_list_path = Some("owners");
        append_text(&processes[0], "new").await.unwrap();
        wait_until(async || processes[0].node.get_stats().await.store.live_bytes > 0).await;
        wait_until_trimmed(&processes).await;
    });
}
