//! Serves small pages from the page cache on the calling thread. See `journal/stored-read-cost.md`.
//!
//! Handing such a read to other threads and back costs several times as much as the read.

use tailwater_streams::StoredRead;
use tailwater_types::{GroupId, ReadPage};

use super::local::{LocalReader, RangePart, Tier};
use super::{MAX_IMMEDIATE_COST_BYTES, join_chunks};
use crate::TieringContext;

const MAX_PAGE_BYTES: u64 = 64 << 10;
/// The work of all reads of one [`ImmediateReader`], in bytes that take as long to decompress: about 1 ms.
const MAX_TOTAL_COST_BYTES: usize = 1 << 20;

/// Reads pages during one turn of a worker, until they would delay its appends.
pub struct ImmediateReader<'a> {
    context: &'a TieringContext,
    remaining_bytes: usize,
}

impl<'a> ImmediateReader<'a> {
    /// Creates a reader with the whole budget of a turn.
    pub fn new(context: &'a TieringContext) -> Self {
        Self { context, remaining_bytes: MAX_TOTAL_COST_BYTES }
    }

    /// Returns the verified page, or `None` if it needs [`crate::StoredReader::read_stored_bytes`]. Does not block.
    pub fn try_read_page(&mut self, group: GroupId, read: &StoredRead) -> Option<ReadPage> {
        let page_bytes = read.range.end - read.range.start + read.suffix.len() as u64;
        if page_bytes > MAX_PAGE_BYTES || self.remaining_bytes < MAX_IMMEDIATE_COST_BYTES {
            return None;
        }
        let mut budget_bytes = MAX_IMMEDIATE_COST_BYTES;
        let parts = LocalReader::try_read_range(self.context, group, read, Tier::Hot, &mut budget_bytes);
        self.remaining_bytes -= MAX_IMMEDIATE_COST_BYTES - budget_bytes;
        let get_chunk = |part| match part {
            RangePart::Hot(data) => Some(data),
            RangePart::Cold { .. } => None,
        };
        let data = join_chunks(read, parts?.into_iter().map(get_chunk).collect::<Option<_>>()?);
        self.context.metrics.hot_reads.add(1);
        Some(ReadPage { info: read.info.clone(), offset: read.range.start, data })
    }
}
