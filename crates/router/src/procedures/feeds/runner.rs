//! Schedules the [`FeedTask`]s of the groups that one worker leads.
//!
//! Every step is judged at apply, so a deposed leader's requests are harmless, and no state here needs to survive.

use std::collections::BTreeMap;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustc_hash::FxHashMap;
use tailwater_types::{
    EventPosition, Feed, FeedSerial, FeedTask, GroupId, GroupStep, MAX_OUTBOX_PAGE_COUNT, StreamName,
};

use super::delivery::OutboxRange;
use crate::RouterHandle;
use crate::procedures::Result;

/// The longest wait of an event for its delivery. A worker's events of one interval share one write to each partition.
const ROUND_INTERVAL: Duration = Duration::from_millis(40);
/// After a failed delivery, and between the runs of any other task.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Dropping delivered entries takes a log entry, so it waits about this long, or until all entries fill this share of
/// the outbox, because a backlog needs its whole capacity. The next leader delivers them again, and the partition
/// skips them.
const COMPLETION_DELAY: Duration = Duration::from_secs(10);
const COMPLETIONS_PER_CAPACITY: u32 = 8;
/// A completion is also due at this many entries.
const COMPLETION_ENTRY_COUNT: u32 = 1024;
/// A delivery takes no further group once it has this many entries, which usually keeps it a small write.
const BATCH_ENTRY_COUNT: usize = 256;
/// Most runs in one [`Lane`].
const MAX_DELIVERY_COUNT: usize = 4;
const MAX_RUN_COUNT: usize = 64;

/// Returns from a half to one and a half [`COMPLETION_DELAY`]. Equal delays would make all groups complete together.
fn get_completion_delay(group: GroupId) -> Duration {
    const DELAY_COUNT: u32 = 251;
    COMPLETION_DELAY / 2 + COMPLETION_DELAY * (group.0 % DELAY_COUNT) / DELAY_COUNT
}

/// Each lane limits its own runs, so an unavailable partition delays only its own events.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Lane {
    Synchronize,
    Propagate,
    /// Has the index of the partition.
    Deliver(FeedSerial, u16),
    Complete(FeedSerial),
    Maintain(FeedSerial, StreamName),
}

/// One group's work in one lane.
#[derive(Default)]
struct TaskState {
    is_running: bool,
    /// When the task was first listed, or its last run ended.
    wait_start_time: Duration,
    /// The earliest time of the next run.
    retry_time: Duration,
    /// The last round that listed the task.
    listed_time: Duration,
    /// The end of the entries that this worker has delivered.
    delivered: EventPosition,
    /// When `delivered` last advanced, or was the end of the outbox.
    progress_time: Duration,
}

struct RunResult {
    lane: Lane,
    groups: Vec<GroupId>,
    /// The new positions of a delivery.
    ends: Result<Vec<(GroupId, EventPosition)>>,
}

/// The due deliveries of one round and lane, with the time since which each has waited.
type DueRanges = (Feed, Vec<(Duration, OutboxRange)>);

/// Delivers the events of the groups that one worker leads, and does their other work for the feeds.
///
/// Under load every outbox has delivered entries, so each round visits every led group. A task that is not due
/// must therefore cost no allocation.
#[derive(Default)]
pub struct FeedTaskRunner {
    round_time: Duration,
    states: FxHashMap<(Lane, GroupId), TaskState>,
    run_counts: BTreeMap<Lane, usize>,
    runs: FuturesUnordered<LocalBoxFuture<'static, RunResult>>,
    /// What the current round has found.
    due_ranges: BTreeMap<Lane, DueRanges>,
    longest_delay: Duration,
}

impl FeedTaskRunner {
    /// Starts the due tasks. Call it every tick. `visit_tasks` passes those of the led groups to its argument.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        router: &RouterHandle,
        visit_tasks: impl FnOnce(&mut dyn FnMut(GroupId, FeedTask<'_>)),
    ) {
        if now < self.round_time + ROUND_INTERVAL {
            return;
        }
        (self.round_time, self.longest_delay) = (now, Duration::ZERO);
        visit_tasks(&mut |group, task| self.handle_task(router, group, task));
        for (lane, ranges) in std::mem::take(&mut self.due_ranges) {
            self.start_deliveries(router, lane, ranges);
        }
        self.states.retain(|_, state| state.is_running || state.listed_time == now);
        self.run_counts.retain(|_, count| *count > 0);
        router.update_router(|router| router.feed_delay_seconds = self.longest_delay.as_secs());
    }

    fn handle_task(&mut self, router: &RouterHandle, group: GroupId, task: FeedTask<'_>) {
        match task {
            FeedTask::Synchronize(epoch, regressed_set) => {
                self.start_if_due(router, Lane::Synchronize, group, Duration::ZERO, async move |router| {
                    router.synchronize_group(group, epoch, regressed_set).await
                })
            }
            FeedTask::Propagate => {
                self.start_if_due(router, Lane::Propagate, group, Duration::ZERO, async |router| {
                    router.propagate_feeds().await
                })
            }
            FeedTask::Maintain(serial, name) => {
                let (lane, name) = (Lane::Maintain(serial, name.clone()), name.clone());
                self.start_if_due(router, lane, group, Duration::ZERO, async move |router| {
                    router.maintain_partition(serial, &name).await
                })
            }
            FeedTask::Deliver { feed, epoch, queue, is_removed } => {
                // The entries of a deleted feed count as delivered.
                let start = EventPosition { epoch, index: if is_removed { queue.end } else { queue.start } };
                let end = self.plan_delivery(group, feed, start, queue.end);
                if end.index > queue.start {
                    let urgent_count =
                        COMPLETION_ENTRY_COUNT.min(feed.outbox_capacity / COMPLETIONS_PER_CAPACITY);
                    let is_urgent = is_removed || queue.end - queue.start >= u64::from(urgent_count);
                    let (serial, delay) =
                        (feed.serial, if is_urgent { Duration::ZERO } else { get_completion_delay(group) });
                    self.start_if_due(router, Lane::Complete(serial), group, delay, async move |router| {
                        router.execute_group_step(group, GroupStep::CompleteDeliveries { serial, end }).await
                    });
                }
            }
        }
    }

    /// Adds the undelivered entries from `start` to `due_ranges`, if a delivery is due. Returns the first one's position.
    fn plan_delivery(
        &mut self,
        group: GroupId,
        feed: &Feed,
        start: EventPosition,
        end_index: u64,
    ) -> EventPosition {
        let (now, lane) =
            (self.round_time, Lane::Deliver(feed.serial, feed.config.get_partition_index(group)));
        let state = self.list_task(&lane, group);
        state.delivered = state.delivered.max(start);
        let (start, is_due) = (state.delivered, state.is_due(now));
        if start.index >= end_index {
            state.progress_time = now;
            return start;
        }
        let TaskState { wait_start_time, progress_time, .. } = *state;
        self.longest_delay = self.longest_delay.max(now - progress_time);
        if is_due {
            let entry_count = MAX_OUTBOX_PAGE_COUNT.min((end_index - start.index) as usize);
            let (_, ranges) = self.due_ranges.entry(lane).or_insert_with(|| (feed.clone(), Vec::new()));
            ranges.push((wait_start_time, OutboxRange { group, start, entry_count }));
        }
        start
    }

    /// Advances the running tasks. Call it in every turn.
    #[inline]
    pub fn poll_tasks(&mut self, context: &mut Context<'_>) {
        while !self.runs.is_empty()
            && let Poll::Ready(Some(result)) = self.runs.poll_next_unpin(context)
        {
            self.finish_run(result);
        }
    }

    fn list_task(&mut self, lane: &Lane, group: GroupId) -> &mut TaskState {
        let now = self.round_time;
        let create_state = || TaskState { wait_start_time: now, progress_time: now, ..TaskState::default() };
        let state = self.states.entry((lane.clone(), group)).or_insert_with(create_state);
        state.listed_time = self.round_time;
        state
    }

    /// Starts `run` if the task has waited for `delay`, and `lane` has capacity.
    fn start_if_due(
        &mut self,
        router: &RouterHandle,
        lane: Lane,
        group: GroupId,
        delay: Duration,
        run: impl AsyncFnOnce(RouterHandle) -> Result<()> + 'static,
    ) {
        let now = self.round_time;
        let state = self.list_task(&lane, group);
        if state.is_due(now) && state.wait_start_time + delay <= now && self.count_runs(&lane) < MAX_RUN_COUNT
        {
            self.start_run(lane, vec![group], run(router.clone()).map(|result| result.map(|()| Vec::new())));
        }
    }

    fn start_deliveries(&mut self, router: &RouterHandle, lane: Lane, (feed, mut ranges): DueRanges) {
        ranges.sort_by_key(|&(wait_start_time, _)| wait_start_time);
        let mut ranges = ranges.into_iter().map(|(_, range)| range).peekable();
        while ranges.peek().is_some() && self.count_runs(&lane) < MAX_DELIVERY_COUNT {
            let (mut batch, mut entry_count) = (Vec::new(), 0);
            while let Some(range) = ranges.next_if(|_| entry_count < BATCH_ENTRY_COUNT) {
                entry_count += range.entry_count;
                batch.push(range);
            }
            let (router, feed, groups) =
                (router.clone(), feed.clone(), batch.iter().map(|range| range.group).collect());
            self.start_run(lane.clone(), groups, async move { router.deliver_entries(&feed, &batch).await });
        }
    }

    fn count_runs(&self, lane: &Lane) -> usize {
        self.run_counts.get(lane).copied().unwrap_or(0)
    }

    fn start_run(
        &mut self,
        lane: Lane,
        groups: Vec<GroupId>,
        run: impl Future<Output = Result<Vec<(GroupId, EventPosition)>>> + 'static,
    ) {
        groups.iter().for_each(|&group| self.get_state(&lane, group).is_running = true);
        *self.run_counts.entry(lane.clone()).or_default() += 1;
        self.runs.push(run.map(move |ends| RunResult { lane, groups, ends }).boxed_local());
    }

    fn finish_run(&mut self, RunResult { lane, groups, ends }: RunResult) {
        *self.run_counts.get_mut(&lane).expect("the run was counted") -= 1;
        let now = self.round_time;
        // A busy outbox needs its next completion before `RETRY_DELAY` has passed.
        let delay =
            if matches!(lane, Lane::Complete(_)) && ends.is_ok() { Duration::ZERO } else { RETRY_DELAY };
        for group in groups {
            let state = self.get_state(&lane, group);
            (state.is_running, state.wait_start_time, state.retry_time) = (false, now, now + delay);
        }
        let ends = ends.inspect_err(|error| tracing::debug!(?lane, %error, "a feed task has failed"));
        for (group, end) in ends.unwrap_or_default() {
            let state = self.get_state(&lane, group);
            (state.delivered, state.retry_time, state.progress_time) = (state.delivered.max(end), now, now);
        }
    }

    fn get_state(&mut self, lane: &Lane, group: GroupId) -> &mut TaskState {
        self.states.get_mut(&(lane.clone(), group)).expect("a listed or running task has a state")
    }
}

impl TaskState {
    fn is_due(&self, now: Duration) -> bool {
        !self.is_running && self.retry_time <= now
    }
}
