//! Fetches the compressed blocks ahead of a client that reads a cold stream in order. See `journal/stored-read-cost.md`.
//!
//! A gateway reads ahead only within one response, and holds decompressed pages. Prefetched bytes are optional and
//! unverified: a page verifies the blocks that it uses, and fetches any that are absent or corrupt.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tailwater_budget::{Budget, Reservation};
use tailwater_streams::StoredRead;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{ClientId, GroupId, ObjectKey, StreamId, StreamOffset};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};

use super::local::{LocalReader, RangePart};
use super::{ColdWaitReporter, StoredReader, concatenate_chunks};

/// The stream bytes of one batch, which starts at a multiple of this.
const BATCH_BYTES: u64 = 2 << 20;
/// A client that has read this much is taken to continue. Prefetching then stays ahead of it by twice what it has read.
const MIN_SCAN_BYTES: u64 = 2 << 20;
const MAX_WINDOW_BYTES: u64 = 48 << 20;
/// A gateway has pages in flight, so those of one scan arrive out of order by up to this much.
const MAX_REORDERING_BYTES: u64 = 16 << 20;
/// Each GET is charged at least the budget divided by this, which leaves GET slots to waiting clients.
const MAX_GET_COUNT: usize = 64;
/// A scan is dropped after one to two times this without a page.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Unverified bytes of an object.
#[derive(Clone)]
pub(super) struct FetchedRange {
    pub key: ObjectKey,
    pub start_offset: u64,
    pub bytes: Bytes,
}

/// The blocks of one batch, in stream order.
pub(super) struct FetchedBatch {
    pub ranges: Vec<FetchedRange>,
    reservation: Reservation,
}

type PendingBatch = Shared<oneshot::Receiver<Arc<FetchedBatch>>>;

struct BatchRequest {
    group: GroupId,
    /// Has the range of the batch.
    read: StoredRead,
    reservation: Reservation,
    result: oneshot::Sender<Arc<FetchedBatch>>,
}

#[derive(Default)]
struct Scan {
    read_bytes: u64,
    /// The greatest end of a page.
    end_offset: u64,
    next_batch_index: u64,
    /// The size of the last batch that a page has found complete.
    last_batch_bytes: Option<usize>,
    /// By index, each with the number of its stream bytes that no page has requested.
    batches: BTreeMap<u64, (PendingBatch, u64)>,
    is_idle: bool,
}

#[derive(Default)]
struct PrefetchState {
    /// Present while [`StoredReader::run_prefetches`] runs.
    requests: Option<UnboundedSender<BatchRequest>>,
    scans: BTreeMap<(GroupId, StreamId, ClientId), Scan>,
}

/// Tracks the scans of one node.
pub(super) struct Prefetcher {
    budget: Budget,
    state: Mutex<PrefetchState>,
}

impl Prefetcher {
    /// Uses the free part of `scan_budget`, but always leaves half of it and two pages to waiting clients.
    pub fn new(scan_budget: &Budget) -> Self {
        let capacity_bytes = (scan_budget.get_capacity_bytes() / 2).saturating_sub(2 * MAX_READ_PAGE_BYTES);
        Self { budget: scan_budget.create_child(capacity_bytes), state: Mutex::default() }
    }

    /// Records a cold page, and returns the batches that overlap it. Only a page with `is_scan` starts a scan.
    pub async fn take_batches(
        &self,
        group: GroupId,
        read: &StoredRead,
        client_id: ClientId,
        is_scan: bool,
    ) -> Vec<Arc<FetchedBatch>> {
        join_all(self.advance_scan(group, read, client_id, is_scan)).await.into_iter().flatten().collect()
    }

    fn get_min_charged_bytes(&self) -> usize {
        self.budget.get_capacity_bytes() / MAX_GET_COUNT
    }

    fn advance_scan(
        &self,
        group: GroupId,
        read: &StoredRead,
        client_id: ClientId,
        is_scan: bool,
    ) -> Vec<PendingBatch> {
        let PrefetchState { requests, scans } = &mut *self.state.lock();
        let (key, start, end) =
            ((group, read.info.stream_id, client_id), read.range.start.0, read.range.end.0);
        let continues_scan = scans.get(&key).is_some_and(|scan| {
            start <= scan.end_offset + BATCH_BYTES && scan.end_offset <= start + MAX_REORDERING_BYTES
        });
        let Some(requests) = requests.as_ref().filter(|_| continues_scan || is_scan) else {
            return Vec::new();
        };
        if !continues_scan {
            scans.remove(&key);
        }
        let scan = scans.entry(key).or_default();
        let batches = scan.take_page(start..end);
        let window_bytes =
            if scan.read_bytes < MIN_SCAN_BYTES { 0 } else { MAX_WINDOW_BYTES.min(2 * scan.read_bytes) };
        let window_end = (scan.end_offset + window_bytes).min(read.info.tail_offset.0);
        scan.next_batch_index = scan.next_batch_index.max(scan.end_offset.div_ceil(BATCH_BYTES));
        // Reserved until the footers tell the compressed size. A batch that then finds no memory leaves a gap.
        let estimated_bytes = scan.last_batch_bytes.unwrap_or(BATCH_BYTES as usize) / 8 * 9;
        while scan.next_batch_index * BATCH_BYTES < window_end
            && let Some(reservation) =
                self.budget.try_reserve_bytes(estimated_bytes.max(self.get_min_charged_bytes()))
        {
            let start = StreamOffset(scan.next_batch_index * BATCH_BYTES);
            let range = start..read.info.tail_offset.min(start + BATCH_BYTES);
            let (result, receiver) = oneshot::channel();
            scan.batches.insert(scan.next_batch_index, (receiver.shared(), range.end - range.start));
            scan.next_batch_index += 1;
            let read = StoredRead { range, suffix: Bytes::new(), ..read.clone() };
            drop(requests.send(BatchRequest { group, read, reservation, result }));
        }
        batches
    }
}

impl Scan {
    /// Returns the batches that overlap `page`, and forgets those that no later page needs.
    fn take_page(&mut self, page: Range<u64>) -> Vec<PendingBatch> {
        self.read_bytes += page.end - page.start;
        (self.end_offset, self.is_idle) = (self.end_offset.max(page.end), false);
        let mut overlapping_batches: Vec<PendingBatch> = Vec::new();
        self.batches.retain(|&index, (batch, unread_bytes)| {
            let (start, end) = (index * BATCH_BYTES, (index + 1) * BATCH_BYTES);
            let overlap_bytes = end.min(page.end).saturating_sub(start.max(page.start));
            overlapping_batches.extend((overlap_bytes > 0).then(|| batch.clone()));
            *unread_bytes = unread_bytes.saturating_sub(overlap_bytes);
            *unread_bytes > 0 && self.end_offset < end + MAX_REORDERING_BYTES
        });
        if let Some(Ok(batch)) = overlapping_batches.first().and_then(|batch| batch.clone().now_or_never()) {
            self.last_batch_bytes = Some(batch.reservation.get_byte_count());
        }
        overlapping_batches
    }
}

impl StoredReader {
    /// Fetches ahead of scans, and never completes. Reads work without it.
    pub async fn run_prefetches(&self) {
        let (sender, mut requests) = unbounded_channel();
        self.prefetcher.state.lock().requests = Some(sender);
        let (mut fetches, mut expiry_time) = (FuturesUnordered::new(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(()) = fetches.next() => {}
                Some(request) = requests.recv() => fetches.push(self.serve_batch_request(request)),
                () = sleep_until(expiry_time) => {
                    expiry_time = Instant::now() + IDLE_TIMEOUT;
                    self.prefetcher.state.lock().scans.retain(|_, scan| !std::mem::replace(&mut scan.is_idle, true));
                }
            }
        }
    }

    /// Ends early once no scan or page needs the batch.
    async fn serve_batch_request(&self, request: BatchRequest) {
        let BatchRequest { group, read, reservation, mut result } = request;
        let batch = tokio::select! {
            biased;
            () = result.cancellation() => None,
            batch = self.fetch_batch(group, &read, reservation) => batch,
        };
        if let Some(batch) = batch {
            drop(result.send(Arc::new(batch)));
        }
    }

    async fn fetch_batch(
        &self,
        group: GroupId,
        read: &StoredRead,
        mut reservation: Reservation,
    ) -> Option<FetchedBatch> {
        let (name, stream_id, range) = (read.name.clone(), read.info.stream_id, read.range.clone());
        let read_range =
            move |local: LocalReader<'_>| local.with_cold_tier().read_range(&name, stream_id, range.clone());
        let (lookup, reporter) = (read.lookup.as_deref(), ColdWaitReporter::default());
        let parts =
            self.read_rows_with_permit(group, &read.name, lookup, &reporter, async || Ok(()), read_range);
        let cold_parts: Vec<_> = (parts.await.ok()?.0.into_iter())
            .filter_map(|part| match part {
                RangePart::Cold { object, range } => Some((object, range)),
                RangePart::Hot(_) => None,
            })
            .collect();
        let min_charged_bytes = self.prefetcher.get_min_charged_bytes();
        let footer_charge_bytes = reservation.get_byte_count().max(cold_parts.len() * min_charged_bytes);
        reservation.try_resize(footer_charge_bytes).then_some(())?;
        let locate_blocks = |(object, range)| self.cold.locate_blocks(group, object, stream_id, range);
        let ranges: Vec<_> =
            join_all(cold_parts.into_iter().map(locate_blocks)).await.into_iter().flatten().collect();
        let sizes = ranges.iter().map(|range| (range.byte_range.end - range.byte_range.start) as usize);
        reservation.try_resize(sizes.map(|size| size.max(min_charged_bytes)).sum()).then_some(())?;
        let fetches = ranges.iter().map(async |range| {
            let bytes = self.cold.fetch_once(range, 1).await.ok()?.ok()?;
            self.context.metrics.prefetched_bytes.add(bytes.len() as u64);
            Some(FetchedRange { key: range.key, start_offset: range.byte_range.start, bytes })
        });
        Some(FetchedBatch { ranges: join_all(fetches).await.into_iter().flatten().collect(), reservation })
    }
}

/// Returns `byte_range` of the object `key`, if the ascending `ranges` cover it.
pub(super) fn join_ranges<'a>(
    ranges: impl Iterator<Item = &'a FetchedRange>,
    key: ObjectKey,
    byte_range: &Range<u64>,
) -> Option<Bytes> {
    let (mut offset, mut chunks) = (byte_range.start, Vec::new());
    for FetchedRange { start_offset, bytes, .. } in ranges.filter(|range| range.key == key) {
        let end_offset = byte_range.end.min(start_offset + bytes.len() as u64);
        if (*start_offset..end_offset).contains(&offset) {
            chunks.push(bytes.slice((offset - start_offset) as usize..(end_offset - start_offset) as usize));
            offset = end_offset;
        }
    }
    (offset == byte_range.end).then(|| concatenate_chunks(chunks))
}
