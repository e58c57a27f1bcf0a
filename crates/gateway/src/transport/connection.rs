//! One connection's turns: read, advance the requests, write.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use tailwater_http::{FieldList, MAX_HEAD_BYTES, MAX_UNPARSED_BYTES, ServerSession};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::backlog::{Backlog, Evicted, HeldBytes};
use super::exchange::{OUTPUT_LIMIT_BYTES, Responder};
use super::exchange_table::ExchangeTable;
use super::response_head::DateCache;
use super::{StallCounter, TICKS_PER_TIMEOUT};
use crate::service::dispatch::Dispatcher;

/// Most bytes that one turn reads: about 150 chat appends.
pub const TURN_INPUT_BYTES: usize = 64 << 10;
/// The same for a connection that carries only reads: about 170 long-polls.
pub const READ_TURN_INPUT_BYTES: usize = 16 << 10;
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
    /// The bytes that the latest turn has read.
    pub read_bytes: usize,
}

impl SharedBuffers {
    pub fn new(backlog: Backlog) -> Self {
        let (output, fields, date, read_bytes) = Default::default();
        Self {
            input: vec![0; MAX_UNPARSED_BYTES + TURN_INPUT_BYTES].into(),
            output,
            fields,
            date,
            backlog,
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
    pub is_input_paused: bool,
    /// At most [`TURN_INPUT_BYTES`].
    pub max_input_bytes: usize,
}

pub struct Connection<S> {
    pub socket: S,
    session: ServerSession,
    exchanges: ExchangeTable,
    unparsed: Option<HeldBytes>,
    unsent: VecDeque<HeldBytes>,
    unsent_bytes: usize,
    /// Whether `unparsed` was left because the session did not accept input, not as incomplete.
    is_input_deferred: bool,
    is_input_closed: bool,
    /// Whether the socket may hold bytes of its own, as TLS does.
    needs_flush: bool,
    input_stall: StallCounter,
    output_stall: StallCounter,
    idleness: StallCounter,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub fn new(socket: S, dispatcher: Rc<Dispatcher>, is_tls: bool) -> Self {
        Self {
            socket,
            session: ServerSession::default(),
            exchanges: ExchangeTable::new(dispatcher, is_tls),
            unparsed: None,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            is_input_deferred: false,
            is_input_closed: false,
            needs_flush: false,
            input_stall: StallCounter::default(),
            output_stall: StallCounter::default(),
            idleness: StallCounter::default(),
        }
    }

    /// Returns whether the latest requests of the connection were all `GET`.
    pub fn carries_only_reads(&self) -> bool {
        self.exchanges.carries_only_reads()
    }

    /// Runs one turn. It is ready with `Ok` when the session has finished and all output is sent.
    pub fn run_turn(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut SharedBuffers,
        options: TurnOptions,
    ) -> Poll<Result<(), Disconnect>> {
        buffers.output.clear();
        buffers.read_bytes = 0;
        buffers.date.begin_turn();
        self.send_unsent(context)?;
        let has_more_input = !self.is_input_closed
            && !options.is_input_paused
            && self.unsent_bytes < INPUT_PAUSE_BYTES
            && self.receive_input(context, buffers, options.max_input_bytes)?;
        if let Some(idle_tick_limit) = options.idle_tick_limit {
            self.check_progress(idle_tick_limit, &mut buffers.output)?;
        }
        if options.is_draining {
            self.session.begin_shutdown(&mut buffers.output);
        }
        let SharedBuffers { output, date, backlog, .. } = buffers;
        let unsent_bytes = self.unsent_bytes;
        let responder = &mut Responder { session: &mut self.session, output, date, backlog, unsent_bytes };
        self.exchanges.advance_exchanges(context.waker(), responder);
        self.send_output(context, buffers)?;

        if self.session.is_finished() && self.unsent.is_empty() && !self.needs_flush {
            return Poll::Ready(Ok(()));
        }
        let can_parse = self.is_input_deferred
            && !options.is_input_paused
            && self.session.is_accepting_input()
            && self.unsent_bytes < INPUT_PAUSE_BYTES;
        if has_more_input || can_parse || self.exchanges.has_work(self.unsent_bytes < OUTPUT_LIMIT_BYTES) {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Returns whether the socket may have more input, in which case no wake-up is registered.
    fn receive_input(
        &mut self,
        context: &mut Context<'_>,
        buffers: &mut SharedBuffers,
        max_input_bytes: usize,
    ) -> Result<bool, Disconnect> {
        let prefix = self.unparsed.as_ref().map(HeldBytes::get_bytes).transpose()?.unwrap_or_default();
        // Reading continues during a response, in order to notice a client that has gone.
        let is_full = self.is_input_deferred && prefix.len() >= MAX_HEAD_BYTES;
        let mut unread = ReadBuf::new(&mut buffers.input[prefix.len()..][..max_input_bytes]);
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
        self.is_input_deferred = !input.is_empty() && !self.session.is_accepting_input();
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
                    return self
                        .session
                        .end_input(&mut self.exchanges)
                        .then_some(false)
                        .ok_or(Disconnect::Closed);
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

    fn send_output(&mut self, context: &mut Context<'_>, buffers: &SharedBuffers) -> Result<(), Disconnect> {
        let length = if self.unsent.is_empty() { self.write_socket(context, &buffers.output)? } else { 0 };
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
