//! Which messages of a link keep their order. A small message can overtake a large one that has another key.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::{ForwardedContent, GroupId, Message, NodeId, Request, WorkerIndex};

/// The messages of one worker with the same key arrive in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum OrderingKey {
    /// A group's Raft messages.
    Raft(GroupId),
    /// The messages to a group's subscribers.
    Pushes(GroupId),
    /// The hash of the stream's name.
    Writes(u64),
    /// The request ID.
    Replies(u64),
    /// All snapshot transfers.
    Snapshots,
    /// The numbered messages on their way through a relay.
    Relayed,
    /// The numbered messages from one source and worker through a forwarder to one destination.
    Forwarded(NodeId, WorkerIndex, NodeId),
}

/// Returns `None` for a message that is always small, and may overtake any large one.
pub fn find_ordering_key(message: &Message) -> Option<OrderingKey> {
    match message {
        Message::Raft { group, .. } => Some(OrderingKey::Raft(*group)),
        Message::Push { group, .. } | Message::SubscriptionsLost { group } => {
            Some(OrderingKey::Pushes(*group))
        }
        Message::Reply { request_id, .. } => Some(OrderingKey::Replies(*request_id)),
        Message::Request { request, .. } => match &**request {
            Request::Write(command) => Some(OrderingKey::Writes(FxBuildHasher.hash_one(&command.name))),
            Request::Read(_) | Request::ReplicaRead(_) | Request::Query(_) => None,
        },
        Message::Snapshot(_) => Some(OrderingKey::Snapshots),
        Message::Forwarded(message) => matches!(message.content, ForwardedContent::Numbered(..))
            .then_some(OrderingKey::Forwarded(message.source, message.worker, message.destination)),
        _ => None,
    }
}
