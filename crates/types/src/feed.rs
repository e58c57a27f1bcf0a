//! Feeds: their configuration, their events, and the replicated steps that deliver them. See `journal/feeds.md`.

use std::ops::Range;

use bytes::Bytes;
use bytestring::ByteString;
use serde::{Deserialize, Serialize};

use crate::{CloseReason, GroupId, OffsetToken, StreamName, UnixMillis};

/// Most feeds of one cluster. Each is in the header of every group.
pub const MAX_FEED_COUNT: usize = 8;
/// Most partition streams of one feed.
pub const MAX_FEED_PARTITION_COUNT: u16 = 64;
/// Longest prefix or destination of a feed, in UTF-8 bytes.
pub const MAX_FEED_NAME_BYTES: usize = 256;
/// Most entries in one [`crate::Answer::OutboxEntries`].
pub const MAX_OUTBOX_PAGE_COUNT: usize = 1024;
/// The stream whose attributes hold the feeds, so that they reach the bucket. Clients cannot address it. Its group is
/// the *registry group*, which orders all changes of the feeds.
pub const FEED_REGISTRY_NAME: &str = "__ds/feeds";
/// The `Content-Type` of a partition stream. Clients cannot create a stream with it, so it identifies one after a restore.
pub const FEED_CONTENT_TYPE: &str = "application/json; profile=tailwater-feed";

/// The groups share this many outbox entries for each feed, within the limits of one group's share.
const CLUSTER_ENTRY_COUNT: u32 = 1 << 22;
const MIN_ENTRY_COUNT: u32 = 1 << 13;
const MAX_ENTRY_COUNT: u32 = 1 << 17;

/// Returns the [`Feed::outbox_capacity`] of a new feed.
pub fn compute_outbox_capacity(group_count: u32) -> u32 {
    (CLUSTER_ENTRY_COUNT / group_count.max(1)).clamp(MIN_ENTRY_COUNT, MAX_ENTRY_COUNT)
}

/// Returns [`FEED_REGISTRY_NAME`] as a name.
pub fn build_registry_name() -> StreamName {
    StreamName::parse(FEED_REGISTRY_NAME).expect("the constant is a valid name")
}

/// What happened to a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EventKind {
    /// It became visible, by a creation or a completed fork.
    Created,
    /// It was closed: by a client, by its writer timeout or by a forced recovery.
    Closed,
    /// A client deleted it.
    Deleted,
    /// It was removed by its TTL, its expiry time or the retention period.
    Expired,
    /// Earlier events may be missing. This kind has no stream, and every feed has it.
    Gap,
}

/// What an operator chooses for a feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedConfig {
    /// The start of the names of the source streams.
    pub prefix: ByteString,
    /// The selected kinds, in ascending order.
    pub event_kinds: Vec<EventKind>,
    /// The partition streams are `DESTINATION/0` and so on.
    pub destination: StreamName,
    /// From 1 to [`MAX_FEED_PARTITION_COUNT`].
    pub partition_count: u16,
    /// Events are trimmed once they have been in a partition stream for this long.
    pub retention_seconds: u32,
}

impl FeedConfig {
    /// Returns the name of the partition stream with `index`.
    ///
    /// # Panics
    ///
    /// If the destination is far longer than [`MAX_FEED_NAME_BYTES`].
    pub fn build_partition_name(&self, index: u16) -> StreamName {
        StreamName::parse(&format!("{}/{index}", self.destination)).expect("the destination was validated")
    }

    /// Returns the partition that receives all events of `group`.
    pub fn get_partition_index(&self, group: GroupId) -> u16 {
        (group.0 % u32::from(self.partition_count)) as u16
    }

    /// Returns whether `name` is a result of [`Self::build_partition_name`].
    #[inline]
    pub fn is_partition_name(&self, name: &StreamName) -> bool {
        let suffix = name.as_str().strip_prefix(self.destination.as_str());
        let index = suffix.and_then(|suffix| suffix.strip_prefix('/')?.parse::<u16>().ok());
        index.is_some_and(|index| index < self.partition_count && self.build_partition_name(index) == *name)
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        (1..=MAX_FEED_PARTITION_COUNT).contains(&self.partition_count)
            && self.prefix.len().max(self.destination.as_str().len()) <= MAX_FEED_NAME_BYTES
            && StreamName::parse(self.destination.as_str()).is_ok()
    }
}

/// Identifies one creation of a feed: the [`FeedSet::version`] that added it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedSerial(pub u64);

/// One creation of a feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// The name in `/v1/feeds/{id}`.
    pub id: ByteString,
    /// Zero until the registry group has accepted the feed.
    pub serial: FeedSerial,
    /// Never changes.
    pub config: FeedConfig,
    /// The number of entries from which a group's outbox drops events.
    pub outbox_capacity: u32,
}

/// All feeds of a cluster.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedSet {
    /// Rises with each change, also across a forced recovery or a restore.
    pub version: u64,
    /// At most [`MAX_FEED_COUNT`].
    pub feeds: Vec<Feed>,
}

/// Orders the events that one group emits for one feed. A forced recovery can reuse an index, but only in a later epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventPosition {
    /// The group's epoch at the event, counting those of a restored cluster's source.
    pub epoch: u64,
    /// The index in the outbox.
    pub index: u64,
}

/// The state of a stream after its event.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventSubject {
    /// The name.
    pub name: StreamName,
    /// The incarnation and the tail.
    pub tail: OffsetToken,
    /// Present if the stream is closed.
    pub close_reason: Option<CloseReason>,
}

/// An event in a group's outbox.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxEntry {
    /// See [`EventPosition`].
    pub position: EventPosition,
    /// What happened.
    pub kind: EventKind,
    /// Absent for [`EventKind::Gap`].
    pub subject: Option<EventSubject>,
    /// Lower bound of the time of the log entry.
    pub time: UnixMillis,
}

/// An event on its way to a partition stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventMessage {
    /// The source group.
    pub group: GroupId,
    /// That of the [`OutboxEntry`].
    pub position: EventPosition,
    /// One JSON message, in stored form.
    pub data: Bytes,
}

/// A replicated step of the feeds. A repeated or delayed step is harmless.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedStep {
    /// On [`FEED_REGISTRY_NAME`]: replaces the feeds if the set still has this version, and raises the version.
    Register(FeedSet),
    /// On this group, whichever name the command has.
    Group(GroupId, GroupStep),
    /// On one partition stream of this feed.
    Partition(FeedSerial, PartitionStep),
}

/// See [`FeedStep::Group`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupStep {
    /// Adopts `set`, unless the group has a later one.
    Install {
        /// The registry group's set.
        set: FeedSet,
        /// Present if `set` was read after the group had started this epoch.
        epoch: Option<u64>,
    },
    /// On the registry group: every group has installed this version.
    CompletePropagation(u64),
    /// Drops the entries before `end` from an outbox, if the group is still in its epoch.
    CompleteDeliveries {
        /// The feed.
        serial: FeedSerial,
        /// Every earlier entry is in the partition stream, or the feed is deleted.
        end: EventPosition,
    },
}

/// See [`FeedStep::Partition`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionStep {
    /// Creates the stream, replaces it if it is closed, trims it by age, or removes it if the feed is deleted.
    Maintain {
        /// The first message of a stream that follows a loss, in stored form.
        gap_message: Bytes,
        /// Limits the feed's retention, because the erasure deadline may have been shortened since its creation.
        max_retention_seconds: u32,
    },
    /// Appends the messages that are after the last one of their group. Those of one group ascend, and all earlier
    /// entries of its outbox are delivered.
    Deliver(Vec<EventMessage>),
}

impl FeedStep {
    /// Returns the number of stream bytes that the step stores at most, except for a gap message.
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Partition(_, PartitionStep::Deliver(messages)) => {
                messages.iter().map(|message| message.data.len()).sum()
            }
            _ => 0,
        }
    }

    /// Returns the feeds that the step carries.
    pub(crate) fn get_feeds(&self) -> &[Feed] {
        match self {
            Self::Register(set) | Self::Group(_, GroupStep::Install { set, .. }) => &set.feeds,
            _ => &[],
        }
    }
}

/// What a group's leader must do for the feeds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FeedTask<'a> {
    /// The group has started this epoch, and may have lost events or changes of the feeds. With its set, if that is
    /// from before a forced recovery.
    Synchronize(u64, Option<FeedSet>),
    /// This is the registry group, and other groups may lack its set.
    Propagate,
    /// An outbox has entries.
    Deliver {
        /// The outbox's feed.
        feed: &'a Feed,
        /// The group's epoch.
        epoch: u64,
        /// The indexes of the entries.
        queue: Range<u64>,
        /// Whether the feed is deleted, so that the entries are only dropped.
        is_removed: bool,
    },
    /// This partition stream needs a [`PartitionStep::Maintain`].
    Maintain(FeedSerial, &'a StreamName),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_only_canonical_partition_names() {
        let config = FeedConfig {
            prefix: "".into(),
            event_kinds: Vec::new(),
            destination: StreamName::parse("feed").unwrap(),
            partition_count: 11,
            retention_seconds: 1,
        };
        for name in ["feed/0", "feed/10", "feed/11", "feed/01", "feed/+1", "feed/", "feed0", "feed/0/0"] {
            let is_expected = ["feed/0", "feed/10"].contains(&name);
            assert_eq!(config.is_partition_name(&StreamName::parse(name).unwrap()), is_expected, "{name}");
        }
    }
}
