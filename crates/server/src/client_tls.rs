//! TLS on the client port.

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

/// Returns `None` if the handshake fails or times out.
pub(crate) async fn accept_tls_client(
    config: &Reloadable<HttpServerConfig>,
    socket: TcpStream,
) -> Option<Box<TlsStream<TcpStream>>> {
    socket.set_nodelay(true).ok()?;
    let handshake = async {
        let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let config = config.read().select_config(&start.client_hello());
        start.into_stream_with(config, |connection| connection.set_buffer_limit(Some(MAX_UNSENT_BYTES))).await
    };
    // Boxed, so that the connection's task does not keep space for the handshake.
    let result = Box::pin(timeout(HANDSHAKE_TIMEOUT, handshake)).await.ok()?;
    result.inspect_err(|error| tracing::debug!(%error, "a client's TLS handshake failed")).ok().map(Box::new)
}
