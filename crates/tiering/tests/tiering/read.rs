//! Reads and receipt lookups across the tiers.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use tailwater_streams::{Command, Lifecycle, RestoredRun, StreamDescriptor, WriteResult, find_object};
use tailwater_tiering::{ImmediateReader, StoredReadError, StoredReader, TieringConfig};
use tailwater_types::limits::REQUEST_TIMEOUT;
use tailwater_types::{
    Append, BlockingExecutor, ClusterVersion, Expiry, ObjectDescriptor, ObjectKey, Operation, Outcome,
    Priority, ProducerFence, ProducerTuple, ReceiptSummary, RequestContext, RunSummary, SegmentId,
    StreamError, StreamId, StreamName, StreamOffset, UnixMillis,
};
use tokio::time::{Instant, sleep, timeout};

use crate::node::{GROUP, TestNode, build_append, build_config, build_create};

/// Has no block cache, so every read reaches the store.
async fn start_with_objects(object_count: usize, object_bytes: usize) -> TestNode {
    add_objects(
        TestNode::start(1, TieringConfig { block_cache_bytes: 0, ..build_config() }),
        object_count,
        object_bytes,
    )
    .await
}

async fn add_objects(mut node: TestNode, object_count: usize, object_bytes: usize) -> TestNode {
    for _ in 0..object_count {
        node.append_bytes(object_bytes);
        node.drain_to_store().await;
    }
    node
}

#[tokio::test(start_paused = true)]
async fn read_objects_disk_and_memory_in_one_page() {
    let mut node = start_with_objects(3, 100).await;
    node.append_bytes(100);
    node.shard.write_checkpoint();
    node.append_bytes(100);
    for offset in 0..400 {
        assert_eq!(node.verify_page(GROUP, offset, 1000).await, Ok(500 - offset));
        assert_eq!(node.verify_page(GROUP, offset, 7).await, Ok(7));
    }
    let metrics = node.get_metrics();
    assert_eq!((metrics.cold_reads.get_value(), metrics.hot_reads.get_value()), (600, 200));
}

#[tokio::test(start_paused = true)]
async fn need_two_round_trips_for_large_objects_and_one_otherwise() {
    for (object_bytes, expected_round_trips) in [(200_000, [2, 1]), (1000, [1, 1])] {
        let node = start_with_objects(4, object_bytes).await;
        node.store.state.lock().latency = Duration::from_secs(1);
        for expected_count in expected_round_trips {
            let start = Instant::now();
            assert_eq!(node.verify_page(GROUP, 5, 1 << 20).await, Ok(4 * object_bytes - 5));
            assert_eq!(start.elapsed().as_secs(), expected_count, "simulated seconds");
        }
    }
}

/// The hedge delay grows to its limit during these reads.
#[tokio::test(start_paused = true)]
async fn read_from_store_that_is_slower_than_the_first_timeout_of_a_get() {
    let node = start_with_objects(20, 200_000).await;
    node.store.state.lock().latency = Duration::from_secs(3);
    for index in 0..20 {
        assert_eq!(node.verify_page(GROUP, index * 200_000, 100).await, Ok(100), "object {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn end_page_at_object_limit_without_suffix() {
    let mut node = start_with_objects(40, 10).await;
    node.append_bytes(10);
    assert_eq!(node.verify_page(GROUP, 0, 1000).await, Ok(320));
    assert_eq!(node.verify_page(GROUP, 320, 1000).await, Ok(90));
}

#[tokio::test(start_paused = true)]
async fn follow_range_that_moves_after_planning() {
    let mut node = TestNode::start(1, build_config());
    node.append_bytes(100);
    node.shard.write_checkpoint();
    let read = node.plan_stored_read(GROUP, StreamOffset::ZERO, 1000);
    node.drain_to_store().await;
    assert_eq!(
        node.reader
            .read_stored_bytes(GROUP, read.clone(), Default::default(), Default::default())
            .await
            .unwrap()
            .data,
        node.contents[0]
    );
    node.shard.apply_operation(GROUP, Operation::Delete);
    node.drain_to_store().await;
    assert_eq!(
        node.reader.read_stored_bytes(GROUP, read, Default::default(), Default::default()).await,
        Err(StoredReadError::Replan)
    );
}

#[tokio::test(start_paused = true)]
async fn retry_corrupt_response_then_report_it() {
    for object_bytes in [1000, 200_000] {
        let node = start_with_objects(1, object_bytes).await;
        for _ in 0..2 {
            node.store.state.lock().corrupt_get_count = 100;
            assert_eq!(node.verify_page(GROUP, 0, 1 << 20).await, Err(StoredReadError::Corrupt));
            node.store.state.lock().corrupt_get_count = 2;
            assert_eq!(node.verify_page(GROUP, 0, 1 << 20).await, Ok(object_bytes));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refuse_substituted_missing_or_stalled_object() {
    let node = start_with_objects(3, 100).await;
    let paths: Vec<_> = node.store.state.lock().puts.iter().map(|(path, _)| path.clone()).collect();
    node.store.objects.rename(&paths[1], &paths[0]).await.unwrap();
    assert_eq!(node.verify_page(GROUP, 0, 10).await, Err(StoredReadError::Corrupt));
    let result = node.verify_page(GROUP, 100, 10).await;
    assert!(matches!(result, Err(StoredReadError::Missing { replacement_count: 0, .. })), "{result:?}");
    node.store.state.lock().is_stalled = true;
    assert_eq!(node.verify_page(GROUP, 200, 10).await, Err(StoredReadError::Unavailable));
    node.store.state.lock().is_stalled = false;
    assert_eq!(node.verify_page(GROUP, 200, 10).await, Ok(10));
}

#[tokio::test(start_paused = true)]
async fn fail_most_reads_at_once_while_store_is_stalled() {
    let node = start_with_objects(1, 100).await;
    node.store.state.lock().is_stalled = true;
    assert_eq!(node.verify_page(GROUP, 0, 10).await, Err(StoredReadError::Unavailable));
    let read_page = async |_| {
        let start_time = tokio::time::Instant::now();
        (node.verify_page(GROUP, 0, 10).await, start_time.elapsed())
    };
    let results = join_all((0..100).map(&read_page)).await;
    assert!(results.iter().all(|(result, _)| *result == Err(StoredReadError::Unavailable)));
    assert_eq!(results.iter().filter(|(_, duration)| duration.as_millis() > 100).count(), 16);

    node.store.state.lock().is_stalled = false;
    assert_eq!(node.verify_page(GROUP, 0, 10).await, Ok(10));
    assert!(join_all((0..100).map(&read_page)).await.iter().all(|(result, _)| *result == Ok(10)));
}

#[tokio::test(start_paused = true)]
async fn return_original_offset_for_every_earlier_sequence() {
    let mut node = TestNode::start(1, build_config());
    for sequence in 0..400 {
        node.append_bytes(1 + sequence % 50);
        if [99, 199].contains(&sequence) {
            node.drain_to_store().await;
        }
    }
    node.shard.write_checkpoint();
    for (sequence, &expected_offset) in node.end_offsets[0].iter().enumerate() {
        let outcome = match node.send_append(GROUP, sequence as u64, "retry".into()) {
            WriteResult::NeedsReceipt(query) => {
                node.reader.find_receipt(GROUP, query, Default::default()).await.unwrap()
            }
            WriteResult::Outcome(outcome) => outcome,
            WriteResult::NeedsArchive => panic!("no stream is archived"),
        };
        let Outcome::Duplicate(acknowledgement) = outcome else { panic!("unexpected {outcome:?}") };
        assert_eq!(acknowledgement.end.offset, expected_offset, "sequence {sequence}");
    }
    assert_eq!(node.get_metrics().cold_reads.get_value(), 200);
    assert!(node.get_metrics().hot_reads.get_value() > 0);
}

async fn resend_appends(node: &TestNode, sequences: std::ops::Range<usize>) -> Result<(), StoredReadError> {
    let lookups = sequences.map(async |sequence| {
        let result = node.send_append(GROUP, sequence as u64, "retry".into());
        let WriteResult::NeedsReceipt(query) = result else { panic!("unexpected {result:?}") };
        let expected_outcome = query.build_outcome(node.end_offsets[0][sequence]);
        assert_eq!(node.reader.find_receipt(GROUP, query, Default::default()).await?, expected_outcome);
        Ok(())
    });
    join_all(lookups).await.into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn find_receipt_in_store_that_is_slower_than_the_first_timeout_of_a_get() {
    let node = start_with_objects(2, 200_000).await;
    node.store.state.lock().latency = Duration::from_secs(3);
    assert_eq!(resend_appends(&node, 0..1).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn share_searches_and_timeouts_within_resent_batch() {
    let mut node = TestNode::start(1, build_config());
    (0..5000).for_each(|index| node.append_bytes(1 + index % 7));
    node.drain_to_store().await;
    (0..5000).for_each(|index| node.append_bytes(1 + index % 7));
    node.shard.write_checkpoint();

    node.store.state.lock().is_stalled = true;
    let result =
        tokio::time::timeout(2 * build_config().cold_read_timeout, resend_appends(&node, 0..1000)).await;
    assert_eq!(result, Ok(Err(StoredReadError::Unavailable)));
    node.store.state.lock().is_stalled = false;
    // Each batch spans two records.
    for sequences in [1500..2500, 6500..7500] {
        let search_count = node.get_metrics().receipt_searches.get_value();
        resend_appends(&node, sequences).await.unwrap();
        assert_eq!(node.get_metrics().receipt_searches.get_value() - search_count, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn share_one_fetch_between_readers_and_then_use_the_cache() {
    let node = add_objects(TestNode::start(1, build_config()), 1, 200_000).await;
    node.store.state.lock().latency = Duration::from_millis(50);
    let results = join_all((0..100).map(|offset| node.verify_page(GROUP, offset, 100_000))).await;
    assert_eq!(results, [Ok(100_000); 100]);
    node.store.state.lock().is_stalled = true;
    assert_eq!(node.verify_page(GROUP, 70_000, 500).await, Ok(500));
    assert_eq!(node.get_metrics().gets.get_value(), 2, "one GET for the footer and one for the blocks");
}

#[tokio::test(start_paused = true)]
async fn answer_from_hedge_when_the_first_get_hangs() {
    let node = start_with_objects(1, 1000).await;
    node.store.state.lock().is_stalled = true;
    let end_stall = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        node.store.state.lock().is_stalled = false;
    };
    assert_eq!(tokio::join!(node.verify_page(GROUP, 0, 1000), end_stall).0, Ok(1000));
    let metrics = node.get_metrics();
    assert_eq!((metrics.hedged_gets.get_value(), metrics.get_failures.get_value()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn admit_one_page_above_the_whole_budget() {
    let config = TieringConfig { cold_read_bytes: 100, ..build_config() };
    let node = add_objects(TestNode::start(1, config), 1, 1000).await;
    assert_eq!(node.verify_page(GROUP, 0, 1000).await, Ok(1000));
}

#[tokio::test(start_paused = true)]
async fn run_large_receipt_searches_one_after_another() {
    let mut node = TestNode::start(
        1,
        TieringConfig { block_cache_bytes: 0, cold_read_bytes: 1 << 20, ..build_config() },
    );
    let build_append = |index: u64, sequence| {
        let id: String = (1..=8u32)
            .map(|round| {
                format!(
                    "{:016x}",
                    (index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_pow(2 * round + 1)
                )
            })
            .collect();
        let producer = Some(ProducerTuple { id: id[..].into(), epoch: 0, sequence });
        Operation::Append(Append {
            media_type: None,
            data: "x".into(),
            producer,
            stream_sequence: None,
            close: None,
        })
    };
    for (index, sequence) in (0..2000).flat_map(|index| [(index, 0), (index, 1)]) {
        node.shard.apply_operation(GROUP, build_append(index, sequence));
    }
    node.drain_to_store().await;
    let retry_append = async |index| match node.shard.apply_operation(GROUP, build_append(index, 0)) {
        WriteResult::NeedsReceipt(query) => node.reader.find_receipt(GROUP, query, Default::default()).await,
        result => panic!("unexpected {result:?}"),
    };
    retry_append(20).await.unwrap();
    node.store.state.lock().latency = Duration::from_millis(700);
    let results = join_all((0..20).map(&retry_append)).await;
    let refusal_count = results.iter().filter(|result| **result == Err(StoredReadError::Overloaded)).count();
    assert!((10..20).contains(&refusal_count), "{refusal_count} of 20 searches were refused");
    for index in 0..20 {
        let result = retry_append(index).await;
        assert!(
            matches!(&result, Ok(Outcome::Duplicate(ack)) if ack.end.offset.0 == 2 * index + 1),
            "{result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn read_only_small_cached_hot_pages_immediately_and_within_budget() {
    const PAGE_BYTES: usize = 16 << 10;
    let mut node = start_with_objects(1, 100).await;
    let context = node.create_context_with_executor(build_config(), Arc::new(QueueingExecutor::default()));
    let mut served_counts = Vec::new();
    // The memory disk and rows miss for some offsets and commits.
    for index in 0..20 {
        node.append_bytes(PAGE_BYTES);
        node.shard.write_checkpoint();
        node.append_bytes(10);
        let offset = 100 + index * (PAGE_BYTES + 10);
        let expected_bytes = node.verify_page(GROUP, offset, 1 << 20).await.unwrap();
        let plan_read = |offset: usize| node.plan_stored_read(GROUP, StreamOffset(offset as u64), 1 << 20);
        let (read, mut reader) = (plan_read(offset), ImmediateReader::new(&context));
        assert!(reader.try_read_page(GROUP, &plan_read(0)).is_none(), "the page is cold");
        assert!(index < 4 || reader.try_read_page(GROUP, &plan_read(100)).is_none(), "the page is large");
        let pages: Vec<_> = (0..1000).filter_map(|_| reader.try_read_page(GROUP, &read)).collect();
        assert_eq!(expected_bytes, PAGE_BYTES + 10);
        assert!(pages.iter().all(|page| page.data == node.contents[0][offset..]), "offset {offset}");
        served_counts.push(pages.len());
    }
    assert!((10..64).contains(served_counts.iter().max().unwrap()), "{served_counts:?}");
    assert!(served_counts.contains(&0), "{served_counts:?}");
    assert_eq!(context.get_metrics().local_read_failures.get_value(), 0);
}

/// Reads the pages from `offset` to `end_offset` one at a time. Returns the simulated time in units of 100 ms.
async fn scan_range(node: &TestNode, mut offset: usize, end_offset: usize) -> u64 {
    let start_time = Instant::now();
    while offset < end_offset {
        offset += node.verify_page(GROUP, offset, 1_000_000).await.unwrap();
    }
    start_time.elapsed().as_millis() as u64 / 100
}

#[tokio::test(start_paused = true)]
async fn prefetch_ahead_of_a_scan_and_release_an_abandoned_one() {
    const OBJECT_BYTES: usize = 3_000_000;
    let node = start_with_objects(20, OBJECT_BYTES).await;
    node.store.state.lock().latency = Duration::from_millis(100);
    let get_prefetched_bytes = || node.get_metrics().prefetched_bytes.get_value() as usize;
    let run_scans = async {
        scan_range(&node, 0, 2_000_000).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(get_prefetched_bytes(), 0, "a short read is no scan");

        scan_range(&node, 0, 10_000_000).await;
        sleep(Duration::from_secs(3)).await;
        let abandoned_bytes = get_prefetched_bytes();
        assert!((10_000_000..22_000_000).contains(&abandoned_bytes), "{abandoned_bytes} exceed the budget");

        // Without prefetching, 60 pages take at least as many round trips.
        let round_trip_count = scan_range(&node, 0, 20 * OBJECT_BYTES).await;
        assert!(round_trip_count < 25, "{round_trip_count} round trips");

        node.store.state.lock().corrupt_probability = 0.1;
        scan_range(&node, 0, 20 * OBJECT_BYTES).await;
        assert!(node.get_metrics().corrupt_responses.get_value() > 0);
    };
    tokio::select! { () = run_scans => {} () = node.reader.run_prefetches() => {} }
}

/// Holds each task until the test runs it.
#[derive(Default)]
struct QueueingExecutor(Mutex<Vec<(Priority, Task)>>);

type Task = Box<dyn FnOnce() + Send>;

impl BlockingExecutor for QueueingExecutor {
    fn spawn(&self, priority: Priority, task: Task) {
        self.0.lock().push((priority, task));
    }
}

#[tokio::test(start_paused = true)]
async fn bound_decode_tasks_of_expired_reads_and_let_later_reads_wait_for_them() {
    let node = start_with_objects(32, 100).await;
    let executor = Arc::new(QueueingExecutor::default());
    let reader = StoredReader::new(node.create_context_with_executor(build_config(), executor.clone()));
    let read_page = || {
        let read = node.plan_stored_read(GROUP, StreamOffset::ZERO, 1 << 20);
        reader.read_stored_bytes(GROUP, read, RequestContext::default(), Default::default())
    };
    let run_tasks = async |is_due: &dyn Fn(Priority) -> bool| {
        loop {
            let tasks: Vec<_> = executor.0.lock().extract_if(.., |(priority, _)| is_due(*priority)).collect();
            tasks.into_iter().for_each(|(_, task)| task());
            sleep(Duration::from_millis(10)).await;
        }
    };
    let resume_time = Instant::now() + REQUEST_TIMEOUT + 2 * build_config().cold_read_timeout;
    let is_due = |priority| priority != Priority::ColdRead || Instant::now() >= resume_time;
    let send_reads = async {
        let results = join_all((0..20).map(|_| read_page())).await;
        assert!(results.iter().all(|result| matches!(result, Err(StoredReadError::Unavailable))));
        assert_eq!(executor.0.lock().len(), 256, "20 reads have 640 footers to decode");
        assert_eq!(read_page().await.unwrap().data, node.contents[0]);
    };
    tokio::select! { () = send_reads => {} () = run_tasks(&is_due) => {} }
}

#[tokio::test(start_paused = true)]
async fn leave_a_thread_free_beside_receipt_searches_in_local_segments() {
    const PRODUCER_COUNT: usize = 10;
    let node = TestNode::start(1, build_config());
    let append = |index: usize, sequence| {
        let operation = build_append(&format!("producer-{index}"), sequence, "x".into());
        node.shard.apply_operation(GROUP, operation)
    };
    for (index, sequence) in (0..PRODUCER_COUNT).flat_map(|index| [(index, 0), (index, 1)]) {
        append(index, sequence);
    }
    node.shard.write_checkpoint();
    let executor = Arc::new(QueueingExecutor::default());
    let reader = StoredReader::new(node.create_context_with_executor(build_config(), executor.clone()));
    let mut lookups = pin!(join_all((0..PRODUCER_COUNT).map(|index| match append(index, 0) {
        WriteResult::NeedsReceipt(query) => reader.find_receipt(GROUP, query, Default::default()),
        result => panic!("unexpected {result:?}"),
    })));
    let mut task_counts = Vec::new();
    let results = loop {
        if let Ok(results) = timeout(Duration::from_millis(1), &mut lookups).await {
            break results;
        }
        let tasks = std::mem::take(&mut *executor.0.lock());
        task_counts.push(tasks.len());
        tasks.into_iter().for_each(|(_, task)| task());
    };
    // The first tasks only locate the segments.
    assert_eq!(task_counts, [PRODUCER_COUNT, 3, 3, 3, 1]);
    assert!(results.iter().all(|result| matches!(result, Ok(Outcome::Duplicate(_)))), "{results:?}");
}

const SEQUENCE_COUNT: u64 = 20;

fn build_writer_append(epoch: u64, sequence: u64) -> Operation {
    let producer = Some(ProducerTuple { id: "writer".into(), epoch, sequence });
    Operation::Append(Append {
        media_type: None,
        data: "x".into(),
        producer,
        stream_sequence: None,
        close: None,
    })
}

/// Returns the offset in the refusal of a retry.
async fn send_fenced_retry(
    node: &TestNode,
    epoch: u64,
    sequence: u64,
) -> Result<Option<u64>, StoredReadError> {
    let outcome = match node.shard.apply_operation(GROUP, build_writer_append(epoch, sequence)) {
        WriteResult::NeedsReceipt(query) => {
            node.reader.find_receipt(GROUP, query, Default::default()).await?
        }
        WriteResult::Outcome(outcome) => outcome,
        WriteResult::NeedsArchive => panic!("no stream is archived"),
    };
    let Outcome::Rejected(StreamError::StaleEpoch { original_end, .. }) = outcome else {
        panic!("unexpected {outcome:?}")
    };
    Ok(original_end.map(|end| end.offset.0))
}

async fn verify_fenced_retries(node: &TestNode, ended_epoch_count: u64) {
    for (epoch, sequence) in
        (0..ended_epoch_count).flat_map(|epoch| (0..=SEQUENCE_COUNT).map(move |sequence| (epoch, sequence)))
    {
        let expected_offset = (sequence < SEQUENCE_COUNT).then_some(epoch * SEQUENCE_COUNT + sequence + 1);
        let result = send_fenced_retry(node, epoch, sequence).await;
        assert_eq!(result, Ok(expected_offset), "epoch {epoch}, sequence {sequence}");
    }
}

fn fence_writer(node: &TestNode, epoch: u64) {
    node.shard.apply_operation(GROUP, Operation::FenceProducer(ProducerFence { id: "writer".into(), epoch }));
}

/// The first epoch ends before `version` is activated.
async fn assert_fenced_retries_have_offsets(mut node: TestNode, version: ClusterVersion) {
    // The first epoch has a full index page, and receipts in objects, in a checkpoint and in memory.
    for (epoch, sequence) in
        (0..2).flat_map(|epoch| (0..SEQUENCE_COUNT).map(move |sequence| (epoch, sequence)))
    {
        node.shard.apply_operation(GROUP, build_writer_append(epoch, sequence));
        match (epoch, sequence) {
            (0, ..18) => node.drain_to_store().await,
            (0, 18) => node.shard.write_checkpoint(),
            _ => {}
        }
    }
    node.shard.apply_command(GROUP, Command::ActivateVersion(version));
    verify_fenced_retries(&node, 1).await;
    fence_writer(&node, 1);
    verify_fenced_retries(&node, 2).await;
    node.shard.write_checkpoint();
    verify_fenced_retries(&node, 2).await;
    node.drain_to_store().await;
    verify_fenced_retries(&node, 2).await;
}

#[tokio::test(start_paused = true)]
async fn return_original_offset_with_the_refusal_of_a_fenced_retry() {
    assert_fenced_retries_have_offsets(TestNode::start(1, build_config()), ClusterVersion::RELEASE_0_2).await;
}

#[tokio::test(start_paused = true)]
async fn return_offset_of_retry_whose_epoch_ended_under_release_0_1() {
    for version in [ClusterVersion::FIRST_GATED, ClusterVersion::RELEASE_0_4_FINAL] {
        let node = TestNode::start_with_conditions(1, build_config(), false);
        assert_fenced_retries_have_offsets(node, version).await;
    }
}

/// Epoch 0 has no append, and so no page row. Epoch 1 has both.
#[tokio::test(start_paused = true)]
async fn scan_bucket_only_for_epoch_without_index_in_stream_from_before_upgrade() {
    for is_stream_new in [false, true] {
        let mut node = TestNode::start(1, build_config());
        node.shard.apply_command(GROUP, Command::ActivateVersion(ClusterVersion::RELEASE_0_4_FINAL));
        if is_stream_new {
            node.shard.apply_operation(GROUP, Operation::Delete);
            node.shard.apply_operation(GROUP, build_create(Default::default()));
        }
        node.shard.apply_operation(GROUP, build_writer_append(1, 0));
        fence_writer(&node, 1);
        node.drain_to_store().await;
        node.store.state.lock().is_down = true;
        assert_eq!(send_fenced_retry(&node, 1, 1).await, Ok(None));
        assert_eq!(send_fenced_retry(&node, 0, 0).await.ok(), is_stream_new.then_some(None));

        node.store.state.lock().is_down = false;
        sleep(Duration::from_secs(10)).await;
        for sequence in [0, 0, 1] {
            assert_eq!(send_fenced_retry(&node, 0, sequence).await, Ok(None));
        }
        assert_eq!(node.get_metrics().receipt_searches.get_value(), if is_stream_new { 0 } else { 2 });
    }
}

/// Returns the entry that restores the only append of `epoch`.
fn build_restore_run(segment_id: SegmentId, epoch: u64) -> Command {
    let descriptor = StreamDescriptor {
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        lifecycle: Lifecycle { last_append_time: UnixMillis(1_800_000_000_000), ..Lifecycle::default() },
        is_deleted: false,
        attributes: None,
        writer_timeout_seconds: None,
    };
    let end_offset = StreamOffset(epoch + 1);
    let run = RunSummary {
        stream_id: StreamId(100),
        name: StreamName::parse("chat").unwrap(),
        range: StreamOffset(epoch)..end_offset,
        receipts: vec![ReceiptSummary { producer_id: "writer".into(), epoch, sequences: 0..1, end_offset }],
        descriptor: descriptor.encode(),
    };
    Command::RestoreRun(Box::new(RestoredRun { segment_id, run_index: 0, run }))
}

#[tokio::test(start_paused = true)]
async fn report_no_fenced_retry_as_unstored_before_checkpoint_of_restore() {
    for checkpointed_object_count in [0, 1] {
        let mut node = TestNode::start(1, build_config());
        node.drain_to_store().await;
        let first_segment = node.shard.get_status(GROUP).open_segment;
        let first_object = find_object(&node.shard.open_view(), SegmentId(0)).unwrap().unwrap();
        for epoch in 0..3 {
            if epoch == checkpointed_object_count {
                node.shard.write_checkpoint();
            }
            let segment = SegmentId(first_segment.0 + epoch);
            let key = ObjectKey { attempt: first_object.key.attempt + 1 + epoch, ..first_object.key };
            let object =
                ObjectDescriptor { key, first_segment: segment, last_segment: segment, ..first_object };
            assert!(node.shard.apply_command(GROUP, build_restore_run(segment, epoch)));
            assert!(node.shard.apply_command(GROUP, Command::RestoreObject { object, run_count: 1 }));
        }
        node.shard.apply_command(GROUP, Command::FinishRestore { used_epoch_count: 1 });
        assert_eq!(send_fenced_retry(&node, 1, 0).await, Err(StoredReadError::Replan));
    }
}

#[tokio::test(start_paused = true)]
async fn report_no_fenced_retry_as_unstored_if_its_rows_are_removed_before_the_lookup() {
    let mut node = TestNode::start(1, build_config());
    node.append_bytes(1);
    node.drain_to_store().await;
    let fence = ProducerFence { id: "model".into(), epoch: 1 };
    node.shard.apply_operation(GROUP, Operation::FenceProducer(fence));
    let result = node.send_append(GROUP, 0, "retry".into());
    let WriteResult::NeedsReceipt(query) = result else { panic!("unexpected {result:?}") };
    let expected_outcome = query.build_outcome(node.end_offsets[0][0]);
    assert!(matches!(expected_outcome, Outcome::Rejected(StreamError::StaleEpoch { .. })));
    assert_eq!(
        node.reader.find_receipt(GROUP, query.clone(), Default::default()).await,
        Ok(expected_outcome)
    );

    node.shard.apply_operation(GROUP, Operation::Delete);
    node.shard.write_checkpoint();
    assert_eq!(
        node.reader.find_receipt(GROUP, query.clone(), Default::default()).await,
        Err(StoredReadError::Replan)
    );

    // A removed replica has no checkpoint, like this one.
    let empty_node = TestNode::start(1, build_config());
    assert_eq!(
        empty_node.reader.find_receipt(GROUP, query, Default::default()).await,
        Err(StoredReadError::Replan)
    );
}
