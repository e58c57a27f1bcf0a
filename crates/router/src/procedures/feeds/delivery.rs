//! Copies entries from the outboxes of several groups to their partition stream, in one write.

use futures::future::join_all;
use tailwater_types::{
    EventMessage, EventPosition, Feed, FeedStep, GroupId, OutboxEntry, PartitionStep, Query, StreamError,
};

use super::message::encode_entry;
use crate::RouterHandle;
use crate::procedures::results::FromAnswer;
use crate::procedures::{ProcedureError, Result};

/// The undelivered entries of one group.
#[derive(Debug, Clone, Copy)]
pub(super) struct OutboxRange {
    pub group: GroupId,
    pub start: EventPosition,
    pub entry_count: usize,
}

impl RouterHandle {
    /// Delivers `ranges`, whose groups have one partition. Returns the position after each group's last stored entry.
    pub(super) async fn deliver_entries(
        &self,
        feed: &Feed,
        ranges: &[OutboxRange],
    ) -> Result<Vec<(GroupId, EventPosition)>> {
        let read_range = async |range: &OutboxRange| {
            let query = Query::ReadOutbox { serial: feed.serial, start: range.start };
            Vec::<OutboxEntry>::from_answer(self.submit_query(range.group, query).await?)
        };
        let (mut messages, mut ends) = (Vec::new(), Vec::new());
        for (&OutboxRange { group, start, entry_count }, entries) in
            ranges.iter().zip(join_all(ranges.iter().map(read_range)).await)
        {
            // A group that cannot be read must not keep the others from their delivery.
            let entries = entries.unwrap_or_default();
            // The partition would skip a missing entry forever. If another leader has delivered it, `start` soon advances.
            let is_consecutive = |(entry, index): &(&OutboxEntry, u64)| entry.position.index == *index;
            let consecutive_count = entries.iter().zip(start.index..).take_while(is_consecutive).count();
            let entries = &entries[..consecutive_count.min(entry_count)];
            ends.extend(
                entries
                    .last()
                    .map(|entry| (group, EventPosition { index: entry.position.index + 1, ..start })),
            );
            messages.extend(entries.iter().map(|entry| EventMessage {
                group,
                position: entry.position,
                data: encode_entry(entry),
            }));
        }
        let Some(&(group, _)) = ends.first() else { return Ok(ends) };
        let name = feed.config.build_partition_name(feed.config.get_partition_index(group));
        match self
            .execute_feed_step(&name, FeedStep::Partition(feed.serial, PartitionStep::Deliver(messages)))
            .await
        {
            Err(ProcedureError::Rejected(StreamError::NotFound)) => {
                self.maintain_partition(feed.serial, &name).await.map(|()| Vec::new())
            }
            result => result.map(|()| ends),
        }
    }
}
