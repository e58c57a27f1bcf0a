//! The content of a [`Message::Relay`]. See [`crate::relay`].

use serde::{Deserialize, Serialize};
use tailwater_types::{Bytes, Message, NodeId, SequencePosition, WorkerIndex, codec};

/// The payload of a [`Message::Relay`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Envelope {
    Direct(Body),
    /// Asks the receiver to send `body` on as [`Envelope::Forwarded`].
    Forward {
        destination: NodeId,
        body: Body,
    },
    Forwarded {
        source: NodeId,
        body: Body,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Probe,
    /// Names the relay through which the probe arrived, if any.
    Answer(Option<NodeId>),
    /// An encoded [`Message`]. If empty, it only reveals the loss of earlier ones, or a change of path.
    Data {
        position: SequencePosition,
        message: Bytes,
    },
    /// The receiver's bytes are arriving at the sender, ahead of its probes.
    Backlog,
    /// An encoded message for which [`Message::is_repeated_report`] holds.
    Report(Bytes),
}

/// Returns the final destination and the content of a message to a relay, for checks of invariants.
pub fn decode_relayed_message(message: &Message) -> Option<(NodeId, Message)> {
    let Message::Relay { payload, .. } = message else { return None };
    let Ok(Envelope::Forward { destination, body: Body::Data { message, .. } }) = codec::decode(payload)
    else {
        return None;
    };
    Some((destination, codec::decode(&message).ok()?))
}

/// Returns the message that causes an [`crate::Event::LinkBacklog`] at all workers of its receiver.
pub(crate) fn build_backlog_notice(worker: WorkerIndex) -> Message {
    Message::Relay { worker, payload: codec::encode(&Envelope::Direct(Body::Backlog)).into() }
}
