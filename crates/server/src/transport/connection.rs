//! A message connection, which one task reads and at most one link writes. See `journal/peer-connections.md`.
//!
//! Every link opens a connection of its own, to its destination's address. If both nodes have done so, the one with the
//! higher ID moves its link to the other's connection, so that TCP's acknowledgements travel with data. It moves only to
//! the connection that the process at that address has named, never to one of another process with the same node ID.

use std::io;
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tailwater_types::{NodeId, WorkerIndex};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frame::FrameWriter;
use super::link_turn::LinkTurn;
use super::stream::{PeerStream, get_socket};

/// The first byte of a frame that holds a [`Signal`]. No message has this variant index.
pub(super) const SIGNAL_TAG: u8 = 0x7f;

/// Random, and chosen by the node that connects.
pub(super) type ConnectionId = u64;

/// A frame for the transport at the other end. It is [`tailwater_types::extensible`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Signal {
    /// See [`super::link_ack`].
    Ack {
        /// The connection that the sender has opened for the opposite direction, if the receiver should move to it.
        shared_connection_id: Option<ConnectionId>,
    },
    /// No frame follows, and none was lost. The receiver closes the connection.
    End {
        /// The connection on which the sender's messages continue once this one is closed.
        next_connection_id: Option<ConnectionId>,
    },
}

impl Signal {
    pub fn into_frame(self) -> FrameWriter {
        let mut frames = FrameWriter::default();
        frames.push_value(&(SIGNAL_TAG, self));
        frames.finish_frame();
        frames
    }
}

/// Identifies the two links between this node and `node` that can share a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct PairKey {
    pub node: NodeId,
    /// The sending worker at each end. `None` if all workers of a node send through one link.
    pub worker: Option<WorkerIndex>,
}

impl PairKey {
    /// Returns the index of the worker that reads all of the pair's connections.
    pub fn select_reader(self, shard_count: usize) -> usize {
        self.worker.map_or(self.node.0 as usize, usize::from) % shard_count
    }
}

/// The open connections of one [`PairKey`]. Only their reading worker changes them.
#[derive(Default)]
pub(super) struct Pair {
    /// The connection that carries the other node's messages.
    pub incoming: Option<Arc<Connection>>,
    /// The connection that this node has opened.
    pub opened: Option<Arc<Connection>>,
    pub turn: Arc<LinkTurn>,
}

/// All pairs of a node.
#[derive(Default)]
pub(super) struct PairTable(Mutex<FxHashMap<PairKey, Pair>>);

impl PairTable {
    pub fn update_pair<T>(&self, key: PairKey, update: impl FnOnce(&mut Pair) -> T) -> T {
        update(self.0.lock().entry(key).or_default())
    }
}

/// What the reader and the link tell each other.
pub(super) struct ConnectionState {
    pub stream: PeerStream,
    /// The task of the link that writes. Until there is one, the reader writes its acks itself.
    pub link_waker: Option<Waker>,
    /// An ack that the link must write.
    pub unsent_ack: Option<Signal>,
    /// Whether an ack has arrived since the link's last check.
    pub has_new_ack: bool,
    /// Whether a message has arrived since the link's last check. It is set only with an ack.
    pub has_new_message: bool,
    /// From the last ack.
    pub shared_connection_id: Option<ConnectionId>,
    /// Whether the link has sent [`Signal::End`].
    pub is_ending: bool,
    /// Present once the connection is closed. `Ok` if a [`Signal::End`] was the cause.
    pub outcome: Option<Result<(), Arc<io::Error>>>,
}

pub(super) struct Connection {
    pub id: ConnectionId,
    /// Locked after a link.
    state: Mutex<ConnectionState>,
}

impl Connection {
    pub fn new(id: ConnectionId, stream: PeerStream) -> Arc<Self> {
        let state = ConnectionState {
            stream,
            link_waker: None,
            unsent_ack: None,
            has_new_ack: false,
            has_new_message: false,
            shared_connection_id: None,
            is_ending: false,
            outcome: None,
        };
        Arc::new(Self { id, state: Mutex::new(state) })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ConnectionState> {
        self.state.lock()
    }

    /// Ends both directions, and wakes the reader and the link. The first `outcome` counts.
    pub fn close_socket(&self, outcome: io::Result<()>) {
        let mut state = self.lock_state();
        if state.outcome.is_none() {
            state.outcome = Some(outcome.map_err(Arc::new));
            // This fails if the other side has reset the connection.
            SockRef::from(get_socket(&state.stream)).shutdown(Shutdown::Both).ok();
            state.link_waker.iter().for_each(Waker::wake_by_ref);
        }
    }

    /// Wakes the link if it can move.
    pub fn record_ack(&self, shared_connection_id: Option<ConnectionId>) {
        let state = &mut *self.lock_state();
        (state.has_new_ack, state.shared_connection_id) = (true, shared_connection_id);
        state.link_waker.iter().filter(|_| shared_connection_id.is_some()).for_each(Waker::wake_by_ref);
    }

    /// Sends `ack` with the link's next write or check, or at once if there is no link.
    pub fn send_ack(&self, ack: Signal) -> io::Result<()> {
        let state = &mut *self.lock_state();
        state.has_new_message = true;
        if state.link_waker.is_some() {
            state.unsent_ack = Some(ack);
            return Ok(());
        }
        let (frame, context) = (ack.into_frame(), &mut Context::from_waker(Waker::noop()));
        // The socket holds only acks, so it is full only if nobody reads them.
        match Pin::new(&mut state.stream).poll_write(context, frame.get_unsent_bytes()) {
            Poll::Ready(Ok(byte_count)) if byte_count < frame.get_queued_byte_count() => {
                return Err(io::Error::other("the peer does not read acknowledgements"));
            }
            // The next reads report a failure, after the remaining messages.
            _ => drop(Pin::new(&mut state.stream).poll_flush(context)),
        }
        Ok(())
    }
}

impl ConnectionState {
    /// Returns a copy of [`Self::outcome`].
    pub fn get_outcome(&self) -> Option<io::Result<()>> {
        Some(self.outcome.clone()?.map_err(|error| io::Error::new(error.kind(), error)))
    }
}

impl AsyncRead for &Connection {
    /// Yields no bytes once the connection is closed, because another one may have replaced it.
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.lock_state();
        match state.outcome {
            Some(_) => Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into())),
            None => Pin::new(&mut state.stream).poll_read(context, buffer),
        }
    }
}
