//! Tells a stalled disk from disks that are slow on every node.

use std::time::Duration;

use tailwater_types::Heartbeat;

use super::FailureDetector;
use crate::NodeCondition;

/// A wait this long marks the disk as stalled, and leadership moves away.
const STALL_TIMEOUT: Duration = Duration::from_millis(750);
/// After a wait this long, leaders that could not transfer step down.
const HANG_TIMEOUT: Duration = Duration::from_millis(2000);
/// The wait must also exceed that of the peer with the fastest disk by this factor.
const STALL_DELAY_FACTOR: u32 = 3;
/// The recent delay falls by one part in this many in each tick, which halves it in about a second.
const DECAY_DIVISOR: u32 = 64;
/// Halves the delay of hot reads in about four minutes, because a node may read only once in each flush interval.
const HOT_READ_DECAY_DIVISOR: u32 = 16384;
/// A finished read limits that delay to its own duration times this, which leaves a margin for uneven reads.
const HOT_READ_DELAY_FACTOR: u32 = 2;

const _: () = assert!(STALL_TIMEOUT.as_millis() < HANG_TIMEOUT.as_millis());

#[derive(Debug, Default)]
pub(super) struct DiskSpeed {
    /// The age of the oldest unfinished WAL batch or row load.
    wait: Duration,
    recent_delay: Duration,
    is_stalled: bool,
    recent_hot_read_delay: Duration,
    /// [`NodeCondition::next_hot_read_id`] in the last tick.
    next_hot_read_id: u64,
    /// The ID of the one unfinished read whose duration is being measured, and the tick that first saw it.
    sampled_hot_read: Option<(u64, Duration)>,
    is_hot_read_stalled: bool,
}

/// Returns `recent_delay` after one tick with `wait`. Its limit keeps slow peers from hiding a hang.
fn compute_recent_delay(recent_delay: Duration, wait: Duration, decay_divisor: u32) -> Duration {
    wait.min(HANG_TIMEOUT).max(recent_delay - recent_delay / decay_divisor)
}

impl FailureDetector {
    /// Records the age of the oldest unfinished disk operation. Runs in each tick.
    pub(super) fn note_disk_wait(&mut self, wait: Duration) {
        self.disk = DiskSpeed {
            wait,
            recent_delay: compute_recent_delay(self.disk.recent_delay, wait, DECAY_DIVISOR),
            is_stalled: self.exceeds_stall_timeout(wait),
            ..self.disk
        };
    }

    /// Records the age of the oldest unfinished read of a hot file or of rows. Runs in each tick.
    pub(crate) fn note_hot_read_wait(&mut self, wait: Duration, condition: &NodeCondition, now: Duration) {
        let disk = &mut self.disk;
        let first_new_id = std::mem::replace(&mut disk.next_hot_read_id, condition.next_hot_read_id);
        let new_read = (first_new_id < condition.next_hot_read_id).then_some((first_new_id, now));
        for (id, start_time) in [disk.sampled_hot_read.take(), new_read].into_iter().flatten() {
            if condition.oldest_hot_read_id.is_none_or(|oldest_id| oldest_id > id) {
                let max_delay = now.saturating_sub(start_time) * HOT_READ_DELAY_FACTOR;
                disk.recent_hot_read_delay = disk.recent_hot_read_delay.min(max_delay);
            } else {
                disk.sampled_hot_read.get_or_insert((id, start_time));
            }
        }
        self.disk.recent_hot_read_delay =
            compute_recent_delay(self.disk.recent_hot_read_delay, wait, HOT_READ_DECAY_DIVISOR);
        self.disk.is_hot_read_stalled = self.exceeds_stall_timeout(wait)
            && wait
                >= self.get_min_peer_delay(|heartbeat| heartbeat.hot_read_delay_ms.into())
                    * STALL_DELAY_FACTOR;
    }

    /// Only lowers the fitness. The WAL may work, so this node can have the longest log, and must then campaign.
    pub(crate) fn is_hot_read_stalled(&self) -> bool {
        self.disk.is_hot_read_stalled
    }

    fn exceeds_stall_timeout(&self, wait: Duration) -> bool {
        wait >= STALL_TIMEOUT && wait >= self.get_min_peer_disk_delay() * STALL_DELAY_FACTOR
    }

    /// Returns the recent delay of the fastest disk among the live peers, or zero.
    fn get_min_peer_disk_delay(&self) -> Duration {
        self.get_min_peer_delay(|heartbeat| heartbeat.disk_delay_ms)
    }

    fn get_min_peer_delay(&self, get_delay_ms: impl Fn(&Heartbeat) -> u32) -> Duration {
        let heartbeats = self.peers.keys().filter_map(|&node| self.find_live_heartbeat(node));
        Duration::from_millis(heartbeats.map(get_delay_ms).min().unwrap_or(0).into())
    }

    pub(crate) fn is_disk_stalled(&self) -> bool {
        self.disk.is_stalled
    }

    pub(crate) fn is_disk_hung(&self) -> bool {
        self.disk.is_stalled && self.disk.wait >= HANG_TIMEOUT
    }

    /// Returns the longest recent wait.
    pub(super) fn get_disk_delay(&self) -> Duration {
        self.disk.recent_delay
    }

    /// Returns the longest recent read of a hot file, up to [`HANG_TIMEOUT`].
    pub(super) fn get_hot_read_delay(&self) -> Duration {
        self.disk.recent_hot_read_delay
    }

    /// Extends `timeout`, which covers WAL syncs on two nodes, while the disks of all nodes are slow.
    pub(crate) fn add_disk_delay(&self, timeout: Duration) -> Duration {
        timeout + 4 * self.disk.recent_delay.min(self.get_min_peer_disk_delay())
    }
}
