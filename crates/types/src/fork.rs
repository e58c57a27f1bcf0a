//! The replicated steps of forks. `journal/forks.md` explains their order.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use bytestring::ByteString;
use serde::{Deserialize, Serialize};

use crate::{CloseReason, Expiry, OffsetToken, StreamId, StreamName, StreamOffset};

/// A lineage keeps this many of the nearest ancestors. Tokens of earlier ones are refused.
const MAX_ANCESTOR_COUNT: usize = 32;

/// The ancestors whose tokens name a fork's inherited positions. Empty for other streams.
///
/// Each entry is the last position of one ancestor. IDs ascend, and positions never descend. A fork issues only its
/// own tokens, because a later fork with its name would accept an ancestor's.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(Option<Arc<Vec<OffsetToken>>>);

impl Lineage {
    /// The lineage of a stream that is not a fork.
    pub const EMPTY: Self = Self(None);

    /// Returns the last inherited position of each ancestor, oldest first.
    #[inline]
    pub fn get_ancestors(&self) -> &[OffsetToken] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Returns whether `token` belongs to the stream `stream_id`, which has this lineage.
    pub fn accepts_token(&self, stream_id: StreamId, token: OffsetToken) -> bool {
        let is_inherited =
            |ancestor: &OffsetToken| ancestor.stream_id == token.stream_id && token.offset <= ancestor.offset;
        [StreamId(0), stream_id].contains(&token.stream_id) || self.get_ancestors().iter().any(is_inherited)
    }

    /// Returns the lineage of a fork at `fork_offset` of the stream `stream_id`, which has this lineage.
    pub fn derive_fork(&self, stream_id: StreamId, fork_offset: StreamOffset) -> Self {
        let mut ancestors = self.get_ancestors().to_vec();
        ancestors.iter_mut().for_each(|ancestor| ancestor.offset = ancestor.offset.min(fork_offset));
        ancestors.push(OffsetToken { stream_id, offset: fork_offset });
        Self(Some(Arc::new(ancestors.split_off(ancestors.len().saturating_sub(MAX_ANCESTOR_COUNT)))))
    }
}

/// One creation of a stream name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// The name.
    pub name: StreamName,
    /// The stream ID.
    pub stream_id: StreamId,
}

/// A position in a JSON stream, as a request for a fork names it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessagePosition {
    /// The `Stream-Fork-Offset`.
    pub anchor: StreamOffset,
    /// The `Stream-Fork-Sub-Offset`: the number of messages after `anchor`.
    pub message_count: u64,
}

/// How a request names its fork offset. Earlier logs have a `bool`, which is encoded like the first two variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestedOffset {
    /// The source's tail. An existing fork of the source matches whatever its offset.
    Tail,
    /// The end of [`BeginFork::range`].
    Explicit,
    /// The end of [`BeginFork::range`], which is this position.
    Resolved(MessagePosition),
    /// A position whose messages are trimmed. Only a fork that was published with the same position matches.
    Unresolved(MessagePosition),
}

/// Reserves a name for a fork, joins the copy of an equal fork, or confirms that it exists.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeginFork {
    /// The forked stream.
    pub source: Incarnation,
    /// The fork's lineage.
    pub lineage: Lineage,
    /// The inherited bytes.
    pub range: Range<StreamOffset>,
    /// Decides which existing forks of `source` match.
    pub requested_offset: RequestedOffset,
    /// The fork's `Content-Type`.
    pub content_type: ByteString,
    /// When the fork expires.
    pub expiry: Expiry,
    /// Whether the fork will be created closed.
    pub is_closed: bool,
    /// See [`crate::Create::writer_timeout_seconds`].
    pub writer_timeout_seconds: Option<u32>,
    /// The copy is aborted after this long without progress.
    pub copy_timeout_seconds: u32,
    /// If false, a free name is answered with [`crate::StreamError::NotFound`].
    pub may_create: bool,
}

/// A step in the life of a fork. Every step is idempotent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForkStep {
    /// On the fork. See [`BeginFork`].
    Begin(BeginFork),
    /// On the source: records the fork, unless the source's pin fence is no longer `fence`.
    Pin {
        /// The source.
        source_id: StreamId,
        /// The fork.
        fork: Incarnation,
        /// The pin fence, as read before [`Self::Begin`] was sent.
        fence: u64,
    },
    /// On the fork: stores inherited bytes, if they are the next ones.
    Copy {
        /// The fork.
        fork_id: StreamId,
        /// Position of the first byte of `data`.
        offset: StreamOffset,
        /// The bytes.
        data: Bytes,
    },
    /// [`Self::Publish`] without a range, as the logs of earlier releases contain it.
    Complete {
        /// The fork.
        fork_id: StreamId,
        /// The first bytes after the inherited ones.
        data: Bytes,
        /// Closes the fork after `data`.
        close: Option<CloseReason>,
    },
    /// On the fork: removes it unless it is complete.
    Abort(StreamId),
    /// Deletes this incarnation, whether it is visible, being copied or already soft-deleted.
    Remove(StreamId),
    /// On the source: forgets the fork. The last unpin removes a soft-deleted source, and later ones get
    /// [`crate::StreamError::NotFound`].
    Unpin(PinRelease),
    /// On any name of a group: drops the entries before this index from the group's release queue.
    CompleteReleases(u64),
    /// On the fork: makes it visible once it has the bytes that `begin` asks for. A copy that an earlier
    /// request began is first extended and trimmed to that range.
    Publish {
        /// The fork.
        fork_id: StreamId,
        /// The first step of the same request.
        begin: BeginFork,
        /// The first bytes after the inherited ones.
        data: Bytes,
        /// Closes the fork after `data`.
        close: Option<CloseReason>,
    },
    /// Like [`Self::Begin`], for a request without an expiry. It matches any fork that has inherited its expiry, because the
    /// source's may have changed since. From [`crate::ClusterVersion::RELEASE_0_4`] on.
    BeginWithSourceExpiry(BeginFork),
}

/// The pending task to unpin a source, which the removal of a fork creates.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinRelease {
    /// The pinned stream.
    pub source: Incarnation,
    /// The removed fork.
    pub fork: Incarnation,
    /// Whether a [`ForkStep::Pin`] may still be in flight, so that the pin fence must be raised.
    pub raises_fence: bool,
}

/// What a [`ForkStep`] did, where no other [`crate::Outcome`] describes it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForkOutcome {
    /// The fork is not yet visible.
    Copying {
        /// The fork.
        fork_id: StreamId,
        /// The inherited bytes that it lacks.
        remaining: Range<StreamOffset>,
    },
    /// The step took effect, now or earlier.
    Done,
    /// The pin was refused, because the pin fence has moved.
    Fenced,
    /// A fork was removed, also by [`crate::Operation::Delete`]. Its group has queued this release.
    Removed(Box<PinRelease>),
    /// [`Self::Removed`] as a session saves it for a retry: the release's index in the group's queue.
    ReleaseQueued(u64),
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_token(stream_id: u64, offset: u64) -> OffsetToken {
        OffsetToken { stream_id: StreamId(stream_id), offset: StreamOffset(offset) }
    }

    #[test]
    fn keep_ancestor_tokens_up_to_each_fork_offset() {
        let lineage = Lineage::EMPTY
            .derive_fork(StreamId(1), StreamOffset(5))
            .derive_fork(StreamId(2), StreamOffset(9));
        let tokens =
            [(1, 0), (1, 5), (2, 0), (2, 9), (3, 0), (3, 10)].map(|(id, offset)| build_token(id, offset));
        assert!(tokens.iter().all(|&token| lineage.accepts_token(StreamId(3), token)));
        assert!(!lineage.accepts_token(StreamId(3), build_token(1, 6)));
        assert!(!lineage.accepts_token(StreamId(3), build_token(2, 10)));
        let ancestors = [1, 2, 3].map(|id| build_token(id, 4));
        assert_eq!(lineage.derive_fork(StreamId(3), StreamOffset(4)).get_ancestors(), ancestors);
    }

    #[test]
    fn decode_requested_offset_of_earlier_logs() {
        for (is_explicit, expected) in [(false, RequestedOffset::Tail), (true, RequestedOffset::Explicit)] {
            let encoded = crate::codec::encode(&is_explicit);
            assert_eq!(crate::codec::decode::<RequestedOffset>(&encoded).unwrap(), expected);
        }
    }

    #[test]
    fn keep_only_nearest_ancestors() {
        let lineage =
            (1..=100).fold(Lineage::EMPTY, |lineage, id| lineage.derive_fork(StreamId(id), StreamOffset(id)));
        assert_eq!(lineage.get_ancestors().len(), MAX_ANCESTOR_COUNT);
        assert!(lineage.accepts_token(StreamId(101), build_token(100, 1)));
    }
}
