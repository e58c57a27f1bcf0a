//! The life cycle of connections: admission, the periodic timer, draining and closing.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use slab::Slab;
use tailwater_router::RouterHandle;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::unconstrained;

use super::admission::refuse_connection;
use super::connection::{Connection, Disconnect, SharedBuffers, TurnOptions};
use super::handshake_queue::HandshakeQueue;
use super::pool_turns::{PoolTicket, PoolTurns};
use super::{TICKS_PER_TIMEOUT, WriteDelay};
use crate::load_sampler::run_sampler;
use crate::scheduler::WorkClass;
use crate::service::StreamService;
use crate::service::dispatch::RequestDispatcher;
use crate::service::fan_out::run_fan_out;
use crate::writers::compute_address_id;
use crate::{AdminHandler, GatewayConfig, GatewayMetrics};

/// Connections that a periodic check wakes in one cycle of the worker.
const TICK_SLICE_COUNT: usize = 256;
/// How long input is discarded before a close, so that a TCP reset does not overtake the last response.
const LINGER_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a connection beyond the limit has to send its request and to take the refusal.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Further requests for a load sample wait for the next one.
const MAX_SAMPLE_REQUEST_COUNT: usize = 64;

/// One worker's HTTP server. Clones share all state.
#[derive(Clone)]
pub struct Gateway(Rc<GatewayState>);

struct GatewayState {
    dispatcher: Rc<RequestDispatcher>,
    buffers: RefCell<SharedBuffers>,
    /// The task of every open connection, to wake for periodic checks and when draining begins.
    connections: RefCell<Slab<Waker>>,
    handshakes: Rc<HandshakeQueue>,
    pool_turns: PoolTurns,
    is_draining: Cell<bool>,
    tick_count: Cell<u32>,
}

impl Gateway {
    /// Creates the gateway, on the worker's `LocalSet`. `admin` serves the paths outside `/v1/stream/`.
    pub fn new(router: RouterHandle, config: GatewayConfig, admin: AdminHandler) -> Self {
        let service = StreamService::new(router.clone(), config);
        tokio::task::spawn_local(run_fan_out(router, service.worker.scheduler.clone()));
        tokio::task::spawn_local(service.worker.scheduler.clone().run_slices());
        let buffers = RefCell::new(SharedBuffers::new(&service.worker));
        let gateway = Self(Rc::new(GatewayState {
            dispatcher: Rc::new(RequestDispatcher { service, admin }),
            buffers,
            connections: RefCell::default(),
            handshakes: Rc::default(),
            pool_turns: PoolTurns::default(),
            is_draining: Cell::new(false),
            tick_count: Cell::new(0),
        }));
        tokio::task::spawn_local(gateway.clone().run_ticks());
        let state = gateway.0.clone();
        tokio::task::spawn_local(async move { state.pool_turns.grant_turns().await });
        let (sender, requests) = tokio::sync::mpsc::channel(MAX_SAMPLE_REQUEST_COUNT);
        gateway.get_service().metrics.sample_requests.get_or_init(|| sender);
        tokio::task::spawn_local(run_sampler(gateway.0.dispatcher.clone(), requests));
        gateway
    }

    /// Returns the counters, which any thread may read.
    pub fn get_metrics(&self) -> Arc<GatewayMetrics> {
        self.get_service().metrics.clone()
    }

    /// Makes HTTP/2 connections follow `delay`, and wakes those whose output is due. Unless `delay` is
    /// the default, the owner must keep calling this, because nothing else sends that output.
    pub fn begin_cycle(&self, delay: WriteDelay) {
        self.0.buffers.borrow_mut().deferred_writes.begin_cycle(delay);
    }

    /// Makes the connections that follow a [`WriteDelay`] keep small output until the next [`Self::begin_cycle`].
    pub fn hold_writes(&self) {
        self.0.buffers.borrow_mut().deferred_writes.hold_writes();
    }

    /// Closes each connection after its current requests. Tails continue.
    pub fn close_connections(&self) {
        self.0.is_draining.set(true);
        self.0.connections.borrow().iter().for_each(|(_, waker)| waker.wake_by_ref());
    }

    /// Like [`Self::close_connections`], and ends all tails cleanly at once.
    pub fn begin_drain(&self) {
        self.get_service().router.begin_drain();
        self.close_connections();
    }

    /// Serves HTTP/1.1 or HTTP/2 on `socket` until it closes. Spawn it on the worker's `LocalSet`.
    pub fn serve_connection(self, socket: TcpStream) -> impl Future<Output = ()> {
        if let Err(error) = socket.set_nodelay(true) {
            tracing::debug!(%error, "cannot set TCP_NODELAY on a client connection");
        }
        let address = socket.peer_addr().ok().map(|address| address.ip());
        self.serve_socket(socket, address, false)
    }

    /// Runs the TLS handshake `work` in the share of the worker's time that handshakes get.
    pub fn run_handshake<T>(&self, work: impl Future<Output = T>) -> impl Future<Output = T> {
        self.get_service().worker.scheduler.run_in_turns(WorkClass::Handshake, work)
    }

    /// Yields a guard, which the work of [`Self::run_handshake`] holds for its key exchange and its signature.
    pub fn acquire_handshake_turn(&self) -> impl Future {
        self.0.handshakes.acquire_turn()
    }

    /// Like [`Self::serve_connection`], for a socket whose TLS handshake is complete.
    pub fn serve_tls_connection(
        self,
        socket: impl AsyncRead + AsyncWrite + Unpin,
        address: Option<IpAddr>,
    ) -> impl Future<Output = ()> {
        self.serve_socket(socket, address, true)
    }

    /// An idle HTTP/1.1 tail holds this future, so the connection is stored in it once, and closing is
    /// boxed. Turns are bounded by themselves; tokio's budget would only fail their writes.
    fn serve_socket(
        self,
        socket: impl AsyncRead + AsyncWrite + Unpin,
        address: Option<IpAddr>,
        is_tls: bool,
    ) -> impl Future<Output = ()> {
        let mut connection = Connection::new(socket, self.0.dispatcher.clone(), is_tls);
        connection.get_client().address_id.set(address.map(compute_address_id).unwrap_or_default());
        async move {
            let StreamService { config, metrics, .. } = self.get_service();
            if self.0.connections.borrow().len() >= config.max_connection_count {
                metrics.refused_connections.add(1);
                return Box::pin(self.serve_refusal(&mut connection)).await;
            }
            let _registration =
                Registration::new(&self, poll_fn(|context| Poll::Ready(context.waker().clone())).await);
            let (mut seen_tick_count, mut ticket) = (self.0.tick_count.get(), PoolTicket::default());
            let (gateway, served_connection) = (&self, &mut connection);
            let run_turn = move |context: &mut Context<'_>| {
                let busy_pool_id = served_connection.get_client().find_busy_pool();
                if !gateway.0.pool_turns.try_begin_turn(busy_pool_id, &mut ticket, context.waker()) {
                    return Poll::Pending;
                }
                let options = TurnOptions {
                    idle_tick_limit: gateway.take_tick(&mut seen_tick_count),
                    is_draining: gateway.0.is_draining.get(),
                };
                let (buffers, worker) = (&mut gateway.0.buffers.borrow_mut(), &gateway.get_service().worker);
                served_connection.run_turn(context, buffers, worker, options)
            };
            match unconstrained(poll_fn(run_turn)).await {
                Ok(()) => Box::pin(close_socket(&mut connection.socket, &[])).await,
                Err(Disconnect::TimedOut) => metrics.timed_out_connections.add(1),
                Err(Disconnect::Closed) => {}
                Err(error) => tracing::debug!(%error, "client connection failed"),
            }
        }
    }

    /// Answers the first request. Unless it is a health check or for metrics, the answer is a refusal, whose form
    /// depends on the request: see `protocol/event_source.rs`.
    async fn serve_refusal(&self, connection: &mut Connection<impl AsyncRead + AsyncWrite + Unpin>) {
        let StreamService { config, worker, .. } = self.get_service();
        connection.refuse_requests();
        let turns = poll_fn(|context| {
            let options = TurnOptions { idle_tick_limit: None, is_draining: false };
            connection.run_turn(context, &mut self.0.buffers.borrow_mut(), worker, options)
        });
        _ = tokio::time::timeout(REFUSAL_TIMEOUT, unconstrained(turns)).await;
        let last_bytes = if connection.is_unused() { build_refusal(config) } else { Vec::new() };
        close_socket(&mut connection.socket, &last_bytes).await;
    }

    /// Starts each periodic check. One timer serves all connections, which keeps idle ones small.
    async fn run_ticks(self) {
        loop {
            tokio::time::sleep(self.get_tick_interval()).await;
            self.0.tick_count.set(self.0.tick_count.get().wrapping_add(1));
            let key_count = self.0.connections.borrow().capacity();
            for key in 0..key_count {
                self.0.connections.borrow().get(key).into_iter().for_each(Waker::wake_by_ref);
                if key % TICK_SLICE_COUNT == TICK_SLICE_COUNT - 1 {
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Returns `idle_timeout` in checks, if a check has begun since `seen_tick_count`.
    fn take_tick(&self, seen_tick_count: &mut u32) -> Option<u32> {
        let is_due = std::mem::replace(seen_tick_count, self.0.tick_count.get()) != *seen_tick_count;
        let idle_timeout = self.get_service().config.idle_timeout;
        is_due.then(|| idle_timeout.div_duration_f64(self.get_tick_interval()).ceil() as u32)
    }

    fn get_tick_interval(&self) -> Duration {
        self.get_service().config.client_timeout / TICKS_PER_TIMEOUT
    }

    fn get_service(&self) -> &StreamService {
        &self.0.dispatcher.service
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

/// Returns a 503 in HTTP/1.1, for a request that is not parsed.
fn build_refusal(config: &GatewayConfig) -> Vec<u8> {
    let (_, body) = refuse_connection(config).into_parts();
    let head = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\nretry-after: 1\r\n\
         content-type: application/problem+json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), &body].concat()
}

/// Sends `last_bytes` and the end of the output, then waits briefly for the client to close.
async fn close_socket(socket: &mut (impl AsyncRead + AsyncWrite + Unpin), last_bytes: &[u8]) {
    let close = async {
        socket.write_all(last_bytes).await?;
        socket.shutdown().await?;
        while socket.read(&mut [0; 1024]).await? > 0 {}
        std::io::Result::Ok(())
    };
    _ = tokio::time::timeout(LINGER_TIMEOUT, close).await;
}
