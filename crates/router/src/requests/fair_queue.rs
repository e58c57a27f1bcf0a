//! Writes that wait for credit. Streams take turns, and each stream's writes keep their order.
//!
//! In a lasting overload, each stream instead has one time slice of a period, which depends only on its name. All
//! routers then serve the same few streams, whose producers send their backlog while their state is in the CPU
//! cache, and whose pipelined appends reach the leader together. See `journal/overload-fairness.md`.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use tailwater_types::UnixMillis;

use crate::config::Millis;

/// The hash of a stream name. A collision only makes two streams share their turns.
type StreamHash = u64;
type SliceIndex = u64;

/// One tick of the router.
const SLICE_TIME: Millis = 20;
const SLICE_COUNT: SliceIndex = 40;
/// Each stream has a turn within this time, and the turns that were due before it.
pub(super) const SLICE_PERIOD: Millis = SLICE_COUNT * SLICE_TIME;

/// Invariant: no flow is empty, and each flow's stream is in one of `turns`, `slices` and `blocked_streams`.
pub(super) struct FairQueue<T> {
    flows: FxHashMap<StreamHash, VecDeque<T>>,
    /// The streams whose turn is due.
    turns: VecDeque<StreamHash>,
    /// The streams that wait for their time slice, or for spare credit. No value is empty.
    slices: BTreeMap<SliceIndex, VecDeque<StreamHash>>,
    /// Present while the queue uses time slices. Otherwise `slices` is empty.
    current_slice: Option<SliceIndex>,
    /// The items that remain of the turn of the first of `turns`, if that has begun.
    turn_item_count: Option<usize>,
    blocked_streams: Vec<StreamHash>,
    item_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            flows: FxHashMap::default(),
            turns: VecDeque::new(),
            slices: BTreeMap::new(),
            current_slice: None,
            turn_item_count: None,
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

    /// Makes the streams of the slices up to `wall_time` due. `None` ends the use of time slices.
    pub fn advance_slices(&mut self, wall_time: Option<UnixMillis>) {
        let new_slice = wall_time.map(|time| time.0 / SLICE_TIME % SLICE_COUNT);
        let Some(old_slice) = std::mem::replace(&mut self.current_slice, new_slice) else { return };
        let begun_count =
            new_slice.map_or(SLICE_COUNT, |slice| (slice + SLICE_COUNT - old_slice) % SLICE_COUNT);
        for offset in 1..=begun_count {
            self.turns.extend(self.slices.remove(&((old_slice + offset) % SLICE_COUNT)).unwrap_or_default());
        }
    }

    pub fn push_item(&mut self, stream: StreamHash, item: T) {
        self.item_count += 1;
        let flow = self.flows.entry(stream).or_default();
        flow.push_back(item);
        if flow.len() == 1 {
            self.queue_turn(stream);
        }
    }

    fn queue_turn(&mut self, stream: StreamHash) {
        match self.current_slice {
            None => self.turns.push_back(stream),
            // The low bits of the hash are the stream's rank for shedding.
            Some(_) => self.slices.entry((stream >> 20) % SLICE_COUNT).or_default().push_back(stream),
        }
    }

    /// Spare credit goes to the slice that has begun last.
    fn take_turn(&mut self) -> Option<StreamHash> {
        self.turns.pop_front().or_else(|| {
            let latest_slice = self.slices.range(..=self.current_slice?).next_back();
            let (&index, _) = latest_slice.or_else(|| self.slices.last_key_value())?;
            let streams = self.slices.get_mut(&index)?;
            let stream = streams.pop_front();
            if streams.is_empty() {
                self.slices.remove(&index);
            }
            stream
        })
    }

    /// A turn takes one item, or with time slices all that its stream had when it began.
    ///
    /// A stream whose first item `is_blocked` has no turn until [`Self::unblock_streams`]. An item that
    /// `is_overdue` does not use up a turn.
    pub fn pop_item(
        &mut self,
        is_blocked: impl Fn(&T) -> bool,
        is_overdue: impl Fn(&T) -> bool,
    ) -> Option<T> {
        loop {
            let stream = self.take_turn()?;
            let turn_item_count = self.turn_item_count.take();
            let Entry::Occupied(mut flow) = self.flows.entry(stream) else { continue };
            let turn_item_count =
                turn_item_count.unwrap_or(self.current_slice.map_or(1, |_| flow.get().len()));
            let Some(item) = flow.get_mut().pop_front_if(|item| is_overdue(item) || !is_blocked(item)) else {
                self.blocked_streams.push(stream);
                continue;
            };
            let remaining_count = turn_item_count - usize::from(!is_overdue(&item));
            if flow.get().is_empty() {
                flow.remove();
            } else if remaining_count > 0 {
                self.turn_item_count = Some(remaining_count);
                self.turns.push_front(stream);
            } else {
                self.queue_turn(stream);
            }
            self.item_count -= 1;
            return Some(item);
        }
    }

    pub fn unblock_streams(&mut self) {
        for stream in self.blocked_streams.drain(..).rev() {
            self.turns.push_front(stream);
            self.turn_item_count = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_items(queue: &mut FairQueue<SliceIndex>, slices: &[SliceIndex]) {
        slices.iter().for_each(|&slice| queue.push_item(slice << 20, slice));
    }

    fn pop_items(queue: &mut FairQueue<SliceIndex>) -> Vec<SliceIndex> {
        std::iter::from_fn(|| queue.pop_item(|_| false, |_| false)).collect()
    }

    #[test]
    fn serve_due_streams_in_order_and_then_the_latest_slices() {
        let mut queue = FairQueue::default();
        queue.advance_slices(Some(UnixMillis(SLICE_PERIOD - 2 * SLICE_TIME)));
        push_items(&mut queue, &[5, 1, SLICE_COUNT - 1, 30]);
        queue.advance_slices(Some(UnixMillis(SLICE_PERIOD + 3 * SLICE_TIME)));
        push_items(&mut queue, &[0, 3, 4, 1]);
        assert_eq!(pop_items(&mut queue), [SLICE_COUNT - 1, 1, 1, 3, 0, 30, 5, 4]);
    }

    #[test]
    fn exclude_later_items_from_a_turn_and_return_to_single_turns() {
        let mut queue = FairQueue::default();
        queue.advance_slices(Some(UnixMillis(0)));
        push_items(&mut queue, &[1, 2, 1, 1]);
        queue.advance_slices(Some(UnixMillis(2 * SLICE_TIME)));
        assert_eq!(queue.pop_item(|_| false, |_| false), Some(1));
        push_items(&mut queue, &[1]);
        assert_eq!(pop_items(&mut queue), [1, 1, 2, 1]);

        push_items(&mut queue, &[1, 1, 2, 2, 3]);
        queue.advance_slices(None);
        assert_eq!(pop_items(&mut queue), [3, 1, 2, 1, 2]);
    }
}
