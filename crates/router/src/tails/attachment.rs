//! Which node pushes to which subscription.
//!
//! The reply to a subscribing read does not prove that the leader still pushes: an `Unsubscribe`, a
//! deletion or a `SubscriptionsLost` can fall between the read and its reply. Each of these records
//! the latest attempt number, and only a later attempt attaches a subscription.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use tailwater_types::{GroupId, Message, NodeId};

use super::{StreamKey, Tails};
use crate::config::Millis;
use crate::requests::{Attempt, MAX_ATTEMPT_TIMEOUT};

/// An ending is remembered until every earlier attempt has ended.
const ENDING_RETENTION: Millis = MAX_ATTEMPT_TIMEOUT + 1_000;

/// A subscription's index in the list for its node and group.
#[derive(Clone, Copy)]
pub(super) struct Attachment(u32);

#[derive(Default)]
pub(super) struct Attachments {
    subscription_slots: BTreeMap<(NodeId, GroupId), Vec<u32>>,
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
    }

    fn is_superseded(&self, stream: StreamKey, attempt: Attempt) -> bool {
        let last_loss = self.group_losses.get(&stream.group).max(self.endings.get(&stream));
        last_loss.is_some_and(|number| attempt.number <= *number)
    }
}

impl Tails {
    /// Handles the success of a subscribing read.
    pub(super) fn attach_subscription(&mut self, slot: usize, attempt: Attempt) {
        let subscription = &self.subscriptions[slot];
        let is_attached = subscription.attachment.is_some();
        if subscription.is_deleted || (is_attached && subscription.node == attempt.node) {
            return;
        }
        self.detach_subscription(slot);
        let subscription = &mut self.subscriptions[slot];
        if self.attachments.is_superseded(subscription.get_stream_key(), attempt) {
            return self.request_refresh(slot);
        }
        let slots =
            self.attachments.subscription_slots.entry((attempt.node, subscription.group)).or_default();
        subscription.node = attempt.node;
        subscription.attachment = Some(Attachment(slots.len() as u32));
        slots.push(slot as u32);
        self.requests.peers.add_subscription(attempt.node, self.requests.now);
    }

    pub(super) fn detach_subscription(&mut self, slot: usize) {
        let subscription = &mut self.subscriptions[slot];
        let Some(Attachment(index)) = subscription.attachment.take() else { return };
        let (node, group) = (subscription.node, subscription.group);
        let slots =
            self.attachments.subscription_slots.get_mut(&(node, group)).expect("attachment is listed");
        slots.swap_remove(index as usize);
        if let Some(moved_slot) = slots.get(index as usize) {
            self.subscriptions[*moved_slot as usize].attachment = Some(Attachment(index));
        } else if slots.is_empty() {
            self.attachments.subscription_slots.remove(&(node, group));
        }
        self.requests.peers.remove_subscriptions(node, 1);
    }

    pub(super) fn record_ending(&mut self, stream: StreamKey) {
        let number = self.requests.get_last_attempt_number();
        if self.attachments.endings.insert(stream, number) != Some(number) {
            self.attachments.ending_expiries.push_back((
                self.requests.now + ENDING_RETENTION,
                stream,
                number,
            ));
        }
    }

    pub(super) fn send_unsubscribe(&mut self, node: NodeId, stream: StreamKey) {
        self.record_ending(stream);
        let StreamKey { group, stream_id } = stream;
        let message = Message::Unsubscribe { group, worker: self.requests.config.worker, stream_id };
        self.requests.outgoing.push((node, message));
    }

    pub fn handle_subscriptions_lost(&mut self, node: NodeId, group: GroupId) {
        self.attachments.group_losses.insert(group, self.requests.get_last_attempt_number());
        self.resubscribe_group(node, group);
    }

    /// Retries the attempts on `node` and replaces its subscriptions.
    pub fn handle_node_failure(&mut self, node: NodeId) {
        self.requests.handle_node_failure(node);
        let node_range = (node, GroupId(0))..=(node, GroupId(u32::MAX));
        while let Some((&(_, group), _)) =
            self.attachments.subscription_slots.range(node_range.clone()).next()
        {
            self.resubscribe_group(node, group);
        }
    }

    fn resubscribe_group(&mut self, node: NodeId, group: GroupId) {
        let Some(slots) = self.attachments.subscription_slots.remove(&(node, group)) else { return };
        self.requests.peers.remove_subscriptions(node, slots.len());
        for slot in slots {
            self.subscriptions[slot as usize].attachment = None;
            self.request_refresh(slot as usize);
        }
    }
}
