//! The requests that wait for the disk or the object store.
//!
//! The store may take longer than a router waits for one attempt. The leader therefore extends their attempts for as
//! long as no other node would answer sooner. The job of a read or a query ends early once nobody waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::channel::oneshot;
use tailwater_types::{GroupId, Reply};

use crate::Shard;
use crate::output::Requester;

/// Well below a router's shortest timeout of an attempt.
const EXTENSION_INTERVAL: Duration = Duration::from_millis(750);
/// A shard remembers at least this many cancellations of attempts without a job.
const MIN_EARLY_CANCELLATION_COUNT: usize = 4096;

/// Tells a job that its router has cancelled the attempt, or that its deadline has passed. The job must still be
/// completed, with any failure.
#[derive(Debug)]
pub struct Cancellation(oneshot::Sender<()>);

impl Cancellation {
    /// Returns whether the job's result is useless.
    pub fn is_cancelled(&self) -> bool {
        self.0.is_canceled()
    }

    /// Completes once [`Self::is_cancelled`] holds.
    pub async fn wait_until_cancelled(&mut self) {
        self.0.cancellation().await;
    }
}

#[derive(Debug)]
struct RunningJob {
    group: GroupId,
    start_time: Duration,
    /// The deadline, and the end of the channel whose drop cancels the job.
    cancellation: Option<(Duration, oneshot::Receiver<()>)>,
}

#[derive(Debug, Default)]
pub(crate) struct StoredRequests {
    jobs: BTreeMap<Requester, RunningJob>,
    /// The cancelled attempts that had no job, and may be queued or on their way. The first set has the newer ones.
    early_cancellations: [BTreeSet<Requester>; 2],
    next_extension_at: Duration,
    /// The unsaved bytes that the plans of running reads hold.
    pub(crate) suffix_bytes: usize,
}

impl StoredRequests {
    pub(crate) fn begin_job(&mut self, requester: Requester, group: GroupId, now: Duration) {
        self.jobs.insert(requester, RunningJob { group, start_time: now, cancellation: None });
    }

    pub(crate) fn begin_cancellable_job(
        &mut self,
        requester: Requester,
        group: GroupId,
        now: Duration,
        deadline: Duration,
    ) -> Cancellation {
        let (sender, receiver) = oneshot::channel();
        self.jobs.insert(
            requester,
            RunningJob { group, start_time: now, cancellation: Some((deadline, receiver)) },
        );
        Cancellation(sender)
    }

    pub(crate) fn end_job(&mut self, requester: Requester) {
        self.jobs.remove(&requester);
    }

    pub(crate) fn get_job_count(&self) -> usize {
        self.jobs.len()
    }

    pub(crate) fn cancel_attempt(&mut self, requester: Requester) {
        if self.jobs.get_mut(&requester).and_then(|job| job.cancellation.take()).is_some() {
            return;
        }
        let [newer_set, older_set] = &mut self.early_cancellations;
        if newer_set.len() >= MIN_EARLY_CANCELLATION_COUNT {
            *older_set = std::mem::take(newer_set);
        }
        newer_set.insert(requester);
    }

    /// Returns whether the attempt of `requester` was cancelled before it had a job.
    pub(crate) fn take_cancellation(&mut self, requester: Requester) -> bool {
        self.early_cancellations.iter_mut().any(|requesters| requesters.remove(&requester))
    }
}

impl Shard {
    /// Also cancels the jobs whose deadline has passed.
    pub(crate) fn extend_stored_attempts(&mut self) {
        let context = &mut self.context;
        if context.now < context.stored_requests.next_extension_at || context.health.is_disk_stalled() {
            return;
        }
        context.stored_requests.next_extension_at = context.now + EXTENSION_INTERVAL;
        let mut requesters = Vec::new();
        for (&requester, job) in &mut context.stored_requests.jobs {
            job.cancellation.take_if(|(deadline, _)| context.now >= *deadline);
            let is_leader = self.groups.get_mut(job.group).is_some_and(|group| group.replica.is_leader());
            requesters.extend(
                (is_leader && context.now >= job.start_time + EXTENSION_INTERVAL).then_some(requester),
            );
        }
        requesters.into_iter().for_each(|requester| context.send_reply(requester, Reply::Loading));
    }
}
