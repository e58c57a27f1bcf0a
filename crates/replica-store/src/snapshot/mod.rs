//! Copies a group's last checkpoint from another node.
//!
//! The receiver pulls pages, and requests the next one while it writes the last. The first request makes the source open a view, which
//! it keeps until the last page, a cancellation or an idle timeout. Each later request carries the
//! cursor of the previous page, so that it can be repeated when a message is lost.
//!
//! A receiver that has a checkpoint states its log index. If the source still has the keys that
//! changed since then, it sends only those rows: a *delta*.

mod congestion;
mod fetch_queue;
mod pacer;
mod page;
mod protocol;
mod server;
mod service;
mod space_retry;

use std::sync::Arc;
use std::time::Duration;

use tailwater_storage::InvalidRow;
use tailwater_types::{Bytes, Message, NodeId};

pub(crate) use page::Page;
pub use server::SnapshotServer;
pub use service::SnapshotService;

use crate::StoreError;

/// Queues a message for a node without blocking. The message may be lost.
pub type MessageSender = Arc<dyn Fn(NodeId, Message) + Send + Sync>;

/// Returns the part of a checkpoint's Raft state that a snapshot carries. It must fit in one message.
pub type RaftStateFilter = fn(&Bytes) -> Result<Bytes, StoreError>;

/// Limits of a [`SnapshotService`].
#[derive(Debug, Clone)]
pub struct SnapshotConfig {
    /// A page ends once it has this many bytes. Raft messages to the same node can queue behind it.
    pub page_bytes: usize,
    /// Most snapshots that this node receives at once, at most half of them from one source, and fewer from a slow one.
    /// Further fetches wait.
    pub max_fetch_count: usize,
    /// Most snapshots that this node sends at once. A further one replaces a transfer that has made no
    /// progress for half of `request_timeout`, or is refused.
    pub max_session_count: usize,
    /// How long a fetch waits for a source that is at `max_session_count`, and at least for one page.
    pub request_timeout: Duration,
    /// How long a source keeps the view of a transfer that requests nothing.
    pub session_timeout: Duration,
    /// Memory for the rows of all deltas that are received but not installed. A group whose delta
    /// alone exceeds it gets a full snapshot.
    pub delta_budget_bytes: usize,
}

/// What the node's pacer tells a [`SnapshotService`].
#[derive(Debug, Clone, Copy)]
pub struct SnapshotRates {
    /// Limits the pages that this node sends and receives together.
    pub max_bytes_per_second: u64,
    /// The rate at which it must send to outpace the writes, and to restore redundancy in time. Its receivers accept at least that.
    pub min_send_bytes_per_second: u64,
}

/// Counts what a [`SnapshotService`] has transferred since the start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SnapshotStats {
    /// Completed fetches of full snapshots.
    pub full_count: u64,
    /// Completed fetches of deltas.
    pub delta_count: u64,
    /// Size of all responses, including those of failed fetches.
    pub received_bytes: u64,
    /// Size of the pages that were sent or received.
    pub page_bytes: u64,
}

impl Default for SnapshotConfig {
    fn default() -> Self {
        Self {
            page_bytes: 256 << 10,
            max_fetch_count: 16,
            max_session_count: 64,
            request_timeout: Duration::from_secs(5),
            session_timeout: Duration::from_secs(30),
            delta_budget_bytes: 32 << 20,
        }
    }
}

/// Why a fetch failed. Except after [`FetchError::Store`], a later fetch can succeed.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    /// The source did not answer, or the link to it was reset.
    #[error("the snapshot source did not answer")]
    Unreachable,
    /// The source is sending its maximum number of snapshots.
    #[error("too many snapshots are in transit")]
    SessionLimitReached,
    /// Other deltas fill [`SnapshotConfig::delta_budget_bytes`].
    #[error("other deltas fill delta_budget_bytes")]
    DeltaBudgetExhausted,
    /// The delta exceeds [`SnapshotConfig::delta_budget_bytes`].
    #[error("the changed rows exceed delta_budget_bytes")]
    DeltaTooLarge,
    /// The source has never checkpointed the group.
    #[error("the snapshot source has no checkpoint of the group")]
    NoCheckpoint,
    /// The source has restarted, or has closed the transfer after its `session_timeout`.
    #[error("the snapshot source no longer has the transfer")]
    Expired,
    /// The source cannot read its checkpoint.
    #[error("the snapshot source failed: {0}")]
    Source(String),
    /// The source's answer violates the protocol.
    #[error("invalid snapshot page: {0}")]
    InvalidPage(&'static str),
    /// The local store cannot stage the snapshot.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<InvalidRow> for FetchError {
    fn from(error: InvalidRow) -> Self {
        Self::InvalidPage(error.0)
    }
}
