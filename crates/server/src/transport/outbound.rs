//! One worker's outgoing messages.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::Serialize;
use tailwater_node::PeerSender;
use tailwater_types::{BorrowedAppend, GroupId, LossRate, Message, NodeId, Outbox};

use super::frame::FrameWriter;
use super::link_queue::LinkQueue;
use super::link_table::LinkTable;

/// A worker's messages to one node in the current turn. They are encoded without a lock.
struct Destination {
    queue: Arc<LinkQueue>,
    frames: FrameWriter,
    message_count: u32,
    carries_entries: bool,
}

impl Destination {
    fn hand_over_frames(&mut self, table: &LinkTable) {
        let message_count = std::mem::take(&mut self.message_count);
        if message_count > 0 && self.queue.add_frames(&mut self.frames, message_count, self.carries_entries) {
            table.schedule_write(self.queue.clone());
        }
    }
}

/// Connects on demand, and leaves messages that are not due to [`LinkTable::write_due_links`]. Requires a `LocalSet`.
pub(crate) struct TcpPeerSender {
    table: Arc<LinkTable>,
    destinations: FxHashMap<NodeId, Destination>,
    /// The nodes for which this worker has messages since its last flush.
    pending_nodes: Vec<NodeId>,
}

impl TcpPeerSender {
    pub fn new(table: Arc<LinkTable>) -> Self {
        Self { table, destinations: FxHashMap::default(), pending_nodes: Vec::new() }
    }

    #[cfg(test)]
    pub fn is_connected(&self, node: NodeId) -> bool {
        self.destinations.get(&node).is_some_and(|destination| destination.queue.link.lock().is_connected())
    }

    #[inline]
    fn push_message(&mut self, node: NodeId, message: &impl Serialize, is_raft_message: bool) {
        let destination = self.destinations.entry(node).or_insert_with(|| Destination {
            queue: self.table.open_link(node),
            frames: FrameWriter::default(),
            message_count: 0,
            carries_entries: false,
        });
        destination.carries_entries |= is_raft_message;
        destination.frames.push_value(message);
        destination.message_count += 1;
        if !destination.frames.get_unsent_bytes().is_empty() {
            destination.hand_over_frames(&self.table);
            self.table.write_due_links();
        } else if destination.message_count == 1 {
            self.pending_nodes.push(node);
        }
    }
}

impl Outbox for TcpPeerSender {
    fn send(&mut self, node: NodeId, message: Message) {
        self.push_message(node, &message, matches!(message, Message::Raft { .. }));
    }

    fn send_append(&mut self, node: NodeId, group: GroupId, append: BorrowedAppend<'_>) {
        self.push_message(node, &append.into_encodable(group), true);
    }
}

impl PeerSender for TcpPeerSender {
    fn get_loss_rate(&self, node: NodeId) -> LossRate {
        self.destinations.get(&node).map(|destination| destination.queue.get_loss_rate()).unwrap_or_default()
    }

    fn get_queued_bytes(&self, node: NodeId) -> usize {
        self.destinations
            .get(&node)
            .map_or(0, |destination| destination.queue.link.lock().get_queued_byte_count())
    }

    fn flush(&mut self) {
        if self.pending_nodes.is_empty() {
            return;
        }
        for node in self.pending_nodes.drain(..) {
            self.destinations
                .get_mut(&node)
                .expect("destinations are never removed")
                .hand_over_frames(&self.table);
        }
        self.table.write_due_links();
    }
}
