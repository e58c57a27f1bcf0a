//! Errors that prevent a run. Failed requests and wrong bytes are part of the report instead.

use std::io;
use std::path::PathBuf;

/// Why a run, a verification or a merge could not be carried out.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The options are invalid or contradict each other.
    #[error("{0}")]
    InvalidOptions(String),
    /// A record or report file could not be read, parsed or written.
    #[error("{}: {reason}", path.display())]
    File {
        /// The file's path.
        path: PathBuf,
        /// The cause.
        reason: String,
    },
    /// The streams that the workload needs could not be created.
    #[error("setup failed: {0}")]
    Setup(String),
    /// A request of `bench operations` failed or had a wrong response.
    #[error("{0}")]
    Operation(String),
    /// The event loop failed.
    #[error("event loop failed: {0}")]
    EventLoop(#[from] io::Error),
}

impl BenchError {
    pub(crate) fn for_file(path: &std::path::Path, reason: impl ToString) -> Self {
        Self::File { path: path.to_owned(), reason: reason.to_string() }
    }
}
