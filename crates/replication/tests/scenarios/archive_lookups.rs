//! Requests that wait for a lookup in the row archive.

use std::time::Duration;

use tailwater_replication::{Job, LookupTicket, StoredReadFailure};
use tailwater_streams::GroupHeader;
use tailwater_streams::archive::ArchiveState;
use tailwater_types::limits::REQUEST_TIMEOUT;
use tailwater_types::{AttemptId, ClusterVersion, Message, Reply, Request, Unavailability};

use crate::cluster::{GROUP, NODES, TestCluster, build_append, build_name, build_read};

const COLD_REFUSAL: Reply = Reply::Refused(Unavailability::ColdReadsOverloaded);

/// Returns a cluster in which every name needs a lookup, and its leader.
pub fn create_archived_group() -> (TestCluster, u32) {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.unsaved_budget_bytes = 6 << 20);
    let mut archive = Box::<ArchiveState>::default();
    archive.archived_count = 1;
    cluster.restart_from_header(&GroupHeader {
        cluster_version: ClusterVersion::ROW_ARCHIVE,
        removals: Some(Default::default()),
        stream_count: 1,
        archive: Some(archive),
        ..Default::default()
    });
    let leader = cluster.wait_for_leader(&NODES);
    cluster.advance_time(Duration::from_millis(200));
    (cluster, leader)
}

/// Returns the ID of `request`, and the lookup that it has started.
fn start_lookup(cluster: &mut TestCluster, leader: u32, request: Request) -> (u64, LookupTicket) {
    let request_id = cluster.send_request(leader, leader, request);
    let job = cluster[leader].jobs.extract_if(.., |job| matches!(job, Job::LookUpArchive(_))).next();
    let Some(Job::LookUpArchive(ticket)) = job else {
        panic!("no lookup has started: {:?}", cluster.find_reply(request_id))
    };
    (request_id, ticket)
}

#[test]
fn admit_lookups_beside_those_that_wait_for_the_store() {
    for (byte_count, expected_refusal) in
        [(30_000, Reply::Refused(Unavailability::GroupOverloaded)), (2 << 20, COLD_REFUSAL)]
    {
        let (mut cluster, leader) = create_archived_group();
        let mut replies = Vec::new();
        for index in 0..40 {
            let Request::Write(mut command) = build_append(0, byte_count) else {
                unreachable!("an append is a write")
            };
            command.name = build_name(&index.to_string());
            let (request_id, ticket) = start_lookup(&mut cluster, leader, Request::Write(command));
            cluster[leader].shard.begin_cold_wait(ticket.get_job_id());
            cluster.deliver_packets();
            replies.push((cluster.find_reply(request_id).cloned(), ticket.cancellation.is_cancelled()));
        }
        replies.dedup();
        assert_eq!(
            replies,
            [(Some(Reply::ColdPage { page_bytes: 1 }), false), (Some(expected_refusal), true)]
        );
        start_lookup(&mut cluster, leader, build_read("new", false));
    }
}

#[test]
fn end_a_lookup_with_the_cancellation_or_the_deadline_of_its_last_request() {
    let (mut cluster, leader) = create_archived_group();
    let (write_id, ticket) = start_lookup(&mut cluster, leader, build_append(0, 10));
    let read_id = cluster.send_request(leader, leader, build_read("stream", false));
    cluster.send_message(
        leader,
        leader,
        Message::Cancel(AttemptId { group: GROUP, worker: 0, request_id: write_id }),
    );
    assert_eq!(
        (cluster.find_reply(write_id), ticket.cancellation.is_cancelled()),
        (Some(&COLD_REFUSAL), false)
    );
    cluster.advance_time(REQUEST_TIMEOUT + Duration::from_secs(1));
    assert_eq!(
        (cluster.find_reply(read_id), ticket.cancellation.is_cancelled()),
        (Some(&COLD_REFUSAL), true)
    );

    // The result of the cancelled lookup does not end the next one of its name.
    let (read_id, next_ticket) = start_lookup(&mut cluster, leader, build_read("stream", false));
    cluster[leader].shard.complete_archive_lookup(ticket, Err(StoredReadFailure::Overloaded));
    cluster.deliver_packets();
    assert_eq!((cluster.find_reply(read_id), next_ticket.cancellation.is_cancelled()), (None, false));
}
