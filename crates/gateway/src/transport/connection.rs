//! The life cycle of connections: admission, protocol detection, timeouts and draining.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use slab::Slab;
use tailwater_router::RouterHandle;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::activity::{Activity, Liveness, MonitoredSocket, TICKS_PER_TIMEOUT};
use super::exchange::{MAX_HEAD_BYTES, RequestHandler};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::service::StreamService;
use crate::{AdminHandler, GatewayConfig, GatewayMetrics};

const MAX_HTTP2_STREAM_COUNT: u32 = 10_000;
const HTTP2_STREAM_WINDOW_BYTES: u32 = 1 << 20;
const HTTP2_CONNECTION_WINDOW_BYTES: u32 = 4 << 20;
/// How long a refused connection stays open, so that a reset does not overtake the 503.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(250);

/// One worker's HTTP server. Clones share all state.
#[derive(Clone)]
pub struct Gateway(Rc<GatewayState>);

struct GatewayState {
    handler: Rc<RequestHandler>,
    builder: auto::Builder<LocalExecutor>,
    /// The task of every open connection, to wake when draining begins.
    connections: RefCell<Slab<Waker>>,
    is_draining: Cell<bool>,
}

impl Gateway {
    /// Creates the gateway. `admin` serves the paths outside `/v1/stream/`.
    pub fn new(router: RouterHandle, config: GatewayConfig, admin: AdminHandler) -> Self {
        let mut builder = auto::Builder::new(LocalExecutor);
        builder.http1().max_buf_size(MAX_HEAD_BYTES).header_read_timeout(None);
        builder
            .http2()
            .max_concurrent_streams(MAX_HTTP2_STREAM_COUNT)
            // A proxy whose own clients disconnect cancels many streams at once.
            .max_pending_accept_reset_streams(MAX_HTTP2_STREAM_COUNT as usize)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .max_send_buf_size(MAX_HEAD_BYTES)
            .initial_stream_window_size(HTTP2_STREAM_WINDOW_BYTES)
            .initial_connection_window_size(HTTP2_CONNECTION_WINDOW_BYTES);
        let handler = Rc::new(RequestHandler::new(StreamService::new(router, config), admin));
        Self(Rc::new(GatewayState {
            handler,
            builder,
            connections: RefCell::default(),
            is_draining: Cell::new(false),
        }))
    }

    /// Returns the counters, which any thread may read.
    pub fn get_metrics(&self) -> Arc<GatewayMetrics> {
        self.get_service().metrics.clone()
    }

    /// Ends tails cleanly, and closes each connection after its current requests.
    pub fn begin_drain(&self) {
        self.0.is_draining.set(true);
        self.get_service().router.begin_drain();
        self.0.connections.borrow().iter().for_each(|(_, waker)| waker.wake_by_ref());
    }

    /// Serves HTTP/1.1 or HTTP/2 on `socket` until it closes. Spawn it on the worker's `LocalSet`.
    pub async fn serve_connection(self, socket: TcpStream) {
        if socket.set_nodelay(true).is_ok() {
            self.serve_socket(socket, false).await;
        }
    }

    /// Like [`Self::serve_connection`], for a socket whose TLS handshake is complete.
    pub async fn serve_tls_connection(self, socket: impl AsyncRead + AsyncWrite + Unpin + 'static) {
        self.serve_socket(socket, true).await;
    }

    async fn serve_socket(self, socket: impl AsyncRead + AsyncWrite + Unpin + 'static, is_tls: bool) {
        let StreamService { config, metrics, .. } = self.get_service();
        if self.0.connections.borrow().len() >= config.max_connection_count {
            metrics.refused_connections.add(1);
            let refusal = refuse_connection(socket, config.max_connection_count);
            _ = Box::pin(tokio::time::timeout(REFUSAL_TIMEOUT, refusal)).await;
            return;
        }
        let _registration =
            Registration::new(&self, poll_fn(|context| Poll::Ready(context.waker().clone())).await);
        self.drive_connection(socket, is_tls).await;
    }

    async fn drive_connection(&self, socket: impl AsyncRead + AsyncWrite + Unpin + 'static, is_tls: bool) {
        let StreamService { config, metrics, .. } = self.get_service();
        let activity = Rc::<Activity>::default();
        let socket = TokioIo::new(MonitoredSocket { socket, activity: activity.clone() });
        let service = service_fn(|request| {
            self.0.handler.clone().handle_request(request, activity.begin_request(), is_tls)
        });
        let mut connection = pin!(self.0.builder.serve_connection(socket, service));
        let tick_interval = config.client_timeout / TICKS_PER_TIMEOUT;
        let idle_tick_limit = config.idle_timeout.div_duration_f64(tick_interval).ceil() as u32;
        let mut timer = pin!(tokio::time::sleep(tick_interval));
        let mut is_closing = false;
        poll_fn(|context| {
            let mut liveness = Liveness::Active;
            while timer.as_mut().poll(context).is_ready() {
                timer.as_mut().reset(Instant::now() + tick_interval);
                liveness = activity.check_liveness(idle_tick_limit);
            }
            if liveness == Liveness::Stalled {
                metrics.timed_out_connections.add(1);
                return Poll::Ready(());
            }
            if !is_closing && (liveness == Liveness::Idle || self.0.is_draining.get()) {
                is_closing = true;
                connection.as_mut().graceful_shutdown();
            }
            connection.as_mut().poll(context).map(|result| {
                if let Err(error) = result {
                    tracing::debug!(%error, "client connection failed");
                }
            })
        })
        .await;
    }

    fn get_service(&self) -> &StreamService {
        &self.0.handler.dispatcher.service
    }
}

/// An entry of [`GatewayState::connections`], removed on drop.
struct Registration<'a> {
    gateway: &'a Gateway,
    key: usize,
}

impl<'a> Registration<'a> {
    fn new(gateway: &'a Gateway, waker: Waker) -> Self {
        gateway.get_service().metrics.open_connections.add(1);
        Self { gateway, key: gateway.0.connections.borrow_mut().insert(waker) }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.gateway.0.connections.borrow_mut().remove(self.key);
        self.gateway.get_service().metrics.open_connections.subtract(1);
    }
}

/// Answers 503 in HTTP/1.1 without parsing the request.
async fn refuse_connection(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    max_connection_count: usize,
) -> std::io::Result<()> {
    let detail = format!("the limit of {max_connection_count} connections per worker is reached");
    let (_, body) = Problem::new(ErrorCode::Overloaded, detail).into_parts();
    let head = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\nretry-after: 1\r\n\
         content-type: application/problem+json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    socket.write_all(&[head.as_bytes(), &body].concat()).await?;
    socket.shutdown().await?;
    while socket.read(&mut [0; 1024]).await? > 0 {}
    Ok(())
}

/// Runs the tasks of HTTP/2 streams on the current worker.
#[derive(Clone, Copy)]
struct LocalExecutor;

impl<F: Future + 'static> hyper::rt::Executor<F> for LocalExecutor {
    fn execute(&self, future: F) {
        tokio::task::spawn_local(future);
    }
}
