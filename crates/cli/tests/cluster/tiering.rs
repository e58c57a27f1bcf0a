//! Uploads, trimming, cold reads and the hot budget.

use tailwater_testkit::{ClusterOptions, wait_until};

use crate::support::{
    EventReader, MIB, NO_UPLOAD_SETTINGS, RecordedStream, append_to_streams, assert_bytes_equal,
    assert_problem, assert_streams_read_back, build_tiering_options, create_stream_per_group, generate_bytes,
    measure_directory_bytes, send_once, send_with_retries, start_cluster, sum_metric, wait_until_tiered,
};

const ALL_NODES: &[usize] = &[0, 1, 2];
const OUTAGE: &str = r#"{"outage":true}"#;
const NO_FAULTS: &str = "{}";

#[test]
fn move_bytes_from_local_disk_to_object_store() {
    let cluster = start_cluster(build_tiering_options());
    let measure_hot_bytes = |index| measure_directory_bytes(&cluster.get_data_directory(index).join("hot"));
    cluster.set_store_faults(OUTAGE);
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, MIB / 4);
    let byte_count = streams.len() * MIB / 4;
    wait_until("every node has all bytes on disk", || {
        (0..3).all(|index| measure_hot_bytes(index) >= byte_count)
    });
    assert_streams_read_back(&streams, &[1]);

    cluster.set_store_faults(NO_FAULTS);
    wait_until("the hot files are deleted", || (0..3).all(|index| measure_hot_bytes(index) == 0));
    assert!(cluster.get_store_stats().stored_bytes >= byte_count as u64);
    assert_streams_read_back(&streams, ALL_NODES);
}

#[test]
fn read_from_object_store_after_killing_all_nodes() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut streams = create_stream_per_group(&cluster);
    for node_index in 0..3 {
        append_to_streams(&mut streams, node_index, 20_000);
        wait_until_tiered(&cluster, ALL_NODES);
    }
    cluster.kill_all_nodes();
    cluster.kill_store();
    cluster.restart_store();
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.wait_until_ready();

    // Without the store, the bytes are not available at all.
    cluster.set_store_faults(OUTAGE);
    let response = send_once("GET", streams[0].get_url(0), &[], &[]);
    assert_problem(&response, 503, "storage_unavailable");
    assert!(response.get_header("retry-after").is_some());

    cluster.set_store_faults(NO_FAULTS);
    let initial_get_count = cluster.get_store_stats().get_count;
    assert_streams_read_back(&streams, ALL_NODES);
    assert!(cluster.get_store_stats().get_count >= initial_get_count + streams.len() as u64);
    assert!(sum_metric(&cluster, ALL_NODES, "tailwater_tiering_cold_reads_total") >= streams.len() as f64);
    assert_eq!(sum_metric(&cluster, ALL_NODES, "tailwater_tiering_hot_reads_total"), 0.0);
}

#[test]
fn append_to_idle_streams_while_the_store_is_down() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 1_000);
    wait_until_tiered(&cluster, ALL_NODES);
    // After a restart, no row is cached and no byte is local.
    cluster.kill_all_nodes();
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.wait_until_ready();

    cluster.kill_store();
    append_to_streams(&mut streams, 1, 300);
    streams.iter().for_each(|stream| stream.assert_reads_from(2, 1_000));
    assert_eq!(sum_metric(&cluster, ALL_NODES, "tailwater_tiering_cold_reads_total"), 0.0);
    cluster.restart_store();
    assert_streams_read_back(&streams, ALL_NODES);
}

#[test]
fn read_cold_and_hot_bytes_in_one_response() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_generated_bytes(0, 100_000);
    wait_until_tiered(&cluster, ALL_NODES);

    // With a long flush interval, the later bytes stay on local disk.
    cluster.kill_all_nodes();
    for index in 0..3 {
        for (key, value) in NO_UPLOAD_SETTINGS {
            cluster.add_node_setting(index, key, value);
        }
        cluster.restart_node(index);
    }
    cluster.wait_until_ready();
    stream.append_generated_bytes(1, 50_000);
    wait_until("the append is in a hot file", || {
        (0..3).all(|index| cluster.get_metric(index, "tailwater_hot_bytes") >= 50_000.0)
    });
    stream.append_generated_bytes(2, 300);

    let initial_get_count = cluster.get_store_stats().get_count;
    let response = send_with_retries("GET", stream.get_url(2), &[], &[]);
    assert_bytes_equal(&response.body, stream.get_content(), "one catch-up response");
    assert!(cluster.get_store_stats().get_count > initial_get_count);
    for offset in [1, 99_999, 100_000, 100_001, 149_999, 150_000, 150_001] {
        stream.assert_reads_from(offset % 3, offset);
        EventReader::open(stream.get_url(offset % 3), offset).assert_receives(stream.get_content());
    }
}

#[test]
fn queue_cold_reads_that_exceed_their_budget() {
    let options = build_tiering_options().with_setting("node.memory_budget", "512MiB");
    let cluster = start_cluster(ClusterOptions { group_count: 1, ..options });
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_generated_bytes(0, 1_000_000);
    wait_until_tiered(&cluster, ALL_NODES);
    cluster.set_store_faults(r#"{"latency_p50_ms":300}"#);
    let (urls, content) = ([0, 1, 2].map(|index| stream.get_url(index)), stream.get_content());
    std::thread::scope(|scope| {
        for url in urls.into_iter().cycle().take(12) {
            scope.spawn(move || {
                assert_bytes_equal(&send_once("GET", url, &[], &[]).body, content, "a cold read")
            });
        }
    });
    assert!(sum_metric(&cluster, ALL_NODES, "tailwater_store_get_duration_seconds_sum") >= 0.3);
}

#[test]
fn return_original_offset_for_retry_after_tiering() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    for node_index in 0..3 {
        (1..=100).for_each(|byte_count| stream.append_generated_bytes(node_index, byte_count));
        wait_until_tiered(&cluster, ALL_NODES);
    }
    cluster.set_store_faults(OUTAGE);
    stream.assert_retries_deduplicated(1);
    cluster.set_store_faults(NO_FAULTS);

    // A restart empties the receipt caches.
    cluster.kill_all_nodes();
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.wait_until_ready();
    cluster.set_store_faults(OUTAGE);
    assert_problem(&stream.resend_append(1, 0), 503, "storage_unavailable");
    cluster.set_store_faults(NO_FAULTS);
    stream.assert_retries_deduplicated(1);
    stream.assert_reads_back(2);
}

#[test]
fn refuse_appends_at_hot_budget_and_drain_afterwards() {
    let options = build_tiering_options().with_setting("storage.hot_budget", "2MiB");
    let cluster = start_cluster(ClusterOptions { group_count: 3, ..options });
    cluster.set_store_faults(r#"{"stall":true}"#);
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    let mut refusal = None;
    wait_until("an append exceeds the hot budget", || {
        refusal = stream.try_append_bytes(1, &generate_bytes(stream.get_content().len() as u64, 32 << 10));
        refusal.is_some()
    });
    let refusal = refusal.unwrap();
    assert_problem(&refusal, 503, "hot_budget_exhausted");
    assert!(refusal.get_header("retry-after").is_some_and(|seconds| seconds.parse::<u32>().is_ok()));
    assert!(stream.get_content().len() >= MIB, "refused after only {} bytes", stream.get_content().len());
    (0..3).for_each(|index| stream.assert_reads_back(index));

    // The refused sequence number is used again with other bytes, so it must not have been stored.
    cluster.set_store_faults(NO_FAULTS);
    stream.append_bytes(2, b"after the stall");
    wait_until_tiered(&cluster, ALL_NODES);
    stream.assert_reads_back(0);
}

#[test]
fn keep_bytes_exact_with_unreliable_object_store() {
    let cluster = start_cluster(build_tiering_options());
    cluster.set_store_faults(
        r#"{"error_rate":0.15,"ambiguous_error_rate":0.15,"latency_p50_ms":5,"latency_p99_ms":50}"#,
    );
    let mut streams = create_stream_per_group(&cluster);
    for node_index in 0..2 {
        append_to_streams(&mut streams, node_index, 5_000);
        assert_streams_read_back(&streams, &[2]);
        wait_until_tiered(&cluster, ALL_NODES);
    }
    assert_streams_read_back(&streams, &[0]);
    assert!(sum_metric(&cluster, ALL_NODES, "tailwater_tiering_upload_failures_total") > 0.0);
}

#[test]
fn refuse_corrupt_bytes_from_object_store() {
    let cluster = start_cluster(build_tiering_options());
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_generated_bytes(0, 10_000);
    wait_until_tiered(&cluster, ALL_NODES);
    cluster.set_store_faults(r#"{"corrupt_read_rate":1}"#);
    assert_problem(&send_once("GET", stream.get_url(1), &[], &[]), 500, "storage_corrupt");
    cluster.set_store_faults(NO_FAULTS);
    stream.assert_reads_back(1);
}
