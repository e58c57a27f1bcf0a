//! Adds a group's changed rows to its [`crate::ContentSum`].

use tailwater_types::{ClusterVersion, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::Group;
use crate::cache::RowCache;

impl Group {
    /// Returns `None` before the entry that activates checksums.
    pub fn compute_state_checksum(&mut self, cache: &mut RowCache) -> Option<u64> {
        self.header.is_active(ClusterVersion::FIRST_GATED).then(|| {
            self.update_content_sum(cache);
            xxh3_64(&codec::encode(&self.header))
        })
    }

    /// Makes the sum cover all applied entries. Before the activation, this excludes them from it instead.
    pub(super) fn update_content_sum(&mut self, cache: &mut RowCache) {
        self.header.add_write_hash(self.writes.sum_new_hashes());
        for &slot in &self.dirty_slots {
            self.header.add_value_change(cache.rehash_row(slot));
        }
    }
}
