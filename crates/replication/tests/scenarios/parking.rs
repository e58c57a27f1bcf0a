//! Appends that wait for their predecessor.

use std::time::Duration;

use tailwater_types::*;

use crate::cluster::{GROUP, TestCluster, build_append, build_write, is_appended};

#[test]
fn keep_a_busy_clients_append_while_its_predecessor_waits_for_credit() {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, 1);
    let busy_request_id = cluster.send_request(1, 1, build_append(2, 1));
    let (request_id, request) = (u64::MAX, Box::new(build_append(4, 1)));
    cluster.send_message(
        1,
        1,
        Message::Request {
            group: GROUP,
            worker: 0,
            request_id,
            context: RequestContext::new(Default::default(), RequestClass::LowRateWrite),
            request,
        },
    );
    cluster.advance_time(Duration::from_millis(1200));
    let gap = Outcome::Rejected(StreamError::SequenceGap { expected_sequence: 1 });
    assert!(
        matches!(cluster.find_reply(request_id), Some(Reply::Applied { outcome, .. }) if *outcome == gap)
    );

    cluster.advance_time(Duration::from_millis(900));
    cluster.append_bytes(1, 1, 1);
    cluster.advance_time(Duration::from_millis(100));
    assert!(is_appended(cluster.find_reply(busy_request_id)));
}

#[test]
fn charge_preconditions_to_the_parking_budget() {
    let mut cluster = TestCluster::create();
    let version = StreamVersion { stream_id: StreamId(99), tail_offset: StreamOffset(0), is_closed: false };
    let precondition =
        Precondition { required: None, excluded: Some(VersionSet::Listed(vec![version; 2000])) };
    let mut request_id = 0;
    // The requests hold 24 MB, and the shard may park 11 MB.
    for sequence in 1..=500 {
        let Request::Write(command) = build_append(sequence, 1) else { unreachable!() };
        let Operation::Append(append) = command.operation else { unreachable!() };
        let operation = Mutation::Append(append).into_operation(Some(Box::new(precondition.clone())));
        request_id = cluster.send_request(1, 1, build_write(operation));
    }
    assert_eq!(cluster.find_reply(request_id), Some(&Reply::Refused(Unavailability::GroupOverloaded)));
}

#[test]
fn release_parked_appends_within_the_limit_of_pending_bytes() {
    let mut cluster = TestCluster::create_with(&[1, 2, 3], |config| {
        (config.unsaved_budget_bytes, config.log_cache_bytes) = (1 << 30, 1 << 30);
    });
    let request_ids =
        [1, 2, 3, 4, 0].map(|sequence| cluster.send_request(1, 1, build_append(sequence, 7 << 20)));
    cluster.wait_until(|cluster| request_ids.iter().all(|&id| is_appended(cluster.find_reply(id))));
    assert!(cluster[1].get_max_batch_bytes() < 32 << 20, "{} bytes", cluster[1].get_max_batch_bytes());
}

fn assert_gap(cluster: &TestCluster, request_id: u64) {
    let gap = Outcome::Rejected(StreamError::SequenceGap { expected_sequence: 0 });
    let reply = cluster.find_reply(request_id);
    assert!(matches!(reply, Some(Reply::Applied { outcome, .. }) if *outcome == gap), "{reply:?}");
}

#[test]
fn confirm_each_of_consecutive_large_gaps() {
    let mut cluster = TestCluster::create();
    for _ in 0..2 {
        let request_id = cluster.send_request(1, 1, build_append(1, 4 << 20));
        cluster.advance_time(Duration::from_millis(1200));
        assert_gap(&cluster, request_id);
    }
}

#[test]
fn confirm_small_gap_while_large_gaps_are_refused() {
    let mut cluster = TestCluster::create();
    let request_ids = [(1, 4 << 20), (2, 4 << 20), (3, 1)]
        .map(|(sequence, byte_count)| cluster.send_request(1, 1, build_append(sequence, byte_count)));
    cluster.advance_time(Duration::from_secs(3));
    assert_gap(&cluster, request_ids[0]);
    assert_eq!(cluster.find_reply(request_ids[1]), Some(&Reply::Refused(Unavailability::GroupOverloaded)));
    assert_gap(&cluster, request_ids[2]);
}

#[test]
fn keep_the_barrier_index_of_a_parked_append() {
    let mut cluster = TestCluster::create();
    let stream_id = cluster.read_stream(1, false).info.stream_id;
    let build_attempt = |sequence, index| {
        let Request::Write(command) = build_append(sequence, 1) else { unreachable!() };
        let condition = Some(IncarnationCondition::AtBarrier(stream_id, BarrierIndex(index)));
        Request::Write(StreamCommand { condition, ..command })
    };
    let is_stale = |reply: Option<&Reply>| {
        let rejection = Outcome::Rejected(StreamError::StaleBarrierIndex(BarrierIndex(1)));
        matches!(reply, Some(Reply::Applied { outcome, .. }) if *outcome == rejection)
    };
    let parked_id = cluster.send_request(1, 1, build_attempt(1, 0));
    cluster.call_node(1, build_write(Operation::Barrier(BarrierIndex(1))));
    let late_id = cluster.send_request(1, 1, build_attempt(2, 0));
    cluster.advance_time(Duration::from_millis(100));
    assert!(is_stale(cluster.find_reply(late_id)), "a stale append waits for its predecessor");

    assert!(is_appended(Some(&cluster.call_node(1, build_attempt(0, 1)))));
    cluster.advance_time(Duration::from_millis(100));
    assert!(is_stale(cluster.find_reply(parked_id)), "{:?}", cluster.find_reply(parked_id));
}
