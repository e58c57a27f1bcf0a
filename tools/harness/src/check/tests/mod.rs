//! Each test shows that a valid history passes, and that a small change to it violates one promise.

mod features;
mod feeds;

use super::*;
use crate::history::{Cursor, Offset, Payload, ProducerTuple, Response, TailEvent};
use crate::payload::{build_payload_bytes, summarize_body};

const LENGTH: u64 = 20;
const SECOND_US: u64 = 1_000_000;
const SSE: ReadMode = ReadMode::Sse { is_base64: false, max_event_count: 9 };

/// Sequential operations on stream 0, with payloads of `LENGTH` bytes. Positions are payload counts.
#[derive(Clone)]
struct History {
    operations: Vec<Operation>,
    fork_operations: Option<Vec<Operation>>,
    incarnation: u64,
    time_us: u64,
    is_json: bool,
}

impl History {
    fn create(ttl_seconds: Option<u64>) -> Self {
        Self { operations: Vec::new(), fork_operations: None, incarnation: 0, time_us: 0, is_json: false }
            .add_create(ttl_seconds)
    }

    /// Payloads 0 and 1 are stored, by sequence numbers 0 and 1 of epoch 0.
    fn create_with_two_appends() -> Self {
        Self::create(None).add_append(0, Some((0, 0)), 200, 1).add_append(1, Some((0, 1)), 200, 2)
    }

    fn build_payload(&self, id: u32) -> Payload {
        Payload { id, length: LENGTH, is_json: self.is_json, stream_sequence: None }
    }

    fn mark_last_closed(self, reason: &str) -> Self {
        self.change_last(|item| (item.response.is_closed, item.response.close_reason) = (true, reason.into()))
    }

    fn add_operation(mut self, request: Request, status: u16, code: &str, end: Option<u64>) -> Self {
        let next_offset = end.map(|end| Offset { incarnation: self.incarnation, position: end * LENGTH });
        let response = Response { status, code: code.into(), next_offset, ..Response::default() };
        let (start_us, end_us) = (self.time_us + 1, self.time_us + 2);
        self.operations.push(Operation { stream: 0, node: 0, start_us, end_us, request, response });
        self.advance_time(2)
    }

    fn advance_time(mut self, duration_us: u64) -> Self {
        self.time_us += duration_us;
        self
    }

    fn change_last(mut self, change: impl FnOnce(&mut Operation)) -> Self {
        change(self.operations.last_mut().unwrap());
        self
    }

    fn add_create(mut self, ttl_seconds: Option<u64>) -> Self {
        self.incarnation += 1;
        self.add_operation(Request::Create { ttl_seconds, writer_timeout_seconds: None }, 201, "", Some(0))
    }

    fn add_append(self, id: u32, producer: Option<(u64, u64)>, status: u16, end: u64) -> Self {
        let producer = producer.map(|(epoch, sequence)| ProducerTuple { id: 0, epoch, sequence });
        let request = Request::Append { payload: Some(self.build_payload(id)), producer, closes: false };
        let code = match status {
            403 => "stale_epoch",
            409 => "producer_seq_gap",
            504 => "outcome_unknown",
            _ => "",
        };
        self.add_operation(request, status, code, (200..300).contains(&status).then_some(end))
    }

    fn add_head(self, end: Option<u64>) -> Self {
        self.add_operation(Request::Head, if end.is_some() { 200 } else { 404 }, "", end)
    }

    fn add_read(self, mode: ReadMode, ids: &[u32]) -> Self {
        let bytes: Vec<_> =
            ids.iter().flat_map(|&id| build_payload_bytes(0, 0, self.build_payload(id))).collect();
        let request = Request::Read { cursor: Cursor::Start, mode };
        self.add_operation(request, 200, "", Some(ids.len() as u64)).change_last(|operation| {
            let response = &mut operation.response;
            response.body = Some(summarize_body(&bytes, mode == ReadMode::ReadBack));
            response.is_up_to_date = true;
            if mode == SSE {
                let (time_us, length) = (operation.end_us, bytes.len() as u64);
                let next_offset = response.next_offset.take().unwrap();
                response.events =
                    vec![TailEvent { time_us, length, next_offset, is_up_to_date: true, is_closed: false }];
            }
        })
    }

    fn add_close(self, end: u64) -> Self {
        let request = Request::Append { payload: None, producer: None, closes: true };
        self.add_operation(request, 204, "", Some(end)).mark_last_closed("completed")
    }

    fn add_read_back(self, ids: &[u32]) -> Self {
        self.add_read(ReadMode::ReadBack, ids).mark_last_closed("completed")
    }

    /// Closes the stream, and reads back the payloads `ids`.
    fn finish(self, ids: &[u32]) -> Self {
        self.add_close(ids.len() as u64).add_read_back(ids)
    }

    fn finish_as_absent(self) -> Self {
        let request = Request::Read { cursor: Cursor::Start, mode: ReadMode::ReadBack };
        self.add_operation(request, 404, "stream_not_found", None)
    }

    fn build_report(&self, facts: &RunFacts) -> Report {
        let mut report = Report::default();
        check_family(facts, (0, self.operations.clone()), self.fork_operations.clone(), &mut report);
        report
    }

    #[track_caller]
    fn assert_valid(&self) {
        let report = self.build_report(&RunFacts::default());
        assert_eq!(report.list_violated_promises(), [], "{report}");
    }

    #[track_caller]
    fn assert_violates(&self, promise: Promise) {
        let report = self.build_report(&RunFacts::default());
        assert!(report.list_violated_promises().contains(&promise), "{promise:?} is not violated:\n{report}");
    }
}

#[test]
fn detect_lost_moved_or_replaced_append() {
    let history = History::create_with_two_appends().add_append(2, None, 504, 0);
    history.clone().finish(&[0, 1]).assert_valid();
    history.clone().finish(&[0, 1, 2]).assert_valid();
    for ids in [&[0][..], &[0, 2], &[0, 2, 1]] {
        history.clone().finish(ids).assert_violates(Promise::Durability);
    }
}

#[test]
fn detect_two_acknowledgements_at_one_offset_of_deleted_stream() {
    let build = |end| {
        let history = History::create_with_two_appends().add_append(2, None, 204, end);
        history.add_operation(Request::Delete, 204, "", None).finish_as_absent()
    };
    build(3).assert_valid();
    build(2).assert_violates(Promise::Durability);
}

#[test]
fn detect_gap_torn_append_and_unknown_payload() {
    let history = History::create(None).add_append(0, None, 504, 0).add_append(1, None, 504, 0);
    history.clone().finish(&[1, 0]).assert_valid();
    history.clone().finish(&[0, 7]).assert_violates(Promise::DenseOffsets);
    let with_gap = history.clone().finish(&[0, 1]).change_last(|item| {
        item.response.body.as_mut().unwrap().headers[1].0 += 1;
    });
    with_gap.assert_violates(Promise::DenseOffsets);
    let torn =
        history.finish(&[0, 1]).change_last(|item| item.response.next_offset.as_mut().unwrap().position -= 1);
    torn.assert_violates(Promise::DenseOffsets);
}

#[test]
fn detect_append_ordered_before_earlier_acknowledgement() {
    let history = History::create(None).add_append(0, None, 204, 2).add_append(1, None, 504, 0);
    history.finish(&[1, 0]).assert_violates(Promise::DenseOffsets);
}

#[test]
fn detect_second_copy() {
    let history = History::create(None).add_append(0, None, 504, 0);
    history.clone().finish(&[0]).assert_valid();
    history.finish(&[0, 0]).assert_violates(Promise::ExactlyOnce);
    let history =
        History::create(None).add_append(0, Some((0, 0)), 504, 0).add_append(1, Some((0, 0)), 504, 0);
    history.finish(&[0, 1]).assert_violates(Promise::ExactlyOnce);
}

#[test]
fn detect_wrong_answer_to_retry() {
    let build = |status, end| {
        History::create_with_two_appends().add_append(0, Some((0, 0)), status, end).finish(&[0, 1])
    };
    build(204, 1).assert_valid();
    build(503, 0).assert_valid();
    for (status, end) in [(204, 2), (200, 1), (409, 0)] {
        build(status, end).assert_violates(Promise::ExactlyOnce);
    }
    let history = History::create_with_two_appends().add_append(2, Some((0, 2)), 409, 0);
    history.finish(&[0, 1]).assert_violates(Promise::ExactlyOnce);
}

#[test]
fn detect_missing_or_unfounded_fencing() {
    let fenced = History::create_with_two_appends().add_append(2, Some((1, 0)), 200, 3);
    fenced.clone().add_append(3, Some((0, 2)), 403, 0).finish(&[0, 1, 2]).assert_valid();
    fenced
        .clone()
        .add_append(3, Some((0, 2)), 504, 0)
        .finish(&[0, 1, 2, 3])
        .assert_violates(Promise::Fencing);
    fenced.add_append(0, Some((0, 0)), 204, 1).finish(&[0, 1, 2]).assert_violates(Promise::Fencing);
    let history = History::create_with_two_appends().add_append(2, Some((0, 2)), 403, 0);
    history.finish(&[0, 1]).assert_violates(Promise::Fencing);
}

#[test]
fn detect_stale_read() {
    let history = History::create_with_two_appends();
    for mode in [ReadMode::CatchUp, ReadMode::LongPoll, SSE] {
        history.clone().add_read(mode, &[0, 1]).finish(&[0, 1]).assert_valid();
        let stale = history.clone().add_read(mode, &[0]);
        stale.clone().finish(&[0, 1]).assert_violates(Promise::ReadAfterAcknowledgement);
        stale.change_last(|concurrent_read| concurrent_read.start_us -= 2).finish(&[0, 1]).assert_valid();
    }
    history.clone().add_head(Some(1)).finish(&[0, 1]).assert_violates(Promise::ReadAfterAcknowledgement);
    let request = Request::Read { cursor: Cursor::Position(LENGTH), mode: ReadMode::CatchUp };
    let refused = history.add_operation(request, 400, "offset_beyond_tail", None);
    refused.finish(&[0, 1]).assert_violates(Promise::ReadAfterAcknowledgement);
}

#[test]
fn detect_read_of_bytes_outside_final_content() {
    let history = History::create(None).add_append(0, None, 504, 0).add_append(1, None, 504, 0);
    let history = history.add_read(ReadMode::CatchUp, &[0]);
    history.clone().finish(&[0]).assert_valid();
    history.clone().finish(&[1]).assert_violates(Promise::ExactReads);
    history.clone().finish(&[]).assert_violates(Promise::ExactReads);
    let corrupt = history.finish(&[0]).change_last(|item| item.response.body.as_mut().unwrap().hash ^= 1);
    corrupt.assert_violates(Promise::ExactReads);
}

#[test]
fn detect_gap_or_repeat_in_tail() {
    let history = History::create_with_two_appends();
    for mode in [ReadMode::LongPoll, SSE] {
        history.clone().add_read(mode, &[0, 0]).finish(&[0, 1]).assert_violates(Promise::TailContinuity);
        let resumed = history.clone().add_read(mode, &[0, 1]).change_last(|item| {
            item.request = Request::Read { cursor: Cursor::Position(1), mode };
        });
        resumed.finish(&[0, 1]).assert_violates(Promise::TailContinuity);
    }
    let skipped = history.add_read(SSE, &[0, 1]).change_last(|item| item.response.events[0].length -= 1);
    skipped.finish(&[0, 1]).assert_violates(Promise::TailContinuity);
}

#[test]
fn detect_stored_append_after_refusal() {
    let history = History::create(None).add_append(0, Some((0, 0)), 503, 0);
    history.clone().finish(&[]).assert_valid();
    history.clone().add_append(0, Some((0, 0)), 0, 0).finish(&[0]).assert_valid();
    history.finish(&[0]).assert_violates(Promise::RefusalStoresNothing);
}

#[test]
fn detect_wrong_closure() {
    let history = History::create_with_two_appends();
    history.clone().add_read_back(&[0, 1]).assert_violates(Promise::Closure);
    let closed = history.add_append(2, None, 504, 0).add_close(2);
    closed.clone().add_head(Some(2)).add_read_back(&[0, 1]).assert_violates(Promise::Closure);
    closed.add_read_back(&[0, 1, 2]).assert_violates(Promise::Closure);
}

#[test]
fn detect_lost_or_resurrected_stream() {
    let delete = |status| History::create_with_two_appends().add_operation(Request::Delete, status, "", None);
    delete(204).finish_as_absent().assert_valid();
    delete(0).add_head(Some(2)).finish_as_absent().assert_valid();
    delete(204).add_create(None).finish(&[]).assert_valid();
    delete(503).finish_as_absent().assert_violates(Promise::Lifetime);
    delete(503).add_create(None).finish(&[]).assert_violates(Promise::Lifetime);
    delete(204).add_create(None).finish_as_absent().assert_violates(Promise::Lifetime);
    delete(204).add_head(Some(2)).finish_as_absent().assert_violates(Promise::Lifetime);
}

#[test]
fn detect_wrong_fork() {
    let source = History::create_with_two_appends().finish(&[0, 1]);
    let request = Request::Fork { offset: Offset { incarnation: 1, position: LENGTH } };
    let empty_fork = History { operations: Vec::new(), ..source.clone() };
    let add_fork = |fork: History| History { fork_operations: Some(fork.operations), ..source.clone() };
    let fork = empty_fork.clone().add_operation(request, 201, "", Some(1));
    add_fork(fork.clone().finish(&[0])).assert_valid();
    add_fork(fork.clone().finish(&[1])).assert_violates(Promise::ExactReads);
    add_fork(fork.finish(&[0, 1])).assert_violates(Promise::DenseOffsets);
    let refused = empty_fork.clone().add_operation(request, 404, "stream_not_found", None);
    add_fork(refused.finish_as_absent()).assert_violates(Promise::Forks);
    add_fork(empty_fork.add_operation(request, 503, "", None).finish(&[0]))
        .assert_violates(Promise::RefusalStoresNothing);
}

#[test]
fn allow_repeated_fork_to_conflict_only_after_a_close() {
    let source = History::create_with_two_appends().finish(&[0, 1]);
    let request = Request::Fork { offset: Offset { incarnation: 1, position: LENGTH } };
    let close = Request::Append { payload: None, producer: None, closes: true };
    let fork = History { operations: Vec::new(), ..source.clone() }.add_operation(request, 201, "", Some(1));
    let is_violated = |fork: History| {
        let history = History { fork_operations: Some(fork.finish(&[0]).operations), ..source.clone() };
        history.build_report(&RunFacts::default()).list_violated_promises().contains(&Promise::Forks)
    };
    let add_conflict = |fork: History| fork.add_operation(request, 409, "configuration_mismatch", None);
    let add_close = |fork: History| fork.add_close(1);
    let ambiguous = add_conflict(fork.clone().add_operation(close, 504, "outcome_unknown", None));
    assert!(!is_violated(ambiguous.clone()));
    assert!(is_violated(ambiguous.clone().add_head(Some(1))));
    assert!(!is_violated(ambiguous.add_head(Some(1)).change_last(|concurrent| concurrent.start_us -= 2)));
    assert!(!is_violated(add_conflict(add_close(fork.clone()))));
    assert!(is_violated(add_close(add_conflict(fork.clone()).advance_time(SECOND_US))));
    assert!(is_violated(add_conflict(fork.clone().add_operation(close, 403, "stale_epoch", None))));
    assert!(is_violated(add_close(fork).add_operation(request, 404, "stream_not_found", None)));
}

#[test]
fn detect_early_expiry() {
    let history = History::create(Some(2)).advance_time(SECOND_US);
    history.clone().finish_as_absent().assert_violates(Promise::NoEarlyExpiry);
    history.clone().add_head(Some(0)).advance_time(SECOND_US).finish_as_absent().assert_valid();
    let renewed = history.add_read(ReadMode::CatchUp, &[]);
    renewed.advance_time(SECOND_US).finish_as_absent().assert_violates(Promise::NoEarlyExpiry);
}

#[test]
fn detect_late_answer_unless_node_was_unreachable() {
    let history = History::create_with_two_appends().add_append(2, None, 0, 0);
    let history = history.change_last(|item| item.end_us += 31 * SECOND_US).finish(&[0, 1]);
    history.assert_violates(Promise::BoundedAnswerTime);
    let mut facts = RunFacts::default();
    facts.unreachable_times.entry(0).or_default().push(0..SECOND_US);
    assert_eq!(history.build_report(&facts).list_violated_promises(), []);
}

#[test]
fn detect_tail_that_neither_advances_nor_ends() {
    let build_history = |open_seconds: u64| {
        let history = History::create_with_two_appends().add_read(SSE, &[0, 1]);
        history.change_last(|tail| tail.end_us += open_seconds * SECOND_US).finish(&[0, 1])
    };
    build_history(29).assert_valid();
    build_history(31).assert_violates(Promise::TailProgress);
}

#[test]
fn detect_event_stream_without_first_event() {
    let history = History::create_with_two_appends().add_read(SSE, &[0, 1]).change_last(|tail| {
        (tail.response.events, tail.response.body) = (Vec::new(), None);
        tail.end_us += 31 * SECOND_US;
    });
    history.finish(&[0, 1]).assert_violates(Promise::BoundedAnswerTime);
}

#[test]
fn detect_one_request_in_two_incarnations() {
    let build_history = |status| {
        let history = History::create(None).add_append(0, Some((0, 0)), status, 1);
        history
            .add_read(ReadMode::ReadBack, &[0])
            .add_operation(Request::Delete, 204, "", None)
            .add_create(None)
    };
    build_history(200).add_append(0, Some((0, 0)), 200, 1).finish(&[0]).assert_valid();
    build_history(504).finish(&[0]).assert_violates(Promise::ExactlyOnce);
}

#[test]
fn detect_wrong_offset_of_fenced_retry() {
    let build_history = |end: u64| {
        let history = History::create_with_two_appends().add_append(2, Some((1, 0)), 200, 3);
        let next_offset = Some(Offset { incarnation: 1, position: end * LENGTH });
        let history = history.add_append(0, Some((0, 0)), 403, 0);
        history.change_last(|retry| retry.response.next_offset = next_offset).finish(&[0, 1, 2])
    };
    build_history(1).assert_valid();
    build_history(3).assert_violates(Promise::ExactlyOnce);
}

#[test]
fn detect_undocumented_response() {
    let history = History::create_with_two_appends().add_append(2, None, 500, 0);
    history.finish(&[0, 1]).assert_violates(Promise::DocumentedResponses);
}

#[test]
fn detect_unfinished_stream() {
    History::create_with_two_appends().assert_violates(Promise::Recovery);
    let facts = RunFacts { unfinished_streams: vec![0], ..RunFacts::default() };
    let report = History::create_with_two_appends().finish(&[0, 1]).build_report(&facts);
    assert_eq!(report.list_violated_promises(), [Promise::Recovery]);
}

#[test]
fn measure_write_pause_across_retries() {
    let history = History::create(None).add_append(0, Some((0, 0)), 504, 0).advance_time(SECOND_US);
    let report = history.add_append(0, Some((0, 0)), 204, 1).finish(&[0]).build_report(&RunFacts::default());
    assert_eq!(report.longest_write_pause.duration_us, SECOND_US + 3);
}

#[test]
fn check_history_file_in_partitions() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    let writer = HistoryWriter::create(&path).unwrap();
    writer.write_entry(&Entry::Start {
        version: HISTORY_VERSION,
        run_id: 0,
        unix_time_ms: 0,
        endpoints: Vec::new(),
    });
    for stream in 0..3 {
        for operation in History::create_with_two_appends().finish(&[0, 1]).operations {
            writer.write_entry(&Entry::Operation(Operation { stream, ..operation }));
        }
    }
    writer.finish().unwrap();
    // Streams 1 and 2 returned the bytes of stream 0.
    let report = build_report(&path, 100).unwrap();
    assert_eq!((report.stream_count, report.list_violated_promises()), (3, vec![Promise::ExactReads]));
    assert!(check_history(&path).is_err());
}

#[test]
fn allow_closure_only_after_recovery_of_earlier_incarnation() {
    let close_as_failed =
        |history: History, ids| history.add_read(ReadMode::ReadBack, ids).mark_last_closed("failed");
    let list_violations = |history: &History, start_us| {
        let recoveries = vec![Recovery { epoch: 1, start_us, end_us: start_us + 1 }];
        history.build_report(&RunFacts { recoveries, ..RunFacts::default() }).list_violated_promises()
    };
    let history = close_as_failed(History::create_with_two_appends(), &[0, 1]);
    assert_eq!(list_violations(&history, 0), []);
    assert_eq!(list_violations(&history, 1_000), [Promise::Closure]);
    let shortened_history = close_as_failed(History::create_with_two_appends(), &[0]);
    assert!(list_violations(&shortened_history, 0).contains(&Promise::Durability));
    let incarnation = closure::STREAM_IDS_PER_EPOCH;
    let later_history =
        History { operations: Vec::new(), incarnation, ..History::create(None) }.add_create(None);
    assert_eq!(list_violations(&close_as_failed(later_history, &[]), 0), [Promise::Closure]);
}
