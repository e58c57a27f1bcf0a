//! Keeps retention from removing a stream whose write waits in the cluster.
//!
//! Only a proposed `Expire` applies retention, and it carries the period. The leader lengthens that period by the time for
//! which a write may have waited, so the hold needs no entry. A later pass nominates the stream again.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tailwater_types::{GroupId, StreamName};

use crate::delay_watermarks::PROBING_TIMEOUT;
use crate::group::Context;

/// A report of further names holds all streams of its group.
const MAX_HOLD_COUNT: usize = 4096;

/// The group, and the hash of the stream's name. `None` stands for all streams.
type HoldKey = (GroupId, Option<u64>);

/// For each stream with a delayed write, the time from its first report until its last one lapses. A follower keeps them
/// too, because it may be the next leader.
#[derive(Debug, Default)]
pub(crate) struct RetentionHolds(FxHashMap<HoldKey, Range<Duration>>);

fn build_key(group: GroupId, name: &StreamName) -> HoldKey {
    (group, Some(FxBuildHasher.hash_one(name)))
}

impl RetentionHolds {
    /// Holds `names` for `duration`. No `names` stands for all streams of `group`.
    pub(crate) fn add_holds(
        &mut self,
        group: GroupId,
        names: &[StreamName],
        now: Duration,
        duration: Duration,
    ) {
        for key in
            names.iter().map(|name| build_key(group, name)).chain(names.is_empty().then_some((group, None)))
        {
            let has_capacity = self.0.len() < MAX_HOLD_COUNT || self.0.contains_key(&key);
            let hold = self.0.entry(if has_capacity { key } else { (group, None) }).or_insert(now..now);
            hold.end = hold.end.max(now + duration);
        }
    }

    pub(crate) fn remove_ended_holds(&mut self, now: Duration) {
        self.0.retain(|_, hold| now < hold.end);
        if self.0.is_empty() {
            self.0.shrink_to_fit();
        }
    }

    /// Returns an upper bound of the wait of a reported write to `name`, whose first report may have waited too.
    fn measure_wait(&self, group: GroupId, name: &StreamName, now: Duration) -> Duration {
        let holds = [build_key(group, name), (group, None)].map(|key| self.0.get(&key));
        let start_time = holds.into_iter().flatten().map(|hold| hold.start).min();
        start_time.map_or(Duration::ZERO, |time| now.saturating_sub(time) + PROBING_TIMEOUT)
    }
}

impl Context {
    /// Adds to `retention_ms` the time for which a write to `name` may have waited, with or without a report.
    pub(crate) fn extend_retention(&mut self, group: GroupId, name: &StreamName, retention_ms: &mut u64) {
        let wait = self.request_watermarks().max(self.retention_holds.measure_wait(group, name, self.now));
        *retention_ms = retention_ms.saturating_add(wait.as_millis() as u64);
    }
}
