//! A leader's feed tasks against a scripted group.

use std::task::{Context, Waker};
use std::time::Duration;

use tailwater_router::FeedTaskRunner;
use tailwater_types::*;

use crate::harness::*;

/// Delivered entries count against the outbox's capacity until their completion.
#[test]
fn complete_delivered_entries_before_a_backlog_fills_the_outbox() {
    const DELIVERED_COUNT: u64 = 1000;
    let (mut harness, mut runner) = (Harness::new(), FeedTaskRunner::default());
    let config = FeedConfig {
        prefix: "".into(),
        event_kinds: vec![EventKind::Deleted],
        destination: build_name("feed"),
        partition_count: 1,
        retention_seconds: 60,
    };
    let feed = Feed { id: "feed".into(), serial: FeedSerial(1), config, outbox_capacity: 8192 };
    let build_entry = |index| OutboxEntry {
        position: EventPosition { epoch: 0, index },
        kind: EventKind::Gap,
        subject: None,
        time: UnixMillis::ZERO,
    };
    let mut completions = Vec::new();
    for time_ms in (0..2_000).step_by(40) {
        // From then on, the outbox grows and no delivery is answered.
        let has_backlog = time_ms >= 1_000;
        let end_index = if has_backlog { 2 * DELIVERED_COUNT } else { DELIVERED_COUNT };
        runner.handle_tick(Duration::from_millis(time_ms), &harness.router, |visit_task| {
            visit_task(
                GROUP,
                FeedTask::Deliver { feed: &feed, epoch: 0, queue: 0..end_index, is_removed: false },
            )
        });
        runner.poll_tasks(&mut Context::from_waker(Waker::noop()));
        for sent in harness.take_requests() {
            let reply = match &sent.request {
                Request::Query(_) if has_backlog => continue,
                Request::Query(_) => Reply::Answer(Box::new(Answer::OutboxEntries(
                    (0..DELIVERED_COUNT).map(build_entry).collect(),
                ))),
                Request::Write(StreamCommand { operation: Operation::Feed(step), .. }) => {
                    if let FeedStep::Group(_, GroupStep::CompleteDeliveries { end, .. }) = **step {
                        completions.push((has_backlog, end.index));
                        continue;
                    }
                    Reply::Applied {
                        outcome: Outcome::FeedStepApplied,
                        index: LogIndex(1),
                        feedback: Default::default(),
                    }
                }
                request => panic!("unexpected request {request:?}"),
            };
            harness.send_reply(&sent, reply);
        }
    }
    assert_eq!(completions, [(true, DELIVERED_COUNT)]);
}
