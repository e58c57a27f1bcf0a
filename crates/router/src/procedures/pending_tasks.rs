//! What a leader does without a client: it releases the pins of removed forks, and checks due timers.
//!
//! Every request is idempotent and is judged at apply, so a deposed leader's requests are harmless.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{LocalBoxFuture, join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tailwater_types::{
    Answer, ForkStep, GroupId, MAX_PENDING_TASK_COUNT, Operation, PinRelease, Query, StreamName, UnixMillis,
};

use crate::RouterHandle;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Most groups in progress. A group whose pending tasks wait for an unavailable one holds a slot for 20 s.
const MAX_ACTIVE_GROUP_COUNT: usize = 128;
/// A timer's row is visible within one checkpoint interval, which is far shorter than this.
const LOOKBACK_MS: u64 = 60_000;
/// A group's first pass, and then one in this many, reads the timer index from its start.
const PASSES_PER_FULL_PASS: u64 = 32;
/// Most ancestors that a pass unpins for one release, which bounds the delay to the group's timers.
/// The release of the next ancestor is queued, and waits for a checkpoint and another pass.
const MAX_CASCADE_DEPTH: usize = 32;

type Timer = (UnixMillis, StreamName);

/// What one pass over a group leaves for the next.
#[derive(Default)]
struct GroupProgress {
    pass_count: u64,
    /// The timers that were checked, but that the last checkpoint still lists.
    checked_timers: BTreeSet<Timer>,
}

/// Performs the pending tasks of the groups that one worker leads.
#[derive(Default)]
pub struct PendingTaskRunner {
    next_round_time: Duration,
    idle_groups: BTreeMap<GroupId, GroupProgress>,
    waiting_groups: VecDeque<(GroupId, GroupProgress)>,
    /// The groups that are waiting or in `passes`.
    running_groups: BTreeSet<GroupId>,
    passes: FuturesUnordered<LocalBoxFuture<'static, (GroupId, GroupProgress)>>,
}

impl PendingTaskRunner {
    /// Advances all passes. Call it every tick. `list_groups` returns the led groups that have pending tasks.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        router: &RouterHandle,
        list_groups: impl FnOnce() -> Vec<GroupId>,
    ) {
        if now >= self.next_round_time {
            self.next_round_time = now + ROUND_INTERVAL;
            let mut idle_groups = std::mem::take(&mut self.idle_groups);
            let groups = list_groups().into_iter().filter(|&group| self.running_groups.insert(group));
            self.waiting_groups
                .extend(groups.map(|group| (group, idle_groups.remove(&group).unwrap_or_default())));
        }
        while self.passes.len() < MAX_ACTIVE_GROUP_COUNT
            && let Some((group, progress)) = self.waiting_groups.pop_front()
        {
            let router = router.clone();
            self.passes.push(async move { (group, run_pass(&router, group, progress).await) }.boxed_local());
        }
        let mut context = Context::from_waker(Waker::noop());
        while let Poll::Ready(Some((group, progress))) = self.passes.poll_next_unpin(&mut context) {
            self.running_groups.remove(&group);
            self.idle_groups.insert(group, progress);
        }
    }
}

async fn run_pass(router: &RouterHandle, group: GroupId, progress: GroupProgress) -> GroupProgress {
    let lookback_ms =
        if progress.pass_count.is_multiple_of(PASSES_PER_FULL_PASS) { u64::MAX } else { LOOKBACK_MS };
    let Ok(Answer::PendingTasks(pending_tasks)) =
        router.submit_query(group, Query::ListPendingTasks { lookback_ms }).await
    else {
        return progress;
    };
    // After a long outage, full passes continue until the backlog is gone.
    let is_backlogged = lookback_ms == u64::MAX && pending_tasks.timers.len() == MAX_PENDING_TASK_COUNT;
    let checks = pending_tasks.timers.into_iter().map(async |timer| {
        let is_checked = progress.checked_timers.contains(&timer)
            || router.execute_operation(&timer.1, Operation::CheckTimer).await.is_ok();
        is_checked.then_some(timer)
    });
    let (checked_timers, ()) = join(join_all(checks), release_pins(router, pending_tasks.releases)).await;
    // A new leader with an earlier clock may have left a checked timer in place; a full pass retries it.
    let pass_count = progress.pass_count + u64::from(!is_backlogged);
    let is_retrying = pass_count.is_multiple_of(PASSES_PER_FULL_PASS);
    GroupProgress {
        pass_count,
        checked_timers: checked_timers.into_iter().flatten().filter(|_| !is_retrying).collect(),
    }
}

/// Unpins all of `releases`, and drops the prefix that succeeded from their queue.
async fn release_pins(router: &RouterHandle, releases: Vec<(u64, PinRelease)>) {
    let cascades =
        releases.iter().map(|(_, release)| router.unpin_ancestors(release.clone(), MAX_CASCADE_DEPTH));
    let results = join_all(cascades).await;
    let released_count = results.iter().take_while(|result| result.is_ok()).count();
    if let Some((index, release)) = releases[..released_count].last() {
        // After a failure, the next pass repeats the releases.
        router.execute_step(&release.fork.name, ForkStep::CompleteReleases(index + 1)).await.ok();
    }
}
