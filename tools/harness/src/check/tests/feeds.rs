//! The events of a stream that is closed, deleted and created again.

use super::*;
use crate::history::{EventKind, FeedEvent, FeedGap, GapCause};

const RETENTION_US: u64 = 7 * SECOND_US;

fn build_feed() -> FeedFacts {
    let build_event = |kind, incarnation, position, close_reason: &str, time_us| FeedEvent {
        stream: 0,
        partition: 0,
        partition_incarnation: 1,
        time_us,
        kind,
        offset: Offset { incarnation, position },
        close_reason: close_reason.into(),
    };
    let events = vec![
        build_event(EventKind::Created, 1, 0, "", 100),
        build_event(EventKind::Closed, 1, 2 * LENGTH, "completed", 110),
        build_event(EventKind::Deleted, 1, 2 * LENGTH, "completed", 120),
        build_event(EventKind::Created, 2, 0, "", 130),
        build_event(EventKind::Closed, 2, 0, "completed", 140),
    ];
    FeedFacts { retention_us: RETENTION_US, gaps: Vec::new(), events: [(0, events)].into() }
}

fn is_valid(has_recovery: bool, change: impl FnOnce(&mut Vec<FeedEvent>, &mut Vec<FeedGap>)) -> bool {
    let history =
        History::create_with_two_appends().finish(&[0, 1]).add_operation(Request::Delete, 204, "", None);
    let mut feed = build_feed();
    change(feed.events.get_mut(&0).unwrap(), &mut feed.gaps);
    let recoveries = Vec::from_iter(has_recovery.then_some(Recovery { epoch: 1, start_us: 50, end_us: 60 }));
    let facts = RunFacts { feed: Some(feed), recoveries, ..RunFacts::default() };
    let mut report = history.add_create(None).finish(&[]).build_report(&facts);
    super::super::feeds::check_gaps(&facts, facts.feed.as_ref().unwrap(), &mut report);
    !report.list_violated_promises().contains(&Promise::Feeds)
}

#[test]
fn detect_missing_repeated_or_reordered_event() {
    assert!(is_valid(false, |_, _| {}));
    assert!(!is_valid(false, |events, _| drop(events.drain(..3))));
    for index in 0..5 {
        assert!(!is_valid(false, |events, _| drop(events.remove(index))), "{index}");
        assert!(!is_valid(false, |events, _| events.insert(index, events[index].clone())), "{index}");
        assert!(!is_valid(false, |events, _| events.swap(index, (index + 1) % 5)), "{index}");
        assert!(!is_valid(false, |events, _| events[index].partition = 1), "{index}");
    }
}

#[test]
fn detect_wrong_or_early_event() {
    assert!(!is_valid(false, |events, _| events[1].offset.position = LENGTH));
    assert!(!is_valid(false, |events, _| events[2].offset.position = 3 * LENGTH));
    assert!(!is_valid(false, |events, _| events[4].close_reason = "failed".into()));
    assert!(!is_valid(false, |events, _| events[2].kind = EventKind::Expired));
    assert!(!is_valid(false, |events, _| events[1].time_us = 1));
}

#[test]
fn excuse_only_the_events_before_a_gap_that_has_a_cause() {
    let lose_closure = |partition, time_us, cause| {
        move |events: &mut Vec<FeedEvent>, gaps: &mut Vec<FeedGap>| {
            events.pop();
            gaps.push(FeedGap { partition, time_us, cause });
        }
    };
    assert!(is_valid(true, lose_closure(0, 135, GapCause::Reported)));
    assert!(!is_valid(false, lose_closure(0, 135, GapCause::Reported)));
    assert!(!is_valid(true, lose_closure(0, 125, GapCause::Reported)));
    assert!(!is_valid(true, lose_closure(1, 135, GapCause::Reported)));
    assert!(is_valid(false, lose_closure(0, RETENTION_US, GapCause::Trimmed { read_us: 130 })));
    assert!(!is_valid(false, lose_closure(0, SECOND_US, GapCause::Trimmed { read_us: 130 })));
}
