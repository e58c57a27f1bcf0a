//! Compares manifests with the bucket, before a command discards a later state of the cluster.
//!
//! That state may have merged the objects to which an older disk refers. Only `cluster restore` can then
//! read their bytes.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tailwater_streams::archive::TableDescriptor;
use tailwater_tiering::{ManifestPage, TieringContext, format_object_path, retry_with_limit};
use tailwater_types::{ClusterId, GroupId, NodeId, ObjectDescriptor, ObjectKey, SegmentId};

use crate::control::{ControlRequest, ManifestRequest};
use crate::local_node::LocalNode;

const MAX_CONCURRENT_GROUPS: usize = 32;

/// Reads manifests from any node, and lists this node's bucket.
pub(crate) struct ManifestCheck<'a> {
    pub node: &'a LocalNode,
    pub cluster_id: ClusterId,
    pub tiering: &'a TieringContext,
}

/// Orders the pages of several replicas. A new run of the row archive does not change [`ManifestPage::version`].
fn rank_page(page: &ManifestPage) -> ((u32, u64, SegmentId), Option<ObjectKey>) {
    let tables = page.objects.iter().copied().filter_map(TableDescriptor::from_object);
    (page.version, tables.map(|table| table.key).max())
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

    /// Calls [`TieringContext::accept_lost_tables`] for each of `groups`, also if that fails for some.
    pub async fn accept_lost_tables(&self, groups: Vec<(GroupId, Vec<NodeId>)>) -> Result<(), String> {
        let requests: Vec<_> = groups
            .iter()
            .map(|(group, nodes)| retry_with_limit(|| self.accept_group_loss(*group, nodes)))
            .collect();
        let results: Vec<_> = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_GROUPS).collect().await;
        results.into_iter().collect()
    }

    async fn accept_group_loss(&self, group: GroupId, nodes: &[NodeId]) -> Result<(), String> {
        // The first page has the tables, and a replica that lags behind can have others.
        let requests: Vec<_> = nodes.iter().map(|&node| self.fetch_page(node, group, SegmentId(0))).collect();
        let pages: Vec<_> = join_all(requests).await.into_iter().flatten().collect();
        if pages.is_empty() {
            return Err(format!("no replica of group {group} returned its manifest"));
        }
        let objects: Vec<_> = pages.into_iter().flat_map(|page| page.objects).collect();
        self.tiering.accept_lost_tables(group, &objects).await.map_err(|error| error.to_string())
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
            let page = (join_all(requests).await.into_iter().flatten().max_by_key(rank_page))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefer_page_with_newest_table_at_equal_version() {
        let build_page = |attempts: &[u64]| {
            let describe_table = |&attempt| {
                TableDescriptor { key: ObjectKey { attempt, ..Default::default() }, byte_count: 9 }
                    .describe_object()
            };
            let objects = attempts.iter().map(describe_table).collect();
            ManifestPage { version: (0, 1, SegmentId(2)), is_restored: false, objects, next_segment: None }
        };
        let pages = [build_page(&[3]), build_page(&[1, 2]), build_page(&[])];
        assert_eq!(pages.into_iter().max_by_key(rank_page).unwrap().objects, build_page(&[3]).objects);
    }
}
