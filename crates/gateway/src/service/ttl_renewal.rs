//! Renews `Stream-TTL` during a download. A slow client can need longer than the TTL for one page.

use std::time::Duration;

use futures::channel::oneshot;
use tailwater_router::Tail;
use tailwater_types::{Expiry, ReadStart, StreamInfo};
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::read_ahead::PageSource;

/// A shorter download needs no renewal, unless it exceeds the renewal interval.
const MAX_UNRENEWED_DURATION: Duration = Duration::from_millis(100);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps a tail open until it is dropped, so that a download renews and holds the TTL as a tail does.
pub struct TtlRenewal {
    _end_sender: oneshot::Sender<()>,
}

impl TtlRenewal {
    /// Returns `None` if `info` has no TTL.
    pub fn start_renewals(info: &StreamInfo, create_source: impl FnOnce() -> PageSource) -> Option<Self> {
        let Expiry::IdleSeconds(ttl_seconds) = info.expiry else { return None };
        let interval = Duration::from_millis(Expiry::compute_renewal_interval_ms(ttl_seconds));
        let PageSource { router, name, stream_id, .. } = create_source();
        let (end_sender, mut end_receiver) = oneshot::channel();
        spawn_local(async move {
            let (mut delay, mut tail) = (interval.min(MAX_UNRENEWED_DURATION), None);
            while timeout(delay, &mut end_receiver).await.is_err() {
                if tail.as_ref().is_none_or(Tail::has_failed) {
                    match router.open_tail(name.clone(), ReadStart::Tail).await {
                        Ok(Ok(opened)) if opened.get_info().stream_id == stream_id => tail = Some(opened),
                        Ok(_) => return,
                        Err(_) => {}
                    }
                }
                delay = interval.min(MAX_CHECK_INTERVAL);
            }
        });
        Some(Self { _end_sender: end_sender })
    }
}
