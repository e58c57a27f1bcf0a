//! Load shedding: decides which new writes to refuse while more arrive than the leaders can take.
//!
//! The signal is a standing queue: many writes have waited long for a leader's reply, for longer than
//! a node failure can explain. Unfinished writes are then limited to a number that keeps the leaders
//! busy and the latency low. Busy groups and busy clients reach their limit first, so they cannot starve
//! the others. See `journal/overload.md`.

use tailwater_types::{Request, StreamName};

use super::{Requests, State};
use crate::config::Millis;

/// A write is late once its attempt has had no reply for this long.
const LATE_ATTEMPT_AGE: Millis = 250;
const MIN_LATE_COUNT: usize = 1024;
/// The queue must stand for this long. The attempts on a silent node end before that.
const ONSET_DELAY: Millis = 700;
/// Shedding ends after this long without a refusal.
const RELEASE_DELAY: Millis = 500;
/// The limit on unfinished writes for a busy client's write to a busy group: about 60 ms of a worker's
/// capacity. A quiet group adds one step to it, and a quiet client two.
const BASE_WRITE_LIMIT: usize = 2048;
const WRITE_LIMIT_STEP: usize = 1024;
/// A group with more unfinished writes than this is busy.
const QUIET_GROUP_WRITE_COUNT: u32 = 16;

#[derive(Default)]
pub(super) struct Shedding {
    pub write_count: usize,
    queue_start_time: Option<Millis>,
    /// Present while shedding.
    last_refusal_time: Option<Millis>,
}

impl Requests {
    /// Starts or ends shedding.
    pub(super) fn update_shedding(&mut self) {
        let is_late = |entry: &super::Entry| {
            let is_old = |deadline: Millis| self.now + entry.attempt_timeout >= deadline + LATE_ATTEMPT_AGE;
            matches!((&entry.request, &entry.state), (Request::Write(_), State::InFlight(attempt)) if is_old(attempt.deadline))
        };
        let has_queue = self.shedding.write_count >= MIN_LATE_COUNT
            && self.entries.iter().filter(|(_, entry)| is_late(entry)).nth(MIN_LATE_COUNT - 1).is_some();
        let Shedding { queue_start_time, last_refusal_time, .. } = &mut self.shedding;
        *queue_start_time = has_queue.then(|| queue_start_time.unwrap_or(self.now));
        if queue_start_time.is_some_and(|time| self.now - time >= ONSET_DELAY) {
            *last_refusal_time = Some(self.now);
        }
        last_refusal_time.take_if(|time| self.now - *time >= RELEASE_DELAY);
    }

    pub fn begin_shedding(&mut self) {
        self.shedding.last_refusal_time = Some(self.now);
    }

    /// Returns whether to refuse a write to `name`. `unsubmitted_count` writes are admitted and not yet
    /// submitted.
    pub fn sheds_write(
        &mut self,
        name: &StreamName,
        is_quiet_client: bool,
        unsubmitted_count: usize,
    ) -> bool {
        let is_shedding = self.shedding.last_refusal_time.is_some();
        // This also covers a busy group without a leader, whose writes are never late.
        let is_memory_low = self.reserved_bytes > self.config.get_request_budget_bytes() / 4 * 3;
        let Some(group) = (is_shedding || is_memory_low).then(|| self.get_group(name).ok()).flatten() else {
            return false;
        };
        let group_write_count = self.routes[group.0 as usize].write_count;
        let is_quiet_group = group_write_count <= QUIET_GROUP_WRITE_COUNT;
        let step_count = usize::from(is_quiet_group) + 2 * usize::from(is_quiet_client);
        let write_count = self.shedding.write_count + unsubmitted_count;
        if is_shedding && write_count >= BASE_WRITE_LIMIT + step_count * WRITE_LIMIT_STEP {
            self.shedding.last_refusal_time = Some(self.now);
            return true;
        }
        is_memory_low && !is_quiet_group && group_write_count as usize > self.shedding.write_count / 8
    }
}
