//! Clean stops, and restarts without a freshness marker beside a dead node.

mod ambient_endpoint;
mod backups;

use tailwater_testkit::{ClusterOptions, TestCluster, send_request, wait_until};

use crate::support::{
    append_to_streams, assert_streams_read_back, build_tiering_options, create_stream_per_group,
    run_tailwater, start_cluster,
};

#[test]
fn resume_after_clean_container_restart_beside_dead_node() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let mut streams = create_stream_per_group(&cluster);
    cluster.kill_node(2);
    append_to_streams(&mut streams, 0, 300);
    cluster.terminate_node(1);
    cluster.remove_freshness_marker(1);
    cluster.restart_node(1);
    append_to_streams(&mut streams, 0, 300);
    assert_streams_read_back(&streams, &[0, 1]);
}

#[test]
fn resume_beside_dead_node_after_clean_restart_during_store_outage() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let mut streams = create_stream_per_group(&cluster);
    cluster.kill_node(2);
    cluster.terminate_node(1);
    cluster.kill_store();
    cluster.restart_node(1);
    wait_until("the first claim has timed out", || cluster.read_node_log(1).contains("not starting until"));
    cluster.restart_store();
    append_to_streams(&mut streams, 0, 300);
    assert_streams_read_back(&streams, &[0, 1]);
}

#[test]
fn name_remedy_and_resume_with_trust_disk_after_unclean_reboot_beside_dead_node() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let mut streams = create_stream_per_group(&cluster);
    cluster.kill_node(2);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_node(1);
    cluster.remove_freshness_marker(1);
    cluster.restart_node(1);
    let run_command = |arguments: &[&str]| {
        run_tailwater(&[&["cluster", "--endpoint", cluster.get_node_url(0)], arguments].concat(), b"")
    };
    let get_status_text = || run_command(&["status"]).expect_status_text();
    wait_until("the status names the remedy", || {
        get_status_text().contains("`tailwater cluster trust-disk 2`")
    });

    run_command(&["trust-disk", "3"]).assert_failure(&["node 3 is unavailable"]);
    run_command(&["trust-disk", "9"]).assert_failure(&["node 9 is not a member"]);
    run_command(&["trust-disk", "2"]).expect_success();
    append_to_streams(&mut streams, 0, 300);
    assert_streams_read_back(&streams, &[0, 1]);
    wait_until("the status names no remedy", || !get_status_text().contains("trust-disk"));
}

/// Returns the highest WAL sequence number in the keys of `positions/`.
fn find_published_sequence(cluster: &TestCluster) -> Option<u64> {
    let response = send_request("GET", &format!("{}/_keys", cluster.get_store_url()), &[], &[]).unwrap();
    let keys: Vec<String> = serde_json::from_slice(&response.body).unwrap();
    let sequences = keys.iter().filter_map(|key| key.split_once("/positions/")?.1.split('-').nth(1));
    sequences.map(|text| u64::from_str_radix(text, 16).unwrap()).max()
}

/// The end of the WAL thread must not end the process. That race was lost in most stops, so the test has several.
#[test]
fn publish_position_before_exit_of_clean_stop() {
    let mut cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let mut streams = create_stream_per_group(&cluster);
    let mut stop_sequence = None;
    for stop_index in 0..3 {
        wait_until("the run has published a position", || find_published_sequence(&cluster) > stop_sequence);
        let earlier_sequence = find_published_sequence(&cluster);
        append_to_streams(&mut streams, 0, 10);
        cluster.terminate_node(0);
        stop_sequence = find_published_sequence(&cluster);
        assert!(stop_sequence > earlier_sequence, "stop {stop_index} has published no position");
        cluster.restart_node(0);
    }
}

/// The peers still have connections to the removed process.
#[test]
fn join_with_id_of_removed_node_that_still_runs() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let index = cluster.add_node("zone-1");
    wait_until("node 4 has joined", || cluster.get_cluster_status(0)["nodes"][3].is_object());
    let remove_node = |cluster: &TestCluster, id| {
        run_tailwater(&["cluster", "--endpoint", cluster.get_node_url(0), "remove", id], b"").expect_success()
    };
    remove_node(&cluster, "3");
    cluster.add_node("zone-2");
    wait_until("node 5 has joined", || cluster.get_cluster_status(0)["nodes"][3].is_object());
    remove_node(&cluster, "4");
    cluster.kill_node(index);
    cluster.erase_node_data(index);
    cluster.add_node_setting(index, "node.id", "3");
    cluster.restart_node(index);
    wait_until("the removed process exits", || cluster.read_node_log(2).contains("node 3 was removed"));
    wait_until("the new node 3 has replicas", || {
        let node = &cluster.get_cluster_status(0)["nodes"][2];
        node["id"] == 3 && node["is_ready"] == true && node["replica_count"].as_u64() > Some(0)
    });
}

#[test]
fn name_remedy_if_resume_leaves_groups_unavailable() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 6, ..build_tiering_options() });
    let mut streams = create_stream_per_group(&cluster);
    cluster.kill_node(2);
    cluster.terminate_node(1);
    cluster.kill_store();
    // The node cannot claim its clean stop, and waits for the store or for the dead voter.
    cluster.restart_node(1);
    let run_command = |arguments: &[&str]| {
        run_tailwater(&[&["cluster", "--endpoint", cluster.get_node_url(0)], arguments].concat(), &[])
    };
    run_command(&["resume"]).assert_failure(&["only 0 of 6 groups", "tailwater cluster trust-disk 2"]);
    run_command(&["trust-disk", "2", "--skip-bucket-check"]).expect_success();
    run_command(&["resume"]).expect_success();
    append_to_streams(&mut streams, 0, 300);
}

#[test]
fn trust_all_reachable_disks_after_power_loss() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 3, ..ClusterOptions::default() });
    let mut streams = create_stream_per_group(&cluster);
    cluster.kill_all_nodes();
    for index in [0, 1] {
        cluster.remove_freshness_marker(index);
        cluster.restart_node(index);
        wait_until("the node has loaded its replicas", || {
            cluster.get_cluster_status(0)["nodes"][index]["unverified_replica_count"].as_u64() > Some(0)
        });
    }
    run_tailwater(&["cluster", "trust-disk", "--all", "--endpoint", cluster.get_node_url(0)], &[])
        .expect_success();
    append_to_streams(&mut streams, 0, 300);
    streams.iter().for_each(|stream| stream.assert_reads_back(1));
}
