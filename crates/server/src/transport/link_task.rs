//! The task that gives a link its connections.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Poll, ready};
use std::time::Duration;

use futures::future::poll_fn;
use parking_lot::Mutex;
use tailwater_compression::HistorySize;
use tailwater_types::NodeId;
use tokio::io::AsyncWrite;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::connection::{Connection, ConnectionId, PairKey, Signal};
use super::handshake::{Hello, LinkHeader, connect_to_peer};
use super::inbound::{NewConnection, Origin};
use super::link::{Departure, Link};
use super::link_ack::CHECK_INTERVAL;
use super::link_table::{LinkTable, OutboundConfig};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Bytes in the socket can precede the end, so this is as long as the wait for an ack.
const END_TIMEOUT: Duration = Duration::from_secs(6);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(5);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(100);
const ADMISSION_CHECK_INTERVAL: Duration = Duration::from_millis(200);

struct LinkTask<'a> {
    link: &'a Mutex<Link>,
    key: PairKey,
    config: &'a OutboundConfig,
}

/// Maintains the connection to `destination`, and reports each loss of messages.
pub(super) async fn run_link(link: Arc<Mutex<Link>>, destination: NodeId, table: Arc<LinkTable>) {
    let task_waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    link.lock().task_waker = Some(task_waker);
    let config = &table.config;
    let task = LinkTask { link: &link, key: config.get_pair_key(destination), config };
    let mut follows_loss = false;
    let mut reconnect_delay = MIN_RECONNECT_DELAY;
    let mut previous_error_kind = None;
    loop {
        let admission_version = config.addresses.get_admission_version(destination);
        let mut result = task.open_connection(follows_loss).await.map(Some);
        if result.is_ok() {
            tracing::debug!(node = %destination, "connected to peer");
            (reconnect_delay, previous_error_kind) = (MIN_RECONNECT_DELAY, None);
        }
        while let Ok(Some(connection)) = result {
            result = tokio::select! {
                result = task.use_connection(&connection) => result,
                error = task.wait_for_readmission(admission_version) => Err(error),
            };
            if result.is_err() {
                connection.close_socket(Err(io::ErrorKind::ConnectionAborted.into()));
            }
        }
        follows_loss = result.is_err();
        if let Err(error) = result {
            if previous_error_kind.replace(error.kind()) != Some(error.kind()) {
                tracing::warn!(node = %destination, %error, "peer connection failed");
            }
            link.lock().reset_state();
            config.metrics.reset_count.fetch_add(1, Ordering::Relaxed);
            config
                .workers
                .clone()
                .for_each(|worker| config.mailboxes.report_send_failure(worker, destination));
            sleep(reconnect_delay).await;
            reconnect_delay = MAX_RECONNECT_DELAY.min(2 * reconnect_delay);
        }
        poll_fn(|_| if link.lock().has_demand() { Poll::Ready(()) } else { Poll::Pending }).await;
    }
}

impl LinkTask<'_> {
    async fn open_connection(&self, follows_loss: bool) -> io::Result<Arc<Connection>> {
        let Self { key, config, .. } = *self;
        let address =
            config.addresses.find_address(key.node).ok_or_else(|| io::Error::other("unknown node"))?;
        let id = rand::random();
        let hello = Hello::Messages(LinkHeader {
            cluster_id: config.cluster_id,
            source: config.node_id,
            source_worker: key.worker,
            connection_id: id,
            destination: key.node,
            follows_loss,
            accepted_versions: config.versions.get_accepted_range(),
        });
        let (stream, _) =
            timeout(CONNECT_TIMEOUT, connect_to_peer(&config.security, &address, &hello)).await??;
        let (sender, receiver) = oneshot::channel();
        config
            .readers
            .add_connection(NewConnection { key, id, origin: Origin::Opened(sender), stream })
            .await?;
        receiver.await.map_err(|_| io::Error::other("cannot register the connection with a worker"))
    }

    /// A removed node can keep running, and must not receive the replicas of a node that joins with its ID.
    async fn wait_for_readmission(&self, admission_version: u64) -> io::Error {
        while self.config.addresses.get_admission_version(self.key.node) == admission_version {
            sleep(ADMISSION_CHECK_INTERVAL).await;
        }
        io::Error::other("another node has joined with its ID")
    }

    fn choose_history(&self) -> Option<HistorySize> {
        self.config.compression.choose_history(&self.config.addresses, [self.config.node_id, self.key.node])
    }

    fn find_incoming_connection(&self, id: ConnectionId) -> Option<Arc<Connection>> {
        let connection = self.config.readers.pairs.update_pair(self.key, |pair| pair.incoming.clone());
        connection.filter(|connection| connection.id == id)
    }

    /// Returns `Ok` once `connection` is closed without a loss of messages, with the link's next one if there is one.
    async fn use_connection(&self, connection: &Arc<Connection>) -> io::Result<Option<Arc<Connection>>> {
        self.link.lock().set_connection(connection.clone(), self.choose_history());
        let departure = loop {
            let find_connection = |id| self.find_incoming_connection(id);
            let departure = poll_fn(|context| {
                self.link.lock().poll_departure(context, &self.config.metrics, find_connection)
            });
            match timeout(CHECK_INTERVAL, departure).await {
                Ok(result) => break result?,
                Err(_) => self.link.lock().check_connection(self.choose_history())?,
            }
        };
        let Departure::End(next) = departure else { return Ok(None) };
        let result = end_connection(connection, next.as_ref().map(|next| next.id)).await;
        if let (Err(_), Some(next)) = (&result, &next) {
            // The peer may already expect the messages there.
            next.close_socket(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        result.map(|()| next)
    }
}

/// Returns once the peer has read all messages, so that none on the next connection can overtake them.
async fn end_connection(connection: &Connection, next_connection_id: Option<ConnectionId>) -> io::Result<()> {
    let mut frame = Signal::End { next_connection_id }.into_frame();
    let end = poll_fn(|context| {
        let state = &mut *connection.lock_state();
        if let Some(outcome) = state.get_outcome() {
            return Poll::Ready(outcome);
        }
        while frame.get_queued_byte_count() > 0 {
            frame.consume_bytes(ready!(
                Pin::new(&mut state.stream).poll_write(context, frame.get_unsent_bytes())
            )?);
        }
        state.is_ending = true;
        ready!(Pin::new(&mut state.stream).poll_flush(context))?;
        Poll::Pending
    });
    timeout(END_TIMEOUT, end).await?
}
