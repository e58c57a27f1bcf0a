//! Reads message connections on a worker thread.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tailwater_node::{Mailboxes, MessageDispatcher};
use tailwater_types::{Message, NodeId, WorkerIndex, extensible};
use tokio::sync::{mpsc, oneshot};

use super::connection::{Connection, ConnectionId, PairKey, PairTable, SIGNAL_TAG, Signal};
use super::frame::{FrameReader, MAX_FRAME_BYTES, build_protocol_error};
use super::handshake::{HelloResponse, write_handshake};
use super::link_ack::AckSchedule;
use super::stream::{PeerStream, delay_acknowledgements, move_to_current_runtime};

/// Connections that may wait for one worker.
const CONNECTION_QUEUE_LENGTH: usize = 1024;

/// The kernel returns to immediate acknowledgements after a pause, so they are delayed again this often.
const DELAYED_ACK_READ_COUNT: u32 = 8;

/// Exceeds the interval of heartbeats, and is well below every timeout that a silent peer causes.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(120);
/// A backlog that has held up the heartbeats for this long counts as silence, so that leaderships leave its sender.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(10);
/// Exceeds a frame of small messages.
const LARGE_MESSAGE_BYTES: usize = 256 << 10;

/// A period in which bytes keep arriving, and no heartbeat does, or a bulk message is always incomplete.
struct Backlog {
    /// The start of the period, or its last heartbeat.
    start_time: Instant,
    report_time: Instant,
}

impl Backlog {
    fn new(now: Instant) -> Self {
        Self { start_time: now, report_time: now }
    }

    /// Returns whether the workers must be told of the bytes that have arrived at `now`.
    fn record_read(&mut self, now: Instant) -> bool {
        let is_due = now >= self.report_time + PROGRESS_INTERVAL;
        if is_due {
            self.report_time = now;
        }
        is_due && now < self.start_time + MAX_BACKLOG_DURATION
    }
}

/// How a [`NewConnection`] began.
pub(super) enum Origin {
    /// The other node has connected, and its valid handshake is not yet answered.
    Accepted { follows_loss: bool },
    /// A link has connected, and waits for the connection.
    Opened(oneshot::Sender<Arc<Connection>>),
}

/// A message connection on its way to the worker that reads it.
pub(crate) struct NewConnection {
    pub(super) key: PairKey,
    pub(super) id: ConnectionId,
    pub(super) origin: Origin,
    pub(super) stream: PeerStream,
}

/// Reads all message connections of a node.
pub(crate) struct Readers {
    node_id: NodeId,
    mailboxes: Mailboxes,
    /// One for each worker.
    channels: Vec<mpsc::Sender<NewConnection>>,
    pub(super) pairs: PairTable,
}

impl Readers {
    /// Also returns each worker's argument of [`Self::receive_connections`].
    pub fn new(node_id: NodeId, mailboxes: Mailboxes) -> (Arc<Self>, Vec<mpsc::Receiver<NewConnection>>) {
        let (channels, receivers) =
            (0..mailboxes.get_worker_count()).map(|_| mpsc::channel(CONNECTION_QUEUE_LENGTH)).unzip();
        (Arc::new(Self { node_id, mailboxes, channels, pairs: PairTable::default() }), receivers)
    }

    pub(super) async fn add_connection(&self, connection: NewConnection) -> io::Result<()> {
        let channel = &self.channels[connection.key.select_reader(self.mailboxes.get_layout().shard_count)];
        channel.send(connection).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    /// Starts a reader for each of `connections`, on the current `LocalSet`.
    pub async fn receive_connections(
        self: Arc<Self>,
        mut connections: mpsc::Receiver<NewConnection>,
        worker: WorkerIndex,
    ) {
        while let Some(connection) = connections.recv().await {
            let dispatcher = MessageDispatcher::new(self.mailboxes.clone(), worker);
            tokio::task::spawn_local(self.clone().serve_connection(connection, dispatcher));
        }
    }

    async fn serve_connection(self: Arc<Self>, connection: NewConnection, mut dispatcher: MessageDispatcher) {
        let NewConnection { key, id, origin, mut stream } = connection;
        let acks = AckSchedule::new();
        let mut result = move_to_current_runtime(&mut stream);
        if let (Ok(()), Origin::Accepted { .. }) = (&result, &origin) {
            // A new socket accepts these bytes at once, so connections are registered in their order of arrival.
            let response = HelloResponse::Ok(Bytes::new());
            result = tokio::task::unconstrained(write_handshake(&mut stream, &response)).await;
        }
        if result.is_err() {
            return;
        }
        let connection = Connection::new(id, stream);
        match origin {
            Origin::Accepted { follows_loss } => {
                let previous = self.pairs.update_pair(key, |pair| pair.incoming.replace(connection.clone()));
                // Its reader dispatches nothing more, so messages are never reordered across a reconnect.
                previous.iter().for_each(|previous| {
                    previous.close_socket(Err(io::Error::other("the peer has opened another connection")))
                });
                if follows_loss || previous.is_some() {
                    dispatcher.report_link_reset(key.node);
                }
            }
            Origin::Opened(link) => {
                if link.send(connection.clone()).is_err() {
                    return;
                }
                self.pairs.update_pair(key, |pair| pair.opened = Some(connection.clone()));
            }
        }
        let mut reader =
            Reader { readers: &self, key, connection, dispatcher, acks, backlog: None, is_incoming: false };
        let result = reader.read_frames().await;
        reader.finish_connection(result);
    }
}

/// The state of one connection's task.
struct Reader<'a> {
    readers: &'a Readers,
    key: PairKey,
    connection: Arc<Connection>,
    dispatcher: MessageDispatcher,
    acks: AckSchedule,
    backlog: Option<Backlog>,
    /// Whether [`Self::check_incoming`] has passed.
    is_incoming: bool,
}

impl Reader<'_> {
    /// Returns `Ok` at an end without loss, with the connection on which the peer continues.
    async fn read_frames(&mut self) -> io::Result<Option<ConnectionId>> {
        let (mut frames, mut read_count) = (FrameReader::new(MAX_FRAME_BYTES), 0_u32);
        let turn = self.readers.pairs.update_pair(self.key, |pair| pair.turn.clone());
        loop {
            if let Err(error) = frames.fill_buffer(&mut &*self.connection).await {
                let is_expected = error.kind() == io::ErrorKind::UnexpectedEof
                    && frames.get_partial_bytes() == 0
                    && self.connection.lock_state().is_ending;
                return if is_expected { Ok(None) } else { Err(error) };
            }
            read_count = read_count.wrapping_add(1);
            if read_count.is_multiple_of(DELAYED_ACK_READ_COUNT) {
                delay_acknowledgements(&self.connection.lock_state().stream);
            }
            let mut has_messages = false;
            while let Some(payload) = frames.take_frame()? {
                let Some((&SIGNAL_TAG, signal)) = payload.split_first() else {
                    has_messages = true;
                    self.check_incoming()?;
                    self.dispatch_messages(&payload, frames.has_partial_bulk_frame())?;
                    continue;
                };
                match extensible::decode(signal).map_err(build_protocol_error)? {
                    Signal::Ack { shared_connection_id } => self.connection.record_ack(shared_connection_id),
                    Signal::End { next_connection_id } => return Ok(next_connection_id),
                }
            }
            self.report_backlog(frames.get_partial_bytes());
            self.dispatcher.flush_and_wait_for_capacity().await;
            if has_messages {
                turn.record_arrival(Instant::now());
            }
            if (has_messages || frames.get_partial_bytes() > 0) && self.acks.record_read() {
                self.send_ack()?;
            }
        }
    }

    /// Fails if the peer has moved to this connection, although the end of its previous one has not arrived.
    fn check_incoming(&mut self) -> io::Result<()> {
        let is_own = |connection: &Arc<Connection>| Arc::ptr_eq(connection, &self.connection);
        self.is_incoming = self.is_incoming
            || self.readers.pairs.update_pair(self.key, |pair| pair.incoming.as_ref().is_some_and(is_own));
        self.is_incoming
            .then_some(())
            .ok_or_else(|| io::Error::other("the peer's previous connection has failed"))
    }

    fn dispatch_messages(&mut self, mut input: &[u8], has_partial_bulk_frame: bool) -> io::Result<()> {
        while !input.is_empty() {
            let previous_length = input.len();
            let Some(message) = extensible::decode_next_variant(&mut input).map_err(build_protocol_error)?
            else {
                continue;
            };
            if matches!(message, Message::Heartbeat(_)) {
                self.backlog = (self.backlog.take().filter(|_| has_partial_bulk_frame))
                    .map(|backlog| Backlog { start_time: Instant::now(), ..backlog });
            }
            self.dispatcher.dispatch_message(self.key.node, message, previous_length - input.len());
        }
        Ok(())
    }

    fn report_backlog(&mut self, partial_bytes: usize) {
        if partial_bytes == 0 {
            return self.backlog = None;
        }
        let now = Instant::now();
        if self.backlog.get_or_insert_with(|| Backlog::new(now)).record_read(now) {
            self.dispatcher.report_backlog(self.key.node, partial_bytes >= LARGE_MESSAGE_BYTES);
        }
    }

    fn send_ack(&self) -> io::Result<()> {
        let opened_id = self.readers.pairs.update_pair(self.key, |pair| Some(pair.opened.as_ref()?.id));
        let shared_connection_id =
            opened_id.filter(|&id| self.readers.node_id < self.key.node && id != self.connection.id);
        self.connection.send_ack(Signal::Ack { shared_connection_id })
    }

    /// Reports a link reset if the connection was carrying the peer's messages, and some may be lost.
    fn finish_connection(mut self, result: io::Result<Option<ConnectionId>>) {
        self.dispatcher.flush_batches();
        let is_own = |connection: &mut Arc<Connection>| Arc::ptr_eq(connection, &self.connection);
        let has_loss = self.readers.pairs.update_pair(self.key, |pair| {
            pair.opened.take_if(is_own);
            match (pair.incoming.take_if(is_own), &result) {
                (None, _) | (_, Ok(None)) => false,
                (_, Ok(Some(next_id))) => {
                    pair.incoming = pair.opened.clone().filter(|connection| connection.id == *next_id);
                    pair.incoming.is_none()
                }
                (_, Err(_)) => true,
            }
        });
        if has_loss {
            self.dispatcher.report_link_reset(self.key.node);
        }
        if let Err(error) = &result
            && error.kind() == io::ErrorKind::InvalidData
        {
            tracing::warn!(node = %self.key.node, %error, "closed a peer connection");
        }
        self.connection.close_socket(result.map(drop));
    }
}
