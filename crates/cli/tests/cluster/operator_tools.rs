//! `cluster set`, `cluster top` and the expiry of certificates.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tailwater_access::{Action, Scope, Selector, TokenIssuer};
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::support::*;

fn change_settings(cluster: &TestCluster, node_index: usize, assignments: &[&str]) -> String {
    let arguments =
        [&["cluster", "set", "--endpoint", cluster.get_node_url(node_index)], assignments].concat();
    String::from_utf8(run_tailwater(&arguments, b"").expect_success()).unwrap()
}

fn wait_for_hot_budget(cluster: &TestCluster, node_indexes: &[usize], expected_bytes: usize) {
    wait_until("the nodes have the hot budget", || {
        let get_budget = |&index| cluster.get_metric(index, "tailwater_hot_budget_bytes");
        node_indexes.iter().map(get_budget).all(|byte_count| byte_count == expected_bytes as f64)
    });
}

#[test]
fn keep_settings_through_an_absence_a_crash_of_all_nodes_and_a_join() {
    let mut cluster = start_cluster(ClusterOptions::default().with_setting("storage.hot_budget", "1GiB"));
    for (assignment, expected_text) in [
        ("node.threads=2", "expected one of cluster.move_concurrency"),
        ("storage.hot_budget=16", "not in 1MiB to"),
        ("tiering.flush_interval=soon", "tiering.flush_interval"),
        ("tiering.flush_interval=", "tiering.flush_interval"),
    ] {
        let arguments = [
            "cluster",
            "set",
            "cluster.move_concurrency=7",
            assignment,
            "--endpoint",
            cluster.get_node_url(0),
        ];
        run_tailwater(&arguments, b"").assert_failure(&[expected_text]);
    }
    assert!(change_settings(&cluster, 0, &[]).lines().all(|line| line.ends_with("=default")));

    cluster.kill_node(0);
    change_settings(&cluster, 1, &["storage.hot_budget=2GiB", "cluster.move_timeout=90s"]);
    wait_for_hot_budget(&cluster, &[1, 2], 2048 * MIB);
    cluster.kill_all_nodes();
    // Only the metadata group's log remains as a source.
    for index in 0..3 {
        std::fs::remove_file(cluster.get_data_directory(index).join("cluster-map")).ok();
        cluster.restart_node(index);
    }
    cluster.add_node("zone-4");
    cluster.wait_until_ready();
    wait_for_hot_budget(&cluster, &[0, 1, 2, 3], 2048 * MIB);

    change_settings(&cluster, 3, &["storage.hot_budget=default"]);
    wait_for_hot_budget(&cluster, &[0, 1, 2, 3], 1024 * MIB);
    assert!(change_settings(&cluster, 0, &[]).contains("cluster.move_timeout=1m 30s\n"));
}

#[test]
fn end_refusals_by_raising_the_hot_budget_and_upload_sooner() {
    let cluster = start_cluster(build_tiering_options().with_setting("storage.hot_budget", "1MiB"));
    let mut stream = RecordedStream::create(&cluster, 0, "chat/1");
    let filler_url = RecordedStream::create(&cluster, 0, "filler").get_url(0).to_owned();
    cluster.set_store_faults(r#"{"outage": true}"#);
    wait_until("appends are refused", || {
        let response =
            send_once("POST", &filler_url, &[BINARY_TYPE], &generate_bytes(rand::random(), MIB / 8));
        response.get_text().contains("hot_budget_exhausted")
    });
    change_settings(&cluster, 1, &["storage.hot_budget=1GiB", "tiering.flush_interval=1h"]);
    stream.append_generated_bytes(0, MIB);
    cluster.set_store_faults("{}");
    change_settings(&cluster, 2, &["tiering.flush_interval=200ms", "tiering.hot_retention=0s"]);
    wait_until_tiered(&cluster, &[0, 1, 2]);
    assert_streams_read_back(&[stream], &[0, 1, 2]);
}

#[test]
fn shorten_waits_that_the_configuration_makes_endless() {
    let keys = [
        "http.long_poll_timeout",
        "tiering.flush_interval",
        "tiering.hot_retention",
        "cluster.repair_timeout",
    ];
    let options =
        keys.into_iter().fold(ClusterOptions::default(), |options, key| options.with_setting(key, "10h"));
    let mut cluster = start_cluster(ClusterOptions { node_count: 4, ..options });
    let mut stream = RecordedStream::create(&cluster, 0, "chat/1");
    stream.append_generated_bytes(0, 1000);
    cluster.kill_node(3);
    let assignments = keys.map(|key| format!("{key}=1s"));
    change_settings(&cluster, 0, &assignments.each_ref().map(String::as_str));
    let poll_url = format!("{}?offset=now&live=long-poll", stream.get_url(0));
    assert_eq!(send_with_retries("GET", &poll_url, &[], b"").status, 204);
    wait_until("the killed node is dead", || cluster.get_cluster_status(0)["nodes"][3]["state"] == "dead");
    wait_until("the bytes are uploaded", || {
        sum_metric(&cluster, &[0, 1, 2], "tailwater_tiering_commits_total") > 0.0
    });
    wait_until_tiered(&cluster, &[0, 1, 2]);
}

#[test]
fn name_the_hot_stream_and_the_greedy_subject_of_other_nodes() {
    let (keys, issuer) =
        (KeyDirectory::generate(), TokenIssuer::parse(&TokenIssuer::generate_key()).unwrap());
    keys.add_public_key(issuer.build_public_key());
    let mut cluster = start_cluster(keys.build_options(&["auth"]));
    let scope =
        Scope { selector: Selector::Prefix(String::new()), actions: vec![Action::Read, Action::Write] };
    let build_url = |index, name: &str, subject| {
        format!(
            "{}?token={}",
            cluster.get_stream_url(index, name),
            issuer.sign_token(subject, &scope, u32::MAX.into())
        )
    };
    let (hot_url, other_url) =
        (build_url(1, "tenant/7/hot", "greedy\u{1b}"), build_url(0, "other/1", "modest"));
    [&hot_url, &other_url]
        .into_iter()
        .for_each(|url| assert!(send_with_retries("PUT", url, &[], b"").status < 300));
    cluster.kill_node(2);
    let token = keys.sign_token("--all --allow admin");
    let arguments = ["cluster", "top", "--endpoint", cluster.get_node_url(0), "--token", &token, "--json"];
    std::thread::scope(|scope| {
        let observer = scope.spawn(|| {
            wait_until("both streams are ranked", || {
                let load: Value =
                    serde_json::from_slice(&run_tailwater(&arguments, b"").expect_success()).unwrap();
                let names = ["streams", "prefixes", "subjects"].map(|list| load[list][0]["name"].clone());
                names == ["tenant/7/hot", "tenant/", "greedy\u{1b}"]
                    && load["subjects"][1]["name"] == "modest"
                    && load["streams"][0]["delivered_bytes"].as_u64() > Some(0)
                    && load["unreachable_nodes"] == serde_json::json!([3])
            });
            wait_until("the table has the escaped subject", || {
                String::from_utf8(run_tailwater(&arguments[..6], b"").expect_success())
                    .unwrap()
                    .contains("greedy\\u{1b}")
            });
        });
        while !observer.is_finished() {
            for url in [&hot_url, &hot_url, &hot_url, &other_url] {
                send_with_retries("POST", url, &[BINARY_TYPE], b"data");
            }
            send_with_retries("GET", &format!("{hot_url}&tail_bytes=4"), &[], b"");
        }
    });
}

#[test]
fn export_the_expiry_of_a_reloaded_certificate() {
    let keys = KeyDirectory::generate();
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..keys.build_options(&["peer"]) });
    let expiry_time = SystemTime::now() + Duration::from_hours(1);
    keys.issue_peer_certificate(expiry_time);
    let expected_seconds = expiry_time.duration_since(UNIX_EPOCH).unwrap().as_secs() as f64;
    let series = r#"tailwater_certificate_expiry_timestamp_seconds{setting="peer.tls_certificate"}"#;
    wait_until("the new expiry is exported", || cluster.get_metric(0, series) == expected_seconds);
}
