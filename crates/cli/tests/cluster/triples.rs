//! `tailwater cluster form-triples`.

use std::collections::BTreeSet;

use tailwater_testkit::{ClusterOptions, wait_until};

use crate::support::*;

#[test]
fn migrate_a_running_cluster_to_triples() {
    let mut options = ClusterOptions::default();
    options.arguments.push("--zones=3".into());
    let mut cluster = start_cluster(options);
    let mut streams = create_stream_per_group(&cluster);
    ["zone-1", "zone-2", "zone-3"].into_iter().for_each(|zone| _ = cluster.add_node(zone));
    // Each node's number of peers, once no group is left to move.
    let wait_for_peer_counts = |expected_count| {
        wait_until("the groups have moved", || {
            let routes = fetch_json(&cluster, 0, "/v1/routes");
            let nodes = routes["nodes"].as_array().unwrap();
            let counts: BTreeSet<_> =
                nodes.iter().map(|node| node["peers"].as_array().map_or(0, Vec::len)).collect();
            (nodes.len(), counts) == (6, [expected_count].into())
                && cluster.get_cluster_status(0)["groups_to_move"] == 0
        })
    };
    wait_for_peer_counts(4);
    assert_eq!(cluster.get_cluster_status(0)["layout"], "cells");
    let run_command = |name| run_tailwater(&["cluster", name, "--endpoint", cluster.get_node_url(5)], b"");
    assert!(run_command("form-triples").is_success());
    append_to_streams(&mut streams, 0, 100);
    wait_for_peer_counts(2);
    assert_eq!(cluster.get_cluster_status(0)["layout"], "triples");
    assert_streams_read_back(&streams, &[0, 2]);
}
