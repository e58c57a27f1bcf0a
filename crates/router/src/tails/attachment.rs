//! Which node pushes to which subscription.
//!
//! The reply to a subscribing read does not prove that the leader still pushes: an `Unsubscribe`, a
//! deletion or a `SubscriptionsLost` can fall between the read and its reply. Each of these records
//! the latest attempt number, and only a later attempt attaches a subscription. An `Unsubscribe` can even
//! take effect after a later attempt, if the path has changed, so the leader reports each one that does.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use tailwater_types::{GroupId, Message, NodeId};

use super::subscription::Subscription;
use super::{RETAINED_CAPACITY, StreamKey, Tails, shrink_sparse_map};
use crate::config::Millis;
use crate::requests::{Attempt, MAX_ATTEMPT_TIMEOUT, Requests};

/// An ending is remembered until every earlier attempt has ended.
const ENDING_RETENTION: Millis = MAX_ATTEMPT_TIMEOUT + 1_000;
const MAX_DETACHMENTS_PER_SLICE: usize = 1024;

/// A subscription's position in a list. It is void once that list has been lost.
#[derive(Clone, Copy)]
pub(super) struct Attachment {
    list_id: u32,
    index: u32,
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
    /// The latest attempt number when each group last reported `SubscriptionsLost`.
    group_losses: FxHashMap<GroupId, u64>,
    /// The latest attempt number when each stream's subscription last ended.
    endings: FxHashMap<StreamKey, u64>,
    ending_expiries: VecDeque<(Millis, StreamKey, u64)>,
}

impl Attachments {
    pub fn expire_endings(&mut self, now: Millis) {
        while let Some((_, stream, number)) = self.ending_expiries.pop_front_if(|(time, ..)| *time <= now) {
            if self.endings.get(&stream) == Some(&number) {
                self.endings.remove(&stream);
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
        let last_loss = self.group_losses.get(&stream.group).max(self.endings.get(&stream));
        last_loss.is_some_and(|number| attempt.number <= *number)
    }
}

impl Tails {
    /// Handles the success of a subscribing read.
    pub(super) fn attach_subscription(&mut self, requests: &mut Requests, slot: usize, attempt: Attempt) {
        let subscription = &self.subscriptions[slot];
        let is_attached = self.attachments.find_list(subscription).is_some();
        if subscription.is_deleted || (is_attached && subscription.node == attempt.node) {
            return;
        }
        self.detach_subscription(requests, slot);
        let subscription = &mut self.subscriptions[slot];
        if self.attachments.is_superseded(subscription.get_stream_key(), attempt) {
            return self.request_refresh(slot);
        }
        subscription.node = attempt.node;
        subscription.attachment =
            Some(self.attachments.add_subscription(attempt.node, subscription.group, slot));
        requests.peers.add_subscription(attempt.node, self.now);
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

    pub(super) fn record_ending(&mut self, requests: &Requests, stream: StreamKey) {
        let number = requests.get_last_attempt_number();
        if self.attachments.endings.insert(stream, number) != Some(number) {
            self.attachments.ending_expiries.push_back((self.now + ENDING_RETENTION, stream, number));
        }
    }

    pub(super) fn send_unsubscribe(&mut self, requests: &mut Requests, node: NodeId, stream: StreamKey) {
        self.record_ending(requests, stream);
        let StreamKey { group, stream_id } = stream;
        let (worker, last_request_id) = (requests.config.worker, requests.get_last_request_id());
        let message = Message::Unsubscribe { group, worker, stream_id, last_request_id };
        requests.outgoing.push((node, message));
    }

    pub fn handle_subscriptions_lost(&mut self, requests: &mut Requests, node: NodeId, group: GroupId) {
        self.attachments.group_losses.insert(group, requests.get_last_attempt_number());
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
