//! A process that cannot start names the cause, and leaves running clusters and their data alone.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use tailwater_testkit::{ClusterOptions, PortRange, TestCluster};
use tempfile::TempDir;

use crate::support::{
    PROGRAM, RecordedStream, RunningCommand, get_config_path, run_tailwater, start_cluster,
    wait_until_leaders_balanced,
};

/// Builds a `tailwater server` command that uses `directory` and ephemeral ports.
fn build_server_command(directory: &TempDir) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["server", "--set", "http.listen=127.0.0.1:0", "--set", "peer.listen=127.0.0.1:0"]);
    command.current_dir(directory);
    command
}

#[track_caller]
fn assert_command_fails(command: &mut Command, expected_texts: &[&str]) {
    RunningCommand::spawn(command, b"").wait_for_exit().assert_failure(expected_texts);
}

fn start_cluster_with_stream(content: &[u8]) -> (TestCluster, RecordedStream) {
    let cluster = start_cluster(ClusterOptions::default());
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_bytes(0, content);
    (cluster, stream)
}

#[test]
fn name_unknown_or_invalid_setting() {
    let directory = TempDir::new().unwrap();
    let build_command = || build_server_command(&directory);
    fs::write(directory.path().join("node.toml"), "[tiering]\nflush_intervall = '1s'\n").unwrap();
    assert_command_fails(
        build_command().args(["--config", "node.toml"]),
        &["unknown", "tiering.flush_intervall"],
    );
    assert_command_fails(build_command().args(["--set", "node.thread=2"]), &["unknown", "node.thread"]);
    assert_command_fails(
        build_command().env("TAILWATER_NODE_THREAD", "2"),
        &["unknown", "TAILWATER_NODE_THREAD"],
    );
    assert_command_fails(
        build_command().args(["--set", "storage.hot_budget=big"]),
        &["storage.hot_budget", "big"],
    );
    assert_command_fails(
        build_command().args(["--set", "node.memory_budget=16EiB"]),
        &["node.memory_budget", "above the maximum"],
    );
    assert_command_fails(build_command().args(["--config", "missing.toml"]), &["missing.toml"]);
    assert!(!directory.path().join("tailwater-data").exists());
}

#[test]
fn name_port_in_use() {
    let (directory, ports) = (TempDir::new().unwrap(), PortRange::reserve());
    let (port, address) =
        (ports.get_first_port().to_string(), format!("127.0.0.1:{}", ports.get_first_port()));
    let _listener = TcpListener::bind(&address).unwrap();
    for key in ["http.listen", "peer.listen"] {
        let mut command = build_server_command(&directory);
        assert_command_fails(
            command.args(["--set", &format!("{key}={address}")]),
            &[key, &address, "in use"],
        );
    }
    for arguments in [["dev", "--port", &port], ["object-store", "--listen", &address]] {
        let mut command = Command::new(PROGRAM);
        assert_command_fails(
            command.args(arguments).arg("--data-dir").arg(directory.path()),
            &[&address, "in use"],
        );
    }
}

#[test]
fn refuse_locked_data_directory() {
    let (cluster, mut stream) = start_cluster_with_stream(b"Hello");
    let (directory, ports) = (TempDir::new().unwrap(), PortRange::reserve());
    let mut command = build_server_command(&directory);
    assert_command_fails(command.args(["--config", &get_config_path(&cluster, 0)]), &["node-1", "locked"]);
    let mut command = Command::new(PROGRAM);
    command.args(["dev", "--port", &ports.get_first_port().to_string(), "--data-dir"]);
    assert_command_fails(command.arg(cluster.get_directory()), &["cannot lock"]);

    assert!(cluster.get_directory().join("cluster.json").exists());
    stream.append_bytes(0, b" again");
    stream.assert_reads_back(0);
}

#[test]
fn refuse_data_directory_of_another_node() {
    let (mut cluster, stream) = start_cluster_with_stream(b"Hello");
    cluster.kill_node(0);
    run_tailwater(&["server", "--config", &get_config_path(&cluster, 0), "--set", "node.id=2"], b"")
        .assert_failure(&["belongs to node 1", "node.id is 2"]);
    cluster.restart_node(0);
    wait_until_leaders_balanced(&cluster);
    stream.assert_reads_back(0);
}

#[test]
fn refuse_data_directory_of_another_cluster() {
    let mut clusters = [start_cluster_with_stream(b"first cluster"), start_cluster_with_stream(b"second")];
    clusters.iter_mut().for_each(|(cluster, _)| cluster.kill_node(0));
    let assignment = format!("node.data_dir={}", clusters[1].0.get_data_directory(0).display());
    run_tailwater(&["server", "--config", &get_config_path(&clusters[0].0, 0), "--set", &assignment], b"")
        .assert_failure(&["data directory", "another cluster"]);
    for (cluster, stream) in &mut clusters {
        cluster.restart_node(0);
        wait_until_leaders_balanced(cluster);
        stream.append_bytes(0, b" again");
        (0..3).for_each(|index| stream.assert_reads_back(index));
    }
}

#[test]
fn refuse_second_cluster_init() {
    let (cluster, stream) = start_cluster_with_stream(b"Hello");
    let endpoint = cluster.get_node_url(1);
    run_tailwater(&["cluster", "init", "--endpoint", endpoint], b"").assert_failure(&["already"]);
    stream.assert_reads_back(1);
}
