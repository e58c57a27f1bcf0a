//! Detects slow and idle clients with one periodic timer per connection, and none per request.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Checks of a connection in one `client_timeout`.
pub const TICKS_PER_TIMEOUT: u32 = 2;

/// What a periodic check found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Liveness {
    Active,
    /// No request has been active for `idle_timeout`.
    Idle,
    /// A request head has been incomplete, or a write blocked, for `client_timeout`.
    Stalled,
}

/// Counts the checks for which a condition has held without interruption.
#[derive(Default)]
struct TickCounter(Cell<Option<u32>>);

impl TickCounter {
    fn set_condition(&self, holds: bool) {
        self.0.set(holds.then(|| self.0.get().unwrap_or(0)));
    }

    fn count_tick(&self) -> u32 {
        self.0.set(self.0.get().map(|count| count + 1));
        self.0.get().unwrap_or(0)
    }
}

/// The progress of one connection.
#[derive(Default)]
pub struct Activity {
    request_count: Cell<usize>,
    /// Known after the first read.
    is_http2: Cell<Option<bool>>,
    incomplete_head: TickCounter,
    blocked_write: TickCounter,
    idleness: TickCounter,
}

impl Activity {
    /// Counts a request as active until the guard is dropped.
    pub fn begin_request(self: &Rc<Self>) -> RequestGuard {
        self.request_count.set(self.request_count.get() + 1);
        self.incomplete_head.set_condition(false);
        self.idleness.set_condition(false);
        RequestGuard(self.clone())
    }

    /// Performs one periodic check. `idle_tick_limit` is `idle_timeout` in checks.
    pub fn check_liveness(&self, idle_tick_limit: u32) -> Liveness {
        self.idleness.set_condition(self.request_count.get() == 0);
        let idle_tick_count = self.idleness.count_tick();
        let stalled_tick_count = self.incomplete_head.count_tick().max(self.blocked_write.count_tick());
        // An idle connection is asked to close, but an HTTP/2 client can ignore that.
        if stalled_tick_count.max(idle_tick_count.saturating_sub(idle_tick_limit)) > TICKS_PER_TIMEOUT {
            Liveness::Stalled
        } else if idle_tick_count > idle_tick_limit {
            Liveness::Idle
        } else {
            Liveness::Active
        }
    }

    fn record_read(&self, bytes: &[u8]) {
        let is_http2 = self.is_http2.get().unwrap_or_else(|| bytes.starts_with(b"PRI "));
        self.is_http2.set(Some(is_http2));
        // Between requests, HTTP/2 carries control frames, and HTTP/1.1 only the next head.
        self.incomplete_head.set_condition(!is_http2 && self.request_count.get() == 0);
    }
}

/// See [`Activity::begin_request`].
pub struct RequestGuard(Rc<Activity>);

impl Clone for RequestGuard {
    fn clone(&self) -> Self {
        self.0.begin_request()
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.request_count.set(self.0.request_count.get() - 1);
    }
}

/// A socket that reports its progress to an [`Activity`].
pub struct MonitoredSocket<S> {
    pub socket: S,
    pub activity: Rc<Activity>,
}

impl<S> MonitoredSocket<S> {
    fn record_write(&self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.activity.blocked_write.set_condition(result.is_pending());
        result
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MonitoredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        if buffer.filled().len() > start {
            self.activity.record_read(&buffer.filled()[start..]);
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MonitoredSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.record_write(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.record_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
