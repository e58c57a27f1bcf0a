//! Failover, and requests that span it.

use std::time::Duration;

use tailwater_types::{Message, NodeId, RaftBody, RaftMessage, Reply};

use crate::catch_up::create_cluster_with_fetching_follower;
use crate::cluster::{GROUP, TestCluster, build_append, build_read, is_appended};

/// Bug 1: a transfer needs a commit, which needs the follower that waits for the hung disk's snapshot.
#[test]
fn step_down_when_wal_hangs_and_follower_lags() {
    let mut cluster = create_cluster_with_fetching_follower(&[1]);
    cluster[1].is_wal_hung = true;
    cluster.send_request(1, 1, build_append(16, 10));
    assert!(cluster.wait_until(|cluster| cluster.find_leader(&[2]).is_some()) < Duration::from_secs(4));
    cluster.append_bytes(2, 17, 10);
}

/// Bug 2.
#[test]
fn transfer_leadership_when_row_load_hangs_without_writes() {
    let mut cluster = TestCluster::create();
    cluster.advance_time(Duration::from_secs(1));
    cluster[1].are_row_loads_hung = true;
    cluster.send_request(1, 1, build_read("uncached", false));
    assert!(cluster.wait_until(|cluster| cluster.find_leader(&[2, 3]).is_some()) < Duration::from_secs(4));
}

#[test]
fn transfer_leadership_when_only_a_read_of_a_hot_file_hangs() {
    let mut cluster = TestCluster::create();
    // Reads overlap without a pause, and the last one never finishes.
    for id in 0..30 {
        let condition =
            tailwater_replication::NodeCondition { oldest_hot_read_id: Some(id), ..Default::default() };
        cluster[1].shard.set_condition(condition);
        cluster.advance_time(Duration::from_millis(200));
    }
    assert_eq!(cluster.find_leader(&[1]), Some(1));
    cluster.advance_time(Duration::from_secs(4));
    assert!(cluster.find_leader(&[2, 3]).is_some());
}

#[test]
fn elect_leader_when_node_with_hung_hot_read_has_the_longest_log() {
    let mut cluster = TestCluster::create();
    let condition =
        tailwater_replication::NodeCondition { oldest_hot_read_id: Some(0), ..Default::default() };
    cluster[2].shard.set_condition(condition);
    cluster.advance_time(Duration::from_secs(5));
    cluster.drop_packets(|packet| packet.destination == 3);
    cluster.append_bytes(1, 0, 10);
    cluster.drop_packets(|packet| packet.source == 1 || packet.destination == 1);
    cluster.advance_time(Duration::from_secs(15));
    assert_eq!(cluster.find_leader(&[2, 3]), Some(3));
    cluster.append_bytes(3, 1, 10);
}

#[test]
fn transfer_leadership_when_stored_read_hangs_with_the_disk_of_an_idle_leader() {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, 10);
    cluster[1].run_checkpoint();
    cluster.advance_time(Duration::from_secs(60));
    cluster.send_request(1, 1, build_read("stream", false));
    // On a working disk, the read is waiting for the object store.
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(cluster.find_leader(&[1]), Some(1));
    cluster[1].is_wal_hung = true;
    assert!(cluster.wait_until(|cluster| cluster.find_leader(&[2, 3]).is_some()) < Duration::from_secs(4));
}

/// "A write pause of one second after a kill" in journal/bugs-found-by-fault-tests.md.
#[test]
fn accept_next_append_before_new_leader_has_applied_previous_term() {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, 10);
    cluster.advance_time(Duration::from_secs(1));
    cluster.append_bytes(1, 1, 10);
    cluster.isolate_node(1);
    cluster.delay_packets(|packet| {
        matches!(
            packet.message,
            Message::Raft { message: RaftMessage { body: RaftBody::AppendResponse { .. }, .. }, .. }
        )
    });
    let find_elected = |cluster: &TestCluster| {
        [2, 3].into_iter().find(|&id| cluster[id].get_status().leader == Some(NodeId(id)))
    };
    cluster.wait_until(|cluster| find_elected(cluster).is_some());
    let leader = find_elected(&cluster).unwrap();
    let request_id = cluster.send_request(leader, leader, build_append(2, 10));
    cluster.heal_network();
    assert!(is_appended(cluster.find_reply(request_id)), "{:?}", cluster.find_reply(request_id));
}

#[test]
fn acknowledge_append_only_after_quorum_has_synced() {
    let mut cluster = TestCluster::create();
    (cluster[1].is_wal_hung, cluster[2].is_wal_hung) = (true, true);
    let request_id = cluster.send_request(1, 1, build_append(0, 10));
    cluster.advance_time(Duration::from_millis(100));
    assert_eq!(cluster.find_reply(request_id), None);
    cluster[2].is_wal_hung = false;
    cluster.wait_until(|cluster| is_appended(cluster.find_reply(request_id)));
}

#[test]
fn refuse_read_on_deposed_leader() {
    let mut cluster = TestCluster::create();
    cluster[1].is_paused = true;
    cluster.isolate_node(1);
    let leader = cluster.wait_for_leader(&[2, 3]);
    cluster.append_bytes(leader, 0, 10);
    cluster[1].is_paused = false;
    assert!(matches!(cluster.call_node(1, build_read("stream", false)), Reply::NotLeader { .. }));
    assert_eq!(cluster.read_stream(leader, false).data.len(), 10);
}

/// "What failed" in journal/partial-partitions.md: each attempt would stop writes until its timeout.
#[test]
fn start_no_transfer_to_node_that_cannot_receive() {
    let mut cluster = TestCluster::create();
    cluster.drop_packets(|packet| packet.destination == 3);
    cluster.advance_time(Duration::from_secs(1));
    cluster[1].shard.set_preferred_leader(GROUP, &[3, 1, 2].map(NodeId));
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(cluster[1].shard.get_stats().transfer_count, 0);
    cluster.heal_network();
    cluster.wait_for_leader(&[3]);
}

#[test]
fn keep_leadership_when_hot_reads_are_slow_on_all_nodes() {
    let mut cluster = TestCluster::create();
    // Each read takes 1 s, and the nodes' reads start 300 ms apart.
    for step in 0..100 {
        for node_id in 1..=3u32 {
            let oldest_hot_read_id = Some((step + 3 * u64::from(node_id)) / 10);
            let condition = tailwater_replication::NodeCondition { oldest_hot_read_id, ..Default::default() };
            cluster[node_id].shard.set_condition(condition);
        }
        cluster.advance_time(Duration::from_millis(100));
        assert_eq!(cluster.find_leader(&[2, 3]), None, "leadership moved to an equally slow node");
    }
    // The peers' reads finish, and that of the leader hangs.
    for node_id in [2, 3] {
        cluster[node_id].shard.set_condition(Default::default());
    }
    cluster.advance_time(Duration::from_secs(6));
    assert!(cluster.find_leader(&[2, 3]).is_some());
}

#[test]
fn transfer_leadership_when_hot_reads_of_peers_take_several_ticks() {
    for read_time_ms in [40, 300] {
        let mut cluster = TestCluster::create();
        // All nodes have a slow read, then a faster one, and then only node 1 has a slow one.
        for (last_node_id, oldest_hot_read_id, next_hot_read_id, duration_ms) in [
            (3, Some(0), 1, 3_000),
            (3, None, 1, 100),
            (3, Some(1), 2, read_time_ms),
            (3, None, 2, 1_000),
            (1, Some(2), 3, 3_000),
        ] {
            assert_eq!(cluster.find_leader(&[1]), Some(1));
            for node_id in 1..=last_node_id {
                let condition = tailwater_replication::NodeCondition {
                    oldest_hot_read_id,
                    next_hot_read_id,
                    ..Default::default()
                };
                cluster[node_id].shard.set_condition(condition);
            }
            cluster.advance_time(Duration::from_millis(duration_ms));
        }
        assert!(cluster.find_leader(&[2, 3]).is_some(), "read_time_ms {read_time_ms}");
    }
}

#[test]
fn transfer_leadership_when_hot_reads_of_peers_are_fast_again() {
    let mut cluster = TestCluster::create();
    // All nodes have a slow read, then a fast one, and then only node 1 has a slow one.
    for (last_node_id, oldest_hot_read_id, next_hot_read_id) in
        [(3, Some(0), 1), (3, None, 2), (1, Some(2), 3)]
    {
        assert_eq!(cluster.find_leader(&[1]), Some(1));
        for node_id in 1..=last_node_id {
            let condition = tailwater_replication::NodeCondition {
                oldest_hot_read_id,
                next_hot_read_id,
                ..Default::default()
            };
            cluster[node_id].shard.set_condition(condition);
        }
        cluster.advance_time(Duration::from_secs(3));
    }
    assert!(cluster.find_leader(&[2, 3]).is_some());
}

#[test]
fn elect_first_candidate_that_times_out_shortly_before_its_voter() {
    for first_node in [2, 3] {
        let mut cluster = TestCluster::create();
        cluster.advance_time(Duration::from_secs(1));
        cluster.append_bytes(1, 0, 10);
        cluster.drop_packets(move |packet| packet.source == 1 && packet.destination == first_node);
        cluster.advance_time(Duration::from_millis(40));
        // The round of a read is the last message, and leaves the logs equal.
        cluster.read_stream(1, false);
        cluster.isolate_node(1);
        let duration = cluster.wait_until(|cluster| cluster.find_leader(&[2, 3]).is_some());
        assert!(duration <= Duration::from_millis(760), "node {first_node}: {duration:?}");
    }
}
