//! Wake-ups in time slices, so that a stream with many readers does not delay other tasks.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};

use super::Tails;

/// Up to this many readers of one event are woken at once.
const MAX_IMMEDIATE_WAKE_COUNT: usize = 8;
/// Readers woken by a flush, unless a task of the gateway sizes the slices.
const SLICE_WAKE_COUNT: usize = 48;

#[derive(Default)]
pub(super) struct WakeQueue {
    /// Subscriptions with an unfinished pass over their readers, in round-robin order.
    subscription_slots: VecDeque<u32>,
    /// Tasks whose shared read has finished.
    wakers: VecDeque<Waker>,
    /// The task that wakes the next slice, while it waits for a flush.
    slicing_task: Option<Waker>,
    is_slice_due: bool,
}

impl WakeQueue {
    pub fn is_empty(&self) -> bool {
        self.subscription_slots.is_empty() && self.wakers.is_empty()
    }

    pub fn poll_slice(&mut self, context: &Context<'_>) -> Poll<()> {
        if std::mem::take(&mut self.is_slice_due) {
            return Poll::Ready(());
        }
        self.slicing_task = Some(context.waker().clone());
        Poll::Pending
    }

    /// Wakes one of the `task_count` tasks that wait for the same read, now or in a later slice.
    pub fn wake_task(&mut self, waker: Option<Waker>, task_count: usize) {
        match waker {
            Some(waker) if task_count <= MAX_IMMEDIATE_WAKE_COUNT => waker.wake(),
            waker => self.wakers.extend(waker),
        }
    }
}

impl Tails {
    pub(super) fn wake_readers(&mut self, slot: usize) {
        let subscription = &self.subscriptions[slot];
        if subscription.reader_slots.len() > MAX_IMMEDIATE_WAKE_COUNT {
            return self.schedule_wake_pass(slot);
        }
        for reader_slot in &subscription.reader_slots {
            self.readers[*reader_slot as usize].wake_task();
        }
    }

    /// All changes during a pass share one further pass, in which readers get coalesced bytes.
    fn schedule_wake_pass(&mut self, slot: usize) {
        let subscription = &mut self.subscriptions[slot];
        let is_queued = subscription.needs_wake_pass || subscription.wake_index > 0;
        subscription.needs_wake_pass = true;
        if !is_queued {
            self.wake_queue.subscription_slots.push_back(slot as u32);
        }
    }

    pub fn begin_drain(&mut self) {
        self.is_draining = true;
        for slot in self.subscriptions.iter().map(|(slot, _)| slot).collect::<Vec<_>>() {
            self.schedule_wake_pass(slot);
        }
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn poll_fan_out(&mut self, context: &Context<'_>) -> Poll<()> {
        self.wake_queue.poll_slice(context)
    }

    pub(super) fn begin_wake_slice(&mut self) {
        if self.wake_queue.is_empty() {
            return;
        }
        match self.wake_queue.slicing_task.take() {
            Some(task) => {
                self.wake_queue.is_slice_due = true;
                task.wake();
            }
            None => _ = self.wake_next_readers(SLICE_WAKE_COUNT),
        }
    }

    /// Returns whether more readers wait.
    pub fn wake_next_readers(&mut self, slice_count: usize) -> bool {
        let has_passes = !self.wake_queue.subscription_slots.is_empty();
        let waker_limit = if has_passes { slice_count / 2 } else { slice_count };
        let waker_count = self.wake_queue.wakers.len().min(waker_limit);
        self.wake_queue.wakers.drain(..waker_count).for_each(Waker::wake);

        let mut remaining_count = slice_count - waker_count;
        while remaining_count > 0
            && let Some(slot) = self.wake_queue.subscription_slots.pop_front()
        {
            remaining_count -= self.continue_wake_pass(slot as usize, remaining_count).max(1);
        }
        !self.wake_queue.is_empty()
    }

    /// Visits up to `max_count` readers and returns their number.
    ///
    /// A pass runs from the last reader to the first. Removing a reader moves the last one to a
    /// lower index, so a pass can visit a reader twice, but cannot miss one.
    fn continue_wake_pass(&mut self, slot: usize, max_count: usize) -> usize {
        let Some(subscription) = self.subscriptions.get_mut(slot) else { return 0 };
        let reader_count = subscription.reader_slots.len();
        let begins_pass = subscription.wake_index == 0 && std::mem::take(&mut subscription.needs_wake_pass);
        let end_index =
            if begins_pass { reader_count } else { reader_count.min(subscription.wake_index as usize) };
        let start_index = end_index.saturating_sub(max_count);
        for reader_slot in &subscription.reader_slots[start_index..end_index] {
            self.readers[*reader_slot as usize].wake_task();
        }
        subscription.wake_index = start_index as u32;
        if start_index > 0 || subscription.needs_wake_pass {
            self.wake_queue.subscription_slots.push_back(slot as u32);
        }
        end_index - start_index
    }
}
