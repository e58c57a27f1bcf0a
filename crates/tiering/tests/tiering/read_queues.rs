//! Reads that arrive faster than the object store answers them.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tailwater_tiering::{StoredReadError, TieringConfig};
use tailwater_types::limits::STORED_READ_OVERHEAD_BYTES;
use tailwater_types::{ClientId, GroupId, RequestClass, RequestContext, StreamOffset};
use tokio::time::Instant;

use crate::node::{GROUP, TestNode, build_config};

const REFUSAL: Result<usize, StoredReadError> = Err(StoredReadError::ColdReadsOverloaded);

/// Has no block cache, so each read takes one GET of `latency_ms`.
async fn start_cold_node(config: TieringConfig, stream_bytes: usize, latency_ms: u64) -> TestNode {
    let mut node = TestNode::start(1, TieringConfig { block_cache_bytes: 0, ..config });
    node.append_bytes(stream_bytes);
    node.drain_to_store().await;
    node.verify_page(GROUP, 0, 1).await.unwrap();
    node.store.state.lock().latency = Duration::from_millis(latency_ms);
    node
}

fn build_serial_config() -> TieringConfig {
    TieringConfig { max_concurrent_gets: 1, ..build_config() }
}

fn build_initial_context(client_id: u64) -> RequestContext {
    RequestContext::new(ClientId(client_id), RequestClass::InitialRead)
}

/// Returns the size of the stream's first page, and the read's duration in milliseconds.
async fn time_read(
    node: &TestNode,
    context: RequestContext,
    max_bytes: u32,
) -> (Result<usize, StoredReadError>, u128) {
    let (read, start_time) =
        (node.plan_stored_read(GroupId(0), StreamOffset::ZERO, max_bytes), Instant::now());
    let result = node.reader.read_stored_bytes(GROUP, read, context, Default::default()).await;
    assert!(result.iter().all(|page| node.contents[0].starts_with(&page.data)));
    (result.map(|page| page.data.len()), start_time.elapsed().as_millis())
}

#[tokio::test(start_paused = true)]
async fn wake_waiters_in_order_and_refuse_initial_reads_after_a_second() {
    let node = start_cold_node(build_serial_config(), 100, 400).await;
    let results = join_all((0..4).map(|_| time_read(&node, build_initial_context(1), 100))).await;
    assert_eq!(results, [(Ok(100), 400), (Ok(100), 800), (Ok(100), 1200), (REFUSAL, 1000)]);
}

#[tokio::test(start_paused = true)]
async fn refuse_at_once_while_the_store_is_known_to_be_slow() {
    let node = start_cold_node(build_serial_config(), 100, 2000).await;
    for (latency_ms, expected_results) in
        [(2000, [(Ok(100), 2000), (REFUSAL, 0)]), (10, [(Ok(100), 10), (Ok(100), 20)])]
    {
        node.store.state.lock().latency = Duration::from_millis(latency_ms);
        for _ in 0..40 {
            node.verify_page(GROUP, 0, 100).await.unwrap();
        }
        let results = join_all([1, 2].map(|id| time_read(&node, build_initial_context(id), 100))).await;
        assert_eq!(results, expected_results);
    }
    assert_eq!(node.get_metrics().shed_reads.get_value(), 1);
}

#[tokio::test(start_paused = true)]
async fn let_later_pages_wait_until_their_deadline() {
    let node = start_cold_node(build_serial_config(), 100, 2000).await;
    let context = RequestContext::default().limit_remaining_time(Duration::from_secs(5));
    let results = join_all((0..3).map(|_| time_read(&node, context, 100))).await;
    assert_eq!(results, [(Ok(100), 2000), (Ok(100), 4000), (Err(StoredReadError::Unavailable), 5000)]);
}

#[tokio::test(start_paused = true)]
async fn refuse_later_pages_that_would_start_too_late_to_finish() {
    let node = start_cold_node(build_serial_config(), 100, 2000).await;
    for _ in 0..100 {
        node.verify_page(GROUP, 0, 100).await.unwrap();
    }
    let context = RequestContext::default().limit_remaining_time(Duration::from_secs(9));
    let results = join_all((0..5).map(|_| time_read(&node, context, 100))).await;
    assert_eq!(results[..2], [(Ok(100), 2000), (Ok(100), 4000)]);
    assert_eq!(results[3..], [(REFUSAL, 0); 2]);
}

#[tokio::test(start_paused = true)]
async fn serve_a_client_before_the_backlog_of_another() {
    let node = start_cold_node(build_serial_config(), 100, 100).await;
    let client_ids = std::iter::repeat_n(1, 1000).chain([2]);
    let results = join_all(client_ids.map(|id| time_read(&node, build_initial_context(id), 100))).await;
    assert_eq!(results[999..], [(REFUSAL, 1000), (Ok(100), 300)]);
}

#[tokio::test(start_paused = true)]
async fn refuse_scans_above_their_budget_but_admit_small_reads() {
    let node =
        start_cold_node(TieringConfig { cold_read_bytes: 2 << 20, ..build_config() }, 1 << 20, 1500).await;
    let reads =
        [1 << 20, 1 << 20, 100].map(|max_bytes| time_read(&node, build_initial_context(1), max_bytes));
    assert_eq!(join_all(reads).await, [(Ok(1 << 20), 1500), (REFUSAL, 1000), (Ok(100), 1500)]);
}

#[tokio::test(start_paused = true)]
async fn start_small_cold_reads_at_the_current_rate() {
    let node = start_cold_node(build_config(), 100, 0).await;
    node.context.pacing.small_cold_reads.set_bytes_per_second(10);
    let results = join_all((0..5).map(|id| time_read(&node, build_initial_context(id), 100))).await;
    assert!(results.iter().all(|(result, _)| result.is_ok()), "{results:?}");
    assert!((390..=510).contains(&results[4].1), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn delay_no_cached_reads_for_the_rate_of_small_cold_reads() {
    let mut node = TestNode::start(1, build_config());
    node.append_bytes(100);
    node.drain_to_store().await;
    node.verify_page(GROUP, 0, 100).await.unwrap();
    node.context.pacing.small_cold_reads.set_bytes_per_second(10);
    let results = join_all((0..5).map(|id| time_read(&node, build_initial_context(id), 100))).await;
    assert_eq!((results, node.get_metrics().cold_reads.get_value()), (vec![(Ok(100), 0); 5], 6));
}

#[tokio::test(start_paused = true)]
async fn charge_small_cold_reads_for_a_decompressed_block() {
    // Half of this is for small reads, which leaves room for 8 of them.
    let cold_read_bytes = 2 * 8 * (STORED_READ_OVERHEAD_BYTES + 100);
    let node = start_cold_node(TieringConfig { cold_read_bytes, ..build_config() }, 100, 1500).await;
    let results = join_all((0..20).map(|id| time_read(&node, build_initial_context(id), 100))).await;
    assert_eq!(results.iter().filter(|(result, _)| result.is_ok()).count(), 8, "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn serve_local_pages_beside_waiting_cold_reads_and_report_only_cold_pages() {
    let mut node = start_cold_node(build_serial_config(), 100, 2000).await;
    node.append_bytes(100);
    node.shard.write_checkpoint();
    let (report_count, start_time) = (Cell::new(0), Instant::now());
    let read_page = async |offset| {
        let read = node.plan_stored_read(GROUP, StreamOffset(offset), 100);
        let count_report = || report_count.set(report_count.get() + 1);
        let result = node
            .reader
            .read_stored_bytes(
                GROUP,
                read,
                build_initial_context(1),
                tailwater_tiering::ColdWaitReporter::new(count_report),
            )
            .await;
        (result.is_ok(), start_time.elapsed())
    };
    let results = join_all(std::iter::repeat_n(0, 1000).chain([100]).map(&read_page)).await;
    assert_eq!((results[1000], report_count.get()), ((true, Duration::ZERO), 1000));
}

#[tokio::test(start_paused = true)]
async fn end_a_cold_page_before_local_bytes_that_exceed_their_budget() {
    let mut node = start_cold_node(TieringConfig { local_read_bytes: 1000, ..build_config() }, 100, 0).await;
    node.append_bytes(1000);
    node.shard.write_checkpoint();
    node.append_bytes(10);
    assert_eq!(node.verify_page(GROUP, 0, 500).await, Ok(500));
    assert_eq!(node.verify_page(GROUP, 0, 2000).await, Ok(100));
}

#[tokio::test(start_paused = true)]
async fn start_the_only_read_of_a_client_although_others_hold_the_budget_for_seconds() {
    let node = start_cold_node(build_config(), 100, 2000).await;
    let client_ids = [1, 2].into_iter().cycle().take(500).chain([3]);
    let results = join_all(client_ids.map(|id| time_read(&node, build_initial_context(id), 100))).await;
    assert_eq!(results[499..], [(REFUSAL, 1000), (Ok(100), 2000)]);
}
