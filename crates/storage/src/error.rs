//! Errors that callers must distinguish from ordinary I/O failures.

use std::io;

/// Stored data failed verification. Retrying cannot help: the data must be restored from peers.
///
/// It is the payload of an [`io::Error`] of kind `InvalidData`; see [`is_corruption`].
#[derive(Debug, thiserror::Error)]
#[error("corrupt data: {description}")]
pub struct CorruptionError {
    /// What failed verification.
    pub description: String,
}

impl CorruptionError {
    /// Builds an [`io::Error`] for which [`is_corruption`] is true.
    pub fn build_io_error(description: impl Into<String>) -> io::Error {
        let description = description.into();
        io::Error::new(io::ErrorKind::InvalidData, Self { description })
    }
}

/// Returns whether `error` carries a [`CorruptionError`].
pub fn is_corruption(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|source| source.is::<CorruptionError>())
}

pub(crate) fn build_version_error(format_name: &str, version: u64, supported: u64) -> io::Error {
    io::Error::new(
        io::ErrorKind::Unsupported,
        format!("{format_name} has format version {version}; this build supports version {supported}"),
    )
}
