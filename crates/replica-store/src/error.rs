//! Errors of the store.

use std::io;

use tailwater_segment::SegmentError;
use tailwater_storage::CorruptionError;
use tailwater_streams::MemoryCorruption;
use tailwater_types::GroupId;
use tailwater_types::codec::DecodeError;

/// Why an operation of the store failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Saved data is missing or corrupt. The replicas must be restored from their peers.
    #[error("the replica store is corrupt: {0}")]
    Corrupt(String),
    /// A checkpoint was refused. The saved data and the WAL are intact, so a restart repairs the replica.
    #[error("cannot save group {0}: {1}")]
    Memory(GroupId, MemoryCorruption),
    /// The data directory was written by an incompatible release.
    #[error("the replica store has format version {found}; this release supports version {supported}")]
    UnsupportedVersion {
        /// The version on disk.
        found: u32,
        /// The version of this release.
        supported: u32,
    },
    /// The disk or the row store returned an error.
    #[error("replica store I/O failed: {0}")]
    Io(#[source] io::Error),
    /// A snapshot was refused to leave space for checkpoints. The store remains usable.
    #[error("cannot stage a snapshot: the disk has only {available_bytes} bytes available")]
    DiskFull {
        /// Free disk space.
        available_bytes: u64,
        /// Whether the snapshot had taken space before it was refused.
        has_staged_pages: bool,
    },
    /// An earlier write failed. Reads still see the last checkpoint; writes require a restart.
    #[error("the replica store refuses writes after an earlier error: {0}")]
    Failed(String),
}

impl StoreError {
    /// Returns whether saved data is missing or corrupt.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt(_))
    }
}

/// `InvalidData` is the error kind by which the row store and the row decoders report corruption.
impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.downcast::<Self>() {
            Ok(error) => error,
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Self::Corrupt(error.to_string()),
            Err(error) => Self::Io(error),
        }
    }
}

impl From<StoreError> for io::Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Io(error) => error,
            StoreError::Corrupt(description) => CorruptionError::build_io_error(description),
            _ => Self::other(error),
        }
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::Corrupt(error.to_string())
    }
}

impl From<SegmentError> for StoreError {
    fn from(error: SegmentError) -> Self {
        Self::Corrupt(error.to_string())
    }
}
