//! Requests that wait for the object store hold nothing that others need, and end with their clients.

use std::cell::Cell;

use futures::FutureExt;
use tailwater_router::{RouteError, RouterStats, UnavailableCause};
use tailwater_types::*;

use crate::harness::{Harness, NODES, SentRequest, Task, build_append, build_hint, build_info, build_name};

const COLD_NOTICE: Reply = Reply::ColdPage { page_bytes: 1 };
const COLD_REFUSAL: RouteError = RouteError::Unavailable(UnavailableCause::ColdReadsOverloaded);

fn build_empty_page(stream_id: u64) -> Reply {
    let offset = StreamOffset::ZERO;
    Reply::Read(Ok(ReadPage { info: build_info(stream_id, offset), offset, data: Bytes::new() }))
}

fn build_read(name: &str) -> ReadRequest {
    let (name, start) = (build_name(name), ReadStart::Beginning);
    ReadRequest { name, start, max_bytes: u32::MAX, renews_ttl: false, subscribes: false }
}

/// Reports each request as cold, until the router sends no further one.
fn report_all_as_cold(harness: &mut Harness) -> Vec<SentRequest> {
    let mut all_requests = Vec::new();
    while let requests = harness.take_requests()
        && !requests.is_empty()
    {
        requests.iter().for_each(|request| harness.send_reply(request, COLD_NOTICE));
        all_requests.extend(requests);
    }
    all_requests
}

#[test]
fn confirm_the_leader_whose_probe_waits_for_the_store() {
    for notice in [COLD_NOTICE, Reply::Loading] {
        let mut harness = Harness::new();
        let _write = harness.router.submit_write(build_name("s"), build_append("a", None));
        // The second search needs a new probe of the same node.
        for _ in 0..2 {
            let attempt = harness.take_request();
            harness.send_reply(&attempt, build_hint(None, Term::ZERO));
            harness.advance_time(20);
            let probe = harness.take_requests().into_iter().find(|probe| probe.node == NODES[1]).unwrap();
            harness.send_reply(&probe, notice.clone());
        }
        assert!(matches!(harness.take_request().request, Request::Write(_)));
        assert_eq!(harness.cancelled_ids.len(), 2);
    }
}

#[test]
fn refresh_a_hot_tail_behind_those_that_wait_for_the_store() {
    let mut harness = Harness::with_config(3072, 64 << 20, 1);
    let names = (0..).map(|index| build_name(&format!("s{index}")));
    let names: Vec<_> =
        names.filter(|name| harness.router.find_group(name) == Some(GroupId(0))).take(200).collect();
    let open_tail = |(name, stream_id): (&StreamName, u64)| {
        let mut join = Task::new(harness.router.open_tail(name.clone(), ReadStart::Tail));
        let request = harness.take_request();
        harness.send_reply(&request, build_empty_page(stream_id));
        join.poll_output().unwrap().unwrap().unwrap()
    };
    let tails: Vec<_> = names.iter().zip(1..).map(open_tail).collect();
    harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GroupId(0) });
    harness.advance_time(40);
    let refreshes = report_all_as_cold(&mut harness);
    assert_eq!(refreshes.len(), tails.len());

    let refusal = Reply::Refused(Unavailability::StorageUnavailable);
    refreshes.iter().for_each(|refresh| harness.send_reply(refresh, refusal.clone()));
    harness.advance_time(1_100);
    assert_eq!(report_all_as_cold(&mut harness).len(), tails.len());
    drop(tails);
    harness.advance_time(10_000);
    assert_eq!(harness.router.get_stats().request_count, 0);
}

#[test]
fn refuse_cold_writes_beyond_their_share_once_the_leader_confirms_it() {
    let mut harness = Harness::with_config(1, 4 << 20, 1);
    let mut writes = Vec::new();
    let last_attempt = loop {
        let append = build_append(vec![0; 30_000], None);
        writes.push(Task::new(harness.router.submit_write(build_name("archived"), append)));
        let attempt = report_all_as_cold(&mut harness).pop().expect("cold writes hold no credit");
        if !harness.cancelled_ids.is_empty() {
            break attempt;
        }
    };
    assert_eq!(harness.cancelled_ids, [last_attempt.request_id]);
    let mut last_write = writes.pop().unwrap();
    assert_eq!(last_write.poll_output(), None);
    harness.send_reply(&last_attempt, Reply::Refused(Unavailability::ColdReadsOverloaded));
    assert_eq!(last_write.poll_output(), Some(Err(COLD_REFUSAL)));

    assert_eq!(harness.router.check_shedding(&build_name("hot"), tailwater_router::Writer::default()), None);
    let hot_read = harness.router.submit_read(build_read("hot"));
    harness.take_request();
    let write_count = writes.len();
    drop(writes);
    harness.flush_router();
    assert_eq!(harness.cancelled_ids.len(), 1 + write_count);
    drop(hot_read);
    assert_eq!(harness.router.get_stats(), RouterStats::default());
}

#[test]
fn displace_cold_reads_for_a_large_write_only_while_the_store_is_slow() {
    let mut harness = Harness::with_config(1, 20 << 20, 1);
    let mut reads = Vec::new();
    while harness.cancelled_ids.is_empty() {
        reads.push(Task::new(harness.router.submit_read(build_read("archived"))));
        let request = harness.take_request();
        harness.send_reply(&request, Reply::ColdPage { page_bytes: 32 << 10 });
        harness.flush_router();
    }
    let append = build_append(vec![0; limits::MAX_APPEND_BYTES], None);
    for (delay_ms, is_admitted) in [(0, false), (1_000, true)] {
        harness.advance_time(delay_ms);
        let write = harness.router.submit_write(build_name("hot"), append.clone());
        assert_eq!(write.now_or_never().is_none(), is_admitted);
    }
    assert_eq!(reads[0].poll_output(), None);
    assert_eq!(reads[300].poll_output(), Some(Err(COLD_REFUSAL)));
}

#[test]
fn let_the_caller_admit_or_refuse_a_cold_step() {
    let mut harness = Harness::new();
    let (router, is_admitted, call_count) = (harness.router.clone(), Cell::new(true), Cell::new(0));
    let admit_wait = || {
        call_count.update(|count| count + 1);
        is_admitted.get()
    };
    let steps = async { router.describe_name(&build_name("s")).await }.boxed_local();
    let mut task = Task::new(router.watch_cold_waits(steps, admit_wait));
    assert_eq!((task.poll_output(), call_count.get()), (None, 0));
    report_all_as_cold(&mut harness);
    assert_eq!((task.poll_output(), call_count.get()), (None, 1));
    is_admitted.set(false);
    task.get_waker().wake();
    assert_eq!(task.poll_output(), None);
    assert!(task.is_woken());
    assert_eq!(task.poll_output(), Some(Err(COLD_REFUSAL.into())));
}

#[test]
fn end_the_cold_and_queued_reads_of_abandoned_joins() {
    let mut harness = Harness::with_config(1, 1 << 20, 1);
    let open_tail =
        |index: usize| harness.router.open_tail(build_name(&format!("s{}", index / 3)), ReadStart::Beginning);
    let joins: Vec<_> = (0..300).map(open_tail).collect();
    let requests = harness.take_requests();
    assert!(requests.len() < 200, "no read is queued");
    drop(joins);
    harness.advance_time(120);
    requests.iter().for_each(|request| harness.send_reply(request, COLD_NOTICE));
    harness.advance_time(120);
    assert_eq!((harness.take_requests().len(), harness.cancelled_ids.len()), (0, requests.len()));
    assert_eq!(harness.router.get_stats(), RouterStats::default());
}
