//! Starts row loads. Each job wakes a thread, which costs more than most loads, so loads that no
//! request waits for share the next job.

use std::sync::Arc;
use std::time::Duration;

use tailwater_streams::{ImmediateRowReader, RowLoad};
use tailwater_types::Bytes;

use crate::{Job, Shard};

/// A follower whose log has this size loads its rows at once.
const MAX_DEFERRING_LOG_BYTES: usize = 32 << 10;
/// A deferred load starts with the first flush after this long.
const MAX_DELAY: Duration = Duration::from_millis(10);
const MAX_DEFERRED_LOAD_COUNT: usize = 32;

/// A shard's unfinished row loads.
#[derive(Debug, Default)]
pub(crate) struct RowLoads {
    /// The loads of followers that have not started, and when they must.
    deferred_loads: Vec<RowLoad>,
    deadline: Duration,
    running_count: usize,
    last_progress_at: Duration,
}

impl RowLoads {
    pub(crate) fn get_running_count(&self) -> usize {
        self.running_count
    }

    /// Shows a stalled disk without a WAL sync. A router sends no write while its search for the
    /// leader, which is a read, waits for a row.
    pub(crate) fn get_wait_start(&self) -> Option<Duration> {
        (self.running_count > 0).then_some(self.last_progress_at)
    }

    /// Queues `new_loads`, and returns the loads that start now.
    fn add_loads(&mut self, new_loads: Vec<RowLoad>, is_urgent: bool, now: Duration) -> Option<Vec<RowLoad>> {
        if self.deferred_loads.is_empty() {
            (self.deferred_loads, self.deadline) = (new_loads, now + MAX_DELAY);
        } else {
            self.deferred_loads.extend(new_loads);
        }
        if !is_urgent && now < self.deadline && self.deferred_loads.len() <= MAX_DEFERRED_LOAD_COUNT {
            return None;
        }
        if self.running_count == 0 {
            self.last_progress_at = now;
        }
        self.running_count += self.deferred_loads.len();
        Some(std::mem::take(&mut self.deferred_loads))
    }
}

impl Shard {
    /// Lets the shard read rows through `reader`. Only those that it cannot return get a [`Job::LoadRows`].
    pub fn set_immediate_reader(&mut self, reader: Arc<dyn ImmediateRowReader>) {
        self.context.machines.set_immediate_reader(reader);
    }

    pub(crate) fn start_row_loads(&mut self, now: Duration) {
        let new_loads = self.context.machines.take_row_loads();
        let is_urgent = new_loads.iter().any(|load| !self.can_defer_row_load(load));
        if let Some(loads) = self.row_loads.add_loads(new_loads, is_urgent, now) {
            self.context.output.start_job(Job::LoadRows(loads));
        }
    }

    /// Completes a [`Job::LoadRows`].
    pub fn complete_row_loads(&mut self, rows: impl IntoIterator<Item = (RowLoad, Option<Bytes>)>) {
        for (load, value) in rows {
            self.row_loads.running_count -= 1;
            self.row_loads.last_progress_at = self.context.now;
            self.groups.mark_ready(load.group);
            self.context.machines.complete_row_load(load, value);
        }
    }

    /// A follower whose log has grown must not wait, because it may need its rows one after another.
    fn can_defer_row_load(&self, load: &RowLoad) -> bool {
        self.groups.get(load.group).is_some_and(|group| {
            group.get_led_term().is_none()
                && !group.has_waiting_readers()
                && group.replica.get_log().get_byte_count() < MAX_DEFERRING_LOG_BYTES
        })
    }
}
