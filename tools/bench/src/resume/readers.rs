//! One thread's readers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::Read;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tailwater_sse::{EventParser, SseEvent};

use super::{ResumePlan, ResumeReport};
use crate::BenchError;
use crate::http::{Client, Event, EventBatch, ReceiveMode, Request, RequestHandle, RequestId, ResponseHead};

const POLL_TIMEOUT: Duration = Duration::from_millis(1);
const DEFAULT_RETRY_DELAY_MS: u32 = 1000;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

struct Attempt {
    handle: Option<RequestHandle>,
    head: ResponseHead,
    parser: EventParser,
    /// The payloads of an SSE response, or else the body.
    content: Vec<u8>,
}

pub(super) struct ReaderLoop<'a> {
    plan: &'a ResumePlan<'a>,
    tokens: &'a [Option<String>],
    start_time: Instant,
    client: Client,
    /// The ID of a request is its reader's index.
    attempts: FxHashMap<RequestId, Attempt>,
    /// The readers without an attempt, with the time of their next one.
    waiting_readers: BinaryHeap<Reverse<(Instant, RequestId)>>,
    report: ResumeReport,
}

impl<'a> ReaderLoop<'a> {
    pub fn new(
        plan: &'a ResumePlan<'a>,
        tokens: &'a [Option<String>],
        start_time: Instant,
    ) -> Result<Self, BenchError> {
        let (client, (attempts, waiting_readers, report)) =
            (Client::new(plan.config.clone())?, Default::default());
        Ok(Self { plan, tokens, start_time, client, attempts, waiting_readers, report })
    }

    pub fn run_readers(mut self, indexes: impl Iterator<Item = usize>) -> Result<ResumeReport, BenchError> {
        self.waiting_readers =
            indexes.map(|index| Reverse((self.get_scheduled_time(index as u64), index as u64))).collect();
        let (mut batch, mut last_progress_time) = (EventBatch::default(), Instant::now());
        while !(self.attempts.is_empty() && self.waiting_readers.is_empty()) {
            while let Some(&Reverse((time, index))) = self.waiting_readers.peek()
                && time <= Instant::now()
                && self.attempts.len() < self.plan.client.concurrency.get()
            {
                self.waiting_readers.pop();
                self.send_request(index);
            }
            self.client.flush_connections();
            self.client.poll_events(POLL_TIMEOUT, &mut batch)?;
            let finished_count = self.report.latency.get_count();
            for (index, event) in batch.events.drain(..) {
                let create_error = |cause| BenchError::Operation(format!("reader {index}: {cause}"));
                self.handle_event(index, event, &batch.data).map_err(create_error)?;
            }
            if self.report.latency.get_count() > finished_count {
                last_progress_time = Instant::now();
            } else if last_progress_time.elapsed() > self.plan.client.drain_timeout {
                return Err(BenchError::Operation("no reader has finished within --drain-timeout".into()));
            }
        }
        Ok(self.report)
    }

    fn get_scheduled_time(&self, index: u64) -> Instant {
        self.start_time
            + self.plan.options.rate.map_or(Duration::ZERO, |rate| Duration::from_secs(index) / rate.get())
    }

    /// Returns the index of a reader's stream, and the position at which it resumes.
    fn locate_reader(&self, index: u64) -> (u64, u64) {
        let streams = &self.plan.streams;
        (index % streams.stream_count, index % (streams.stream_bytes as u64 / 2))
    }

    fn send_request(&mut self, index: RequestId) {
        let (ResumePlan { options, streams, config, .. }, (stream_index, position)) =
            (self.plan, self.locate_reader(index));
        let (name, mode) =
            (streams.format_name(stream_index + 1), if options.catch_up { "" } else { "&live=sse" });
        let path = format!("{}/{name}?offset={position}{mode}", streams.path_prefix);
        let authorization = self.tokens[index as usize].as_ref().map(|token| format!("Bearer {token}"));
        let headers: Vec<_> = (authorization.iter().map(|value| ("authorization", value.as_bytes())))
            .chain(options.gzip.then_some(("accept-encoding", &b"gzip"[..])))
            .collect();
        let (path, receive_mode) = (path.as_bytes(), ReceiveMode::Bulk);
        let request = Request { id: index, method: "GET", path, headers: &headers, body: &[], receive_mode };
        let handle = self.client.send_request(rand::random_range(0..config.endpoints.len()), &request);
        let (head, parser, content) = Default::default();
        self.attempts.insert(index, Attempt { handle, head, parser, content });
    }

    fn handle_event(&mut self, index: RequestId, event: Event, data: &[u8]) -> Result<(), String> {
        // A finished reader's cancelled response can have further events.
        let Some(attempt) = self.attempts.get_mut(&index) else { return Ok(()) };
        match event {
            Event::Head(head) => (attempt.parser, attempt.head) = (EventParser::new(head.is_base64), head),
            Event::Data(range) if attempt.head.status == 200 && !self.plan.options.catch_up => {
                let mut events = Vec::new();
                attempt.parser.parse_events(&data[range], &mut events)?;
                for event in events {
                    match event {
                        SseEvent::Data(payload) => attempt.content.extend(payload),
                        SseEvent::Control { is_up_to_date: true, .. } => return self.finish_attempt(index),
                        SseEvent::Control { .. } => {}
                    }
                }
            }
            Event::Data(range) => attempt.content.extend_from_slice(&data[range]),
            Event::End => return self.finish_attempt(index),
            Event::Failed(error) => return Err(error.to_string()),
        }
        Ok(())
    }

    fn finish_attempt(&mut self, index: RequestId) -> Result<(), String> {
        let Attempt { handle, head, content, .. } =
            self.attempts.remove(&index).expect("the reader has an attempt");
        if head.status == 503 {
            let delay = Duration::from_millis(head.retry_after_ms.unwrap_or(DEFAULT_RETRY_DELAY_MS).into());
            self.waiting_readers.push(Reverse((Instant::now() + delay, index)));
            self.report.refusal_count += 1;
            return Ok(());
        } else if head.status != 200 {
            return Err(format!(
                "status is {}; expected 200: {}",
                head.status,
                String::from_utf8_lossy(&content)
            ));
        }
        self.report.latency.record_latency(self.get_scheduled_time(index).elapsed().as_micros() as u64);
        if let Some(handle) = handle {
            self.report.resumed_session_count += u64::from(self.client.is_session_resumed(handle));
            self.client.cancel_request(handle, index);
        }
        // The content is text, which never begins like a gzip member.
        if !content.starts_with(&GZIP_MAGIC) {
            return self.verify_content(index, &content);
        }
        let mut decoded = Vec::new();
        flate2::read::GzDecoder::new(&content[..])
            .read_to_end(&mut decoded)
            .map_err(|error| error.to_string())?;
        self.report.compressed_count += 1;
        self.verify_content(index, &decoded)
    }

    fn verify_content(&self, index: u64, content: &[u8]) -> Result<(), String> {
        let (streams, (stream_index, position)) = (&self.plan.streams, self.locate_reader(index));
        let expected_length = streams.stream_bytes - position as usize;
        if content.len() != expected_length {
            return Err(format!("received {} bytes; expected {expected_length}", content.len()));
        }
        let mismatch = streams.corpus.find_mismatch(streams.get_seed(stream_index), position, content);
        mismatch.map_or(Ok(()), |position| Err(format!("wrong byte at position {position}")))
    }
}
