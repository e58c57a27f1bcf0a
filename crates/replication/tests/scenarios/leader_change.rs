//! Requests and subscriptions that meet a transfer of the leadership.

use std::time::Duration;

use tailwater_types::*;

use crate::cluster::{
    GROUP, TestCluster, build_append, build_name, build_read, build_write, has_raft_body, is_appended,
};

/// Returns a cluster whose transfer from node 1 to node 2 waits for the messages that match `is_delayed`.
fn start_transfer(mut cluster: TestCluster, is_delayed: fn(&RaftBody) -> bool) -> TestCluster {
    cluster.delay_packets(move |packet| has_raft_body(packet, is_delayed));
    cluster[1].shard.set_preferred_leader(GROUP, &[2, 1, 3].map(NodeId));
    cluster.wait_until(|cluster| cluster[1].shard.get_stats().transfer_count == 1);
    cluster
}

fn find_hint(reply: Option<&Reply>) -> Option<(Option<NodeId>, Term)> {
    if let Reply::NotLeader { leader, term, .. } = reply? { Some((*leader, *term)) } else { None }
}

#[test]
fn redirect_write_to_the_candidate_which_executes_it_after_its_election() {
    let mut cluster = start_transfer(TestCluster::create(), |body| matches!(body, RaftBody::Campaign));
    let term = cluster[1].get_status().term;
    let first_id = cluster.send_request(1, 1, build_append(0, 10));
    assert_eq!(cluster.find_reply(first_id), None);
    cluster
        .delay_packets(|packet| has_raft_body(packet, |body| matches!(body, RaftBody::VoteResponse { .. })));
    cluster.deliver_packets();
    assert_eq!(find_hint(cluster.find_reply(first_id)), Some((Some(NodeId(2)), term + 1)));

    let request_ids = [build_append(0, 10), build_read("stream", false), build_append(1, 10)]
        .map(|request| cluster.send_request(1, 2, request));
    assert_eq!(request_ids.map(|id| cluster.find_reply(id)), [None; 3]);
    cluster.heal_network();
    assert_eq!(request_ids.map(|id| is_appended(cluster.find_reply(id))), [true, false, true]);
    assert!(matches!(cluster.find_reply(request_ids[1]), Some(Reply::Read(Ok(_)))));
}

#[test]
fn release_held_writes_after_a_timeout_a_link_reset_or_too_many_bytes() {
    let mut cluster = start_transfer(TestCluster::create(), |body| matches!(body, RaftBody::Campaign));
    let expected_hint = Some((Some(NodeId(2)), cluster[1].get_status().term));
    let request_id = cluster.send_request(4, 1, build_append(0, 10));
    assert_eq!(cluster.find_reply(request_id), None);
    let now = cluster.now;
    cluster[1].shard.handle_link_reset(NodeId(4), now);
    cluster.deliver_packets();
    assert_eq!(find_hint(cluster.find_reply(request_id)), expected_hint);

    let request_ids = [0, 1].map(|sequence| cluster.send_request(1, 1, build_append(sequence, 3 << 20)));
    assert_eq!(request_ids.map(|id| find_hint(cluster.find_reply(id))), [expected_hint; 2]);

    let request_id = cluster.send_request(1, 1, build_append(0, 10));
    cluster.advance_time(Duration::from_millis(380));
    assert_eq!(cluster.find_reply(request_id), None);
    cluster.advance_time(Duration::from_millis(20));
    assert_eq!(find_hint(cluster.find_reply(request_id)), expected_hint);
}

#[test]
fn name_the_successor_to_subscribers_and_to_the_routers_of_all_replicas() {
    let mut cluster = TestCluster::create();
    cluster.send_request(4, 1, build_read("stream", true));
    let hint = LeaderHint { group: GROUP, leader: NodeId(2), term: cluster[1].get_status().term + 1 };
    let cluster = start_transfer(cluster, |_| false);
    let packets = cluster.hint_inbox.iter().filter(|packet| packet.message == Message::LeaderHint(hint));
    let mut paths: Vec<_> = packets.map(|packet| (packet.source, packet.destination)).collect();
    paths.sort_unstable();
    assert_eq!(paths, [(1, 1), (1, 4), (2, 2), (3, 3)]);
}

#[test]
fn push_the_bytes_that_a_replaced_subscription_has_missed() {
    let mut cluster = TestCluster::create();
    (0..3).for_each(|sequence| cluster.append_bytes(1, sequence, 10));
    let stream_id = cluster.read_stream(1, false).info.stream_id;
    for offset in [10, 30] {
        let start = ReadStart::At(OffsetToken { stream_id, offset: StreamOffset(offset) });
        let name = build_name("stream");
        cluster.call_node(
            1,
            Request::Read(ReadRequest { name, start, max_bytes: 0, renews_ttl: true, subscribes: true }),
        );
    }
    let event =
        TailEvent::Appended { offset: StreamOffset(10), data: vec![b'x'; 20].into(), close_reason: None };
    let messages: Vec<_> = cluster.router_inbox.iter().map(|packet| &packet.message).collect();
    assert_eq!(messages, [&Message::Push { workers: WorkerSet(1), group: GROUP, stream_id, event }]);
}

#[test]
fn push_no_missed_bytes_without_their_closure() {
    let mut cluster = TestCluster::create();
    let (data, close) = (vec![b'x'; 10].into(), Some(CloseReason::Completed));
    let append = Append { media_type: None, data, producer: None, stream_sequence: None, close };
    cluster.call_node(1, build_write(Operation::Append(append)));
    let stream_id = cluster.read_stream(1, false).info.stream_id;
    let (name, start) =
        (build_name("stream"), ReadStart::At(OffsetToken { stream_id, offset: StreamOffset(0) }));
    cluster.call_node(
        1,
        Request::Read(ReadRequest { name, start, max_bytes: 0, renews_ttl: true, subscribes: true }),
    );
    let is_push = |message: &Message| matches!(message, Message::Push { .. });
    assert!(!cluster.router_inbox.iter().any(|packet| is_push(&packet.message)));
}
