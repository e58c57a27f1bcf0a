//! The body of an SSE response.

use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tailwater_access::SharedKeys;
use tailwater_budget::Reservation;
use tailwater_router::{Chunk, Tail, TailItem};
use tokio::time::{Instant, Sleep};

use super::BodyAborted;
use super::tail_reader::TailReader;
use crate::GatewayConfig;
use crate::client::Client;
use crate::protocol::cursor::CursorGenerator;
use crate::protocol::request::ReadQuery;
use crate::protocol::sse::{EventEncoder, HEARTBEAT};

/// The official TypeScript client stops after three responses that each end within one second.
const MIN_RESPONSE_DURATION: Duration = Duration::from_millis(1100);
/// Rotation is delayed by up to this fraction, so that readers do not reconnect at the same time.
const ROTATION_JITTER: f64 = 0.2;
/// A connection sends the heartbeats of all its responses in this many batches for each interval.
const HEARTBEAT_BATCH_COUNT: u32 = 16;
/// After the token keys change, responses end at random times within this many heartbeat intervals.
const KEY_CHANGE_HEARTBEAT_COUNT: f64 = 3.0;
/// A response that is to end is aborted if the next part of its open event takes longer than this to read.
const LAST_EVENT_READ_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy)]
enum Phase {
    /// Nothing is sent yet, and the reader is at the tail.
    Starting,
    Streaming,
    /// The response ends after the data event that is open.
    FinishingEvent {
        /// Whether the timer limits the wait for the event's next part.
        is_waiting: bool,
    },
    /// Waiting for `earliest_end`. The client is expected to reconnect.
    Ending,
    Ended,
}

/// Yields frames and heartbeats. The response ends cleanly only between two frames.
pub struct EventStream {
    phase: Phase,
    pub reader: TailReader,
    encoder: EventEncoder,
    cursors: CursorGenerator,
    /// Fires for heartbeats and for the end. Events never reset it.
    timer: Pin<Box<Sleep>>,
    heartbeat_interval: Duration,
    earliest_end: Instant,
    rotation_time: Option<Instant>,
    /// The token keys, and their version when the token was verified.
    token_keys: Option<(Arc<SharedKeys>, u64)>,
    _reservation: Reservation,
}

impl EventStream {
    pub(super) fn new(
        config: &GatewayConfig,
        client: Rc<Client>,
        (tail, reservation): (Tail, Reservation),
        encoder: EventEncoder,
        first_chunk: Option<Rc<Chunk>>,
        query: &ReadQuery,
    ) -> Self {
        let now = Instant::now();
        let add_jitter =
            |interval: Duration| interval.mul_f64(1.0 + rand::random_range(0.0..ROTATION_JITTER));
        let rotation_time = config.sse_rotation_interval.map(|interval| now + add_jitter(interval));
        let token_keys = config.access.keys.clone().map(|keys| (keys, query.key_version));
        let is_token_outdated =
            token_keys.as_ref().is_some_and(|(keys, version)| keys.get_version() != *version);
        let token_deadline = if is_token_outdated { Some(now) } else { query.token_deadline };
        let mut stream = Self {
            phase: if first_chunk.is_some() { Phase::Streaming } else { Phase::Starting },
            reader: TailReader::new(tail, client.get_client_id(query), client, first_chunk),
            encoder,
            cursors: CursorGenerator::new(query.cursor),
            timer: Box::pin(tokio::time::sleep_until(now)),
            heartbeat_interval: query
                .heartbeat_seconds
                .map_or(config.sse_heartbeat_interval, |seconds| Duration::from_secs(seconds.into())),
            earliest_end: now + MIN_RESPONSE_DURATION,
            rotation_time: rotation_time.into_iter().chain(token_deadline).min(),
            token_keys,
            _reservation: reservation,
        };
        stream.schedule_timer(now);
        stream
    }

    /// Starts loading the timer, which every poll reads, into the CPU cache.
    pub fn prefetch_timer(&self) {
        tailwater_types::cpu_cache::prefetch_value(&*self.timer);
    }

    pub fn poll_next(
        &mut self,
        max_bytes: usize,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Bytes, BodyAborted>>> {
        loop {
            let is_inside_event = self.encoder.is_inside_event();
            let output =
                match self.phase {
                    Phase::Starting => {
                        self.phase = Phase::Streaming;
                        Some(self.encoder.encode_tail_position(
                            self.reader.get_tail().get_offset(),
                            self.cursors.get_cursor(),
                        ))
                    }
                    Phase::Streaming if self.timer.is_elapsed() => self.handle_timer(),
                    // In a JSON replay, nearly every part ends one event and opens the next.
                    Phase::Streaming if is_inside_event && self.reader.get_tail().should_reconnect() => {
                        self.finish_event();
                        None
                    }
                    Phase::FinishingEvent { .. } if !is_inside_event => self.handle_item(TailItem::Draining),
                    Phase::FinishingEvent { is_waiting } => {
                        let poll = self.reader.poll_item(max_bytes, true, context);
                        self.phase = Phase::FinishingEvent { is_waiting: poll.is_pending() };
                        let Poll::Ready(item) = poll else {
                            if !is_waiting {
                                self.timer.as_mut().reset(Instant::now() + LAST_EVENT_READ_TIMEOUT);
                            }
                            return self.timer.as_mut().poll(context).map(|()| Some(Err(BodyAborted)));
                        };
                        self.handle_item(item)
                    }
                    Phase::Streaming => match self.reader.poll_item(max_bytes, is_inside_event, context) {
                        Poll::Ready(item) => self.handle_item(item),
                        Poll::Pending if self.reader.get_tail().should_reconnect() => {
                            self.handle_item(TailItem::Draining)
                        }
                        Poll::Pending => {
                            ready!(self.timer.as_mut().poll(context));
                            self.handle_timer()
                        }
                    },
                    // Some clients would take the incomplete event of a cleanly ended response for data.
                    Phase::Ending | Phase::Ended if is_inside_event => {
                        return Poll::Ready(Some(Err(BodyAborted)));
                    }
                    Phase::Ending => return self.timer.as_mut().poll(context).map(|()| None),
                    Phase::Ended => return Poll::Ready(None),
                };
            if let Some(output) = output {
                return Poll::Ready(Some(Ok(output)));
            }
        }
    }

    fn handle_item(&mut self, item: TailItem) -> Option<Bytes> {
        match item {
            TailItem::Chunk(chunk) => {
                if let Some(arrival_time) = chunk.arrival_time {
                    let worker = &self.reader.get_client().worker;
                    worker.scheduler.record_live_work();
                    worker.metrics.delivery_delay.record_duration(arrival_time.elapsed());
                }
                return self.encode_chunk(&chunk);
            }
            TailItem::Deleted | TailItem::SoftDeleted | TailItem::Trimmed => self.phase = Phase::Ended,
            TailItem::Draining | TailItem::RolledBack | TailItem::Failed(_) => self.begin_ending(),
        }
        None
    }

    fn encode_chunk(&mut self, chunk: &Chunk) -> Option<Bytes> {
        let encoded =
            self.encoder.encode_chunk(chunk, self.cursors.get_cursor(), self.reader.continues_after(chunk));
        if encoded.needs_base64 {
            self.begin_ending();
        } else if chunk.close_reason.is_some() {
            self.phase = Phase::Ended;
        }
        let metrics = &self.reader.get_client().worker.metrics;
        metrics.sse_events.add(usize::from(encoded.frame.is_some() && !self.encoder.is_inside_event()));
        metrics.delivered_bytes.add(chunk.data.len());
        encoded.frame
    }

    fn handle_timer(&mut self) -> Option<Bytes> {
        let now = Instant::now();
        if self.token_keys.take_if(|(keys, version)| keys.get_version() != *version).is_some() {
            let delay = self.heartbeat_interval.mul_f64(rand::random_range(0.0..KEY_CHANGE_HEARTBEAT_COUNT));
            self.rotation_time = self.rotation_time.into_iter().chain([now + delay]).min();
        }
        if self.rotation_time.is_some_and(|time| now >= time) {
            self.finish_event();
            return None;
        }
        self.schedule_timer(now);
        (!self.encoder.is_inside_event()).then(|| Bytes::from_static(HEARTBEAT))
    }

    fn schedule_timer(&mut self, now: Instant) {
        let period = self.heartbeat_interval / HEARTBEAT_BATCH_COUNT;
        let heartbeat_time = self.reader.get_client().align_time(now + self.heartbeat_interval, period);
        self.timer.as_mut().reset(self.rotation_time.map_or(heartbeat_time, |time| time.min(heartbeat_time)));
    }

    fn finish_event(&mut self) {
        self.encoder.end_after_event();
        self.phase = Phase::FinishingEvent { is_waiting: false };
    }

    fn begin_ending(&mut self) {
        self.phase = Phase::Ending;
        self.timer.as_mut().reset(self.earliest_end);
    }
}
