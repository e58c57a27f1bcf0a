//! The life of a node process: start, serve, and stop on a signal or a fatal error.

use std::io::IsTerminal;
use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::future::{join, pending, select, try_join_all};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tailwater_gateway::AccessConfig;
use tailwater_node::{Node, NodeError, ROUTE_PROPAGATION_DELAY, WalCommitter, WorkerLayout};
use tailwater_storage::LocalDisk;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing_subscriber::EnvFilter;

use crate::admin_tasks::AdminTasks;
use crate::blocking::ThreadPools;
use crate::blocking::{BACKGROUND_NICENESS, lower_thread_priority};
use crate::credentials::Credentials;
use crate::forecast::{Forecast, sample_storage_usage};
use crate::health_checks::HealthChecks;
use crate::listeners::{accept_clients, bind_listener};
use crate::log_writer::{FLUSH_TIMEOUT, LogWriter, flush_log, start_log_thread};
use crate::memory::{ReleaseFreeMemory, start_memory_monitor};
use crate::settings::LogFormat;
use crate::transport::{PeerSecurity, TransportMetrics};
use crate::upgrade::open_peer_port;
use crate::worker_thread::{WorkerHandle, start_worker_threads};
use crate::{Settings, quarantine, wiring};

/// The libraries log routine work, such as each flush of the row store, at the level `info`.
const DEFAULT_LOG_FILTER: &str = "warn,tailwater=info";
/// Verified tokens use one part in this many of the memory budget.
const TOKEN_CACHE_DIVISOR: usize = 64;
const SERVICE_THREAD_COUNT: usize = 2;
/// Limit on handing over leadership, and again on finishing requests, after SIGTERM.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Limit on finishing a start that has no unclaimed clean stop, after SIGTERM.
const START_COMPLETION_TIMEOUT: Duration = Duration::from_secs(15);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Whether a node process accepts stream requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd)]
pub(crate) enum Phase {
    /// The node has no cluster yet, or is recovering.
    Starting,
    Serving,
    /// Connections take no new requests, and tails move to other nodes.
    Draining,
    /// The remaining tails end at once.
    Stopping,
}

/// The state that all threads of the process share.
pub(crate) struct Server {
    pub node: Arc<Node>,
    pub settings: Settings,
    pub credentials: Credentials,
    pub forecast: parking_lot::Mutex<Forecast>,
    pub transport_metrics: Arc<TransportMetrics>,
    /// Set before the workers start.
    pub peer_readers: OnceLock<Arc<crate::transport::Readers>>,
    pub phase: watch::Sender<Phase>,
    pub health_checks: HealthChecks,
    pub admin_tasks: AdminTasks,
    /// Set before `phase` leaves [`Phase::Starting`].
    pub workers: OnceLock<Vec<WorkerHandle>>,
    pub service_runtime: tokio::runtime::Handle,
}

impl Server {
    pub fn get_peer_security(&self) -> PeerSecurity {
        PeerSecurity(self.credentials.peer_tls.clone())
    }

    pub fn build_access_config(&self) -> AccessConfig {
        let settings = &self.settings;
        AccessConfig {
            keys: self.credentials.token_keys.clone(),
            token_cache_bytes: settings.memory_budget_bytes as usize
                / TOKEN_CACHE_DIVISOR
                / self.node.get_layout().get_client_workers().len(),
            allowed_origins: settings.security.allowed_origins.clone(),
            allows_any_host: settings.security.is_insecure,
        }
    }

    pub async fn wait_for_workers(&self) -> &[WorkerHandle] {
        self.phase
            .subscribe()
            .wait_for(|phase| *phase != Phase::Starting)
            .await
            .expect("self holds the sender");
        self.get_workers()
    }

    /// Returns no workers while the node is starting.
    pub fn get_workers(&self) -> &[WorkerHandle] {
        self.workers.get().map_or(&[], Vec::as_slice)
    }
}

/// Runs a node until SIGTERM, SIGINT or a fatal error. Its threads end with the process, so the
/// caller must then exit. Also installs the process's logger and panic hook.
pub fn run_server(settings: Settings, release_free_memory: ReleaseFreeMemory) -> anyhow::Result<()> {
    configure_process(settings.log_format)?;
    let result = run_runtime(settings, release_free_memory);
    if result.is_err() {
        schedule_forced_exit();
    }
    flush_log();
    result
}

/// Ends the process by SIGALRM if its last message blocks on standard error.
fn schedule_forced_exit() {
    // SAFETY: `alarm` has no precondition.
    unsafe { libc::alarm(3 * FLUSH_TIMEOUT.as_secs() as u32) };
}

fn run_runtime(settings: Settings, release_free_memory: ReleaseFreeMemory) -> anyhow::Result<()> {
    settings.check_exposure()?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(SERVICE_THREAD_COUNT)
        .thread_name("service")
        .enable_all()
        .build()?;
    let disk = Arc::new(wiring::lock_data_directory(&settings)?);
    let result = runtime.block_on(serve_until_stopped(settings, disk.clone(), release_free_memory));
    // Dropping the runtime could wait for a hung disk, and would fail tasks that workers still await.
    std::mem::forget(runtime);
    result.map_err(|error| quarantine::restart_after_corruption(error, &disk))
}

fn configure_process(log_format: LogFormat) -> anyhow::Result<()> {
    start_log_thread().context("cannot start the log thread")?;
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(DEFAULT_LOG_FILTER));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| LogWriter);
    let logger = logger.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false);
    match log_format {
        LogFormat::Text => logger.try_init().ok(),
        LogFormat::Json => logger.json().flatten_event(true).try_init().ok(),
    };

    // A node with a dead thread would still send heartbeats, so a panic stops the process in every build.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        schedule_forced_exit();
        flush_log();
        print_panic(information);
        std::process::abort();
    }));

    // Hooks for log rotation and certificate renewal send SIGHUP. Keys and certificates reload by themselves.
    // SAFETY: `SIG_IGN` runs no handler.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };

    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    Ok(())
}

async fn serve_until_stopped(
    settings: Settings,
    disk: Arc<LocalDisk>,
    release_free_memory: ReleaseFreeMemory,
) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    crate::stop_signals::register_handlers()?;
    let credentials = Credentials::load(&settings.security)?;
    let client_listener = bind_listener("http.listen", settings.http_listen)?;
    let peer_listener = bind_listener("peer.listen", settings.peer_listen)?;
    let (http_address, peer_address) = (client_listener.local_addr()?, peer_listener.local_addr()?);
    let describe_node = format!("node {} in {}", settings.node_id, settings.data_directory.display());
    let peer_port =
        open_peer_port(peer_listener, PeerSecurity(credentials.peer_tls.clone()), &settings, &disk)
            .await
            .with_context(|| format!("cannot start {describe_node}"))?;
    quarantine::quarantine_corrupt_replicas(&disk)?;
    let thread_pools = Arc::new(ThreadPools::start(settings.worker_count)?);
    let server = Arc::new(Server {
        node: wiring::open_node(
            &settings,
            disk.clone(),
            http_address,
            peer_address,
            thread_pools.clone(),
            peer_port.security.clone(),
        )
        .with_context(|| format!("cannot start {describe_node}"))?,
        settings,
        credentials,
        forecast: Default::default(),
        transport_metrics: peer_port.metrics.clone(),
        peer_readers: OnceLock::new(),
        phase: watch::Sender::new(Phase::Starting),
        health_checks: HealthChecks::default(),
        admin_tasks: AdminTasks::default(),
        workers: OnceLock::new(),
        service_runtime: tokio::runtime::Handle::current(),
    });
    crate::top::register_load_sampler(&server);
    start_memory_monitor(server.clone(), thread_pools, release_free_memory)?;
    tracing::info!(node = %server.settings.node_id, %http_address, %peer_address, "listening");
    let client_acceptor = tokio::spawn(accept_clients(client_listener, server.clone()));
    tokio::spawn(sample_storage_usage(server.clone()));
    peer_port.server.set(server.clone()).ok();

    tokio::spawn(quarantine::release_quarantine(server.clone(), disk));

    let node_task = tokio::spawn(run_node(server.clone()));
    let wait_for_signal = async {
        let is_urgent = tokio::select! {
            _ = terminate.recv() => false,
            _ = interrupt.recv() => true,
        };
        let wait_for_urgency = async {
            if !is_urgent {
                select(pin!(terminate.recv()), pin!(interrupt.recv())).await;
            }
        };
        stop_node(&server, client_acceptor.abort_handle(), wait_for_urgency).await;
    };
    tokio::select! {
        result = node_task => result?.with_context(|| format!("stopped {describe_node}")),
        () = wait_for_signal => Ok(()),
    }
}

/// Joins the cluster, recovers and starts all threads. Returns only on a fatal error.
async fn run_node(server: Arc<Server>) -> anyhow::Result<()> {
    let node = server.node.clone();
    if node.get_descriptor().is_none() {
        tracing::info!(
            "the data directory is empty; waiting for `tailwater cluster init` or a seed's cluster"
        );
    }
    let joined = node.wait_for_cluster().await?;
    let cluster_id = joined.get_descriptor().cluster_id;
    let store_settings = &server.settings.object_store;
    let (store_url, store_endpoint) = (&store_settings.url, store_settings.endpoint.as_deref());
    let effective_endpoint = store_settings.find_effective_endpoint();
    let claim = joined.run_startup_checks(store_url, store_endpoint, effective_endpoint.as_deref()).await?;
    if wiring::is_on_other_file_system(store_url, &server.settings.data_directory) {
        joined.mark_store_as_separate();
    }
    let parts = tokio::task::spawn_blocking(move || node.recover(joined, claim)).await??;
    parts.node.fence_outdated_replicas().await;

    let mut threads = vec![start_thread("wal", move || run_wal_committer(parts.wal_committer))?];
    for service in parts.services {
        let runtime = server.service_runtime.clone();
        let create_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        // Dropping a runtime could wait for a hung disk.
        let own_runtime =
            service.needs_own_runtime().then(create_runtime).transpose()?.map(ManuallyDrop::new);
        threads.push(start_thread(service.get_name(), move || {
            if service.is_background() {
                lower_thread_priority(BACKGROUND_NICENESS);
            }
            match own_runtime {
                Some(runtime) => runtime.block_on(service.run()),
                None => runtime.block_on(service.run()),
            }
        })?);
    }
    let workers = start_worker_threads(&server, parts.workers)?;
    server.workers.get_or_init(|| workers);
    server.phase.send_replace(Phase::Serving);
    let WorkerLayout { worker_count, shard_count } = server.node.get_layout();
    tracing::info!(%cluster_id, worker_count, shard_count, "serving");
    // The WAL thread ends without an error in a clean stop, which then still has to publish its position.
    try_join_all(threads.into_iter().map(async |thread| anyhow::Ok(thread.await??))).await?;
    pending().await
}

/// Runs `body` on a new thread, and returns a receiver of its result.
fn start_thread(
    name: &str,
    body: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
) -> std::io::Result<oneshot::Receiver<Result<(), NodeError>>> {
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || sender.send(body()).ok())?;
    Ok(receiver)
}

fn run_wal_committer(mut committer: WalCommitter) -> Result<(), NodeError> {
    while committer.wait_for_work() {
        committer.commit_pending()?;
    }
    Ok(())
}

/// Fails `/readyz` and moves the tails while the node still leads. Then hands over leadership, and waits until load
/// balancers and routing clients have left.
async fn drain_node(server: &Server, tail_deadline: Instant) {
    let (node, start_time) = (&server.node, Instant::now());
    let delay =
        if server.health_checks.is_polled() { server.settings.shutdown_delay } else { Duration::ZERO };
    tracing::info!(
        "moving tails, and failing /readyz for at least {delay:?} before shutting down; another signal ends the wait"
    );
    let has_moved_tails = node.hand_over_tails(tail_deadline).await;
    if has_moved_tails || !delay.is_zero() {
        let end_time = Instant::now() + ROUTE_PROPAGATION_DELAY;
        let end_time = if has_moved_tails { end_time.max(start_time + delay) } else { start_time + delay };
        _ = timeout_at(end_time, join(node.hand_over_leadership(), pending::<()>())).await;
    }
}

/// Returns whether the node now serves, and so can record a clean stop. Cancels the start if that keeps an earlier one.
async fn finish_start(server: &Server) -> bool {
    let finish = async {
        let is_cancelled = server.node.cancel_start().await;
        if !is_cancelled {
            tracing::info!(
                "finishing the start for at most {START_COMPLETION_TIMEOUT:?}, to record a clean stop"
            );
            server.wait_for_workers().await;
        }
        !is_cancelled
    };
    timeout(START_COMPLETION_TIMEOUT, finish).await.unwrap_or_else(|_| {
        tracing::warn!("recording no clean stop: the start did not finish in {START_COMPLETION_TIMEOUT:?}");
        false
    })
}

/// Drains the node, finishes open requests and records a clean stop. `urgency` ends the waits for load balancers and for tails.
async fn stop_node(
    server: &Server,
    client_acceptor: tokio::task::AbortHandle,
    urgency: impl Future<Output = ()>,
) {
    let (node, urgency) = (&server.node, urgency.shared());
    let tail_deadline = Instant::now() + server.settings.shutdown_delay + server.settings.drain_timeout;
    select(urgency.clone(), pin!(drain_node(server, tail_deadline))).await;
    tracing::info!("shutting down");
    client_acceptor.abort();
    let is_starting = *server.phase.borrow() != Phase::Serving;
    if is_starting && !finish_start(server).await {
        return;
    }
    server.phase.send_replace(Phase::Draining);
    // Clients that have returned over their open connections can now only go elsewhere.
    let end_tails = async {
        select(urgency, pin!(node.hand_over_tails(tail_deadline))).await;
        server.phase.send_replace(Phase::Stopping);
    };
    if join(timeout(DRAIN_TIMEOUT, node.hand_over_leadership()), end_tails).await.0.is_err() {
        tracing::warn!("stopping before all leadership was handed over");
    }
    let wait_for_clients = async {
        while server.get_workers().iter().any(|worker| worker.get_connection_count() > 0) {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
    };
    if timeout(DRAIN_TIMEOUT, wait_for_clients).await.is_err() {
        tracing::warn!("stopping with open client connections");
    }
    let store_settings = &server.settings.object_store;
    server.node.record_clean_stop(&store_settings.url, store_settings.endpoint.as_deref()).await;
}
