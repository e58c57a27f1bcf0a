//! Schedules the [`FeedTask`]s of the groups that one worker leads.
//!
//! Every step is judged at apply, so a deposed leader's requests are harmless, and no state here needs to survive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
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
/// Dropping delivered entries takes a log entry, so it waits this long or for this many of them. The next leader
/// delivers them again, and the partition skips them.
const COMPLETION_DELAY: Duration = Duration::from_secs(10);
const COMPLETION_ENTRY_COUNT: u64 = 1024;
/// A delivery takes no further group once it has this many entries, which usually keeps it a small write.
const BATCH_ENTRY_COUNT: usize = 256;
/// Most runs in one [`Lane`].
const MAX_DELIVERY_COUNT: usize = 4;
const MAX_RUN_COUNT: usize = 64;

/// Each lane limits its own runs, so an unavailable partition delays only its own events.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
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
#[derive(Default)]
pub struct FeedTaskRunner {
    round_time: Duration,
    states: BTreeMap<(Lane, GroupId), TaskState>,
    run_counts: BTreeMap<Lane, usize>,
    runs: FuturesUnordered<LocalBoxFuture<'static, RunResult>>,
}

impl FeedTaskRunner {
    /// Starts the due tasks. Call it every tick. `list_tasks` returns those of the led groups.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        router: &RouterHandle,
        list_tasks: impl FnOnce() -> Vec<(GroupId, FeedTask)>,
    ) {
        if now < self.round_time + ROUND_INTERVAL {
            return;
        }
        self.round_time = now;
        let mut deliveries = BTreeMap::<Lane, DueRanges>::new();
        for (group, task) in list_tasks() {
            let router = router.clone();
            match task {
                FeedTask::Synchronize(epoch) => {
                    self.start_if_due(Lane::Synchronize, group, Duration::ZERO, async move {
                        router.synchronize_group(group, epoch).await
                    })
                }
                FeedTask::Propagate => {
                    self.start_if_due(Lane::Propagate, group, Duration::ZERO, async move {
                        router.propagate_feeds().await
                    })
                }
                FeedTask::Maintain(serial, name) => self.start_if_due(
                    Lane::Maintain(serial, name.clone()),
                    group,
                    Duration::ZERO,
                    async move { router.maintain_partition(serial, &name).await },
                ),
                FeedTask::Deliver { feed, epoch, queue, is_removed } => {
                    let lane = Lane::Deliver(feed.serial, feed.config.get_partition_index(group));
                    // The entries of a deleted feed count as delivered.
                    let first_position =
                        EventPosition { epoch, index: if is_removed { queue.end } else { queue.start } };
                    let state = self.list_task(&lane, group);
                    state.delivered = state.delivered.max(first_position);
                    let (start, wait_start_time, is_due) =
                        (state.delivered, state.wait_start_time, state.is_due(now));
                    self.complete_deliveries(
                        router,
                        group,
                        feed.serial,
                        queue.start..start.index,
                        epoch,
                        is_removed,
                    );
                    if is_due && start.index < queue.end {
                        let entry_count = MAX_OUTBOX_PAGE_COUNT.min((queue.end - start.index) as usize);
                        let (_, ranges) = deliveries.entry(lane).or_insert_with(|| (feed, Vec::new()));
                        ranges.push((wait_start_time, OutboxRange { group, start, entry_count }));
                    }
                }
            }
        }
        deliveries.into_iter().for_each(|(lane, ranges)| self.start_deliveries(router, lane, ranges));
        self.states.retain(|_, state| state.is_running || state.listed_time == now);
        self.run_counts.retain(|_, count| *count > 0);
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
        let create_state = || TaskState { wait_start_time: self.round_time, ..TaskState::default() };
        let state = self.states.entry((lane.clone(), group)).or_insert_with(create_state);
        state.listed_time = self.round_time;
        state
    }

    fn complete_deliveries(
        &mut self,
        router: RouterHandle,
        group: GroupId,
        serial: FeedSerial,
        indexes: Range<u64>,
        epoch: u64,
        is_removed: bool,
    ) {
        if !indexes.is_empty() {
            let is_urgent = is_removed || indexes.end - indexes.start >= COMPLETION_ENTRY_COUNT;
            let step =
                GroupStep::CompleteDeliveries { serial, end: EventPosition { epoch, index: indexes.end } };
            let delay = if is_urgent { Duration::ZERO } else { COMPLETION_DELAY };
            self.start_if_due(Lane::Complete(serial), group, delay, async move {
                router.execute_group_step(group, step).await
            });
        }
    }

    /// Starts `run` if the task has waited for `delay`, and `lane` has capacity.
    fn start_if_due(
        &mut self,
        lane: Lane,
        group: GroupId,
        delay: Duration,
        run: impl Future<Output = Result<()>> + 'static,
    ) {
        let now = self.round_time;
        let state = self.list_task(&lane, group);
        if state.is_due(now) && state.wait_start_time + delay <= now && self.count_runs(&lane) < MAX_RUN_COUNT
        {
            self.start_run(lane, vec![group], run.map(|result| result.map(|()| Vec::new())));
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
            (state.delivered, state.retry_time) = (state.delivered.max(end), now);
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
