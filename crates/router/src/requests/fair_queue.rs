//! Writes that wait for credit. Streams take turns, and each stream's writes keep their order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

/// The hash of a stream name. A collision only makes two streams share their turns.
type StreamHash = u64;

/// Invariant: no flow is empty, and each flow's stream is either in `turns` or in `blocked_streams`.
pub(super) struct FairQueue<T> {
    flows: FxHashMap<StreamHash, VecDeque<T>>,
    turns: VecDeque<StreamHash>,
    blocked_streams: Vec<StreamHash>,
    item_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            flows: FxHashMap::default(),
            turns: VecDeque::new(),
            blocked_streams: Vec::new(),
            item_count: 0,
        }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn get_length(&self) -> usize {
        self.item_count
    }

    pub fn push_item(&mut self, stream: StreamHash, item: T) {
        self.item_count += 1;
        let flow = self.flows.entry(stream).or_default();
        self.turns.extend(flow.is_empty().then_some(stream));
        flow.push_back(item);
    }

    /// A stream whose first item `is_blocked` has no turn until [`Self::unblock_streams`]. An item that
    /// `is_overdue` does not use up a turn.
    pub fn pop_item(
        &mut self,
        is_blocked: impl Fn(&T) -> bool,
        is_overdue: impl Fn(&T) -> bool,
    ) -> Option<T> {
        loop {
            let stream = self.turns.pop_front()?;
            let Entry::Occupied(mut flow) = self.flows.entry(stream) else { continue };
            let Some(item) = flow.get_mut().pop_front_if(|item| is_overdue(item) || !is_blocked(item)) else {
                self.blocked_streams.push(stream);
                continue;
            };
            if flow.get().is_empty() {
                flow.remove();
            } else if is_overdue(&item) {
                self.turns.push_front(stream);
            } else {
                self.turns.push_back(stream);
            }
            self.item_count -= 1;
            return Some(item);
        }
    }

    pub fn unblock_streams(&mut self) {
        self.blocked_streams.drain(..).rev().for_each(|stream| self.turns.push_front(stream));
    }
}
