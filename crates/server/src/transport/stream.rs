//! A peer connection, with or without mutual TLS.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tailwater_tls::{PeerConfig, get_peer_name};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use super::configure_socket;
use super::resolver::SYSTEM_RESOLVER;
use crate::credentials::Reloadable;

/// The attempts to connect to a name's addresses start at most this far apart, and all within a second.
const MAX_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// A write may stay in the TLS buffer until the stream is flushed.
pub(super) type PeerStream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Opens peer connections. Without a configuration, they are neither authenticated nor encrypted.
#[derive(Clone, Default)]
pub(crate) struct PeerSecurity(pub Option<Reloadable<PeerConfig>>);

impl PeerSecurity {
    pub(super) async fn connect_stream(&self, address: &str) -> io::Result<PeerStream> {
        let socket = connect_to_any(&SYSTEM_RESOLVER.resolve_address(address).await?).await?;
        configure_socket(&socket)?;
        let Some(config) = &self.0 else { return Ok(Either::Left(socket)) };
        let connector = TlsConnector::from(config.read().client.clone());
        let stream =
            Box::pin(connector.connect(get_peer_name(), socket)).await.map_err(describe_tls_failure)?;
        Ok(Either::Right(Box::new(stream.into())))
    }

    pub(super) async fn accept_stream(&self, socket: TcpStream) -> io::Result<PeerStream> {
        configure_socket(&socket)?;
        let Some(config) = &self.0 else { return Ok(Either::Left(socket)) };
        let acceptor = TlsAcceptor::from(config.read().server.clone());
        let stream = Box::pin(acceptor.accept(socket)).await.map_err(describe_tls_failure)?;
        Ok(Either::Right(Box::new(stream.into())))
    }
}

/// Returns the first connection to one of `addresses`, which must not be empty. A silent one does not hold up the others.
async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let delay = MAX_ATTEMPT_DELAY.min(Duration::from_secs(1) / addresses.len() as u32);
    let (mut attempts, mut remaining_addresses) = (FuturesUnordered::new(), addresses.iter());
    loop {
        attempts.extend(remaining_addresses.next().map(TcpStream::connect));
        match timeout(delay, attempts.select_next_some()).await {
            Ok(result) if result.is_ok() || attempts.len() + remaining_addresses.len() == 0 => return result,
            _ => {}
        }
    }
}

fn describe_tls_failure(error: io::Error) -> io::Error {
    io::Error::new(
        error.kind(),
        format!("TLS handshake failed; compare both nodes' peer.tls_* settings: {error}"),
    )
}

/// Registers the socket with the current runtime instead of the one that accepted it.
pub(super) fn move_to_current_runtime(stream: &mut PeerStream) -> io::Result<()> {
    let socket = match stream {
        Either::Left(socket) => socket,
        Either::Right(stream) => stream.get_mut().0,
    };
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

pub(super) fn get_socket(stream: &PeerStream) -> &TcpStream {
    match stream {
        Either::Left(socket) => socket,
        Either::Right(stream) => stream.get_ref().0,
    }
}

/// Linux otherwise answers nearly every packet of a one-directional connection with a packet of its own.
pub(super) fn delay_acknowledgements(stream: &PeerStream) {
    #[cfg(target_os = "linux")]
    if let Err(error) = socket2::SockRef::from(get_socket(stream)).set_tcp_quickack(false) {
        tracing::debug!(%error, "cannot clear TCP_QUICKACK on a peer connection");
    }
}

/// Makes the socket refuse writes while it holds `byte_count` bytes that TCP has not yet sent.
pub(super) fn limit_unsent_bytes(stream: &PeerStream, byte_count: u32) {
    #[cfg(target_os = "linux")]
    if let Err(error) = socket2::SockRef::from(get_socket(stream)).set_tcp_notsent_lowat(byte_count) {
        tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT on a peer connection");
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn connect_to_second_address_while_first_is_silent() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        // The kernel drops connection requests while the backlog of a listener is full.
        let (silent_listener, listener) =
            (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [silent_listener.local_addr().unwrap(), listener.local_addr().unwrap()];
        let mut queued_connections = Vec::new();
        while let Ok(connection) = timeout(Duration::from_millis(200), TcpStream::connect(addresses[0])).await
        {
            queued_connections.push(connection);
        }
        let stream = timeout(Duration::from_secs(20), connect_to_any(&addresses)).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }
}
