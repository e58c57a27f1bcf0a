//! Decoding errors.

use tailwater_types::codec::DecodeError;

use crate::FORMAT_VERSION;

/// The input is not the expected block or index page. No part of it may be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    /// The block is corrupt, truncated or from another object.
    #[error("table block has checksum {actual:08x}; expected {expected:08x}")]
    Checksum {
        /// The checksum in the index page.
        expected: u32,
        /// The checksum of the input.
        actual: u32,
    },
    /// The index page was written in a format that this build cannot read.
    #[error("index page has format version {0}; this build reads only version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// A record or an index page cannot be parsed.
    #[error("malformed table: {0}")]
    Encoding(#[from] DecodeError),
    /// The content violates a rule of the format.
    #[error("malformed table: {0}")]
    Malformed(&'static str),
}
