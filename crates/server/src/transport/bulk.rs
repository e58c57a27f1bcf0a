//! Decides which messages take a link's *bulk queue*, whose bytes are interleaved with the other messages.
//!
//! A large message takes it, and so does a message that must not overtake one in it. See [`tailwater_types::Message`].

use std::collections::VecDeque;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tailwater_types::{GroupId, Message, Request};

/// A larger message is bulk.
pub(super) const MAX_ORDINARY_MESSAGE_BYTES: usize = 32 << 10;

/// The messages of one worker with the same key arrive in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum OrderingKey {
    Raft(GroupId),
    Pushes(GroupId),
    /// The hash of the stream's name.
    Writes(u64),
    /// The request ID.
    Replies(u64),
    Snapshots,
}

/// Returns `None` for a message that never takes the bulk queue.
pub(super) fn find_ordering_key(message: &Message) -> Option<OrderingKey> {
    match message {
        Message::Raft { group, .. } => Some(OrderingKey::Raft(*group)),
        Message::Push { group, .. } | Message::SubscriptionsLost { group } => {
            Some(OrderingKey::Pushes(*group))
        }
        Message::Reply { request_id, .. } => Some(OrderingKey::Replies(*request_id)),
        Message::Request { request, .. } => match &**request {
            Request::Write(command) => Some(OrderingKey::Writes(FxBuildHasher.hash_one(&command.name))),
            Request::Read(_) | Request::Query(_) => None,
        },
        Message::Snapshot(_) => Some(OrderingKey::Snapshots),
        _ => None,
    }
}

/// The keys of one worker's messages in a bulk queue. A position counts all bytes that ever entered that queue.
#[derive(Default)]
pub(super) struct BulkKeys {
    /// The end of each key's last message.
    end_positions: FxHashMap<OrderingKey, u64>,
    /// In ascending order of position.
    messages: VecDeque<(u64, OrderingKey)>,
}

impl BulkKeys {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn contains_key(&self, key: OrderingKey) -> bool {
        self.end_positions.contains_key(&key)
    }

    pub fn add_message(&mut self, key: OrderingKey, end_position: u64) {
        self.end_positions.insert(key, end_position);
        self.messages.push_back((end_position, key));
    }

    /// Forgets the messages that end by `start_position`, which no later message can overtake.
    pub fn release_messages(&mut self, start_position: u64) {
        while let Some((position, key)) =
            self.messages.pop_front_if(|(position, _)| *position <= start_position)
        {
            if self.end_positions.get(&key) == Some(&position) {
                self.end_positions.remove(&key);
            }
        }
        if self.is_empty() {
            *self = Self::default();
        }
    }
}
