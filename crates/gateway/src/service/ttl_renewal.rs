//! Renews `Stream-TTL` during a download. A slow client can need longer than the TTL for one page.

use std::time::Duration;

use futures::channel::oneshot;
use tailwater_types::{Expiry, OffsetToken, ReadRequest, ReadStart, StreamInfo};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::read_ahead::PageSource;

/// A shorter download needs no renewal at its end, unless it exceeds the renewal interval.
const MAX_UNRENEWED_DURATION: Duration = Duration::from_millis(100);
/// The first page may have taken most of the TTL. The reports of that delay protect the stream for longer than this.
const MAX_FIRST_DELAY: Duration = Duration::from_secs(1);

/// Sends an empty read after each 5% of the TTL and when it is dropped, until the stream rejects the read.
pub struct TtlRenewal {
    _end_sender: oneshot::Sender<()>,
}

impl TtlRenewal {
    /// Returns `None` if `info` has no TTL.
    pub fn start_renewals(info: &StreamInfo, create_source: impl FnOnce() -> PageSource) -> Option<Self> {
        let Expiry::IdleSeconds(ttl_seconds) = info.expiry else { return None };
        let interval = Duration::from_millis(Expiry::compute_renewal_interval_ms(ttl_seconds));
        let PageSource { router, name, stream_id, .. } = create_source();
        let start = ReadStart::At(OffsetToken { stream_id, offset: info.tail_offset });
        let request = ReadRequest { name, start, max_bytes: 0, renews_ttl: true, subscribes: false };
        let (end_sender, mut end_receiver) = oneshot::channel();
        let start_time = Instant::now();
        spawn_local(async move {
            let mut delay = interval.min(MAX_FIRST_DELAY);
            loop {
                let has_ended = timeout(delay, &mut end_receiver).await.is_ok();
                if has_ended && start_time.elapsed() < interval.min(MAX_UNRENEWED_DURATION) {
                    return;
                }
                if matches!(router.submit_read(request.clone()).await, Ok(Err(_))) || has_ended {
                    return;
                }
                delay = interval;
            }
        });
        Some(Self { _end_sender: end_sender })
    }
}
