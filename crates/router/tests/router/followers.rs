//! Reads and tails at followers: the choice of the replica, the fallback, and subscriptions that move.

use tailwater_router::Tail;
use tailwater_types::*;

use crate::harness::*;
use crate::tails::{open_tail, open_tails, take_chunk};

const LEADER: NodeId = NODES[0];
const FOLLOWER: NodeId = NODES[1];
const NOT_FOUND: Reply = Reply::Read(Err(StreamError::NotFound));

/// The router has no replica, and [`FOLLOWER`] is in its zone.
fn create_harness() -> Harness {
    let harness = Harness::new();
    set_cluster_version(&harness.router, ClusterVersion::REPLICA_READS);
    set_route_map(&harness.router, FOLLOWER, None);
    harness
}

fn build_read(start: ReadStart) -> ReadRequest {
    ReadRequest { name: build_name("s"), start, max_bytes: 0, renews_ttl: true, subscribes: false }
}

/// Returns the request's node, and whether it is a [`Request::ReplicaRead`].
fn get_target(request: &SentRequest) -> (NodeId, bool) {
    (request.node, matches!(request.request, Request::ReplicaRead(_)))
}

/// Runs one read, and returns its target.
fn find_read_target(harness: &mut Harness) -> (NodeId, bool) {
    let _read = harness.router.submit_read(build_read(ReadStart::Tail));
    let request = harness.take_request();
    harness.send_reply(&request, NOT_FOUND);
    get_target(&request)
}

fn push_bytes(harness: &Harness, node: NodeId, offset: u64, data: &'static str) {
    let event = TailEvent::Appended { offset: StreamOffset(offset), data: data.into(), close_reason: None };
    harness.deliver_message(node, build_push(GROUP, 1, event));
}

fn answer_read(harness: &Harness, request: &SentRequest, info: &StreamInfo) {
    harness.send_reply(request, build_page(info.clone(), info.tail_offset, ""));
}

/// Expects only the `Unsubscribe` of a stray subscription on `node`.
#[track_caller]
fn expect_stray_unsubscribe(harness: &mut Harness, node: NodeId) {
    let message =
        Message::Unsubscribe { group: GROUP, worker: 0, stream_id: StreamId(1), last_request_id: 0 };
    assert_eq!(harness.take_messages(), [(node, message)]);
}

/// Opens a tail whose read [`FOLLOWER`] leaves to [`LEADER`].
fn open_tail_at_leader(harness: &mut Harness, info: &StreamInfo) -> Tail {
    let mut join = Task::new(harness.router.open_tail(build_name("s"), ReadStart::Tail));
    let request = harness.take_request();
    harness.send_reply(&request, Reply::UseLeader(UseLeaderCause::Request));
    let request = harness.take_request();
    answer_read(harness, &request, info);
    join.poll_output().unwrap().unwrap().unwrap()
}

#[test]
fn read_at_own_replica_then_in_zone_then_at_leader() {
    let cases = [
        (NODES[2], FOLLOWER, Some(NODES[2]), (NODES[2], true)),
        (LEADER, FOLLOWER, None, (LEADER, false)),
        (GATEWAY_NODE, FOLLOWER, None, (FOLLOWER, true)),
        (GATEWAY_NODE, FOLLOWER, Some(FOLLOWER), (LEADER, false)),
        (GATEWAY_NODE, LEADER, None, (LEADER, false)),
        (GATEWAY_NODE, GATEWAY_NODE, None, (LEADER, false)),
    ];
    for (own_node, zone_node, unready_node, expected_target) in cases {
        let mut harness = Harness::with_node(own_node, 1, 64 << 20, 1);
        set_route_map(&harness.router, zone_node, unready_node);
        set_cluster_version(&harness.router, ClusterVersion::RELEASE_0_4_REPAIRS);
        assert_eq!(find_read_target(&mut harness), (LEADER, false));
        set_cluster_version(&harness.router, ClusterVersion::REPLICA_READS);
        assert_eq!(find_read_target(&mut harness), expected_target, "{own_node} in the zone of {zone_node}");

        let _read =
            harness.router.submit_read(build_read(ReadStart::Pinned(build_token(1, StreamOffset::ZERO))));
        assert_eq!(get_target(&harness.take_request()), (LEADER, false));
    }
}

#[test]
fn repeat_read_at_leader_and_avoid_only_a_failing_replica() {
    let beyond_tail = StreamError::OffsetBeyondTail(build_token(1, StreamOffset::ZERO));
    let cases = [
        (Some(Reply::UseLeader(UseLeaderCause::Request)), false),
        (Some(Reply::Refused(Unavailability::StorageUnavailable)), false),
        (Some(Reply::Refused(Unavailability::StorageCorrupt)), false),
        (Some(Reply::Read(Err(beyond_tail))), false),
        (Some(Reply::UseLeader(UseLeaderCause::Replica)), true),
        (Some(build_hint(Some(NODES[2]), Term(9))), true),
        (None, true),
    ];
    for (reply, is_avoided) in cases {
        let mut harness = create_harness();
        let mut read = Task::new(harness.router.submit_read(build_read(ReadStart::Tail)));
        let request = harness.take_request();
        match reply.clone() {
            Some(reply) => harness.send_reply(&request, reply),
            None => harness.advance_time(1_600),
        }
        let request = harness.take_request();
        assert_eq!(get_target(&request), (LEADER, false), "{reply:?}");
        harness.send_reply(&request, NOT_FOUND);
        assert_eq!(read.poll_output(), Some(Ok(Err(StreamError::NotFound))));
        assert_eq!(find_read_target(&mut harness).0 == LEADER, is_avoided, "{reply:?}");
        harness.advance_time(3_000);
        assert_eq!(find_read_target(&mut harness), (FOLLOWER, true));
    }
}

#[test]
fn leave_silent_follower_until_it_answers_a_ping() {
    let mut harness = create_harness();
    let _tail = open_tail(&mut harness);
    harness.responsive_nodes.retain(|node| *node != FOLLOWER);
    harness.advance_time(800);
    let refresh = harness.take_request();
    assert_eq!(get_target(&refresh), (LEADER, false));
    answer_read(&harness, &refresh, &build_info(1, StreamOffset::ZERO));
    expect_stray_unsubscribe(&mut harness, FOLLOWER);
    for expected_node in [LEADER, LEADER, FOLLOWER] {
        harness.advance_time(3_000);
        assert_eq!(find_read_target(&mut harness).0, expected_node);
        harness.responsive_nodes = NODES.to_vec();
    }
}

#[test]
fn keep_searching_for_leader_after_reply_of_follower() {
    let mut harness = create_harness();
    harness.router.handle_link_reset(LEADER, harness.now);
    let _write = harness.router.submit_write(build_name("s"), build_append("a", None));
    let probes = harness.take_requests();
    assert!(probes.iter().all(|probe| matches!(probe.request, Request::Read(_))));
    assert_eq!(find_read_target(&mut harness), (FOLLOWER, true));
    assert!(harness.take_requests().is_empty());
    harness.send_reply(&probes[2], NOT_FOUND);
    assert_eq!(harness.take_request().node, NODES[2]);
}

#[test]
fn resubscribe_only_for_a_loss_on_the_attached_node() {
    let mut harness = create_harness();
    let mut join = Task::new(harness.router.open_tail(build_name("s"), ReadStart::Tail));
    let request = harness.take_request();
    let report_losses = |harness: &Harness| {
        harness.deliver_message(LEADER, Message::SubscriptionsLost { group: GROUP });
        harness.deliver_message(LEADER, build_push(GROUP, 1, TailEvent::Unsubscribed));
    };
    report_losses(&harness);
    answer_read(&harness, &request, &build_info(1, StreamOffset::ZERO));
    let _tail = join.poll_output();
    report_losses(&harness);
    harness.router.handle_link_reset(LEADER, harness.now);
    harness.deliver_message(
        NODES[2],
        Message::LeaderHint(LeaderHint { group: GROUP, leader: NODES[2], term: Term(2) }),
    );
    harness.advance_time(10_000);
    assert_eq!(harness.take_messages(), []);

    harness.deliver_message(FOLLOWER, Message::SubscriptionsLost { group: GROUP });
    assert_eq!(get_target(&harness.take_request()), (FOLLOWER, true));
}

#[test]
fn unsubscribe_at_previous_node_and_use_its_late_pushes() {
    let mut harness = create_harness();
    let mut tail = open_tail(&mut harness);
    let _second_tail = open_tail_at_leader(&mut harness, &build_info(1, StreamOffset::ZERO));
    expect_stray_unsubscribe(&mut harness, FOLLOWER);

    push_bytes(&harness, FOLLOWER, 0, "a");
    expect_stray_unsubscribe(&mut harness, FOLLOWER);
    harness.deliver_message(FOLLOWER, build_push(GROUP, 1, TailEvent::Unsubscribed));
    push_bytes(&harness, LEADER, 0, "a");
    push_bytes(&harness, LEADER, 1, "b");
    assert_eq!(take_chunk(&mut tail).data, "ab");
    assert_eq!(harness.take_messages(), []);
}

#[test]
fn move_only_active_stream_from_unready_follower() {
    let mut harness = create_harness();
    let _tail = open_tail(&mut harness);
    set_route_map(&harness.router, FOLLOWER, Some(FOLLOWER));
    harness.advance_time(1_000);
    assert_eq!(harness.take_messages(), []);

    push_bytes(&harness, FOLLOWER, 0, "a");
    let refresh = harness.take_request();
    push_bytes(&harness, LEADER, 1, "b");
    answer_read(&harness, &refresh, &build_info(1, StreamOffset(2)));
    expect_stray_unsubscribe(&mut harness, FOLLOWER);

    set_route_map(&harness.router, GATEWAY_NODE, Some(LEADER));
    push_bytes(&harness, LEADER, 2, "c");
    assert_eq!(harness.take_messages(), []);
}

#[test]
fn renew_at_leader_a_ttl_that_the_previous_node_has_not_reported() {
    let mut harness = create_harness();
    let info = StreamInfo { expiry: Expiry::IdleSeconds(20), ..build_info(1, StreamOffset::ZERO) };
    let _tails = open_tails(&mut harness, "s", &build_info(1, StreamOffset::ZERO), 1);
    let _second_tail = open_tail_at_leader(&mut harness, &info);
    expect_stray_unsubscribe(&mut harness, FOLLOWER);
    harness.advance_time(1_000);
    let renewal = harness.take_request();
    assert_eq!((get_target(&renewal), renewal.get_read().renews_ttl), ((LEADER, false), true));
}

#[test]
fn name_leader_of_route_map_after_read_at_follower() {
    let mut harness = create_harness();
    assert_eq!(find_read_target(&mut harness), (FOLLOWER, true));
    assert_eq!(harness.router.find_hint(GROUP).unwrap().key, "n3");
    let _tail = open_tail_at_leader(&mut harness, &build_info(1, StreamOffset::ZERO));
    assert_eq!(harness.router.find_hint(GROUP).unwrap().key, "n1");
}

#[test]
fn wait_for_cold_page_of_follower_beyond_its_first_timeout() {
    let mut harness = create_harness();
    let _read = harness.router.submit_read(build_read(ReadStart::Beginning));
    let request = harness.take_request();
    harness.send_reply(&request, Reply::ColdPage { page_bytes: 100 });
    (0..100).for_each(|_| harness.advance_time(20));
    assert!(harness.take_requests().is_empty());
    (0..100).for_each(|_| harness.advance_time(20));
    assert_eq!(get_target(&harness.take_request()), (LEADER, false));
}
