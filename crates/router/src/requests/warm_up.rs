//! Loads the requests and routes of a batch into the CPU cache, so that their misses overlap.

use tailwater_types::cpu_cache::prefetch_value;
use tailwater_types::{GroupId, StreamName};

use super::{Requests, SLOT_BITS};

impl Requests {
    pub fn warm_up_request(&self, request_id: u64) {
        if let Some(entry) = self.entries.get((request_id % (1 << SLOT_BITS)) as usize) {
            prefetch_value(entry);
            self.warm_up_group(entry.group);
        }
    }

    pub fn warm_up_route(&self, name: &StreamName) {
        _ = self.get_group(name).inspect(|&group| self.warm_up_group(group));
    }

    fn warm_up_group(&self, group: GroupId) {
        self.routes.get(group.0 as usize).inspect(|route| prefetch_value(*route));
    }
}
