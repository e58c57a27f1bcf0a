//! Paces a connection's listings by their large pages that it has not yet sent, which would otherwise evict each other.

use std::time::Duration;

use bytes::Bytes;
use tailwater_types::limits::SMALL_BODY_BYTES;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// No listing starts above this. With those that are running, the pages fit the smallest budget of blocked responses.
const MAX_UNSENT_BYTES: usize = 2 << 20;
/// Listings stop waiting once no page has ended for this long, because a proxy's connection also has other clients.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The size of one connection's unsent pages, and the time at which they last made progress.
pub struct UnsentPages(watch::Sender<(usize, Instant)>);

struct TrackedPage {
    bytes: Bytes,
    pages: UnsentPages,
}

impl AsRef<[u8]> for TrackedPage {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for TrackedPage {
    fn drop(&mut self) {
        let is_pacing = self.pages.find_wait_end().is_some();
        self.pages.0.send_modify(|(byte_count, progress_time)| {
            *byte_count -= self.bytes.len();
            // A stall lasts until the unread pages are gone, even if later ones are read.
            if is_pacing {
                *progress_time = Instant::now();
            }
        });
    }
}

impl UnsentPages {
    pub fn new() -> Self {
        Self(watch::Sender::new((0, Instant::now())))
    }

    /// Returns `bytes`, which count until they are sent or evicted.
    pub fn track_page(&self, bytes: Bytes) -> Bytes {
        if bytes.len() <= SMALL_BODY_BYTES {
            return bytes;
        }
        self.0.send_if_modified(|(byte_count, progress_time)| {
            if *byte_count <= MAX_UNSENT_BYTES {
                *progress_time = Instant::now();
            }
            *byte_count += bytes.len();
            false
        });
        Bytes::from_owner(TrackedPage { bytes, pages: Self(self.0.clone()) })
    }

    /// Returns the time until which a listing waits without further progress, or `None` if it may start.
    pub fn find_wait_end(&self) -> Option<Instant> {
        let (byte_count, progress_time) = *self.0.borrow();
        Some(progress_time + STALL_TIMEOUT)
            .filter(|&end| byte_count > MAX_UNSENT_BYTES && Instant::now() < end)
    }

    pub async fn wait_for_capacity(&self) {
        while let Some(end) = self.find_wait_end() {
            _ = timeout_at(end, self.0.subscribe().changed()).await;
        }
    }
}
