//! Writes the archive of the current version, with each kind of stream in archive tables, in the bucket, in hot files
//! and in the WAL.

use std::fs;
use std::process::Command;

use tailwater_testkit::{TestCluster, wait_until};

use super::transcript::{Request, Transcript};
use super::{BUCKET_TRANSCRIPT, CLUSTER_TRANSCRIPT, RELEASES_DIRECTORY, build_archive_options};
use crate::support::{send_with_retries, start_cluster, sum_metric, wait_until_tiered};

const TEXT_TYPE: (&str, &str) = ("content-type", "text/plain");
const JSON_TYPE: (&str, &str) = ("content-type", "application/json");
const PATCH_TYPE: (&str, &str) = ("content-type", "application/merge-patch+json");
/// A name with a partition key.
const KEYED_NAME: &str = "~/conversation";
const CENTURY_SECONDS: &str = "3000000000";
/// More producers than a stream's row holds.
const PRODUCER_COUNT: usize = 6;
/// More segments than a stream's row holds extents and receipts for.
const SEGMENT_COUNT: usize = 40;
/// The streams of `write_streams` that have neither a timer nor a fork.
const IDLE_STREAM_COUNT: f64 = 10.0;

#[track_caller]
fn send_write(cluster: &TestCluster, method: &str, target: &str, headers: &[(&str, &str)], body: &str) {
    let response = Request::new(method, target, headers, body).send_to_node(cluster, 0);
    assert!(response.status < 300, "{method} {target}: {response:?}");
}

fn build_text(producer: usize, sequence: usize) -> String {
    format!("Grüße {sequence} from producer {producer}. ")
}

fn build_append(name: &str, producer: usize, epoch: &str, sequence: usize) -> Request {
    let (id, number) = (format!("producer-{producer}"), sequence.to_string());
    let headers = [TEXT_TYPE, ("producer-id", &id), ("producer-epoch", epoch), ("producer-seq", &number)];
    Request::new("POST", &format!("stream/{name}"), &headers, &build_text(producer, sequence))
}

fn build_epoch_claim(prefix: &str, request_id: &str) -> Request {
    let headers = [
        ("stream-keep-alive", "true"),
        ("producer-id", "claimant"),
        ("producer-epoch", "1"),
        ("stream-request-id", request_id),
    ];
    Request::new("POST", &format!("stream/{prefix}/producers"), &headers, "")
}

/// A later patch replaces this title, so a repetition that is applied again changes the listing.
fn build_first_patch(prefix: &str) -> Request {
    let headers = [PATCH_TYPE, ("stream-request-id", "1")];
    let body = r#"{"attributes":{"title":"Draft"}}"#;
    Request::new("PATCH", &format!("stream/{prefix}/{KEYED_NAME}"), &headers, body)
}

fn write_streams(cluster: &TestCluster, prefix: &str) {
    let write = |method, name, headers: &[_], body| {
        send_write(cluster, method, &format!("stream/{prefix}/{name}"), headers, body);
    };
    for name in ["producers", "deleted", "recreated", "trimmed", "source", "soft-deleted"] {
        write("PUT", name, &[TEXT_TYPE], "first bytes. ");
    }
    for producer in 0..PRODUCER_COUNT {
        let append = build_append(&format!("{prefix}/producers"), producer, "2", 0);
        assert_eq!(append.send_to_node(cluster, 0).status, 200);
    }
    assert_eq!(build_epoch_claim(prefix, "1").send_to_node(cluster, 0).status, 204);
    write("PUT", "closed", &[TEXT_TYPE, ("stream-writer-timeout", CENTURY_SECONDS)], "partial ");
    write(
        "POST",
        "closed",
        &[TEXT_TYPE, ("stream-closed", "true"), ("stream-close-reason", "cancelled")],
        "answer",
    );
    write("PUT", "json", &[JSON_TYPE], r#"[{"a":1},2]"#);
    write("POST", "json", &[JSON_TYPE, ("stream-seq", "5")], r#""three""#);
    write("PUT", "ttl", &[TEXT_TYPE, ("stream-ttl", CENTURY_SECONDS)], "ttl");
    write("PUT", "deadline", &[TEXT_TYPE, ("stream-expires-at", "2120-01-01T00:00:00Z")], "deadline");
    write("PUT", "writer-timeout", &[TEXT_TYPE, ("stream-writer-timeout", CENTURY_SECONDS)], "timeout");
    for (name, source) in [("fork", "source"), ("orphan-fork", "soft-deleted")] {
        let path = format!("/v1/stream/{prefix}/{source}");
        let headers = [TEXT_TYPE, ("stream-forked-from", &path), ("stream-fork-offset", "6")];
        send_write(cluster, "PUT", &format!("stream/{prefix}/{name}"), &headers, "fork");
    }
    ["deleted", "recreated", "soft-deleted"].into_iter().for_each(|name| write("DELETE", name, &[], ""));
    write("PUT", "recreated", &[TEXT_TYPE], "second incarnation");
    send_write(cluster, "POST", &format!("trim/{prefix}/trimmed?offset=6"), &[], "");

    write("PUT", KEYED_NAME, &[TEXT_TYPE], "keyed");
    assert_eq!(build_first_patch(prefix).send_to_node(cluster, 0).status, 204);
    let patch = format!(r#"{{"attributes":{{"title":"Grüße"}},"ttl_seconds":{CENTURY_SECONDS}}}"#);
    send_write(cluster, "PATCH", &format!("stream/{prefix}/{KEYED_NAME}"), &[PATCH_TYPE], &patch);
    let url = cluster.get_stream_url(0, &format!("{prefix}/{KEYED_NAME}?incarnation=true"));
    let lookup = send_with_retries("HEAD", &url, &[], &[]);
    let barrier =
        [("stream-incarnation", lookup.get_header("stream-incarnation").unwrap()), ("stream-barrier", "1")];
    send_write(cluster, "POST", &format!("stream/{prefix}/{KEYED_NAME}"), &barrier, "");
}

fn record_streams(transcript: &mut Transcript, cluster: &TestCluster, prefix: &str) {
    let mut record = |request, status| transcript.record_exchange(cluster, request, status).body.clone();
    let build_read = |target: &str| Request::new("GET", &format!("stream/{prefix}/{target}"), &[], "");
    for (name, content) in [
        ("closed", "partial answer"),
        ("json", r#"[{"a":1},2,"three"]"#),
        ("ttl", "ttl"),
        ("deadline", "deadline"),
        ("writer-timeout", "timeout"),
        ("source", "first bytes. "),
        ("fork", "first fork"),
        ("orphan-fork", "first fork"),
        ("recreated", "second incarnation"),
        ("trimmed", "bytes. "),
        (KEYED_NAME, "keyed"),
    ] {
        assert_eq!(record(build_read(name), 200), content);
        record(Request::new("HEAD", &format!("stream/{prefix}/{name}"), &[], ""), 200);
    }
    for (target, status) in
        [("producers", 200), ("deleted", 404), ("soft-deleted", 410), ("trimmed?offset=0", 410)]
    {
        record(build_read(target), status);
    }
    record(Request::new("HEAD", &format!("stream/{prefix}/{KEYED_NAME}?incarnation=true"), &[], ""), 204);
    record(build_first_patch(prefix), 204);
    // The other ID is first, so it would get the epoch if the claim were lost.
    for request_id in ["2", "1"] {
        record(build_epoch_claim(prefix, request_id), 204);
    }
    let listing = Request::new("GET", &format!("streams?prefix={prefix}/~/&order=-updated"), &[], "");
    assert!(record(listing, 200).contains("Grüße"));
    for producer in 0..PRODUCER_COUNT {
        record(build_append(&format!("{prefix}/producers"), producer, "2", 0), 204);
        record(build_append(&format!("{prefix}/producers"), producer, "1", 0), 403);
    }
    record(
        Request::new("POST", &format!("stream/{prefix}/json"), &[JSON_TYPE, ("stream-seq", "4")], "4"),
        409,
    );
}

/// Moves the rows of each kind of idle stream into tables. Later streams keep their local rows.
fn write_archived_streams(transcript: &mut Transcript, cluster: &mut TestCluster) {
    write_streams(cluster, "archived");
    record_streams(transcript, cluster, "archived");
    for archive_delay in ["1s", "1d"] {
        cluster.kill_all_nodes();
        for index in 0..3 {
            cluster.add_node_setting(index, "tiering.archive_delay", archive_delay);
            cluster.restart_node(index);
        }
        cluster.wait_until_ready();
        wait_until("the idle streams are archived", || {
            (0..3).all(|index| cluster.get_metric(index, "tailwater_archived_streams") >= IDLE_STREAM_COUNT)
        });
    }
}

/// Writes a stream that spans many segments, of which some are merged.
fn write_long_stream(cluster: &TestCluster) {
    send_write(cluster, "PUT", "stream/long", &[TEXT_TYPE], "");
    for sequence in 0..SEGMENT_COUNT {
        assert_eq!(build_append("long", 0, "0", sequence).send_to_node(cluster, 0).status, 200);
        wait_until_tiered(cluster, &[0, 1, 2]);
    }
    assert!(cluster.get_store_stats().put_count >= SEGMENT_COUNT as u64);
    send_write(cluster, "POST", "stream/long", &[("stream-closed", "true")], "");
}

fn record_long_stream(transcript: &mut Transcript, cluster: &TestCluster) {
    let content: String = (0..SEGMENT_COUNT).map(|sequence| build_text(0, sequence)).collect();
    assert_eq!(
        transcript.record_exchange(cluster, Request::new("GET", "stream/long", &[], ""), 200).body,
        content
    );
    for sequence in 0..SEGMENT_COUNT {
        transcript.record_exchange(cluster, build_append("long", 0, "0", sequence), 204);
    }
}

#[test]
#[ignore = "run once for each release"]
fn write_release_archive() {
    let mut cluster =
        start_cluster(build_archive_options().with_setting("tiering.compaction_interval", "20s"));
    let directory = cluster.get_directory().to_owned();
    let (mut cluster_transcript, mut bucket_transcript) = (Transcript::default(), Transcript::default());

    send_write(&cluster, "PUT", "feeds/all", &[JSON_TYPE], r#"{"destination":"feed"}"#);
    // The feed's events expire, so only its definition is recorded.
    for transcript in [&mut cluster_transcript, &mut bucket_transcript] {
        transcript.record_exchange(&cluster, Request::new("GET", "feeds/all", &[], ""), 200);
    }
    write_archived_streams(&mut cluster_transcript, &mut cluster);
    write_long_stream(&cluster);
    write_streams(&cluster, "bucket");
    wait_until_tiered(&cluster, &[0, 1, 2]);
    record_long_stream(&mut bucket_transcript, &cluster);
    for (method, name, status) in [("GET", "closed", 200), ("HEAD", "closed", 200), ("GET", "deleted", 404)] {
        bucket_transcript.record_exchange(
            &cluster,
            Request::new(method, &format!("stream/bucket/{name}"), &[], ""),
            status,
        );
    }
    record_long_stream(&mut cluster_transcript, &cluster);
    record_streams(&mut cluster_transcript, &cluster, "bucket");

    cluster.kill_store();
    write_streams(&cluster, "hot");
    record_streams(&mut cluster_transcript, &cluster, "hot");
    let count_unsaved_bytes =
        |cluster: &TestCluster| sum_metric(cluster, &[0, 1, 2], "tailwater_unsaved_bytes");
    wait_until("every node has a checkpoint", || count_unsaved_bytes(&cluster) == 0.0);
    write_streams(&cluster, "wal");
    record_streams(&mut cluster_transcript, &cluster, "wal");
    assert!(count_unsaved_bytes(&cluster) > 0.0, "a checkpoint has emptied the WAL");
    fs::write(directory.join("cluster-id"), cluster.get_cluster_status(0)["cluster_id"].as_str().unwrap())
        .unwrap();
    cluster.kill_all_nodes();

    cluster_transcript.save(&directory.join(CLUSTER_TRANSCRIPT));
    bucket_transcript.save(&directory.join(BUCKET_TRANSCRIPT));
    let mut command = Command::new("tar");
    command.arg("-czf").arg(format!("{RELEASES_DIRECTORY}/{}.tar.gz", env!("CARGO_PKG_VERSION")));
    // Settings and process logs name paths of the machine that wrote them.
    command.args(["--anchored", "--no-wildcards-match-slash", "--exclude=./*.log", "--exclude=./*.toml"]);
    // With their fingerprints, the extracted directories would be refused as a restored backup.
    command.arg("--exclude=./*/fingerprint");
    command.args(["--exclude=./cluster.json", "--numeric-owner", "-C"]).arg(directory).arg(".");
    assert!(command.status().unwrap().success());
}
