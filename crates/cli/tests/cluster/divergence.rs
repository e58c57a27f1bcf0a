//! Real nodes, one of which closes the stream `faulty` when it creates it.
//!
//! No setting of `tailwater` causes that, so this test executable stands in for a build with such a bug.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::Value;
use tailwater_server::{Settings, run_server};
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::released_data::{extract_archive, list_archives};
use crate::support::{
    NO_UPLOAD_SETTINGS, PROGRAM, RecordedStream, run_tailwater, send_with_retries, start_cluster, sum_metric,
};

const FAULTY_NAME: &str = "faulty";
/// The arguments of `tailwater server`, one on each line.
const ARGUMENTS_VARIABLE: &str = "TEST_NODE_ARGUMENTS";
const FAULT_VARIABLE: &str = "TEST_NODE_HAS_FAULT";

#[test]
#[ignore = "the other tests run it as a node's process"]
fn run_node_process() {
    let Ok(arguments) = std::env::var(ARGUMENTS_VARIABLE) else { return };
    let arguments: Vec<_> = arguments.lines().map(String::from).collect();
    let list_values = |flag: &str| -> Vec<_> {
        arguments.windows(2).filter(|pair| pair[0] == flag).map(|pair| pair[1].clone()).collect()
    };
    let config_paths = list_values("--config");
    let mut settings = Settings::load(Some(config_paths[0].as_ref()), [], &list_values("--set")).unwrap();
    if std::env::var(FAULT_VARIABLE).unwrap() == "true" {
        settings.inject_apply_fault(FAULTY_NAME);
    }
    run_server(settings, || ()).unwrap();
}

fn restart_as_test_executable(cluster: &mut TestCluster, index: usize, has_fault: bool) {
    let path = cluster.get_directory().join(format!("node-{index}-{has_fault}.sh"));
    let script = format!(
        "#!/bin/sh\n{ARGUMENTS_VARIABLE}=$(printf '%s\\n' \"$@\") {FAULT_VARIABLE}={has_fault} \
         exec '{}' --ignored --exact --nocapture divergence::run_node_process\n",
        std::env::current_exe().unwrap().display()
    );
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    restart_as(cluster, index, path.to_str().unwrap());
}

fn restart_as(cluster: &mut TestCluster, index: usize, program: &str) {
    cluster.kill_node(index);
    cluster.set_node_program(index, program);
    cluster.restart_node(index);
    cluster.wait_until_ready();
}

/// Returns a cluster of one group, and a stream whose bytes are in no object. Node index 0 is the preferred leader.
fn start_single_group() -> (TestCluster, RecordedStream) {
    let options = NO_UPLOAD_SETTINGS
        .into_iter()
        .fold(ClusterOptions::default(), |options, (key, value)| options.with_setting(key, value));
    let cluster = start_cluster(ClusterOptions { group_count: 1, ..options });
    let mut stream = RecordedStream::create(&cluster, 0, "intact");
    stream.append_bytes(0, b"before the divergence");
    (cluster, stream)
}

fn find_leader(cluster: &TestCluster) -> Option<usize> {
    let status = cluster.get_cluster_status(0);
    status["nodes"].as_array()?.iter().position(|node| node["leader_count"] == 1)
}

/// The appends to `stream` make the next comparison due.
fn create_faulty_stream(cluster: &TestCluster, stream: &mut RecordedStream) {
    send_with_retries("PUT", &cluster.get_stream_url(0, FAULTY_NAME), &[("content-type", "text/plain")], b"");
    (0..100).for_each(|_| stream.append_bytes(0, b"."));
}

fn assert_faulty_stream_is_open(cluster: &TestCluster, index: usize) {
    let response = send_with_retries("HEAD", &cluster.get_stream_url(index, FAULTY_NAME), &[], b"");
    assert_eq!((response.status, response.get_header("stream-closed")), (200, None));
}

fn read_status_text(cluster: &TestCluster) -> String {
    let arguments = ["cluster", "--endpoint", cluster.get_node_url(0), "status"];
    run_tailwater(&arguments, b"").expect_status_text()
}

/// Checks the quarantine of node `index`, and that its new state matches and can replace another replica.
fn check_rebuild(cluster: &mut TestCluster, index: usize, stream: &mut RecordedStream) {
    wait_until("the replica is rebuilt", || {
        let counts = ["quarantined", "diverged"]
            .map(|name| cluster.get_metric(index, &format!("tailwater_{name}_replicas")));
        counts == [1.0, 0.0]
    });
    assert!(
        read_status_text(cluster)
            .contains(&format!("Node {} keeps the state of diverged replicas", index + 1))
    );
    let path = fs::read_dir(cluster.get_data_directory(index).join("diverged"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let lines: Vec<Value> =
        fs::read_to_string(&path).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let decode_field =
        |line: &Value, field: &str| BASE64_STANDARD.decode(line[field].as_str().unwrap_or("")).unwrap();
    assert!(lines.iter().any(|line| decode_field(line, "key") == format!("s{FAULTY_NAME}").as_bytes()));
    assert!(
        lines
            .iter()
            .any(|line| line["stream"] == "intact" && decode_field(line, "data").starts_with(b"before"))
    );
    fs::remove_file(path).unwrap();
    wait_until("the deletion is noticed", || {
        cluster.get_metric(index, "tailwater_quarantined_replicas") == 0.0
    });

    // The rebuilt replica is the only one that has the last append, so it must become the leader.
    let [lagging_index, other_index] = [1, 2].map(|distance| (index + distance) % 3);
    cluster.kill_node(lagging_index);
    stream.append_bytes(index, b"after the rebuild");
    cluster.kill_node(other_index);
    cluster.restart_node(lagging_index);
    assert_faulty_stream_is_open(cluster, index);
    stream.assert_reads_back(index);
    stream.assert_retries_deduplicated(index);
}

#[test]
fn rebuild_a_follower_at_once_if_all_run_the_same_binary() {
    let (mut cluster, mut stream) = start_single_group();
    (0..3).for_each(|index| restart_as_test_executable(&mut cluster, index, index == 2));
    wait_until("node index 0 leads", || find_leader(&cluster) == Some(0));
    create_faulty_stream(&cluster, &mut stream);
    wait_until("a mismatch is counted", || {
        sum_metric(&cluster, &[0, 1, 2], "tailwater_mismatched_state_checksums_total") > 0.0
    });
    // The fault harness looks for this text.
    wait_until("the mismatch is logged", || {
        (0..3).any(|index| cluster.read_node_log(index).contains("state checksums of replicas differ"))
    });
    check_rebuild(&mut cluster, 2, &mut stream);
}

#[test]
fn stop_a_leader_with_another_binary_until_it_is_rolled_back() {
    let (mut cluster, mut stream) = start_single_group();
    restart_as_test_executable(&mut cluster, 0, true);
    wait_until("node index 0 leads", || find_leader(&cluster) == Some(0));
    create_faulty_stream(&cluster, &mut stream);
    wait_until("the replica has diverged", || cluster.get_metric(0, "tailwater_diverged_replicas") == 1.0);
    (0..3).for_each(|index| assert_faulty_stream_is_open(&cluster, index));
    assert!(read_status_text(&cluster).contains("Node 1 has stopped answering for the groups [0]"));
    assert_eq!(cluster.get_cluster_status(1)["nodes"][0]["diverged_replica_count"], 1);

    // Its log still counts toward the quorum.
    cluster.kill_node(2);
    stream.append_bytes(0, b"with a diverged replica");
    cluster.restart_node(2);
    let checkpoint_count = cluster.get_metric(0, "tailwater_checkpoints_total");
    wait_until("the divergence is saved", || {
        stream.append_bytes(0, b".");
        cluster.get_metric(0, "tailwater_checkpoints_total") >= checkpoint_count + 2.0
    });
    assert!(!cluster.get_data_directory(0).join("diverged").exists());

    // A diverged replica reports no checksum, so only its saved state can cause the rebuild.
    restart_as(&mut cluster, 0, PROGRAM);
    check_rebuild(&mut cluster, 0, &mut stream);
}

/// Each replica has migrated another checkpoint, and replays the earlier release's entries after it.
#[test]
fn find_no_difference_in_the_data_of_every_release() {
    let options = ClusterOptions { group_count: 3, ..ClusterOptions::default() }
        .with_setting("streams.retention", "36500d");
    for path in list_archives() {
        let cluster = TestCluster::start_in_directory(PROGRAM, options.clone(), extract_archive(&path));
        let sum_counters =
            |name| sum_metric(&cluster, &[0, 1, 2], &format!("tailwater_{name}_state_checksums_total"));
        wait_until("two followers of each of four groups have reported", || sum_counters("compared") >= 8.0);
        assert_eq!(sum_counters("mismatched"), 0.0, "{}", path.display());
    }
}
