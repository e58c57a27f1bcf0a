//! The metadata that a `PATCH` changes, and the entries of listings. See `journal/stream-metadata.md`.

use bytestring::ByteString;
use serde::{Deserialize, Serialize};

use crate::{Expiry, StreamInfo, StreamName, UnixMillis, codec};

/// Most streams under the prefix of a listing in [`ListingOrder::NewestFirst`], which visits them all.
pub const MAX_SORTED_STREAM_COUNT: usize = 100_000;

/// Starts a run's descriptor that has attributes. The descriptor without them follows, and starts with a lower byte.
const ATTRIBUTES_TAG: u8 = 2;

/// Rises with each [`MetadataUpdate`] of an incarnation, and with each forced recovery and restore.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MetadataVersion(pub u64);

/// Microseconds since 1970. A group's later update has a later time, also within one tick of its clock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UpdateTime(pub u64);

impl From<UnixMillis> for UpdateTime {
    fn from(time: UnixMillis) -> Self {
        Self(time.0.saturating_mul(1000))
    }
}

/// Replaces a stream's attributes and expiry. The gateway has merged the patch, so apply parses no JSON.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataUpdate {
    /// Any other version fails with [`crate::StreamError::StaleMetadataVersion`].
    pub expected_version: MetadataVersion,
    /// A JSON object, or the empty string for none. Absent if the attributes do not change.
    pub attributes: Option<ByteString>,
    /// The new expiry.
    pub expiry: Expiry,
}

/// The order of a listing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListingOrder {
    /// Ascending names, compared bytewise.
    #[default]
    Name,
    /// Descending [`ListedStream::update_time`].
    NewestFirst,
}

/// One stream at one log index.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedStream {
    /// The name.
    pub name: StreamName,
    /// The metadata that a read also returns.
    pub info: StreamInfo,
    /// The time of the creation, or of the last append, closure or [`MetadataUpdate`].
    pub update_time: UpdateTime,
    /// See [`MetadataVersion`].
    pub metadata_version: MetadataVersion,
    /// A JSON object, or the empty string for none.
    pub attributes: ByteString,
}

/// The attributes in the descriptor of the run that set them. Later runs of the stream do not repeat them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunAttributes {
    /// The version that they were set at.
    pub version: MetadataVersion,
    /// As in [`ListedStream::attributes`].
    pub text: ByteString,
}

impl RunAttributes {
    /// Starts a descriptor in `output`.
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        codec::encode_into(&(ATTRIBUTES_TAG, self), output);
    }

    /// Returns the attributes in a run's `descriptor`, and the descriptor without them.
    #[inline]
    pub fn split_descriptor(descriptor: &[u8]) -> (Option<Self>, &[u8]) {
        let Some((&ATTRIBUTES_TAG, mut remainder)) = descriptor.split_first() else {
            return (None, descriptor);
        };
        codec::decode_next(&mut remainder)
            .map_or((None, descriptor), |attributes| (Some(attributes), remainder))
    }

    /// Turns `descriptor` into that of its run joined with a later one: `later_descriptor`, with the last attributes.
    pub fn join_descriptors(descriptor: &mut Vec<u8>, later_descriptor: &[u8]) {
        let is_replaced = later_descriptor.first() == Some(&ATTRIBUTES_TAG);
        let removed_bytes =
            if is_replaced { descriptor.len() } else { Self::split_descriptor(descriptor).1.len() };
        descriptor.truncate(descriptor.len() - removed_bytes);
        descriptor.extend_from_slice(later_descriptor);
    }
}
