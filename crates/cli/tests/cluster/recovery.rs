//! Crashes of a minority, a majority and all of the nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use tailwater_testkit::{ClusterOptions, wait_until};

use crate::support::{
    MIB, RecordedStream, append_to_streams, assert_streams_read_back, build_tiering_options,
    create_stream_per_group, measure_directory_bytes, send_once, start_cluster, wait_until_leaders_balanced,
    wait_until_tiered,
};

#[test]
fn keep_acknowledged_appends_when_all_nodes_are_killed() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut streams = create_stream_per_group(&cluster);
    for node_index in 0..3 {
        append_to_streams(&mut streams, node_index, 3_000);
        wait_until_tiered(&cluster, &[0, 1, 2]);
        append_to_streams(&mut streams, node_index, 300);
        cluster.kill_all_nodes();
        (0..3).for_each(|index| cluster.restart_node(index));
        cluster.wait_until_ready();
        assert_streams_read_back(&streams, &[0, 1, 2]);
    }
    streams.iter().for_each(|stream| stream.assert_retries_deduplicated(0));
}

#[test]
fn keep_acknowledged_appends_across_restarts_with_shared_connections() {
    let mut cluster = start_cluster(ClusterOptions::default().with_setting("peer.share_connections", "true"));
    let mut streams = create_stream_per_group(&cluster);
    for killed_index in 0..3 {
        cluster.kill_node(killed_index);
        append_to_streams(&mut streams, (killed_index + 1) % 3, 300);
        cluster.restart_node(killed_index);
        cluster.wait_until_ready();
        append_to_streams(&mut streams, killed_index, 300);
    }
    assert_streams_read_back(&streams, &[0, 1, 2]);
}

#[test]
fn keep_acknowledged_appends_when_all_machines_reboot() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_node(2);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_all_nodes();
    for index in 0..3 {
        cluster.remove_freshness_marker(index);
        cluster.restart_node(index);
    }
    wait_until_leaders_balanced(&cluster);
    assert!((0..3).all(|index| cluster.read_node_log(index).contains("trust=Unverified")));
    append_to_streams(&mut streams, 2, 300);
    assert_streams_read_back(&streams, &[0, 1, 2]);
}

#[test]
fn store_each_append_once_while_nodes_are_killed_under_load() {
    const APPENDS_PER_PHASE: usize = 300;
    let mut cluster = start_cluster(ClusterOptions { group_count: 12, ..build_tiering_options() });
    let mut streams = create_stream_per_group(&cluster);
    for killed_index in 0..3 {
        wait_until_leaders_balanced(&cluster);
        let append_count = AtomicUsize::new(0);
        let get_append_count = || append_count.load(Ordering::Relaxed);
        thread::scope(|scope| {
            let (append_count, cluster) = (&append_count, &mut cluster);
            let controller = Arc::new(scope.spawn(move || {
                wait_until("the load has started", || get_append_count() >= APPENDS_PER_PHASE);
                cluster.kill_node(killed_index);
                let target_count = get_append_count() + APPENDS_PER_PHASE;
                wait_until("appends continue without the node", || get_append_count() >= target_count);
                cluster.restart_node(killed_index);
                wait_until_leaders_balanced(cluster);
            }));
            for (stream_index, stream) in streams.iter_mut().enumerate() {
                let (controller, node_index) =
                    (controller.clone(), (killed_index + 1 + stream_index % 2) % 3);
                scope.spawn(move || {
                    while !controller.is_finished() {
                        stream.append_generated_bytes(node_index, 300);
                        append_count.fetch_add(1, Ordering::Relaxed);
                    }
                });
            }
        });
        assert_streams_read_back(&streams, &[0, 1, 2]);
    }
}

#[test]
fn refuse_requests_without_quorum_and_resume_with_two_nodes() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 3, ..ClusterOptions::default() });
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_node(1);
    cluster.kill_node(2);
    thread::scope(|scope| {
        for stream in &mut streams {
            scope.spawn(|| {
                let response =
                    stream.try_append_bytes(0, b"no quorum").expect("acknowledged without a quorum");
                assert!(matches!(response.status, 503 | 504), "{}", response.get_text());
                assert_eq!(send_once("GET", stream.get_url(0), &[], &[]).status, 503);
            });
        }
    });
    cluster.restart_node(1);
    streams.iter_mut().for_each(|stream| stream.append_bytes(1, b"no quorum"));
    assert_streams_read_back(&streams, &[0, 1]);
}

#[test]
fn recycle_wal_and_recover_from_checkpoint() {
    const APPEND_COUNT: usize = 160;
    let options = ClusterOptions::default().with_setting("node.memory_budget", "512MiB");
    let mut cluster = start_cluster(ClusterOptions { node_count: 1, ..options });
    let mut stream = RecordedStream::create(&cluster, 0, "large");
    (0..APPEND_COUNT).for_each(|_| stream.append_generated_bytes(0, MIB));
    wait_until("most of the WAL is recycled", || {
        cluster.get_metric(0, "tailwater_wal_bytes") <= (8 * MIB) as f64
            && measure_directory_bytes(&cluster.get_data_directory(0).join("wal")) <= APPEND_COUNT * MIB / 2
    });
    // These appends overwrite the start of recycled files, and leave old frames behind them.
    (0..10).for_each(|_| stream.append_generated_bytes(0, MIB / 2 + 1));
    cluster.kill_node(0);
    cluster.restart_node(0);
    stream.assert_reads_back(0);
}

#[test]
fn serve_and_recover_with_one_replica() {
    let mut cluster = start_cluster(ClusterOptions { node_count: 1, ..build_tiering_options() });
    assert_eq!(cluster.get_cluster_status(0)["replicas"], 1);
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 3_000);
    wait_until_tiered(&cluster, &[0]);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_node(0);
    cluster.restart_node(0);
    append_to_streams(&mut streams, 0, 300);
    assert_streams_read_back(&streams, &[0]);
}

#[test]
fn survive_two_failures_with_five_replicas() {
    let mut options = ClusterOptions { node_count: 5, group_count: 10, ..build_tiering_options() };
    options.arguments.extend(["--replicas".into(), "5".into()]);
    let mut cluster = start_cluster(options);
    let mut streams = create_stream_per_group(&cluster);
    for (killed_indexes, running_indexes) in [([0, 1], [2, 3, 4]), ([3, 4], [0, 1, 2])] {
        wait_until_leaders_balanced(&cluster);
        append_to_streams(&mut streams, killed_indexes[0], 3_000);
        killed_indexes.iter().for_each(|&index| cluster.kill_node(index));
        append_to_streams(&mut streams, running_indexes[0], 3_000);
        wait_until_tiered(&cluster, &running_indexes);
        assert_streams_read_back(&streams, &running_indexes);
        killed_indexes.iter().for_each(|&index| cluster.restart_node(index));
    }
}

#[test]
fn restart_with_another_thread_count() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_all_nodes();
    for (index, thread_count) in ["1", "3", "5"].into_iter().enumerate() {
        cluster.add_node_setting(index, "node.threads", thread_count);
        cluster.restart_node(index);
    }
    wait_until_leaders_balanced(&cluster);
    append_to_streams(&mut streams, 1, 300);
    assert_streams_read_back(&streams, &[0, 1, 2]);
}
