//! Runs whole nodes on one thread, over memory disks and a paused clock.
//!
//! Tests script each fault of this [`Platform`], whereas `tools/sim` draws faults and delays from a seed.
//! The fuzz target `peer_message` also compiles this file, so it must use no other test module.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn, try_join_all};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use tailwater_node::*;
use tailwater_node_host::{Platform, START_TIME, Wal, start_node};
use tailwater_router::RouterHandle;
use tailwater_storage::{MemoryDisk, MemoryMarker, MemoryRowStore};
use tailwater_tiering::LifecycleConfig;
use tailwater_types::limits::MAX_MESSAGE_BYTES;
use tailwater_types::{BlockingExecutor, Bytes, Message, NodeId, Outbox, Priority, RunId, WorkerIndex};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Instant, sleep, timeout};

const WAL_SYNC_DURATION: Duration = Duration::from_millis(2);
const STARVED_WORKER_INTERVAL: Duration = Duration::from_millis(200);

/// Faults that last while they are listed.
#[derive(Default)]
pub struct Faults {
    /// Pairs of source and destination between which messages vanish.
    pub cut_links: BTreeSet<(u32, u32)>,
    /// Nodes that run no code.
    pub paused_nodes: BTreeSet<u32>,
    /// Nodes whose last worker runs only once in [`STARVED_WORKER_INTERVAL`].
    pub starved_nodes: BTreeSet<u32>,
    /// Nodes that never answer the control calls that arrive meanwhile.
    pub hung_control_nodes: BTreeSet<u32>,
    /// Nodes whose WAL syncs do not finish.
    pub hung_wal_nodes: BTreeSet<u32>,
    /// Nodes whose checkpoints do not finish.
    pub hung_checkpoint_nodes: BTreeSet<u32>,
    /// Whether the pages of snapshots vanish.
    pub drops_snapshots: bool,
    /// Reads from disk wait, and then run just before the hung checkpoints.
    pub defers_reads: bool,
    /// A process whose messages vanish, unlike those of others with its node ID.
    pub cut_off_process: Option<Arc<Node>>,
    deferred_tasks: Vec<Box<dyn FnOnce() + Send>>,
}

struct FaultyExecutor {
    node_id: u32,
    network: Network,
}

impl BlockingExecutor for FaultyExecutor {
    fn spawn(&self, priority: Priority, task: Box<dyn FnOnce() + Send>) {
        let mut faults = self.network.faults.lock();
        if priority == Priority::Checkpoint && faults.hung_checkpoint_nodes.contains(&self.node_id) {
            return faults.deferred_tasks.push(task);
        }
        if priority == Priority::Foreground && faults.defers_reads {
            return faults.deferred_tasks.insert(0, task);
        }
        drop(faults);
        task();
    }
}

#[derive(Clone, Default)]
pub struct Network {
    /// The running nodes, by address.
    nodes: Arc<Mutex<BTreeMap<String, Arc<Node>>>>,
    faults: Arc<Mutex<Faults>>,
    /// The addresses of each name that has several. A call reaches the first.
    pub aliases: Arc<Mutex<BTreeMap<String, Vec<String>>>>,
    pub resolved_names: Arc<Mutex<Vec<String>>>,
    /// The source and destination of each message. A real node opens sockets for each such pair.
    pub used_links: Arc<Mutex<BTreeSet<(u32, u32)>>>,
    /// While present, receives a copy of each message between nodes.
    pub recorded_messages: Arc<Mutex<Option<Vec<Message>>>>,
}

impl Network {
    /// Makes the address of `process` lead to it from this network.
    pub fn route_address(&self, process: &Process) {
        self.nodes.lock().insert(process.node.get_config().address.clone(), process.node.clone());
    }

    fn list_addresses(&self, name: &str) -> Vec<String> {
        self.aliases.lock().get(name).cloned().unwrap_or_else(|| vec![name.to_owned()])
    }

    fn find_node(&self, address: &str) -> Option<Arc<Node>> {
        self.nodes.lock().get(address).cloned()
    }
}

impl ControlTransport for Network {
    fn call<'a>(&'a self, address: &'a str, request: Bytes) -> BoxFuture<'a, io::Result<Bytes>> {
        Box::pin(async move {
            sleep(Duration::from_millis(1)).await;
            let node =
                self.find_node(&self.list_addresses(address)[0]).ok_or(io::ErrorKind::ConnectionRefused)?;
            if self.faults.lock().hung_control_nodes.contains(&node.get_config().node_id.0) {
                return std::future::pending().await;
            }
            node.handle_control_request(&request).await.map_err(io::Error::other)
        })
    }

    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        self.resolved_names.lock().push(address.to_owned());
        Box::pin(async move { Ok(self.list_addresses(address)) })
    }
}

struct MemorySender {
    source: Arc<Node>,
    network: Network,
}

impl Outbox for MemorySender {
    fn send(&mut self, destination: NodeId, message: Message) {
        if let Message::Snapshot(payload) = &message {
            assert!(payload.len() <= MAX_MESSAGE_BYTES, "a snapshot message has {} bytes", payload.len());
            if self.network.faults.lock().drops_snapshots {
                return;
            }
        }
        if self.network.faults.lock().cut_links.contains(&(self.source.get_config().node_id.0, destination.0))
        {
            return;
        }
        if self
            .network
            .faults
            .lock()
            .cut_off_process
            .as_ref()
            .is_some_and(|node| Arc::ptr_eq(node, &self.source))
        {
            return;
        }
        self.network.recorded_messages.lock().iter_mut().for_each(|messages| messages.push(message.clone()));
        self.network.used_links.lock().insert((self.source.get_config().node_id.0, destination.0));
        let Some(address) = self.source.get_addresses().find_address(destination) else { return };
        let is_same_cluster = |node: &Arc<Node>| node.get_descriptor() == self.source.get_descriptor();
        if let Some(node) = self.network.find_node(&address).filter(is_same_cluster) {
            let mut dispatcher = MessageDispatcher::new(node.get_mailboxes().clone(), 0);
            dispatcher.dispatch_message(self.source.get_config().node_id, message, 0);
            dispatcher.flush_batches();
        }
    }
}

impl PeerSender for MemorySender {
    fn flush(&mut self) {}
}

/// What outlives a node's process.
#[derive(Clone, Default)]
pub struct Machine {
    pub disk: Arc<MemoryDisk>,
    pub rows: Arc<MemoryRowStore>,
    pub marker: Arc<MemoryMarker>,
}

impl Machine {
    /// Returns this machine with a snapshot of its disk from below the file system, which no fingerprint reveals.
    pub fn snapshot_disk(&self) -> Self {
        Self {
            disk: Arc::new(self.disk.create_snapshot()),
            rows: Arc::new(self.rows.copy_contents()),
            marker: self.marker.clone(),
        }
    }

    /// Returns another machine with a copy of each file, as `cp -a` makes it.
    pub fn copy_files(&self) -> Self {
        Self { disk: Arc::new(self.disk.copy_files()), marker: Arc::default(), ..self.snapshot_disk() }
    }

    /// Loses the unsynced writes that `seed` selects, and the freshness marker. The files keep their fingerprints.
    pub fn reboot(&self, seed: u64) {
        self.disk.lose_power(seed);
        self.marker.clear_position();
    }
}

/// One run of a node. Dropping it kills the node.
pub struct Process {
    pub node: Arc<Node>,
    pub task: JoinHandle<Result<(), NodeError>>,
    router: futures::future::Shared<oneshot::Receiver<RouterHandle>>,
    network: Network,
}

impl Process {
    pub async fn wait_for_router(&self) -> RouterHandle {
        self.router.clone().await.unwrap()
    }

    /// Makes this process the one that its address leads to.
    pub fn claim_address(&self) {
        self.network.route_address(self);
    }

    pub async fn is_ready(&self) -> bool {
        self.wait_for_router().await;
        self.node.get_stats().await.missing_voter_count == 0
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.task.abort();
        self.network.nodes.lock().remove(&self.node.get_config().address);
    }
}

/// Starts nodes whose seeds are the nodes 1 to `seed_count`.
pub struct Launcher {
    pub seed_count: u32,
    pub worker_count: usize,
    pub shard_count: Option<usize>,
    pub memory_budget_bytes: u64,
    /// Nodes with different prefixes have different addresses and seeds.
    pub address_prefix: &'static str,
    pub flush_interval: Duration,
    pub hot_retention: Duration,
    pub hot_budget_bytes: u64,
    pub lifecycle: LifecycleConfig,
    pub tuning: tailwater_node::Tuning,
    pub network: Network,
    pub object_store: Arc<InMemory>,
    /// Replaces `object_store` for the nodes with these IDs.
    pub node_stores: BTreeMap<u32, Arc<dyn object_store::ObjectStore>>,
    /// Replaces [`Machine::rows`] for the nodes with these IDs.
    pub row_stores: BTreeMap<u32, Arc<dyn tailwater_storage::RowStore>>,
    /// The zones of the nodes with these IDs. The others have none.
    pub zones: BTreeMap<u32, &'static str>,
    pub store_url: &'static str,
    pub store_endpoint: Option<&'static str>,
    /// Like `AWS_ENDPOINT_URL`.
    pub ambient_endpoint: Option<&'static str>,
    start_time: Instant,
    run_count: u64,
}

impl Launcher {
    pub fn start_node(&mut self, id: u32, machine: &Machine) -> Result<Process, NodeError> {
        self.start_node_at(id, &format!("{}{id}", self.address_prefix), machine)
    }

    pub fn start_node_at(&mut self, id: u32, address: &str, machine: &Machine) -> Result<Process, NodeError> {
        self.run_count += 1;
        let format_address = |id| format!("{}{id}", self.address_prefix);
        let config = NodeConfig {
            node_id: NodeId(id),
            zone: self.zones.get(&id).copied().unwrap_or_default().into(),
            address: address.into(),
            client_url: format!("http://{address}"),
            seeds: (1..=self.seed_count).map(format_address).collect(),
            worker_count: self.worker_count,
            shard_count: self.shard_count,
            memory_budget_bytes: self.memory_budget_bytes,
            hot_budget_bytes: self.hot_budget_bytes,
            lifecycle: self.lifecycle,
            flush_interval: self.flush_interval,
            hot_retention: self.hot_retention,
            wal_file_bytes: 64 << 10,
            tuning: self.tuning.clone(),
        };
        let start_time = self.start_time;
        let environment = Environment {
            disk: machine.disk.clone(),
            rows: self.row_stores.get(&id).cloned().unwrap_or(machine.rows.clone()),
            marker: machine.marker.clone(),
            location: format!("{:p}", machine.disk),
            object_store: self.node_stores.get(&id).cloned().unwrap_or(self.object_store.clone()),
            executor: Arc::new(FaultyExecutor { node_id: id, network: self.network.clone() }),
            control_transport: Arc::new(self.network.clone()),
            wall_clock: Arc::new(move || START_TIME + start_time.elapsed().as_millis() as u64),
            run_id: RunId(self.run_count),
            quarantine_wal: Arc::new(|| Ok(())),
            generate_nonce: Arc::new(move || start_time.elapsed().as_millis() as u64),
            seed: self.run_count,
        };
        let node = Node::open(config, environment)?;
        self.network.nodes.lock().insert(address.into(), node.clone());
        let (router_sender, router) = oneshot::channel();
        let platform = ScriptedPlatform {
            node: node.clone(),
            network: self.network.clone(),
            store_address: (self.store_url, self.store_endpoint),
            ambient_endpoint: self.ambient_endpoint,
        };
        let task = spawn_local(run_node(Rc::new(platform), router_sender));
        Ok(Process { node, task, router: router.shared(), network: self.network.clone() })
    }

    /// Isolates the nodes that start from now on from the earlier ones. Returns the earlier nodes' network.
    pub fn switch_to_new_network(&mut self) -> Network {
        std::mem::take(&mut self.network)
    }

    pub fn add_faults(&self, change: impl FnOnce(&mut Faults)) {
        change(&mut self.network.faults.lock());
    }

    pub fn clear_faults(&self) {
        let faults = std::mem::take(&mut *self.network.faults.lock());
        faults.deferred_tasks.into_iter().for_each(|task| task());
    }

    pub fn start_nodes(&mut self, machines: &[Machine; 3]) -> Vec<Process> {
        (1..).zip(machines).map(|(id, machine)| self.start_node(id, machine).unwrap()).collect()
    }

    /// Starts three empty nodes, and waits until their new cluster has all its leaders.
    pub async fn create_cluster(&mut self) -> ([Machine; 3], Vec<Process>) {
        let machines = Default::default();
        let processes = self.start_nodes(&machines);
        processes[0].node.initialize_cluster(8, None).await.unwrap();
        wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
        (machines, processes)
    }
}

struct ScriptedPlatform {
    node: Arc<Node>,
    network: Network,
    store_address: (&'static str, Option<&'static str>),
    ambient_endpoint: Option<&'static str>,
}

impl Platform for ScriptedPlatform {
    fn get_store_address(&self) -> (&str, Option<&str>) {
        self.store_address
    }

    fn get_ambient_endpoint(&self) -> Option<&str> {
        self.ambient_endpoint
    }

    fn connect_worker(&self, _: WorkerIndex, _: &Rc<Wal>) -> impl PeerSender + use<> {
        MemorySender { source: self.node.clone(), network: self.network.clone() }
    }

    async fn wait_for_wal_sync(&self) {
        sleep(WAL_SYNC_DURATION).await;
        while self.network.faults.lock().hung_wal_nodes.contains(&self.node.get_config().node_id.0) {
            sleep(WAL_SYNC_DURATION).await;
        }
    }
}

async fn run_starvable_worker<T>(
    platform: Rc<ScriptedPlatform>,
    mut worker: impl Future<Output = T> + Unpin,
) -> T {
    let is_starved =
        || platform.network.faults.lock().starved_nodes.contains(&platform.node.get_config().node_id.0);
    loop {
        let run_until_starved = poll_fn(|context| match worker.poll_unpin(context) {
            Poll::Pending if is_starved() => Poll::Ready(None),
            poll => poll.map(Some),
        });
        if let Some(output) = run_until_starved.await {
            return output;
        }
        sleep(STARVED_WORKER_INTERVAL).await;
    }
}

async fn run_node(
    platform: Rc<ScriptedPlatform>,
    router_sender: oneshot::Sender<RouterHandle>,
) -> Result<(), NodeError> {
    let mut started = start_node(&platform.node, &platform).await?;
    let last_worker = started.workers.pop().expect("a node has a worker");
    started.workers.push(Box::pin(run_starvable_worker(platform.clone(), last_worker)));
    router_sender.send(started.routers[platform.node.get_layout().get_client_workers().start].clone()).ok();
    let mut tasks =
        try_join_all(started.services.into_iter().chain(started.workers).chain([started.wal_writer]));
    let is_paused =
        || platform.network.faults.lock().paused_nodes.contains(&platform.node.get_config().node_id.0);
    loop {
        let run_until_paused =
            poll_fn(
                |context| if is_paused() { Poll::Ready(None) } else { tasks.poll_unpin(context).map(Some) },
            );
        if let Some(result) = run_until_paused.await {
            return result.map(drop);
        }
        sleep(Duration::from_millis(10)).await;
    }
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    while !condition().await {
        sleep(Duration::from_millis(50)).await;
    }
}

/// Fails `test` if it needs more than two simulated minutes.
pub fn run_test(test: impl AsyncFnOnce(Launcher)) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let launcher = Launcher {
            seed_count: 3,
            worker_count: 2,
            shard_count: None,
            memory_budget_bytes: 256 << 20,
            address_prefix: "a",
            flush_interval: Duration::from_secs(2),
            hot_retention: Duration::ZERO,
            hot_budget_bytes: 1 << 30,
            lifecycle: LifecycleConfig::default(),
            tuning: Default::default(),
            network: Network::default(),
            object_store: Arc::default(),
            node_stores: BTreeMap::new(),
            row_stores: BTreeMap::new(),
            zones: BTreeMap::new(),
            store_url: "s3://bucket",
            store_endpoint: None,
            ambient_endpoint: None,
            start_time: Instant::now(),
            run_count: 0,
        };
        timeout(Duration::from_secs(120), test(launcher)).await.expect("the test did not finish");
    });
}
