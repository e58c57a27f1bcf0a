//! `tailwater cluster trust-disk`.

use anyhow::{Context, bail, ensure};
use serde_json::{Value, json};
use ureq::http::StatusCode;

use super::{BULK_REQUEST_TIMEOUT, ClusterClient, REQUEST_TIMEOUT};

const OPERATION: &str = "trust-disk";

fn describe_result(node: u32, result: &Value) -> anyhow::Result<String> {
    if let Some(detail) = result["detail"].as_str() {
        bail!("Node {node} is not trusted: {detail}");
    }
    Ok(format!("Node {node} now votes with {} unverified replicas.", result["replica_count"]))
}

impl ClusterClient {
    pub(super) fn trust_disk(&self, node: u32, skip_bucket_check: bool) -> anyhow::Result<String> {
        let request = json!({ "node": node, "skip_bucket_check": skip_bucket_check });
        describe_result(node, &self.post_operation(OPERATION, request, REQUEST_TIMEOUT)?)
    }

    /// Continues after a refusal, because the other nodes may be a quorum without that one.
    pub(super) fn trust_all_disks(&self, skip_bucket_check: bool) -> anyhow::Result<String> {
        let reachable_nodes = self.get_status()?.nodes.into_iter().filter(|node| node.is_reachable);
        let mut nodes: Vec<_> = reachable_nodes.map(|node| node.id).collect();
        ensure!(!nodes.is_empty(), "the node knows no reachable member of a cluster");
        // The response is in ascending order of ID.
        nodes.sort_unstable();
        let request = json!({ "nodes": nodes, "skip_bucket_check": skip_bucket_check });
        let results: Vec<_> = match self.send_operation(OPERATION, request, BULK_REQUEST_TIMEOUT) {
            // Release 0.4 takes one node for each request.
            Ok(response) if response.status() == StatusCode::BAD_REQUEST => {
                nodes.iter().map(|&node| self.trust_disk(node, skip_bucket_check)).collect()
            }
            result => {
                let response = self.read_operation_result(OPERATION, result)?;
                let results = (response["results"].as_array().filter(|results| results.len() == nodes.len()))
                    .with_context(|| format!("the response lacks the results of {} nodes", nodes.len()))?;
                nodes.iter().zip(results).map(|(&node, result)| describe_result(node, result)).collect()
            }
        };
        let is_success = results.iter().all(Result::is_ok);
        let lines = results.into_iter().map(|result| result.unwrap_or_else(|error| format!("{error:#}")));
        let output = lines.collect::<Vec<_>>().join("\n");
        ensure!(is_success, "not every disk is trusted:\n{output}");
        Ok(output)
    }
}
