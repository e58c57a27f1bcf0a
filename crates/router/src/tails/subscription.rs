//! A subscription's state, the events that change it, and its timer.

use smallvec::SmallVec;
use tailwater_types::{
    CloseReason, Expiry, GroupId, NodeId, StreamInfo, StreamName, StreamOffset, TailEvent,
};

use super::attachment::{Attachment, Ending};
use super::refresh::FinalRenewal;
use super::window::{BASE_WINDOW_BYTES, MAX_WINDOW_BYTES, Window};
use super::{StreamKey, Tails};
use crate::config::Millis;
use crate::requests::Requests;
use crate::{RouteError, TailItem, UnavailableCause};

/// A subscription outlives its last reader by this long, so that the next long-poll reuses it.
const LINGER_TIME: Millis = 2_000;
/// Bytes stay in a window for one to two of these intervals.
const SWEEP_INTERVAL: Millis = 2_000;
const MAX_TIMERS_PER_TICK: usize = 2048;
/// The delay between reads of a stream that has expired on this clock, but not yet on a quorum of clocks.
const EXPIRY_CHECK_INTERVAL: Millis = 1_000;
pub(super) const NEVER: Millis = Millis::MAX;

/// Why a subscription ends its readers although its stream may exist.
#[derive(Clone, Copy)]
pub(super) enum Failure {
    /// The leader contradicts the known end of the stream.
    RolledBack,
    /// A refresh in its group has found no leader, which another node may reach.
    NoLeader,
}

impl From<Failure> for TailItem {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::RolledBack => Self::RolledBack,
            Failure::NoLeader => Self::Failed(RouteError::Unavailable(UnavailableCause::NoLeader)),
        }
    }
}

pub(super) struct Subscription {
    pub name: StreamName,
    pub group: GroupId,
    /// The newest known metadata. `stream_id` never changes.
    pub info: StreamInfo,
    pub reader_slots: SmallVec<[u32; 4]>,
    /// Absent while the stream is idle.
    pub window: Option<Box<Window>>,
    /// Valid while `node` is believed to push every event after `info`.
    pub attachment: Option<Attachment>,
    /// The node of the latest reply to a subscribing read.
    pub node: NodeId,
    /// The readers before this index are yet to be woken in the current pass.
    pub wake_index: u32,
    /// Whether the stream has changed since the current pass began.
    pub needs_wake_pass: bool,
    pub is_deleted: bool,
    /// Implies `is_deleted`.
    is_soft_deleted: bool,
    /// A failed subscription is not in `Tails::subscription_slots`, and only waits for its readers to leave.
    pub failure: Option<Failure>,
    /// Whether a refresh is queued or unfinished.
    pub is_refreshing: bool,
    pub final_renewal: Option<FinalRenewal>,
    /// When the subscription was created or the stream last changed.
    pub activity_time: Millis,
    /// Whether `activity_time` is that of a change.
    pub has_changed: bool,
    pub refresh_time: Millis,
    sweep_time: Millis,
    removal_time: Millis,
    /// The time of this subscription's entry in `Tails::timers`, or `NEVER`.
    timer_time: Millis,
}

// Millions of idle tails each have their own subscription.
const _: () = assert!(size_of::<Subscription>() <= 264);

impl Subscription {
    pub fn get_stream_key(&self) -> StreamKey {
        StreamKey { group: self.group, stream_id: self.info.stream_id }
    }

    /// A stream's TTL counts from the `Unsubscribe` at the earliest, so that must follow within the TTL's tolerance.
    fn get_linger_time(&self) -> Millis {
        match self.info.expiry {
            Expiry::IdleSeconds(seconds) => LINGER_TIME.min(Expiry::compute_renewal_interval_ms(seconds)),
            Expiry::Retention | Expiry::At(_) => LINGER_TIME,
        }
    }

    /// Returns the item that ends the readers of a deleted stream.
    pub fn find_deletion(&self) -> Option<TailItem> {
        self.is_deleted.then_some(if self.is_soft_deleted {
            TailItem::SoftDeleted
        } else {
            TailItem::Deleted
        })
    }

    /// Returns whether the stream has got bytes or its closure within `duration` before `now`.
    pub fn has_changed_within(&self, duration: Millis, now: Millis) -> bool {
        self.has_changed && now - self.activity_time < duration
    }

    /// Returns whether the stream can receive no more bytes.
    pub fn is_finished(&self) -> bool {
        self.is_deleted || self.info.close_reason.is_some()
    }
}

impl Tails {
    /// Returns the slot of the subscription to the stream that `info` describes, updated with `info`.
    pub(super) fn upsert_subscription(
        &mut self,
        requests: &Requests,
        name: &StreamName,
        group: GroupId,
        info: &StreamInfo,
        node: NodeId,
    ) -> usize {
        let stream = StreamKey { group, stream_id: info.stream_id };
        if let Some(slot) = self.find_subscription(stream)
            && self.merge_info(slot, info)
        {
            return slot;
        }
        let slot = self.subscriptions.insert(Subscription {
            name: name.clone(),
            group,
            info: info.clone(),
            reader_slots: SmallVec::new(),
            window: None,
            attachment: None,
            node,
            wake_index: 0,
            needs_wake_pass: false,
            is_deleted: false,
            is_soft_deleted: false,
            failure: None,
            is_refreshing: false,
            final_renewal: None,
            activity_time: self.now,
            has_changed: false,
            refresh_time: NEVER,
            sweep_time: NEVER,
            removal_time: NEVER,
            timer_time: NEVER,
        });
        self.subscription_slots.insert(stream, slot as u32);
        self.schedule_renewal(requests, slot);
        slot
    }

    /// `info` can be older than what the subscription knows. Returns false if the subscription has failed.
    #[must_use]
    pub(super) fn merge_info(&mut self, slot: usize, info: &StreamInfo) -> bool {
        let known_info = &mut self.subscriptions[slot].info;
        assert_eq!(known_info.stream_id, info.stream_id, "metadata of another incarnation");
        known_info.start_offset = known_info.start_offset.max(info.start_offset);
        self.advance_tail(slot, info.tail_offset, info.close_reason);
        self.subscriptions[slot].failure.is_none()
    }

    /// Records a trim, which also shows that the tail is at or after `start_offset`.
    pub(super) fn advance_start(&mut self, slot: usize, start_offset: StreamOffset) {
        let info = &mut self.subscriptions[slot].info;
        info.start_offset = info.start_offset.max(start_offset);
        self.advance_tail(slot, start_offset, None);
    }

    fn advance_tail(&mut self, slot: usize, tail_offset: StreamOffset, close_reason: Option<CloseReason>) {
        let subscription = &mut self.subscriptions[slot];
        let info = &mut subscription.info;
        let is_contradiction = match (info.close_reason, close_reason) {
            (None, None) => false,
            (None, Some(_)) => tail_offset < info.tail_offset,
            (Some(_), None) => tail_offset > info.tail_offset,
            (Some(_), Some(_)) => (tail_offset, close_reason) != (info.tail_offset, info.close_reason),
        };
        if is_contradiction {
            self.fail_subscription(slot, Failure::RolledBack);
        } else if tail_offset > info.tail_offset || (close_reason.is_some() && info.close_reason.is_none()) {
            info.tail_offset = info.tail_offset.max(tail_offset);
            info.close_reason = info.close_reason.or(close_reason);
            (subscription.activity_time, subscription.has_changed) = (self.now, true);
            self.wake_readers(slot);
        }
    }

    /// Ends the readers of the subscription in `slot`. Later joins create another subscription.
    pub(super) fn fail_subscription(&mut self, slot: usize, failure: Failure) {
        let subscription = &mut self.subscriptions[slot];
        if subscription.failure.replace(failure).is_none() {
            self.subscription_slots.remove(&subscription.get_stream_key());
            self.wake_readers(slot);
        }
    }

    pub fn receive_push(
        &mut self,
        requests: &mut Requests,
        sender: NodeId,
        stream: StreamKey,
        event: TailEvent,
    ) {
        self.watches.handle_push(stream, &event);
        match (self.find_subscription(stream), event) {
            (Some(_), TailEvent::Appended { data, close_reason: None, .. }) if data.is_empty() => {
                self.unsubscribe_if_unused(requests, sender, stream)
            }
            (Some(slot), TailEvent::Appended { offset, data, close_reason }) => {
                let Some(end_offset) = offset.checked_add(data.len() as u64) else { return };
                let max_bytes = self.get_window_limit(slot);
                self.update_window(slot, |window| window.add_bytes(offset, data, max_bytes));
                self.advance_tail(slot, end_offset, close_reason);
                self.check_push_sender(requests, slot, sender);
            }
            (Some(slot), TailEvent::Deleted) => self.mark_deleted(requests, slot, false),
            (Some(slot), TailEvent::SoftDeleted) => self.mark_deleted(requests, slot, true),
            (None, TailEvent::Appended { .. }) => self.unsubscribe_if_unused(requests, sender, stream),
            (slot, TailEvent::Unsubscribed) => {
                self.record_ending(requests, Ending::StreamOnNode(stream, sender));
                if let Some(slot) = slot.filter(|&slot| self.subscriptions[slot].node == sender) {
                    self.detach_subscription(requests, slot);
                    self.request_refresh(slot);
                }
            }
            (None, TailEvent::Deleted | TailEvent::SoftDeleted) => {
                self.record_ending(requests, Ending::Stream(stream))
            }
        }
    }

    pub(super) fn mark_deleted(&mut self, requests: &mut Requests, slot: usize, is_soft_deleted: bool) {
        self.subscriptions[slot].is_deleted = true;
        self.subscriptions[slot].is_soft_deleted = is_soft_deleted;
        self.detach_subscription(requests, slot);
        self.wake_readers(slot);
    }

    /// Returns the size to which the window of the subscription in `slot` may grow.
    fn get_window_limit(&self, slot: usize) -> usize {
        let own_bytes = self.subscriptions[slot].window.as_ref().map_or(0, |window| window.get_byte_count());
        let shared_bytes = self.window_budget_bytes / 2;
        shared_bytes
            .saturating_sub(self.get_window_bytes() - own_bytes)
            .clamp(BASE_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    /// Changes the window of a subscription with readers, and empties it if the budget is exceeded.
    pub(super) fn update_window(&mut self, slot: usize, update: impl FnOnce(&mut Window)) {
        let subscription = &mut self.subscriptions[slot];
        if subscription.reader_slots.is_empty() {
            return;
        }
        let window = subscription.window.get_or_insert_default();
        let other_bytes = self.window_memory.get_byte_count() - window.get_byte_count();
        update(window);
        if !self.window_memory.try_resize(other_bytes + window.get_byte_count()) {
            window.clear();
            self.window_memory.shrink_to(other_bytes);
        }
        if subscription.sweep_time == NEVER {
            subscription.sweep_time = self.now + SWEEP_INTERVAL;
            self.update_timer(slot);
        }
    }

    fn free_window(&mut self, slot: usize) {
        let subscription = &mut self.subscriptions[slot];
        subscription.sweep_time = NEVER;
        let freed_bytes = subscription.window.take().map_or(0, |window| window.get_byte_count());
        self.window_memory.shrink_to(self.get_window_bytes() - freed_bytes);
    }

    /// Starts or cancels the linger time, according to whether the subscription has readers.
    pub(super) fn update_linger(&mut self, slot: usize) {
        let subscription = &mut self.subscriptions[slot];
        if subscription.reader_slots.is_empty() {
            subscription.removal_time = self.now + subscription.get_linger_time();
            self.free_window(slot);
            self.update_timer(slot);
        } else {
            subscription.removal_time = NEVER;
        }
    }

    /// Schedules the next renewal of `Stream-TTL`, after 5% of the TTL, or a read at
    /// `Stream-Expires-At`. That read makes the leader check the deadline, and so ends waiting tails.
    pub(super) fn schedule_renewal(&mut self, requests: &Requests, slot: usize) {
        let delay = match self.subscriptions[slot].info.expiry {
            Expiry::Retention => return,
            Expiry::IdleSeconds(seconds) => Expiry::compute_renewal_interval_ms(seconds),
            Expiry::At(deadline) => {
                deadline.saturating_distance_from(requests.wall_time).max(EXPIRY_CHECK_INTERVAL)
            }
        };
        self.schedule_refresh(slot, delay);
    }

    pub(super) fn schedule_refresh(&mut self, slot: usize, delay: Millis) {
        let refresh_time = &mut self.subscriptions[slot].refresh_time;
        *refresh_time = self.now.saturating_add(delay).min(*refresh_time);
        self.update_timer(slot);
    }

    /// Moves the timer only to an earlier time; a timer that fires too early sets itself again.
    fn update_timer(&mut self, slot: usize) {
        let subscription = &mut self.subscriptions[slot];
        let due_time = subscription.refresh_time.min(subscription.sweep_time).min(subscription.removal_time);
        if due_time < subscription.timer_time {
            self.timers.remove(&(subscription.timer_time, slot as u32));
            self.timers.insert((due_time, slot as u32));
            subscription.timer_time = due_time;
        }
    }

    pub(super) fn run_subscription_timers(&mut self, requests: &mut Requests) {
        for _ in 0..MAX_TIMERS_PER_TICK {
            let Some(&(_, slot)) = self.timers.first().filter(|(time, _)| *time <= self.now) else {
                return;
            };
            self.timers.pop_first();
            self.run_timer(requests, slot as usize);
        }
    }

    fn run_timer(&mut self, requests: &mut Requests, slot: usize) {
        let now = self.now;
        let subscription = &mut self.subscriptions[slot];
        subscription.timer_time = NEVER;
        if now >= subscription.removal_time {
            let is_renewing = subscription.final_renewal.is_some() && subscription.is_refreshing;
            if !is_renewing || subscription.failure.is_some() {
                return self.remove_subscription(requests, slot);
            }
            subscription.removal_time = now + subscription.get_linger_time();
        }
        if now >= subscription.sweep_time {
            subscription.sweep_time = now + SWEEP_INTERVAL;
            let mut is_active = false;
            self.update_window(slot, |window| is_active = window.sweep_old_bytes());
            if !is_active {
                self.free_window(slot);
            }
        }
        if now >= self.subscriptions[slot].refresh_time {
            self.subscriptions[slot].refresh_time = NEVER;
            self.request_refresh(slot);
        }
        self.update_timer(slot);
    }

    fn remove_subscription(&mut self, requests: &mut Requests, slot: usize) {
        self.detach_subscription(requests, slot);
        let subscription = self.subscriptions.remove(slot);
        assert!(subscription.reader_slots.is_empty(), "subscription to {} has readers", subscription.name);
        self.timers.remove(&(subscription.timer_time, slot as u32));
        let stream = subscription.get_stream_key();
        if subscription.failure.is_some() {
            return self.unsubscribe_if_unused(requests, subscription.node, stream);
        }
        self.subscription_slots.remove(&stream);
        if subscription.is_deleted {
            self.record_ending(requests, Ending::Stream(stream));
        } else {
            self.unsubscribe_if_unused(requests, subscription.node, stream);
        }
    }
}
