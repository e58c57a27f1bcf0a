//! The stream metadata that segments carry, from which a cluster can be rebuilt.

use std::io;

use bytes::Bytes;
use bytestring::ByteString;
use serde::{Deserialize, Serialize};
use tailwater_types::{CloseReason, Expiry, RunAttributes, StreamOffset, UnixMillis, UpdateTime, codec};

use crate::rows::{decode_value, encode_value};

/// The part of a stream's metadata that changes after creation.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredLifecycle", into = "StoredLifecycle")]
pub struct Lifecycle {
    /// First readable offset.
    pub start_offset: StreamOffset,
    /// Upper bound of the time of the creation, the last append or the close: on the service clock in a
    /// stream's row, and on the wall clock in a [`StreamDescriptor`].
    pub last_append_time: UnixMillis,
    /// Present once the stream is closed.
    pub close_reason: Option<CloseReason>,
    /// See [`tailwater_types::ListedStream::update_time`]. Absent if that was before
    /// [`tailwater_types::ClusterVersion::FIRST_GATED`].
    pub update_time: Option<UpdateTime>,
}

#[derive(Serialize, Deserialize)]
struct StoredLifecycle(StreamOffset, UnixMillis, LifecycleSuffix);

/// Earlier releases wrote an `Option<CloseReason>`, which has the encoding of the first two variants.
#[derive(Serialize, Deserialize)]
enum LifecycleSuffix {
    Open,
    Closed(CloseReason),
    /// The number is the update time minus `last_append_time`, which takes fewer bytes than the time.
    Updated(Option<CloseReason>, i64),
}

impl From<Lifecycle> for StoredLifecycle {
    fn from(Lifecycle { start_offset, last_append_time, close_reason, update_time }: Lifecycle) -> Self {
        let suffix = match update_time {
            Some(time) => LifecycleSuffix::Updated(
                close_reason,
                time.0.wrapping_sub(UpdateTime::from(last_append_time).0) as i64,
            ),
            None => close_reason.map_or(LifecycleSuffix::Open, LifecycleSuffix::Closed),
        };
        Self(start_offset, last_append_time, suffix)
    }
}

impl From<StoredLifecycle> for Lifecycle {
    fn from(StoredLifecycle(start_offset, last_append_time, suffix): StoredLifecycle) -> Self {
        let (close_reason, update_time) = match suffix {
            LifecycleSuffix::Open => (None, None),
            LifecycleSuffix::Closed(reason) => (Some(reason), None),
            LifecycleSuffix::Updated(close_reason, difference) => (
                close_reason,
                Some(UpdateTime(UpdateTime::from(last_append_time).0.wrapping_add_signed(difference))),
            ),
        };
        Self { start_offset, last_append_time, close_reason, update_time }
    }
}

/// The content of [`tailwater_types::StreamRun::descriptor`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamDescriptor {
    /// The `Content-Type` given at creation.
    pub content_type: ByteString,
    /// When the stream expires.
    pub expiry: Expiry,
    /// The state at the end of the run.
    pub lifecycle: Lifecycle,
    /// Whether the stream was deleted, or expired, at the end of the run.
    pub is_deleted: bool,
    /// Present if the run has set them. Stored as a prefix, which merges and erasure understand.
    #[serde(skip)]
    pub attributes: Option<Box<RunAttributes>>,
    /// Present from [`tailwater_types::ClusterVersion::STORED_WRITER_TIMEOUT`] on, if the stream has one. Stored as a suffix.
    #[serde(skip)]
    pub writer_timeout_seconds: Option<u32>,
}

impl StreamDescriptor {
    /// Returns the versioned encoding.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::with_capacity(self.content_type.len() + 32);
        self.encode_into(&mut output);
        output.into()
    }

    pub(crate) fn encode_into(&self, output: &mut Vec<u8>) {
        self.attributes.iter().for_each(|attributes| attributes.encode_into(output));
        encode_value(self, output);
        self.writer_timeout_seconds.inspect(|seconds| codec::encode_into(seconds, output));
    }

    /// Decodes the result of [`Self::encode`].
    pub fn decode(encoded: &[u8]) -> io::Result<Self> {
        let (attributes, remainder) = RunAttributes::split_descriptor(encoded);
        let (descriptor, writer_timeout_seconds) = match decode_value(remainder) {
            Ok(descriptor) => (descriptor, None),
            Err(_) => decode_value(remainder).map(|(descriptor, seconds)| (descriptor, Some(seconds)))?,
        };
        Ok(Self { attributes: attributes.map(Box::new), writer_timeout_seconds, ..descriptor })
    }
}
