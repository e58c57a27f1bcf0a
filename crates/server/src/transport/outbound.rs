//! One worker's outgoing messages.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tailwater_node::PeerSender;
use tailwater_types::{Message, NodeId, Outbox};

use super::frame::FrameWriter;
use super::link::Link;
use super::link_table::LinkTable;

/// A worker's messages to one node in the current turn. They are encoded without the link's lock.
struct Destination {
    link: Arc<Mutex<Link>>,
    frames: FrameWriter,
    /// Whether the node is in [`TcpPeerSender::pending_nodes`].
    is_pending: bool,
    carries_entries: bool,
    message_count: u32,
}

/// Connects on demand, and sends each peer's messages with at most one write per flush. Requires a `LocalSet`.
pub(crate) struct TcpPeerSender {
    table: Arc<LinkTable>,
    pub worker: u8,
    destinations: FxHashMap<NodeId, Destination>,
    /// The nodes for which this worker has messages since its last flush.
    pending_nodes: Vec<NodeId>,
}

impl TcpPeerSender {
    pub fn new(table: Arc<LinkTable>) -> Self {
        Self { table, worker: 0, destinations: FxHashMap::default(), pending_nodes: Vec::new() }
    }

    #[cfg(test)]
    pub fn is_connected(&self, node: NodeId) -> bool {
        self.destinations.get(&node).is_some_and(|destination| destination.link.lock().is_connected())
    }
}

impl Outbox for TcpPeerSender {
    fn send(&mut self, node: NodeId, message: Message) {
        let destination = self.destinations.entry(node).or_insert_with(|| Destination {
            link: self.table.open_link(node),
            frames: FrameWriter::default(),
            is_pending: false,
            carries_entries: false,
            message_count: 0,
        });
        destination.carries_entries |= matches!(message, Message::Raft { .. });
        destination.message_count += 1;
        if destination.frames.get_queued_byte_count() == 0 {
            destination.frames.push_value(&self.worker);
        }
        destination.frames.push_value(&message);
        if !destination.frames.get_unsent_bytes().is_empty() {
            destination.link.lock().add_frames(&mut destination.frames, self.table.config.max_queued_bytes);
        }
        if !std::mem::replace(&mut destination.is_pending, true) {
            self.pending_nodes.push(node);
        }
    }
}

impl PeerSender for TcpPeerSender {
    fn flush(&mut self) {
        let config = &self.table.config;
        // The total can exceed its limit only if some queue exceeds an equal share.
        let share_bytes = 2 * config.max_queued_bytes / self.destinations.len().max(1);
        let mut is_share_exceeded = false;
        for node in self.pending_nodes.drain(..) {
            let destination = self.destinations.get_mut(&node).expect("destinations are never removed");
            destination.is_pending = false;
            let mut link = destination.link.lock();
            if destination.frames.get_queued_byte_count() > 0 {
                link.add_frames(&mut destination.frames, config.max_queued_bytes);
            }
            link.message_count += std::mem::take(&mut destination.message_count);
            link.carries_entries |= destination.carries_entries;
            is_share_exceeded |= link.get_queued_byte_count() > share_bytes;
            if !std::mem::replace(&mut link.is_write_scheduled, true) {
                drop(link);
                self.table.schedule_write(destination.link.clone());
            }
        }
        if is_share_exceeded {
            self.table.limit_total_bytes();
        }
    }
}
