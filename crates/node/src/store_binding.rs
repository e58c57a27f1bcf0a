//! Keeps a node from using another object store than the rest of its cluster.
//!
//! No other node could read its uploads. So only an operator's command creates the catalog object, and in each
//! run a node changes nothing in the store until it has read that object.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tailwater_storage::FileFormat;
use tailwater_tiering::{BranchId, OwnerHeartbeat, find_catalog, find_last_heartbeat, has_branch};
use tailwater_types::Priority;
use tokio::time::sleep;

use crate::NodeError;
use crate::cluster::ClusterView;
use crate::local_node::LocalNode;

/// Holds the URL and the configured endpoint at which a start last found the catalog.
const PATH: &str = "object-store";
const FORMAT: FileFormat = FileFormat { magic: *b"TWOS", version: 1, corruption_message: "it is damaged" };
/// Holds the URL and the effective endpoint of the last run, whether or not that has reached the store.
const LAST_ADDRESS_PATH: &str = "last-address";
const LAST_ADDRESS_FORMAT: FileFormat = FileFormat { magic: *b"TWLA", ..FORMAT };
/// Holds the last announced heartbeat, which an outdated copy of the bucket lacks.
const HEARTBEAT_PATH: &str = "last-heartbeat";
const HEARTBEAT_FORMAT: FileFormat = FileFormat { magic: *b"TWLH", ..FORMAT };
/// Holds the branch of that heartbeat, which the bucket of another copy of the cluster lacks.
const BRANCH_PATH: &str = "last-branch";
const BRANCH_FORMAT: FileFormat = FileFormat { magic: *b"TWLB", ..FORMAT };
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A URL and an endpoint.
type StoreAddress = (String, Option<String>);

/// Knows whether the configured object store is the cluster's.
pub(crate) struct StoreBinding {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    is_catalog_verified: AtomicBool,
    /// The content of [`HEARTBEAT_PATH`].
    saved_heartbeat: Mutex<Option<OwnerHeartbeat>>,
    /// What this run has written to [`BRANCH_PATH`].
    saved_branch_id: Mutex<Option<BranchId>>,
}

impl StoreBinding {
    pub(crate) fn new(node: &Arc<LocalNode>, cluster: &Arc<ClusterView>) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            is_catalog_verified: AtomicBool::new(false),
            saved_heartbeat: Mutex::default(),
            saved_branch_id: Mutex::default(),
        }
    }

    /// Returns whether this run has read the cluster's catalog, and has not found it missing since.
    pub(crate) fn is_catalog_verified(&self) -> bool {
        self.is_catalog_verified.load(Ordering::Relaxed)
    }

    /// Returns [`Self::is_catalog_verified`], after one attempt to read the catalog if that is false.
    pub(crate) async fn verify_catalog(&self, timeout: Duration) -> bool {
        self.is_catalog_verified() || self.read_catalog(timeout).await == Some(true)
    }

    /// Returns whether the store has the cluster's catalog, or `None` if the request fails.
    pub(crate) async fn read_catalog(&self, timeout: Duration) -> Option<bool> {
        let cluster_id = self.cluster.descriptor.cluster_id;
        let is_found = find_catalog(&*self.node.environment.object_store, cluster_id, timeout).await?;
        self.is_catalog_verified.store(is_found, Ordering::Relaxed);
        Some(is_found)
    }

    /// If the last run had the same address, and a start has found the catalog there, no request is sent.
    pub(crate) async fn wait_for_cluster_store(
        &self,
        url: &str,
        endpoint: Option<&str>,
        effective_endpoint: Option<&str>,
    ) -> Result<(), NodeError> {
        *self.saved_heartbeat.lock() = self.load_file(HEARTBEAT_PATH, HEARTBEAT_FORMAT).await;
        let [address, effective_address] =
            [endpoint, effective_endpoint].map(|endpoint| (url.to_owned(), endpoint.map(str::to_owned)));
        let verified_address: Option<StoreAddress> = self.load_file(PATH, FORMAT).await;
        let last_address: Option<StoreAddress> = self.load_file(LAST_ADDRESS_PATH, LAST_ADDRESS_FORMAT).await;
        let previous_address = (verified_address.as_ref().filter(|saved| **saved != address))
            .or(last_address.as_ref().filter(|saved| **saved != effective_address));
        if verified_address.is_none() || previous_address.is_some() {
            tokio::select! {
                biased;
                () = self.wait_for_catalog(url, previous_address) => {}
                // The store may be right, and the data directory wrong.
                Err(error) = self.cluster.introduce_to_seeds() => return Err(error),
            }
            if self.is_catalog_verified() {
                if let Some(heartbeat) = self.get_saved_heartbeat() {
                    self.wait_for_heartbeat(url, heartbeat).await;
                    if previous_address.is_some() {
                        self.wait_for_saved_branch(url).await;
                    }
                }
                self.save_address(PATH, FORMAT.encode(&address)).await?;
            }
        }
        if last_address.as_ref() == Some(&effective_address) {
            return Ok(());
        }
        match self.save_address(LAST_ADDRESS_PATH, LAST_ADDRESS_FORMAT.encode(&effective_address)).await {
            // A directory of an earlier release must start on a full disk. An outdated file would hide the next change.
            Err(error) if last_address.is_none() => {
                tracing::warn!(%error, "cannot save the file `{LAST_ADDRESS_PATH}`");
                Ok(())
            }
            result => result,
        }
    }

    /// Returns `None` if the file at `path` is absent, unreadable or damaged.
    async fn load_file<T: DeserializeOwned>(&self, path: &'static str, format: FileFormat) -> Option<T> {
        let disk = self.node.environment.disk.clone();
        let content =
            self.node.environment.executor.run(Priority::Checkpoint, move || disk.read_file(path)).await;
        format.decode(&content.ok()??).ok()
    }

    async fn save_address(&self, path: &'static str, content: Vec<u8>) -> Result<(), NodeError> {
        let disk = self.node.environment.disk.clone();
        let save_file = move || disk.replace_file(path, &content);
        let result = self.node.environment.executor.run(Priority::Checkpoint, save_file).await;
        result.map_err(NodeError::wrap_io_error("save the address of the object store"))
    }

    /// Returns the last heartbeat that a coordinator has announced to this data directory. The bucket has it or a
    /// later one, unless it is rolled back.
    pub(crate) fn get_saved_heartbeat(&self) -> Option<OwnerHeartbeat> {
        *self.saved_heartbeat.lock()
    }

    /// Records that the cluster's bucket has `heartbeat`.
    pub(crate) async fn save_heartbeat(&self, heartbeat: OwnerHeartbeat) {
        *self.saved_heartbeat.lock() = Some(heartbeat);
        let (disk, content) = (self.node.environment.disk.clone(), HEARTBEAT_FORMAT.encode(&heartbeat));
        let save_file = move || disk.replace_file(HEARTBEAT_PATH, &content);
        if let Err(error) = self.node.environment.executor.run(Priority::Background, save_file).await {
            tracing::warn!(%error, "cannot save the file `{HEARTBEAT_PATH}`");
        }
    }

    /// Records that this directory has run in `branch_id`.
    pub(crate) async fn save_branch(&self, branch_id: BranchId) {
        if *self.saved_branch_id.lock() == Some(branch_id) {
            return;
        }
        let (disk, content) = (self.node.environment.disk.clone(), BRANCH_FORMAT.encode(&branch_id));
        let save_file = move || disk.replace_file(BRANCH_PATH, &content);
        match self.node.environment.executor.run(Priority::Background, save_file).await {
            Ok(()) => *self.saved_branch_id.lock() = Some(branch_id),
            Err(error) => tracing::warn!(%error, "cannot save the file `{BRANCH_PATH}`"),
        }
    }

    /// Waits while the store continues another history than this directory's, as if either is from a drill.
    /// Raft would mix their logs.
    async fn wait_for_saved_branch(&self, url: &str) {
        let Some(branch_id) = self.load_file(BRANCH_PATH, BRANCH_FORMAT).await else { return };
        let (store, cluster_id) = (&self.node.environment.object_store, self.cluster.descriptor.cluster_id);
        loop {
            match has_branch(store.clone(), cluster_id, branch_id).await {
                Ok(true) => return,
                Ok(false) => tracing::error!(
                    url,
                    "not starting: this data directory and this bucket have run in different copies of the cluster, \
                     as in a drill; check object_store.*. If the directory is the drill's, start this node on an empty \
                     one. To use it all the same, remove the file `{BRANCH_PATH}` and restart"
                ),
                Err(error) => tracing::warn!(url, %error, "not starting: cannot read {cluster_id}/owners/"),
            }
            sleep(MAX_POLL_INTERVAL).await;
        }
    }

    /// Waits until the store has `heartbeat` or a later one.
    async fn wait_for_heartbeat(&self, url: &str, heartbeat: OwnerHeartbeat) {
        let (store, cluster_id) = (&self.node.environment.object_store, self.cluster.descriptor.cluster_id);
        loop {
            match find_last_heartbeat(store.clone(), cluster_id).await {
                Ok(last_heartbeat) if last_heartbeat >= Some(heartbeat) => return,
                Ok(_) => tracing::error!(
                    url,
                    "not starting: this is an outdated copy of the bucket; copy {cluster_id}/ again. If the \
                     original is lost, remove the file `{HEARTBEAT_PATH}` and restart"
                ),
                Err(error) => tracing::warn!(url, %error, "not starting: cannot list {cluster_id}/owners/"),
            }
            sleep(MAX_POLL_INTERVAL).await;
        }
    }

    /// An unreachable store ends the wait only without a `previous_address`, so that an outage delays no repair with an empty
    /// disk. After a change of the URL or the endpoint, the directory or the bucket may be a drill's.
    async fn wait_for_catalog(&self, url: &str, previous_address: Option<&StoreAddress>) {
        let cluster_id = self.cluster.descriptor.cluster_id;
        let mut poll_interval = MIN_POLL_INTERVAL;
        loop {
            let is_found = self.read_catalog(REQUEST_TIMEOUT).await;
            if is_found.unwrap_or(previous_address.is_none()) {
                return;
            }
            if poll_interval == MAX_POLL_INTERVAL {
                tracing::error!(
                    url,
                    saved_url = previous_address.map(|(saved_url, _)| saved_url),
                    "not starting: cannot find {cluster_id}/cluster.json; use the cluster's object_store.* settings"
                );
            }
            sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
    }
}
