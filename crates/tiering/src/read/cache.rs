//! A cache of verified parts of objects, with a byte budget.
//!
//! Object keys are never reused, so an entry never needs invalidation.

use std::hash::Hash;

use rustc_hash::FxHashMap;

/// An estimate of an entry's share of the hash table and of its allocation headers.
const ENTRY_OVERHEAD_BYTES: usize = 160;

/// Approximates LRU with two generations, each limited to half of the budget.
pub(super) struct Cache<Key, Value> {
    generation_budget_bytes: usize,
    /// Each value with its size.
    current: FxHashMap<Key, (Value, usize)>,
    current_bytes: usize,
    previous: FxHashMap<Key, (Value, usize)>,
}

impl<Key: Hash + Eq + Copy, Value: Clone> Cache<Key, Value> {
    pub fn new(budget_bytes: usize) -> Self {
        let (current, previous) = Default::default();
        Self { generation_budget_bytes: budget_bytes / 2, current, current_bytes: 0, previous }
    }

    pub fn get(&mut self, key: Key) -> Option<Value> {
        if let Some((value, _)) = self.current.get(&key) {
            return Some(value.clone());
        }
        let (value, value_bytes) = self.previous.remove(&key)?;
        self.insert(key, value.clone(), value_bytes);
        Some(value)
    }

    pub fn insert(&mut self, key: Key, value: Value, value_bytes: usize) {
        let byte_count = value_bytes + ENTRY_OVERHEAD_BYTES;
        if byte_count > self.generation_budget_bytes || self.current.contains_key(&key) {
            return;
        }
        if self.current_bytes + byte_count > self.generation_budget_bytes {
            self.previous = std::mem::take(&mut self.current);
            self.current_bytes = 0;
        }
        self.current_bytes += byte_count;
        self.current.insert(key, (value, value_bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_used_entry_and_stay_within_budget() {
        let mut cache = Cache::new(20 * (100 + ENTRY_OVERHEAD_BYTES));
        for key in 0..1000 {
            cache.insert(key, key, 100);
            assert_eq!(cache.get(0), Some(0));
            assert!(cache.current.len() + cache.previous.len() <= 20);
        }
        assert!(cache.get(1).is_none());
    }
}
