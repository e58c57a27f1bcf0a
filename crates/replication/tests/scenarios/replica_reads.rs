//! Reads at followers.

use std::time::Duration;

use tailwater_replication::{Job, NodeCondition};
use tailwater_types::*;

use crate::archive_lookups::create_archived_group;
use crate::cluster::{GROUP, NODES, TestCluster, build_read, build_replica_read, build_write, has_raft_body};

const UNUSABLE_REPLICA: Reply = Reply::UseLeader(UseLeaderCause::Replica);
const UNSUITABLE_REQUEST: Reply = Reply::UseLeader(UseLeaderCause::Request);

fn send_read(cluster: &mut TestCluster, id: u32) -> u64 {
    cluster.send_request(id, id, build_replica_read("stream", false))
}

fn find_page_bytes(cluster: &TestCluster, request_id: u64) -> Option<usize> {
    match cluster.find_reply(request_id)? {
        Reply::Read(Ok(page)) => Some(page.data.len()),
        reply => panic!("read {request_id} got {reply:?}"),
    }
}

fn is_response(body: &RaftBody) -> bool {
    matches!(body, RaftBody::ReadIndexResponse { .. })
}

fn replace_stream(cluster: &mut TestCluster, expiry: Expiry) {
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(expiry, None);
}

#[test]
fn return_each_acknowledged_append_without_waiting_for_a_heartbeat() {
    let mut cluster = TestCluster::create_at_newest_version();
    for sequence in 0..3 {
        cluster.append_bytes(1, sequence, 10);
        let request_id = send_read(&mut cluster, 2);
        assert_eq!(find_page_bytes(&cluster, request_id), Some(10 * (sequence as usize + 1)));
    }
    assert_eq!(cluster[2].shard.get_stats().follower_read_count, 3);
}

#[test]
fn wait_for_entries_that_the_read_index_includes() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster.delay_packets(|packet| {
        packet.destination == 2 && has_raft_body(packet, |body| matches!(body, RaftBody::Append { .. }))
    });
    cluster.append_bytes(1, 0, 10);
    let request_id = send_read(&mut cluster, 2);
    assert_eq!(find_page_bytes(&cluster, request_id), None);
    cluster.heal_network();
    cluster.wait_until(|cluster| cluster.find_reply(request_id).is_some());
    assert_eq!(find_page_bytes(&cluster, request_id), Some(10));
}

#[test]
fn use_no_request_that_was_sent_before_the_read_began() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster.delay_packets(|packet| packet.destination == 2);
    let first_id = send_read(&mut cluster, 2);
    cluster.append_bytes(1, 0, 10);
    cluster.delay_packets(|packet| packet.destination == 2 || packet.source == 2);
    let second_id = send_read(&mut cluster, 2);
    cluster.delay_packets(|packet| packet.source == 2 || !has_raft_body(packet, is_response));
    cluster.deliver_packets();
    assert_eq!([first_id, second_id].map(|id| find_page_bytes(&cluster, id)), [Some(0), None]);
    cluster.heal_network();
    assert_eq!(find_page_bytes(&cluster, second_id), Some(10));
}

#[test]
fn use_no_response_to_an_earlier_run() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster.delay_packets(|packet| has_raft_body(packet, is_response));
    send_read(&mut cluster, 2);
    cluster.restart_node(2);
    cluster.activate_newest_version();
    cluster.advance_time(Duration::from_secs(1));
    cluster.append_bytes(1, 0, 10);
    cluster.drop_packets(|packet| {
        has_raft_body(packet, |body| matches!(body, RaftBody::ReadIndexRequest { .. }))
    });
    let request_id = send_read(&mut cluster, 2);
    cluster.delay_packets(|_| false);
    cluster.deliver_packets();
    assert_eq!(find_page_bytes(&cluster, request_id), None);
}

#[test]
fn repeat_a_lost_request() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster.drop_packets(|packet| has_raft_body(packet, is_response));
    let request_id = send_read(&mut cluster, 2);
    cluster.heal_network();
    cluster.wait_until(|cluster| find_page_bytes(cluster, request_id).is_some());
}

#[test]
fn redirect_reads_while_cut_off() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster.isolate_node(2);
    let request_id = send_read(&mut cluster, 2);
    assert_eq!(
        cluster.wait_until(|cluster| cluster.find_reply(request_id).is_some()),
        Duration::from_secs(1)
    );
    assert_eq!(cluster.find_reply(request_id), Some(&UNUSABLE_REPLICA));
    let request_id = send_read(&mut cluster, 2);
    assert_eq!(cluster.find_reply(request_id), Some(&UNUSABLE_REPLICA));
    let counts = cluster[2].shard.get_stats().redirected_read_counts;
    assert_eq!((counts.timeout, counts.replica), (1, 1));
}

#[test]
fn serve_waiting_reads_after_each_change_of_role() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster.append_bytes(1, 0, 10);
    cluster.delay_packets(|packet| {
        has_raft_body(packet, |body| matches!(body, RaftBody::Campaign | RaftBody::ReadIndexRequest { .. }))
    });
    cluster[1].shard.set_preferred_leader(GROUP, &[2, 1, 3].map(NodeId));
    cluster.wait_until(|cluster| cluster[1].shard.get_stats().transfer_count == 1);
    let term = cluster[1].get_status().term;
    cluster.drop_packets(move |packet| {
        matches!(&packet.message, Message::Raft { message, .. } if message.term == term)
            && !has_raft_body(packet, |body| matches!(body, RaftBody::Campaign))
    });
    let request_ids = NODES.map(|id| send_read(&mut cluster, id));
    let leader_read_id = cluster.send_request(1, 1, build_read("stream", false));
    assert_eq!(request_ids.map(|id| find_page_bytes(&cluster, id)), [None; 3]);
    cluster.delay_packets(|_| false);
    cluster.deliver_packets();
    assert_eq!(cluster.find_leader(&NODES), Some(2));
    assert_eq!(request_ids.map(|id| find_page_bytes(&cluster, id)), [Some(10); 3]);
    assert!(matches!(cluster.find_reply(leader_read_id), Some(Reply::NotLeader { .. })));
}

#[test]
fn redirect_reads_of_an_unusable_replica() {
    let faults: [fn(&mut TestCluster); 5] = [
        |cluster| {
            cluster[2].shard.set_condition(NodeCondition { fitness: Fitness::Unfit, ..Default::default() })
        },
        |cluster| cluster[2].shard.set_accepted_versions(VersionRange::SUPPORTED),
        |cluster| cluster[2].shard.repair_replica(GROUP),
        |cluster| cluster[2].shard.fence_replica(GROUP, 1),
        |cluster| {
            cluster.isolate_node(2);
            cluster.append_bytes(1, 0, 10);
            cluster.drop_packets(|packet| packet.source == 2);
            cluster.append_bytes(1, 1, 10);
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut cluster = TestCluster::create_at_newest_version();
        inject_fault(&mut cluster);
        let request_id = send_read(&mut cluster, 2);
        assert_eq!(cluster.find_reply(request_id), Some(&UNUSABLE_REPLICA), "fault {index}");
    }
}

#[test]
fn give_no_read_index_while_the_leader_refuses_reads() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster[1].shard.set_condition(NodeCondition { is_cluster_superseded: true, ..NodeCondition::default() });
    assert_eq!(cluster.call_node(2, build_replica_read("stream", false)), UNUSABLE_REPLICA);
}

#[test]
fn redirect_only_tails_that_need_a_ttl_hold() {
    let mut cluster = TestCluster::create_at_newest_version();
    replace_stream(&mut cluster, Expiry::IdleSeconds(100));
    cluster.read_replica(2, false);
    assert_eq!(cluster.call_node(2, build_replica_read("stream", true)), UNSUITABLE_REQUEST);
    assert_eq!(cluster[2].shard.get_stats().subscription_count, 0);
    replace_stream(&mut cluster, Expiry::IdleSeconds(3600));
    cluster.read_replica(2, true);
}

/// No entry carries the time at which the renewal or the expiry becomes due.
#[test]
fn redirect_reads_that_need_a_proposal_at_the_time_of_the_leader() {
    let mut cluster = TestCluster::create_at_newest_version();
    let expiry_time = cluster.get_wall_time() + 500;
    for expiry in [Expiry::At(expiry_time), Expiry::IdleSeconds(10)] {
        replace_stream(&mut cluster, expiry);
        cluster.read_replica(2, false);
        cluster.advance_time(Duration::from_secs(1));
        assert_eq!(
            cluster.call_node(2, build_replica_read("stream", false)),
            UNSUITABLE_REQUEST,
            "{expiry:?}"
        );
    }
}

#[test]
fn redirect_read_that_needs_the_row_archive() {
    let (mut cluster, leader) = create_archived_group();
    cluster.activate_newest_version();
    assert_eq!(cluster.call_node(leader % 3 + 1, build_replica_read("stream", false)), UNSUITABLE_REQUEST);
}

#[test]
fn extend_the_attempt_of_a_stored_read() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster.append_bytes(1, 0, 10);
    cluster.read_replica(2, false);
    cluster[2].run_checkpoint();
    send_read(&mut cluster, 2);
    assert!(matches!(cluster[2].jobs.last(), Some(Job::ReadStored { .. })));
    cluster.advance_time(Duration::from_millis(1520));
    assert!(cluster.extension_count > 0);
}
