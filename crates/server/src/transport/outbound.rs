//! One worker's outgoing messages.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::Serialize;
use tailwater_node::{PeerSender, RelayedOrder};
use tailwater_types::{
    BorrowedAppend, GroupId, LossRate, Message, NodeId, OrderingKey, Outbox, find_ordering_key,
};

use super::bulk::{BulkKeys, MAX_ORDINARY_MESSAGE_BYTES};
use super::frame::FrameWriter;
use super::link_queue::LinkQueue;
use super::link_table::LinkTable;

/// A worker's messages to one node in the current turn. They are encoded without a lock.
struct Destination {
    queue: Arc<LinkQueue>,
    frames: FrameWriter,
    message_count: u32,
    carries_entries: bool,
    bulk_keys: BulkKeys,
}

impl Destination {
    fn new(table: &Arc<LinkTable>, node: NodeId) -> Self {
        let (queue, frames, bulk_keys) = (table.open_link(node), FrameWriter::default(), BulkKeys::default());
        Self { queue, frames, message_count: 0, carries_entries: false, bulk_keys }
    }

    fn hand_over_frames(&mut self, table: &LinkTable) {
        let message_count = std::mem::take(&mut self.message_count);
        if message_count > 0 && self.queue.add_frames(&mut self.frames, message_count, self.carries_entries) {
            table.schedule_write(self.queue.clone());
        }
    }

    /// Returns the key of a message of `byte_count` bytes, if that takes the bulk queue.
    #[inline]
    fn select_bulk_key(
        queue: &LinkQueue,
        bulk_keys: &mut BulkKeys,
        byte_count: usize,
        find_key: impl FnOnce() -> Option<OrderingKey>,
    ) -> Option<OrderingKey> {
        let is_large = byte_count > MAX_ORDINARY_MESSAGE_BYTES;
        if !is_large && bulk_keys.is_empty() {
            return None;
        }
        let key = find_key().filter(|&key| is_large || bulk_keys.contains_key(key))?;
        bulk_keys.release_messages(queue.link.lock().get_bulk_start_position());
        (is_large || bulk_keys.contains_key(key)).then_some(key)
    }

    fn hand_over_bulk_message(&mut self, key: OrderingKey, mut frames: FrameWriter, table: &LinkTable) {
        // Earlier messages can have the same key.
        self.hand_over_frames(table);
        let (begins_batch, end_position) = self.queue.add_bulk_frames(&mut frames);
        self.bulk_keys.add_message(key, end_position);
        if begins_batch {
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

    fn push_urgent_message(&mut self, node: NodeId, message: &Message) {
        let destination =
            self.destinations.entry(node).or_insert_with(|| Destination::new(&self.table, node));
        if destination.queue.add_urgent_message(message) {
            self.table.schedule_write(destination.queue.clone());
            self.pending_nodes.push(node);
        }
    }

    #[inline]
    fn push_message(
        &mut self,
        node: NodeId,
        message: &impl Serialize,
        is_raft_message: bool,
        find_key: impl FnOnce() -> Option<OrderingKey>,
    ) {
        let destination =
            self.destinations.entry(node).or_insert_with(|| Destination::new(&self.table, node));
        destination.carries_entries |= is_raft_message;
        let mut bulk_message = None;
        destination.frames.push_value_or_divert(message, |bytes| {
            let key = Destination::select_bulk_key(
                &destination.queue,
                &mut destination.bulk_keys,
                bytes.len(),
                find_key,
            );
            bulk_message = key.map(|key| (key, FrameWriter::from_bytes(bytes)));
            bulk_message.is_some()
        });
        if let Some((key, frames)) = bulk_message {
            destination.hand_over_bulk_message(key, frames, &self.table);
            self.table.write_early_links();
            return;
        }
        destination.message_count += 1;
        if !destination.frames.get_unsent_bytes().is_empty() {
            destination.hand_over_frames(&self.table);
            self.table.write_early_links();
        } else if destination.message_count == 1 {
            self.pending_nodes.push(node);
        }
    }
}

impl Outbox for TcpPeerSender {
    fn send(&mut self, node: NodeId, message: Message) {
        if message.is_urgent() {
            return self.push_urgent_message(node, &message);
        }
        self.push_message(node, &message, matches!(message, Message::Raft { .. }), || {
            find_ordering_key(&message)
        });
    }

    fn send_append(&mut self, node: NodeId, group: GroupId, append: BorrowedAppend<'_>) {
        self.push_message(node, &append.into_encodable(group), true, || Some(OrderingKey::Raft(group)));
    }
}

impl PeerSender for TcpPeerSender {
    fn send_relayed(&mut self, node: NodeId, message: Message, order: RelayedOrder) {
        match order {
            RelayedOrder::Numbered => self.push_message(node, &message, false, || Some(OrderingKey::Relayed)),
            RelayedOrder::Urgent => self.push_urgent_message(node, &message),
        }
    }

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
        self.table.write_early_links();
    }
}
