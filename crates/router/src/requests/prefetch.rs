//! Loads the requests and routes of a batch into the CPU cache, so that their misses overlap.

use smallvec::SmallVec;
use tailwater_types::cpu_cache::{prefetch_value, prefetch_waker};
use tailwater_types::{GroupId, StreamName};

use super::{Owner, Requests, SLOT_BITS};

impl Requests {
    /// Prepares for the replies to `request_ids`. Follows each pointer for all of them before the next one.
    pub fn prefetch_requests(&self, request_ids: impl Iterator<Item = u64>) {
        let mut entries = SmallVec::<[_; 32]>::new();
        let find_entry = |request_id| self.entries.get((request_id % (1 << SLOT_BITS)) as usize);
        // `Slab::get` reads the slot's tag, but no later address depends on that.
        entries.extend(request_ids.filter_map(find_entry).inspect(|entry| prefetch_value(*entry)));
        for entry in &entries {
            self.prefetch_group_state(entry.group);
            if let Owner::Client(Some(waker)) = &entry.owner {
                prefetch_waker(waker);
            }
        }
    }

    pub fn prefetch_route(&self, name: &StreamName) {
        _ = self.get_group(name).inspect(|&group| self.prefetch_group_state(group));
    }

    fn prefetch_group_state(&self, group: GroupId) {
        self.routes.get(group.0 as usize).inspect(|route| prefetch_value(*route));
    }
}
