//! Compares manifests with the bucket, before a command discards a later state of the cluster.
//!
//! That state may have merged the objects to which an older disk refers. Only `cluster restore` can then
//! read their bytes.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tailwater_tiering::{ManifestPage, Ownership, TieringContext, format_object_path, retry_with_limit};
use tailwater_types::{ClusterId, GroupId, NodeId, ObjectDescriptor, SegmentId};

use crate::Node;
use crate::control::ControlRequest;
use crate::local_node::LocalNode;

const MAX_CONCURRENT_GROUPS: usize = 32;

/// Why the bucket was not claimed. Nothing was changed.
#[derive(Debug, thiserror::Error)]
pub enum BucketClaimError {
    /// The claim would leave bytes unreadable.
    #[error(
        "nothing was changed: {group_count} groups refer to objects that the bucket lacks, such as {path}. If \
         another copy of the cluster has merged or erased them, start that copy, or stop these nodes and run \
         `tailwater cluster restore` on empty ones. --accept-loss claims the bucket and loses their bytes"
    )]
    MissingObjects {
        /// The groups with a missing object.
        group_count: usize,
        /// One of the objects.
        path: String,
    },
    /// A group or the bucket did not answer. Retry.
    #[error("cannot check that the bucket has the cluster's objects: {0}")]
    Unchecked(String),
    /// The node is starting, or no coordinator has acknowledged the claim. Retry.
    #[error("the metadata group has no leader that answers this node")]
    NoCoordinator,
}

/// Answered with an `Option<ManifestPage>`, which only that node of that cluster fills.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ManifestRequest {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub group: GroupId,
    pub first_segment: SegmentId,
}

/// Reads manifests from any node, and lists this node's bucket.
pub(crate) struct ManifestCheck<'a> {
    pub node: &'a LocalNode,
    pub cluster_id: ClusterId,
    pub tiering: &'a TieringContext,
}

impl ManifestCheck<'_> {
    /// Returns the path of a missing object for each group that has one. Each of `groups` names the nodes whose
    /// latest manifest counts.
    pub async fn find_missing_objects(
        &self,
        groups: Vec<(GroupId, Vec<NodeId>)>,
    ) -> Result<BTreeMap<GroupId, String>, String> {
        let checks: Vec<_> = groups
            .iter()
            .map(|(group, nodes)| retry_with_limit(|| self.check_group(*group, nodes)))
            .collect();
        let results: Vec<_> =
            stream::iter(checks).buffer_unordered(MAX_CONCURRENT_GROUPS).try_collect().await?;
        Ok(results.into_iter().flatten().collect())
    }

    /// Returns a group whose replica on the given node has not finished its restore.
    pub async fn find_unrestored_replica(
        &self,
        replicas: Vec<(GroupId, NodeId)>,
    ) -> Result<Option<(GroupId, NodeId)>, String> {
        for (group, node) in replicas {
            let page = self.fetch_page(node, group, SegmentId(u64::MAX)).await;
            if !page.ok_or_else(|| format!("node {node} did not return group {group}"))?.is_restored {
                return Ok(Some((group, node)));
            }
        }
        Ok(None)
    }

    async fn check_group(
        &self,
        group: GroupId,
        nodes: &[NodeId],
    ) -> Result<Option<(GroupId, String)>, String> {
        let manifest = self.fetch_manifest(group, nodes).await?;
        let result = self.tiering.find_missing_object(group, &manifest).await;
        let Some(object) = result.map_err(|error| error.to_string())? else { return Ok(None) };
        // The group may have replaced and deleted `object` since `manifest` was read. The caller retries an error.
        if !self.fetch_manifest(group, nodes).await?.contains(&object) {
            return Err(format!("the manifest of group {group} changed during the check"));
        }
        Ok(Some((group, format_object_path(self.cluster_id, group, object.key).to_string())))
    }

    async fn fetch_manifest(
        &self,
        group: GroupId,
        nodes: &[NodeId],
    ) -> Result<Vec<ObjectDescriptor>, String> {
        let (mut manifest, mut next_segment) = (Vec::new(), Some(SegmentId(0)));
        while let Some(first_segment) = next_segment {
            let requests: Vec<_> =
                nodes.iter().map(|&node| self.fetch_page(node, group, first_segment)).collect();
            let page = (join_all(requests).await.into_iter().flatten().max_by_key(|page| page.version))
                .ok_or_else(|| format!("no replica of group {group} returned its manifest"))?;
            manifest.extend(page.objects);
            next_segment = page.next_segment;
        }
        Ok(manifest)
    }

    async fn fetch_page(
        &self,
        node_id: NodeId,
        group: GroupId,
        first_segment: SegmentId,
    ) -> Option<ManifestPage> {
        if node_id == self.node.config.node_id {
            return self.tiering.read_manifest_page(group, first_segment).await;
        }
        let request = ManifestRequest { cluster_id: self.cluster_id, node_id, group, first_segment };
        let address = self.node.addresses.find_address(node_id)?;
        self.node.call_node(&address, &ControlRequest::ReadManifest(request)).await.ok()?
    }
}

impl Node {
    /// Like [`Self::claim_bucket`], but only if the bucket has every object to which the groups refer.
    pub async fn claim_intact_bucket(&self) -> Result<(), BucketClaimError> {
        let running = self.get_running().ok_or(BucketClaimError::NoCoordinator)?;
        let (cluster_id, map) = (running.cluster.descriptor.cluster_id, running.cluster.get_map());
        let groups = map.iter_groups().map(|(group, placement)| (group, placement.voters.to_vec())).collect();
        let check = ManifestCheck { node: &running.node, cluster_id, tiering: &running.shared.tiering };
        // Another copy that runs during the check can merge the objects of a group that has passed it.
        let earlier_heartbeats = running.ownership_service.list_heartbeats().await?;
        // A merge writes no heartbeat, and the owner may stop before the coordinator probes it.
        if self.get_bucket_ownership() == Some(Ownership::Superseded) {
            running.ownership_service.probe_owner(&earlier_heartbeats).await?;
        }
        let paths = check.find_missing_objects(groups).await.map_err(BucketClaimError::Unchecked)?;
        if let Some(path) = paths.values().next() {
            return Err(BucketClaimError::MissingObjects { group_count: paths.len(), path: path.clone() });
        }
        running.ownership_service.claim_bucket(Some(earlier_heartbeats)).await
    }
}
