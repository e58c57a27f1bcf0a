//! A client socket that merges small writes.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::knobs;

thread_local! {
    static DEFERRED: RefCell<Vec<(Instant, Waker)>> = const { RefCell::new(Vec::new()) };
    static TICK: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(crate) fn begin_tick(tick: Option<Instant>) {
    TICK.set(tick);
    DEFERRED.with_borrow_mut(|sockets| {
        sockets
            .extract_if(.., |(time, _)| tick.is_none_or(|tick| *time <= tick))
            .for_each(|(_, waker)| waker.wake())
    });
}

pub(crate) fn has_deferred_writes() -> bool {
    DEFERRED.with_borrow(|sockets| !sockets.is_empty())
}

pub(crate) struct PacedSocket {
    socket: TcpStream,
    buffer: Vec<u8>,
    write_time: Instant,
}

impl PacedSocket {
    pub fn new(socket: TcpStream) -> Self {
        socket.set_nodelay(true).ok();
        Self { socket, buffer: Vec::new(), write_time: Instant::now() }
    }
}

impl AsyncRead for PacedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for PacedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.buffer.len() > 48 << 10 {
            ready!(self.as_mut().poll_flush(context))?;
        }
        self.buffer.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = &mut *self;
        if let Some(tick) = TICK.get()
            && (1..=48 << 10).contains(&this.buffer.len())
        {
            let interval = Duration::from_micros(knobs::get('c', 0) * 1_000_000 / this.buffer.len() as u64);
            let due_time = this.write_time + interval.min(knobs::get_micros('C', 4000));
            if tick < due_time {
                DEFERRED.with_borrow_mut(|sockets| sockets.push((due_time, context.waker().clone())));
                return Poll::Pending;
            }
        }
        while !this.buffer.is_empty() {
            let length = ready!(Pin::new(&mut this.socket).poll_write(context, &this.buffer))?;
            this.buffer.drain(..length);
            this.write_time = TICK.get().unwrap_or(this.write_time);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
