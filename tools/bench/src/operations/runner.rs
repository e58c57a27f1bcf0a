//! One thread's closed loop.

use std::time::{Duration, Instant};

use slab::Slab;

use super::operation::{Operation, StreamSet};
use crate::http::{Client, Event, EventBatch, ReceiveMode, Request, ResponseHead};
use crate::{BenchError, ClientOptions, LatencyHistogram};

const POLL_TIMEOUT: Duration = Duration::from_millis(100);

struct PendingRequest {
    index: u64,
    start: Instant,
    head: ResponseHead,
    body: Vec<u8>,
}

pub struct Runner {
    client: Client,
    endpoint_count: usize,
    concurrency: usize,
    progress_timeout: Duration,
    /// Indexed by request ID.
    requests: Slab<PendingRequest>,
}

impl Runner {
    pub fn new(options: &ClientOptions) -> Result<Self, BenchError> {
        Ok(Self {
            client: Client::new(options.build_client_config()?)?,
            endpoint_count: options.endpoints.len(),
            concurrency: options.concurrency.get(),
            progress_timeout: options.drain_timeout,
            requests: Slab::new(),
        })
    }

    /// Sends one request for each of `indexes`, and returns their latencies.
    pub fn run_requests(
        &mut self,
        streams: &StreamSet,
        operation: Operation,
        mut indexes: impl Iterator<Item = u64>,
    ) -> Result<LatencyHistogram, BenchError> {
        // A client needs each page of a listing in order to request the next.
        let concurrency = if operation == Operation::List { 1 } else { self.concurrency };
        let create_error = |cause| BenchError::Operation(format!("{operation:?}: {cause}"));
        let (mut latency, mut batch) = (LatencyHistogram::default(), EventBatch::default());
        let mut last_progress_time = Instant::now();
        loop {
            for index in indexes.by_ref().take(concurrency - self.requests.len()) {
                self.send_request(streams, operation, index);
            }
            if self.requests.is_empty() {
                return Ok(latency);
            } else if last_progress_time.elapsed() > self.progress_timeout {
                return Err(create_error("no response within --drain-timeout".to_owned()));
            }
            self.client.flush_connections();
            self.client.poll_events(POLL_TIMEOUT, &mut batch)?;
            for (id, event) in batch.events.drain(..) {
                let request = &mut self.requests[id as usize];
                match event {
                    Event::Head(head) => request.head = head,
                    Event::Data(range) => request.body.extend_from_slice(&batch.data[range]),
                    Event::Failed(error) => return Err(create_error(error.to_string())),
                    Event::End => {
                        let PendingRequest { index, start, head, body } = self.requests.remove(id as usize);
                        last_progress_time = Instant::now();
                        latency.record_latency((last_progress_time - start).as_micros() as u64);
                        streams.check_response(operation, index, &head, &body).map_err(create_error)?;
                    }
                }
            }
        }
    }

    fn send_request(&mut self, streams: &StreamSet, operation: Operation, index: u64) {
        let prepared = streams.prepare_request(operation, index);
        let header = prepared.header.as_ref().map(|(name, value)| (*name, value.as_bytes()));
        let (head, body) = Default::default();
        let request = Request {
            id: self.requests.insert(PendingRequest { index, start: Instant::now(), head, body }) as u64,
            method: prepared.method,
            path: prepared.path.as_bytes(),
            headers: header.as_slice(),
            body: &prepared.body,
            receive_mode: if prepared.method == "GET" { ReceiveMode::Bulk } else { ReceiveMode::Normal },
        };
        self.client.send_request(rand::random_range(0..self.endpoint_count), &request);
    }
}
