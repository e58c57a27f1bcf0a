//! The version gate, which lets nodes of two releases serve one cluster. See `docs/upgrades.md`.
//!
//! One entry of the metadata group raises the cluster version. Nodes then pass on the highest version that they know,
//! with their reports and the answers to them. Each saves it in its data directory, and only then writes that
//! version's formats and activates it in the groups that it leads. A group that has lost its activation in a forced
//! recovery, even the metadata group, therefore gets it again.

mod bucket_record;
mod probe;

use std::time::Duration;

use tokio::time::timeout;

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
