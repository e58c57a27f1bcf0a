//! The object `<cluster ID>/cluster.json`, which tells a restore how to read a cluster's prefix.
//!
//! Only `cluster init` and `cluster restore` create it, so it also identifies the cluster's bucket.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use tailwater_types::{ClusterId, PartitionDelimiter, Partitioning, RestoreSource, codec};

use crate::BranchId;
use crate::bucket::{Bucket, RequestError, retry_with_limit, send_request};
use crate::history::{load_branch, select_branch};

const FORMAT_VERSION: u32 = 4;
/// The first version with a checksum.
const RELEASE_0_2_VERSION: u32 = 3;
/// Has no `source_branch`, and its cluster may never have written a heartbeat.
const RELEASE_0_1_VERSION: u32 = 1;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A response can be corrupt although the object is intact.
const MAX_READ_COUNT: u32 = 4;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CatalogEntry {
    version: u32,
    group_count: u32,
    /// The epochs whose stream IDs were used by the clusters that this one was restored from.
    inherited_epoch_count: u32,
    /// The hexadecimal [`RestoreSelection::branch_id`].
    #[serde(skip_serializing_if = "Option::is_none")]
    source_branch: Option<String>,
    /// Absent before version 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    partition_delimiter: Option<PartitionDelimiter>,
    /// [`Self::compute_checksum`]. Absent before version 3.
    checksum: Option<u32>,
}

impl CatalogEntry {
    fn compute_checksum(&self) -> u32 {
        let Self { version, group_count, inherited_epoch_count, source_branch, .. } = self;
        let mut content = codec::encode(&(version, group_count, inherited_epoch_count, source_branch));
        content.extend(self.partition_delimiter.iter().flat_map(codec::encode));
        codec::compute_checksum(&content)
    }

    fn get_partitioning(&self) -> Partitioning {
        Partitioning { group_count: self.group_count, delimiter: self.partition_delimiter }
    }
}

/// The operator's arguments to a restore.
#[derive(Debug, Clone, Copy, Default)]
pub struct RestoreOptions {
    /// The default is the bucket's only cluster.
    pub cluster_id: Option<ClusterId>,
    /// The default is the cluster's only branch that is neither replaced nor discarded.
    pub branch_id: Option<BranchId>,
    /// Whether to restore without missing objects.
    pub accepts_loss: bool,
}

/// What a new cluster restores.
#[derive(Debug, Clone, Copy)]
pub struct RestoreSelection {
    /// The lost cluster.
    pub source: RestoreSource,
    /// How it assigns names to groups.
    pub partitioning: Partitioning,
    /// Absent if the operator has accepted that the heartbeats are lost.
    pub branch_id: Option<BranchId>,
}

/// Why a catalog cannot be created, or a bucket has no cluster to restore.
#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    /// The object store did not answer. Retry.
    #[error("cannot use the object store: {0}")]
    Unavailable(String),
    /// The object store refused the credentials, has no such bucket, or differs between the nodes.
    #[error("cannot use the object store; check the object_store.* settings: {0}")]
    Refused(String),
    /// The bucket does not have the requested cluster, or has several and none was named.
    #[error("{cause}; the bucket has the cluster IDs [{}]", .cluster_ids.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "))]
    Selection {
        /// What is wrong.
        cause: &'static str,
        /// The clusters in the bucket.
        cluster_ids: Vec<ClusterId>,
    },
    /// The bucket does not have the requested branch, or has several and none was named.
    #[error("{cause}; choose the one to restore with --branch: {}", .branches.join(", "))]
    BranchSelection {
        /// What is wrong.
        cause: &'static str,
        /// Each branch's ID and state.
        branches: Vec<String>,
    },
    /// The cluster has written heartbeats, but none is listed.
    #[error(
        "the heartbeat in {0}/owners/ is missing; --accept-loss restores without it, and then notices neither a \
         group's missing last objects nor the objects of another copy of the cluster"
    )]
    MissingHeartbeat(ClusterId),
    /// The cluster was created by a restore, and its last heartbeat does not show that all groups finished it.
    #[error(
        "the restore that created the cluster {cluster_id} is not known to have finished in {group_count} groups; \
         restore from its source with --from, or use --accept-loss, which loses what those groups had not copied \
         and can bring deleted streams back"
    )]
    UnfinishedRestore {
        /// The cluster that was to be restored.
        cluster_id: ClusterId,
        /// Its groups that have never been available.
        group_count: usize,
    },
    /// Stream IDs have no room for another epoch.
    #[error("the source, or another restored cluster in the bucket, has used the last epoch")]
    EpochsExhausted,
    /// The catalog or a heartbeat is missing, corrupt or of an unknown version.
    #[error("cannot use {path}: {cause}")]
    Invalid {
        /// The object.
        path: Path,
        /// What is wrong.
        cause: String,
    },
}

impl From<RequestError> for CatalogError {
    fn from(error: RequestError) -> Self {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        match error {
            RequestError::Store(NotFound { .. } | PermissionDenied { .. } | Unauthenticated { .. }) => {
                Self::Refused(error.to_string())
            }
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

pub(crate) fn build_catalog_path(cluster_id: ClusterId) -> Path {
    Path::from(format!("{cluster_id}/cluster.json"))
}

/// Writes the catalog object and reads it back.
pub async fn create_catalog(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
    partitioning: Partitioning,
    selection: Option<RestoreSelection>,
) -> Result<(), CatalogError> {
    let mut entry = CatalogEntry {
        version: FORMAT_VERSION,
        group_count: partitioning.group_count,
        partition_delimiter: partitioning.delimiter,
        inherited_epoch_count: selection.map_or(0, |selection| selection.source.count_used_epochs()),
        source_branch: selection.and_then(|selection| Some(selection.branch_id?.to_string())),
        checksum: None,
    };
    entry.checksum = Some(entry.compute_checksum());
    let bytes = Bytes::from(serde_json::to_vec(&entry).expect("the entry has no map"));
    let path = build_catalog_path(cluster_id);
    let requests = async {
        store.put(&path, bytes.clone().into()).await?;
        store.get(&path).await?.bytes().await
    };
    if send_request(REQUEST_TIMEOUT, requests).await? != bytes {
        return Err(CatalogError::Unavailable(format!("{path} was read back with other content")));
    }
    Ok(())
}

/// Deletes the catalog object of a cluster that was not created. Only logs a failure.
pub async fn delete_catalog(store: &dyn ObjectStore, cluster_id: ClusterId) {
    let path = build_catalog_path(cluster_id);
    if let Err(error) = send_request(REQUEST_TIMEOUT, store.delete(&path)).await {
        tracing::warn!(%path, %error, "cannot delete an unused catalog");
    }
}

/// Returns whether `store` has the catalog object of `cluster_id`, or `None` if the request fails.
pub async fn find_catalog(store: &dyn ObjectStore, cluster_id: ClusterId, timeout: Duration) -> Option<bool> {
    let path = build_catalog_path(cluster_id);
    match send_request(timeout, async { store.get(&path).await?.bytes().await }).await {
        Ok(_) => Some(true),
        Err(error) => error.is_not_found().then_some(false),
    }
}

/// Chooses the cluster and the branch to restore.
pub async fn find_restore_source(
    store: &Arc<dyn ObjectStore>,
    options: RestoreOptions,
) -> Result<RestoreSelection, CatalogError> {
    let mut cluster_ids = list_directories(store, None, |name| name.parse().ok()).await?;
    cluster_ids.sort_unstable();
    let cluster_id = match (options.cluster_id, &cluster_ids[..]) {
        (Some(cluster_id), _) if cluster_ids.contains(&cluster_id) => cluster_id,
        (None, &[cluster_id]) => cluster_id,
        (None, [_, _, ..]) => {
            return Err(CatalogError::Selection { cause: "name the cluster to restore", cluster_ids });
        }
        _ => return Err(CatalogError::Selection { cause: "the cluster was not found", cluster_ids }),
    };
    let catalog = load_catalog(store, cluster_id).await?;
    let CatalogEntry { version, group_count, inherited_epoch_count, .. } = catalog;
    let bucket = Bucket::new(store.clone(), cluster_id, 0);
    let branch_id = select_branch(&bucket, version == RELEASE_0_1_VERSION, options).await?;
    let mut source = RestoreSource { cluster_id, last_epoch: 0, inherited_epoch_count };
    // Release 0.1, whose branch is the default, recorded no progress.
    if let Some(branch_id) = branch_id.filter(|&id| id != BranchId::default()) {
        let branch = load_branch(&bucket, branch_id).await?;
        if inherited_epoch_count > 0
            && !options.accepts_loss
            && let group_count @ 1.. = branch.count_unreported_groups(group_count)
        {
            return Err(CatalogError::UnfinishedRestore { cluster_id, group_count });
        }
        source.last_epoch = branch.get_last_epoch();
    }
    let prefix = Path::from(cluster_id.to_string());
    let parse_number = |name: &str| name.parse::<u32>().ok();
    for epoch in list_directories(store, Some(&prefix), parse_number).await? {
        source.last_epoch = source.last_epoch.max(epoch);
        if version >= RELEASE_0_2_VERSION {
            continue;
        }
        // No checksum protects `group_count`. Each group notices a count that is too high.
        let groups =
            list_directories(store, Some(&prefix.clone().join(epoch.to_string())), parse_number).await?;
        if let Some(group) = groups.into_iter().find(|&group| group >= group_count) {
            let cause = format!("group_count is {group_count}, but group {group} has objects");
            return Err(CatalogError::Invalid { path: build_catalog_path(cluster_id), cause });
        }
    }
    Ok(RestoreSelection { source, partitioning: catalog.get_partitioning(), branch_id })
}

/// Returns each cluster in `store` that a restore has created, with the number of epochs that it has inherited.
/// Omits a cluster whose catalog is missing.
pub async fn list_restored_clusters(store: &dyn ObjectStore) -> Result<Vec<(ClusterId, u32)>, CatalogError> {
    let mut clusters = Vec::new();
    for cluster_id in list_directories(store, None, |name| name.parse().ok()).await? {
        if find_catalog(store, cluster_id, REQUEST_TIMEOUT).await != Some(false)
            && let count @ 1.. =
                retry_with_limit(|| load_catalog(store, cluster_id)).await?.inherited_epoch_count
        {
            clusters.push((cluster_id, count));
        }
    }
    Ok(clusters)
}

pub(crate) async fn load_partitioning(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
) -> Result<Partitioning, CatalogError> {
    Ok(load_catalog(store, cluster_id).await?.get_partitioning())
}

/// Returns the [`RestoreSelection::branch_id`] that `cluster_id` was created with.
pub async fn load_source_branch(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
) -> Result<Option<BranchId>, CatalogError> {
    let Some(text) = load_catalog(store, cluster_id).await?.source_branch else {
        return Ok(None);
    };
    text.parse().map(Some).map_err(|error| CatalogError::Invalid {
        path: build_catalog_path(cluster_id),
        cause: format!("source_branch {text:?}: {error}"),
    })
}

async fn load_catalog(store: &dyn ObjectStore, cluster_id: ClusterId) -> Result<CatalogEntry, CatalogError> {
    let path = build_catalog_path(cluster_id);
    let reject = |cause| CatalogError::Invalid { path: path.clone(), cause };
    let mut attempt = 1;
    loop {
        let bytes = match send_request(REQUEST_TIMEOUT, async { store.get(&path).await?.bytes().await }).await
        {
            Err(error) if error.is_not_found() => return Err(reject(error.to_string())),
            result => result?,
        };
        match decode_catalog(&bytes) {
            Err(_) if attempt < MAX_READ_COUNT => attempt += 1,
            result => return result.map_err(reject),
        }
    }
}

/// Checks the version first, because another version may have other fields.
fn decode_catalog(bytes: &[u8]) -> Result<CatalogEntry, String> {
    let value: serde_json::Value = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
    if !(RELEASE_0_1_VERSION..=FORMAT_VERSION).any(|version| value["version"] == version) {
        return Err(format!("version is {}; expected {FORMAT_VERSION}", value["version"]));
    }
    let entry: CatalogEntry = serde_json::from_value(value).map_err(|error| error.to_string())?;
    if entry.checksum != (entry.version >= RELEASE_0_2_VERSION).then(|| entry.compute_checksum()) {
        return Err("its checksum does not match its content".into());
    }
    Ok(entry)
}

async fn list_directories<T>(
    store: &dyn ObjectStore,
    prefix: Option<&Path>,
    parse_name: impl Fn(&str) -> Option<T>,
) -> Result<Vec<T>, RequestError> {
    let listing = send_request(REQUEST_TIMEOUT, store.list_with_delimiter(prefix)).await?;
    Ok(listing.common_prefixes.iter().filter_map(|path| parse_name(path.filename()?)).collect())
}
