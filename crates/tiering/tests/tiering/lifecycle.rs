//! Merging, expiry, erasure, deletion and the orphan sweep.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_streams::{Command, RowSource, WriteResult, list_objects};
use tailwater_tiering::{
    LifecycleConfig, StoredReadError, TieringConfig, format_object_path, parse_object_path,
};
use tailwater_types::*;
use tailwater_types::{StreamOffset, Term};

use crate::node::{GROUP, TestNode, build_append, build_config, build_create};

const SECOND: Duration = Duration::from_secs(1);
const SECRET: &[u8] = b"\x8f\x13\xc2\x77\xe9\x05\x5a\xb1\x3c\xd4\x68\xfe\x21\x9b\x46\xad";

fn start_node(lifecycle: LifecycleConfig) -> TestNode {
    let lifecycle = LifecycleConfig {
        compaction_interval: SECOND,
        gc_interval: SECOND,
        gc_grace: Duration::ZERO,
        ..lifecycle
    };
    TestNode::start(1, TieringConfig { lifecycle, block_cache_bytes: 0, ..build_config() })
}

async fn start_with_object() -> TestNode {
    let mut node = start_node(LifecycleConfig::default());
    node.append_bytes(100);
    node.drain_to_store().await;
    node
}

async fn list_all_paths(node: &TestNode) -> Vec<Path> {
    node.store.objects.list(None).map_ok(|object| object.location).try_collect().await.unwrap()
}

/// Omits the reference lists.
async fn list_paths(node: &TestNode) -> Vec<Path> {
    list_all_paths(node).await.into_iter().filter(|path| parse_object_path(path).is_some()).collect()
}

async fn is_secret_stored(node: &TestNode) -> bool {
    for path in list_all_paths(node).await {
        let bytes = node.store.objects.get(&path).await.unwrap().bytes().await.unwrap();
        if bytes.windows(SECRET.len()).any(|window| window == SECRET) {
            return true;
        }
    }
    false
}

async fn put_orphan(node: &TestNode, cluster_id: u64, key: ObjectKey) -> Path {
    let path = format_object_path(ClusterId(cluster_id), GROUP, key);
    node.store.objects.put(&path, "orphan".into()).await.unwrap();
    path
}

#[tokio::test(start_paused = true)]
async fn merge_objects_and_keep_bytes_and_receipts_despite_lost_replies() {
    let mut node = start_node(LifecycleConfig::default());
    for index in 0..40 {
        node.shard.lost_reply_count.replace(index % 3);
        node.append_bytes(1000);
        node.run_with_checkpoints(1).await;
    }
    node.run_with_checkpoints(20).await;
    assert_eq!(list_paths(&node).await.len(), 1);
    node.verify_streams().await;
    let WriteResult::NeedsReceipt(query) = node.send_append(GROUP, 3, "retry".into()) else {
        panic!("no query")
    };
    let expected_outcome = query.build_outcome(StreamOffset(4000));
    assert_eq!(node.reader.find_receipt(GROUP, query, Default::default()).await, Ok(expected_outcome));
}

#[tokio::test(start_paused = true)]
async fn collect_late_upload_of_deposed_leader_and_reject_its_commit() {
    let mut node = start_with_object().await;
    let committed = list_objects(&node.shard.open_view(), SegmentId(0), 1).unwrap()[0];
    node.shard.term.set(Term(2));
    node.run_with_checkpoints(60).await;
    node.append_bytes(100);
    let segment_id = node.shard.get_status(GROUP).open_segment;
    node.shard.apply_command(GROUP, Command::Seal { segment_id });
    let key = ObjectKey { attempt: 99, ..committed.key };
    put_orphan(&node, 1, key).await;
    let object = ObjectDescriptor { key, first_segment: segment_id, last_segment: segment_id, ..committed };
    assert!(!node.shard.apply_command(GROUP, Command::CommitObject(object)));
    node.run_with_checkpoints(20).await;
    assert_eq!((node.get_metrics().deleted_orphans.get_value(), list_paths(&node).await.len()), (1, 1));
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn keep_uploads_that_await_their_commit_while_the_sweep_runs() {
    let mut node = start_with_object().await;
    node.shard.commit_delay.set(9 * SECOND);
    for _ in 0..30 {
        node.append_bytes(100);
        node.run_with_checkpoints(1).await;
    }
    node.shard.commit_delay.set(Duration::ZERO);
    node.run_with_checkpoints(30).await;
    let metrics = node.get_metrics();
    assert!(metrics.lists.get_value() > 5);
    assert_eq!((metrics.commit_failures.get_value(), metrics.deleted_orphans.get_value()), (0, 0));
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn survive_repeated_deletes_and_collect_replaced_object_that_reappears() {
    let mut node = start_with_object().await;
    let old_path = list_paths(&node).await.remove(0);
    node.append_bytes(100);
    node.run_with_checkpoints(10).await;
    let paths = list_paths(&node).await;
    assert!(!paths.contains(&old_path));
    node.store.objects.delete(&old_path).await.unwrap();
    node.verify_streams().await;
    node.store.objects.put(&old_path, "late PUT".into()).await.unwrap();
    node.run_with_checkpoints(20).await;
    assert_eq!(list_paths(&node).await, paths);
}

#[tokio::test(start_paused = true)]
async fn sweep_several_pages_with_failing_deletes_but_not_other_clusters_or_epochs() {
    let mut node = start_with_object().await;
    put_orphan(&node, 2, ObjectKey::default()).await;
    put_orphan(&node, 1, ObjectKey { epoch: 1, ..ObjectKey::default() }).await;
    let expected_paths = list_paths(&node).await;
    for attempt in 0..2500 {
        put_orphan(&node, 1, ObjectKey { attempt, ..ObjectKey::default() }).await;
    }
    node.store.state.lock().failed_delete_count = 1500;
    node.run_with_checkpoints(30).await;
    assert_eq!((list_paths(&node).await, node.store.state.lock().failed_delete_count), (expected_paths, 0));
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn plan_again_when_the_object_is_deleted_during_a_read() {
    let mut node = start_with_object().await;
    let (reader, read) = (node.reader.clone(), node.plan_stored_read(GROUP, StreamOffset::ZERO, 100));
    node.store.state.lock().latency = Duration::from_secs(2);
    let mut page = Box::pin(reader.read_stored_bytes(GROUP, read, Default::default(), Default::default()));
    assert!(futures::poll!(&mut page).is_pending());
    node.store.state.lock().latency = Duration::ZERO;
    node.append_bytes(100);
    node.run_with_checkpoints(6).await;
    assert_eq!(page.await, Err(StoredReadError::Replan));
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn keep_recreated_stream_while_the_old_incarnation_is_erased() {
    let mut node = start_node(LifecycleConfig::default());
    node.send_append(GROUP, 0, SECRET.into());
    node.drain_to_store().await;
    assert!(is_secret_stored(&node).await);
    node.shard.apply_operation(GROUP, Operation::Delete);
    node.shard.apply_operation(GROUP, build_create(Bytes::new()));
    node.append_bytes(100);
    node.run_with_checkpoints(20).await;
    assert!(!is_secret_stored(&node).await);
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn erase_small_stream_among_large_ones_within_the_deadline_across_leaders() {
    const DEADLINE_SECONDS: u32 = 600;
    let mut node =
        start_node(LifecycleConfig { erasure_deadline: DEADLINE_SECONDS * SECOND, ..Default::default() });
    node.shard.apply_named_operation("private", build_create(SECRET.into()));
    node.append_bytes(2 << 20);
    node.drain_to_store().await;
    assert!(is_secret_stored(&node).await);
    node.shard.apply_named_operation("private", Operation::Delete);
    for _ in 0..DEADLINE_SECONDS / 3 {
        node.shard.term.set(node.shard.term.get() + 1);
        node.run_with_checkpoints(3).await;
    }
    assert!(!is_secret_stored(&node).await);
    let metrics = node.get_metrics();
    assert_eq!((metrics.erasure_rounds.get_value(), metrics.overdue_erasures.get_value()), (1, 0));
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn erase_trimmed_prefix_but_keep_its_receipts() {
    let mut node = start_node(LifecycleConfig::default());
    node.send_append(GROUP, 0, SECRET.into());
    node.send_append(GROUP, 1, "retained".into());
    node.contents[0] = [SECRET, b"retained"].concat();
    node.drain_to_store().await;
    assert!(is_secret_stored(&node).await);
    node.shard.apply_operation(
        GROUP,
        Operation::Trim(OffsetToken { stream_id: StreamId(0), offset: StreamOffset(16) }),
    );
    node.run_with_checkpoints(20).await;
    assert!(!is_secret_stored(&node).await);
    assert_eq!(node.verify_page(GROUP, 16, 100).await, Ok(8));
    let WriteResult::NeedsReceipt(query) = node.send_append(GROUP, 0, SECRET.into()) else {
        panic!("no query")
    };
    let expected_outcome = query.build_outcome(StreamOffset(16));
    assert_eq!(node.reader.find_receipt(GROUP, query, Default::default()).await, Ok(expected_outcome));
}

#[tokio::test(start_paused = true)]
async fn expire_on_time_despite_abandoned_uploads_and_leave_no_row_or_object() {
    let mut node = start_node(LifecycleConfig { retention: 60 * SECOND, ..Default::default() });
    for index in 0..1500 {
        node.shard.apply_named_operation(&format!("idle/{index}"), build_create("x".into()));
        node.shard.apply_operation(GROUP, build_append(&format!("producer-{index}"), 0, "x".into()));
    }
    // More segments than a row holds, so that the stream also has extent and sequence pages.
    for sequence in 0..40 {
        node.store.state.lock().ambiguous_put_count = 1;
        node.send_append(GROUP, sequence, "x".into());
        node.run_with_checkpoints(1).await;
    }
    node.run_with_checkpoints(19).await;
    assert_eq!(node.get_metrics().expired_streams.get_value(), 0);
    node.run_with_checkpoints(20).await;
    assert_eq!(node.get_metrics().expired_streams.get_value(), 1500);
    node.run_with_checkpoints(60).await;
    assert_eq!((list_paths(&node).await, list_all_paths(&node).await.len()), (vec![], 1));
    assert_eq!(node.shard.open_view().scan(&[][..]..&[u8::MAX][..], 10).unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn overlap_uploads_of_a_hot_group_and_bound_its_segments() {
    let mut node = TestNode::start(1, TieringConfig { upload_budget_bytes: 64 << 20, ..build_config() });
    (0..24).for_each(|_| node.append_bytes(1 << 20));
    assert_eq!(node.shard.get_status(GROUP).open_segment, SegmentId(3));
    node.store.state.lock().latency = 5 * SECOND;
    node.run_with_checkpoints(3).await;
    assert_eq!((node.store.state.lock().puts.len(), node.get_metrics().commits.get_value()), (3, 0));
    node.store.state.lock().latency = Duration::ZERO;
    node.drain_to_store().await;
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn expire_streams_that_were_written_while_one_clock_was_far_ahead() {
    let mut node = start_node(LifecycleConfig { retention: 60 * SECOND, ..Default::default() });
    let Operation::Create(create) = build_create("x".into()) else { unreachable!() };
    let create_with_ttl = Operation::Create(Create { expiry: Expiry::IdleSeconds(55), ..create });
    node.shard.apply_named_operation("renewed", create_with_ttl.clone());
    node.run_with_checkpoints(5).await;
    node.shard.clock_error_ms.set(100 * 86_400_000);
    node.append_bytes(1);
    node.shard.apply_named_operation("created", build_create("x".into()));
    node.shard.apply_named_operation("created with TTL", create_with_ttl);
    node.shard.apply_command(GROUP, Command::Renew { name: StreamName::parse("renewed").unwrap() });
    // The lower bound might be the wrong one, so the periods start when the clocks agree.
    node.run_with_checkpoints(100).await;
    node.shard.clock_error_ms.set(0);
    node.run_with_checkpoints(59).await;
    assert_eq!(node.get_metrics().expired_streams.get_value(), 0);
    node.run_with_checkpoints(6).await;
    assert_eq!(node.get_metrics().expired_streams.get_value(), 4);
}

#[tokio::test(start_paused = true)]
async fn empty_delete_queue_of_several_pages_while_deletes_partly_fail() {
    let lifecycle = LifecycleConfig {
        compaction_interval: 60 * SECOND,
        gc_interval: 1500 * SECOND,
        ..Default::default()
    };
    let mut node = TestNode::start(1, TieringConfig { lifecycle, ..build_config() });
    node.store.state.lock().failed_delete_count = usize::MAX;
    while node.shard.open_view().get_header().is_none_or(|header| header.delete_queue.end < 1100) {
        node.append_bytes(10);
        node.run_with_checkpoints(1).await;
    }
    node.run_with_checkpoints(400).await;
    node.store.state.lock().failed_delete_count = 1500;
    node.run_with_checkpoints(1510).await;
    let header = node.shard.open_view().get_header().cloned().unwrap();
    assert_eq!((node.store.state.lock().failed_delete_count, header.delete_queue.is_empty()), (0, true));
    assert_eq!(list_paths(&node).await.len() as u64, header.object_count);
    node.verify_streams().await;
}

/// Zeros compress so well that a few merged objects cover more than 2^32 offsets.
#[tokio::test(start_paused = true)]
async fn merge_and_erase_offset_span_beyond_32_bits() {
    const APPEND_BYTES: u64 = 8 << 20;
    const APPEND_COUNT: u64 = (1 << 32) / APPEND_BYTES + 2;
    let lifecycle = LifecycleConfig { compaction_interval: 1000 * SECOND, ..Default::default() };
    let mut node = TestNode::start(1, TieringConfig { lifecycle, ..build_config() });
    let mut data = vec![0; APPEND_BYTES as usize];
    for sequence in 0..APPEND_COUNT {
        data[..8].copy_from_slice(&sequence.to_le_bytes());
        node.send_append(GROUP, sequence, data.clone().into());
        node.drain_to_store().await;
    }
    for start_sequence in [0, (1 << 31) / APPEND_BYTES + 1] {
        let start =
            OffsetToken { stream_id: StreamId(0), offset: StreamOffset(start_sequence * APPEND_BYTES) };
        node.shard.apply_operation(GROUP, Operation::Trim(start));
        node.run_with_checkpoints(3000).await;
        let object_count = node.shard.open_view().get_header().unwrap().object_count;
        assert!(object_count <= 3, "{object_count} objects remain");
        for sequence in start_sequence..APPEND_COUNT {
            let page = node
                .reader
                .read_stored_bytes(
                    GROUP,
                    node.plan_stored_read(GROUP, StreamOffset(sequence * APPEND_BYTES), 8),
                    Default::default(),
                    Default::default(),
                )
                .await;
            assert_eq!(page.unwrap().data, sequence.to_le_bytes()[..]);
        }
    }
    assert!(node.get_metrics().erased_objects.get_value() > 0);
    let WriteResult::NeedsReceipt(query) = node.send_append(GROUP, APPEND_COUNT - 2, "retry".into()) else {
        panic!("no query")
    };
    let expected_outcome = query.build_outcome(StreamOffset((APPEND_COUNT - 1) * APPEND_BYTES));
    assert_eq!(node.reader.find_receipt(GROUP, query, Default::default()).await, Ok(expected_outcome));
}

/// Returns a node whose stream has the secret in each of `object_count` objects, which are never merged.
async fn start_with_secret_objects(object_count: u64) -> TestNode {
    let lifecycle = LifecycleConfig {
        compaction_interval: SECOND,
        gc_interval: SECOND,
        gc_grace: Duration::ZERO,
        ..Default::default()
    };
    let mut node = TestNode::start(1, TieringConfig { lifecycle, max_merged_bytes: 1, ..build_config() });
    for sequence in 0..object_count {
        node.send_append(GROUP, sequence, SECRET.into());
        node.shard.apply_named_operation(&format!("retained/{sequence}"), build_create("x".into()));
        node.drain_to_store().await;
    }
    assert!(is_secret_stored(&node).await);
    node
}

#[tokio::test(start_paused = true)]
async fn erase_objects_concurrently_and_sweep_outputs_after_a_lost_reply() {
    let mut node = start_with_secret_objects(64).await;
    node.shard.apply_operation(GROUP, Operation::Delete);
    node.store.state.lock().latency = SECOND;
    node.drain_to_store().await;
    node.run_with_checkpoints(10).await;
    let erased_count = node.get_metrics().erased_objects.get_value();
    assert!((24..64).contains(&erased_count), "{erased_count} objects were rewritten in 10 s");
    node.shard.lost_reply_count.replace(10);
    node.run_with_checkpoints(120).await;
    assert!(node.get_metrics().deleted_orphans.get_value() > 0);
    assert_eq!((is_secret_stored(&node).await, list_paths(&node).await.len()), (false, 64));
}

#[tokio::test(start_paused = true)]
async fn request_checkpoint_that_erasure_waits_for() {
    let mut node = start_with_secret_objects(1).await;
    node.shard.apply_operation(GROUP, Operation::Delete);
    node.store.state.lock().latency = SECOND;
    node.drain_to_store().await;
    node.run_for(30_000).await;
    assert!(!is_secret_stored(&node).await);
}

#[tokio::test(start_paused = true)]
async fn report_no_maintenance_failure_for_group_without_checkpoint() {
    let mut node = start_node(LifecycleConfig::default());
    node.shard.ignores_checkpoint_requests.set(true);
    node.run_for(10_000).await;
    assert_eq!(node.get_metrics().maintenance_failures.get_value(), 0);
}
