//! Limits on input and on internal messages.

use std::time::Duration;

/// A request is answered within 30 s. The rest is for a delayed refusal and a busy worker. A long-poll's wait
/// does not count, nor does an upload unless it has waited for memory.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(27);
/// Longest stream name, in UTF-8 bytes.
pub const MAX_NAME_BYTES: usize = 1024;
/// Largest request body of a create or an append.
pub const MAX_APPEND_BYTES: usize = 8 << 20;
/// Longest `Producer-Id`, `Stream-Seq` or `Content-Type` value.
pub const MAX_HEADER_VALUE_BYTES: usize = 256;
/// Largest attributes of a stream, as JSON without whitespace.
pub const MAX_ATTRIBUTE_BYTES: usize = 1024;
/// Largest producer epoch or sequence number: the largest integer that JavaScript represents exactly.
pub const MAX_PRODUCER_NUMBER: u64 = (1 << 53) - 1;
/// Largest stream ID or byte position: an offset token has 16 decimal digits for each.
pub const MAX_TOKEN_NUMBER: u64 = 9_999_999_999_999_999;
/// Most bytes in one read reply between nodes. A client's read spans many replies.
pub const MAX_READ_PAGE_BYTES: usize = 1 << 20;
/// Largest value of `tail_messages`.
pub const MAX_TAIL_MESSAGE_COUNT: u64 = 1_000_000;
/// Largest size of the messages that `tail_messages` selects, which a node scans before it answers.
pub const MAX_TAIL_MESSAGE_BYTES: u64 = 64 << 20;
/// Largest encoded peer message.
pub const MAX_MESSAGE_BYTES: usize = MAX_APPEND_BYTES + (2 << 20);
/// Most worker threads in one node: a [`crate::WorkerSet`] has one bit for each.
pub const MAX_WORKER_COUNT: usize = 64;
/// Most appends in one `POST /v1/batch`.
pub const MAX_BATCH_ITEM_COUNT: usize = 1000;
/// Most tails in one `POST /v1/read`.
pub const MAX_MULTI_TAIL_COUNT: usize = 1000;
/// A larger write or response is bulk work, which yields to the others.
pub const SMALL_BODY_BYTES: usize = 64 << 10;
/// Counts against the budgets for each read of checkpointed bytes, beyond its page: one decompressed block.
pub const STORED_READ_OVERHEAD_BYTES: usize = 16 << 10;
/// Most reads of checkpointed bytes that one shard has in progress, waiting ones included.
pub const MAX_STORED_READ_COUNT: usize = 16_384;
