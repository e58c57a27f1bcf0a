//! Runs a node on one thread, as the server does on many.
//!
//! [`start_node`] takes a node through its startup and builds its tasks. A [`Platform`] supplies the network
//! and the delays: the simulator draws them from a seed, and the lifecycle tests script them.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tailwater_node::{Node, NodeError, PeerSender, StopClaim, WalCommitter, Worker};
use tailwater_router::RouterHandle;
use tailwater_types::{Trust, UnixMillis, WorkerIndex};

/// The true time at the start of every run.
pub const START_TIME: UnixMillis = UnixMillis(1_800_000_000_000);

/// A part of a node that runs until the process ends. Its error stops the node.
pub type Task = LocalBoxFuture<'static, Result<(), NodeError>>;

/// What differs between the users of [`start_node`].
#[expect(async_fn_in_trait, reason = "all tasks run on one thread")]
pub trait Platform: 'static {
    /// Returns the configured URL and endpoint of the object store.
    fn get_store_address(&self) -> (&str, Option<&str>);

    /// Returns the endpoint of the object store that the environment names.
    fn get_ambient_endpoint(&self) -> Option<&str> {
        None
    }

    /// Returns the network of `worker`, which submits its batches to `wal`.
    fn connect_worker(&self, worker: WorkerIndex, wal: &Rc<Wal>) -> impl PeerSender + 'static + use<Self>;

    /// Waits until the next sync of the WAL finishes.
    async fn wait_for_wal_sync(&self);

    /// Runs once the node has a cluster.
    fn prepare_startup_checks(&self) {}

    /// Runs between the startup checks and recovery.
    async fn prepare_recovery(&self, _claim: StopClaim) {}

    /// Runs after recovery.
    fn record_recovery(&self, _trust: Trust) {}

    /// Runs after each successful sync of the WAL.
    fn record_wal_sync(&self) {}
}

/// Stands in for the WAL's writer thread.
pub struct Wal(RefCell<WalCommitter>);

impl Wal {
    /// Returns whether a worker waits for a sync.
    pub fn has_pending_batches(&self) -> bool {
        self.0.borrow().has_pending_batches()
    }

    async fn commit_batches(self: Rc<Self>, platform: Rc<impl Platform>) -> Result<(), NodeError> {
        loop {
            platform.wait_for_wal_sync().await;
            self.0.borrow_mut().commit_pending()?;
            platform.record_wal_sync();
        }
    }
}

/// A node whose tasks the caller must run.
pub struct StartedNode {
    /// One for each worker.
    pub routers: Vec<RouterHandle>,
    /// One for each worker.
    pub workers: Vec<Task>,
    /// The background services.
    pub services: Vec<Task>,
    /// Syncs `wal`.
    pub wal_writer: Task,
    /// See [`Wal`].
    pub wal: Rc<Wal>,
}

/// Waits until `node` has a cluster, runs its startup checks, and recovers it.
pub async fn start_node(node: &Arc<Node>, platform: &Rc<impl Platform>) -> Result<StartedNode, NodeError> {
    let joined = node.wait_for_cluster().await?;
    platform.prepare_startup_checks();
    let (store_url, store_endpoint) = platform.get_store_address();
    let claim = joined
        .run_startup_checks(store_url, store_endpoint, store_endpoint.or(platform.get_ambient_endpoint()))
        .await?;
    platform.prepare_recovery(claim).await;
    let parts = node.recover(joined, claim)?;
    platform.record_recovery(parts.trust);
    parts.node.fence_outdated_replicas().await;

    let wal = Rc::new(Wal(RefCell::new(parts.wal_committer)));
    let (mut routers, mut workers) = (Vec::new(), Vec::new());
    for worker_parts in parts.workers {
        let sender = platform.connect_worker(worker_parts.get_index(), &wal);
        let worker = Worker::new(worker_parts);
        routers.push(worker.get_router());
        workers.push(worker.run(sender).map(Ok).boxed_local());
    }
    let services = parts.services.into_iter().map(|service| service.run().boxed_local()).collect();
    let wal_writer = wal.clone().commit_batches(platform.clone()).boxed_local();
    Ok(StartedNode { routers, workers, services, wal_writer, wal })
}
