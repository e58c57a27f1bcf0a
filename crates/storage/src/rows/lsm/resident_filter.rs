//! Bloom filters that stay in memory, for the small tables that most lookups pass over.
//!
//! A table's stored filter costs an index search and a cache lookup, and a lookup consults up to 40 tables.
//! Resident filters are built while a table is written, and are not stored. See journal/row-store.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lsm_tree::table::filter::standard_bloom::{Builder, StandardBloomFilterReader};

/// A false positive only costs a check of the stored filter.
const BITS_PER_KEY: usize = 8;

/// Where a table's rows come from, which decides its share of the [`FilterBudget`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TableOrigin {
    Commit,
    /// These leave a quarter of the budget to commits, whose tables are smaller and more numerous.
    PartialMerge,
    /// These get no filter, because a lookup that reaches the oldest run usually finds its row there.
    FullMerge,
}

/// The memory of one store's resident filters.
pub struct FilterBudget {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
}

impl FilterBudget {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self { capacity_bytes, used_bytes: AtomicUsize::new(0) })
    }

    /// Builds the filter of all of a table's `key_hashes`, if the share of `origin` has capacity.
    pub fn build_filter(self: &Arc<Self>, key_hashes: &[u64], origin: TableOrigin) -> Option<ResidentFilter> {
        let limit_bytes = match origin {
            _ if key_hashes.is_empty() => return None,
            TableOrigin::Commit => self.capacity_bytes,
            TableOrigin::PartialMerge => self.capacity_bytes / 4 * 3,
            TableOrigin::FullMerge => return None,
        };
        let reserved_bytes = (key_hashes.len() * BITS_PER_KEY).div_ceil(8);
        let reserve_bytes = |used_bytes| Some(used_bytes + reserved_bytes).filter(|sum| *sum <= limit_bytes);
        self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve_bytes).ok()?;
        let mut builder = Builder::with_bpk(key_hashes.len(), BITS_PER_KEY as f32);
        key_hashes.iter().for_each(|&hash| builder.set_with_hash(hash));
        Some(ResidentFilter { encoding: builder.build().into(), reserved_bytes, budget: self.clone() })
    }
}

/// The filter of one table. It returns its memory to the budget on drop.
pub struct ResidentFilter {
    encoding: Box<[u8]>,
    reserved_bytes: usize,
    budget: Arc<FilterBudget>,
}

impl ResidentFilter {
    /// Returns true only if the table has no row or tombstone with `key_hash`.
    pub fn excludes_hash(&self, key_hash: u64) -> bool {
        let reader = StandardBloomFilterReader::new(&self.encoding);
        !reader.expect("the encoding comes from the filter builder").contains_hash(key_hash)
    }
}

impl Drop for ResidentFilter {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.reserved_bytes, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exclude_only_absent_keys_and_stay_within_budget() {
        let hashes: Vec<_> = (0..2000_u32).map(|key| Builder::get_hash(&key.to_be_bytes())).collect();
        let (present_hashes, absent_hashes) = hashes.split_at(1000);
        let budget = FilterBudget::new(2000);
        let build_filter = |origin| budget.build_filter(present_hashes, origin);
        assert!(build_filter(TableOrigin::FullMerge).is_none());
        let filter = build_filter(TableOrigin::PartialMerge).unwrap();
        assert!(present_hashes.iter().all(|&hash| !filter.excludes_hash(hash)));
        assert!(absent_hashes.iter().filter(|&&hash| filter.excludes_hash(hash)).count() > 950);

        assert!(build_filter(TableOrigin::PartialMerge).is_none());
        let _commit_filter = build_filter(TableOrigin::Commit).unwrap();
        assert!(build_filter(TableOrigin::Commit).is_none());
        drop(filter);
        assert!(build_filter(TableOrigin::Commit).is_some());
    }
}
