//! Bounds the pages and large pushes that wait on the link to each node, and on all links together.
//!
//! They share a link with Raft messages, and a link whose queue overflows is reset. Beyond the bounds, pages are small
//! instead of late, so no read waits for another unless even the small pages add up.

use rustc_hash::FxHashMap;
use tailwater_types::NodeId;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;

use crate::{Shard, ShardConfig};

const MAX_QUEUED_BYTES: usize = 4 << 20;
/// Pages from disk or from the bucket can all arrive at once. With the queue, they may take this much, or three
/// quarters of the read budget, which is at most the queue's limit.
const MIN_RESERVED_BYTES: usize = 16 << 20;
pub(crate) const MIN_PAGE_BYTES: usize = 8 << 10;
/// A page takes at most the unused part of the total divided by this, so that later nodes also get large ones.
const FREE_TOTAL_DIVISOR: usize = 4;

const _: () = assert!(MAX_READ_PAGE_BYTES <= MAX_QUEUED_BYTES && MAX_QUEUED_BYTES <= MIN_RESERVED_BYTES);

#[derive(Debug, Default, PartialEq)]
struct PageWindow {
    /// The link's queue after the last flush, and the pages since.
    queued_bytes: usize,
    /// At least the part of `queued_bytes` that is this shard's pages and pushes.
    queued_page_bytes: usize,
    stored_read_bytes: usize,
}

#[derive(Debug)]
pub(crate) struct PageWindows {
    /// Has an entry only for the nodes with large pages in progress.
    windows: FxHashMap<NodeId, PageWindow>,
    own_node: NodeId,
    /// The limit of one node's queued pages and stored reads.
    max_reserved_bytes: usize,
    /// The sums over `windows`.
    queued_page_bytes: usize,
    stored_read_bytes: usize,
}

impl PageWindows {
    pub(crate) fn new(config: &ShardConfig) -> Self {
        Self {
            windows: FxHashMap::default(),
            own_node: config.node_id,
            max_reserved_bytes: MIN_RESERVED_BYTES.max(config.read_budget_bytes / 4 * 3),
            queued_page_bytes: 0,
            stored_read_bytes: 0,
        }
    }

    /// Returns the size limit of the next page or push for `node`, which needs `max_bytes`.
    pub(crate) fn limit_page_bytes(&self, node: NodeId, max_bytes: usize) -> usize {
        if node == self.own_node {
            return max_bytes;
        }
        let PageWindow { queued_bytes, stored_read_bytes, .. } =
            *self.windows.get(&node).unwrap_or(&PageWindow::default());
        // All links share this node's bandwidth, so a longer queue than the others' would outlast its router's attempts.
        let share_bytes = 2 * self.max_reserved_bytes / self.windows.len().max(2);
        let free_bytes =
            MAX_QUEUED_BYTES.min(share_bytes.saturating_sub(stored_read_bytes)).saturating_sub(queued_bytes);
        // One node cannot use up the total.
        let free_total_bytes =
            (self.max_reserved_bytes / 2 * 3).saturating_sub(self.queued_page_bytes + self.stored_read_bytes);
        max_bytes.min(free_bytes.min(free_total_bytes / FREE_TOTAL_DIVISOR).max(MIN_PAGE_BYTES))
    }

    /// Returns whether a page of `max_bytes` must wait until the link to `node` has sent its earlier ones.
    pub(crate) fn must_delay_page(&self, node: NodeId, max_bytes: usize) -> bool {
        self.queued_page_bytes > 2 * self.max_reserved_bytes
            && max_bytes >= MIN_PAGE_BYTES
            && self.windows.get(&node).is_some_and(|window| window.queued_page_bytes > 0)
    }

    pub(crate) fn record_page(&mut self, node: NodeId, byte_count: usize) {
        if byte_count >= MIN_PAGE_BYTES && node != self.own_node {
            let window = self.windows.entry(node).or_default();
            window.queued_bytes += byte_count;
            window.queued_page_bytes += byte_count;
            self.queued_page_bytes += byte_count;
        }
    }

    pub(crate) fn begin_stored_read(&mut self, node: NodeId, reserved_bytes: usize) {
        if node != self.own_node {
            self.windows.entry(node).or_default().stored_read_bytes += reserved_bytes;
            self.stored_read_bytes += reserved_bytes;
        }
    }

    pub(crate) fn end_stored_read(&mut self, node: NodeId, reserved_bytes: usize) {
        if node != self.own_node {
            self.windows.entry(node).or_default().stored_read_bytes -= reserved_bytes;
            self.stored_read_bytes -= reserved_bytes;
        }
    }
}

impl Shard {
    /// Sets the size of the send queue to each node. Call it after each flush of the transport.
    pub fn update_send_queues(&mut self, get_queued_bytes: impl Fn(NodeId) -> usize) {
        let PageWindows { windows, queued_page_bytes, .. } = &mut self.context.page_windows;
        *queued_page_bytes = 0;
        windows.retain(|&node, window| {
            window.queued_bytes = get_queued_bytes(node);
            window.queued_page_bytes = window.queued_page_bytes.min(window.queued_bytes);
            *queued_page_bytes += window.queued_page_bytes;
            *window != PageWindow::default()
        });
    }
}
