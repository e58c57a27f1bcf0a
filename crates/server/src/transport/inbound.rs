//! Reads message connections on a worker thread.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tailwater_node::{Mailboxes, MessageDispatcher};
use tailwater_types::{Message, NodeId, WorkerIndex, extensible};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::frame::{FrameReader, MAX_FRAME_BYTES, build_protocol_error};
use super::handshake::{HelloResponse, LinkHeader, write_handshake};
use super::link_ack::AckSender;
use super::stream::{PeerStream, delay_acknowledgements, move_to_current_runtime};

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

/// A message connection whose handshake is valid and not yet answered.
pub(crate) struct InboundConnection {
    pub(super) header: LinkHeader,
    pub(super) stream: PeerStream,
}

/// Starts a reader for each of `connections`, on the current `LocalSet`.
///
/// All connections from one remote worker arrive at the same local worker. A new one stops the
/// reader of the previous one first, so messages are never reordered across a reconnect.
pub(crate) async fn receive_connections(
    mut connections: mpsc::Receiver<InboundConnection>,
    mailboxes: Mailboxes,
    worker: WorkerIndex,
) {
    let mut readers = FxHashMap::<(NodeId, WorkerIndex), JoinHandle<()>>::default();
    while let Some(InboundConnection { header, stream }) = connections.recv().await {
        let mut dispatcher = MessageDispatcher::new(mailboxes.clone(), worker);
        let key = (header.source, header.source_worker);
        let previous_reader = readers.remove(&key).filter(|reader| !reader.is_finished());
        if let Some(reader) = &previous_reader {
            reader.abort();
        }
        if header.follows_loss || previous_reader.is_some() {
            dispatcher.report_link_reset(header.source);
        }
        let reader = tokio::task::spawn_local(async move {
            let Err(error) = read_messages(stream, header.source, &mut dispatcher).await else { return };
            if error.kind() == io::ErrorKind::InvalidData {
                tracing::warn!(node = %header.source, %error, "closed a peer connection");
            }
            dispatcher.report_link_reset(header.source);
        });
        readers.insert(key, reader);
    }
}

/// Returns `Ok` if the sender closed the connection as idle.
async fn read_messages(
    mut stream: PeerStream,
    source: NodeId,
    dispatcher: &mut MessageDispatcher,
) -> io::Result<()> {
    move_to_current_runtime(&mut stream)?;
    let mut acks = AckSender::new();
    write_handshake(&mut stream, &HelloResponse::Ok(Bytes::new())).await?;
    let mut reader = FrameReader::new(MAX_FRAME_BYTES);
    let (mut read_count, mut backlog) = (0u32, None::<Backlog>);
    loop {
        reader.fill_buffer(&mut stream).await?;
        read_count = read_count.wrapping_add(1);
        if read_count.is_multiple_of(DELAYED_ACK_READ_COUNT) {
            delay_acknowledgements(&stream);
        }
        while let Some(payload) = reader.take_frame()? {
            if payload.is_empty() {
                dispatcher.flush_batches();
                return Ok(());
            }
            let mut input = &payload[..];
            while !input.is_empty() {
                let previous_length = input.len();
                let Some(message) =
                    extensible::decode_next_variant(&mut input).map_err(build_protocol_error)?
                else {
                    continue;
                };
                if matches!(message, Message::Heartbeat(_)) {
                    backlog = backlog
                        .filter(|_| reader.has_partial_bulk_frame())
                        .map(|backlog| Backlog { start_time: Instant::now(), ..backlog });
                }
                dispatcher.dispatch_message(source, message, previous_length - input.len());
            }
        }
        if let partial_bytes @ 1.. = reader.get_partial_bytes() {
            let now = Instant::now();
            if backlog.get_or_insert_with(|| Backlog::new(now)).record_read(now) {
                dispatcher.report_backlog(source, partial_bytes >= LARGE_MESSAGE_BYTES);
            }
        } else {
            backlog = None;
        }
        dispatcher.flush_and_wait_for_capacity().await;
        acks.acknowledge_read(&mut stream).await;
    }
}
