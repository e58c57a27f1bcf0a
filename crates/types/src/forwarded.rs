//! Messages that pass through a third node.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{NodeId, RunId, WorkerIndex};

/// A message's index in the traffic from one worker to one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequencePosition {
    /// The sender's process run.
    pub run_id: RunId,
    /// Increases with each change of path.
    pub session: u64,
    /// Counts the messages of the session.
    pub sequence: u64,
}

impl SequencePosition {
    /// Returns this position, and advances it.
    pub fn take_next(&mut self) -> Self {
        std::mem::replace(self, Self { sequence: self.sequence.wrapping_add(1), ..*self })
    }

    /// Advances this expected position past the `received` one. Returns whether they differed, or `None` for a message
    /// that a later one has overtaken.
    pub fn advance_past(&mut self, received: Self) -> Option<bool> {
        if self.run_id == received.run_id
            && (received.session, received.sequence) < (self.session, self.sequence)
        {
            return None;
        }
        let has_gap = std::mem::replace(self, received) != received;
        self.take_next();
        Some(has_gap)
    }
}

/// The content of a [`ForwardedMessage`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForwardedContent {
    /// An encoded [`crate::Message`]. If empty, it only reveals a change of path.
    Numbered(SequencePosition, Bytes),
    /// An encoded message for which [`crate::Message::is_repeated_report`] holds. It overtakes large ones.
    Report(Bytes),
    /// The forwarder has had a link reset for the source.
    LinkReset,
}

/// A message on either hop of its way through a forwarder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedMessage {
    /// The first node.
    pub source: NodeId,
    /// The last node.
    pub destination: NodeId,
    /// The source's worker. Each node uses the worker with this index modulo its worker count.
    pub worker: WorkerIndex,
    /// See [`ForwardedContent`].
    pub content: ForwardedContent,
}
