//! Sends appends through `POST /v1/batch`. Each is still retried and verified by itself.

use serde::Deserialize;
use tailwater_types::limits::MAX_BATCH_ITEM_COUNT;

use super::{Attempt, RequestKind, Timer, Worker, to_micros};
use crate::http::{Event, HeaderValue, ReceiveMode, Request, ResponseHead, TransportError};

/// A batch is sent before its interval ends if it reaches this size.
const TARGET_BATCH_BYTES: usize = 1 << 20;

/// The batch that is being filled.
#[derive(Default)]
pub struct OpenBatch {
    pub body: Vec<u8>,
    writes: Vec<Attempt>,
    /// The time of the timer that sends the batch.
    send_time: u64,
}

pub struct SentBatch {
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
    /// Registers the write whose item has just been added to the open batch's body.
    pub(super) fn add_to_batch(&mut self, write: Attempt) {
        self.open_batch.writes.push(write);
        if self.open_batch.writes.len() == MAX_BATCH_ITEM_COUNT
            || self.open_batch.body.len() >= TARGET_BATCH_BYTES
        {
            self.send_batch();
        } else if self.open_batch.writes.len() == 1 {
            self.open_batch.send_time = self.now + self.run.workload.batch_interval.map_or(0, to_micros);
            self.set_timer(self.open_batch.send_time, Timer::SendBatch);
        }
    }

    pub(super) fn send_due_batch(&mut self, time: u64) {
        if time == self.open_batch.send_time && !self.open_batch.writes.is_empty() {
            self.send_batch();
        }
    }

    fn send_batch(&mut self) {
        let writes = std::mem::take(&mut self.open_batch.writes);
        let endpoint_index = self.choose_endpoint(None, None);
        writes.iter().for_each(|&write| self.set_write_endpoint(write, endpoint_index));
        let index = self.sent_batches.insert(SentBatch { writes, incomplete_line: Vec::new() });
        let id = self.create_attempt(RequestKind::Batch, index).encode();
        let (path, body) = (b"/v1/batch", &self.open_batch.body);
        let request =
            Request { id, method: "POST", path, headers: &[], body, receive_mode: ReceiveMode::Bulk };
        self.client.send_request(endpoint_index.into(), &request);
        self.open_batch.body.clear();
    }

    /// A batch is never cancelled, so it ends with `End` or `Failed`. Events for writes that have
    /// finished or timed out are ignored by their attempt.
    pub(super) fn handle_batch_event(&mut self, batch: Attempt, event: Event, data: &[u8]) {
        let index = batch.index as usize;
        match event {
            Event::Head(head) if head.status == 200 => {}
            Event::Head(ResponseHead { status, retry_after_seconds, .. }) => {
                for write in std::mem::take(&mut self.sent_batches[index].writes) {
                    self.handle_write_event(
                        write,
                        Event::Head(ResponseHead { status, retry_after_seconds, ..Default::default() }),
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
                let head = ResponseHead {
                    status: result.status,
                    next_offset: HeaderValue::from_slice(
                        result.stream_next_offset.unwrap_or_default().as_bytes(),
                    ),
                    retry_after_seconds: result.retry_after.and_then(|seconds| seconds.parse().ok()),
                    is_sequence_gap: result.producer_expected_seq.is_some(),
                    ..ResponseHead::default()
                };
                self.handle_write_event(write, Event::Head(head));
            }
            bytes = &bytes[end + 1..];
        }
        self.sent_batches[index].incomplete_line.extend_from_slice(bytes);
    }
}
