//! Asks other nodes whether they would accept this binary, before it changes its data directory.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tailwater_storage::Disk;
use tailwater_types::{Bytes, ClusterId, ClusterVersion, NodeId, VersionRange, codec};
use tokio::time::timeout;

use crate::cluster::load_saved_map;
use crate::control::{ControlRequest, send_request};
use crate::error::VersionError;
use crate::identity::Identity;
use crate::local_node::LocalNode;
use crate::version_gate::{load_saved_version, require_version};
use crate::{ControlTransport, NodeError};

/// Silent nodes delay a start by at most this much.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A node asks this many seeds and as many members, so that the start of a large cluster is not all-to-all.
const PROBED_ADDRESS_COUNT: usize = 8;

/// The cause of a [`ControlTransport`] error if the other side has this version of the peer protocol.
#[derive(Debug, thiserror::Error)]
#[error("the other side runs release 0.2 or earlier, with wire version {0}")]
pub struct UngatedPeerError(pub u32);

/// A node's answer to [`ControlRequest::GetVersions`]. Every release must be able to decode it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VersionReport {
    pub node_id: NodeId,
    /// Absent while the node is empty.
    pub cluster_id: Option<ClusterId>,
    /// Absent until the data directory has one.
    pub cluster_version: Option<ClusterVersion>,
    pub supported: VersionRange,
}

impl VersionReport {
    /// Returns the cluster version of this node at `address`, if it is a member. Fails unless `supported` contains it.
    pub fn check_cluster_version(
        &self,
        address: &str,
        supported: VersionRange,
    ) -> Result<Option<ClusterVersion>, VersionError> {
        let Some(version) = self.cluster_id.and(self.cluster_version) else { return Ok(None) };
        require_version(supported, version, &format!("node {} at {address}", self.node_id))?;
        Ok(Some(version))
    }
}

impl LocalNode {
    pub(crate) fn build_version_report(&self, cluster_id: Option<ClusterId>) -> VersionReport {
        VersionReport {
            node_id: self.config.node_id,
            cluster_id,
            cluster_version: self.versions.get_saved_version(),
            supported: self.config.tuning.supported_versions,
        }
    }
}

/// The check that must precede every write to the data directory, including the opening of the row store.
#[derive(Debug)]
pub struct VersionProbe {
    own_report: VersionReport,
    addresses: Vec<String>,
}

impl VersionProbe {
    pub(super) fn new(own_report: VersionReport, seeds: &[String], member_addresses: Vec<String>) -> Self {
        let step = member_addresses.len().div_ceil(PROBED_ADDRESS_COUNT).max(1);
        let mut addresses: Vec<_> = member_addresses.into_iter().step_by(step).collect();
        addresses.extend(seeds.iter().take(PROBED_ADDRESS_COUNT).cloned());
        addresses.sort_unstable();
        addresses.dedup();
        Self { own_report, addresses }
    }

    /// Fails unless `supported` contains the version of `disk`, which is only read. Blocks on disk.
    pub fn read_directory(
        disk: &dyn Disk,
        node_id: NodeId,
        seeds: &[String],
        supported: VersionRange,
    ) -> Result<Self, NodeError> {
        let cluster_version = load_saved_version(disk, supported)?;
        let descriptor = Identity::peek(disk).map(|identity| identity.descriptor);
        if descriptor.is_some() && cluster_version.is_none() {
            require_version(supported, ClusterVersion::FIRST_GATED, "the data directory")?;
        }
        let member_addresses = descriptor.as_ref().map(|descriptor| match load_saved_map(disk, descriptor) {
            Some(cached) => cached.map.iter_members().map(|(_, member)| member.address.clone()).collect(),
            None => descriptor.nodes.iter().map(|node| node.address.clone()).collect(),
        });
        let cluster_id = descriptor.map(|descriptor| descriptor.cluster_id);
        let own_report = VersionReport { node_id, cluster_id, cluster_version, supported };
        Ok(Self::new(own_report, seeds, member_addresses.unwrap_or_default()))
    }

    /// Answers the control `request` if it is another node's probe. Other requests must wait for [`crate::Node::open`].
    pub fn answer_probe(&self, request: &[u8]) -> Option<Bytes> {
        let request = ControlRequest::decode(request, self.own_report.supported);
        matches!(request, Ok(ControlRequest::GetVersions)).then(|| codec::encode(&self.own_report).into())
    }

    /// Fails if a seed or member shows that this binary cannot serve in the cluster.
    pub async fn check_members(&self, transport: &dyn ControlTransport) -> Result<(), VersionError> {
        let mut checks: FuturesUnordered<_> =
            self.addresses.iter().map(|address| self.check_address(transport, address)).collect();
        let wait_for_decision = async {
            while checks.next().await.transpose()? == Some(false) {}
            Ok(())
        };
        timeout(PROBE_TIMEOUT, wait_for_decision).await.unwrap_or(Ok(()))
    }

    /// Returns whether another member confirms the version of this node's directory, which ends the probe.
    async fn check_address(
        &self,
        transport: &dyn ControlTransport,
        address: &str,
    ) -> Result<bool, VersionError> {
        let own = &self.own_report;
        match send_request::<VersionReport>(transport, own.supported, address, &ControlRequest::GetVersions)
            .await
        {
            // A node that has missed an upgrade must not keep the others from starting.
            Ok(report) if report.cluster_version < own.cluster_version => Ok(false),
            Ok(report) if own.cluster_id.is_none() || report.cluster_id == own.cluster_id => {
                let is_member = report.check_cluster_version(address, own.supported)?.is_some();
                Ok(is_member && report.node_id != own.node_id && own.cluster_version.is_some())
            }
            Err(error)
                if own.cluster_version.is_none()
                    && error.get_ref().is_some_and(|cause| cause.is::<UngatedPeerError>()) =>
            {
                Err(VersionError::UngatedPeer(address.into()))
            }
            Ok(_) | Err(_) => Ok(false),
        }
    }
}
