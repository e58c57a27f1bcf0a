//! The peer transport: TCP connections that carry frames of messages. See `docs/formats.md`.
//!
//! A *link* carries the messages of one worker, or of all workers of a node, to another node. A message connection
//! carries one link, or two in opposite directions. A control connection carries one request and its response.

mod bulk;
mod compression;
mod connection;
mod frame;
mod handshake;
mod inbound;
mod link;
mod link_ack;
mod link_queue;
mod link_table;
mod link_task;
mod link_turn;
mod listener;
mod loss_meter;
mod outbound;
mod resolver;
mod stream;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicU64;
use std::time::Duration;

pub(crate) use compression::{CompressionScope, SaturationMeter};
pub(crate) use inbound::{NewConnection, Readers};
pub(crate) use link_table::{LinkTable, OutboundConfig};
pub(crate) use link_turn::TurnTiming;
pub(crate) use listener::{MessageRoute, TcpControlTransport, serve_peer_connection};
pub(crate) use outbound::TcpPeerSender;
pub(crate) use resolver::StoreResolver;
use socket2::{SockRef, TcpKeepalive};
pub(crate) use stream::PeerSecurity;
use tokio::net::TcpStream;

/// A connection fails once sent data or a keepalive probe is unacknowledged for this long.
const DEAD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(10);

/// Counters of all of a node's peer connections.
#[derive(Debug, Default)]
pub(crate) struct TransportMetrics {
    pub sent_bytes: AtomicU64,
    pub sent_message_count: AtomicU64,
    pub write_count: AtomicU64,
    pub reset_count: AtomicU64,
    pub rejected_connection_count: AtomicU64,
}

fn configure_socket(stream: &TcpStream) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(DEAD_CONNECTION_TIMEOUT))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(DEAD_CONNECTION_TIMEOUT),
    )
}
