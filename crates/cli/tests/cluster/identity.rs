//! Restarts without a freshness marker beside a dead node.

use tailwater_testkit::{ClusterOptions, wait_until};

use crate::support::{
    append_to_streams, assert_streams_read_back, create_stream_per_group, run_tailwater, start_cluster,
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
    let get_status_text = || String::from_utf8(run_command(&["status"]).expect_success()).unwrap();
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
