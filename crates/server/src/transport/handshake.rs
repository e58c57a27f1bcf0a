//! The first exchange on a peer connection: each side sends the preamble and one frame.

use std::io;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tailwater_node::UngatedPeerError;
use tailwater_types::{ClusterId, NodeId, VersionRange, WorkerIndex, extensible};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::connection::ConnectionId;
use super::frame::{FrameReader, FrameWriter, MAX_FRAME_BYTES, build_protocol_error};
use super::stream::{PeerSecurity, PeerStream};

const MAGIC: [u8; 4] = *b"TWPR";
/// How a TLS listener answers plaintext.
const TLS_ALERT_PREFIX: [u8; 2] = [21, 3];
/// Covers only the preamble and the frame of a handshake. Releases differ in their [`VersionRange`] instead.
const WIRE_VERSION: u32 = 8;
/// A response may be larger, because it can hold a log entry.
pub(super) const MAX_HELLO_BYTES: usize = 1 << 20;

/// Identifies the two ends of a message connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkHeader {
    pub cluster_id: ClusterId,
    pub source: NodeId,
    /// The sending worker. `None` if all workers share the connection.
    pub source_worker: Option<WorkerIndex>,
    pub connection_id: ConnectionId,
    pub destination: NodeId,
    /// Whether earlier messages of those workers to `destination` may have been lost.
    pub follows_loss: bool,
    /// The cluster versions at which the sender can run.
    pub accepted_versions: VersionRange,
}

/// The connecting side's frame. It and the response are [`extensible`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Hello {
    /// Opens a message connection.
    Messages(LinkHeader),
    /// Carries a control request.
    Control(Bytes),
}

/// The accepting side's frame: the control response (empty for a message connection), or a refusal.
pub(super) type HelloResponse = Result<Bytes, String>;

pub(super) async fn write_handshake(stream: &mut PeerStream, value: &impl Serialize) -> io::Result<()> {
    let mut writer = FrameWriter::default();
    writer.push_value(value);
    writer.finish_frame();
    stream.write_all(&[&MAGIC, &WIRE_VERSION.to_le_bytes(), writer.get_unsent_bytes()].concat()).await?;
    stream.flush().await
}

/// Reads the other side's handshake. Nothing follows it until this side has acted on it.
pub(super) async fn read_handshake<T: DeserializeOwned>(
    stream: &mut PeerStream,
    max_bytes: usize,
) -> io::Result<T> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic.starts_with(&TLS_ALERT_PREFIX) {
        return Err(build_protocol_error(
            "the other side requires TLS, but peer.tls_certificate is not set here",
        ));
    }
    if magic != MAGIC {
        return Err(build_protocol_error("the other side does not speak the Tailwater peer protocol"));
    }
    let version = stream.read_u32_le().await?;
    if version < WIRE_VERSION {
        return Err(io::Error::new(io::ErrorKind::InvalidData, UngatedPeerError(version)));
    }
    if version > WIRE_VERSION {
        return Err(build_protocol_error(format!(
            "unsupported wire version {version}; expected {WIRE_VERSION}"
        )));
    }
    let mut reader = FrameReader::new(max_bytes);
    loop {
        match reader.take_frame()? {
            Some(payload) => return extensible::decode(&payload).map_err(build_protocol_error),
            None => reader.fill_buffer(stream).await?,
        }
    }
}

/// Connects to `address`, sends `hello` and returns the connection with the response.
pub(super) async fn connect_to_peer(
    security: &PeerSecurity,
    address: &str,
    hello: &Hello,
) -> io::Result<(PeerStream, Bytes)> {
    let mut stream = security.connect_stream(address).await?;
    write_handshake(&mut stream, hello).await?;
    let response: HelloResponse = read_handshake(&mut stream, MAX_FRAME_BYTES).await?;
    let body = response.map_err(|cause| build_protocol_error(format!("refused by peer: {cause:?}")))?;
    Ok((stream, body))
}
