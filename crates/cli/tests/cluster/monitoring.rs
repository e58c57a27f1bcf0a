//! Metrics, the files that refer to them, and structured logs.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use serde_json::Value;
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::support::*;

fn list_series(cluster: &TestCluster) -> BTreeSet<String> {
    let text = send_once("GET", &format!("{}/metrics", cluster.get_node_url(0)), &[], b"").get_text();
    let samples = text.lines().filter(|line| !line.starts_with('#'));
    samples.map(|line| line.split_once(' ').unwrap().0.to_owned()).collect()
}

#[test]
fn export_every_metric_that_alerts_dashboard_and_manual_name() {
    let keys = KeyDirectory::generate();
    let cluster = start_cluster(keys.build_options(&["peer"]).with_setting("log.format", "json"));
    wait_until("the storage usage is sampled", || {
        list_series(&cluster).contains("tailwater_storage_headroom_bytes")
    });
    let series = list_series(&cluster);
    for path in ["deploy/monitoring/alerts.yaml", "deploy/monitoring/dashboard.json", "docs/monitoring.md"] {
        let text = std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
        let names: Vec<_> = words.filter(|word| word.starts_with("tailwater_")).collect();
        assert!(names.len() > 10, "{path}");
        for name in names {
            let is_named =
                |series: &String| series.split('{').next() == Some(name) || *series == format!("{name}_sum");
            assert!(series.iter().any(is_named), "{path} names {name}, which a node does not export");
        }
    }
    let sum_metric = |name| (0..3).map(|index| cluster.get_metric(index, name)).sum::<f64>();
    wait_until("each group has one leader", || {
        sum_metric("tailwater_leaders") == cluster.get_metric(0, "tailwater_groups")
    });

    let url = cluster.get_stream_url(0, "chat/1");
    assert_eq!(send_with_retries("PUT", &url, &[], b"").status, 201);
    let mut reader = EventReader::open(&url, 0);
    for content in ["a", "aa", "aaa"] {
        assert_eq!(send_once("POST", &url, &[BINARY_TYPE], b"a").status, 204);
        reader.assert_receives(content.as_bytes());
    }
    assert_eq!(cluster.get_metric(0, "tailwater_append_duration_seconds_count"), 3.0);
    // After a change of leader, bytes are fetched instead of pushed.
    assert!((1.0..=3.0).contains(&cluster.get_metric(0, "tailwater_delivery_delay_seconds_count")));
    assert_eq!(list_series(&cluster), series, "traffic must not add series");

    let log = cluster.read_node_log(0);
    let records: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).expect(line)).collect();
    assert!(records.iter().any(|record| record["message"] == "serving" && record["level"] == "INFO"));
}

#[test]
fn count_down_to_refusal_during_object_store_outage() {
    let cluster = start_cluster(build_tiering_options().with_setting("storage.hot_budget", "4MiB"));
    let get_minutes = || cluster.get_metric(0, "tailwater_minutes_until_appends_refused");
    wait_until("the storage usage is sampled", || {
        list_series(&cluster).contains("tailwater_storage_headroom_bytes")
    });
    assert_eq!(get_minutes(), f64::INFINITY);
    cluster.set_store_faults(r#"{"outage": true}"#);
    let mut stream = RecordedStream::create(&cluster, 0, "chat/1");
    stream.append_generated_bytes(0, MIB);
    wait_until("the forecast is finite", || get_minutes().is_finite());
    assert!(get_minutes() > 0.0);
    wait_until("a segment waits for its upload", || {
        (0..3).any(|index| cluster.get_metric(index, "tailwater_upload_backlog_segments") > 0.0)
    });
    stream.append_generated_bytes(0, 4 * MIB);
    wait_until("the forecast is zero", || get_minutes() == 0.0);
    cluster.set_store_faults("{}");
    wait_until("the forecast is infinite", || get_minutes().is_infinite());
}

#[test]
fn name_last_store_error_in_status_and_log() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..build_tiering_options() });
    cluster.set_store_faults(r#"{"outage": true}"#);
    wait_until("the status and the log name the store's answer", || {
        let output = run_tailwater(&["cluster", "status", "--endpoint", cluster.get_node_url(0)], b"");
        output.expect_status_text().contains("503 Service Unavailable")
            && cluster.read_node_log(0).contains("a request to the object store failed")
    });
}

#[test]
fn print_remedies_for_stopped_node_store_errors_and_exhausted_hot_budget() {
    let mut cluster = start_cluster(build_tiering_options().with_setting("storage.hot_budget", "4MiB"));
    let mut stream = RecordedStream::create(&cluster, 0, "chat/1");
    cluster.set_store_faults(r#"{"outage": true}"#);
    stream.append_generated_bytes(0, 5 * MIB);
    cluster.kill_node(2);
    let remedies = ["Start or reconnect the nodes [3]", "check the store", "exhausted storage.hot_budget"];
    wait_until("the status names each remedy", || {
        let output = run_tailwater(&["cluster", "status", "--endpoint", cluster.get_node_url(0)], b"");
        let text = output.expect_status_text();
        remedies.iter().all(|remedy| text.contains(remedy))
    });
}

#[test]
fn count_no_server_error_for_readiness_checks_of_drained_node() {
    let cluster = start_cluster(ClusterOptions { node_count: 4, ..ClusterOptions::default() });
    let url = cluster.get_node_url(3);
    run_tailwater(&["cluster", "drain", "4", "--no-wait", "--endpoint", cluster.get_node_url(0)], b"")
        .expect_success();
    wait_until("the node is drained", || {
        send_once("GET", &format!("{url}/readyz"), &[], b"").get_text().contains("drained")
    });
    assert_eq!(cluster.get_metric(3, "tailwater_http_server_errors_total"), 0.0);
}

#[test]
fn keep_serving_after_sighup_of_log_rotation() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    rustix::process::kill_process(cluster.get_node_pid(0), rustix::process::Signal::HUP).unwrap();
    let mut stream = RecordedStream::create(&cluster, 0, "chat/1");
    stream.append_generated_bytes(0, 100);
    assert_streams_read_back(&[stream], &[0]);
}

#[test]
fn print_completions_for_nested_commands() {
    for shell in ["bash", "zsh", "fish"] {
        let script = String::from_utf8(run_tailwater(&["completions", shell], b"").expect_success()).unwrap();
        assert!(script.contains("undrain") && script.contains("ca-file"), "{shell}");
    }
}

#[test]
fn attribute_a_slow_append_to_its_stages_and_its_trace() {
    const TRACEPARENT: &str = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    let cluster = start_cluster(ClusterOptions::default());
    let url = RecordedStream::create(&cluster, 0, "chat").get_url(0).to_owned();
    let headers = [
        ("content-type", "application/octet-stream"),
        ("traceparent", TRACEPARENT),
        ("prefer", "x, Server-Timing"),
    ];
    assert_eq!(send_with_retries("POST", &url, &headers[..1], b"a").get_header("server-timing"), None);
    wait_until("a slow append is logged with its trace", || {
        [1, 2].into_iter().for_each(|index| cluster.pause_node(index));
        std::thread::scope(|scope| {
            let append = scope.spawn(|| send_with_retries("POST", &url, &headers, b"b"));
            std::thread::sleep(std::time::Duration::from_millis(400));
            [1, 2].into_iter().for_each(|index| cluster.resume_node(index));
            let response = append.join().unwrap();
            let stages = response.get_header("server-timing").unwrap().split(", ");
            let names: Vec<_> = stages.map(|stage| stage.split_once(";dur=").unwrap().0).collect();
            assert_eq!(names, ["queue", "forward", "commit", "total"]);
        });
        let is_complete = |line: &str| line.contains(TRACEPARENT) && line.contains("stream=\"chat\" group=");
        cluster.read_node_log(0).lines().any(is_complete)
    });
    assert!(cluster.get_metric(0, "tailwater_append_duration_seconds_sum") >= 0.25);
}

#[test]
fn serve_and_stop_while_nobody_reads_the_log() {
    let mut cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    cluster.terminate_node(0);
    // The path is removed before the cluster, which reads its logs after a failure.
    let log_path =
        tempfile::TempPath::try_from_path(cluster.get_data_directory(0).with_extension("log")).unwrap();
    std::fs::remove_file(&log_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&log_path).status().unwrap().success());
    let flags = rustix::fs::OFlags::NONBLOCK.bits() as i32;
    let mut pipe = File::options().read(true).write(true).custom_flags(flags).open(&log_path).unwrap();
    while pipe.write(b"\n").is_ok() {}

    cluster.restart_node(0);
    cluster.wait_until_ready();
    stream.append_bytes(0, b"Hello");
    stream.assert_reads_back(0);
    cluster.terminate_node(0);
}
