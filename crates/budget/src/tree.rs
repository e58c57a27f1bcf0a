//! The counters and queues of all budgets of one tree.

use std::collections::BTreeMap;
use std::task::Waker;

const RESTRICTION_DIVISOR: usize = 8;

#[derive(Default)]
pub struct Tree {
    nodes: Vec<Node>,
    last_ticket: u64,
    waiter_count: usize,
}

struct Node {
    parent_index: Option<usize>,
    /// Invariant: at most the parent's.
    capacity_bytes: usize,
    /// Includes the descendants. Invariant: at most `capacity_bytes`.
    used_bytes: usize,
    is_restricted: bool,
    /// By ticket. A granted waiter is removed.
    waiters: BTreeMap<u64, Waiter>,
}

struct Waiter {
    byte_count: usize,
    task: Option<Waker>,
}

impl Tree {
    pub fn add_node(&mut self, parent_index: Option<usize>, capacity_bytes: usize) -> usize {
        let parent_bytes = parent_index.map_or(usize::MAX, |index| self.get_capacity_bytes(index));
        let capacity_bytes = capacity_bytes.clamp(1, parent_bytes);
        self.nodes.push(Node {
            parent_index,
            capacity_bytes,
            used_bytes: 0,
            is_restricted: false,
            waiters: BTreeMap::new(),
        });
        self.nodes.len() - 1
    }

    pub fn get_capacity_bytes(&self, index: usize) -> usize {
        self.nodes[index].capacity_bytes
    }

    pub fn get_used_bytes(&self, index: usize) -> usize {
        self.nodes[index].used_bytes
    }

    pub fn get_free_bytes(&self, index: usize) -> usize {
        let Node { capacity_bytes, used_bytes, is_restricted, .. } = self.nodes[index];
        let limit_bytes = if is_restricted { capacity_bytes / RESTRICTION_DIVISOR } else { capacity_bytes };
        limit_bytes.saturating_sub(used_bytes)
    }

    pub fn set_restricted(&mut self, index: usize, is_restricted: bool) {
        self.nodes[index].is_restricted = is_restricted;
    }

    /// Like [`Self::try_add_bytes`], for a caller that does not wait.
    pub fn try_add_optional_bytes(&mut self, index: usize, byte_count: usize) -> bool {
        byte_count <= self.get_free_bytes(index) && self.try_add_bytes(index, byte_count)
    }

    pub fn try_add_bytes(&mut self, index: usize, byte_count: usize) -> bool {
        byte_count == 0 || (self.nodes[index].waiters.is_empty() && self.add_if_fitting(index, byte_count))
    }

    fn add_if_fitting(&mut self, index: usize, byte_count: usize) -> bool {
        let Node { parent_index, capacity_bytes, used_bytes, .. } = self.nodes[index];
        let is_added = byte_count <= capacity_bytes - used_bytes
            && parent_index.is_none_or(|parent_index| self.add_if_fitting(parent_index, byte_count));
        if is_added {
            self.nodes[index].used_bytes += byte_count;
        }
        is_added
    }

    /// Returns the tasks to wake, which the caller does without the lock.
    pub fn release_bytes(&mut self, index: usize, byte_count: usize) -> Vec<Waker> {
        let mut next_index = Some(index);
        while let Some(index) = next_index {
            self.nodes[index].used_bytes -= byte_count;
            next_index = self.nodes[index].parent_index;
        }
        if self.waiter_count == 0 { Vec::new() } else { self.grant_waiters() }
    }

    fn grant_waiters(&mut self) -> Vec<Waker> {
        let mut tasks = Vec::new();
        for index in 0..self.nodes.len() {
            while let Some((_, &Waiter { byte_count, .. })) = self.nodes[index].waiters.first_key_value()
                && self.add_if_fitting(index, byte_count)
            {
                self.waiter_count -= 1;
                tasks.extend(self.nodes[index].waiters.pop_first().and_then(|(_, waiter)| waiter.task));
            }
        }
        tasks
    }

    /// Returns the waiter's ticket.
    pub fn add_waiter(&mut self, index: usize, byte_count: usize) -> u64 {
        self.last_ticket += 1;
        self.waiter_count += 1;
        self.nodes[index].waiters.insert(self.last_ticket, Waiter { byte_count, task: None });
        self.last_ticket
    }

    /// Returns whether `ticket` is still queued.
    pub fn register_waker(&mut self, index: usize, ticket: u64, task: &Waker) -> bool {
        let waiter = self.nodes[index].waiters.get_mut(&ticket);
        waiter.map(|waiter| waiter.task = Some(task.clone())).is_some()
    }

    /// Returns the tasks to wake, or `None` if `ticket` was already granted.
    pub fn remove_waiter(&mut self, index: usize, ticket: u64) -> Option<Vec<Waker>> {
        self.nodes[index].waiters.remove(&ticket)?;
        self.waiter_count -= 1;
        Some(self.grant_waiters())
    }
}
