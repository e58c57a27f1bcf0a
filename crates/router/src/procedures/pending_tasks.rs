//! What a leader does without a client: it releases the pins of removed forks, and checks due timers.
//!
//! Every request is idempotent and is judged at apply, so a deposed leader's requests are harmless.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{LocalBoxFuture, OptionFuture, join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use rustc_hash::{FxHashMap, FxHashSet};
use tailwater_types::{
    Answer, ForkStep, GroupId, MAX_PENDING_TASK_COUNT, Operation, PendingTasks, PinRelease, Query, StreamId,
    UnixMillis,
};

use crate::RouterHandle;
use crate::config::Millis;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Most groups in progress, for timers and for releases. A release that waits for an unavailable group holds a
/// slot for 20 s.
const MAX_ACTIVE_GROUP_COUNT: usize = 128;
/// Most searches of one pass for the releases of removed sources. Each scans a release queue.
const MAX_CONCURRENT_SEARCH_COUNT: usize = 16;
/// The interval between the raises of one source's pin fence, in which a refused pin can be repeated.
const FENCE_DELAY: Millis = 2_000;
/// Far longer than the interval between two passes.
const LOOKBACK_MS: u64 = 60_000;
/// A group's first pass, and then one in this many, reads the timer index from its start.
const PASSES_PER_FULL_PASS: u64 = 32;

/// Runs at most one pass for each group, in the order of the requests.
#[derive(Default)]
struct PassQueue<T> {
    waiting_groups: VecDeque<GroupId>,
    /// The groups that are waiting or in `passes`.
    running_groups: BTreeSet<GroupId>,
    passes: FuturesUnordered<LocalBoxFuture<'static, (GroupId, T)>>,
}

impl<T: 'static> PassQueue<T> {
    fn request_pass(&mut self, group: GroupId) {
        self.waiting_groups.extend(self.running_groups.insert(group).then_some(group));
    }

    fn start_passes<Pass: Future<Output = T> + 'static>(
        &mut self,
        mut build_pass: impl FnMut(GroupId) -> Pass,
    ) {
        while self.passes.len() < MAX_ACTIVE_GROUP_COUNT
            && let Some(group) = self.waiting_groups.pop_front()
        {
            self.passes.push(build_pass(group).map(move |result| (group, result)).boxed_local());
        }
    }

    fn poll_finished_pass(&mut self, context: &mut Context<'_>) -> Option<(GroupId, T)> {
        let Poll::Ready(Some((group, result))) = self.passes.poll_next_unpin(context) else { return None };
        self.running_groups.remove(&group);
        Some((group, result))
    }
}

#[derive(Default)]
struct TimerPassResult {
    /// Whether every due timer was checked.
    is_complete: bool,
    has_releases: bool,
}

/// The queued releases that have unpinned all their ancestors, by index, source and fork. At most one page.
type FinishedReleases = FxHashSet<(u64, StreamId, StreamId)>;

fn get_release_key((index, release): &(u64, PinRelease)) -> (u64, StreamId, StreamId) {
    (*index, release.source.stream_id, release.fork.stream_id)
}

/// Performs the pending tasks of the groups that one worker leads.
#[derive(Default)]
pub struct PendingTaskRunner {
    next_round_time: Duration,
    /// Each group's timer passes since it last had none, or since the last incomplete one.
    pass_counts: BTreeMap<GroupId, u64>,
    timer_passes: PassQueue<TimerPassResult>,
    /// Separate from the timers, because a release can wait for another group.
    release_passes: PassQueue<FinishedReleases>,
    /// The result of each group's last pass, if a failed release has kept finished ones in the queue.
    finished_releases: BTreeMap<GroupId, FinishedReleases>,
}

impl PendingTaskRunner {
    /// Starts passes, and advances those over timers. Call it every tick. `list_groups` returns the led groups
    /// that have pending tasks.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        router: &RouterHandle,
        list_groups: impl FnOnce() -> Vec<GroupId>,
    ) {
        if now >= self.next_round_time {
            self.next_round_time = now + ROUND_INTERVAL;
            let pass_counts = std::mem::take(&mut self.pass_counts);
            for group in list_groups() {
                self.pass_counts.insert(group, pass_counts.get(&group).copied().unwrap_or(0));
                self.timer_passes.request_pass(group);
            }
            self.finished_releases.retain(|group, _| self.pass_counts.contains_key(group));
        }
        self.timer_passes.start_passes(|group| {
            let is_full =
                self.pass_counts.get(&group).is_none_or(|count| count.is_multiple_of(PASSES_PER_FULL_PASS));
            check_timers(router.clone(), group, if is_full { u64::MAX } else { LOOKBACK_MS })
        });
        let mut context = Context::from_waker(Waker::noop());
        while let Some((group, result)) = self.timer_passes.poll_finished_pass(&mut context) {
            let pass_count = self.pass_counts.entry(group).or_default();
            *pass_count = if result.is_complete { *pass_count + 1 } else { 0 };
            if result.has_releases {
                self.release_passes.request_pass(group);
            }
        }
        self.release_passes.start_passes(|group| {
            release_pins(router.clone(), group, self.finished_releases.remove(&group).unwrap_or_default())
        });
    }

    /// Advances the releases. Call it in every turn, because a cascade takes one step for each ancestor.
    #[inline]
    pub fn poll_releases(&mut self, context: &mut Context<'_>) {
        while !self.release_passes.passes.is_empty()
            && let Some((group, releases)) = self.release_passes.poll_finished_pass(context)
        {
            self.finished_releases.extend((!releases.is_empty()).then_some((group, releases)));
        }
    }
}

/// Checks the due timers page by page. A check removes its timer from the next page, or moves it to the future.
async fn check_timers(router: RouterHandle, group: GroupId, lookback_ms: u64) -> TimerPassResult {
    let (mut result, mut previous_timer) = (TimerPassResult::default(), None);
    let mut query = Query::ListPendingTasks { lookback_ms, first_time: UnixMillis::ZERO };
    while let Ok(Answer::PendingTasks(PendingTasks { has_releases, mut timers })) =
        router.submit_query(group, query).await
    {
        result.has_releases = has_releases;
        // A stream with a timer is never archived, so a check that would wait for the object store is outdated.
        let checks = timers.iter().map(|(_, name)| {
            router.watch_cold_waits(Box::pin(router.execute_operation(name, Operation::CheckTimer)), || false)
        });
        let are_checked = join_all(checks).await.iter().all(Result::is_ok);
        result.is_complete = are_checked && timers.len() < MAX_PENDING_TASK_COUNT;
        // A new leader with an earlier clock may leave a checked timer in place.
        match timers.pop() {
            Some(timer) if are_checked && !result.is_complete && previous_timer.as_ref() != Some(&timer) => {
                query = Query::ListPendingTasks { lookback_ms: u64::MAX, first_time: timer.0 };
                previous_timer = Some(timer);
            }
            _ => break,
        }
    }
    result
}

/// Unpins the queued releases page by page, and drops the prefix that succeeded from the queue.
/// Skips `finished_releases`, and returns the next pass's.
async fn release_pins(
    router: RouterHandle,
    group: GroupId,
    mut finished_releases: FinishedReleases,
) -> FinishedReleases {
    while let Ok(Answer::Releases(releases)) = router.submit_query(group, Query::ListReleases).await {
        // A delay would let a long queue fall behind, and a full page already shares its raises.
        let delay = if releases.len() < MAX_PENDING_TASK_COUNT { FENCE_DELAY } else { 0 };
        let mut fences = FxHashMap::default();
        let unpins = releases.iter().map(|entry @ (_, release)| {
            let (router, is_finished) = (&router, finished_releases.contains(&get_release_key(entry)));
            let fence = (release.raises_fence && !is_finished).then(|| {
                let entry = fences.entry((&release.source.name, release.source.stream_id));
                entry.or_insert_with(|| router.fence_late_pins(release, delay).shared()).clone()
            });
            async move {
                if is_finished {
                    return Ok(None);
                }
                OptionFuture::from(fence).await.transpose()?;
                router.unpin_ancestors(release.clone()).await
            }
        });
        let results = join_all(unpins).await;
        finished_releases = (releases.iter().zip(&results))
            .filter(|(_, result)| matches!(result, Ok(None)))
            .map(|(entry, _)| get_release_key(entry))
            .collect();
        let mut missing_sources = stream::iter(results.into_iter().map_while(Result::ok).fuse())
            .map(|missing_source| router.filter_queued_source(missing_source))
            .buffered(MAX_CONCURRENT_SEARCH_COUNT);
        // One cascade at a time, so that the releases of one chain visit each ancestor once.
        let (mut released_count, mut visited_streams) = (0, FxHashSet::default());
        while let Some(Ok(missing_source)) = missing_sources.next().await {
            if router.finish_cascade(missing_source, &mut visited_streams).await.is_err() {
                break;
            }
            released_count += 1;
        }
        let Some((index, release)) = releases[..released_count].last() else { break };
        let completion = router.execute_step(&release.fork.name, ForkStep::CompleteReleases(index + 1)).await;
        finished_releases.retain(|(finished_index, ..)| completion.is_err() || finished_index > index);
        if completion.is_err() || released_count < MAX_PENDING_TASK_COUNT {
            break;
        }
    }
    finished_releases
}
