//! Paces the reconnections that a node asks of its readers. See `journal/paced-reconnections.md`.
//!
//! Each reconnection costs another node a token's verification and a read, and often a TLS handshake. A response
//! therefore needs a permit to end, and is served as usual until it gets one. It asks whenever it has nothing to send:
//! after a delivery, at a heartbeat, and when this module wakes it. Active readers may overdraw the permits, so they
//! never wait for idle ones.

use std::cell::Cell;
use std::time::Duration;

use tailwater_types::RequestContext;

use super::Tails;
use crate::config::Millis;

/// Permits for each second. A deadline can require more.
const MIN_PERMIT_RATE: f64 = 1_500.0;
/// The same for rotations, which have no deadline.
const ROTATION_PERMIT_RATE: f64 = 125.0;
/// The most unused permits beyond those of one tick, and the most that active readers may overdraw.
const BURST_PERMIT_COUNT: f64 = 100.0;
/// Bounds the rate at and after a deadline.
const MIN_REMAINING_TIME: Duration = Duration::from_millis(200);
/// Outlasts an election.
const LATE_JOIN_TIMEOUT: Duration = Duration::from_secs(2);
/// A reader is active for this long after a change of its stream.
const ACTIVITY_TIMEOUT: Millis = 1_000;
/// The shortest time between the starts of two passes over all readers.
const MIN_PASS_INTERVAL: Millis = 200;

/// Whether a node keeps its readers. See [`crate::Tail::claim_reconnect`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum TailPolicy {
    /// Tails stay open.
    #[default]
    Keep,
    /// A tail ends after its next delivery.
    EndActive,
    /// All tails end at an even rate, the most recently active first.
    EndAll {
        /// Until the last one must have ended.
        remaining_time: Duration,
    },
}

#[derive(Default)]
pub(super) struct Reconnects {
    policy: TailPolicy,
    /// Negative after an overdraft, or after the end of a response with many tails.
    permit_count: Cell<f64>,
    refill_time: Millis,
    /// The readers that the current pass has yet to wake, the first one last. Some may be stale.
    pass_slots: Vec<u32>,
    next_pass_time: Millis,
}

impl Reconnects {
    pub fn is_ending_all(&self) -> bool {
        matches!(self.policy, TailPolicy::EndAll { .. })
    }

    fn try_take_permits(&self, tail_count: usize, min_permit_count: f64) -> bool {
        let has_permit = self.permit_count.get() > min_permit_count;
        if has_permit {
            self.permit_count.update(|count| count - tail_count as f64);
        }
        has_permit
    }
}

impl Tails {
    pub fn set_policy(&mut self, policy: TailPolicy) {
        self.reconnects.policy = policy;
    }

    /// Limits the wait of a new tail that the node would end at once. Its client expects a hold, and would not time out.
    pub(super) fn limit_join_context(&self, context: RequestContext) -> RequestContext {
        match self.reconnects.policy {
            TailPolicy::EndAll { remaining_time: Duration::ZERO } => {
                context.limit_remaining_time(LATE_JOIN_TIMEOUT)
            }
            _ => context,
        }
    }

    /// Takes the permits of a response with `tail_count` tails, if the policy ends the reader in `slot`.
    pub fn claim_reconnect(&self, slot: usize, tail_count: usize) -> bool {
        match self.reconnects.policy {
            TailPolicy::Keep => false,
            _ if self.is_reader_active(slot) => {
                self.reconnects.try_take_permits(tail_count, -BURST_PERMIT_COUNT)
            }
            TailPolicy::EndActive => false,
            TailPolicy::EndAll { .. } => self.reconnects.try_take_permits(tail_count, 0.0),
        }
    }

    /// Takes the permits of a response with `tail_count` tails that only another node would serve better.
    pub fn claim_rotation(&self, tail_count: usize) -> bool {
        self.reconnects.policy == TailPolicy::Keep && self.reconnects.try_take_permits(tail_count, 0.0)
    }

    fn is_reader_active(&self, slot: usize) -> bool {
        let reader = &self.readers[slot];
        let subscription = &self.subscriptions[reader.subscription_slot as usize];
        reader.offset < subscription.info.tail_offset
            || subscription.has_changed_within(ACTIVITY_TIMEOUT, self.now)
    }

    pub(super) fn pace_reconnects(&mut self) {
        let rate = match self.reconnects.policy {
            TailPolicy::Keep => ROTATION_PERMIT_RATE,
            TailPolicy::EndActive => MIN_PERMIT_RATE,
            TailPolicy::EndAll { remaining_time } => MIN_PERMIT_RATE
                .max(self.readers.len() as f64 / remaining_time.max(MIN_REMAINING_TIME).as_secs_f64()),
        };
        let elapsed_time = self.now - std::mem::replace(&mut self.reconnects.refill_time, self.now);
        let new_count = rate * elapsed_time as f64 / 1000.0;
        self.reconnects.permit_count.update(|count| count.min(BURST_PERMIT_COUNT) + new_count);
        if self.reconnects.is_ending_all() {
            self.wake_leaving_readers(self.reconnects.permit_count.get() as usize);
        } else {
            self.reconnects.pass_slots = Vec::new();
        }
    }

    /// Lets `count` readers ask for a permit. Those that get none are woken again in the next pass.
    fn wake_leaving_readers(&mut self, count: usize) {
        if self.reconnects.pass_slots.is_empty() && self.now >= self.reconnects.next_pass_time {
            let mut subscriptions: Vec<_> = self.subscriptions.iter().map(|(_, entry)| entry).collect();
            subscriptions.sort_by_key(|entry| entry.has_changed.then_some(entry.activity_time));
            let slots = subscriptions.into_iter().flat_map(|entry| &entry.reader_slots);
            self.reconnects.pass_slots = slots.copied().collect();
            self.reconnects.next_pass_time = self.now + MIN_PASS_INTERVAL;
        }
        let mut woken_count = 0;
        while woken_count < count
            && let Some(slot) = self.reconnects.pass_slots.pop()
        {
            if let Some(reader) = self.readers.get_mut(slot as usize) {
                reader.wake_task();
                woken_count += 1;
            }
        }
    }
}
