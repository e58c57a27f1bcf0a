//! Verified reads from one object, in at most two round trips: the footer, then the blocks.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, TryStreamExt};
use parking_lot::Mutex;
use tailwater_archive::BlockEntry;
use tailwater_budget::{Budget, Reservation};
use tailwater_segment::{BlockSpan, Footer, SegmentError};
use tailwater_streams::ReceiptQuery;
use tailwater_types::{GroupId, ObjectDescriptor, ObjectKey, Priority, ReceiptRun, StreamId, StreamOffset};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::cache::Cache;
use super::concatenate_chunks;
use super::fetch::{FetchError, Fetcher, ObjectRange};
use super::local::LocalReader;
use super::outage::OutageDetector;
use super::prefetch::{FetchedBatch, FetchedRange, join_ranges};
use crate::archive::Chunk;
use crate::backoff::Backoff;
use crate::transfer::decode_footer;
use crate::{StoredReadError, TieringContext};

/// An object of at most this size is fetched together with its footer, which saves a round trip.
const WHOLE_OBJECT_BYTES: u64 = 128 << 10;
/// A receipt search in more compressed bytes than this waits for [`ColdReader::receipt_scans`].
const MAX_SMALL_SCAN_BYTES: u64 = 64 << 10;
/// Those searches hold at most the memory of cold reads divided by this.
const SCAN_BUDGET_DIVISOR: usize = 8;
/// They wait for the timeout of a lookup divided by this, so that one that starts also has time to finish.
const SCAN_WAIT_DIVISOR: u32 = 4;
/// The most decoding tasks in the thread pool, where they run even if their read has ended. Others wait in their read.
const MAX_DECODE_TASK_COUNT: usize = 256;
const MAX_GET_ATTEMPTS: u32 = 6;
/// The first attempt's timeout. Each later attempt has this much more.
const GET_TIMEOUT: Duration = Duration::from_millis(2500);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// An object whose footer has been verified against the manifest.
struct OpenObject {
    group: GroupId,
    descriptor: ObjectDescriptor,
    footer: Arc<Footer>,
    /// The whole object, unverified, if it was fetched with the footer.
    whole_object: Option<FetchedRange>,
}

impl OpenObject {
    fn report_missing_content(&self) -> StoredReadError {
        let Self { group, descriptor, .. } = self;
        tracing::error!(%group, ?descriptor, "object lacks content that the index refers to");
        StoredReadError::Corrupt
    }
}

/// Holds the limits and the cache that all cold reads of a node share.
pub(super) struct ColdReader {
    context: Arc<TieringContext>,
    footers: Mutex<Cache<(GroupId, ObjectKey), Arc<Footer>>>,
    /// Compressed blocks, by their offset in the object.
    blocks: Mutex<Cache<(GroupId, ObjectKey, u64), Bytes>>,
    fetcher: Arc<Fetcher>,
    backoff: Backoff,
    outage: OutageDetector,
    /// Bounds the bytes that receipt searches queue for decoding, ahead of every cold read.
    receipt_scans: Budget,
    decode_slots: Arc<Semaphore>,
}

impl ColdReader {
    pub fn new(context: Arc<TieringContext>) -> Self {
        let config = &context.config;
        Self {
            footers: Mutex::new(Cache::new(config.footer_cache_bytes)),
            blocks: Mutex::new(Cache::new(config.block_cache_bytes - config.get_receipt_cache_bytes())),
            fetcher: Fetcher::new(context.clone()),
            backoff: Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, config.seed),
            outage: OutageDetector::default(),
            receipt_scans: Budget::new((config.cold_read_bytes / SCAN_BUDGET_DIVISOR).max(1)),
            decode_slots: Arc::new(Semaphore::new(MAX_DECODE_TASK_COUNT)),
            context,
        }
    }

    /// Returns exactly the bytes of `range`, which the index places in this object.
    pub async fn read_range(
        &self,
        group: GroupId,
        descriptor: ObjectDescriptor,
        stream_id: StreamId,
        range: Range<StreamOffset>,
        batches: &[Arc<FetchedBatch>],
    ) -> Result<Bytes, StoredReadError> {
        let object = self.open_object(group, descriptor).await?;
        let span = object.footer.find_blocks(stream_id, range.clone());
        let span = span.ok_or_else(|| object.report_missing_content())?;
        let decode = move |footer: &Footer, span: &BlockSpan, span_bytes: &[u8]| {
            let mut data = Vec::with_capacity((range.end - range.start) as usize);
            let end_offset = footer.copy_range(span, span_bytes, stream_id, range.clone(), &mut data)?;
            Ok((end_offset == range.end).then(|| data.into()))
        };
        self.read_blocks(&object, span, batches, decode).await?.ok_or_else(|| object.report_missing_content())
    }

    /// Returns whether [`Self::read_range`] now needs no GET.
    pub fn is_range_cached(
        &self,
        group: GroupId,
        key: ObjectKey,
        stream_id: StreamId,
        range: Range<StreamOffset>,
    ) -> bool {
        let Some(footer) = self.footers.lock().get((group, key)) else { return false };
        footer.find_blocks(stream_id, range).is_some_and(|span| {
            let mut cache = self.blocks.lock();
            footer.iter_block_ranges(&span).all(|range| cache.get((group, key, range.start)).is_some())
        })
    }

    /// Returns the blocks of `range`, unless the footer is unavailable.
    pub async fn locate_blocks(
        &self,
        group: GroupId,
        descriptor: ObjectDescriptor,
        stream_id: StreamId,
        range: Range<StreamOffset>,
    ) -> Option<ObjectRange> {
        let span = self.open_object(group, descriptor).await.ok()?.footer.find_blocks(stream_id, range)?;
        Some(ObjectRange { group, key: descriptor.key, byte_range: span.byte_range })
    }

    /// Returns the run with a receipt, which the index places in this object.
    pub async fn find_receipt(
        &self,
        group: GroupId,
        descriptor: ObjectDescriptor,
        query: &ReceiptQuery,
    ) -> Result<ReceiptRun, StoredReadError> {
        let object = self.open_object(group, descriptor).await?;
        self.search_receipt_blocks(&object, query).await?.ok_or_else(|| object.report_missing_content())
    }

    /// Like [`Self::find_receipt`], for an object that need not have the receipt.
    pub async fn search_for_receipt(
        &self,
        group: GroupId,
        descriptor: ObjectDescriptor,
        query: &ReceiptQuery,
    ) -> Result<Option<ReceiptRun>, StoredReadError> {
        self.search_receipt_blocks(&self.open_object(group, descriptor).await?, query).await
    }

    async fn search_receipt_blocks(
        &self,
        object: &OpenObject,
        query: &ReceiptQuery,
    ) -> Result<Option<ReceiptRun>, StoredReadError> {
        let spans = object.footer.find_receipt_blocks(query.stream_id);
        let _reservation = self.admit_receipt_scan(&spans).await?;
        let mut lookups = FuturesUnordered::new();
        for span in spans {
            let (stream_id, producer) = (query.stream_id, query.producer.clone());
            let decode = move |footer: &Footer, span: &BlockSpan, span_bytes: &[u8]| {
                footer.find_receipt(span, span_bytes, stream_id, &producer)
            };
            lookups.push(self.read_blocks(object, span, &[], decode));
        }
        while let Some(receipts) = lookups.try_next().await? {
            if receipts.is_some() {
                return Ok(receipts);
            }
        }
        Ok(None)
    }

    async fn admit_receipt_scan(&self, spans: &[BlockSpan]) -> Result<Option<Reservation>, StoredReadError> {
        let byte_count: u64 = spans.iter().map(|span| span.byte_range.end - span.byte_range.start).sum();
        if byte_count <= MAX_SMALL_SCAN_BYTES {
            return Ok(None);
        }
        let max_wait = self.context.config.cold_read_timeout / SCAN_WAIT_DIVISOR;
        let reservation = timeout(max_wait, self.receipt_scans.reserve_bytes(byte_count as usize)).await;
        reservation.map(Some).map_err(|_| StoredReadError::Overloaded)
    }

    async fn open_object(
        &self,
        group: GroupId,
        descriptor: ObjectDescriptor,
    ) -> Result<OpenObject, StoredReadError> {
        let cached_footer = self.footers.lock().get((group, descriptor.key));
        if let Some(footer) = cached_footer {
            return Ok(OpenObject { group, descriptor, footer, whole_object: None });
        }
        let ObjectDescriptor { byte_count, footer_byte_count, .. } = descriptor;
        let is_small = byte_count <= WHOLE_OBJECT_BYTES;
        let start = if is_small { 0 } else { byte_count.saturating_sub(footer_byte_count.into()) };
        let decode = move |suffix: Bytes| Ok((decode_footer(group, &descriptor, &suffix)?, suffix));
        let (footer, suffix) = self.fetch_verified(group, descriptor, start..byte_count, decode).await?;
        let footer = Arc::new(footer);
        self.footers.lock().insert((group, descriptor.key), footer.clone(), footer.get_memory_bytes());
        let whole_object =
            is_small.then_some(FetchedRange { key: descriptor.key, start_offset: 0, bytes: suffix });
        Ok(OpenObject { group, descriptor, footer, whole_object })
    }

    /// Decodes `span` from memory if possible, and otherwise fetches and caches it.
    async fn read_blocks<T: Send + 'static>(
        &self,
        object: &OpenObject,
        span: BlockSpan,
        batches: &[Arc<FetchedBatch>],
        decode: impl Fn(&Footer, &BlockSpan, &[u8]) -> Result<T, SegmentError> + Clone + Send + 'static,
    ) -> Result<T, StoredReadError> {
        let (footer, decoded_span) = (object.footer.clone(), span.clone());
        let decode =
            move |bytes: Bytes| Ok::<_, SegmentError>((decode(&footer, &decoded_span, &bytes)?, bytes));
        if let Some(bytes) = self.find_cached_span(object, &span)
            && let Ok((value, _)) = self.decode_response(bytes, decode.clone()).await
        {
            self.context.metrics.block_cache_hits.add(1);
            return Ok(value);
        }
        let byte_range = span.byte_range.clone();
        let fetched_ranges = batches.iter().flat_map(|batch| &batch.ranges).chain(&object.whole_object);
        if let Some(bytes) = join_ranges(fetched_ranges, object.descriptor.key, &byte_range)
            && let Ok((value, bytes)) = self.decode_response(bytes, decode.clone()).await
        {
            // A scan would evict the blocks of all other streams.
            if batches.is_empty() {
                self.cache_span(object, &span, &bytes);
            }
            return Ok(value);
        }
        let (value, bytes) = self.fetch_verified(object.group, object.descriptor, byte_range, decode).await?;
        self.cache_span(object, &span, &bytes);
        Ok(value)
    }

    /// Returns the bytes of `span` if all of its blocks are cached.
    fn find_cached_span(&self, object: &OpenObject, span: &BlockSpan) -> Option<Bytes> {
        let mut cache = self.blocks.lock();
        let find_block = |range: Range<u64>| cache.get((object.group, object.descriptor.key, range.start));
        let blocks: Vec<_> = object.footer.iter_block_ranges(span).map(find_block).collect::<Option<_>>()?;
        drop(cache);
        Some(concatenate_chunks(blocks))
    }

    /// Copies each block, so that an entry does not keep the whole response allocated.
    fn cache_span(&self, object: &OpenObject, span: &BlockSpan, verified_bytes: &[u8]) {
        let get_index = |offset| (offset - span.byte_range.start) as usize;
        for range in object.footer.iter_block_ranges(span) {
            let block = &verified_bytes[get_index(range.start)..get_index(range.end)];
            let key = (object.group, object.descriptor.key, range.start);
            self.blocks.lock().insert(key, Bytes::copy_from_slice(block), block.len());
        }
    }

    /// Returns the verified bytes of a block of the table `key`, if they are in memory.
    pub fn find_cached_block(&self, group: GroupId, key: ObjectKey, block: &BlockEntry) -> Option<Bytes> {
        let bytes = self.blocks.lock().get((group, key, block.get_byte_range().start));
        bytes.inspect(|_| self.context.metrics.block_cache_hits.add(1))
    }

    /// Fetches, verifies and caches a chunk of a table. Returns `None` if the bucket lacks the table.
    pub async fn fetch_chunk(&self, group: GroupId, chunk: &Chunk) -> Result<Option<Bytes>, StoredReadError> {
        let (key, task_chunk) = (chunk.table.key, chunk.clone());
        let range = ObjectRange { group, key, byte_range: chunk.get_byte_range() };
        let bytes = self.fetch_existing(&range, move |bytes| task_chunk.verify_bytes(bytes)).await?;
        for (block, bytes) in bytes.iter().flat_map(|bytes| chunk.split_bytes(bytes)) {
            let id = (group, key, block.get_byte_range().start);
            self.blocks.lock().insert(id, Bytes::copy_from_slice(&bytes), bytes.len());
        }
        Ok(bytes)
    }

    /// Like [`Self::fetch_existing`] for an object of the manifest.
    async fn fetch_verified<T: Send + 'static>(
        &self,
        group: GroupId,
        descriptor: ObjectDescriptor,
        byte_range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T, SegmentError> + Clone + Send + 'static,
    ) -> Result<T, StoredReadError> {
        match self.fetch_existing(&ObjectRange { group, key: descriptor.key, byte_range }, decode).await? {
            Some(value) => Ok(value),
            None => Err(self.classify_missing_object(group, descriptor).await),
        }
    }

    /// Fetches `range` until `decode` accepts it, or the object is not found. Reports corruption only if several responses
    /// failed verification, because one can be corrupt in transit.
    ///
    /// `cold_read_timeout` does not interrupt the decoding. Under overload, every read would otherwise end just when
    /// its turn comes.
    async fn fetch_existing<T: Send + 'static, E: Display + Send + 'static>(
        &self,
        range: &ObjectRange,
        decode: impl Fn(Bytes) -> Result<T, E> + Clone + Send + 'static,
    ) -> Result<Option<T>, StoredReadError> {
        let deadline = Instant::now() + self.context.config.cold_read_timeout;
        let mut segment_errors = Vec::new();
        for attempt in 1..=MAX_GET_ATTEMPTS {
            let fetch = async {
                if attempt > 1 {
                    sleep(self.backoff.draw_delay(attempt - 1)).await;
                }
                self.fetch_once(range, attempt).await
            };
            match timeout_at(deadline, fetch).await.unwrap_or(Err(StoredReadError::Unavailable))? {
                Ok(bytes) => match self.decode_response(bytes, decode.clone()).await {
                    Ok(value) => return Ok(Some(value)),
                    Err(error) => segment_errors.push(error),
                },
                Err(FetchError::NotFound) => return Ok(None),
                Err(FetchError::Failed) => {}
            }
        }
        if segment_errors.len() < MAX_GET_ATTEMPTS as usize / 2 {
            return Err(StoredReadError::Unavailable);
        }
        tracing::error!(?range, error = %segment_errors[0], "object is corrupt");
        Err(StoredReadError::Corrupt)
    }

    /// Returns unverified bytes. `attempt` counts from one, and the outer error is the refusal during an outage.
    pub async fn fetch_once(
        &self,
        range: &ObjectRange,
        attempt: u32,
    ) -> Result<Result<Bytes, FetchError>, StoredReadError> {
        let _probe = self.outage.admit_get()?;
        let result = self.fetcher.fetch_range(range, GET_TIMEOUT * attempt).await;
        self.outage.record_get(!matches!(result, Err(FetchError::Failed)));
        Ok(result)
    }

    async fn decode_response<T: Send + 'static, E: Send + 'static>(
        &self,
        bytes: Bytes,
        decode: impl FnOnce(Bytes) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let slot = self.decode_slots.clone().acquire_owned().await.expect("the semaphore is never closed");
        let task = move || {
            let _slot = slot;
            decode(bytes)
        };
        let result = self.context.executor.run_unless_dropped(Priority::ColdRead, task).await;
        result.inspect_err(|_| self.context.metrics.corrupt_responses.add(1))
    }

    /// Planning again helps only if the manifest no longer has the object.
    async fn classify_missing_object(&self, group: GroupId, descriptor: ObjectDescriptor) -> StoredReadError {
        let context = self.context.clone();
        let task = move || {
            let local = LocalReader::open(&context, group);
            match local.find_object(descriptor.first_segment) {
                Ok(current) if current == Some(descriptor) => {
                    context.missing_objects.add_candidate(group, descriptor);
                    local.describe_missing_object(descriptor.key)
                }
                Ok(_) => StoredReadError::Replan,
                Err(error) => error,
            }
        };
        self.context.executor.run(Priority::Foreground, task).await
    }
}
