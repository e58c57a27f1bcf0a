//! Starts row loads. Each job wakes a thread, which costs more than most loads, so loads that no
//! request waits for share the next job.

use std::time::Duration;

use tailwater_streams::RowLoad;

use crate::apply::FOLLOWER_BATCH_BYTES;
use crate::{Job, Shard};

/// A deferred load starts with the first flush after this long.
const MAX_DELAY: Duration = Duration::from_millis(10);
const MAX_DEFERRED_LOAD_COUNT: usize = 32;

/// The loads of followers that have not started.
#[derive(Debug, Default)]
pub(crate) struct DeferredRowLoads {
    loads: Vec<RowLoad>,
    deadline: Duration,
}

impl Shard {
    pub(crate) fn start_row_loads(&mut self, now: Duration) {
        let new_loads = self.context.machines.take_row_loads();
        let is_urgent = new_loads.iter().any(|load| !self.can_defer_row_load(load));
        let deferred = &mut self.deferred_row_loads;
        if deferred.loads.is_empty() {
            *deferred = DeferredRowLoads { loads: new_loads, deadline: now + MAX_DELAY };
        } else {
            deferred.loads.extend(new_loads);
        }
        let is_due = now >= deferred.deadline || deferred.loads.len() > MAX_DEFERRED_LOAD_COUNT;
        if is_urgent || is_due {
            self.liveness.row_loads.start_loads(deferred.loads.len(), now);
            self.context.jobs.push(Job::LoadRows(std::mem::take(&mut deferred.loads)));
        }
    }

    /// A follower whose log has grown must not wait, because it may need its rows one after another.
    fn can_defer_row_load(&self, load: &RowLoad) -> bool {
        self.groups.get(load.group).is_some_and(|group| {
            group.led_term.is_none() && group.replica.get_log().get_byte_count() < 2 * FOLLOWER_BATCH_BYTES
        })
    }
}
