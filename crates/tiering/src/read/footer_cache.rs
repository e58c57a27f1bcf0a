//! A cache of object footers with a byte budget.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tailwater_segment::Footer;
use tailwater_types::{GroupId, ObjectKey};

/// Keys are never reused, so an entry never needs invalidation.
pub(super) type CacheKey = (GroupId, ObjectKey);

/// An estimate of an entry's share of the hash table and of its allocation headers.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// Approximates LRU with two generations, each limited to half of the budget.
#[derive(Default)]
pub(super) struct FooterCache {
    generation_budget_bytes: usize,
    current: FxHashMap<CacheKey, Arc<Footer>>,
    current_bytes: usize,
    previous: FxHashMap<CacheKey, Arc<Footer>>,
}

impl FooterCache {
    pub fn new(budget_bytes: usize) -> Self {
        Self { generation_budget_bytes: budget_bytes / 2, ..Self::default() }
    }

    pub fn get(&mut self, key: CacheKey) -> Option<Arc<Footer>> {
        if let Some(footer) = self.current.get(&key) {
            return Some(footer.clone());
        }
        let footer = self.previous.remove(&key)?;
        self.insert(key, footer.clone());
        Some(footer)
    }

    pub fn insert(&mut self, key: CacheKey, footer: Arc<Footer>) {
        let byte_count = footer.get_memory_bytes() + ENTRY_OVERHEAD_BYTES;
        if byte_count > self.generation_budget_bytes || self.current.contains_key(&key) {
            return;
        }
        if self.current_bytes + byte_count > self.generation_budget_bytes {
            self.previous = std::mem::take(&mut self.current);
            self.current_bytes = 0;
        }
        self.current_bytes += byte_count;
        self.current.insert(key, footer);
    }
}

#[cfg(test)]
mod tests {
    use tailwater_segment::{SegmentIdentity, encode_segment};
    use tailwater_types::SegmentId;

    use super::*;

    #[test]
    fn keep_used_entry_and_stay_within_budget() {
        let segment = encode_segment(SegmentIdentity::for_fragment(GroupId(0), SegmentId(0)), &[]);
        let footer = Arc::new(Footer::decode(&segment.bytes).unwrap());
        let build_key = |attempt| (GroupId(0), ObjectKey { attempt, ..ObjectKey::default() });
        let mut cache = FooterCache::new(20 * (footer.get_memory_bytes() + ENTRY_OVERHEAD_BYTES));
        for attempt in 0..1000 {
            cache.insert(build_key(attempt), footer.clone());
            assert!(cache.get(build_key(0)).is_some());
            assert!(cache.current.len() + cache.previous.len() <= 20);
        }
        assert!(cache.get(build_key(1)).is_none());
    }
}
