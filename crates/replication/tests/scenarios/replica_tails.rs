//! A replica pushes every event after a subscription, whatever its role, or reports the loss of that subscription.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tailwater_replication::{FetchedSnapshot, ForcedEpoch, Job, LoadLimits, NodeCondition};
use tailwater_streams::archive::{ArchiveCommand, ArchiveLookup, ArchiveRun};
use tailwater_streams::{Command, LogRecord};
use tailwater_types::*;

use crate::cluster::{GROUP, NODES, TestCluster, build_append, build_name, build_write, has_raft_body};
use crate::state_checks::{create_cluster, create_faulty_stream};

/// Each node's router subscribes at its own replica.
fn create_subscribed_cluster() -> TestCluster {
    let mut cluster = TestCluster::create_at_newest_version();
    NODES.into_iter().for_each(|id| drop(cluster.read_replica(id, true)));
    cluster
}

/// Returns the offset of each append that the router of `id` has received.
fn list_pushed_offsets(cluster: &TestCluster, id: u32) -> Vec<u64> {
    let packets = cluster.router_inbox.iter().filter(|packet| packet.destination == id);
    let find_offset = |message: &Message| match message {
        Message::Push { event: TailEvent::Appended { offset, .. }, .. } => Some(offset.0),
        _ => None,
    };
    packets.filter_map(|packet| find_offset(&packet.message)).collect()
}

/// Returns the nodes that have reported a loss of subscriptions.
fn list_losses(cluster: &TestCluster) -> Vec<u32> {
    let packets = cluster.router_inbox.iter();
    packets
        .filter(|packet| matches!(packet.message, Message::SubscriptionsLost { .. }))
        .map(|packet| packet.source)
        .collect()
}

/// Counts the later Raft messages for which `is_match` holds.
fn count_messages(cluster: &mut TestCluster, is_match: fn(&RaftBody) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    cluster.drop_packets(move |packet| {
        counter.set(counter.get() + usize::from(has_raft_body(packet, is_match)));
        false
    });
    count
}

fn is_request_or_notice(body: &RaftBody) -> bool {
    matches!(body, RaftBody::ReadIndexRequest { .. } | RaftBody::CommitNotice { .. })
}

fn append_to_other_stream(cluster: &mut TestCluster, sequence: u64) {
    let Request::Write(command) = build_append(sequence, 10) else { unreachable!("an append is a write") };
    cluster.call_node(1, Request::Write(StreamCommand { name: build_name("other"), ..command }));
}

#[test]
fn push_each_append_at_its_commit() {
    let mut cluster = create_subscribed_cluster();
    cluster.advance_time(Duration::from_secs(10));
    let message_count = count_messages(&mut cluster, is_request_or_notice);
    for sequence in 0..100 {
        cluster.append_bytes(1, sequence, 1);
        assert_eq!(NODES.map(|id| list_pushed_offsets(&cluster, id).pop()), [Some(sequence); 3]);
    }
    assert_eq!(list_pushed_offsets(&cluster, 2), Vec::from_iter(0..100));
    assert!(message_count.get() < 2 * 120, "each follower needs about one message for each append");
    cluster.call_node(1, build_write(Operation::Delete));
    assert_eq!(NODES.map(|id| cluster[id].shard.get_stats().subscription_count), [0; 3]);
}

#[test]
fn push_no_uncommitted_append() {
    let mut cluster = create_subscribed_cluster();
    cluster.delay_packets(|packet| {
        has_raft_body(packet, |body| matches!(body, RaftBody::AppendResponse { .. }))
    });
    cluster.send_request(1, 1, build_append(0, 10));
    cluster.advance_time(Duration::from_millis(600));
    assert!(cluster.router_inbox.is_empty());
}

#[test]
fn push_append_that_was_uncommitted_at_the_subscription() {
    let mut cluster = TestCluster::create_at_newest_version();
    cluster.delay_packets(|packet| {
        has_raft_body(packet, |body| matches!(body, RaftBody::AppendResponse { .. }))
    });
    cluster.send_request(1, 1, build_append(0, 10));
    assert!(cluster.read_replica(2, true).data.is_empty());
    cluster.heal_network();
    assert_eq!(list_pushed_offsets(&cluster, 2), [0]);
}

#[test]
fn keep_deferring_apply_beside_idle_subscriptions() {
    let mut cluster = create_subscribed_cluster();
    cluster.advance_time(Duration::from_millis(600));
    let applied_count = cluster[2].shard.get_stats().applied_entry_count;
    let message_count = count_messages(&mut cluster, is_request_or_notice);
    (0..20).for_each(|sequence| append_to_other_stream(&mut cluster, sequence));
    assert_eq!((cluster[2].shard.get_stats().applied_entry_count, message_count.get()), (applied_count, 0));
    cluster.append_bytes(1, 0, 10);
    assert_eq!(list_pushed_offsets(&cluster, 2), [0]);
}

#[test]
fn push_every_append_of_a_batch_without_notices() {
    let mut cluster = create_subscribed_cluster();
    cluster.delay_packets(|packet| packet.destination == 2);
    cluster.drop_packets(|packet| has_raft_body(packet, is_request_or_notice));
    for sequence in 0..40 {
        append_to_other_stream(&mut cluster, sequence);
        cluster.append_bytes(1, sequence, 1);
    }
    cluster.delay_packets(|_| false);
    cluster.advance_time(Duration::from_millis(520));
    assert_eq!(list_pushed_offsets(&cluster, 2), Vec::from_iter(0..40));
}

#[test]
fn keep_subscriptions_across_transfers() {
    let mut cluster = create_subscribed_cluster();
    for (sequence, (leader, successor)) in (0..).zip([(1, 2), (2, 3), (3, 1)]) {
        cluster.transfer_leadership(leader, successor);
        cluster.append_bytes(successor, sequence, 1);
        assert_eq!(NODES.map(|id| list_pushed_offsets(&cluster, id).pop()), [Some(sequence); 3]);
        cluster.advance_time(Duration::from_secs(5));
    }
    assert_eq!((list_losses(&cluster), cluster.router_inbox.len()), (vec![], 9));
}

#[test]
fn drop_subscriptions_with_the_leadership_before_version_10() {
    let mut cluster = TestCluster::create();
    cluster.read_stream(1, true);
    cluster.transfer_leadership(1, 2);
    assert_eq!(list_losses(&cluster), [1]);
}

#[test]
fn keep_subscriptions_of_survivors_across_the_loss_and_return_of_the_leader() {
    for delay_ms in (0..1100).step_by(100) {
        let mut cluster = create_subscribed_cluster();
        cluster.advance_time(Duration::from_millis(2000 + delay_ms));
        cluster.isolate_node(1);
        let leader = cluster.wait_for_leader(&[2, 3]);
        cluster.append_bytes(leader, 0, 10);
        cluster.advance_time(Duration::from_secs(5));
        cluster.reboot_node(1);
        cluster.heal_network();
        cluster.advance_time(Duration::from_secs(20));
        assert_eq!(
            (list_losses(&cluster), [2, 3].map(|id| list_pushed_offsets(&cluster, id))),
            (vec![1], [vec![0], vec![0]])
        );
    }
}

#[test]
fn keep_subscriptions_across_a_pause() {
    for id in [1, 2] {
        let mut cluster = create_subscribed_cluster();
        cluster[id].is_paused = true;
        cluster.advance_time(Duration::from_secs(5));
        let leader = cluster.wait_for_leader(&[3 - id, 3]);
        cluster.append_bytes(leader, 0, 10);
        cluster[id].is_paused = false;
        cluster.advance_time(Duration::from_secs(5));
        assert_eq!((list_losses(&cluster), list_pushed_offsets(&cluster, id)), (vec![], vec![0]));
    }
}

#[test]
fn keep_subscriptions_after_a_short_outage_while_catch_up_is_paced() {
    let mut cluster = create_subscribed_cluster();
    let limits = LoadLimits { catch_up_bytes_per_second: 1000, ..LoadLimits::default() };
    cluster[1].shard.set_condition(NodeCondition { limits, ..NodeCondition::default() });
    for sequence in 0..3 {
        cluster[2].is_paused = true;
        cluster.advance_time(Duration::from_secs(1));
        cluster.append_bytes(1, sequence, 10_000);
        cluster[2].is_paused = false;
        cluster.advance_time(Duration::from_millis(100));
    }
    assert_eq!((list_losses(&cluster), list_pushed_offsets(&cluster, 2).len()), (vec![], 3));
}

#[test]
fn drop_subscriptions_of_a_follower_that_does_not_advance() {
    let faults: [fn(&mut TestCluster); 3] = [
        |cluster| cluster.isolate_node(2),
        |cluster| {
            cluster.drop_packets(|packet| {
                let has_entries =
                    |body: &RaftBody| matches!(body, RaftBody::Append { entries, .. } if !entries.is_empty());
                packet.destination == 2 && (has_raft_body(packet, has_entries))
                    || packet.source == 2
                        && has_raft_body(packet, |body| matches!(body, RaftBody::AppendResponse { .. }))
            })
        },
        |cluster| cluster[2].are_row_loads_hung = true,
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut cluster = create_subscribed_cluster();
        cluster.advance_time(Duration::from_secs(3));
        inject_fault(&mut cluster);
        append_to_other_stream(&mut cluster, 0);
        let delay = cluster.wait_until(|cluster| list_losses(cluster) == [2]);
        assert!((1900..=3800).contains(&delay.as_millis()), "fault {index} took {delay:?}");
        assert_eq!(cluster[2].shard.get_stats().dropped_subscription_counts.lag, 1);
    }
}

#[test]
fn drop_subscriptions_before_a_snapshot_skips_their_events() {
    let mut cluster = create_subscribed_cluster();
    cluster.isolate_node(2);
    cluster.append_bytes(1, 0, 10);
    let raft_state = cluster[1].run_checkpoint();
    let snapshot = FetchedSnapshot { raft_state: &raft_state, header: None, is_delta: false };
    assert!(cluster[2].shard.complete_snapshot_fetch(GROUP, Some(snapshot)));
    cluster.deliver_packets();
    assert_eq!((list_losses(&cluster), list_pushed_offsets(&cluster, 2)), (vec![2], vec![]));
}

#[test]
fn drop_subscriptions_of_a_removed_replica() {
    let mut cluster = create_subscribed_cluster();
    let body = RaftBody::Removed { index: LogIndex(100) };
    let message = RaftMessage { term: cluster[1].get_status().term, body };
    cluster.send_message(1, 2, Message::Raft { group: GROUP, message });
    assert_eq!(list_losses(&cluster), [2]);
}

#[test]
fn drop_subscriptions_of_a_diverged_replica() {
    for id in [1, 2] {
        let mut cluster = create_cluster(&[id], 0);
        cluster.activate_newest_version();
        cluster.read_replica(id, true);
        create_faulty_stream(&mut cluster);
        cluster.wait_until(|cluster| cluster[id].get_status().is_diverged);
        assert_eq!(list_losses(&cluster), [id]);
    }
}

#[test]
fn drop_subscriptions_on_every_replica_after_the_loss_of_an_archive_table() {
    let mut cluster = create_subscribed_cluster();
    let (term, run) =
        (cluster[1].get_status().term, ArchiveRun { run_id: 1, record_count: 0, byte_count: 0 });
    for command in [ArchiveCommand::BeginRun(1), ArchiveCommand::CommitRunAfterLoss(run)] {
        assert_eq!(list_losses(&cluster), []);
        cluster[1].shard.propose_command(GROUP, term, Command::Archive(Box::new(command)), 0);
        cluster.deliver_packets();
    }
    assert_eq!(list_losses(&cluster), NODES);
}

#[test]
fn drop_subscriptions_when_an_epoch_starts() {
    let mut cluster = create_subscribed_cluster();
    cluster.isolate_node(2);
    cluster[2].shard.force_recovery(GROUP, ForcedEpoch { epoch: 1, ..ForcedEpoch::default() });
    cluster.deliver_packets();
    assert_eq!(list_losses(&cluster), [2]);
}

#[test]
fn report_the_subscribers_of_all_replicas_that_answer() {
    let mut cluster = create_subscribed_cluster();
    let info = cluster.read_replica(1, false).info;
    for expected_nodes in [&[1, 2, 3][..], &[1, 3]] {
        let query = Query::Inspect { name: build_name("stream"), producer_limit: 0 };
        let request_id = cluster.send_request(1, 1, Request::Query(Box::new(query)));
        let Some(Job::RunQuery { ticket, .. }) = cluster[1].jobs.pop() else {
            panic!("the query started no job")
        };
        let report = StreamReport {
            info: info.clone(),
            visibility: Visibility::Visible,
            last_append_time: UnixMillis::ZERO,
            origin: None,
            fork_count: 0,
            hot_range: Default::default(),
            cold_range: Default::default(),
            producers: Vec::new(),
            group: GROUP,
            leader: NodeId(1),
            voters: NodeList::new(),
            subscribers: Vec::new(),
        };
        cluster[1].shard.complete_query(ticket, Some(Answer::Report(Some(report))));
        cluster.wait_until(|cluster| cluster.find_reply(request_id).is_some());
        let Some(Reply::Answer(answer)) = cluster.find_reply(request_id) else {
            panic!("the query has failed")
        };
        let Answer::Report(Some(report)) = &**answer else { panic!("expected a report, got {answer:?}") };
        assert_eq!(report.subscribers, Vec::from_iter(expected_nodes.iter().map(|&id| (NodeId(id), 1))));
        cluster.isolate_node(2);
    }
}

#[test]
fn find_the_name_in_each_kind_of_write_record() {
    let Request::Write(write) = build_append(0, 10) else { unreachable!("an append is a write") };
    let lookup = ArchiveLookup { version: Default::default(), record: None };
    for (command, expected_name) in [
        (Command::Stream(write.clone()), Some(&b"stream"[..])),
        (Command::StreamAfterLookup(Box::new((write, lookup))), Some(b"stream")),
        (Command::Expire { name: build_name("stream"), retention_ms: None }, None),
    ] {
        let encoded_record = LogRecord { time: GroupTime::default(), command }.encode();
        assert_eq!(LogRecord::peek_stream_name(&encoded_record), expected_name);
    }
}
