//! Finds the end offsets of retried appends.
//!
//! A producer resends consecutive sequence numbers, and a search reads up to a whole segment. So the searches for
//! one producer in one segment run one at a time, and each first looks in the receipts that the last one found.
//!
//! An epoch that ended before a restore or under an early release has no index, so all segments of its stream are
//! scanned. A scan can outlast its request, and its result then answers the next attempt.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use tailwater_segment::MAX_RECEIPTS_PER_RECORD;
use tailwater_streams::{ReceiptLocation, ReceiptQuery};
use tailwater_types::{GroupId, ProducerTuple, ReceiptRun, SegmentId, StreamId, StreamOffset};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::cache::Cache;
use super::local::{LocalReader, ReceiptSource};
use super::{ColdWaitReporter, StoredReadError, StoredReader};

/// The most memory of a [`SearchResult`], with a producer ID of the usual length.
const SEARCH_RESULT_BYTES: usize = MAX_RECEIPTS_PER_RECORD * size_of::<StreamOffset>() + 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SearchKey {
    group: GroupId,
    group_epoch: u32,
    location: ReceiptLocation,
    stream_id: StreamId,
    /// A collision only costs a search, because a [`ReceiptRun`] names its producer.
    producer_hash: u64,
}

#[derive(Default)]
pub(super) enum SearchResult {
    #[default]
    None,
    Found {
        receipts: ReceiptRun,
        is_cold: bool,
    },
    /// A scan has found no receipt for this tuple, so the later ones of its epoch have none either.
    Absent(ProducerTuple),
    /// Also fails the lookups that were waiting, so that their timeouts do not add up.
    Failed {
        error: StoredReadError,
        time: Instant,
    },
}

pub(super) type ReceiptCache = Cache<SearchKey, Arc<Mutex<SearchResult>>>;

impl StoredReader {
    /// Returns the end offset for `query`, and whether it came from an object. Only a scan can return `None`.
    pub(super) async fn find_end_offset(
        &self,
        group: GroupId,
        query: &ReceiptQuery,
        reporter: &ColdWaitReporter<'_>,
    ) -> Result<Option<(StreamOffset, bool)>, StoredReadError> {
        let local_query = query.clone();
        let locate_receipt = move |local: LocalReader<'_>| {
            let location = local.locate_receipt(&local_query)?;
            Ok((
                location,
                matches!(location, ReceiptLocation::Segment(segment) if local.is_segment_local(segment)),
            ))
        };
        let (location, is_local) =
            self.read_stream_rows(group, &query.name, reporter, locate_receipt).await?;
        // This also covers the wait for another request's search.
        if !is_local {
            reporter.report_wait();
        }
        let ReceiptQuery { group_epoch, stream_id, ref producer, .. } = *query;
        let producer_hash = FxBuildHasher.hash_one((&producer.id, producer.epoch));
        let key = SearchKey { group, group_epoch, location, stream_id, producer_hash };
        let entry = {
            let mut cache = self.receipts.lock();
            let entry = cache.get(key).unwrap_or_default();
            cache.insert(key, entry.clone(), SEARCH_RESULT_BYTES);
            entry
        };
        let start_time = Instant::now();
        let mut last_result = entry.lock().await;
        match &*last_result {
            SearchResult::Found { receipts, is_cold } => {
                if let Some(end_offset) = receipts.find_end_offset(producer) {
                    return Ok(Some((end_offset, *is_cold)));
                }
            }
            SearchResult::Absent(absent)
                if (&absent.id, absent.epoch) == (&producer.id, producer.epoch)
                    && absent.sequence <= producer.sequence =>
            {
                return Ok(None);
            }
            SearchResult::Failed { error, time } if *time > start_time => return Err(*error),
            _ => {}
        }
        self.context.metrics.receipt_searches.add(1);
        let result = match location {
            ReceiptLocation::Segment(_) => self.search_segment(group, query, reporter).await.map(Some),
            ReceiptLocation::Unindexed => self.scan_segments(group, query, reporter).await,
        };
        let result =
            result.inspect_err(|&error| *last_result = SearchResult::Failed { error, time: Instant::now() });
        let Some((receipts, is_cold)) = result? else {
            *last_result = SearchResult::Absent(producer.clone());
            return Ok(None);
        };
        let end_offset =
            receipts.find_end_offset(producer).expect("a search returns the run with the receipt");
        *last_result = SearchResult::Found { receipts, is_cold };
        Ok(Some((end_offset, is_cold)))
    }

    async fn search_segment(
        &self,
        group: GroupId,
        query: &ReceiptQuery,
        reporter: &ColdWaitReporter<'_>,
    ) -> Result<(ReceiptRun, bool), StoredReadError> {
        let local_query = query.clone();
        let acquire_permit =
            async || Ok(self.local_receipt_searches.acquire().await.expect("the semaphore is never closed"));
        let find_receipt = move |local: LocalReader<'_>| local.find_receipt(&local_query);
        let (source, _) = self
            .read_rows_with_permit(group, &query.name, None, reporter, acquire_permit, find_receipt)
            .await?;
        match source {
            ReceiptSource::Hot(receipts) => Ok((receipts, false)),
            ReceiptSource::Cold(object) => {
                reporter.report_wait();
                Ok((self.cold.find_receipt(group, object, query).await?, true))
            }
        }
    }

    /// Searches the stream's segments in order. The last, empty listing shows that no erasure has hidden the receipt.
    async fn scan_segments(
        &self,
        group: GroupId,
        query: &ReceiptQuery,
        reporter: &ColdWaitReporter<'_>,
    ) -> Result<Option<(ReceiptRun, bool)>, StoredReadError> {
        let mut next_segment = SegmentId(0);
        loop {
            let local_query = query.clone();
            let list_segments =
                move |local: LocalReader<'_>| local.list_stream_segments(&local_query, next_segment);
            let segments = self.read_stream_rows(group, &query.name, reporter, list_segments).await?;
            if segments.is_empty() {
                return Ok(None);
            }
            for segment in segments {
                if segment < next_segment {
                    continue;
                }
                let local_query = query.clone();
                let permit =
                    self.local_receipt_searches.acquire().await.expect("the semaphore is never closed");
                let source = self
                    .read_local(group, move |local| local.find_receipt_in_segment(segment, &local_query))
                    .await?;
                drop(permit);
                let last_segment = match source {
                    Some(ReceiptSource::Hot(receipts)) => return Ok(Some((receipts, false))),
                    Some(ReceiptSource::Cold(object)) => {
                        match self.cold.search_for_receipt(group, object, query).await? {
                            Some(receipts) => return Ok(Some((receipts, true))),
                            None => object.last_segment,
                        }
                    }
                    None => segment,
                };
                next_segment = SegmentId(last_segment.0 + 1);
            }
        }
    }
}
