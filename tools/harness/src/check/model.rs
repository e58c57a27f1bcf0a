//! What a stream's operations reveal: observations of its state, and the content of each incarnation.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use crate::history::{Offset, Operation, Payload, ProducerTuple, ReadMode, Request};
use crate::payload::build_payload_bytes;

/// Evidence that the stream had reached `offset` at some time between the operation's start and `time_us`.
#[derive(Clone, Copy)]
pub struct Observation<'a> {
    pub operation: &'a Operation,
    pub time_us: u64,
    pub offset: Offset,
    /// The response says that `offset` was the tail.
    pub is_tail: bool,
    pub is_closed: bool,
}

/// One payload, and every request that carried it.
pub struct Write<'a> {
    pub payload: Payload,
    pub producer: Option<ProducerTuple>,
    pub attempts: Vec<&'a Operation>,
}

impl<'a> Write<'a> {
    /// Returns the first attempt that may have stored the payload.
    pub fn find_first_unrefused_attempt(&self) -> Option<&'a Operation> {
        self.attempts.iter().copied().find(|attempt| !attempt.response.is_refusal())
    }
}

/// A successful response to an append of `payload`.
pub struct Acknowledgement<'a> {
    pub operation: &'a Operation,
    pub payload: Payload,
    /// Where the response says that the payload starts. Wraps if its offset is too small.
    pub start: u64,
    pub is_duplicate: bool,
}

/// The greatest value that was known before each time.
pub struct Watermark<T>(Vec<(u64, T)>);

impl<T: Copy> Watermark<T> {
    pub fn new<K: Ord>(values: impl Iterator<Item = (u64, T)>, get_key: impl Fn(&T) -> K) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by_key(|(time_us, _)| *time_us);
        values.dedup_by(|(_, later), (_, earlier)| get_key(later) <= get_key(earlier));
        Self(values)
    }

    pub fn get_value_before(&self, time_us: u64) -> Option<T> {
        self.0[..self.0.partition_point(|(known_us, _)| *known_us < time_us)].last().map(|(_, value)| *value)
    }

    /// `is_reached` must hold for every value above one for which it holds.
    pub fn find_first_time(&self, is_reached: impl Fn(&T) -> bool) -> Option<u64> {
        self.0.get(self.0.partition_point(|(_, value)| !is_reached(value))).map(|(time_us, _)| *time_us)
    }
}

#[derive(Default)]
pub struct Incarnation<'a> {
    pub observations: Vec<Observation<'a>>,
    pub acknowledgements: Vec<Acknowledgement<'a>>,
    /// Payload IDs by start position. If `final_length` is set, this is what the read-back found.
    /// Otherwise it is pieced together from all reads and acknowledgements, and may have gaps.
    pub layout: BTreeMap<u64, u32>,
    /// Set if a read-back reached the end of the closed stream.
    pub final_length: Option<u64>,
}

impl<'a> Incarnation<'a> {
    pub fn build_position_watermark(&self) -> Watermark<Observation<'a>> {
        let observations = self.observations.iter().map(|observation| (observation.time_us, *observation));
        Watermark::new(observations, |observation| (observation.offset.position, observation.is_closed))
    }

    fn build_layout(&mut self) {
        let is_read_back = |operation: &Operation| {
            matches!(operation.request, Request::Read { mode: ReadMode::ReadBack, .. })
        };
        let mut operations: Vec<_> = self.observations.iter().map(|item| item.operation).collect();
        operations.dedup_by(|left, right| std::ptr::eq(*left, *right));
        let last_page = operations.iter().rfind(|item| is_read_back(item) && item.response.is_closed);
        self.final_length =
            last_page.and_then(|page| page.response.next_offset).map(|offset| offset.position);
        for operation in operations {
            if let (Request::Read { cursor, .. }, Some(body)) = (operation.request, &operation.response.body)
                && let Some(start) = cursor.get_position()
                && (is_read_back(operation) || self.final_length.is_none())
            {
                // A later read replaces what an earlier one found in its range.
                let mut later_part = self.layout.split_off(&start);
                self.layout.extend(body.headers.iter().map(|&(index, id)| (start + index, id)));
                let last_header_end = (start + body.length + 1).saturating_sub(crate::payload::HEADER_BYTES);
                self.layout.append(&mut later_part.split_off(&last_header_end));
            }
        }
        for acknowledgement in self.acknowledgements.iter().filter(|_| self.final_length.is_none()) {
            self.layout.entry(acknowledgement.start).or_insert(acknowledgement.payload.id);
        }
    }
}

/// The operations on one stream name.
pub struct StreamModel<'a> {
    pub run_id: u64,
    pub stream: u64,
    /// Sorted by `start_us`.
    pub operations: &'a [Operation],
    /// The bytes that a fork has from its source.
    pub inherited_bytes: Vec<u8>,
    pub writes: HashMap<u32, Write<'a>>,
    pub incarnations: BTreeMap<u64, Incarnation<'a>>,
}

impl<'a> StreamModel<'a> {
    pub fn new(run_id: u64, stream: u64, operations: &'a [Operation], inherited_bytes: Vec<u8>) -> Self {
        let mut model = Self {
            run_id,
            stream,
            operations,
            inherited_bytes,
            writes: HashMap::new(),
            incarnations: BTreeMap::new(),
        };
        for operation in operations {
            model.add_write(operation);
            for observation in list_observations(operation) {
                let incarnation = model.incarnations.entry(observation.offset.incarnation).or_default();
                incarnation.observations.push(observation);
            }
        }
        for incarnation in model.incarnations.values_mut() {
            incarnation.build_layout();
            incarnation.layout = incarnation.layout.split_off(&(model.inherited_bytes.len() as u64));
        }
        model
    }

    fn add_write(&mut self, operation: &'a Operation) {
        let Request::Append { payload: Some(payload), producer, .. } = operation.request else { return };
        let write =
            self.writes.entry(payload.id).or_insert(Write { payload, producer, attempts: Vec::new() });
        write.attempts.push(operation);
        let is_stored = operation.response.is_success() || is_duplicate(operation);
        if let Some(offset) = operation.response.next_offset.filter(|_| is_stored) {
            self.incarnations.entry(offset.incarnation).or_default().acknowledgements.push(Acknowledgement {
                operation,
                payload,
                start: offset.position.wrapping_sub(payload.length),
                is_duplicate: is_duplicate(operation),
            });
        }
    }

    /// Returns the incarnation's stored payloads with their start positions, in order.
    pub fn list_stored_writes<'b>(
        &'b self,
        incarnation: &'b Incarnation,
    ) -> impl Iterator<Item = (u64, &'b Write<'a>)> {
        incarnation.layout.iter().filter_map(|(&start, id)| Some((start, self.writes.get(id)?)))
    }

    pub fn build_content(&self, incarnation: &Incarnation) -> Content {
        let mut runs = vec![(0, self.inherited_bytes.clone())];
        for (start, write) in self.list_stored_writes(incarnation) {
            let bytes = build_payload_bytes(self.run_id, self.stream, write.payload);
            match runs.last_mut() {
                Some((run_start, run)) if start - *run_start == run.len() as u64 => run.extend(bytes),
                _ => runs.push((start, bytes)),
            }
        }
        Content(runs)
    }
}

/// The known bytes of an incarnation, as contiguous runs with their start positions.
pub struct Content(Vec<(u64, Vec<u8>)>);

impl Content {
    pub fn get_bytes(&self, range: Range<u64>) -> Option<&[u8]> {
        let (start, run) = self.0.iter().rfind(|(start, _)| *start <= range.start)?;
        run.get((range.start - start) as usize..(range.end - start) as usize)
    }
}

/// Whether an offset in the response is that of the original append. A fenced retry gets it with 403.
fn is_duplicate(operation: &Operation) -> bool {
    matches!(operation.request, Request::Append { producer: Some(_), .. })
        && matches!(operation.response.status, 204 | 403)
}

pub fn list_observations(operation: &Operation) -> Vec<Observation<'_>> {
    let response = &operation.response;
    let is_tail = match operation.request {
        Request::Read { .. } => response.is_up_to_date || response.is_closed,
        _ => !is_duplicate(operation),
    };
    // A duplicate has its original offset, which need not be where the stream was closed.
    let is_closed = response.is_closed && is_tail;
    let header_observation = response.next_offset.map(|offset| Observation {
        operation,
        time_us: operation.end_us,
        offset,
        is_tail,
        is_closed,
    });
    let event_observations = response.events.iter().map(|event| Observation {
        operation,
        time_us: event.time_us,
        offset: event.next_offset,
        is_tail: event.is_up_to_date || event.is_closed,
        is_closed: event.is_closed,
    });
    header_observation.into_iter().chain(event_observations).collect()
}
