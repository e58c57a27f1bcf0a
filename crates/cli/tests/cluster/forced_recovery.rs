//! `tailwater cluster recover`.

use std::path::{Path, PathBuf};
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::support::{
    RecordedStream, append_to_streams, assert_streams_read_back, build_tiering_options,
    create_stream_per_group, run_tailwater, send_once, start_cluster, wait_until_tiered,
};

/// Returns the ID of node 0's plan, once more than `group_count` groups have lost their quorum.
pub fn wait_for_plan_id(cluster: &TestCluster, group_count: usize) -> String {
    let url = format!("{}/v1/cluster/recover", cluster.get_node_url(0));
    let get_plan = || serde_json::from_slice::<Value>(&send_once("GET", &url, &[], &[]).body).unwrap();
    wait_until("no group has a quorum", || {
        get_plan()["groups"].as_array().is_some_and(|groups| groups.len() > group_count)
    });
    get_plan()["plan_id"].as_str().unwrap().to_owned()
}

/// Recovers through node 0, once more than `group_count` groups have lost their quorum.
pub fn recover_all_groups(cluster: &TestCluster, group_count: usize) {
    let plan_id = wait_for_plan_id(cluster, group_count);
    let arguments = ["cluster", "recover", "--endpoint", cluster.get_node_url(0)];
    let run_confirmed =
        |plan_id: &str| run_tailwater(&[&arguments[..], &["--confirm", plan_id]].concat(), &[]);
    run_tailwater(&arguments, b"recover\n").assert_failure(&["nothing was changed", &plan_id]);
    run_confirmed("0").assert_failure(&["nothing was changed"]);
    let output = String::from_utf8(run_confirmed(&plan_id).expect_success()).unwrap();
    assert!(output.contains("may be lost") && output.contains("in epoch 1"), "{output}");
    let output = String::from_utf8(run_confirmed(&plan_id).expect_success()).unwrap();
    assert!(output.contains("nothing to recover"), "{output}");
}

pub fn assert_streams_closed(streams: &mut [RecordedStream], node_index: usize) {
    for stream in streams {
        stream.assert_reads_back(node_index);
        let response =
            stream.try_append_bytes(node_index, b"other bytes").expect("the stream took an append");
        assert_eq!((response.status, response.get_header("stream-closed")), (409, Some("true")));
    }
}

#[test]
fn recover_from_dead_majority_and_replicate_to_returning_nodes() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 6, ..build_tiering_options() });
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 3_000);
    wait_until_tiered(&cluster, &[0, 1, 2]);
    cluster.kill_node(1);
    // Every quorum now includes node 0.
    append_to_streams(&mut streams, 0, 300);
    // The entry of a barrier tells node 0 that these appends are committed, without a wait for their upload.
    for stream in &streams {
        run_tailwater(&["read", "--fence", &stream.name, "--endpoint", cluster.get_node_url(0)], &[])
            .expect_success();
    }
    cluster.kill_node(2);

    recover_all_groups(&cluster, 6);
    assert_streams_closed(&mut streams, 0);
    let mut new_streams = [RecordedStream::create(&cluster, 0, "after-recovery")];
    append_to_streams(&mut new_streams, 0, 3_000);
    wait_until_tiered(&cluster, &[0]);

    cluster.restart_node(1);
    cluster.restart_node(2);
    cluster.wait_until_ready();
    wait_until("every group has three replicas", || {
        let status = cluster.get_cluster_status(0);
        status["groups_under_replicated"] == 0 && status["groups_moving"] == 0
    });
    cluster.kill_node(0);
    append_to_streams(&mut new_streams, 1, 300);
    assert_streams_read_back(&new_streams, &[1, 2]);
    assert_streams_closed(&mut streams, 2);
}

#[test]
fn recover_rolled_back_single_node() {
    let mut cluster =
        start_cluster(ClusterOptions { node_count: 1, group_count: 6, ..build_tiering_options() });
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_node(0);
    let (data_directory, backup) = (cluster.get_data_directory(0), cluster.get_directory().join("backup"));
    assert!(
        std::process::Command::new("cp")
            .arg("-R")
            .args([&data_directory, &backup])
            .status()
            .unwrap()
            .success()
    );
    cluster.restart_node(0);
    RecordedStream::create(&cluster, 0, "lost").append_bytes(0, b"lost");
    cluster.kill_node(0);
    std::fs::remove_dir_all(&data_directory).unwrap();
    // Like a snapshot below the file system, the directory is then not recognized as a copy.
    std::fs::remove_file(backup.join("fingerprint")).unwrap();
    std::fs::rename(backup, data_directory).unwrap();
    cluster.restart_node(0);

    recover_all_groups(&cluster, 6);
    assert_streams_closed(&mut streams, 0);
    assert_eq!(send_once("GET", &cluster.get_stream_url(0, "lost"), &[], &[]).status, 404);
}

#[test]
fn export_acknowledged_appends_that_restarted_survivor_cannot_confirm() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 6, ..build_tiering_options() });
    // Every quorum now includes node 2.
    cluster.kill_node(0);
    let mut stream = RecordedStream::create(&cluster, 2, "chat");
    let appends = [vec![b'a'; 300], vec![b'b'; 300], vec![b'c'; 8 << 20]];
    appends.iter().for_each(|data| stream.append_bytes(2, data));
    cluster.kill_node(2);
    cluster.kill_node(1);
    cluster.restart_node(2);
    // The command runs on an empty node, so the log crosses a peer connection.
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    cluster.restart_node(0);

    recover_all_groups(&cluster, 6);
    let endpoint = ["--endpoint", cluster.get_node_url(0)];
    let run_command =
        |arguments: &[&str]| run_tailwater(&[arguments, &endpoint].concat(), &[]).expect_success();
    let mut bytes = match send_once("HEAD", &cluster.get_stream_url(0, "chat"), &[], &[]).status {
        404 => Vec::new(),
        _ => run_command(&["read", "chat"]),
    };
    for line in String::from_utf8(run_command(&["cluster", "recover", "--export"])).unwrap().lines() {
        let line: Value = serde_json::from_str(line).unwrap();
        assert_eq!(line["stream"], "chat");
        let data = BASE64_STANDARD.decode(line["data"].as_str().unwrap()).unwrap();
        let sequence = line["producer"]["sequence"].as_u64().unwrap() as usize;
        assert!(data == appends[sequence], "entry {} has other bytes", line["entry"]);
        // A retry is an entry of its own, and its first attempt may be in the stream or in the export.
        if bytes.len() < appends[..=sequence].iter().map(Vec::len).sum() {
            bytes.extend(data);
        }
    }
    assert!(bytes == appends.concat(), "the stream and the export hold {} bytes", bytes.len());
    let unknown_url = format!("{}/v1/cluster/recover/unconfirmed/unknown", cluster.get_node_url(0));
    assert_eq!(send_once("GET", &unknown_url, &[], &[]).status, 404);
}

#[test]
fn report_erasure_that_cannot_reach_discarded_objects() {
    let options = ClusterOptions { group_count: 1, ..build_tiering_options() }
        .with_setting("tiering.compaction_interval", "1s")
        .with_setting("tiering.gc_interval", "1s")
        .with_setting("tiering.gc_grace", "0s");
    let mut cluster = start_cluster(options);
    RecordedStream::create(&cluster, 0, "chat").append_bytes(0, b"private");
    wait_until_tiered(&cluster, &[0, 1, 2]);
    cluster.kill_node(1);
    // Node 0 holds all earlier entries once this is acknowledged.
    RecordedStream::create(&cluster, 0, "other");
    cluster.kill_node(2);
    recover_all_groups(&cluster, 1);

    let count_overdue = || cluster.get_metric(0, "tailwater_tiering_overdue_erasures_total");
    assert_eq!(count_overdue(), 0.0);
    run_tailwater(&["delete", "chat", "--endpoint", cluster.get_node_url(0)], &[]).expect_success();
    wait_until("the erasure counts as overdue", || count_overdue() > 0.0);
}

/// Returns the path of the backup.
fn back_up_directory(directory: &Path) -> PathBuf {
    let backup = directory.with_extension("backup");
    assert!(Command::new("cp").arg("-R").args([directory, &backup]).status().unwrap().success());
    backup
}

fn restore_directory(directory: &Path) {
    std::fs::remove_dir_all(directory).unwrap();
    std::fs::rename(directory.with_extension("backup"), directory).unwrap();
}

#[test]
fn accept_outdated_snapshots_only_in_new_epoch() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 6, ..build_tiering_options() });
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_all_nodes();
    for index in 0..3 {
        // Without its fingerprint, a copy passes for the original, as a block-level snapshot does.
        std::fs::remove_file(back_up_directory(&cluster.get_data_directory(index)).join("fingerprint"))
            .unwrap();
    }
    (0..3).for_each(|index| cluster.restart_node(index));
    RecordedStream::create(&cluster, 0, "lost").append_bytes(0, b"lost");
    wait_until("a heartbeat is written", || !cluster.get_cluster_status(0)["bucket_ownership"].is_null());
    cluster.kill_all_nodes();
    for index in 0..3 {
        cluster.remove_freshness_marker(index);
        restore_directory(&cluster.get_data_directory(index));
        cluster.restart_node(index);
    }
    wait_until("the cluster is superseded", || {
        cluster.get_cluster_status(0)["bucket_ownership"] == "superseded"
    });
    for command in ["claim-bucket", "resume"] {
        run_tailwater(&["cluster", command, "--endpoint", cluster.get_node_url(0)], &[])
            .assert_failure(&["tailwater cluster recover"]);
    }
    recover_all_groups(&cluster, 6);
    assert_streams_closed(&mut streams, 0);
}

#[test]
fn recover_restored_backup_of_three_nodes_and_their_bucket() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 6, ..build_tiering_options() });
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 300);
    let stop_cluster = |cluster: &mut TestCluster| {
        (0..3).for_each(|index| cluster.terminate_node(index));
        cluster.kill_store();
    };
    let restart_cluster = |cluster: &mut TestCluster| {
        cluster.restart_store();
        (0..3).for_each(|index| cluster.restart_node(index));
    };
    stop_cluster(&mut cluster);
    let directories = (0..3).map(|index| cluster.get_data_directory(index));
    let directories: Vec<_> = directories.chain([cluster.get_directory().join("object-store")]).collect();
    directories.iter().for_each(|directory| drop(back_up_directory(directory)));
    restart_cluster(&mut cluster);
    RecordedStream::create(&cluster, 0, "lost").append_bytes(0, b"lost");
    stop_cluster(&mut cluster);
    directories.iter().for_each(|directory| restore_directory(directory));
    (0..3).for_each(|index| cluster.remove_freshness_marker(index));
    restart_cluster(&mut cluster);

    // The metadata group elects a leader, since the nodes may only have moved.
    wait_until("the cluster waits", || cluster.get_cluster_status(0)["bucket_ownership"] == "waiting");
    recover_all_groups(&cluster, 5);
    assert_streams_closed(&mut streams, 1);
    RecordedStream::create(&cluster, 2, "lost").append_bytes(2, b"other");
}
