//! `POST /v1/cluster/resume`, which succeeds only once every group is available.

use std::time::Duration;

use serde_json::json;
use tailwater_gateway::AdminResponse;
use tailwater_node::ClusterStatus;
use tokio::time::{Instant, sleep};

use crate::admin::{build_json, build_problem, describe_startup};
use crate::process::{Phase, Server};

/// Covers several rounds of elections.
const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) async fn resume_cluster(server: &Server) -> AdminResponse {
    if !server.node.resume_serving().await {
        if matches!(*server.phase.borrow(), Phase::Starting) {
            return build_problem(503, "not_ready", describe_startup(server));
        }
        let cause = "A data directory is a copy or outdated, the bucket shows another copy of this cluster, or it \
            answers this node while another one still waits for it. In the last case, retry or send the command to \
            that node.";
        return build_problem(
            409,
            "bucket_in_use",
            add_remedies(cause, &server.node.get_cluster_status().await),
        );
    }
    tracing::warn!("an operator has stated that the cluster is not an outdated copy");
    let deadline = Instant::now() + AVAILABILITY_TIMEOUT;
    loop {
        let status @ ClusterStatus { groups_available, groups_total, .. } =
            server.node.get_cluster_status().await;
        if groups_available == groups_total {
            return build_json(&json!({}));
        }
        if Instant::now() >= deadline {
            let cause = format!(
                "The nodes no longer wait for the bucket, but only {groups_available} of {groups_total} groups are \
                 available; see `tailwater cluster status`."
            );
            return build_problem(503, "groups_unavailable", add_remedies(&cause, &status));
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn add_remedies(cause: &str, status: &ClusterStatus) -> String {
    let restriction = status.bucket_ownership.and_then(|ownership| ownership.describe_restriction());
    let remedies = status.remedies.iter().map(String::as_str).chain(restriction);
    [cause].into_iter().chain(remedies).collect::<Vec<_>>().join("\n")
}
