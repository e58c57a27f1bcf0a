//! A queue in which flows take turns, and the items of each flow keep their order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

/// The hash of a write's stream name, or a read's client ID. A collision only makes two flows share their turns.
type FlowKey = u64;

/// Invariant: no flow is empty, and each flow's key is either in `turns` or in `blocked_flows`.
pub(super) struct FairQueue<T> {
    flows: FxHashMap<FlowKey, VecDeque<T>>,
    turns: VecDeque<FlowKey>,
    blocked_flows: Vec<FlowKey>,
    item_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { flows: FxHashMap::default(), turns: VecDeque::new(), blocked_flows: Vec::new(), item_count: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn get_length(&self) -> usize {
        self.item_count
    }

    pub fn push_item(&mut self, key: FlowKey, item: T) {
        self.item_count += 1;
        let flow = self.flows.entry(key).or_default();
        self.turns.extend(flow.is_empty().then_some(key));
        flow.push_back(item);
    }

    /// A flow whose first item `is_blocked` has no turn until [`Self::unblock_flows`]. An item that
    /// `is_overdue` does not use up a turn.
    pub fn pop_item(
        &mut self,
        is_blocked: impl Fn(&T) -> bool,
        is_overdue: impl Fn(&T) -> bool,
    ) -> Option<T> {
        loop {
            let key = self.turns.pop_front()?;
            let Entry::Occupied(mut flow) = self.flows.entry(key) else { continue };
            let Some(item) = flow.get_mut().pop_front_if(|item| is_overdue(item) || !is_blocked(item)) else {
                self.blocked_flows.push(key);
                continue;
            };
            if flow.get().is_empty() {
                flow.remove();
            } else if is_overdue(&item) {
                self.turns.push_front(key);
            } else {
                self.turns.push_back(key);
            }
            self.item_count -= 1;
            return Some(item);
        }
    }

    pub fn unblock_flows(&mut self) {
        self.blocked_flows.drain(..).rev().for_each(|key| self.turns.push_front(key));
    }
}
