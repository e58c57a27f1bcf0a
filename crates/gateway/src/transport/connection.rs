//! One connection's turns: read, advance the requests, write.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use tailwater_http::{FieldList, MAX_HEAD_BYTES, MAX_UNPARSED_BYTES, RequestSink, ServerSession};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::exchange::{OUTPUT_LIMIT_BYTES, RequestContext, Responder};
use super::exchange_table::ExchangeTable;
use super::response_head::DateCache;
use super::write_delay::{DeferredWrites, WriteSchedule};
use super::{StallCounter, TICKS_PER_TIMEOUT};
use crate::backlog::{Backlog, Evicted, HeldBytes};
use crate::client::{Client, WorkerResources};
use crate::scheduler::{Ticket, WorkClass};
use crate::service::MAX_LIVE_BATCH_BYTES;
use crate::service::dispatch::RequestDispatcher;

/// Most bytes that one turn reads: about 150 chat appends.
const TURN_INPUT_BYTES: usize = 64 << 10;
/// The same for a connection that is not scheduled, or carries only reads: about 170 long-polls.
const READ_TURN_INPUT_BYTES: usize = 16 << 10;
/// A connection's input is scheduled after a turn that has read this much: about 20 chat appends.
const MIN_SCHEDULED_READ_BYTES: usize = 8 << 10;
/// No input is read above this much unsent output, which bounds the replies to a client that does not
/// read. It is more than bodies alone can cause, so downloads do not delay requests.
const INPUT_PAUSE_BYTES: usize = 4 * OUTPUT_LIMIT_BYTES;

/// What the connections of a worker use in turn.
pub struct SharedBuffers {
    input: Box<[u8]>,
    output: Vec<u8>,
    fields: FieldList,
    date: DateCache,
    backlog: Backlog,
    blocked_responses: Backlog,
    downloads: Backlog,
    pub deferred_writes: DeferredWrites,
    /// The bytes that the latest turn has read.
    read_bytes: usize,
}

impl SharedBuffers {
    pub fn new(worker: &WorkerResources) -> Self {
        let metrics = &worker.metrics;
        let (output, fields, date, deferred_writes, read_bytes) = Default::default();
        Self {
            input: vec![0; MAX_UNPARSED_BYTES + TURN_INPUT_BYTES].into(),
            output,
            fields,
            date,
            backlog: worker.backlog.clone(),
            blocked_responses: Backlog::create_counted(&metrics.budgets.blocked_responses, metrics),
            downloads: Backlog::create_counted(&metrics.budgets.downloads, metrics),
            deferred_writes,
            read_bytes,
        }
    }
}

/// Why a connection ends at once.
#[derive(Debug, thiserror::Error)]
pub enum Disconnect {
    #[error("the client closed the connection")]
    Closed,
    #[error("the client neither completed its request nor read within client_timeout")]
    TimedOut,
    #[error("the connection's waiting bytes were evicted")]
    Evicted,
    #[error("more than {MAX_UNPARSED_BYTES} bytes of input cannot be parsed")]
    InputOverflow,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Evicted> for Disconnect {
    fn from(_: Evicted) -> Self {
        Self::Evicted
    }
}

/// What a turn does besides I/O.
pub struct TurnOptions {
    /// Present for a periodic check: `idle_timeout` in checks.
    pub idle_tick_limit: Option<u32>,
    pub is_draining: bool,
}

pub struct Connection<S> {
    pub socket: S,
    session: ServerSession,
    exchanges: ExchangeTable,
    unparsed: Option<HeldBytes>,
    unsent: VecDeque<HeldBytes>,
    unsent_bytes: usize,
    /// Only HTTP/2 has several responses that can share a write.
    write_schedule: Option<Box<WriteSchedule>>,
    /// Whether `unparsed` was left because the session or the table did not accept input, not as incomplete.
    is_input_deferred: bool,
    is_input_closed: bool,
    /// Whether the socket may hold bytes of its own, as TLS does.
    needs_flush: bool,
    /// Present while the input waits for the scheduler's turns. Otherwise the connection reads at any time.
    input_class: Option<WorkClass>,
    /// The bytes read since the last turn that began a request.
    body_run_bytes: u32,
    input_ticket: Ticket,
    bulk_ticket: Ticket,
    input_stall: StallCounter,
    output_stall: StallCounter,
    idleness: StallCounter,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub fn new(socket: S, dispatcher: Rc<RequestDispatcher>, is_tls: bool) -> Self {
        let client = Rc::new(Client::new(dispatcher.service.worker.clone()));
        Self {
            socket,
            session: ServerSession::default(),
            exchanges: ExchangeTable::new(RequestContext { dispatcher, client }, is_tls),
            unparsed: None,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            write_schedule: None,
            is_input_deferred: false,
            is_input_closed: false,
            needs_flush: false,
            input_class: None,
            body_run_bytes: 0,
            input_ticket: Ticket::default(),
            bulk_ticket: Ticket::default(),
            input_stall: StallCounter::default(),
            output_stall: StallCounter::default(),
            idleness: StallCounter::default(),
        }
    }

    pub fn get_client(&self) -> &Client {
        self.exchanges.get_client()
    }

    /// Makes the connection refuse all requests but health checks and metrics, and end after the first.
    pub fn refuse_requests(&mut self) {
        self.exchanges.refuse_requests();
    }

    /// Returns whether nothing has been parsed or sent.
    pub fn is_unused(&self) -> bool {
        self.session.is_unused()
    }

    /// Runs one turn. It is ready with `Ok` when the session has finished and all output is sent.
    pub fn run_turn(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut SharedBuffers,
        worker: &WorkerResources,
        options: TurnOptions,
    ) -> Poll<Result<(), Disconnect>> {
        buffers.output.clear();
        buffers.read_bytes = 0;
        buffers.date.begin_turn();
        let WorkerResources { scheduler, metrics, .. } = worker;
        let has_input_turn = self
            .input_class
            .is_none_or(|class| scheduler.try_begin_turn(class, &mut self.input_ticket, context.waker()));
        let mut charged_turn =
            self.input_class.filter(|_| has_input_turn).map(|class| (class, Instant::now()));
        let (request_count, shed_count) = (metrics.requests.get_value(), metrics.shed_writes.get_value());
        if !self.is_output_deferred() {
            self.send_unsent(context)?;
        }
        let was_input_paused = self.is_input_paused();
        let has_more_input = has_input_turn
            && !was_input_paused
            && !self.is_input_closed
            && self.receive_input(context, buffers)?;
        if has_input_turn && !was_input_paused {
            let is_scheduled = buffers.read_bytes >= MIN_SCHEDULED_READ_BYTES
                || (self.is_input_deferred && self.session.is_multiplexed())
                || metrics.shed_writes.get_value() > shed_count;
            let has_new_request = metrics.requests.get_value() > request_count;
            self.body_run_bytes = if has_new_request {
                0
            } else {
                self.body_run_bytes.saturating_add(buffers.read_bytes as u32)
            };
            self.input_class = is_scheduled.then(|| self.classify_input());
        }
        if let Some(idle_tick_limit) = options.idle_tick_limit {
            self.check_progress(idle_tick_limit, &mut buffers.output)?;
        }
        if options.is_draining || self.exchanges.has_refused_request() {
            self.session.begin_shutdown(&mut buffers.output);
        }
        let SharedBuffers { output, date, backlog, blocked_responses, downloads, .. } = buffers;
        // Each response keeps less unsent output as the backlog fills, so that thousands of slow ones fit into it.
        let part_limit_bytes = OUTPUT_LIMIT_BYTES >> (backlog.get_used_percent() / 10).min(5);
        let (unsent_bytes, output_limit_bytes) =
            (self.unsent_bytes, self.compute_output_limit(part_limit_bytes));
        let session = &mut self.session;
        let mut responder = Responder {
            session,
            output,
            date,
            backlog,
            blocked_responses,
            downloads,
            unsent_bytes,
            output_limit_bytes,
            part_limit_bytes,
            is_memory_low: metrics.budgets.is_restricted(),
            allows_bulk: false,
            excluded_bytes: 0,
        };
        self.exchanges.advance_exchanges(context.waker(), &mut responder);
        if self.exchanges.has_bulk_work()
            && unsent_bytes < output_limit_bytes
            && scheduler.try_begin_turn(WorkClass::Bulk, &mut self.bulk_ticket, context.waker())
        {
            // The other responses of this turn do not count, or they would starve the connection's bulk work.
            (responder.allows_bulk, responder.excluded_bytes) = (true, responder.output.len());
            charged_turn.get_or_insert_with(|| (WorkClass::Bulk, Instant::now()));
            self.exchanges.advance_bulk_exchanges(&mut responder);
        }
        self.exchanges.shrink_table(&mut self.session, options.idle_tick_limit.is_some());
        self.send_output(context, buffers)?;
        charged_turn.inspect(|&(class, start)| scheduler.end_turn(class, start));

        if self.session.is_finished() && self.unsent.is_empty() && !self.needs_flush {
            return Poll::Ready(Ok(()));
        }
        let has_unparsed_input =
            was_input_paused || (self.is_input_deferred && self.session.is_accepting_input());
        let can_parse = has_unparsed_input && has_input_turn && !self.is_input_paused();
        let has_capacity = self.unsent_bytes < output_limit_bytes;
        let needs_ticket = has_capacity && self.exchanges.has_bulk_work() && !self.bulk_ticket.is_queued();
        // New requests are input, so they wait for the same turns.
        let awaits_input_turn = !has_input_turn && self.exchanges.has_unpolled_requests();
        if has_more_input
            || can_parse
            || needs_ticket
            || (!awaits_input_turn && self.exchanges.has_work(has_capacity))
        {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn is_input_paused(&self) -> bool {
        self.unsent_bytes >= INPUT_PAUSE_BYTES
            || self.exchanges.has_unpolled_requests()
            || (!self.session.is_multiplexed() && self.exchanges.has_paused_upload())
    }

    fn classify_input(&self) -> WorkClass {
        match self.body_run_bytes as usize {
            _ if self.exchanges.carries_only_reads() => WorkClass::Read,
            ..=MAX_LIVE_BATCH_BYTES => WorkClass::Append,
            _ => WorkClass::Bulk,
        }
    }

    fn compute_output_limit(&self, part_limit_bytes: usize) -> usize {
        (part_limit_bytes * self.exchanges.get_request_count().max(1)).min(OUTPUT_LIMIT_BYTES)
    }

    /// Returns whether the socket may have more input, in which case no wake-up is registered.
    fn receive_input(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut SharedBuffers,
    ) -> Result<bool, Disconnect> {
        let max_input_bytes = if self.input_class.is_none_or(|class| class == WorkClass::Read) {
            READ_TURN_INPUT_BYTES
        } else {
            TURN_INPUT_BYTES
        };
        let prefix = self.unparsed.as_ref().map(HeldBytes::get_bytes).transpose()?.unwrap_or_default();
        // Reading continues during a response, in order to notice a client that has gone.
        let is_full =
            self.is_input_deferred && (prefix.len() >= MAX_HEAD_BYTES || self.session.is_multiplexed());
        let free_space = buffers.input.get_mut(prefix.len()..prefix.len() + max_input_bytes);
        let mut unread = ReadBuf::new(free_space.ok_or(Disconnect::InputOverflow)?);
        let has_more_input = !is_full && self.read_socket(context, &mut unread)?;
        let (read_length, is_accepting) = (unread.filled().len(), self.session.is_accepting_input());
        buffers.read_bytes = read_length;
        let mut input = &prefix[..];
        if read_length > 0 {
            buffers.input[..prefix.len()].copy_from_slice(&prefix);
            input = &buffers.input[..prefix.len() + read_length];
        } else if !(self.is_input_deferred && is_accepting) {
            return Ok(false);
        }
        let input_length = input.len();
        if let Err(error) = self.session.receive_input(
            &mut input,
            &mut buffers.fields,
            &mut buffers.output,
            &mut self.exchanges,
        ) {
            tracing::debug!(%error, "closing a client connection after a protocol error");
            self.exchanges.cancel_all_requests();
        }
        if input.len() < input_length {
            self.input_stall.record_progress();
        }
        self.is_input_deferred = !(input.is_empty()
            || self.session.is_accepting_input() && self.exchanges.is_accepting_requests());
        match &mut self.unparsed {
            _ if input.is_empty() => self.unparsed = None,
            Some(held) if read_length == 0 => held.consume_prefix(input_length - input.len()),
            held => {
                *held = None;
                *held = Some(buffers.backlog.hold_bytes(Bytes::copy_from_slice(input), 0, context.waker()));
            }
        }
        Ok(has_more_input || (is_full && (input.len() < MAX_HEAD_BYTES || !self.is_input_deferred)))
    }

    /// Returns whether `buffer` is full. After a short read, tokio reports `Pending` without a system call.
    fn read_socket(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Result<bool, Disconnect> {
        while buffer.remaining() > 0 {
            let previous_length = buffer.filled().len();
            match Pin::new(&mut self.socket).poll_read(context, buffer)? {
                Poll::Pending => return Ok(false),
                Poll::Ready(()) if buffer.filled().len() > previous_length => {}
                Poll::Ready(()) if previous_length == 0 => {
                    self.is_input_closed = true;
                    // A read can wait indefinitely, also if it is a `POST`, so only a write is still answered.
                    let is_answer_due =
                        self.session.end_input(&mut self.exchanges) && self.exchanges.has_write();
                    return is_answer_due.then_some(false).ok_or(Disconnect::Closed);
                }
                // The bytes before the end get their turn first.
                Poll::Ready(()) => break,
            }
        }
        Ok(true)
    }

    fn send_unsent(&mut self, context: &mut Context<'_>) -> Result<(), Disconnect> {
        while let Some(held) = self.unsent.front() {
            let bytes = held.get_bytes()?;
            let length = self.write_socket(context, &bytes)?;
            self.unsent_bytes -= length;
            if length < bytes.len() {
                self.unsent[0].consume_prefix(length);
                break;
            }
            self.unsent.pop_front();
        }
        Ok(())
    }

    /// Returns whether `unsent` waits for its [`WriteSchedule`], and not for the socket.
    fn is_output_deferred(&self) -> bool {
        self.write_schedule.as_ref().is_some_and(|schedule| schedule.is_deferring())
    }

    /// Returns whether this turn writes its output, which then begins with all deferred output.
    fn prepare_write(&mut self, task: &Waker, buffers: &mut SharedBuffers) -> Result<bool, Evicted> {
        let is_blocked = !self.unsent.is_empty() && !self.is_output_deferred();
        if is_blocked || !self.session.is_multiplexed() {
            return Ok(!is_blocked);
        }
        let (schedule, byte_count) =
            (self.write_schedule.get_or_insert_default(), self.unsent_bytes + buffers.output.len());
        if schedule.try_defer_write(byte_count, &mut buffers.deferred_writes, task) {
            return Ok(false);
        }
        for held in self.unsent.drain(..) {
            buffers.output.extend_from_slice(&held.get_bytes()?);
        }
        buffers.output.rotate_right(std::mem::take(&mut self.unsent_bytes));
        Ok(true)
    }

    fn send_output(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut SharedBuffers,
    ) -> Result<(), Disconnect> {
        let is_due = self.prepare_write(context.waker(), buffers)?;
        let length = if is_due { self.write_socket(context, &buffers.output)? } else { 0 };
        if let remainder @ [_, ..] = &buffers.output[length..] {
            self.unsent.push_back(buffers.backlog.hold_bytes(
                Bytes::copy_from_slice(remainder),
                0,
                context.waker(),
            ));
            self.unsent_bytes += remainder.len();
        }
        if self.needs_flush {
            self.needs_flush = Pin::new(&mut self.socket).poll_flush(context)?.is_pending();
        }
        Ok(())
    }

    /// Returns the number of bytes written. If it is short, a wake-up is registered.
    fn write_socket(&mut self, context: &mut Context<'_>, bytes: &[u8]) -> io::Result<usize> {
        let mut written_length = 0;
        while written_length < bytes.len() {
            match Pin::new(&mut self.socket).poll_write(context, &bytes[written_length..])? {
                Poll::Pending => break,
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(length) => written_length += length,
            }
            self.output_stall.record_progress();
            self.needs_flush = true;
        }
        Ok(written_length)
    }

    fn check_progress(&mut self, idle_tick_limit: u32, output: &mut Vec<u8>) -> Result<(), Disconnect> {
        let awaits_input = self.unparsed.is_some() && !self.is_input_deferred;
        let is_input_stalled = self.input_stall.count_tick(awaits_input, TICKS_PER_TIMEOUT);
        let awaits_output = !self.unsent.is_empty() || self.needs_flush;
        if self.output_stall.count_tick(awaits_output, TICKS_PER_TIMEOUT) || is_input_stalled {
            return Err(Disconnect::TimedOut);
        }
        self.session.run_maintenance(output);
        let is_idle = self.exchanges.check_progress(&mut self.session, output);
        // An idle connection is asked to close, but an HTTP/2 client can ignore that.
        if self.idleness.count_tick(is_idle, idle_tick_limit.saturating_add(TICKS_PER_TIMEOUT)) {
            return Err(Disconnect::TimedOut);
        } else if self.idleness.0 > idle_tick_limit {
            self.session.begin_shutdown(output);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tailwater_http::frame;
    use tailwater_http::hpack::RequestEncoder;
    use tailwater_router::{RouterConfig, RouterHandle};
    use tailwater_types::NodeId;

    use super::*;
    use crate::GatewayConfig;
    use crate::service::StreamService;

    #[tokio::test(start_paused = true)]
    async fn release_slots_of_burst_while_one_request_continues() {
        const BURST_COUNT: u32 = 2000;
        let (mut input, mut encoder) = (frame::PREFACE.to_vec(), RequestEncoder::default());
        frame::write_settings(&mut input, &[]);
        for index in 0..=BURST_COUNT {
            frame::write_headers(&mut input, 2 * index + 1, true, |output| {
                for (name, value) in [(":method", "GET"), (":scheme", "http"), (":path", "/pending")] {
                    encoder.encode_field(name, value.as_bytes(), output);
                }
            });
        }
        (0..BURST_COUNT).for_each(|index| frame::write_reset(&mut input, 2 * index + 1, frame::CANCEL));
        let (_client_socket, open_input) = tokio::io::duplex(1);
        let socket =
            tokio::io::join(tokio::io::AsyncReadExt::chain(&input[..], open_input), tokio::io::sink());

        let config = RouterConfig {
            node_id: NodeId(1),
            worker: 0,
            partitioning: 1.into(),
            seed: 1,
            memory_budget_bytes: 1 << 20,
        };
        let service = StreamService::new(RouterHandle::new(config), GatewayConfig::default());
        let worker = service.worker.clone();
        let dispatcher =
            RequestDispatcher { service, admin: Box::new(|_| std::future::pending().boxed_local()) };
        let mut connection = Connection::new(socket, Rc::new(dispatcher), false);
        let (mut buffers, mut max_slot_count) = (SharedBuffers::new(&worker), 0);
        for _ in 0..100 {
            let (context, options) = (
                &mut Context::from_waker(Waker::noop()),
                TurnOptions { idle_tick_limit: None, is_draining: false },
            );
            assert!(connection.run_turn(context, &mut buffers, &worker, options).is_pending());
            max_slot_count = max_slot_count.max(connection.exchanges.get_slot_count());
        }
        assert!(max_slot_count > BURST_COUNT as usize);
        assert_eq!(connection.exchanges.get_request_count(), 1);
        assert!(connection.exchanges.get_slot_count() < BURST_COUNT as usize / 4);
    }
}
