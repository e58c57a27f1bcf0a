//! A group's part in the feeds. `journal/feeds.md` explains the design.
//!
//! The entry that creates, closes or removes a stream also adds the event to each matching `outbox`. The leader
//! delivers it to a `partition` stream, which skips the positions that it has. The `registry` orders changes of the feeds.

mod outbox;
mod partition;
mod registry;

use serde::{Deserialize, Serialize};
use tailwater_types::{
    ClusterVersion, FEED_REGISTRY_NAME, FeedSerial, FeedSet, FeedTask, ForkStep, MAX_FEED_PARTITION_COUNT,
    Operation, StreamName, UnixMillis,
};

use self::outbox::Outbox;
pub(crate) use self::outbox::{OutboxEditor, find_outbox_range};
use self::partition::{Partition, Retention};
use crate::header::{GroupHeader, STREAM_IDS_PER_EPOCH};
use crate::rows::StreamRow;

/// The feeds' part of a [`GroupHeader`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedState {
    /// That of the installed [`FeedSet`].
    version: u64,
    /// One for each installed feed, and for each deleted one whose entries are not yet dropped.
    outboxes: Vec<Outbox>,
    /// The first index of a new outbox. A forced recovery of the registry group can bring a deleted feed back, whose
    /// partitions would skip the indexes that they have seen.
    first_unused_index: u64,
    /// The partition streams that this group holds.
    partitions: Vec<Partition>,
    /// The last epoch in which the group has read the registry and reported its gap.
    synchronized_epoch: u64,
    /// Whether this is the registry group, and other groups may lack `version`.
    is_propagation_due: bool,
    /// The longest time for which any partition stream of this group has kept an event.
    erasure_delay_ms: u64,
}

impl FeedState {
    fn iter_active_outboxes(&self) -> impl Iterator<Item = &Outbox> {
        self.outboxes.iter().filter(|outbox| !outbox.is_removed)
    }

    fn find_active_outbox(&self, serial: FeedSerial) -> Option<&Outbox> {
        self.iter_active_outboxes().find(|outbox| outbox.feed.serial == serial)
    }

    #[inline]
    fn is_partition_name(&self, name: &StreamName) -> bool {
        self.iter_active_outboxes().any(|outbox| outbox.feed.config.is_partition_name(name))
    }

    /// Returns whether changes of `row`, the row of `name`, are the feeds' own.
    fn owns_row(&self, name: &StreamName, row: Option<&StreamRow>) -> bool {
        name.as_str() == FEED_REGISTRY_NAME
            || row.is_some_and(|row| {
                self.partitions.iter().any(|partition| partition.stream_id == row.stream_id)
            })
            || (self.is_partition_name(name) && row.is_none_or(StreamRow::has_feed_content_type))
    }
}

impl GroupHeader {
    /// Returns the group's epoch, counting those of a restored cluster's source.
    fn get_feed_epoch(&self) -> u64 {
        self.get_epoch_base() / STREAM_IDS_PER_EPOCH
    }

    fn needs_feed_synchronization(&self) -> bool {
        self.feeds.as_ref().map_or(0, |state| state.synchronized_epoch) != self.get_feed_epoch()
    }

    /// Returns whether a forced recovery may have lost a later set than the installed one.
    pub fn has_regressed_feed_set(&self) -> bool {
        let version = self.feeds.as_ref().map_or(0, |state| state.version);
        self.epoch > 0 && version <= self.get_epoch_base() && self.needs_feed_synchronization()
    }

    /// Returns whether the group still holds a partition of a deleted feed. A [`FeedTask::Maintain`] is then due.
    pub fn has_partition_of_deleted_feed(&self) -> bool {
        self.feeds.as_ref().is_some_and(|state| {
            state.partitions.iter().any(|partition| state.find_active_outbox(partition.serial).is_none())
        })
    }

    /// Returns the feeds that the group has installed.
    pub fn get_feed_set(&self) -> FeedSet {
        self.feeds.as_ref().map_or_else(FeedSet::default, |state| FeedSet {
            version: state.version,
            feeds: state.iter_active_outboxes().map(|outbox| outbox.feed.clone()).collect(),
        })
    }

    /// Returns the number of entries in all outboxes.
    pub fn count_outbox_entries(&self) -> u64 {
        let outboxes = self.feeds.iter().flat_map(|state| &state.outboxes);
        outboxes.map(|outbox| outbox.queue.end - outbox.queue.start).sum()
    }

    /// Returns by how much the group must shorten its erasure period, because an event keeps a removed stream's name.
    pub fn get_feed_erasure_delay(&self) -> std::time::Duration {
        std::time::Duration::from_millis(self.feeds.as_ref().map_or(0, |state| state.erasure_delay_ms))
    }

    /// Returns whether clients must not change `row`, the row of `name`.
    #[inline]
    pub(crate) fn is_feed_row(&self, name: &StreamName, row: Option<&StreamRow>) -> bool {
        self.feeds.as_ref().is_some_and(|state| state.owns_row(name, row))
    }

    /// Returns whether `stream` may be a partition from before a forced recovery or a restore, which is about to be replaced.
    #[inline]
    pub(crate) fn is_regressed_partition(&self, name: &StreamName, stream: &StreamRow) -> bool {
        // A restored group knows no feed until it has read the registry.
        let may_lack_feed = || self.is_active(ClusterVersion::FEEDS) && self.needs_feed_synchronization();
        stream.stream_id.0 <= self.get_epoch_base()
            && stream.has_feed_content_type()
            && stream.check_visibility().is_ok()
            && name.as_str() != FEED_REGISTRY_NAME
            && (self.is_feed_row(name, Some(stream)) || may_lack_feed())
    }

    /// Returns whether the absent `name` may be a partition that a forced recovery or a restore has lost, and which is about to be opened.
    ///
    /// A group that a recovery has emptied serves reads before it has activated `cluster_version`.
    pub fn may_lack_partition(&self, name: &StreamName, cluster_version: ClusterVersion) -> bool {
        let parse_index = || name.as_str().rsplit_once('/')?.1.parse::<u16>().ok();
        self.needs_feed_synchronization()
            && cluster_version.max(self.cluster_version) >= ClusterVersion::FEEDS
            && parse_index().is_some_and(|index| index < MAX_FEED_PARTITION_COUNT)
    }

    /// Passes each task that is due at the wall-clock `time` to `visit`.
    pub fn visit_feed_tasks<'a>(
        &'a self,
        time: UnixMillis,
        max_retention_seconds: u32,
        mut visit: impl FnMut(FeedTask<'a>),
    ) {
        if !self.is_active(ClusterVersion::FEEDS) || self.restore.is_partial() {
            return;
        }
        let epoch = self.get_feed_epoch();
        if self.needs_feed_synchronization() {
            visit(FeedTask::Synchronize(epoch, self.has_regressed_feed_set().then(|| self.get_feed_set())));
        }
        let Some(state) = &self.feeds else { return };
        if state.is_propagation_due {
            visit(FeedTask::Propagate);
        }
        for Outbox { feed, queue, is_removed, .. } in
            state.outboxes.iter().filter(|outbox| !outbox.queue.is_empty())
        {
            visit(FeedTask::Deliver { feed, epoch, queue: queue.clone(), is_removed: *is_removed });
        }
        for partition in &state.partitions {
            let is_due = |outbox: &Outbox| {
                partition.is_trim_due(time, Retention::new(&outbox.feed, max_retention_seconds))
            };
            if partition.stream_id.0 <= self.get_last_regressed_id()
                || state.find_active_outbox(partition.serial).is_none_or(is_due)
            {
                visit(FeedTask::Maintain(partition.serial, &partition.name));
            }
        }
    }
}

/// Returns whether a feed's stream refuses `operation`. The others finish work on an earlier stream of its name.
pub(crate) fn is_client_write(operation: &Operation) -> bool {
    match operation {
        Operation::Feed(_) | Operation::CheckTimer => false,
        Operation::Fork(step) => {
            matches!(
                **step,
                ForkStep::Begin(_)
                    | ForkStep::BeginWithSourceExpiry(_)
                    | ForkStep::Pin { .. }
                    | ForkStep::Remove(_)
            )
        }
        _ => true,
    }
}
