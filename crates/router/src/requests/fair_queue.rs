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
    sliced: std::collections::BTreeMap<u64, VecDeque<StreamHash>>,
    blocked_streams: Vec<StreamHash>,
    item_count: usize,
 last: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            flows: FxHashMap::default(),
            turns: VecDeque::new(),
            sliced: Default::default(),
            blocked_streams: Vec::new(),
            item_count: 0, last: 0,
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

    pub fn push_item(&mut self, stream: StreamHash, slice: Option<u64>, item: T) {
        self.item_count += 1; tailwater_types::QUEUED.with(|c| c.update(|n| n + 1));
        let flow = self.flows.entry(stream).or_default();
        if flow.is_empty() { match slice { Some(s) => self.sliced.entry(s).or_default().push_back(stream), None => self.turns.push_back(stream) } }
        flow.push_back(item);
    }

    /// A stream whose first item `is_blocked` has no turn until [`Self::unblock_streams`]. An item that
    /// `is_overdue` does not use up a turn.
    pub fn pop_item(
        &mut self,
        current: u64,
        is_blocked: impl Fn(&T) -> bool,
        is_overdue: impl Fn(&T) -> bool,
    ) -> Option<T> {
        while self.last != current {
            self.last = (self.last + 1) % tailwater_types::knob!("SLICES", 64);
            if let Some(q) = self.sliced.remove(&self.last) { self.turns.extend(q); }
        }
        loop {
            let mut slice = None;
            let stream = match self.turns.pop_front() { Some(s) => s, None => {
                let key = *self.sliced.range(..=current).next_back().or_else(|| self.sliced.last_key_value())?.0;
                slice = Some(key);
                let q = self.sliced.get_mut(&key).unwrap();
                let s = q.pop_front().unwrap();
                if q.is_empty() { self.sliced.remove(&key); }
                s
            }};
            let Entry::Occupied(mut flow) = self.flows.entry(stream) else { continue };
            let Some(item) = flow.get_mut().pop_front_if(|item| is_overdue(item) || !is_blocked(item)) else {
                self.blocked_streams.push(stream);
                continue;
            };
            if flow.get().is_empty() {
                flow.remove();
            } else if let Some(s) = slice {
 self.sliced.entry(s).or_default().push_front(stream);
            } else if is_overdue(&item) || tailwater_types::knob!("DEEP", 0) == 1 {
                self.turns.push_front(stream);
            } else {
                self.turns.push_back(stream);
            }
            self.item_count -= 1; tailwater_types::QUEUED.with(|c| c.update(|n| n - 1));
            return Some(item);
        }
    }

    pub fn unblock_streams(&mut self) {
        self.blocked_streams.drain(..).rev().for_each(|stream| self.turns.push_front(stream));
    }
}
