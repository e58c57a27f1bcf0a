//! The requests of tails and catch-up reads: connecting, retrying, disconnecting and resuming.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use rand::Rng;
use smallvec::SmallVec;
use tailwater_sse::{SseParser, Syntax};

use super::stream::{Stream, get_traffic_report};
use super::verification::ReadCursor;
use super::writer::MAX_IMMEDIATE_REDIRECTS;
use super::{Attempt, MAINTENANCE_INTERVAL, RequestKind, SECOND, Timer, Worker};
use crate::http::{Event, HeaderValue, ReceiveMode, Request, RequestHandle, ResponseHead};
use crate::options::{ReaderKind, Routing, Workload};
use crate::record::RecordEntry;
use crate::stream_key::{StreamKey, StreamKind};

const QUERY_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-').remove(b'.');
const STALL_CHECK_INTERVAL: u64 = SECOND / 2;
/// The default idle timeout of the client libraries.
const MAX_READ_TIMEOUT: u64 = 30 * SECOND;
/// The probability that a stall check moves an idle tail off a silent endpoint, which spreads the reconnections over
/// about ten seconds. A node that answers ends its tails by itself.
const IDLE_FAILOVER_PROBABILITY: f64 = 0.05;
/// A tail without bytes for this long is idle, as in the client libraries.
const IDLE_TAIL_TIME: u64 = 10 * SECOND;
/// After its connection has failed, an idle tail reconnects at a random time within its idle time divided by this,
/// limited to [`IDLE_RECONNECT_INTERVAL_RANGE`].
const IDLE_TIME_DIVISOR: u64 = 5;
const IDLE_RECONNECT_INTERVAL_RANGE: (u64, u64) = (3 * SECOND, 10 * SECOND);

#[derive(Clone, Copy)]
pub enum Purpose {
    /// Follows the stream at `stream_index`. The first undelivered append is `next_sequence`.
    Tail { stream_index: u32, next_sequence: u32 },
    /// Requests a live read and never consumes it.
    Blocked,
    /// Reads to the end. It is a history read if it has a `scheduled_time`, and otherwise a read-back.
    CatchUp { minimum_length: u64, maximum_length: u64, scheduled_time: Option<u64> },
}

pub enum ReadState {
    /// Deliberately disconnected, or done.
    Offline,
    AwaitingRetry,
    AwaitingHead,
    Events(SseParser),
    Body(Box<ResponseHead>),
}

pub struct Reader {
    pub cursor: ReadCursor,
    pub purpose: Purpose,
    pub state: ReadState,
    /// Appends from before the last resume count their delivery latency from that time.
    pub resume_time: u64,
    attempt: Attempt,
    handle: Option<RequestHandle>,
    /// When a stall check first found it waiting for the server, or 0.
    waiting_since: u64,
    pub endpoint_index: u16,
    /// The value of that header, with `--signing-key`.
    authorization: Option<Box<str>>,
    /// The latest `Stream-Resume-Ticket`, or empty.
    resume_ticket: HeaderValue,
    /// When it last received bytes of its stream, or else when it was added.
    last_bytes_time: u64,
    /// Whether its latest request, or the long-poll before that, has been accepted.
    is_connected: bool,
    failure_count: u8,
    /// The consecutive timeouts of a tail without a response.
    timeout_count: u8,
    /// Whether a node has just ended the tail or refused it with a delay. The next node may then hold its request.
    expects_hold: bool,
    redirect_count: u8,
    first_byte: FirstByte,
    /// Whether it is included in `pending_reader_count`.
    is_pending: bool,
}

impl Reader {
    /// The timeout doubles each time that it expires, as in the client libraries.
    fn compute_timeout(&self, first_timeout: u64) -> u64 {
        let doubling_count = if self.expects_hold { u8::MAX } else { self.timeout_count };
        (first_timeout << doubling_count.min(16)).min(MAX_READ_TIMEOUT.max(first_timeout))
    }
}

/// What ends the measurement that began at `resume_time`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FirstByte {
    NotMeasured,
    ResponseHead,
    Content,
}

impl Worker<'_> {
    /// Gives a created stream its reader, if the workload has one for it.
    pub(super) fn attach_reader(&mut self, stream_index: usize) {
        let stream = &self.streams[stream_index];
        let has_reader = match stream.key.kind {
            StreamKind::Chat | StreamKind::Idle | StreamKind::Shared => true,
            StreamKind::Population => self.run.workload.workload == Workload::Zipf,
            StreamKind::Viral => false,
        };
        if has_reader && self.run.workload.readers != ReaderKind::None {
            let purpose =
                Purpose::Tail { stream_index: stream_index as u32, next_sequence: stream.first_sequence };
            let reader_index = self.add_reader(stream.key, purpose);
            let stream = &mut self.streams[stream_index];
            stream.reader_index = Some(reader_index as u32);
            stream.is_transient &= stream.key.kind == StreamKind::Chat;
            self.connect_reader(reader_index);
        }
    }

    pub(super) fn start_catch_up(&mut self, entry: RecordEntry, scheduled_time: Option<u64>) {
        let (minimum_length, maximum_length) = (entry.acknowledged_length, entry.sent_length);
        let index =
            self.add_reader(entry.key, Purpose::CatchUp { minimum_length, maximum_length, scheduled_time });
        if let Some(scheduled_time) = scheduled_time {
            (self.readers[index].resume_time, self.readers[index].first_byte) =
                (scheduled_time, FirstByte::Content);
        }
        self.connect_reader(index);
    }

    /// Adds an offline reader at the start of a stream.
    pub(super) fn add_reader(&mut self, key: StreamKey, purpose: Purpose) -> usize {
        let attempt = self.create_attempt(RequestKind::Read, self.readers.vacant_key());
        self.readers.insert(Reader {
            cursor: ReadCursor::new(key),
            purpose,
            state: ReadState::Offline,
            resume_time: 0,
            attempt,
            handle: None,
            waiting_since: 0,
            endpoint_index: 0,
            authorization: self.run.reader_tokens.as_ref().map(|tokens| {
                let subject = format!("reader-{}-{}", self.worker_index, attempt.serial);
                format!("Bearer {}", tokens.sign_token(&subject, key.to_string())).into()
            }),
            resume_ticket: HeaderValue::new(),
            last_bytes_time: self.now,
            is_connected: false,
            failure_count: 0,
            timeout_count: 0,
            expects_hold: false,
            redirect_count: 0,
            first_byte: FirstByte::NotMeasured,
            is_pending: false,
        })
    }

    /// Sends a reader's first request. A long-poll has no response that setup could wait for.
    pub(super) fn connect_reader(&mut self, index: usize) {
        let reader = &mut self.readers[index];
        reader.is_pending =
            matches!(reader.purpose, Purpose::CatchUp { .. }) || self.run.workload.readers == ReaderKind::Sse;
        self.pending_reader_count += usize::from(reader.is_pending);
        self.send_read(index, None);
    }

    pub(super) fn remove_reader(&mut self, index: usize) {
        self.stop_reader(index);
        self.readers.remove(index);
    }

    /// Cancels the current request, and leaves the reader offline.
    pub(super) fn stop_reader(&mut self, index: usize) {
        self.end_attempt(index, ReadState::Offline);
        self.pending_reader_count -= usize::from(std::mem::take(&mut self.readers[index].is_pending));
    }

    fn end_attempt(&mut self, index: usize, next_state: ReadState) -> Attempt {
        let next_attempt = self.create_attempt(RequestKind::Read, index);
        let reader = &mut self.readers[index];
        if let Some(handle) = reader.handle.take() {
            self.client.cancel_request(handle, reader.attempt.encode());
        }
        reader.cursor.discard_uncommitted_bytes();
        (reader.attempt, reader.state, reader.waiting_since) = (next_attempt, next_state, 0);
        next_attempt
    }

    pub(super) fn disconnect_until(&mut self, index: usize, resume_time: u64) {
        self.stop_reader(index);
        self.set_timer(resume_time, Timer::ResumeRead(self.readers[index].attempt));
    }

    fn is_current_read(&self, attempt: Attempt) -> bool {
        self.readers.get(attempt.index as usize).is_some_and(|reader| reader.attempt == attempt)
    }

    pub(super) fn resume_read(&mut self, attempt: Attempt, resume_time: u64) {
        if !self.is_current_read(attempt) {
            return;
        }
        let index = attempt.index as usize;
        self.readers[index].first_byte = match (self.has_unread_appends(index), self.run.workload.readers) {
            (true, _) => FirstByte::Content,
            (false, ReaderKind::Sse) => FirstByte::ResponseHead,
            (false, _) => FirstByte::NotMeasured,
        };
        self.readers[index].resume_time = resume_time;
        self.send_read(index, None);
    }

    pub(super) fn resend_read(&mut self, attempt: Attempt) {
        if self.is_current_read(attempt) {
            self.send_read(attempt.index as usize, Some(self.readers[attempt.index as usize].endpoint_index));
        }
    }

    fn send_read(&mut self, index: usize, failed_endpoint: Option<u16>) {
        let reader = &self.readers[index];
        let preferred_endpoint =
            match (reader.cursor.key.kind, self.run.workload.viral_endpoint, reader.purpose) {
                (StreamKind::Viral, Some(endpoint_index), _) => Some(endpoint_index as u16),
                (_, _, Purpose::Tail { stream_index, .. }) => {
                    self.streams[stream_index as usize].redirect_endpoint
                }
                _ => None,
            };
        // The readers of the viral stream spread over all endpoints.
        let is_routed = self.routes.has_map() && reader.cursor.key.kind != StreamKind::Viral;
        let name_hash = is_routed.then(|| reader.cursor.key.hash_name(self.routes.partition_delimiter));
        let leader_index = name_hash.and_then(|name_hash| match reader.purpose {
            Purpose::CatchUp { .. } => self.find_leader_or_peer(name_hash),
            Purpose::Tail { .. } | Purpose::Blocked => self.find_tail_endpoint_or_peer(name_hash),
        });
        self.readers[index].redirect_count = 0;
        let endpoint_index =
            leader_index.unwrap_or_else(|| self.choose_endpoint(preferred_endpoint, failed_endpoint));
        self.send_read_to(index, endpoint_index);
    }

    /// Moves the tail of a stream that is being written to its leader, or off an unavailable endpoint.
    pub(super) fn reroute_reader(&mut self, stream_index: usize) {
        let Stream { reader_index: Some(index), .. } = self.streams[stream_index] else { return };
        let name_hash = self.get_name_hash(stream_index);
        match self.find_tail_endpoint(name_hash) {
            Some(leader_index) => self.move_reader(index as usize, leader_index),
            None => self.fail_over_reader(index as usize, 1.0),
        }
    }

    fn fail_over_reader(&mut self, index: usize, probability: f64) {
        if self.run.client.routing == Routing::Leader
            && !self.is_available(self.readers[index].endpoint_index)
            && self.rng.random_bool(probability)
        {
            let endpoint_index = self.choose_endpoint(None, None);
            self.move_reader(index, endpoint_index);
        }
    }

    /// Reconnects a connected reader, provided that `better_index` is another, available endpoint.
    fn move_reader(&mut self, index: usize, better_index: u16) {
        let reader = &self.readers[index];
        if reader.endpoint_index != better_index
            && self.is_available(better_index)
            && !matches!(reader.state, ReadState::Offline | ReadState::AwaitingRetry)
        {
            self.report.moved_tail_count += 1;
            self.send_read(index, None);
        }
    }

    fn send_read_to(&mut self, index: usize, endpoint_index: u16) {
        let id = self.end_attempt(index, ReadState::AwaitingHead).encode();
        self.write_stream_path(self.readers[index].cursor.key);
        let (reader, path) = (&mut self.readers[index], &mut self.path_buffer);
        let (live_query, receive_mode) = match (reader.purpose, self.run.workload.readers) {
            (Purpose::CatchUp { .. }, _) => ("", ReceiveMode::Bulk),
            (Purpose::Blocked, _) => ("&live=sse", ReceiveMode::Blocked),
            (Purpose::Tail { .. }, ReaderKind::LongPoll) => ("&live=long-poll", ReceiveMode::Normal),
            // A flow-control window of 64 KiB would limit the stream of many writers to about 20 MB/s.
            (Purpose::Tail { .. }, _) if reader.cursor.key.kind == StreamKind::Shared => {
                ("&live=sse", ReceiveMode::Bulk)
            }
            (Purpose::Tail { .. }, _) => ("&live=sse", ReceiveMode::Normal),
        };
        write_query_value(path, "?offset=", &reader.cursor.offset);
        path.extend_from_slice(live_query.as_bytes());
        if !reader.cursor.cache_cursor.is_empty() && !live_query.is_empty() {
            write_query_value(path, "&cursor=", &reader.cursor.cache_cursor);
        }
        let authorization = reader.authorization.as_deref().unwrap_or_default().as_bytes();
        let headers: SmallVec<[_; 2]> =
            [("authorization", authorization), ("stream-resume-ticket", &reader.resume_ticket)]
                .into_iter()
                .filter(|(_, value)| !value.is_empty())
                .collect();
        let request = Request { id, method: "GET", path, headers: &headers, body: &[], receive_mode };
        reader.endpoint_index = endpoint_index;
        reader.is_connected &= self.run.workload.readers == ReaderKind::LongPoll;
        reader.handle = self.client.send_request(endpoint_index.into(), &request);
    }

    fn schedule_read_retry(&mut self, index: usize, retry_after_ms: Option<u32>) {
        let failure_count = self.readers[index].failure_count;
        self.readers[index].failure_count = failure_count.saturating_add(1);
        let retry_time = self.get_retry_time(failure_count, retry_after_ms);
        self.retry_read_at(index, retry_time);
    }

    fn retry_read_at(&mut self, index: usize, retry_time: u64) {
        let attempt = self.end_attempt(index, ReadState::AwaitingRetry);
        self.readers[index].is_connected = false;
        self.set_timer(retry_time, Timer::RetryRead(attempt));
    }

    fn handle_connection_failure(&mut self, index: usize) {
        let Reader { purpose, is_connected, last_bytes_time, .. } = self.readers[index];
        let is_live = !matches!(purpose, Purpose::CatchUp { .. });
        if is_live && is_connected && self.now >= last_bytes_time + IDLE_TAIL_TIME {
            let (min_interval, max_interval) = IDLE_RECONNECT_INTERVAL_RANGE;
            let interval =
                ((self.now - last_bytes_time) / IDLE_TIME_DIVISOR).clamp(min_interval, max_interval);
            let retry_time = self.now + self.rng.random_range(0..interval);
            self.retry_read_at(index, retry_time);
        } else {
            self.schedule_read_retry(index, None);
        }
    }

    pub(super) fn handle_read_event(&mut self, attempt: Attempt, event: Event, data: &[u8]) {
        if !self.is_current_read(attempt) {
            return;
        }
        let index = attempt.index as usize;
        let previous_position = self.readers[index].cursor.committed_position;
        let violation_kind = if matches!(event, Event::Head(_)) { "missing_stream" } else { "wrong_read" };
        if let Event::Head(head) = &event
            && !head.resume_ticket.is_empty()
        {
            self.readers[index].resume_ticket.clone_from(&head.resume_ticket);
        }
        let result = match event {
            Event::Head(head) if matches!(head.status, 200 | 204) => {
                self.begin_response(index, head);
                Ok(())
            }
            Event::Head(head) => self.handle_read_rejection(index, &head),
            Event::Data(range) => self.receive_body(index, &data[range]),
            Event::End => self.end_response(index),
            Event::Failed(error) => {
                self.handle_transport_error("read", self.readers[index].endpoint_index, error);
                self.handle_connection_failure(index);
                Ok(())
            }
        };
        if let Err(message) = result {
            return self.fail_reader(index, violation_kind, &message);
        }
        if let Some(reader) = self.readers.get_mut(index)
            && reader.cursor.committed_position > previous_position
        {
            (reader.failure_count, reader.waiting_since, self.last_progress_time) = (0, 0, self.now);
            if let Purpose::Tail { stream_index, .. } = reader.purpose {
                self.release_stream(stream_index as usize);
            }
        }
    }

    fn begin_response(&mut self, index: usize, head: ResponseHead) {
        let reader = &mut self.readers[index];
        (reader.waiting_since, reader.timeout_count, reader.expects_hold) = (0, 0, false);
        reader.is_connected = true;
        let is_catch_up = matches!(reader.purpose, Purpose::CatchUp { .. });
        if !is_catch_up && std::mem::take(&mut reader.is_pending) {
            self.pending_reader_count -= 1;
            self.last_progress_time = self.now;
        }
        reader.state = if is_catch_up || self.run.workload.readers == ReaderKind::LongPoll {
            ReadState::Body(Box::new(head))
        } else {
            ReadState::Events(SseParser::new(head.is_base64, Syntax::Lenient))
        };
        if reader.first_byte == FirstByte::ResponseHead {
            self.record_first_byte(index);
        }
    }

    fn receive_body(&mut self, index: usize, bytes: &[u8]) -> Result<(), String> {
        if matches!(self.readers[index].purpose, Purpose::Blocked) {
            return Ok(());
        }
        let previous_position = self.readers[index].cursor.received_position;
        self.verify_body(index, bytes)?;
        if self.readers[index].cursor.received_position > previous_position {
            (self.readers[index].waiting_since, self.readers[index].last_bytes_time) = (0, self.now);
            self.record_first_byte(index);
        }
        Ok(())
    }

    fn record_first_byte(&mut self, index: usize) {
        let reader = &mut self.readers[index];
        let was_measured =
            std::mem::replace(&mut reader.first_byte, FirstByte::NotMeasured) != FirstByte::NotMeasured;
        if was_measured && self.measured_interval.contains(&reader.resume_time) {
            let histogram = match reader.purpose {
                Purpose::CatchUp { .. } => &mut self.report.history_first_byte,
                _ => &mut get_traffic_report(&mut self.report, reader.cursor.key).resume,
            };
            histogram.record_latency(self.now - reader.resume_time);
        }
    }

    fn handle_read_rejection(&mut self, index: usize, head: &ResponseHead) -> Result<(), String> {
        // The error body is discarded. Cancelling it would close a reusable HTTP/1.1 connection.
        self.readers[index].handle = None;
        match self.resolve_redirect(head) {
            Some(target_index) if self.readers[index].redirect_count < MAX_IMMEDIATE_REDIRECTS => {
                self.readers[index].redirect_count += 1;
                self.send_read_to(index, target_index);
                return Ok(());
            }
            Some(_) => {}
            None => self.count_error("read", format_args!("http_{}", head.status)),
        }
        if matches!(head.status, 404 | 410) {
            return Err(format!("status {} for a stream whose creation was acknowledged", head.status));
        }
        let reader = &mut self.readers[index];
        reader.expects_hold |=
            matches!(reader.purpose, Purpose::Tail { .. }) && head.retry_after_ms.is_some();
        self.schedule_read_retry(index, head.retry_after_ms);
        Ok(())
    }

    fn end_response(&mut self, index: usize) -> Result<(), String> {
        let reader = &mut self.readers[index];
        reader.handle = None;
        let state = std::mem::replace(&mut reader.state, ReadState::Offline);
        let (ReadState::Body(head), Purpose::Tail { .. } | Purpose::CatchUp { .. }) = (state, reader.purpose)
        else {
            // Servers end event streams periodically.
            if !reader.cursor.is_closed {
                reader.expects_hold = true;
                self.schedule_read_retry(index, None);
            }
            return Ok(());
        };
        let is_empty = reader.cursor.received_position == reader.cursor.committed_position;
        self.commit_read(index, &head.next_offset, &head.cursor, head.is_closed)?;
        match self.readers[index].purpose {
            Purpose::CatchUp { .. } if head.is_up_to_date || head.is_closed || is_empty => {
                self.finish_catch_up(index)?;
                self.remove_reader(index);
            }
            _ if head.is_closed => {}
            _ => self.send_read(index, None),
        }
        Ok(())
    }

    /// Reports a violation and stops the reader, because all that follows would be wrong too.
    fn fail_reader(&mut self, index: usize, kind: &str, message: &str) {
        self.report.add_violation(kind, &format!("{}: {message}", self.readers[index].cursor.key));
        if let Purpose::Tail { stream_index, .. } = self.readers[index].purpose {
            self.streams[stream_index as usize].reader_index = None;
            if self.readers[index].cursor.key.kind == StreamKind::Shared {
                self.shared_writers.iter().for_each(|&writer| self.streams[writer].reader_index = None);
            }
        }
        self.remove_reader(index);
    }

    /// Checks a slice of the readers, and moves those that have waited too long to another endpoint.
    pub(super) fn reconnect_stalled_readers(&mut self) {
        let capacity = self.readers.capacity();
        for _ in 0..capacity.div_ceil((STALL_CHECK_INTERVAL / MAINTENANCE_INTERVAL) as usize) {
            self.stall_check_index = (self.stall_check_index + 1) % capacity;
            let index = self.stall_check_index;
            let Some(reader) = self.readers.get(index) else { continue };
            let is_waiting = match reader.state {
                ReadState::Offline | ReadState::AwaitingRetry => false,
                ReadState::AwaitingHead if self.run.workload.readers == ReaderKind::Sse => true,
                _ => self.has_unread_appends(index),
            };
            if !is_waiting || reader.waiting_since == 0 {
                self.readers[index].waiting_since = if is_waiting { self.now } else { 0 };
            } else if self.now - reader.waiting_since >= reader.compute_timeout(self.get_request_timeout()) {
                let is_held = matches!(
                    (&reader.state, reader.purpose),
                    (ReadState::AwaitingHead, Purpose::Tail { .. })
                );
                let timeout_count = reader.timeout_count.saturating_add(is_held.into());
                self.handle_request_timeout(reader.endpoint_index);
                (self.readers[index].timeout_count, self.readers[index].expects_hold) =
                    (timeout_count, false);
                self.count_error("read", "timeout");
                self.schedule_read_retry(index, None);
            }
            if is_waiting {
                self.fail_over_reader(index, 1.0);
            } else if self.is_silent(self.readers[index].endpoint_index) {
                self.fail_over_reader(index, IDLE_FAILOVER_PROBABILITY);
            }
        }
    }

    /// Whether the server owes this reader bytes.
    pub(super) fn has_unread_appends(&self, index: usize) -> bool {
        let (stream_index, next_sequence) = match self.readers[index].purpose {
            Purpose::Tail { stream_index, next_sequence } => (stream_index, next_sequence),
            Purpose::Blocked => return false,
            Purpose::CatchUp { .. } => return true,
        };
        match self.readers[index].cursor.key.kind {
            StreamKind::Idle => false,
            StreamKind::Shared => (self.shared_writers.iter().map(|&writer| &self.streams[writer]))
                .any(|stream| stream.delivered_count < stream.acknowledged_count),
            _ => (self.streams[stream_index as usize].get_append(next_sequence))
                .is_some_and(|append| append.is_acknowledged && append.scheduled_time <= self.now),
        }
    }
}

fn write_query_value(path: &mut Vec<u8>, prefix: &str, value: &[u8]) {
    path.extend_from_slice(prefix.as_bytes());
    percent_encode(value, QUERY_ESCAPES).for_each(|part| path.extend_from_slice(part.as_bytes()));
}
