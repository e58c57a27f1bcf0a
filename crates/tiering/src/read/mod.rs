//! Reads checkpointed bytes and receipts, from local disk if possible and otherwise from objects.

mod archive;
mod cache;
mod cold;
mod fetch;
mod immediate;
mod local;
mod outage;
mod prefetch;
mod queue;
mod receipts;

use std::cell::Cell;
use std::mem::discriminant;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{FuturesOrdered, TryStreamExt};
use parking_lot::Mutex;
use tailwater_budget::{Budget, Reservation};
use tailwater_streams::{ReceiptQuery, StoredRead};
use tailwater_types::limits::STORED_READ_OVERHEAD_BYTES;
use tailwater_types::{GroupId, ObjectKey, Outcome, Priority, ReadPage, RequestContext};
use tokio::time::{Instant, timeout_at};

use self::cold::ColdReader;
pub use self::immediate::ImmediateReader;
use self::local::{LocalReader, RangePart, Tier};
use self::prefetch::{FetchedBatch, Prefetcher};
use self::queue::{ReadPermit, ReadQueue};
use self::receipts::ReceiptCache;
use crate::{Counter, TieringContext};

/// A page with at least this many cold bytes is taken for part of a scan, and is paced by its size.
const MIN_PACED_BYTES: u64 = 256 << 10;

/// The most work of a read outside the thread pool, in bytes that take as long to decompress.
const MAX_IMMEDIATE_COST_BYTES: usize = 256 << 10;

/// Receipt searches in local segments at a time. They share at least four threads with local reads.
const MAX_LOCAL_SEARCH_COUNT: usize = 3;

/// The reads that may be in the thread pool at a time, for each worker.
const MAX_LOCAL_READS_PER_WORKER: usize = 64;

/// Reads of the row archive's tables hold the memory of cold reads divided by this.
const TABLE_READ_BUDGET_DIVISOR: usize = 4;
/// One page of a listing asks many groups of a node at once.
const MIN_TABLE_READ_BYTES: usize = 2 << 20;

/// Why a stored read has no result, by the caller's next action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum StoredReadError {
    /// The stream or an object has gone since the read was planned. Plan it again.
    #[error("the read plan is outdated")]
    Replan,
    /// The read would wait too long for the disk, or the receipt search for its memory. The client can retry.
    #[error("too many stored reads are waiting")]
    Overloaded,
    /// The read would wait too long for its turn at the object store. The client can retry.
    #[error("too many cold reads are waiting")]
    ColdReadsOverloaded,
    /// The disk or the object store did not answer. The client can retry.
    #[error("stored bytes are unavailable")]
    Unavailable,
    /// The bucket lacks an object of the last checkpoint. Plan again if the applied state has later replacements.
    #[error("object {key:?} is not in the object store")]
    Missing {
        /// The object.
        key: ObjectKey,
        /// The checkpoint's [`tailwater_streams::GroupHeader::count_replacements`].
        replacement_count: u64,
    },
    /// Every copy that this node can read failed verification.
    #[error("stored bytes are corrupt")]
    Corrupt,
    /// A local fragment failed verification, and the checkpoint that was read has no object for it.
    #[error("a local fragment is corrupt")]
    CorruptFragment,
}

/// Tells a job's shard, once, that the job is about to wait for the object store. The job then holds no permit for the
/// local disk. See `journal/cold-waits.md`.
#[derive(Default)]
pub struct ColdWaitReporter<'a>(Cell<Option<Box<dyn FnOnce() + 'a>>>);

impl<'a> ColdWaitReporter<'a> {
    /// Creates a reporter that calls `report`. The default one calls nothing.
    pub fn new(report: impl FnOnce() + 'a) -> Self {
        Self(Cell::new(Some(Box::new(report))))
    }

    fn report_wait(&self) {
        self.0.take().into_iter().for_each(|report| report());
    }
}

/// Executes the reads that a shard cannot answer from memory. Clones share the cache and the limits.
#[derive(Clone)]
pub struct StoredReader {
    context: Arc<TieringContext>,
    cold: Arc<ColdReader>,
    receipts: Arc<Mutex<ReceiptCache>>,
    local_receipt_searches: Arc<tokio::sync::Semaphore>,
    /// Every read that needs the local disk passes this queue. It holds no read that waits for the object store.
    local_reads: Arc<ReadQueue>,
    small_cold_reads: Arc<ReadQueue>,
    scans: Arc<ReadQueue>,
    /// An append to an archived stream waits here, so it must not share a queue with reads of history.
    table_reads: Arc<ReadQueue>,
    /// The local bytes of the pages that wait in those two queues.
    plan_memory: Budget,
    prefetcher: Arc<Prefetcher>,
}

impl StoredReader {
    /// Creates the node's reader.
    pub fn new(context: Arc<TieringContext>) -> Self {
        let config = &context.config;
        // More running reads than GET slots would form a second queue at those.
        let create_cold_queue =
            || ReadQueue::new(config.cold_read_bytes * config.worker_count / 2, config.max_concurrent_gets);
        let scans = create_cold_queue();
        Self {
            cold: Arc::new(ColdReader::new(context.clone())),
            receipts: Arc::new(Mutex::new(ReceiptCache::new(context.config.get_receipt_cache_bytes()))),
            local_receipt_searches: Arc::new(tokio::sync::Semaphore::new(MAX_LOCAL_SEARCH_COUNT)),
            local_reads: ReadQueue::new(
                config.local_read_bytes * config.worker_count,
                MAX_LOCAL_READS_PER_WORKER * config.worker_count,
            ),
            small_cold_reads: create_cold_queue(),
            table_reads: ReadQueue::new(
                MIN_TABLE_READ_BYTES
                    .max(config.cold_read_bytes * config.worker_count / TABLE_READ_BUDGET_DIVISOR),
                config.max_concurrent_gets,
            ),
            prefetcher: Arc::new(Prefetcher::new(scans.get_budget())),
            scans,
            plan_memory: Budget::new(config.local_read_bytes * config.worker_count / 2),
            context,
        }
    }

    /// Returns the bytes of `read.range` followed by `read.suffix`.
    ///
    /// If the range spans more objects than one page may fetch, returns a non-empty prefix of it.
    pub async fn read_stored_bytes(
        &self,
        group: GroupId,
        read: StoredRead,
        request: RequestContext,
        reporter: ColdWaitReporter<'_>,
    ) -> Result<ReadPage, StoredReadError> {
        let data = self
            .read_data(group, &read, request, &reporter)
            .await
            .inspect_err(|&error| self.count_failure(error))?;
        Ok(ReadPage { info: read.info, offset: read.range.start, data })
    }

    /// Returns the answer to a retried append.
    pub async fn find_receipt(
        &self,
        group: GroupId,
        query: ReceiptQuery,
        reporter: ColdWaitReporter<'_>,
    ) -> Result<Outcome, StoredReadError> {
        if let Some(refusal) = query.build_refusal(None) {
            let local_query = query.clone();
            // The receipt was not in memory, so a checkpoint has it if the append is stored.
            if !self
                .read_stream_rows(group, &query.name, &reporter, move |local| local.has_receipt(&local_query))
                .await?
            {
                return Ok(refusal);
            }
        }
        let result = self
            .find_end_offset(group, &query, &reporter)
            .await
            .inspect_err(|&error| self.count_failure(error));
        let Some((end_offset, is_cold)) = result? else {
            return query.build_refusal(None).ok_or(StoredReadError::Replan);
        };
        self.get_read_counter(is_cold).add(1);
        Ok(query.build_outcome(end_offset))
    }

    async fn read_data(
        &self,
        group: GroupId,
        read: &StoredRead,
        request: RequestContext,
        reporter: &ColdWaitReporter<'_>,
    ) -> Result<Bytes, StoredReadError> {
        let deadline = Instant::now() + request.get_remaining_time();
        let memory_bytes = (read.range.end - read.range.start) as usize + STORED_READ_OVERHEAD_BYTES;
        let cold_parts = LocalReader::try_read_range(&self.context, group, read, Tier::Cold, &mut {
            MAX_IMMEDIATE_COST_BYTES
        });
        let (parts, local_permit) = match cold_parts {
            Some(parts) => (parts, None),
            None => {
                let acquire_permit = async || {
                    let waiter = self
                        .local_reads
                        .add_waiter(request, memory_bytes)
                        .ok_or(StoredReadError::Overloaded)?;
                    waiter.wait_for_permit().await.ok_or(StoredReadError::Overloaded)
                };
                let (name, stream_id, range) = (read.name.clone(), read.info.stream_id, read.range.clone());
                let read_range =
                    move |local: LocalReader<'_>| local.read_range(&name, stream_id, range.clone());
                let (parts, local_permit) = self
                    .read_rows_with_permit(
                        group,
                        &read.name,
                        read.lookup.as_deref(),
                        reporter,
                        acquire_permit,
                        read_range,
                    )
                    .await?;
                (parts, Some(local_permit))
            }
        };
        let (parts, plan_memory) = self.limit_plan_memory(parts);
        let cold_byte_count: u64 = parts.iter().map(RangePart::get_cold_byte_count).sum();
        if cold_byte_count == 0 {
            self.context.metrics.hot_reads.add(1);
            return self.join_parts(group, read, parts, &[]).await;
        }
        drop(local_permit);
        let read_cold_page = async {
            let _permit = (self.admit_cold_read(request, memory_bytes, cold_byte_count, reporter).await)
                .ok_or(StoredReadError::ColdReadsOverloaded)?;
            drop(plan_memory);
            let is_scan = cold_byte_count >= MIN_PACED_BYTES;
            if !is_scan && !self.are_parts_cached(group, read, &parts) {
                self.context.pacing.small_cold_reads.wait_for_turn(1).await;
            }
            let batches = self.prefetcher.take_batches(group, read, request.client_id, is_scan).await;
            self.join_parts(group, read, parts, &batches).await
        };
        let result = timeout_at(deadline, read_cold_page).await.unwrap_or(Err(StoredReadError::Unavailable));
        result.inspect(|_| self.context.metrics.cold_reads.add(1))
    }

    /// Reserves the local bytes in `parts`. Without memory for them, the page ends where its tier changes.
    fn limit_plan_memory(&self, mut parts: Vec<RangePart>) -> (Vec<RangePart>, Option<Reservation>) {
        let reservation =
            self.plan_memory.try_reserve_bytes(parts.iter().map(RangePart::get_hot_byte_count).sum());
        if reservation.is_none() {
            let is_same_tier = |pair: &&[RangePart]| discriminant(&pair[0]) == discriminant(&pair[1]);
            parts.truncate(1 + parts.windows(2).take_while(is_same_tier).count());
        }
        (parts, reservation)
    }

    async fn admit_cold_read(
        &self,
        request: RequestContext,
        memory_bytes: usize,
        cold_byte_count: u64,
        reporter: &ColdWaitReporter<'_>,
    ) -> Option<ReadPermit> {
        let is_scan = cold_byte_count >= MIN_PACED_BYTES;
        let queue = if is_scan { &self.scans } else { &self.small_cold_reads };
        let waiter = queue.add_waiter(request, memory_bytes)?;
        reporter.report_wait();
        let permit = waiter.wait_for_permit().await?;
        if is_scan {
            self.context.pacing.scans.wait_for_turn(cold_byte_count).await;
        }
        Some(permit)
    }

    fn are_parts_cached(&self, group: GroupId, read: &StoredRead, parts: &[RangePart]) -> bool {
        parts.iter().all(|part| match part {
            RangePart::Hot(_) => true,
            RangePart::Cold { object, range } => {
                self.cold.is_range_cached(group, object.key, read.info.stream_id, range.clone())
            }
        })
    }

    /// Fetches the cold `parts`, and returns the bytes of all.
    async fn join_parts(
        &self,
        group: GroupId,
        read: &StoredRead,
        parts: Vec<RangePart>,
        batches: &[Arc<FetchedBatch>],
    ) -> Result<Bytes, StoredReadError> {
        let stream_id = read.info.stream_id;
        let fetches = parts.into_iter().map(|part| async move {
            match part {
                RangePart::Hot(data) => Ok(data),
                RangePart::Cold { object, range } => {
                    self.cold.read_range(group, object, stream_id, range, batches).await
                }
            }
        });
        Ok(join_chunks(read, fetches.collect::<FuturesOrdered<_>>().try_collect().await?))
    }

    /// Runs `task` off the worker, on one view of the group's last checkpoint.
    async fn read_local<T: Send + 'static>(
        &self,
        group: GroupId,
        task: impl FnOnce(LocalReader<'_>) -> T + Send + 'static,
    ) -> T {
        let context = self.context.clone();
        self.context
            .executor
            .run_unless_dropped(Priority::Foreground, move || task(LocalReader::open(&context, group)))
            .await
    }

    fn get_read_counter(&self, is_cold: bool) -> &Counter {
        if is_cold { &self.context.metrics.cold_reads } else { &self.context.metrics.hot_reads }
    }

    fn count_failure(&self, error: StoredReadError) {
        let metrics = &self.context.metrics;
        match error {
            StoredReadError::Replan => {}
            StoredReadError::Overloaded | StoredReadError::ColdReadsOverloaded => metrics.shed_reads.add(1),
            _ => metrics.read_failures.add(1),
        }
    }
}

/// Concatenates the `chunks` of a prefix of `read.range`, and `read.suffix` if they are all of it.
fn join_chunks(read: &StoredRead, mut chunks: Vec<Bytes>) -> Bytes {
    let byte_count: u64 = chunks.iter().map(|chunk| chunk.len() as u64).sum();
    if read.range.start + byte_count == read.range.end && !read.suffix.is_empty() {
        chunks.push(read.suffix.clone());
    }
    concatenate_chunks(chunks)
}

/// Does not copy a single chunk.
fn concatenate_chunks(mut chunks: Vec<Bytes>) -> Bytes {
    if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() }
}
