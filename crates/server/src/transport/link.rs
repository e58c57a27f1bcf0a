//! The queue and the connection of the messages to one node.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use tailwater_compression::HistorySize;
use tailwater_types::LossRate;
use tokio::io::AsyncWrite;

use super::TransportMetrics;
use super::compression::LinkCompression;
use super::connection::{Connection, ConnectionId};
use super::frame::{FrameWriter, MAX_CHUNK_BYTES};
use super::link_ack::{AckMonitor, CHECK_INTERVAL};
use super::loss_meter::{LossMeter, count_retransmissions};
use super::stream::{get_socket, limit_unsent_bytes};

/// A connection without a message for this long is closed, so that open connections follow the traffic.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A link whose peer closes the connection as idle counts its messages as lost if it has had fewer idle checks.
const MIN_IDLE_CHECK_COUNT: u32 = 2;
/// No message can overtake the bytes in the socket, whose buffer would otherwise grow to several MiB.
const MAX_UNSENT_SOCKET_BYTES: u32 = 64 << 10;

/// Why a link leaves its connection without a loss of messages.
pub(super) enum Departure {
    /// The peer has closed the connection as idle.
    ClosedByPeer,
    /// The link must send [`super::connection::Signal::End`], and then continue on this connection, if any.
    End(Option<Arc<Connection>>),
}

/// Shared by the sending workers, which also write to the socket, and by the link's task.
#[derive(Default)]
pub(super) struct Link {
    writer: FrameWriter,
    /// Enters `writer` in chunks, so that later frames can overtake it.
    bulk_queue: FrameWriter,
    /// The bytes that have ever entered `bulk_queue`, or were dropped instead.
    bulk_end_position: u64,
    connection: Option<Arc<Connection>>,
    /// Set when a write fails or the queue overflows. No frame is queued until the task resets the link.
    error: Option<io::Error>,
    /// The size of the frames at the end of the queue that no write has considered.
    new_byte_count: usize,
    /// Whether the link has carried entries.
    pub carries_entries: bool,
    pub compression: LinkCompression,
    loss_meter: LossMeter,
    acks: AckMonitor,
    /// Idle checks since the last frame.
    idle_check_count: u32,
    pub task_waker: Option<Waker>,
}

impl Link {
    #[cfg(test)]
    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub fn get_queued_byte_count(&self) -> usize {
        self.writer.get_queued_byte_count() + self.bulk_queue.get_queued_byte_count()
    }

    /// Returns how many bytes have left the bulk queue.
    pub fn get_bulk_start_position(&self) -> u64 {
        self.bulk_end_position - self.bulk_queue.get_queued_byte_count() as u64
    }

    /// Moves all of `frames` and `bulk_frames` to the queues, unless those hold more than `limit_bytes`.
    pub fn add_frames(
        &mut self,
        frames: &mut FrameWriter,
        bulk_frames: &mut FrameWriter,
        limit_bytes: usize,
    ) {
        if self.get_queued_byte_count() > limit_bytes {
            self.discard_queue(limit_bytes);
        }
        self.bulk_end_position += bulk_frames.get_queued_byte_count() as u64;
        if self.error.is_some() {
            return (*frames, *bulk_frames) = Default::default();
        }
        self.new_byte_count += frames.get_queued_byte_count();
        self.writer.take_frames(frames);
        self.bulk_queue.take_frames(bulk_frames);
        self.idle_check_count = 0;
    }

    /// Queues `frames` ahead of all that can still be overtaken.
    pub fn add_urgent_frames(&mut self, frames: FrameWriter) {
        if self.error.is_none() {
            self.writer.insert_frames(frames);
        }
    }

    /// Writes as much as the socket accepts. The link's task connects if necessary, and writes the rest.
    pub fn start_write(&mut self, metrics: &TransportMetrics) {
        let Some(waker) = self.task_waker.take() else { return };
        if self.connection.is_none() {
            waker.wake_by_ref();
        } else if let Poll::Ready(Err(error)) = self.poll_send(&mut Context::from_waker(&waker), metrics) {
            self.error = Some(error);
            waker.wake_by_ref();
        }
        self.task_waker = Some(waker);
    }

    /// Call it after each [`Self::start_write`].
    pub fn measure_loss(&mut self, now: Instant) -> LossRate {
        let Some(connection) = &self.connection else { return LossRate::default() };
        self.loss_meter
            .record_write(now, || count_retransmissions(get_socket(&connection.lock_state().stream)));
        self.loss_meter.get_rate()
    }

    pub fn discard_queue(&mut self, limit_bytes: usize) {
        self.error = Some(io::Error::other(format!("send queue exceeds {limit_bytes} bytes")));
        (self.writer, self.bulk_queue, self.new_byte_count) = Default::default();
        if let Some(waker) = &self.task_waker {
            waker.wake_by_ref();
        }
    }

    pub fn has_demand(&self) -> bool {
        self.get_queued_byte_count() > 0 || self.error.is_some()
    }

    pub fn set_connection(&mut self, connection: Arc<Connection>, entry_history: Option<HistorySize>) {
        let mut state = connection.lock_state();
        limit_unsent_bytes(&state.stream, MAX_UNSENT_SOCKET_BYTES);
        state.link_waker.clone_from(&self.task_waker);
        drop(state);
        self.acks.record_ack();
        (self.connection, self.compression, self.loss_meter) =
            (Some(connection), Default::default(), Default::default());
        self.compression.begin_interval(entry_history);
    }

    pub fn reset_state(&mut self) {
        let (task_waker, bulk_end_position) = (self.task_waker.take(), self.bulk_end_position);
        *self = Self { task_waker, bulk_end_position, ..Self::default() };
    }

    /// Writes queued frames until the socket would block.
    fn poll_send(&mut self, context: &mut Context<'_>, metrics: &TransportMetrics) -> Poll<io::Result<()>> {
        let Some(connection) = &self.connection else { return Poll::Pending };
        let new_byte_count = std::mem::take(&mut self.new_byte_count);
        if let Some(compressor) = self.compression.get_compressor(new_byte_count, self.carries_entries)? {
            self.writer.compress_last_frames(new_byte_count, compressor)?;
        }
        // An equal share keeps the bulk queue moving while other frames saturate the link.
        self.writer.take_chunks(&mut self.bulk_queue, new_byte_count);
        // The peer does not acknowledge an ack.
        let has_messages = self.get_queued_byte_count() > 0;
        let state = &mut *connection.lock_state();
        if std::mem::take(&mut state.has_new_ack) {
            self.acks.record_ack();
        }
        if let Some(ack) = state.unsent_ack.take() {
            self.writer.insert_frames(ack.into_frame());
        }
        while self.writer.get_queued_byte_count() + self.bulk_queue.get_queued_byte_count() > 0 {
            if self.writer.get_queued_byte_count() == 0 {
                self.writer.take_chunks(&mut self.bulk_queue, MAX_CHUNK_BYTES);
            }
            let byte_count =
                ready!(Pin::new(&mut state.stream).poll_write(context, self.writer.get_unsent_bytes()))?;
            self.writer.consume_bytes(byte_count);
            if has_messages {
                self.acks.record_write();
            }
            metrics.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            metrics.write_count.fetch_add(1, Ordering::Relaxed);
        }
        Pin::new(&mut state.stream).poll_flush(context)
    }

    /// Continues blocked writes. Resolves once the link has left its connection. `find_connection` returns the peer's
    /// connection with an ID.
    pub fn poll_departure(
        &mut self,
        context: &mut Context<'_>,
        metrics: &TransportMetrics,
        find_connection: impl FnOnce(ConnectionId) -> Option<Arc<Connection>>,
    ) -> Poll<io::Result<Departure>> {
        let connection = self.connection.clone().expect("poll_departure requires a connection");
        let outcome = self.error.take().map(Err).or_else(|| connection.lock_state().get_outcome());
        let result = match outcome {
            Some(Ok(())) if self.idle_check_count >= MIN_IDLE_CHECK_COUNT => Ok(Departure::ClosedByPeer),
            Some(Ok(())) => Err(io::Error::other("the peer has closed a connection that is no longer idle")),
            Some(Err(error)) => Err(error),
            None => match ready!(self.poll_send(context, metrics)) {
                Ok(()) if self.is_idle() => Ok(Departure::End(None)),
                Ok(()) => {
                    let shared_connection_id = connection.lock_state().shared_connection_id.take();
                    let Some(next) = shared_connection_id.and_then(find_connection) else {
                        return Poll::Pending;
                    };
                    Ok(Departure::End(Some(next)))
                }
                Err(error) => Err(error),
            },
        };
        // Other workers can add frames before a reset, and none may follow the lost ones.
        self.connection = None;
        Poll::Ready(result)
    }

    /// Call it once in [`CHECK_INTERVAL`]. Fails if an ack is overdue.
    pub fn check_connection(&mut self, entry_history: Option<HistorySize>) -> io::Result<()> {
        self.compression.begin_interval(entry_history);
        let state = &mut *self.connection.as_ref().expect("a check requires a connection").lock_state();
        if std::mem::take(&mut state.has_new_ack) {
            self.acks.record_ack();
        }
        if std::mem::take(&mut state.has_new_message) {
            self.idle_check_count = 0;
        }
        if self.get_queued_byte_count() == 0 {
            (self.writer, self.bulk_queue) = Default::default();
            self.idle_check_count += 1;
        }
        self.acks.check_acks()
    }

    fn is_idle(&self) -> bool {
        CHECK_INTERVAL * self.idle_check_count > IDLE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use futures::future::poll_fn;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::transport::stream::PeerStream;

    #[tokio::test]
    async fn write_nothing_between_overflow_and_reset() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (connection, task_waker) =
            (Some(Connection::new(1, PeerStream::Left(socket))), Some(Waker::noop().clone()));
        let (mut link, metrics) =
            (Link { connection, task_waker, ..Link::default() }, TransportMetrics::default());
        link.discard_queue(0);
        assert!(poll_fn(|context| link.poll_departure(context, &metrics, |_| None)).await.is_err());

        let mut frames = FrameWriter::default();
        frames.push_value(&"message");
        link.add_frames(&mut frames, &mut FrameWriter::default(), usize::MAX);
        link.start_write(&metrics);
        assert_eq!(metrics.sent_bytes.load(Ordering::Relaxed), 0);
    }
}
