//! Applies feed steps to their cached rows.

use tailwater_types::{ClusterVersion, FeedStep, Outcome, StreamError, StreamName};

use super::{CommandSlots, Group};
use crate::GroupTime;
use crate::cache::{Row, RowCache, Slot};
use crate::command::{Applied, WriteResult};
use crate::feeds::OutboxEditor;

impl Group {
    /// Returns whether clients must not change the stream `name`, whose row is in `slot`.
    #[inline]
    pub(super) fn is_feed_stream(&self, cache: &RowCache, slot: Slot, name: &StreamName) -> bool {
        matches!(cache.get_row(slot), Row::Stream(row) if self.header.is_feed_row(name, row.as_ref()))
    }

    /// The rows in `slots` are loaded.
    pub(super) fn apply_feed_step(
        &mut self,
        cache: &mut RowCache,
        slots: &CommandSlots,
        name: &StreamName,
        time: GroupTime,
        step: &FeedStep,
    ) -> Applied<WriteResult> {
        self.is_header_changed = true;
        let applied = match step {
            // A header of an earlier version would not save the change.
            _ if !self.header.is_active(ClusterVersion::FEEDS) => {
                Applied { result: Err(StreamError::NotFound), event: None }
            }
            FeedStep::Register(set) => {
                self.change_stream(cache, slots, name, time, |change, row, _| change.register_feeds(row, set))
            }
            FeedStep::Group(_, step) => {
                OutboxEditor { header: &mut self.header, writes: &mut self.writes, time: time.wall.earliest }
                    .apply_step(step);
                Applied { result: Ok(()), event: None }
            }
            FeedStep::Partition(serial, step) => {
                self.change_stream(cache, slots, name, time, |change, row, _| {
                    change.apply_partition_step(row, *serial, step)
                })
            }
        };
        applied.map_result(|result| result.map(|()| Outcome::FeedStepApplied).into())
    }
}
