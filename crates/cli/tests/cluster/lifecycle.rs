//! Merging, expiry, erasure and the orphan sweep on real processes.

use std::fs;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tailwater_testkit::{BucketCensus, ClusterOptions, TestCluster, wait_until};

use crate::support::{
    BINARY_TYPE, RecordedStream, append_to_streams, assert_streams_read_back, build_tiering_options,
    create_stream_per_group, generate_bytes, get_next_offset, lose_and_restore_cluster, run_tailwater,
    send_with_retries, start_cluster, sum_metric, wait_until_leaders_balanced, wait_until_tiered,
};

const ALL_NODES: &[usize] = &[0, 1, 2];

pub fn build_lifecycle_options() -> ClusterOptions {
    build_tiering_options()
        .with_setting("tiering.compaction_interval", "500ms")
        .with_setting("tiering.gc_interval", "500ms")
        .with_setting("tiering.gc_grace", "0s")
}

/// Returns whether any file below `directory` has `bytes`. Incompressible bytes are stored verbatim.
pub fn contains_bytes(directory: &Path, bytes: &[u8]) -> bool {
    fs::read_dir(directory).into_iter().flatten().flatten().any(|entry| match fs::read(entry.path()) {
        Ok(content) => memchr::memmem::find(&content, bytes).is_some(),
        Err(_) => contains_bytes(&entry.path(), bytes),
    })
}

fn wait_until_object_count(cluster: &TestCluster, count: usize) {
    wait_until(&format!("the groups have {count} objects"), || {
        cluster.count_objects() == BucketCensus { segment_object_count: count, excess_keys: Vec::new() }
    });
}

#[test]
fn merge_objects_then_empty_the_bucket_under_store_faults() {
    let mut cluster = start_cluster(build_lifecycle_options());
    cluster.set_store_faults(r#"{"error_rate":0.1,"ambiguous_error_rate":0.2,"corrupt_read_rate":0.05}"#);
    let mut streams = create_stream_per_group(&cluster);
    for node_index in 0..3 {
        append_to_streams(&mut streams, node_index, 5000);
        wait_until_tiered(&cluster, ALL_NODES);
    }
    cluster.kill_node(0);
    wait_until_object_count(&cluster, streams.len());
    cluster.restart_node(0);
    cluster.wait_until_ready();
    assert!(sum_metric(&cluster, ALL_NODES, "tailwater_tiering_merges_total") > 0.0);
    assert_streams_read_back(&streams, &[1]);
    streams.iter().for_each(|stream| stream.assert_retries_deduplicated(2));

    for stream in &streams {
        assert_eq!(send_with_retries("DELETE", stream.get_url(1), &[], &[]).status, 204);
    }
    wait_until_object_count(&cluster, 0);
}

#[test]
fn erase_deleted_bytes_from_an_object_with_live_streams() {
    let options = build_lifecycle_options().with_setting("streams.erasure_deadline", "30s");
    let cluster = start_cluster(ClusterOptions { group_count: 1, ..options });
    let mut streams = ["kept", "deleted"].map(|name| RecordedStream::create(&cluster, 0, name));
    let secret = generate_bytes(7, 100_000);
    streams[0].append_generated_bytes(0, 2 << 20);
    streams[1].append_bytes(0, &secret);
    wait_until_tiered(&cluster, ALL_NODES);
    let store_directory = cluster.get_directory().join("object-store");
    assert!(contains_bytes(&store_directory, &secret[50_000..50_064]));

    assert_eq!(send_with_retries("DELETE", streams[1].get_url(0), &[], &[]).status, 204);
    wait_until("no object has the bytes", || !contains_bytes(&store_directory, &secret[50_000..50_064]));
    wait_until("no file has the bytes", || !contains_bytes(cluster.get_directory(), &secret[50_000..50_064]));
    streams[0].assert_reads_back(1);
}

#[test]
fn keep_streams_when_one_node_has_a_shorter_retention() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 3, ..build_lifecycle_options() });
    let streams = create_stream_per_group(&cluster);
    let shorten_retention = |cluster: &mut TestCluster, index| {
        cluster.kill_node(index);
        cluster.add_node_setting(index, "streams.retention", "1s");
        cluster.restart_node(index);
        cluster.wait_until_ready();
    };
    let count_expired_streams =
        |cluster: &TestCluster, index| cluster.get_metric(index, "tailwater_tiering_expired_streams_total");
    shorten_retention(&mut cluster, 0);
    wait_until_leaders_balanced(&cluster);
    // The pass that removes a stream with a `Stream-TTL` also checks the retention in the same group.
    let mut probe_count = 0;
    wait_until("node 0 has expired a stream with Stream-TTL", || {
        probe_count += 1;
        let url = cluster.get_stream_url(0, &format!("ttl/{probe_count}"));
        assert!(send_with_retries("PUT", &url, &[BINARY_TYPE, ("stream-ttl", "2")], &[]).status < 300);
        count_expired_streams(&cluster, 0) > 10.0
    });
    assert_streams_read_back(&streams, &[0]);

    (1..3).for_each(|index| shorten_retention(&mut cluster, index));
    for stream in &streams {
        wait_until("the stream has expired", || {
            send_with_retries("HEAD", stream.get_url(0), &[], &[]).status == 404
        });
    }
}

#[test]
fn expire_unread_streams() {
    let cluster = start_cluster(build_lifecycle_options().with_setting("streams.retention", "2s"));
    let create_stream = |name, headers: &[_]| {
        let url = cluster.get_stream_url(0, name);
        assert_eq!(send_with_retries("PUT", &url, &[&[BINARY_TYPE], headers].concat(), b"text").status, 201);
        url
    };
    let expired_urls = [create_stream("retention", &[]), create_stream("ttl", &[("stream-ttl", "1")])];
    let kept_url = create_stream("kept", &[("stream-ttl", "3600")]);
    wait_until("both streams have expired", || {
        sum_metric(&cluster, ALL_NODES, "tailwater_tiering_expired_streams_total") == 2.0
    });
    for url in expired_urls {
        assert_eq!(send_with_retries("GET", &url, &[], &[]).status, 404);
    }
    wait_until_tiered(&cluster, ALL_NODES);
    wait_until_object_count(&cluster, 1);
    assert_eq!(send_with_retries("GET", &kept_url, &[], &[]).body, b"text");
}

#[test]
fn restore_uploaded_streams_but_not_deleted_ones() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut streams = create_stream_per_group(&cluster);
    let [mut deleted, mut recreated] =
        ["deleted", "recreated"].map(|name| RecordedStream::create(&cluster, 0, name));
    for stream in [&mut deleted, &mut recreated] {
        stream.append_generated_bytes(0, 1000);
    }
    append_to_streams(&mut streams, 0, 20_000);
    wait_until_tiered(&cluster, ALL_NODES);
    for stream in [&deleted, &recreated] {
        assert_eq!(send_with_retries("DELETE", stream.get_url(0), &[], &[]).status, 204);
    }
    streams.push(RecordedStream::create(&cluster, 0, "recreated"));
    append_to_streams(&mut streams, 1, 300);
    wait_until_tiered(&cluster, ALL_NODES);

    cluster.set_store_faults(r#"{"outage":true}"#);
    let lost_url = cluster.get_stream_url(0, "lost");
    let create_lost_stream = || get_next_offset(&send_with_retries("PUT", &lost_url, &[BINARY_TYPE], b"x"));
    let mut lost_token = create_lost_stream();
    let mut source_id = None;
    for _ in 0..2 {
        cluster.kill_all_nodes();
        cluster.set_store_faults("{}");
        source_id = Some(lose_and_restore_cluster(&mut cluster, source_id.as_deref()));
        assert_streams_read_back(&streams, &[2]);
        for stream in &streams {
            stream.assert_retries_deduplicated(1);
            assert_eq!(send_with_retries("POST", stream.get_url(0), &[BINARY_TYPE], b"x").status, 409);
        }
        for url in [deleted.get_url(0), &lost_url] {
            assert_eq!(send_with_retries("GET", url, &[], &[]).status, 404);
        }
        wait_until_tiered(&cluster, ALL_NODES);
        cluster.set_store_faults(r#"{"outage":true}"#);
        let previous_token = std::mem::replace(&mut lost_token, create_lost_stream());
        assert!(lost_token.stream_id > previous_token.stream_id);
    }
}

#[test]
fn fail_restore_that_lacks_an_object_until_the_loss_is_accepted() {
    let bucket = tempfile::tempdir().unwrap();
    let options = build_tiering_options()
        .with_setting("object_store.url", &format!("file://{}", bucket.path().display()));
    let mut cluster = start_cluster(ClusterOptions { group_count: 1, ..options });
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    let source_id = cluster.get_cluster_status(0)["cluster_id"].as_str().unwrap().to_owned();
    let mut upload_segment = || {
        stream.append_generated_bytes(0, 1000);
        wait_until_tiered(&cluster, ALL_NODES);
    };
    upload_segment();
    // After a change of leader, several objects can contain the first segment.
    let first_objects: Vec<_> = fs::read_dir(bucket.path().join(source_id).join("0/0")).unwrap().collect();
    upload_segment();
    cluster.kill_all_nodes();
    // The temporary file of a former leader's upload may have been renamed since the listing.
    let paths = first_objects.into_iter().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.exists()).for_each(|path| fs::remove_file(path).unwrap());
    for &index in ALL_NODES {
        cluster.erase_node_data(index);
        cluster.restart_node(index);
    }
    let arguments = ["cluster", "restore", "--endpoint", cluster.get_node_url(0), "--accept-loss"];
    run_tailwater(&arguments[..4], &[])
        .assert_failure(&["incomplete", "group 0: missing objects for the segments 0 to"]);
    run_tailwater(&arguments, &[]).expect_success();
}

/// Returns the address of a proxy for `target`. While `is_silent`, it accepts connections and answers nothing.
fn start_proxy(target: SocketAddr, is_silent: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let spawn_copy = |source: &TcpStream, destination: &TcpStream| {
        let (mut source, mut destination) = (source.try_clone().unwrap(), destination.try_clone().unwrap());
        std::thread::spawn(move || {
            _ = std::io::copy(&mut source, &mut destination);
            _ = destination.shutdown(Shutdown::Write);
        });
    };
    std::thread::spawn(move || {
        let mut silent_connections = Vec::new();
        for client in listener.incoming().flatten() {
            if is_silent.load(Ordering::Relaxed) {
                silent_connections.push(client);
            } else if let Ok(server) = TcpStream::connect(target) {
                spawn_copy(&client, &server);
                spawn_copy(&server, &client);
            }
        }
    });
    address
}

#[test]
fn move_leaders_off_a_node_that_alone_cannot_reach_the_store() {
    let mut cluster = start_cluster(build_tiering_options());
    let is_silent = Arc::new(AtomicBool::new(false));
    let store_address = cluster.get_store_url().trim_start_matches("http://").parse().unwrap();
    let proxy_address = start_proxy(store_address, is_silent.clone());
    cluster.add_node_setting(0, "object_store.endpoint", &format!("http://{proxy_address}"));
    // A node starts at a new endpoint only once that has answered.
    for is_cut_off in [false, true] {
        cluster.kill_node(0);
        is_silent.store(is_cut_off, Ordering::Relaxed);
        cluster.restart_node(0);
        cluster.wait_until_ready();
    }
    wait_until("the node reports that it is cut off", || {
        cluster.read_node_log(0).contains("is_cut_off=true")
    });
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 1000);
    wait_until_tiered(&cluster, &[1, 2]);
    assert_streams_read_back(&streams, &[0]);
    assert_eq!(cluster.get_metric(0, "tailwater_leaders"), 0.0);
    wait_until_tiered(&cluster, &[0]);
}

#[test]
fn move_leaders_off_a_node_whose_large_puts_fail() {
    let mut cluster = start_cluster(build_tiering_options());
    cluster.kill_node(0);
    cluster.add_node_setting(0, "object_store.access_key_id", "limited");
    cluster.restart_node(0);
    wait_until_leaders_balanced(&cluster);
    cluster.set_store_faults(r#"{"max_put_bytes":{"limited":2000}}"#);
    append_to_streams(&mut create_stream_per_group(&cluster), 0, 5000);
    wait_until_tiered(&cluster, ALL_NODES);
    assert!(cluster.get_metric(0, "tailwater_tiering_upload_failures_total") > 0.0);
}

#[test]
fn delete_objects_after_all_directories_have_moved_only_once_the_bucket_is_claimed() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 1, ..build_lifecycle_options() });
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_generated_bytes(0, 1000);
    wait_until_tiered(&cluster, ALL_NODES);
    ALL_NODES.iter().for_each(|&index| cluster.terminate_node(index));
    for &index in ALL_NODES {
        let directory = cluster.get_data_directory(index).to_owned();
        let old_directory = directory.with_extension("old");
        fs::rename(&directory, &old_directory).unwrap();
        assert!(Command::new("cp").arg("-r").args([old_directory, directory]).status().unwrap().success());
        cluster.restart_node(index);
    }
    cluster.wait_until_ready();
    assert_eq!(send_with_retries("DELETE", stream.get_url(0), &[], &[]).status, 204);
    wait_until_tiered(&cluster, ALL_NODES);
    wait_until("the cluster waits", || cluster.get_cluster_status(0)["bucket_ownership"] == "waiting");
    assert!(contains_bytes(&cluster.get_directory().join("object-store"), &stream.get_content()[400..464]));
    run_tailwater(&["cluster", "claim-bucket", "--endpoint", cluster.get_node_url(1)], &[]).expect_success();
    wait_until_object_count(&cluster, 0);
}

#[test]
fn claim_bucket_that_the_cluster_already_owns() {
    let cluster = start_cluster(ClusterOptions { group_count: 1, ..ClusterOptions::default() });
    wait_until("the cluster is the owner", || cluster.get_cluster_status(0)["bucket_ownership"] == "owner");
    for _ in 0..2 {
        run_tailwater(&["cluster", "claim-bucket", "--endpoint", cluster.get_node_url(0)], &[])
            .expect_success();
        assert_eq!(cluster.get_cluster_status(0)["bucket_ownership"], "owner");
    }
}
