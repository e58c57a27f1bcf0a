//! TLS on the client port.

use std::sync::Arc;
use std::time::Duration;

use tailwater_tls::rustls::{ServerConfig, ServerConnection};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::credentials::Reloadable;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// One record. Further output waits in the gateway, where it counts against a budget.
const MAX_UNSENT_BYTES: usize = 16 << 10;

/// Returns `None` if the handshake fails or times out.
pub(crate) async fn accept_tls_client(
    config: &Reloadable<Arc<ServerConfig>>,
    socket: TcpStream,
) -> Option<Box<TlsStream<TcpStream>>> {
    socket.set_nodelay(true).ok()?;
    let acceptor = TlsAcceptor::from(config.read().clone());
    let limit_buffer =
        |connection: &mut ServerConnection| connection.set_buffer_limit(Some(MAX_UNSENT_BYTES));
    // Boxed, so that the connection's task does not keep space for the handshake.
    let result =
        Box::pin(timeout(HANDSHAKE_TIMEOUT, acceptor.accept_with(socket, limit_buffer))).await.ok()?;
    result.inspect_err(|error| tracing::debug!(%error, "a client's TLS handshake failed")).ok().map(Box::new)
}
