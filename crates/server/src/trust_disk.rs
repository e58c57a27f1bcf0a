//! `POST /v1/cluster/trust-disk`.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::{Value, json};
use tailwater_gateway::AdminResponse;
use tailwater_node::{Node, TrustDiskError};
use tailwater_types::NodeId;

use crate::admin::{build_json, build_problem};

const MAX_NODE_COUNT: usize = 16_384;

/// Has either `node` or `nodes`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TrustDiskRequest {
    node: Option<NodeId>,
    nodes: Option<BTreeSet<NodeId>>,
    #[serde(default)]
    skip_bucket_check: bool,
}

pub(crate) async fn trust_disk(node: &Node, body: &[u8]) -> AdminResponse {
    let request: TrustDiskRequest = match serde_json::from_slice(body) {
        Ok(request) => request,
        Err(error) => return build_problem(400, "invalid_nodes", error),
    };
    match (request.node, request.nodes) {
        (Some(id), None) => match node.trust_disk(id, request.skip_bucket_check).await {
            Ok(replica_count) => build_json(&json!({ "replica_count": replica_count })),
            Err(error) => {
                let (status, code) = classify_error(&error);
                build_problem(status, code, error)
            }
        },
        (None, Some(ids)) if ids.len() <= MAX_NODE_COUNT => {
            let ids = Vec::from_iter(ids);
            let results = node.trust_disks(&ids, request.skip_bucket_check).await;
            let describe_result = |(id, result)| match result {
                Ok(replica_count) => json!({ "node": id, "replica_count": replica_count }),
                Err(error) => {
                    json!({ "node": id, "code": classify_error(&error).1, "detail": error.to_string() })
                }
            };
            build_json(&json!({ "results": ids.iter().zip(results).map(describe_result).collect::<Value>() }))
        }
        _ => build_problem(
            400,
            "invalid_nodes",
            format!("expected either `node`, or `nodes` with at most {MAX_NODE_COUNT} IDs"),
        ),
    }
}

/// Returns the HTTP status and the problem code.
fn classify_error(error: &TrustDiskError) -> (u16, &'static str) {
    match error {
        TrustDiskError::UnknownNode(_) => (404, "unknown_node"),
        TrustDiskError::Unavailable(..) => (503, "not_ready"),
        TrustDiskError::StoreUnavailable(_) => (503, "storage_unavailable"),
        TrustDiskError::Superseded(..) => (409, "directory_superseded"),
    }
}
