//! Repeats the reports of refused requests until their retries, which can come after the end of the refusing process.
//!
//! One long postponement would not do, because apply corrects a deadline that is too far ahead.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{AwaitedRetries, GroupId, StreamName};

use crate::Shard;

const REPETITION_INTERVAL: Duration = Duration::from_secs(2);
/// Only their routers repeat further names.
const MAX_TABLE_BYTES: usize = 512 << 10;
const ENTRY_OVERHEAD_BYTES: usize = 96;

/// A follower keeps it too, because it may be the next leader.
#[derive(Debug, Default)]
pub(crate) struct RetryTable {
    /// Until when each stream is reported. The flag is [`AwaitedRetries::is_write`], and `None` stands for all streams.
    end_times: BTreeMap<(GroupId, bool, Option<StreamName>), Duration>,
    byte_count: usize,
    next_report_time: Duration,
}

fn count_entry_bytes(name: Option<&StreamName>) -> usize {
    name.map_or(0, |name| name.as_str().len()) + ENTRY_OVERHEAD_BYTES
}

impl RetryTable {
    pub(crate) fn add_retries(&mut self, retries: AwaitedRetries, now: Duration) {
        let end_time = now + Duration::from_secs(retries.delay_seconds.into());
        let unknown_name = retries.names.is_empty().then_some(None);
        for name in retries.names.into_iter().map(Some).chain(unknown_name) {
            let (byte_count, key) =
                (count_entry_bytes(name.as_ref()), (retries.group, retries.is_write, name));
            if let Some(time) = self.end_times.get_mut(&key) {
                *time = end_time.max(*time);
            } else if self.byte_count + byte_count <= MAX_TABLE_BYTES {
                self.byte_count += byte_count;
                self.end_times.insert(key, end_time);
            }
        }
    }
}

impl Shard {
    /// Runs with each heartbeat. The last report of a stream follows its end time.
    pub(crate) fn report_awaited_retries(&mut self) {
        let (now, table) = (self.context.now, &mut self.context.retry_table);
        if now < table.next_report_time {
            return;
        }
        table.next_report_time = now + REPETITION_INTERVAL;
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        table.end_times.retain(|(group, is_write, name), end_time| {
            reports.entry((*group, *is_write, name.is_none())).or_default().extend(name.clone());
            now < *end_time
        });
        table.byte_count = table.end_times.keys().map(|(_, _, name)| count_entry_bytes(name.as_ref())).sum();
        for ((group, is_write, _), names) in reports {
            if let Some(group) = self.groups.mark_ready(group) {
                group.record_delayed_requests(&names, is_write, &mut self.context);
            }
        }
    }
}
