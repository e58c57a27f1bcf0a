//! The streams with the largest backlog are refused before a voter's hot budget is exhausted.

use std::time::Duration;

use tailwater_replication::NodeCondition;
use tailwater_types::*;

use crate::cluster::*;

const BUDGET_BYTES: u64 = 1 << 30;
/// At 80% of the budget, a stream may have 204 KiB.
const APPEND_BYTES: usize = 150 << 10;
const REFUSAL: Reply = Reply::Refused(Unavailability::HotBudgetExhausted);

fn build_condition(used_percent: u64) -> NodeCondition {
    let hot_usage = HotUsage::new(BUDGET_BYTES * used_percent / 100, BUDGET_BYTES);
    NodeCondition { hot_usage, is_full: used_percent >= 100, ..Default::default() }
}

fn set_condition(cluster: &mut TestCluster, id: u32, condition: NodeCondition) {
    cluster[id].shard.set_condition(condition);
    cluster.advance_time(Duration::from_millis(500));
}

/// Creates `name` with `byte_count` bytes.
fn create_stream(cluster: &mut TestCluster, name: &str, byte_count: usize) -> Reply {
    let operation = Operation::Create(Create {
        content_type: "application/octet-stream".into(),
        expiry: Expiry::Retention,
        data: vec![0; byte_count].into(),
        close: None,
        writer_timeout_seconds: None,
    });
    let command = StreamCommand { name: build_name(name), session: None, condition: None, operation };
    cluster.call_node(1, Request::Write(command))
}

#[track_caller]
fn get_outcome(reply: Reply) -> Outcome {
    let Reply::Applied { outcome, .. } = reply else { panic!("expected an outcome, got {reply:?}") };
    outcome
}

/// Returns a cluster in which `stream` has one large append, and another stream has a few bytes.
fn create_cluster() -> TestCluster {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, APPEND_BYTES);
    get_outcome(create_stream(&mut cluster, "quiet", 300));
    cluster
}

#[test]
fn refuse_only_the_large_stream_for_the_budget_of_any_voter() {
    for id in [1, 3] {
        let mut cluster = create_cluster();
        set_condition(&mut cluster, id, build_condition(80));
        assert_eq!(cluster.call_node(1, build_append(1, APPEND_BYTES)), REFUSAL);
        assert!(matches!(get_outcome(create_stream(&mut cluster, "new", APPEND_BYTES)), Outcome::Created(_)));
        assert_eq!(cluster[1].shard.get_stats().backlog_refusal_count, 1);
        set_condition(&mut cluster, id, build_condition(70));
        cluster.append_bytes(1, 1, APPEND_BYTES);
    }
}

#[test]
fn ignore_a_follower_that_leads_nothing_until_the_quorum_needs_it() {
    let mut cluster = create_cluster();
    set_condition(&mut cluster, 3, build_condition(100));
    cluster.append_bytes(1, 1, APPEND_BYTES);
    set_condition(&mut cluster, 3, NodeCondition { fitness: Fitness::Unfit, ..build_condition(80) });
    cluster.append_bytes(1, 2, APPEND_BYTES);
    cluster.isolate_node(2);
    cluster.advance_time(Duration::from_secs(2));
    assert_eq!(cluster.call_node(1, build_append(3, APPEND_BYTES)), REFUSAL);
}

#[test]
fn pass_retries_closures_and_deletions_but_not_a_recreated_stream() {
    let mut cluster = create_cluster();
    set_condition(&mut cluster, 1, build_condition(95));
    assert_eq!(cluster.call_node(1, build_append(1, 1)), REFUSAL);
    let retry_append = |cluster: &mut TestCluster| {
        assert!(matches!(
            get_outcome(cluster.call_node(1, build_append(0, APPEND_BYTES))),
            Outcome::Duplicate(_)
        ));
    };
    retry_append(&mut cluster);
    assert!(matches!(get_outcome(create_stream(&mut cluster, "stream", APPEND_BYTES)), Outcome::Exists(_)));
    let close = Some(CloseReason::Completed);
    let closure =
        Append { media_type: None, data: Bytes::new(), producer: None, stream_sequence: None, close };
    assert!(is_appended(Some(&cluster.call_node(1, build_write(Operation::Append(closure))))));
    retry_append(&mut cluster);
    assert_eq!(get_outcome(cluster.call_node(1, build_write(Operation::Delete))), Outcome::Deleted);
    assert_eq!(create_stream(&mut cluster, "stream", 1), REFUSAL);
    cluster.create_stream(Expiry::Retention, None);
    assert_eq!(cluster.call_node(1, build_append(0, 1)), REFUSAL);
}

#[test]
fn give_similar_streams_the_whole_budget_and_keep_its_end_for_a_much_smaller_one() {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, APPEND_BYTES);
    (0..20)
        .for_each(|index| drop(get_outcome(create_stream(&mut cluster, &format!("s{index}"), APPEND_BYTES))));
    set_condition(&mut cluster, 1, build_condition(99));
    cluster.append_bytes(1, 1, APPEND_BYTES);
    get_outcome(create_stream(&mut cluster, "quiet", 300));
    set_condition(&mut cluster, 1, build_condition(93));
    cluster.append_bytes(1, 2, APPEND_BYTES);
    set_condition(&mut cluster, 1, build_condition(94));
    assert_eq!(cluster.call_node(1, build_append(3, APPEND_BYTES)), REFUSAL);
}

#[test]
fn keep_the_backlogs_of_an_earlier_leader() {
    let mut cluster = create_cluster();
    cluster.isolate_node(1);
    let leader = cluster.wait_for_leader(&[2, 3]);
    set_condition(&mut cluster, leader, build_condition(95));
    // Alone, this stream is uniform traffic. Its new byte must not make it a small stream, to which others yield.
    cluster.append_bytes(leader, 1, 1);
    cluster.advance_time(Duration::from_millis(500));
    cluster.append_bytes(leader, 2, APPEND_BYTES);

    let mut quiet_append = build_append(0, 1);
    let Request::Write(command) = &mut quiet_append else { unreachable!() };
    command.name = build_name("quiet");
    assert!(is_appended(Some(&cluster.call_node(leader, quiet_append))));
    cluster.advance_time(Duration::from_millis(500));
    assert_eq!(cluster.call_node(leader, build_append(3, 1)), REFUSAL);
}

#[test]
fn remember_deleted_bytes_after_another_leaders_term() {
    let mut cluster = create_cluster();
    assert_eq!(get_outcome(cluster.call_node(1, build_write(Operation::Delete))), Outcome::Deleted);
    set_condition(&mut cluster, 1, build_condition(95));
    cluster.isolate_node(1);
    cluster.wait_for_leader(&[2, 3]);
    cluster.heal_network();
    cluster.wait_until(|cluster| cluster.find_leader(&[1]).is_none());
    cluster.advance_time(Duration::from_secs(1));
    let leader = cluster.wait_for_leader(&NODES);
    if leader != 1 {
        cluster.isolate_node(leader);
        assert_eq!(cluster.wait_for_leader(&[1, 5 - leader]), 1);
    }
    get_outcome(create_stream(&mut cluster, "new", 300));
    cluster.advance_time(Duration::from_millis(500));
    assert_eq!(create_stream(&mut cluster, "stream", 1), REFUSAL);
}
