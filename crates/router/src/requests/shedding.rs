//! Bounds the [queues](super::credits) in a lasting overload, by refusing new writes.
//!
//! Each stream has a rank that depends only on its name and the time, and a longer queue refuses more ranks. All
//! routers therefore refuse the same streams, and the streams take turns. Refusing writes at random would break
//! every producer's pipeline instead. A client is refused only for the wait that its own writes would have. See
//! `journal/overload-fairness.md`.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tailwater_types::StreamName;

use super::credits::MAX_CREDIT_WAIT;
use super::route::Route;
use super::{ClientClass, Requests, Writer};
use crate::RouterHandle;
use crate::config::Millis;

/// Shedding begins once a write has waited this long for credit, so a burst only causes delay.
const ONSET_WAIT: Millis = MAX_CREDIT_WAIT / 2;
/// The same for the writes to a hot group, which are refused above [`HOT_GROUP_QUEUE_DELAY`].
const HOT_GROUP_ONSET_WAIT: Millis = ONSET_WAIT / 2;
const HOT_GROUP_QUEUE_DELAY: Millis = 30;
/// A group is hot with more unfinished writes than this, if they are also one in [`HOT_GROUP_DIVISOR`].
const MIN_HOT_GROUP_WRITE_COUNT: u32 = 16;
const HOT_GROUP_DIVISOR: usize = 8;
/// A stream's rank counts down the milliseconds of this period, and then starts again.
const ROTATION_PERIOD: Millis = 8_192;
/// Queue delays in this range refuse none to all of the ranks below [`RESERVE_RANK`].
const QUEUE_DELAY_RANGE: Range<Millis> = 100..400;
/// Higher ranks are refused only near [`MAX_CREDIT_WAIT`], so they keep the leader busy after the onset.
const RESERVE_RANK: Millis = ROTATION_PERIOD / 8 * 7;
/// A queue outlasts its clients' timeouts if over one in this many of its writes are duplicates.
const DUPLICATE_SHARE_DIVISOR: u64 = 8;
/// That must last this long, because any failover causes a burst of duplicates.
const DUPLICATE_ONSET_TIME: Millis = 500;
/// Replaces [`QUEUE_DELAY_RANGE`] for such a queue, and covers all ranks.
const SHORT_QUEUE_DELAY_RANGE: Range<Millis> = 20..80;
/// Shedding ends when the queue has been short for this long.
const RELEASE_DELAY: Millis = 1_500;

/// The writes that a queue may refuse.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SheddingScope {
    #[default]
    None,
    HotGroups,
    AllStreams,
    /// Clients repeat their writes while these wait, so a long queue would hold mostly copies.
    AllStreamsEarly,
}

/// Measures one queue of writes.
#[derive(Default)]
pub(super) struct QueueMonitor {
    /// Writes that were sent since the last update of `drain_rate`.
    sent_count: u64,
    /// Writes that were answered as duplicates in that time.
    duplicate_count: u64,
    /// Grows while many of the queued writes are duplicates, and otherwise shrinks.
    duplicate_time: Millis,
    /// A moving average, in writes per second.
    drain_rate: u64,
    scope: SheddingScope,
    /// The remaining time for which the queue must be short to reset `scope`.
    release_delay: Millis,
}

impl QueueMonitor {
    /// A hot group delays no other stream, so its waits do not widen the scope to them.
    pub fn record_wait(&mut self, wait: Millis, is_hot_group: bool) {
        if wait > ONSET_WAIT && !is_hot_group {
            self.scope = self.scope.max(SheddingScope::AllStreams);
        } else if wait > HOT_GROUP_ONSET_WAIT {
            self.scope = self.scope.max(SheddingScope::HotGroups);
        }
    }

    pub fn record_sent_write(&mut self) {
        self.sent_count += 1;
    }

    pub fn record_duplicate(&mut self) {
        self.duplicate_count += 1;
    }

    pub fn has_client_timeouts(&self) -> bool {
        self.scope == SheddingScope::AllStreamsEarly
    }

    /// Returns whether the queue may refuse writes.
    pub fn is_shedding(&self) -> bool {
        self.scope != SheddingScope::None
    }

    /// `has_new_answer` tells whether the node has answered within `elapsed_time`.
    pub fn advance_time(&mut self, elapsed_time: Millis, queue_length: usize, has_new_answer: bool) {
        if has_new_answer {
            let sent_count = std::mem::take(&mut self.sent_count);
            self.drain_rate = (3 * self.drain_rate + sent_count * 1000 / elapsed_time) / 4;
            let has_many_duplicates =
                std::mem::take(&mut self.duplicate_count) * DUPLICATE_SHARE_DIVISOR > sent_count;
            self.duplicate_time = if has_many_duplicates && queue_length > 0 {
                DUPLICATE_ONSET_TIME.min(self.duplicate_time + elapsed_time)
            } else {
                self.duplicate_time.saturating_sub(elapsed_time)
            };
            if self.duplicate_time == DUPLICATE_ONSET_TIME {
                self.scope = SheddingScope::AllStreamsEarly;
            }
        }
        self.release_delay = self.release_delay.saturating_sub(elapsed_time);
        if self.predict_delay(queue_length) >= HOT_GROUP_QUEUE_DELAY / 2 {
            self.release_delay = RELEASE_DELAY;
        } else if self.release_delay == 0 {
            self.scope = SheddingScope::None;
        }
    }

    /// Measured waits lag behind the refusals, and would make shedding oscillate.
    fn predict_delay(&self, queue_length: usize) -> Millis {
        queue_length as u64 * 1000 / self.drain_rate.max(1)
    }

    fn sheds_write(&self, queue_length: usize, rank: Millis, is_hot_group: bool) -> bool {
        let tolerated_delay = if is_hot_group && self.is_shedding() {
            HOT_GROUP_QUEUE_DELAY
        } else if self.scope == SheddingScope::AllStreamsEarly {
            interpolate_rank(rank, 0..ROTATION_PERIOD, SHORT_QUEUE_DELAY_RANGE)
        } else if self.scope != SheddingScope::AllStreams {
            return false;
        } else if rank < RESERVE_RANK {
            interpolate_rank(rank, 0..RESERVE_RANK, QUEUE_DELAY_RANGE)
        } else {
            interpolate_rank(rank, RESERVE_RANK..ROTATION_PERIOD, QUEUE_DELAY_RANGE.end..MAX_CREDIT_WAIT)
        };
        self.predict_delay(queue_length) > tolerated_delay
    }
}

/// Maps `rank` linearly from `ranks` to `values`.
fn interpolate_rank(rank: Millis, ranks: Range<Millis>, values: Range<u64>) -> u64 {
    values.start + (values.end - values.start) * (rank - ranks.start) / (ranks.end - ranks.start)
}

pub(super) fn is_hot_group(route: &Route, total_write_count: usize) -> bool {
    route.write_count > MIN_HOT_GROUP_WRITE_COUNT
        && route.write_count as usize > total_write_count / HOT_GROUP_DIVISOR
}

pub(super) fn hash_name(name: &StreamName) -> u64 {
    FxBuildHasher.hash_one(name.as_str())
}

impl RouterHandle {
    /// Returns `None` if a client's write to `name` is admitted. If it is to be refused because of overload,
    /// returns the time until the stream's next turn.
    pub fn check_shedding(&self, name: &StreamName, writer: impl Into<Writer>) -> Option<Duration> {
        self.inspect_router(|router| router.requests.check_shedding(name, writer.into()))
    }

    /// Returns whether the clients of some overloaded queue repeat their writes before they get the results.
    pub fn has_client_timeouts(&self) -> bool {
        self.inspect_router(|router| router.requests.credits.has_client_timeouts())
    }

    /// Returns whether the memory of writes exceeds the limit that the rank of `name` selects from `limits`.
    pub fn exceeds_write_share(&self, name: &StreamName, limits: Range<u64>) -> bool {
        self.inspect_router(|router| {
            router.requests.exceeds_write_share(router.requests.compute_rank(name), limits)
        })
    }
}

impl Requests {
    fn compute_rank(&self, name: &StreamName) -> Millis {
        hash_name(name).wrapping_sub(self.wall_time.0) % ROTATION_PERIOD
    }

    fn exceeds_write_share(&self, rank: Millis, limits: Range<u64>) -> bool {
        (self.reserved_bytes - self.reads.reserved_bytes) as u64
            > interpolate_rank(rank, 0..ROTATION_PERIOD, limits)
    }

    /// Returns `None` to admit a write to `name`. Otherwise returns the time until the stream's next turn.
    ///
    /// The last quarter of the memory for waiting requests is not for a hot group, and the last eighth is only
    /// for low-rate clients. That also covers groups without a leader, whose writes are in no queue.
    fn check_shedding(&self, name: &StreamName, writer: Writer) -> Option<Duration> {
        let eighth_bytes = self.config.get_request_budget_bytes() as u64 / 8;
        // Reads alone must not get writes shed, so they count for at most five eighths.
        let excess_read_bytes = (self.reads.reserved_bytes as u64).saturating_sub(5 * eighth_bytes);
        let is_memory_low = self.reserved_bytes as u64 - excess_read_bytes > 6 * eighth_bytes;
        if !is_memory_low && !self.credits.is_shedding() {
            return None;
        }
        let route = &self.routes[self.get_group(name).ok()?.0 as usize];
        let is_hot_group = is_hot_group(route, self.write_count);
        let rank = self.compute_rank(name);
        let exceeds_busy_share = self.reserved_bytes as u64 > 7 * eighth_bytes
            || self.exceeds_write_share(rank, 6 * eighth_bytes..7 * eighth_bytes);
        let queue = route.leader.and_then(|leader| self.credits.find_queue(leader, writer));
        let is_shed = (is_memory_low && is_hot_group)
            || (writer.class == ClientClass::Busy && exceeds_busy_share)
            || queue.is_some_and(|(monitor, length)| monitor.sheds_write(length, rank, is_hot_group));
        is_shed.then(|| Duration::from_millis(rank))
    }
}
