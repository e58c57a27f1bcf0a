//! Reads checkpointed bytes and receipts, from local disk if possible and otherwise from objects.

mod cache;
mod cold;
mod fetch;
mod local;
mod outage;
mod receipts;

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{FuturesOrdered, TryStreamExt};
use parking_lot::Mutex;
use tailwater_budget::Budget;
use tailwater_streams::{ReceiptQuery, StoredRead};
use tailwater_types::limits::STORED_READ_OVERHEAD_BYTES;
use tailwater_types::{GroupId, Outcome, Priority, ReadPage};

use self::cold::ColdReader;
use self::local::{LocalReader, RangePart};
use self::receipts::ReceiptCache;
use crate::budget::RateLimit;
use crate::{Counter, TieringContext};

/// A page with at least this many cold bytes is taken for part of a scan, and is paced.
const MIN_PACED_BYTES: u64 = 256 << 10;

/// Receipt searches in local segments at a time. They share at least four threads with row loads.
const MAX_LOCAL_SEARCH_COUNT: usize = 3;

/// Why a stored read has no result, by the caller's next action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum StoredReadError {
    /// The stream or an object has gone since the read was planned. Plan it again.
    #[error("the read plan is outdated")]
    Replan,
    /// The read has exceeded a limit of this node. Repeat it soon.
    #[error("too many cold reads are in progress")]
    Overloaded,
    /// The disk or the object store did not answer. The client can retry.
    #[error("stored bytes are unavailable")]
    Unavailable,
    /// Every copy that this node can read failed verification.
    #[error("stored bytes are corrupt")]
    Corrupt,
    /// A local fragment failed verification, and the checkpoint that was read has no object for it.
    #[error("a local fragment is corrupt")]
    CorruptFragment,
}

/// Executes the reads that a shard cannot answer from memory. Clones share the cache and the limits.
#[derive(Clone)]
pub struct StoredReader {
    context: Arc<TieringContext>,
    cold: Arc<ColdReader>,
    receipts: Arc<Mutex<ReceiptCache>>,
    local_receipt_searches: Arc<tokio::sync::Semaphore>,
    /// For each worker, the memory of small cold reads and that of scans.
    cold_memory: Arc<[[Budget; 2]]>,
    scan_rate: Arc<RateLimit>,
}

impl StoredReader {
    /// Creates the node's reader.
    pub fn new(context: Arc<TieringContext>) -> Self {
        let create_budget = |_| Budget::new(context.config.cold_read_bytes / 2);
        Self {
            cold: Arc::new(ColdReader::new(context.clone())),
            receipts: Arc::new(Mutex::new(ReceiptCache::new(context.config.get_receipt_cache_bytes()))),
            local_receipt_searches: Arc::new(tokio::sync::Semaphore::new(MAX_LOCAL_SEARCH_COUNT)),
            cold_memory: (0..context.config.worker_count)
                .map(|_| std::array::from_fn(create_budget))
                .collect(),
            scan_rate: Arc::new(RateLimit::new(context.config.scan_bytes_per_second)),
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
    ) -> Result<ReadPage, StoredReadError> {
        let data = self.read_data(group, &read).await.inspect_err(|&error| self.count_failure(error))?;
        Ok(ReadPage { info: read.info, offset: read.range.start, data })
    }

    /// Returns the answer to a retried append.
    pub async fn find_receipt(
        &self,
        group: GroupId,
        query: ReceiptQuery,
    ) -> Result<Outcome, StoredReadError> {
        if let Some(refusal) = query.build_refusal(None) {
            let local_query = query.clone();
            // The receipt was not in memory, so a checkpoint has it if the append is stored.
            if !self.read_local(group, move |local| local.has_receipt(&local_query)).await? {
                return Ok(refusal);
            }
        }
        let (end_offset, is_cold) =
            self.find_end_offset(group, &query).await.inspect_err(|&error| self.count_failure(error))?;
        self.get_read_counter(is_cold).add(1);
        Ok(query.build_outcome(end_offset))
    }

    async fn read_data(&self, group: GroupId, read: &StoredRead) -> Result<Bytes, StoredReadError> {
        let (name, stream_id, range) = (read.name.clone(), read.info.stream_id, read.range.clone());
        let parts = self.read_local(group, move |local| local.read_range(&name, stream_id, range)).await?;
        let cold_byte_count: u64 = parts.iter().map(RangePart::get_cold_byte_count).sum();
        let is_cold = cold_byte_count > 0;
        let page_bytes = if is_cold {
            (read.range.end - read.range.start) as usize + STORED_READ_OVERHEAD_BYTES
        } else {
            0
        };
        let is_scan = cold_byte_count >= MIN_PACED_BYTES;
        let memory =
            &self.cold_memory[usize::from(group.get_worker(self.cold_memory.len()))][usize::from(is_scan)];
        let _reservation = memory
            .try_reserve_bytes(page_bytes.min(memory.get_capacity_bytes()))
            .ok_or(StoredReadError::Overloaded)?;
        if is_scan {
            self.scan_rate.wait_for_bytes(cold_byte_count).await;
        }
        let fetches = parts.into_iter().map(|part| async move {
            match part {
                RangePart::Hot(data) => Ok(data),
                RangePart::Cold { object, range } => {
                    self.cold.read_range(group, object, stream_id, range).await
                }
            }
        });
        let mut chunks: Vec<Bytes> = fetches.collect::<FuturesOrdered<_>>().try_collect().await?;
        let byte_count: u64 = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        if read.range.start + byte_count == read.range.end && !read.suffix.is_empty() {
            chunks.push(read.suffix.clone());
        }
        self.get_read_counter(is_cold).add(1);
        Ok(if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() })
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
            .run(Priority::Foreground, move || task(LocalReader::open(&context, group)))
            .await
    }

    fn get_read_counter(&self, is_cold: bool) -> &Counter {
        if is_cold { &self.context.metrics.cold_reads } else { &self.context.metrics.hot_reads }
    }

    fn count_failure(&self, error: StoredReadError) {
        self.context
            .metrics
            .read_failures
            .add(u64::from(!matches!(error, StoredReadError::Replan | StoredReadError::Overloaded)));
    }
}
