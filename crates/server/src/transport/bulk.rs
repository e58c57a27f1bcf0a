//! Decides which messages take a link's *bulk queue*, whose bytes are interleaved with the other messages.
//!
//! A large message takes it, and so does a message that must not overtake one in it. See [`tailwater_types::Message`].

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tailwater_types::OrderingKey;

/// A larger message is bulk.
pub(super) const MAX_ORDINARY_MESSAGE_BYTES: usize = 32 << 10;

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
