//! `cluster drain`, `undrain` and `remove`.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::json;
use tailwater_server::{ClusterStatus, NodeState};

use super::{ClusterClient, read_body};
use crate::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The nodes whose state changes.
#[derive(clap::Args)]
pub(super) struct MemberArgs {
    /// Node IDs. Name all nodes in one command, so that no replica moves twice
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<u32>,
    /// Return once the request is committed
    #[arg(long)]
    no_wait: bool,
    /// How long to wait for the replicas to move. They continue to move afterwards
    #[arg(long, default_value = "24h", value_parser = tailwater_text::parse_duration)]
    timeout: Duration,
}

/// Returns whether `status` is of the cluster of `previous`, and at least as new. An empty node, another cluster or
/// an outdated map can omit a node that still has replicas.
fn continues_status(previous: &ClusterStatus, status: &ClusterStatus) -> bool {
    status.initialized
        && (!previous.initialized || status.cluster_id == previous.cluster_id)
        && status.map_version >= previous.map_version
}

impl ClusterClient {
    /// `operation` is the last part of the path. Returns once each node has a final state, or is no longer listed.
    pub(super) fn change_members(
        &self,
        operation: &str,
        args: &MemberArgs,
        is_final: fn(NodeState) -> bool,
    ) -> anyhow::Result<ClusterStatus> {
        let mut previous_status = self.get_status()?;
        let url = format!("{}/{operation}", self.base_url);
        let result = self
            .agent
            .post(&url)
            .content_type("application/json")
            .send(json!({ "nodes": args.nodes }).to_string());
        read_body(result).map(drop).with_context(|| format!("POST {url} failed"))?;
        let (start_time, mut progress) = (Instant::now(), Progress::start());
        loop {
            let status = self.get_status()?;
            let mut pending_nodes = args.nodes.clone();
            if continues_status(&previous_status, &status) {
                pending_nodes
                    .retain(|&id| status.nodes.iter().any(|node| node.id == id && !is_final(node.state)));
                previous_status = status.clone();
            }
            if args.no_wait || pending_nodes.is_empty() {
                return Ok(status);
            }
            ensure!(
                start_time.elapsed() < args.timeout,
                "nodes {pending_nodes:?} have not finished `{operation}` after {:?}; {} groups are unavailable and {} are unknown",
                args.timeout,
                status.groups_unavailable,
                status.groups_unknown
            );
            let nodes = status.nodes.iter().filter(|node| pending_nodes.contains(&node.id));
            progress.report_state(format!(
                "nodes {pending_nodes:?} report {} replicas; {} groups are moving and {} are under-replicated",
                nodes.map(|node| node.replica_count).sum::<usize>(),
                status.groups_moving,
                status.groups_under_replicated,
            ));
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
