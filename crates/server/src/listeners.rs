//! The accept loops of the client port and the peer port.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use rustix::process::{Resource, getrlimit};
use tailwater_node::VersionProbe;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::{sleep, timeout};

use crate::process::Server;
use crate::startup_http::serve_startup_connection;
use crate::transport::{MessageRoute, PeerSecurity, TransportMetrics, serve_peer_connection};

/// The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Connections are closed at once while this share of the open-file limit is in use. The rest is for storage.
const CLIENT_DESCRIPTOR_PERCENT: u64 = 95;
const PEER_DESCRIPTOR_PERCENT: u64 = 98;
/// Most client connections of a node that has no workers yet. Further ones are closed.
const MAX_STARTUP_CONNECTIONS: usize = 512;
/// Most peer connections that are in their handshake or a control call.
const MAX_PENDING_PEER_CONNECTIONS: usize = 1024;
/// How long a message connection waits for this node's workers. Bootstrap nodes start almost together,
/// and refusing each other would lose their first election messages.
const WORKER_START_TIMEOUT: Duration = Duration::from_secs(1);

/// Binds `address`, the value of the setting `key`.
pub(crate) fn bind_listener(key: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {key} {address}"))
}

/// The kernel assigns the lowest free descriptor, so all below that of `stream` are in use.
fn exceeds_descriptor_share(stream: &TcpStream, percent: u64) -> bool {
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    100 * stream.as_raw_fd() as u64 >= file_limit.saturating_mul(percent)
}

/// Waits out errors, and closes the connections beyond `descriptor_percent` of the open-file limit.
async fn accept_connection(listener: &TcpListener, descriptor_percent: u64) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, address)) if exceeds_descriptor_share(&stream, descriptor_percent) => {
                static WARNING: Once = Once::new();
                WARNING.call_once(|| {
                    tracing::warn!("the open-file limit is nearly reached: closing new connections")
                });
                tracing::debug!(%address, descriptor_percent, "closing a connection near the open-file limit");
            }
            Ok((stream, _)) => return stream,
            Err(error) if error.kind() == std::io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Gives each client connection to the worker that has the fewest, among those that serve clients.
pub(crate) async fn accept_clients(listener: TcpListener, server: Arc<Server>) {
    let startup_permits = Arc::new(Semaphore::new(MAX_STARTUP_CONNECTIONS));
    loop {
        let stream = accept_connection(&listener, CLIENT_DESCRIPTOR_PERCENT).await;
        // The layout is final once there are workers, so it is read after them.
        let workers = server.get_workers().iter().skip(server.node.get_layout().get_client_workers().start);
        match workers.min_by_key(|worker| worker.get_connection_count()) {
            Some(worker) => worker.add_client(stream).await,
            None => {
                let Ok(permit) = startup_permits.clone().try_acquire_owned() else { continue };
                tokio::spawn(serve_startup_connection(stream, server.clone()).map(|()| drop(permit)));
            }
        }
    }
}

/// What answers on the peer port. Until the node is open, only version probes do not wait.
pub(crate) struct PeerPort {
    pub security: PeerSecurity,
    pub metrics: Arc<TransportMetrics>,
    pub probe: VersionProbe,
    pub server: SetOnce<Arc<Server>>,
}

impl PeerPort {
    async fn handle_control_request(&self, request: Bytes) -> Result<Bytes, String> {
        if !self.server.initialized()
            && let Some(response) = self.probe.answer_probe(&request)
        {
            return Ok(response);
        }
        self.server.wait().await.node.handle_control_request(&request).await
    }
}

pub(crate) async fn accept_peers(listener: TcpListener, port: Arc<PeerPort>) {
    let permits = Arc::new(Semaphore::new(MAX_PENDING_PEER_CONNECTIONS));
    loop {
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let stream = accept_connection(&listener, PEER_DESCRIPTOR_PERCENT).await;
        let port = port.clone();
        tokio::spawn(async move {
            let route = async { find_route(port.server.wait().await).await };
            let handle_control = |request| port.handle_control_request(request);
            serve_peer_connection(stream, &port.security, route, handle_control, &port.metrics).await;
            drop(permit);
        });
    }
}

async fn find_route(server: &Server) -> Option<MessageRoute> {
    timeout(WORKER_START_TIMEOUT, server.wait_for_workers()).await.ok()?;
    Some(MessageRoute {
        cluster_id: server.node.get_descriptor()?.cluster_id,
        node_id: server.settings.node_id,
        accepted_versions: server.node.get_version_gate().get_accepted_range(),
        readers: server.peer_readers.get()?.clone(),
    })
}
