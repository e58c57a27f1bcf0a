//! No source of entries can exceed the WAL's limit on a batch, which a debug assertion checks.

use std::time::Duration;

use tailwater_replication::{Job, ProposalResult};
use tailwater_streams::Command;
use tailwater_types::{Expiry, Message, Operation, ReadRequest, ReadStart, Reply, Request};

use crate::cluster::{GROUP, NODES, TestCluster, build_append, build_name, build_write};

const MAX_BATCH_BYTES: usize = 16 << 10;

fn create_cluster() -> TestCluster {
    TestCluster::create_with(&NODES, |config| config.max_wal_batch_bytes = MAX_BATCH_BYTES)
}

fn assert_batch_sizes(cluster: &TestCluster) {
    let batch_bytes = NODES.map(|id| cluster[id].get_max_batch_bytes());
    assert!(batch_bytes.iter().all(|&byte_count| byte_count <= MAX_BATCH_BYTES), "{batch_bytes:?}");
}

/// Proposes `count` commands of 1 KiB in one turn of node 1, whose IDs are their indexes.
fn propose_commands(cluster: &mut TestCluster, count: u64) {
    let term = cluster[1].get_status().term;
    for proposal_id in 0..count {
        let command = Command::SetClusterMap(vec![0; 1024].into());
        cluster[1].shard.propose_command(GROUP, term, command, proposal_id);
    }
}

fn list_results(cluster: &TestCluster) -> Vec<(u64, ProposalResult)> {
    let find_result = |job: &Job| match *job {
        Job::ReportProposal { proposal_id, result } => Some((proposal_id, result)),
        _ => None,
    };
    cluster[1].jobs.iter().filter_map(find_result).collect()
}

#[test]
fn queue_renewing_reads_until_they_have_a_permit() {
    let mut cluster = create_cluster();
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::IdleSeconds(10), None);
    cluster.advance_time(Duration::from_secs(2));
    let (name, start) = (build_name("stream"), ReadStart::Beginning);
    let read = ReadRequest { name, start, max_bytes: 1, renews_ttl: true, subscribes: false };
    cluster[1].is_paused = true;
    let request_ids: Vec<_> =
        (0..1000).map(|_| cluster.send_request(2, 1, Request::Read(read.clone()))).collect();
    cluster[1].is_paused = false;
    cluster.heal_network();
    assert!(request_ids.iter().all(|&id| matches!(cluster.find_reply(id), Some(Reply::Read(Ok(_))))));
    assert_batch_sizes(&cluster);
}

#[test]
fn queue_maintenance_commands_in_their_order() {
    let mut cluster = create_cluster();
    propose_commands(&mut cluster, 100);
    cluster.heal_network();
    let expected_results: Vec<_> = (0..100).map(|id| (id, ProposalResult::Accepted)).collect();
    assert_eq!(list_results(&cluster), expected_results);
    assert_batch_sizes(&cluster);
}

#[test]
fn reject_queued_commands_after_the_loss_of_leadership() {
    let mut cluster = create_cluster();
    cluster.isolate_node(1);
    propose_commands(&mut cluster, 100);
    cluster.wait_until(|cluster| list_results(cluster).len() == 100);
    let results = list_results(&cluster);
    assert_eq!([results[0], results[99]], [(0, ProposalResult::Unknown), (99, ProposalResult::Rejected)]);
}

#[test]
fn divide_the_backlog_of_a_follower_among_batches() {
    let mut cluster = create_cluster();
    cluster.delay_packets(|packet| packet.destination == 3 && matches!(packet.message, Message::Raft { .. }));
    (0..100).for_each(|sequence| _ = cluster.call_node(1, build_append(sequence, 1024)));
    cluster.heal_network();
    cluster
        .wait_until(|cluster| cluster[3].get_status().applied_index == cluster[1].get_status().applied_index);
    assert_batch_sizes(&cluster);
}
