//! Ranged GETs for readers: limited, hedged, and shared by concurrent requests for the same range.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tailwater_types::{GroupId, ObjectKey};
use tokio::time::sleep;

use crate::TieringContext;
use crate::budget::ConcurrencyLimit;

const MAX_HEDGE_COUNT: usize = 2;
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(200);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// The delay grows by this factor after a slow fetch, and shrinks by its ninth root after a fast one.
/// It therefore settles at the 90th percentile of the latency, and a tenth of the fetches are hedged.
const HEDGE_DELAY_FACTOR: f64 = 1.2;

/// A byte range of an object.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct ObjectRange {
    pub group: GroupId,
    pub key: ObjectKey,
    pub byte_range: Range<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FetchError {
    NotFound,
    Failed,
}

type FetchResult = Result<Bytes, FetchError>;

pub(super) struct Fetcher {
    context: Arc<TieringContext>,
    requests: ConcurrencyLimit,
    /// Weak, so that a fetch is cancelled when its last reader is.
    running: Mutex<FxHashMap<ObjectRange, WeakShared<BoxFuture<'static, FetchResult>>>>,
    hedge_delay: Mutex<Duration>,
}

/// Removes a fetch from [`Fetcher::running`] when it finishes or is cancelled.
struct RunningFetch {
    fetcher: Arc<Fetcher>,
    range: ObjectRange,
}

impl Drop for RunningFetch {
    fn drop(&mut self) {
        self.fetcher.running.lock().remove(&self.range);
    }
}

impl Fetcher {
    pub fn new(context: Arc<TieringContext>) -> Arc<Self> {
        let requests = ConcurrencyLimit::new(context.config.max_concurrent_gets);
        Arc::new(Self {
            context,
            requests,
            running: Mutex::default(),
            hedge_delay: Mutex::new(INITIAL_HEDGE_DELAY),
        })
    }

    /// Returns the unverified bytes of `range`, from a running fetch if there is one.
    pub async fn fetch_range(self: &Arc<Self>, range: &ObjectRange, timeout: Duration) -> FetchResult {
        let fetch = {
            let mut running = self.running.lock();
            if let Some(fetch) = running.get(range).and_then(WeakShared::upgrade) {
                self.context.metrics.shared_fetches.add(1);
                fetch
            } else {
                let entry = RunningFetch { fetcher: self.clone(), range: range.clone() };
                let fetch = async move { entry.fetcher.send_hedged_gets(&entry.range, timeout).await };
                let fetch = fetch.boxed().shared();
                running.extend(fetch.downgrade().map(|weak_fetch| (range.clone(), weak_fetch)));
                fetch
            }
        };
        fetch.await
    }

    /// Returns the first response. A hedge never waits for a slot, so it cannot delay another reader.
    async fn send_hedged_gets(&self, range: &ObjectRange, timeout: Duration) -> FetchResult {
        let send_get = async |_slot, timeout| self.send_get(range, timeout).await;
        let slot = self.requests.acquire_slot().await;
        let delay = *self.hedge_delay.lock();
        // On a slow store the first GET ends first, so it may run for as long as the last hedge.
        let mut requests =
            FuturesUnordered::from_iter([send_get(slot, timeout + delay * MAX_HEDGE_COUNT as u32)]);
        let mut delay_count = 0;
        let result = loop {
            tokio::select! {
                biased;
                Some(result) = requests.next() => {
                    if result != Err(FetchError::Failed) || requests.is_empty() {
                        break result;
                    }
                }
                () = sleep(delay), if delay_count < MAX_HEDGE_COUNT => {
                    delay_count += 1;
                    if let Some(slot) = self.requests.try_acquire_slot().filter(|_| self.context.config.hedges_gets) {
                        self.context.metrics.hedged_gets.add(1);
                        requests.push(send_get(slot, timeout));
                    }
                }
            }
        };
        if result.is_ok() {
            let factor = HEDGE_DELAY_FACTOR.powf(if delay_count > 0 { 1.0 } else { -1.0 / 9.0 });
            let mut hedge_delay = self.hedge_delay.lock();
            *hedge_delay = hedge_delay.mul_f64(factor).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
        }
        result
    }

    async fn send_get(&self, range: &ObjectRange, timeout: Duration) -> FetchResult {
        let TieringContext { bucket, metrics, .. } = &*self.context;
        metrics.gets.add(1);
        bucket.get_range(range.group, range.key, range.byte_range.clone(), timeout).await.map_err(|error| {
            metrics.get_failures.add(1);
            tracing::debug!(?range, %error, "GET failed");
            if error.is_not_found() { FetchError::NotFound } else { FetchError::Failed }
        })
    }
}
