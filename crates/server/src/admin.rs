//! `/healthz`, `/readyz`, `/metrics` and `/v1/cluster/*`.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use http::{Method, StatusCode};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tailwater_gateway::{AdminRequest, AdminResponse};
use tailwater_node::{BucketClaimError, InitError, MemberChange, MemberChangeError, ReplicationOptions};
use tailwater_placement::{ClusterDescriptor, ClusterLayout};
use tailwater_tiering::{CatalogError, RestoreOptions};
use tailwater_types::{NodeId, PartitionDelimiter, Partitioning};

use crate::metrics::render_metrics;
use crate::process::{Phase, Server};

const DEFAULT_GROUP_COUNT: u32 = 3072;
/// How long a successful `init` waits for this node's workers, so that the next request reaches one.
const INIT_START_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InitRequest {
    groups: Option<u32>,
    /// Empty for a cluster without partition keys.
    partition_delimiter: Option<String>,
    replicas: Option<u8>,
    layout: Option<ClusterLayout>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RestoreRequest {
    from: Option<String>,
    branch: Option<String>,
    #[serde(default)]
    accept_loss: bool,
    replicas: Option<u8>,
    layout: Option<ClusterLayout>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ClaimRequest {
    #[serde(default)]
    accept_loss: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberRequest {
    nodes: Vec<NodeId>,
}

/// Returns `None` for an unknown path. [`crate::admin_tasks`] limits how often this runs.
pub(crate) async fn handle_admin_request(
    server: Arc<Server>,
    request: AdminRequest,
) -> Option<AdminResponse> {
    let is_read = matches!(request.method, Method::GET | Method::HEAD);
    Some(match request.path.trim_end_matches('/') {
        "/healthz" if is_read => build_text("text/plain", "ok\n".into()),
        "/readyz" if is_read => {
            let response = check_readiness(&server).await;
            if response.status == 200 {
                server.health_checks.record_passed_check();
            }
            response
        }
        "/metrics" if is_read => build_text("text/plain; version=0.0.4", render_metrics(&server).await),
        "/v1/cluster/status" if is_read => build_json(&server.node.get_cluster_status().await),
        "/v1/cluster/top" if is_read => crate::top::describe_cluster_load(&server).await,
        "/v1/cluster/settings" if is_read || request.method == Method::POST => {
            crate::cluster_settings::handle_settings_request(&server, &request).await
        }
        "/v1/cluster/init" if request.method == Method::POST => {
            initialize_cluster(&server, &request.body).await
        }
        "/v1/cluster/restore" if request.method == Method::POST => {
            restore_cluster(&server, &request.body).await
        }
        "/v1/cluster/recover" => crate::recover::handle_recover_request(&server.node, &request).await,
        path if is_read && let Some(suffix) = path.strip_prefix("/v1/cluster/recover/unconfirmed") => {
            crate::recover::export_unconfirmed(&server.node, suffix).await?
        }
        "/v1/cluster/claim-bucket" if request.method == Method::POST => {
            claim_bucket(&server, &request.body).await
        }
        "/v1/cluster/resume" if request.method == Method::POST => {
            crate::resume::resume_cluster(&server).await
        }
        "/v1/cluster/trust-disk" if request.method == Method::POST => {
            crate::trust_disk::trust_disk(&server.node, &request.body).await
        }
        "/v1/cluster/finalize-upgrade" if request.method == Method::POST => {
            crate::upgrade::finalize_upgrade(&server.node).await
        }
        "/v1/cluster/form-triples" if request.method == Method::POST => {
            commit_change(&server, MemberChange::FormTriples).await
        }
        "/v1/cluster/drain" => change_members(&server, &request, MemberChange::Drain).await,
        "/v1/cluster/undrain" => change_members(&server, &request, MemberChange::Undrain).await,
        "/v1/cluster/remove" => change_members(&server, &request, MemberChange::Remove).await,
        path @ ("/healthz"
        | "/readyz"
        | "/metrics"
        | "/v1/cluster/status"
        | "/v1/cluster/top"
        | "/v1/cluster/settings"
        | "/v1/cluster/init"
        | "/v1/cluster/form-triples"
        | "/v1/cluster/finalize-upgrade"
        | "/v1/cluster/claim-bucket"
        | "/v1/cluster/resume"
        | "/v1/cluster/trust-disk"
        | "/v1/cluster/restore") => {
            build_problem(405, "method_not_allowed", format!("{path} does not support {}", request.method))
        }
        _ => return None,
    })
}

/// Explains why a starting node does not serve streams.
pub(crate) fn describe_startup(server: &Server) -> String {
    match (server.node.get_descriptor(), server.node.find_start_obstacle()) {
        (Some(_), None) => {
            "the node is checking its node.id and its object store, or recovering its data directory".into()
        }
        (_, Some(obstacle)) => obstacle,
        (None, None) => "the node has no cluster; run `tailwater cluster init` or start its seeds".into(),
    }
}

pub(crate) async fn check_readiness(server: &Server) -> AdminResponse {
    let phase = *server.phase.borrow();
    let cause = match phase {
        Phase::Starting => describe_startup(server),
        Phase::Draining | Phase::Stopping => "the node is shutting down".into(),
        Phase::Serving => match server.node.find_unready_cause().await {
            None => return build_text("text/plain", "ok\n".into()),
            Some(cause) => cause,
        },
    };
    build_problem(503, "not_ready", cause)
}

async fn initialize_cluster(server: &Server, body: &[u8]) -> AdminResponse {
    let request: InitRequest = match serde_json::from_slice(if body.is_empty() { b"{}" } else { body }) {
        Ok(request) => request,
        Err(error) => return build_problem(400, "invalid_cluster", error),
    };
    let delimiter = request.partition_delimiter.as_deref().unwrap_or(PartitionDelimiter::DEFAULT_TEXT);
    let partitioning = match PartitionDelimiter::parse_optional(delimiter) {
        Ok(delimiter) => {
            Partitioning { group_count: request.groups.unwrap_or(DEFAULT_GROUP_COUNT), delimiter }
        }
        Err(error) => return build_problem(400, "invalid_cluster", error),
    };
    let replication = ReplicationOptions { replica_count: request.replicas, layout: request.layout };
    describe_bootstrap(server, server.node.initialize_cluster(partitioning, replication).await).await
}

async fn restore_cluster(server: &Server, body: &[u8]) -> AdminResponse {
    let request: RestoreRequest = match serde_json::from_slice(if body.is_empty() { b"{}" } else { body }) {
        Ok(request) => request,
        Err(error) => return build_problem(400, "invalid_cluster", error),
    };
    match (
        request.from.as_deref().map(str::parse).transpose(),
        request.branch.as_deref().map(str::parse).transpose(),
    ) {
        (Ok(cluster_id), Ok(branch_id)) => {
            let options = RestoreOptions { cluster_id, branch_id, accepts_loss: request.accept_loss };
            let replication = ReplicationOptions { replica_count: request.replicas, layout: request.layout };
            describe_bootstrap(server, server.node.restore_cluster(options, replication).await).await
        }
        (Err(error), _) => build_problem(400, "invalid_source", error),
        (_, Err(error)) => {
            build_problem(400, "invalid_source", format!("branch is not a hexadecimal ID: {error}"))
        }
    }
}

async fn describe_bootstrap(server: &Server, result: Result<ClusterDescriptor, InitError>) -> AdminResponse {
    match result {
        Ok(descriptor) => {
            tokio::time::timeout(INIT_START_TIMEOUT, server.wait_for_workers()).await.ok();
            build_json(&json!({
                "cluster_id": descriptor.cluster_id.to_string(),
                "groups": descriptor.group_count,
                "partition_delimiter": descriptor.partition_delimiter,
                "replicas": descriptor.replica_count,
                "node_count": descriptor.nodes.len(),
            }))
        }
        Err(InitError::Source(error @ CatalogError::Unavailable(_))) => {
            build_problem(503, "storage_unavailable", error)
        }
        Err(InitError::Source(error @ CatalogError::Refused(_))) => {
            build_problem(400, "invalid_object_store", error)
        }
        Err(InitError::Source(error)) => build_problem(400, "invalid_source", error),
        Err(error @ (InitError::Invalid(_) | InitError::OutdatedNode { .. })) => {
            build_problem(400, "invalid_cluster", error)
        }
        Err(error @ InitError::AlreadyInitialized { .. }) => build_problem(409, "already_initialized", error),
        Err(error @ InitError::SeedUnavailable { .. }) => build_problem(503, "seed_unavailable", error),
    }
}

async fn claim_bucket(server: &Server, body: &[u8]) -> AdminResponse {
    let result = match serde_json::from_slice(if body.is_empty() { b"{}" } else { body }) {
        Ok(ClaimRequest { accept_loss }) => server.node.claim_bucket(accept_loss).await,
        Err(error) => return build_problem(400, "invalid_confirmation", error),
    };
    let Err(error) = result else { return build_json(&json!({})) };
    let (status, code) = match error {
        BucketClaimError::Superseded => (409, "cluster_superseded"),
        BucketClaimError::BucketInUse | BucketClaimError::StillRestricted(_) => (409, "bucket_in_use"),
        BucketClaimError::MissingObjects { .. } => (409, "missing_objects"),
        BucketClaimError::Unchecked(_) | BucketClaimError::LossUnrecorded(_) => (503, "storage_unavailable"),
        BucketClaimError::Unavailable => (503, "metadata_unavailable"),
        BucketClaimError::OutcomeUnknown => (504, "outcome_unknown"),
    };
    build_problem(status, code, error)
}

async fn change_members(
    server: &Server,
    request: &AdminRequest,
    build_change: fn(Vec<NodeId>) -> MemberChange,
) -> AdminResponse {
    if request.method != Method::POST {
        return build_problem(
            405,
            "method_not_allowed",
            format!("{} does not support {}", request.path, request.method),
        );
    }
    let nodes = match serde_json::from_slice::<MemberRequest>(&request.body) {
        Ok(request) => request.nodes,
        Err(error) => return build_problem(400, "invalid_nodes", error),
    };
    commit_change(server, build_change(nodes)).await
}

async fn commit_change(server: &Server, change: MemberChange) -> AdminResponse {
    if server.get_workers().is_empty() {
        return build_problem(503, "not_ready", describe_startup(server));
    }
    match server.node.change_members(change).await {
        Ok(()) => build_json(&json!({})),
        Err(error @ MemberChangeError::Unavailable) => build_problem(503, "metadata_unavailable", error),
        Err(error @ MemberChangeError::UnknownNode(_)) => build_problem(404, "unknown_node", error),
        Err(error) => build_problem(409, "change_refused", error),
    }
}

fn build_text(content_type: &'static str, body: String) -> AdminResponse {
    AdminResponse { status: 200, content_type, body: body.into() }
}

pub(crate) fn build_json(value: &impl Serialize) -> AdminResponse {
    build_text("application/json", serde_json::to_string(value).expect("all map keys are strings"))
}

pub(crate) fn build_problem(status: u16, code: &str, detail: impl Display) -> AdminResponse {
    let title = StatusCode::from_u16(status).ok().and_then(|status| status.canonical_reason());
    let body = json!({ "title": title, "status": status, "code": code, "detail": detail.to_string() });
    AdminResponse { status, content_type: "application/problem+json", body: body.to_string().into() }
}
