//! Sealing, uploading and committing.

use std::collections::BTreeSet;
use std::time::Duration;

use tailwater_streams::Command;
use tailwater_tiering::TieringConfig;
use tailwater_types::{ClusterVersion, SegmentId, Term};

use crate::node::{GROUP, TestNode, build_config};

#[tokio::test(start_paused = true)]
async fn seal_by_size_before_the_interval_and_never_seal_idle_group() {
    let flush_interval = Duration::from_secs(86_400 * 365);
    let mut node = TestNode::start(1, TieringConfig { flush_interval, seal_bytes: 10_000, ..build_config() });
    node.append_bytes(5000);
    node.run_for(1000).await;
    assert_eq!(node.shard.get_status(GROUP).open_segment, SegmentId(0));
    node.append_bytes(5000);
    node.drain_to_store().await;
    node.run_for(5000).await;
    assert_eq!(node.shard.get_status(GROUP).open_segment, SegmentId(1));
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn seal_once_in_each_interval() {
    let mut node = TestNode::start(8, build_config());
    for _ in 0..400 {
        node.append_bytes(10);
        node.run_for(50).await;
    }
    let seal_count = node.get_metrics().seals.get_value();
    assert!((8 * 19..=8 * 20).contains(&seal_count), "seal_count is {seal_count}");
}

#[tokio::test(start_paused = true)]
async fn upload_only_after_checkpoint() {
    let mut node = TestNode::start(1, build_config());
    node.append_bytes(100);
    node.shard.write_checkpoint();
    node.append_bytes(100);
    node.shard.ignores_checkpoint_requests.set(true);
    node.run_for(5000).await;
    assert_eq!(node.shard.get_status(GROUP).open_segment, SegmentId(1));
    assert!(node.store.state.lock().puts.is_empty());
    node.shard.write_checkpoint();
    node.drain_to_store().await;
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn upload_no_segment_that_differs_from_its_replicated_checksum() {
    let mut node = TestNode::start(1, build_config());
    node.shard.apply_command(GROUP, Command::ActivateVersion(ClusterVersion::RELEASE_0_4));
    node.drain_to_store().await;
    node.append_bytes(3000);
    node.shard.write_edited_checkpoint(|changes| {
        let data = &mut changes.fragments[0].runs[0].data;
        *data = [&data[..2999], &[data[2999] ^ 1]].concat().into();
    });
    node.run_for(5000).await;
    let status = node.shard.get_status(GROUP);
    assert_eq!((status.first_uncommitted_segment, status.open_segment), (SegmentId(1), SegmentId(2)));
    assert!(node.shard.has_proven_corruption());
}

#[tokio::test(start_paused = true)]
async fn upload_only_segments_that_a_majority_has_confirmed() {
    let mut node = TestNode::start(1, build_config());
    node.shard.first_unverified_segment.set(SegmentId(0));
    for _ in 0..3 {
        node.append_bytes(100);
        node.run_for(2000).await;
    }
    for segment_id in (0..=3).map(SegmentId) {
        node.shard.first_unverified_segment.set(segment_id);
        node.run_for(2000).await;
        assert_eq!(node.shard.get_status(GROUP).first_uncommitted_segment, segment_id);
    }
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn use_new_key_after_ambiguous_put() {
    let mut node = TestNode::start(1, build_config());
    node.store.state.lock().ambiguous_put_count = 20;
    node.append_bytes(100);
    node.drain_to_store().await;
    let paths: BTreeSet<_> = node.store.state.lock().puts.iter().map(|(path, _)| path.clone()).collect();
    assert_eq!((paths.len(), node.get_metrics().upload_failures.get_value()), (21, 20));
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn start_next_upload_while_the_bucket_is_verified() {
    let mut node = TestNode::start(4, TieringConfig { max_concurrent_uploads: 1, ..build_config() });
    node.shard.verification_delay.set(Duration::from_secs(60));
    node.append_bytes(100);
    node.run_for(30_000).await;
    assert_eq!((node.store.state.lock().puts.len(), node.get_metrics().commits.get_value()), (4, 0));
    node.run_for(60_000).await;
    assert_eq!(node.get_metrics().commits.get_value(), 4);
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn upload_to_store_that_refuses_create_only_puts() {
    let mut node = TestNode::start(1, build_config());
    node.store.state.lock().refuses_put_mode = true;
    for _ in 0..3 {
        node.append_bytes(100);
        node.drain_to_store().await;
    }
    assert_eq!(node.get_metrics().upload_failures.get_value(), 1);
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn keep_object_whose_commit_reply_was_lost() {
    for lost_reply_count in [1, 3] {
        let mut node = TestNode::start(1, build_config());
        node.shard.lost_reply_count.replace(lost_reply_count);
        for _ in 0..2 {
            node.append_bytes(100);
            node.drain_to_store().await;
        }
        assert_eq!((node.store.state.lock().puts.len(), node.shard.lost_reply_count.take()), (2, 0));
        node.verify_streams().await;
    }
}

#[tokio::test(start_paused = true)]
async fn upload_again_after_term_changes_during_put() {
    let mut node = TestNode::start(1, build_config());
    node.store.state.lock().latency = Duration::from_secs(5);
    node.append_bytes(100);
    node.run_for(3000).await;
    assert_eq!(node.store.state.lock().puts.len(), 1);
    node.shard.term.set(Term(2));
    node.drain_to_store().await;
    assert_eq!((node.store.state.lock().puts.len(), node.get_metrics().commits.get_value()), (2, 1));
    node.store.state.lock().latency = Duration::ZERO;
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn bound_memory_during_stall_and_merge_backlog_afterwards() {
    const BUDGET_BYTES: usize = 128 << 10;
    let mut node =
        TestNode::start(100, TieringConfig { upload_budget_bytes: BUDGET_BYTES, ..build_config() });
    node.store.state.lock().is_stalled = true;
    for second in 0..40 {
        node.append_bytes(2000);
        node.run_for(1000).await;
        if second == 8 {
            // No PUT has timed out yet, so all of them are in flight.
            let sizes: Vec<_> = node.store.state.lock().puts.iter().map(|&(_, size)| size).collect();
            assert!(sizes.len() > 10 && sizes.iter().sum::<usize>() <= BUDGET_BYTES, "{sizes:?}");
        }
    }
    node.shard.write_checkpoint();
    node.verify_streams().await;
    assert_eq!(node.get_metrics().cold_reads.get_value(), 0);

    node.store.state.lock().is_stalled = false;
    node.drain_to_store().await;
    let metrics = node.get_metrics();
    assert!(metrics.upload_failures.get_value() > 0);
    assert!(metrics.commits.get_value() * 4 < metrics.seals.get_value(), "{metrics:?}");
    assert!(node.store.state.lock().puts.iter().all(|&(_, size)| size <= BUDGET_BYTES / 4));
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn spread_uploads_that_follow_one_checkpoint() {
    let mut node =
        TestNode::start(20, TieringConfig { flush_interval: Duration::from_secs(60), ..build_config() });
    node.shard.ignores_checkpoint_requests.set(true);
    node.append_bytes(100);
    node.run_for(61_000).await;
    node.shard.write_checkpoint();
    node.run_for(1000).await;
    assert!((9..=11).contains(&node.get_metrics().uploads.get_value()));
    node.run_for(1500).await;
    assert_eq!(node.get_metrics().uploads.get_value(), 20);
}
