//! The version probe at startup, and `POST /v1/cluster/finalize-upgrade`.

use std::sync::Arc;

use tailwater_gateway::AdminResponse;
use tailwater_node::{Node, NodeError, UpgradeError, VersionProbe};
use tailwater_storage::LocalDisk;
use tailwater_types::VersionRange;
use tokio::net::TcpListener;
use tokio::sync::SetOnce;

use crate::Settings;
use crate::admin::{build_json, build_problem};
use crate::listeners::{PeerPort, accept_peers};
use crate::transport::{PeerSecurity, TcpControlTransport};

/// Starts to answer on `listener`. Fails if `disk`, which is only read, or another node refuses this binary.
pub(crate) async fn open_peer_port(
    listener: TcpListener,
    security: PeerSecurity,
    settings: &Settings,
    disk: &LocalDisk,
) -> Result<Arc<PeerPort>, NodeError> {
    let probe =
        VersionProbe::read_directory(disk, settings.node_id, &settings.seeds, VersionRange::SUPPORTED)?;
    let port = Arc::new(PeerPort { security, metrics: Arc::default(), probe, server: SetOnce::new() });
    tokio::spawn(accept_peers(listener, port.clone()));
    port.probe.check_members(&TcpControlTransport(port.security.clone())).await?;
    Ok(port)
}

pub(crate) async fn finalize_upgrade(node: &Node) -> AdminResponse {
    match node.finalize_upgrade().await {
        Ok(finalization) => build_json(&finalization),
        Err(error @ (UpgradeError::OutdatedMembers { .. } | UpgradeError::UnreachableMember(..))) => {
            build_problem(409, "upgrade_refused", error)
        }
        Err(error @ UpgradeError::Store(_)) => build_problem(503, "storage_unavailable", error),
        Err(error @ UpgradeError::Unavailable) => build_problem(503, "metadata_unavailable", error),
    }
}
