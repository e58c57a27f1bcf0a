//! Load shedding: decides which new writes to refuse while more arrive than a node can take.
//!
//! The signal is the delay of the node's [queue](super::windows). Each stream tolerates a different delay,
//! so all gateways refuse the same streams and pass all writes of the others. Refusing writes at random
//! would break every producer's pipeline instead. The tolerances rotate, so that streams take turns.
//! See `journal/overload.md`.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tailwater_types::{StreamName, UnixMillis};

use super::{ClientClass, Requests};
use crate::config::Millis;

/// Writes are refused once a queue has stood this long, which the backlog of a failover does not.
const ONSET_DELAY: Millis = 1_000;
/// Refusals end when the queue has been short for this long.
const RELEASE_DELAY: Millis = 1_000;
/// The tolerated delay for a write to a busy group. A queue with this delay stands.
const BUSY_GROUP_DELAY: Millis = 30;
/// The tolerated delay of other writes is between these.
const STREAM_DELAY_RANGE: (Millis, Millis) = (100, 400);
/// Each stream's tolerance falls through [`STREAM_DELAY_RANGE`] once in this time.
const ROTATION_PERIOD: Millis = 8_192;
/// A group is busy with more unfinished writes than this, if they are also this share of all.
const QUIET_GROUP_WRITE_COUNT: u32 = 16;
const BUSY_GROUP_SHARE_DIVISOR: usize = 8;

/// Tells a lasting overload from a burst, and from a node that has stopped.
#[derive(Default)]
pub(super) struct StandingQueue {
    /// Whether the node has handled a write since the last call of `advance_time`.
    pub has_progress: bool,
    /// Grows while the queue stands although the node works, and shrinks otherwise.
    duration: Millis,
    is_shedding: bool,
}

impl StandingQueue {
    /// Returns whether there is state to retain.
    pub fn advance_time(&mut self, queue_delay: Millis, elapsed_time: Millis) -> bool {
        let has_progress = std::mem::take(&mut self.has_progress);
        if queue_delay < BUSY_GROUP_DELAY / 2 {
            self.duration = self.duration.min(RELEASE_DELAY).saturating_sub(elapsed_time);
        } else if has_progress {
            self.duration += elapsed_time;
        }
        self.is_shedding = self.duration >= if self.is_shedding { 1 } else { ONSET_DELAY };
        has_progress || self.duration > 0
    }
}

fn get_tolerated_delay(name: &StreamName, wall_time: UnixMillis) -> Millis {
    let (min_delay, max_delay) = STREAM_DELAY_RANGE;
    let phase = FxBuildHasher.hash_one(name.as_str()).wrapping_add(wall_time) % ROTATION_PERIOD;
    max_delay - (max_delay - min_delay) * phase / ROTATION_PERIOD
}

impl Requests {
    /// Returns whether to refuse a write to `name`.
    pub fn sheds_write(&self, name: &StreamName, class: ClientClass) -> bool {
        // This also covers a busy group without a leader, whose writes are in no queue.
        let is_memory_low = self.reserved_bytes > self.config.get_request_budget_bytes() / 4 * 3;
        let Some(group) = (self.is_shedding || is_memory_low).then(|| self.get_group(name).ok()).flatten()
        else {
            return false;
        };
        let route = &self.routes[group.0 as usize];
        let is_busy_group = route.write_count > QUIET_GROUP_WRITE_COUNT
            && route.write_count as usize > self.write_count / BUSY_GROUP_SHARE_DIVISOR;
        let window = route.leader.and_then(|leader| self.windows.by_node.get(&leader));
        let exceeds_delay = window.filter(|window| window.standing_queue.is_shedding).is_some_and(|window| {
            let tolerated_delay = match is_busy_group {
                true => BUSY_GROUP_DELAY,
                false => get_tolerated_delay(name, self.wall_time),
            };
            window.estimate_queue_delay(class, self.now) > tolerated_delay
        });
        exceeds_delay || (is_memory_low && is_busy_group)
    }

    pub(super) fn update_shedding(&mut self, elapsed_time: Millis) {
        self.windows.advance_time(self.now, elapsed_time);
        self.is_shedding = self.windows.by_node.values().any(|window| window.standing_queue.is_shedding);
    }
}
