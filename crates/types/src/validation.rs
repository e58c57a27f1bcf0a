//! The ranges that every correct node keeps to in its messages.
//!
//! Decoding accepts any number and any text. Receivers add to numbers and build row keys from text, so
//! a message that is out of range is dropped. This does not detect a message that
//! is in range and false: nodes are trusted not to lie.

use crate::limits::*;
use crate::*;

impl Message {
    /// Returns whether every field is in the range that a correct node sends.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Raft { message, .. } => is_raft_message_valid(message),
            Self::Request { worker, request, .. } => is_worker(*worker) && is_request_valid(request),
            Self::Reply { worker, reply, .. } => is_worker(*worker) && is_reply_valid(reply),
            Self::Push { event: TailEvent::Appended { offset, .. }, .. } => offset.0 <= MAX_TOKEN_NUMBER,
            Self::Unsubscribe { worker, .. } | Self::Ping { worker } | Self::Pong { worker, .. } => {
                is_worker(*worker)
            }
            Self::OfferWrite(offer) => {
                is_worker(offer.attempt.worker) && offer.byte_count as usize <= MAX_MESSAGE_BYTES
            }
            Self::Heartbeat(heartbeat) => {
                heartbeat.worker < heartbeat.worker_count
                    && usize::from(heartbeat.worker_count) <= MAX_WORKER_COUNT
                    && is_counter(heartbeat.wall_time.0)
            }
            Self::LeaderHint(hint) => is_counter(hint.term.0),
            Self::DelayProbe(probe) => is_worker(probe.worker),
            Self::DelayProbeAnswer(answer) => {
                is_worker(answer.probe.worker)
                    && is_counter(answer.probe.time_ms)
                    && answer.worker < answer.worker_count
            }
            Self::Forwarded(message) => is_worker(message.worker) && message.source != message.destination,
            _ => true,
        }
    }
}

/// Terms, indexes, sequence numbers and times stay far from overflow.
fn is_counter(number: u64) -> bool {
    number < 1 << 62
}

fn is_worker(worker: WorkerIndex) -> bool {
    usize::from(worker) < MAX_WORKER_COUNT
}

fn is_name_valid(name: &StreamName) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.as_str().len())
}

fn is_raft_message_valid(message: &RaftMessage) -> bool {
    is_counter(message.term.0)
        && match &message.body {
            RaftBody::Append { previous, entries, .. } => {
                let terms = entries.iter().map(|entry| entry.term);
                let has_voter = |entry: &Entry| match &entry.payload {
                    Payload::Membership(membership) => !membership.voters.is_empty(),
                    Payload::Command(..) | Payload::Empty | Payload::Generations(_) => true,
                };
                is_counter(previous.index.0)
                    && [previous.term].into_iter().chain(terms).chain([message.term]).is_sorted()
                    && entries.iter().all(has_voter)
            }
            RaftBody::AppendResponse { index, rejected_index, .. } => {
                is_counter(index.0) && rejected_index.is_none_or(|index| is_counter(index.0))
            }
            RaftBody::ReadIndexResponse { index, time, .. } => {
                let service_time = time.service.unwrap_or_default();
                [index.0, time.wall.earliest.0, time.wall.spread_ms, service_time.0, time.service_spread_ms]
                    .into_iter()
                    .all(is_counter)
            }
            RaftBody::Verify { index, .. }
            | RaftBody::SnapshotRequired { index }
            | RaftBody::Removed { index }
            | RaftBody::Corrupt { index }
            | RaftBody::Unreadable { index } => is_counter(index.0),
            _ => true,
        }
}

fn is_request_valid(request: &Request) -> bool {
    match request {
        Request::Write(command) => {
            is_name_valid(&command.name)
                && command.session.is_none_or(|session| is_counter(session.sequence))
                && is_operation_valid(&command.operation)
        }
        Request::Read(read) | Request::ReplicaRead(read) => is_name_valid(&read.name),
        Request::Query(_) => true,
    }
}

fn is_operation_valid(operation: &Operation) -> bool {
    let is_producer_valid =
        |id: &str, number: u64| id.len() <= MAX_HEADER_VALUE_BYTES && number <= MAX_PRODUCER_NUMBER;
    if let Some((id, epoch)) = operation.get_producer_epoch() {
        return is_producer_valid(id, epoch);
    }
    if let Operation::Feed(step) = operation {
        return step.get_byte_count() <= MAX_APPEND_BYTES
            && step.get_feeds().iter().all(|feed| feed.config.is_well_formed());
    }
    if let Operation::UpdateMetadata(update) | Operation::UpdateMetadataOnce(update, _) = operation {
        return update.attributes.as_ref().is_none_or(|text| text.len() <= MAX_ATTRIBUTE_BYTES);
    }
    let is_tuple_valid =
        |tuple: &ProducerTuple| is_producer_valid(&tuple.id, tuple.epoch.max(tuple.sequence));
    operation.get_byte_count() <= MAX_APPEND_BYTES && operation.get_producer().is_none_or(is_tuple_valid)
}

fn is_reply_valid(reply: &Reply) -> bool {
    match reply {
        Reply::ColdPage { page_bytes } => *page_bytes > 0,
        Reply::Read(Ok(page)) => page.offset.max(page.info.tail_offset).0 <= MAX_TOKEN_NUMBER,
        _ => true,
    }
}
