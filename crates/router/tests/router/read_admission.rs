//! The division of the router's memory among cold reads, hot reads and writes.

use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tailwater_router::{ClientClass, RouteError, RouterStats, UnavailableCause};
use tailwater_types::*;

use crate::harness::{Harness, Task, build_append, build_name};

const COLD_REFUSAL: RouteError = RouteError::Unavailable(UnavailableCause::ColdReadsOverloaded);

type ReadTask = Task<LocalBoxFuture<'static, Result<ReadResult, RouteError>>>;

/// The stream's name is the client's ID.
fn start_read(harness: &Harness, client_id: u64, work_class: RequestClass) -> ReadTask {
    let (name, start) = (build_name(&client_id.to_string()), ReadStart::Beginning);
    let request = ReadRequest { name, start, max_bytes: u32::MAX, renews_ttl: false, subscribes: false };
    let context = RequestContext::new(ClientId(client_id), work_class);
    Task::new(harness.router.submit_client_read(request, context, || ()).boxed_local())
}

/// Returns the cold reads that are admitted before the first refusal.
fn fill_cold_share(
    harness: &mut Harness,
    client_ids: impl Iterator<Item = u64>,
    work_class: RequestClass,
) -> Vec<ReadTask> {
    let start_cold_read = |client_id| {
        let mut read = start_read(harness, client_id, work_class);
        let request = harness.take_request();
        harness.send_reply(&request, Reply::ColdPage { page_bytes: 30_000 });
        read.poll_output().inspect(|result| assert_eq!(*result, Err(COLD_REFUSAL))).is_none().then_some(read)
    };
    client_ids.map_while(start_cold_read).collect()
}

#[test]
fn keep_memory_for_other_clients_later_pages_hot_reads_and_writes() {
    let mut harness = Harness::with_config(1, 8 << 20, 1);
    let reads = [
        fill_cold_share(&mut harness, std::iter::repeat(1), RequestClass::InitialRead),
        fill_cold_share(&mut harness, 2.., RequestClass::InitialRead),
        fill_cold_share(&mut harness, 2.., RequestClass::Standard),
    ];
    assert!(reads.iter().all(|reads| reads.len() > 30), "{:?}", reads.each_ref().map(Vec::len));
    let hot_reads: Vec<_> = (0..100).map(|_| start_read(&harness, 1, RequestClass::InitialRead)).collect();
    assert!(harness.take_requests().len() > 30);
    let start_write = |_| {
        assert_eq!(harness.router.check_shedding(&build_name("s"), ClientClass::Busy), None);
        harness.router.submit_write(build_name("s"), build_append("token", None))
    };
    let writes: Vec<_> = (0..500).map(start_write).collect();
    assert_eq!(harness.take_requests().len(), writes.len());
    drop((reads, hot_reads, writes));
    assert_eq!(harness.router.get_stats(), RouterStats::default());
}

#[test]
fn let_clients_take_turns_for_freed_memory_and_refuse_only_initial_reads() {
    let mut harness = Harness::with_config(1, 1 << 20, 1);
    let mut reads: Vec<_> = (0..100).map(|_| start_read(&harness, 1, RequestClass::InitialRead)).collect();
    let sent_count = harness.take_requests().len();
    let _other_read = start_read(&harness, 2, RequestClass::InitialRead);
    let mut later_page = start_read(&harness, 1, RequestClass::Standard);
    reads.drain(sent_count - 2..sent_count);
    let names: Vec<_> =
        harness.take_requests().iter().map(|request| request.get_read().name.clone()).collect();
    assert_eq!(names, ["1", "2"].map(build_name));

    harness.advance_time(1_100);
    let refusal = Err(RouteError::Unavailable(UnavailableCause::Overloaded));
    assert_eq!((reads.last_mut().unwrap().poll_output(), later_page.poll_output()), (Some(refusal), None));
}

#[test]
fn send_a_refused_or_loading_cold_read_once() {
    let mut harness = Harness::new();
    let mut read = start_read(&harness, 1, RequestClass::InitialRead);
    let request = harness.take_request();
    harness.send_reply(&request, Reply::ColdPage { page_bytes: 100 });
    for _ in 0..15 {
        harness.advance_time(1_000);
        harness.send_reply(&request, Reply::Loading);
    }
    harness.send_reply(&request, Reply::Refused(Unavailability::ColdReadsOverloaded));
    assert_eq!((read.poll_output(), harness.take_messages()), (Some(Err(COLD_REFUSAL)), Vec::new()));
}

#[test]
fn pass_the_client_and_the_remaining_time_to_the_leader() {
    let mut harness = Harness::with_config(1, 1, 1);
    let reads = [1, 2].map(|client_id| start_read(&harness, client_id, RequestClass::Standard));
    harness.take_request();
    harness.advance_time(2_000);
    let [first_read, _second_read] = reads;
    drop(first_read);
    let [(_, Message::Request { context, .. })] = harness.take_messages()[..] else {
        panic!("expected one request")
    };
    assert_eq!((context.client_id, context.get_remaining_time()), (ClientId(2), Duration::from_secs(18)));
}

#[test]
fn keep_small_responses_in_one_page_when_reads_fill_their_share() {
    let mut harness = Harness::with_config(1, 128 << 20, 1);
    let _reads: Vec<_> = (0..2000).map(|_| start_read(&harness, 1, RequestClass::InitialRead)).collect();
    let requests = harness.take_requests();
    assert!(requests.iter().all(|request| request.get_read().max_bytes >= 64 << 10));
    assert!((256..2000).contains(&requests.len()), "{} reads have started", requests.len());
}

#[test]
fn cancel_the_attempts_of_refused_and_abandoned_reads() {
    let mut harness = Harness::with_config(1, 1 << 20, 1);
    let reads = fill_cold_share(&mut harness, std::iter::repeat(1), RequestClass::InitialRead);
    harness.flush_router();
    assert_eq!(harness.cancelled_ids.len(), 1);
    let read = start_read(&harness, 2, RequestClass::InitialRead);
    let request_id = harness.take_request().request_id;
    drop(read);
    harness.flush_router();
    assert_eq!(harness.cancelled_ids[1..], [request_id]);
    drop(reads);
}
