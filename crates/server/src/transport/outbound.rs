//! One worker's outgoing message connections.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::future::poll_fn;
use rustc_hash::FxHashMap;
use tailwater_node::{AddressBook, Mailboxes, PeerSender};
use tailwater_types::{ClusterId, Message, NodeId, Outbox, WorkerIndex};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{sleep, timeout};

use super::TransportMetrics;
use super::frame::{EMPTY_FRAME, FrameWriter};
use super::handshake::{Hello, LinkHeader, connect_to_peer};
use super::stream::{PeerSecurity, PeerStream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(5);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A connection without a message for this long is closed, so that open connections follow the traffic.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How often a link checks for idleness and releases an empty buffer.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What all outgoing connections of one worker share.
pub(crate) struct OutboundConfig {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub worker: WorkerIndex,
    /// A connection that has more unsent bytes than this when a message is added is dropped.
    /// So is the fullest connection when all together have more than twice this.
    pub max_queued_bytes: usize,
    pub addresses: AddressBook,
    pub mailboxes: Mailboxes,
    pub security: PeerSecurity,
    pub metrics: Arc<TransportMetrics>,
}

/// The queue and connection to one node, shared by the sender and the link's task.
#[derive(Default)]
struct Link {
    writer: FrameWriter,
    stream: Option<PeerStream>,
    /// Set when a write fails or the queue overflows. No message is queued until the task resets the link.
    error: Option<io::Error>,
    /// Whether the link is in [`TcpPeerSender::dirty_links`].
    is_dirty: bool,
    /// Idle checks since the last message.
    idle_check_count: u32,
    task_waker: Option<Waker>,
}

impl Link {
    fn wake_task(&self) {
        if let Some(waker) = &self.task_waker {
            waker.wake_by_ref();
        }
    }

    fn discard_queue(&mut self, limit_bytes: usize) {
        self.error = Some(io::Error::other(format!("send queue exceeds {limit_bytes} bytes")));
        self.writer = FrameWriter::default();
        self.wake_task();
    }

    /// Writes queued frames until the socket would block.
    fn poll_send(&mut self, context: &mut Context<'_>, metrics: &TransportMetrics) -> Poll<io::Result<()>> {
        let Some(stream) = &mut self.stream else { return Poll::Pending };
        while !self.writer.get_unsent_bytes().is_empty() {
            let byte_count =
                ready!(Pin::new(&mut *stream).poll_write(context, self.writer.get_unsent_bytes()))?;
            self.writer.advance(byte_count);
            metrics.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            metrics.write_count.fetch_add(1, Ordering::Relaxed);
        }
        Pin::new(stream).poll_flush(context)
    }

    /// Continues blocked writes, and resolves when the connection has failed.
    fn poll_failure(&mut self, context: &mut Context<'_>, metrics: &TransportMetrics) -> Poll<io::Error> {
        if let Some(error) = self.error.take() {
            return Poll::Ready(error);
        }
        if let Poll::Ready(Err(error)) = self.poll_send(context, metrics) {
            return Poll::Ready(error);
        }
        // The peer sends nothing after the handshake, so a completed read means a closed connection.
        let stream = self.stream.as_mut().expect("poll_failure requires a connection");
        let result = ready!(Pin::new(stream).poll_read(context, &mut ReadBuf::new(&mut [0])));
        Poll::Ready(result.err().unwrap_or_else(|| io::Error::other("connection closed by peer")))
    }
}

/// Connects on demand, and sends each peer's messages with one write per flush. Requires a `LocalSet`.
pub(crate) struct TcpPeerSender {
    config: Rc<OutboundConfig>,
    links: FxHashMap<NodeId, Rc<RefCell<Link>>>,
    dirty_links: Vec<Rc<RefCell<Link>>>,
}

impl TcpPeerSender {
    pub fn new(config: OutboundConfig) -> Self {
        Self { config: Rc::new(config), links: FxHashMap::default(), dirty_links: Vec::new() }
    }

    #[cfg(test)]
    pub fn is_connected(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.borrow().stream.is_some())
    }
}

impl TcpPeerSender {
    /// Keeps the memory for stalled peers independent of their number.
    fn limit_total_bytes(&self) {
        let get_queued_bytes = |link: &&Rc<RefCell<Link>>| link.borrow().writer.get_queued_byte_count();
        let limit = 2 * self.config.max_queued_bytes;
        while self.links.values().map(|link| get_queued_bytes(&link)).sum::<usize>() > limit
            && let Some(link) = self.links.values().max_by_key(get_queued_bytes)
        {
            link.borrow_mut().discard_queue(limit);
        }
    }
}

impl Outbox for TcpPeerSender {
    fn send(&mut self, destination: NodeId, message: Message) {
        let shared_link = self.links.entry(destination).or_insert_with(|| {
            let link = Rc::default();
            tokio::task::spawn_local(run_link(Rc::clone(&link), destination, self.config.clone()));
            link
        });
        let mut link = shared_link.borrow_mut();
        let limit = self.config.max_queued_bytes;
        if link.writer.get_queued_byte_count() > limit {
            link.discard_queue(limit);
        }
        if link.error.is_none() {
            link.writer.push(&message);
            if !std::mem::replace(&mut link.is_dirty, true) {
                self.dirty_links.push(shared_link.clone());
            }
        }
    }
}

impl PeerSender for TcpPeerSender {
    fn flush(&mut self) {
        // The total can exceed its limit only if some queue exceeds an equal share.
        let share_bytes = 2 * self.config.max_queued_bytes / self.links.len().max(1);
        if self.dirty_links.iter().any(|link| link.borrow().writer.get_queued_byte_count() > share_bytes) {
            self.limit_total_bytes();
        }
        for link in self.dirty_links.drain(..) {
            let link = &mut *link.borrow_mut();
            (link.is_dirty, link.idle_check_count) = (false, 0);
            link.writer.finish_frame();
            // Writing with the task's waker lets the task continue a write that would block.
            let Some(waker) = link.task_waker.take() else { continue };
            if link.stream.is_none() {
                waker.wake_by_ref();
            } else if let Poll::Ready(Err(error)) =
                link.poll_send(&mut Context::from_waker(&waker), &self.config.metrics)
            {
                link.error = Some(error);
                waker.wake_by_ref();
            }
            link.task_waker = Some(waker);
        }
    }
}

/// Maintains the connection to `destination`, and reports each loss of messages.
async fn run_link(link: Rc<RefCell<Link>>, destination: NodeId, config: Rc<OutboundConfig>) {
    link.borrow_mut().task_waker = Some(poll_fn(|context| Poll::Ready(context.waker().clone())).await);
    let OutboundConfig { cluster_id, node_id: source, worker: source_worker, .. } = *config;
    let mut header = LinkHeader { cluster_id, source, source_worker, destination, follows_loss: false };
    let mut reconnect_delay = MIN_RECONNECT_DELAY;
    let mut previous_error_kind = None;
    loop {
        let error = match connect_link(header, &config).await {
            Ok(stream) => {
                tracing::debug!(node = %destination, "connected to peer");
                (reconnect_delay, previous_error_kind) = (MIN_RECONNECT_DELAY, None);
                link.borrow_mut().stream = Some(stream);
                let Err(error) = use_connection(&link, &config.metrics).await else {
                    header.follows_loss = false;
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
        link.replace_with(|old| Link {
            is_dirty: old.is_dirty,
            task_waker: old.task_waker.take(),
            ..Link::default()
        });
        header.follows_loss = true;
        config.metrics.reset_count.fetch_add(1, Ordering::Relaxed);
        config.mailboxes.report_send_failure(config.worker, destination);

        sleep(reconnect_delay).await;
        reconnect_delay = MAX_RECONNECT_DELAY.min(2 * reconnect_delay);
        wait_for_demand(&link).await;
    }
}

async fn wait_for_demand(link: &RefCell<Link>) {
    poll_fn(|_| {
        let link = link.borrow();
        let has_demand = link.writer.get_queued_byte_count() > 0 || link.error.is_some();
        if has_demand { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

/// Returns when the connection has failed, or has been closed as idle without a loss of messages.
async fn use_connection(link: &RefCell<Link>, metrics: &TransportMetrics) -> io::Result<()> {
    let mut stream = loop {
        let failure = poll_fn(|context| link.borrow_mut().poll_failure(context, metrics));
        if let Ok(error) = timeout(IDLE_CHECK_INTERVAL, failure).await {
            return Err(error);
        }
        let link = &mut *link.borrow_mut();
        if link.writer.get_queued_byte_count() == 0 {
            link.writer = FrameWriter::default();
            link.idle_check_count += 1;
            if IDLE_CHECK_INTERVAL * link.idle_check_count > IDLE_TIMEOUT {
                break link.stream.take().expect("the link has a connection");
            }
        }
    };
    // The next connection must not arrive before the peer has finished reading this one.
    let close = async {
        stream.write_all(&EMPTY_FRAME).await?;
        stream.flush().await?;
        match stream.read(&mut [0]).await {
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
