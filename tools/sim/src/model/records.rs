//! The payloads of appends, and the check that a stream consists of them.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tailwater_types::{BarrierIndex, Bytes, ProducerTuple, StreamOffset};

use super::content::Incarnation;
use super::{IDEMPOTENCE, ORDER, REFUSAL, StreamModel};
use crate::random::draw_seed;
use crate::run_state::{count_path, report_violation, verify};

/// A record starts with its index in its name's list and the index of that name.
const HEADER_BYTES: usize = 8;

pub(super) struct Record {
    pub data: Bytes,
    producer: Option<ProducerTuple>,
    /// Requests with this record that were not reported as having no effect.
    pub possible_attempt_count: u32,
    /// The highest barrier index of a request with this record.
    pub barrier_index: Option<BarrierIndex>,
}

impl StreamModel {
    /// Returns a new payload of at least `byte_count` bytes. Every request with it must use `producer`.
    pub fn create_record(&mut self, byte_count: usize, producer: Option<ProducerTuple>) -> Bytes {
        let mut data = vec![0; byte_count.max(HEADER_BYTES)];
        SmallRng::seed_from_u64(draw_seed()).fill_bytes(&mut data);
        data[..4].copy_from_slice(&(self.records.len() as u32).to_le_bytes());
        data[4..HEADER_BYTES].copy_from_slice(&self.index.to_le_bytes());
        let data = Bytes::from(data);
        self.records.push(Record {
            data: data.clone(),
            producer,
            possible_attempt_count: 0,
            barrier_index: None,
        });
        data
    }

    /// Returns the index of the record whose header starts `data`.
    pub(super) fn find_record(&self, data: &[u8]) -> Option<usize> {
        let index = u32::from_le_bytes(*data.first_chunk()?) as usize;
        self.records.get(index).filter(|record| data.starts_with(&record.data[..HEADER_BYTES])).map(|_| index)
    }

    /// Returns acknowledged records of incarnations that are known to be gone.
    pub fn list_deleted_records(&self) -> Vec<Bytes> {
        let version = self.floor.version;
        let is_gone = |stream_id| {
            stream_id < version.stream_id || (stream_id == version.stream_id && version.is_deleted)
        };
        let incarnations = self.incarnations.iter().filter(|(stream_id, _)| is_gone(**stream_id));
        let records = incarnations.flat_map(|(_, incarnation)| {
            incarnation.record_offsets.keys().map(|&index| &self.records[index])
        });
        // A producer's retry may be stored in a later incarnation.
        records.filter(|record| record.producer.is_none()).map(|record| record.data.clone()).collect()
    }

    /// Checks, at the end of a run, that all returned bytes are whole records that may be there.
    pub fn check_records(&self) {
        let mut stored_counts = BTreeMap::<usize, u32>::new();
        for incarnation in self.incarnations.values() {
            let mut producer_positions = BTreeMap::new();
            let (indexes, is_complete) = self.parse_records(incarnation);
            for index in indexes {
                let (name, record) = (&self.name, &self.records[index]);
                verify!(
                    REFUSAL,
                    record.possible_attempt_count > 0,
                    "{name}: record {index} was refused, but is stored"
                );
                if !incarnation.record_offsets.contains_key(&index) {
                    count_path("unacknowledged record is stored");
                }
                // A producer's state ends with its stream, so the next incarnation may store a client's
                // retry. No single request is stored twice.
                let max_count = if record.producer.is_some() { record.possible_attempt_count } else { 1 };
                let stored_count = stored_counts.entry(index).or_default();
                *stored_count += 1;
                verify!(
                    IDEMPOTENCE,
                    *stored_count <= max_count,
                    "{name}: record {index} is stored {stored_count} times"
                );
                let Some(ProducerTuple { id, epoch, sequence }) = &record.producer else { continue };
                let previous = producer_positions.insert(id, (*epoch, *sequence));
                let is_next = *sequence == 0 || previous == Some((*epoch, sequence - 1)) || !is_complete;
                verify!(
                    IDEMPOTENCE,
                    is_next && previous < Some((*epoch, *sequence)),
                    "{name}: producer {id:?} has ({epoch}, {sequence}) after {previous:?}",
                );
            }
        }
    }

    /// Returns the records in the known bytes, in order, and whether no bytes had to be skipped.
    fn parse_records(&self, incarnation: &Incarnation) -> (Vec<usize>, bool) {
        let boundaries: BTreeSet<StreamOffset> = incarnation.record_offsets.values().copied().collect();
        let (name, mut indexes, mut offset, mut is_complete) =
            (&self.name, Vec::new(), StreamOffset::ZERO, true);
        while offset < incarnation.max_tail_offset {
            let Some(header) = incarnation.get_bytes(offset.0 as usize..offset.0 as usize + HEADER_BYTES)
            else {
                is_complete = false;
                offset =
                    boundaries.range(offset + 1..).next().copied().unwrap_or(incarnation.max_tail_offset);
                continue;
            };
            let is_intact =
                |&index: &usize| incarnation.find_conflict(offset, &self.records[index].data).is_none();
            let Some(index) = self.find_record(header).filter(is_intact) else {
                report_violation(ORDER, format!("{name}: no client sent the bytes at offset {offset}"));
                break;
            };
            self.check_barrier_order(incarnation, index, offset);
            indexes.push(index);
            offset += self.records[index].data.len() as u64;
        }
        (indexes, is_complete)
    }
}
