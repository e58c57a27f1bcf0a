//! A node's phases, and the transitions between them.
//!
//! | Phase | Has | Ends with |
//! |---|---|---|
//! | `EmptyNode` | Settings and an environment | [`Node::wait_for_cluster`] |
//! | [`JoinedNode`] | A durable identity and a cluster map | [`Node::recover`] |
//! | [`RunningNode`] | Replicas, workers and services | The process |

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use tailwater_placement::{ClusterDescriptor, ClusterMap};
use tailwater_types::{ClusterId, ClusterVersion, Priority, SettingOverrides, SettingValues};
use tokio::sync::Notify;

use crate::bootstrap::EmptyNode;
use crate::cluster::{CachedMap, load_saved_map};
use crate::identity::Identity;
use crate::local_node::LocalNode;
use crate::{
    AddressBook, Budgets, Environment, InitError, JoinedNode, Mailboxes, NodeConfig, NodeError, NodeParts,
    RunningNode, StopClaim, VersionGate, WorkerLayout,
};

#[derive(Clone)]
pub(crate) enum Phase {
    Empty(EmptyNode),
    Joined(Arc<JoinedNode>),
    Running(Arc<JoinedNode>, Arc<RunningNode>),
}

/// One node in any phase. It passes the requests of peers and operators to its current phase.
pub struct Node {
    pub(crate) local: Arc<LocalNode>,
    phase: Mutex<Phase>,
    /// Held while the identity file is first written.
    identity_lock: Mutex<()>,
    /// Notified when the node leaves [`Phase::Empty`].
    joined: Notify,
}

impl Node {
    /// Reads the identity of the data directory. Blocks on disk.
    pub fn open(config: NodeConfig, environment: Environment) -> Result<Arc<Self>, NodeError> {
        let versions = VersionGate::load(&*environment.disk, config.tuning.supported_versions)?;
        let (node_id, identity) = (config.node_id, Identity::load(&*environment.disk)?);
        let local = Arc::new(LocalNode::new(config, environment, versions));
        let phase = match identity {
            Some(Identity { node_id: saved_node_id, .. }) if saved_node_id != node_id => {
                return Err(NodeError::WrongNode { saved_node_id, node_id });
            }
            Some(identity) => {
                local.versions.save_version(&*local.environment.disk, ClusterVersion::FIRST_GATED)?;
                local.admission_version.get_or_init(|| identity.admission_version);
                let map = load_saved_map(&*local.environment.disk, &identity.descriptor);
                Phase::Joined(JoinedNode::new(&local, identity, map))
            }
            None => Phase::Empty(EmptyNode::open(&local)?),
        };
        Ok(Arc::new(Self {
            local,
            phase: Mutex::new(phase),
            identity_lock: Mutex::new(()),
            joined: Notify::new(),
        }))
    }

    /// Waits until this node belongs to a cluster. An empty node polls its seeds for one.
    pub async fn wait_for_cluster(self: &Arc<Self>) -> Result<Arc<JoinedNode>, NodeError> {
        loop {
            let phase = self.phase.lock().clone();
            let empty = match phase {
                Phase::Empty(empty) => empty,
                Phase::Joined(joined) | Phase::Running(joined, _) => return Ok(joined),
            };
            let poll_seeds = async {
                let (descriptor, version, map) = empty.find_cluster().await?;
                self.join_cluster(descriptor, version, map).await.map(drop)
            };
            tokio::select! {
                biased;
                () = self.joined.notified() => {}
                result = poll_seeds => result?,
            }
        }
    }

    /// Saves `descriptor` unless this node already has a cluster. Returns the ID of the node's cluster.
    /// Without `map`, the node starts from the bootstrap map.
    pub(crate) async fn join_cluster(
        self: &Arc<Self>,
        descriptor: ClusterDescriptor,
        cluster_version: ClusterVersion,
        map: Option<ClusterMap>,
    ) -> Result<ClusterId, NodeError> {
        descriptor.validate()?;
        let (node, is_initial_voter) = (self.clone(), self.local.is_founder_of(&descriptor).await?);
        // One blocking task saves and publishes, so a cancelled caller cannot separate the two.
        let save_identity = move || {
            let (_guard, local) = (node.identity_lock.lock(), &node.local);
            if let Some(existing) = node.get_descriptor() {
                return Ok(existing.cluster_id);
            }
            let cluster_id = descriptor.cluster_id;
            let node_id = local.config.node_id;
            let member = map.as_ref().and_then(|map| map.members.get(&node_id));
            let admission_version = member.map_or(0, |member| member.admission_version);
            let identity = Identity {
                node_id,
                descriptor,
                needs_bootstrap: is_initial_voter,
                admission_version,
                directory_id: local.environment.run_id.0,
                cluster_version: Some(cluster_version)
                    .filter(|&version| version > ClusterVersion::FIRST_GATED),
            };
            local.versions.save_version(&*local.environment.disk, cluster_version)?;
            identity.save(&*local.environment.disk)?;
            tracing::info!(%cluster_id, is_initial_voter, "joined cluster");
            local.admission_version.get_or_init(|| admission_version);
            let joined = JoinedNode::new(local, identity, map.map(CachedMap::new));
            *node.phase.lock() = Phase::Joined(joined);
            node.joined.notify_one();
            Ok(cluster_id)
        };
        self.local.environment.executor.run(Priority::Checkpoint, save_identity).await
    }

    /// Recovers the replicas of `joined`, the result of [`Self::wait_for_cluster`]. Call it once. Blocks on disk.
    pub fn recover(&self, joined: Arc<JoinedNode>, claim: StopClaim) -> Result<NodeParts, NodeError> {
        let is_current =
            matches!(&*self.phase.lock(), Phase::Joined(current) if Arc::ptr_eq(current, &joined));
        assert!(is_current, "`joined` is not the current phase of node {}", self.local.config.node_id);
        let parts = joined.recover_replicas(claim)?;
        *self.phase.lock() = Phase::Running(joined, parts.node.clone());
        Ok(parts)
    }

    /// Must precede each introduction of an empty node to `cluster init` or `cluster restore`.
    pub(crate) async fn prepare_founding(self: &Arc<Self>) -> std::io::Result<()> {
        let node = self.clone();
        let save_run = move || {
            let _guard = node.identity_lock.lock();
            if node.get_joined().is_none() { node.local.save_founder_run() } else { Ok(()) }
        };
        self.local.environment.executor.run(Priority::Checkpoint, save_run).await
    }

    pub(crate) fn require_empty(&self) -> Result<EmptyNode, InitError> {
        match &*self.phase.lock() {
            Phase::Empty(empty) => Ok(empty.clone()),
            Phase::Joined(joined) | Phase::Running(joined, _) => Err(InitError::AlreadyInitialized {
                node_id: self.local.config.node_id,
                cluster_id: joined.cluster.descriptor.cluster_id,
            }),
        }
    }

    /// Returns `None` while the node is empty.
    pub(crate) fn get_joined(&self) -> Option<Arc<JoinedNode>> {
        match &*self.phase.lock() {
            Phase::Empty(_) => None,
            Phase::Joined(joined) | Phase::Running(joined, _) => Some(joined.clone()),
        }
    }

    /// Returns `None` before recovery.
    pub(crate) fn get_running(&self) -> Option<Arc<RunningNode>> {
        match &*self.phase.lock() {
            Phase::Empty(_) | Phase::Joined(_) => None,
            Phase::Running(_, running) => Some(running.clone()),
        }
    }

    /// Returns the node's settings.
    pub fn get_config(&self) -> &NodeConfig {
        &self.local.config
    }

    /// See [`Mailboxes::get_layout`].
    pub fn get_layout(&self) -> WorkerLayout {
        self.local.get_layout()
    }

    /// Returns the division of the memory budget for [`Self::get_layout`].
    pub fn get_budgets(&self) -> Budgets {
        self.local.get_budgets()
    }

    /// Returns the values of `cluster set` in the node's cluster map.
    pub fn get_cluster_settings(&self) -> SettingValues {
        self.get_joined().map(|joined| joined.cluster.get_map().settings.clone()).unwrap_or_default()
    }

    /// Returns a view of those values that follows their changes.
    pub fn get_setting_overrides(&self) -> &SettingOverrides {
        &self.local.overrides
    }

    /// Returns the node's cluster, or `None` while the node is empty.
    pub fn get_descriptor(&self) -> Option<Arc<ClusterDescriptor>> {
        Some(self.get_joined()?.cluster.descriptor.clone())
    }

    /// Returns why this node does not continue its start, if an operator can end that.
    pub fn find_start_obstacle(&self) -> Option<String> {
        self.local.start_obstacle.lock().clone()
    }

    /// Returns the workers' input queues, for the transport.
    pub fn get_mailboxes(&self) -> &Mailboxes {
        &self.local.workers.mailboxes
    }

    /// Returns the other nodes' addresses, for the transport.
    pub fn get_addresses(&self) -> &AddressBook {
        &self.local.addresses
    }

    /// Returns the node's cluster version, and the versions that it accepts from peers.
    pub fn get_version_gate(&self) -> &Arc<VersionGate> {
        &self.local.versions
    }

    /// While `is_low`, the shards keep fewer log entries and unsaved changes, and refuse appends sooner.
    pub fn set_memory_low(&self, is_low: bool) {
        self.local.is_memory_low.store(is_low, Ordering::Relaxed);
    }
}
