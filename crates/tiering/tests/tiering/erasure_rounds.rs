//! The number of rounds that erasure needs for a backlog.

use std::time::Duration;

use tailwater_tiering::{LifecycleConfig, TieringConfig};
use tailwater_types::{OffsetToken, Operation, StreamId, StreamOffset};

use crate::node::{GROUP, TestNode, build_config};

#[tokio::test(start_paused = true)]
async fn erase_many_trims_of_one_stream_in_few_rounds_with_little_plan_memory() {
    const SEGMENT_COUNT: u64 = 32;
    const TRIMS_PER_SEGMENT: u64 = 50;
    const TRIMMED_BYTES: u64 = SEGMENT_COUNT * TRIMS_PER_SEGMENT;
    let lifecycle = LifecycleConfig {
        compaction_interval: Duration::from_secs(5),
        gc_interval: Duration::from_secs(1),
        gc_grace: Duration::ZERO,
        ..Default::default()
    };
    let mut node =
        TestNode::start(1, TieringConfig { lifecycle, compaction_budget_bytes: 8 << 10, ..build_config() });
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
