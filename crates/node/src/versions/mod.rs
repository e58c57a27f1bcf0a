//! The version gate, which lets nodes of two releases serve one cluster. See `docs/upgrades.md`.
//!
//! One entry of the metadata group raises the cluster version. Nodes then pass on the highest version that they know,
//! with their reports and the answers to them. Each saves it in its data directory, and only then writes that
//! version's formats and activates it in the groups that it leads. A group that has lost its activation in a forced
//! recovery, even the metadata group, therefore gets it again.

mod bucket_record;
mod finalization;
mod gate;
#[cfg(test)]
mod golden_layouts;
mod probe;

use std::time::Duration;

use tailwater_types::{ClusterVersion, Priority, VersionRange};
use tokio::time::timeout;

pub(crate) use self::finalization::VersionCommit;
pub use self::finalization::{Finalization, UpgradeError};
pub use self::gate::VersionGate;
pub(crate) use self::probe::VersionReport;
pub use self::probe::{UngatedPeerError, VersionProbe};
use crate::NodeError;
use crate::cluster::ClusterView;
use crate::local_node::LocalNode;
use crate::worker_request::WorkerRequest;

/// The release of this binary.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// How often a node activates its version in the idle groups that it leads.
const ACTIVATION_INTERVAL: Duration = Duration::from_secs(1);

/// Why a binary cannot run as a node of its cluster.
#[derive(Debug, thiserror::Error)]
pub enum VersionError {
    /// The cluster's version is outside the binary's range.
    #[error("{holder} has cluster version {version}, but this binary runs only at {supported}; {}", describe_remedy(*.version, *.supported))]
    Unsupported {
        /// What shows the version.
        holder: String,
        /// The cluster's version.
        version: ClusterVersion,
        /// The binary's range.
        supported: VersionRange,
    },
    /// A release without the version gate runs at this address.
    #[error(
        "the node at {0} runs release 0.2 or earlier, which cannot serve beside this one; stop all nodes before \
         you start this binary. The data directory is unchanged, so the previous binary can still use it"
    )]
    UngatedPeer(String),
}

fn describe_remedy(version: ClusterVersion, supported: VersionRange) -> &'static str {
    match version > supported.newest {
        true => "a finalized upgrade cannot be rolled back, so start the newer release",
        false => "upgrade one release at a time, and run `tailwater cluster finalize-upgrade` after each",
    }
}

/// Fails unless `supported` contains `version`, the cluster version of `holder`.
fn require_version(
    supported: VersionRange,
    version: ClusterVersion,
    holder: &str,
) -> Result<(), VersionError> {
    let build_error = || VersionError::Unsupported { holder: holder.into(), version, supported };
    supported.contains(version).then_some(()).ok_or_else(build_error)
}

impl LocalNode {
    /// Saves `version`, which the metadata group has committed, unless this node has a later one.
    pub(crate) async fn raise_cluster_version(&self, version: ClusterVersion) -> Result<(), NodeError> {
        if version <= self.versions.get_cluster_version() {
            return Ok(());
        }
        let (gate, disk) = (self.versions.clone(), self.environment.disk.clone());
        self.environment.executor.run(Priority::Checkpoint, move || gate.save_version(&*disk, version)).await
    }
}

/// Adopts and activates the versions that other nodes announce. Fails if the cluster has left this binary behind.
pub(crate) async fn follow_cluster_version(node: &LocalNode, cluster: &ClusterView) -> Result<(), NodeError> {
    loop {
        let announcement = timeout(ACTIVATION_INTERVAL, node.versions.wait_for_announcement()).await.ok();
        if let Some(version) =
            announcement.filter(|&version| node.versions.get_accepted_range().contains(version))
        {
            node.raise_cluster_version(version).await?;
        } else if announcement.is_some() || cluster.are_reports_unanswered() {
            let addresses = node.addresses.list_peer_addresses(node.config.node_id);
            let report = node.build_version_report(Some(cluster.descriptor.cluster_id));
            let probe = VersionProbe::new(report, &node.config.seeds, addresses);
            probe.check_members(&*node.environment.control_transport).await?;
        }
        for worker in 0..node.config.worker_count {
            node.workers
                .send_request(worker, WorkerRequest::SetAcceptedVersions(node.versions.get_accepted_range()));
        }
    }
}
