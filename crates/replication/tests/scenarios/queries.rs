//! What clients' queries may cost, and when their jobs end.

use std::time::Duration;

use tailwater_replication::{Job, QueryTicket};
use tailwater_types::limits::REQUEST_TIMEOUT;
use tailwater_types::*;

use crate::cluster::{GROUP, NODES, TestCluster, build_name};

const STREAM_COUNT: usize = 3000;

fn build_listing(order: ListingOrder) -> Request {
    let query =
        Query::ListStreams { prefix: "".into(), after: None, includes_deleted: false, limit: 1, order };
    Request::Query(Box::new(query))
}

fn take_tickets(cluster: &mut TestCluster) -> Vec<QueryTicket> {
    let find_ticket = |job| match job {
        Job::RunQuery { ticket, .. } => Some(ticket),
        _ => None,
    };
    cluster[1].jobs.drain(..).filter_map(find_ticket).collect()
}

/// Returns a cluster with [`STREAM_COUNT`] unsaved streams.
fn create_busy_cluster(read_budget_bytes: usize) -> TestCluster {
    let mut cluster = TestCluster::create_with(&NODES, |config| config.read_budget_bytes = read_budget_bytes);
    for index in 0..STREAM_COUNT {
        let operation = Operation::Create(Create {
            content_type: "text/plain".into(),
            expiry: Expiry::Retention,
            data: Bytes::new(),
            close: None,
            writer_timeout_seconds: None,
        });
        let command =
            StreamCommand { name: build_name(&index.to_string()), session: None, condition: None, operation };
        cluster.send_request(1, 1, Request::Write(command));
    }
    cluster
}

#[test]
fn pace_listings_that_sort_many_unsaved_streams_but_no_others() {
    let mut cluster = create_busy_cluster(64 << 20);
    (0..20).for_each(|_| _ = cluster.send_request(2, 1, build_listing(ListingOrder::NewestFirst)));
    let first_count = take_tickets(&mut cluster).len();
    assert!((1..10).contains(&first_count), "{first_count} listings were planned in one tick");
    cluster.send_request(2, 1, build_listing(ListingOrder::Name));
    assert_eq!(take_tickets(&mut cluster).len(), 1);
    cluster.advance_time(Duration::from_millis(200));
    assert_eq!(take_tickets(&mut cluster).len(), 20 - first_count);
}

#[test]
fn charge_the_copied_rows_and_keep_half_of_the_budget_from_long_scans() {
    let mut cluster = create_busy_cluster(1 << 20);
    let mut request_id = 0;
    for _ in 0..20 {
        request_id = cluster.send_request(2, 1, build_listing(ListingOrder::NewestFirst));
        cluster.advance_time(Duration::from_millis(20));
    }
    assert_eq!(cluster.find_reply(request_id), Some(&Reply::Refused(Unavailability::Overloaded)));
    let mut tickets = take_tickets(&mut cluster);
    let scan_count =
        tickets.iter_mut().map(QueryTicket::try_begin_long_scan).filter(|has_begun| *has_begun).count();
    assert!((1..=tickets.len() / 2).contains(&scan_count), "{scan_count} of {} scans began", tickets.len());
}

#[test]
fn cancel_a_query_before_and_during_its_job_and_at_its_deadline() {
    let mut cluster = TestCluster::create();
    let build_cancellation = |request_id| Message::Cancel(AttemptId { group: GROUP, worker: 0, request_id });
    let request_ids = [(); 2].map(|()| cluster.send_request(2, 1, build_listing(ListingOrder::Name)));
    let tickets = take_tickets(&mut cluster);
    cluster.send_message(2, 1, build_cancellation(request_ids[0]));
    cluster.advance_time(REQUEST_TIMEOUT - Duration::from_secs(1));
    assert_eq!(Vec::from_iter(tickets.iter().map(QueryTicket::is_cancelled)), [true, false]);
    cluster.advance_time(Duration::from_secs(2));
    assert!(tickets[1].is_cancelled());

    cluster.send_message(2, 1, build_cancellation(request_ids[1] + 1));
    cluster.send_request(2, 1, build_listing(ListingOrder::Name));
    assert!(take_tickets(&mut cluster).is_empty());
}
