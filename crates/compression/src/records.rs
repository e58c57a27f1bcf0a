//! Splits encoded messages into records.
//!
//! Every split is lossless, and the receiver does not repeat it. A wrong assumption about an encoding therefore costs
//! only bytes, and a release can change this file without changing the protocol.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;
use serde::Deserialize;
use tailwater_types::{
    Append, CloseReason, CommandTags, Entry, GroupId, LogIndex, LogPosition, Message, NodeId, QuorumTime,
    RequestContext, SequencePosition, StreamId, StreamOffset, Term, WorkerIndex, WorkerSet, codec,
};

/// The indexes of enum variants.
mod variant {
    pub const MESSAGE_RAFT: u8 = 0;
    pub const MESSAGE_REQUEST: u8 = 1;
    pub const MESSAGE_PUSH: u8 = 3;
    pub const MESSAGE_FORWARDED: u8 = 13;
    pub const CONTENT_NUMBERED: u8 = 0;
    pub const RAFT_APPEND: u8 = 0;
    pub const PAYLOAD_COMMAND: u8 = 0;
    pub const COMMAND_STREAM: u8 = 0;
    pub const REQUEST_WRITE: u8 = 0;
    pub const OPERATION_APPEND: u8 = 1;
    pub const EVENT_APPENDED: u8 = 0;
}

/// Consecutive bytes of a message.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub bytes: &'a [u8],
    /// Equal for records that differ only in their numbers and their body.
    pub key: u64,
    /// The part of `bytes` that holds stream data, if any. Its length precedes it.
    pub body: Option<&'a [u8]>,
}

/// The bytes that are not yet part of a record.
struct Splitter<'a, F> {
    remainder: &'a [u8],
    accept_record: F,
}

/// Passes records whose concatenation is `messages` to `accept_record`.
pub(crate) fn split_messages<'a>(messages: &'a [u8], accept_record: impl FnMut(Record<'a>)) {
    let mut splitter = Splitter { remainder: messages, accept_record };
    while !splitter.remainder.is_empty() {
        if splitter.split_message().is_none() {
            return splitter.end_record(&[], (), None);
        }
    }
}

#[inline]
fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    codec::decode_next(input).ok()
}

/// Takes a `StreamCommand` that appends. Returns the hash of its name and producer ID, and its data.
#[inline]
fn take_append<'a>(input: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (name, _, variant::OPERATION_APPEND) = take_value::<(&[u8], CommandTags, u8)>(input)? else {
        return None;
    };
    let append: Append<&[u8]> = take_value(input)?;
    Some((FxBuildHasher.hash_one((name, append.producer.as_ref().map(|tuple| &*tuple.id))), append.data))
}

impl<'a, F: FnMut(Record<'a>)> Splitter<'a, F> {
    /// Ends a record where `remainder` begins.
    #[inline]
    fn end_record(&mut self, remainder: &'a [u8], key: impl Hash, body: Option<&'a [u8]>) {
        let bytes = &self.remainder[..self.remainder.len() - remainder.len()];
        self.remainder = remainder;
        (self.accept_record)(Record { bytes, key: FxBuildHasher.hash_one(key), body });
    }

    /// Returns `None` if the end of the message is unknown.
    fn split_message(&mut self) -> Option<()> {
        let (&message_variant, mut input) = self.remainder.split_first()?;
        let mut key = (message_variant, GroupId(0), 0);
        match message_variant {
            variant::MESSAGE_RAFT => {
                let (group, _, body_variant) = take_value::<(GroupId, Term, u8)>(&mut input)?;
                key = (message_variant, group, body_variant);
                if body_variant == variant::RAFT_APPEND {
                    let (.., entry_count) =
                        take_value::<(LogPosition, LogIndex, LogIndex, u64, usize)>(&mut input)?;
                    self.end_record(input, key, None);
                    return (0..entry_count).try_for_each(|_| self.split_entry());
                }
            }
            variant::MESSAGE_REQUEST => {
                if let (.., variant::REQUEST_WRITE) =
                    take_value::<(GroupId, WorkerIndex, u64, RequestContext, u8)>(&mut input)?
                    && let Some((producer_key, data)) = take_append(&mut input)
                {
                    self.end_record(input, (message_variant, producer_key), Some(data));
                    return Some(());
                }
            }
            variant::MESSAGE_PUSH => {
                if let (_, group, stream_id, variant::EVENT_APPENDED) =
                    take_value::<(WorkerSet, GroupId, StreamId, u8)>(&mut input)?
                {
                    let (_, data, _) = take_value::<(StreamOffset, &[u8], Option<CloseReason>)>(&mut input)?;
                    self.end_record(input, (message_variant, group, stream_id), Some(data));
                    return Some(());
                }
            }
            variant::MESSAGE_FORWARDED => {
                if let (path, variant::CONTENT_NUMBERED) =
                    take_value::<((NodeId, NodeId, WorkerIndex), u8)>(&mut input)?
                {
                    // The content follows its length, and so is split like the next message.
                    take_value::<(SequencePosition, usize)>(&mut input)?;
                    self.end_record(input, (message_variant, path), None);
                    return Some(());
                }
            }
            _ => {}
        }
        let mut input = self.remainder;
        take_value::<Message>(&mut input)?;
        self.end_record(input, key, None);
        Some(())
    }

    fn split_entry(&mut self) -> Option<()> {
        let mut input = self.remainder;
        let (_, variant::PAYLOAD_COMMAND) = take_value::<(Term, u8)>(&mut input)? else {
            input = self.remainder;
            take_value::<Entry>(&mut input)?;
            self.end_record(input, (), None);
            return Some(());
        };
        let mut command: &[u8] = take_value(&mut input)?;
        let command_variant = take_value::<(QuorumTime, u8)>(&mut command).map(|(_, variant)| variant);
        match command_variant
            .filter(|&variant| variant == variant::COMMAND_STREAM)
            .and_then(|_| take_append(&mut command))
        {
            Some((producer_key, data)) => self.end_record(input, producer_key, Some(data)),
            None => self.end_record(input, (u64::MAX, command_variant), None),
        }
        Some(())
    }
}
