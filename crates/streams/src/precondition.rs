//! Conditional operations. The check and the change are one log entry, so nothing comes between them.

use tailwater_types::{
    BarrierIndex, Mutation, Outcome, Precondition, ProducerTuple, StreamError, StreamVersion,
};

use crate::command::WriteResult;
use crate::rows::{Producer, StreamRow};
use crate::transition::Transition;

impl Transition<'_> {
    #[cold]
    pub fn apply_conditional_operation(
        &mut self,
        row: &mut Option<StreamRow>,
        spilled_producer: Option<&mut Option<Producer>>,
        precondition: &Precondition,
        mutation: &Mutation,
        barrier_index: Option<BarrierIndex>,
    ) -> WriteResult {
        self.remove_if_expired(row, None);
        let is_allowed = match row.as_ref().filter(|stream| stream.check_visibility().is_ok()) {
            // An append or a deletion reports the missing stream instead (RFC 9110, section 13.2.1).
            None => !matches!(mutation, Mutation::Create(_)) || precondition.accepts_version(None),
            Some(stream) => {
                // A stored append has changed the version itself, and its retry gets the original offset.
                let is_retry = |tuple: &ProducerTuple| {
                    let producer = stream.find_producer(spilled_producer.as_deref(), &tuple.id);
                    producer.is_some_and(|producer| producer.has_passed_tuple(tuple))
                };
                precondition.accepts_version(Some(get_version(stream)))
                    || matches!(mutation, Mutation::Append(append) if append.producer.as_ref().is_some_and(is_retry))
            }
        };
        if !is_allowed {
            return WriteResult::Outcome(Outcome::Rejected(StreamError::PreconditionFailed));
        }
        match mutation {
            Mutation::Create(create) => self.apply_create(row, create).into(),
            Mutation::Append(append) => self.apply_append(row, spilled_producer, append, barrier_index),
            Mutation::Delete => self.apply_delete(row).into(),
        }
    }
}

fn get_version(stream: &StreamRow) -> StreamVersion {
    let is_closed = stream.lifecycle.close_reason.is_some();
    StreamVersion { stream_id: stream.stream_id, tail_offset: stream.tail_offset, is_closed }
}
