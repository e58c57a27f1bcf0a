//! Conditions that keep a delayed or repeated write out of a later stream with the same name.

use serde::{Deserialize, Serialize};

use crate::{LogIndex, MetadataVersion, SegmentId, StreamId};

/// Restricts a write to the incarnation that it was meant for. Checked when its entry is applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum IncarnationCondition {
    /// `Stream-Incarnation`: any other stream fails with [`crate::StreamError::IncarnationMismatch`].
    Equals(StreamId),
    /// No stream with this name was removed after this index, which a router saw applied before its first
    /// attempt. So all attempts affect one incarnation. Fails with [`crate::StreamError::PossiblyRecreated`].
    NotRemovedAfter(LogIndex),
    /// Only in stored log entries: like [`Self::CreationToken`], but it does not extend the history of removals.
    ShortHistoryToken(StreamId),
    /// `Stream-Creation-Token`: no stream with this name and a higher ID was removed. So at most one attempt
    /// creates a stream. Fails with [`crate::StreamError::StaleCreationToken`].
    CreationToken(StreamId),
    /// `Stream-Incarnation` with `Stream-Barrier-Index`: like [`Self::Equals`], and an append that is not yet
    /// stored fails with [`crate::StreamError::StaleBarrierIndex`] after a later [`crate::Operation::Barrier`].
    AtBarrier(StreamId, BarrierIndex),
}

impl IncarnationCondition {
    /// Returns the index of [`Self::AtBarrier`].
    #[inline]
    pub fn get_barrier_index(self) -> Option<BarrierIndex> {
        if let Self::AtBarrier(_, index) = self { Some(index) } else { None }
    }
}

/// The number of barriers that an incarnation has had. See `journal/append-barrier.md`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BarrierIndex(pub u64);

/// The values from which a client builds its [`IncarnationCondition`]s for one name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameState {
    /// Absent if the stream is neither visible nor soft-deleted.
    pub stream_id: Option<StreamId>,
    /// [`Self::OCCUPIED_TOKEN`] if `stream_id` is present. Otherwise below the ID of all later streams, and at
    /// least that of all earlier ones.
    pub creation_token: StreamId,
    /// The group's open segment. Each later removal has its tombstone in this segment or a later one.
    pub open_segment: SegmentId,
    /// Present if `stream_id` is.
    pub barrier_index: Option<BarrierIndex>,
    /// Present if `stream_id` is.
    pub metadata_version: Option<MetadataVersion>,
}

impl NameState {
    /// The creation token of a name that is not free. It can only confirm a stream.
    pub const OCCUPIED_TOKEN: StreamId = StreamId(crate::limits::MAX_TOKEN_NUMBER);
}

/// A value of `Stream-Creation-Token`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CreationToken {
    /// See [`NameState::creation_token`].
    pub stream_id: StreamId,
    /// See [`NameState::open_segment`]. A token without it cannot be renewed.
    pub segment_id: Option<SegmentId>,
}

impl From<NameState> for CreationToken {
    fn from(state: NameState) -> Self {
        Self { stream_id: state.creation_token, segment_id: Some(state.open_segment) }
    }
}

/// A position among a group's tombstones.
pub type TombstonePosition = (SegmentId, StreamId);

/// The result of [`crate::Query::FindRemoval`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RemovalSearch {
    /// There is no such removal.
    Absent,
    /// There is one, or the tombstones cannot exclude it.
    Possible,
    /// There is none before this position, from which the search must continue.
    Incomplete(TombstonePosition),
}
