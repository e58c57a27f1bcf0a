//! The stream metadata that segments carry, from which a cluster can be rebuilt.

use std::io;

use bytes::Bytes;
use bytestring::ByteString;
use serde::{Deserialize, Serialize};
use tailwater_types::{CloseReason, Expiry, StreamOffset, UnixMillis};

use crate::rows::{decode_value, encode_value};

/// The part of a stream's metadata that changes after creation.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    /// First readable offset.
    pub start_offset: StreamOffset,
    /// Upper bound of the time of the creation, the last append or the close: on the service clock in a
    /// stream's row, and on the wall clock in a [`StreamDescriptor`].
    pub last_append_time: UnixMillis,
    /// Present once the stream is closed.
    pub close_reason: Option<CloseReason>,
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
}

impl StreamDescriptor {
    /// Returns the versioned encoding.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::with_capacity(self.content_type.len() + 32);
        encode_value(self, &mut output);
        output.into()
    }

    /// Decodes the result of [`Self::encode`].
    pub fn decode(encoded: &[u8]) -> io::Result<Self> {
        decode_value(encoded)
    }
}
