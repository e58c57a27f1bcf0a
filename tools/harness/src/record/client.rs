//! Sends the requests of one stream, each to a random node, and records every attempt.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::http::{self, REQUEST_TIMEOUT};
use super::multi_tail::TailRequest;
use super::{Recorder, sse};
use crate::history::{Cursor, Entry, Offset, Operation, Payload, ReadMode, Request, Response};
use crate::payload::{HEADER_BYTES, MESSAGE_END};

/// How long a client waits before it also tries another node. The first attempt stays open.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_BOUNDARY_COUNT: usize = 16;
const MAX_BODY_BYTES: u64 = 8 << 20;
const MEAN_BYTES_PER_STALL: f64 = 4e6;
const MAX_STALL_MS: u64 = 600;

/// How a stream's bytes are sent and recorded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StreamFormat {
    Text,
    /// The stream may vanish before its read-back, so every read must describe its content.
    TransientText,
    /// Payloads reach the body limit, and SSE readers stall.
    LargeText,
    Json,
}

pub struct StreamClient {
    pub recorder: Arc<Recorder>,
    pub stream: u64,
    pub format: StreamFormat,
    /// Before the first request.
    pub start_us: u64,
    next_payload_id: AtomicU32,
    greatest_offset: Mutex<Option<Offset>>,
    /// A sample of the responses' offsets. In a JSON stream, each is the start of a message or the tail.
    boundaries: Mutex<Vec<Offset>>,
    rng: Mutex<StdRng>,
}

impl StreamClient {
    pub fn new(recorder: Arc<Recorder>, stream: u64, format: StreamFormat) -> Arc<Self> {
        let rng = Mutex::new(StdRng::seed_from_u64(recorder.options.seed.rotate_left(32) ^ stream));
        let (next_payload_id, greatest_offset, boundaries) = Default::default();
        let start_us = recorder.history.get_time_us();
        Arc::new(Self {
            recorder,
            stream,
            format,
            start_us,
            next_payload_id,
            greatest_offset,
            boundaries,
            rng,
        })
    }

    pub fn is_json(&self) -> bool {
        self.format == StreamFormat::Json
    }

    pub fn lock_rng(&self) -> MutexGuard<'_, StdRng> {
        self.rng.lock()
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.lock_rng().random_bool(probability)
    }

    pub fn draw_number(&self, range: std::ops::RangeInclusive<u64>) -> u64 {
        self.lock_rng().random_range(range)
    }

    /// Sleeps for `interval_count` append intervals on average.
    pub async fn sleep_intervals(&self, interval_count: f64) {
        let factor = self.lock_rng().random_range(0.0..2.0 * interval_count);
        sleep(self.recorder.options.append_interval.mul_f64(factor)).await;
    }

    /// Returns the greatest offset of any response so far.
    pub fn get_greatest_offset(&self) -> Option<Offset> {
        *self.greatest_offset.lock()
    }

    /// Returns an offset that is known to exist, and at which a read, fork or trim may start.
    pub fn draw_boundary(&self) -> Option<Offset> {
        if self.is_json() {
            let boundaries = self.boundaries.lock().clone();
            return boundaries.choose(&mut *self.lock_rng()).copied();
        }
        let tail = self.get_greatest_offset()?;
        Some(Offset { position: self.draw_number(0..=tail.position), ..tail })
    }

    fn record_offset(&self, offset: Offset) {
        let mut greatest_offset = self.greatest_offset.lock();
        *greatest_offset = Some(offset).max(*greatest_offset);
        drop(greatest_offset);
        let index = self.draw_number(0..=MAX_BOUNDARY_COUNT as u64 - 1) as usize;
        let mut boundaries = self.boundaries.lock();
        match boundaries.get_mut(index) {
            Some(boundary) => *boundary = offset,
            None => boundaries.push(offset),
        }
    }

    /// Except in a large stream, most payloads are small; a few span several compressed blocks.
    pub fn create_payload(&self) -> Payload {
        let is_json = self.is_json();
        let min_length = HEADER_BYTES + if is_json { MESSAGE_END.len() as u64 } else { 0 };
        let lengths = match (self.format, self.draw_number(0..=999)) {
            (StreamFormat::LargeText, 0..=299) => MAX_BODY_BYTES..=MAX_BODY_BYTES,
            (StreamFormat::LargeText, _) => min_length..=2_000_000,
            (_, 0..=1) => min_length..=200_000,
            (_, 2..=30) => min_length..=5_000,
            _ => min_length..=400,
        };
        let id = self.next_payload_id.fetch_add(1, Ordering::Relaxed);
        Payload { id, length: self.draw_number(lengths), is_json, stream_sequence: None }
    }

    /// Returns the time for which an SSE reader stops reading after `byte_count` more bytes.
    fn draw_stall(&self, byte_count: usize) -> Option<Duration> {
        let probability = (byte_count as f64 / MEAN_BYTES_PER_STALL).min(1.0);
        (self.format == StreamFormat::LargeText && self.draw_bool(probability))
            .then(|| Duration::from_millis(self.draw_number(0..=MAX_STALL_MS)))
    }

    /// Starts one attempt. It runs to its end and is recorded even if the handle is dropped.
    pub async fn start_attempt(self: &Arc<Self>, request: Request) -> JoinHandle<Response> {
        let permit = self.recorder.attempt_permits.clone().acquire_owned().await;
        let client = self.clone();
        tokio::spawn(async move {
            let _permit = permit;
            client.run_attempt(request).await
        })
    }

    /// Makes one attempt, and returns its response unless it takes long.
    pub async fn send_once(self: &Arc<Self>, request: Request) -> Option<Response> {
        timeout(HEDGE_DELAY, self.start_attempt(request).await).await.ok()?.ok()
    }

    /// Retries until an attempt gets an answer that is not retryable.
    pub async fn send_with_retries(self: &Arc<Self>, request: Request) -> Response {
        self.send_with_replacement(request, |_| {}).await.1
    }

    /// Like [`Self::send_with_retries`], but calls `replace_request` whenever every attempt so far has
    /// got 503. Returns the request that was answered.
    pub async fn send_with_replacement(
        self: &Arc<Self>,
        mut request: Request,
        replace_request: impl Fn(&mut Request),
    ) -> (Request, Response) {
        let (mut attempts, mut is_ambiguous) = (FuturesUnordered::new(), false);
        let mut retry_delay = Duration::from_millis(2);
        if self.draw_bool(0.03) {
            attempts.push(self.start_attempt(request).await);
        }
        loop {
            attempts.push(self.start_attempt(request).await);
            let hedge_delay = HEDGE_DELAY * attempts.len() as u32;
            let Ok(Some(result)) = timeout(hedge_delay, attempts.next()).await else { continue };
            let response = result.expect("an attempt does not panic");
            if !response.is_retryable() {
                return (request, response);
            }
            is_ambiguous |= !response.is_refusal();
            if !is_ambiguous && attempts.is_empty() {
                replace_request(&mut request);
            }
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// Makes one attempt, and records it.
    pub async fn run_attempt(&self, request: Request) -> Response {
        let Recorder { history, endpoints, .. } = &*self.recorder;
        let node = self.lock_rng().random_range(0..endpoints.len());
        let start_us = history.get_time_us();
        let result = self.exchange_messages(node, request).await;
        let end_us = history.get_time_us();
        let response = result.unwrap_or_else(|error| http::describe_failure(&error));
        if let Some(offset) = response.get_end_offset() {
            self.record_offset(offset);
        }
        self.recorder.count_response(request, &response);
        let operation =
            Operation { stream: self.stream, node, start_us, end_us, request, response: response.clone() };
        history.write_entry(&Entry::Operation(operation));
        response
    }

    async fn exchange_messages(&self, node: usize, request: Request) -> anyhow::Result<Response> {
        let Recorder { history, clients, endpoints, batchers, run_id, .. } = &*self.recorder;
        let (client, endpoint) = (&clients[usize::from(self.draw_bool(0.5))], endpoints[node].as_str());
        if let Request::Read { cursor, mode: ReadMode::Sse { is_base64, max_event_count } } = request
            && !matches!(cursor, Cursor::LastEventId(_))
            && self.draw_bool(0.5)
        {
            let url =
                format!("{endpoint}/v1/read?live=sse{}", if is_base64 { "&encoding=base64" } else { "" });
            let (name, offset) = (http::get_stream_name(*run_id, self.stream), http::format_cursor(cursor));
            let (is_json, lists_headers) = (self.is_json(), self.format == StreamFormat::TransientText);
            let request = TailRequest { name, offset, max_event_count, is_json, lists_headers };
            return Ok(self.recorder.tail_batchers[node]
                .send_read(&self.recorder, (client, url), request)
                .await?);
        }
        let mut http_request = http::build_request(endpoint, *run_id, self.stream, self.is_json(), request);
        let fits_in_batch = self.format != StreamFormat::LargeText;
        if matches!(request, Request::Append { .. }) && fits_in_batch && self.draw_bool(0.25) {
            let name = http::get_stream_name(*run_id, self.stream);
            match batchers[node].send_append((client, endpoint), &name, http_request).await {
                Ok(receiver) => return Ok(receiver.await?),
                Err(unsent_request) => http_request = unsent_request,
            }
        }
        let response = timeout(REQUEST_TIMEOUT, client.request(http_request)).await??;
        let is_transient = self.format == StreamFormat::TransientText;
        let max_event_count = match request {
            Request::Read { mode: ReadMode::Sse { max_event_count, .. }, .. } => Some(max_event_count),
            Request::Read { mode: ReadMode::Bounded(bounds), .. } => bounds.uses_sse.then_some(1),
            _ => None,
        };
        let lists_headers = match (request, max_event_count) {
            (_, Some(max_event_count)) if response.status() == 200 => {
                return Ok(sse::read_events(
                    response,
                    max_event_count,
                    self.is_json(),
                    is_transient,
                    history,
                    |byte_count| self.draw_stall(byte_count),
                )
                .await);
            }
            (Request::Read { mode, .. }, _) => Some(mode == ReadMode::ReadBack || is_transient),
            _ => None,
        };
        timeout(REQUEST_TIMEOUT, http::read_response(response, lists_headers)).await?
    }
}
