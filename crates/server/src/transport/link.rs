//! The queue and the outgoing connection to one node.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use futures::future::poll_fn;
use parking_lot::Mutex;
use tailwater_compression::HistorySize;
use tailwater_types::{LossRate, NodeId, WorkerIndex};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{sleep, timeout};

use super::TransportMetrics;
use super::compression::LinkCompression;
use super::frame::{EMPTY_FRAME, FrameWriter, MAX_CHUNK_BYTES};
use super::handshake::{Hello, LinkHeader, connect_to_peer};
use super::link_ack::{AckMonitor, CHECK_INTERVAL};
use super::link_table::{LinkTable, OutboundConfig};
use super::loss_meter::{LossMeter, count_retransmissions};
use super::stream::{PeerStream, get_socket, limit_unsent_bytes};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(5);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A connection without a message for this long is closed, so that open connections follow the traffic.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const ADMISSION_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// No message can overtake the bytes in the socket, whose buffer would otherwise grow to several MiB.
const MAX_UNSENT_SOCKET_BYTES: u32 = 64 << 10;

/// Shared by the sending workers, which also write to the socket, and by the link's task.
#[derive(Default)]
pub(super) struct Link {
    writer: FrameWriter,
    /// Enters `writer` in chunks, so that later frames can overtake it.
    bulk_queue: FrameWriter,
    /// The bytes that have ever entered `bulk_queue`, or were dropped instead.
    bulk_end_position: u64,
    stream: Option<PeerStream>,
    /// Set when a write fails or the queue overflows. No frame is queued until the task resets the link.
    error: Option<io::Error>,
    /// The size of the frames at the end of the queue that no write has considered.
    new_byte_count: usize,
    /// Whether the link has carried entries.
    pub carries_entries: bool,
    compression: LinkCompression,
    loss_meter: LossMeter,
    acks: AckMonitor,
    /// Idle checks since the last frame.
    idle_check_count: u32,
    task_waker: Option<Waker>,
}

impl Link {
    #[cfg(test)]
    pub fn is_connected(&self) -> bool {
        self.stream.is_some()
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
        if self.stream.is_none() {
            waker.wake_by_ref();
        } else if let Poll::Ready(Err(error)) = self.poll_send(&mut Context::from_waker(&waker), metrics) {
            self.error = Some(error);
            waker.wake_by_ref();
        }
        self.task_waker = Some(waker);
    }

    /// Call it after each [`Self::start_write`].
    pub fn measure_loss(&mut self, now: Instant) -> LossRate {
        let Some(stream) = &self.stream else { return LossRate::default() };
        self.loss_meter.record_write(now, || count_retransmissions(get_socket(stream)));
        self.loss_meter.get_rate()
    }

    pub fn discard_queue(&mut self, limit_bytes: usize) {
        self.error = Some(io::Error::other(format!("send queue exceeds {limit_bytes} bytes")));
        (self.writer, self.bulk_queue, self.new_byte_count) = Default::default();
        if let Some(waker) = &self.task_waker {
            waker.wake_by_ref();
        }
    }

    fn set_stream(&mut self, stream: PeerStream, entry_history: Option<HistorySize>) {
        limit_unsent_bytes(&stream, MAX_UNSENT_SOCKET_BYTES);
        self.acks.record_ack();
        (self.stream, self.compression, self.loss_meter) =
            (Some(stream), Default::default(), LossMeter::default());
        self.compression.begin_interval(entry_history);
    }

    fn reset_state(&mut self) {
        let (task_waker, bulk_end_position) = (self.task_waker.take(), self.bulk_end_position);
        *self = Self { task_waker, bulk_end_position, ..Self::default() };
    }

    /// Writes queued frames until the socket would block.
    fn poll_send(&mut self, context: &mut Context<'_>, metrics: &TransportMetrics) -> Poll<io::Result<()>> {
        let Some(stream) = &mut self.stream else { return Poll::Pending };
        let new_byte_count = std::mem::take(&mut self.new_byte_count);
        if let Some(compressor) = self.compression.get_compressor(new_byte_count, self.carries_entries)? {
            self.writer.compress_last_frames(new_byte_count, compressor)?;
        }
        // An equal share keeps the bulk queue moving while other frames saturate the link.
        self.writer.take_chunks(&mut self.bulk_queue, new_byte_count);
        while self.writer.get_queued_byte_count() + self.bulk_queue.get_queued_byte_count() > 0 {
            if self.writer.get_queued_byte_count() == 0 {
                self.writer.take_chunks(&mut self.bulk_queue, MAX_CHUNK_BYTES);
            }
            let byte_count =
                ready!(Pin::new(&mut *stream).poll_write(context, self.writer.get_unsent_bytes()))?;
            self.writer.consume_bytes(byte_count);
            self.acks.record_write();
            metrics.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            metrics.write_count.fetch_add(1, Ordering::Relaxed);
        }
        Pin::new(stream).poll_flush(context)
    }

    /// Continues blocked writes, and resolves when the connection has failed.
    fn poll_failure(&mut self, context: &mut Context<'_>, metrics: &TransportMetrics) -> Poll<io::Error> {
        if let Some(error) = self.error.take() {
            // Other workers can add frames before the reset, and none may follow the lost ones.
            self.stream = None;
            return Poll::Ready(error);
        }
        if let Poll::Ready(Err(error)) = self.poll_send(context, metrics) {
            return Poll::Ready(error);
        }
        let stream = self.stream.as_mut().expect("poll_failure requires a connection");
        loop {
            let mut bytes = [0; 64];
            let mut buffer = ReadBuf::new(&mut bytes);
            match ready!(Pin::new(&mut *stream).poll_read(context, &mut buffer)) {
                Ok(()) if buffer.filled().is_empty() => {
                    return Poll::Ready(io::Error::other("connection closed by peer"));
                }
                Ok(()) => self.acks.record_ack(),
                Err(error) => return Poll::Ready(error),
            }
        }
    }
}

/// Maintains the connection to `destination`, and reports each loss of messages.
pub(super) async fn run_link(link: Arc<Mutex<Link>>, destination: NodeId, table: Arc<LinkTable>) {
    let task_waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    link.lock().task_waker = Some(task_waker);
    let config = &table.config;
    let OutboundConfig { cluster_id, node_id: source, ref workers, .. } = *config;
    // This selects the reading worker, so it must differ among the nodes that send to `destination`.
    let source_worker = workers.start + (source.0 as usize % workers.len()) as WorkerIndex;
    let choose_history = || config.compression.choose_history(&config.addresses, [source, destination]);
    let mut follows_loss = false;
    let mut reconnect_delay = MIN_RECONNECT_DELAY;
    let mut previous_error_kind = None;
    loop {
        let admission_version = config.addresses.get_admission_version(destination);
        let accepted_versions = config.versions.get_accepted_range();
        let header =
            LinkHeader { cluster_id, source, source_worker, destination, follows_loss, accepted_versions };
        let error = match connect_link(header, config).await {
            Ok(stream) => {
                tracing::debug!(node = %destination, "connected to peer");
                (reconnect_delay, previous_error_kind) = (MIN_RECONNECT_DELAY, None);
                link.lock().set_stream(stream, choose_history());
                let result = tokio::select! {
                    result = use_connection(&link, &config.metrics, choose_history) => result,
                    error = wait_for_readmission(config, destination, admission_version) => Err(error),
                };
                let Err(error) = result else {
                    follows_loss = false;
                    wait_for_demand(&link).await;
                    continue;
                };
                error
            }
            Err(error) => error,
        };
        if previous_error_kind.replace(error.kind()) != Some(error.kind()) {
            tracing::warn!(node = %destination, %error, "peer connection failed");
        }
        link.lock().reset_state();
        follows_loss = true;
        config.metrics.reset_count.fetch_add(1, Ordering::Relaxed);
        workers.clone().for_each(|worker| config.mailboxes.report_send_failure(worker, destination));

        sleep(reconnect_delay).await;
        reconnect_delay = MAX_RECONNECT_DELAY.min(2 * reconnect_delay);
        wait_for_demand(&link).await;
    }
}

/// A removed node can keep running, and must not receive the replicas of a node that joins with its ID.
async fn wait_for_readmission(config: &OutboundConfig, node: NodeId, admission_version: u64) -> io::Error {
    while config.addresses.get_admission_version(node) == admission_version {
        sleep(ADMISSION_CHECK_INTERVAL).await;
    }
    io::Error::other("another node has joined with its ID")
}

async fn wait_for_demand(link: &Mutex<Link>) {
    poll_fn(|_| {
        let link = link.lock();
        let has_demand = link.get_queued_byte_count() > 0 || link.error.is_some();
        if has_demand { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

/// Returns when the connection has failed, or has been closed as idle without a loss of messages.
async fn use_connection(
    link: &Mutex<Link>,
    metrics: &TransportMetrics,
    choose_history: impl Fn() -> Option<HistorySize>,
) -> io::Result<()> {
    let mut stream = loop {
        let failure = poll_fn(|context| link.lock().poll_failure(context, metrics));
        if let Ok(error) = timeout(CHECK_INTERVAL, failure).await {
            return Err(error);
        }
        let link = &mut *link.lock();
        link.acks.check_acks()?;
        link.compression.begin_interval(choose_history());
        if link.get_queued_byte_count() == 0 {
            (link.writer, link.bulk_queue) = Default::default();
            link.idle_check_count += 1;
            if CHECK_INTERVAL * link.idle_check_count > IDLE_TIMEOUT {
                break link.stream.take().expect("the link has a connection");
            }
        }
    };
    // The next connection must not arrive before the peer has finished reading this one.
    let close = async {
        stream.write_all(&EMPTY_FRAME).await?;
        stream.flush().await?;
        match tokio::io::copy(&mut stream, &mut tokio::io::sink()).await {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Ok(()),
        }
    };
    timeout(CONNECT_TIMEOUT, close).await?
}

async fn connect_link(header: LinkHeader, config: &OutboundConfig) -> io::Result<PeerStream> {
    let address =
        config.addresses.find_address(header.destination).ok_or_else(|| io::Error::other("unknown node"))?;
    Ok(timeout(CONNECT_TIMEOUT, connect_to_peer(&config.security, &address, &Hello::Messages(header)))
        .await??
        .0)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn write_nothing_between_overflow_and_reset() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, task_waker) = (Some(PeerStream::Left(socket)), Some(Waker::noop().clone()));
        let (mut link, metrics) =
            (Link { stream, task_waker, ..Link::default() }, TransportMetrics::default());
        link.discard_queue(0);
        poll_fn(|context| link.poll_failure(context, &metrics)).await;

        let mut frames = FrameWriter::default();
        frames.push_value(&"message");
        link.add_frames(&mut frames, &mut FrameWriter::default(), usize::MAX);
        link.start_write(&metrics);
        assert_eq!(metrics.sent_bytes.load(Ordering::Relaxed), 0);
    }
}
