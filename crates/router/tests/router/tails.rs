//! Joins, fan-out, fetches and resubscription.

use std::rc::Rc;

use tailwater_router::{Chunk, RouterStats, Tail, TailItem};
use tailwater_types::StreamOffset;
use tailwater_types::*;

use crate::harness::*;

fn push_bytes(harness: &Harness, offset: StreamOffset, data: &'static str) {
    let event = TailEvent::Appended { offset, data: data.into(), close_reason: None };
    harness.deliver_message(NODES[0], build_push(GROUP, 1, event));
}

/// Opens `count` tails at the tail of the stream `name`, and polls each until it is pending.
pub fn open_tails(harness: &mut Harness, name: &str, info: &StreamInfo, count: usize) -> Vec<Task<Tail>> {
    let joins: Vec<_> =
        (0..count).map(|_| harness.router.open_tail(build_name(name), ReadStart::Tail)).collect();
    for _ in 0..2 {
        for request in harness.take_requests() {
            harness.send_reply(&request, build_page(info.clone(), info.tail_offset, ""));
        }
    }
    let finish_join =
        |join| Task::new(Task::new(join).poll_output().map(Result::unwrap).map(Result::unwrap).unwrap());
    let mut tails: Vec<Task<Tail>> = joins.into_iter().map(finish_join).collect();
    assert!(tails.iter_mut().all(|tail| tail.poll_item().is_none()));
    tails
}

pub fn open_tail(harness: &mut Harness) -> Task<Tail> {
    open_tails(harness, "s", &build_info(1, StreamOffset::ZERO), 1).remove(0)
}

#[track_caller]
pub fn take_chunk(tail: &mut Task<Tail>) -> Rc<Chunk> {
    match tail.poll_item() {
        Some(TailItem::Chunk(chunk)) => chunk,
        other => panic!("expected a chunk: {other:?}"),
    }
}

#[test]
fn answer_join_only_with_read_issued_after_its_arrival() {
    let mut harness = Harness::new();
    let router = harness.router.clone();
    let mut joins: Vec<_> =
        (0..4).map(|_| Task::new(router.open_tail(build_name("s"), ReadStart::Tail))).collect();
    let early_reads = harness.take_requests();
    assert_eq!(early_reads.len(), 2);
    early_reads.iter().for_each(|read| {
        harness.send_reply(read, build_page(build_info(1, StreamOffset(3)), StreamOffset(3), ""))
    });
    assert!(joins[2].poll_output().is_none() && joins[3].poll_output().is_none());

    let shared_read = harness.take_request();
    harness.send_reply(&shared_read, build_page(build_info(1, StreamOffset(8)), StreamOffset(8), ""));
    let offsets: Vec<_> =
        joins.iter_mut().map(|join| join.poll_output().unwrap().unwrap().unwrap().get_offset()).collect();
    assert_eq!(offsets, [3, 3, 8, 8].map(StreamOffset));
    assert_eq!(router.get_stats().subscription_count, 1);
}

#[test]
fn let_leader_reject_start_of_shared_join() {
    let mut harness = Harness::new();
    let _first_join = harness.router.open_tail(build_name("s"), ReadStart::Tail);
    let start = ReadStart::At(build_token(1, StreamOffset(99)));
    let mut join = Task::new(harness.router.open_tail(build_name("s"), start));
    harness.take_requests().iter().for_each(|read| {
        harness.send_reply(read, build_page(build_info(1, StreamOffset(3)), StreamOffset(3), ""))
    });
    let read = harness.take_request();
    assert_eq!(read.get_read().start, start);
    let rejection = StreamError::OffsetBeyondTail(build_token(1, StreamOffset(3)));
    harness.send_reply(&read, Reply::Read(Err(rejection.clone())));
    assert_eq!(join.poll_output().unwrap().unwrap().unwrap_err(), rejection);
}

#[test]
fn share_chunks_and_coalesce_for_slow_reader() {
    let mut harness = Harness::new();
    let mut tails = open_tails(&mut harness, "s", &build_info(1, StreamOffset::ZERO), 3);
    push_bytes(&harness, StreamOffset::ZERO, "abc");
    assert!(Rc::ptr_eq(&take_chunk(&mut tails[0]), &take_chunk(&mut tails[1])));
    push_bytes(&harness, StreamOffset::ZERO, "abc");
    push_bytes(&harness, StreamOffset(3), "de");
    let chunk = take_chunk(&mut tails[2]);
    assert_eq!((&chunk.data[..], chunk.is_up_to_date), (&b"abcde"[..], true));
    assert_eq!(take_chunk(&mut tails[0]).data, "de");
}

#[test]
fn deliver_burst_from_window_only_if_budget_has_capacity() {
    for (budget_bytes, expects_fetch) in [(64 << 20, false), (2 << 20, true)] {
        let mut harness = Harness::with_config(1, budget_bytes, 1);
        let mut tail = open_tail(&mut harness);
        (0..10_000).for_each(|offset| push_bytes(&harness, StreamOffset(offset), "x"));
        assert_eq!(tail.poll_item().is_none(), expects_fetch, "budget_bytes is {budget_bytes}");
        assert_eq!(harness.take_requests().len(), usize::from(expects_fetch));
        assert!(harness.router.get_stats().window_bytes <= budget_bytes / 8);
    }
}

#[test]
fn fill_gap_with_one_shared_read() {
    let mut harness = Harness::new();
    let mut tails = open_tails(&mut harness, "s", &build_info(1, StreamOffset::ZERO), 3);
    push_bytes(&harness, StreamOffset(3), "de");
    assert!(tails.iter_mut().all(|tail| tail.poll_item().is_none()));
    let fetch = harness.take_request();
    assert_eq!(fetch.get_read().start, ReadStart::At(build_token(1, StreamOffset::ZERO)));
    harness.send_reply(&fetch, build_page(build_info(1, StreamOffset(5)), StreamOffset::ZERO, "abc"));
    for tail in &mut tails {
        let (first, second) = (take_chunk(tail), take_chunk(tail));
        assert_eq!((&first.data[..], first.is_up_to_date), (&b"abc"[..], false));
        assert_eq!((&second.data[..], second.is_up_to_date), (&b"de"[..], true));
    }
}

#[test]
fn resubscribe_when_push_precedes_first_reply() {
    let mut harness = Harness::new();
    let mut join = Task::new(harness.router.open_tail(build_name("s"), ReadStart::Beginning));
    let read = harness.take_request();
    push_bytes(&harness, StreamOffset(3), "de");
    assert!(matches!(harness.take_messages()[..], [(_, Message::Unsubscribe { .. })]));
    harness.send_reply(&read, build_page(build_info(1, StreamOffset(3)), StreamOffset::ZERO, "abc"));
    let mut tail = Task::new(join.poll_output().unwrap().unwrap().unwrap());
    assert_eq!(take_chunk(&mut tail).data, "abc");

    let refresh = harness.take_request();
    assert!(refresh.get_read().subscribes);
    harness.send_reply(&refresh, build_page(build_info(1, StreamOffset(5)), StreamOffset(3), ""));
    assert!(tail.poll_item().is_none());
    let fetch = harness.take_request();
    harness.send_reply(&fetch, build_page(build_info(1, StreamOffset(5)), StreamOffset(3), "de"));
    assert_eq!(take_chunk(&mut tail).data, "de");
}

#[test]
fn learn_closure_or_recreation_by_resubscribing() {
    let closed_info =
        StreamInfo { close_reason: Some(CloseReason::Cancelled), ..build_info(1, StreamOffset::ZERO) };
    for (reply, is_recreated) in [
        (build_page(closed_info, StreamOffset::ZERO, ""), false),
        (Reply::Read(Err(StreamError::IncarnationMismatch)), true),
    ] {
        let mut harness = Harness::new();
        let mut tail = open_tail(&mut harness);
        harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GROUP });
        let refresh = harness.take_request();
        assert_eq!(refresh.get_read().start, ReadStart::At(build_token(1, StreamOffset::ZERO)));
        harness.send_reply(&refresh, reply);
        if is_recreated {
            assert!(matches!(tail.poll_item(), Some(TailItem::Deleted)));
        } else {
            assert_eq!(take_chunk(&mut tail).close_reason, Some(CloseReason::Cancelled));
        }
    }
}

#[test]
fn report_trimmed_position_after_resubscribing() {
    let mut harness = Harness::new();
    let mut tail = open_tail(&mut harness);
    harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GROUP });
    for _ in 0..2 {
        let read = harness.take_request();
        harness
            .send_reply(&read, Reply::Read(Err(StreamError::OffsetTrimmed(build_token(1, StreamOffset(7))))));
        if let Some(item) = tail.poll_item() {
            assert!(matches!(item, TailItem::Trimmed));
            harness.advance_time(20);
            assert_eq!(
                harness.take_request().get_read().start,
                ReadStart::At(build_token(1, StreamOffset(7)))
            );
            return;
        }
    }
    panic!("tail did not end");
}

#[test]
fn linger_then_unsubscribe() {
    let mut harness = Harness::new();
    drop(open_tail(&mut harness));
    harness.advance_time(1_000);
    drop(open_tail(&mut harness));
    harness.advance_time(1_900);
    assert!(harness.take_messages().is_empty());
    harness.advance_time(200);
    assert!(matches!(harness.take_messages()[..], [(_, Message::Unsubscribe { .. })]));
    assert_eq!(harness.router.get_stats(), RouterStats::default());
}

#[test]
fn send_keepalives_while_busy_and_free_window_when_idle() {
    let mut harness = Harness::new();
    let _blocked_tail = open_tail(&mut harness);
    for offset in 0..100 {
        push_bytes(&harness, StreamOffset(offset), "x");
        harness.advance_time(100);
    }
    assert_eq!(harness.ping_counts, [0, 2, 0, 0]);
    assert!(harness.router.get_stats().window_bytes > 0);
    harness.advance_time(4_100);
    assert_eq!(harness.router.get_stats().window_bytes, 0);
}

#[test]
fn renew_ttl_while_attached() {
    let mut harness = Harness::new();
    let info = StreamInfo { expiry: Expiry::IdleSeconds(3), ..build_info(1, StreamOffset::ZERO) };
    let _tails = open_tails(&mut harness, "s", &info, 1);
    for _ in 0..3 {
        harness.advance_time(1_000);
        let renewal = harness.take_request();
        assert!(renewal.get_read().renews_ttl);
        harness.send_reply(&renewal, build_page(info.clone(), StreamOffset::ZERO, ""));
    }
}

fn open_tails_with_ttl(
    harness: &mut Harness,
    ttl_seconds: u64,
    tail_count: usize,
) -> (StreamInfo, Vec<Task<Tail>>) {
    let info = StreamInfo { expiry: Expiry::IdleSeconds(ttl_seconds), ..build_info(1, StreamOffset::ZERO) };
    let tails = open_tails(harness, "s", &info, tail_count);
    (info, tails)
}

#[test]
fn renew_ttl_after_the_last_reader_has_left() {
    for has_earlier_renewal in [false, true] {
        let mut harness = Harness::new();
        let (info, mut tails) = open_tails_with_ttl(&mut harness, 200, 2);
        let build_reply = || build_page(info.clone(), StreamOffset::ZERO, "");
        tails.pop();
        harness.advance_time(if has_earlier_renewal { 10_000 } else { 5_000 });
        let earlier_renewals = harness.take_requests();
        assert_eq!(earlier_renewals.len(), usize::from(has_earlier_renewal));
        tails.pop();
        for renewal in earlier_renewals {
            harness.send_reply(&renewal, build_reply());
        }
        let renewal = harness.take_request();
        assert!(renewal.get_read().renews_ttl);
        harness.send_reply(&renewal, build_reply());
        harness.advance_time(2_000);
        assert!(matches!(harness.take_messages()[..], [(_, Message::Unsubscribe { .. })]));
    }
}

#[test]
fn renew_ttl_within_its_margin_in_case_of_a_crash() {
    let mut harness = Harness::new();
    let _tails = open_tails_with_ttl(&mut harness, 30, 1);
    // A renewal sets the deadline to 110% of the TTL.
    harness.advance_time(3_100);
    assert!(!harness.take_requests().is_empty(), "a crash now would shorten the TTL");
}

/// The leader counts a tail until 25 s after its first missed renewal.
#[test]
fn end_tail_within_the_leaders_allowance_while_cut_off() {
    let mut harness = Harness::new();
    let (_, mut tails) = open_tails_with_ttl(&mut harness, 5, 1);
    harness.responsive_nodes.clear();
    harness.advance_time(25_000);
    assert!(tails[0].poll_item().is_some(), "the tail outlasts its last renewal by 25 s");
}

#[test]
fn wake_large_stream_in_slices_and_small_stream_at_once() {
    let mut harness = Harness::new();
    let mut tails = open_tails(&mut harness, "s", &build_info(1, StreamOffset::ZERO), 5_000);
    let small_stream_tail =
        open_tails(&mut harness, "small", &build_info(2, StreamOffset::ZERO), 1).remove(0);
    push_bytes(&harness, StreamOffset::ZERO, "abc");
    harness.flush_router();
    assert!((1..64).contains(&tails.iter().filter(|tail| tail.is_woken()).count()));
    harness.deliver_message(NODES[0], build_push(GROUP, 2, TailEvent::Deleted));
    assert!(small_stream_tail.is_woken());

    for _ in 0..110 {
        tails.swap_remove(7);
        harness.flush_router();
    }
    assert!(tails.iter_mut().all(|tail| take_chunk(tail).data == "abc"));
}

#[test]
fn pace_resubscription_with_active_streams_first() {
    let mut harness = Harness::new();
    let _tails: Vec<_> = (1..=3_000)
        .rev()
        .map(|id| open_tails(&mut harness, &format!("s{id}"), &build_info(id, StreamOffset::ZERO), 1))
        .collect();
    harness.advance_time(11_000);
    push_bytes(&harness, StreamOffset::ZERO, "abc");
    harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GROUP });
    for tick in 0..3 {
        let refreshes: Vec<_> = (0..50).flat_map(|_| harness.take_requests()).collect();
        assert_eq!(refreshes.len(), 1_000);
        assert_eq!(refreshes[0].get_read().name.as_str() == "s1", tick == 0);
        harness.advance_time(20);
    }
}

/// Opens tails of the streams 2 to 40,001, whose renewals exceed the rate limit of refreshes.
fn open_tails_with_excess_renewals(harness: &mut Harness, ttl_seconds: u64) -> Vec<Task<Tail>> {
    (2..40_002)
        .flat_map(|id| open_tails(harness, &format!("s{id}"), &build_info_with_ttl(id, ttl_seconds), 1))
        .collect()
}

fn build_info_with_ttl(stream_id: u64, ttl_seconds: u64) -> StreamInfo {
    StreamInfo { expiry: Expiry::IdleSeconds(ttl_seconds), ..build_info(stream_id, StreamOffset::ZERO) }
}

/// Answers all refreshes of `tick_count` ticks at once, and returns their stream IDs.
fn answer_refreshes(harness: &mut Harness, ttl_seconds: u64, tick_count: usize) -> Vec<u64> {
    let mut stream_ids = Vec::new();
    for _ in 0..tick_count {
        for refresh in (0..10).flat_map(|_| harness.take_requests()).collect::<Vec<_>>() {
            let ReadStart::At(token) = refresh.get_read().start else { panic!("stream ID is not pinned") };
            let info = build_info_with_ttl(token.stream_id.0, ttl_seconds);
            harness.send_reply(&refresh, build_page(info, StreamOffset::ZERO, ""));
            stream_ids.push(token.stream_id.0);
        }
        harness.advance_time(20);
    }
    stream_ids
}

#[test]
fn report_renewals_that_wait_for_the_rate_limit() {
    let mut harness = Harness::new();
    let _tails = open_tails_with_excess_renewals(&mut harness, 1);
    answer_refreshes(&mut harness, 1, 50);
    assert!(!harness.delay_reports.is_empty(), "no delayed renewal was reported within the TTL");
}

#[test]
fn report_no_queued_renewal_within_a_third_of_its_ttl() {
    let mut harness = Harness::new();
    let _tails = open_tails_with_excess_renewals(&mut harness, 3);
    answer_refreshes(&mut harness, 3, 100);
    assert!(harness.delay_reports.is_empty(), "the reports would pause the timers of other streams");
}

#[test]
fn pause_no_other_timers_beside_excess_renewals() {
    let mut harness = Harness::new();
    let cluster_version = tailwater_types::ClusterVersion::RELEASE_0_4_REPAIRS;
    harness.router.set_feed_limits(tailwater_router::FeedLimits { cluster_version, ..Default::default() });
    let _tails = open_tails_with_excess_renewals(&mut harness, 1);
    let start_time = harness.now;
    answer_refreshes(&mut harness, 1, 50);
    let wait_start = harness.router.update_unnamed_waits(harness.now).expect("the renewals hold the timers");
    assert!((wait_start - start_time).as_secs() < 1, "the hold begins at {wait_start:?}, after the TTL");
    answer_refreshes(&mut harness, 1, 250);
    assert!(harness.router.update_unnamed_waits(harness.now) > Some(wait_start), "the timers have stopped");
    assert!(
        !harness.delay_reports.iter().any(|(_, names)| names.is_empty()),
        "a report without names pauses all timers"
    );
}

#[test]
fn resubscribe_idle_stream_while_renewals_exceed_the_rate_limit() {
    let mut harness = Harness::new();
    let _idle_tail = open_tail(&mut harness);
    harness.advance_time(11_000);
    let _tails = open_tails_with_excess_renewals(&mut harness, 1);
    harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GROUP });
    assert!(answer_refreshes(&mut harness, 1, 150).contains(&1), "stream 1 was not resubscribed within 3 s");
}

#[test]
fn resubscribe_active_stream_before_new_idle_ones_and_beside_their_unfinished_refreshes() {
    let mut harness = Harness::with_config(3072, 64 << 20, 1);
    let names =
        (0..).map(|number| format!("s{number}")).filter(|name| build_name(name).get_group(3072) == GROUP);
    let open_stream =
        |(id, name): (u64, String)| open_tails(&mut harness, &name, &build_info(id, StreamOffset::ZERO), 1);
    let _tails: Vec<_> = (1..=200).zip(names).map(open_stream).collect();
    push_bytes(&harness, StreamOffset::ZERO, "a");
    // The second loss finds the group's concurrency used up by idle streams.
    for _ in 0..2 {
        harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GROUP });
        let refreshes = harness.take_requests();
        assert_eq!(refreshes[0].get_read().start, ReadStart::At(build_token(1, StreamOffset(1))));
        harness.send_reply(&refreshes[0], build_page(build_info(1, StreamOffset(1)), StreamOffset(1), ""));
        harness.take_requests();
    }
}

#[test]
fn resubscribe_other_groups_while_one_has_no_leader() {
    let mut harness = Harness::with_config(1024, 64 << 20, 1);
    let _tails: Vec<_> = (1..=10_000)
        .map(|id| open_tails(&mut harness, &format!("s{id}"), &build_info(id, StreamOffset::ZERO), 1))
        .collect();
    (0..1024).for_each(|group| {
        harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GroupId(group) })
    });
    let mut refresh_count = 0;
    for _ in 0..100 {
        for refresh in harness.take_requests().iter().filter(|refresh| refresh.group.0 % 2 == 0) {
            let ReadStart::At(token) = refresh.get_read().start else { panic!("stream ID is not pinned") };
            harness.send_reply(
                refresh,
                build_page(build_info(token.stream_id.0, StreamOffset::ZERO), StreamOffset::ZERO, ""),
            );
            refresh_count += 1;
        }
        harness.advance_time(20);
    }
    let has_even_group = |id: &u64| build_name(&format!("s{id}")).get_group(1024).0.is_multiple_of(2);
    assert_eq!(refresh_count, (1..=10_000).filter(has_even_group).count());
}

#[test]
fn end_tails_when_draining() {
    let mut harness = Harness::new();
    let mut tail = open_tail(&mut harness);
    harness.router.begin_drain();
    harness.flush_router();
    assert!(matches!(tail.poll_item(), Some(TailItem::Draining)));
}

#[test]
fn resubscribe_when_late_unsubscribe_ends_newer_subscription() {
    let mut harness = Harness::new();
    drop(open_tail(&mut harness));
    harness.advance_time(2_100);
    assert!(matches!(harness.take_messages()[..], [(_, Message::Unsubscribe { .. })]));
    let mut tail = open_tail(&mut harness);

    harness.deliver_message(NODES[0], build_push(GROUP, 1, TailEvent::Unsubscribed));
    let refresh = harness.take_request();
    assert!(refresh.get_read().subscribes);
    harness.send_reply(&refresh, build_page(build_info(1, StreamOffset::ZERO), StreamOffset::ZERO, ""));
    assert!(harness.take_messages().is_empty());
    push_bytes(&harness, StreamOffset::ZERO, "abc");
    harness.flush_router();
    assert_eq!(take_chunk(&mut tail).data, "abc");
}

#[test]
fn fail_readers_and_replace_subscription_when_recovery_shortens_stream() {
    let recovered_info =
        StreamInfo { close_reason: Some(CloseReason::Failed), ..build_info(1, StreamOffset(3)) };
    for has_refresh in [true, false] {
        let mut harness = Harness::new();
        let mut old_tail = open_tails(&mut harness, "s", &build_info(1, StreamOffset(9)), 1).remove(0);
        if has_refresh {
            harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GROUP });
            let refresh = harness.take_request();
            let rejection = StreamError::OffsetBeyondTail(build_token(1, StreamOffset(3)));
            harness.send_reply(&refresh, Reply::Read(Err(rejection)));
            assert!(old_tail.is_woken());
        }
        let mut join = Task::new(harness.router.open_tail(build_name("s"), ReadStart::Beginning));
        let read = harness.take_request();
        harness.send_reply(&read, build_page(recovered_info.clone(), StreamOffset::ZERO, "abc"));
        let mut new_tail = Task::new(join.poll_output().unwrap().unwrap().unwrap());
        assert_eq!(new_tail.inner.get_info(), recovered_info);
        assert_eq!(take_chunk(&mut new_tail).close_reason, Some(CloseReason::Failed));
        assert!(matches!(old_tail.poll_item(), Some(TailItem::RolledBack)));

        drop(old_tail);
        harness.advance_time(2_100);
        assert!(harness.take_messages().is_empty(), "the new subscription must stay");
        drop(new_tail);
        harness.advance_time(2_100);
        assert!(matches!(harness.take_messages()[..], [(_, Message::Unsubscribe { .. })]));
        assert_eq!(harness.router.get_stats(), RouterStats::default());
    }
}

#[test]
fn fail_all_tails_of_group_whose_leader_stays_unreachable() {
    let mut harness = Harness::with_config(1024, 64 << 20, 1);
    // More streams than one group refreshes at once.
    let names =
        (0..).map(|index| format!("s{index}")).filter(|name| build_name(name).get_group(1024) == GROUP);
    let mut tails: Vec<_> = (1..=10)
        .zip(names)
        .flat_map(|(id, name)| open_tails(&mut harness, &name, &build_info(id, StreamOffset::ZERO), 1))
        .collect();
    harness.responsive_nodes.clear();
    harness.advance_time(15_000);
    assert!(tails.iter_mut().all(|tail| tail.poll_item().is_none()));
    harness.advance_time(15_000);
    assert!(tails.iter_mut().all(|tail| matches!(tail.poll_item(), Some(TailItem::Failed(_)))));
}

#[test]
fn fail_tail_whose_fetch_gets_no_answer() {
    let mut harness = Harness::new();
    let mut tail = open_tail(&mut harness);
    push_bytes(&harness, StreamOffset(3), "de");
    assert!(tail.poll_item().is_none());
    harness.advance_time(21_000);
    assert!(matches!(tail.poll_item(), Some(TailItem::Failed(_))));
}

#[test]
fn resubscribe_if_unsubscribe_has_followed_a_slow_cold_join() {
    let mut harness = Harness::new();
    drop(open_tail(&mut harness));
    let mut join = Task::new(harness.router.open_tail(build_name("s"), ReadStart::Beginning));
    let read = harness.take_request();
    harness.send_reply(&read, Reply::ColdPage { page_bytes: 1 });
    for _ in 0..18 {
        harness.advance_time(1_000);
        harness.send_reply(&read, Reply::Loading);
    }
    assert!(matches!(harness.take_messages()[..], [(_, Message::Unsubscribe { .. })]));
    harness.send_reply(&read, build_page(build_info(1, StreamOffset(1)), StreamOffset::ZERO, "a"));
    assert!(matches!(join.poll_output(), Some(Ok(Ok(_)))));
    assert!(harness.take_request().get_read().subscribes);
}

#[test]
fn fetch_for_open_tail_before_queued_joins() {
    let mut harness = Harness::with_config(1, 1 << 20, 1);
    let mut tail = open_tail(&mut harness);
    let open_idle_tail = |id| {
        let context = RequestContext::new(ClientId(id), RequestClass::Standard);
        harness.router.open_client_tail(build_name(&format!("idle{id}")), ReadStart::Beginning, context)
    };
    let _joins: Vec<_> = (1..=1_000).map(open_idle_tail).collect();
    let started_joins = harness.take_requests();
    push_bytes(&harness, StreamOffset(5), "a");
    assert!(tail.poll_item().is_none() && harness.take_requests().is_empty());
    let _write = harness.router.submit_write(build_name("s"), build_append("b", None));
    assert!(matches!(harness.take_request().request, Request::Write(_)));

    started_joins.iter().for_each(|join| harness.send_reply(join, Reply::Read(Err(StreamError::NotFound))));
    assert!(harness.take_requests()[..2].iter().any(|request| request.get_read().name.as_str() == "s"));
}
