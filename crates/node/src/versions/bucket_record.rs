//! The empty objects `<cluster ID>/cluster-versions/<version>-<attempt>`.
//!
//! A restore copies objects without rewriting them, so the new cluster needs at least the version of its source.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tailwater_tiering::{CatalogError, find_catalog};
use tailwater_types::{ClusterId, ClusterVersion};
use tokio::time::timeout;

use crate::local_node::LocalNode;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

fn build_prefix(cluster_id: ClusterId) -> Path {
    Path::from(format!("{cluster_id}/cluster-versions"))
}

async fn await_store<T>(request: impl Future<Output = object_store::Result<T>>) -> Result<T, CatalogError> {
    let result = timeout(REQUEST_TIMEOUT, request).await;
    let result =
        result.map_err(|_| CatalogError::Unavailable(format!("no answer within {REQUEST_TIMEOUT:?}")))?;
    result.map_err(|error| CatalogError::Unavailable(error.to_string()))
}

impl LocalNode {
    /// Must precede the first object in a format of `version`. The first gated version needs no record.
    pub(crate) async fn publish_version(
        &self,
        cluster_id: ClusterId,
        version: ClusterVersion,
    ) -> Result<(), CatalogError> {
        if version <= ClusterVersion::FIRST_GATED {
            return Ok(());
        }
        let store = &*self.environment.object_store;
        let path = build_prefix(cluster_id).join(format!("{version}-{:016x}", self.generate_random_number()));
        match find_catalog(store, cluster_id, REQUEST_TIMEOUT).await {
            Some(true) => await_store(store.put(&path, Vec::new().into())).await.map(drop),
            Some(false) => Err(CatalogError::Refused(format!(
                "the bucket of node {} has no {cluster_id}/cluster.json",
                self.config.node_id
            ))),
            None => Err(CatalogError::Unavailable(format!("cannot read {cluster_id}/cluster.json"))),
        }
    }

    pub(crate) async fn find_published_version(
        &self,
        cluster_id: ClusterId,
    ) -> Result<Option<ClusterVersion>, CatalogError> {
        let listing = self.environment.object_store.list(Some(&build_prefix(cluster_id)));
        let objects: Vec<_> = await_store(listing.try_collect()).await?;
        Ok(objects
            .iter()
            .filter_map(|object| object.location.filename()?.split_once('-')?.0.parse().ok())
            .max()
            .map(ClusterVersion))
    }
}
