//! The stream semantics without rows, caches, segments or bounds.

use std::collections::BTreeMap;

use tailwater_streams::{Applied, Command, GroupTime, LogRecord, ReadPlan};
use tailwater_types::StreamOffset;
use tailwater_types::*;

use crate::replica::ApplyResult;

pub struct ModelStream {
    pub info: StreamInfo,
    pub data: Vec<u8>,
    /// Each producer's epoch and the end offset of each of its sequence numbers.
    pub producers: BTreeMap<ShortString, (u64, Vec<StreamOffset>)>,
    /// The end offset of each stored tuple, also of ended epochs.
    tuple_ends: BTreeMap<(ShortString, u64, u64), StreamOffset>,
    stream_sequence: Option<Bytes>,
    last_append_time: UnixMillis,
    last_renewal_time: UnixMillis,
}

impl ModelStream {
    fn build_token(&self, offset: StreamOffset) -> OffsetToken {
        OffsetToken { stream_id: self.info.stream_id, offset }
    }

    fn is_expired(&self, time: GroupTime, retention_ms: Option<u64>) -> bool {
        match self.info.expiry {
            Expiry::Retention => {
                retention_ms.is_some_and(|ms| time.get_timer_bounds().earliest >= self.last_append_time + ms)
            }
            Expiry::IdleSeconds(seconds) => {
                time.get_timer_bounds().earliest >= self.last_renewal_time + seconds * 1100
            }
            Expiry::At(deadline) => time.wall.earliest >= deadline,
        }
    }

    /// Renews `Stream-TTL` for a request that appends nothing, unless a whole TTL remains.
    fn renew_ttl(&mut self, time: GroupTime) {
        let latest_time = time.get_timer_bounds().get_latest();
        if let Expiry::IdleSeconds(seconds) = self.info.expiry
            && self.last_renewal_time + seconds * 100 < latest_time
        {
            self.last_renewal_time = latest_time;
        }
    }

    fn check_token(&self, token: OffsetToken) -> Result<StreamOffset, StreamError> {
        if ![StreamId(0), self.info.stream_id].contains(&token.stream_id) {
            return Err(StreamError::IncarnationMismatch);
        }
        if token.offset > self.info.tail_offset {
            return Err(StreamError::OffsetBeyondTail(self.build_token(self.info.tail_offset)));
        }
        Ok(token.offset)
    }

    fn build_acknowledgement(&self, append: &Append, offset: StreamOffset) -> Acknowledgement {
        let producer = append.producer.as_ref().map(|tuple| {
            let (epoch, receipts) = &self.producers[&tuple.id];
            ProducerPosition { epoch: *epoch, sequence: receipts.len() as u64 - 1 }
        });
        Acknowledgement { end: self.build_token(offset), close_reason: self.info.close_reason, producer }
    }

    fn apply_append(
        &mut self,
        append: &Append,
        has_condition: bool,
        time: GroupTime,
        event: &mut Event,
    ) -> Result<Outcome, StreamError> {
        let offset = self.info.tail_offset;
        let mut sequence_error = None;
        if let Some(tuple) = &append.producer {
            sequence_error = match self.producers.get(&tuple.id) {
                Some(&(current_epoch, _)) if tuple.epoch < current_epoch => {
                    let end = self.tuple_ends.get(&(tuple.id.clone(), tuple.epoch, tuple.sequence));
                    let original_end = end.filter(|_| has_condition).map(|&end| self.build_token(end));
                    return Err(StreamError::StaleEpoch { current_epoch, original_end });
                }
                Some((epoch, receipts)) if tuple.epoch == *epoch => {
                    if let Some(&end_offset) = receipts.get(tuple.sequence as usize) {
                        let is_last = tuple.sequence as usize == receipts.len() - 1 && end_offset == offset;
                        let acknowledgement = self.build_acknowledgement(append, end_offset);
                        return match acknowledgement.close_reason {
                            Some(reason) if append.close.is_some() && !is_last => {
                                Err(StreamError::Closed { end: self.build_token(offset), reason })
                            }
                            _ => Ok(Outcome::Duplicate(acknowledgement)),
                        };
                    }
                    let expected_sequence = receipts.len() as u64;
                    (tuple.sequence > expected_sequence)
                        .then_some(StreamError::SequenceGap { expected_sequence })
                }
                Some(_) => (tuple.sequence > 0).then_some(StreamError::EpochMustStartAtZero),
                None => (tuple.sequence > 0).then_some(StreamError::SequenceGap { expected_sequence: 0 }),
            };
        }
        if let Some(reason) = self.info.close_reason {
            return match append.producer.is_none() && append.data.is_empty() {
                true => Ok(Outcome::Appended(self.build_acknowledgement(append, offset))),
                false => Err(StreamError::Closed { end: self.build_token(offset), reason }),
            };
        }
        if !append.data.is_empty() && append.media_type != Some(MediaType::parse(&self.info.content_type)) {
            return Err(StreamError::MediaTypeMismatch);
        }
        sequence_error.map_or(Ok(()), Err)?;
        if append.stream_sequence.is_some() && append.stream_sequence <= self.stream_sequence {
            return Err(StreamError::StreamSequenceRegression);
        }
        self.store_append(append, time);
        let data = append.data.clone();
        *event =
            Some((self.info.stream_id, TailEvent::Appended { offset, data, close_reason: append.close }));
        Ok(Outcome::Appended(self.build_acknowledgement(append, self.info.tail_offset)))
    }

    fn store_append(&mut self, append: &Append, time: GroupTime) {
        self.data.extend_from_slice(&append.data);
        self.info.tail_offset = StreamOffset(self.data.len() as u64);
        self.info.close_reason = append.close;
        self.stream_sequence = append.stream_sequence.clone().or(self.stream_sequence.take());
        self.last_append_time = self.last_append_time.max(time.get_timer_bounds().get_latest());
        self.last_renewal_time = self.last_renewal_time.max(time.get_timer_bounds().get_latest());
        if let Some(tuple) = &append.producer {
            let (epoch, receipts) = self.producers.entry(tuple.id.clone()).or_default();
            *epoch = tuple.epoch;
            receipts.truncate(tuple.sequence as usize);
            receipts.push(self.info.tail_offset);
            self.tuple_ends.insert((tuple.id.clone(), tuple.epoch, tuple.sequence), self.info.tail_offset);
        }
    }
}

type Event = Option<(StreamId, TailEvent)>;

#[derive(Default)]
pub struct Model {
    pub streams: BTreeMap<StreamName, ModelStream>,
    pub last_stream_id: u64,
    outcomes: BTreeMap<(u64, u64), Outcome>,
    low_waters: BTreeMap<u64, u64>,
}

impl Model {
    /// Returns `None` for the commands that change no stream.
    pub fn apply_record(&mut self, record: &LogRecord) -> Option<Applied<ApplyResult>> {
        let (time, mut event) = (record.time, None);
        let result = match &record.command {
            Command::Stream(command) => ApplyResult::Outcome(self.apply_command(command, time, &mut event)),
            Command::Renew { name } => {
                event = self.remove_if_expired(name, time, None);
                let stream = self.streams.get_mut(name);
                let is_accepted = stream.is_some();
                if let Some(stream) = stream {
                    stream.last_renewal_time =
                        stream.last_renewal_time.max(time.get_timer_bounds().get_latest());
                }
                ApplyResult::Maintenance { is_accepted }
            }
            Command::Expire { name, retention_ms } => {
                event = self.remove_if_expired(name, time, *retention_ms);
                ApplyResult::Maintenance { is_accepted: event.is_some() }
            }
            _ => return None,
        };
        Some(Applied { result, event })
    }

    pub fn read_page(&self, request: &ReadRequest, time: GroupTime) -> ReadPlan {
        let Some(stream) = self.streams.get(&request.name) else {
            return ReadPlan::Ready(Err(StreamError::NotFound));
        };
        if stream.is_expired(time, None) {
            return ReadPlan::Propose(Command::Expire { name: request.name.clone(), retention_ms: None });
        }
        let offset = match request.start {
            ReadStart::Beginning => Ok(stream.info.start_offset),
            ReadStart::Tail => Ok(stream.info.tail_offset),
            ReadStart::At(token) | ReadStart::Pinned(token) => stream.check_token(token),
        };
        ReadPlan::Ready(offset.and_then(|offset| {
            if offset < stream.info.start_offset {
                return Err(StreamError::OffsetTrimmed(stream.build_token(stream.info.start_offset)));
            }
            let data =
                stream.data[offset.0 as usize..].iter().take(request.max_bytes as usize).copied().collect();
            Ok(ReadPage { info: stream.info.clone(), offset, data })
        }))
    }

    fn remove_if_expired(&mut self, name: &StreamName, time: GroupTime, retention_ms: Option<u64>) -> Event {
        let is_expired = self.streams.get(name)?.is_expired(time, retention_ms);
        is_expired.then(|| (self.streams.remove(name).unwrap().info.stream_id, TailEvent::Deleted))
    }

    fn apply_command(&mut self, command: &StreamCommand, time: GroupTime, event: &mut Event) -> Outcome {
        if let Some(tag) = command.session {
            let low_water = self.low_waters.entry(tag.session_id).or_default();
            *low_water = tag.low_water.max(*low_water);
            if tag.sequence < *low_water {
                return Outcome::Rejected(StreamError::SessionExpired);
            }
            if let Some(outcome) = self.outcomes.get(&(tag.session_id, tag.sequence)) {
                return outcome.clone();
            }
        }
        *event = self.remove_if_expired(&command.name, time, None);
        let outcome = self.apply_operation(command, time, event).unwrap_or_else(Outcome::Rejected);
        // Either all writes of a log have a condition, which selects the rules of version 3, or none has.
        if command.condition.is_some()
            && matches!(outcome, Outcome::Exists(_) | Outcome::Duplicate(_) | Outcome::Trimmed(_))
        {
            self.streams.get_mut(&command.name).unwrap().renew_ttl(time);
        }
        let is_recorded =
            command.operation.get_producer().is_none() || matches!(outcome, Outcome::Appended(_));
        let session = command.session.filter(|_| is_recorded);
        self.outcomes.extend(session.map(|tag| ((tag.session_id, tag.sequence), outcome.clone())));
        outcome
    }

    fn apply_operation(
        &mut self,
        command: &StreamCommand,
        time: GroupTime,
        event: &mut Event,
    ) -> Result<Outcome, StreamError> {
        let Some(stream) = self.streams.get_mut(&command.name) else {
            let Operation::Create(create) = &command.operation else { return Err(StreamError::NotFound) };
            return Ok(Outcome::Created(self.create_stream(&command.name, create, time)));
        };
        match &command.operation {
            Operation::Create(create) => {
                let info = stream.info.clone();
                let requested =
                    (MediaType::parse(&create.content_type), create.expiry, create.close.is_some());
                let actual = (MediaType::parse(&info.content_type), info.expiry, info.close_reason.is_some());
                if requested == actual {
                    Ok(Outcome::Exists(info))
                } else {
                    Err(StreamError::ConfigurationMismatch)
                }
            }
            Operation::Append(append) => {
                stream.apply_append(append, command.condition.is_some(), time, event)
            }
            Operation::Trim(token) => {
                stream.info.start_offset = stream.info.start_offset.max(stream.check_token(*token)?);
                Ok(Outcome::Trimmed(stream.info.clone()))
            }
            Operation::Fork(_)
            | Operation::CheckTimer
            | Operation::Feed(_)
            | Operation::Conditional(..)
            | Operation::FenceProducer(_)
            | Operation::Barrier(_)
            | Operation::UpdateMetadata(_)
            | Operation::UpdateMetadataOnce(..)
            | Operation::ClaimEpoch(..)
            | Operation::ProducerKeepAlive(_) => {
                unreachable!("the model has no forks or timers")
            }
            Operation::Delete => {
                *event = Some((stream.info.stream_id, TailEvent::Deleted));
                self.streams.remove(&command.name);
                Ok(Outcome::Deleted)
            }
        }
    }

    fn create_stream(&mut self, name: &StreamName, create: &Create, time: GroupTime) -> StreamInfo {
        self.last_stream_id += 1;
        let info = StreamInfo {
            writer_timeout_seconds: None,
            lineage: tailwater_types::Lineage::EMPTY,
            stream_id: StreamId(self.last_stream_id),
            content_type: create.content_type.clone(),
            start_offset: StreamOffset::ZERO,
            tail_offset: StreamOffset(create.data.len() as u64),
            close_reason: create.close,
            expiry: create.expiry,
        };
        let stream = ModelStream {
            info: info.clone(),
            data: create.data.to_vec(),
            producers: BTreeMap::new(),
            tuple_ends: BTreeMap::new(),
            stream_sequence: None,
            last_append_time: time.get_timer_bounds().get_latest(),
            last_renewal_time: time.get_timer_bounds().get_latest(),
        };
        self.streams.insert(name.clone(), stream);
        info
    }
}
