//! Paces a connection's listings by their large pages that it has not yet sent, which would otherwise evict each other.

use std::time::Duration;

use bytes::Bytes;
use tailwater_types::limits::SMALL_BODY_BYTES;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout_at};

/// No further large page is added above this, so that the pages fit the smallest budget of blocked responses.
const MAX_UNSENT_BYTES: usize = 2 << 20;
/// Listings stop waiting once no page has ended for this long, because a proxy's connection also has other clients.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The size of one connection's unsent pages, and the time at which they last made progress.
type Usage = watch::Sender<(usize, Instant)>;

pub struct UnsentPages {
    usage: Usage,
    /// Held by the first of the listings that wait for capacity.
    queue: Mutex<()>,
}

/// Bytes that count as unsent until this is dropped.
pub struct PageReservation {
    byte_count: usize,
    usage: Usage,
}

struct TrackedPage {
    bytes: Bytes,
    _reservation: PageReservation,
}

impl AsRef<[u8]> for TrackedPage {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for PageReservation {
    fn drop(&mut self) {
        let is_pacing = find_wait_end(&self.usage).is_some();
        self.usage.send_modify(|(byte_count, progress_time)| {
            *byte_count -= self.byte_count;
            // A stall lasts until the unread pages are gone, even if later ones are read.
            if is_pacing {
                *progress_time = Instant::now();
            }
        });
    }
}

/// Returns the time until which a large page waits without further progress, or `None` if it may be added.
fn find_wait_end(usage: &Usage) -> Option<Instant> {
    let (byte_count, progress_time) = *usage.borrow();
    Some(progress_time + STALL_TIMEOUT).filter(|&end| byte_count > MAX_UNSENT_BYTES && Instant::now() < end)
}

impl UnsentPages {
    pub fn new() -> Self {
        Self { usage: watch::Sender::new((0, Instant::now())), queue: Mutex::new(()) }
    }

    /// Returns whether a page of `byte_count` bytes can be sent without [`Self::wait_for_capacity`].
    pub fn has_capacity(&self, byte_count: usize) -> bool {
        byte_count <= SMALL_BODY_BYTES
            || (find_wait_end(&self.usage).is_none() && self.queue.try_lock().is_ok())
    }

    /// Callers get their reservations in the order of their calls.
    pub async fn wait_for_capacity(&self, byte_count: usize) -> PageReservation {
        let _queue_guard = self.queue.lock().await;
        while let Some(end) = find_wait_end(&self.usage) {
            _ = timeout_at(end, self.usage.subscribe().changed()).await;
        }
        self.reserve_bytes(byte_count)
    }

    /// Returns `bytes`, which count until they are sent or evicted.
    pub fn track_page(&self, bytes: Bytes) -> Bytes {
        if bytes.len() <= SMALL_BODY_BYTES {
            return bytes;
        }
        Bytes::from_owner(TrackedPage { _reservation: self.reserve_bytes(bytes.len()), bytes })
    }

    fn reserve_bytes(&self, byte_count: usize) -> PageReservation {
        self.usage.send_if_modified(|(unsent_bytes, progress_time)| {
            if *unsent_bytes <= MAX_UNSENT_BYTES {
                *progress_time = Instant::now();
            }
            *unsent_bytes += byte_count;
            false
        });
        PageReservation { byte_count, usage: self.usage.clone() }
    }
}
