//! The object store's clock, as an upper bound of this node's wall time.
//!
//! Nodes often share one time source, so a majority of their clocks can run ahead together, and would then apply
//! `Stream-Expires-At` early. The `Date` of the store's responses is a second source. See `journal/bugs/fast-majority-expires-streams.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use tailwater_types::UnixMillis;
use tokio::time::Instant;

/// Covers the resolution of `Date`, which is a second, and the age of a server's cached value.
const TOLERANCE_MS: u64 = 3_000;

/// Collects the `Date` headers of a store's responses.
#[derive(Debug)]
pub struct StoreClock {
    start_time: Instant,
    /// The store's latest possible time at `start_time`, or zero before the first response. It never decreases, so a
    /// stale `Date` cannot stop the node's time.
    max_start_ms: AtomicU64,
    is_limiting: AtomicBool,
}

impl Default for StoreClock {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            max_start_ms: AtomicU64::new(0),
            is_limiting: AtomicBool::new(false),
        }
    }
}

impl StoreClock {
    /// Returns `system_time`, or the store's latest possible time if that is earlier.
    pub fn limit_time(&self, system_time: UnixMillis) -> UnixMillis {
        let time = match self.max_start_ms.load(Ordering::Relaxed) {
            0 => system_time,
            start_ms => system_time.min(UnixMillis(start_ms + self.start_time.elapsed().as_millis() as u64)),
        };
        let lead_ms = system_time - time;
        if lead_ms == 0 {
            self.is_limiting.store(false, Ordering::Relaxed);
        } else if lead_ms > TOLERANCE_MS && !self.is_limiting.swap(true, Ordering::Relaxed) {
            tracing::warn!(
                lead_ms,
                "the system clock is ahead of the object store's, whose time applies until one is corrected"
            );
        }
        time
    }

    fn record_date(&self, date: &str, request_time: Instant) {
        let date = httpdate::parse_http_date(date).ok().and_then(|date| date.duration_since(UNIX_EPOCH).ok());
        if let Some(date) = date {
            let start_ms = date.saturating_sub(request_time - self.start_time).as_millis() as u64;
            self.max_start_ms.fetch_max(start_ms + TOLERANCE_MS, Ordering::Relaxed);
        }
    }

    /// Returns a client that reports the responses of `client` to this clock.
    pub(crate) fn observe_client(self: &Arc<Self>, client: HttpClient) -> HttpClient {
        HttpClient::new(ObservedService { client, clock: self.clone() })
    }
}

#[derive(Debug)]
struct ObservedService {
    client: HttpClient,
    clock: Arc<StoreClock>,
}

#[async_trait]
impl HttpService for ObservedService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let request_time = Instant::now();
        let response = self.client.execute(request).await?;
        if let Some(date) = response.headers().get("date").and_then(|date| date.to_str().ok()) {
            self.clock.record_date(date, request_time);
        }
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn limit_only_a_clock_that_is_ahead_of_every_response() {
        const DATE: &str = "Thu, 01 Jan 1970 00:16:40 GMT";
        let (clock, fast_time) = (StoreClock::default(), UnixMillis(9_000_000));
        clock.record_date("yesterday", Instant::now());
        assert_eq!(clock.limit_time(fast_time), fast_time);
        clock.record_date(DATE, Instant::now());
        tokio::time::sleep(Duration::from_secs(60)).await;
        clock.record_date(DATE, Instant::now());
        assert_eq!(clock.limit_time(fast_time), UnixMillis(1_060_000 + TOLERANCE_MS));
        assert_eq!(clock.limit_time(UnixMillis(1_060_999)), UnixMillis(1_060_999));
    }
}
