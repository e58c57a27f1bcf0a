//! Memory and disk budgets.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tailwater_replication::{Job, NodeCondition, TICK_INTERVAL};
use tailwater_types::*;

use crate::cluster::{GROUP, NODES, TestCluster, build_append, build_name, build_read, build_write};

/// Bug 4.
#[test]
fn free_entries_of_hung_follower_before_refusing_writes() {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.log_cache_bytes = 256 << 10);
    cluster[3].is_wal_hung = true;
    (0..64).for_each(|sequence| cluster.append_bytes(1, sequence, 32 << 10));
    assert!(cluster[1].shard.get_stats().log_bytes <= 256 << 10);
}

/// Bug 28.
#[test]
fn bound_follower_memory_when_delayed_appends_arrive_in_one_turn() {
    const BUDGET_BYTES: usize = 64 << 10;
    let mut cluster = TestCluster::create_with(&NODES, |config| {
        if config.node_id.0 == 3 {
            (config.log_cache_bytes, config.unsaved_budget_bytes) = (BUDGET_BYTES, BUDGET_BYTES);
        }
    });
    cluster.delay_packets(|packet| packet.destination == 3);
    (0..128).for_each(|sequence| cluster.append_bytes(1, sequence, 8 << 10));
    cluster.heal_network();
    cluster.advance_time(Duration::from_secs(1));
    let stats = cluster[3].shard.get_stats();
    let byte_count = stats.log_bytes + stats.unsaved_bytes;
    assert!((BUDGET_BYTES..5 * BUDGET_BYTES).contains(&byte_count), "the follower holds {byte_count} bytes");
}

#[test]
fn pause_apply_within_a_flush_and_resume_it_after_a_checkpoint() {
    const BUDGET_BYTES: usize = 64 << 10;
    let mut cluster = TestCluster::create_with(&NODES, |config| {
        if config.node_id.0 == 3 {
            config.unsaved_budget_bytes = BUDGET_BYTES;
        }
    });
    cluster.delay_packets(|packet| packet.destination == 3);
    (0..1000).for_each(|sequence| cluster.append_bytes(1, sequence, 500));
    cluster.heal_network();
    let (applied_index, mut checkpoint_count) = (cluster[1].get_status().applied_index, 0);
    while cluster[3].get_status().applied_index < applied_index {
        assert!(checkpoint_count < 20, "the follower does not resume");
        cluster.advance_time(Duration::from_secs(1));
        let unsaved_bytes = cluster[3].shard.get_stats().unsaved_bytes;
        assert!(unsaved_bytes < 2 * BUDGET_BYTES, "the follower has {unsaved_bytes} unsaved bytes");
        cluster[3].run_checkpoint();
        checkpoint_count += 1;
    }
}

#[test]
fn keep_half_of_unsaved_budget_for_small_writes() {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.unsaved_budget_bytes = 4 << 20);
    cluster.append_bytes(1, 0, 2100 << 10);
    assert_eq!(
        cluster.call_node(1, build_append(1, 1 << 20)),
        Reply::Refused(Unavailability::GroupOverloaded)
    );
    cluster.append_bytes(1, 1, 300);
    cluster[1].run_checkpoint();
    cluster.advance_time(Duration::from_secs(1));
    cluster.append_bytes(1, 2, 1 << 20);
}

#[test]
fn defer_bulk_writes_behind_an_uncommitted_largest_append() {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.log_cache_bytes = 30 << 20);
    cluster.delay_packets(|packet| packet.destination != 1);
    let request_ids = [0, 1, 2]
        .map(|sequence| cluster.send_request(1, 1, build_append(sequence, limits::MAX_APPEND_BYTES)));
    let raft_state_bytes = cluster[1].run_checkpoint().len();
    assert_eq!(raft_state_bytes / limits::MAX_APPEND_BYTES, 1, "a Raft state of {raft_state_bytes} bytes");
    assert_eq!(cluster.find_reply(request_ids[1]), Some(&Reply::Refused(Unavailability::GroupOverloaded)));
    let small_request_id = cluster.send_request(1, 1, build_append(1, 300));
    cluster.heal_network();
    cluster.wait_until(|cluster| crate::cluster::is_appended(cluster.find_reply(small_request_id)));
}

/// The gateway repeats the write. See `journal/bugs/large-append-refuses-batch-items.md`.
#[test]
fn defer_moderate_write_behind_an_uncommitted_largest_append() {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.log_cache_bytes = 30 << 20);
    cluster.delay_packets(|packet| packet.destination != 1);
    cluster.send_request(1, 1, build_append(0, limits::MAX_APPEND_BYTES));
    let request_id = cluster.send_request(1, 1, build_append(1, 100_000));
    assert_eq!(cluster.find_reply(request_id), Some(&Reply::Refused(Unavailability::GroupOverloaded)));
}

/// The limit is 4 MiB. The proposals exceed it by no more than the last of them.
#[test]
fn bound_uncommitted_moderate_writes() {
    const WRITE_BYTES: usize = 256 << 10;
    for (first_bytes, max_bytes) in [(limits::MAX_APPEND_BYTES, 8 << 20), (WRITE_BYTES, 17 << 18)] {
        let mut cluster = TestCluster::create_with(&NODES, |config| config.log_cache_bytes = 16 << 20);
        cluster.delay_packets(|packet| packet.destination != 1);
        cluster.send_request(1, 1, build_append(0, first_bytes));
        let refused_sequence = (1..100).find(|&sequence| {
            let request_id = cluster.send_request(1, 1, build_append(sequence, WRITE_BYTES));
            cluster.find_reply(request_id) == Some(&Reply::Refused(Unavailability::GroupOverloaded))
        });
        let pending_bytes = first_bytes + (refused_sequence.unwrap() as usize - 1) * WRITE_BYTES;
        assert!((max_bytes - WRITE_BYTES..=max_bytes).contains(&pending_bytes), "{pending_bytes} bytes");
    }
}

/// A node with a slow disk exhausts its budgets, and routers still send it writes of the groups that it has led.
#[test]
fn redirect_writes_that_wait_for_the_budget_of_a_follower() {
    let mut cluster = TestCluster::create_with(&NODES, |config| {
        if config.node_id.0 == 3 {
            config.unsaved_budget_bytes = 16 << 10;
        }
    });
    cluster.append_bytes(1, 0, 20 << 10);
    cluster.advance_time(Duration::from_secs(1));
    let request_id = cluster.send_request(2, 3, build_append(1, 300));
    cluster.advance_time(2 * TICK_INTERVAL);
    let reply = cluster.find_reply(request_id);
    assert!(matches!(reply, Some(Reply::NotLeader { leader: Some(NodeId(1)), .. })), "{reply:?}");
}

/// Bug 40: each aborted fork stores a deletion marker.
#[test]
fn refuse_first_step_of_fork_at_hot_budget() {
    let mut cluster = TestCluster::create();
    for id in NODES {
        cluster[id].shard.set_condition(NodeCondition { is_full: true, ..Default::default() });
    }
    let begin = BeginFork {
        source: Incarnation { name: build_name("source"), stream_id: StreamId(1) },
        lineage: Lineage::default(),
        range: StreamOffset(0)..StreamOffset(1),
        requested_offset: tailwater_types::RequestedOffset::Tail,
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        is_closed: false,
        writer_timeout_seconds: None,
        copy_timeout_seconds: 30,
        may_create: true,
    };
    assert_eq!(
        cluster.call_node(1, build_write(Operation::Fork(Box::new(ForkStep::Begin(begin))))),
        Reply::Refused(Unavailability::HotBudgetExhausted)
    );
}

/// Returns whether node 1 starts a job for `query`, which stays unfinished.
fn start_query(cluster: &mut TestCluster, query: Query) -> bool {
    cluster.send_request(1, 1, Request::Query(Box::new(query)));
    let job_count = cluster[1].jobs.extract_if(.., |job| matches!(job, Job::RunQuery { .. })).count();
    job_count == 1
}

#[test]
fn list_pending_tasks_while_the_read_budget_is_exhausted() {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.read_budget_bytes = 1);
    let inspection = Query::build_inspection(build_name("stream"), 0);
    assert!(start_query(&mut cluster, inspection.clone()));
    assert!(!start_query(&mut cluster, inspection));
    assert!(start_query(
        &mut cluster,
        Query::ListPendingTasks { lookback_ms: 0, first_time: UnixMillis::ZERO }
    ));
    assert!(start_query(&mut cluster, Query::ListReleases));
}

#[test]
fn bound_bytes_of_requests_that_wait_for_a_quorum() {
    let name = "n".repeat(limits::MAX_NAME_BYTES);
    let query = Request::Query(Box::new(Query::ReadMetadata(build_name(&name))));
    for request in [build_read(&name, false), query] {
        let mut cluster = TestCluster::create_with(&NODES, |config| config.read_budget_bytes = 2 << 20);
        // The second round shows that answers free the budget.
        for _ in 0..2 {
            cluster.delay_packets(|packet| packet.destination != 1);
            let request_ids = Vec::from_iter((0..4000).map(|_| cluster.send_request(1, 1, request.clone())));
            let waiting_ids =
                Vec::from_iter(request_ids.into_iter().filter(|&id| cluster.find_reply(id).is_none()));
            assert!((1 << 19..=1 << 20).contains(&(waiting_ids.len() * name.len())), "{}", waiting_ids.len());
            // The budget that one kind fills still admits a few of the other.
            let other_request = match request {
                Request::Read(_) => Request::Query(Box::new(Query::ListFeeds)),
                _ => build_read(&name, false),
            };
            let other_id = cluster.send_request(1, 1, other_request);
            assert_eq!(cluster.find_reply(other_id), None);
            cluster.heal_network();
            cluster.wait_until(|cluster| waiting_ids.iter().all(|&id| cluster.find_reply(id).is_some()));
        }
    }
}

#[test]
fn leave_half_of_the_read_budget_beside_receipt_lookups() {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.read_budget_bytes = 1 << 20);
    (0..3).for_each(|sequence| cluster.append_bytes(1, sequence, 1));
    cluster[1].run_checkpoint();
    (0..40).for_each(|_| _ = cluster.send_request(1, 1, build_append(0, 1)));
    assert!(cluster[1].jobs.iter().any(|job| matches!(job, Job::FindReceipt { .. })));
    assert!(start_query(&mut cluster, Query::build_inspection(build_name("stream"), 0)));
}

#[test]
fn bound_responses_that_wait_for_a_hung_wal() {
    let mut cluster = TestCluster::create();
    cluster[3].is_wal_hung = true;
    cluster.append_bytes(1, 0, 10);
    for _ in 0..50_000 {
        cluster.send_request(1, 1, build_read("stream", false));
    }
    let response_count = Rc::new(Cell::new(0));
    let counter = response_count.clone();
    cluster.drop_packets(move |packet| {
        counter.set(counter.get() + usize::from(packet.source == 3));
        packet.source == 2
    });
    cluster[3].is_wal_hung = false;
    cluster.advance_time(TICK_INTERVAL);
    assert!((1..40_000).contains(&response_count.get()), "{} responses", response_count.get());
    cluster.append_bytes(1, 1, 10);
}

#[test]
fn verify_rebooted_follower_beside_one_with_a_full_disk() {
    let mut cluster = TestCluster::create();
    let full_disk = NodeCondition { is_full: true, is_disk_full: true, ..Default::default() };
    cluster[3].shard.set_condition(full_disk);
    cluster.advance_time(Duration::from_secs(1));
    cluster.append_bytes(1, 0, 10);
    cluster.advance_time(Duration::from_secs(1));
    assert!(cluster[3].get_status().commit_index < cluster[1].get_status().commit_index);

    cluster.reboot_node(2);
    assert_eq!(cluster[2].get_status().trust, Trust::Unverified);
    cluster.wait_until(|cluster| cluster[2].get_status().trust == Trust::Verified);
    cluster.advance_time(Duration::from_secs(1));
    cluster.append_bytes(1, 1, 10);
    cluster.advance_time(Duration::from_secs(1));
    assert!(cluster[3].get_status().commit_index < cluster[1].get_status().commit_index);
    assert_eq!(cluster[1].get_status().healthy_followers[..], [NodeId(2)]);
}

#[test]
fn report_empty_voter_but_no_empty_learner_to_full_follower() {
    let (all_nodes, first_nodes) = (NODES.map(NodeId), [NodeId(1), NodeId(2)]);
    let mut cluster = TestCluster::create_with(&[1, 2], |_| {});
    cluster.drop_packets(|packet| {
        let Message::Raft { message, .. } = &packet.message else { return false };
        packet.destination == 3
            && matches!(&message.body, RaftBody::Append { entries, .. } if !entries.is_empty())
    });
    cluster[1].shard.set_target(GROUP, &all_nodes, &first_nodes);
    cluster.advance_time(Duration::from_secs(1));
    cluster[2].shard.set_condition(NodeCondition { is_full: true, is_disk_full: true, ..Default::default() });
    for (previous_nodes, is_voter) in [(&first_nodes[..], false), (&all_nodes, true), (&[], true)] {
        if previous_nodes.is_empty() {
            cluster[3].shard.set_preferred_leader(GROUP, &all_nodes);
        } else {
            cluster[3].shard.set_target(GROUP, &all_nodes, previous_nodes);
        }
        cluster.advance_time(Duration::from_secs(1));
        let mask = cluster[3].last_heartbeat.unwrap().unverified_group_mask;
        assert_eq!(mask != 0, is_voter, "previous_nodes is {previous_nodes:?}");
    }
}

#[test]
fn refuse_appends_when_the_only_quorum_includes_a_full_disk() {
    let mut cluster = TestCluster::create();
    cluster[3].shard.set_condition(NodeCondition { is_full: true, is_disk_full: true, ..Default::default() });
    cluster.isolate_node(2);
    cluster.advance_time(Duration::from_secs(3));
    let reply = cluster.call_node(1, crate::cluster::build_append(0, 10));
    assert_eq!(reply, tailwater_types::Reply::Refused(tailwater_types::Unavailability::HotBudgetExhausted));
}

/// Each checkpoint copies the unapplied entries several times, so they must not fill the log's budget.
#[test]
fn bound_entries_that_wait_for_row_loads() {
    const LOG_BUDGET_BYTES: usize = 16 << 20;
    for slow_node in [1, 3] {
        let mut cluster =
            TestCluster::create_with(&NODES, |config| config.log_cache_bytes = LOG_BUDGET_BYTES);
        cluster[slow_node].are_row_loads_hung = true;
        let Request::Write(mut write) = build_append(0, 1) else { unreachable!() };
        write.name = build_name("uncached");
        cluster.send_request(1, 1, Request::Write(write));
        for sequence in 0..24 {
            cluster.send_request(1, 1, build_append(sequence, 256 << 10));
        }
        let raft_state_bytes = cluster[slow_node].run_checkpoint().len();
        assert!(
            (LOG_BUDGET_BYTES / 16..LOG_BUDGET_BYTES / 4).contains(&raft_state_bytes),
            "node {slow_node} saved a Raft state of {raft_state_bytes} bytes"
        );
        cluster[slow_node].are_row_loads_hung = false;
        cluster.advance_time(Duration::from_secs(1));
        cluster.append_bytes(1, 24, 1);
        cluster.wait_until(|cluster| {
            cluster[slow_node].get_status().applied_index == cluster[2].get_status().applied_index
        });
    }
}
