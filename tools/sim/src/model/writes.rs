//! Checks the outcomes of writes.

use tailwater_router::RouteError;
use tailwater_types::{Append, OffsetToken, Operation, Outcome, StreamError, StreamOffset, UnixMillis};

use super::{FRESHNESS, IDEMPOTENCE, Invocation, ORDER, PROTOCOL, StreamModel, Version};
use crate::run_state::{count_path, report_violation, verify};

impl StreamModel {
    pub(super) fn find_operation_record(&self, operation: &Operation) -> Option<usize> {
        match operation {
            Operation::Create(create) => self.find_record(&create.data),
            Operation::Append(append) => self.find_record(&append.data),
            _ => None,
        }
    }

    pub fn begin_write(&mut self, operation: &Operation) -> Invocation {
        if let Some(index) = self.find_operation_record(operation) {
            self.records[index].possible_attempt_count += 1;
        }
        match operation {
            Operation::Append(append) => self.is_close_sent |= append.close.is_some(),
            Operation::Delete => self.open_delete_count += 1,
            Operation::Trim(token) => {
                let incarnation = self.incarnations.entry(token.stream_id).or_default();
                incarnation.max_trim_offset = incarnation.max_trim_offset.max(token.offset);
            }
            _ => {}
        }
        self.begin_request()
    }

    pub fn finish_write(
        &mut self,
        invocation: &Invocation,
        operation: &Operation,
        result: &Result<Outcome, RouteError>,
    ) {
        if *result == Err(RouteError::Unknown) {
            return;
        }
        let record = self.find_operation_record(operation);
        if let (
            Some(index),
            Err(_) | Ok(Outcome::Rejected(_) | Outcome::Exists(_) | Outcome::ExistsAfterBarrier(..)),
        ) = (record, result)
        {
            self.records[index].possible_attempt_count -= 1;
        }
        self.open_delete_count -= u32::from(matches!(operation, Operation::Delete));
        let Ok(outcome) = result else { return };
        match (operation, outcome) {
            (Operation::Create(create), Outcome::Created(info)) => {
                let is_new = info.stream_id > invocation.floor.version.stream_id;
                verify!(
                    ORDER,
                    is_new && info.tail_offset == StreamOffset(create.data.len() as u64),
                    "{}: created {info:?}",
                    self.name
                );
                self.observe_info(invocation, info);
                self.set_record_end(
                    record,
                    OffsetToken { stream_id: info.stream_id, offset: info.tail_offset },
                );
                self.floor.write_time = self.get_write_time(invocation, info.stream_id);
            }
            (Operation::Create(_), Outcome::Exists(info) | Outcome::ExistsAfterBarrier(info, _))
            | (Operation::Trim(_), Outcome::Trimmed(info)) => {
                self.observe_info(invocation, info);
            }
            (Operation::Append(append), Outcome::Appended(acknowledgement)) => {
                self.observe_append(invocation, append, acknowledgement.end);
                self.set_record_end(record, acknowledgement.end);
            }
            (Operation::Append(Append { producer: Some(_), .. }), Outcome::Duplicate(acknowledgement)) => {
                count_path("duplicate append");
                let OffsetToken { stream_id, offset } = acknowledgement.end;
                self.check_version(
                    invocation,
                    Version::create_live(stream_id, StreamOffset::MAX, true),
                    FRESHNESS,
                );
                self.raise_floor(invocation, Version::create_live(stream_id, offset, false));
                self.set_record_end(record, acknowledgement.end);
            }
            (Operation::Delete, Outcome::Deleted) => {
                count_path("stream deleted");
                self.last_event += 1;
                self.last_delete_event = self.last_event;
                self.observe_removal(&invocation.floor);
            }
            (_, Outcome::Rejected(rejection)) => self.check_write_rejection(invocation, operation, rejection),
            _ => report_violation(PROTOCOL, format!("{}: {operation:?} gave {outcome:?}", self.name)),
        }
    }

    fn get_write_time(&self, invocation: &Invocation, stream_id: tailwater_types::StreamId) -> UnixMillis {
        let is_current = self.floor.version.stream_id == stream_id;
        self.floor.write_time.max(if is_current { invocation.time } else { UnixMillis::ZERO })
    }

    fn observe_append(&mut self, invocation: &Invocation, append: &Append, end: OffsetToken) {
        count_path("append acknowledged");
        // An append without bytes also succeeds on a closed stream.
        let start_offset = end.offset.saturating_sub(append.data.len() as u64);
        self.check_version(
            invocation,
            Version::create_live(end.stream_id, start_offset, append.data.is_empty()),
            ORDER,
        );
        self.raise_floor(invocation, Version::create_live(end.stream_id, end.offset, append.close.is_some()));
        if !append.data.is_empty() {
            self.floor.write_time = self.get_write_time(invocation, end.stream_id);
        }
    }

    /// Records that the record with index `record` ends at `end`.
    fn set_record_end(&mut self, record: Option<usize>, end: OffsetToken) {
        let Some(index) = record else { return };
        let (name, data) = (&self.name, &self.records[index].data);
        let Some(offset) = end.offset.checked_sub(data.len() as u64) else {
            return report_violation(ORDER, format!("{name}: {} bytes end at {end}", data.len()));
        };
        let incarnation = self.incarnations.entry(end.stream_id).or_default();
        let first_offset = *incarnation.record_offsets.entry(index).or_insert(offset);
        verify!(
            IDEMPOTENCE,
            first_offset == offset,
            "{name}: record {index} is at {first_offset} and at {offset}"
        );
        incarnation.add_bytes(ORDER, name, offset, data);
    }

    fn check_write_rejection(
        &mut self,
        invocation: &Invocation,
        operation: &Operation,
        rejection: &StreamError,
    ) {
        match (operation, rejection) {
            (Operation::Append(_), StreamError::Closed { end, .. }) => {
                let version = Version::create_live(end.stream_id, end.offset, true);
                self.check_version(invocation, version, FRESHNESS);
                self.raise_floor(invocation, version);
            }
            (Operation::Create(_), StreamError::ConfigurationMismatch)
                if self.may_be_closed(invocation.floor.version.stream_id) => {}
            // The producer workload knows its own sequence numbers, and checks these.
            (
                Operation::Append(Append { producer: Some(_), .. }),
                StreamError::StaleEpoch { .. }
                | StreamError::SequenceGap { .. }
                | StreamError::EpochMustStartAtZero,
            ) => {}
            (Operation::Trim(token), _) => self.check_rejection(invocation, Some(*token), rejection),
            (Operation::Append(_) | Operation::Delete | Operation::Barrier(_), _) => {
                self.check_rejection(invocation, None, rejection)
            }
            _ => report_violation(PROTOCOL, format!("{}: {operation:?} gave {rejection:?}", self.name)),
        }
    }
}
