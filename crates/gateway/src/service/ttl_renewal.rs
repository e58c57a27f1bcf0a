//! Renews `Stream-TTL` during a download. A slow client can need longer than the TTL for one page.

use std::time::Duration;

use futures::FutureExt;
use futures::future::RemoteHandle;
use tailwater_router::Tail;
use tailwater_types::{Expiry, ReadStart};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::read_ahead::PageSource;

/// A shorter download needs no renewal, unless it exceeds the renewal interval.
const MAX_UNRENEWED_DURATION: Duration = Duration::from_millis(100);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps a tail open until it is dropped, so that a download renews and holds the TTL as a tail does.
/// A stream without a TTL gets one too, because only a tail learns of a `PATCH` that sets a TTL.
pub struct TtlRenewal {
    _task: RemoteHandle<()>,
}

fn limit_to_renewal_interval(delay: Duration, expiry: Expiry) -> Duration {
    let Expiry::IdleSeconds(ttl_seconds) = expiry else { return delay };
    delay.min(Duration::from_millis(Expiry::compute_renewal_interval_ms(ttl_seconds)))
}

impl TtlRenewal {
    pub fn start_renewals(mut expiry: Expiry, source: PageSource) -> Self {
        let PageSource { router, name, stream_id, .. } = source;
        let renew_ttl = async move {
            let (mut delay, mut tail) = (MAX_UNRENEWED_DURATION, None);
            loop {
                sleep(limit_to_renewal_interval(delay, expiry)).await;
                if tail.as_ref().is_none_or(Tail::has_failed) {
                    match router.open_tail(name.clone(), ReadStart::Tail).await {
                        Ok(Ok(opened)) if opened.get_info().stream_id == stream_id => tail = Some(opened),
                        Ok(_) => return,
                        Err(_) => {}
                    }
                }
                expiry = tail.as_ref().map_or(expiry, |tail| tail.get_info().expiry);
                delay = MAX_CHECK_INTERVAL;
            }
        };
        let (task, handle) = renew_ttl.remote_handle();
        spawn_local(task);
        Self { _task: handle }
    }
}
