//! Loads the subscriptions and readers of a batch of pushes or polls into the CPU cache, so that their misses overlap.

use smallvec::SmallVec;
use tailwater_types::cpu_cache::prefetch_value;

use super::{StreamKey, Tails};

impl Tails {
    /// Follows each pointer for all `streams` before the next one.
    pub fn prefetch_pushes(&self, streams: impl Iterator<Item = StreamKey>) {
        let subscriptions: SmallVec<[_; 32]> = streams
            .filter_map(|stream| self.subscriptions.get(self.find_subscription(stream)?))
            .inspect(|subscription| prefetch_value(*subscription))
            .collect();
        let iter_windows = || subscriptions.iter().filter_map(|subscription| subscription.window.as_deref());
        let iter_first_readers = || {
            let slots = subscriptions.iter().filter_map(|subscription| subscription.reader_slots.first());
            slots.filter_map(|&slot| self.readers.get(slot as usize))
        };
        iter_windows().for_each(prefetch_value);
        iter_first_readers().for_each(prefetch_value);
        iter_windows().for_each(|window| window.prefetch_next_slot());
        iter_first_readers()
            .filter_map(|reader| reader.waker.as_ref())
            .for_each(tailwater_types::cpu_cache::prefetch_waker);
    }

    /// Prepares for polling the readers in `slots`, in the same way.
    pub fn prefetch_readers(&self, slots: impl Iterator<Item = usize>) {
        let mut subscriptions = SmallVec::<[_; 32]>::new();
        let find_subscription =
            |slot| self.subscriptions.get(self.readers.get(slot)?.subscription_slot as usize);
        subscriptions.extend(
            slots.filter_map(find_subscription).inspect(|subscription| prefetch_value(*subscription)),
        );
        let iter_windows = || subscriptions.iter().filter_map(|subscription| subscription.window.as_deref());
        iter_windows().for_each(prefetch_value);
        iter_windows().for_each(|window| window.prefetch_last_append());
    }
}
