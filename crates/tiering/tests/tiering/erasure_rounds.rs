//! The rounds, rewrites and time that erasure and merging need for a backlog, with little memory.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_segment::Footer;
use tailwater_streams::list_objects;
use tailwater_tiering::{DiskMargins, LifecycleConfig, TieringConfig, WriteAccess, format_object_path};
use tailwater_types::{
    ClusterId, Expiry, ObjectDescriptor, OffsetToken, Operation, SegmentId, StreamId, StreamOffset,
};

use crate::node::{GROUP, TestNode, build_append, build_config, build_create};

fn start_node(compaction_interval: Duration, compaction_budget_bytes: usize) -> TestNode {
    TestNode::start(1, build_compaction_config(compaction_interval, compaction_budget_bytes))
}

fn build_compaction_config(compaction_interval: Duration, compaction_budget_bytes: usize) -> TieringConfig {
    let lifecycle = LifecycleConfig {
        compaction_interval,
        gc_interval: Duration::from_secs(1),
        gc_grace: Duration::ZERO,
        ..Default::default()
    };
    TieringConfig { lifecycle, compaction_budget_bytes, ..build_config() }
}

/// Returns the stream name of each run in the manifest's objects.
async fn list_stored_names(node: &TestNode) -> Vec<String> {
    let mut names = Vec::new();
    for object in list_objects(&node.shard.open_view(), SegmentId(0), usize::MAX).unwrap() {
        let path = format_object_path(ClusterId(1), GROUP, object.key);
        let bytes = node.store.objects.get(&path).await.unwrap().bytes().await.unwrap();
        let runs = Footer::decode(&bytes).unwrap().decode_runs(&bytes, u64::MAX).unwrap();
        names.extend(runs.into_iter().map(|run| run.name.to_string()));
    }
    names
}

/// Returns a node with `object_count` objects that cannot merge. In each but the last `lifetime`,
/// `stream_count` streams start, which are deleted `lifetime` objects later. Nothing is erased yet.
async fn start_with_backlog(object_count: u64, stream_count: u64, lifetime: u64) -> TestNode {
    let mut node = start_node(Duration::from_secs(1), 100);
    node.shard.write_access.set(WriteAccess::Upload);
    for object_index in 0..object_count {
        node.append_bytes(100);
        for first_index in
            object_index.saturating_sub(lifetime)..(object_index + 1).min(object_count - lifetime)
        {
            let operation = match object_index - first_index {
                0 => build_create("secret".into()),
                age if age == lifetime => Operation::Delete,
                age => build_append("producer", age - 1, "secret".into()),
            };
            for stream_index in 0..stream_count {
                node.shard.apply_named_operation(&format!("{first_index}-{stream_index}"), operation.clone());
            }
        }
        node.drain_to_store().await;
    }
    node.shard.write_access.set(WriteAccess::Delete);
    node
}

#[tokio::test(start_paused = true)]
async fn erase_many_trims_of_one_stream_in_few_rounds_with_little_plan_memory() {
    const SEGMENT_COUNT: u64 = 32;
    const TRIMS_PER_SEGMENT: u64 = 50;
    const TRIMMED_BYTES: u64 = SEGMENT_COUNT * TRIMS_PER_SEGMENT;
    let mut node = start_node(Duration::from_secs(5), 8 << 10);
    node.append_bytes(TRIMMED_BYTES as usize + 8);
    for offset in 1..=TRIMMED_BYTES {
        node.shard.apply_operation(
            GROUP,
            Operation::Trim(OffsetToken { stream_id: StreamId(0), offset: StreamOffset(offset) }),
        );
        if offset % TRIMS_PER_SEGMENT == 0 {
            node.drain_to_store().await;
        }
    }
    node.run_with_checkpoints(600).await;
    assert_eq!(node.shard.open_view().get_header().unwrap().erasure.erased_bytes, TRIMMED_BYTES);
    let round_count = node.get_metrics().erasure_rounds.get_value();
    assert!(round_count <= SEGMENT_COUNT / 4, "{round_count} rounds erased {SEGMENT_COUNT} segments");
    assert_eq!(node.verify_page(GROUP, TRIMMED_BYTES as usize, 100).await, Ok(8));
}

#[tokio::test(start_paused = true)]
async fn rewrite_each_object_once_per_phase_if_erasures_exceed_plan_memory() {
    // A plan holds 32 erasures: those of a few objects in the first case, and of less than one in the second.
    for stream_count in [4, 40] {
        let mut node = start_with_backlog(24, stream_count, 5).await;
        node.run_with_checkpoints(200).await;
        assert_eq!(list_stored_names(&node).await, ["chat"; 24]);
        let header = node.shard.open_view().get_header().cloned().unwrap();
        assert_eq!(header.erasure.erased_bytes, header.removed_bytes);
        let rewrite_count = node.get_metrics().rewrite_gets.get_value();
        assert!(rewrite_count <= 2 * 24, "{rewrite_count} rewrites with stream_count {stream_count}");
        node.verify_streams().await;
    }
}

#[tokio::test(start_paused = true)]
async fn erase_everything_if_leadership_changes_between_plans() {
    let mut node = start_with_backlog(24, 4, 5).await;
    node.store.state.lock().latency = Duration::from_millis(200);
    for _ in 0..40 {
        node.run_with_checkpoints(3).await;
        node.shard.term.set(node.shard.term.get() + 1);
    }
    assert_eq!(list_stored_names(&node).await, ["chat"; 24]);
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn rewrite_concurrently_in_idle_upload_memory_if_objects_exceed_rewrite_memory() {
    let mut node = start_with_backlog(24, 1, 23).await;
    node.store.state.lock().latency = Duration::from_secs(1);
    node.run_with_checkpoints(10).await;
    assert_eq!(node.get_metrics().erased_objects.get_value(), 23);
}

#[tokio::test(start_paused = true)]
async fn release_memory_of_rewrite_before_its_verification() {
    let config = build_compaction_config(Duration::from_secs(1), 100);
    let mut node = TestNode::start(1, TieringConfig { upload_budget_bytes: 8 << 10, ..config });
    node.shard.write_access.set(WriteAccess::Upload);
    for object_index in 0..24 {
        node.append_bytes(10 << 10);
        for operation in [build_create("secret".into()), Operation::Delete] {
            node.shard.apply_named_operation(&format!("deleted-{object_index}"), operation);
        }
        node.drain_to_store().await;
    }
    node.shard.write_access.set(WriteAccess::Delete);
    node.shard.verification_delay.set(Duration::from_secs(2));
    node.run_with_checkpoints(9).await;
    assert_eq!(node.get_metrics().erased_objects.get_value(), 24);
}

/// The scan for due archived streams has all input memory of the rewrites, so the fourth rewrite waits for it. The
/// fifth borrows upload memory, and cannot commit before the fourth. The revival's verification waits for that commit.
#[tokio::test(start_paused = true)]
async fn erase_objects_while_unknown_revival_is_verified() {
    let mut config = build_compaction_config(Duration::from_secs(1), 100);
    config.lifecycle.archive_delay = Duration::from_secs(10);
    let mut node = TestNode::start(1, TieringConfig { upload_budget_bytes: 8 << 10, ..config });
    node.enable_archive();
    let create_stream = |name: &str, data: &'static str, lifetime_ms: u64| {
        let Operation::Create(mut create) = build_create(data.into()) else { unreachable!() };
        create.expiry = Expiry::At(node.shard.get_time().earliest + lifetime_ms);
        node.shard.apply_named_operation(name, Operation::Create(create));
    };
    create_stream("archived", "text", 120_000);
    // It expires too soon to be archived.
    create_stream("deleted", "secret", 60_000);
    for _ in 0..4 {
        node.append_bytes(10);
        node.run_with_checkpoints(4).await;
    }
    assert_eq!(node.get_metrics().archived_streams.get_value(), 1);

    node.shard.write_access.set(WriteAccess::Upload);
    for (sequence, byte_count) in (0..).zip([10 << 10, 10 << 10, 10 << 10, 10]) {
        node.append_bytes(byte_count);
        node.shard.apply_named_operation("deleted", build_append("producer", sequence, "secret".into()));
        node.drain_to_store().await;
    }
    node.shard.apply_named_operation("deleted", Operation::Delete);
    node.drain_to_store().await;
    node.shard.revival_delay.set(Duration::from_secs(5));
    let initial_get_count = node.get_metrics().archive_gets.get_value();
    while node.get_metrics().archive_gets.get_value() == initial_get_count {
        node.run_for(100).await;
    }
    node.store.state.lock().latency = Duration::from_millis(100);
    node.shard.write_access.set(WriteAccess::Delete);
    node.run_with_checkpoints(4).await;
    assert_eq!(node.get_metrics().erased_objects.get_value(), 3, "the fourth rewrite has not waited");

    node.run_with_checkpoints(60).await;
    assert!(list_stored_names(&node).await.iter().all(|name| name != "deleted"));
    node.run_with_checkpoints(10).await;
    assert_eq!(node.get_metrics().expired_streams.get_value(), 1);
}

/// With more upload memory to borrow, merges would meet the limit without overlapping their stages.
#[tokio::test(start_paused = true)]
async fn download_next_merge_during_upload() {
    let config = build_compaction_config(Duration::from_secs(1), 64 << 10);
    let mut node = TestNode::start(1, TieringConfig { upload_budget_bytes: 8 << 10, ..config });
    node.shard.write_access.set(WriteAccess::Upload);
    for _ in 0..24 {
        node.append_bytes(10 << 10);
        node.drain_to_store().await;
    }
    node.shard.write_access.set(WriteAccess::Delete);
    node.store.state.lock().latency = Duration::from_secs(1);
    // A rewrite that keeps its input memory during its upload needs 15 s.
    node.run_with_checkpoints(14).await;
    assert_eq!(node.get_metrics().merges.get_value(), 12);
    node.verify_streams().await;
}

/// Returns a node with 24 objects, of which 4 fit in one merge. Those whose index satisfies `has_garbage`
/// hold a deleted stream. Nothing is erased or merged yet.
async fn start_with_mergeable_backlog(has_garbage: fn(u64) -> bool) -> TestNode {
    let mut node = start_node(Duration::from_secs(1), 120 << 10);
    node.shard.write_access.set(WriteAccess::Upload);
    for object_index in 0..24 {
        node.append_bytes(10 << 10);
        if has_garbage(object_index) {
            for operation in [build_create("secret".into()), Operation::Delete] {
                node.shard.apply_named_operation(&format!("deleted-{object_index}"), operation);
            }
        }
        node.drain_to_store().await;
    }
    node.shard.write_access.set(WriteAccess::Delete);
    node
}

#[tokio::test(start_paused = true)]
async fn upload_once_per_phase_for_each_merge_of_a_backlog() {
    let mut node = start_with_mergeable_backlog(|_| true).await;
    let previous_upload_count = node.get_metrics().uploads.get_value();
    node.run_with_checkpoints(60).await;
    assert_eq!(list_stored_names(&node).await, ["chat"; 6]);
    assert_eq!(node.get_metrics().uploads.get_value() - previous_upload_count, 2 * 6);
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn keep_objects_without_garbage_between_erased_ones() {
    let mut node = start_with_mergeable_backlog(|object_index| object_index % 3 != 2).await;
    node.run_with_checkpoints(60).await;
    assert!(list_stored_names(&node).await.iter().all(|name| name == "chat"));
    node.verify_streams().await;
}

/// The store deletes one key at a time, so the queue takes four times the timeout of a request.
#[tokio::test(start_paused = true)]
async fn drain_delete_queue_that_exceeds_the_timeout_of_a_request() {
    let mut config = build_compaction_config(Duration::from_secs(1), 100);
    config.lifecycle.gc_grace = Duration::from_secs(100);
    let mut node = TestNode::start(1, config);
    node.shard.write_access.set(WriteAccess::Upload);
    for _ in 0..120 {
        node.append_bytes(100);
        node.drain_to_store().await;
    }
    node.shard.write_access.set(WriteAccess::Delete);
    node.shard.apply_operation(GROUP, Operation::Delete);
    node.run_with_checkpoints(30).await;
    let count_queued =
        |node: &TestNode| node.shard.open_view().get_header().unwrap().delete_queue.clone().count();
    assert!(count_queued(&node) >= 120);
    node.store.state.lock().max_round_trip_time = Duration::from_secs(2);
    // The queue advances although the first request times out.
    node.run_with_checkpoints(120).await;
    assert!(node.get_metrics().deleted_objects.get_value() >= 20);
    node.run_with_checkpoints(120).await;
    assert!(
        node.get_metrics().deleted_objects.get_value() >= 120,
        "{} objects are queued",
        count_queued(&node)
    );
}

fn list_manifest(node: &TestNode) -> Vec<(ObjectDescriptor, Path)> {
    let objects = list_objects(&node.shard.open_view(), SegmentId(0), usize::MAX).unwrap();
    objects.into_iter().map(|object| (object, format_object_path(ClusterId(1), GROUP, object.key))).collect()
}

/// Expected to fail. See `journal/bugs/delete-queue-exceeds-its-timeout.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a later deletion is not erased; is_locked: true")]
async fn erase_later_deletion_behind_object_that_the_store_never_deletes() {
    for is_locked in [false, true] {
        let mut node = start_node(Duration::from_secs(1), 1 << 20);
        // No compression shortens it.
        let content: Vec<u8> = (0..100).collect();
        for (name, data) in [("first", vec![1; 100]), ("second", content.clone())] {
            node.shard.apply_named_operation(name, build_create(data.into()));
            node.drain_to_store().await;
            if is_locked && name == "first" {
                node.store.state.lock().locked_path =
                    Some(list_manifest(&node).remove(0).1.to_string().leak());
            }
            node.shard.apply_named_operation(name, Operation::Delete);
            node.run_with_checkpoints(120).await;
        }
        let mut listing = node.store.objects.list(None).map_ok(|object| object.location);
        while let Some(path) = listing.try_next().await.unwrap() {
            let bytes = node.store.objects.get(&path).await.unwrap().bytes().await.unwrap();
            let has_content = bytes.windows(100).any(|window| window == content);
            assert!(!has_content, "a later deletion is not erased; is_locked: {is_locked}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn delay_replacement_of_missing_object_until_it_fits_on_disk_that_holds_the_bucket() {
    let config = build_compaction_config(Duration::from_secs(1), 1 << 20);
    let mut node = TestNode::start_with_retention(1, config, true, Duration::from_hours(1));
    for _ in 0..20 {
        node.append_bytes(100);
        node.drain_to_store().await;
    }
    node.run_with_checkpoints(30).await;
    let (object, path) = list_manifest(&node).remove(0);
    assert!(object.first_segment < object.last_segment, "no objects were merged");
    let margins = DiskMargins { segment_bytes: 1 << 20, ..Default::default() };
    node.context.set_available_disk_bytes(1 << 20, margins);
    node.store.objects.delete(&path).await.unwrap();
    node.context.report_missing_object(GROUP, object);
    node.run_with_checkpoints(120).await;
    assert_eq!(list_manifest(&node)[0].0, object, "the replacement has used the last free space");

    node.context.set_available_disk_bytes(1 << 30, margins);
    node.run_with_checkpoints(120).await;
    assert_ne!(list_manifest(&node)[0].0, object);
    node.verify_streams().await;
}
