//! Sends appends through `POST /v1/batch`. Each is still retried and verified by itself.

use serde::Deserialize;
use tailwater_types::limits::MAX_BATCH_ITEM_COUNT;

use super::{Attempt, RequestKind, Timer, Worker, to_micros};
use crate::http::{Event, HeaderValue, ReceiveMode, Request, ResponseHead, TransportError};

/// A batch is sent before its interval ends if it reaches this size. Servers treat twice as much as bulk work.
const TARGET_BATCH_BYTES: usize = 256 << 10;
/// A batch of this size does not wait for the previous one's result, as in the client libraries.
const EFFICIENT_BATCH_BYTES: usize = 8 << 10;

#[derive(Clone, Default)]
struct OpenBatch {
    body: Vec<u8>,
    writes: Vec<Attempt>,
    /// The endpoint's previous batch while it has no response, and the time until which this one waits for that.
    predecessor: Option<(Attempt, u64)>,
}

/// The batches that are being filled, one for each endpoint. One timer sends them all.
pub struct OpenBatches {
    batches: Vec<OpenBatch>,
    /// The endpoint of the interval's first append, which appends without a known leader share.
    pub first_endpoint: Option<u16>,
    /// One interval after the batches were last due.
    next_send_time: u64,
}

impl OpenBatches {
    pub fn new(endpoint_count: usize) -> Self {
        Self { batches: vec![OpenBatch::default(); endpoint_count], first_endpoint: None, next_send_time: 0 }
    }

    pub fn get_body(&mut self, endpoint_index: u16) -> &mut Vec<u8> {
        &mut self.batches[usize::from(endpoint_index)].body
    }
}

pub struct SentBatch {
    endpoint_index: usize,
    writes: Vec<Attempt>,
    incomplete_line: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct ResultLine<'a> {
    index: usize,
    status: u16,
    stream_next_offset: Option<&'a str>,
    producer_expected_seq: Option<&'a str>,
    retry_after: Option<&'a str>,
    retry_after_ms: Option<&'a str>,
    stream_route: Option<&'a str>,
}

/// Appends one item. No name or value needs escaping.
pub fn write_item(name: &[u8], headers: &[(&str, &[u8])], data: &[u8], output: &mut Vec<u8>) {
    output.extend_from_slice(b"{\"length\":");
    output.extend_from_slice(itoa::Buffer::new().format(data.len()).as_bytes());
    for (key, value) in [("stream", name)].iter().chain(headers) {
        [b",\"", key.as_bytes(), b"\":\"", value, b"\""]
            .iter()
            .for_each(|part| output.extend_from_slice(part));
    }
    output.extend_from_slice(b"}\n");
    output.extend_from_slice(data);
}

impl Worker<'_> {
    /// Registers the write whose item has just been added to the body of an endpoint's batch.
    pub(super) fn add_to_batch(&mut self, endpoint_index: u16, write: Attempt) {
        let batch = &mut self.open_batches.batches[usize::from(endpoint_index)];
        batch.writes.push(write);
        if batch.writes.len() == MAX_BATCH_ITEM_COUNT || batch.body.len() >= TARGET_BATCH_BYTES {
            self.send_batch(endpoint_index.into());
        } else {
            self.schedule_batches(endpoint_index);
        }
    }

    fn schedule_batches(&mut self, endpoint_index: u16) {
        if self.open_batches.first_endpoint.is_none() {
            self.open_batches.first_endpoint = Some(endpoint_index);
            let send_time = self.open_batches.next_send_time.max(self.get_tick_time());
            self.open_batches.next_send_time =
                send_time + self.run.workload.batch_interval.map_or(0, to_micros).max(1);
            self.set_timer(send_time, Timer::SendBatches);
        }
    }

    pub(super) fn send_open_batches(&mut self) {
        self.open_batches.first_endpoint = None;
        for endpoint_index in 0..self.endpoints.len() {
            let OpenBatch { body, writes, predecessor } = &self.open_batches.batches[endpoint_index];
            match predecessor {
                _ if writes.is_empty() => {}
                Some((_, deadline)) if self.now < *deadline && body.len() < EFFICIENT_BATCH_BYTES => {
                    self.schedule_batches(endpoint_index as u16)
                }
                _ => self.send_batch(endpoint_index),
            }
        }
    }

    fn send_batch(&mut self, endpoint_index: usize) {
        let attempt = self.create_attempt(RequestKind::Batch, self.sent_batches.vacant_key());
        let OpenBatch { body, writes, predecessor } = &mut self.open_batches.batches[endpoint_index];
        *predecessor = Some((attempt, self.now + to_micros(self.run.workload.max_batch_delay)));
        let writes = std::mem::take(writes);
        self.sent_batches.insert(SentBatch { endpoint_index, writes, incomplete_line: Vec::new() });
        let (id, path) = (attempt.encode(), b"/v1/batch");
        let request =
            Request { id, method: "POST", path, headers: &[], body, receive_mode: ReceiveMode::Bulk };
        self.client.send_request(endpoint_index, &request);
        body.clear();
    }

    /// A batch is never cancelled, so it ends with `End` or `Failed`. Events for writes that have
    /// finished or timed out are ignored by their attempt.
    pub(super) fn handle_batch_event(&mut self, batch: Attempt, event: Event, data: &[u8]) {
        let index = batch.index as usize;
        let open_batch = &mut self.open_batches.batches[self.sent_batches[index].endpoint_index];
        open_batch.predecessor.take_if(|(attempt, _)| *attempt == batch);
        match event {
            Event::Head(head) if head.status == 200 => {}
            Event::Head(ResponseHead { status, retry_after_ms, .. }) => {
                for write in std::mem::take(&mut self.sent_batches[index].writes) {
                    self.handle_write_event(
                        write,
                        Event::Head(ResponseHead { status, retry_after_ms, ..Default::default() }),
                    );
                }
            }
            Event::Data(range) => self.handle_results(index, &data[range]),
            Event::End => self.end_batch(index, TransportError::Protocol("batch response lacks a result")),
            Event::Failed(error) => self.end_batch(index, error),
        }
    }

    fn end_batch(&mut self, index: usize, error: TransportError) {
        for write in self.sent_batches.remove(index).writes {
            self.handle_write_event(write, Event::Failed(error));
        }
    }

    fn handle_results(&mut self, index: usize, mut bytes: &[u8]) {
        while let Some(end) = memchr::memchr(b'\n', bytes) {
            let mut joined_line = std::mem::take(&mut self.sent_batches[index].incomplete_line);
            let mut line = &bytes[..end];
            if !joined_line.is_empty() {
                joined_line.extend_from_slice(line);
                line = &joined_line;
            }
            if let Ok(result) = serde_json::from_slice::<ResultLine<'_>>(line)
                && let Some(&write) = self.sent_batches[index].writes.get(result.index)
            {
                let mut head = ResponseHead {
                    status: result.status,
                    next_offset: HeaderValue::from_slice(
                        result.stream_next_offset.unwrap_or_default().as_bytes(),
                    ),
                    is_sequence_gap: result.producer_expected_seq.is_some(),
                    ..ResponseHead::default()
                };
                result.retry_after.inspect(|value| head.set_header(b"retry-after", value.as_bytes()));
                result.retry_after_ms.inspect(|value| head.set_header(b"retry-after-ms", value.as_bytes()));
                result.stream_route.inspect(|value| head.set_header(b"stream-route", value.as_bytes()));
                self.handle_write_event(write, Event::Head(head));
            }
            bytes = &bytes[end + 1..];
        }
        self.sent_batches[index].incomplete_line.extend_from_slice(bytes);
    }
}
