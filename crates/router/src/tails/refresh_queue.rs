//! Pacing of refreshes.
//!
//! The rate is limited for the whole router, and the concurrency for each group. A limit on the
//! router's concurrency would let one group without a leader block all others.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tailwater_types::{GroupId, StreamId};

use super::StreamKey;
use crate::config::Millis;

/// 50,000 refreshes per second.
const TOKENS_PER_TICK: usize = 1000;
/// A stopping node loses the subscriptions of all its routed readers at once, and the new leaders are busiest then.
const STOPPING_TOKENS_PER_TICK: usize = 400;
/// It gets more tokens if it would otherwise need more ticks, because an idle stream has no deliveries until its refresh.
const STOPPING_TICK_COUNT: usize = 100;
/// Divided among the groups that have refreshes.
const TOTAL_CONCURRENCY: usize = 4096;
/// With fewer such groups, the rest is kept for others, unless the cluster has none.
const MIN_SHARE_COUNT: usize = 64;
const MIN_GROUP_CONCURRENCY: usize = 4;
const PROMOTION_DELAY: Millis = 1_000;

#[derive(Clone, Copy)]
pub(super) enum Priority {
    /// Readers are probably missing bytes. These refreshes have a concurrency of their own, beside that of the others.
    Active = 0,
    High = 1,
    Low = 2,
}

const PRIORITY_COUNT: usize = 3;

/// The arrays are indexed by priority.
#[derive(Default)]
struct GroupQueue {
    /// With the time at which each entered its queue.
    stream_ids: [VecDeque<(StreamId, Millis)>; PRIORITY_COUNT],
    is_ready: [bool; PRIORITY_COUNT],
    unfinished_count: usize,
}

#[derive(Default)]
pub(super) struct RefreshQueue {
    groups: FxHashMap<GroupId, GroupQueue>,
    /// For each priority, the groups that may be able to start a refresh, in round-robin order.
    ready_groups: [VecDeque<GroupId>; PRIORITY_COUNT],
    used_token_count: usize,
}

impl RefreshQueue {
    /// A stopping node passes its number of subscriptions.
    pub fn refill_tokens(&mut self, stopping_count: Option<usize>) {
        let compute_limit = |count: usize| (count / STOPPING_TICK_COUNT).max(STOPPING_TOKENS_PER_TICK);
        self.used_token_count =
            TOKENS_PER_TICK.saturating_sub(stopping_count.map_or(TOKENS_PER_TICK, compute_limit));
    }

    pub fn has_ready_work(&self) -> bool {
        self.used_token_count < TOKENS_PER_TICK && self.ready_groups.iter().any(|groups| !groups.is_empty())
    }

    pub fn push_refresh(&mut self, stream: StreamKey, priority: Priority, now: Millis) {
        self.groups.entry(stream.group).or_default().stream_ids[priority as usize]
            .push_back((stream.stream_id, now));
        self.mark_ready(stream.group);
    }

    /// The caller must call [`Self::finish_refresh`] once for each stream returned.
    pub fn start_refresh(&mut self, group_count: u32) -> Option<StreamKey> {
        while self.has_ready_work() {
            let priority = self.ready_groups.iter().position(|groups| !groups.is_empty())?;
            let group = self.ready_groups[priority].pop_front()?;
            let share_count = self.groups.len().max(MIN_SHARE_COUNT.min(group_count as usize));
            let queue = self.groups.get_mut(&group).expect("a ready group has a queue");
            queue.is_ready[priority] = false;
            let concurrency = (TOTAL_CONCURRENCY / share_count).max(MIN_GROUP_CONCURRENCY);
            if queue.unfinished_count
                < concurrency * if priority == Priority::Active as usize { 2 } else { 1 }
            {
                let (stream_id, _) =
                    queue.stream_ids[priority].pop_front().expect("a ready queue is not empty");
                queue.unfinished_count += 1;
                self.used_token_count += 1;
                self.mark_ready(group);
                return Some(StreamKey { group, stream_id });
            }
        }
        None
    }

    /// Returns the streams of `group` whose refreshes have not started.
    pub fn list_waiting_streams(&self, group: GroupId) -> Vec<StreamKey> {
        let stream_ids =
            self.groups.get(&group).into_iter().flat_map(|queue| queue.stream_ids.iter().flatten());
        stream_ids.map(|&(stream_id, _)| StreamKey { group, stream_id }).collect()
    }

    /// Returns the streams whose refreshes have waited with more than the low priority since before `time`, with their
    /// entry times.
    pub fn list_delayed_streams(&self, time: Millis) -> impl Iterator<Item = (StreamKey, Millis)> {
        self.groups.iter().flat_map(move |(&group, queue)| {
            queue.stream_ids[..Priority::Low as usize]
                .iter()
                .flat_map(move |entries| entries.iter().take_while(move |(_, entry_time)| *entry_time < time))
                .map(move |&(stream_id, entry_time)| (StreamKey { group, stream_id }, entry_time))
        })
    }

    /// Raises the priority of the refreshes that have waited for [`PROMOTION_DELAY`], since periodic renewals can
    /// use all tokens.
    pub fn promote_delayed_refreshes(&mut self, now: Millis) {
        let mut streams = Vec::new();
        for (&group, queue) in &mut self.groups {
            let entries = &mut queue.stream_ids[Priority::Low as usize];
            let delayed_count =
                entries.partition_point(|(_, entry_time)| entry_time + PROMOTION_DELAY <= now);
            streams
                .extend(entries.drain(..delayed_count).map(|(stream_id, _)| StreamKey { group, stream_id }));
        }
        self.ready_groups[Priority::Low as usize].retain(|group| {
            let queue = self.groups.get_mut(group).expect("a ready group has a queue");
            queue.is_ready[Priority::Low as usize] = !queue.stream_ids[Priority::Low as usize].is_empty();
            queue.is_ready[Priority::Low as usize]
        });
        streams.into_iter().for_each(|stream| self.push_refresh(stream, Priority::High, now));
    }

    pub fn finish_refresh(&mut self, group: GroupId) {
        let queue = self.groups.get_mut(&group).expect("a group with a refresh has a queue");
        queue.unfinished_count -= 1;
        if queue.unfinished_count == 0 && queue.stream_ids.iter().all(VecDeque::is_empty) {
            self.groups.remove(&group);
        } else {
            self.mark_ready(group);
        }
    }

    fn mark_ready(&mut self, group: GroupId) {
        let queue = self.groups.get_mut(&group).expect("the group has a queue");
        for (priority, ready_groups) in self.ready_groups.iter_mut().enumerate() {
            if !queue.stream_ids[priority].is_empty()
                && !std::mem::replace(&mut queue.is_ready[priority], true)
            {
                ready_groups.push_back(group);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divide_concurrency_among_the_groups_with_refreshes() {
        for (busy_group_count, expected_count) in [(1, 64), (200, 20)] {
            let mut queue = RefreshQueue::default();
            for (group, id) in (0..busy_group_count).flat_map(|group| (0..100).map(move |id| (group, id))) {
                queue.push_refresh(
                    StreamKey { group: GroupId(group), stream_id: StreamId(id) },
                    Priority::Low,
                    0,
                );
            }
            let streams = std::iter::from_fn(|| {
                queue.refill_tokens(None);
                queue.start_refresh(3072)
            });
            assert_eq!(streams.filter(|stream| stream.group == GroupId(0)).count(), expected_count);
        }
    }

    #[test]
    fn start_promoted_refresh_once() {
        for is_finished_early in [false, true] {
            let (mut queue, group) = (RefreshQueue::default(), GroupId(0));
            queue.push_refresh(StreamKey { group, stream_id: StreamId(1) }, Priority::Low, 0);
            queue.promote_delayed_refreshes(PROMOTION_DELAY);
            assert!(queue.start_refresh(1).is_some());
            if is_finished_early {
                queue.finish_refresh(group);
            }
            assert!(queue.start_refresh(1).is_none());
        }
    }
}
