//! Attributes, changes of the expiry, and listings that are newest first.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tailwater_segment::Footer;
use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster, wait_until};
use tailwater_types::RunAttributes;

use crate::lifecycle::{build_lifecycle_options, contains_bytes};
use crate::support::*;

const KEY: &str = "user/7/~/";
const PATCH_TYPE: (&str, &str) = ("content-type", "application/merge-patch+json");

fn send_to_stream(
    cluster: &TestCluster,
    method: &str,
    suffix: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> HttpResponse {
    send_with_retries(method, &cluster.get_stream_url(0, &format!("{KEY}{suffix}")), headers, body.as_bytes())
}

fn create_stream(cluster: &TestCluster, suffix: &str, headers: &[(&str, &str)]) {
    assert_eq!(send_to_stream(cluster, "PUT", suffix, headers, "").status, 201);
}

#[track_caller]
fn patch_stream(cluster: &TestCluster, suffix: &str, patch: Value) {
    let response = send_to_stream(cluster, "PATCH", suffix, &[PATCH_TYPE], &patch.to_string());
    assert_eq!(response.status, 204, "{}", response.get_text());
}

fn fetch_entry(cluster: &TestCluster, suffix: &str) -> Value {
    fetch_json(cluster, 0, &format!("/v1/metadata/{KEY}{suffix}"))
}

/// Returns the `fields` of each stream, newest first.
fn list_fields(cluster: &TestCluster, node_index: usize, fields: &[&str]) -> Value {
    let listing = fetch_json(cluster, node_index, &format!("/v1/streams?prefix={KEY}&order=-updated"));
    let select_fields = |stream: &Value| fields.iter().map(|field| stream[field].clone()).collect::<Value>();
    listing["streams"].as_array().unwrap().iter().map(select_fields).collect()
}

#[test]
fn list_newest_first_through_a_crash_and_a_restore() {
    let mut cluster = start_cluster(build_lifecycle_options());
    ["a", "b", "c", "d"].iter().for_each(|suffix| create_stream(&cluster, suffix, &[("stream-ttl", "3600")]));
    patch_stream(&cluster, "a", json!({"attributes": {"title": "Trip", "tags": {"a": 1}}}));
    patch_stream(&cluster, "a", json!({"attributes": {"tags": {"a": null, "b": 2}}, "ttl_seconds": null}));
    assert_eq!(send_to_stream(&cluster, "POST", "c", &[("stream-closed", "true")], "").status, 204);
    wait_until_tiered(&cluster, &[0, 1, 2]);
    patch_stream(&cluster, "c", json!({"attributes": {"title": "é"}, "ttl_seconds": 7200}));
    // This run of `a` has no attributes, and merges with the one that has them.
    assert_eq!(send_to_stream(&cluster, "POST", "a", &[BINARY_TYPE], "text").status, 204);
    assert_eq!(send_to_stream(&cluster, "POST", "b", &[("stream-keep-alive", "true")], "").status, 204);
    let expected = json!([
        ["user/7/~/a", {"title": "Trip", "tags": {"b": 2}}, null],
        ["user/7/~/c", {"title": "é"}, 7200],
        ["user/7/~/d", {}, 3600],
        ["user/7/~/b", {}, 3600],
    ]);
    let times = list_fields(&cluster, 1, &["updated_at"]);
    let assert_listing = |cluster: &TestCluster| {
        assert_eq!(list_fields(cluster, 2, &["name", "attributes", "ttl_seconds"]), expected);
        assert_eq!(list_fields(cluster, 0, &["updated_at"]), times);
    };
    assert_listing(&cluster);
    let page = fetch_json(&cluster, 1, &format!("/v1/streams?prefix={KEY}&order=-updated&limit=1"));
    assert_eq!(page, json!({"streams": [fetch_entry(&cluster, "a")], "has_more": true, "next_after": null}));
    assert_eq!(fetch_json(&cluster, 1, "/v1/streams?prefix=user/")["streams"][0], page["streams"][0]);

    cluster.kill_all_nodes();
    (0..3).for_each(|index| cluster.restart_node(index));
    assert_listing(&cluster);
    wait_until_tiered(&cluster, &[0, 1, 2]);
    wait_until("the objects are merged", || cluster.count_objects().segment_object_count == 1);
    lose_and_restore_cluster(&mut cluster, None);
    assert_listing(&cluster);
    let old_version =
        ["incarnation", "metadata_version"].map(|field| page["streams"][0][field].as_str().unwrap());
    let headers = [("stream-incarnation", old_version[0]), ("stream-metadata-version", old_version[1])];
    assert_problem(&send_to_stream(&cluster, "PATCH", "a", &headers, "{}"), 412, "stale_metadata_version");
}

#[test]
fn keep_writer_timeout_through_a_restore() {
    let mut cluster = start_cluster(ClusterOptions { node_count: 1, ..build_lifecycle_options() });
    let (timeout, closure) = (("stream-writer-timeout", "3600"), ("stream-closed", "true"));
    create_stream(&cluster, "closed", &[timeout]);
    assert_eq!(send_to_stream(&cluster, "POST", "closed", &[closure], "").status, 204);
    create_stream(&cluster, "open", &[timeout]);
    create_stream(&cluster, "plain", &[]);
    assert_eq!(send_to_stream(&cluster, "POST", "plain", &[BINARY_TYPE], "text").status, 204);
    wait_until_tiered(&cluster, &[0]);
    lose_and_restore_cluster(&mut cluster, None);
    let expected = json!([["user/7/~/plain", null], ["user/7/~/open", 3600], ["user/7/~/closed", 3600]]);
    assert_eq!(list_fields(&cluster, 0, &["name", "writer_timeout_seconds"]), expected);
    assert_eq!(send_to_stream(&cluster, "PUT", "closed", &[timeout, closure], "").status, 200);
}

#[test]
fn refuse_invalid_requests_without_a_change() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    create_stream(&cluster, "a", &[]);
    patch_stream(&cluster, "a", json!({"attributes": {"a": "x".repeat(600)}}));
    let entry = fetch_entry(&cluster, "a");
    let incarnation = ("stream-incarnation", entry["incarnation"].as_str().unwrap());
    let (large_patch, large_body) =
        (json!({"attributes": {"b": "x".repeat(600)}, "ttl_seconds": 9}), " ".repeat(20_000));
    for (headers, body, status, code) in [
        (&[][..], &*large_patch.to_string(), 413, "attributes_too_large"),
        (&[], &large_body, 413, "body_too_large"),
        (&[], r#"{"ttl_seconds": 9, "title": "a"}"#, 400, "invalid_patch"),
        (&[("content-type", "application/json-patch+json")], "{}", 400, "invalid_header"),
        (&[("stream-ttl", "9")], "{}", 400, "invalid_header"),
        (&[("if-match", "*")], "{}", 400, "invalid_header"),
        (&[("stream-metadata-version", "1")], "{}", 400, "invalid_header"),
        (&[incarnation, ("stream-metadata-version", "0")], "{}", 412, "stale_metadata_version"),
        (&[("stream-incarnation", "999")], "{}", 410, "stream_recreated"),
    ] {
        assert_problem(&send_to_stream(&cluster, "PATCH", "a", headers, body), status, code);
        assert_eq!(fetch_entry(&cluster, "a"), entry);
    }
    assert_problem(&send_to_stream(&cluster, "PATCH", "b", &[], "{}"), 404, "stream_not_found");
    for query in ["prefix=user/7/&order=-updated", "order=updated", "prefix=user/7/~/&order=-updated&after=a"]
    {
        let url = format!("{}/v1/streams?{query}", cluster.get_node_url(0));
        assert_problem(&send_with_retries("GET", &url, &[], &[]), 400, "invalid_query");
    }
}

#[test]
fn keep_every_key_of_concurrent_patches() {
    let cluster = start_cluster(ClusterOptions::default());
    create_stream(&cluster, "a", &[]);
    thread::scope(|scope| {
        for index in 0..24 {
            let (url, patch) = (
                cluster.get_stream_url(index % 3, &format!("{KEY}a")),
                json!({"attributes": {index.to_string(): index}}),
            );
            scope.spawn(move || {
                assert_eq!(send_with_retries("PATCH", &url, &[], patch.to_string().as_bytes()).status, 204)
            });
        }
    });
    assert_eq!(
        fetch_entry(&cluster, "a")["attributes"],
        (0..24).map(|index| (index.to_string(), index)).collect::<Value>()
    );
}

#[test]
fn renew_a_ttl_that_is_set_under_an_open_tail_and_end_the_tail_at_a_new_deadline() {
    let options = ClusterOptions::default().with_setting("http.sse_rotation_interval", "0s");
    let cluster = start_cluster(options);
    create_stream(&cluster, "tailed", &[]);
    create_stream(&cluster, "idle", &[]);
    let url = cluster.get_stream_url(1, &format!("{KEY}tailed?offset=now&live=sse"));
    let tail = thread::spawn(move || send_once("GET", &url, &[], &[]));
    wait_until("the tail is open", || cluster.get_metric(1, "tailwater_router_subscriptions") == 1.0);
    patch_stream(&cluster, "tailed", json!({"ttl_seconds": 3}));
    let patch_time = Instant::now();
    patch_stream(&cluster, "idle", json!({"ttl_seconds": 5}));
    wait_until("the idle stream has expired", || {
        send_to_stream(&cluster, "HEAD", "idle", &[], "").status == 404
    });
    assert!(patch_time.elapsed() >= Duration::from_secs(5) && !tail.is_finished());
    assert_problem(
        &send_to_stream(&cluster, "PATCH", "idle", &[], r#"{"ttl_seconds":null}"#),
        404,
        "stream_not_found",
    );
    patch_stream(&cluster, "tailed", json!({"ttl_seconds": null}));
    patch_stream(&cluster, "tailed", json!({"expires_at": "2020-01-01T00:00:00Z"}));
    wait_until("the tail has ended", || tail.is_finished());
}

/// Returns the attributes in the segment objects below `directory`, which are compressed.
fn find_attributes(directory: &Path) -> Vec<String> {
    let decode_file = |content: &[u8]| {
        let header_bytes = u32::from_le_bytes(*content.get(4..)?.first_chunk()?);
        let object = content.get(8 + header_bytes as usize..)?;
        let runs = Footer::decode(object).ok()?.decode_runs(object, u64::MAX).ok()?;
        let attributes = runs.iter().filter_map(|run| RunAttributes::split_descriptor(&run.descriptor).0);
        Some(attributes.map(|attributes| attributes.text.into()).collect())
    };
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let read_path = |path: &Path| {
        fs::read(path)
            .map_or_else(|_| find_attributes(path), |content| decode_file(&content).unwrap_or_default())
    };
    paths.flat_map(|path| read_path(&path)).filter(|text| !text.is_empty()).collect()
}

fn list_stored_attributes(cluster: &TestCluster) -> Vec<String> {
    let mut attributes = find_attributes(&cluster.get_directory().join("object-store"));
    attributes.sort();
    attributes
}

#[test]
fn erase_attributes_that_are_replaced_deleted_or_soft_deleted() {
    let options = build_lifecycle_options().with_setting("streams.erasure_deadline", "30s");
    let cluster = start_cluster(ClusterOptions { node_count: 1, group_count: 1, ..options });
    // The row store's compression keeps random text as it is.
    let titles = [1, 2, 3, 4].map(|seed| BASE64_STANDARD.encode(generate_bytes(seed, 30)));
    for (suffix, title) in ["replaced", "deleted", "soft-deleted", "kept"].into_iter().zip(&titles) {
        create_stream(&cluster, suffix, &[]);
        patch_stream(&cluster, suffix, json!({"attributes": {"title": title}}));
    }
    create_stream(&cluster, "fork", &[("stream-forked-from", "/v1/stream/user/7/~/soft-deleted")]);
    assert_eq!(fetch_entry(&cluster, "fork")["attributes"], json!({}));
    wait_until("the bucket has all attributes", || list_stored_attributes(&cluster).len() == titles.len());
    let has_removed_title =
        || titles[..3].iter().any(|title| contains_bytes(cluster.get_directory(), title.as_bytes()));
    wait_until("a file has a title", has_removed_title);

    patch_stream(&cluster, "replaced", json!({"attributes": {"a": 1}, "ttl_seconds": 3600}));
    patch_stream(&cluster, "replaced", json!({"attributes": {"title": null}}));
    for suffix in ["deleted", "soft-deleted"] {
        assert_eq!(send_to_stream(&cluster, "DELETE", suffix, &[], "").status, 204);
    }
    let expected = [json!({"a": 1}), json!({"title": titles[3]})].map(|attributes| attributes.to_string());
    wait_until("the bucket has only the current attributes", || list_stored_attributes(&cluster) == expected);
    wait_until("no file has a removed title", || !has_removed_title());
    assert_eq!(fetch_entry(&cluster, "kept")["attributes"]["title"], titles[3]);
}

fn run_command(cluster: &TestCluster, arguments: &[&str]) -> String {
    let arguments = [arguments, &["--endpoint", cluster.get_node_url(0)]].concat();
    String::from_utf8(run_tailwater(&arguments, b"").expect_success()).unwrap()
}

#[test]
fn update_and_list_with_commands() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let run_command = |arguments: &[&str]| run_command(&cluster, arguments);
    ["a", "b", "c"].iter().for_each(|suffix| create_stream(&cluster, suffix, &[]));
    run_command(&["update", "user/7/~/a", "--attributes", r#"{"title":"Trip"}"#, "--ttl", "1h"]);
    run_command(&["update", "user/7/~/b", "--expires-at", "2100-01-01T00:00:00Z"]);
    assert_eq!(fetch_entry(&cluster, "b")["expires_at"], "2100-01-01T00:00:00Z");
    run_command(&["update", "user/7/~/b", "--default-retention"]);
    assert_eq!(fetch_entry(&cluster, "b")["expires_at"], Value::Null);
    let entry: Value = run_command(&["metadata", "user/7/~/a"]).parse().unwrap();
    assert_eq!((&entry["attributes"], &entry["ttl_seconds"]), (&json!({"title": "Trip"}), &json!(3600)));
    assert_eq!(
        run_command(&["list", KEY, "--order", "-updated", "--limit", "2"]),
        "user/7/~/b\nuser/7/~/a\n"
    );
}

#[test]
fn keep_the_digits_of_numbers_in_commands() {
    const ATTRIBUTES: &str = r#"{"id":12345678901234567890123,"longitude":103.34812530839287,"price":1.10}"#;
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    create_stream(&cluster, "a", &[]);
    run_command(&cluster, &["update", "user/7/~/a", "--attributes", ATTRIBUTES]);
    for arguments in [&["metadata", "user/7/~/a"][..], &["list", KEY, "--json"]] {
        let output = run_command(&cluster, arguments);
        assert!(output.contains(ATTRIBUTES), "{output}");
    }
}

#[test]
fn repeat_answer_of_patch_that_would_no_longer_fit() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    create_stream(&cluster, "a", &[]);
    let send_patch = |request_id, attributes: Value| {
        let (headers, body) =
            ([PATCH_TYPE, ("stream-request-id", request_id)], json!({"attributes": attributes}));
        send_to_stream(&cluster, "PATCH", "a", &headers, &body.to_string()).status
    };
    let text = "x".repeat(600);
    assert_eq!(send_patch("1", json!({"draft": text})), 204);
    assert_eq!(send_patch("2", json!({"draft": null, "title": text})), 204);
    assert_eq!(["1", "3"].map(|request_id| send_patch(request_id, json!({"draft": text}))), [204, 413]);
    assert_eq!(fetch_entry(&cluster, "a")["attributes"], json!({"title": text}));
}
