//! Waits of requests whose streams are unknown, not authorized yet, or too many to report.
//!
//! Leaders fire no timer on the time since the start of the oldest one. Each wait ends, so timers are late by about its
//! duration, and no stream stays alive for it. See `journal/delay-watermarks.md`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tailwater_types::ClusterVersion;

use crate::RouterHandle;
use crate::config::Millis;
use crate::requests::MIN_REPORTED_WAIT;

/// A shorter wait holds no timer.
pub const MIN_UNNAMED_WAIT: Duration = Duration::from_millis(MIN_REPORTED_WAIT);
/// A wait counts for this long after its end, while its request completes or is reported by name.
const GRACE_PERIOD: Millis = 4_000;
/// No request progresses during a pause, which therefore extends the grace periods, up to this long after a wait's start.
const MAX_EXTENDED_WAIT: Millis = 25_000;

/// The times are those of the worker's monotonic clock, which unlike the router's counts a pause.
#[derive(Default)]
pub(crate) struct UnnamedWaits {
    /// The time of the last tick.
    now: Millis,
    /// The number of [`UnnamedWait`]s for each start time.
    running_counts: BTreeMap<Millis, usize>,
    /// The start time of an ended wait, and the end of its grace period. Neither decreases.
    ended_waits: VecDeque<(Millis, Millis)>,
}

impl UnnamedWaits {
    fn set_time(&mut self, now: Millis) {
        self.now = now;
        while self.ended_waits.pop_front_if(|(_, end_time)| *end_time <= now).is_some() {}
    }

    /// Records that a request has waited for `duration` until now.
    pub fn record_wait(&mut self, duration: Millis) {
        if duration < MIN_REPORTED_WAIT {
            return;
        }
        let (start_time, end_time) = (self.now.saturating_sub(duration), self.now + GRACE_PERIOD);
        while self.ended_waits.pop_back_if(|(time, _)| *time >= start_time).is_some() {}
        if self.ended_waits.back().is_none_or(|&(_, time)| time < end_time) {
            self.ended_waits.push_back((start_time, end_time));
        }
    }

    fn record_pause(&mut self, duration: Millis, now: Millis) {
        for (start_time, end_time) in &mut self.ended_waits {
            *end_time = (*end_time + duration).min(*start_time + MAX_EXTENDED_WAIT).max(*end_time);
        }
        self.set_time(now);
        // It is kept even beside an older wait with the same end, which reaches `MAX_EXTENDED_WAIT` first.
        self.ended_waits.push_back((now.saturating_sub(duration), now + GRACE_PERIOD));
    }

    pub fn find_start_time(&self) -> Option<Millis> {
        let running_time =
            self.running_counts.keys().next().filter(|&time| time + MIN_REPORTED_WAIT <= self.now);
        running_time.into_iter().chain(self.ended_waits.front().map(|(time, _)| time)).min().copied()
    }
}

/// Dropping it ends the wait.
pub struct UnnamedWait {
    router: RouterHandle,
    start_time: Millis,
}

impl Drop for UnnamedWait {
    fn drop(&mut self) {
        self.router.update_router(|router| {
            let waits = router.requests.get_unnamed_waits();
            let Entry::Occupied(mut count) = waits.running_counts.entry(self.start_time) else {
                unreachable!("no running wait has start_time {}", self.start_time)
            };
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
            waits.record_wait(waits.now - self.start_time);
        });
    }
}

impl RouterHandle {
    /// Records that a request which may restart any stream's timers begins to wait outside this router.
    pub fn begin_unnamed_wait(&self) -> UnnamedWait {
        let start_time = self.update_router(|router| {
            let waits = router.requests.get_unnamed_waits();
            *waits.running_counts.entry(waits.now).or_default() += 1;
            waits.now
        });
        UnnamedWait { router: self.clone(), start_time }
    }

    /// Records that the worker has not run for `duration` until `now`, so that any request or response may have waited.
    /// Returns what [`Self::update_unnamed_waits`] returns.
    pub fn record_pause(&self, duration: Duration, now: Duration) -> Option<Duration> {
        self.update_router(|router| {
            // Under an earlier version, an unnamed wait stops all service clocks, and each pause would lose about 10 s.
            let is_supported = router.requests.cluster_version >= ClusterVersion::RELEASE_0_4_REPAIRS;
            let waits = router.requests.get_unnamed_waits();
            if is_supported {
                waits.record_pause(duration.as_millis() as Millis, now.as_millis() as Millis);
            }
            waits.find_start_time().map(Duration::from_millis)
        })
    }

    /// Returns when the oldest unnamed wait began that still holds the timers. Call it before each tick, and pass the
    /// result to the worker's shard, which answers the leaders' probes.
    pub fn update_unnamed_waits(&self, now: Duration) -> Option<Duration> {
        self.update_router(|router| {
            let waits = router.requests.get_unnamed_waits();
            waits.set_time(now.as_millis() as Millis);
            waits.find_start_time().map(Duration::from_millis)
        })
    }
}
