//! The requests that wait for the disk or the object store.
//!
//! The store may take longer than a router waits for one attempt. The leader therefore extends their attempts for as
//! long as no other node would answer sooner.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{GroupId, Reply};

use crate::Shard;
use crate::output::Requester;

/// Well below a router's shortest timeout of an attempt.
const EXTENSION_INTERVAL: Duration = Duration::from_millis(750);
/// Exceeds the interval at which a read that waits for the budget checks it again.
const WAITING_READ_RETENTION: Duration = Duration::from_millis(100);
/// Reads that arrive within this time take the budget in any order.
const MAX_OVERTAKING_TIME: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(crate) struct StoredRequests {
    /// The group and the start of each running job.
    jobs: BTreeMap<Requester, (GroupId, Duration)>,
    next_extension_at: Duration,
    /// The arrival of the oldest read that waits for the budget, and its last check.
    oldest_waiting_read: Option<(Duration, Duration)>,
}

impl StoredRequests {
    pub(crate) fn begin_job(&mut self, requester: Requester, group: GroupId, now: Duration) {
        self.jobs.insert(requester, (group, now));
    }

    pub(crate) fn end_job(&mut self, requester: Requester) {
        self.jobs.remove(&requester);
    }

    /// Returns whether a much older read waits for the budget. Otherwise readers that send their next read at once
    /// would take all that is freed.
    pub(crate) fn has_older_waiting_read(&mut self, arrival_time: Duration, now: Duration) -> bool {
        self.oldest_waiting_read.take_if(|(_, checked_at)| now > *checked_at + WAITING_READ_RETENTION);
        self.oldest_waiting_read
            .is_some_and(|(oldest_time, _)| arrival_time > oldest_time + MAX_OVERTAKING_TIME)
    }

    /// Records the result of a read's check of the budget.
    pub(crate) fn record_admission(&mut self, arrival_time: Duration, is_admitted: bool, now: Duration) {
        if self.oldest_waiting_read.is_none_or(|(oldest_time, _)| arrival_time <= oldest_time) {
            self.oldest_waiting_read = (!is_admitted).then_some((arrival_time, now));
        }
    }
}

impl Shard {
    pub(crate) fn extend_stored_attempts(&mut self) {
        let context = &mut self.context;
        if context.now < context.stored_requests.next_extension_at || context.health.is_disk_stalled() {
            return;
        }
        context.stored_requests.next_extension_at = context.now + EXTENSION_INTERVAL;
        let mut requesters = Vec::new();
        for (&requester, &(group, start_time)) in &context.stored_requests.jobs {
            let is_leader = self.groups.get_mut(group).is_some_and(|group| group.replica.is_leader());
            requesters
                .extend((is_leader && context.now >= start_time + EXTENSION_INTERVAL).then_some(requester));
        }
        requesters.into_iter().for_each(|requester| context.send_reply(requester, Reply::Loading));
    }
}
