//! Flow control toward leaders: each node has a window of unanswered writes, and queues behind it.
//!
//! The excess of an overload therefore waits here, where its delay can be measured, and not in the peer
//! connections, where it would delay Raft. See `journal/overload.md`.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tailwater_types::NodeId;

use super::route::WaitingRequest;
use super::shedding::StandingQueue;
use super::{Requests, State};
use crate::config::Millis;

/// A write takes one unit of a window, and one more for each this many bytes.
const UNIT_BYTES: usize = 4 << 10;
/// The nodes in use share this many units, within [`WINDOW_RANGE`] each.
const TOTAL_UNIT_COUNT: usize = 1536;
const WINDOW_RANGE: (usize, usize) = (128, 512);
/// The size with which a closed window opens again.
const RESTART_UNIT_COUNT: usize = 16;
/// An attempt leaves its window at this age, so that a group that cannot commit does not block the others.
pub(super) const WINDOW_TIMEOUT: Millis = 500;

/// Writes wait in one queue for each class. The queues take turns, so busy clients do not delay quiet ones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ClientClass {
    /// A connection with few requests in progress.
    Quiet,
    /// Any other writer.
    #[default]
    Busy,
}

#[derive(Default)]
struct WriteQueue {
    /// Each write with the time at which it was queued.
    writes: VecDeque<(WaitingRequest, Millis)>,
    /// Writes that have left since the last update of `drain_rate`.
    popped_count: u64,
    /// A moving average, in writes per second.
    drain_rate: u64,
}

impl WriteQueue {
    fn get_head_age(&self, now: Millis) -> Millis {
        self.writes.front().map_or(0, |(_, time)| now - time)
    }

    fn update_drain_rate(&mut self, elapsed_time: Millis) {
        let rate = std::mem::take(&mut self.popped_count) * 1000 / elapsed_time.max(1);
        self.drain_rate = (3 * self.drain_rate + rate) / 4;
    }

    /// Predicts a new write's wait. The head's age alone lags behind refusals, which makes shedding
    /// oscillate. It only bounds the prediction, because a queue with few writes has a low rate.
    fn estimate_delay(&self, now: Millis) -> Millis {
        let predicted_delay = (self.writes.len() as u64 * 1000).checked_div(self.drain_rate);
        predicted_delay.unwrap_or(Millis::MAX).min(2 * self.get_head_age(now))
    }
}

#[derive(Default)]
pub(super) struct Window {
    used_unit_count: usize,
    /// A lower size, after the node has refused a write. Each handled write adds its units to it.
    reduced_size: Option<usize>,
    /// Indexed by [`ClientClass`].
    queues: [WriteQueue; 2],
    next_queue_index: usize,
    pub standing_queue: StandingQueue,
}

impl Window {
    fn has_capacity(&self, size: usize) -> bool {
        self.used_unit_count < self.reduced_size.map_or(size, |reduced_size| reduced_size.min(size))
    }

    fn has_queued_writes(&self) -> bool {
        self.queues.iter().any(|queue| !queue.writes.is_empty())
    }

    fn pop_queued_write(&mut self) -> Option<WaitingRequest> {
        let index = self.next_queue_index ^ usize::from(self.queues[self.next_queue_index].writes.is_empty());
        self.next_queue_index = index ^ 1;
        let (write, _) = self.queues[index].writes.pop_front()?;
        self.queues[index].popped_count += 1;
        Some(write)
    }

    pub fn estimate_queue_delay(&self, class: ClientClass, now: Millis) -> Millis {
        self.queues[class as usize].estimate_delay(now)
    }
}

#[derive(Default)]
pub(super) struct Windows {
    pub by_node: FxHashMap<NodeId, Window>,
    /// Whether a window with a queue may have room.
    has_sendable_writes: bool,
}

impl Windows {
    fn get_size(&self) -> usize {
        (TOTAL_UNIT_COUNT / self.by_node.len().max(1)).clamp(WINDOW_RANGE.0, WINDOW_RANGE.1)
    }

    /// `is_progress` tells whether the node has handled the write.
    pub fn release_units(&mut self, node: NodeId, unit_count: &mut u16, is_progress: bool) {
        if *unit_count > 0 {
            let window = self.by_node.get_mut(&node).expect("a window with used units is retained");
            let unit_count = usize::from(std::mem::take(unit_count));
            window.used_unit_count -= unit_count;
            if is_progress {
                window.standing_queue.has_progress = true;
                let grow_size = |size| if size == 0 { 0 } else { size + unit_count };
                window.reduced_size =
                    window.reduced_size.map(grow_size).filter(|size| *size < WINDOW_RANGE.1);
            }
            self.has_sendable_writes |= window.has_queued_writes();
        }
    }

    /// Sends no write to `node` until the next [`Self::advance_time`], because its budgets are exhausted.
    /// It would refuse them at random, whereas a queue makes this router shed whole streams.
    pub fn close_window(&mut self, node: NodeId) {
        let window = self.by_node.entry(node).or_default();
        (window.reduced_size, window.standing_queue.has_progress) = (Some(0), true);
    }

    /// Accounts for `elapsed_time`, reopens closed windows, and forgets the nodes that are not in use.
    pub fn advance_time(&mut self, now: Millis, elapsed_time: Millis) {
        self.by_node.retain(|_, window| {
            window.reduced_size = window.reduced_size.map(|size| size.max(RESTART_UNIT_COUNT));
            self.has_sendable_writes |= window.has_queued_writes();
            window.queues.iter_mut().for_each(|queue| queue.update_drain_rate(elapsed_time));
            let [quiet_delay, busy_delay] = window.queues.each_ref().map(|queue| queue.get_head_age(now));
            let is_active = window.standing_queue.advance_time(quiet_delay.max(busy_delay), elapsed_time);
            is_active || window.used_unit_count > 0 || window.has_queued_writes()
        });
    }
}

impl Requests {
    /// Sends the write in `slot` to `node`, or queues it if the window is full.
    pub(super) fn dispatch_write(&mut self, slot: usize, node: NodeId) {
        let size = self.windows.get_size();
        let window = self.windows.by_node.entry(node).or_default();
        let entry = &mut self.entries[slot];
        if !window.has_capacity(size) || window.has_queued_writes() {
            let write = WaitingRequest { slot, sequence: entry.sequence };
            return window.queues[entry.client_class as usize].writes.push_back((write, self.now));
        }
        entry.window_unit_count = count_units(entry.reserved_bytes);
        window.used_unit_count += usize::from(entry.window_unit_count);
        self.send_attempt(slot, node);
    }

    pub fn has_sendable_writes(&self) -> bool {
        self.windows.has_sendable_writes
    }

    /// Fills the windows from their queues.
    pub fn send_queued_writes(&mut self) {
        if std::mem::take(&mut self.windows.has_sendable_writes) {
            for node in self.windows.by_node.keys().copied().collect::<Vec<_>>() {
                while self.send_next_write(node).is_some() {}
            }
        }
    }

    /// Returns `None` if the window is full or the queues are empty.
    fn send_next_write(&mut self, node: NodeId) -> Option<()> {
        let size = self.windows.get_size();
        let window = self.windows.by_node.get_mut(&node).filter(|window| window.has_capacity(size))?;
        let WaitingRequest { slot, sequence } = window.pop_queued_write()?;
        match self.entries.get_mut(slot) {
            Some(entry) if entry.sequence == sequence && matches!(entry.state, State::Waiting) => {
                if self.routes[entry.group.0 as usize].leader == Some(node) {
                    entry.window_unit_count = count_units(entry.reserved_bytes);
                    window.used_unit_count += usize::from(entry.window_unit_count);
                    self.send_attempt(slot, node);
                } else {
                    self.dispatch_request(slot);
                }
            }
            _ => {}
        }
        Some(())
    }
}

/// A write that exceeds the window is sent when the window has any room.
fn count_units(byte_count: usize) -> u16 {
    u16::try_from(1 + byte_count / UNIT_BYTES).unwrap_or(u16::MAX)
}
