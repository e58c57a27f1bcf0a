//! The commands `server`, `cluster` and `bench`.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;

use serde_json::Value;
use tailwater_server::ClusterStatus;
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

/// Returns the URL of a server that answers its first request with `first_status`, and all others with `later_status`.
fn serve_statuses(first_status: ClusterStatus, later_status: ClusterStatus) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let statuses = std::iter::once(first_status).chain(std::iter::repeat(later_status));
    std::thread::spawn(move || {
        for (status, connection) in statuses.zip(listener.incoming()) {
            let (mut connection, body) = (connection.unwrap(), serde_json::to_string(&status).unwrap());
            BufReader::new(&connection).lines().find(|line| line.as_ref().unwrap().is_empty());
            let length = body.len();
            write!(
                connection,
                "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
            )
            .unwrap();
            connection.read_to_end(&mut Vec::new()).ok();
        }
    });
    url
}

#[test]
fn wait_for_removal_despite_status_that_cannot_show_it() {
    let status = ClusterStatus {
        initialized: true,
        cluster_id: Some("a".into()),
        map_version: 5,
        ..Default::default()
    };
    let cases = [
        (ClusterStatus::default(), false),
        (ClusterStatus { cluster_id: Some("b".into()), ..status.clone() }, false),
        (ClusterStatus { map_version: 1, ..status.clone() }, false),
        (ClusterStatus { map_version: 6, ..status.clone() }, true),
    ];
    for (later_status, is_finished) in cases {
        let endpoint = serve_statuses(status.clone(), later_status.clone());
        let arguments = ["cluster", "remove", "4", "--timeout", "1ms", "--endpoint", &endpoint];
        let output = Command::new(PROGRAM).args(arguments).output().unwrap();
        let has_timed_out = String::from_utf8_lossy(&output.stderr).contains("have not finished `remove`");
        assert_eq!((output.status.success(), has_timed_out), (is_finished, !is_finished), "{later_status:?}");
    }
}

#[test]
fn finish_command_whose_standard_error_has_no_reader() {
    let directory = TempDir::new().unwrap();
    let generate_keys = || {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["keys", "generate"]).current_dir(&directory).stderr(writer).output().unwrap()
    };
    let output = generate_keys();
    assert_eq!(output.status.code(), Some(0));
    assert!(output.stdout.starts_with(b"[auth]"));
    assert_eq!(generate_keys().status.code(), Some(1), "the keys exist");
}
