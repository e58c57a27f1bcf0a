//! JSON streams, trims, `Stream-Seq` and writer timeouts.

use super::*;
use crate::history::{Bounds, TailLength};

fn build_offset(payload_count: u64) -> Offset {
    Offset { incarnation: 1, position: payload_count * LENGTH }
}

impl History {
    fn set_last_start(self, start: u64) -> Self {
        self.change_last(|item| item.response.start_offset = Some(build_offset(start)))
    }

    /// Reads back two payloads, and requests a trim of the first.
    fn create_with_trim(status: u16) -> Self {
        let history = Self::create_with_two_appends().add_read(ReadMode::ReadBack, &[0, 1]);
        let request = Request::Trim { offset: build_offset(1) };
        match status {
            204 => history.add_operation(request, status, "", Some(2)).set_last_start(1),
            _ => history.add_operation(request, status, "outcome_unknown", None),
        }
    }

    /// Reads from `-1`, and gets only the payload `id`, at the second position.
    fn add_trimmed_read(self, mode: ReadMode, id: u32) -> Self {
        self.add_read(mode, &[id]).change_last(|Operation { response, .. }| {
            response.next_offset.iter_mut().for_each(|offset| offset.position += LENGTH);
            response.events.iter_mut().for_each(|event| event.next_offset.position += LENGTH);
            response.start_offset = response.next_offset.map(|_| build_offset(1));
        })
    }

    fn finish_trimmed(self) -> Self {
        self.add_close(2).add_trimmed_read(ReadMode::ReadBack, 1).mark_last_closed("completed")
    }

    fn add_refused_read(self, position: u64, status: u16, code: &str) -> Self {
        let cursor = Cursor::Token(Offset { incarnation: 1, position });
        self.add_operation(Request::Read { cursor, mode: ReadMode::CatchUp }, status, code, None)
    }

    fn add_sequenced_append(self, id: u32, sequence: u64, status: u16, end: u64) -> Self {
        self.add_append(id, None, status, end).change_last(|item| {
            let Request::Append { payload: Some(payload), .. } = &mut item.request else { unreachable!() };
            payload.stream_sequence = Some(sequence);
            if status == 409 {
                item.response.code = "stream_seq_regression".into();
            }
        })
    }
}

#[test]
fn detect_trim_without_request() {
    History::create_with_trim(204).finish_trimmed().assert_valid();
    History::create_with_trim(504).finish_trimmed().assert_valid();
    History::create_with_trim(504).finish(&[0, 1]).assert_valid();
    History::create_with_trim(503).finish_trimmed().assert_violates(Promise::Trimming);
    History::create_with_trim(204).set_last_start(2).finish_trimmed().assert_violates(Promise::Trimming);
    History::create_with_two_appends().finish_trimmed().assert_violates(Promise::Trimming);
}

#[test]
fn detect_trimmed_bytes_that_return() {
    let history = History::create_with_trim(204);
    history.clone().set_last_start(0).finish(&[0, 1]).assert_violates(Promise::Trimming);
    history.clone().add_head(Some(2)).set_last_start(0).finish_trimmed().assert_violates(Promise::Trimming);
    for mode in [ReadMode::CatchUp, ReadMode::LongPoll, SSE] {
        history.clone().add_trimmed_read(mode, 1).finish_trimmed().assert_valid();
        let stale = history.clone().add_read(mode, &[0, 1]);
        stale.clone().finish_trimmed().assert_violates(Promise::Trimming);
        stale.change_last(|concurrent_read| concurrent_read.start_us -= 2).finish_trimmed().assert_valid();
    }
    history.add_trimmed_read(SSE, 0).finish_trimmed().assert_violates(Promise::TailContinuity);
}

#[test]
fn detect_retained_position_reported_as_trimmed() {
    let build = |position| {
        let history = History::create_with_trim(204).add_refused_read(position, 410, "offset_trimmed");
        history.set_last_start(1).finish_trimmed()
    };
    build(LENGTH - 1).assert_valid();
    build(LENGTH).assert_violates(Promise::Trimming);
}

#[test]
fn detect_trim_refused_for_existing_incarnation() {
    let request = Request::Trim { offset: build_offset(1) };
    let history = History::create_with_two_appends().add_operation(request, 410, "stream_recreated", None);
    history.finish(&[0, 1]).assert_violates(Promise::Lifetime);
}

#[test]
fn detect_wrong_stream_sequence() {
    let build = |sequence, status| {
        History::create(None).add_sequenced_append(0, 5, 504, 0).add_sequenced_append(1, sequence, status, 2)
    };
    build(6, 204).finish(&[0, 1]).assert_valid();
    build(5, 409).finish(&[0]).assert_valid();
    build(5, 204).finish(&[0, 1]).assert_violates(Promise::StreamSequence);
    build(6, 409).finish(&[0]).assert_violates(Promise::StreamSequence);
    build(5, 409).finish(&[]).assert_violates(Promise::StreamSequence);
    build(6, 409).add_sequenced_append(2, 7, 204, 2).finish(&[0, 2]).assert_violates(Promise::StreamSequence);
}

#[test]
fn detect_early_writer_timeout_and_wrong_close_reason() {
    let request = Request::Create { ttl_seconds: None, writer_timeout_seconds: Some(2) };
    let created = History::create(None).change_last(|item| item.request = request).advance_time(SECOND_US);
    let finish = |history: History, ids, reason| history.add_read_back(ids).mark_last_closed(reason);
    finish(created.clone(), &[][..], "failed").assert_violates(Promise::WriterTimeout);
    let appended = created.add_append(0, None, 504, 0).advance_time(SECOND_US);
    finish(appended.clone(), &[], "failed").assert_valid();
    finish(appended.clone(), &[], "completed").assert_violates(Promise::WriterTimeout);
    finish(appended.clone(), &[0], "failed").assert_violates(Promise::WriterTimeout);
    finish(appended.advance_time(SECOND_US), &[0], "failed").assert_valid();
    finish(History::create(None).add_close(0), &[], "failed").assert_violates(Promise::Closure);
}

#[test]
fn detect_wrong_message_boundary() {
    let history = History { is_json: true, ..History::create(None) }.add_append(0, None, 204, 1);
    let refuse = |history: &History, position| {
        history.clone().add_refused_read(position, 400, "offset_inside_message").finish(&[0])
    };
    refuse(&history, 3).assert_valid();
    refuse(&history, LENGTH).assert_violates(Promise::MessageBoundaries);
    refuse(&History::create(None).add_append(0, None, 204, 1), 3).assert_violates(Promise::MessageBoundaries);
    let accepted = history.add_read(ReadMode::CatchUp, &[0]);
    accepted.clone().finish(&[0]).assert_valid();
    let request = Request::Read { cursor: Cursor::Position(3), mode: ReadMode::CatchUp };
    accepted
        .change_last(|item| item.request = request)
        .finish(&[0])
        .assert_violates(Promise::MessageBoundaries);
}

#[test]
fn detect_wrong_range() {
    let tail = |length| Bounds { tail_length: Some(length), ..Bounds::default() };
    let limit = |max_bytes| Bounds { max_bytes: Some(max_bytes), ..Bounds::default() };
    let before = Some(build_offset(2));
    // Each of the three payloads is one message. Only the listed range of them is valid.
    for (bounds, expected_range) in [
        (tail(TailLength::Messages(2)), 1..3),
        (tail(TailLength::Messages(9)), 0..3),
        (tail(TailLength::Bytes(1)), 2..3),
        (tail(TailLength::Bytes(2 * LENGTH)), 1..3),
        (tail(TailLength::Bytes(3 * LENGTH - 1)), 1..3),
        (Bounds { before, ..tail(TailLength::Messages(1)) }, 1..2),
        (Bounds { before, ..limit(3 * LENGTH) }, 0..2),
        (limit(1), 0..1),
        (limit(2 * LENGTH), 0..2),
    ] {
        let is_one_message = |id: &u32| {
            let payload = Payload { id: *id, length: LENGTH, is_json: true, stream_sequence: None };
            build_payload_bytes(0, 0, payload).iter().filter(|&&byte| byte == b';').count() == 1
        };
        let ids: Vec<_> = (0..).filter(is_one_message).take(3).collect();
        let history = History { is_json: true, ..History::create(None) };
        let history =
            ids.iter().zip(1..).fold(history, |history, (&id, end)| history.add_append(id, None, 204, end));
        for range in (0..=3).flat_map(|start| (start..=3).map(move |end| start..end)) {
            let read =
                history.clone().add_read(ReadMode::Bounded(bounds), &ids[range.clone()]).set_last_start(0);
            let read = read.change_last(|Operation { response, .. }| {
                response.first_offset = Some(build_offset(range.start as u64));
                response.next_offset = Some(build_offset(range.end as u64));
                response.is_up_to_date = range.end == 3;
            });
            if range == expected_range {
                read.finish(&ids).assert_valid();
            } else {
                read.finish(&ids).assert_violates(Promise::Ranges);
            }
        }
    }
}
