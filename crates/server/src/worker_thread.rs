//! A worker thread: the node's worker loop, a gateway and peer connections on one runtime.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use rustix::process::{Resource, getrlimit};
use tailwater_gateway::{AdminHandler, Gateway, GatewayConfig, GatewayMetrics};
use tailwater_node::{Worker, WorkerParts};
use tailwater_router::RouterHandle;
use tailwater_types::WorkerIndex;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::{LocalSet, spawn_local};

use crate::admin_tasks::serve_admin_request;
use crate::allocation_cache::enable_allocation_cache;
use crate::batch_clock::{BatchClock, BatchConfig};
use crate::client_tls::accept_tls_client;
use crate::pacing::{OperationCounts, Pacing, TaskSets, run_cycles};
use crate::process::{Phase, Server};
use crate::scheduling::pin_worker_thread;
use crate::transport::{LinkTable, NewConnection, OutboundConfig, Readers, TcpPeerSender};

/// Accepted connections that may wait for one worker.
const CONNECTION_QUEUE_LENGTH: usize = 1024;
/// Most bytes that a client's socket holds beyond those in flight.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// Clients may use this share of the limit on open files. The rest is for peers and storage.
const CLIENT_FILE_PERCENT: u64 = 90;

/// TLS connections of one worker beyond its limit that get a handshake, for a health check or a refusal.
const MAX_EXCESS_TLS_CONNECTION_COUNT: usize = 256;

/// A client's operation causes about this many messages to peers.
const MESSAGES_PER_OPERATION: u64 = 2;

/// One tail is allowed for each this many bytes of the memory budget. A tail uses about a quarter.
const BUDGET_BYTES_PER_TAIL: u64 = 16 << 10;
/// The same for a connection with TLS, whose buffers hold up to one record in each direction.
const BUDGET_BYTES_PER_TLS_CONNECTION: u64 = 64 << 10;

#[derive(Default)]
struct WorkerCounters {
    /// Client connections that are queued or open.
    connection_count: AtomicUsize,
    gateway_metrics: OnceLock<Arc<GatewayMetrics>>,
}

/// Other threads' access to a worker thread.
pub(crate) struct WorkerHandle {
    client_connections: mpsc::Sender<std::net::TcpStream>,
    pub clock: Arc<BatchClock>,
    counters: Arc<WorkerCounters>,
    runtime: tokio::runtime::Handle,
}

impl WorkerHandle {
    /// Makes the worker's thread run `function` between two cycles.
    pub fn run_function(&self, function: fn()) {
        self.runtime.spawn(async move { function() });
    }

    pub fn get_connection_count(&self) -> usize {
        self.counters.connection_count.load(Ordering::Relaxed)
    }

    pub fn get_gateway_metrics(&self) -> Option<&GatewayMetrics> {
        self.counters.gateway_metrics.get().map(Arc::as_ref)
    }

    /// Moves `stream` to the worker's runtime.
    pub async fn add_client(&self, stream: TcpStream) {
        if let (Ok(stream), Ok(permit)) = (stream.into_std(), self.client_connections.reserve().await) {
            self.counters.connection_count.fetch_add(1, Ordering::Relaxed);
            permit.send(stream);
        }
    }
}

/// Starts one thread for each of `workers`.
pub(crate) fn start_worker_threads(
    server: &Arc<Server>,
    workers: Vec<WorkerParts>,
) -> io::Result<Vec<WorkerHandle>> {
    let peer_count = server.node.get_addresses().count_nodes().saturating_sub(1);
    let has_many_peers = peer_count > workers.len();
    // One worker reads each connection, so with few peers some workers would read everything for the others.
    let shares_connections =
        server.node.get_layout().is_split() || server.settings.shares_connections.unwrap_or(has_many_peers);
    tracing::debug!(peer_count, shares_connections, "starting the workers");
    let config = BatchConfig {
        max_batch_delay: server.settings.max_batch_delay,
        has_many_peers,
        polling_worker_count: server.settings.allows_polling.then_some(workers.len() as u32),
    };
    let clock = Arc::new(BatchClock::new(config, std::time::Instant::now()));
    let (readers, peer_receivers) =
        Readers::new(server.settings.node_id, server.node.get_mailboxes().clone());
    server.peer_readers.get_or_init(|| readers);
    let shared_links =
        shares_connections.then(|| build_link_table(server, 0..workers.len() as WorkerIndex, &clock));
    workers
        .into_iter()
        .zip(peer_receivers)
        .map(|(parts, receiver)| {
            start_worker_thread(server.clone(), parts, receiver, shared_links.clone(), clock.clone())
        })
        .collect()
}

fn get_peer_readers(server: &Server) -> Arc<Readers> {
    server.peer_readers.get().expect("the readers exist before the workers").clone()
}

fn build_link_table(server: &Server, workers: Range<WorkerIndex>, clock: &Arc<BatchClock>) -> Arc<LinkTable> {
    LinkTable::new(OutboundConfig {
        cluster_id: server.node.get_descriptor().expect("workers start after joining").cluster_id,
        node_id: server.settings.node_id,
        max_queued_bytes: server.node.get_budgets().send_queue_bytes * workers.len(),
        workers,
        compression: server.settings.compression,
        clock: clock.clone(),
        addresses: server.node.get_addresses().clone(),
        versions: server.node.get_version_gate().clone(),
        mailboxes: server.node.get_mailboxes().clone(),
        readers: get_peer_readers(server),
        security: server.get_peer_security(),
        metrics: server.transport_metrics.clone(),
    })
}

/// A node without clients, such as an ejected one, is still loaded by its replicas.
fn count_operations(server: &Server) -> OperationCounts {
    let gateways = server.get_workers().iter().filter_map(|worker| worker.get_gateway_metrics());
    let client_count: u64 = gateways
        .flat_map(|metrics| [&metrics.requests, &metrics.appends, &metrics.sse_events])
        .map(|metric| metric.get_value())
        .sum();
    let message_count = server.transport_metrics.sent_message_count.load(Ordering::Relaxed);
    OperationCounts {
        node_count: client_count.midpoint(message_count / MESSAGES_PER_OPERATION),
        client_count,
    }
}

fn start_worker_thread(
    server: Arc<Server>,
    parts: WorkerParts,
    peer_receiver: mpsc::Receiver<NewConnection>,
    shared_links: Option<Arc<LinkTable>>,
    clock: Arc<BatchClock>,
) -> io::Result<WorkerHandle> {
    let (client_connections, client_receiver) = mpsc::channel(CONNECTION_QUEUE_LENGTH);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let counters = Arc::<WorkerCounters>::default();
    let handle = WorkerHandle {
        client_connections,
        clock: clock.clone(),
        counters: counters.clone(),
        runtime: runtime.handle().clone(),
    };
    let index = parts.get_index();
    std::thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
        pin_worker_thread(index.into(), server.settings.worker_count);
        enable_allocation_cache();
        runtime.block_on(async {
            let tasks = TaskSets { peers: LocalSet::new(), clients: LocalSet::new() };
            let worker = Worker::new(parts);
            let gateway =
                start_gateway(&tasks.clients, worker.get_router(), client_receiver, counters, server.clone());
            tasks.peers.spawn_local(get_peer_readers(&server).receive_connections(peer_receiver, index));
            let links = shared_links.unwrap_or_else(|| build_link_table(&server, index..index + 1, &clock));
            let wal = worker.get_wal_progress();
            let worker = worker.run(TcpPeerSender::new(links.clone()));
            let mailboxes = server.node.get_mailboxes().clone();
            let pacing = Pacing { clock, wal, mailboxes, gateway, links };
            run_cycles(tasks, worker, pacing, || count_operations(&server)).await;
        });
    })?;
    Ok(handle)
}

fn start_gateway(
    tasks: &LocalSet,
    router: RouterHandle,
    streams: mpsc::Receiver<std::net::TcpStream>,
    counters: Arc<WorkerCounters>,
    server: Arc<Server>,
) -> Gateway {
    let _spawn_guard = tasks.enter();
    let gateway = Gateway::new(router, build_gateway_config(&server), build_admin_handler(&server));
    counters.gateway_metrics.get_or_init(|| gateway.get_metrics());
    spawn_local(serve_clients(streams, gateway.clone(), counters, server.clone()));
    let draining_gateway = gateway.clone();
    spawn_local(async move {
        let mut phases = server.phase.subscribe();
        phases.wait_for(|phase| *phase >= Phase::Draining).await.ok();
        draining_gateway.close_connections();
        phases.wait_for(|phase| *phase == Phase::Stopping).await.ok();
        draining_gateway.begin_drain();
    });
    gateway
}

async fn serve_clients(
    mut streams: mpsc::Receiver<std::net::TcpStream>,
    gateway: Gateway,
    counters: Arc<WorkerCounters>,
    server: Arc<Server>,
) {
    let max_connection_count =
        build_gateway_config(&server).max_connection_count + MAX_EXCESS_TLS_CONNECTION_COUNT;
    while let Some(stream) = streams.recv().await {
        limit_unsent_bytes(&stream);
        let is_full = counters.connection_count.load(Ordering::Relaxed) > max_connection_count;
        let counters = counters.clone();
        let release_connection = move || counters.connection_count.fetch_sub(1, Ordering::Relaxed);
        match (TcpStream::from_std(stream), server.credentials.http_tls.clone()) {
            // The gateway's limit does not count handshakes, and its 503 would need one.
            (Ok(_), Some(_)) if is_full => drop(release_connection()),
            // A separate future, so that plaintext connections keep no space for TLS.
            (Ok(stream), Some(config)) => {
                let gateway = gateway.clone();
                spawn_local(async move {
                    let address = stream.peer_addr().ok().map(|address| address.ip());
                    let turn = gateway.acquire_handshake_turn();
                    if let Some(stream) =
                        Box::pin(gateway.run_handshake(accept_tls_client(&config, stream, turn))).await
                    {
                        gateway.serve_tls_connection(stream, address).await;
                    }
                    release_connection();
                });
            }
            (Ok(stream), None) => {
                drop(spawn_local(gateway.clone().serve_connection(stream).map(move |_| release_connection())))
            }
            (Err(error), _) => {
                tracing::warn!(%error, "cannot register a client connection");
                release_connection();
            }
        }
    }
}

/// Without this, a slow reader holds megabytes of kernel memory and receives events that are seconds old.
/// With it, the reader's tail waits as a cursor and its events are coalesced.
fn limit_unsent_bytes(stream: &std::net::TcpStream) {
    #[cfg(target_os = "linux")]
    if let Err(error) = socket2::SockRef::from(stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES) {
        tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT on a client connection");
    }
}

fn build_gateway_config(server: &Server) -> GatewayConfig {
    let defaults = GatewayConfig::default();
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
    let max_connection_count = (file_limit * CLIENT_FILE_PERCENT / 100) as usize;
    let connection_bytes = if server.credentials.http_tls.is_some() {
        BUDGET_BYTES_PER_TLS_CONNECTION
    } else {
        BUDGET_BYTES_PER_TAIL
    };
    let budgeted_connection_count = (server.settings.memory_budget_bytes / connection_bytes) as usize;
    let client_worker_count = server.node.get_layout().get_client_workers().len();
    GatewayConfig {
        cluster_id: server.node.get_descriptor().expect("workers start after joining").cluster_id,
        access: server.build_access_config(),
        retention: server.settings.lifecycle.retention,
        long_poll_timeout: server.settings.long_poll_timeout,
        sse_rotation_interval: Some(server.settings.sse_rotation_interval)
            .filter(|interval| !interval.is_zero()),
        max_connection_count: max_connection_count
            .min(budgeted_connection_count)
            .min(defaults.max_connection_count * server.settings.worker_count)
            / client_worker_count,
        overrides: server.node.get_setting_overrides().clone(),
        max_tail_count: (server.settings.memory_budget_bytes / BUDGET_BYTES_PER_TAIL) as usize
            / client_worker_count,
        max_buffered_body_bytes: server.node.get_budgets().http_body_bytes,
        ..defaults
    }
}

fn build_admin_handler(server: &Arc<Server>) -> AdminHandler {
    let server = server.clone();
    Box::new(move |request| serve_admin_request(server.clone(), request).boxed_local())
}
