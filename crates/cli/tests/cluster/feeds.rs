//! Feeds through HTTP and the command line: crashes, refusals, erasure and restore.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE, Engine};
use serde_json::{Value, json};
use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster, wait_until};
use tailwater_types::OffsetToken;

use crate::lifecycle::{build_lifecycle_options, contains_bytes};
use crate::support::*;

fn send_to_path(
    cluster: &TestCluster,
    method: &str,
    path: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> HttpResponse {
    send_with_retries(method, &format!("{}/v1/{path}", cluster.get_node_url(0)), headers, body.as_bytes())
}

fn put_feed(cluster: &TestCluster, id: &str, config: Value) -> HttpResponse {
    send_to_path(cluster, "PUT", &format!("feeds/{id}"), &[], &config.to_string())
}

/// A repeated attempt finds the work of an earlier one, and gets another status.
#[track_caller]
fn write_stream(cluster: &TestCluster, method: &str, name: &str, headers: &[(&str, &str)]) {
    let response = send_to_path(cluster, method, &format!("stream/{name}"), headers, "");
    assert!(response.status < 300 || (method, response.status) == ("DELETE", 404), "{}", response.get_text());
}

/// Returns no event while the stream is being replaced.
fn read_events(cluster: &TestCluster, name: &str) -> Vec<Value> {
    serde_json::from_slice(&send_to_path(cluster, "GET", &format!("stream/{name}"), &[], "").body)
        .unwrap_or_default()
}

#[test]
fn ignore_late_attempts_that_name_an_earlier_version() {
    let cluster = start_cluster(ClusterOptions::default());
    let send = |method, path: &str| send_to_path(&cluster, method, path, &[], r#"{"destination":"out"}"#);
    let build_path = || {
        let listing: Value =
            serde_json::from_slice(&send_to_path(&cluster, "GET", "feeds", &[], "").body).unwrap();
        format!("feeds/a?version={}", listing["version"].as_str().unwrap())
    };
    let first_path = build_path();
    assert!(send("PUT", &first_path).status < 300);
    assert_eq!(send("PUT", &first_path).status, 200);
    let second_path = build_path();
    assert!([204, 404].contains(&send("DELETE", &second_path).status));
    assert_eq!(send("PUT", &first_path).status, 412);
    assert!(send("PUT", &build_path()).status < 300);
    assert_eq!(send("DELETE", &second_path).status, 404);
    assert_eq!(send("DELETE", "feeds/a?version=x").status, 400);
    assert_eq!(send_to_path(&cluster, "GET", "feeds/a", &[], "").status, 200);
}

#[test]
fn deliver_each_event_once_through_crashes() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let config = json!({"prefix": "chat/", "destination": "chat/feed", "partitions": 2});
    assert!(put_feed(&cluster, "all", config).status < 300);
    let mut expected_events = BTreeMap::new();
    for index in 0..60 {
        let name = format!("chat/{index}");
        write_stream(&cluster, "PUT", &name, &[]);
        write_stream(
            &cluster,
            "POST",
            &name,
            &[("stream-closed", "true"), ("stream-close-reason", "cancelled")],
        );
        write_stream(&cluster, "DELETE", &name, &[]);
        expected_events
            .insert(name, "created null, closed \"cancelled\", deleted \"cancelled\", ".to_owned());
        if index % 20 == 10 {
            let node_index = 1 + index / 20 % 2;
            cluster.kill_node(node_index);
            cluster.restart_node(node_index);
        }
    }
    write_stream(&cluster, "PUT", "other", &[]);
    write_stream(&cluster, "PUT", "chat/fork", &[("stream-forked-from", "/v1/stream/other")]);
    write_stream(&cluster, "PUT", "chat/silent", &[("stream-writer-timeout", "1")]);
    write_stream(&cluster, "PUT", "chat/idle", &[("stream-ttl", "1")]);
    for (name, text) in [("fork", ""), ("silent", "closed \"failed\", "), ("idle", "expired null, ")] {
        expected_events.insert(format!("chat/{name}"), format!("created null, {text}"));
    }
    let mut events = BTreeMap::<String, String>::new();
    wait_until("every event has arrived", || {
        // A read removes an expired stream before the next periodic scan would.
        if send_to_path(&cluster, "GET", "metadata/chat/idle", &[], "").status == 404 {
            send_to_path(&cluster, "GET", "stream/chat/idle", &[], "");
        }
        events.clear();
        for event in ["chat/feed/0", "chat/feed/1"].iter().flat_map(|name| read_events(&cluster, name)) {
            let text = format!("{} {}, ", event["event"].as_str().unwrap(), event["close_reason"]);
            *events.entry(event["stream"].as_str().unwrap().into()).or_default() += &text;
        }
        expected_events
            .iter()
            .all(|(name, text)| events.get(name).is_some_and(|actual| actual.len() >= text.len()))
    });
    assert_eq!(events, expected_events);
    wait_until("the outboxes are empty", || {
        sum_metric(&cluster, &[0, 1, 2], "tailwater_feed_outbox_events") == 0.0
    });
}

#[test]
fn manage_feeds_by_command_and_refuse_conflicts() {
    let cluster = start_cluster(ClusterOptions::default());
    let run_command = |arguments: &str| {
        let arguments: Vec<_> = arguments.split(' ').chain(["--endpoint", cluster.get_node_url(0)]).collect();
        run_tailwater(&arguments, &[])
    };
    let line = run_command("feed create a --destination out --events closed,created --retention 90m")
        .expect_success();
    let expected = json!({
        "id": "a", "prefix": "", "events": ["created", "closed"], "destination": "out", "partitions": 1, "retention": "1h 30m",
    });
    assert_eq!(serde_json::from_slice::<Value>(&line).unwrap(), expected);
    assert_eq!(
        [run_command("feed show a"), run_command("feed list")].map(|output| output.expect_success()),
        [&line[..]; 2]
    );

    write_stream(&cluster, "PUT", "used/1", &[]);
    assert_problem(&put_feed(&cluster, "a", json!({"destination": "out"})), 409, "configuration_mismatch");
    assert_problem(&put_feed(&cluster, "b", json!({"destination": "out"})), 409, "destination_in_use");
    assert_problem(
        &put_feed(&cluster, "b", json!({"destination": "used", "partitions": 2})),
        409,
        "destination_in_use",
    );
    assert_problem(
        &put_feed(&cluster, "b", json!({"destination": "b", "retention": "2d"})),
        400,
        "invalid_feed",
    );
    assert_problem(&put_feed(&cluster, "b/c", json!({"destination": "b"})), 400, "invalid_feed");
    for (method, path, headers, body) in [
        ("POST", "stream/out/0", &[("content-type", "application/json")][..], "1"),
        ("POST", "stream/out/0", &[("stream-closed", "true")], ""),
        (
            "PATCH",
            "stream/out/0",
            &[("content-type", "application/merge-patch+json")],
            r#"{"ttl_seconds":1}"#,
        ),
        ("POST", "trim/out/0?offset=now", &[], ""),
        ("PUT", "stream/fork", &[("stream-forked-from", "/v1/stream/out/0")], ""),
        ("DELETE", "stream/out/0", &[], ""),
        ("DELETE", "stream/out/0?purge=true", &[], ""),
    ] {
        assert_problem(&send_to_path(&cluster, method, path, headers, body), 409, "owned_by_feed");
    }
    let feed_type = ("content-type", tailwater_types::FEED_CONTENT_TYPE);
    for headers in [&[feed_type][..], &[feed_type, ("stream-forked-from", "/v1/stream/used/1")]] {
        assert_problem(&send_to_path(&cluster, "PUT", "stream/b/0", headers, ""), 400, "invalid_header");
    }
    for (body, status, code) in [
        ("", 400, "invalid_feed"),
        (r#"{"destination":"b","destination":"c"}"#, 400, "invalid_feed"),
        (r#"{"destination":"b","partitions":-1}"#, 400, "invalid_feed"),
        (r#"{"destination":"/"}"#, 400, "invalid_feed"),
        (r#"{"destination":"__ds"}"#, 400, "invalid_feed"),
        (&"[".repeat(10_000), 400, "invalid_feed"),
        (&" ".repeat(20_000), 413, "body_too_large"),
    ] {
        assert_problem(&send_to_path(&cluster, "PUT", "feeds/b", &[], body), status, code);
    }
    assert_problem(&send_to_path(&cluster, "POST", "feeds/a", &[], ""), 405, "method_not_allowed");
    assert_eq!(run_command("feed list").expect_success(), line);
    assert_eq!(run_command("list").expect_success(), b"out/0\nused/1\n");
    assert_eq!(run_command("purge --prefix out").expect_success(), b"");
    for index in 1..8 {
        assert!(
            put_feed(&cluster, &index.to_string(), json!({"destination": index.to_string()})).status < 300
        );
    }
    assert_problem(&put_feed(&cluster, "b", json!({"destination": "b"})), 409, "too_many_feeds");
    wait_until("the event has arrived", || !read_events(&cluster, "out/0").is_empty());
    let names: Vec<_> = read_events(&cluster, "out/0").iter().map(|event| event["stream"].clone()).collect();
    assert_eq!(names, ["used/1"]);

    run_command("feed delete a").expect_success();
    run_command("feed show a").assert_failure(&["feed a", "does not exist"]);
    assert_eq!(send_to_path(&cluster, "PUT", "stream/out/0", &[], "").status, 201);
}

#[test]
fn continue_after_a_restore_with_a_gap() {
    let mut cluster = start_cluster(build_tiering_options());
    assert!(put_feed(&cluster, "all", json!({"destination": "out"})).status < 300);
    write_stream(&cluster, "PUT", "before", &[]);
    wait_until("the event has arrived", || !read_events(&cluster, "out/0").is_empty());
    wait_until_tiered(&cluster, &[0, 1, 2]);
    lose_and_restore_cluster(&mut cluster, None);
    assert_eq!(fetch_json(&cluster, 0, "/v1/feeds/all")["destination"], "out");
    let group_count = cluster.get_cluster_status(0)["groups_total"].as_u64().unwrap() as usize;
    wait_until("the new incarnation and every group have reported a gap", || {
        read_events(&cluster, "out/0").iter().filter(|event| event["event"] == "gap").count()
            == 1 + group_count
    });
    write_stream(&cluster, "DELETE", "before", &[]);
    wait_until("the deletion has arrived", || {
        read_events(&cluster, "out/0").last().is_some_and(|event| event["event"] == "deleted")
    });
}

#[test]
fn erase_the_name_of_a_deleted_stream_from_its_events() {
    // The compression of files keeps random text as it is.
    let name = BASE64_URL_SAFE.encode(generate_bytes(1, 30));
    let options = build_lifecycle_options().with_setting("streams.erasure_deadline", "30s");
    let cluster = start_cluster(ClusterOptions { node_count: 1, group_count: 2, ..options });
    assert!(put_feed(&cluster, "all", json!({"destination": "out", "retention": "3s"})).status < 300);
    write_stream(&cluster, "PUT", &name, &[]);
    let has_name = || contains_bytes(cluster.get_directory(), name.as_bytes());
    wait_until("a file has the name", has_name);
    write_stream(&cluster, "DELETE", &name, &[]);
    wait_until("the events have arrived and are trimmed", || {
        let entry = fetch_json(&cluster, 0, "/v1/metadata/out/0");
        OffsetToken::parse(entry["start_offset"].as_str().unwrap()).unwrap().offset.0 > 0
    });
    wait_until("no file has the name", || !has_name());
}
