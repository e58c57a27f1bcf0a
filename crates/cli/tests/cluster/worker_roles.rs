//! Nodes on which some workers own the groups, and the others serve the clients.

use tailwater_testkit::{ClusterOptions, TestCluster};

use crate::support::{
    EventReader, append_to_streams, assert_streams_read_back, create_stream_per_group, start_cluster,
    wait_until_leaders_balanced,
};

fn restart_with_layout(cluster: &mut TestCluster, index: usize, worker_count: usize, shard_count: usize) {
    cluster.kill_node(index);
    cluster.add_node_setting(index, "node.threads", &worker_count.to_string());
    cluster.add_node_setting(index, "node.replication_threads", &shard_count.to_string());
    cluster.restart_node(index);
    wait_until_leaders_balanced(cluster);
    let log = cluster.read_node_log(index);
    let line = log.lines().rfind(|line| line.contains("shard_count=")).unwrap();
    assert!(line.ends_with(&format!("worker_count={worker_count} shard_count={shard_count}")), "{line}");
}

#[test]
fn serve_appends_and_tails_through_failover_and_changes_of_layout() {
    let options = ClusterOptions::default()
        .with_setting("node.memory_budget", "1GiB")
        .with_setting("node.threads", "2")
        .with_setting("node.replication_threads", "1");
    let mut cluster = start_cluster(options);
    let mut streams = create_stream_per_group(&cluster);
    (0..3).for_each(|index| append_to_streams(&mut streams, index, 300));
    let mut readers: Vec<_> = streams.iter().map(|stream| EventReader::open(stream.get_url(1), 0)).collect();
    restart_with_layout(&mut cluster, 0, 2, 2);
    append_to_streams(&mut streams, 0, 300);
    restart_with_layout(&mut cluster, 2, 3, 2);

    // A pause closes no connection, so only timeouts reveal it.
    cluster.pause_node(0);
    append_to_streams(&mut streams, 2, 300);
    for (reader, stream) in readers.iter_mut().zip(&streams) {
        reader.assert_receives(stream.get_content());
    }

    restart_with_layout(&mut cluster, 0, 2, 1);
    append_to_streams(&mut streams, 0, 300);
    assert_streams_read_back(&streams, &[0, 1, 2]);
    for (reader, stream) in readers.into_iter().zip(&streams) {
        stream.close_stream(0);
        reader.assert_receives_closure(stream.get_content());
    }
}
