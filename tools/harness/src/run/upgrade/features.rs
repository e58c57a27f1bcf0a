//! The features of cluster version 10, which only the finalization may enable: reads at followers, and triples.

use anyhow::{Context, ensure};
use serde_json::Value;
use tailwater_testkit::fetch_json;

use super::samples::SampleStreams;
use crate::run::cluster::Cluster;

const FOLLOWER_READ_METRIC: &str = "follower_reads_total";
const UNFINALIZED_REFUSAL: &str = "finalize-upgrade";

/// Reads at every node, and checks that no follower has answered a read and that every node refuses `form-triples`.
/// `current_nodes` run the current release. The others have neither the metric nor the route.
pub fn check_features_are_disabled(
    cluster: &mut Cluster,
    samples: &SampleStreams,
    current_nodes: &[usize],
) -> anyhow::Result<()> {
    samples.check_latest_contents(cluster)?;
    for node in 0..cluster.nodes.len() {
        let result = cluster.run_cluster_command(node, &["form-triples"]);
        let refusal = result.err().with_context(|| format!("node {node} accepted form-triples"))?.to_string();
        if current_nodes.contains(&node) {
            ensure!(
                refusal.contains(UNFINALIZED_REFUSAL),
                "node {node} refused form-triples without naming {UNFINALIZED_REFUSAL}: {refusal}"
            );
            let read_count = cluster.get_metric(node, FOLLOWER_READ_METRIC);
            ensure!(
                read_count == Some(0),
                "node {node} has {FOLLOWER_READ_METRIC} {read_count:?} before the finalization; expected 0"
            );
        }
    }
    Ok(())
}

/// Waits until the followers on every node have served reads, of the samples or of the recorded load.
pub fn check_follower_reads(cluster: &mut Cluster, samples: &SampleStreams) -> anyhow::Result<()> {
    samples.check_latest_contents(cluster)?;
    cluster.wait_until("followers have answered reads on every undrained node", |cluster| {
        let mut nodes = (0..cluster.nodes.len()).filter(|&node| cluster.drained_node != Some(node));
        nodes.all(|node| cluster.get_metric(node, FOLLOWER_READ_METRIC) > Some(0))
    })
}

/// Returns each member's number of peers.
fn list_peer_counts(cluster: &Cluster) -> Option<Vec<usize>> {
    let routes: Value = fetch_json(&cluster.get_url(0), "/v1/routes")?;
    Some(
        routes["nodes"].as_array()?.iter().map(|node| node["peers"].as_array().map_or(0, Vec::len)).collect(),
    )
}

/// Fails if no replica would have to move.
pub fn start_migration_to_triples(cluster: &mut Cluster) -> anyhow::Result<()> {
    let peer_counts = list_peer_counts(cluster).context("cannot read the routes")?;
    ensure!(
        peer_counts.iter().any(|&count| count > 2),
        "the nodes have {peer_counts:?} peers before form-triples; expected more than 2"
    );
    cluster.repeat_cluster_command(&["form-triples"])
}

/// Waits until every node replicates with exactly two peers.
pub fn wait_for_triples(cluster: &mut Cluster) -> anyhow::Result<()> {
    cluster.undrain_node()?;
    // After a fault that drains or replaces a node, its peers would otherwise wait for 12 repair timeouts.
    cluster.repeat_cluster_command(&["form-triples"])?;
    let is_migrated = |cluster: &Cluster| {
        cluster
            .get_status(0)
            .is_some_and(|status| status["layout"] == "triples" && status["groups_to_move"] == 0)
            && list_peer_counts(cluster) == Some(vec![2; cluster.nodes.len()])
    };
    cluster.wait_until("the groups have moved into triples", is_migrated).with_context(|| {
        format!(
            "the nodes have {:?} peers, and node 0 reports {:?}",
            list_peer_counts(cluster),
            cluster.get_status(0)
        )
    })
}
