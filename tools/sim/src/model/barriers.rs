//! Checks barriers, and the writes that name an incarnation.

use tailwater_router::RouteError;
use tailwater_types::IncarnationCondition::{self, AtBarrier, Equals};
use tailwater_types::{Operation, Outcome, StreamError, StreamOffset};

use super::content::Incarnation;
use super::{BARRIER, FRESHNESS, Invocation, PROTOCOL, StreamModel, Version};
use crate::run_state::{count_path, verify};

impl StreamModel {
    pub fn record_barrier_request(&mut self, operation: &Operation, condition: Option<IncarnationCondition>) {
        match (operation, condition, self.find_operation_record(operation)) {
            (&Operation::Barrier(index), Some(Equals(stream_id)), _) => {
                let max_index = &mut self.incarnations.entry(stream_id).or_default().max_barrier_index;
                *max_index = index.max(*max_index);
            }
            (_, Some(AtBarrier(_, index)), Some(record)) => {
                let max_index = &mut self.records[record].barrier_index;
                *max_index = Some(index).max(*max_index);
            }
            _ => {}
        }
    }

    pub fn finish_conditional_write(
        &mut self,
        invocation: &Invocation,
        operation: &Operation,
        condition: Option<IncarnationCondition>,
        result: &Result<Outcome, RouteError>,
    ) {
        match (operation, condition, result) {
            (
                Operation::Barrier(sent_index),
                Some(Equals(stream_id)),
                Ok(Outcome::BarrierApplied(tail, index)),
            ) => {
                count_path("barrier acknowledged");
                let version = Version::create_live(stream_id, tail.end.offset, tail.close_reason.is_some());
                let is_applied =
                    tail.end.stream_id == stream_id && (version.is_closed || index >= sent_index);
                verify!(BARRIER, is_applied, "{}: {operation:?} gave {result:?}", self.name);
                self.check_version(invocation, version, FRESHNESS);
                self.raise_floor(invocation, version);
                let offsets = &mut self.incarnations.entry(stream_id).or_default().barrier_offsets;
                let min_offset = offsets.entry(*index).or_insert(StreamOffset::MAX);
                *min_offset = tail.end.offset.min(*min_offset);
                return;
            }
            (
                _,
                Some(AtBarrier(stream_id, sent_index)),
                Ok(Outcome::Rejected(StreamError::StaleBarrierIndex(index))),
            ) => {
                let max_index = self.incarnations.entry(stream_id).or_default().max_barrier_index;
                let is_justified = sent_index < *index && *index <= max_index;
                verify!(PROTOCOL, is_justified, "{}: {sent_index:?} gave {result:?}", self.name);
            }
            // The workload checks that a permanent stream never gives this answer.
            (_, Some(_), Ok(Outcome::Rejected(StreamError::IncarnationMismatch))) => {}
            _ => return self.finish_write(invocation, operation, result),
        }
        if let Some(record) = self.find_operation_record(operation) {
            self.records[record].possible_attempt_count -= 1;
        }
    }

    /// Checks that the record with index `record`, stored at `offset`, precedes each barrier that excludes all its attempts.
    pub(super) fn check_barrier_order(&self, incarnation: &Incarnation, record: usize, offset: StreamOffset) {
        let Some(sent_index) = self.records[record].barrier_index else { return };
        for (index, &tail_offset) in incarnation.barrier_offsets.iter().filter(|entry| *entry.0 > sent_index)
        {
            verify!(
                BARRIER,
                offset < tail_offset,
                "{}: record {record} with {sent_index:?} is at {offset}, and {index:?} began by {tail_offset}",
                self.name
            );
        }
    }
}
