//! `POST /v1/cluster/trust-disk`.

use serde::Deserialize;
use serde_json::json;
use tailwater_gateway::AdminResponse;
use tailwater_node::{Node, TrustDiskError};
use tailwater_types::NodeId;

use crate::admin::{build_json, build_problem};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TrustDiskRequest {
    node: NodeId,
    #[serde(default)]
    skip_bucket_check: bool,
}

pub(crate) async fn trust_disk(node: &Node, body: &[u8]) -> AdminResponse {
    let request: TrustDiskRequest = match serde_json::from_slice(body) {
        Ok(request) => request,
        Err(error) => return build_problem(400, "invalid_nodes", error),
    };
    match node.trust_disk(request.node, request.skip_bucket_check).await {
        Ok(replica_count) => build_json(&json!({ "replica_count": replica_count })),
        Err(error @ TrustDiskError::UnknownNode(_)) => build_problem(404, "unknown_node", error),
        Err(error @ TrustDiskError::Unavailable(..)) => build_problem(503, "not_ready", error),
        Err(error @ TrustDiskError::StoreUnavailable(_)) => build_problem(503, "storage_unavailable", error),
        Err(error @ TrustDiskError::Superseded(..)) => build_problem(409, "directory_superseded", error),
    }
}
