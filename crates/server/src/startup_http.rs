//! Serves the client port until the workers run: administrative paths work, all others get 503.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use tailwater_gateway::{AccessGuard, AdminRequest, AdminResponse};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::admin::{build_problem, describe_startup};
use crate::admin_tasks::serve_admin_request;
use crate::client_tls::accept_tls_client;
use crate::process::Server;

const MAX_BODY_BYTES: usize = 64 << 10;
/// Most input that a connection buffers. It holds the largest request head.
const MAX_BUFFER_BYTES: u32 = 72 << 10;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn serve_startup_connection(socket: TcpStream, server: Arc<Server>) {
    let Some(config) = &server.credentials.http_tls else { return serve_one_request(socket, server).await };
    if let Some(stream) = accept_tls_client(config, socket, async {}).await {
        serve_one_request(stream, server).await;
    }
}

/// Ends the connection as early as possible, so that the client's next one reaches a worker.
async fn serve_one_request(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    server: Arc<Server>,
) {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().keep_alive(false).max_buf_size(MAX_BUFFER_BYTES as usize);
    builder.http2().initial_connection_window_size(MAX_BUFFER_BYTES);
    let has_request = tokio::sync::Notify::new();
    let service = service_fn(|request| {
        has_request.notify_one();
        handle_request(server.clone(), request)
    });
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    let serve = async {
        tokio::select! {
            _ = &mut connection => return,
            () = has_request.notified() => connection.as_mut().graceful_shutdown(),
        }
        connection.await.ok();
    };
    timeout(CONNECTION_TIMEOUT, serve).await.ok();
}

/// A stream request is authorized like an administrative one, and gets 503 instead of the denial.
fn find_denial(
    server: &Server,
    guard: &AccessGuard,
    request: &http::request::Parts,
) -> Option<AdminResponse> {
    let (denial, uri) = (guard.check_admin_request(request).err()?, &request.uri);
    let is_administrative = uri.path().starts_with("/v1/cluster/") || uri.path() == "/metrics";
    Some(if is_administrative { denial } else { build_problem(503, "not_ready", describe_startup(server)) })
}

async fn handle_request(
    server: Arc<Server>,
    request: Request<Incoming>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    let (parts, body) = request.into_parts();
    let create_guard = || AccessGuard::new(&server.build_access_config());
    let mut response = find_denial(&server, &create_guard(), &parts);
    // A health check needs no token, so it must hold no memory.
    let max_body_bytes = if parts.uri.path().starts_with("/v1/cluster/") { MAX_BODY_BYTES } else { 0 };
    if response.is_none()
        && let Ok(body) = Limited::new(body, max_body_bytes).collect().await.map_err(drop)
    {
        let (path, query) = (parts.uri.path().into(), parts.uri.query().unwrap_or_default().into());
        let request = AdminRequest { method: parts.method.clone(), path, query, body: body.to_bytes() };
        response = serve_admin_request(server.clone(), request).await;
    }
    let response = response.unwrap_or_else(|| build_problem(503, "not_ready", describe_startup(&server)));
    Ok(create_guard().build_startup_response(&parts, response).map(Full::new))
}
