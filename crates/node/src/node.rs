//! The state that all threads of a node share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use futures::channel::oneshot;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_placement::{ClusterDescriptor, ClusterMap};
use tailwater_types::{GroupId, UnixMillis};
use tokio::sync::Notify;

use crate::cluster::{CachedMap, ClusterState};
use crate::identity::Identity;
use crate::mailbox::Event;
use crate::run_history::RunHistory;
use crate::service::Shared;
use crate::worker::ShardContext;
use crate::{AddressBook, Environment, Mailboxes, NodeConfig, NodeError};

/// Where [`tailwater_storage::Wal::open`] keeps its files.
const WAL_DIRECTORY: &str = "wal";

/// One node. Its life is [`Node::open`], [`Node::wait_for_cluster`], [`Node::recover`], and then
/// running the parts that recovery returns.
pub struct Node {
    pub(crate) config: NodeConfig,
    pub(crate) environment: Environment,
    pub(crate) mailboxes: Mailboxes,
    pub(crate) addresses: AddressBook,
    pub(crate) cluster: ClusterState,
    pub(crate) health: Mutex<crate::health::Health>,
    /// Set once the identity file is durable.
    pub(crate) identity: OnceLock<Identity>,
    /// Held while the identity file is first written.
    pub(crate) identity_lock: Mutex<()>,
    /// Notified when `identity` is set.
    pub(crate) joined: Notify,
    /// Set by recovery. From then on the workers answer calls.
    pub(crate) shared: OnceLock<Arc<Shared>>,
    /// Set once the bucket's record of forced recoveries has been applied.
    pub(crate) are_fences_applied: OnceLock<()>,
    /// Set by recovery.
    pub(crate) run_history: OnceLock<RunHistory>,
    pub(crate) is_memory_low: AtomicBool,
    pub(crate) is_catalog_verified: AtomicBool,
    random: Mutex<StdRng>,
}

impl Node {
    /// Reads the identity of the data directory. Blocks on disk.
    pub fn open(config: NodeConfig, environment: Environment) -> Result<Arc<Self>, NodeError> {
        let identity = Identity::load(&*environment.disk)?;
        let node = Self {
            mailboxes: Mailboxes::new(config.worker_count),
            addresses: AddressBook::default(),
            cluster: ClusterState::default(),
            health: Mutex::default(),
            identity: OnceLock::new(),
            identity_lock: Mutex::new(()),
            joined: Notify::new(),
            shared: OnceLock::new(),
            are_fences_applied: OnceLock::new(),
            run_history: OnceLock::new(),
            is_memory_low: AtomicBool::new(false),
            is_catalog_verified: AtomicBool::new(false),
            random: Mutex::new(StdRng::seed_from_u64(environment.seed)),
            config,
            environment,
        };
        match identity {
            Some(Identity { node_id: saved_node_id, .. }) if saved_node_id != node.config.node_id => {
                return Err(NodeError::WrongNode { saved_node_id, node_id: node.config.node_id });
            }
            Some(identity) => {
                let map = node.load_saved_map(&identity.descriptor);
                node.publish_identity(identity, map);
            }
            None => node.check_empty()?,
        }
        Ok(Arc::new(node))
    }

    /// Replicas of unknown origin must not become part of a cluster.
    fn check_empty(&self) -> Result<(), NodeError> {
        let rows = self.environment.rows.snapshot().scan(&[][..]..&[u8::MAX; 32][..], 1);
        let rows = rows.map_err(NodeError::wrap_io_error("read the row store"))?;
        let wal_files = match self.environment.disk.list_files(WAL_DIRECTORY) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            result => result.map_err(NodeError::wrap_io_error("list the WAL files"))?,
        };
        if rows.is_empty() && wal_files.is_empty() {
            return Ok(());
        }
        Err(NodeError::Identity(
            "it is missing, but the directory holds replicas; empty the directory".into(),
        ))
    }

    pub(crate) fn publish_identity(&self, identity: Identity, map: Option<CachedMap>) {
        self.install_map(
            map.unwrap_or_else(|| CachedMap::new(ClusterMap::create_initial(&identity.descriptor))),
        );
        self.addresses.set_address(self.config.node_id, &self.config.address);
        assert!(self.identity.set(identity).is_ok(), "a node joins a cluster only once");
        self.joined.notify_one();
    }

    /// Returns the node's settings.
    pub fn get_config(&self) -> &NodeConfig {
        &self.config
    }

    /// Returns the node's cluster, or `None` while the node is empty.
    pub fn get_descriptor(&self) -> Option<&ClusterDescriptor> {
        self.identity.get().map(|identity| &identity.descriptor)
    }

    /// Returns the workers' input queues, for the transport.
    pub fn get_mailboxes(&self) -> &Mailboxes {
        &self.mailboxes
    }

    /// Returns the other nodes' addresses, for the transport.
    pub fn get_addresses(&self) -> &AddressBook {
        &self.addresses
    }

    pub(crate) fn get_wall_time(&self) -> UnixMillis {
        (self.environment.wall_clock)()
    }

    /// Returns a number from 0 to 1.
    pub(crate) fn generate_random_fraction(&self) -> f64 {
        self.generate_random_number() as f64 / u64::MAX as f64
    }

    pub(crate) fn generate_random_number(&self) -> u64 {
        self.random.lock().next_u64()
    }

    pub(crate) fn get_worker(&self, group: GroupId) -> usize {
        group.get_worker(self.config.worker_count).into()
    }

    /// Queues `call` for the thread of `worker`.
    pub(crate) fn notify_worker(&self, worker: usize, call: impl FnOnce(&mut ShardContext) + Send + 'static) {
        self.mailboxes.push_event(worker, Event::Call(Box::new(call)));
    }

    /// Queues `call` at once, and returns its result. Never completes if the worker has stopped.
    pub(crate) fn call_worker<T: Send + 'static>(
        &self,
        worker: usize,
        call: impl FnOnce(&mut ShardContext) -> T + Send + 'static,
    ) -> impl Future<Output = T> {
        let (sender, receiver) = oneshot::channel();
        self.notify_worker(worker, move |context| drop(sender.send(call(context))));
        async move {
            match receiver.await {
                Ok(result) => result,
                Err(oneshot::Canceled) => std::future::pending().await,
            }
        }
    }

    /// Runs `call` on every worker, and returns the results in the order of the workers.
    pub(crate) async fn call_workers<T: Send + 'static>(&self, call: fn(&mut ShardContext) -> T) -> Vec<T> {
        let calls: Vec<_> =
            (0..self.config.worker_count).map(|worker| self.call_worker(worker, call)).collect();
        futures::future::join_all(calls).await
    }
}
