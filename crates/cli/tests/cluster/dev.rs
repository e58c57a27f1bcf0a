//! `tailwater dev`: reopening, restarting a node, and refusing bad arguments.

use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use tailwater_testkit::{ClusterOptions, PortRange, TestCluster, send_request};

use crate::support::PROGRAM;

/// Runs `tailwater dev`, expects it to fail, and returns its error output.
fn run_failing_dev(directory: &Path, port: u16, arguments: &[&str]) -> String {
    let mut command = Command::new(PROGRAM);
    command.args(["dev", "--port", &port.to_string(), "--data-dir"]).arg(directory).args(arguments);
    let output = command.output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn keep_streams_when_a_node_restarts_empty_and_when_reopened() {
    let mut cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    let read_stream =
        |cluster: &TestCluster| send_request("GET", &cluster.get_stream_url(0, "chat"), &[], &[]).unwrap();
    assert_eq!(send_request("PUT", &cluster.get_stream_url(1, "chat"), &[], b"hello").unwrap().status, 201);
    let message = run_failing_dev(cluster.get_directory(), PortRange::reserve().get_first_port(), &[]);
    assert!(message.contains("another `tailwater dev`"), "{message}");

    cluster.kill_node(0);
    cluster.erase_node_data(0);
    cluster.restart_node(0);
    cluster.wait_until_ready();
    assert_eq!(read_stream(&cluster).get_text(), "hello");

    cluster.kill_node(0);
    cluster.reopen();
    assert_eq!(read_stream(&cluster).get_text(), "hello");
}

#[test]
fn name_the_cause_of_a_failed_start() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let port = ports.get_first_port();
    let message = run_failing_dev(directory.path(), port, &["--set", "node.thread=2"]);
    assert!(message.contains("unknown setting \"node.thread\""), "{message}");
    assert!(!directory.path().join("cluster.json").exists());

    let _listener = TcpListener::bind(("127.0.0.1", port + 1)).unwrap();
    let message = run_failing_dev(directory.path(), port, &[]);
    assert!(message.contains(&format!("cannot listen on 127.0.0.1:{}", port + 1)), "{message}");
}
