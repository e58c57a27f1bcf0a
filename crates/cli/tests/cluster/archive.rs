//! The row archive on real processes: faults, erasure, feeds and lost tables.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tailwater_archive::has_table_trailer;
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::lifecycle::build_lifecycle_options;
use crate::support::*;

const ALL_NODES: &[usize] = &[0, 1, 2];
const TRAILER_BYTES: usize = 8;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

fn build_archive_options() -> ClusterOptions {
    ClusterOptions { group_count: 3, ..build_lifecycle_options().with_setting("tiering.archive_delay", "1s") }
}

/// Waits until each node has `stream_count` streams without local rows. Every node has a replica of each group.
#[track_caller]
fn wait_until_archived(cluster: &TestCluster, stream_count: usize) {
    wait_until(&format!("{stream_count} streams are archived"), || {
        ALL_NODES
            .iter()
            .all(|&index| cluster.get_metric(index, "tailwater_archived_streams") == stream_count as f64)
    });
}

/// Returns each table below `directory`, with its decompressed records.
fn read_tables(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let read_path = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) if has_table_trailer(&bytes) => {
            // The store puts a header before each object.
            let start = memchr::memmem::find(&bytes, &ZSTD_MAGIC).unwrap();
            vec![(path, zstd::decode_all(&bytes[start..bytes.len() - TRAILER_BYTES]).unwrap())]
        }
        Ok(_) => Vec::new(),
        Err(_) => read_tables(&path),
    };
    fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path())
        .flat_map(read_path)
        .collect()
}

fn send_to_path(
    cluster: &TestCluster,
    method: &str,
    path: &str,
    headers: &[(&str, &str)],
    body: Value,
) -> u16 {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    send_with_retries(method, &format!("{}/v1/{path}", cluster.get_node_url(0)), headers, body.as_bytes())
        .status
}

fn restart_all_nodes(cluster: &mut TestCluster) {
    cluster.kill_all_nodes();
    ALL_NODES.iter().for_each(|&index| cluster.restart_node(index));
    cluster.wait_until_ready();
}

fn create_archived_streams(cluster: &TestCluster) -> Vec<RecordedStream> {
    let mut streams = create_stream_per_group(cluster);
    append_to_streams(&mut streams, 0, 1000);
    wait_until_archived(cluster, streams.len());
    streams
}

#[test]
fn serve_archived_streams_after_a_lost_disk_an_outage_and_a_restore() {
    let mut cluster = start_cluster(build_archive_options().with_setting("storage.archive_cache", "0B"));
    let mut streams = create_archived_streams(&cluster);
    cluster.kill_node(1);
    cluster.erase_node_data(1);
    cluster.restart_node(1);
    wait_until_archived(&cluster, streams.len());

    // No request has put a block into a node's memory.
    cluster.set_store_faults(r#"{"error_rate":1}"#);
    for method in ["HEAD", "PUT", "DELETE"] {
        let status = send_once(method, streams[0].get_url(0), &[BINARY_TYPE], &[]).status;
        assert!(matches!(status, 503 | 504), "{method} gave {status}");
    }
    let mut new_stream = RecordedStream::create(&cluster, 0, "new");
    new_stream.append_generated_bytes(2, 100);
    streams.push(new_stream);
    cluster.set_store_faults("{}");

    // The deletion with an unknown outcome may have followed the outage.
    let status = send_with_retries("DELETE", streams.remove(0).get_url(0), &[], &[]).status;
    assert!(matches!(status, 204 | 404), "{status}");
    assert_streams_read_back(&streams, ALL_NODES);
    append_to_streams(&mut streams, 1, 1000);
    wait_until_archived(&cluster, streams.len());
    streams.iter().for_each(|stream| stream.assert_retries_deduplicated(2));
    wait_until_tiered(&cluster, ALL_NODES);
    lose_and_restore_cluster(&mut cluster, None);
    wait_until_archived(&cluster, streams.len());
    assert_streams_read_back(&streams, &[0]);
}

#[test]
fn erase_names_and_attributes_from_tables_and_caches() {
    let options = build_archive_options().with_setting("streams.erasure_deadline", "30s");
    let cluster = start_cluster(ClusterOptions { group_count: 1, ..options });
    let set_title = |name: &str, title: &str| {
        let (headers, body) =
            ([("content-type", "application/merge-patch+json")], json!({"attributes": {"title": title}}));
        assert!(send_to_path(&cluster, "PATCH", &format!("stream/{name}"), &headers, body) < 300);
    };
    // So few deletions start no early merge, so only the deadline does.
    for index in 0..20 {
        RecordedStream::create(&cluster, 0, &format!("kept/{index}"));
    }
    RecordedStream::create(&cluster, 0, "deleted-name");
    set_title("deleted-name", "deleted-title");
    set_title("kept/0", "replaced-title");
    wait_until_archived(&cluster, 21);
    let mut directories: Vec<_> =
        ALL_NODES.iter().map(|&index| cluster.get_data_directory(index).join("archive")).collect();
    directories.push(cluster.get_directory().join("object-store"));
    let count_copies = |text: &str| {
        let has_text =
            |(_, records): &(PathBuf, Vec<u8>)| memchr::memmem::find(records, text.as_bytes()).is_some();
        directories.iter().filter(|directory| read_tables(directory).iter().any(has_text)).count()
    };
    let erased_texts = ["deleted-name", "deleted-title", "replaced-title"];
    wait_until("the bucket and all caches have the texts", || {
        erased_texts.iter().all(|text| count_copies(text) == 4)
    });

    assert!(matches!(send_to_path(&cluster, "DELETE", "stream/deleted-name", &[], Value::Null), 204 | 404));
    set_title("kept/0", "current-title");
    wait_until("no table has the texts", || erased_texts.iter().all(|text| count_copies(text) == 0));
    wait_until("all have the others", || count_copies("current-title") == 4 && count_copies("kept/19") == 4);
    assert_eq!(
        fetch_json(&cluster, 1, "/v1/metadata/kept/0")["attributes"],
        json!({"title": "current-title"})
    );
}

fn create_feed(cluster: &TestCluster) {
    assert!(send_to_path(cluster, "PUT", "feeds/all", &[], json!({"destination": "feed"})) < 300);
}

/// Returns the sorted events of the feed, each with its stream.
fn list_events(cluster: &TestCluster) -> Vec<String> {
    let describe_event = |event: &Value| {
        ["event", "stream"].map(|field| event[field].as_str().unwrap_or_default()).join(" ").trim().to_owned()
    };
    let mut events: Vec<_> =
        fetch_json(cluster, 0, "/v1/stream/feed/0").as_array().unwrap().iter().map(describe_event).collect();
    events.sort();
    events
}

#[test]
fn report_closure_deletion_and_expiry_of_archived_streams_once() {
    let mut cluster = start_cluster(build_archive_options());
    create_feed(&cluster);
    let [closed, deleted, mut appended, _expired] =
        ["closed", "deleted", "appended", "expired"].map(|name| RecordedStream::create(&cluster, 0, name));
    wait_until_archived(&cluster, 4);
    closed.close_stream(1);
    appended.append_generated_bytes(2, 10);
    assert!(matches!(send_with_retries("DELETE", deleted.get_url(0), &[], &[]).status, 204 | 404));
    wait_until_archived(&cluster, 3);

    ALL_NODES.iter().for_each(|&index| cluster.add_node_setting(index, "streams.retention", "1s"));
    restart_all_nodes(&mut cluster);
    let expected_events = [
        "closed closed",
        "created appended",
        "created closed",
        "created deleted",
        "created expired",
        "deleted deleted",
        "expired appended",
        "expired closed",
        "expired expired",
    ];
    wait_until("the feed has all events", || list_events(&cluster).len() >= expected_events.len());
    wait_until("no table remains", || read_tables(&cluster.get_directory().join("object-store")).is_empty());
    assert_eq!(list_events(&cluster), expected_events);
}

#[test]
fn refuse_streams_of_lost_tables_until_the_operator_accepts_the_loss() {
    let options = build_archive_options().with_setting("storage.archive_cache", "0B");
    let mut cluster = start_cluster(ClusterOptions { group_count: 1, ..options });
    create_feed(&cluster);
    let stream = create_archived_streams(&cluster).remove(0);
    cluster.kill_store();
    for (path, _) in read_tables(&cluster.get_directory().join("object-store")) {
        fs::remove_file(path).unwrap();
    }
    cluster.restart_store();
    wait_until("the status names the remedy", || {
        let status = send_once("PUT", stream.get_url(0), &[BINARY_TYPE], &[]).status;
        assert!(matches!(status, 503 | 504), "the creation gave {status}");
        cluster.get_cluster_status(0).to_string().contains("claim-bucket --accept-loss")
    });
    let mut arguments = vec!["cluster", "claim-bucket", "--endpoint", cluster.get_node_url(0)];
    run_tailwater(&arguments, &[]).assert_failure(&["objects that the bucket lacks"]);
    arguments.push("--accept-loss");
    run_tailwater(&arguments, &[]).expect_success();

    assert_eq!(send_with_retries("HEAD", stream.get_url(1), &[], &[]).status, 404);
    wait_until("the feed reports the loss", || list_events(&cluster).contains(&"gap".to_owned()));
    wait_until("no object is missing", || cluster.get_cluster_status(0)["missing_objects"] == 0);
    RecordedStream::create(&cluster, 2, "chat/0").append_generated_bytes(0, 10);
}
