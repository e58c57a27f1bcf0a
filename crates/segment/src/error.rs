//! Decoding and merging errors.

use tailwater_types::codec::DecodeError;
use tailwater_types::{StreamId, StreamOffset};

use crate::{FORMAT_VERSION, SegmentIdentity};

/// The input is not the expected segment. No part of it may be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SegmentError {
    /// The input does not have the size that the footer or the trailer states.
    #[error("segment input has {actual} bytes; expected {expected}")]
    Length {
        /// The required size.
        expected: u64,
        /// The input's size.
        actual: u64,
    },
    /// A block or the footer is corrupt.
    #[error("segment checksum is {actual:08x}; expected {expected:08x}")]
    Checksum {
        /// The stored checksum.
        expected: u32,
        /// The checksum of the input.
        actual: u32,
    },
    /// Bytes have changed in memory while a new segment was written.
    #[error("the new segment differs from its input; check this machine's RAM")]
    ChangedInMemory,
    /// The segment was written in a format that this build cannot read.
    #[error("segment has format version {0}; this build reads only version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// The input is intact, but belongs to another group or segment range.
    #[error("segment is {actual}; expected {expected}")]
    Identity {
        /// The identity that the caller asked for.
        expected: SegmentIdentity,
        /// The identity in the footer.
        actual: SegmentIdentity,
    },
    /// The decompressed content exceeds the caller's limit.
    #[error("segment decodes to {byte_count} bytes; max_decoded_bytes is {max_decoded_bytes}")]
    TooLarge {
        /// The decompressed size.
        byte_count: u64,
        /// The caller's limit.
        max_decoded_bytes: u64,
    },
    /// Two runs contain the same position of a stream, or are out of order.
    #[error("run of stream {stream_id} starts at {start_offset}, before previous end_offset {end_offset}")]
    OverlappingRuns {
        /// The stream.
        stream_id: StreamId,
        /// The start of the later run.
        start_offset: StreamOffset,
        /// The end of the earlier run.
        end_offset: StreamOffset,
    },
    /// A record or the footer cannot be parsed.
    #[error("malformed segment: {0}")]
    Encoding(#[from] DecodeError),
    /// The content violates a rule of the format.
    #[error("malformed segment: {0}")]
    Malformed(&'static str),
}
