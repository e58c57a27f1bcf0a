//! What a tail yields.

use std::cell::OnceCell;
use std::rc::Rc;

use tailwater_types::{Bytes, CloseReason, StreamOffset};

use crate::RouteError;

/// Consecutive bytes of a stream, shared by the readers that are at `offset`.
#[derive(Debug)]
pub struct Chunk {
    /// Position of the first byte of `data`; always the reader's position before this chunk.
    pub offset: StreamOffset,
    /// Empty only if `close_reason` is present. May end inside a character or a JSON message.
    pub data: Bytes,
    /// Whether `data` ended at the stream's tail when the chunk was built.
    pub is_up_to_date: bool,
    /// Present if the stream is closed and `data` ends at its tail.
    pub close_reason: Option<CloseReason>,
    /// When the first byte of `data` was pushed to this router; absent for fetched bytes. Only for metrics.
    pub arrival_time: Option<std::time::Instant>,
    /// The gateway's cached encodings of this chunk, such as text and base64 events.
    pub encodings: [OnceCell<Bytes>; 2],
}

impl Chunk {
    /// Returns the position after the last byte of `data`.
    pub fn get_end_offset(&self) -> StreamOffset {
        self.offset + self.data.len() as u64
    }
}

/// The next event of a [`crate::Tail`].
#[derive(Debug, Clone)]
pub enum TailItem {
    /// The next bytes. After a chunk with a `close_reason`, every poll yields an empty such chunk.
    Chunk(Rc<Chunk>),
    /// The stream was deleted, has expired, or was re-created.
    Deleted,
    /// The stream was deleted or has expired while it had forks.
    SoftDeleted,
    /// The bytes at the reader's position were trimmed.
    Trimmed,
    /// A forced recovery has discarded bytes or a closure that this tail knew; the client should reconnect.
    RolledBack,
    /// The node is shutting down; the client should reconnect.
    Draining,
    /// The bytes at the reader's position cannot be read.
    Failed(RouteError),
}
