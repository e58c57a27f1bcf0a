//! When expired streams are removed, and at which rate.

use std::time::Duration;

use tailwater_tiering::{LifecycleConfig, TieringConfig};
use tailwater_types::{Expiry, Operation, UnixMillis};

use crate::node::{TestNode, build_config, build_create};

const STREAM_COUNT: u64 = 5000;

fn create_streams(node: &TestNode, prefix: &str, stream_count: u64) {
    for index in 0..stream_count {
        node.shard.apply_named_operation(&format!("{prefix}-{index}"), build_create("text".into()));
    }
    node.shard.write_checkpoint();
}

/// Returns a node whose proposals take 10 ms, and that has just begun to remove [`STREAM_COUNT`] streams.
async fn start_mass_expiry() -> TestNode {
    let lifecycle = LifecycleConfig { retention: Duration::from_secs(20), ..Default::default() };
    let mut node = TestNode::start(1, TieringConfig { lifecycle, ..build_config() });
    node.shard.expiry_delay.set(Duration::from_millis(10));
    create_streams(&node, "old", STREAM_COUNT - 1);
    while node.get_metrics().expired_streams.get_value() == 0 {
        node.run_for(10).await;
    }
    node
}

#[tokio::test(start_paused = true)]
async fn propose_expiries_for_a_fifth_of_the_time() {
    let mut node = start_mass_expiry().await;
    node.run_with_checkpoints(2).await;
    let expired_count = node.get_metrics().expired_streams.get_value();
    assert!((39 * 32..=42 * 32).contains(&expired_count), "{expired_count} streams expired in 2 s");
    node.run_with_checkpoints(7).await;
    assert_eq!(node.get_metrics().expired_streams.get_value(), STREAM_COUNT);
}

#[tokio::test(start_paused = true)]
async fn expire_streams_as_fast_as_they_are_created() {
    let mut node = start_mass_expiry().await;
    for round in 0..4 {
        create_streams(&node, &format!("new-{round}"), 1000);
        node.run_for(250).await;
    }
    let expired_count = node.get_metrics().expired_streams.get_value();
    assert!(expired_count >= 4000, "{expired_count} streams expired while 4000 were created");
}

#[tokio::test(start_paused = true)]
async fn remove_large_backlog_within_a_minute() {
    const RETENTION_SECONDS: u32 = 240;
    let retention = Duration::from_secs(RETENTION_SECONDS.into());
    let lifecycle = LifecycleConfig { retention, ..Default::default() };
    let mut node = TestNode::start(1, TieringConfig { lifecycle, ..build_config() });
    // Batches with pauses would take two minutes.
    node.shard.expiry_delay.set(Duration::from_millis(300));
    create_streams(&node, "old", 2 * STREAM_COUNT - 1);
    node.run_with_checkpoints(RETENTION_SECONDS + 60).await;
    assert_eq!(node.get_metrics().expired_streams.get_value(), 2 * STREAM_COUNT);
}

#[tokio::test(start_paused = true)]
async fn remove_stream_with_past_expiry_within_a_minute() {
    let mut node = TestNode::start(1, build_config());
    node.run_with_checkpoints(130).await;
    let Operation::Create(mut create) = build_create("text".into()) else { unreachable!() };
    create.expiry = Expiry::At(UnixMillis(1_000_000));
    node.shard.apply_named_operation("past", Operation::Create(create));
    node.run_with_checkpoints(60).await;
    assert_eq!(node.get_metrics().expired_streams.get_value(), 1);
}
