//! Runs the generator against a mock server: correct servers must pass, and incorrect ones must fail.

mod mock_server;

use std::time::{SystemTime, UNIX_EPOCH};

use clap::Parser;
use mock_server::{Fault, MockServer};
use tailwater_bench::{BenchError, ClientOptions, Report, WorkloadOptions, run_workload, verify_record};

#[derive(Parser)]
#[command(args_override_self = true)]
struct Options {
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    workload: WorkloadOptions,
}

fn parse_options(server: &MockServer, arguments: &str) -> Options {
    let defaults = "--rate 400 --warmup 0s --duration 400ms --threads 2";
    Options::parse_from(
        format!("bench --endpoint {} {defaults} {arguments}", server.get_endpoints()).split_whitespace(),
    )
}

fn run_bench(server: &MockServer, arguments: &str) -> Report {
    let options = parse_options(server, arguments);
    run_workload(&options.client, &options.workload).unwrap()
}

fn assert_all_delivered(fault: Fault, arguments: &str) -> Report {
    let report = run_bench(&MockServer::start(fault), &format!("--read-back {arguments}"));
    assert!(report.is_successful(), "{arguments}\n{report}");
    assert!(report.main.scheduled_appends > 0 && report.read_back_stream_count > 0, "{arguments}\n{report}");
    assert_eq!(report.main.acknowledged_appends, report.main.scheduled_appends, "{arguments}");
    assert_eq!(report.main.delivered_appends, report.main.scheduled_appends, "{arguments}");
    report
}

fn assert_violation(report: &Report, expected_text: &str) {
    assert!(!report.is_successful());
    assert!(report.violation_messages.iter().any(|message| message.contains(expected_text)), "{report}");
}

#[test]
fn deliver_chat_with_each_protocol_and_reader() {
    for arguments in
        ["--http 2", "--http 1.1", "--readers long-poll --offsets opaque", "--content-type image/png"]
    {
        let report = assert_all_delivered(Fault::None, arguments);
        assert_eq!(report.verified_bytes, 2 * report.main.acknowledged_bytes);
        assert!(report.errors.is_empty(), "{report}");
    }
}

#[test]
fn retry_with_same_producer_tuple() {
    for workload in ["chat", "chat --batch-interval 2ms", "zipf --streams 20", "shared --writers 5"] {
        let report = assert_all_delivered(Fault::RetryableErrors, &format!("--workload {workload}"));
        assert!(report.errors["append_http_503"] > 0 && report.errors["append_http_504"] > 0);
    }
}

#[test]
fn follow_redirects() {
    assert!(assert_all_delivered(Fault::Redirect, "--http 1.1").redirect_count > 0);
}

#[test]
fn avoid_unresponsive_endpoint() {
    let report = assert_all_delivered(Fault::UnresponsiveEndpoint, "--request-timeout 300ms");
    assert!(report.errors["create_timeout"] > 0);
}

#[test]
fn send_appends_batches_and_tails_to_leaders() {
    for arguments in ["", "--batch-interval 5ms", "--http 1.1", "--share-connections"] {
        let server = MockServer::start(Fault::None);
        let report = run_bench(&server, &format!("--routing leader {arguments}"));
        assert!(report.is_successful() && report.routed_write_count > 0, "{arguments}\n{report}");
        // A mock server that is starved of CPU counts as silent, which diverts some writes and their tails.
        let routes = server.list_request_routes();
        let misrouted_count = routes.iter().filter(|(endpoint, leader)| endpoint != leader).count() as u64;
        assert!(
            misrouted_count <= 3 * report.unrouted_write_count + report.tail_count,
            "{arguments}\n{report}"
        );
    }
}

#[test]
fn name_streams_for_the_assigned_leader() {
    let server = MockServer::start(Fault::None);
    assert!(run_bench(&server, "--routing leader --leaders-per-thread 1 --threads 1").is_successful());
    assert!(server.list_request_routes().iter().all(|&(_, leader)| leader == 0));
}

#[test]
fn use_all_endpoints_without_route_map() {
    assert_eq!(assert_all_delivered(Fault::NoRouteMap, "--routing leader").routed_write_count, 0);
}

#[test]
fn avoid_unready_endpoint() {
    for routing in ["ready", "leader"] {
        let server = MockServer::start(Fault::UnreadyEndpoint);
        assert!(run_bench(&server, &format!("--routing {routing} --duration 2s")).is_successful());
        let routes = server.list_request_routes();
        let unready_count = routes.iter().filter(|&&(endpoint, _)| endpoint == 1).count();
        assert!(unready_count < routes.len() / 4, "{routing}: {unready_count} of {}", routes.len());
    }
}

#[test]
fn leave_silent_leader_before_request_timeout() {
    let report =
        assert_all_delivered(Fault::LateUnresponsiveEndpoint, "--routing leader --request-timeout 1h");
    assert!(report.errors["append_failover"] > 0 && report.moved_tail_count > 0, "{report}");
}

/// A busy machine can silence the mock server for as long as a probe waits, so one success suffices.
#[test]
fn stay_with_busy_leader_after_request_timeouts() {
    let has_stayed = |_| {
        let arguments = "--routing leader --request-timeout 700ms --duration 2s";
        let report = assert_all_delivered(Fault::BusyEndpoint, arguments);
        report.errors.contains_key("append_timeout") && report.unrouted_write_count == 0
    };
    assert!((0..10).any(has_stayed));
}

#[test]
fn leave_silent_leader_when_another_endpoint_returns() {
    assert_all_delivered(Fault::LateOutage, "--routing leader --request-timeout 1h");
}

#[test]
fn upload_appends_larger_than_flow_control_window() {
    assert_all_delivered(Fault::None, "--rate 10 --append-bytes 1500KiB --fixed-size");
}

#[test]
fn resume_readers_and_serve_viral_stream() {
    let arguments = "--duration 1s --drop-ratio 0 --resume-at 700ms --resume-ratio 1 --idle-tails 10 \
        --viral-readers 30 --viral-late-ratio 0.5";
    let report = assert_all_delivered(Fault::None, arguments);
    assert!(report.main.resume.get_count() > 10);
    assert_eq!((report.viral.acknowledged_appends, report.viral.delivered_appends), (12, 12 * 30));
}

#[test]
fn detect_incorrect_servers() {
    for (fault, arguments, expected_text) in [
        (Fault::FlipByte, "", "wrong byte at position 50"),
        (Fault::FlipByte, "--workload shared", "wrong record"),
        (Fault::WrongAcknowledgedOffset, "--readers none", "wrong offset"),
        (Fault::WrongAcknowledgedOffset, "--offsets opaque", "offset"),
        (Fault::WrongAcknowledgedOffset, "--workload shared", "offset"),
        (Fault::HideBytes, "--drain-timeout 2s", "not delivered"),
    ] {
        assert_violation(&run_bench(&MockServer::start(fault), arguments), expected_text);
    }
}

#[test]
fn continue_and_verify_saved_record() {
    let (server, directory) = (MockServer::start(Fault::None), tempfile::tempdir().unwrap());
    let path = directory.path().join("record");
    let arguments = format!("--workload spread --streams 101 --save-record {}", path.display());
    assert!(run_bench(&server, &format!("{arguments} --rate 0 --initial-bytes 200")).is_successful());
    let report = run_bench(
        &server,
        &format!("{arguments} --from-record {} --threads 3 --history-rate 200", path.display()),
    );
    assert!(report.is_successful() && report.history_complete.get_count() > 0, "{report}");

    let verify_on = |server: &MockServer| verify_record(&parse_options(server, "").client, &path).unwrap();
    let report = verify_on(&server);
    assert!(report.is_successful(), "{report}");
    assert_eq!((report.read_back_stream_count, report.verified_bytes), (101, server.get_stored_bytes()));
    server.set_fault(Fault::HideBytes);
    assert_violation(&verify_on(&server), "ends after 100 bytes");
    assert_violation(&verify_on(&MockServer::start(Fault::None)), "status 404");
}

#[test]
fn merge_reports_of_all_shards() {
    let (server, directory) = (MockServer::start(Fault::None), tempfile::tempdir().unwrap());
    let paths = [directory.path().join("0.json"), directory.path().join("1.json")];
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 10;
    std::thread::scope(|scope| {
        for (index, path) in paths.iter().enumerate() {
            let (server, arguments) =
                (&server, format!("--shard {index}/2 --start-at {start_at} --viral-readers 7"));
            scope.spawn(move || run_bench(server, &arguments).save(path).unwrap());
        }
    });
    let report = Report::merge_files(&paths).unwrap();
    assert!(report.is_successful(), "{report}");
    assert_eq!(report.main.acknowledged_bytes + report.viral.acknowledged_bytes, server.get_stored_bytes());
    assert_eq!(report.main.delivery.get_count(), report.main.scheduled_appends);
    assert_eq!(report.viral.delivered_appends, 7 * report.viral.scheduled_appends);
    assert!(matches!(Report::merge_files(&paths[..1]), Err(BenchError::InvalidOptions(_))));
}
