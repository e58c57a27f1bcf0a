//! The state that only forks, their sources and streams with a writer timeout, a barrier or a TTL hold have, and their timers.
//!
//! A stream has at most one row in the timer index. Appends do not move it: when it is due,
//! [`tailwater_types::Operation::CheckTimer`] either acts or moves it to the current deadline.

use serde::{Deserialize, Serialize};
use tailwater_types::{
    BarrierIndex, Bytes, ClientRequestId, CloseReason, EventKind, Expiry, Incarnation, Lineage,
    MessagePosition, MetadataVersion, Outcome, StreamError, StreamOffset, TailEvent, UnixMillis, Visibility,
};

use crate::expiry::MAX_CLOCK_SPREAD_MS;
use crate::keys;
use crate::metadata_update::AttributesLocation;
use crate::rows::StreamRow;
use crate::suffixed_option::Suffixed;
use crate::transition::Transition;

/// A soft-deleted stream keeps its bytes this long after the deletion or the last read of a copy in progress.
/// Complete forks have their own bytes.
const SOFT_DELETE_GRACE_SECONDS: u32 = 30;

/// Where a fork came from.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub source: Incarnation,
    pub fork_offset: StreamOffset,
    pub copy_timeout_seconds: u32,
    pub flags: CreationFlags,
    /// Whether a second request has joined the copy. Its pin can be in flight after completion.
    pub is_joined: bool,
    /// How the publishing request named `fork_offset`, if it counted messages. Stored as a suffix.
    #[serde(skip)]
    pub message_position: Option<MessagePosition>,
}

/// What the request for a fork has asked for. Earlier rows have the `bool` that is its lowest bit.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub(crate) struct CreationFlags {
    pub is_closed: bool,
    /// Whether the fork has the expiry that it took from its source.
    pub has_inherited_expiry: bool,
}

impl From<u8> for CreationFlags {
    fn from(bits: u8) -> Self {
        Self { is_closed: bits & 1 != 0, has_inherited_expiry: bits & 2 != 0 }
    }
}

impl From<CreationFlags> for u8 {
    fn from(flags: CreationFlags) -> Self {
        Self::from(flags.is_closed) | Self::from(flags.has_inherited_expiry) << 1
    }
}

impl Suffixed for Origin {
    type Suffix = MessagePosition;

    fn get_suffix(&self) -> Option<MessagePosition> {
        self.message_position
    }

    fn set_suffix(&mut self, position: MessagePosition) {
        self.message_position = Some(position);
    }
}

/// Boxed in the stream row, so that other streams pay one pointer and one branch for it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Extension {
    pub visibility: Visibility,
    #[serde(with = "crate::suffixed_option")]
    pub origin: Option<Origin>,
    pub lineage: Lineage,
    /// Number of pin rows. Invariant: positive while the stream is soft-deleted.
    pub pin_count: u64,
    pub pin_fence: u64,
    pub writer_timeout_seconds: Option<u32>,
    /// The time in the key of the stream's timer index row. At most the timer's deadline.
    pub indexed_timer: Option<UnixMillis>,
    #[serde(skip)]
    pub suffix: ExtensionSuffix,
}

/// The fields that [`tailwater_types::ClusterVersion::FIRST_GATED`] has added. Not stored while all have their defaults.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSuffix", into = "StoredSuffix")]
pub(crate) struct ExtensionSuffix {
    pub barrier_index: BarrierIndex,
    /// See [`crate::Command::HoldTtl`].
    pub ttl_hold_end: UnixMillis,
    /// See [`StreamRow::get_metadata_version`].
    pub metadata_version: MetadataVersion,
    /// Present if the stream has an attributes row.
    pub attributes: Option<AttributesLocation>,
    /// Empty before [`tailwater_types::ClusterVersion::RELEASE_0_4`].
    pub recent_updates: RecentUpdates,
}

/// The request IDs of a stream's last metadata updates, from the oldest, each with the version that it has produced.
type RecentUpdates = Box<[(ClientRequestId, MetadataVersion)]>;

#[derive(Serialize, Deserialize)]
struct StoredSuffix(BarrierIndex, UnixMillis, MetadataVersion, StoredMetadata);

/// The first two variants have the encoding of an `Option<AttributesLocation>`, which earlier rows have.
#[derive(Serialize, Deserialize)]
enum StoredMetadata {
    Absent,
    Attributes(AttributesLocation),
    WithUpdates(Option<AttributesLocation>, RecentUpdates),
}

impl From<ExtensionSuffix> for StoredSuffix {
    fn from(suffix: ExtensionSuffix) -> Self {
        let metadata = match suffix.recent_updates.is_empty() {
            true => suffix.attributes.map_or(StoredMetadata::Absent, StoredMetadata::Attributes),
            false => StoredMetadata::WithUpdates(suffix.attributes, suffix.recent_updates),
        };
        Self(suffix.barrier_index, suffix.ttl_hold_end, suffix.metadata_version, metadata)
    }
}

impl From<StoredSuffix> for ExtensionSuffix {
    fn from(StoredSuffix(barrier_index, ttl_hold_end, metadata_version, metadata): StoredSuffix) -> Self {
        let (attributes, recent_updates) = match metadata {
            StoredMetadata::Absent => (None, Box::default()),
            StoredMetadata::Attributes(location) => (Some(location), Box::default()),
            StoredMetadata::WithUpdates(location, updates) => (location, updates),
        };
        Self { barrier_index, ttl_hold_end, metadata_version, attributes, recent_updates }
    }
}

impl Suffixed for Box<Extension> {
    type Suffix = ExtensionSuffix;

    fn get_suffix(&self) -> Option<ExtensionSuffix> {
        (self.suffix != ExtensionSuffix::default()).then(|| self.suffix.clone())
    }

    fn set_suffix(&mut self, suffix: ExtensionSuffix) {
        self.suffix = suffix;
    }
}

impl Extension {
    pub fn get_heap_bytes(&self) -> usize {
        let name_bytes = self.origin.as_ref().map_or(0, |origin| origin.source.name.as_str().len());
        size_of::<Self>()
            + name_bytes
            + size_of_val(&*self.suffix.recent_updates)
            + size_of_val(self.lineage.get_ancestors())
    }
}

impl StreamRow {
    #[inline]
    pub fn get_visibility(&self) -> Visibility {
        self.extension.as_ref().map_or(Visibility::Visible, |extension| extension.visibility)
    }

    #[inline]
    pub fn get_lineage(&self) -> &Lineage {
        static EMPTY: Lineage = Lineage::EMPTY;
        self.extension.as_ref().map_or(&EMPTY, |extension| &extension.lineage)
    }

    pub fn get_origin(&self) -> Option<&Origin> {
        self.extension.as_ref()?.origin.as_ref()
    }

    pub fn get_writer_timeout(&self) -> Option<u32> {
        self.extension.as_ref()?.writer_timeout_seconds
    }

    /// Fails with the answer to a client that addresses a hidden stream.
    #[inline]
    pub fn check_visibility(&self) -> Result<(), StreamError> {
        match self.get_visibility() {
            Visibility::Visible => Ok(()),
            Visibility::Copying => Err(StreamError::NotFound),
            Visibility::SoftDeleted => Err(StreamError::SoftDeleted),
        }
    }

    /// Returns whether a TTL or timer that a request would restart ends before `time`.
    pub fn has_timeout_by(&self, time: UnixMillis, is_write: bool) -> bool {
        let ttl_deadline = matches!(self.expiry, Expiry::IdleSeconds(_)).then_some(self.idle_deadline);
        ttl_deadline.into_iter().chain(self.find_restarted_deadline(is_write)).any(|deadline| deadline < time)
    }

    /// Returns the deadline of the timer, unless that is a writer timeout and the request is no write.
    fn find_restarted_deadline(&self, is_write: bool) -> Option<UnixMillis> {
        self.get_timer_deadline().filter(|_| is_write || self.get_visibility() != Visibility::Visible)
    }

    /// Returns when a stalled copy is aborted, a stream without appends is closed, or the bytes of a
    /// soft-deleted one are discarded.
    fn get_timer_deadline(&self) -> Option<UnixMillis> {
        let timeout_seconds = match self.get_visibility() {
            Visibility::Copying => self.get_origin()?.copy_timeout_seconds,
            Visibility::Visible if self.lifecycle.close_reason.is_none() => self.get_writer_timeout()?,
            Visibility::SoftDeleted if self.lifecycle.start_offset < self.tail_offset => {
                SOFT_DELETE_GRACE_SECONDS
            }
            Visibility::Visible | Visibility::SoftDeleted => return None,
        };
        Some(self.lifecycle.last_append_time.saturating_add(u64::from(timeout_seconds) * 1000))
    }
}

impl Transition<'_> {
    /// Moves the deadlines that are less than `delay_ms` ahead to that time. Their index rows follow lazily.
    pub fn postpone_timers(&mut self, row: &mut Option<StreamRow>, is_write: bool, delay_ms: u32) -> bool {
        self.remove_if_expired(row, None);
        let time = self.time.get_timer_bounds().get_latest().saturating_add(delay_ms.into());
        let Some(stream) = row.as_mut().filter(|stream| stream.has_timeout_by(time, is_write)) else {
            return false;
        };
        if matches!(stream.expiry, Expiry::IdleSeconds(_)) {
            stream.idle_deadline = stream.idle_deadline.max(time);
            self.record_idle_deadline(stream);
        }
        if let Some(deadline) = stream.find_restarted_deadline(is_write) {
            stream.lifecycle.last_append_time += time.saturating_distance_from(deadline);
        }
        self.is_row_changed = true;
        true
    }

    /// Acts if the stream has a timer whose deadline has passed.
    pub fn check_timer(&mut self, row: &mut Option<StreamRow>) -> Outcome {
        self.remove_if_expired(row, None);
        let Some(stream) = row.as_mut().filter(|stream| stream.extension.is_some()) else {
            return Outcome::TimerChecked;
        };
        // Every upper bound is after the last append, so the correction cannot make the timer fire early.
        let latest_time = self.time.get_timer_bounds().get_latest();
        if stream.lifecycle.last_append_time > latest_time.saturating_add(MAX_CLOCK_SPREAD_MS) {
            stream.lifecycle.last_append_time = latest_time;
            self.is_row_changed = true;
        }
        let is_due = stream
            .get_timer_deadline()
            .is_some_and(|deadline| deadline <= self.time.get_timer_bounds().earliest);
        match stream.get_visibility() {
            _ if !is_due => {}
            Visibility::Copying => {
                self.remove_stream(row);
                return Outcome::TimerChecked;
            }
            Visibility::SoftDeleted => {
                self.trim_stream(stream, stream.build_token(stream.tail_offset))
                    .expect("the tail is a valid offset");
                self.record_change(stream, &[]).is_deleted = true;
            }
            Visibility::Visible => {
                let close_reason = Some(CloseReason::Failed);
                stream.lifecycle.close_reason = close_reason;
                self.record_update(stream);
                self.record_change(stream, &[]);
                let event =
                    TailEvent::Appended { offset: stream.tail_offset, data: Bytes::new(), close_reason };
                self.event = Some((stream.stream_id, event));
                self.emit_event(EventKind::Closed, stream);
            }
        }
        self.update_timer(stream);
        Outcome::TimerChecked
    }

    /// Brings the timer index row of `stream` up to date. A timer that starts far in the future is indexed
    /// before its deadline, so that a check can correct it.
    pub fn update_timer(&mut self, stream: &mut StreamRow) {
        let max_start_time = self.time.get_timer_bounds().earliest.saturating_add(MAX_CLOCK_SPREAD_MS);
        let excess_ms = stream.lifecycle.last_append_time.saturating_distance_from(max_start_time);
        let check_time = stream.get_timer_deadline().map(|deadline| deadline - excess_ms);
        self.set_timer(stream, check_time);
    }

    pub fn set_timer(&mut self, stream: &mut StreamRow, time: Option<UnixMillis>) {
        let extension = stream.extension.as_mut();
        let Some(extension) = extension.filter(|extension| extension.indexed_timer != time) else { return };
        let build_key = |time| keys::build_expiry_key(keys::TIMER_TAG, time, stream.stream_id);
        if let Some(previous_time) = std::mem::replace(&mut extension.indexed_timer, time) {
            self.writes.delete_row(&build_key(previous_time));
            self.header.timer_count -= 1;
        }
        if let Some(time) = time {
            self.writes.put_row(&build_key(time), &(time, self.name));
            self.header.timer_count += 1;
        }
        self.is_row_changed = true;
    }
}
