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

#[derive(Debug, Default)]
pub(crate) struct StoredRequests {
    /// The group and the start of each running job.
    jobs: BTreeMap<Requester, (GroupId, Duration)>,
    next_extension_at: Duration,
    /// The unsaved bytes that the plans of running reads hold.
    pub(crate) suffix_bytes: usize,
}

impl StoredRequests {
    pub(crate) fn begin_job(&mut self, requester: Requester, group: GroupId, now: Duration) {
        self.jobs.insert(requester, (group, now));
    }

    pub(crate) fn end_job(&mut self, requester: Requester) {
        self.jobs.remove(&requester);
    }

    pub(crate) fn get_job_count(&self) -> usize {
        self.jobs.len()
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
