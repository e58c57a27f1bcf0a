//! Renews `Stream-TTL` during a download. A slow client can need longer than the TTL for one page.

use std::time::Duration;

use tailwater_types::{Expiry, OffsetToken, ReadRequest, ReadStart, StreamInfo};
use tokio::task::{JoinHandle, spawn_local};

use super::read_ahead::PageSource;

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

/// Sends an empty read after each third of the TTL, until it is dropped or the stream rejects the read.
pub struct TtlRenewal(JoinHandle<()>);

impl TtlRenewal {
    /// Returns `None` if `info` has no TTL.
    pub fn start_renewals(info: &StreamInfo, create_source: impl FnOnce() -> PageSource) -> Option<Self> {
        let Expiry::IdleSeconds(ttl_seconds) = info.expiry else { return None };
        let interval = (Duration::from_secs(ttl_seconds) / 3).max(MIN_RENEWAL_INTERVAL);
        let PageSource { router, name, stream_id } = create_source();
        let start = ReadStart::At(OffsetToken { stream_id, offset: info.tail_offset });
        let request = ReadRequest { name, start, max_bytes: 0, renews_ttl: true, subscribes: false };
        Some(Self(spawn_local(async move {
            loop {
                tokio::time::sleep(interval).await;
                if let Ok(Err(_)) = router.submit_read(request.clone()).await {
                    return;
                }
            }
        })))
    }
}

impl Drop for TtlRenewal {
    fn drop(&mut self) {
        self.0.abort();
    }
}
