//! Stream creations and appends, with their retries.

use super::batch::write_item;
use super::stream::{Stream, get_traffic_report};
use super::{Attempt, RequestKind, Timer, Worker};
use crate::content::{mix_seed, write_record_header};
use crate::http::{Event, ReceiveMode, Request, RequestHandle, ResponseHead};
use crate::retry::RetryPolicy;
use crate::stream_key::{StreamKind, write_hexadecimal};

/// Longer chains of redirects are retried with backoff.
pub const MAX_IMMEDIATE_REDIRECTS: u8 = 3;

#[derive(Clone, Copy)]
enum Operation {
    Create { scheduled_time: u64 },
    Append { sequence: u32 },
}

impl Operation {
    fn get_name(self) -> &'static str {
        match self {
            Self::Create { .. } => "create",
            Self::Append { .. } => "append",
        }
    }
}

/// A write that is in flight or waits for a retry.
pub struct Write {
    stream_index: usize,
    operation: Operation,
    attempt: Attempt,
    handle: Option<RequestHandle>,
    endpoint_index: u16,
    failure_count: u8,
    redirect_count: u8,
    is_in_flight: bool,
}

impl Worker<'_> {
    /// Adds `stream` to the worker, and creates it on the server with its initial content.
    pub(super) fn create_stream(&mut self, stream: Stream, scheduled_time: u64) -> usize {
        let stream_index = self.streams.insert(stream);
        self.start_write(stream_index, Operation::Create { scheduled_time });
        stream_index
    }

    /// Adds an append to its producer's queue. Its latency counts from `scheduled_time`.
    pub(super) fn enqueue_append(&mut self, stream_index: usize, scheduled_time: u64, length: u32) {
        let stream = &mut self.streams[stream_index];
        stream.push_append(scheduled_time, length);
        get_traffic_report(&mut self.report, stream.key).scheduled_appends += 1;
        let lag = self.now - scheduled_time;
        if stream.key.kind != StreamKind::Viral
            && let Some(row) = self.get_timeline_second(scheduled_time)
        {
            row.scheduled_appends += 1;
            row.scheduling_lag.record_latency(lag);
        }
        if self.measured_interval.contains(&scheduled_time) {
            self.report.generator.scheduling_lag.record_latency(lag);
        }
        self.send_queued_appends(stream_index);
    }

    /// Returns the first sequence number that the stream may not send yet.
    fn get_window_end(&self, stream_index: usize) -> u32 {
        let stream = &self.streams[stream_index];
        let reduction = if stream.is_failed { 0 } else { stream.window_reduction };
        stream.acknowledged_count.saturating_add(self.run.workload.get_max_in_flight() - reduction)
    }

    fn send_deferred_retries(&mut self, stream_index: usize) {
        let keys = (stream_index, 0)..(stream_index, self.get_window_end(stream_index));
        while let Some((&key, &attempt)) = self.deferred_retries.range(keys.clone()).next() {
            self.deferred_retries.remove(&key);
            self.resend_write(attempt);
        }
    }

    fn send_queued_appends(&mut self, stream_index: usize) {
        let window_end = self.get_window_end(stream_index);
        loop {
            let stream = &mut self.streams[stream_index];
            let sequence = stream.sent_count;
            let can_send = sequence < window_end && stream.is_created && !stream.is_failed;
            let Some(append) = stream.get_append(sequence).filter(|_| can_send) else { return };
            stream.sent_length = append.end_position;
            stream.sent_count += 1;
            self.start_write(stream_index, Operation::Append { sequence });
        }
    }

    fn choose_write_endpoint(&mut self, stream_index: usize, failed_index: Option<u16>) -> u16 {
        let Stream { redirect_endpoint, .. } = self.streams[stream_index];
        let name_hash = self.get_name_hash(stream_index);
        let leader_index = self.find_leader(name_hash);
        self.report.routed_write_count += u64::from(leader_index.is_some());
        self.report.unrouted_write_count += u64::from(leader_index.is_none());
        let preferred_index =
            redirect_endpoint.filter(|_| failed_index.is_none()).or(self.open_batches.first_endpoint);
        (leader_index.or_else(|| self.find_leader_or_peer(name_hash)))
            .unwrap_or_else(|| self.choose_endpoint(preferred_index, failed_index))
    }

    fn start_write(&mut self, stream_index: usize, operation: Operation) {
        let attempt = self.create_attempt(RequestKind::Write, self.writes.vacant_key());
        let endpoint_index = self.choose_write_endpoint(stream_index, None);
        let write = Write {
            stream_index,
            operation,
            attempt,
            handle: None,
            endpoint_index,
            failure_count: 0,
            redirect_count: 0,
            is_in_flight: false,
        };
        let write_index = self.writes.insert(write);
        self.send_write(write_index);
    }

    fn send_write(&mut self, write_index: usize) {
        let Write { stream_index, operation, attempt, endpoint_index, .. } = self.writes[write_index];
        self.writes[write_index].is_in_flight = true;
        self.reroute_reader(stream_index);
        self.write_stream_path(self.streams[stream_index].key);
        let stream = &self.streams[stream_index];
        let (seed, corpus, body) = (stream.get_content_seed(), &self.run.corpus, &mut self.body_buffer);
        body.clear();
        // A producer ID is unique to the run, so that sequence numbers start at 0 on existing streams too.
        let path_length = self.path_buffer.len();
        write_hexadecimal(&mix_seed(seed, self.run.run_id.into()).to_be_bytes(), &mut self.path_buffer);
        let (path, producer_id) = self.path_buffer.split_at(path_length);
        let mut digits = itoa::Buffer::new();
        let (method, sequence_text, header_count) = match operation {
            Operation::Create { .. } => {
                corpus.write_body(seed, 0, stream.acknowledged_length as usize, body);
                ("PUT", "", 1)
            }
            Operation::Append { sequence } => {
                let append = stream.get_append(sequence).expect("unacknowledged append is retained");
                if let Some(writer_index) = stream.writer_index {
                    write_record_header(writer_index, append.length as usize, body);
                }
                corpus.write_body(
                    seed,
                    append.end_position - u64::from(append.length),
                    append.length as usize,
                    body,
                );
                ("POST", digits.format(sequence), if stream.is_closed_by(sequence) { 5 } else { 4 })
            }
        };
        let headers: [(&str, &[u8]); 5] = [
            ("content-type", self.run.workload.content_type.as_bytes()),
            ("producer-id", producer_id),
            ("producer-epoch", b"0"),
            ("producer-seq", sequence_text.as_bytes()),
            ("stream-closed", b"true"),
        ];
        let (id, headers) = (attempt.encode(), &headers[..header_count]);
        self.write_deadlines.push_back((self.now + self.get_request_timeout(), attempt));
        if method == "POST" && self.run.workload.batch_interval.is_some() {
            let name = &path[self.run.client.path_prefix.trim_end_matches('/').len() + 1..];
            write_item(name, headers, &self.body_buffer, self.open_batches.get_body(endpoint_index));
            return self.add_to_batch(endpoint_index, attempt);
        }
        let body = &self.body_buffer;
        let request = Request { id, method, path, headers, body, receive_mode: ReceiveMode::Normal };
        self.writes[write_index].handle = self.client.send_request(endpoint_index.into(), &request);
    }

    /// Retries the writes that are in flight to an unavailable endpoint, if another one is available.
    pub(super) fn fail_over_writes(&mut self, endpoint_index: u16) {
        if !(0..self.endpoints.len() as u16).any(|index| self.is_available(index)) {
            return;
        }
        let writes = self
            .writes
            .iter()
            .filter(|(_, write)| write.is_in_flight && write.endpoint_index == endpoint_index);
        for write_index in writes.map(|(index, _)| index).collect::<Vec<_>>() {
            self.cancel_and_retry_write(write_index, "failover");
        }
    }

    fn cancel_and_retry_write(&mut self, write_index: usize, cause: &str) {
        let Write { operation, attempt, handle, .. } = self.writes[write_index];
        if let Some(handle) = handle {
            self.client.cancel_request(handle, attempt.encode());
        }
        self.count_error(operation.get_name(), cause);
        self.schedule_write_retry(write_index, None);
    }

    fn find_write(&self, attempt: Attempt) -> Option<&Write> {
        self.writes.get(attempt.index as usize).filter(|write| write.attempt == attempt)
    }

    pub(super) fn handle_write_event(&mut self, attempt: Attempt, event: Event) {
        let Some(&Write { operation, endpoint_index, .. }) = self.find_write(attempt) else { return };
        let write_index = attempt.index as usize;
        match event {
            Event::Head(head) if (200..300).contains(&head.status) => self.complete_write(write_index, &head),
            Event::Head(head) => match self.resolve_redirect(&head) {
                Some(target_index) => self.redirect_write(write_index, target_index),
                None => self.handle_write_rejection(write_index, &head),
            },
            Event::Failed(error) => {
                self.handle_transport_error(operation.get_name(), endpoint_index, error);
                self.schedule_write_retry(write_index, None);
            }
            Event::Data(_) | Event::End => {}
        }
    }

    fn redirect_write(&mut self, write_index: usize, target_index: u16) {
        let attempt = self.create_attempt(RequestKind::Write, write_index);
        let write = &mut self.writes[write_index];
        if write.redirect_count == MAX_IMMEDIATE_REDIRECTS {
            return self.schedule_write_retry(write_index, None);
        }
        (write.attempt, write.endpoint_index) = (attempt, target_index);
        write.redirect_count += 1;
        self.streams[write.stream_index].redirect_endpoint =
            self.run.client.cache_redirects.then_some(target_index);
        self.send_write(write_index);
    }

    fn handle_write_rejection(&mut self, write_index: usize, head: &ResponseHead) {
        let Write { stream_index, operation, .. } = self.writes[write_index];
        self.count_error(operation.get_name(), format_args!("http_{}", head.status));
        let stream = &mut self.streams[stream_index];
        if head.retry_after_ms.is_some() && self.run.client.retry_policy == RetryPolicy::RetryAfter {
            stream.window_reduction = self.run.workload.get_max_in_flight() - 1;
        }
        // A pipelined append may overtake its predecessor.
        let is_reordered =
            head.is_sequence_gap && self.run.workload.get_max_in_flight() > 1 && !stream.is_failed;
        if is_reordered || matches!(head.status, 408 | 429 | 500 | 502..=504 | 520..=522 | 524) {
            return self.schedule_write_retry(write_index, head.retry_after_ms);
        }
        stream.is_failed = true;
        if stream.is_created
            && (head.status == 404 || head.is_sequence_gap && self.run.workload.get_max_in_flight() == 1)
        {
            self.report.add_violation(
                "denied_write",
                &format!("{}: status {} denies an acknowledged write", stream.key, head.status),
            );
        }
        self.writes.remove(write_index);
        self.send_deferred_retries(stream_index);
    }

    fn schedule_write_retry(&mut self, write_index: usize, retry_after_ms: Option<u32>) {
        let attempt = self.create_attempt(RequestKind::Write, write_index);
        let retry_time = self.get_retry_time(self.writes[write_index].failure_count, retry_after_ms);
        let write = &mut self.writes[write_index];
        (write.attempt, write.handle, write.redirect_count) = (attempt, None, 0);
        (write.failure_count, write.is_in_flight) = (write.failure_count.saturating_add(1), false);
        self.routes.mark_stale();
        self.set_timer(retry_time, Timer::RetryWrite(attempt));
    }

    pub(super) fn resend_write(&mut self, attempt: Attempt) {
        let Some(&Write { stream_index, operation, endpoint_index: failed_index, .. }) =
            self.find_write(attempt)
        else {
            return;
        };
        if let Operation::Append { sequence } = operation
            && sequence >= self.get_window_end(stream_index)
        {
            self.deferred_retries.insert((stream_index, sequence), attempt);
            return;
        }
        self.writes[attempt.index as usize].endpoint_index =
            self.choose_write_endpoint(stream_index, Some(failed_index));
        self.send_write(attempt.index as usize);
    }

    pub(super) fn expire_writes(&mut self) {
        while let Some(&(deadline, attempt)) = self.write_deadlines.front() {
            if let Some(&Write { endpoint_index, .. }) = self.find_write(attempt) {
                if deadline > self.now {
                    return;
                }
                self.handle_request_timeout(endpoint_index);
                self.cancel_and_retry_write(attempt.index as usize, "timeout");
            }
            self.write_deadlines.pop_front();
        }
    }

    fn complete_write(&mut self, write_index: usize, head: &ResponseHead) {
        let Write { stream_index, operation, .. } = self.writes.remove(write_index);
        self.last_progress_time = self.now;
        if let Some(leader_id) = head.leader_id.filter(|_| self.routes.has_map()) {
            let name_hash = self.get_name_hash(stream_index);
            self.routes.record_leader(name_hash, leader_id);
        }
        match operation {
            Operation::Create { scheduled_time } => self.complete_creation(stream_index, scheduled_time),
            Operation::Append { sequence } => {
                self.verify_acknowledged_offset(stream_index, sequence, head);
                self.complete_append(stream_index, sequence);
            }
        }
        self.send_deferred_retries(stream_index);
        self.send_queued_appends(stream_index);
        self.release_stream(stream_index);
    }

    fn complete_creation(&mut self, stream_index: usize, scheduled_time: u64) {
        let stream = &mut self.streams[stream_index];
        stream.is_created = true;
        if self.measured_interval.contains(&scheduled_time) {
            get_traffic_report(&mut self.report, stream.key)
                .creation
                .record_latency(self.now - scheduled_time);
        }
        self.report.setup_stream_count += u64::from(scheduled_time < self.start_time);
        self.attach_reader(stream_index);
    }

    fn complete_append(&mut self, stream_index: usize, sequence: u32) {
        self.record_write_pause(stream_index);
        let stream = &mut self.streams[stream_index];
        stream.acknowledge_append(sequence);
        stream.window_reduction = stream.window_reduction.saturating_sub(1);
        stream.last_acknowledgement_time = self.now;
        let append = stream.get_append(sequence).expect("append is retained until it is released");
        let latency = self.now - append.scheduled_time;
        let traffic = get_traffic_report(&mut self.report, stream.key);
        traffic.acknowledged_appends += 1;
        traffic.acknowledged_bytes += u64::from(append.length);
        if self.measured_interval.contains(&append.scheduled_time) {
            traffic.acknowledgement.record_latency(latency);
        }
        if stream.key.kind != StreamKind::Viral
            && let Some(row) = self.get_timeline_second(self.now)
        {
            row.acknowledgement.record_latency(latency);
        }
    }

    /// A write pause is an interval in which a stream has an append due and receives no acknowledgement.
    pub(super) fn record_write_pause(&mut self, stream_index: usize) {
        let stream = &self.streams[stream_index];
        if let Some(oldest_append) = stream.get_append(stream.acknowledged_count)
            && self.now >= self.measured_interval.start
        {
            let pause = self.now - oldest_append.scheduled_time.max(stream.last_acknowledgement_time);
            let longest_pause_ms =
                &mut get_traffic_report(&mut self.report, stream.key).longest_write_pause_ms;
            *longest_pause_ms = longest_pause_ms.max(pause as f64 / 1000.0);
        }
    }

    /// Forgets the completed appends, and a transient stream as a whole once nothing is outstanding.
    pub(super) fn release_stream(&mut self, stream_index: usize) {
        let stream = &mut self.streams[stream_index];
        stream.remove_completed_appends();
        if !(stream.is_transient && stream.is_created && stream.appends.is_empty()) {
            return;
        }
        let stream = self.streams.remove(stream_index);
        if let Some(reader_index) = stream.reader_index {
            self.remove_reader(reader_index as usize);
        }
        if stream.key.kind == StreamKind::Population {
            self.population.deactivate_stream(&stream);
        } else if self.needs_record() {
            self.retired_streams.push(stream.build_record_entry());
        }
    }

    pub(super) fn needs_record(&self) -> bool {
        self.run.workload.read_back || self.run.workload.save_record.is_some()
    }
}
