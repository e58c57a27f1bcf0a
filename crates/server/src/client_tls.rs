//! TLS on the client port.

use std::io;
use std::time::Duration;

use tailwater_tls::HttpServerConfig;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::credentials::Reloadable;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// One record. Further output waits in the gateway, where it counts against a budget.
const MAX_UNSENT_BYTES: usize = 16 << 10;

/// Returns `None` if the handshake fails or times out. The key exchange and the signature wait for the guard that `turn`
/// yields, and are omitted if the client closes the connection meanwhile.
pub(crate) async fn accept_tls_client(
    config: &Reloadable<HttpServerConfig>,
    socket: TcpStream,
    turn: impl Future,
) -> Option<Box<TlsStream<TcpStream>>> {
    socket.set_nodelay(true).ok()?;
    let handshake = async {
        let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let turn = tokio::select! {
            biased;
            error = wait_for_disconnect(&start.io) => return Err(error),
            turn = turn => turn,
        };
        let config = config.read().select_config(&start.client_hello());
        let remaining_steps =
            start.into_stream_with(config, |connection| connection.set_buffer_limit(Some(MAX_UNSENT_BYTES)));
        drop(turn);
        remaining_steps.await
    };
    // Boxed, so that the connection's task does not keep space for the handshake.
    let result = Box::pin(timeout(HANDSHAKE_TIMEOUT, handshake)).await.ok()?;
    result.inspect_err(|error| tracing::debug!(%error, "a client's TLS handshake failed")).ok().map(Box::new)
}

/// Never completes while `socket` has unread input.
async fn wait_for_disconnect(socket: &TcpStream) -> io::Error {
    match socket.peek(&mut [0]).await {
        Ok(0) => io::ErrorKind::UnexpectedEof.into(),
        Ok(_) => std::future::pending().await,
        Err(error) => error,
    }
}
