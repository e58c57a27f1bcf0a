//! A node returns with missing log entries, an empty disk or an old disk.

use std::fs;
use std::process::Command;

use tailwater_testkit::{ClusterOptions, TestCluster, send_request, wait_until};

use crate::support::{
    MIB, RecordedStream, append_to_streams, assert_streams_read_back, build_tiering_options,
    create_stream_per_group, send_once, start_cluster, wait_until_leaders_balanced, wait_until_tiered,
};

const INSTALLED_SNAPSHOTS: &str = "tailwater_installed_snapshots_total";

/// Shows that node 2 has caught up: it serves its groups as leader, and then completes every quorum.
fn assert_last_node_caught_up(cluster: &mut TestCluster, streams: &mut [RecordedStream]) {
    wait_until_leaders_balanced(cluster);
    assert_streams_read_back(streams, &[2]);
    cluster.kill_node(0);
    append_to_streams(streams, 2, 300);
    assert_streams_read_back(streams, &[1]);
}

#[test]
fn catch_up_from_log() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let mut streams = create_stream_per_group(&cluster);
    cluster.kill_node(2);
    (0..10).for_each(|_| append_to_streams(&mut streams, 0, 300));
    cluster.restart_node(2);
    assert_last_node_caught_up(&mut cluster, &mut streams);
    assert_eq!(cluster.get_metric(2, INSTALLED_SNAPSHOTS), 0.0);
}

/// Node 2 misses more than the log holds. Returns how many of its snapshots were deltas.
fn catch_up_from_snapshot_without_object_store(catch_up_window: &str) -> f64 {
    // The single worker keeps about 31 MiB of log entries, and the node misses 75 MiB.
    let options = ClusterOptions { group_count: 6, ..build_tiering_options() }
        .with_setting("node.threads", "1")
        .with_setting("node.memory_budget", "256MiB")
        .with_setting("storage.catch_up_window", catch_up_window);
    let mut cluster = start_cluster(options);
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 300);
    // Node 2 then has a checkpoint of every group.
    wait_until_tiered(&cluster, &[0, 1, 2]);
    cluster.set_store_faults(r#"{"outage":true}"#);
    cluster.kill_node(2);
    (0..25).for_each(|_| append_to_streams(&mut streams, 0, MIB / 2));
    cluster.restart_node(2);
    wait_until_leaders_balanced(&cluster);
    streams.iter().for_each(|stream| stream.assert_reads_from(2, 300));
    assert!(cluster.get_metric(2, INSTALLED_SNAPSHOTS) > 0.0);
    // Node 2 also completes every quorum while the store is still down.
    cluster.kill_node(0);
    append_to_streams(&mut streams, 2, 300);
    streams.iter().for_each(|stream| stream.assert_reads_from(1, 300));
    cluster.restart_node(0);
    cluster.set_store_faults("{}");
    assert_last_node_caught_up(&mut cluster, &mut streams);
    cluster.get_metric(2, "tailwater_fetched_delta_snapshots_total")
}

#[test]
fn catch_up_from_delta_snapshot() {
    assert!(catch_up_from_snapshot_without_object_store("30m") > 0.0);
}

#[test]
fn catch_up_from_full_snapshot() {
    assert_eq!(catch_up_from_snapshot_without_object_store("0s"), 0.0);
}

#[test]
fn replace_every_disk_in_turn() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 3_000);
    wait_until_tiered(&cluster, &[0, 1, 2]);
    // The later appends cannot be uploaded, so they survive only if each node copies them.
    cluster.set_store_faults(r#"{"outage":true}"#);
    for index in 0..3 {
        append_to_streams(&mut streams, index, 3_000);
        cluster.kill_node(index);
        cluster.erase_node_data(index);
        cluster.restart_node(index);
        cluster.wait_until_ready();
    }
    cluster.set_store_faults("{}");
    assert_last_node_caught_up(&mut cluster, &mut streams);
    streams.iter().for_each(|stream| stream.assert_retries_deduplicated(2));
}

/// Nodes 0 and 2 acknowledge appends without node 1. Node 0 then stops, and `corrupt_disk` makes node 2
/// lose those appends. Nodes 1 and 2 must not form a quorum.
fn check_node_with_lost_appends_cannot_vote(corrupt_disk: impl Fn(&TestCluster)) {
    let mut cluster = start_cluster(ClusterOptions { group_count: 3, ..ClusterOptions::default() });
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_node(2);
    let mut copy_command = Command::new("cp");
    copy_command.arg("-R").arg(cluster.get_data_directory(2)).arg(cluster.get_directory().join("backup"));
    assert!(copy_command.status().unwrap().success());
    cluster.restart_node(2);
    cluster.wait_until_ready();

    cluster.kill_node(1);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_all_nodes();
    corrupt_disk(&cluster);
    cluster.restart_node(1);
    cluster.restart_node(2);
    wait_until("the node has joined with unverified replicas", || {
        let response = send_request("GET", &format!("{}/readyz", cluster.get_node_url(2)), &[], &[]).unwrap();
        assert_eq!(response.status, 503);
        let text = response.get_text();
        // If node 1 was the coordinator, it may have missed its successor's session. Neither node then has a permit.
        text.contains("not verified")
            || (text.contains("outdated copy") && {
                let node = &cluster.get_cluster_status(2)["nodes"][2];
                ["unverified_replica_count", "lost_replica_count"]
                    .iter()
                    .any(|field| node[field].as_u64() > Some(0))
            })
    });
    std::thread::scope(|scope| {
        for url in streams.iter().flat_map(|stream| [stream.get_url(1), stream.get_url(2)]) {
            scope.spawn(|| assert_eq!(send_once("GET", url, &[], &[]).status, 503));
        }
    });
    // A leader without a permit would answer with 503 too.
    assert_eq!([1, 2].map(|index| cluster.get_metric(index, "tailwater_leaders")), [0.0; 2]);
    cluster.restart_node(0);
    assert_last_node_caught_up(&mut cluster, &mut streams);
}

#[test]
fn exclude_node_with_empty_disk_from_quorum() {
    check_node_with_lost_appends_cannot_vote(|cluster| cluster.erase_node_data(2));
}

#[test]
fn exclude_node_with_old_disk_from_quorum() {
    check_node_with_lost_appends_cannot_vote(|cluster| {
        cluster.erase_node_data(2);
        fs::rename(cluster.get_directory().join("backup"), cluster.get_data_directory(2)).unwrap();
        // Like a snapshot below the file system, the directory is then not recognized as a copy.
        fs::remove_file(cluster.get_data_directory(2).join("fingerprint")).unwrap();
    });
}
