//! `cluster finalize-upgrade`: raises the cluster version to the newest one that the members support.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tailwater_streams::Command;
use tailwater_tiering::{CatalogError, ProposalResult};
use tailwater_types::{ClusterVersion, NodeId};
use tokio::time::{sleep, timeout};

use crate::control::{ControlRequest, VersionCommit};
use crate::versions::VersionReport;
use crate::{Node, RunningNode};

/// Covers an election in the metadata group.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
/// Exceeds the report interval of the largest cluster.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Why an upgrade was not finalized.
#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    /// Some members run an older release. Nothing was changed.
    #[error("the nodes {node_ids:?} do not support cluster version {version}; upgrade or remove them")]
    OutdatedMembers {
        /// Those members.
        node_ids: Vec<u32>,
        /// The newest version that another member supports.
        version: ClusterVersion,
    },
    /// A member's release is unknown. Nothing was changed.
    #[error("cannot get the version of node {0}: {1}; start or remove it")]
    UnreachableMember(NodeId, String),
    /// The version was not recorded in the bucket, and so not raised. Retry.
    #[error(transparent)]
    Store(#[from] CatalogError),
    /// The version may or may not have been raised. Retry.
    #[error("the node is starting, the metadata group has no reachable leader, or a node has joined; retry")]
    Unavailable,
}

/// The result of a finalization. The versions are equal if there was nothing to finalize.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Finalization {
    /// The version before the command.
    pub previous_version: ClusterVersion,
    /// The version after it.
    pub cluster_version: ClusterVersion,
}

impl Node {
    /// Raises the cluster version, and waits briefly until all members have saved it.
    pub async fn finalize_upgrade(&self) -> Result<Finalization, UpgradeError> {
        self.get_running().ok_or(UpgradeError::Unavailable)?.finalize_upgrade().await
    }
}

impl RunningNode {
    async fn finalize_upgrade(&self) -> Result<Finalization, UpgradeError> {
        let (reports, cluster_id) =
            (self.collect_version_reports().await?, self.cluster.descriptor.cluster_id);
        let saved_versions = reports.values().filter_map(|report| report.cluster_version);
        let previous_version = saved_versions.fold(self.node.versions.get_cluster_version(), Ord::max);
        let version = reports.values().map(|report| report.supported.newest).fold(previous_version, Ord::max);
        let outdated_reports = reports.values().filter(|report| report.supported.newest < version);
        let node_ids: Vec<_> = outdated_reports.map(|report| report.node_id.0).collect();
        if !node_ids.is_empty() {
            return Err(UpgradeError::OutdatedMembers { node_ids, version });
        }
        if version > previous_version {
            self.node.publish_version(cluster_id, version).await?;
            let commit = VersionCommit { cluster_id, version, checked_nodes: reports.into_keys().collect() };
            timeout(COMMIT_TIMEOUT, self.submit_commit(commit))
                .await
                .map_err(|_| UpgradeError::Unavailable)?;
        }
        // A member that has just failed adopts the version when it returns.
        timeout(ADOPTION_TIMEOUT, self.wait_for_adoption(version)).await.ok();
        Ok(Finalization { previous_version, cluster_version: version })
    }

    /// Dead and drained members count too, because they can return.
    async fn collect_version_reports(&self) -> Result<BTreeMap<NodeId, VersionReport>, UpgradeError> {
        let nodes: Vec<_> = self.cluster.get_map().iter_members().map(|(node, _)| node).collect();
        let results = self.node.call_members::<VersionReport>(&nodes, &ControlRequest::GetVersions).await;
        let cluster_id = Some(self.cluster.descriptor.cluster_id);
        let check_result = |(node, result): (NodeId, std::io::Result<VersionReport>)| match result {
            Ok(report) if (report.node_id, report.cluster_id) == (node, cluster_id) => Ok((node, report)),
            Ok(_) => Err(UpgradeError::UnreachableMember(node, "another node answers at its address".into())),
            Err(error) => Err(UpgradeError::UnreachableMember(node, error.to_string())),
        };
        nodes.into_iter().zip(results).map(check_result).collect()
    }

    async fn submit_commit(&self, commit: VersionCommit) {
        let request = ControlRequest::CommitVersion(commit);
        loop {
            let address =
                self.cluster.find_coordinator().and_then(|node| self.node.addresses.find_address(node));
            if let Some(address) = address
                && self.node.call_node(&address, &request).await.unwrap_or(false)
            {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_adoption(&self, version: ClusterVersion) {
        let has_adopted = |report: &VersionReport| report.cluster_version >= Some(version);
        while !self.collect_version_reports().await.is_ok_and(|reports| reports.values().all(has_adopted)) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the metadata group, which this node must lead, has activated the version.
    pub(crate) async fn commit_version(&self, commit: VersionCommit) -> bool {
        let Some((term, _)) = self.cluster.find_metadata_leadership().await else { return false };
        let (map, command) = (self.cluster.get_map(), Command::ActivateVersion(commit.version));
        let is_committed = self.node.config.tuning.supported_versions.contains(commit.version)
            && map.iter_members().all(|(node, _)| commit.checked_nodes.contains(&node))
            && self.node.workers.propose_command(map.get_metadata_group(), term, command).await
                == ProposalResult::Accepted;
        if is_committed {
            self.node.versions.record_announcement(commit.version);
        }
        is_committed
    }
}
