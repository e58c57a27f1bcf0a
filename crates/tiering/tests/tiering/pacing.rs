//! Uploads and merges at the rates that the node's pacer sets.

use std::time::Duration;

use tailwater_tiering::{LifecycleConfig, TieringConfig};
use tailwater_types::Operation;

use crate::node::{TestNode, build_config, build_create};

const SEGMENT_BYTES: usize = 200_000;

/// Returns the bytes that are uploaded in the next `milliseconds`.
async fn count_uploaded_bytes(node: &mut TestNode, milliseconds: u64) -> u64 {
    let earlier_bytes = node.get_metrics().uploaded_bytes.get_value();
    node.run_for(milliseconds).await;
    node.get_metrics().uploaded_bytes.get_value() - earlier_bytes
}

#[tokio::test(start_paused = true)]
async fn upload_a_backlog_in_small_objects_at_the_current_rate() {
    let mut node = TestNode::start(8, build_config());
    node.context.pacing.backlog_uploads.set_bytes_per_second(500_000);
    node.store.state.lock().is_down = true;
    for _ in 0..30 {
        node.append_bytes(SEGMENT_BYTES);
        node.run_with_checkpoints(1).await;
    }
    node.store.state.lock().is_down = false;
    for _ in 0..4 {
        let byte_count = count_uploaded_bytes(&mut node, 10_000).await;
        assert!((4_000_000..6_000_000).contains(&byte_count), "{byte_count} bytes in 10 s");
    }
    assert!(node.store.state.lock().puts.iter().all(|(_, byte_count)| *byte_count < 4 * SEGMENT_BYTES));

    node.context.pacing.backlog_uploads.set_bytes_per_second(1);
    assert_eq!(count_uploaded_bytes(&mut node, 10_000).await, 0);
    node.context.pacing.backlog_uploads.set_bytes_per_second(u64::MAX);
    node.drain_to_store().await;
    node.verify_streams().await;
}

#[tokio::test(start_paused = true)]
async fn delay_merges_but_neither_punctual_uploads_nor_erasure() {
    let lifecycle = LifecycleConfig {
        compaction_interval: Duration::from_secs(2),
        erasure_deadline: Duration::from_secs(40),
        ..Default::default()
    };
    let mut node = TestNode::start(8, TieringConfig { lifecycle, ..build_config() });
    node.context.pacing.backlog_uploads.set_bytes_per_second(1);
    node.context.pacing.rewrites.set_bytes_per_second(1);
    node.shard.apply_named_operation("private", build_create("secret".into()));
    for _ in 0..2 {
        node.append_bytes(1000);
        node.drain_to_store().await;
    }
    node.shard.apply_named_operation("private", Operation::Delete);
    node.run_with_checkpoints(40).await;
    let metrics = node.get_metrics();
    // The first merge does not wait, and the erasure merges its own inputs.
    assert_eq!((metrics.merges.get_value(), metrics.erasure_rounds.get_value()), (2, 1));

    node.context.pacing.rewrites.set_bytes_per_second(u64::MAX);
    node.run_with_checkpoints(10).await;
    assert!(node.get_metrics().merges.get_value() >= 7);
}

/// The minimum rate of a backlog is a multiple of the ingest, and limits compressed bytes.
#[tokio::test(start_paused = true)]
async fn count_the_ingest_in_compressed_bytes() {
    let mut node = TestNode::start(8, build_config());
    let mut ingested_totals = Vec::new();
    for name in ["first", "second"] {
        node.run_for(1000).await;
        node.shard.apply_named_operation(name, build_create("token ".repeat(1000).into()));
        node.drain_to_store().await;
        ingested_totals.push(node.context.pacing.ingested_bytes.get_value());
    }
    assert!(ingested_totals[0] >= 6000, "{ingested_totals:?}");
    assert!((1..600).contains(&(ingested_totals[1] - ingested_totals[0])), "{ingested_totals:?}");
}
