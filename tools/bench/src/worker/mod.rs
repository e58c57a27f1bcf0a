//! One thread's event loop. All times are microseconds on the clock of [`Run::get_time`].

mod batch;
mod chat;
mod endpoints;
mod phases;
mod population;
mod reader;
mod routes;
mod schedule;
mod stream;
mod verification;
mod writer;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use rand::prelude::*;
use slab::Slab;

use self::batch::{OpenBatches, SentBatch};
use self::endpoints::EndpointState;
use self::population::Population;
use self::reader::Reader;
use self::routes::Routes;
use self::stream::Stream;
use self::writer::Write;
use crate::content::mix_seed;
use crate::endpoint_report::EndpointReport;
use crate::http::{Client, EventBatch, RequestId};
use crate::report::TimelineSecond;
use crate::run::Run;
use crate::stream_key::StreamKey;
use crate::{BenchError, Report};

const MILLISECOND: u64 = 1000;
const SECOND: u64 = 1_000_000;
/// The period of timeout checks, and the longest sleep.
const MAINTENANCE_INTERVAL: u64 = 10 * MILLISECOND;
/// Bounds a turn, so that a backlog of timers does not delay responses.
const MAX_TIMERS_PER_TURN: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestKind {
    Write,
    Read,
    Probe,
    Batch,
    Routes,
}

/// One attempt of a request. `index` selects a write, a reader, an endpoint or a batch, and `serial` tells
/// the current attempt from earlier ones and from earlier users of that index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Attempt {
    kind: RequestKind,
    index: u32,
    serial: u32,
}

impl Attempt {
    fn encode(self) -> RequestId {
        u64::from(self.serial) << 32 | u64::from(self.index) << 3 | self.kind as u64
    }

    fn decode(id: RequestId) -> Self {
        use RequestKind::*;
        let kind = [Write, Read, Probe, Batch, Routes][id as usize & 7];
        Self { kind, index: id as u32 >> 3, serial: (id >> 32) as u32 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    ChatResponse,
    ChatAppend {
        stream_index: u32,
    },
    /// The next append of the zipf, spread or shared workload.
    RandomAppend,
    ViralAppend {
        stream_index: u32,
    },
    HistoryRead,
    SendBatches,
    DisconnectReaders,
    RetryWrite(Attempt),
    RetryRead(Attempt),
    ResumeRead(Attempt),
}

pub struct Worker<'a> {
    run: &'a Run,
    /// This worker's position among the workers of all shards, for dividing the load.
    worker_index: u64,
    worker_count: u64,
    thread_index: usize,
    client: Client,
    batch: EventBatch,
    rng: SmallRng,
    now: u64,
    /// `u64::MAX` until the load starts.
    start_time: u64,
    measured_interval: Range<u64>,
    last_progress_time: u64,
    next_maintenance_time: u64,
    timers: BinaryHeap<Reverse<(u64, Timer)>>,
    last_serial: u32,
    endpoints: Vec<EndpointState>,
    routes: Routes,
    streams: Slab<Stream>,
    /// Chat streams between two turns: the earliest time of the next turn, and the stream's index.
    waiting_conversations: BinaryHeap<Reverse<(u64, usize)>>,
    writes: Slab<Write>,
    /// Ordered by deadline, because all writes have the same timeout.
    write_deadlines: VecDeque<(u64, Attempt)>,
    /// Retries that are due but outside their stream's window, by stream index and sequence number.
    deferred_retries: BTreeMap<(usize, u32), Attempt>,
    open_batches: OpenBatches,
    sent_batches: Slab<SentBatch>,
    readers: Slab<Reader>,
    /// Readers that have not received their first response, or that read to the end and then stop.
    pending_reader_count: usize,
    stall_check_index: usize,
    population: Population,
    /// The stream index of each writer of the shared workload.
    shared_writers: Vec<usize>,
    next_stream_number: u64,
    /// The exact time of the next random append, in fractional microseconds.
    next_arrival_time: f64,
    retired_streams: Vec<crate::record::RecordEntry>,
    path_buffer: Vec<u8>,
    body_buffer: Vec<u8>,
    endpoint_reports: Vec<EndpointReport>,
    report: Report,
}

impl<'a> Worker<'a> {
    pub fn new(run: &'a Run, thread_index: usize) -> Result<Self, BenchError> {
        let shard = run.workload.shard;
        let worker_index = thread_index as u64 * u64::from(shard.count) + u64::from(shard.index);
        Ok(Self {
            run,
            worker_index,
            worker_count: run.thread_count as u64 * u64::from(shard.count),
            thread_index,
            client: Client::new(run.client_config.clone())?,
            batch: EventBatch::default(),
            rng: SmallRng::seed_from_u64(mix_seed(
                run.workload.seed.unwrap_or(run.run_id.into()),
                worker_index,
            )),
            now: run.get_time(),
            start_time: u64::MAX,
            measured_interval: u64::MAX..u64::MAX,
            last_progress_time: run.get_time(),
            next_maintenance_time: 0,
            timers: BinaryHeap::new(),
            last_serial: 0,
            endpoints: vec![EndpointState::default(); run.client.endpoints.len()],
            routes: Routes::default(),
            streams: Slab::new(),
            waiting_conversations: BinaryHeap::new(),
            writes: Slab::new(),
            write_deadlines: VecDeque::new(),
            deferred_retries: BTreeMap::new(),
            open_batches: OpenBatches::new(run.client.endpoints.len()),
            sent_batches: Slab::new(),
            readers: Slab::new(),
            pending_reader_count: 0,
            stall_check_index: 0,
            population: Population::default(),
            shared_writers: Vec::new(),
            next_stream_number: worker_index << 36,
            next_arrival_time: 0.0,
            retired_streams: Vec::new(),
            path_buffer: Vec::new(),
            body_buffer: Vec::new(),
            endpoint_reports: run.client.endpoints.iter().map(|_| EndpointReport::default()).collect(),
            report: Report::new(run.run_id),
        })
    }

    pub fn into_report(mut self) -> Report {
        let authorities = self.run.client.endpoints.iter().map(|endpoint| endpoint.authority.clone());
        self.report.endpoints = authorities.zip(self.endpoint_reports).collect();
        self.report.generator.thread_count = 1;
        self.report.generator.peak_connection_count = self.client.peak_connection_count as u64;
        self.report
    }

    /// Sends what is queued, waits for responses or the next timer, and handles both.
    fn run_turn(&mut self) -> Result<(), BenchError> {
        self.client.flush_connections();
        let resolution = to_micros(self.run.workload.timer_resolution).max(1);
        let next_timer_time =
            self.timers.peek().map_or(u64::MAX, |timer| timer.0.0.next_multiple_of(resolution));
        let now = self.run.get_time();
        let mut timeout = next_timer_time.min(self.next_maintenance_time).saturating_sub(now);
        // Under load, one turn per tick costs much less than a wake-up per packet.
        if next_timer_time.saturating_sub(now) <= resolution {
            std::thread::sleep(Duration::from_micros(std::mem::take(&mut timeout)));
        }
        let mut batch = std::mem::take(&mut self.batch);
        self.client.poll_events(Duration::from_micros(timeout), &mut batch)?;
        self.now = self.run.get_time();
        for (request_id, event) in batch.events.drain(..) {
            let attempt = Attempt::decode(request_id);
            match attempt.kind {
                RequestKind::Write => self.handle_write_event(attempt, event),
                RequestKind::Read => self.handle_read_event(attempt, event, &batch.data),
                RequestKind::Batch => self.handle_batch_event(attempt, event, &batch.data),
                RequestKind::Routes => self.handle_routes_event(attempt, event, &batch.data),
                RequestKind::Probe => self.handle_probe_event(attempt, event),
            }
        }
        self.batch = batch;
        self.now = self.run.get_time();
        self.fire_timers(self.get_tick_time());
        if self.now >= self.next_maintenance_time {
            self.next_maintenance_time = self.now + MAINTENANCE_INTERVAL;
            self.expire_writes();
            self.reconnect_stalled_readers();
            self.probe_endpoints();
            self.poll_routes();
        }
        Ok(())
    }

    /// Returns the latest multiple of `--timer-resolution`.
    fn get_tick_time(&self) -> u64 {
        self.now - self.now % to_micros(self.run.workload.timer_resolution).max(1)
    }

    fn fire_timers(&mut self, due_time: u64) {
        for _ in 0..MAX_TIMERS_PER_TURN {
            let Some(&Reverse((time, timer))) = self.timers.peek().filter(|timer| timer.0.0 <= due_time)
            else {
                return;
            };
            self.timers.pop();
            match timer {
                Timer::ChatResponse => self.start_chat_response(time),
                Timer::ChatAppend { stream_index } => self.schedule_chat_append(stream_index as usize, time),
                Timer::RandomAppend => self.schedule_random_append(time),
                Timer::ViralAppend { stream_index } => {
                    self.schedule_viral_append(stream_index as usize, time)
                }
                Timer::HistoryRead => self.schedule_history_read(time),
                Timer::SendBatches => self.send_open_batches(),
                Timer::DisconnectReaders => self.disconnect_readers(time),
                Timer::RetryWrite(attempt) => self.resend_write(attempt),
                Timer::RetryRead(attempt) => self.resend_read(attempt),
                Timer::ResumeRead(attempt) => self.resume_read(attempt, time),
            }
        }
    }

    fn set_timer(&mut self, time: u64, timer: Timer) {
        self.timers.push(Reverse((time, timer)));
    }

    fn create_attempt(&mut self, kind: RequestKind, index: usize) -> Attempt {
        self.last_serial = self.last_serial.wrapping_add(1);
        Attempt { kind, index: index as u32, serial: self.last_serial }
    }

    fn get_retry_time(&mut self, failure_count: u8, retry_after_ms: Option<u32>) -> u64 {
        let policy = self.run.client.retry_policy;
        self.now + to_micros(policy.draw_delay(failure_count, retry_after_ms, &mut self.rng))
    }

    fn get_request_timeout(&self) -> u64 {
        to_micros(self.run.client.request_timeout)
    }

    /// Replaces the content of `path_buffer` with the path of a stream.
    fn write_stream_path(&mut self, key: StreamKey) {
        self.path_buffer.clear();
        self.path_buffer.extend_from_slice(self.run.client.path_prefix.trim_end_matches('/').as_bytes());
        self.path_buffer.push(b'/');
        key.write_name(&mut self.path_buffer);
    }

    /// Returns the timeline's row for `time`, unless the load has not started.
    fn get_timeline_second(&mut self, time: u64) -> Option<&mut TimelineSecond> {
        Some(self.report.get_timeline_second((time.checked_sub(self.start_time)? / SECOND) as usize))
    }

    fn count_error(&mut self, operation: &str, cause: impl Display) {
        *self.report.errors.entry(format!("{operation}_{cause}")).or_default() += 1;
        if let Some(row) = self.get_timeline_second(self.now) {
            row.error_count += 1;
        }
    }
}

fn to_micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}
