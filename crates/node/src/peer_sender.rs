//! What a worker needs from the host's transport.

use tailwater_types::{LossRate, Message, NodeId, Outbox};

/// How a transport may reorder a [`Message::Relay`], whose content it does not know.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RelayedOrder {
    /// It keeps its order among its worker's other such messages. If it is large, all others may overtake it.
    Numbered,
    /// It should overtake all others.
    Urgent,
}

/// One worker's transport to other nodes.
pub trait PeerSender: Outbox {
    /// Starts sending the queued messages, without blocking.
    fn flush(&mut self);

    /// Like [`Outbox::send`], for a message on its way through a relay.
    fn send_relayed(&mut self, destination: NodeId, message: Message, _order: RelayedOrder) {
        self.send(destination, message);
    }

    /// Returns the recent packet loss on the way to `node`, if the transport can tell.
    fn get_loss_rate(&self, _node: NodeId) -> LossRate {
        LossRate::default()
    }

    /// Returns the size of the flushed messages to `node` that still wait in this process.
    fn get_queued_bytes(&self, _node: NodeId) -> usize {
        0
    }
}
