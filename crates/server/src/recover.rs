//! `/v1/cluster/recover`: GET returns the plan of a forced recovery, and POST carries it out.

use http::Method;
use serde::Deserialize;
use serde_json::json;
use tailwater_gateway::{AdminRequest, AdminResponse};
use tailwater_node::{Node, RecoveryError};

use crate::admin::{build_json, build_problem};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Confirmation {
    plan_id: String,
}

pub(crate) async fn handle_recover_request(node: &Node, request: &AdminRequest) -> AdminResponse {
    let result = match request.method {
        Method::GET => node.plan_recovery().await.map(|plan| build_json(&plan)),
        Method::POST => match serde_json::from_slice(&request.body) {
            Ok(Confirmation { plan_id }) => {
                node.force_recovery(&plan_id).await.map(|epoch| build_json(&json!({ "epoch": epoch })))
            }
            Err(error) => return build_problem(400, "invalid_confirmation", error),
        },
        _ => {
            let detail = format!("{} does not support {}", request.path, request.method);
            return build_problem(405, "method_not_allowed", detail);
        }
    };
    result.unwrap_or_else(describe_error)
}

/// Answers `GET /v1/cluster/recover/unconfirmed<suffix>`. Returns `None` if there is no such object.
pub(crate) async fn export_unconfirmed(node: &Node, suffix: &str) -> Option<AdminResponse> {
    let result = match suffix {
        "" => node.list_unconfirmed_objects().await.map(|names| build_json(&json!({ "objects": names }))),
        _ => (node.read_unconfirmed_object(suffix.strip_prefix('/')?).await.transpose()?).map(|lines| {
            AdminResponse { status: 200, content_type: "application/x-ndjson", body: lines.into() }
        }),
    };
    Some(result.unwrap_or_else(describe_error))
}

fn describe_error(error: RecoveryError) -> AdminResponse {
    match error {
        RecoveryError::PlanChanged(_) => build_problem(409, "plan_changed", error),
        RecoveryError::BucketInUse | RecoveryError::DisputedPosition(_) => {
            build_problem(409, "bucket_in_use", error)
        }
        RecoveryError::CorruptSurvivor(..) => build_problem(409, "corrupt_survivor", error),
        RecoveryError::NodeRemoved(_) => build_problem(409, "node_removed", error),
        RecoveryError::EpochsExhausted => build_problem(409, "epochs_exhausted", error),
        _ => build_problem(503, "recovery_unavailable", error),
    }
}
