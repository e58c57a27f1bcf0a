//! The commands `server`, `cluster` and `bench`.

use std::process::Command;

use serde_json::Value;
use tailwater_testkit::{PortRange, send_request, wait_until};
use tempfile::TempDir;

use crate::support::{PROGRAM, RunningCommand, build_tiering_options, run_tailwater, start_cluster};

#[test]
fn create_cluster_with_server_and_init() {
    let (directory, ports) = (TempDir::new().unwrap(), PortRange::reserve());
    let address = format!("127.0.0.1:{}", ports.get_first_port());
    let mut command = Command::new(PROGRAM);
    command.args(["server", "--set", "node.threads=1", "--set", &format!("http.listen={address}")]);
    command.env("TAILWATER_PEER_LISTEN", format!("127.0.0.1:{}", ports.get_first_port() + 1));
    let _server = RunningCommand::spawn(command.current_dir(&directory), b"");
    let endpoint = format!("http://{address}");
    let get_status_code = |path| {
        send_request("GET", &format!("{endpoint}{path}"), &[], &[]).ok().map(|response| response.status)
    };
    wait_until("the node accepts requests", || get_status_code("/healthz") == Some(200));
    assert_eq!((get_status_code("/readyz"), get_status_code("/v1/stream/chat")), (Some(503), Some(503)));

    let run_command = |arguments: &[&str], input: &[u8]| {
        run_tailwater(&[arguments, &["--endpoint", &endpoint]].concat(), input).expect_success()
    };
    run_command(&["cluster", "init", "--groups", "8"], b"");
    let status: Value = serde_json::from_slice(&run_command(&["cluster", "status", "--json"], b"")).unwrap();
    assert_eq!((&status["groups_total"], &status["groups_available"]), (&8.into(), &8.into()));
    run_command(&["create", "events", "--content-type", "application/json"], b"");
    run_command(&["append", "events"], b"{\"token\":\"Hello\"}\r\n[1,2]\r\n");
    assert_eq!(run_command(&["read", "events"], b""), b"{\"token\":\"Hello\"}\n[1,2]\n");
}

#[test]
fn verify_chat_traffic_with_bench() {
    let cluster = start_cluster(build_tiering_options());
    let endpoints = [0, 1, 2].map(|index| cluster.get_node_url(index)).join(",");
    run_tailwater(
        &["bench", "--endpoint", &endpoints, "--rate", "200", "--duration", "3s", "--read-back"],
        b"",
    )
    .expect_success();
    assert!(cluster.get_metric(0, "tailwater_appends_total") > 0.0);
}

#[test]
fn time_operations_with_bench() {
    let cluster = start_cluster(build_tiering_options());
    let endpoints = [0, 1, 2].map(|index| cluster.get_node_url(index)).join(",");
    for version in ["1.1", "2"] {
        let options = format!("bench operations --streams 30 --concurrency 4 --threads 2 --http {version}");
        let arguments: Vec<_> = options.split(' ').chain(["--endpoint", &endpoints]).collect();
        let output = String::from_utf8(run_tailwater(&arguments, b"").expect_success()).unwrap();
        let operations: Vec<_> = output.lines().skip(1).filter_map(|line| line.split(' ').next()).collect();
        assert_eq!(operations, ["Create", "Head", "Read", "List", "Fork", "Trim", "Delete"]);
    }
}
