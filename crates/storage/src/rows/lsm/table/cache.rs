//! A cache whose entries are array slots of their owner, so that a hit needs no hash table and no shared lock.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use tailwater_types::cpu_cache::prefetch_value;

/// A cached value's share of the capacity.
pub trait Weight {
    fn get_weight(&self) -> usize;
}

struct Slot<T> {
    value: RwLock<Option<T>>,
    is_referenced: AtomicBool,
}

type SlotReference<T> = (Weak<[Slot<T>]>, usize);

/// The capacity that several [`Slots`] share. It evicts in FIFO order with a second chance.
pub struct SlotCache<T> {
    capacity: usize,
    total_weight: AtomicUsize,
    /// Lists each filled slot once.
    eviction_queue: Mutex<VecDeque<SlotReference<T>>>,
}

impl<T: Weight> SlotCache<T> {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, total_weight: AtomicUsize::new(0), eviction_queue: Mutex::default() })
    }

    pub fn create_slots(self: &Arc<Self>, slot_count: usize) -> Slots<T> {
        let create_slot = |_| Slot { value: RwLock::new(None), is_referenced: AtomicBool::new(false) };
        Slots { slots: (0..slot_count).map(create_slot).collect(), cache: self.clone() }
    }

    fn evict_values(&self) {
        while self.total_weight.load(Ordering::Relaxed) > self.capacity {
            let Some((owner, index)) = self.eviction_queue.lock().pop_front() else { return };
            let Some(slots) = owner.upgrade() else { continue };
            if slots[index].is_referenced.swap(false, Ordering::Relaxed) {
                self.eviction_queue.lock().push_back((owner, index));
            } else {
                self.clear_slot(&slots[index]);
            }
        }
    }

    fn clear_slot(&self, slot: &Slot<T>) {
        let value = slot.value.write().take();
        self.total_weight.fetch_sub(value.map_or(0, |value| value.get_weight()), Ordering::Relaxed);
    }
}

/// One owner's entries in a [`SlotCache`].
pub struct Slots<T: Weight> {
    slots: Arc<[Slot<T>]>,
    cache: Arc<SlotCache<T>>,
}

impl<T: Weight + Clone> Slots<T> {
    /// Returns the memory of the empty slots.
    pub fn get_byte_count(&self) -> usize {
        size_of_val(&*self.slots)
    }

    /// Starts loading the slot `index`, but not its value, into the CPU cache.
    #[inline]
    pub fn prefetch_slot(&self, index: usize) {
        prefetch_value(&self.slots[index]);
    }

    /// Calls `read`, which must not block, if the slot `index` is filled.
    #[inline]
    pub fn read_cached<R>(&self, index: usize, read: impl FnOnce(&T) -> R) -> Option<R> {
        let slot = &self.slots[index];
        slot.is_referenced.store(true, Ordering::Relaxed);
        slot.value.read().as_ref().map(read)
    }

    /// Like [`Self::read_cached`], but fills an empty slot with the result of `load`.
    #[inline]
    pub fn read_or_load<R>(
        &self,
        index: usize,
        load: impl FnOnce() -> io::Result<T>,
        read: impl Fn(&T) -> R,
    ) -> io::Result<R> {
        if let Some(result) = self.read_cached(index, &read) {
            return Ok(result);
        }
        let value = load()?;
        let result = read(&value);
        self.fill_slot(index, value);
        Ok(result)
    }

    pub fn fill_slot(&self, index: usize, value: T) {
        self.cache.total_weight.fetch_add(value.get_weight(), Ordering::Relaxed);
        self.slots[index].is_referenced.store(false, Ordering::Relaxed);
        let previous_value = self.slots[index].value.write().replace(value);
        match previous_value {
            Some(value) => _ = self.cache.total_weight.fetch_sub(value.get_weight(), Ordering::Relaxed),
            None => self.cache.eviction_queue.lock().push_back((Arc::downgrade(&self.slots), index)),
        }
        self.cache.evict_values();
    }
}

impl<T: Weight> Drop for Slots<T> {
    fn drop(&mut self) {
        self.slots.iter().for_each(|slot| self.cache.clear_slot(slot));
        let owner = Arc::downgrade(&self.slots);
        self.cache.eviction_queue.lock().retain(|(other_owner, _)| !other_owner.ptr_eq(&owner));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Weight for usize {
        fn get_weight(&self) -> usize {
            *self
        }
    }

    #[test]
    fn keep_referenced_value_within_capacity_and_free_dropped_slots() {
        let cache = SlotCache::new(30);
        let slots = cache.create_slots(10);
        for index in 0..10 {
            assert_eq!(slots.read_or_load(index, || Ok(10), |value| *value).unwrap(), 10);
            assert!(slots.read_cached(0, |_| ()).is_some(), "slot {index} evicted the referenced slot");
        }
        let cached_indexes: Vec<_> =
            (0..10).filter_map(|index| slots.read_cached(index, |_| index)).collect();
        assert_eq!(cached_indexes, [0, 8, 9]);
        drop(slots);
        assert_eq!(cache.total_weight.load(Ordering::Relaxed), 0);
        assert!(cache.eviction_queue.lock().is_empty());
    }
}
