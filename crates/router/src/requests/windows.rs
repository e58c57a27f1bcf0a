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
pub(super) struct Window {
    used_unit_count: usize,
    /// A lower size, after the node has refused a write. Each handled write adds its units to it.
    reduced_size: Option<usize>,
    /// Indexed by [`ClientClass`]. Each write has the time at which it was queued.
    queues: [VecDeque<(WaitingRequest, Millis)>; 2],
    next_queue_index: usize,
    pub standing_queue: StandingQueue,
}

impl Window {
    fn has_room(&self, size: usize) -> bool {
        self.used_unit_count < self.reduced_size.map_or(size, |reduced_size| reduced_size.min(size))
    }

    fn has_queued_writes(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    fn pop_queued_write(&mut self) -> Option<WaitingRequest> {
        let index = self.next_queue_index ^ usize::from(self.queues[self.next_queue_index].is_empty());
        self.next_queue_index = index ^ 1;
        self.queues[index].pop_front().map(|(write, _)| write)
    }

    pub fn get_queue_delay(&self, class: ClientClass, now: Millis) -> Millis {
        self.queues[class as usize].front().map_or(0, |(_, time)| now - time)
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
            let [quiet_delay, busy_delay] =
                [ClientClass::Quiet, ClientClass::Busy].map(|class| window.get_queue_delay(class, now));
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
        if !window.has_room(size) || window.has_queued_writes() {
            let write = WaitingRequest { slot, sequence: entry.sequence };
            return window.queues[entry.client_class as usize].push_back((write, self.now));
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
        let window = self.windows.by_node.get_mut(&node).filter(|window| window.has_room(size))?;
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
