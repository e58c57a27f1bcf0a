//! `tailwater dev`: reopening, restarting a node, and refusing bad arguments.

use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use tailwater_testkit::{ClusterOptions, PortRange, TestCluster, send_request, wait_until};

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

#[test]
fn reach_the_local_object_store_without_the_http_proxy() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["dev", "--exit-with-stdin", "--nodes", "1", "--groups", "4"]);
    command.args(["--port", &ports.get_first_port().to_string(), "--data-dir"]).arg(directory.path());
    command.env("http_proxy", format!("http://{}", proxy.local_addr().unwrap()));
    command.env_remove("no_proxy").env_remove("NO_PROXY");
    let mut dev = command.process_group(0).stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut has_used_proxy = false;
    wait_until("the cluster is ready or has used the proxy", || {
        has_used_proxy = proxy.accept().is_ok();
        has_used_proxy || directory.path().join("cluster.json").exists()
    });
    dev.wait().unwrap();
    assert!(!has_used_proxy);
}
