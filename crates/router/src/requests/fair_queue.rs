//! Writes that wait for credit. Groups take turns, and each group's writes keep their order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tailwater_types::GroupId;

/// Invariant: no flow is empty, and each flow's group is either in `turns` or in `blocked_groups`.
pub(super) struct FairQueue<T> {
    flows: FxHashMap<GroupId, VecDeque<T>>,
    turns: VecDeque<GroupId>,
    blocked_groups: Vec<GroupId>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { flows: FxHashMap::default(), turns: VecDeque::new(), blocked_groups: Vec::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn push_item(&mut self, group: GroupId, item: T) {
        let flow = self.flows.entry(group).or_default();
        self.turns.extend(flow.is_empty().then_some(group));
        flow.push_back(item);
    }

    /// A group whose first item `is_blocked` has no turn until [`Self::unblock_groups`]. An item that
    /// `is_overdue` does not use up a turn.
    pub fn pop_item(
        &mut self,
        is_blocked: impl Fn(&T) -> bool,
        is_overdue: impl Fn(&T) -> bool,
    ) -> Option<T> {
        loop {
            let group = self.turns.pop_front()?;
            let Entry::Occupied(mut flow) = self.flows.entry(group) else { continue };
            let Some(item) = flow.get_mut().pop_front_if(|item| is_overdue(item) || !is_blocked(item)) else {
                self.blocked_groups.push(group);
                continue;
            };
            if flow.get().is_empty() {
                flow.remove();
            } else if is_overdue(&item) {
                self.turns.push_front(group);
            } else {
                self.turns.push_back(group);
            }
            return Some(item);
        }
    }

    pub fn unblock_groups(&mut self) {
        self.blocked_groups.drain(..).rev().for_each(|group| self.turns.push_front(group));
    }
}
