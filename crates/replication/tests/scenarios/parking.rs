//! Appends that wait for their predecessor.

use std::time::Duration;

use tailwater_types::{Message, Outcome, Reply, StreamError};

use crate::cluster::{GROUP, TestCluster, build_append, is_appended};

#[test]
fn keep_a_busy_clients_append_while_its_predecessor_waits_for_credit() {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, 1);
    let busy_request_id = cluster.send_request(1, 1, build_append(2, 1));
    let (request_id, request) = (u64::MAX, Box::new(build_append(4, 1)));
    cluster.send_message(
        1,
        1,
        Message::Request { group: GROUP, worker: 0, request_id, is_quiet: true, request },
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
