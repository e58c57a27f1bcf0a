//! Watches of the streams of readers that are not authorized yet.

use tailwater_router::WatchOutcome;
use tailwater_types::*;

use crate::harness::*;

const TAIL_OFFSET: StreamOffset = StreamOffset(5);

fn build_page() -> Reply {
    let info = StreamInfo { expiry: Expiry::IdleSeconds(5), ..build_info(1, TAIL_OFFSET) };
    Reply::Read(Ok(ReadPage { info, offset: TAIL_OFFSET, data: Bytes::new() }))
}

fn build_append_push() -> Message {
    build_push(GROUP, 1, TailEvent::Appended { offset: TAIL_OFFSET, data: "a".into(), close_reason: None })
}

/// Returns a watch whose read is unanswered.
fn begin_watch(
    harness: &mut Harness,
    offset: StreamOffset,
) -> (Task<impl Future<Output = WatchOutcome> + Unpin + use<>>, SentRequest) {
    let watch = harness.router.watch_stream(build_name("s"), ReadStart::At(build_token(1, offset)));
    let request = harness.take_request();
    let read = request.get_read();
    assert_eq!((read.max_bytes, read.renews_ttl, read.subscribes), (0, false, true));
    (Task::new(watch), request)
}

#[test]
fn report_bytes_that_precede_the_watch() {
    let mut harness = Harness::new();
    let (mut watch, request) = begin_watch(&mut harness, StreamOffset(4));
    harness.send_reply(&request, build_page());
    assert_eq!(watch.poll_output(), Some(WatchOutcome::Ready));
    harness.advance_time(3000);
    assert!(matches!(harness.take_messages()[..], [(_, Message::Unsubscribe { .. })]));
}

#[test]
fn wait_for_an_append_or_the_loss_of_the_subscription() {
    for (message, expected_outcome) in [
        (build_append_push(), WatchOutcome::Ready),
        (build_push(GROUP, 1, TailEvent::Unsubscribed), WatchOutcome::Lost),
        (Message::SubscriptionsLost { group: GROUP }, WatchOutcome::Lost),
    ] {
        let mut harness = Harness::new();
        let (mut watch, request) = begin_watch(&mut harness, TAIL_OFFSET);
        harness.send_reply(&request, build_page());
        harness.advance_time(10_000);
        assert!(watch.poll_output().is_none() && harness.take_messages().is_empty());
        harness.deliver_message(request.node, message);
        assert_eq!(watch.poll_output(), Some(expected_outcome));
    }
}

#[test]
fn lose_a_watch_whose_push_overtakes_its_reply() {
    let mut harness = Harness::new();
    let (mut watch, request) = begin_watch(&mut harness, TAIL_OFFSET);
    harness.deliver_message(request.node, build_append_push());
    harness.send_reply(&request, build_page());
    assert_eq!(watch.poll_output(), Some(WatchOutcome::Lost));
}

#[test]
fn unsubscribe_a_dropped_watch_unless_a_tail_follows() {
    for opens_tail in [false, true] {
        let mut harness = Harness::new();
        let (watch, request) = begin_watch(&mut harness, TAIL_OFFSET);
        harness.send_reply(&request, build_page());
        drop(watch);
        harness.advance_time(900);
        let _join = opens_tail.then(|| harness.router.open_tail(build_name("s"), ReadStart::Tail));
        harness.take_requests().iter().for_each(|request| harness.send_reply(request, build_page()));
        harness.advance_time(2000);
        let messages = harness.take_messages();
        let has_unsubscribed =
            messages.iter().any(|(_, message)| matches!(message, Message::Unsubscribe { .. }));
        assert_eq!(has_unsubscribed, !opens_tail);
    }
}

#[test]
fn bound_the_reads_of_dropped_watches() {
    let mut harness = Harness::new();
    (0..10_000).for_each(|_| drop(harness.router.watch_stream(build_name("s"), ReadStart::Tail)));
    assert!(!harness.router.can_watch_stream());
    assert_eq!(harness.router.get_stats().request_count, 4096);
    harness.take_requests().iter().for_each(|request| harness.send_reply(request, build_page()));
    assert!(harness.router.can_watch_stream());
}
