//! What every phase and service of a node builds on.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use serde::de::DeserializeOwned;
use tailwater_placement::{ClusterDescriptor, MapVersion, NodeDescriptor};
use tailwater_replication::EpochGate;
use tailwater_tiering::MonitoredStore;
use tailwater_types::{
    ClusterId, ClusterSetting, ClusterVersion, LoadSample, NodeId, Priority, SettingOverrides, SettingValues,
    UnixMillis,
};
use tokio::time::Instant;

use crate::control::{CALL_TIMEOUT, ControlRequest, Introduction, send_request};
use crate::worker_client::Workers;
use crate::{AddressBook, Budgets, Environment, Mailboxes, NodeConfig, NodeError, VersionGate, WorkerLayout};

const MAX_CONCURRENT_CALLS: usize = 128;

/// The settings of this process, and its access to the disk, the bucket, its workers and other nodes.
pub(crate) struct LocalNode {
    pub config: NodeConfig,
    pub environment: Environment,
    /// Wraps the host's client, and replaces it in `environment`.
    pub monitored_store: MonitoredStore,
    pub start_time: Instant,
    pub workers: Workers,
    pub addresses: AddressBook,
    pub versions: Arc<VersionGate>,
    /// See [`crate::Node::set_memory_low`].
    pub is_memory_low: AtomicBool,
    /// That of the identity file, once there is one.
    pub admission_version: OnceLock<MapVersion>,
    /// Those of the current cluster map. They take precedence over `config`.
    pub overrides: SettingOverrides,
    pub epoch_gate: EpochGate,
    pub sample_load: OnceLock<SampleLoad>,
    /// See [`crate::legacy_stop_time`].
    pub legacy_stop_time: OnceLock<UnixMillis>,
    /// Why this node does not continue its start, if an operator can end that.
    pub start_obstacle: Mutex<Option<String>>,
    random: Mutex<StdRng>,
}

impl LocalNode {
    pub fn new(config: NodeConfig, mut environment: Environment, versions: VersionGate) -> Self {
        let monitored_store = MonitoredStore::new(environment.object_store);
        environment.object_store = Arc::new(monitored_store.clone());
        Self {
            monitored_store,
            start_time: Instant::now(),
            workers: Workers { mailboxes: Mailboxes::new(config.worker_count) },
            addresses: AddressBook::default(),
            versions: Arc::new(versions),
            is_memory_low: AtomicBool::new(false),
            admission_version: OnceLock::new(),
            overrides: SettingOverrides::default(),
            sample_load: OnceLock::new(),
            legacy_stop_time: OnceLock::new(),
            start_obstacle: Mutex::default(),
            epoch_gate: EpochGate::default(),
            random: Mutex::new(StdRng::seed_from_u64(environment.seed)),
            config,
            environment,
        }
    }

    /// Fixes the roles of the workers. Call it once, when `addresses` has the members of the first cluster map.
    pub fn select_layout(&self) {
        let NodeConfig { worker_count, shard_count, .. } = self.config;
        let layout = WorkerLayout::select(worker_count, shard_count, self.addresses.count_nodes());
        self.workers.mailboxes.set_shard_count(layout.shard_count);
    }

    pub fn get_layout(&self) -> WorkerLayout {
        self.workers.mailboxes.get_layout()
    }

    pub fn get_budgets(&self) -> Budgets {
        self.config.divide_memory_budget(self.get_layout())
    }

    /// Like configured waits, overridden ones are limited by the erasure deadline.
    pub fn adopt_settings(&self, values: &SettingValues) {
        let limit_wait =
            |time_ms| self.config.lifecycle.limit_wait(Duration::from_millis(time_ms)).as_millis() as u64;
        for setting in ClusterSetting::ALL {
            let value = setting.find_value(values);
            let is_retention = setting == ClusterSetting::HotRetention;
            self.overrides.set_value(setting, if is_retention { value.map(limit_wait) } else { value });
        }
    }

    /// Saves `version`, which the metadata group has committed, unless this node has a later one.
    pub async fn raise_cluster_version(&self, version: ClusterVersion) -> Result<(), NodeError> {
        if version <= self.versions.get_cluster_version() {
            return Ok(());
        }
        let (gate, disk) = (self.versions.clone(), self.environment.disk.clone());
        self.environment.executor.run(Priority::Checkpoint, move || gate.save_version(&*disk, version)).await
    }

    pub fn get_hot_budget_bytes(&self) -> u64 {
        self.overrides.get_bytes(ClusterSetting::HotBudget, self.config.hot_budget_bytes)
    }

    pub fn get_flush_interval(&self) -> Duration {
        self.overrides.get_duration(ClusterSetting::FlushInterval, self.config.flush_interval)
    }

    pub fn get_wall_time(&self) -> UnixMillis {
        (self.environment.wall_clock)()
    }

    /// Returns a number from 0 to 1.
    pub fn generate_random_fraction(&self) -> f64 {
        self.generate_random_number() as f64 / u64::MAX as f64
    }

    pub fn generate_random_number(&self) -> u64 {
        self.random.lock().next_u64()
    }

    pub fn is_initial_voter_of(&self, descriptor: &ClusterDescriptor) -> bool {
        descriptor.find_node(self.config.node_id).is_some_and(|node| node.run_id == self.environment.run_id)
    }

    pub fn get_admission_version(&self) -> MapVersion {
        self.admission_version.get().copied().unwrap_or_default()
    }

    /// `cluster_id` is absent while the node is empty.
    pub fn build_introduction(&self, cluster_id: Option<ClusterId>) -> Introduction {
        let node = NodeDescriptor {
            id: self.config.node_id,
            run_id: self.environment.run_id,
            zone: self.config.zone.clone(),
            address: self.config.address.clone(),
        };
        Introduction { node, cluster_id, admission_version: self.get_admission_version() }
    }

    pub async fn call_node<T: DeserializeOwned>(
        &self,
        address: &str,
        request: &ControlRequest,
    ) -> io::Result<T> {
        send_request(
            &*self.environment.control_transport,
            self.versions.get_accepted_range(),
            address,
            request,
        )
        .await
    }

    /// See [`ControlTransport::resolve_address`].
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<String>> {
        tokio::time::timeout(CALL_TIMEOUT, self.environment.control_transport.resolve_address(address))
            .await?
    }

    /// Like [`Self::call_nodes`], at the current addresses of `nodes`.
    pub async fn call_members<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        request: &ControlRequest,
    ) -> Vec<io::Result<T>> {
        let addresses: Vec<_> =
            nodes.iter().map(|&node| self.addresses.find_address(node).unwrap_or_default()).collect();
        self.call_nodes(&addresses, request).await
    }

    /// Calls several nodes concurrently, and returns the results in the order of `addresses`.
    pub async fn call_nodes<T: DeserializeOwned>(
        &self,
        addresses: &[String],
        request: &ControlRequest,
    ) -> Vec<io::Result<T>> {
        let results: BTreeMap<_, _> = self.stream_calls(addresses, request).collect().await;
        results.into_values().collect()
    }

    /// Like [`Self::call_nodes`], but yields each result when it arrives, with its index in `addresses`.
    pub fn stream_calls<T: DeserializeOwned>(
        &self,
        addresses: &[String],
        request: &ControlRequest,
    ) -> impl Stream<Item = (usize, io::Result<T>)> {
        let calls = stream::iter(0..addresses.len())
            .map(move |index| async move { (index, self.call_node(&addresses[index], request).await) });
        calls.buffer_unordered(MAX_CONCURRENT_CALLS)
    }
}

/// Samples the traffic of the host's gateways.
pub type SampleLoad = Box<dyn Fn() -> BoxFuture<'static, LoadSample> + Send + Sync>;
