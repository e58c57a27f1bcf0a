//! Reads and retries that wait for the disk or the object store.

use std::time::Duration;

use tailwater_replication::{Job, ReadTicket, StoredReadFailure};
use tailwater_streams::{Command, Replacement};
use tailwater_types::{Reply, Unavailability};

use crate::cluster::{GROUP, NODES, TestCluster, build_append, build_read};

fn create_stored_stream(read_budget_bytes: usize) -> TestCluster {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.read_budget_bytes = read_budget_bytes);
    for sequence in 0..3 {
        cluster.append_bytes(1, sequence, 10);
        cluster[1].run_checkpoint();
    }
    cluster
}

fn take_read_job(cluster: &mut TestCluster) -> ReadTicket {
    let job = cluster[1].jobs.extract_if(.., |job| matches!(job, Job::ReadStored { .. })).next();
    let Some(Job::ReadStored { ticket, .. }) = job else { panic!("no stored read has started") };
    ticket
}

#[test]
fn extend_attempts_that_wait_for_the_store_unless_the_disk_is_stalled() {
    for request in [build_read("stream", false), build_append(0, 10)] {
        for is_wal_hung in [false, true] {
            let mut cluster = create_stored_stream(1 << 20);
            cluster.send_request(2, 1, request.clone());
            cluster[1].is_wal_hung = is_wal_hung;
            cluster.advance_time(Duration::from_millis(700));
            assert_eq!(cluster.extension_count, 0);
            cluster.advance_time(Duration::from_millis(7300));
            let expected_counts = if is_wal_hung { 0..2 } else { 8..11 };
            assert!(expected_counts.contains(&cluster.extension_count), "{}", cluster.extension_count);
        }
    }
}

#[test]
fn admit_waiting_read_although_another_reader_repeats_its_reads_at_once() {
    let mut cluster = create_stored_stream(1);
    cluster.send_request(2, 1, build_read("stream", false));
    let waiting_id = cluster.send_request(3, 1, build_read("stream", false));
    let mut unanswered_id = None;
    while cluster.find_reply(waiting_id).is_none() {
        cluster.advance_time(Duration::from_millis(60));
        let ticket = take_read_job(&mut cluster);
        cluster[1].shard.complete_stored_read(ticket, Err(StoredReadFailure::Unavailable));
        cluster.heal_network();
        if unanswered_id.is_none_or(|id| cluster.find_reply(id).is_some()) {
            unanswered_id = Some(cluster.send_request(2, 1, build_read("stream", false)));
        }
    }
    let expected_reply = Reply::Refused(Unavailability::StorageUnavailable);
    assert_eq!(cluster.find_reply(waiting_id), Some(&expected_reply), "the waiting read has started no job");
}

#[test]
fn plan_again_for_a_missing_object_only_while_the_checkpoint_lacks_a_replacement() {
    let mut cluster = create_stored_stream(1 << 20);
    let replacement =
        Replacement { manifest_version: 0, inputs: Vec::new(), output: None, erasure: Default::default() };
    let term = cluster[1].get_status().term;
    cluster[1].shard.propose_command(GROUP, term, Command::ReplaceObjects(Box::new(replacement)), 1);
    cluster.advance_time(Duration::from_millis(100));
    let request_id = cluster.send_request(2, 1, build_read("stream", false));
    for (replacement_count, expected_reply) in
        [(0, None), (1, Some(&Reply::Refused(Unavailability::StorageUnavailable)))]
    {
        let ticket = take_read_job(&mut cluster);
        let failure = StoredReadFailure::Missing { key: Default::default(), replacement_count };
        cluster[1].shard.complete_stored_read(ticket, Err(failure));
        cluster.advance_time(Duration::from_millis(100));
        assert_eq!(cluster.find_reply(request_id), expected_reply);
    }
}

#[test]
fn pass_on_the_refusal_of_a_full_queue_without_another_job() {
    for (failure, expected_refusal) in [
        (StoredReadFailure::Overloaded, Unavailability::Overloaded),
        (StoredReadFailure::ColdReadsOverloaded, Unavailability::ColdReadsOverloaded),
    ] {
        let mut cluster = create_stored_stream(1 << 20);
        let request_id = cluster.send_request(2, 1, build_read("stream", false));
        let ticket = take_read_job(&mut cluster);
        cluster[1].shard.complete_stored_read(ticket, Err(failure));
        cluster.advance_time(Duration::from_millis(200));
        assert_eq!(cluster.find_reply(request_id), Some(&Reply::Refused(expected_refusal)));
        assert!(!cluster[1].jobs.iter().any(|job| matches!(job, Job::ReadStored { .. })));
    }
}
