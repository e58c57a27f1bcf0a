//! Bounds the pages that wait on the link to each node.
//!
//! They share it with Raft messages, and a link whose queue overflows is reset. Beyond the bound, pages are small
//! instead of late, so no read waits for another.

use rustc_hash::FxHashMap;
use tailwater_types::NodeId;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;

use crate::Shard;

const MAX_QUEUED_BYTES: usize = 4 << 20;
/// Pages from disk or from the bucket can all arrive at once. With the queue, they may take this much, or three
/// quarters of the read budget, which is at most the queue's limit.
const MIN_RESERVED_BYTES: usize = 16 << 20;
const MIN_PAGE_BYTES: usize = 8 << 10;

const _: () = assert!(MAX_READ_PAGE_BYTES <= MAX_QUEUED_BYTES && MAX_QUEUED_BYTES <= MIN_RESERVED_BYTES);

#[derive(Debug, Default, PartialEq)]
struct PageWindow {
    /// The link's queue after the last flush, and the pages since.
    queued_bytes: usize,
    stored_read_bytes: usize,
}

/// Has an entry only for the nodes with large pages in progress.
#[derive(Debug, Default)]
pub(crate) struct PageWindows(FxHashMap<NodeId, PageWindow>);

impl PageWindows {
    /// Returns the size limit of the next page for `node`, which has asked for `max_bytes`.
    pub(crate) fn limit_page_bytes(&self, node: NodeId, max_bytes: u32, read_budget_bytes: usize) -> u32 {
        let Some(window) = self.0.get(&node) else { return max_bytes };
        let max_reserved_bytes = MIN_RESERVED_BYTES.max(read_budget_bytes / 4 * 3);
        let free_bytes = (MAX_QUEUED_BYTES.min(max_reserved_bytes.saturating_sub(window.stored_read_bytes)))
            .saturating_sub(window.queued_bytes);
        max_bytes.min(free_bytes.max(MIN_PAGE_BYTES) as u32)
    }

    pub(crate) fn record_page(&mut self, node: NodeId, byte_count: usize) {
        if byte_count >= MIN_PAGE_BYTES {
            self.0.entry(node).or_default().queued_bytes += byte_count;
        }
    }

    pub(crate) fn begin_stored_read(&mut self, node: NodeId, reserved_bytes: usize) {
        self.0.entry(node).or_default().stored_read_bytes += reserved_bytes;
    }

    pub(crate) fn end_stored_read(&mut self, node: NodeId, reserved_bytes: usize) {
        self.0.entry(node).or_default().stored_read_bytes -= reserved_bytes;
    }
}

impl Shard {
    /// Sets the size of the send queue to each node. Call it after each flush of the transport.
    pub fn update_send_queues(&mut self, get_queued_bytes: impl Fn(NodeId) -> usize) {
        self.context.page_windows.0.retain(|&node, window| {
            window.queued_bytes = get_queued_bytes(node);
            *window != PageWindow::default()
        });
    }
}
