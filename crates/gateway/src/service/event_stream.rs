//! The body of an SSE response.

use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tailwater_router::{Chunk, Tail, TailItem};
use tailwater_types::StreamOffset;
use tokio::time::Instant;

use super::BodyAborted;
use super::response_timer::{ResponseTimer, TimerEvent};
use super::tail_reader::TailReader;
use crate::GatewayConfig;
use crate::client::Client;
use crate::fair_share::FairReservation;
use crate::protocol::cursor::CursorGenerator;
use crate::protocol::event_source::ReconnectHints;
use crate::protocol::request::ReadQuery;
use crate::protocol::sse::{EventEncoder, HEARTBEAT, get_last_event_id};

/// The official TypeScript client stops after three responses that each end within one second.
const MIN_RESPONSE_DURATION: Duration = Duration::from_millis(1100);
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
    /// Present for an `EventSource`.
    hints: Option<Box<ReconnectHints>>,
    cursors: CursorGenerator,
    timer: ResponseTimer,
    earliest_end: Instant,
    /// While an event is open: the stream's tail when the token was last found valid. The event can end there.
    authorized_end: StreamOffset,
    /// From the request's permit.
    pub(super) state_memory: Option<FairReservation>,
}

impl EventStream {
    pub(super) fn new(
        config: &GatewayConfig,
        client: Rc<Client>,
        tail: Tail,
        encoder: EventEncoder,
        hints: Option<Box<ReconnectHints>>,
        first_chunk: Option<Rc<Chunk>>,
        query: &ReadQuery,
    ) -> Self {
        Self {
            phase: if first_chunk.is_some() { Phase::Streaming } else { Phase::Starting },
            timer: ResponseTimer::new(config, &client, query.heartbeat_seconds, query.token.clone()),
            reader: TailReader::new(tail, client.get_client_id(query), client, first_chunk),
            encoder,
            hints,
            cursors: CursorGenerator::new(query.cursor),
            earliest_end: Instant::now() + MIN_RESPONSE_DURATION,
            authorized_end: StreamOffset::ZERO,
            state_memory: None,
        }
    }

    /// Starts loading the timer, which every poll reads, into the CPU cache.
    pub fn prefetch_timer(&self) {
        self.timer.prefetch_state();
    }

    pub fn poll_next(
        &mut self,
        max_bytes: usize,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Bytes, BodyAborted>>> {
        if let Some(output) = self.hints.as_mut().and_then(|hints| hints.take_output()) {
            return Poll::Ready(Some(Ok(output)));
        }
        loop {
            let is_inside_event = self.encoder.is_inside_event();
            let output = match self.phase {
                Phase::Starting => {
                    self.phase = Phase::Streaming;
                    let offset = self.reader.get_tail().get_offset();
                    let frame = self.encoder.encode_tail_position(offset, self.cursors.get_cursor());
                    self.record_frame(&frame, false);
                    Some(frame)
                }
                Phase::Streaming if self.timer.is_elapsed() => self.handle_timer(),
                // In a JSON replay, nearly every part ends one event and opens the next.
                Phase::Streaming if is_inside_event && self.reader.get_tail().claim_reconnect(1) => {
                    self.finish_event();
                    None
                }
                Phase::FinishingEvent { .. } if !is_inside_event => self.handle_item(TailItem::Draining),
                Phase::FinishingEvent { is_waiting } => {
                    let poll = self.reader.poll_item(max_bytes, true, context);
                    self.phase = Phase::FinishingEvent { is_waiting: poll.is_pending() };
                    let Poll::Ready(item) = poll else {
                        if !is_waiting {
                            self.timer.set_deadline(Instant::now() + LAST_EVENT_READ_TIMEOUT);
                        }
                        return self.timer.poll_deadline(context).map(|()| Some(Err(BodyAborted)));
                    };
                    self.handle_item(item)
                }
                Phase::Streaming => match self.reader.poll_item(max_bytes, is_inside_event, context) {
                    Poll::Ready(item) => self.handle_item(item),
                    Poll::Pending if self.reader.get_tail().claim_reconnect(1) => {
                        self.handle_item(TailItem::Draining)
                    }
                    Poll::Pending => {
                        ready!(self.timer.poll_deadline(context));
                        self.handle_timer()
                    }
                },
                // Some clients would take the incomplete event of a cleanly ended response for data.
                Phase::Ending | Phase::Ended if is_inside_event => {
                    return Poll::Ready(Some(Err(BodyAborted)));
                }
                Phase::Ending => return self.timer.poll_deadline(context).map(|()| None),
                Phase::Ended => return Poll::Ready(None),
            };
            if let Some(output) = output {
                return Poll::Ready(Some(Ok(output)));
            }
        }
    }

    fn handle_item(&mut self, item: TailItem) -> Option<Bytes> {
        match item {
            TailItem::Chunk(chunk) if self.timer.has_token_ended() => {
                return self.complete_open_event(&chunk);
            }
            TailItem::Chunk(chunk) => {
                let frame = self.encode_chunk(&chunk, self.reader.continues_after(&chunk));
                if self.encoder.is_inside_event() {
                    self.authorized_end = self.reader.get_tail().get_unread_range().end;
                }
                return frame;
            }
            TailItem::Deleted | TailItem::SoftDeleted | TailItem::Trimmed => self.phase = Phase::Ended,
            TailItem::Draining | TailItem::RolledBack | TailItem::Failed(_) => self.begin_ending(),
        }
        None
    }

    /// Handles a `chunk` that has arrived after the token's end, and so can have bytes that the reader must not get.
    fn complete_open_event(&mut self, chunk: &Chunk) -> Option<Bytes> {
        self.finish_event();
        if !self.encoder.is_inside_event() {
            return None;
        }
        if chunk.get_end_offset() <= self.authorized_end {
            return self.encode_chunk(chunk, self.reader.continues_after(chunk));
        }
        self.encode_chunk(&self.encoder.truncate_chunk(chunk, self.authorized_end), false)
    }

    fn encode_chunk(&mut self, chunk: &Chunk, continues: bool) -> Option<Bytes> {
        let encoded = self.encoder.encode_chunk(chunk, self.cursors.get_cursor(), continues);
        if encoded.needs_base64 {
            self.begin_ending();
        } else if chunk.close_reason.is_some() {
            self.phase = Phase::Ended;
        }
        let complete_frame = encoded.frame.as_ref().filter(|_| !self.encoder.is_inside_event());
        self.reader.record_delivery(chunk, complete_frame.is_some());
        if let Some(frame) = complete_frame {
            // A page that does not close its `EventSource` after the closure must not reconnect rapidly.
            self.record_frame(frame, chunk.close_reason.is_none());
        }
        encoded.frame
    }

    fn record_frame(&mut self, frame: &[u8], is_active: bool) {
        if let Some(hints) = &mut self.hints {
            hints.record_frame(get_last_event_id(frame), is_active);
        }
    }

    fn handle_timer(&mut self) -> Option<Bytes> {
        match self.timer.take_event(self.reader.get_client(), || self.reader.get_tail().claim_rotation(1)) {
            TimerEvent::Heartbeat if self.encoder.is_inside_event() => None,
            TimerEvent::Heartbeat => {
                self.hints.iter_mut().for_each(|hints| hints.record_heartbeat());
                Some(Bytes::from_static(HEARTBEAT))
            }
            TimerEvent::End => {
                self.finish_event();
                None
            }
        }
    }

    fn finish_event(&mut self) {
        self.encoder.end_after_event();
        self.phase = Phase::FinishingEvent { is_waiting: false };
    }

    fn begin_ending(&mut self) {
        self.phase = Phase::Ending;
        self.timer.set_deadline(self.earliest_end);
    }
}
