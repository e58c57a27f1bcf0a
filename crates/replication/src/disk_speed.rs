//! Tells a stalled disk from disks that are slow on every node.

use std::time::Duration;

/// A wait this long marks the disk as stalled, and leadership moves away.
const STALL_TIMEOUT: Duration = Duration::from_millis(750);
/// After a wait this long, leaders that could not transfer step down.
const HANG_TIMEOUT: Duration = Duration::from_millis(2000);
/// The wait must also exceed that of the peer with the fastest disk by this factor.
const STALL_DELAY_FACTOR: u32 = 3;
/// The recent delay falls by one part in this many in each tick, which halves it in about a second.
const DECAY_DIVISOR: u32 = 64;

#[derive(Debug, Default)]
pub(crate) struct DiskSpeed {
    /// The age of the oldest unfinished WAL batch or row load.
    wait: Duration,
    recent_delay: Duration,
    is_stalled: bool,
}

impl DiskSpeed {
    pub(crate) fn handle_tick(&mut self, wait: Duration, min_peer_delay: Duration) {
        self.wait = wait;
        self.recent_delay = wait.min(HANG_TIMEOUT).max(self.recent_delay - self.recent_delay / DECAY_DIVISOR);
        self.is_stalled = wait >= STALL_TIMEOUT.max(min_peer_delay * STALL_DELAY_FACTOR);
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub(crate) fn is_hung(&self) -> bool {
        self.is_stalled && self.wait >= HANG_TIMEOUT
    }

    /// Returns the longest recent wait.
    pub(crate) fn get_recent_delay(&self) -> Duration {
        self.recent_delay
    }
}
