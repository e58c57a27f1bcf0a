//! Handles new connections on the peer port, and makes control calls to other nodes' ports.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tailwater_node::ControlTransport;
use tailwater_types::{ClusterId, NodeId, VersionRange};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::connection::PairKey;
use super::frame::build_protocol_error;
use super::handshake::{
    Hello, HelloResponse, LinkHeader, MAX_HELLO_BYTES, connect_to_peer, read_handshake, write_handshake,
};
use super::inbound::{NewConnection, Origin, Readers};
use super::resolver::SYSTEM_RESOLVER;
use super::{PeerSecurity, TransportMetrics};

/// Limit on the life of a connection that has not been handed to a worker.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Where a running node's message connections go.
#[derive(Clone)]
pub(crate) struct MessageRoute {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub accepted_versions: VersionRange,
    pub readers: Arc<Readers>,
}

impl MessageRoute {
    fn check_header(&self, header: &LinkHeader) -> Result<&Readers, String> {
        let Self { cluster_id, node_id, accepted_versions, readers } = self;
        if (header.cluster_id, header.destination) != (*cluster_id, *node_id) {
            let LinkHeader { cluster_id: expected_cluster, destination, .. } = header;
            return Err(format!(
                "expected node {destination} of cluster {expected_cluster}; this is node {node_id} of cluster {cluster_id}"
            ));
        }
        accepted_versions.negotiate_version(header.accepted_versions).map_err(|error| error.to_string())?;
        Ok(readers)
    }
}

/// Answers a control request with `handle_control`, or hands a message connection to a worker.
/// `route` resolves to `None` if the workers are not running.
pub(crate) async fn serve_peer_connection<Response: Future<Output = HelloResponse>>(
    socket: TcpStream,
    security: &PeerSecurity,
    route: impl Future<Output = Option<MessageRoute>>,
    handle_control: impl FnOnce(Bytes) -> Response,
    metrics: &TransportMetrics,
) {
    let remote_address = socket.peer_addr().ok();
    let handshake = async move {
        let mut stream = security.accept_stream(socket).await?;
        let cause = match read_handshake(&mut stream, MAX_HELLO_BYTES).await {
            Ok(Hello::Control(request)) => {
                return write_handshake(&mut stream, &handle_control(request).await).await;
            }
            Ok(Hello::Messages(header)) => {
                match route.await.as_ref().map(|route| route.check_header(&header)) {
                    Some(Ok(readers)) => {
                        let key = PairKey { node: header.source, worker: header.source_worker };
                        let origin = Origin::Accepted { follows_loss: header.follows_loss };
                        let connection = NewConnection { key, id: header.connection_id, origin, stream };
                        return readers.add_connection(connection).await;
                    }
                    Some(Err(cause)) => cause,
                    None => "the node is not serving yet".into(),
                }
            }
            Err(error) => error.to_string(),
        };
        write_handshake(&mut stream, &HelloResponse::Err(cause.clone())).await.ok();
        Err(build_protocol_error(cause))
    };
    if let Err(error) = timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or_else(|error| Err(error.into()))
    {
        metrics.rejected_connection_count.fetch_add(1, Ordering::Relaxed);
        tracing::debug!(?remote_address, %error, "rejected a peer connection");
    }
}

/// Makes each control call on a new connection.
pub(crate) struct TcpControlTransport(pub PeerSecurity);

impl ControlTransport for TcpControlTransport {
    fn call<'a>(&'a self, address: &'a str, request: Bytes) -> BoxFuture<'a, io::Result<Bytes>> {
        Box::pin(async move { Ok(connect_to_peer(&self.0, address, &Hello::Control(request)).await?.1) })
    }

    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move {
            Ok(SYSTEM_RESOLVER.resolve_address(address).await?.iter().map(ToString::to_string).collect())
        })
    }
}
