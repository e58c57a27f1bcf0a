//! Uploads, reads and erasure while the store is slow, or after it has failed.

use std::time::Duration;

use futures::future::join_all;
use tailwater_tiering::{LifecycleConfig, TieringConfig};
use tailwater_types::{Expiry, GroupId, Operation, UnixMillis};

use crate::node::{GROUP, TestNode, build_config, build_create};

fn build_erasure_config(lifecycle: LifecycleConfig) -> TieringConfig {
    let lifecycle = LifecycleConfig { erasure_deadline: Duration::from_secs(40), ..lifecycle };
    TieringConfig { lifecycle, ..build_config() }
}

#[tokio::test(start_paused = true)]
async fn drain_backlog_over_link_that_cannot_carry_all_uploads_at_once() {
    let mut node = TestNode::start(64, build_config());
    // One upload takes 0.3 s, and all together take 19 s.
    node.store.state.lock().put_bytes_per_second = Some(100_000);
    node.append_bytes(30_000);
    node.drain_to_store().await;
}

#[tokio::test(start_paused = true)]
async fn regain_upload_concurrency_on_store_that_stays_slow_after_a_stall() {
    let mut node = TestNode::start(200, build_config());
    node.store.state.lock().is_paused = true;
    node.append_bytes(100);
    node.run_with_checkpoints(30).await;
    // Four uploads at a time would take 200 s.
    node.store.state.lock().is_paused = false;
    node.store.state.lock().latency = Duration::from_secs(4);
    node.drain_to_store().await;
}

#[tokio::test(start_paused = true)]
async fn admit_all_reads_long_after_a_failed_one() {
    let mut node = TestNode::start(40, build_config());
    node.append_bytes(100);
    node.drain_to_store().await;
    node.store.state.lock().is_down = true;
    node.verify_page(GROUP, 0, 100).await.unwrap_err();
    node.store.state.lock().is_down = false;
    node.store.state.lock().latency = Duration::from_millis(100);
    node.run_for(30_000).await;
    assert_eq!(join_all((0..40).map(|id| node.verify_page(GroupId(id), 0, 100))).await, [Ok(100); 40]);
}

#[tokio::test(start_paused = true)]
async fn report_overdue_erasure_whose_deletion_is_not_uploaded() {
    let mut node = TestNode::start(1, build_erasure_config(LifecycleConfig::default()));
    node.append_bytes(100);
    node.drain_to_store().await;
    node.store.state.lock().is_forbidden = true;
    node.shard.apply_operation(GROUP, Operation::Delete);
    node.run_with_checkpoints(35).await;
    assert_eq!(node.get_metrics().overdue_erasures.get_value(), 0);
    node.run_with_checkpoints(10).await;
    assert!(node.get_metrics().overdue_erasures.get_value() > 0);
}

#[tokio::test(start_paused = true)]
async fn erase_within_deadline_beside_backlog_of_merges() {
    let lifecycle = LifecycleConfig { compaction_bytes_per_second: 10_000, ..Default::default() };
    let mut node = TestNode::start(8, build_erasure_config(lifecycle));
    node.shard.apply_named_operation("private", build_create("secret".into()));
    node.drain_to_store().await;
    // Each group's merge uses up the rate for 20 s.
    for _ in 0..3 {
        node.append_bytes(100_000);
        node.drain_to_store().await;
    }
    node.shard.apply_named_operation("private", Operation::Delete);
    node.run_with_checkpoints(40).await;
    assert_eq!(node.get_metrics().erasure_rounds.get_value(), 1);
}

#[tokio::test(start_paused = true)]
async fn erase_stream_that_is_created_long_after_its_expiry() {
    let mut node = TestNode::start(1, build_erasure_config(LifecycleConfig::default()));
    node.run_with_checkpoints(3).await;
    let Operation::Create(mut create) = build_create("secret".into()) else { unreachable!() };
    create.expiry = Expiry::At(UnixMillis(1_000_000));
    node.shard.apply_named_operation("private", Operation::Create(create));
    node.run_with_checkpoints(40).await;
    assert_eq!(node.get_metrics().erasure_rounds.get_value(), 1);
}
