//! Counters and histograms for monitoring.

use std::sync::atomic::{AtomicU64, Ordering};

use tailwater_types::LatencyHistogram;
use tokio::time::Instant;

/// A number that only increases.
#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    /// Returns the current value.
    pub fn get_value(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }
}

macro_rules! define_metrics {
    ($($name:ident: $description:literal,)*) => {
        /// Totals since the node started.
        #[derive(Debug, Default)]
        pub struct TieringMetrics {
            $(#[doc = $description] pub $name: Counter,)*
        }

        impl TieringMetrics {
            /// Returns the name, description and value of every counter.
            pub fn list_counters(&self) -> Vec<(&'static str, &'static str, u64)> {
                vec![$((stringify!($name), $description, self.$name.get_value()),)*]
            }
        }
    };
}

define_metrics! {
    seals: "Segments sealed by this node.",
    uploads: "Successful PUT requests.",
    uploaded_bytes: "Bytes in successful PUT requests.",
    upload_failures: "PUT requests that failed or timed out.",
    commits: "Objects added to a manifest by this node.",
    commit_failures: "Uploaded objects whose commit was rejected or has an unknown result.",
    missing_objects: "Checks that did not find a committed object. Its local copy is kept.",
    hot_reads: "Reads and receipt lookups served entirely from local disk.",
    cold_reads: "Reads and receipt lookups served with bytes from the object store.",
    receipt_searches: "Searches of a segment for the receipts of retried appends.",
    read_failures: "Reads and receipt lookups that were refused as unavailable or corrupt.",
    shed_reads: "Reads and receipt lookups that were refused because their queue was too long.",
    gets: "GET requests sent.",
    hedged_gets: "GET requests that repeated a slow one.",
    shared_fetches: "Fetches that joined a running GET.",
    block_cache_hits: "Object ranges served from cached blocks.",
    prefetched_bytes: "Compressed bytes that were fetched ahead of a scan.",
    get_failures: "GET and HEAD requests that failed or timed out.",
    corrupt_responses: "GET responses that failed verification.",
    local_read_failures: "Failed reads of local rows or segments.",
    expired_streams: "Streams removed by the expiry job.",
    merges: "Merges of small objects.",
    erased_objects: "Objects rewritten or dropped to erase removed streams.",
    erasure_rounds: "Completed erasure rounds.",
    overdue_erasures: "Checks that found removed bytes older than the erasure deadline.",
    rewrite_gets: "GET requests for merging, erasure and restores.",
    rewritten_bytes: "Bytes uploaded by merging and erasure.",
    deleted_objects: "Replaced objects that were deleted.",
    deleted_orphans: "Unreferenced objects that the sweep deleted.",
    restored_bytes: "Bytes of objects that a restore has copied and indexed.",
    archived_streams: "Streams whose rows this node has evicted to the row archive.",
    archive_merges: "Merges of the row archive's runs.",
    archive_lookups: "Searches of the row archive for a name without a local row.",
    archive_gets: "Reads of the row archive's tables from the object store.",
    lists: "Pages listed by the sweep.",
    maintenance_failures: "Expiry, merge, erasure, deletion and sweep passes that ended early.",
}

/// The durations of finished requests to the object store, failed ones included.
#[derive(Debug, Default)]
pub(crate) struct RequestDurations {
    pub put: LatencyHistogram,
    pub get: LatencyHistogram,
    pub head: LatencyHistogram,
    pub list: LatencyHistogram,
    pub delete: LatencyHistogram,
}

pub(crate) async fn measure_request<T>(histogram: &LatencyHistogram, request: impl Future<Output = T>) -> T {
    let start_time = Instant::now();
    let result = request.await;
    histogram.record_duration(start_time.elapsed());
    result
}
