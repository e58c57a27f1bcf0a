//! The body of an SSE response.

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{LocalBoxStream, StreamExt};
use tailwater_router::{Chunk, Tail, TailItem};
use tokio::time::{Instant, Sleep};

use super::StreamService;
use super::read_ahead::ReadAhead;
use crate::budget::{Budget, Permit};
use crate::protocol::cursor::CursorGenerator;
use crate::protocol::request::ReadQuery;
use crate::protocol::sse::{EventEncoder, HEARTBEAT};

/// The official TypeScript client stops after three responses that each end within one second.
const MIN_RESPONSE_DURATION: Duration = Duration::from_millis(1100);
/// Rotation is delayed by up to this fraction, so that readers do not reconnect at the same time.
const ROTATION_JITTER: f64 = 0.2;

enum Phase {
    /// Nothing is sent yet. Holds the first chunk, unless the reader starts at the tail.
    Starting(Option<Rc<Chunk>>),
    Streaming,
    /// Waiting for `earliest_end`. The client is expected to reconnect.
    Ending,
    Ended,
}

/// Yields whole frames and heartbeats, so the response never ends between two paired events.
pub struct EventStream {
    phase: Phase,
    tail: Tail,
    /// The bytes from the position of `tail`, while they are read ahead.
    backlog: Option<LocalBoxStream<'static, Bytes>>,
    response_budget: Budget,
    encoder: EventEncoder,
    cursors: CursorGenerator,
    /// Fires for heartbeats and for the end. Events never reset it.
    timer: Pin<Box<Sleep>>,
    heartbeat_interval: Duration,
    earliest_end: Instant,
    rotation_time: Option<Instant>,
    permit: Permit,
}

impl EventStream {
    pub(super) fn new(
        StreamService { config, response_budget, .. }: &StreamService,
        tail: Tail,
        permit: Permit,
        encoder: EventEncoder,
        first_chunk: Option<Rc<Chunk>>,
        query: &ReadQuery,
    ) -> Self {
        let now = Instant::now();
        let add_jitter =
            |interval: Duration| interval.mul_f64(1.0 + rand::random_range(0.0..ROTATION_JITTER));
        let rotation_time = config.sse_rotation_interval.map(|interval| now + add_jitter(interval));
        let mut stream = Self {
            phase: Phase::Starting(first_chunk),
            backlog: ReadAhead::stream_backlog(&tail, response_budget),
            tail,
            response_budget: response_budget.clone(),
            encoder,
            cursors: CursorGenerator::new(query.cursor),
            timer: Box::pin(tokio::time::sleep_until(now)),
            heartbeat_interval: query
                .heartbeat_seconds
                .map_or(config.sse_heartbeat_interval, |seconds| Duration::from_secs(seconds.into())),
            earliest_end: now + MIN_RESPONSE_DURATION,
            rotation_time: rotation_time.into_iter().chain(query.token_deadline).min(),
            permit,
        };
        stream.schedule_timer(now);
        stream
    }

    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        loop {
            let output = match &mut self.phase {
                Phase::Starting(first_chunk) => {
                    let first_chunk = first_chunk.take();
                    self.start_response(first_chunk)
                }
                Phase::Streaming if self.timer.is_elapsed() => self.handle_timer(),
                Phase::Streaming => match self.poll_item(context) {
                    Poll::Ready(item) => self.handle_item(item),
                    Poll::Pending if self.tail.should_reconnect() => self.handle_item(TailItem::Draining),
                    Poll::Pending => {
                        ready!(self.timer.as_mut().poll(context));
                        self.handle_timer()
                    }
                },
                Phase::Ending => return self.timer.as_mut().poll(context).map(|()| None),
                Phase::Ended => return Poll::Ready(None),
            };
            if output.is_some() {
                return Poll::Ready(output);
            }
        }
    }

    fn poll_item(&mut self, context: &mut Context<'_>) -> Poll<TailItem> {
        if let Some(backlog) = &mut self.backlog {
            match ready!(backlog.poll_next_unpin(context)).and_then(|data| self.tail.advance_over(data)) {
                Some(chunk) => return Poll::Ready(TailItem::Chunk(chunk)),
                None => self.backlog = None,
            }
        }
        let item = ready!(self.tail.poll_next(context));
        // The tail reads one chunk in each round trip, which a busy stream outruns.
        if matches!(&item, TailItem::Chunk(chunk) if !chunk.is_up_to_date) {
            self.backlog = ReadAhead::stream_backlog(&self.tail, &self.response_budget);
        }
        Poll::Ready(item)
    }

    fn start_response(&mut self, first_chunk: Option<Rc<Chunk>>) -> Option<Bytes> {
        self.phase = Phase::Streaming;
        match first_chunk {
            Some(chunk) => self.encode_chunk(&chunk),
            None => {
                Some(self.encoder.encode_tail_position(self.tail.get_offset(), self.cursors.get_cursor()))
            }
        }
    }

    fn handle_item(&mut self, item: TailItem) -> Option<Bytes> {
        match item {
            TailItem::Chunk(chunk) => {
                if let Some(arrival_time) = chunk.arrival_time {
                    self.permit.get_metrics().delivery_delay.record_duration(arrival_time.elapsed());
                }
                return self.encode_chunk(&chunk);
            }
            TailItem::Deleted | TailItem::Trimmed => self.phase = Phase::Ended,
            TailItem::Draining | TailItem::Failed(_) => self.begin_ending(),
        }
        None
    }

    fn encode_chunk(&mut self, chunk: &Chunk) -> Option<Bytes> {
        let encoded = self.encoder.encode_chunk(chunk, self.cursors.get_cursor());
        if encoded.needs_base64 {
            self.begin_ending();
        } else if chunk.close_reason.is_some() {
            self.phase = Phase::Ended;
        }
        let metrics = self.permit.get_metrics();
        metrics.sse_events.add(usize::from(encoded.frame.is_some()));
        metrics.delivered_bytes.add(chunk.data.len());
        encoded.frame
    }

    fn handle_timer(&mut self) -> Option<Bytes> {
        let now = Instant::now();
        if self.rotation_time.is_some_and(|time| now >= time) {
            self.begin_ending();
            return None;
        }
        self.schedule_timer(now);
        Some(Bytes::from_static(HEARTBEAT))
    }

    fn schedule_timer(&mut self, now: Instant) {
        let heartbeat_time = now + self.heartbeat_interval;
        self.timer.as_mut().reset(self.rotation_time.map_or(heartbeat_time, |time| time.min(heartbeat_time)));
    }

    fn begin_ending(&mut self) {
        (self.phase, self.backlog) = (Phase::Ending, None);
        self.timer.as_mut().reset(self.earliest_end);
    }
}
