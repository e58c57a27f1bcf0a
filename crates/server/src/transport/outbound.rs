//! One worker's outgoing messages, and the times at which they are written.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tailwater_node::PeerSender;
use tailwater_types::{Message, NodeId, Outbox};

use super::frame::FrameWriter;
use super::link::{Link, LinkTable};
use crate::pacing::WriteSchedule;

/// A queue of this size is written at once, because waiting would not save a packet.
const MAX_DEFERRED_BYTES: usize = 64 << 10;

/// A worker's messages to one node in the current turn. They are encoded without the link's lock.
struct Destination {
    link: Arc<Mutex<Link>>,
    frames: FrameWriter,
    /// Whether the node is in [`TcpPeerSender::pending_nodes`].
    is_pending: bool,
}

/// Connects on demand, and sends each peer's messages with at most one write per flush. Requires a `LocalSet`.
pub(crate) struct TcpPeerSender {
    table: Arc<LinkTable>,
    schedule: Rc<WriteSchedule>,
    destinations: FxHashMap<NodeId, Destination>,
    /// The nodes for which this worker has messages that no worker has started to write.
    pending_nodes: Vec<NodeId>,
}

impl TcpPeerSender {
    pub fn new(table: Arc<LinkTable>, schedule: Rc<WriteSchedule>) -> Self {
        Self { table, schedule, destinations: FxHashMap::default(), pending_nodes: Vec::new() }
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
        });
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
        let (config, now, interval) = (&self.table.config, Instant::now(), self.schedule.interval.get());
        // The total can exceed its limit only if some queue exceeds an equal share.
        let share_bytes = 2 * config.max_queued_bytes / self.destinations.len().max(1);
        let mut is_share_exceeded = false;
        self.pending_nodes.retain(|node| {
            let destination = self.destinations.get_mut(node).expect("destinations are never removed");
            let mut link = destination.link.lock();
            if destination.frames.get_queued_byte_count() > 0 {
                link.add_frames(&mut destination.frames, config.max_queued_bytes);
            }
            // Another worker may have written after `now`, which gives an elapsed time of zero.
            let is_due = link.last_write_time.is_none_or(|time| now.duration_since(time) >= interval);
            if link.has_new_frames && (is_due || link.get_queued_byte_count() >= MAX_DEFERRED_BYTES) {
                link.start_write(now, &config.metrics);
            }
            is_share_exceeded |= link.get_queued_byte_count() > share_bytes;
            destination.is_pending = link.has_new_frames;
            destination.is_pending
        });
        self.schedule.has_deferred_write.set(!self.pending_nodes.is_empty());
        if is_share_exceeded {
            self.table.limit_total_bytes();
        }
    }
}
