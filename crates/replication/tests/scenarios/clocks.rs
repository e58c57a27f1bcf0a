//! A replica campaigns only once it has an estimate of the time.

use std::time::Duration;

use tailwater_types::{Expiry, Heartbeat, Message, NodeId, Operation, Reply};

use crate::cluster::{GROUP, TestCluster, build_append, build_read, build_write};

/// Bug 5: a learner without a log sends no heartbeats.
#[test]
fn elect_sole_voter_that_restarts_during_move() {
    let mut cluster = TestCluster::create_with(&[1], |_| {});
    cluster.isolate_node(2);
    cluster[1].shard.set_target(GROUP, &[NodeId(2)], &[]);
    cluster.wait_until(|cluster| !cluster[1].get_status().membership.learners.is_empty());
    cluster.restart_node(1);
    cluster.wait_for_leader(&[1]);
    cluster.append_bytes(1, 0, 10);
}

/// Bug 11: the logs of the other voters do not name the restarted node, so they send it no heartbeats.
#[test]
fn learn_time_from_nodes_that_share_no_group() {
    let mut cluster = TestCluster::create();
    cluster.isolate_node(3);
    cluster[1].shard.set_target(GROUP, &[NodeId(1), NodeId(2)], &[]);
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(cluster[2].get_status().membership.voters.len(), 2);
    cluster.restart_node(3);
    cluster.drop_packets(|packet| packet.source == 3 && matches!(packet.message, Message::Raft { .. }));
    cluster.wait_until(|cluster| cluster[3].shard.get_stats().campaign_count > 0);
}

/// After a pause, requests are handled before the next tick. A TTL must not start early.
#[test]
fn include_pause_in_upper_time_bound() {
    let mut cluster = TestCluster::create_with(&[1], |_| {});
    cluster[1].is_paused = true;
    cluster.advance_time(Duration::from_secs(60));
    cluster[1].is_paused = false;
    cluster.send_request(1, 1, build_append(0, 10));
    assert!(cluster[1].shard.get_time().get_latest() >= cluster.get_wall_time());
}

/// Bug 23.
#[test]
fn include_pause_in_reply_to_clock_request() {
    let mut cluster = TestCluster::create_with(&[1, 2], |_| {});
    let request = Heartbeat { needs_clock: true, ..cluster[2].last_heartbeat.unwrap() };
    cluster[1].is_paused = true;
    cluster.advance_time(Duration::from_secs(60));
    cluster[1].is_paused = false;
    cluster.send_message(3, 1, Message::Heartbeat(request.into()));
    assert_eq!(cluster[1].last_heartbeat.unwrap().wall_time, cluster.get_wall_time());
}

/// Expected to fail. See `journal/bugs/fast-majority-expires-streams.md`.
#[test]
#[should_panic(expected = "the stream has expired; fast_nodes: [1, 2]")]
fn keep_stream_until_its_expiry_time_beside_fast_majority_of_clocks() {
    for fast_nodes in [&[1][..], &[1, 2]] {
        let mut cluster = TestCluster::create();
        cluster.call_node(1, build_write(Operation::Delete));
        cluster.create_stream(Expiry::At(cluster.get_wall_time() + 300_000), None);
        fast_nodes.iter().for_each(|&id| cluster[id].clock_offset_ms = 600_000);
        cluster.advance_time(Duration::from_secs(5));
        let reply = cluster.call_node(1, build_read("stream", false));
        assert!(matches!(reply, Reply::Read(Ok(_))), "the stream has expired; fast_nodes: {fast_nodes:?}");
    }
}
