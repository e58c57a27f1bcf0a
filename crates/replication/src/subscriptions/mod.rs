//! A replica's tail subscriptions. Its work for each commit is one message for each subscribed node.
//!
//! A replica pushes every event after a subscription, whatever its role, or drops the subscription and says so.

mod reports;
mod ttl_holds;

use std::collections::BTreeMap;
use std::collections::hash_map;
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use tailwater_streams::LogRecord;
use tailwater_types::{
    Entry, GroupId, Message, NodeId, Payload, StreamId, StreamName, TailEvent, WorkerIndex, WorkerSet,
};

pub(crate) use self::reports::PendingReports;
pub(crate) use self::ttl_holds::{HoldOutcome, TtlHolds, needs_ttl_hold};
use crate::Shard;
use crate::group::{Context, Group};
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

/// Why a replica drops subscriptions. See [`crate::DroppedSubscriptionCounts`].
#[derive(Debug, Clone, Copy)]
pub(crate) enum DropCause {
    Lag,
    State,
    Subscriber,
    LeaderChange,
}

#[derive(Debug)]
struct SubscribedStream {
    name_hash: u32,
    /// Neither the list nor a worker set is empty.
    subscribers: SmallVec<[(NodeId, WorkerSet); 1]>,
}

fn hash_name(name: &[u8]) -> u32 {
    FxBuildHasher.hash_one(name) as u32
}

/// The number of subscribed streams with each name hash. No count is zero.
#[derive(Debug, Default, PartialEq, Eq)]
struct NameCounts(FxHashMap<u32, u32>);

impl NameCounts {
    fn increment(&mut self, name_hash: u32) {
        *self.0.entry(name_hash).or_default() += 1;
    }

    fn decrement(&mut self, name_hash: u32) {
        match self.0.get_mut(&name_hash).expect("every subscribed name is counted") {
            1 => _ = self.0.remove(&name_hash),
            count => *count -= 1,
        }
    }
}

/// The subscribers of one group's streams.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    streams: FxHashMap<StreamId, SubscribedStream>,
    name_counts: NameCounts,
}

impl Subscriptions {
    pub(crate) fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub(crate) fn count_streams(&self) -> usize {
        self.streams.len()
    }

    /// Returns false if applying `entry` cannot produce an event for a subscriber.
    #[inline]
    pub(crate) fn may_concern(&self, entry: &Entry) -> bool {
        let Payload::Command(encoded_record, _) = &entry.payload else { return false };
        !self.is_empty()
            && LogRecord::peek_stream_name(encoded_record)
                .is_none_or(|name| self.name_counts.0.contains_key(&hash_name(name)))
    }

    fn get_subscribers(&self, stream_id: StreamId) -> &[(NodeId, WorkerSet)] {
        self.streams.get(&stream_id).map_or(&[], |stream| &stream.subscribers)
    }

    /// Loads the subscribers of `stream_id` into the CPU cache.
    pub(crate) fn prefetch_stream(&self, stream_id: StreamId) {
        std::hint::black_box(self.streams.get(&stream_id));
    }

    pub(crate) fn insert(
        &mut self,
        stream_id: StreamId,
        name: &StreamName,
        node: NodeId,
        worker: WorkerIndex,
        context: &mut Context,
    ) {
        let SubscribedStream { subscribers, .. } = self.streams.entry(stream_id).or_insert_with(|| {
            let name_hash = hash_name(name.as_str().as_bytes());
            self.name_counts.increment(name_hash);
            SubscribedStream { name_hash, subscribers: SmallVec::new() }
        });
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
        let hash_map::Entry::Occupied(mut entry) = self.streams.entry(stream_id) else { return };
        entry.get_mut().subscribers.retain(|(subscriber, workers)| {
            if *subscriber == node && workers.iter().any(|subscribed| subscribed == worker) {
                workers.remove(worker);
                context.push_to_worker(node, worker, group, stream_id, TailEvent::Unsubscribed);
            }
            if workers.is_empty() {
                context.subscriber_counts.decrement(*subscriber);
            }
            !workers.is_empty()
        });
        if entry.get().subscribers.is_empty() {
            self.name_counts.decrement(entry.remove().name_hash);
        }
    }

    /// Returns each subscribed node with its number of subscribed workers.
    pub(crate) fn list_subscribers(&self, stream_id: StreamId) -> Vec<(NodeId, u32)> {
        let subscribers = self.get_subscribers(stream_id).iter();
        subscribers.map(|(node, workers)| (*node, workers.0.count_ones())).collect()
    }

    pub(crate) fn push_event(
        &mut self,
        group: GroupId,
        stream_id: StreamId,
        event: TailEvent,
        context: &mut Context,
    ) {
        let Some(&SubscribedStream { name_hash, ref subscribers }) = self.streams.get(&stream_id) else {
            return;
        };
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
            self.streams.remove(&stream_id);
            self.name_counts.decrement(name_hash);
        }
    }

    /// Drops the subscriptions of the nodes that match `predicate`, and tells and returns those nodes.
    fn drop_matching(
        &mut self,
        group: GroupId,
        cause: DropCause,
        predicate: impl Fn(NodeId) -> bool,
        context: &mut Context,
    ) -> SmallVec<[NodeId; 8]> {
        let mut notified_nodes = SmallVec::new();
        self.streams.retain(|_, SubscribedStream { name_hash, subscribers }| {
            subscribers.retain(|&mut (node, _)| {
                if !predicate(node) {
                    return true;
                }
                context.subscriber_counts.decrement(node);
                let counts = &mut context.stats.dropped_subscription_counts;
                *match cause {
                    DropCause::Lag => &mut counts.lag,
                    DropCause::State => &mut counts.state,
                    DropCause::Subscriber => &mut counts.subscriber,
                    DropCause::LeaderChange => &mut counts.leader_change,
                } += 1;
                if let Err(index) = notified_nodes.binary_search(&node) {
                    notified_nodes.insert(index, node);
                    context.output.send_message(node, Message::SubscriptionsLost { group });
                }
                false
            });
            if subscribers.is_empty() {
                self.name_counts.decrement(*name_hash);
            }
            !subscribers.is_empty()
        });
        if self.is_empty() {
            *self = Self::default();
        }
        notified_nodes
    }

    pub(crate) fn assert_invariants(&self) {
        let mut name_counts = NameCounts::default();
        self.streams.values().for_each(|stream| name_counts.increment(stream.name_hash));
        assert_eq!(self.name_counts, name_counts, "name_counts differs from the subscriptions");
    }
}

impl Group {
    /// Drops every subscription, and tells the subscribers where to replace it.
    pub(crate) fn drop_subscriptions(&mut self, cause: DropCause, context: &mut Context) {
        for node in self.drop_matching_subscriptions(cause, |_| true, context) {
            self.send_leader_hint(node, context);
        }
    }

    /// The tails of those subscriptions may stay open.
    fn drop_matching_subscriptions(
        &mut self,
        cause: DropCause,
        predicate: impl Fn(NodeId) -> bool,
        context: &mut Context,
    ) -> SmallVec<[NodeId; 8]> {
        let nodes = self.subscriptions.drop_matching(self.id, cause, predicate, context);
        if !nodes.is_empty() && self.replica.is_leader() {
            self.record_unknown_tails(context);
        }
        nodes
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
                group.drop_matching_subscriptions(DropCause::Subscriber, is_match, &mut self.context);
                false
            });
        }
    }

    pub(crate) fn assert_subscriber_counts(&self) {
        let mut stream_counts = BTreeMap::new();
        let streams = self.groups.iter().flat_map(|group| group.subscriptions.streams.values());
        for (node, _) in streams.flat_map(|stream| &stream.subscribers) {
            *stream_counts.entry(*node).or_default() += 1;
        }
        assert_eq!(
            self.context.subscriber_counts.stream_counts, stream_counts,
            "stream_counts differs from the subscriptions"
        );
    }
}
