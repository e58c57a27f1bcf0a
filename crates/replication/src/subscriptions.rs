//! A leader's tail subscriptions. Its work for each commit is one message for each subscribed node.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_types::{GroupId, Message, NodeId, StreamId, TailEvent, WorkerIndex, WorkerSet};

use crate::group::Context;

/// The number of streams that each node subscribes to in a shard. No count is zero.
#[derive(Debug, Default)]
pub(crate) struct SubscriberCounts(BTreeMap<NodeId, usize>);

impl SubscriberCounts {
    pub(crate) fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub(crate) fn get_total(&self) -> usize {
        self.0.values().sum()
    }

    fn decrement(&mut self, node: NodeId) {
        let count = self.0.get_mut(&node).expect("every subscriber is counted");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&node);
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
        self.messages.push((node, Message::Push { workers, group, stream_id, event }));
    }
}

/// The subscribers of one group's streams. No list or worker set is empty.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions(FxHashMap<StreamId, SmallVec<[(NodeId, WorkerSet); 1]>>);

impl Subscriptions {
    pub(crate) fn insert(
        &mut self,
        stream_id: StreamId,
        node: NodeId,
        worker: WorkerIndex,
        context: &mut Context,
    ) {
        let subscribers = self.0.entry(stream_id).or_default();
        let index = subscribers.iter().position(|(subscriber, _)| *subscriber == node).unwrap_or_else(|| {
            *context.subscriber_counts.0.entry(node).or_default() += 1;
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
        let Entry::Occupied(mut entry) = self.0.entry(stream_id) else { return };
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
        let subscribers = self.0.get(&stream_id).into_iter().flatten();
        subscribers.map(|(node, workers)| (*node, workers.0.count_ones())).collect()
    }

    pub(crate) fn push_event(
        &mut self,
        group: GroupId,
        stream_id: StreamId,
        event: TailEvent,
        context: &mut Context,
    ) {
        let Some(subscribers) = self.0.get(&stream_id) else { return };
        let is_last_event = event == TailEvent::Deleted;
        for (&(node, workers), event) in subscribers.iter().zip(std::iter::repeat_n(event, subscribers.len()))
        {
            context.messages.push((node, Message::Push { workers, group, stream_id, event }));
            if is_last_event {
                context.subscriber_counts.decrement(node);
            }
        }
        if is_last_event {
            self.0.remove(&stream_id);
        }
    }

    /// Drops every subscription, and tells the subscribers.
    pub(crate) fn drop_all(&mut self, group: GroupId, context: &mut Context) {
        self.drop_matching(group, |_| true, context);
        self.0.shrink_to_fit();
    }

    /// Drops the subscriptions of the nodes that match `predicate`, and tells those nodes.
    pub(crate) fn drop_matching(
        &mut self,
        group: GroupId,
        predicate: impl Fn(NodeId) -> bool,
        context: &mut Context,
    ) {
        let mut notified_nodes: SmallVec<[NodeId; 8]> = SmallVec::new();
        self.0.retain(|_, subscribers| {
            subscribers.retain(|&mut (node, _)| {
                if !predicate(node) {
                    return true;
                }
                context.subscriber_counts.decrement(node);
                if let Err(index) = notified_nodes.binary_search(&node) {
                    notified_nodes.insert(index, node);
                    context.messages.push((node, Message::SubscriptionsLost { group }));
                }
                false
            });
            !subscribers.is_empty()
        });
    }
}
