//! Which node pushes to which subscription. That can be any replica, whatever its role.
//!
//! The reply to a subscribing read does not prove that its sender still pushes: an `Unsubscribe`, a
//! deletion or a `SubscriptionsLost` can fall between the read and its reply. Each of these records
//! the latest attempt number, and only a later attempt attaches a subscription. An `Unsubscribe` can even
//! take effect after a later attempt, if the path has changed, so the replica reports each one that does.
//!
//! A subscription follows the latest reply. Any other node that pushes to it is a *stray*, which gets an `Unsubscribe`.
//! Its events are committed too, and so are used.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use tailwater_types::{Expiry, GroupId, Message, NodeId};

use super::subscription::Subscription;
use super::{RETAINED_CAPACITY, StreamKey, Tails, shrink_sparse_map};
use crate::config::Millis;
use crate::requests::{Attempt, REQUEST_TIMEOUT, Requests};

/// An ending is remembered until every earlier attempt has ended. A cold one can last as long as its request.
const ENDING_RETENTION: Millis = REQUEST_TIMEOUT + 1_000;
const MAX_DETACHMENTS_PER_SLICE: usize = 1024;

/// A subscription's position in a list. It is void once that list has been lost.
#[derive(Clone, Copy)]
pub(super) struct Attachment {
    list_id: u32,
    index: u32,
}

/// The subscriptions that earlier attempts may have made, and that have ended.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Ending {
    /// Those of one stream on all nodes. Without a [`Subscription`], their pushes are lost.
    Stream(StreamKey),
    StreamOnNode(StreamKey, NodeId),
    GroupOnNode(GroupId, NodeId),
}

/// The subscriptions that one node pushes to in one group.
struct AttachmentList {
    id: u32,
    subscription_slots: Vec<u32>,
}

#[derive(Default)]
pub(super) struct Attachments {
    lists: BTreeMap<(NodeId, GroupId), AttachmentList>,
    last_list_id: u32,
    /// Lists whose subscriptions are yet to be queued for a refresh. Their slots may be stale.
    lost_lists: Vec<AttachmentList>,
    /// The latest attempt number when each ending last occurred.
    endings: FxHashMap<Ending, u64>,
    ending_expiries: VecDeque<(Millis, Ending, u64)>,
}

impl Attachments {
    pub fn expire_endings(&mut self, now: Millis) {
        while let Some((_, ending, number)) = self.ending_expiries.pop_front_if(|(time, ..)| *time <= now) {
            if self.endings.get(&ending) == Some(&number) {
                self.endings.remove(&ending);
            }
        }
        shrink_sparse_map(&mut self.endings);
        if self.ending_expiries.capacity() > RETAINED_CAPACITY.max(8 * self.ending_expiries.len()) {
            self.ending_expiries.shrink_to(2 * self.ending_expiries.len());
        }
    }

    pub fn has_lost_lists(&self) -> bool {
        !self.lost_lists.is_empty()
    }

    /// Returns the list that `subscription` is attached through.
    fn find_list(&mut self, subscription: &Subscription) -> Option<&mut AttachmentList> {
        let list_id = subscription.attachment?.list_id;
        self.lists.get_mut(&(subscription.node, subscription.group)).filter(|list| list.id == list_id)
    }

    fn add_subscription(&mut self, node: NodeId, group: GroupId, slot: usize) -> Attachment {
        let list = self.lists.entry((node, group)).or_insert_with(|| {
            self.last_list_id = self.last_list_id.wrapping_add(1);
            AttachmentList { id: self.last_list_id, subscription_slots: Vec::new() }
        });
        let index = list.subscription_slots.len() as u32;
        list.subscription_slots.push(slot as u32);
        Attachment { list_id: list.id, index }
    }

    pub fn is_superseded(&self, stream: StreamKey, attempt: Attempt) -> bool {
        let endings = [
            Ending::Stream(stream),
            Ending::StreamOnNode(stream, attempt.node),
            Ending::GroupOnNode(stream.group, attempt.node),
        ];
        endings.iter().any(|ending| self.endings.get(ending).is_some_and(|number| attempt.number <= *number))
    }
}

fn send_unsubscribe(requests: &mut Requests, node: NodeId, stream: StreamKey, last_request_id: u64) {
    let (StreamKey { group, stream_id }, worker) = (stream, requests.config.worker);
    requests.outgoing.push((node, Message::Unsubscribe { group, worker, stream_id, last_request_id }));
}

impl Tails {
    /// Handles the success of a subscribing read, which has returned `expiry`.
    pub(super) fn attach_subscription(
        &mut self,
        requests: &mut Requests,
        slot: usize,
        attempt: Attempt,
        expiry: Expiry,
    ) {
        let subscription = &self.subscriptions[slot];
        let is_attached = self.attachments.find_list(subscription).is_some();
        if subscription.is_deleted || (is_attached && subscription.node == attempt.node) {
            return;
        }
        self.detach_subscription(requests, slot);
        let subscription = &mut self.subscriptions[slot];
        let (stream, previous_node) = (subscription.get_stream_key(), subscription.node);
        subscription.node = attempt.node;
        if previous_node != attempt.node {
            self.unsubscribe_stray(requests, previous_node, stream);
        }
        if self.attachments.is_superseded(stream, attempt) {
            return self.request_refresh(slot);
        }
        let subscription = &mut self.subscriptions[slot];
        subscription.attachment =
            Some(self.attachments.add_subscription(attempt.node, subscription.group, slot));
        requests.peers.add_subscription(attempt.node, self.now);
        // `previous_node` may not have reported a change yet, and `attempt.node` reports only later ones.
        if std::mem::replace(&mut subscription.info.expiry, expiry) != expiry {
            self.schedule_renewal(requests, slot);
        }
    }

    pub(super) fn detach_subscription(&mut self, requests: &mut Requests, slot: usize) {
        let subscription = &mut self.subscriptions[slot];
        let list = self.attachments.find_list(subscription);
        let Some((attachment, list)) = subscription.attachment.take().zip(list) else { return };
        let (node, group) = (subscription.node, subscription.group);
        list.subscription_slots.swap_remove(attachment.index as usize);
        if let Some(moved_slot) = list.subscription_slots.get(attachment.index as usize) {
            self.subscriptions[*moved_slot as usize].attachment = Some(attachment);
        } else if list.subscription_slots.is_empty() {
            self.attachments.lists.remove(&(node, group));
        }
        requests.peers.remove_subscriptions(node, 1);
    }

    pub(super) fn record_ending(&mut self, requests: &Requests, ending: Ending) {
        let number = requests.get_last_attempt_number();
        if self.attachments.endings.insert(ending, number) != Some(number) {
            self.attachments.ending_expiries.push_back((self.now + ENDING_RETENTION, ending, number));
        }
    }

    /// Ends what `node` holds for `stream`, unless the stream's subscription relies on it.
    pub fn unsubscribe_if_unused(&mut self, requests: &mut Requests, node: NodeId, stream: StreamKey) {
        match self.find_subscription(stream) {
            None => {
                self.record_ending(requests, Ending::Stream(stream));
                send_unsubscribe(requests, node, stream, requests.get_last_request_id());
            }
            Some(slot) if self.subscriptions[slot].node != node => {
                self.unsubscribe_stray(requests, node, stream)
            }
            Some(_) => {}
        }
    }

    /// Before `ClusterVersion::REPLICA_READS`, a stray is a former leader, which drops its subscriptions itself.
    fn unsubscribe_stray(&mut self, requests: &mut Requests, node: NodeId, stream: StreamKey) {
        if requests.has_replica_reads() {
            self.record_ending(requests, Ending::StreamOnNode(stream, node));
            // The stream still has readers, so this names no request, and releases no TTL hold.
            send_unsubscribe(requests, node, stream, 0);
        }
    }

    /// Handles the origin of an append that `sender` has pushed to the subscription in `slot`.
    #[inline]
    pub(super) fn check_push_sender(&mut self, requests: &mut Requests, slot: usize, sender: NodeId) {
        let subscription = &self.subscriptions[slot];
        if subscription.node == sender {
            // Only active streams leave a slow or stopping follower. The others leave when it fails.
            if requests.is_unready_follower(subscription.group, sender) {
                self.request_refresh(slot);
            }
        } else if !subscription.is_refreshing && !self.join_queues.contains_key(&subscription.name) {
            // Otherwise the push may precede the reply that moves the subscription to `sender`.
            self.unsubscribe_stray(requests, sender, subscription.get_stream_key());
        }
    }

    pub fn handle_subscriptions_lost(&mut self, requests: &mut Requests, node: NodeId, group: GroupId) {
        self.record_ending(requests, Ending::GroupOnNode(group, node));
        self.watches.handle_loss(node, Some(group));
        self.mark_list_lost(requests, node, group);
    }

    /// Replaces the subscriptions on `node`.
    pub fn handle_node_failure(&mut self, requests: &mut Requests, node: NodeId) {
        self.watches.handle_loss(node, None);
        let node_range = (node, GroupId(0))..=(node, GroupId(u32::MAX));
        while let Some((&(_, group), _)) = self.attachments.lists.range(node_range.clone()).next() {
            self.mark_list_lost(requests, node, group);
        }
    }

    fn mark_list_lost(&mut self, requests: &mut Requests, node: NodeId, group: GroupId) {
        let Some(list) = self.attachments.lists.remove(&(node, group)) else { return };
        requests.peers.remove_subscriptions(node, list.subscription_slots.len());
        self.attachments.lost_lists.push(list);
    }

    /// Queues a refresh for some of the subscriptions in lost lists.
    pub(super) fn detach_lost_subscriptions(&mut self) {
        for _ in 0..MAX_DETACHMENTS_PER_SLICE {
            let Some(list) = self.attachments.lost_lists.last_mut() else { return };
            let Some(slot) = list.subscription_slots.pop() else {
                self.attachments.lost_lists.pop();
                continue;
            };
            if let Some(subscription) = self.subscriptions.get_mut(slot as usize)
                && subscription.attachment.take_if(|attachment| attachment.list_id == list.id).is_some()
            {
                self.request_refresh(slot as usize);
            }
        }
    }
}
