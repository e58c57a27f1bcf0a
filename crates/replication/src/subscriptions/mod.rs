//! A leader's tail subscriptions. Its work for each commit is one message for each subscribed node.

mod ttl_holds;

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_types::{GroupId, Message, NodeId, StreamId, TailEvent, WorkerIndex, WorkerSet};

pub(crate) use self::ttl_holds::HoldOutcome;
use self::ttl_holds::{TtlHolds, UnknownTails};
use crate::Shard;
use crate::group::Context;
use crate::page_window::MIN_PAGE_BYTES;

const SUBSCRIBER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A node with subscriptions is probed after this much silence.
const SUBSCRIBER_PROBE_DELAY: Duration = Duration::from_secs(8);
/// With many subscribed nodes, the delay is this long for each, which bounds the rate of probes.
const SUBSCRIBER_PROBE_SPACING: Duration = Duration::from_millis(20);
/// A node loses its subscriptions once it has been probed for this long.
const SUBSCRIBER_PROBE_TIMEOUT: Duration = Duration::from_secs(7);

/// The nodes that have subscriptions in a shard.
#[derive(Debug, Default)]
pub(crate) struct SubscriberCounts {
    /// The number of streams that each node subscribes to. No count is zero.
    stream_counts: BTreeMap<NodeId, usize>,
    next_check_at: Duration,
}

impl SubscriberCounts {
    pub(crate) fn get_total(&self) -> usize {
        self.stream_counts.values().sum()
    }

    fn decrement(&mut self, node: NodeId) {
        let count = self.stream_counts.get_mut(&node).expect("every subscriber is counted");
        *count -= 1;
        if *count == 0 {
            self.stream_counts.remove(&node);
        }
    }
}

impl Context {
    pub(crate) fn push_to_worker(
        &mut self,
        node: NodeId,
        worker: WorkerIndex,
        group: GroupId,
        stream_id: StreamId,
        event: TailEvent,
    ) {
        let mut workers = WorkerSet::default();
        workers.insert(worker);
        self.output.send_message(node, Message::Push { workers, group, stream_id, event });
    }
}

/// The subscribers of one group's streams.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    /// No list or worker set is empty.
    subscribers: FxHashMap<StreamId, SmallVec<[(NodeId, WorkerSet); 1]>>,
    pub(crate) ttl_holds: TtlHolds,
    unknown_tails: Option<Box<UnknownTails>>,
}

impl Subscriptions {
    pub(crate) fn is_empty(&self) -> bool {
        self.subscribers.is_empty() && self.ttl_holds.is_empty()
    }

    /// Loads the subscribers of `stream_id` into the CPU cache.
    pub(crate) fn prefetch_stream(&self, stream_id: StreamId) {
        std::hint::black_box(self.subscribers.get(&stream_id));
    }

    pub(crate) fn insert(
        &mut self,
        stream_id: StreamId,
        node: NodeId,
        worker: WorkerIndex,
        context: &mut Context,
    ) {
        let subscribers = self.subscribers.entry(stream_id).or_default();
        let index = subscribers.iter().position(|(subscriber, _)| *subscriber == node).unwrap_or_else(|| {
            *context.subscriber_counts.stream_counts.entry(node).or_default() += 1;
            subscribers.push((node, WorkerSet::default()));
            subscribers.len() - 1
        });
        subscribers[index].1.insert(worker);
    }

    /// Ends one worker's subscription, if it has one, and tells that worker.
    pub(crate) fn remove(
        &mut self,
        group: GroupId,
        stream_id: StreamId,
        node: NodeId,
        worker: WorkerIndex,
        context: &mut Context,
    ) {
        let Entry::Occupied(mut entry) = self.subscribers.entry(stream_id) else { return };
        entry.get_mut().retain(|(subscriber, workers)| {
            if *subscriber == node && workers.iter().any(|subscribed| subscribed == worker) {
                workers.remove(worker);
                context.push_to_worker(node, worker, group, stream_id, TailEvent::Unsubscribed);
            }
            if workers.is_empty() {
                context.subscriber_counts.decrement(*subscriber);
            }
            !workers.is_empty()
        });
        if entry.get().is_empty() {
            entry.remove();
        }
    }

    /// Returns each subscribed node with its number of subscribed workers.
    pub(crate) fn list_subscribers(&self, stream_id: StreamId) -> Vec<(NodeId, u32)> {
        let subscribers = self.subscribers.get(&stream_id).into_iter().flatten();
        subscribers.map(|(node, workers)| (*node, workers.0.count_ones())).collect()
    }

    pub(crate) fn push_event(
        &mut self,
        group: GroupId,
        stream_id: StreamId,
        event: TailEvent,
        context: &mut Context,
    ) {
        let Some(subscribers) = self.subscribers.get(&stream_id) else { return };
        let is_last_event =
            matches!(event, TailEvent::Deleted | TailEvent::SoftDeleted | TailEvent::Unsubscribed);
        for (&(node, workers), mut event) in
            subscribers.iter().zip(std::iter::repeat_n(event, subscribers.len()))
        {
            if let TailEvent::Appended { offset, data, .. } = &mut event
                && data.len() >= MIN_PAGE_BYTES
            {
                // The router's window restarts after a gap, and its readers fetch the rest in pages.
                let omitted_bytes = data.len() - context.page_windows.limit_page_bytes(node, data.len());
                (*offset, *data) = (*offset + omitted_bytes as u64, data.slice(omitted_bytes..));
                context.page_windows.record_page(node, data.len());
            }
            context.output.send_message(node, Message::Push { workers, group, stream_id, event });
            if is_last_event {
                context.subscriber_counts.decrement(node);
            }
        }
        if is_last_event {
            self.subscribers.remove(&stream_id);
        }
    }

    /// Drops every subscription, and tells the subscribers. Returns their nodes.
    pub(crate) fn drop_all(&mut self, group: GroupId, context: &mut Context) -> SmallVec<[NodeId; 8]> {
        std::mem::take(self).drop_matching(group, |_| true, context)
    }

    /// Drops the subscriptions of the nodes that match `predicate`, and tells and returns those nodes.
    pub(crate) fn drop_matching(
        &mut self,
        group: GroupId,
        predicate: impl Fn(NodeId) -> bool,
        context: &mut Context,
    ) -> SmallVec<[NodeId; 8]> {
        let mut notified_nodes = SmallVec::new();
        self.subscribers.retain(|_, subscribers| {
            subscribers.retain(|&mut (node, _)| {
                if !predicate(node) {
                    return true;
                }
                context.subscriber_counts.decrement(node);
                if let Err(index) = notified_nodes.binary_search(&node) {
                    notified_nodes.insert(index, node);
                    context.output.send_message(node, Message::SubscriptionsLost { group });
                }
                false
            });
            !subscribers.is_empty()
        });
        notified_nodes
    }
}

impl Shard {
    /// Probes silent subscribers, and drops those that do not answer.
    pub(crate) fn check_subscribers(&mut self) {
        let (now, own_node) = (self.context.now, self.context.config.node_id);
        let subscribers = &mut self.context.subscriber_counts;
        if now < subscribers.next_check_at {
            return;
        }
        subscribers.next_check_at = now + SUBSCRIBER_CHECK_INTERVAL;
        let nodes: Vec<_> =
            subscribers.stream_counts.keys().copied().filter(|&node| node != own_node).collect();
        let probe_delay = SUBSCRIBER_PROBE_DELAY.max(SUBSCRIBER_PROBE_SPACING * nodes.len() as u32);
        for node in nodes {
            let silence = self.context.health.get_silence(node, now);
            if silence > probe_delay + SUBSCRIBER_PROBE_TIMEOUT && !self.context.health.has_backlog(node, now)
            {
                self.drop_subscriber(node);
            } else if silence > probe_delay {
                self.context.output.send_message(node, Message::Ping { worker: self.context.config.worker });
            }
        }
    }

    pub(crate) fn drop_subscriber(&mut self, node: NodeId) {
        if self.context.subscriber_counts.stream_counts.contains_key(&node) {
            self.groups.visit_all(|group| {
                let is_match = |subscriber| subscriber == node;
                if !group.leader.subscriptions.drop_matching(group.id, is_match, &mut self.context).is_empty()
                {
                    group.record_unknown_tails(&self.context);
                }
                false
            });
        }
    }

    pub(crate) fn assert_subscriber_counts(&self) {
        let mut stream_counts = BTreeMap::new();
        for (node, _) in
            self.groups.iter().flat_map(|group| group.leader.subscriptions.subscribers.values().flatten())
        {
            *stream_counts.entry(*node).or_default() += 1;
        }
        assert_eq!(
            self.context.subscriber_counts.stream_counts, stream_counts,
            "stream_counts differs from the subscriptions"
        );
    }
}
